//! Nodes that differ in memory and disk.

use std::num::NonZero;

use seamline_model::{Needs, Shape, Tiling};
use seamline_protocol::{Config, JobState, Profile};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// Each of its 64 tiles claims a mebibyte of its runner's memory.
pub fn bulky_toy() -> Toy {
    let tiling = Tiling::new(Shape { height: 8, width: 8, labels: 2 }, 1).expect("it has tiles");
    let needs = Needs { border_bytes: 200, output_bytes: 1 << 20, tile_micros: MILLI, ..Needs::default() };
    Toy::standing_in(tiling, needs, 2, 3)
}

/// Three core nodes of 4 MiB, with a store, and a job whose states take about 32 MB. It claims to need next to nothing.
fn small_core_nodes(disk: u64) -> World {
    let toy = Toy::in_a_row(400, 4).with_states_of(160_000).understated();
    let profile = Profile { memory: 4 << 20, disk, ..config(3).profile };
    let config = Config { store: Some("s3://store".into()), profile, ..config(3) };
    let mut job = job("toy", toy, 100 * MILLI);
    job.start = 10 * SECOND;
    let mut world = World::staged(config, 3, vec![job]);
    world.scenario.workers = 3..100;
    world
}

#[test]
fn workers_take_what_the_core_nodes_have_no_disk_for() -> Result<(), Violation> {
    let mut world = small_core_nodes(1 << 20);
    world.scenario.config.profile = config(3).profile;
    (0..2).for_each(|_| world.add_host());
    world.run_for(200)?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))), "{:?}", world.known[0]);
    assert_eq!(world.known[0].pauses, [""; 0]);
    world.conclude()
}

#[test]
fn a_job_whose_tiles_fit_no_disk_comes_to_rest_and_goes_on_with_more_machines() -> Result<(), Violation> {
    let mut world = small_core_nodes(6 << 20);
    world.run_for(200)?;
    let resumptions = world.known[0].resumptions;
    world.run_for(200)?;
    assert!(matches!(world.known[0].pauses.last(), Some(why) if why.contains("more bytes of disk")));
    assert!(world.known[0].ending.is_none() && world.known[0].resumptions == resumptions);
    (0..9).for_each(|_| world.add_host());
    world.run_for(150)?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))), "{:?}", world.known[0]);
    Ok(())
}

/// The job needs as many large nodes as it may use cores, wherever those stand among the small ones.
#[test]
fn a_capped_job_that_is_admitted_starts_and_holds_no_other_back() -> Result<(), Violation> {
    let cases: [(u32, &[u64]); 4] =
        [(1, &[32, 32, 128]), (1, &[32, 128, 32]), (1, &[128, 32, 32]), (2, &[24, 24, 56, 24, 56])];
    for (cores, mebibytes) in cases {
        let (mut capped, mut small) = (job("capped", bulky_toy(), MILLI), job("small", Toy::in_a_row(1, 2), MILLI));
        capped.submission.cores_max = NonZero::new(cores);
        (capped.start, small.start) = (10 * SECOND, 12 * SECOND);
        let with_memory = |mebibytes: u64| Profile { memory: mebibytes << 20, ..config(3).profile };
        let mut world = World::staged(config(3), 0, vec![capped, small]);
        for &memory in mebibytes {
            world.scenario.config.profile = with_memory(memory);
            world.add_host();
        }
        world.cluster.create();
        world.run_for(40)?;
        for known in &world.known {
            assert!(matches!(known.ending, Some(JobState::Done(_))), "on {mebibytes:?}: {known:?}");
        }
    }
    Ok(())
}
