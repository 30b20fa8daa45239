//! The cold start: when a voter may start on its own data, though that data might be an old copy.
//!
//! A commit is safe in Raft because the majority that stored it shares a voter with every majority that elects a
//! leader. If one disk may forget, they have to share two. Among an even number of voters any two majorities do. Among
//! an odd number they may share only one, so one voter must sit out, and it must be one that can lack a commit: the
//! least advanced. Hence the rule. A stopped voter starts only if
//!
//! 1. it hears from enough voters to include two of every majority: 3 of 3, 3 of 4, or 4 of 5; and
//! 2. where their number is odd, one of them is stopped and less advanced than it is.
//!
//! Why it holds for an odd number. Take a commit, and the voters that lack it. They are a majority only if they include
//! the old disk, which is behind everyone that has the commit. To start, the old disk needs a stopped voter behind it,
//! which therefore lacks the commit too, and so on down. The last of that chain never starts.
//!
//! The voters themselves change. A member counts votes by its own log, which may be out of date, so the rule must hold
//! for every membership that this log or the most advanced one could put in force. By the first condition, the most
//! advanced log has every change that was committed under the membership that it knows.
//!
//! `tests/cold_start.rs` checks this very function against a model of Raft.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::MemberId;

/// How far a member has come. The term is compared first, since an old disk can have forgotten a vote as well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The latest Raft term that it has seen.
    pub term: u64,
    /// The term of its last entry.
    pub last_term: u64,
    /// The index of its last entry.
    pub last_index: u64,
}

/// What a member's Raft log says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    /// Whose log it is.
    pub member: MemberId,
    /// Where it ends.
    pub position: Position,
    /// The voters as of the last entry that it knows to be committed, and then after each later change in the log.
    pub memberships: Vec<BTreeSet<MemberId>>,
}

/// What another node has said of its member, since the asking node's own member stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// It runs, and has no leader.
    Running(Log),
    /// It does not run.
    Stopped(Log),
    /// The node answers, and this member's data is gone from its disk.
    Lost(MemberId),
}

/// Why a member stays stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It is no voter, according to the most advanced log.
    NotAVoter,
    /// A majority runs. It will elect a leader, and then this member is replaced.
    NotNeeded,
    /// Too few of these voters have reported.
    TooFew(BTreeSet<MemberId>),
    /// It is the least advanced. The others can elect a leader without it, and then it is replaced.
    SitsOut,
}

/// How many of so many voters must report for a cold start.
pub fn needed_for_cold_start(voters: usize) -> usize {
    let majority = voters / 2 + 1;
    (voters + 2).saturating_sub(majority).min(voters)
}

/// Decides whether the stopped member with the log `own` may start on it.
pub fn cold_start(own: &Log, others: &[Report]) -> Result<(), Wait> {
    let mut newest = own;
    for log in others.iter().filter_map(Report::log) {
        if log.end() > newest.end() {
            newest = log;
        }
    }
    if !newest.memberships.iter().any(|voters| voters.contains(&own.member)) {
        return Err(Wait::NotAVoter);
    }
    let has_running_majority = |voters: &BTreeSet<MemberId>| {
        let is_running = |report: &&Report| matches!(report, Report::Running(log) if voters.contains(&log.member));
        others.iter().filter(is_running).count() > voters.len() / 2
    };
    if newest.memberships.iter().all(has_running_majority) {
        return Err(Wait::NotNeeded);
    }
    for voters in newest.memberships.iter().chain(&own.memberships) {
        check(own, others, voters)?;
    }
    Ok(())
}

/// The rule for one membership.
fn check(own: &Log, others: &[Report], voters: &BTreeSet<MemberId>) -> Result<(), Wait> {
    let reports: Vec<&Report> = others.iter().filter(|report| voters.contains(&report.member())).collect();
    let is_voter = voters.contains(&own.member);
    let with_data = reports.iter().filter(|report| report.log().is_some()).count() + usize::from(is_voter);

    // Three voters cannot spare one. If its disk is empty, then that is the one that forgot, and it sits out anyway.
    let has_lost_one = reports.iter().any(|report| matches!(report, Report::Lost(_)));
    if voters.len() == 3 && with_data == 2 && has_lost_one {
        return Ok(());
    }
    if with_data < needed_for_cold_start(voters.len()) {
        return Err(Wait::TooFew(voters.clone()));
    }
    let is_behind = |report: &&Report| matches!(report, Report::Stopped(log) if log.rank() < own.rank());
    let one_must_sit_out = voters.len() % 2 == 1 && voters.len() > 1;
    if is_voter && one_must_sit_out && !reports.iter().any(is_behind) {
        return Err(Wait::SitsOut);
    }
    Ok(())
}

impl Log {
    /// Orders logs as Raft does. Of two that end alike, the one that knows more to be committed comes later.
    fn end(&self) -> impl Ord + use<> {
        (self.position.last_term, self.position.last_index, std::cmp::Reverse(self.memberships.len()))
    }

    /// Orders members, so that no two are alike.
    fn rank(&self) -> (Position, MemberId) {
        (self.position, self.member)
    }
}

impl Report {
    /// The member that it is about.
    pub fn member(&self) -> MemberId {
        match self {
            Report::Running(log) | Report::Stopped(log) => log.member,
            Report::Lost(member) => *member,
        }
    }

    /// Its log, unless that is lost.
    pub fn log(&self) -> Option<&Log> {
        match self {
            Report::Running(log) | Report::Stopped(log) => Some(log),
            Report::Lost(_) => None,
        }
    }
}
