//! K15. The marks of forgotten jobs are packed into pages, and a page says all that its marks did.

use seamline_protocol::{Config, EtcdHealth, MemoryEtcd, Request};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::disk::Disk;

use crate::fault::Fault;
use crate::referee::Violation;
use crate::store::pairs;
use crate::toy::Toy;
use crate::world::{Remedy, World};

const JOBS: usize = 6;

/// Three nodes whose jobs have all been forgotten, two at a time, with the first one's disk and etcd from before that.
fn all_forgotten() -> Result<(World, Disk, MemoryEtcd), Violation> {
    let jobs = (0..JOBS).map(|number| job(&format!("toy {number}"), Toy::in_a_row(3, 4), MILLI)).collect();
    let mut world = World::staged(Config { loose_marks_max: 2, ..config(3) }, 3, jobs);
    world.run_until(|world| !world.has_clients())?;
    world.run_for(30)?;
    let (old_disk, backup) = (world.cluster.hosts[0].disk.clone(), world.cluster.store.content.clone());
    for job in 0..JOBS {
        world.employ(0, Client { job, request: Request::Forget(world.scenario.jobs[job].id()), role: Role::Owner });
        world.run_until(|world| world.known[job].forgotten)?;
        world.run_for(2)?;
    }
    world.run_for(30)?;
    assert_eq!(world.keys_of_jobs(), 1, "one page has taken the place of all marks and earlier pages");
    Ok((world, old_disk, backup))
}

impl World {
    fn keys_of_jobs(&self) -> usize {
        pairs(&self.cluster.store.content).iter().filter(|(key, _)| key.starts_with("state/job")).count()
    }

    /// Submits each job again, and sees that none is anywhere, and that no disk keeps anything of one.
    fn conclude_without_jobs(&mut self) -> Result<(), Violation> {
        self.calm();
        self.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
        self.run_for(30)?;
        for job in 0..JOBS {
            let request = Request::Submit(self.scenario.jobs[job].submission.clone());
            self.employ(0, Client { job, request, role: Role::Owner });
        }
        self.run_until(|world| !world.has_clients())?;
        assert_eq!(self.cluster.etcd_health(), EtcdHealth::Serving);
        assert_eq!(self.keys_of_jobs(), 1);
        for process in self.cluster.hosts.iter().flat_map(|host| &host.process) {
            assert!(process.node.confirmed().is_empty());
            assert!(self.scenario.jobs.iter().all(|job| !process.node.holds_result(job.id(), 0)));
        }
        self.clean_up()
    }
}

#[test]
fn an_old_disk_brings_back_no_job_whose_mark_is_in_a_page() -> Result<(), Violation> {
    let (mut world, old_disk, _) = all_forgotten()?;
    world.black_out(0, SECOND)?;
    world.replace_disk(Fault::OldDisk, 0, old_disk, SECOND)?;
    world.conclude_without_jobs()?;
    assert!(!world.has_reached("an etcd that has gone backwards is halted"));
    Ok(())
}

/// One survivor has the jobs, and the others have the page. They either take part in the recovery, or come later.
#[test]
fn a_recovery_brings_back_no_job_whose_mark_is_in_a_page() -> Result<(), Violation> {
    for are_late in [false, true] {
        let (mut world, old_disk, _) = all_forgotten()?;
        for host in 1..3 {
            world.kill(host, if are_late { FOR_GOOD } else { SECOND })?;
        }
        world.replace_disk(Fault::OldDisk, 0, old_disk, SECOND)?;
        world.put_in_etcd(MemoryEtcd::default());
        world.apply(Remedy::MendEtcd);
        world.run_for(3)?;
        assert!(world.recover());
        world.run_until(|world| world.cluster.etcd_health() == EtcdHealth::Serving)?;
        assert_eq!(world.keys_of_jobs() > JOBS, are_late);
        world.conclude_without_jobs()?;
    }
    Ok(())
}

#[test]
fn an_etcd_that_lacks_a_page_is_halted() -> Result<(), Violation> {
    let (mut world, _, backup) = all_forgotten()?;
    world.black_out(0, SECOND)?;
    world.put_in_etcd(backup);
    world.run_until(|world| matches!(world.cluster.etcd_health(), EtcdHealth::Halted(_)))?;
    world.conclude_without_jobs()
}
