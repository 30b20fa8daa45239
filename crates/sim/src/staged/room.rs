//! Disks that are mostly full. Admission, repair, uploads and imports each count their room in a way of their own.

use bytes::Bytes;
use seamline_protocol::{BlobId, Config, Profile};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::World;

fn with_disk(disk: u64) -> Config {
    let config = config(3);
    Config { profile: Profile { disk, ..config.profile }, ..config }
}

// known_bug("B3")
#[test]
#[should_panic(expected = "spare copies stay")]
fn spare_copies_of_an_upload_go_when_nodes_are_back() {
    let mut upload: Job = job("toy", Toy::in_a_row(1, 2), MILLI);
    upload.blobs = (0..12).map(|byte| Bytes::from(vec![byte; 1 << 16])).collect();
    upload.submission.blobs = upload.blobs.iter().map(|blob| BlobId::of(blob)).collect();
    let mut world = World::staged(with_disk(4 << 20), 5, vec![upload]);
    world.run_until(|world| world.has_reached("a job is archived")).unwrap();
    (0..2).for_each(|host| assert!(world.kill(host, 30 * SECOND).unwrap()));
    world.run_for(300).unwrap();
    let copies = |blob| world.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).count();
    assert!(world.scenario.jobs[0].submission.blobs.iter().all(|&blob| copies(blob) == 3), "spare copies stay");
}
