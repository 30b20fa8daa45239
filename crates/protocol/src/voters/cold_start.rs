//! The cold start: when a voter may start on its own data, though that data might be an old copy.
//!
//! A commit is safe in Raft because the majority that stored it shares a voter with every majority that elects a
//! leader. If one disk may forget, they have to share two. Among an even number of voters any two majorities do. Among
//! an odd number they may share only one, so one voter must sit out, and it must be one that can lack a commit: the
//! least advanced. Hence the rule. A stopped voter starts only if
//!
//! 1. it hears from enough voters to include two of every majority: 3 of 3, 3 of 4, or 4 of 5; and
//! 2. where their number is odd, one of them is stopped and behind it.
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
//! All that is a precaution against logs that cannot be seen. If every voter reports, and only the newest logs could win
//! an election whoever starts, then all may. One of them may then have lost its data, since that is the one that forgot.
//!
//! The rule is safe whichever reports arrive, so any report may also be left unheard. That matters for a learner, whose
//! log can end in an entry that no voter has. It cannot be elected to commit that entry, so nobody waits for it.
//!
//! `tests/cold_start.rs` checks this very function against a model of Raft.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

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
    let is_learner = |log: &Log| log.voters == own.voters && !log.voters.contains(&log.member);
    let of_voters: Vec<Report> =
        others.iter().filter(|report| !report.log().is_some_and(is_learner)).cloned().collect();
    decide(own, others).or_else(|wait| decide(own, &of_voters).map_err(|_| wait))
}

fn decide(own: &Log, others: &[Report]) -> Result<(), Wait> {
    let survey = Survey::new(own, others);
    let newest = survey.newest;
    if !newest.counts_on(own.member) {
        return Err(Wait::NotAVoter);
    }
    if own.end() < newest.horizon {
        return Err(Wait::Outdated);
    }
    if survey.has_running_majority() {
        return Err(Wait::NotNeeded);
    }
    if survey.is_complete() && survey.only_the_newest_can_win() {
        return Ok(());
    }
    for log in [newest, own] {
        for voters in log.in_force() {
            survey.check_present(voters)?;
            survey.check_one_sits_out(voters)?;
        }
        for voters in &log.pending {
            survey.check_present(voters)?;
            if !survey.is_unused(voters) {
                survey.check_one_sits_out(voters)?;
            }
        }
    }
    Ok(())
}

/// What one stopped member knows.
struct Survey<'a> {
    own: &'a Log,
    others: &'a [Report],
    /// All the logs that it knows, its own among them.
    logs: BTreeMap<MemberId, &'a Log>,
    newest: &'a Log,
}

impl<'a> Survey<'a> {
    fn new(own: &'a Log, others: &'a [Report]) -> Survey<'a> {
        let logs: BTreeMap<_, _> =
            others.iter().filter_map(Report::log).chain([own]).map(|log| (log.member, log)).collect();
        let newest = logs.values().copied().max_by_key(|log| log.recency()).unwrap_or(own);
        Survey { own, others, logs, newest }
    }

    /// The first condition.
    fn check_present(&self, voters: &Voters) -> Result<(), Wait> {
        let present = voters.iter().filter(|voter| self.logs.contains_key(voter)).count();
        if present < needed_for_cold_start(voters.len()) {
            return Err(Wait::TooFew(voters.clone()));
        }
        Ok(())
    }

    /// The second condition.
    fn check_one_sits_out(&self, voters: &Voters) -> Result<(), Wait> {
        let is_behind = |log: &Log| voters.contains(&log.member) && log.rank() < self.own.rank();
        let has_one_behind = self.others.iter().any(|report| matches!(report, Report::Stopped(log) if is_behind(log)));
        if voters.len() % 2 == 1 && voters.contains(&self.own.member) && !has_one_behind {
            return Err(Wait::SitsOut);
        }
        Ok(())
    }

    /// Whether nobody has counted votes by a membership yet.
    fn is_unused(&self, voters: &Voters) -> bool {
        let counts_by_another = |voter| self.logs.get(voter).is_some_and(|log| log.voters != *voters);
        self.newest.pending.contains(voters) && voters.iter().all(counts_by_another)
    }

    fn has_running_majority(&self) -> bool {
        let voters = &self.newest.voters;
        let takes_part = |log: &Log| log.voters == *voters && voters.contains(&log.member);
        let running = self.others.iter().filter(|report| matches!(report, Report::Running(log) if takes_part(log)));
        running.count() > voters.len() / 2
    }

    /// Whether every voter that matters has reported, and at most one of them has lost its data.
    fn is_complete(&self) -> bool {
        let memberships = [self.newest, self.own].into_iter().flat_map(|log| log.in_force().chain(&log.pending));
        let without_log: Voters =
            memberships.flatten().copied().filter(|voter| !self.logs.contains_key(voter)).collect();
        match without_log.first() {
            None => true,
            Some(&voter) => {
                without_log.len() == 1 && self.newest.voters.len() > 2 && self.others.contains(&Report::Lost(voter))
            }
        }
    }

    /// Whether this member could help to elect none with less than the newest log, even if every voter started.
    fn only_the_newest_can_win(&self) -> bool {
        let is_lost = |member: MemberId| self.others.contains(&Report::Lost(member));
        let could_win = |candidate: &Log, voters: &Voters| {
            let grants = |&&voter: &&MemberId| {
                !is_lost(voter) && self.logs.get(&voter).is_none_or(|log| log.end() <= candidate.end())
            };
            voters.contains(&candidate.member) && voters.iter().filter(grants).count() > voters.len() / 2
        };
        let mut behind = self.logs.values().filter(|log| (self.own.end()..self.newest.end()).contains(&log.end()));
        !behind.any(|log| log.in_force().any(|voters| could_win(log, voters)))
    }
}

impl Log {
    /// Whether a list of the `members` as of some `index` shows that this one was removed after it had stopped.
    ///
    /// Such a member must not ask for a cold start. Together with an old disk and an empty one it could pass for the
    /// whole of a membership that is long gone, and no log of the three would say otherwise.
    pub fn is_removed_by(&self, index: u64, mut members: impl Iterator<Item = MemberId>) -> bool {
        index > self.position.last_index && members.all(|member| member != self.member)
    }

    /// The memberships by which it, or a voter with the same entries, may be counting.
    fn in_force(&self) -> impl Iterator<Item = &Voters> {
        self.former.iter().chain([&self.voters])
    }

    /// Whether a member votes by this log, now or once the log is committed.
    fn counts_on(&self, member: MemberId) -> bool {
        self.voters.contains(&member) || self.pending.iter().any(|voters| voters.contains(&member))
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
    /// Its log, unless that is lost.
    pub fn log(&self) -> Option<&Log> {
        match self {
            Report::Running(log) | Report::Stopped(log) => Some(log),
            Report::Lost(_) => None,
        }
    }
}
