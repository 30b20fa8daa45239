//! A tile that panics, or kills its process, fails its own job and nothing else.

use seamline_model::{InputError, TileId};
use seamline_protocol::JobState;

use super::unequal_nodes::bulky_toy;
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

/// Three nodes with a job that needs the memory of all.
fn cramped() -> World {
    let mut config = config(3);
    config.profile.memory = 38 << 20;
    World::staged(config, 3, vec![job("toy", bulky_toy(), SECOND)])
}

fn sicken(world: &World, host: usize, is_sick: bool) {
    world.cluster.hosts[host].mount.set_deadly(is_sick);
}

#[test]
fn one_sick_machine_only_pauses_a_job_that_needs_all_machines() -> Result<(), Violation> {
    for host in 0..3 {
        let mut world = cramped();
        world.run_for(10)?;
        sicken(&world, host, true);
        world.run_for(100)?;
        assert!(world.known[0].ending.is_none() && !world.known[0].pauses.is_empty(), "{:?}", world.known[0]);
        sicken(&world, host, false);
        world.run_until(|world| !world.has_clients())?;
        assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    }
    Ok(())
}

#[test]
fn a_tile_that_kills_its_process_is_named_though_its_job_needs_all_machines() -> Result<(), Violation> {
    for tile in [0, 30, 63] {
        let mut world = cramped();
        world.scenario.jobs[0].source.poison(Poison { venom: Venom::Abort, tile: TileId(tile), round: 1 });
        world.run_for(90)?;
        let is_named = |error: &InputError| error.to_string().contains(&format!("tile {tile} "));
        assert!(matches!(&world.known[0].ending, Some(JobState::Failed(error)) if is_named(error)));
    }
    Ok(())
}

#[test]
fn neither_sick_machines_nor_an_outage_of_the_input_beside_them_fail_a_job() -> Result<(), Violation> {
    for sick in [1, 4] {
        let mut world = World::staged(config(3), 12, vec![job("toy", Toy::in_a_row(240, 8), SECOND)]);
        world.run_for(10)?;
        (0..sick).for_each(|host| sicken(&world, 3 * host + 1, true));
        world.run_for(10)?;
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
        world.run_for(12)?;
        assert!(matches!(world.known[0].pauses.last(), Some(why) if why.contains("Stale")), "{:?}", world.known[0]);
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(false));
        world.run_until(|world| !world.has_clients())?;
        assert!(matches!(world.known[0].ending, Some(JobState::Done(_))), "{:?}", world.known[0]);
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
