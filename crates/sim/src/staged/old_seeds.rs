//! What some seeds of a hundred thousand once found. Seeds 44815 and 58089 are among the tests of the links.

use seamline_protocol::{Config, Profile};

use super::{config, job, keeps_to_its_memory};
use crate::agenda::{MILLI, SECOND};
use crate::fault::Fault;
use crate::referee::Violation;
use crate::store::Health;
use crate::toy::Toy;
use crate::world::World;

/// Seed 50768. The only replica of a shard has a round on disk that is not committed. A new leader gives it up for lost,
/// and it returns among other nodes, a moment after the leader has last placed shards. It becomes the replica again
/// only after its report was read, and has nothing more to report. The round was then never decided.
#[test]
fn a_round_is_decided_whose_replica_returns_with_it() -> Result<(), Violation> {
    for delay in (0..4 * MILLI).step_by(500) {
        let mut job = job("toy", Toy::in_a_row(1, 3), 20 * SECOND);
        job.submission.window = Some(1);
        let mut world = World::staged(config(1), 12, vec![job]);
        world.run_until(|world| world.known[0].round == 1)?;
        world.run_for(17)?;
        world.cluster.store.health = Health::Down;
        world.run_for(5)?;

        let replica = (0..12).max_by_key(|&host| world.cluster.hosts[host].load.computing).unwrap();
        let leader = world.leader();
        world.kill(leader, 10_000 * SECOND)?;
        world.kill(replica, 11 * SECOND + delay)?;
        for other in (0..12).filter(|host| ![leader, replica].contains(host)).take(2) {
            world.kill(other, 11 * SECOND)?;
        }
        world.cluster.store.health = Health::Sound;
        world.run_for(15)?;
        assert!(world.cluster.chronicle.reached.contains("shards are taken for lost"));
        world.run_until(|world| world.known[0].round >= 2)?;
        world.conclude()?;
    }
    Ok(())
}

fn cramped(replicas: u32, memory: u64) -> Config {
    let config = config(replicas);
    Config { profile: Profile { memory, ..config.profile }, ..config }
}

/// Seed 46603. Every round saves its states, so the entries that wait for a slow round are larger than admission had
/// allowed for. They could not be spilled.
#[test]
fn entries_that_wait_for_their_round_stay_within_memory() -> Result<(), Violation> {
    keeps_to_its_memory(12, || {
        let mut job = job("toy", Toy::in_a_row(100, 1).with_states_of(300_000), 50 * MILLI);
        job.submission.shards = Some(100);
        let mut world = World::staged(Config { replay_rounds: 1, ..cramped(3, 4 << 20) }, 4, vec![job]);
        world.cluster.hosts[3].hardware.slowness_percent = 2_000;
        world
    })
}

/// Seed 51518. Entries go to four other replicas over thin links. Each link made its own copy of its entry, and nothing
/// limited how many were half sent or half received. In the seed's 1.5 MB there is no room for two of each, so that job
/// may be refused, as the seed's may. In 2.8 MB it has to run.
#[test]
fn entries_that_are_on_their_way_stay_within_memory() -> Result<(), Violation> {
    for (memory, may_be_refused) in [(1_500_000, true), (2_800_000, false)] {
        keeps_to_its_memory(12, || {
            let mut job = job("toy", Toy::in_a_row(30, 2).with_states_of(300_000), 50 * MILLI);
            job.heavy = may_be_refused;
            let mut world = World::staged(Config { replay_rounds: 1, ..cramped(5, memory) }, 8, vec![job]);
            world.cluster.network.weather.bytes_per_second = 300_000;
            world
        })?;
    }
    Ok(())
}

/// Seed 92533. A node is stuck in one task, and others do its tiles. The states that they sent back were not counted
/// until its own next task.
#[test]
fn states_that_borrowers_send_back_are_counted() -> Result<(), Violation> {
    keeps_to_its_memory(20, || {
        let mut job = job("toy", Toy::in_a_row(104, 1).with_states_of(300_000), 100 * MILLI);
        job.submission.shards = Some(104);
        let mut world = World::staged(cramped(3, 4 << 20), 4, vec![job]);
        world.cluster.hosts[3].hardware.slowness_percent = 5_000;
        world
    })
}

/// Seed 2000601097. A replica is gone and has yet to be missed, so entries for it pile up in their runners' queues. They
/// stayed there after their job had been forgotten.
#[test]
fn entries_that_wait_for_a_dead_replica_go_with_their_job() -> Result<(), Violation> {
    let mut job = job("toy", Toy::in_a_row(40, 4).with_states_of(100_000), MILLI);
    job.start = 5 * SECOND;
    let mut world = World::staged(Config { replay_rounds: 1, segment_bytes: 500, ..config(3) }, 4, vec![job]);
    world.run_for(4)?;
    world.damage(Fault::Scrap, (world.leader() + 1) % 4, 0)?;
    world.run_until(|world| !world.has_clients())?;
    world.clean_up()
}

/// Seed 1000607257. A slow disk has the first entries of many shards in its queue when their job is forgotten. Only
/// those of shards with something on disk were taken out, and the others were all written before they were dropped.
#[test]
fn entries_that_wait_for_a_slow_disk_go_with_their_job() -> Result<(), Violation> {
    let mut job = job("toy", Toy::in_a_row(200, 3).with_outputs_of(1_000), 100);
    job.submission.shards = Some(200);
    let mut world = World::staged(Config { segment_bytes: 500, ..config(3) }, 3, vec![job]);
    for host in &mut world.cluster.hosts {
        host.hardware.sync = 100;
    }
    world.cluster.hosts[2].hardware.sync = 300 * MILLI;
    world.run_until(|world| !world.has_clients())?;
    world.clean_up()
}

/// Seed 2002009174. A large message had been begun for a node that is gone. It was kept for 8 s, though the leader had
/// long said that the node is down.
#[test]
fn a_message_that_was_begun_for_a_dead_node_is_given_up() -> Result<(), Violation> {
    let mut job = job("toy", Toy::in_a_row(4, 2).with_states_of(2_000_000), MILLI);
    job.start = 5 * SECOND;
    let mut world = World::staged(Config { replay_rounds: 1, segment_bytes: 500, ..config(3) }, 4, vec![job]);
    world.run_for(4)?;
    world.damage(Fault::Scrap, (world.leader() + 1) % 4, 0)?;
    world.run_until(|world| !world.has_clients())?;
    world.clean_up()
}

/// A62, in the seed that first showed it. A change of the protocol may take the seed another way.
#[test]
fn a_job_that_has_filled_the_disks_of_one_side_of_a_partition_goes_on_once_that_heals() {
    if let Err(violation) = crate::run(20280232753, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// A70. A merge undoes the archiving of a job, and the only copy of a result is on a node that is leaving.
#[test]
fn a_node_that_brings_the_result_of_a_failed_rival_can_leave() {
    if let Err(violation) = crate::run(20280243731, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// A71.
#[test]
fn a_fetch_of_outputs_that_cannot_be_recomputed_comes_to_an_end() {
    if let Err(violation) = crate::run(20280245096, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// R72. A job is forgotten while most of one of its logs has come over a long link.
#[test]
fn a_node_keeps_no_part_of_a_message_of_a_job_that_it_has_forgotten() {
    if let Err(violation) = crate::run(20280305627, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// A75. The only results with the reports are on a disk that can no longer be read.
#[test]
fn reports_that_are_left_only_on_a_dead_disk_may_be_called_lost() {
    if let Err(violation) = crate::run(20280328287, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// A76. A survivor's mirror has the job as failed, and its log of etcd has it as done.
#[test]
fn an_end_in_a_survivors_log_may_replace_a_failure() {
    if let Err(violation) = crate::run(20280339810, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}

/// A77. As A76, with a cancel that an old disk brings.
#[test]
fn an_end_in_a_survivors_log_may_replace_an_old_cancel() {
    if let Err(violation) = crate::run(20280343517, crate::Detail::Silent, None) {
        panic!("{violation}");
    }
}
