//! Nodes that differ in memory and disk.

use std::num::NonZero;

use seamline_model::{Needs, Shape, Tiling};
use seamline_protocol::{JobState, Profile};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// Each of its 64 tiles claims a mebibyte of its runner's memory.
fn bulky_toy() -> Toy {
    let tiling = Tiling::new(Shape { height: 8, width: 8, labels: 2 }, 1).expect("it has tiles");
    let needs = Needs { border_bytes: 200, output_bytes: 1 << 20, tile_micros: MILLI, ..Needs::default() };
    Toy::standing_in(tiling, needs, 2, 3)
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
