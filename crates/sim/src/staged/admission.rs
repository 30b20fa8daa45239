//! Jobs whose data is far worse than admission expected.

use seamline_protocol::{Config, JobState, Mode, Profile, Request};

use super::{config, job, keeps_to_its_memory};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::fault::Fault;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

fn nodes_with(memory: u64, disk: u64) -> Config {
    let config = config(3);
    Config { profile: Profile { memory, disk, ..config.profile }, ..config }
}

/// Its borders alone are twice the memory of the nodes, and its states as much again. One node is slow, so the
/// others' borders pile up, and one restarts.
#[test]
fn the_worst_data_stays_within_memory_and_never_pauses_the_job() -> Result<(), Violation> {
    let scenario = || {
        let toy = Toy::in_a_row(400, 3).with_states_of(160_000).with_borders_of(80_000).understated();
        let mut world = World::staged(nodes_with(4 << 20, 8 << 30), 4, vec![job("toy", toy, 10 * MILLI)]);
        world.cluster.hosts[3].hardware.slowness_percent = 300;
        world
    };
    keeps_to_its_memory(10, scenario)?;

    let mut world = scenario();
    world.run_until(|world| world.known[0].round == 1)?;
    world.kill(2, SECOND)?;
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    assert_eq!(world.known[0].pauses, [""; 0]);
    world.conclude()
}

/// Each shard is counted for one worst tile, and has up to fifty. One node restarts, and has to replay.
#[test]
fn shards_that_outgrow_their_allowance_go_on_within_memory() -> Result<(), Violation> {
    for memory in [16 << 20, 2 << 20] {
        let scenario = || {
            let mut job = job("toy", Toy::in_a_row(400, 8).with_states_of(60_000).understated(), MILLI);
            job.submission.shards = Some(8);
            let config = Config { cautious_shards_max: 8, replay_rounds: 2, ..nodes_with(memory, 8 << 30) };
            World::staged(config, 4, vec![job])
        };
        keeps_to_its_memory(6, scenario)?;

        let mut world = scenario();
        world.run_until(|world| world.known[0].round >= 4)?;
        world.kill(2, SECOND)?;
        world.run_until(|world| !world.has_clients())?;
        assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
        world.conclude()?;
    }
    Ok(())
}

/// Another job's result takes part of the disks, and is forgotten to make room.
#[test]
fn a_job_that_outgrows_its_disk_stays_paused_says_how_much_and_resumes() -> Result<(), Violation> {
    let first = job("first", Toy::in_a_row(600, 1).with_outputs_of(10_000).understated(), MILLI);
    let mut second = job("second", Toy::in_a_row(600, 1).with_outputs_of(10_000).understated(), MILLI);
    second.start = 60 * SECOND;
    let mut world = World::staged(nodes_with(1 << 30, 9 << 20), 3, vec![first, second]);
    // Folds that were under way free a little room at first, which the job uses.
    world.run_for(70)?;
    let resumptions = world.known[1].resumptions;
    assert!(world.cluster.chronicle.resumptions <= 1);
    world.run_for(110)?;
    assert!(world.known[0].ending.is_some() && world.known[1].ending.is_none());
    assert!(matches!(world.known[1].pauses.last(), Some(why) if why.contains("more bytes of disk")));
    assert_eq!(world.known[1].resumptions, resumptions);

    let forget = Request::Forget(world.scenario.jobs[0].id());
    world.employ(0, Client { job: 0, request: forget, role: Role::Owner });
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[1].ending, Some(JobState::Done(_))));
    world.conclude()
}

/// Seven nodes with so much disk each, and a job for which 1,400 KiB are enough.
fn cramped_for_disk(key: &str, disk: u64) -> World {
    let mut job = job(key, Toy::in_a_row(200, 40).with_outputs_of(2_000).understated(), 20 * MILLI);
    job.submission.shards = Some(20);
    World::staged(Config { segment_bytes: 50_000, ..nodes_with(1 << 30, disk) }, 7, vec![job])
}

/// A62. Three nodes are away, and the others fill their disks with copies in their stead. Then the three return, and do
/// the same. With no three nodes that had room, none of those copies could go.
#[test]
fn a_job_whose_surplus_copies_fill_every_disk_goes_on() -> Result<(), Violation> {
    for kibibytes in [1_400, 1_600, 1_800] {
        let mut world = cramped_for_disk("toy", kibibytes << 10);
        world.run_until(|world| world.known[0].round >= 10)?;
        assert_eq!(world.known[0].pauses, [""; 0]);
        let leader = world.leader();
        for host in (0..7).filter(|&host| host != leader).take(3) {
            world.kill(host, 60 * SECOND)?;
        }
        world.run_for(59)?;
        assert!(world.known[0].pauses.iter().any(|why| why.contains("more bytes of disk")));
        world.run_until(|world| world.known[0].ending.is_some())?;
        assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
        world.conclude()?;
    }
    Ok(())
}

/// The same outage two rounds later, when every disk that gets room is soon full again.
#[test]
fn a_job_that_fills_the_disks_again_once_its_surplus_has_gone_goes_on() {
    // Where the copies go depends on the job's id.
    for key in ['a', 'b', 'c', 'd', 'e', 'f'] {
        let mut world = cramped_for_disk(&key.to_string(), 1_400 << 10);
        world.run_until(|world| world.known[0].round >= 12).unwrap();
        assert_eq!(world.known[0].pauses, [""; 0]);
        let leader = world.leader();
        for host in (0..7).filter(|&host| host != leader).take(3) {
            world.kill(host, 60 * SECOND).unwrap();
        }
        world.run_for(600).unwrap();
        assert!(world.known[0].ending.is_some(), "the job stays paused: {:?}", world.known[0].pauses.last());
    }
}

/// A62. Room that is made by dropping surplus copies is soon filled with new ones. That must not go on for ever.
#[test]
fn a_job_that_is_too_large_for_the_disks_comes_to_rest() -> Result<(), Violation> {
    let mut world = cramped_for_disk("toy", 1_000 << 10);
    world.run_for(300)?;
    let changes = |world: &World| (world.known[0].resumptions, world.known[0].pauses.len());
    let before = changes(&world);
    world.run_for(100)?;
    assert_eq!(changes(&world), before);
    assert!(matches!(world.known[0].pauses.last(), Some(why) if why.contains("more bytes of disk")));
    Ok(())
}

/// Seeds 4001005788 and 4001011215. One process that saves no states outgrows its disk for a while. The entries that
/// it had no room for were dropped, and their shards could not be restored to make them again.
#[test]
fn one_process_that_outgrows_its_disk_goes_on_where_it_was() -> Result<(), Violation> {
    let first = job("first", Toy::in_a_row(500, 1).with_outputs_of(10_000).understated(), MILLI);
    let mut second = job("second", Toy::in_a_row(100, 60).with_outputs_of(10_000).understated(), MILLI);
    second.start = 60 * SECOND;
    let config = Config { mode: Mode::Scratch, replay_rounds: 1, ..nodes_with(1 << 30, 10 << 20) };
    let mut world = World::staged(config, 1, vec![first, second]);
    world.run_until(|world| !world.known[1].pauses.is_empty() || world.known[1].ending.is_some())?;
    assert!(world.known[0].ending.is_some() && world.known[1].ending.is_none());

    let forget = Request::Forget(world.scenario.jobs[0].id());
    world.employ(0, Client { job: 0, request: forget, role: Role::Owner });
    world.conclude()
}

/// Seed 4001010634. Jobs that had room one after another lose all their results, and are all fetched at once. They
/// were recomputed side by side, filled every disk, and none could end.
#[test]
fn recomputations_take_turns_on_the_disk() -> Result<(), Violation> {
    let jobs = (0..8).map(|number| {
        let mut job = job(&format!("toy {number}"), Toy::in_a_row(20, 6).with_states_of(100_000), MILLI);
        job.start = number * 20 * SECOND;
        job
    });
    let mut world = World::staged(Config { replay_rounds: 1, ..nodes_with(1 << 30, 9 << 20) }, 3, jobs.collect());
    world.run_until(|world| !world.has_clients())?;
    world.run_for(30)?;
    assert!(world.known.iter().all(|known| known.ending.is_some()));
    for host in 0..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.conclude()
}

/// Seed 4002016626. A job that needs nearly all the disk loses its place in a power cut before it has saved a round.
/// What it had written then counted against it, and it waited for the end of a job that was waiting behind it.
#[test]
fn jobs_that_have_not_started_do_not_wait_for_each_other() -> Result<(), Violation> {
    for disk in (6 << 20..12 << 20).step_by(1 << 19) {
        let jobs = ["first", "second"].map(|key| {
            let mut job = job(key, Toy::in_a_row(20, 2).with_states_of(100_000), SECOND);
            job.heavy = true;
            job
        });
        let mut world = World::staged(Config { replay_rounds: 1, ..nodes_with(1 << 30, disk) }, 3, jobs.into());
        world.run_for(6)?;
        world.black_out(0, SECOND)?;
        world.conclude()?;
    }
    Ok(())
}
