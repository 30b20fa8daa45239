//! Disks that are mostly full. Spare copies have to go, and no others.

use std::collections::BTreeSet;

use bytes::Bytes;
use seamline_protocol::{BlobId, Config, Profile};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::dice::Dice;
use crate::fault::Fault;
use crate::host::Host;
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::World;

fn with_disk(disk: u64) -> Config {
    let config = config(3);
    Config { profile: Profile { disk, ..config.profile }, ..config }
}

/// A job whose input is so many blobs of 64 KiB.
fn upload(blobs: u8) -> Job {
    let mut upload = job("upload", Toy::in_a_row(1, 2), MILLI);
    upload.blobs = (0..blobs).map(|byte| Bytes::from(vec![byte; 1 << 16])).collect();
    upload.submission.blobs = upload.blobs.iter().map(|blob| BlobId::of(blob)).collect();
    upload
}

/// So many jobs with results of up to 80 kB, one every ten seconds.
fn results(count: u64) -> Vec<Job> {
    let toy = || Toy::in_a_row(4, 1).with_outputs_of(20_000);
    (1..=count)
        .map(|number| Job { start: 10 * number * SECOND, ..job(&format!("toy {number}"), toy(), MILLI) })
        .collect()
}

fn used(world: &World) -> Vec<u64> {
    world.cluster.hosts.iter().map(|host| host.disk.lengths().map(|(_, length)| length).sum()).collect()
}

#[test]
fn results_are_spread_again_when_a_node_is_back() {
    for away in 0..4 {
        let mut world = World::staged(with_disk(4 << 20), 4, results(40));
        world.run_for(440).unwrap();
        assert!(world.kill(away, 30 * SECOND).unwrap());
        world.run_for(300).unwrap();
        let used = used(&world);
        assert!(
            used.iter().all(|most| used.iter().all(|least| most / 2 < *least)),
            "the results stay piled up: {used:?}"
        );
    }
}

#[test]
fn spare_uploads_leave_room_for_results_that_are_imported_late() {
    let mut jobs = results(30);
    jobs.push(upload(22));
    let mut world = World::staged(with_disk(4 << 20), 5, jobs);
    world.run_for(340).unwrap();
    (0..5).for_each(|host| assert!(world.kill(host, if host < 3 { SECOND } else { 90 * SECOND }).unwrap()));
    let allowed = used(&world)[0] + (128 << 10);
    world.cluster.hosts[0].config.profile.disk = allowed;
    let disk = &mut world.cluster.hosts[0].disk;
    disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log")).collect();
    world.put_in_etcd(Default::default());
    world.run_for(3).unwrap();
    assert!(world.recover());
    world.run_for(80).unwrap();
    assert!(used(&world)[0] <= allowed, "uploads have taken their room: {:?} of {allowed}", used(&world));
}

#[test]
fn spare_copies_of_an_upload_go_when_nodes_are_back() {
    let mut world = World::staged(with_disk(4 << 20), 5, vec![upload(12)]);
    world.run_until(|world| world.has_reached("a job is archived")).unwrap();
    (0..2).for_each(|host| assert!(world.kill(host, 30 * SECOND).unwrap()));
    world.run_for(300).unwrap();
    let copies = |blob| world.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).count();
    assert!(world.scenario.jobs[0].submission.blobs.iter().all(|&blob| copies(blob) == 3), "spare copies stay");
}

#[test]
fn many_small_spare_copies_go_soon_from_level_disks() {
    let mut upload = upload(0);
    upload.blobs = (0..200).map(|byte| Bytes::from(vec![byte; 4 << 10])).collect();
    upload.submission.blobs = upload.blobs.iter().map(|blob| BlobId::of(blob)).collect();
    let mut world = World::staged(with_disk(2 << 20), 4, vec![upload]);
    world.run_until(|world| world.has_reached("a job is archived")).unwrap();
    assert!(world.kill(0, 30 * SECOND).unwrap());
    world.run_for(70).unwrap();
    let copies = |blob| world.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).count();
    assert!(world.scenario.jobs[0].submission.blobs.iter().all(|&blob| copies(blob) == 3), "spare copies stay");
}

/// Three users' uploads and many results fill four fifths of five disks. A last job comes after the outage.
fn four_fifths_full() -> World {
    let mut jobs = results(RESULTS);
    for user in 0..3 {
        let mut upload = job(&format!("upload {user}"), Toy::in_a_row(1, 2), MILLI);
        upload.submission.claim.user = user.to_string();
        upload.blobs = (0..16).map(|byte| Bytes::from(vec![16 * user + byte; 1 << 16])).collect();
        upload.submission.blobs = upload.blobs.iter().map(|blob| BlobId::of(blob)).collect();
        jobs.push(upload);
    }
    let last = job("last", Toy::in_a_row(10, 2).with_outputs_of(10_000), MILLI);
    jobs.push(Job { start: (10 * RESULTS + 200) * SECOND, ..last });
    let mut world = World::staged(Config { segment_bytes: 100_000, ..with_disk(64 << 20) }, 5, jobs);
    world.run_for(10 * RESULTS + 30).unwrap();
    let size = used(&world).iter().sum::<u64>() / 4;
    for host in 0..5 {
        world.cluster.hosts[host].config.profile.disk = size;
        assert!(world.kill(host, SECOND).unwrap());
    }
    world.run_for(40).unwrap();
    world
}

const RESULTS: u64 = 40;

#[test]
fn jobs_run_again_on_disks_that_are_four_fifths_full_after_any_outage_of_a_minority() {
    for (away, is_wiped) in [(0..1, false), (3..5, false), (2..3, true), (0..2, true)] {
        let mut world = four_fifths_full();
        for host in away {
            if is_wiped {
                world.damage(Fault::Wipe, host, 40 * SECOND).unwrap();
            } else {
                assert!(world.kill(host, 40 * SECOND).unwrap());
            }
        }
        world.run_for(125).unwrap();
        let (used, size) = (used(&world), world.cluster.hosts[0].config.profile.disk);
        assert!(used.iter().all(|&used| used < size / 32 * 27), "{used:?} of {size}");
        world.run_for(20).unwrap();
        assert!(world.known.iter().all(|known| known.ending.is_some()), "{used:?} of {size}");
    }
}

/// Lets faults strike while copies come and go. Every second, each result must be on three machines, but for the disks
/// that have been harmed. The world checks that of an upload whenever a copy is deleted.
fn storm_on_full_disks(seed: u64, faults: &[Fault]) -> World {
    let (mut world, mut dice) = (four_fifths_full(), Dice::new(seed));
    world.dice = Dice::new(seed + 1);
    for second in 0..160 {
        if second < 110 && dice.percent(20) {
            world.strike(dice.one_of(faults)).unwrap();
        }
        world.run_for(1).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let hosts = &world.cluster.hosts;
        let (job, known) = (&world.scenario.jobs[second % RESULTS as usize], &world.known[second % RESULTS as usize]);
        let held: Vec<BTreeSet<u32>> = hosts.iter().map(|host| host.results(job.id()).collect()).collect();
        for shard in 0..known.shards.unwrap() {
            let counts = |(host, held): &(&Host, &BTreeSet<u32>)| {
                held.contains(&shard) || world.copies.damaged().contains(host.machine())
            };
            assert!(hosts.iter().zip(&held).filter(counts).count() >= 3, "seed {seed}: a needed result has gone");
        }
    }
    assert!(!world.has_reached("a copy of an upload goes that is not spare"), "seed {seed}");
    world
}

const STORMS: u64 = 6;

#[test]
fn only_spare_copies_go_while_nodes_stop_and_links_fail() {
    use Fault::*;
    let faults = [Kill, Kill, PowerCut, Freeze, Freeze, Stall, Partition, CutLinks, FoulWeather, ClockJump, Join];
    let mut has_dropped = false;
    for seed in 0..STORMS {
        let world = storm_on_full_disks(seed, &faults);
        assert!(!world.has_reached("an order to drop a result comes when it is needed"), "seed {seed}");
        has_dropped |= world.has_reached("a copy of an upload is dropped");
        assert_last_job_ends(seed, world);
    }
    assert!(has_dropped);
}

#[test]
fn only_spare_copies_go_while_disks_fail() {
    use Fault::*;
    for seed in 0..STORMS {
        let world =
            storm_on_full_disks(seed, &[Kill, Kill, PowerCut, Freeze, Partition, SickDisk, SickDisk, Corrupt, Wipe]);
        assert_last_job_ends(seed, world);
    }
}

fn assert_last_job_ends(seed: u64, mut world: World) {
    world.calm();
    world.run_for(60).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    assert!(world.known.iter().all(|known| known.ending.is_some()), "seed {seed}: {:?} are used", used(&world));
}
