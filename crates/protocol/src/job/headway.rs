//! When a node last saw each job get further. Should it come to lead, it goes on counting a standstill from there.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::{JobId, JobState};
use crate::job::view::{Change, Standing, View};

/// Times by the node's own wall clock. A job has none if the node did not witness its latest step.
#[derive(Clone, Default)]
pub struct Headway(BTreeMap<JobId, Duration>);

impl Headway {
    pub fn of(&self, job: JobId) -> Option<Duration> {
        self.0.get(&job).copied()
    }

    /// Notes a change that is about to be applied to the view.
    pub fn note_change(&mut self, view: &View, change: &Change, wall: Duration) {
        match change {
            Change::Standing(new) if has_got_further(view, new) => _ = self.0.insert(new.run.job, wall),
            Change::Remove(job) => _ = self.0.remove(job),
            _ => {}
        }
    }

    /// Notes that a whole view has replaced another. It does not tell when its jobs took their steps.
    pub fn note_replacement(&mut self, old: &View, new: &View) {
        self.0.retain(|job, _| new.jobs.get(job).is_some_and(|job| !has_got_further(old, &job.standing)));
    }
}

/// Time in the queue is no standstill. To be rewound, and to catch up after that, is one.
fn has_got_further(view: &View, new: &Standing) -> bool {
    view.jobs.get(&new.run.job).map(|job| &job.standing).is_some_and(|old| {
        let has_moved = old.run != new.run || (new.frontier, new.progress) > (old.frontier, old.progress);
        let is_catching_up = new.frontier < new.saved || (old.frontier < old.saved && new.frontier == old.saved);
        matches!(old.state, JobState::Queued(_)) || (has_moved && !is_catching_up)
    })
}
