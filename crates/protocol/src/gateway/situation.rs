//! What a node may tell its clients, given what it knows of the cluster.

use bytes::Bytes;
use seamline_model::Round;

use crate::api::{Address, Cursor, JobId, JobState, JobStatus, Recomputed, Update};
use crate::codec::{encode, hash64};
use crate::job::ledger::Ledger;
use crate::runtime::world::World;

/// The bit of a [`Cursor`]'s state that is no part of the hash.
pub(super) const WAS_PAUSED: u32 = 1;

/// What this node can say for the cluster just now.
pub struct Situation<'a> {
    pub leader: Option<&'a Address>,
    /// That leader's term.
    pub term: u64,
    /// Why nothing can be saved, if the node has been without a leader for long.
    pub stranded: Option<String>,
    pub is_alone: bool,
    /// Until the mirror has caught up it may be an old copy.
    pub may_show_mirror: bool,
}

impl Situation<'_> {
    /// A job's ledger, if clients may be shown it.
    pub fn ledger<'w>(&self, world: &'w World, job: JobId) -> Option<&'w Ledger> {
        world.ledger(job).filter(|_| self.may_show_mirror)
    }

    /// The state of a job between two of its reports.
    pub(super) fn running_or_paused(&self) -> JobState {
        self.stranded.clone().map_or(JobState::Running, JobState::Paused)
    }
}

/// The update for a watcher of an archived job, given the reports that follow its cursor.
pub fn archived_update(ledger: &Ledger, situation: &Situation, cursor: Cursor, reports: &[Bytes]) -> Option<Update> {
    let reports: Vec<String> = reports.iter().map(|report| String::from_utf8_lossy(report).into_owned()).collect();
    let last = cursor.round + reports.len() as Round;
    let mut status = ledger.status(&ledger.version(), JobState::Running, 0.0)?;
    if last < status.saved_round {
        let state = situation.running_or_paused();
        status = JobStatus { state, saved_round: last, report: reports.last().cloned(), ..status };
    }
    Some(update_with(&ledger.state().recomputed, cursor, reports, status))
}

pub(super) fn update_with(
    recomputed: &[Recomputed],
    cursor: Cursor,
    reports: Vec<String>,
    status: JobStatus,
) -> Update {
    let recomputed: Vec<_> = recomputed.iter().skip(cursor.recomputed as usize).copied().collect();
    let state = hash64(&[&encode(&(&status.state, &status.waits_for, status.progress, status.recovered_at))]) as u32;
    let state = if matches!(status.state, JobState::Paused(_)) { state | WAS_PAUSED } else { state & !WAS_PAUSED };
    let cursor = Cursor {
        round: status.saved_round.max(cursor.round),
        recomputed: cursor.recomputed + recomputed.len() as u32,
        state,
    };
    Update { reports, recomputed, status, cursor }
}
