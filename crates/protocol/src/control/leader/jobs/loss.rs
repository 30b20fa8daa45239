//! Shards of which no copy reaches the frontier. They are made again from their neighbours' logs. In a store, a
//! neighbour whose log has been folded is made again too. On the nodes' disks its copies may yet come back, and if they do
//! not, the whole job is *rewound* to round 0.

use std::time::Duration;

use super::copies::Copies;
use super::job::Job;
use crate::api::JobState;
use crate::control::leader::nodes::Absence;
use crate::job::plan::Shard;
use crate::job::view::Slot;
use crate::runtime::context::Context;

/// Why a job runs again from round 0. No loss of workers is among these, and nothing else can make up for any of them.
#[derive(Clone, Copy)]
pub enum Rewind {
    ResultsLost,
    FoldedLogLost,
    DecisionLost,
    /// Damage, or a recovery, has left less of the ledger than its logs are folded for.
    LedgerBehindLogs,
    /// A new leader cannot tell how far its predecessor had come in deciding a rewound run's rounds again.
    HalfDecided,
    /// The next run is to be [unpinned](crate::job::ledger::Ledger::is_unpinned).
    OtherVersion,
}

impl Job {
    pub fn rewind(&mut self, cx: &mut Context, cause: Rewind) {
        let why = match cause {
            Rewind::ResultsLost => "every copy of some results is gone",
            Rewind::FoldedLogLost => "the neighbours' logs are folded",
            Rewind::DecisionLost => "every copy of a decision is gone",
            Rewind::LedgerBehindLogs => "its logs are folded beyond its saved round",
            Rewind::OtherVersion => "its input has another version, which may have the same content",
            Rewind::HalfDecided => "the last leader was deciding its rounds again",
        };
        cx.log(format!("job {}: {why}; rewinding to round 0", self.draft.job));
        self.draft.update(|state| state.rewinds += 1);
    }

    /// Whether any loss in its logs is made up for without a rewind. That takes the directives of all rounds.
    pub fn recomputes_locally(&self) -> bool {
        self.plan().is_some_and(|plan| plan.store.is_some()) && !self.committed.drops_decisions()
    }

    /// Rewinds an archived job if some of its results have long been lost, and a client wants them.
    pub fn rewind_if_missed(&mut self, cx: &mut Context, is_lost: bool, absence: Absence) {
        if !is_lost || self.pins.is_empty() || self.draft.failure().is_some() {
            self.stuck = None;
            return;
        }
        let missed_since = self.note_reach(cx, 0);
        if absence.has_lasted(cx, missed_since) {
            self.rewind(cx, Rewind::ResultsLost);
        }
    }

    /// Flags the slots of the shards that are lost, and clears the flags once all have been made again.
    pub fn mark_lost(&mut self, cx: &mut Context, copies: &Copies, slots: &mut [Slot], absence: Absence) {
        let (shards, is_rewound) = (0..slots.len() as Shard, self.committed.is_rewound());
        let folded = || shards.clone().flat_map(|shard| copies.of(shard)).map(|copy| copy.folded).max().unwrap_or(0);
        if is_rewound {
            // A log is only folded behind the frontier, which a new leader may not have been told.
            self.frontier = self.frontier.max(folded().min(self.committed.len()));
        }
        let is_wanted = self.committed.failure().is_none();
        let lost: Vec<Shard> = shards.clone().filter(|&at| is_wanted && copies.reach(at) < self.frontier).collect();
        let missed_since = self.missed_since.take().unwrap_or(cx.now);
        if lost.is_empty() {
            self.stuck = None;
            return slots.iter_mut().for_each(|slot| slot.lost &= is_wanted && !self.verified && !is_rewound);
        }
        if lost.iter().any(|&shard| !slots[shard as usize].lost) {
            // Nobody waits for the results of an ended job, so nodes that have only just gone get time to come back.
            let can_wait = self.committed.has_ended() && self.pins.is_empty() && !is_rewound;
            let is_recent = cx.since(absence.last_turnover) < 3 * cx.config.failure_timeout;
            if (can_wait && is_recent && !absence.has_lasted(cx, missed_since))
                || absence.may_be_a_restart(cx, missed_since)
            {
                self.missed_since = Some(missed_since);
                return;
            }
            cx.log(format!(
                "job {}: every copy of {} shards is gone; recomputing them",
                self.committed.job,
                lost.len()
            ));
        }
        lost.iter().for_each(|&shard| slots[shard as usize].lost = true);
        (self.verified, self.retired, self.last_active) = (false, false, cx.now);

        let stuck_since = self.note_reach(cx, lost.iter().map(|&shard| u64::from(copies.reach(shard))).sum());
        let is_beyond_repair = (folded() > 0 && !self.recomputes_locally()) || self.committed.drops_decisions();
        let has_waited = absence.has_lasted(cx, stuck_since);
        if has_waited && is_beyond_repair && self.draft.run() == self.committed.run() {
            self.rewind(cx, Rewind::FoldedLogLost);
        }
    }

    /// Takes note of how far the lost shards have come in all, and gives the time since which that has stood still.
    fn note_reach(&mut self, cx: &Context, reach: u64) -> Duration {
        let unmoved = self.stuck.filter(|&(was, _)| was == reach && self.state == JobState::Running);
        self.stuck.insert(unmoved.unwrap_or((reach, cx.now))).1
    }
}
