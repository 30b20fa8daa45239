//! H77. A job that gets no further says so within 30 s, whoever leads.

use std::sync::Arc;

use seamline_model::TileId;
use seamline_protocol::{Config, Voids};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::copies::present;
use crate::input::Source;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// Its only tile takes 100 s for a round.
fn standing_still() -> World {
    World::staged(config(3), 5, vec![job("slow", Toy::in_a_row(1, 2), 100 * SECOND)])
}

fn assert_always_gives_a_reason(world: &mut World, seconds: u64) -> Result<(), Violation> {
    let (with_reason, without_reason) = (world.known[0].sights_with_reason, world.known[0].sights_without_reason);
    world.run_for(seconds)?;
    assert_eq!(world.known[0].sights_without_reason, without_reason);
    assert!(world.known[0].sights_with_reason > with_reason);
    Ok(())
}

#[test]
fn a_standstill_is_told_in_time_though_the_leader_dies_in_its_middle() -> Result<(), Violation> {
    for second in [12, 20, 24, 30] {
        let mut world = standing_still();
        world.run_until(|world| world.known[0].sights_without_reason > 0)?;
        world.run_for(second)?;
        assert!(world.kill(world.leader(), 60 * SECOND)?);
        world.run_for(30 - second)?;
        assert_always_gives_a_reason(&mut world, 30)?;
        world.conclude()?;
    }
    Ok(())
}

#[test]
fn a_standstill_is_still_told_after_a_power_cut_of_all_nodes() -> Result<(), Violation> {
    let mut world = standing_still();
    world.run_until(|world| world.known[0].sights_with_reason > 0)?;
    for host in 0..5 {
        assert!(world.cut_power(host, SECOND)?);
    }
    assert_always_gives_a_reason(&mut world, 40)?;
    world.conclude()
}

#[test]
fn a_new_leader_does_not_take_a_long_round_for_a_standstill() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 5, vec![job("long", Toy::in_a_row(2000, 2), 500 * MILLI)]);
    for _ in 0..3 {
        world.run_for(40)?;
        assert!(world.kill(world.leader(), 20 * SECOND)?);
    }
    world.run_for(20)?;
    assert_eq!((world.known[0].round, world.known[0].sights_with_reason), (0, 0));
    world.conclude()
}

/// Every copy of a shard has just been lost after a long run, and the other logs have been folded.
fn about_to_be_rewound() -> Result<World, Violation> {
    let config = Config { replay_rounds: 2, ..config(3) };
    let mut world = World::staged(config, 7, vec![job("toy", Toy::in_a_row(14, 70), 500 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 60)?;
    let (id, shards) = (world.scenario.jobs[0].id(), world.known[0].shards.unwrap());
    let machines = present(&world.cluster.hosts, id, shards, 59).swap_remove(0);
    let keepers: Vec<usize> = (0..7).filter(|&host| machines.contains(world.cluster.hosts[host].machine())).collect();
    for host in keepers {
        world.kill(host, FOR_GOOD)?;
    }
    Ok(world)
}

/// H87.
#[test]
fn a_rewound_job_gives_a_reason_until_it_has_caught_up() -> Result<(), Violation> {
    let mut world = about_to_be_rewound()?;
    world.run_for(30)?;
    assert!(world.has_reached("a job is rewound"));
    let round = world.known[0].round;
    assert_always_gives_a_reason(&mut world, 15)?;
    assert_eq!(world.known[0].round, round);

    world.run_until(|world| world.known[0].round > round + 1)?;
    let sights_with_reason = world.known[0].sights_with_reason;
    world.run_until(|world| world.known[0].ending.is_some())?;
    assert_eq!(world.known[0].sights_with_reason, sights_with_reason);
    world.conclude()
}

/// One tile takes 200 s, and the others no time.
fn with_a_stuck_tile(tiles: u32, hosts: usize) -> World {
    let mut stuck = job("stuck", Toy::in_a_row(tiles, 2), SECOND);
    let cost = Box::new(|tile: TileId, round| if (tile.0, round) == (0, 1) { 200 * SECOND } else { MILLI });
    stuck.source = Source::new(Arc::new(Toy::in_a_row(tiles, 2)), cost);
    World::staged(config(3), hosts, vec![stuck])
}

/// H94. All tiles but one are done, and those of the dead leader are made again.
#[test]
fn tiles_that_are_made_again_for_a_new_leader_do_not_end_a_standstill() -> Result<(), Violation> {
    for tiles in [10, 60, 1500] {
        let mut world = with_a_stuck_tile(tiles, 5);
        world.run_until(|world| world.known[0].sights_with_reason > 0)?;
        world.run_for(5)?;
        assert!(world.kill(world.leader(), 60 * SECOND)?);
        assert_always_gives_a_reason(&mut world, 40)?;
        world.conclude()?;
    }
    Ok(())
}

/// H95. Every node finishes a tile each 16 s, and in some of these runs it does so while nobody leads.
#[test]
fn tiles_that_are_finished_between_two_leaders_count_as_progress() -> Result<(), Violation> {
    for second in 45..61 {
        let mut world = World::staged(config(3), 5, vec![job("slow", Toy::in_a_row(60, 2), 16 * SECOND)]);
        world.run_for(second)?;
        assert!(world.kill(world.leader(), 60 * SECOND)?);
        world.run_for(40)?;
        assert!(world.known[0].sights_without_reason > 0);
        assert_eq!(world.known[0].sights_with_reason, 0, "the leader died in second {second}");
    }
    Ok(())
}

/// H98. The same as H94, before the job has given its reason.
#[test]
fn tiles_that_are_made_again_for_a_new_leader_do_not_put_off_the_reason() -> Result<(), Violation> {
    for (tiles, second) in [(10, 8), (60, 12), (60, 18), (1500, 18)] {
        let mut world = with_a_stuck_tile(tiles, 5);
        world.run_until(|world| world.known[0].sights_without_reason > 0)?;
        world.run_for(second)?;
        assert!(world.kill(world.leader(), 60 * SECOND)?);
        world.run_for(30 - second)?;
        assert_always_gives_a_reason(&mut world, 30)?;
        world.conclude()?;
    }
    Ok(())
}

/// H104. One node of three is away for a while, and returns without its tiles.
#[test]
fn tiles_that_are_made_again_after_a_pause_do_not_put_off_the_reason() -> Result<(), Violation> {
    for victim in 0..3 {
        let mut world = with_a_stuck_tile(60, 3);
        world.run_until(|world| world.known[0].sights_without_reason > 0)?;
        world.run_for(5)?;
        assert!(world.kill(victim, 12 * SECOND)?);
        world.run_for(25)?;
        assert!(!world.known[0].pauses.is_empty());
        assert_always_gives_a_reason(&mut world, 30)?;
        world.conclude()?;
    }
    Ok(())
}

/// H105.
#[test]
fn rounds_that_were_made_again_for_the_last_leader_do_not_put_off_the_reason() -> Result<(), Violation> {
    let mut world = about_to_be_rewound()?;
    world.run_for(22)?;
    assert!(world.has_reached("a job is rewound"));
    assert!(world.kill(world.leader(), SECOND)?);
    world.run_for(8)?;
    assert_always_gives_a_reason(&mut world, 15)?;
    world.conclude()
}

/// The referee demands the reason of every answer. A leader that is frozen is given up only after seconds.
#[test]
fn a_standstill_is_told_in_time_though_the_leader_of_a_crowd_freezes_just_before() -> Result<(), Violation> {
    let mut world = with_a_stuck_tile(60, 36);
    world.run_until(|world| world.known[0].sights_without_reason > 0)?;
    world.run_for(22)?;
    assert!(world.cluster.freeze(world.leader(), 60 * SECOND));
    world.run_for(5)?;
    assert_always_gives_a_reason(&mut world, 30)
}

/// A thousandth of its round takes 40 s.
#[test]
fn a_huge_job_on_one_node_is_seen_to_move() -> Result<(), Violation> {
    let mut world = World::staged(config(1), 1, vec![job("huge", Toy::in_a_row(10_000, 1), 4 * SECOND)]);
    world.run_for(120)?;
    assert!(world.known[0].sights_without_reason > 100 && world.known[0].sights_with_reason == 0);
    Ok(())
}

/// KN46. The first half of the tiles have no data, and take no time.
#[test]
fn progress_counts_the_tiles_with_data() -> Result<(), Violation> {
    let (toy, is_void) = (Toy::in_a_row(400, 1), |tile: TileId| tile.0 < 200);
    let mut coast = job("coast", toy.clone(), SECOND);
    let cost = move |tile, round| if round == 1 && !is_void(tile) { SECOND } else { MILLI };
    coast.source = Source::new(Arc::new(toy), Box::new(cost));
    (coast.submission.voids, coast.submission.shards) = (Voids::sample(400, is_void), Some(20));
    let mut world = World::staged(config(1), 1, vec![coast]);
    for seconds in [50, 100, 150] {
        world.run_until(|world| world.cluster.now() >= seconds * SECOND)?;
        let (shown, share_of_time) = ((world.known[0].progress - 0.1) / 0.9, seconds as f32 / 200.0);
        assert!((shown - share_of_time).abs() < 0.05, "{shown} after {seconds} s");
    }
    Ok(())
}
