//! Which nodes run a job whose user has capped its cores.
//!
//! It gets the fewest nodes that have so many threads, and never more nodes than cores. Those
//! [divide the cores](crate::job::view::View::share_of_cores) among themselves, and lend no tiles to others.

use std::num::NonZero;

use super::fit::roomiest;
use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::Nodes;
use crate::job::view::Place;

pub fn cores_max(job: &Job) -> Option<NonZero<u32>> {
    job.committed.header.as_ref()?.submission.cores_max
}

/// Which further nodes a capped job takes.
#[derive(Clone, Copy)]
pub enum Choice<'a> {
    /// The least busy, until the threads of all reach the cap.
    Fewest,
    /// One node for each core: those that have the most of this room.
    Roomiest(&'a dyn Fn(Place) -> u64),
}

/// Those of some `able` nodes that may run a job's shards, in their order. The runners that `stay` count towards the cap,
/// able or not.
pub fn within_cap(
    nodes: &Nodes,
    job: &Job,
    mut able: Vec<Place>,
    stays: impl Fn(Place) -> bool,
    choice: Choice,
) -> Vec<Place> {
    let Some(cores) = cores_max(job) else { return able };
    let mut chosen = nodes.view().runners(job.committed.run());
    chosen.retain(|&place| stays(place));
    let threads = |place| match choice {
        Choice::Fewest => nodes.profile(place).threads.max(1),
        Choice::Roomiest(_) => 1,
    };
    let mut missing = chosen.iter().fold(cores.get(), |missing, &place| missing.saturating_sub(threads(place)));
    let mut others: Vec<Place> = able.iter().copied().filter(|place| !chosen.contains(place)).collect();
    others.sort_by_key(|place| nodes.up.get(place).map(|peer| peer.loads.len()));
    if let Choice::Roomiest(room) = choice {
        others = roomiest(&others, Some(cores), room);
    }
    for place in others {
        if missing > 0 {
            chosen.insert(place);
            missing = missing.saturating_sub(threads(place));
        }
    }
    able.retain(|place| chosen.contains(place));
    able
}
