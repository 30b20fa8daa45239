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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Claim, Config, Lease, Mode, Profile, Publication};

    const START: Duration = Duration::from_secs(1000);

    /// A job whose last round was saved at the start.
    fn publishing(percent: u8) -> JobStatus {
        JobStatus {
            job: JobId(1),
            claim: Claim::default(),
            sharing: Default::default(),
            title: String::new(),
            description: Default::default(),
            state: JobState::Done(String::new()),
            waits_for: None,
            saved_round: 3,
            report: None,
            progress: 0.0,
            recomputing: None,
            confirmed: true,
            recovered_at: None,
            twin_of: None,
            tiles: 1,
            shards: 1,
            submitted: START,
            elapsed: Duration::ZERO,
            lasted: None,
            age: Duration::ZERO,
            wire_bytes: 0,
            core_time: Duration::ZERO,
            requests: Default::default(),
            output: Some((Default::default(), Publication::Pending(percent))),
        }
    }

    /// Whether a node that starts in some second gives a reason, in that second and in each of the next 90.
    fn reasons(first: u32, percent: impl Fn(u32) -> u8, attempt: impl Fn(u32) -> Option<u32>) -> Vec<bool> {
        let mut cx = Context::new(Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1));
        let (mut world, mut standstills) = (World::default(), Standstills::default());
        let has_reason = |second: u32| {
            let mut status = publishing(percent(second));
            cx.set_clock(START + Duration::from_secs(second.into()));
            world.view.leases.clear();
            if let Some(attempt) = attempt(second) {
                let lease = Lease { holder: format!("node{attempt}").as_str().into(), attempt, ..Lease::default() };
                world.view.leases.insert(status.job, lease);
            }
            standstills.forget_ended_jobs(&world);
            standstills.explain(&cx, &world, None, &mut status);
            status.waits_for.is_some()
        };
        (first..=first + 90).map(has_reason).collect()
    }

    /// U8. The percent rises only in second 45.
    #[test]
    fn only_a_step_that_clients_see_restarts_the_clock_of_a_publication() {
        let percent = |second| if second < 45 { 40 } else { 41 };
        let with_one_holder = reasons(0, percent, |_| Some(0));
        for since_a_step in with_one_holder.chunks_exact(45) {
            assert!(!since_a_step[..20].contains(&true) && !since_a_step[30..].contains(&false), "{since_a_step:?}");
        }
        for turn in 1..60 {
            assert_eq!(reasons(0, percent, |second| Some(second / turn)), with_one_holder, "passed on after {turn} s");
            let lost_and_granted_anew = |second| (!(turn..turn + 5).contains(&second)).then_some(0);
            assert_eq!(reasons(0, percent, lost_and_granted_anew), with_one_holder, "lost after {turn} s");
        }
    }

    /// As after a power cut of all nodes, when a publication may have stood still for any time.
    #[test]
    fn a_publication_whose_clock_was_lost_with_its_lease_has_a_reason_until_its_next_step() {
        let reasons = reasons(30, |second| if second < 40 { 40 } else { 41 }, |second| (second > 32).then_some(0));
        assert_eq!(reasons[..20], [[true; 10], [false; 10]].concat());
    }
}
