//! A job that gets no further has a reason within 30 s, in every answer of every node.

use std::collections::BTreeMap;

use seamline_model::Round;
use seamline_protocol::{JobId, JobState, JobStatus, Reply};

use crate::agenda::{Micros, SECOND};
use crate::host::Host;
use crate::referee::{Violation, require};

const REASON_WITHIN: Micros = 30 * SECOND;

/// One life of a node, while its clock is not set and its cluster is not recovered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Witness {
    life: u64,
    clock_skew: i64,
    identity: Option<u64>,
}

impl Witness {
    pub fn of(host: &Host) -> Option<Witness> {
        let identity = host.disk.identity.as_ref().map(|identity| identity.nonce);
        Some(Witness { life: host.process.as_ref()?.life, clock_skew: host.clock_skew, identity })
    }
}

/// A saved round, and the progress of the next.
type Reach = (Round, f32);

/// The furthest that each node has shown of each job, and when it first did.
#[derive(Default)]
pub struct Sights(BTreeMap<(Witness, JobId), (Reach, Micros)>);

impl Sights {
    /// Checks the answer to a request that was made at some time.
    pub fn judge(&mut self, witness: Witness, asked: Micros, now: Micros, reply: &Reply) -> Result<(), Violation> {
        let statuses = match reply {
            Reply::Status(status) => std::slice::from_ref(status),
            Reply::Best(best) => std::slice::from_ref(&best.status),
            Reply::Update(update) if update.reports.is_empty() => std::slice::from_ref(&update.status),
            Reply::Jobs(jobs) => jobs,
            _ => &[],
        };
        for JobStatus { job, state, saved_round, progress, waits_for, .. } in statuses {
            let reach = (*saved_round, *progress);
            let (furthest, since) = self.0.entry((witness, *job)).or_insert((reach, now));
            if reach > *furthest || reach.0 < furthest.0 || matches!(state, JobState::Queued(_)) {
                (*furthest, *since) = (reach, now);
            }
            let is_silent = *state == JobState::Running && waits_for.is_none();
            let seconds = asked.saturating_sub(*since) / SECOND;
            require!(
                !is_silent || asked <= *since + REASON_WITHIN,
                Pause,
                "{job} stands still for {seconds} s in silence"
            );
        }
        Ok(())
    }
}
