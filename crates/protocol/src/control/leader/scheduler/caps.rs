//! Which nodes run a job whose user has capped its cores.
//!
//! It gets the fewest nodes that have so many threads, and never more nodes than cores. Those
//! [divide the cores](crate::job::view::View::share_of_cores) among themselves, and lend no tiles to others.

use std::num::NonZero;

use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::Nodes;
use crate::job::view::Place;

pub fn cores_max(job: &Job) -> Option<NonZero<u32>> {
    job.committed.header.as_ref()?.submission.cores_max
}

/// Those of some `able` nodes that may run a job's shards, in their order. The runners that `stay` count towards the cap,
/// able or not. Further nodes are taken, the least busy first, until the `threads` of all reach it.
pub fn within_cap(
    nodes: &Nodes,
    job: &Job,
    mut able: Vec<Place>,
    stays: impl Fn(Place) -> bool,
    threads: impl Fn(Place) -> u32,
) -> Vec<Place> {
    let Some(cores) = cores_max(job) else { return able };
    let mut chosen = nodes.view().runners(job.committed.run());
    chosen.retain(|&place| stays(place));
    let mut missing = chosen.iter().fold(cores.get(), |missing, &place| missing.saturating_sub(threads(place).max(1)));
    let mut others: Vec<Place> = able.iter().copied().filter(|place| !chosen.contains(place)).collect();
    others.sort_by_key(|place| nodes.up.get(place).map(|peer| peer.loads.len()));
    for place in others {
        if missing > 0 {
            chosen.insert(place);
            missing = missing.saturating_sub(threads(place).max(1));
        }
    }
    able.retain(|place| chosen.contains(place));
    able
}
