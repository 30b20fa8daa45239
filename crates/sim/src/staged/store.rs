//! Workers that vanish, and the object store.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use seamline_protocol::{BlobId, Config, MemoryEtcd, Request};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::cluster::bucket::Outage;
use crate::fault::Fault;
use crate::input::Source;
use crate::referee::{Promise, Violation};
use crate::scenario::EtcdKind;
use crate::toy::Toy;
use crate::world::World;

/// Three core nodes and nine workers, with a job of 60 rounds whose logs are folded often.
fn fleet(has_store: bool) -> World {
    let config = Config { store: has_store.then(|| "s3://store".into()), replay_rounds: 4, ..config(3) };
    let mut job = job("toy", Toy::in_a_row(96, 60).with_outputs_of(2_000), 50 * MILLI);
    job.submission.shards = Some(24);
    let mut world = World::staged(config, 3, vec![job]);
    world.cluster.bucket.latency = 100 * MILLI;
    world.scenario.workers = 3..12;
    (3..12).for_each(|_| world.add_host());
    world
}

#[test]
fn no_loss_of_workers_rewinds_a_job() -> Result<(), Violation> {
    for has_store in [false, true] {
        let mut world = fleet(has_store);
        for (round, share) in [(10, 33), (25, 100), (40, 100)] {
            world.run_until(|world| world.known[0].round >= round)?;
            assert!(world.lose_workers(share, 10 * SECOND)?);
        }
        world.run_until(|world| world.known[0].ending.is_some())?;
        world.lose_workers(100, 10 * SECOND)?;
        world.conclude()?;
        assert!(!world.has_reached("a job is rewound") && !world.has_reached("an archived job is rewound"));
    }
    Ok(())
}

#[test]
fn a_job_in_the_store_goes_on_without_one_of_three_core_nodes() -> Result<(), Violation> {
    let mut world = fleet(true);
    world.run_until(|world| world.known[0].round >= 10)?;
    world.kill(world.leader(), FOR_GOOD)?;
    world.run_until(|world| !world.has_clients())?;
    assert_eq!(world.known[0].pauses, [""; 0]);
    world.conclude()
}

/// The referee holds every round that is shown from then on to be in the store.
#[test]
fn a_running_job_moves_into_a_store_that_is_added_whenever_the_leader_dies() -> Result<(), Violation> {
    for seconds in 0..6 {
        let mut world = fleet(false);
        world.run_until(|world| world.known[0].round >= 20)?;
        world.cluster.bucket.latency = 500 * MILLI;
        for host in 0..world.cluster.hosts.len() {
            world.cluster.hosts[host].config.store = Some("s3://store".into());
            world.kill(host, SECOND)?;
        }
        let has_begun = |world: &World| world.cluster.bucket.objects.keys().any(|name| name.starts_with("logs/"));
        world.run_until(has_begun)?;
        let round = world.known[0].round;
        world.run_for(seconds)?;
        world.kill(world.leader(), SECOND)?;
        world.run_until(|world| world.known[0].round > round + 2)?;
        world.scenario.config.store = Some("s3://store".into());
        world.check_durable(0)?;
        world.conclude()?;
        assert!(!world.has_reached("a job is rewound"));
    }
    Ok(())
}

#[test]
fn no_round_is_saved_while_the_store_is_down() -> Result<(), Violation> {
    let mut world = fleet(true);
    world.run_until(|world| world.known[0].round >= 10)?;
    world.cluster.bucket.outage = Some(Outage::Down);
    world.run_for(3)?;
    let round = world.known[0].round;
    world.run_for(60)?;
    assert_eq!(world.known[0].round, round);
    world.cluster.bucket.outage = None;
    world.conclude()?;
    assert!(!world.has_reached("a job is rewound"));
    Ok(())
}

#[test]
fn a_store_that_ignores_conditions_is_refused() {
    let mut world = fleet(true);
    world.cluster.bucket.ignores_conditions = true;
    let violation = world.run_for(10).expect_err("the nodes exit");
    assert!(violation.promise == Promise::Contract && violation.how.contains("condition"), "{violation}");
}

/// The referee holds every answer to what was confirmed before. The job's rounds fill several backups of many chunks.
#[test]
fn a_recovery_from_the_store_alone_loses_nothing_and_old_backups_go() -> Result<(), Violation> {
    let config = Config { store: Some("s3://store".into()), ..config(3) };
    let mut world = World::staged(config, 3, vec![job("toy", Toy::in_a_row(3, 1_500), 50 * MILLI)]);
    let backups = |world: &World| -> BTreeSet<String> {
        let names = world.cluster.bucket.objects.keys().filter(|name| name.starts_with("backups/"));
        names.filter_map(|name| Some(name.rsplit_once('-')?.0.to_owned())).collect()
    };
    world.run_until(|world| world.known[0].round >= 1_300)?;
    let before = backups(&world);
    world.put_in_etcd(MemoryEtcd::default());
    for host in 0..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(2)?;
    assert!(world.recover() && world.known[0].round >= 1_300);
    world.pester(90)?;
    assert!(!before.is_empty() && before.is_disjoint(&backups(&world)));
    world.conclude()?;
    assert!(!world.has_reached("a job is rewound"));
    Ok(())
}

/// Every other tile takes a minute over round 1, so that no shard can seal it when all workers are lost.
#[test]
fn work_that_waits_for_its_neighbours_is_not_done_again() -> Result<(), Violation> {
    let toy = Toy::in_a_row(12, 2).with_states_of(0).claiming_micros(20 * SECOND);
    let (mut job, done) = (job("toy", toy.clone(), 20 * SECOND), Arc::new(Mutex::new(Vec::new())));
    let noted = done.clone();
    let cost = move |tile: seamline_model::TileId, round| match (round, tile.0 % 2) {
        (1, 0) => 60 * SECOND,
        (1, _) => {
            noted.lock().unwrap().push(tile.0);
            2 * SECOND
        }
        _ => MILLI,
    };
    job.source = Source::new(Arc::new(toy), Box::new(cost));
    job.submission.shards = Some(12);
    let mut world = World::staged(Config { store: Some("s3://store".into()), ..config(3) }, 3, vec![job]);
    world.scenario.workers = 3..15;
    (3..15).for_each(|_| world.add_host());
    world.run_for(30)?;
    let before = std::mem::take(&mut *done.lock().unwrap());
    assert!(before.len() >= 3 && world.lose_workers(100, 10 * SECOND)?);
    world.kill(world.leader(), 10 * SECOND)?;
    world.conclude()?;
    assert_eq!(done.lock().unwrap().iter().find(|tile| before.contains(tile)), None);
    Ok(())
}

/// Its states are large, so that its logs do not count as long and are not folded on the way.
#[test]
fn a_fresh_result_is_fetched_and_archived_without_reading_its_logs() -> Result<(), Violation> {
    let mut job = job("toy", Toy::in_a_row(96, 6).with_states_of(20_000), 50 * MILLI);
    job.submission.shards = Some(48);
    let mut world = World::staged(Config { store: Some("s3://store".into()), ..config(3) }, 4, vec![job]);
    world.run_until(|world| world.has_reached("a job is archived") && !world.has_clients())?;
    assert_eq!(world.cluster.bucket.reads_of_entries, 0);
    world.conclude()
}

#[test]
fn a_jobs_uploads_outlast_every_disk_and_go_with_the_job() -> Result<(), Violation> {
    let mut job = job("toy", Toy::in_a_row(3, 40), SECOND);
    job.blobs = ["one", "two", "three", "four"].map(Into::into).into();
    job.submission.blobs = job.blobs.iter().map(|blob| BlobId::of(blob)).collect();
    let mut world = World::staged(Config { store: Some("s3://store".into()), ..config(3) }, 3, vec![job]);
    world.run_until(|world| world.known[0].round >= 5)?;
    for host in 0..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(20)?;
    assert!(!world.has_reached("an upload is read from the store"));
    for blob in world.scenario.jobs[0].submission.blobs.clone() {
        world.employ(0, Client { job: 0, request: Request::GetBlob(blob), role: Role::Owner });
    }
    world.run_for(2)?;
    assert!(world.has_reached("an upload is read from the store"));
    assert_eq!(world.cluster.bucket.objects.keys().filter(|name| name.starts_with("uploads/")).count(), 4);
    world.conclude()
}

/// Seed 32200007747. The store has lost the job's result, and its input has changed.
#[test]
fn after_a_recovery_reports_that_the_store_has_lost_come_from_a_survivor_or_are_given_up() -> Result<(), Violation> {
    for etcd in [EtcdKind::Ours, EtcdKind::Reliable] {
        let config = Config { store: Some("s3://store".into()), ..config(3) };
        let mut world = World::staged_with(etcd, config, 3, vec![job("toy", Toy::in_a_row(1, 3), MILLI)]);
        world.run_until(|world| world.has_reached("a job is archived") && !world.has_clients())?;
        world.run_for(30)?;
        world.cluster.bucket.damage(&mut world.dice, |name| name.starts_with("results/"));
        world.scenario.jobs[0].source.change();
        if etcd == EtcdKind::Ours {
            (1..3).try_for_each(|host| world.damage(Fault::Wipe, host, SECOND).map(drop))?;
        } else {
            world.put_in_etcd(MemoryEtcd::default());
        }
        world.run_for(5)?;
        assert!(world.recover());
        world.conclude()?;
        assert_eq!(world.has_reached("a client is told that reports are lost"), etcd == EtcdKind::Reliable);
    }
    Ok(())
}
