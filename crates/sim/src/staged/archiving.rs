//! Nobody waits for archiving, so it gives way to all else, and does nothing twice.

use seamline_protocol::{Config, JobState, Request};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::cluster::bucket::Outage;
use crate::referee::Violation;
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::World;

const ROUNDS: u64 = 30;

fn results(world: &World) -> u64 {
    let folder = format!("results/{}/", world.scenario.jobs[0].id());
    world.cluster.bucket.objects.keys().filter(|name| name.starts_with(&folder)).count() as u64
}

/// A job has just ended, and its 24 workers are being replaced, so that its results must come from its logs.
fn ended_on_lost_workers(shards: u32, others: Vec<Job>) -> Result<World, Violation> {
    let toy = Toy::in_a_row(shards, ROUNDS as u32 - 1).with_states_of(20_000);
    let sleepless = (0..shards).map(|tile| (seamline_model::TileId(tile), ROUNDS as u32)).collect();
    let mut large = job("large", toy.with_late_bedtimes(sleepless), MILLI);
    large.submission.shards = Some(shards);
    let config = Config { store: Some("s3://store".into()), ..config(3) };
    let mut world = World::staged(config, 3, [large].into_iter().chain(others).collect());
    world.cluster.bucket.latency = 10 * MILLI;
    world.scenario.workers = 3..27;
    (3..27).for_each(|_| world.add_host());
    world.run_until(|world| world.known[0].ending.is_some())?;
    world.run_for(3)?;
    assert!(results(&world) == 0 && world.lose_workers(100, SECOND)?);
    world.cluster.bucket.reads_of_entries = 0;
    Ok(world)
}

/// FL4.
#[test]
fn archiving_under_a_rate_limit_leaves_the_cluster_at_work() -> Result<(), Violation> {
    let starts = [40, 60, 80];
    let small = |start| Job { start: start * SECOND, ..job(&format!("small {start}"), Toy::in_a_row(4, 4), MILLI) };
    let mut world = ended_on_lost_workers(256, starts.map(small).into())?;
    let (leaders, began) = (world.cluster.chronicle.leaders, world.cluster.now());
    world.cluster.bucket.rate_max = Some(60);
    assert!(began < 25 * SECOND);
    for (number, start) in (1..).zip(starts) {
        world.run_until(|world| world.known[number].ending.is_some())?;
        let seconds = world.cluster.now() / SECOND - start;
        println!("a small job took {seconds} s, beside {} results", results(&world));
        assert!(seconds <= 12 && results(&world) < 256);
    }
    world.run_until(|world| results(world) == 256)?;
    let (seconds, bucket) = ((world.cluster.now() - began) / SECOND, &world.cluster.bucket);
    println!("archived in {seconds} s, with {} reads and {} refusals", bucket.reads_of_entries, bucket.refusals);
    assert!(bucket.reads_of_entries <= 256 * ROUNDS && seconds <= 2 * 256 * ROUNDS / 60);
    assert_eq!(world.cluster.chronicle.leaders, leaders);
    world.settle()
}

#[test]
fn a_slow_or_unreliable_store_has_few_entries_read_twice() -> Result<(), Violation> {
    for (latency, outage) in [(6 * SECOND, None), (10 * MILLI, Some(Outage::Flaky))] {
        let mut world = ended_on_lost_workers(48, Vec::new())?;
        let began = world.cluster.now();
        (world.cluster.bucket.latency, world.cluster.bucket.outage) = (latency, outage);
        world.run_until(|world| results(world) == 48)?;
        let (seconds, reads) = ((world.cluster.now() - began) / SECOND, world.cluster.bucket.reads_of_entries);
        println!("archived in {seconds} s with {reads} reads, at {latency} and {outage:?}");
        assert!(reads <= 48 * ROUNDS * 3 / 2);
        world.cluster.bucket.latency = 10 * MILLI;
        world.settle()?;
    }
    Ok(())
}

/// KN39.
#[test]
fn a_job_that_is_cancelled_in_round_1_leaves_nothing_in_the_store() -> Result<(), Violation> {
    let (mut world, solved) = super::outages::busy_fleet(512);
    world.run_until(|_| solved.load(std::sync::atomic::Ordering::Relaxed) > 1000)?;
    let cancel = Request::Cancel(world.scenario.jobs[0].id());
    world.known[0].cancelling = true;
    world.employ(0, Client { job: 0, request: cancel, role: Role::Owner });
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(10)?;
    assert_eq!((&world.known[0].ending, world.known[0].round), (&Some(JobState::Cancelled), 0));
    let left = world.cluster.bucket.objects.keys().filter(|it| it.starts_with("results/") || it.starts_with("logs/"));
    assert_eq!(left.count(), 0);
    world.settle()
}
