//! What each node is doing, for people to look at. Nothing is decided by it.

use std::time::Duration;

use super::jobs::Jobs;
use super::nodes::Nodes;
use super::scheduler::{Pool, cores_max};
use crate::api::{JobState, Usage};
use crate::job::plan::{job_memory, usual_time};
use crate::runtime::context::Context;

/// A node straggles if its work takes this many times as long as the median node's, and a heartbeat more.
const STRAGGLING: f64 = 1.5;

/// A further thread is of use if it would have this much to do. A machine takes about as long to start.
const WORK_PER_THREAD: Duration = Duration::from_secs(60);

/// A job that its store throttles gets so many times the cores that it keeps busy, and so notices when the store allows more.
const THROTTLED_SLACK: f64 = 1.2;

pub fn usage(cx: &Context, nodes: &Nodes, jobs: &Jobs) -> Vec<Usage> {
    let (pool, view) = (Pool::of(nodes, jobs), &nodes.board.view);
    let mut copies = vec![0; view.members.len()];
    view.jobs.values().flat_map(|job| &job.replicas).flatten().for_each(|&replica| copies[replica as usize] += 1);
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
            disk: peer.room.used,
            // Until a round has been timed, what is left of it is the best guess.
            pace: peer.loads.values().map(|load| load.pace.max(load.backlog)).sum(),
            is_straggling: nodes.stutters(place) || nodes.overdue(cx, place) > cx.config.heartbeat,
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

/// How many workers the unfinished jobs could use, if each is like the median one that is up.
///
/// That is enough to hold every job in memory, and to do the work in sight within [`WORK_PER_THREAD`]. No job can use more
/// threads than it has tiles, than its user allows it, or than its store can feed.
pub fn workers_wanted(nodes: &Nodes, jobs: &Jobs) -> u32 {
    let mut profiles = nodes.profiles();
    if profiles.iter().any(|node| !node.role.is_core()) {
        profiles.retain(|node| !node.role.is_core());
    }
    profiles.sort_by_key(|node| (node.threads, node.memory));
    let Some(worker) = profiles.get(profiles.len() / 2) else { return 0 };
    let (mut for_time, mut for_memory) = (0.0, 0.0);
    for (_, job) in jobs.iter().filter(|(_, job)| !job.committed.has_ended()) {
        let Some(plan) = job.plan() else { continue };
        let loads =
            || nodes.up.iter().filter_map(|(&place, peer)| Some((place, peer.loads.get(&job.committed.run())?)));
        let measured =
            loads().map(|(place, load)| load.work.max(load.pace * nodes.profile(place).threads * plan.window));
        let is_measured = job.state == JobState::Running && job.frontier > 0;
        let work = if is_measured { measured.sum() } else { usual_time(&plan.outline, &[]) };
        let most = cores_max(job).map_or(plan.outline.tiles, |cores| plan.outline.tiles.min(cores.get()));
        let threads = work.div_duration_f64(WORK_PER_THREAD).clamp(1.0, most.into());
        let threads = job.throttle.busy_cores.map_or(threads, |busy| threads.min(busy * THROTTLED_SLACK).max(1.0));
        for_time += threads / f64::from(worker.threads.max(1));
        for_memory += f64::from(plan.shards) / plan.shards_in(job_memory(worker.memory)).max(1) as f64;
    }
    f64::max(for_time, for_memory).ceil() as u32
}
