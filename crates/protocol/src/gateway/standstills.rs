//! A job that gets no further says what it waits for, within 30 s.
//!
//! That is timed here, where each answer is made, and by what the answers show. So it holds whoever leads, and however late
//! the leader is. The leader only supplies the [words](crate::job::view::Standing::waits_for).

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use crate::api::{JobId, JobState, JobStatus};
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// A job stands still after so many failure timeouts. That is long enough for a hung disk to be reported first.
const TIMEOUTS: u32 = 6;

/// How far a job has come, as its clients see that.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Reach {
    /// The rank of its publication, once it is done.
    published: Option<u8>,
    round: Round,
    progress: f32,
}

/// The furthest that this node could show of a job.
struct Sight {
    reach: Reach,
    /// Since when, by the node's clock and by the driver's. Only the second goes on while the node is frozen.
    since: (Duration, Duration),
    /// The node has seen no step yet, and this is the time of day of the job's last round or of its submission.
    last_known_step: Option<Duration>,
}

#[derive(Default)]
pub struct Standstills(BTreeMap<JobId, Sight>);

/// `None` if nothing is left to wait for.
fn reach_of(status: &JobStatus) -> Option<Reach> {
    let published = match (&status.state, &status.output) {
        (JobState::Done(_), Some((_, publication))) if !publication.has_ended() => Some(publication.rank()),
        (state, _) if state.has_ended() => return None,
        _ => None,
    };
    Some(Reach { published, round: status.saved_round, progress: status.progress })
}

impl Standstills {
    /// Takes note of a status that this node could give.
    pub fn note(&mut self, cx: &Context, status: &JobStatus) {
        let Some(reach) = reach_of(status) else { return };
        let step = Sight { reach, since: (cx.now, cx.wall), last_known_step: None };
        // A process alone has kept no client waiting before it started.
        let last_known_step = (!cx.config.is_alone()).then_some(status.submitted + status.elapsed);
        let sight = self.0.entry(status.job).or_insert(Sight { last_known_step, ..step });
        // The time in the queue does not count against a job that has yet to begin.
        let has_not_begun = sight.reach == Reach { published: None, round: 0, progress: 0.0 };
        if reach > sight.reach || (has_not_begun && matches!(status.state, JobState::Queued(_))) {
            *sight = step;
        }
    }

    pub fn forget_ended_jobs(&mut self, world: &World) {
        let has_ended = |job| world.ledger(job).is_some_and(|it| it.version() != Default::default() && it.has_ended());
        self.0.retain(|&job, _| !has_ended(job) || world.ledger(job).is_some_and(|ledger| ledger.is_publishing()));
    }

    /// Makes a status fit for a client. It comes with the leader's words, if there are any, and leaves with a reason if
    /// the job stands still. `obstacle` is the node's own reason to think that nothing can be saved.
    pub fn explain(&mut self, cx: &Context, world: &World, obstacle: Option<&String>, status: &mut JobStatus) {
        self.note(cx, status);
        let words = status.waits_for.take();
        let Some((reach, sight)) = reach_of(status).zip(self.0.get(&status.job)) else { return };
        // Tiles that are lost are solved again, but to clients that is no step back, and no step forward.
        let is_redoing =
            reach.round == sight.reach.round && reach.published == sight.reach.published && reach < sight.reach;
        if is_redoing {
            status.progress = sight.reach.progress;
        }
        let words = if reach.published.is_some() {
            // The holder of the lease has a reason only if something has gone wrong.
            status.waits_for = world.view.leases.get(&status.job).and_then(|lease| lease.waits_for.clone());
            Some(
                obstacle
                    .map_or("its storage, or the nodes that make its pieces".into(), |it| format!("the cluster: {it}")),
            )
        } else {
            words
        };
        if status.waits_for.is_some() || !(reach.published.is_some() || status.state == JobState::Running) {
            return;
        }
        let limit = TIMEOUTS * cx.config.failure_timeout;
        if cx.since(sight.since.0).max(cx.wall.saturating_sub(sight.since.1)) > limit {
            let guess = if is_redoing { "its lost work to be done again" } else { "word from the leader" };
            let awaited = words.as_deref().unwrap_or(guess);
            status.waits_for =
                Some(format!("it has made no progress for {} s, and waits for {awaited}", limit.as_secs()));
        } else if sight.last_known_step.is_some_and(|step| cx.wall.saturating_sub(step) > limit) {
            status.waits_for =
                words.map(|it| format!("it has made no progress that this node has seen, and waits for {it}"));
        }
    }
}
