//! What a recovery makes of sources that disagree: logs with a transaction that was never committed, and damaged mirrors.

use std::collections::{BTreeMap, BTreeSet};

use seamline_protocol::{
    DiskOp, EtcdHealth, JobId, JobState, JobStatus, MemoryEtcd, Reply, Request, audit, audit_etcd,
};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::copies;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::member::{Data, Entry};
use crate::referee::{Referee, Violation};
use crate::scenario::EtcdKind;
use crate::store::pairs;
use crate::toy::Toy;
use crate::world::{Remedy, World};

/// A job of slow rounds, of which clients have just seen the second. Each call gives the same world.
pub(super) fn under_way(etcd: EtcdKind, replicas: u32) -> Result<World, Violation> {
    let mut job = job("toy", Toy::in_a_row(5, 6), 30 * SECOND);
    job.submission.window = Some(1);
    let mut world = World::staged_with(etcd, config(replicas), 5, vec![job]);
    world.run_until(|world| world.known[0].round == 2)?;
    world.run_for(1)?;
    Ok(world)
}

impl World {
    pub(super) fn cancel_the_job(&mut self) -> Result<(), Violation> {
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

/// A53. The same, but only the mirrors of other nodes have the cancel. The log's node is a survivor, or comes late.
#[test]
fn a_round_that_was_never_committed_does_not_lengthen_a_job_that_other_mirrors_have_as_cancelled()
-> Result<(), Violation> {
    let mut ahead = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].round == 3)?;
    for is_late in [false, true] {
        let mut world = under_way(EtcdKind::Ours, 3)?;
        world.kill(host, FOR_GOOD)?;
        world.cancel_the_job()?;
        world.run_for(1)?;
        for other in (0..5).filter(|&other| other != host) {
            world.kill(other, FOR_GOOD)?;
            world.cluster.hosts[other].disk.member = None;
            world.apply(Remedy::Start(other));
        }
        world.cluster.hosts[host].disk.member = ahead.cluster.hosts[host].disk.member.clone();
        if !is_late {
            world.apply(Remedy::Start(host));
        }
        assert!(world.recover());
        world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
        world.apply(Remedy::Start(host));
        world.pester(30)?;
        assert!(world.cluster.hosts[host].is_admitted());
        assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));
        world.conclude()?;
    }
    Ok(())
}

/// A78. The transaction that was never committed has a cancel as well as the round. The log's node has heard of the
/// cancel that was committed, or only another survivor has.
#[test]
fn a_round_that_was_never_committed_does_not_count_for_having_a_cancel_beside_it() -> Result<(), Violation> {
    let mut ahead = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].round == 3)?;
    ahead.cancel_the_job()?;
    for (others, seconds) in [(0, 1), (0, 60), (1, 1), (1, 60)] {
        let mut world = under_way(EtcdKind::Ours, 3)?;
        if others > 0 {
            world.kill(host, FOR_GOOD)?;
        }
        world.cancel_the_job()?;
        world.run_for(seconds)?;
        world.kill(host, FOR_GOOD)?;
        world.recover_with_log(host, ahead.cluster.hosts[host].disk.member.clone(), others)?;
        assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));
    }
    Ok(())
}

/// A53. Here it is the cancel that was never committed, and one log is all that is left of the confirmed rounds.
#[test]
fn a_cancel_that_was_never_committed_takes_no_round_out_of_another_log() -> Result<(), Violation> {
    let mut cancelled = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = cancelled.etcd_roles();
    cancelled.cancel_the_job()?;
    let mut world = under_way(EtcdKind::Ours, 3)?;
    let mut disks = world.disks();
    world.known[0].cancelling = true;
    world.kill(host, FOR_GOOD)?;
    world.run_until(|world| world.known[0].round == 4)?;
    let (heir, _) = world.etcd_roles();
    disks.iter_mut().for_each(|disk| disk.member = None);
    disks[host].former_members.extend(cancelled.cluster.hosts[host].disk.member.clone());
    disks[heir].former_members.extend(world.cluster.hosts[heir].disk.member.clone());
    for (host, disk) in disks.into_iter().enumerate() {
        world.replace_disk(Fault::OldDisk, host, disk, SECOND)?;
        world.apply(Remedy::Start(host));
    }
    assert!(world.recover());
    world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
    world.pester(10)?;
    assert_eq!((world.known[0].round, &world.known[0].ending), (4, &Some(JobState::Cancelled)));
    Ok(())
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
    pub(super) fn disks(&self) -> Vec<Disk> {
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
    pub(super) fn recover_with(&mut self, disks: Vec<Disk>) -> Result<(), Violation> {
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
    pub(super) fn fewest_copies(&self, job: JobId, round: u32) -> usize {
        let replicas = copies::present(&self.cluster.hosts, job, self.known[0].shards.unwrap(), round);
        replicas.iter().map(BTreeSet::len).min().unwrap()
    }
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
    assert!(world.known[0].round == 2 && world.fewest_copies(id, 2) >= 3);
    assert_eq!(world.other_jobs(), [id.twin(5)].into());
    world.conclude()
}

impl World {
    /// The data of a member that has all that etcd has now.
    fn log(&self) -> Data {
        let last = Entry { content: self.cluster.store.content.clone().into(), ..Entry::default() };
        let cluster = self.cluster.identity.as_ref().unwrap().nonce;
        Data { id: 0, cluster, term: 0, last, commit: 0, applied: Default::default(), is_old: false }
    }

    /// Recovers the cluster from its disks, each of which has this log beside its mirror.
    fn recover_beside(&mut self, log: &Data) -> Result<(), Violation> {
        let mut disks = self.disks();
        disks.iter_mut().for_each(|disk| disk.former_members.push(log.clone()));
        self.recover_with(disks)
    }
}

/// Only the survivors' logs of an earlier etcd have the job's other end. It has had another id there, or the same.
#[test]
fn a_stopped_job_keeps_its_end_and_its_result_though_a_log_has_a_longer_ledger() -> Result<(), Violation> {
    for is_new in [false, true] {
        let mut world = under_way(EtcdKind::Reliable, 3)?;
        let (first, early) = (world.scenario.jobs[0].id(), world.disks());
        world.stop_at(4)?;
        let log = world.log();
        if is_new {
            world.recover_from(None)?;
        } else {
            world.recover_with(early)?;
        }
        world.stop_at(2)?;
        world.scenario.jobs[0].source.change();
        world.recover_beside(&log)?;
        world.pester(30)?;
        world.black_out(0, SECOND)?;
        world.run_for(60)?;
        assert!(world.known[0].round == 2 && world.fewest_copies(world.scenario.jobs[0].id(), 2) >= 3);
        assert_eq!(world.other_jobs(), [if is_new { first } else { first.twin(5) }].into());
        assert_eq!(world.cluster.etcd_health(), EtcdHealth::Serving);
    }
    Ok(())
}

#[test]
fn a_cancel_that_only_a_log_of_an_earlier_etcd_has_is_repeated() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    let early = world.disks();
    world.stop_at(2)?;
    let log = world.log();
    world.recover_with(early)?;
    world.employ(0, Client::owner(0, &world.scenario.jobs[0]));
    world.run_until(|world| world.known[0].round == 4)?;
    world.run_for(1)?;
    world.recover_beside(&log)?;
    world.pester(10)?;
    assert_eq!((world.known[0].round, &world.known[0].ending), (4, &Some(JobState::Cancelled)));
    world.conclude()
}

/// A53. One survivor has only a mirror, in which the job is archived. Another has only a log from just before that.
#[test]
fn the_reports_in_a_ledger_that_is_held_back_outlast_the_news_of_its_archiving() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 5, vec![job("toy", Toy::in_a_row(1, 4), SECOND)]);
    world.run_until(|world| world.known[0].ending.is_some())?;
    assert!(!world.has_reached("a job is archived"));
    let (log, reports) = (world.log(), world.reports_in_etcd(0));
    assert!(reports > 0);
    world.run_for(60)?;
    assert!(world.has_reached("a job is archived"));
    world.scenario.jobs[0].source.change();

    let with_mirror = world.disks().into_iter().find(|disk| audit(disk.durable()).is_empty()).unwrap();
    let mut disks = vec![Disk::default(); 5];
    disks[1].identity = with_mirror.identity.clone();
    disks[1].former_members.push(log);
    disks[0] = with_mirror;
    world.recover_with(disks)?;
    world.run_for(60)?;
    assert_eq!(world.reports_in_etcd(0), reports);
    Ok(())
}

/// A76, A53. Here the end is in a log of the etcd that has cancelled the job, which has never committed it.
#[test]
fn an_end_that_was_never_committed_is_no_excuse_for_replacing_a_cancel() -> Result<(), Violation> {
    let mut ahead = under_way(EtcdKind::Ours, 3)?;
    let (host, _) = ahead.etcd_roles();
    ahead.run_until(|world| world.known[0].ending.is_some())?;
    let mut world = under_way(EtcdKind::Ours, 3)?;
    world.cancel_the_job()?;
    world.run_for(1)?;
    world.kill(host, FOR_GOOD)?;
    world.recover_with_log(host, ahead.cluster.hosts[host].disk.member.clone(), 0)?;
    assert_eq!((world.known[0].round, &world.known[0].ending), (2, &Some(JobState::Cancelled)));

    let done = JobStatus { confirmed: true, ..audit_etcd(&pairs(ahead.cluster.committed().unwrap())).remove(0) };
    assert!(matches!(done.state, JobState::Done(_)));
    let (job, known) = (&world.scenario.jobs[0], &mut world.known[0]);
    let mut referee =
        Referee { job, before: &known.clone(), known, id: job.id(), must_pause: false, blobs_lost: false };
    let verdict = referee.judge(&Request::Status(job.id()), &Reply::Status(done));
    assert!(verdict.is_err_and(|violation| violation.how.starts_with("Cancelled became Done")));
    Ok(())
}

impl World {
    /// A copy of each file on a host's disk, by its name.
    fn files_of(&self, host: usize) -> BTreeMap<String, Vec<u8>> {
        self.cluster.hosts[host].disk.durable().map(|(name, content)| (name.into(), content.into())).collect()
    }

    fn remove_files<'a>(&mut self, host: usize, names: impl Iterator<Item = &'a String>) {
        self.copies.condemn(&self.cluster.hosts, host);
        for name in names {
            self.cluster.hosts[host].disk.apply(DiskOp::Delete(name.clone()), &mut self.dice).unwrap();
        }
    }

    /// Recovers the cluster. Then the first host restarts with those of these files that it no longer has, as when a
    /// power cut undoes their deletion. What they add must be imported.
    fn recover_and_undelete(&mut self, files: BTreeMap<String, Vec<u8>>) -> Result<(), Violation> {
        self.run_for(2)?;
        assert!(self.recover());
        self.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
        self.run_for(2)?;
        self.kill(0, SECOND)?;
        let disk = &mut self.cluster.hosts[0].disk;
        for (name, content) in files {
            if disk.length_of(&name) == 0 {
                disk.apply(DiskOp::Append(name.clone(), vec![content.into()]), &mut self.dice).unwrap();
                disk.apply(DiskOp::Sync(name), &mut self.dice).unwrap();
            }
        }
        self.copies.touch(0);
        self.run_for(15)?;
        self.pester(5)?;
        assert_eq!(self.known[0].ending, Some(JobState::Cancelled));
        self.conclude()
    }
}

/// A104, and seed 20290129850. Only a log of etcd has the job.
#[test]
fn a_deleted_file_that_turns_up_after_a_recovery_does_not_halt_etcd() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Ours, 3)?;
    world.cancel_the_job()?;
    world.run_for(2)?;
    let files = world.files_of(0);
    world.kill(0, SECOND)?;
    world.remove_files(0, files.keys());
    for host in 1..5 {
        assert!(world.damage(Fault::Wipe, host, SECOND)?);
    }
    world.recover_and_undelete(files)
}

/// A105. The only copy of a cancel is on a disk that has lost the job's header. The recovery gives it that header.
#[test]
fn parts_of_a_ledger_that_a_recovery_could_not_use_do_not_halt_etcd_later() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    let (old_disk, with_header) = (world.cluster.hosts[1].disk.clone(), world.files_of(0));
    world.kill(0, SECOND)?;
    world.run_for(10)?;
    world.cancel_the_job()?;
    world.run_for(2)?;
    world.kill(0, SECOND)?;
    world.remove_files(0, with_header.keys());
    let with_cancel = world.files_of(0);
    world.put_in_etcd(MemoryEtcd::default());
    for host in 2..5 {
        assert!(world.damage(Fault::Wipe, host, SECOND)?);
    }
    world.replace_disk(Fault::OldDisk, 1, old_disk, SECOND)?;
    world.recover_and_undelete(with_cancel)
}

/// Round 3 is confirmed, and the power fails before one node's mirror has it. That node alone has a shard of the round.
/// The cluster is recovered on it, and the job is cancelled at round 2 and archived. Then the other node returns.
fn cancelled_short_of_a_confirmed_round() -> Result<World, Violation> {
    let mut job = job("toy", Toy::in_a_row(2, 6), 30 * SECOND);
    (job.submission.window, job.submission.shards) = (Some(1), Some(2));
    let mut world = World::staged(config(1), 2, vec![job]);
    let is_ahead = |world: &World| audit(world.cluster.hosts[0].disk.durable()).iter().any(|held| held.through == 3);
    world.cluster.hosts[1].hardware.sync = 4 * SECOND;
    world.run_until(is_ahead)?;
    world.cluster.hosts[1].hardware.sync = MILLI;
    assert_eq!(world.known[0].round, 2);
    let disk = world.cluster.hosts[0].disk.clone();
    world.run_until(|world| world.known[0].round == 3)?;
    world.run_for(1)?;

    world.kill(0, FOR_GOOD)?;
    world.kill(1, FOR_GOOD)?;
    world.put_in_etcd(MemoryEtcd::default());
    world.cluster.hosts[0].disk = disk;
    world.copies.touch(0);
    world.apply(Remedy::Start(0));
    world.run_for(2)?;
    assert!(world.recover());
    world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
    world.cancel_the_job()?;
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(30)?;
    assert_eq!(world.known[0].round, 2);
    world.apply(Remedy::Start(1));
    Ok(world)
}

/// A100, and seed 20290120995.
#[test]
fn a_round_that_a_latecomer_brings_back_still_has_the_survivors_copies() {
    cancelled_short_of_a_confirmed_round().unwrap().pester(10).unwrap();
}

/// The job stays where it was cancelled. Its twin has the further round.
#[test]
fn a_round_that_a_latecomer_brings_back_is_kept_by_a_twin() -> Result<(), Violation> {
    for has_changed in [false, true] {
        let mut world = cancelled_short_of_a_confirmed_round()?;
        let id = world.scenario.jobs[0].id();
        if has_changed {
            world.scenario.jobs[0].source.change();
        }
        world.run_for(600)?;
        world.pester(10)?;
        assert_eq!((world.known[0].round, world.fewest_copies(id, 2)), (2, 1));
        assert_eq!(world.other_jobs(), [id.twin(4)].into());
        assert!(has_changed || world.fewest_copies(id.twin(4), 3) == 1);
        world.conclude()?;
    }
    Ok(())
}
