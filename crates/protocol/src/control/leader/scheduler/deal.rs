//! Giving each node of a long job few and large stretches of shards. The input along a stretch's rim is read twice.
//!
//! Shards without a runner are *dealt* by the data in them. What that cannot foresee, such as a slow node, hard ground or a
//! newcomer, is mended by [handing shards over](super::handover).

use super::pool::Pool;
use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::Nodes;
use crate::job::plan::{Plan, Shard};
use crate::job::view::Place;

/// Runners for some shards, unless one of them would lack the room. Those with the least work get half a usual share or more.
pub fn deal(
    nodes: &Nodes,
    pool: &mut Pool,
    job: &Job,
    plan: &Plan,
    willing: &[Place],
    shards: &[Shard],
) -> Option<Vec<Place>> {
    let voids = &job.committed.header.as_ref()?.submission.voids;
    let mut takers = willing.to_vec();
    takers.sort_by_cached_key(|place| nodes.up[place].frontier_work() / threads_of(nodes, *place));
    takers.truncate((2 * shards.len() * willing.len()).div_ceil(plan.shards as usize));
    let threads = |&place: &Place| std::iter::repeat_n(place, threads_of(nodes, place) as usize);
    let threads: Vec<Place> = takers.iter().flat_map(threads).collect();

    // Those without data take memory and messages all the same, and are dealt by themselves.
    let lots = Vec::from_iter(shards.chunk_by(|&first, &second| plan.belong_together(first, second)));
    let with_data = |&shard: &Shard| voids.with_data(plan.tiles(shard), plan.outline.tiles);
    let data: Vec<u64> = lots.iter().map(|lot| lot.iter().map(with_data).sum()).collect();
    let totals = [data.iter().filter(|&&tiles| tiles == 0).count() as u64, data.iter().sum()];
    let (mut dealt, mut runners, mut counts) = ([0; 2], Vec::new(), vec![0; nodes.view().members.len()]);
    for (lot, tiles) in lots.into_iter().zip(data) {
        let (kind, weight) = (usize::from(tiles > 0), tiles.max(1));
        let runner = *threads.get(((dealt[kind] + weight / 2) * threads.len() as u64 / totals[kind]) as usize)?;
        dealt[kind] += weight;
        counts[runner as usize] += lot.len() as u64;
        runners.extend(std::iter::repeat_n(runner, lot.len()));
    }
    if takers.iter().any(|&place| pool.room(plan, place) < counts[place as usize]) {
        return None;
    }
    takers.iter().for_each(|&place| pool.add_runner(&Plan { is_long: true, ..*plan }, place, counts[place as usize]));
    pool.note_open(plan);
    Some(runners)
}

fn threads_of(nodes: &Nodes, place: Place) -> u32 {
    nodes.profile(place).threads.clamp(1, 4096)
}
