//! The one rule for whether a job fits in the memory of some nodes.
//!
//! Admission, placement and the queue all ask it, each with the memory that it takes to be free. So a job that has been
//! admitted is placed once it has the nodes to itself, and a job holds others back only for room that it could use.

use std::cmp::Reverse;
use std::num::NonZero;

use crate::job::plan::Plan;

/// How many of a job's shards a node can take, if it has so much memory for jobs and so much of that is free.
pub fn room(plan: &Plan, memory: u64, free: u64) -> u64 {
    if plan.has_room_for_any_shard(memory) { plan.shards_in(free) } else { 0 }
}

/// The same for a node that runs nothing else.
pub fn room_if_idle(plan: &Plan, memory: u64) -> u64 {
    room(plan, memory, memory)
}

/// The nodes that can together take the most of a job's shards. A job runs on no more nodes than it may use cores.
pub fn roomiest<Node: Copy>(nodes: &[Node], cores_max: Option<NonZero<u32>>, room: impl Fn(Node) -> u64) -> Vec<Node> {
    let mut nodes = nodes.to_vec();
    if let Some(cores) = cores_max {
        nodes.sort_by_cached_key(|&node| Reverse(room(node)));
        nodes.truncate(cores.get() as usize);
    }
    nodes
}

/// Whether some nodes can take all of a job's shards.
pub fn fits<Node: Copy>(
    plan: &Plan,
    nodes: &[Node],
    cores_max: Option<NonZero<u32>>,
    room: impl Fn(Node) -> u64,
) -> bool {
    let rooms = roomiest(nodes, cores_max, &room).into_iter().map(room);
    rooms.fold(0, u64::saturating_add) >= plan.shards.into()
}
