//! Whether a node that cannot read a job's input keeps its shards.
//!
//! To move a shard is to throw away what has been done of its round. That gains nothing in an outage, which strikes all
//! nodes within seconds and leaves them as unevenly. So a node with much unsaved work loses it only once others have shown
//! that they do better, or once the wait has been far longer than the work. Its unbegun shards are
//! [handed over](super::handover) meanwhile, which lets the others show that.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_model::InputError;

use crate::api::JobId;
use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::view::Place;
use crate::runtime::context::Context;

/// An outage reaches all nodes, or leaves them, within so many failure timeouts.
const SPREAD_TIMEOUTS: u32 = 3;
/// While most nodes are well, one that is not gets only so many heartbeats. A hang has cost 15 s by then, and its work is
/// promised to move within 20.
const LONE_HEARTBEATS: u32 = 6;
/// Unsaved work is worth a wait of so many times its length, up to so many failure timeouts. It holds memory meanwhile.
const WAIT_PER_WORK: u32 = 10;
const WAIT_TIMEOUTS_MAX: u32 = 150;

/// Since when a node has been unable to read a job's input, if that is all that is wrong with it.
fn unable_since(peer: &Peer, job: JobId) -> Option<Duration> {
    let is_unable = matches!(peer.input_error(job), Some(InputError::Unreadable(_))) && peer.is_fit_for(job);
    is_unable.then(|| peer.input_changed(job))
}

fn is_worth_waiting(cx: &Context, peer: &Peer, job: &Job, since: Duration) -> bool {
    let unsaved = peer.loads.get(&job.committed.run()).map_or(Duration::ZERO, |load| load.unsaved_work);
    let timeout = cx.config.failure_timeout;
    let wait = (WAIT_PER_WORK * unsaved).clamp(SPREAD_TIMEOUTS * timeout, WAIT_TIMEOUTS_MAX * timeout);
    job.is_long() && unsaved >= 2 * cx.config.heartbeat && cx.since(since) < wait
}

/// The nodes that cannot read a job's input, and keep their shards all the same.
pub fn waited_for(cx: &Context, nodes: &Nodes, job: &Job) -> BTreeSet<Place> {
    let (id, spread) = (job.committed.job, SPREAD_TIMEOUTS * cx.config.failure_timeout);
    let witnesses = || nodes.up.values().filter(|peer| peer.can_run(id) && cx.since(peer.input_changed(id)) >= spread);
    let are_most_able = 2 * witnesses().count() > nodes.up.len();
    let last_advance = witnesses().filter_map(|peer| peer.advanced.get(&id).copied()).max();
    let do_others_better = |since: Duration| {
        (are_most_able && cx.since(since) >= LONE_HEARTBEATS * cx.config.heartbeat)
            || last_advance > Some(since + spread)
    };
    let is_waited_for = |peer: &Peer| {
        unable_since(peer, id).is_some_and(|since| is_worth_waiting(cx, peer, job, since) && !do_others_better(since))
    };
    nodes.up.iter().filter(|(_, peer)| is_waited_for(peer)).map(|(&place, _)| place).collect()
}

/// The nodes that can read a job's input, and keep their shards while it pauses for others that cannot.
pub fn waiting_for_others(cx: &Context, nodes: &Nodes, job: &Job) -> Vec<Place> {
    let id = job.committed.job;
    let Some(since) = nodes.up.values().filter_map(|peer| unable_since(peer, id)).min() else { return Vec::new() };
    let waiting = nodes.up.iter().filter(|(_, peer)| peer.can_run(id) && is_worth_waiting(cx, peer, job, since));
    waiting.map(|(&place, _)| place).collect()
}
