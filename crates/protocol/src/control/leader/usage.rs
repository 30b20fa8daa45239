//! What each node is doing, for people to look at. Nothing is decided by it.

use std::time::Duration;

use super::jobs::Jobs;
use super::nodes::Nodes;
use super::scheduler::Pool;
use crate::api::Usage;
use crate::runtime::context::Context;

/// A node straggles if its work takes this many times as long as the median node's, and a heartbeat more.
const STRAGGLING: f64 = 1.5;

pub fn usage(cx: &Context, nodes: &Nodes, jobs: &Jobs) -> Vec<Usage> {
    let (pool, view) = (Pool::of(nodes, jobs), &nodes.board.view);
    let mut copies = vec![0; view.members.len()];
    let slots = view.jobs.values().flat_map(|job| &job.slots);
    slots.flat_map(|slot| &slot.replicas).for_each(|&replica| copies[replica as usize] += 1);
    for (&place, peer) in &nodes.up {
        let archived = peer.results.iter().filter(|(run, _)| view.run(**run).is_none());
        copies[place as usize] += archived.map(|(_, shards)| shards.len()).sum::<u64>();
    }

    let usage = nodes.up.iter().map(|(&place, peer)| {
        let (shards, memory) = pool.running(place);
        Usage {
            node: view.members[place as usize].profile.address.clone(),
            shards,
            copies: copies[place as usize],
            memory,
            disk: peer.disk_used,
            // Until a round has been timed, what is left of it is the best guess.
            pace: peer.loads.values().map(|load| load.pace.max(load.backlog)).sum(),
            is_straggling: nodes.stutters(place) || cx.since(peer.last_heard) > 2 * cx.config.heartbeat,
        }
    });
    let mut usage: Vec<Usage> = usage.collect();
    let mut paces: Vec<Duration> = usage.iter().filter(|node| node.shards > 0).map(|node| node.pace).collect();
    paces.sort_unstable();
    let median = paces.get(paces.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let limit = median.mul_f64(STRAGGLING) + cx.config.heartbeat;
    for node in &mut usage {
        node.is_straggling |= node.pace > limit;
    }
    usage
}
