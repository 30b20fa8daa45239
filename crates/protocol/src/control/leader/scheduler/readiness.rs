//! Which nodes are in a state to be given a job's work.

use std::time::Duration;

use seamline_model::Round;

use super::caps::{Choice, within_cap};
use crate::control::follower::CROWD;
use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::Plan;
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::transport::message::Appetite;

/// A job bears a stutter for one second in so many of its age, up to a limit.
const AGE_PER_STUTTER: u32 = 12;
const STUTTER_BORNE_MAX: Duration = Duration::from_secs(15);

/// In so many rounds a shard has little to replay.
const ROUNDS_WITHOUT_REPLAY: Round = 16;
/// If more than one node in so many is silent, the fault may well be the leader's.
const SILENT_PART: usize = 16;

/// Whether a node is answering just now.
pub fn is_prompt(cx: &Context, nodes: &Nodes, place: Place) -> bool {
    nodes.overdue(cx, place) < cx.config.heartbeat / 2
}

/// Whether a node's last report is fresh, and knows of all moves so far.
pub fn is_settled(cx: &Context, nodes: &Nodes, place: Place) -> bool {
    is_prompt(cx, nodes, place) && nodes.up[&place].view >= Some(nodes.up[&place].reassigned)
}

/// The nodes that may run a job's shards.
pub fn able<'a>(cx: &Context, nodes: &'a Nodes, job: &Job) -> impl Iterator<Item = (Place, &'a Peer)> + use<'a> {
    let is_able =
        |&(&place, peer): &(&Place, &Peer)| peer.can_run(job.committed.job) && !is_spared(cx, nodes, job, place);
    let places = nodes.up.iter().filter(is_able).map(|(&place, _)| place).collect();
    let places = within_cap(nodes, job, places, |_| true, Choice::Fewest);
    places.into_iter().map(|place| (place, &nodes.up[&place]))
}

/// Whether a node may have no time to compute, so that every round would wait for its shards. That goes for one that
/// stutters or keeps restarting, for the leader of a crowd, and for a slow leader.
pub fn is_spared(cx: &Context, nodes: &Nodes, job: &Job, place: Place) -> bool {
    let is_leading_hard = nodes.up.len() > CROWD || job.spares_leader;
    let keeps_restarting = nodes.restarts.get(nodes.address(place)).is_some_and(|restarts| restarts.go_on(cx));
    keeps_restarting
        || is_too_late_for(cx, nodes, job, place)
        || keeps_all_waiting(cx, nodes, job, place)
        || has_stuttered_for_long(cx, nodes, job, place)
        || (is_leading_hard && nodes.address(place) == cx.address())
}

/// Whether a worker has been silent for longer than a brief job should wait. It takes seconds to be given up, and by then
/// the job could have been run several times over.
pub fn is_too_late_for(cx: &Context, nodes: &Nodes, job: &Job, place: Place) -> bool {
    let is_worker = nodes.up.contains_key(&place) && !nodes.profile(place).role.is_core();
    is_worker && !job.is_long() && nodes.overdue(cx, place) > cx.config.heartbeat / 2 + age(cx, job) / AGE_PER_STUTTER
}

fn age(cx: &Context, job: &Job) -> Duration {
    job.committed.header.as_ref().map_or(Duration::ZERO, |header| cx.wall.saturating_sub(header.submitted))
}

/// Two freezes that happen to be close pass for a stutter of a few seconds. The older a job is, the more a move has to
/// replay, and so the longer a stutter must last to be worth one.
fn has_stuttered_for_long(cx: &Context, nodes: &Nodes, job: &Job, place: Place) -> bool {
    let Some(since) = nodes.up.get(&place).and_then(|peer| peer.stutters_since) else { return false };
    cx.since(since) >= (age(cx, job) / AGE_PER_STUTTER).min(STUTTER_BORNE_MAX)
}

/// Whether a worker has missed a heartbeat while most nodes have nothing to do. They can then load its shards from the store
/// sooner than it would be given up.
fn keeps_all_waiting(cx: &Context, nodes: &Nodes, job: &Job, place: Place) -> bool {
    let is_quick_to_load = |plan: Plan| plan.has_drafts() && plan.shares_input();
    let is_worker = nodes.up.contains_key(&place) && !nodes.profile(place).role.is_core();
    is_worker
        && nodes.overdue(cx, place) > cx.config.heartbeat
        && job.frontier < ROUNDS_WITHOUT_REPLAY
        && job.plan().is_some_and(is_quick_to_load)
        && nodes.up.keys().filter(|&&it| !is_prompt(cx, nodes, it)).count() <= nodes.up.len().div_ceil(SILENT_PART)
        && nodes.up.values().filter(|peer| peer.appetite == Appetite::Idle).count() > nodes.up.len() / 2
}
