//! Jobs that were stopped, and of which a recovery finds another history.

use std::collections::BTreeSet;

use seamline_protocol::{EtcdHealth, JobId, JobState, JobStatus, MemoryEtcd, Reply, Request, audit, audit_mirror};

use super::{FOR_GOOD, config, job};
use crate::agenda::SECOND;
use crate::client::{Client, Role};
use crate::copies;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::member::Data;
use crate::referee::{Known, Referee, Violation};
use crate::scenario::EtcdKind;
use crate::toy::Toy;
use crate::world::{Alarm, Remedy, World};

/// A job of slow rounds, of which clients have just seen the second. Each call gives the same world.
fn under_way(etcd: EtcdKind, replicas: u32) -> Result<World, Violation> {
    let mut job = job("toy", Toy::in_a_row(5, 6), 30 * SECOND);
    job.submission.window = Some(1);
    let mut world = World::staged_with(etcd, config(replicas), 5, vec![job]);
    world.run_until(|world| world.known[0].round == 2)?;
    world.run_for(1)?;
    Ok(world)
}

impl World {
    fn cancel_the_job(&mut self) -> Result<(), Violation> {
        self.known[0].cancelling = true;
        self.employ(0, Client { job: 0, request: Request::Cancel(self.scenario.jobs[0].id()), role: Role::Owner });
        self.run_until(|world| world.known[0].ending == Some(JobState::Cancelled))
    }

    /// The host of etcd's leader returns with this log, and only so many others survive beside it.
    fn recover_with_log(&mut self, host: usize, log: Option<Data>, others: usize) -> Result<(), Violation> {
        for gone in (0..5).filter(|&other| other != host).skip(others) {
            self.kill(gone, FOR_GOOD)?;
            self.cluster.hosts[gone].disk.member = None;
        }
        self.cluster.hosts[host].disk.member = log;
        self.apply(Remedy::Start(host));
        assert!(self.recover());
        self.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
        self.pester(10)
    }

    /// Empties etcd and every disk, but that the first host gets this one, and recovers the cluster.
    fn recover_from(&mut self, disk: Option<Disk>) -> Result<(), Violation> {
        self.put_in_etcd(MemoryEtcd::default());
        for host in 0..5 {
            self.damage(Fault::Wipe, host, SECOND)?;
        }
        if let Some(disk) = disk {
            self.replace_disk(Fault::OldDisk, 0, disk, SECOND)?;
        }
        self.run_for(2)?;
        assert!(self.recover());
        self.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)
    }
}

/// A29, and seed 8011144204. Etcd's leader logs a round and dies. The others cancel the job without that round.
#[test]
fn a_round_that_was_never_committed_does_not_lengthen_a_cancelled_job() -> Result<(), Violation> {
    let mut ahead = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].round == 3)?;
    for is_archived in [false, true] {
        let mut world = under_way(EtcdKind::Ours, 3)?;
        world.kill(host, FOR_GOOD)?;
        world.cancel_the_job()?;
        world.run_until(|world| !is_archived || world.has_reached("a job is archived"))?;
        world.run_for(1)?;
        world.recover_with_log(host, ahead.cluster.hosts[host].disk.member.clone(), 1)?;
        world.conclude()?;
        assert_eq!(world.known[0].round, 2);
    }
    Ok(())
}

/// A52. The same, but the node hears of the cancel while its log does not, and then no newer log survives.
#[test]
fn a_round_that_was_never_committed_does_not_lengthen_a_job_that_the_mirror_has_as_cancelled() -> Result<(), Violation>
{
    let mut ahead = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].round == 3)?;
    for is_archived in [false, true] {
        let mut world = under_way(EtcdKind::Ours, 3)?;
        world.cancel_the_job()?;
        world.run_until(|world| !is_archived || world.has_reached("a job is archived"))?;
        world.run_for(1)?;
        world.kill(host, FOR_GOOD)?;
        world.recover_with_log(host, ahead.cluster.hosts[host].disk.member.clone(), 0)?;
        assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));
    }
    Ok(())
}

/// A53. The same, but only the mirrors of other nodes have the cancel.
// known_bug(A53)
#[test]
#[should_panic(expected = "round 3 was saved after the job had ended")]
fn a_round_that_was_never_committed_does_not_lengthen_a_job_that_other_mirrors_have_as_cancelled() {
    let mut ahead = under_way(EtcdKind::Ours, 3).unwrap();
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].round == 3).unwrap();
    let mut world = under_way(EtcdKind::Ours, 3).unwrap();
    world.kill(host, FOR_GOOD).unwrap();
    world.cancel_the_job().unwrap();
    world.run_for(1).unwrap();
    for other in (0..5).filter(|&other| other != host) {
        world.kill(other, FOR_GOOD).unwrap();
        world.cluster.hosts[other].disk.member = None;
        world.apply(Remedy::Start(other));
    }
    world.recover_with_log(host, ahead.cluster.hosts[host].disk.member.clone(), 4).unwrap();
    assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));
}

/// A31. Etcd's leader logs a cancel and dies. The others go on without it, and then only that log survives.
#[test]
fn a_job_whose_cancel_was_never_committed_says_that_it_may_have_been_further() -> Result<(), Violation> {
    let mut cancelled = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = cancelled.etcd_roles();
    cancelled.cancel_the_job()?;
    let mut world = under_way(EtcdKind::Ours, 3)?;
    world.known[0].cancelling = true;
    world.kill(host, FOR_GOOD)?;
    world.run_until(|world| world.known[0].round == 4)?;
    world.recover_with_log(host, cancelled.cluster.hosts[host].disk.member.clone(), 0)?;
    assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));
    Ok(())
}

/// A31, and seed 20270214093. One recovery loses a cancelled job, which is then submitted again and finished. The next
/// finds only a disk from before the first.
#[test]
fn a_cancelled_job_that_an_earlier_recovery_may_have_taken_further_says_so() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    world.cancel_the_job()?;
    world.run_for(30)?;
    let old_disk = world.cluster.hosts[0].disk.clone();
    world.recover_from(None)?;
    world.pester(1)?;
    world.run_for(300)?;
    world.pester(2)?;
    assert_eq!(world.known[0].round, 6);
    world.recover_from(Some(old_disk))?;
    world.pester(5)?;
    assert_eq!(world.known[0].round, 2);
    world.conclude()
}

impl World {
    fn disks(&self) -> Vec<Disk> {
        self.cluster.hosts.iter().map(|host| host.disk.clone()).collect()
    }

    /// Cancels the job at a round, and gives the disks once it is archived.
    fn stop_at(&mut self, round: u32) -> Result<Vec<Disk>, Violation> {
        self.employ(0, Client::owner(0, &self.scenario.jobs[0]));
        self.run_until(|world| world.known[0].round == round)?;
        self.cancel_the_job()?;
        self.run_for(60)?;
        Ok(self.disks())
    }

    /// Empties etcd, gives the hosts these disks, and recovers the cluster.
    fn recover_with(&mut self, disks: Vec<Disk>) -> Result<(), Violation> {
        self.put_in_etcd(MemoryEtcd::default());
        for (host, disk) in disks.into_iter().enumerate() {
            self.replace_disk(Fault::OldDisk, host, disk, SECOND)?;
        }
        self.run_for(2)?;
        assert!(self.recover());
        self.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)
    }

    /// The jobs that some node knows beside the scenario's own.
    fn other_jobs(&self) -> BTreeSet<JobId> {
        let known = self.cluster.hosts.iter().flat_map(|host| &host.process).flat_map(|it| it.node.confirmed());
        known.map(|status| status.job).filter(|&id| id != self.scenario.jobs[0].id()).collect()
    }

    /// On how many machines the rarest shard of a job's round is.
    fn fewest_copies(&self, job: JobId, round: u32) -> usize {
        let replicas = copies::present(&self.cluster.hosts, job, self.known[0].shards.unwrap(), round);
        replicas.iter().map(BTreeSet::len).min().unwrap()
    }
}

/// A32. A job is cancelled at round 2, and its input changes. Then a disk that a recovery has missed brings round 4, but
/// not all of its shards. Only when the other disks of that side come too is the result of round 2 dropped.
#[test]
fn a_stopped_job_keeps_its_result_until_the_other_sides_is_at_hand() -> Result<(), Violation> {
    for (is_new, is_late_first) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = under_way(EtcdKind::Reliable, 3)?;
        let (id, early) = (world.scenario.jobs[0].id(), world.disks());
        let mut long = world.stop_at(4)?;
        long.sort_by_key(|disk| audit(disk.durable()).iter().any(|held| held.shard == 0 && held.has_result));
        if is_new {
            world.recover_from(None)?;
        } else {
            world.recover_with(early)?;
        }
        let short = world.stop_at(2)?;
        world.scenario.jobs[0].source.change();
        if is_late_first {
            world.recover_from(Some(long[0].clone()))?;
            for (host, disk) in short.into_iter().enumerate().skip(1) {
                world.replace_disk(Fault::OldDisk, host, disk, 0)?;
            }
        } else {
            world.replace_disk(Fault::OldDisk, 0, long[0].clone(), 0)?;
        }
        world.pester(60)?;
        world.black_out(0, SECOND)?;
        world.run_for(60)?;
        assert_eq!((world.known[0].round, world.fewest_copies(id, 4)), (4, 0));
        let spare = world.other_jobs().pop_first().expect("the result of round 2 is kept");
        assert!(world.fewest_copies(spare, 2) >= 3);

        for (host, disk) in long.into_iter().enumerate().skip(2) {
            world.replace_disk(Fault::OldDisk, host, disk, 0)?;
        }
        world.run_for(120)?;
        assert!(world.fewest_copies(id, 4) >= 3 && world.other_jobs().is_empty());
        world.conclude()?;
    }
    Ok(())
}

/// A42. The same, but the job is not archived yet when round 4 turns up.
#[test]
fn a_stopped_job_that_is_not_archived_yet_keeps_its_result_too() -> Result<(), Violation> {
    for case in 0..8 {
        let (is_new, is_longer_archived, is_forgotten) = (case & 1 != 0, case & 2 != 0, case & 4 != 0);
        // The first play finds the second in which the spare is made. The others cut the power during it.
        let mut second = 0;
        let steps = if is_forgotten { 0 } else { 5 };
        for power_cut in [None].into_iter().chain((0..steps).map(|step| Some(step * SECOND / steps))) {
            let mut world = under_way(EtcdKind::Reliable, 3)?;
            let (id, early) = (world.scenario.jobs[0].id(), world.disks());
            world.run_until(|world| world.known[0].round == 4)?;
            world.cancel_the_job()?;
            world.run_for(if is_longer_archived { 60 } else { 1 })?;
            assert_eq!(world.has_reached("a job is archived"), is_longer_archived);
            let mut long = world.disks();
            long.sort_by_key(|disk| audit(disk.durable()).iter().any(|held| held.shard == 0));
            if is_new {
                world.recover_from(None)?;
            } else {
                world.recover_with(early)?;
            }
            world.employ(0, Client::owner(0, &world.scenario.jobs[0]));
            world.run_until(|world| world.known[0].round == 2)?;
            world.cancel_the_job()?;
            assert_eq!(world.fewest_copies(id, 2), 3);
            world.scenario.jobs[0].source.change();
            world.replace_disk(Fault::OldDisk, 0, long[0].clone(), 0)?;
            if let Some(offset) = power_cut {
                world.run_until(|world| world.cluster.now() >= second)?;
                (0..5).for_each(|host| world.cluster.alarm(offset, Alarm::Ambush(host)));
                let life = world.cluster.hosts[1].config.incarnation;
                world.storming = true;
                world.run_for(1)?;
                world.storming = false;
                world.run_until(|world| world.cluster.hosts[1].config.incarnation != life)?;
            } else {
                world.run_until(|world| !world.other_jobs().is_empty())?;
                second = world.cluster.now() - SECOND;
            }
            world.pester(60)?;
            world.run_for(60)?;
            assert_eq!((world.known[0].round, world.fewest_copies(id, 4)), (4, 0));
            let spares = Vec::from_iter(world.other_jobs());
            assert_eq!(spares.len(), 1, "case {case}, {power_cut:?}");
            assert!(world.fewest_copies(spares[0], 2) >= 3, "case {case}, {power_cut:?}");

            if is_forgotten {
                world.employ(0, Client { job: 0, request: Request::Forget(id), role: Role::Owner });
            } else {
                for (host, disk) in long.into_iter().enumerate().skip(2) {
                    world.replace_disk(Fault::OldDisk, host, disk, 0)?;
                }
            }
            world.run_for(120)?;
            assert!(world.other_jobs().is_empty(), "case {case}, {power_cut:?}");
            assert!(is_forgotten || world.fewest_copies(id, 4) >= 3);
            // This also finds whatever is left on a disk once the job is forgotten.
            world.conclude()?;
        }
    }
    Ok(())
}

/// A42. The longer ledger brings all its outputs, so the spare goes by itself.
#[test]
fn a_stopped_job_that_is_not_archived_yet_keeps_no_spare_beside_a_whole_result() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    let (id, early) = (world.scenario.jobs[0].id(), world.disks());
    let long = world.stop_at(4)?;
    world.recover_with(early)?;
    world.employ(0, Client::owner(0, &world.scenario.jobs[0]));
    world.run_until(|world| world.known[0].round == 2)?;
    world.cancel_the_job()?;
    world.scenario.jobs[0].source.change();
    for (host, disk) in long.into_iter().enumerate().skip(2) {
        world.replace_disk(Fault::OldDisk, host, disk, 0)?;
    }
    world.run_until(|world| !world.other_jobs().is_empty())?;
    world.pester(10)?;
    world.run_for(120)?;
    assert!(world.fewest_copies(id, 4) >= 3 && world.other_jobs().is_empty());
    world.conclude()
}

/// A42. Only etcd has the cancel: the mirrors had not written it when the power failed, and their nodes return late.
#[test]
fn a_stopped_job_keeps_its_result_though_no_mirror_has_the_stop() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    let (id, early) = (world.scenario.jobs[0].id(), world.disks());
    let mut long = world.stop_at(4)?;
    long.sort_by_key(|disk| audit(disk.durable()).iter().any(|held| held.shard == 0));
    world.recover_with(early)?;
    world.employ(0, Client::owner(0, &world.scenario.jobs[0]));
    world.run_until(|world| world.known[0].round == 2)?;
    world.run_for(1)?;
    let before_the_cancel = world.disks();
    world.cancel_the_job()?;
    world.scenario.jobs[0].source.change();
    world.replace_disk(Fault::OldDisk, 0, long[0].clone(), 0)?;
    for (host, disk) in before_the_cancel.into_iter().enumerate().skip(1) {
        world.replace_disk(Fault::OldDisk, host, disk, 30 * SECOND)?;
    }
    world.pester(60)?;
    world.run_for(90)?;
    assert_eq!((world.known[0].round, world.fewest_copies(id, 4)), (4, 0));
    let spare = world.other_jobs().pop_first().expect("the result of round 2 is kept");
    assert!(world.fewest_copies(spare, 2) >= 3);
    world.conclude()
}

/// A50. The referee lets a node be behind a merge, and excuses nothing else.
#[test]
fn only_a_node_that_has_not_heard_of_a_merge_may_show_the_end_that_it_replaced() -> Result<(), Violation> {
    let (mut stopped, mut finished) = (under_way(EtcdKind::Ours, 3)?, under_way(EtcdKind::Ours, 3)?);
    stopped.cancel_the_job()?;
    finished.run_until(|world| world.known[0].ending.is_some())?;
    stopped.run_for(5)?;
    finished.run_for(5)?;
    let [cancelled, done] =
        [&stopped, &finished].map(|it| audit_mirror(it.cluster.hosts[0].disk.durable()).0.remove(0));
    assert!(cancelled.state == JobState::Cancelled && matches!(done.state, JobState::Done(_)));
    let job = &stopped.scenario.jobs[0];
    let accepts = |known: &mut Known, host, status: &JobStatus, confirmed| {
        let reply = Reply::Status(JobStatus { confirmed, ..status.clone() });
        let mut referee = Referee { job, before: &known.clone(), known, host, must_pause: false, blobs_lost: false };
        referee.judge(&Request::Status(job.id()), &reply).is_ok()
    };

    let mut never_shown = Known { cancelling: true, latecomers: 1, ..Known::default() };
    assert!(accepts(&mut never_shown, 0, &done, true) && !accepts(&mut never_shown, 1, &cancelled, false));
    let mut known = stopped.known[0].clone();
    assert!(!accepts(&mut known.clone(), 0, &done, true), "there has been no merge");
    known.latecomers = 1;
    assert!(accepts(&mut known, 0, &done, true) && accepts(&mut known, 1, &cancelled, false));
    assert_eq!(known.ending.as_ref(), Some(&done.state));
    assert!(!accepts(&mut known, 1, &cancelled, true), "a confirmed answer is never behind");
    assert!(accepts(&mut known, 1, &done, false) && !accepts(&mut known, 1, &cancelled, false), "no node goes back");
    Ok(())
}
