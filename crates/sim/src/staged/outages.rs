//! What an outage of the input and the store costs a fleet.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use seamline_model::{Needs, Shape, Tiling};
use seamline_protocol::{JobState, Profile, Request};

use super::fleet::fleet;
use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::cluster::bucket::Outage;
use crate::input::Source;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

pub const HOSTS: usize = 48;
pub const TILES: u64 = 4096;

/// A fleet with a job whose round 1 takes each host about a minute and a half, and the count of tiles solved in that round.
/// As on real nodes, the memory is enough for only a few logs of the worst data at a time.
pub fn busy_fleet(shards: u32) -> (World, Arc<AtomicU64>) {
    let tiling = Tiling::new(Shape { height: 64, width: 64, labels: 2 }, 1).expect("it has tiles");
    let needs = Needs {
        cache_bytes: 1 << 20,
        border_bytes: 200,
        output_bytes: 2 << 20,
        usual_record_bytes: 200,
        tile_micros: SECOND,
        ..Needs::default()
    };
    let (toy, solved) = (Toy::standing_in(tiling, needs, 2, 2), Arc::new(AtomicU64::new(0)));
    let (mut job, counted) = (job("toy", toy.clone(), SECOND), solved.clone());
    let cost = move |_, round| {
        counted.fetch_add(u64::from(round == 1), Ordering::Relaxed);
        if round == 1 { SECOND } else { MILLI }
    };
    job.source = Source::new(Arc::new(toy), Box::new(cost));
    (job.submission.shards, job.start) = (Some(shards), 10 * SECOND);
    let mut config = config(3);
    config.profile = Profile { memory: (TILES / u64::from(shards)) << 25, ..config.profile };
    (fleet(config, HOSTS - 3, job), solved)
}

pub fn seconds_at_the_end(world: &mut World) -> Result<u64, Violation> {
    world.run_until(|world| world.known[0].ending.is_some())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    Ok(world.cluster.now() / SECOND)
}

fn busy_hosts(world: &World) -> usize {
    world.cluster.hosts.iter().flat_map(|host| &host.process).filter(|process| process.tasks > 0).count()
}

/// No host can read the input for 45 s. One can then do so alone for a while, and the others follow a few at a time.
fn cut_off_and_return_one_by_one(world: &mut World, store: Option<Outage>) -> Result<(), Violation> {
    world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
    world.cluster.bucket.outage = store;
    world.run_for(45)?;
    world.cluster.bucket.outage = None;
    world.cluster.hosts[HOSTS / 2].mount.set_broken(false);
    world.run_for(6)?;
    for few in 0..6 {
        world.cluster.hosts.iter().skip(few).step_by(6).for_each(|host| host.mount.set_broken(false));
        world.run_for(1)?;
    }
    Ok(())
}

#[test]
fn a_fleet_that_returns_from_an_outage_one_by_one_is_soon_all_at_work() -> Result<(), Violation> {
    let calm = seconds_at_the_end(&mut busy_fleet(2048).0)?;
    for store in [None, Some(Outage::Down)] {
        let (mut world, solved) = busy_fleet(2048);
        world.run_until(|_| solved.load(Ordering::Relaxed) > TILES / 4)?;
        let before = world.cluster.now();
        cut_off_and_return_one_by_one(&mut world, store)?;
        let outage = (world.cluster.now() - before) / SECOND;
        world.run_for(15)?;
        let mut busy = Vec::new();
        for _ in 0..20 {
            world.run_for(1)?;
            busy.push(busy_hosts(&world));
        }
        assert!(busy.iter().sum::<usize>() >= busy.len() * HOSTS * 85 / 100, "with {store:?}: {busy:?}");
        let rough = seconds_at_the_end(&mut world)?;
        println!("with {store:?}, {calm} s became {rough} s, of which {outage} s were the outage: {busy:?}");
        assert!(rough <= calm + outage + calm / 5);
    }
    Ok(())
}

/// Each host has two shards, and is in the middle of the second.
#[test]
fn an_outage_discards_no_finished_tiles() -> Result<(), Violation> {
    for store in [None, Some(Outage::Down)] {
        let (mut world, solved) = busy_fleet(96);
        world.run_until(|_| solved.load(Ordering::Relaxed) > TILES * 3 / 4)?;
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
        world.cluster.bucket.outage = store;
        world.run_for(45)?;
        assert!(!world.known[0].pauses.is_empty());
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(false));
        world.cluster.bucket.outage = None;
        seconds_at_the_end(&mut world)?;
        assert!(solved.load(Ordering::Relaxed) <= TILES * 102 / 100, "with {store:?}: {solved:?}");
    }
    Ok(())
}

#[test]
fn hosts_that_cannot_read_for_good_soon_lose_their_work_to_those_that_can() -> Result<(), Violation> {
    for (sick, seconds_max) in [(1, 125), (HOSTS * 2 / 3, 240)] {
        let (mut world, solved) = busy_fleet(96);
        world.run_until(|_| solved.load(Ordering::Relaxed) > TILES * 3 / 4)?;
        world.cluster.hosts[HOSTS - sick..].iter().for_each(|host| host.mount.set_broken(true));
        let seconds = seconds_at_the_end(&mut world)?;
        println!("{seconds} s with {sick} sick hosts");
        assert!(seconds <= seconds_max);
    }
    Ok(())
}

#[test]
fn the_time_spent_under_earlier_leaders_is_counted() -> Result<(), Violation> {
    for is_power_cut in [false, true] {
        let (mut world, solved) = busy_fleet(512);
        world.run_until(|_| solved.load(Ordering::Relaxed) > TILES * 3 / 4)?;
        for host in if is_power_cut { 0..HOSTS } else { world.leader()..world.leader() + 1 } {
            world.cut_power(host, 5 * SECOND)?;
        }
        seconds_at_the_end(&mut world)?;
        let node = &world.cluster.hosts[world.leader()].process.as_ref().expect("it leads").node;
        let (counted, solved) = (node.confirmed()[0].core_time.as_secs(), solved.load(Ordering::Relaxed));
        assert!((solved * 94 / 100..=solved * 102 / 100).contains(&counted), "{counted} s for {solved} tiles");
    }
    Ok(())
}

/// The keys of one worker expire, or of two, or of all nine, once no node has the outputs in memory any more.
#[test]
fn a_result_is_fetched_although_workers_cannot_read_the_store() -> Result<(), Violation> {
    for (first_denied, seconds) in [(11, 5), (10, 30), (3, 30)] {
        let mut job = job("toy", Toy::in_a_row(96, 3), 50 * MILLI);
        job.submission.shards = Some(48);
        let mut world = fleet(config(3), 9, job);
        world.run_until(|world| world.has_reached("a job is archived") && !world.has_clients())?;
        world.run_for(20)?;
        world.cluster.bucket.outage = Some(Outage::DeniedFrom(first_denied));
        let fetch = Request::Fetch(world.scenario.jobs[0].id());
        (0..8).for_each(|_| world.employ(0, Client { job: 0, request: fetch.clone(), role: Role::Owner }));
        world.run_for(seconds)?;
        assert!(!world.has_clients(), "with the hosts from {first_denied} on denied");
    }
    Ok(())
}
