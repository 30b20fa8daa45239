//! A job in a store that is far larger than its nodes' memory, and what losses and caps cost it.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::{Arc, Mutex};

use seamline_model::{Needs, Order, Shape, TileId, Tiling};
use seamline_protocol::{Config, JobState, Profile};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::input::Source;
use crate::referee::Violation;
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::World;

/// Three core nodes and so many workers, with a store.
pub fn fleet(config: Config, workers: usize, job: Job) -> World {
    let mut world = World::staged(Config { store: Some("s3://store".into()), ..config }, 3, vec![job]);
    world.cluster.bucket.latency = 100 * MILLI;
    world.scenario.workers = 3..3 + workers;
    (0..workers).for_each(|_| world.add_host());
    world
}

/// A toy of so many tiles in a row. All work in round 1, and the first few until the last round.
fn coast(tiles: u32, sea: u32, last_round: u32, output_bytes: u64) -> Toy {
    let tiling = Tiling::new(Shape { height: 1, width: tiles.into(), labels: 2 }, 1).expect("it has tiles");
    let usual_record_bytes = 50 + output_bytes / 2;
    let needs = Needs {
        border_bytes: 100,
        output_bytes: output_bytes + 8,
        usual_record_bytes,
        tile_micros: SECOND,
        ..Needs::default()
    };
    let sea = (0..sea).map(|tile| (TileId(tile), last_round + 1)).collect();
    Toy::standing_in(tiling, needs, 2, last_round).with_late_bedtimes(sea).with_outputs_of(output_bytes)
}

/// Its outputs are about 48 MB. The nodes have 4 MiB of memory each, and as much disk. One that is killed is weighed.
#[test]
fn a_job_beyond_the_memory_and_the_disks_goes_on_when_most_nodes_are_lost() -> Result<(), Violation> {
    let mut config = config(3);
    config.profile = Profile { memory: 4 << 20, disk: 4 << 20, ..config.profile };
    let mut job = job("toy", coast(4_800, 100, 8, 20_000), 5 * MILLI);
    job.submission.window = Some(2);
    let mut world = fleet(config, 4, job);
    world.run_until(|world| world.known[0].round >= 2)?;
    (3..7).try_for_each(|host| world.kill(host, FOR_GOOD).map(drop))?;
    world.run_until(|world| matches!(world.known[0].ending, Some(JobState::Done(_))))?;
    assert_eq!(world.known[0].pauses, [""; 0]);
    assert!(world.has_reached("an evicted shard is reloaded"));
    world.conclude()
}

/// The referee holds each round and each fetched output against the lockstep, which knows of no order.
#[test]
fn a_job_that_runs_by_rows_gives_each_tile_its_own_output_when_nodes_are_lost() -> Result<(), Violation> {
    let tiling = Tiling::new(Shape { height: 13, width: 22, labels: 2 }, 1).expect("it has tiles");
    for columns_max in [8, u32::MAX] {
        let order = Order::by_rows(tiling, columns_max);
        let needs = Needs {
            border_bytes: 200,
            output_bytes: 88,
            cache_bytes: 1,
            tile_micros: SECOND,
            order,
            ..Needs::default()
        };
        let mut world = fleet(config(3), 3, job("toy", Toy::standing_in(tiling, needs, 3, 8), 200 * MILLI));
        for (round, host) in [(0, 4), (2, 5)] {
            world.run_until(|world| world.known[0].round >= round)?;
            world.run_for(4)?;
            world.kill(host, FOR_GOOD)?;
        }
        world.conclude()?;
    }
    Ok(())
}

/// Only the logs of the sea are long enough to be folded.
#[test]
fn a_damaged_folded_log_costs_its_neighbourhood_and_no_other_tile() -> Result<(), Violation> {
    let toy = coast(96, 24, 200, 80);
    let (mut job, solved) = (job("toy", toy.clone(), 50 * MILLI), Arc::new(Mutex::new(BTreeSet::new())));
    let noted = solved.clone();
    let cost = move |tile: TileId, round| {
        noted.lock().unwrap().extend((round == 1).then_some(tile.0));
        50 * MILLI
    };
    job.source = Source::new(Arc::new(toy), Box::new(cost));
    job.submission.shards = Some(24);
    let mut world = fleet(Config { replay_rounds: 4, ..config(3) }, 5, job);
    world.run_until(|world| world.known[0].round >= 40)?;
    solved.lock().unwrap().clear();
    for _ in 0..20 {
        world.cluster.bucket.damage(&mut world.dice, |name| name.contains("/base-2-"));
    }
    world.run_until(|world| matches!(world.known[0].ending, Some(JobState::Done(_))))?;
    assert!(
        world.has_reached("a folded log is recomputed for a lost neighbour") && !world.has_reached("a job is rewound")
    );
    assert!(solved.lock().unwrap().last().is_some_and(|&last| last < 28), "{solved:?}");
    world.conclude()
}

#[test]
fn a_long_job_is_no_longer_shown_as_paused_once_it_solves_again() -> Result<(), Violation> {
    let mut world = fleet(config(3), 0, job("toy", coast(900, 0, 2, 80), SECOND));
    let source = world.scenario.jobs[0].source.clone();
    world.run_for(10)?;
    source.lose_tiles(0..900);
    world.run_until(|world| !world.known[0].pauses.is_empty())?;
    source.lose_tiles([]);
    world.run_for(30)?;
    assert!(world.known[0].resumptions > 0 && world.known[0].round == 0);
    world.conclude()
}

/// It begins on the core nodes alone, which have six threads.
#[test]
fn a_capped_job_uses_its_cores_and_no_more() -> Result<(), Violation> {
    for cores in [1, 3, 9] {
        let mut job = job("toy", coast(150 * cores, 0, 2, 80), SECOND);
        (job.submission.cores_max, job.submission.shards) = (NonZero::new(cores), Some(30 * cores));
        let mut config = config(3);
        config.profile.threads = 2;
        let mut world = fleet(config, 0, job);
        world.run_for(10)?;
        world.scenario.workers = 3..8;
        (3..8).for_each(|_| world.add_host());
        let mut tasks: Vec<u32> = Vec::new();
        while world.known[0].ending.is_none() {
            world.run_for(1)?;
            tasks.push(world.cluster.hosts.iter().flat_map(|host| &host.process).map(|it| it.tasks).sum());
        }
        // When the nodes' shares change, the tasks that are under way still finish.
        tasks.sort_unstable();
        assert_eq!([tasks[tasks.len() / 2], tasks[tasks.len() - 3]], [cores; 2], "{tasks:?}");
        world.conclude()?;
    }
    Ok(())
}

/// It claims to need half a second, and begins on three hosts. Others come one at a time.
#[test]
fn a_job_that_was_planned_as_brief_is_handed_to_newcomers() -> Result<(), Violation> {
    let mut job = job("toy", coast(480, 0, 2, 80).claiming_micros(MILLI), SECOND);
    // Nothing is lent, so only shards can move.
    (job.submission.shards, job.submission.cores_max) = (Some(96), NonZero::new(12));
    let mut world = fleet(config(3), 0, job);
    world.run_for(10)?;
    world.scenario.workers = 3..12;
    for _ in 3..12 {
        world.add_host();
        world.run_for(1)?;
    }
    world.run_until(|world| world.known[0].ending.is_some())?;
    let seconds = world.cluster.now() / SECOND;
    assert!(seconds <= 130, "{seconds} s, where three hosts need 320");
    world.conclude()
}
