//! What can happen to the result of a job that has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_protocol::{BlobId, Config, JobState, Request, audit, audit_mirror};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, Micros, SECOND};
use crate::client::{Client, Role};
use crate::copies::present;
use crate::disk::{Ailment, Disk};
use crate::fault::Fault;
use crate::real::fifty_rounds_of_labeling;
use crate::referee::Violation;
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::{Alarm, IDLE_MEMORY_BYTES, World};

/// A node comes back on a disk from before a job's end. It hears at once that it runs some of the job's shards, and
/// only later that the job has ended, since it has much else to catch up on and the leader's uplink is busy.
///
/// It used to start those shards from their results, which hold no records, and to log a round after the last. That
/// entry did not follow the results, so the leader took the input for changed and never served the job again.
#[test]
fn a_node_that_has_missed_the_end_of_a_job_does_it_no_harm() -> Result<(), Violation> {
    let mut jobs = vec![job("labeling", fifty_rounds_of_labeling(20, 25, 5), 100 * MILLI)];
    assert_eq!(jobs[0].truth.last_round(), 50);
    for number in 0..40 {
        let mut other = job(&format!("other {number}"), Toy::in_a_row(1, 8), MILLI);
        other.start = 100 * SECOND;
        jobs.push(other);
    }
    // Ledgers are sent in the order of their ids, so this one comes last. A world is the same each time it is staged.
    let id_for = |key: &String| {
        let mut world = World::staged(config(3), 5, vec![job(key, Toy::in_a_row(1, 1), MILLI)]);
        world.run_until(|world| world.known[0].shards.is_some()).unwrap();
        world.scenario.jobs[0].id()
    };
    jobs[0].submission.key = (0..1000).map(|number| format!("labeling {number}")).max_by_key(id_for).unwrap();
    let mut world = World::staged(config(3), 5, jobs);

    world.run_until(|world| world.known[0].round >= 40)?;
    assert!(world.known[0].ending.is_none());
    let old_node = if world.leader() == 0 { 4 } else { 0 };
    world.damage(Fault::OldDisk, old_node, 0)?;
    world.run_until(|world| !world.has_clients())?;
    world.run_for(60)?;

    assert!(world.scenario.jobs.iter().all(|job| job.id() <= world.scenario.jobs[0].id()));
    world.damage(Fault::OldDisk, old_node, 100 * MILLI)?;
    let (leader, now) = (world.leader(), world.cluster.now());
    world.cluster.network.jam(leader, now + 2 * SECOND);
    world.run_for(10)?;
    world.conclude()
}

/// While a node is down, the input is altered and all other disks are wiped, so the job is run again and comes out
/// differently. Then the node returns, with the only true results.
#[test]
fn a_recomputation_that_fails_takes_nothing_that_was_left() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
    world.run_until(|world| !world.has_clients())?;
    world.run_for(40)?;

    let keeper = (0..4).max_by_key(|&host| world.cluster.hosts[host].disk.used()).unwrap();
    world.kill(keeper, 120 * SECOND)?;
    world.scenario.jobs[0].source.alter_history(6);
    for host in (0..4).filter(|&host| host != keeper) {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    let fetch = Client { job: 0, request: Request::Fetch(world.scenario.jobs[0].id()), role: Role::Visitor };
    for _ in 0..10 {
        world.run_for(15)?;
        world.cluster.alarm(0, Alarm::Ask(Box::new(fetch.clone())));
    }
    assert!(world.cluster.chronicle.reached.contains("a recomputation exposes a changed input"));

    // From here on the job has no excuse.
    world.scenario.jobs[0].source.restore_history();
    world.conclude()
}

/// R9. The machines with every copy of a shard are down just after the job's end, so it is rewound. Then the input is
/// removed, and they return.
#[test]
fn a_result_whose_copies_are_back_can_be_fetched_although_its_job_was_rewound() -> Result<(), Violation> {
    let config = Config { replay_rounds: 2, ..config(3) };
    let mut world = World::staged(config, 7, vec![job("toy", Toy::in_a_row(14, 30), 500 * MILLI)]);
    world.run_until(|world| world.known[0].ending.is_some())?;
    let (id, shards) = (world.scenario.jobs[0].id(), world.known[0].shards.unwrap());
    let machines = present(&world.cluster.hosts, id, shards, 0).swap_remove(0);
    let keepers: Vec<usize> = (0..7).filter(|&host| machines.contains(world.cluster.hosts[host].machine())).collect();
    for &host in &keepers {
        world.kill(host, FOR_GOOD)?;
    }
    world.run_until(|world| world.has_reached("a job is rewound"))?;

    world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
    keepers.into_iter().for_each(|host| world.cluster.start(host));
    world.employ(0, Client { job: 0, request: Request::Fetch(id), role: Role::Owner });
    world.run_until(|world| !world.has_clients())?;
    world.conclude()
}

/// R29. A keeper is away for long, so a fourth copy is made, and one is surplus when it returns. Only that one may be
/// overlooked by whoever says that the outputs are lost.
#[test]
fn only_a_surplus_copy_is_no_proof_against_a_loss() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
    world.run_until(|world| !world.has_clients())?;
    world.run_for(40)?;
    let id = world.scenario.jobs[0].id();
    let has_result = |world: &World, host: usize| world.cluster.hosts[host].results(id).any(|shard| shard == 0);
    let keeper = (0..4).find(|&host| has_result(&world, host)).unwrap();
    world.kill(keeper, FOR_GOOD)?;
    world.run_until(|world| (0..4).all(|host| has_result(world, host)))?;
    let disks: Vec<_> = world.cluster.hosts.iter().map(|host| host.disk.clone()).collect();
    world.calm();
    world.run_for(30)?;
    assert_eq!(world.cluster.hosts.iter().filter(|host| host.has_removed(id, 0)).count(), 1);

    let fetch = Client { job: 0, request: Request::Fetch(id), role: Role::Visitor };
    for (last, disk) in disks.into_iter().enumerate() {
        world.cluster.hosts.iter_mut().for_each(|host| host.disk = Default::default());
        world.cluster.hosts[last].disk = disk;
        let is_believed = world.check_lost(&fetch, world.cluster.now()).is_ok();
        assert_eq!(is_believed, world.cluster.hosts[last].has_removed(id, 0));
    }
    Ok(())
}

/// R29. All that is left of a result are the bytes of a copy that was surplus, on a disk that is too full to clean up.
#[test]
fn a_result_that_was_rightly_removed_may_be_called_lost() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
    world.run_until(|world| !world.has_clients())?;
    world.run_for(40)?;
    let id = world.scenario.jobs[0].id();
    let has_result = |world: &World, host: usize| world.cluster.hosts[host].results(id).any(|shard| shard == 0);
    let keeper = (0..4).find(|&host| has_result(&world, host)).unwrap();
    world.kill(keeper, FOR_GOOD)?;
    world.run_until(|world| (0..4).all(|host| has_result(world, host)))?;
    world.calm();
    world.cluster.hosts.iter_mut().for_each(|host| host.disk.ailment = Some(Ailment::Full));
    world.run_until(|world| world.cluster.hosts.iter().any(|host| host.has_removed(id, 0)))?;
    let last = world.cluster.hosts.iter().position(|host| host.has_removed(id, 0)).unwrap();

    world.scenario.jobs[0].source.change();
    for host in (0..4).filter(|&host| host != last) {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.employ(0, Client { job: 0, request: Request::Fetch(id), role: Role::Owner });
    world.run_until(|world| world.has_reached("a client is told that outputs are lost"))?;
    assert!(has_result(&world, last) && world.cluster.hosts[last].is_admitted());
    world.conclude()
}

/// A71. A job fails on a changed input, and loses every copy of a shard before it is archived. Its leader stays.
#[test]
fn outputs_that_a_failed_job_loses_before_it_is_archived_are_called_lost() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 7, vec![job("toy", Toy::in_a_row(14, 30), 500 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 5)?;
    world.scenario.jobs[0].source.change();
    world.run_until(|world| world.known[0].ending.is_some())?;
    let (id, shards, leader) = (world.scenario.jobs[0].id(), world.known[0].shards.unwrap(), world.leader());
    let mut copies = present(&world.cluster.hosts, id, shards, 0).into_iter();
    let machines = copies.find(|machines| !machines.contains(world.cluster.hosts[leader].machine())).unwrap();
    let keepers: Vec<usize> = (0..7).filter(|&host| machines.contains(world.cluster.hosts[host].machine())).collect();
    for host in keepers {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.employ(0, Client { job: 0, request: Request::Fetch(id), role: Role::Owner });
    world.run_until(|world| world.has_reached("a client is told that outputs are lost"))?;
    assert!(world.leader() == leader && !world.has_reached("a job is archived"));
    world.conclude()
}

/// All disks go back to an early round, and the input has changed, so no copy of any shard is ever complete again.
fn with_the_remains_of_a_failed_job() -> Result<World, Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(4, 60), 500 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 3)?;
    let old_disks: Vec<_> = world.cluster.hosts.iter().map(|host| host.disk.clone()).collect();
    world.run_until(|world| world.known[0].round >= 25)?;
    world.scenario.jobs[0].source.change();
    for (host, disk) in old_disks.into_iter().enumerate() {
        world.replace_disk(Fault::OldDisk, host, disk, SECOND)?;
    }
    world.run_until(|world| world.known[0].ending.is_some())?;
    Ok(world)
}

// known_bug("Q27")
#[test]
#[should_panic(expected = "it keeps its logs")]
fn a_failed_job_that_has_lost_copies_is_archived() {
    let mut world = with_the_remains_of_a_failed_job().unwrap();
    world.run_for(120).unwrap();
    assert!(world.has_reached("a job is archived"), "it keeps its logs");
}

/// R24.
#[test]
fn a_node_with_the_remains_of_a_failed_job_can_leave() -> Result<(), Violation> {
    let mut world = with_the_remains_of_a_failed_job()?;
    let fullest = (0..4).max_by_key(|&host| world.cluster.hosts[host].disk.used()).unwrap();
    world.cluster.ask_to_leave(fullest);
    world.run_until(|world| world.cluster.hosts[fullest].retired)?;
    world.conclude()
}

/// Once the only job is archived, a recovery misses n0, the only node that still knows it.
fn recover_without_the_job(world: &mut World) -> Result<(), Violation> {
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.kill(0, FOR_GOOD)?;
    recover_without_n0(world)
}

fn recover_without_n0(world: &mut World) -> Result<(), Violation> {
    for host in 1..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.add_host();
    world.put_in_etcd(Default::default());
    world.run_for(5)?;
    assert!(world.recover());
    Ok(())
}

/// A job of so many shards takes its nodes some seconds to import.
const MANY_SHARDS: u32 = 1000;

/// N0 is down, with the only results of a job. Its key has since gone to other work, whose tiles take `cost`.
fn about_to_be_imported(cost: Micros) -> Result<World, Violation> {
    let mut first = job("toy", Toy::in_a_row(MANY_SHARDS, 2), 10);
    first.submission.shards = Some(MANY_SHARDS);
    let mut world = World::staged(Config { segment_bytes: 16 << 10, ..config(3) }, 3, vec![first]);
    give_the_key_to_other_work(&mut world, cost)?;
    world.cluster.hosts[0].hardware.sync = 400 * MILLI;
    Ok(world)
}

fn give_the_key_to_other_work(world: &mut World, cost: Micros) -> Result<(), Violation> {
    recover_without_the_job(world)?;
    submit_other_work(world, cost)
}

fn submit_other_work(world: &mut World, cost: Micros) -> Result<(), Violation> {
    world.scenario.jobs[0].source.change();

    let mut other = job("toy", Toy::in_a_row(4, 2), cost);
    other.submission.spec = "other work".into();
    world.cluster.sources.insert(other.submission.spec.clone(), other.source.clone());
    world.employ(0, Client::owner(0, &other));
    (world.scenario.jobs[0], world.known[0]) = (other, Default::default());
    world.run_for(40)
}

/// How many results of the lost job have been imported.
fn imported_results(world: &World) -> u32 {
    let joined = world.cluster.hosts.iter().filter(|host| host.disk.identity == world.cluster.identity);
    let holdings = joined.flat_map(|host| audit(host.disk.present()));
    let imported = holdings.filter(|held| held.has_result && held.job != world.scenario.jobs[0].id());
    imported.map(|held| held.shard).collect::<BTreeSet<_>>().len() as u32
}

/// A35. The node can read its results, but not the only copy of their ledger.
#[test]
fn a_node_that_leaves_keeps_the_results_of_a_job_whose_ledger_it_cannot_read() -> Result<(), Violation> {
    let config = Config { segment_bytes: 1, ..config(3) };
    let mut world = World::staged(config, 3, vec![job("toy", Toy::in_a_row(4, 2), MILLI)]);
    give_the_key_to_other_work(&mut world, MILLI)?;
    let disk = &mut world.cluster.hosts[0].disk;
    let has_results = |file: &(&str, &[u8])| audit([*file]).iter().any(|held| held.has_result);
    let (results, others): (Vec<_>, Vec<_>) = disk.durable().partition(has_results);
    assert!(!results.is_empty() && audit_mirror(results).0.is_empty());
    disk.unreadable = others.into_iter().map(|(name, _)| name.to_owned()).collect();
    let id = audit(disk.durable())[0].job;
    let has_them = |world: &World| world.cluster.hosts[0].former_results(id, 2).count() == 4;
    world.cluster.start(0);
    world.run_for(60)?;
    assert!(has_them(&world) && imported_results(&world) == 0);

    world.cluster.ask_to_leave(0);
    world.run_until(|world| world.cluster.hosts[0].process.as_ref().is_some_and(|it| it.node.has_left()))?;
    let node = &world.cluster.hosts[0].process.as_ref().unwrap().node;
    assert!(has_them(&world) && !node.has_handed_over());
    Ok(())
}

/// R43. The job that has the key is still running.
#[test]
fn a_restart_loses_no_result_of_an_imported_job() -> Result<(), Violation> {
    let mut world = about_to_be_imported(100 * SECOND)?;
    world.cluster.start(0);
    world.run_until(|world| imported_results(world) > 0)?;
    assert!(imported_results(&world) < MANY_SHARDS && world.known[0].ending.is_none());
    world.kill(0, SECOND)?;
    world.run_for(60)?;
    assert_eq!(imported_results(&world), MANY_SHARDS);
    Ok(())
}

/// R46. The disk is full when its node returns, and then gives only errors for a minute.
#[test]
fn results_that_can_be_read_again_go_to_their_job() -> Result<(), Violation> {
    let mut world = about_to_be_imported(MILLI)?;
    world.cluster.hosts[0].disk.ailment = Some(Ailment::Full);
    world.cluster.start(0);
    world.run_until(|world| world.cluster.hosts[0].process.as_ref().unwrap().node.confirmed().len() == 2)?;
    world.cluster.hosts[0].disk.ailment = Some(Ailment::Dead);
    world.run_for(60)?;
    assert!(!world.cluster.hosts[0].process.as_ref().unwrap().node.holds_result(world.scenario.jobs[0].id(), 999));
    assert_eq!(imported_results(&world), 0);
    world.cluster.hosts[0].disk.ailment = None;
    world.run_for(60)?;
    assert_eq!(imported_results(&world), MANY_SHARDS);
    Ok(())
}

/// R50. The job was still running. It fails for want of its input, but the rounds that were saved have a result.
#[test]
fn an_imported_job_that_cannot_go_on_keeps_its_saved_rounds() -> Result<(), Violation> {
    let config = Config { replay_rounds: 2, ..config(3) };
    let mut world = World::staged(config, 3, vec![job("toy", Toy::in_a_row(4, 60), 500 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 20)?;
    world.kill(0, FOR_GOOD)?;
    recover_without_n0(&mut world)?;
    submit_other_work(&mut world, MILLI)?;
    world.cluster.start(0);
    world.run_for(300)?;
    assert_eq!(imported_results(&world), 4);
    Ok(())
}

/// R51, and seed 20270350585. N0 has read its segments before they fail, so they hold no job that it does not know.
#[test]
fn a_segment_that_fails_after_the_start_keeps_no_upload() -> Result<(), Violation> {
    let (job, blob) = with_an_upload();
    let mut world = World::staged(config(3), 3, vec![job]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    let disk = &mut world.cluster.hosts[0].disk;
    disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log")).collect();
    assert!(!disk.unreadable.is_empty() && disk.has_blob(blob));
    world.run_for(120)?;
    world.put_in_etcd(Default::default());
    world.run_for(5)?;
    assert!(world.recover());

    world.employ(0, Client { job: 0, request: Request::Forget(world.scenario.jobs[0].id()), role: Role::Owner });
    world.run_until(|world| world.known[0].forgotten)?;
    world.run_for(3800)?;
    assert!(!world.cluster.hosts[0].disk.has_blob(blob));
    Ok(())
}

/// R51. N0 has a segment that has been unreadable ever since a recovery.
#[test]
fn a_segment_that_cannot_be_read_keeps_no_result_of_a_job_that_is_known_to_be_forgotten() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(4, 2), MILLI)]);
    recover_without_the_job(&mut world)?;
    let disk = &mut world.cluster.hosts[0].disk;
    disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log")).collect();
    world.cluster.start(0);
    world.run_for(20)?;
    world.kill(3, FOR_GOOD)?;
    submit_other_work(&mut world, MILLI)?;
    world.run_for(60)?;
    let id = world.scenario.jobs[0].id();
    let has_results = |world: &World| {
        let node = &world.cluster.hosts[0].process.as_ref().unwrap().node;
        (0..4).any(|shard| node.holds_result(id, shard))
    };
    world.run_until(has_results)?;

    world.employ(0, Client { job: 0, request: Request::Forget(id), role: Role::Owner });
    world.run_until(|world| world.known[0].forgotten)?;
    world.run_for(10)?;
    assert!(!has_results(&world));
    Ok(())
}

fn with_an_upload() -> (Job, BlobId) {
    let mut job = job("toy", Toy::in_a_row(4, 2), MILLI);
    job.blobs = vec!["its only input".into()];
    let blob = BlobId::of(&job.blobs[0]);
    job.submission.blobs = vec![blob];
    (job, blob)
}

/// R49. A recovery misses n0, which then cannot read its segments for over an hour. Only they tell of the job.
#[test]
fn an_upload_stays_while_its_job_may_be_in_a_file_that_cannot_be_read() -> Result<(), Violation> {
    let (job, blob) = with_an_upload();
    let mut world = World::staged(config(3), 3, vec![job]);
    recover_without_the_job(&mut world)?;
    let disk = &mut world.cluster.hosts[0].disk;
    disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log")).collect();
    world.cluster.start(0);
    world.run_for(3800)?;
    assert!(world.cluster.hosts[0].is_admitted() && !world.has_reached("a job is restored from a survivor"));
    assert!(world.cluster.hosts[0].disk.has_blob(blob));

    world.cluster.hosts[0].disk.unreadable.clear();
    world.run_for(60)?;
    assert!(world.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).count() >= 3);
    world.conclude()
}

/// R47. N0 has had a job's upload for over an hour, and sleeps through the recovery. It then hears of the other work at once,
/// and of its own job only later, since that comes with a long description over a busy link.
#[test]
fn an_imported_job_keeps_its_upload() -> Result<(), Violation> {
    let (mut first, blob) = with_an_upload();
    first.submission.description = "x".repeat(100_000).into();
    let mut world = World::staged(config(3), 3, vec![first]);
    world.run_for(3700)?;
    assert!(world.cluster.freeze(0, 60 * SECOND));
    recover_without_n0(&mut world)?;
    submit_other_work(&mut world, MILLI)?;
    let until = world.cluster.now() + 80 * SECOND;
    (1..4).for_each(|host| world.cluster.network.jam(host, until));

    let descriptions = |world: &World| {
        let jobs = world.cluster.hosts[0].process.as_ref().unwrap().node.confirmed();
        jobs.iter().map(|job| job.description.len()).collect::<BTreeSet<_>>()
    };
    world.run_until(|world| descriptions(world) == [0].into())?;
    world.run_until(|world| descriptions(world) == [0, 100_000].into())?;
    world.run_for(60)?;
    assert!(world.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).count() >= 3);
    Ok(())
}

fn segment_with_header(disk: &Disk) -> String {
    let has_title = |content: &[u8]| content.windows(3).any(|bytes| bytes == b"toy");
    disk.durable().find(|(_, content)| has_title(content)).unwrap().0.to_owned()
}

/// R59. A recovery misses n0, which returns unable to read the header of a job, but not its summary. The input is gone.
#[test]
fn a_summary_waits_for_a_header_that_cannot_be_read() -> Result<(), Violation> {
    let config = Config { segment_bytes: 1, ..config(3) };
    let mut world = World::staged(config, 3, vec![job("toy", Toy::in_a_row(4, 2), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(10)?;
    recover_without_the_job(&mut world)?;
    world.scenario.jobs[0].source.change();
    world.cluster.hosts[0].disk.unreadable = vec![segment_with_header(&world.cluster.hosts[0].disk)];
    world.cluster.start(0);
    world.run_until(|world| world.cluster.hosts[0].is_admitted())?;
    world.run_for(10)?;
    let confirmed = |world: &World| world.cluster.hosts[1].process.as_ref().unwrap().node.confirmed();
    assert!(confirmed(&world).is_empty());

    world.cluster.hosts[0].disk.unreadable.clear();
    world.run_for(60)?;
    assert!(matches!(confirmed(&world)[0].state, JobState::Done(_)));
    Ok(())
}

/// R60, R61. A recovery misses n0, the only node with a job that has just ended, and whose input is gone. N0 returns unable
/// to read one of its segments for two minutes, in which the job fails at an early round.
#[test]
fn a_job_that_fails_beside_an_unreadable_segment_is_done_once_that_returns() -> Result<(), Violation> {
    is_done_once_any_segment_returns(|world| world.run_for(120))
}

/// R62. The same, but n0's disk is also full just after it has joined, so other nodes take its place as a replica.
#[test]
fn a_job_that_fails_beside_an_unreadable_segment_of_a_full_disk_is_done_once_that_returns() -> Result<(), Violation> {
    is_done_once_any_segment_returns(|world| fill_the_disk_after(world, 24))
}

/// R62. The disk is full before n0 joins. Later another node is lost, so n0 is given the results of the early round.
#[test]
fn the_result_of_an_early_round_takes_no_longer_log_with_it() -> Result<(), Violation> {
    is_done_once_any_segment_returns(|world| {
        fill_the_disk_after(world, 12)?;
        world.kill(3, FOR_GOOD)?;
        world.run_for(90)
    })
}

/// R62. N0 is asked to leave as soon as it has joined. It is started again once its disk is mended.
#[test]
fn a_node_that_leaves_keeps_the_logs_beyond_an_unreadable_segment() -> Result<(), Violation> {
    let left = std::cell::Cell::new(0);
    is_done_once_any_segment_returns(|world| {
        world.run_until(|world| world.cluster.hosts[0].is_admitted())?;
        world.cluster.ask_to_leave(0);
        world.run_for(120)?;
        left.set(left.get() + u32::from(world.cluster.hosts[0].process.as_ref().unwrap().node.has_left()));
        world.kill(0, SECOND)?;
        world.cluster.hosts[0].leaving = false;
        Ok(())
    })?;
    assert!(left.get() > 50, "it has left in only {} cases", left.get());
    Ok(())
}

/// R65. The same over slow links, and the segment returns while n0 is leaving. As a real node does, it stops once it has left.
#[test]
fn a_node_keeps_the_logs_of_a_segment_that_returns_while_it_leaves() {
    let has_left = |world: &World| world.cluster.hosts[0].process.as_ref().is_none_or(|it| it.node.has_left());
    for (latency, seconds) in [(200, 1), (200, 2), (300, 1), (300, 2), (300, 3)] {
        is_done_once_any_segment_returns(|world| {
            world.run_until(|world| world.cluster.hosts[0].is_admitted())?;
            world.run_for(60)?;
            let usual = std::mem::replace(&mut world.cluster.network.weather.latency, latency * MILLI);
            world.cluster.ask_to_leave(0);
            world.run_for(seconds)?;
            world.cluster.hosts[0].disk.unreadable.clear();
            for _ in 0..20 {
                if !has_left(world) {
                    world.run_for(1)?;
                }
            }
            world.cluster.network.weather.latency = usual;
            world.kill(0, SECOND)?;
            world.cluster.hosts[0].leaving = false;
            Ok(())
        })
        .unwrap();
    }
}

/// R77. N0 cannot read its later segments, so its logs and its ledger end at the same round. The input is only out of
/// reach, so the job pauses there and does not fail. N0 leaves, or loses its place as a replica since its disk is full.
#[test]
fn a_node_keeps_the_logs_of_a_paused_job_beside_an_unreadable_segment() -> Result<(), Violation> {
    for is_leaving in [false, true] {
        for readable in 1.. {
            let mut job = job("toy", Toy::in_a_row(2, 4), SECOND);
            job.submission.window = Some(1);
            let mut world = World::staged(Config { segment_bytes: 1, ..config(3) }, 3, vec![job]);
            world.run_until(|world| world.known[0].ending.is_some())?;
            world.run_for(1)?;
            world.kill(0, FOR_GOOD)?;
            let disk = &mut world.cluster.hosts[0].disk;
            let segments = disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log"));
            disk.unreadable = segments.skip(readable).collect();
            if disk.unreadable.is_empty() {
                break;
            }
            recover_without_n0(&mut world)?;
            world.known[0] = Default::default();
            world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
            world.cluster.start(0);
            world.run_until(|world| world.cluster.hosts[0].is_admitted())?;
            if is_leaving {
                world.cluster.ask_to_leave(0);
                world.run_for(60)?;
                world.kill(0, SECOND)?;
                world.cluster.hosts[0].leaving = false;
            } else {
                fill_the_disk_after(&mut world, 10)?;
            }
            world.cluster.hosts[0].disk.unreadable.clear();
            world.run_for(90)?;

            let holdings = world.cluster.hosts.iter().flat_map(|host| audit(host.disk.present()));
            let results = holdings.filter(|held| held.has_result && held.through == 4);
            let shards: BTreeSet<_> = results.map(|held| held.shard).collect();
            assert_eq!(shards.len(), 2, "{readable} segments could be read, leaving: {is_leaving}");
        }
    }
    Ok(())
}

/// R77. The job pauses at an early round, and somebody cancels it there.
#[test]
fn a_job_that_is_cancelled_beside_an_unreadable_segment_is_done_once_that_returns() -> Result<(), Violation> {
    is_done_once_any_segment_returns(|world| {
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
        world.run_until(|world| world.cluster.hosts[0].is_admitted())?;
        world.run_for(10)?;
        let jobs = world.cluster.hosts[1].process.as_ref().unwrap().node.confirmed();
        for job in jobs.iter().filter(|job| !job.state.has_ended()) {
            let cancel = Client { job: 0, request: Request::Cancel(job.job), role: Role::Vandal };
            world.cluster.alarm(0, Alarm::Ask(Box::new(cancel)));
        }
        world.run_for(90)
    })
}

fn fill_the_disk_after(world: &mut World, seconds: u64) -> Result<(), Violation> {
    world.run_for(seconds)?;
    world.cluster.hosts[0].disk.ailment = Some(Ailment::Full);
    world.run_for(96)?;
    world.cluster.hosts[0].disk.ailment = None;
    Ok(())
}

fn is_done_once_any_segment_returns(meanwhile: impl Fn(&mut World) -> Result<(), Violation>) -> Result<(), Violation> {
    for (rounds, is_key_reused, is_restarted) in
        [(1, false, false), (1, true, false), (6, false, true), (6, true, true)]
    {
        for segment in 0.. {
            let config = Config { segment_bytes: 1, ..config(3) };
            let mut world = World::staged(config, 3, vec![job("toy", Toy::in_a_row(2, rounds), MILLI)]);
            world.run_until(|world| world.known[0].ending.is_some())?;
            world.run_for(1)?;
            world.kill(0, FOR_GOOD)?;
            let disk = &mut world.cluster.hosts[0].disk;
            let file =
                disk.lengths().map(|(name, _)| name.to_owned()).filter(|name| name.ends_with(".log")).nth(segment);
            let Some(file) = file else { break };
            disk.unreadable = vec![file];
            recover_without_n0(&mut world)?;
            if is_key_reused {
                submit_other_work(&mut world, MILLI)?;
            } else {
                world.scenario.jobs[0].source.change();
                world.known[0] = Default::default();
            }
            world.cluster.start(0);
            meanwhile(&mut world)?;
            if is_restarted {
                world.kill(0, SECOND)?;
            }
            world.cluster.hosts[0].disk.unreadable.clear();
            world.run_for(60)?;

            let case = format!("segment {segment} of {rounds} rounds, key reused: {is_key_reused}");
            let jobs = world.cluster.hosts[1].process.as_ref().unwrap().node.confirmed();
            let done = jobs.iter().find(|job| job.saved_round == rounds).expect(&case);
            let holdings = world.cluster.hosts.iter().flat_map(|host| audit(host.disk.present()));
            let results = holdings.filter(|held| held.job == done.job && held.has_result && held.through == rounds);
            assert_eq!(results.map(|held| held.shard).collect::<BTreeSet<_>>().len(), 2, "{case}");
        }
    }
    Ok(())
}

/// The leader holds copies too, as one of three nodes. Before jobs were archived it kept 2 KB for each shard.
#[test]
fn ended_jobs_cost_little_memory_and_a_new_leader_reads_none_of_their_rounds() -> Result<(), Violation> {
    let (count, shards, rounds) = (3, 200, 6);
    let jobs = (0..count).map(|number| {
        let mut job = job(&format!("toy {number}"), Toy::in_a_row(shards, rounds), 10);
        job.submission.shards = Some(shards);
        job
    });
    let mut world = World::staged(config(3), 3, jobs.collect());
    world.run_until(|world| !world.has_clients())?;
    world.run_for(60)?;

    let keys = crate::store::pairs(&world.cluster.store.content);
    assert_eq!(keys.iter().filter(|(key, _)| key.starts_with("state/job")).count(), 2 * count as usize, "{keys:?}");
    let leader = world.leader();
    let node = world.cluster.kill(leader).unwrap();
    let bytes = world.weigh(leader, node)?;
    assert!(bytes < IDLE_MEMORY_BYTES + 200 * u64::from(count * shards), "the leader holds {bytes} bytes");
    world.conclude()
}

#[test]
fn nodes_that_are_long_gone_leave_the_members_while_a_job_runs() -> Result<(), Violation> {
    let config = Config { absence_kept: Duration::from_secs(20), ..config(3) };
    let mut world = World::staged(config, 4, vec![job("toy", Toy::in_a_row(12, 100), 500 * MILLI)]);
    for host in 0..6 {
        world.add_host();
        world.run_for(10)?;
        world.damage(Fault::Scrap, host, 0)?;
    }
    world.run_for(60)?;
    assert!(world.known[0].ending.is_none());
    for process in world.cluster.hosts.iter().filter_map(|host| host.process.as_ref()) {
        assert_eq!(process.node.membership().members.len(), 4);
    }
    assert!(!world.cluster.chronicle.reached.contains("shards are taken for lost"));
    world.conclude()
}

#[test]
fn a_cluster_full_of_ended_jobs_refuses_their_owner_and_forgets_none() -> Result<(), Violation> {
    let jobs = (0..10).map(|number| {
        let mut job = job(&format!("toy {number}"), Toy::in_a_row(1, 2), MILLI);
        job.start = number * 5 * SECOND;
        job.heavy = number == 8;
        job.submission.claim.user = if number == 9 { "bob" } else { "ann" }.into();
        job
    });
    let mut world = World::staged(Config { ended_jobs_max: 8, ..config(3) }, 3, jobs.collect());
    world.run_for(100)?;
    let refused: Vec<usize> = (0..10).filter(|&number| world.known[number].ending.is_none()).collect();
    assert_eq!(refused, [8]);
    world.conclude()
}

/// A101. As in R29, but the job is not archived, since it has lost a shard for good. So the surplus result goes by an
/// order to discard a log. Only that copy may be overlooked by whoever says that the outputs are lost.
#[test]
fn only_a_discarded_copy_is_no_proof_against_a_loss_before_a_job_is_archived() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 7, vec![job("toy", Toy::in_a_row(14, 30), 500 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 5)?;
    world.scenario.jobs[0].source.change();
    world.run_until(|world| world.known[0].ending.is_some())?;
    let (id, shards, leader) = (world.scenario.jobs[0].id(), world.known[0].shards.unwrap(), world.leader());
    let mut copies = present(&world.cluster.hosts, id, shards, 0).into_iter();
    let machines = copies.find(|machines| !machines.contains(world.cluster.hosts[leader].machine())).unwrap();
    let wiped: Vec<usize> = (0..7).filter(|&host| machines.contains(world.cluster.hosts[host].machine())).collect();
    for host in wiped {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(60)?;

    let results = |world: &World, host: usize| Vec::from_iter(world.cluster.hosts[host].results(id));
    let away = (0..7).find(|&host| host != leader && !results(&world, host).is_empty()).unwrap();
    let shard = results(&world, away)[0];
    let holders = |world: &World| Vec::from_iter((0..7).filter(|&host| results(world, host).contains(&shard)));
    let before = holders(&world);
    world.kill(away, FOR_GOOD)?;
    world.run_until(|world| holders(world).len() > before.len())?;
    let holders = holders(&world);
    world.calm();
    world.run_for(30)?;
    assert!(!world.has_reached("a job is archived"));
    let (removed, kept): (Vec<usize>, Vec<usize>) =
        holders.into_iter().partition(|&host| world.cluster.hosts[host].has_removed(id, shard));
    assert_eq!((removed.len(), kept.len()), (1, 3));
    Ok(())
}
