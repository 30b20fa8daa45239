//! The reports of an archived job, which no ledger holds, when etcd is lost.

use seamline_protocol::{Cursor, MemoryEtcd, Request, audit};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::disk::Ailment;
use crate::fault::Fault;
use crate::referee::Violation;
use crate::scenario::EtcdKind;
use crate::toy::Toy;
use crate::world::World;

/// More than one transaction takes.
const ROUNDS: u32 = 150;

/// Five nodes, and a job of one shard that has just ended.
fn just_ended(etcd: EtcdKind) -> Result<World, Violation> {
    let mut world = World::staged_with(etcd, config(3), 5, vec![job("toy", Toy::in_a_row(1, ROUNDS), MILLI)]);
    world.run_until(|world| !world.has_clients())?;
    Ok(world)
}

impl World {
    /// The hosts that have a copy of the job's shard, and the others.
    fn replicas_and_others(&self) -> (Vec<usize>, Vec<usize>) {
        let has_a_copy = |&host: &usize| audit(self.cluster.hosts[host].disk.durable()).iter().any(|it| it.shard == 0);
        (0..self.cluster.hosts.len()).partition(has_a_copy)
    }

    /// Wipes every copy of the result, and changes the input so that nothing can be recomputed.
    fn lose_the_result(&mut self) -> Result<(), Violation> {
        self.scenario.jobs[0].source.change();
        for host in self.replicas_and_others().0 {
            assert!(self.damage(Fault::Wipe, host, SECOND)?);
        }
        self.run_for(2)
    }

    /// The watcher of `conclude` then has every report checked.
    fn conclude_with_every_report(&mut self) -> Result<(), Violation> {
        self.run_for(30)?;
        assert_eq!(self.reports_in_etcd(0), self.known[0].round);
        assert_eq!(self.known[0].round, ROUNDS);
        self.conclude()
    }
}

#[test]
fn a_recovery_restores_the_reports_from_a_result() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Reliable)?;
    world.run_for(40)?;
    world.put_in_etcd(MemoryEtcd::default());
    assert!(world.recover());
    world.run_for(20)?;
    world.lose_the_result()?;
    world.conclude_with_every_report()
}

#[test]
fn a_recovery_restores_the_reports_from_a_member_of_the_old_etcd() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Ours)?;
    world.run_for(40)?;
    world.lose_the_result()?;
    assert!(world.recover());
    world.conclude_with_every_report()
}

/// The survivor is slow, so the leader has the archived ledger from another before it is offered any rounds.
#[test]
fn a_recovery_restores_the_reports_from_a_mirror_that_missed_the_archiving() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Reliable)?;
    world.run_for(1)?;
    let absentee = world.replicas_and_others().1[0];
    world.kill(absentee, 41 * SECOND)?;
    world.run_for(40)?;
    world.put_in_etcd(MemoryEtcd::default());
    world.lose_the_result()?;
    assert!(world.recover());
    world.cluster.freeze(absentee, 10 * SECOND);
    world.conclude_with_every_report()
}

/// Seeds 617869, 634513, 663118 and six more. No survivor has the reports, and the input has changed. The watcher used
/// to be told for ever to ask again.
#[test]
fn a_watcher_is_told_when_the_reports_are_gone_for_good() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Reliable)?;
    world.run_for(40)?;
    world.put_in_etcd(MemoryEtcd::default());
    world.lose_the_result()?;
    assert!(world.recover());
    world.conclude()?;
    assert!(world.has_reached("a client is told that reports are lost"));
    assert!(world.has_reached("a client is told that outputs are lost"));
    Ok(())
}

/// A75. The one result that is left is on a disk that dies. The check objects to `Lost` as long as the disk can be read.
#[test]
fn only_a_disk_that_cannot_be_read_is_no_proof_against_a_loss() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Reliable)?;
    world.run_for(40)?;
    let (id, replicas) = (world.scenario.jobs[0].id(), world.replicas_and_others().0);
    let last = replicas[0];
    world.cluster.hosts[last].disk.ailment = Some(Ailment::Dead);
    world.put_in_etcd(MemoryEtcd::default());
    world.scenario.jobs[0].source.change();
    for &host in &replicas[1..] {
        assert!(world.damage(Fault::Wipe, host, SECOND)?);
    }
    world.run_for(2)?;
    assert!(world.recover());
    world.run_for(60)?;
    assert!(world.cluster.hosts[last].is_admitted() && world.reports_in_etcd(0) == 0);

    world.last_storm = world.cluster.now();
    let watch = Client { job: 0, request: Request::Watch(id, Cursor::default()), role: Role::Owner };
    let fetch = Client { job: 0, request: Request::Fetch(id), role: Role::Owner };
    for ailment in [None, Some(Ailment::Full), Some(Ailment::Flaky), Some(Ailment::Hung), Some(Ailment::Dead)] {
        let reached = world.cluster.chronicle.reached.clone();
        world.cluster.hosts[last].disk.ailment = ailment;
        for client in [&watch, &fetch] {
            let is_believed = world.check_lost(client, world.cluster.now()).is_ok();
            assert_eq!(is_believed, matches!(ailment, Some(Ailment::Hung | Ailment::Dead)), "{ailment:?}");
        }
        world.cluster.chronicle.reached = reached;
    }
    world.employ(0, watch);
    world.run_until(|world| world.has_reached("a client is told that reports are lost"))?;

    world.cluster.mend_disk(last);
    world.run_for(30)?;
    world.conclude_with_every_report()
}

/// No survivor has the reports, but the input is as it was.
#[test]
fn reports_that_no_survivor_has_are_recomputed_and_put_into_etcd() -> Result<(), Violation> {
    let mut world = just_ended(EtcdKind::Reliable)?;
    world.run_for(40)?;
    world.put_in_etcd(MemoryEtcd::default());
    for host in world.replicas_and_others().0 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(2)?;
    assert!(world.recover());
    world.run_for(30)?;
    assert_eq!(world.reports_in_etcd(0), 0);
    world.settle()?;
    world.conclude_with_every_report()
}
