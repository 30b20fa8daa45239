//! Lost copies have to be made again, even if the nodes that are first in line for them cannot take them.

use bytes::Bytes;
use seamline_protocol::BlobId;

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::copies::present;
use crate::host::Host;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

const BLOB_BYTES: usize = 300_000;
/// It has room for neither a blob nor a result.
const SMALL_DISK: u64 = 200_000;

impl World {
    /// So many hosts, and an archived job whose input is a dozen blobs.
    fn with_an_upload(hosts: usize) -> Result<World, Violation> {
        let mut job = job("toy", Toy::in_a_row(1, 2), MILLI);
        job.blobs = (0..12).map(|byte| Bytes::from(vec![byte; BLOB_BYTES])).collect();
        job.submission.blobs = job.blobs.iter().map(|blob| BlobId::of(blob)).collect();
        let mut world = World::staged(config(3), hosts, vec![job]);
        world.run_until(|world| world.has_reached("a job is archived"))?;
        Ok(world)
    }

    fn add_small_hosts(&mut self, count: usize) -> Result<(), Violation> {
        let usual = std::mem::replace(&mut self.scenario.config.profile.disk, SMALL_DISK);
        (0..count).for_each(|_| self.add_host());
        self.scenario.config.profile.disk = usual;
        self.run_until(|world| world.cluster.hosts.iter().all(Host::is_admitted))
    }

    /// For each blob, how many hosts from this one on have it.
    fn blob_copies(&self, first_host: usize) -> Vec<usize> {
        let hosts = &self.cluster.hosts[first_host..];
        let copies = |&blob: &BlobId| hosts.iter().filter(|host| host.disk.has_blob(blob)).count();
        self.scenario.jobs[0].submission.blobs.iter().map(copies).collect()
    }

    /// Loses n0 and n1, and checks that each blob comes to have three copies on the others, and no more.
    fn repair_upload(&mut self) -> Result<(), Violation> {
        self.kill(0, FOR_GOOD)?;
        self.kill(1, FOR_GOOD)?;
        assert!(self.blob_copies(2).iter().any(|&copies| copies < 3));
        self.run_until(|world| world.blob_copies(2).iter().all(|&copies| copies >= 3))?;
        self.run_for(120)?;
        assert_eq!(self.blob_copies(2), [3; 12]);
        Ok(())
    }
}

/// R80.
#[test]
fn an_upload_is_copied_past_nodes_that_have_no_room() -> Result<(), Violation> {
    for small_hosts in [1, 12] {
        let mut world = World::with_an_upload(6)?;
        world.add_small_hosts(small_hosts)?;
        world.repair_upload()?;
    }
    Ok(())
}

/// R80. The disk still takes small writes, so its node does not count as unfit.
#[test]
fn an_upload_is_copied_past_a_disk_that_something_else_has_filled() -> Result<(), Violation> {
    let mut world = World::with_an_upload(6)?;
    world.add_host();
    world.cluster.hosts[6].disk.append_bytes_max = Some(BLOB_BYTES / 2);
    world.run_for(10)?;
    world.repair_upload()
}

/// R80. Only two of those that stay have room, and there is no use in waiting for a third.
#[test]
fn a_node_leaves_if_only_most_copies_of_its_uploads_find_room() -> Result<(), Violation> {
    let mut world = World::with_an_upload(3)?;
    world.add_small_hosts(10)?;
    world.cluster.ask_to_leave(0);
    world.run_until(|world| world.cluster.hosts[0].retired)?;
    assert_eq!(world.blob_copies(1), [2; 12]);
    Ok(())
}

/// R83. The small nodes have the emptiest disks. They join before the job is archived, or after.
#[test]
fn a_result_is_copied_past_nodes_that_have_no_room() -> Result<(), Violation> {
    for is_archived in [true, false] {
        let toy = Toy::in_a_row(4, 1).with_outputs_of(20 * SMALL_DISK);
        let mut world = World::staged(config(3), 4, vec![job("toy", toy, MILLI)]);
        world.run_until(|world| world.known[0].ending.is_some())?;
        if is_archived {
            world.run_until(|world| world.has_reached("a job is archived"))?;
        }
        world.add_small_hosts(16)?;
        assert_eq!(world.has_reached("a job is archived"), is_archived);

        let (id, shards) = (world.scenario.jobs[0].id(), world.known[0].shards.unwrap());
        let is_repaired =
            |world: &World| present(&world.cluster.hosts[1..], id, shards, 1).iter().all(|copies| copies.len() >= 3);
        assert!(!is_repaired(&world));
        world.kill(0, FOR_GOOD)?;
        let lost_at = world.cluster.now();
        world.run_until(is_repaired)?;
        assert!(world.cluster.now() - lost_at < 120 * SECOND);
    }
    Ok(())
}

/// Its disk takes writes, and either fails every read or only those of the files that it had.
#[test]
fn an_upload_is_copied_again_if_a_disk_cannot_read_it() -> Result<(), Violation> {
    for fails_every_read in [true, false] {
        let mut world = World::with_an_upload(4)?;
        world.run_for(20)?;
        let disk = &mut world.cluster.hosts[0].disk;
        disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).collect();
        disk.ailment = fails_every_read.then_some(crate::disk::Ailment::Unreadable);
        assert_ne!(world.blob_copies(1), [3; 12]);
        world.run_for(if fails_every_read { 30 } else { 65 })?;
        assert_eq!(world.blob_copies(1), [3; 12]);
    }
    Ok(())
}
