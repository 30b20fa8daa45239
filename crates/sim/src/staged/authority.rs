//! An etcd that has forgotten, and what a recovery makes of it.

use std::sync::Arc;

use seamline_protocol::{Bug, Config, Cursor, EtcdHealth, MemoryEtcd, Request};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, Micros, SECOND};
use crate::client::{Client, Role};
use crate::cluster::Tamper;
use crate::fault::Fault;
use crate::host::Host;
use crate::referee::{Promise, Violation};
use crate::scenario::Job;
use crate::store::Health;
use crate::toy::Toy;
use crate::world::Remedy;
use crate::world::World;

/// Three nodes, and a job of slow rounds of which clients have seen two.
fn under_way() -> Result<World, Violation> {
    under_way_with(config(3))
}

fn with_a_store() -> Config {
    Config { store: Some("s3://store".into()), ..config(3) }
}

fn under_way_with(config: Config) -> Result<World, Violation> {
    let mut job = job("toy", Toy::in_a_row(3, 8), 2 * SECOND);
    job.submission.window = Some(1);
    let mut world = World::staged(config, 3, vec![job]);
    world.run_until(|world| world.known[0].round == 2)?;
    Ok(world)
}

impl World {
    pub(super) fn put_in_etcd(&mut self, content: MemoryEtcd) {
        self.cluster.store.content = content;
        self.operator.etcd_was_harmed = true;
    }

    fn kill_all(&mut self, length: Micros) -> Result<(), Violation> {
        (0..self.cluster.hosts.len()).try_for_each(|host| self.kill(host, length).map(drop))
    }

    /// Has the job submitted again, and its status read, once a second. The referee checks each answer.
    pub(super) fn pester(&mut self, seconds: u64) -> Result<(), Violation> {
        let submission = self.scenario.jobs[0].submission.clone();
        for _ in 0..seconds {
            for request in [Request::Submit(submission.clone()), Request::Status(self.scenario.jobs[0].id())] {
                self.cluster
                    .alarm(0, crate::world::Alarm::Ask(Box::new(Client { job: 0, request, role: Role::Visitor })));
            }
            self.run_a_second()?;
        }
        Ok(())
    }
}

/// Seed 79549. The user's own etcd loses all its data as four new nodes join, and those who know better are out of
/// reach. One of the new nodes used to lead, and to take the job that was confirmed for a new one.
#[test]
fn new_nodes_do_not_take_an_emptied_etcd_for_a_new_cluster() -> Result<(), Violation> {
    for has_joined in [false, true] {
        let mut world = under_way()?;
        world.kill_all(FOR_GOOD)?;
        for _ in 0..4 {
            world.add_host();
        }
        world.run_for(u64::from(has_joined))?;
        world.put_in_etcd(MemoryEtcd::default());
        world.pester(60)?;
        assert_eq!(world.cluster.etcd_health(), EtcdHealth::Empty);
        world.conclude()?;
        assert!(world.has_reached("a job is restored from a survivor"));
        assert!(!world.has_reached("a recovery loses rounds that were shown"));
    }
    Ok(())
}

/// No node lives through it, so only their disks can tell.
#[test]
fn an_etcd_that_is_put_back_during_a_power_cut_is_halted() -> Result<(), Violation> {
    let mut world = under_way()?;
    let backup = world.cluster.store.content.clone();
    world.run_until(|world| world.known[0].round == 4)?;
    world.run_for(1)?;
    world.black_out(0, SECOND)?;
    world.put_in_etcd(backup);
    world.pester(60)?;
    assert!(matches!(world.cluster.etcd_health(), EtcdHealth::Halted(_)));
    world.conclude()?;
    assert!(!world.has_reached("a recovery loses rounds that were shown"));
    Ok(())
}

/// The replicas have a round that no mirror has heard of. For all the survivors know, it was confirmed.
#[test]
fn a_recovery_rebuilds_what_the_replicas_hold_before_it_answers() -> Result<(), Violation> {
    let mut world = under_way()?;
    world.cluster.store.health = Health::Down;
    world.run_for(20)?;
    world.kill_all(SECOND)?;
    world.put_in_etcd(MemoryEtcd::default());
    world.apply(Remedy::MendEtcd);
    world.run_for(2)?;
    assert!(world.recover());
    assert_eq!(world.known[0].round, 2);
    // From here on the referee refuses a confirmed answer at an earlier round.
    world.known[0].round = 3;
    world.lower_open_questions();
    world.pester(5)?;
    assert!(world.has_reached("a status tells of a recovery"));
    world.conclude()
}

/// Every disk is emptied, the cluster is recovered without the job, and then one survivor gets its old disk back.
#[test]
fn what_a_recovery_lost_is_imported_from_a_survivors_old_disk() -> Result<(), Violation> {
    let mut world = under_way()?;
    // Its owner has gone by then, and so does not submit it again.
    world.run_until(|world| !world.has_clients())?;
    let old_disk = world.cluster.hosts[0].disk.clone();
    world.put_in_etcd(MemoryEtcd::default());
    for host in 0..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(2)?;
    assert!(world.recover());
    world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
    world.replace_disk(Fault::OldDisk, 0, old_disk, 0)?;
    world.run_for(10)?;
    assert!(world.has_reached("a job is restored from a survivor"));
    assert_eq!(world.cluster.etcd_health(), EtcdHealth::Serving);
    world.conclude()
}

/// A24. The old disk brings a job that ended late by the old clock, and the new clock had started from zero.
#[test]
fn an_import_makes_no_job_older_than_it_is() -> Result<(), Violation> {
    let starting_at = |key, seconds| Job { start: seconds * SECOND, ..job(key, Toy::in_a_row(3, 2), MILLI) };
    let mut world = World::staged(config(3), 3, vec![starting_at("old", 300), starting_at("new", 350)]);
    world.run_for(330)?;
    let old_disk = world.cluster.hosts[0].disk.clone();
    world.put_in_etcd(MemoryEtcd::default());
    for host in 0..3 {
        world.damage(Fault::Wipe, host, SECOND)?;
    }
    world.run_for(2)?;
    assert!(world.recover());
    world.run_until(|world| world.known[1].ending.is_some())?;
    world.replace_disk(Fault::OldDisk, 0, old_disk, 0)?;
    world.run_for(20)?;
    let ended = world.cluster.hosts[world.leader()].process.as_ref().unwrap().node.ended_jobs();
    assert_eq!(ended.len(), 2);
    assert!(ended.iter().all(|(_, age)| age.as_secs() < 100), "{ended:?}");
    world.conclude()
}

/// Seed 646386. The user's etcd is put back to before a recovery. The survivors refused it, but left it as it was, and
/// nodes with empty disks ran the old identity's jobs on it.
#[test]
fn an_etcd_from_before_a_recovery_is_halted_for_new_nodes_too() -> Result<(), Violation> {
    let mut world = under_way()?;
    let backup = world.cluster.store.content.clone();
    world.put_in_etcd(MemoryEtcd::default());
    world.run_for(2)?;
    assert!(world.recover());
    world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
    world.put_in_etcd(backup);
    world.run_for(5)?;
    for _ in 0..3 {
        world.add_host();
    }
    for _ in 0..35 {
        world.pester(1)?;
        assert!(!world.cluster.hosts.iter().any(|host| host.leads()));
    }
    world.conclude()
}

/// Seeds 4000604009 and 4000606079. A client follows an archived job from its start while etcd is halted. Where etcd
/// had only the first reports, they came with the word that the job was running.
#[test]
fn the_first_reports_of_an_archived_job_do_not_hide_a_pause() -> Result<(), Violation> {
    let mut world = under_way()?;
    let backup = world.cluster.store.content.clone();
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(2)?;
    world.put_in_etcd(backup);
    world.run_for(32)?;
    for _ in 0..10 {
        let request = Request::Watch(world.scenario.jobs[0].id(), Cursor::default());
        world.employ(0, Client { job: 0, request, role: Role::Owner });
    }
    world.conclude()
}

/// Leaders die one after another while some reads of etcd are stale. That does no harm, unless a new leader believes
/// such a read. Unlike the seeds that catch this, it does not depend on luck.
#[test]
fn a_leader_that_believes_a_stale_read_is_caught() -> Result<(), Violation> {
    let play = |tamper: Option<Tamper>| {
        let mut world = under_way()?;
        world.cluster.tamper = tamper;
        world.kill_all(SECOND)?;
        world.cluster.store.stale = Some(world.cluster.store.content.clone());
        world.run_until(|world| world.known[0].round >= 4)?;
        for _ in 0..30 {
            world.run_until(|world| world.cluster.hosts.iter().any(Host::leads))?;
            world.kill(world.leader(), SECOND)?;
            world.pester(10)?;
        }
        world.conclude()
    };
    let tamper = Tamper::WithNodes(Arc::new(|node| node.plant(Bug::TrustAStaleRead)));
    assert_eq!(play(Some(tamper)).map_err(|violation| violation.promise), Err(Promise::Durability));
    play(None)
}

/// Nothing in the cluster knows of the later rounds.
#[test]
fn with_a_store_a_cluster_that_is_put_back_whole_is_halted() -> Result<(), Violation> {
    let mut world = under_way_with(with_a_store())?;
    let backup = world.cluster.store.content.clone();
    let disks: Vec<_> = world.cluster.hosts.iter().map(|host| host.disk.clone()).collect();
    world.run_until(|world| world.known[0].round == 4)?;
    world.kill_all(SECOND)?;
    world.put_in_etcd(backup);
    world.cluster.hosts.iter_mut().zip(disks).for_each(|(host, disk)| host.disk = disk);
    world.pester(30)?;
    assert!(matches!(world.cluster.etcd_health(), EtcdHealth::Halted(_)));
    Ok(())
}

#[test]
fn nothing_is_confirmed_while_the_arbiter_is_out_of_reach() -> Result<(), Violation> {
    let mut world = under_way_with(with_a_store())?;
    world.cluster.arbiter.is_down = true;
    world.run_for(1)?;
    let round = world.known[0].round;
    world.pester(40)?;
    assert_eq!(world.known[0].round, round);
    world.cluster.arbiter.is_down = false;
    world.conclude()
}
