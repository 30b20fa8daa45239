//! Jobs that were stopped, and of which a recovery finds another history.

use seamline_protocol::{EtcdHealth, JobState, MemoryEtcd, Request};

use super::{FOR_GOOD, config, job};
use crate::agenda::SECOND;
use crate::client::{Client, Role};
use crate::copies;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::member::Data;
use crate::referee::Violation;
use crate::scenario::EtcdKind;
use crate::toy::Toy;
use crate::world::{Remedy, World};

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

/// A job is cancelled at round 2, and its input changes. Then a disk that a recovery has missed brings round 4, but only
/// some of its shards.
// known_bug("A32")
#[test]
#[should_panic(expected = "no result is left")]
fn a_stopped_job_keeps_its_result_until_the_other_sides_is_at_hand() {
    let play = || -> Result<World, Violation> {
        let mut world = under_way(EtcdKind::Reliable, 1)?;
        world.run_until(|world| world.known[0].round == 4)?;
        world.run_for(1)?;
        let old_disk = world.cluster.hosts[0].disk.clone();
        world.recover_from(None)?;
        world.pester(1)?;
        world.run_until(|world| world.known[0].round == 2)?;
        world.cancel_the_job()?;
        world.run_until(|world| world.has_reached("a job is archived"))?;
        world.scenario.jobs[0].source.change();
        world.replace_disk(Fault::OldDisk, 0, old_disk, 0)?;
        world.pester(60)?;
        Ok(world)
    };
    let world = play().expect("the scenario breaks no other promise");
    let (id, known) = (world.scenario.jobs[0].id(), &world.known[0]);
    let replicas = copies::present(&world.cluster.hosts, id, known.shards.unwrap(), known.round);
    assert!(replicas.iter().all(|machines| !machines.is_empty()), "no result is left");
}
