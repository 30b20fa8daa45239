//! A tile that panics, or kills its process, fails its own job and nothing else.

use seamline_model::TileId;
use seamline_protocol::JobState;

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::input::{Poison, Venom};
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// Seven nodes that nobody restarts run two jobs, of which the first has a bad tile.
fn poisoned(venom: Venom, tile: u32, round: u32) -> World {
    let jobs = ["bad", "good"].map(|key| job(key, Toy::in_a_row(60, 30), 100 * MILLI));
    jobs[0].source.poison(Poison { venom, tile: TileId(tile), round });
    World::staged(config(3), 7, jobs.into())
}

/// Runs both jobs to their end, and gives the number of nodes that have died.
fn deaths_until_named(world: &mut World, tile: u32) -> Result<usize, Violation> {
    world.run_until(|world| !world.has_clients())?;
    let named = |error: &dyn ToString| error.to_string().contains(&format!("tile {tile} "));
    assert!(matches!(&world.known[0].ending, Some(JobState::Failed(error)) if named(error)), "{:?}", world.known[0]);
    assert!(matches!(world.known[1].ending, Some(JobState::Done(_))));
    Ok(world.cluster.hosts.iter().filter(|host| host.process.is_none()).count())
}

#[test]
fn a_tile_that_panics_is_named_and_no_node_dies() -> Result<(), Violation> {
    for (venom, round) in [(Venom::PanicInAdvance, 0), (Venom::PanicInAdvance, 9), (Venom::PanicInPartialSums, 0)] {
        let mut world = poisoned(venom, 41, round);
        assert_eq!(deaths_until_named(&mut world, 41)?, 0);
        world.conclude()?;
    }
    Ok(())
}

/// Some of these tiles are the leader's.
#[test]
fn a_tile_that_kills_its_process_is_named() -> Result<(), Violation> {
    for (tile, round) in (0..60).step_by(6).zip([0, 1, 9].into_iter().cycle()) {
        let mut world = poisoned(Venom::Abort, tile, round);
        // The others have time to borrow this one's tiles.
        world.cluster.hosts[3].hardware.slowness_percent = 500;
        assert_eq!(deaths_until_named(&mut world, tile)?, 0);
        world.conclude()?;
    }
    Ok(())
}

/// No node is left that remembers what has failed where.
#[test]
fn a_tile_that_kills_its_process_is_named_after_a_power_cut() -> Result<(), Violation> {
    for delay in (0..10).map(|step| step * 700 * MILLI) {
        let mut world = poisoned(Venom::Abort, 41, 5);
        world.run_until(|world| world.cluster.now() >= delay)?;
        for host in 0..7 {
            world.cut_power(host, SECOND)?;
        }
        world.calm();
        assert_eq!(deaths_until_named(&mut world, 41)?, 0);
        world.conclude()?;
    }
    Ok(())
}

/// One tile takes so long that its node is killed in the middle of it, eight times in a row.
#[test]
fn a_tile_whose_nodes_keep_crashing_is_not_taken_for_poison() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("slow", Toy::in_a_row(1, 2), 15 * SECOND)]);
    let is_computing = |world: &World, host: usize| {
        world.cluster.hosts[host].process.as_ref().is_some_and(|process| process.tasks > 0)
    };
    for _ in 0..8 {
        world.run_until(|world| (0..4).any(|host| is_computing(world, host)))?;
        let runner = (0..4).find(|&host| is_computing(&world, host)).unwrap();
        world.cut_power(runner, 6 * SECOND)?;
        world.run_for(7)?;
    }
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    world.conclude()
}
