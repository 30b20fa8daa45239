//! Which of the nodes' errors end a job. Any other only keeps its work from the node that has it.
//!
//! | Error | It ends the job |
//! |---|---|
//! | Work on the input has found it invalid or changed | At once |
//! | The input is invalid or changed when it is opened | If most say this, and the others cannot open it or are too small. A machine may have a copy of its own |
//! | It kills its processes | If one shard does so on several machines, or the job on all that are large enough to try. A machine may kill them for reasons of its own |
//! | It cannot be read, or is too large for the node | Never |
//!
//! For a job that has ended, all this only stops an attempt to make its lost results again, and that verdict lapses.
//! Before it is given for a changed input, the job runs on the files as they are, and its digest decides.

use std::collections::BTreeSet;

use seamline_model::InputError;

use super::jobs::{Job, Jobs, Rewind};
use super::nodes::Nodes;
use super::scheduler::{cores_max, fit};
use crate::api::JobId;
use crate::job::plan::{Plan, job_memory};
use crate::job::view::Place;
use crate::runtime::context::Context;

/// A job goes on though so many machines kill the processes that run it, as it does when so many are dead.
const SICK_MACHINES_MAX: usize = 2;

/// A request for lost results is answered after so many failure timeouts. A verdict stands for one more, so that all who
/// waited for the attempt hear of it.
const REQUEST_TIMEOUTS: u32 = 3;

/// Judges by the errors that a node has just reported.
pub fn take_errors(cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, place: Place, proven: &[JobId]) {
    for (id, error) in nodes.up.get(&place).iter().flat_map(|peer| &peer.input_errors) {
        let is_final = match error {
            InputError::Deadly(_) => machines_killed_alike(nodes, *id, place) > SICK_MACHINES_MAX,
            _ => proven.contains(id),
        };
        if is_final && let Some(job) = jobs.edit(*id) {
            fail_if_at_work(cx, job, error.clone());
        }
    }
}

/// On how many machines a job kills processes in the very shard in which it does so on one node.
fn machines_killed_alike(nodes: &Nodes, id: JobId, place: Place) -> usize {
    let failed_shard = |place: Place| nodes.up[&place].failed_shards.iter().find(|failed| failed.run.job == id);
    let Some(shard) = failed_shard(place) else { return 0 };
    machines(nodes, nodes.deaths_by(id).map(|(other, _)| other).filter(|&other| failed_shard(other) == Some(shard)))
}

fn machines(nodes: &Nodes, places: impl Iterator<Item = Place>) -> usize {
    places.map(|place| &nodes.profile(place).machine).collect::<BTreeSet<_>>().len()
}

/// Whether a job kills processes on every node that is large enough for it, or on several machines that have most of those
/// nodes. A node that is down, or has another trouble, has not tried.
fn kills_wherever_it_is_tried(nodes: &Nodes, id: JobId, plan: &Plan) -> bool {
    let is_large_enough = |place: &Place| {
        let error = nodes.up.get(place).and_then(|peer| peer.input_error(id));
        let has_room = fit::room_if_idle(plan, job_memory(nodes.profile(*place).memory)) > 0;
        has_room && !matches!(error, Some(InputError::TooLarge(_)))
    };
    let killed: BTreeSet<Place> = nodes.deaths_by(id).map(|(place, _)| place).collect();
    let others = (0..nodes.view().members.len() as Place).filter(|place| !killed.contains(place));
    let untried = others.filter(is_large_enough).count();
    untried == 0 || (killed.len() > untried && machines(nodes, killed.into_iter()) > SICK_MACHINES_MAX)
}

/// Judges a job for which no runners could be found.
pub fn take_lack_of_runners(cx: &mut Context, nodes: &Nodes, job: &mut Job) {
    let id = job.committed.job;
    if let Some((_, why)) = nodes.deaths_by(id).next()
        && job.plan().is_some_and(|plan| kills_wherever_it_is_tried(nodes, id, &plan))
    {
        return fail_if_at_work(cx, job, InputError::Deadly(why.clone()));
    }
    let errors = nodes
        .up
        .values()
        .filter(|peer| peer.unpinned.contains(&id) == job.draft.is_unpinned())
        .filter_map(|peer| peer.input_error(id));
    let of_input: Vec<_> = errors.filter(|it| blames_input(it)).collect();
    let have_all_tried = 2 * of_input.len() > nodes.up.len() && !nodes.up.values().any(|peer| peer.can_run(id));
    if have_all_tried || judges_if_the_rest_is_too_small(nodes, job).is_some_and(|judges| 2 * of_input.len() > judges) {
        fail_if_at_work(cx, job, of_input[0].clone());
    }
}

/// How many nodes are large enough to try a job, if none is down and those that do not blame its input could never hold it. They
/// are then given no work, so their word would never come.
fn judges_if_the_rest_is_too_small(nodes: &Nodes, job: &Job) -> Option<usize> {
    let plan = job.plan().filter(|_| nodes.view().members.iter().all(|member| member.up))?;
    let room = |place: Place| fit::room_if_idle(&plan, job_memory(nodes.profile(place).memory));
    let rest =
        nodes.up.iter().filter(|(_, peer)| peer.input_error(job.committed.job).is_none_or(|it| !blames_input(it)));
    let rest: Vec<Place> = rest.map(|(&place, _)| place).collect();
    (!fit::fits(&plan, &rest, cores_max(job), room)).then(|| nodes.up.keys().filter(|&&place| room(place) > 0).count())
}

fn blames_input(error: &InputError) -> bool {
    matches!(error, InputError::Invalid(_) | InputError::Changed(_))
}

/// Work that was done ahead of a job's end does not count against it.
fn fail_if_at_work(cx: &mut Context, job: &mut Job, error: InputError) {
    let is_remade = job.stuck.is_some() || job.draft.is_rewound();
    match (job.draft.has_ended(), error) {
        (true, _) if !is_remade => {}
        (false, InputError::Deadly(why)) => job.fail(cx, InputError::Invalid(why)),
        (true, InputError::Changed(_)) if !job.draft.is_unpinned() && job.draft.failure().is_none() => {
            // Only a rewound run keeps what it makes apart from the copies that may yet come back.
            for _ in 0..if job.draft.is_rewound() { 1 } else { 2 } {
                job.rewind(cx, Rewind::OtherVersion);
            }
        }
        // These very rounds have been computed before.
        (true, InputError::Invalid(why)) => job.fail(cx, InputError::Changed(why)),
        (_, error) => job.fail(cx, error),
    }
}

/// Whether the last attempt at an ended job's lost results failed so long ago that the next request gets another.
pub fn is_outdated(cx: &Context, job: &Job) -> bool {
    // Only an upgrade calls an ended job invalid, for an engine that no node can have again.
    let may_pass = job.committed.state().unrepeatable.as_ref().is_some_and(|it| !matches!(it, InputError::Invalid(_)));
    may_pass && cx.since(job.failed_at) > (REQUEST_TIMEOUTS + 1) * cx.config.failure_timeout
}

/// Allows another attempt at an ended job's lost results, if a client has asked for them since the last one failed.
pub fn review(cx: &mut Context, job: &mut Job) {
    let timeout = cx.config.failure_timeout;
    let is_wanted = job.pins.values().any(|&asked| cx.since(asked) < REQUEST_TIMEOUTS * timeout);
    if is_outdated(cx, job) && is_wanted && job.is_committed() {
        cx.log(format!("job {}: its input gets another try", job.draft.job));
        job.draft.update(|state| (state.unrepeatable, state.given_up) = (None, state.rewinds));
    }
}
