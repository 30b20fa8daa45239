//! The cold start: when a voter may start on its own data, though that data might be an old copy.
//!
//! A commit is safe in Raft because the majority that stored it shares a voter with every majority that elects a
//! leader. If one disk may forget, they have to share two. Among an even number of voters any two majorities do. Among
//! an odd number they may share only one, so one voter must sit out, and it must be one that can lack a commit: the
//! least advanced. Hence the rule. A stopped voter starts only if
//!
//! 1. it hears from enough voters to include two of every majority: 3 of 3, 3 of 4, or 4 of 5; and
//! 2. where their number is odd, one of them is stopped and behind it, or else all of them report and none is ahead.
//!
//! Why it holds for an odd number. Take a commit, and the voters that lack it. They are a majority only if they include
//! the old disk, which is behind everyone that has the commit. To start, the old disk
//! needs a stopped voter behind it, which lacks the commit too, and so on down. The last never starts.
//!
//! The voters themselves change, and a member counts votes by the last change that it knows to be committed. So both
//! conditions must hold for every membership under which a commit may have been made, or this member may be asked to
//! vote: those in its own log, and those in the newest log reported. Three things follow.
//!
//! - A membership counts until an entry has been committed under the next one. Until then a voter that lags may still
//!   count by it, and the latest commits were made under it.
//! - A log that has missed more than one change stays stopped, since nobody reports the memberships in between.
//! - Nobody sits out for a change that none of its voters knows to be committed. No vote has been counted by it, and
//!   the voter may be needed to commit it.
//!
//! `tests/cold_start.rs` checks this very function against a model of Raft.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::MemberId;

/// A membership.
pub type Voters = BTreeSet<MemberId>;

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
    /// The voters by whom it counts: those as of the last entry that it knows to be committed.
    pub voters: Voters,
    /// The voters before, if that very entry changed them.
    pub former: Option<Voters>,
    /// The voters after each change in the entries that follow.
    pub pending: Vec<Voters>,
    /// The term and the index of the last committed change but one. A log that ends before it has missed two.
    pub horizon: (u64, u64),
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
    /// It has missed more than one change of membership.
    Outdated,
    /// A majority runs. It will elect a leader, and then this member is replaced.
    NotNeeded,
    /// Too few of these voters have reported.
    TooFew(Voters),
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
        if log.recency() > newest.recency() {
            newest = log;
        }
    }
    if !newest.voters.contains(&own.member) && !newest.pending.iter().any(|voters| voters.contains(&own.member)) {
        return Err(Wait::NotAVoter);
    }
    if own.end() < newest.horizon {
        return Err(Wait::Outdated);
    }
    let can_elect = |log: &Log| log.voters == newest.voters && log.voters.contains(&log.member);
    if others.iter().filter(|report| matches!(report, Report::Running(log) if can_elect(log))).count()
        > newest.voters.len() / 2
    {
        return Err(Wait::NotNeeded);
    }

    let log_of = |voter: &MemberId| others.iter().filter_map(Report::log).chain([own]).find(|log| log.member == *voter);
    let is_ahead = |log: &Log| log.end() > own.end() || log.position.term > own.position.term;
    let memberships = || newest.memberships().chain(own.memberships());
    let is_current = memberships().flatten().all(|voter| log_of(voter).is_some_and(|log| !is_ahead(log)));
    for voters in memberships() {
        let counts_by_another = |voter| log_of(voter).is_some_and(|log| log.voters != *voters);
        let is_unused = newest.pending.contains(voters) && voters.iter().all(counts_by_another);
        check(own, others, voters, !is_current && !is_unused)?;
    }
    Ok(())
}

/// The two conditions, for one membership. The second applies only if this member `may_mislead` an election.
fn check(own: &Log, others: &[Report], voters: &Voters, may_mislead: bool) -> Result<(), Wait> {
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
    if is_voter && may_mislead && voters.len() % 2 == 1 && !reports.iter().any(is_behind) {
        return Err(Wait::SitsOut);
    }
    Ok(())
}

impl Log {
    /// Every membership that this log could put in force, or that a voter with the same entries could count by.
    pub fn memberships(&self) -> impl Iterator<Item = &Voters> {
        self.former.iter().chain([&self.voters]).chain(&self.pending)
    }

    /// Orders logs as Raft does.
    fn end(&self) -> (u64, u64) {
        (self.position.last_term, self.position.last_index)
    }

    /// The same, but of two that end alike, the one that knows more to be committed comes later.
    fn recency(&self) -> impl Ord + use<> {
        (self.end(), Reverse(self.pending.len()), self.former.is_none())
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
