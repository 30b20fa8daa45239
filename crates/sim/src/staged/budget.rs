//! Clusters that are full of records or of uploads.

use seamline_protocol::{BlobId, Config, JobState, Profile, Request, Uploader};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::referee::Violation;
use crate::scenario::Job;
use crate::toy::Toy;
use crate::world::{Alarm, World};

/// A job of this user that is small but for its description.
fn wordy(user: &str, description_bytes: usize) -> Job {
    let mut job = job(user, Toy::in_a_row(1, 1), MILLI);
    job.submission.claim.user = user.into();
    job.submission.description = "x".repeat(description_bytes).into();
    job
}

impl World {
    fn forget(&mut self, job: usize) -> Result<(), Violation> {
        self.employ(0, Client { job, request: Request::Forget(self.scenario.jobs[job].id()), role: Role::Owner });
        self.run_until(|world| world.known[job].forgotten)
    }
}

/// K25. Two users leave room for a few small jobs, and for fewer loose marks than make a page. The referee takes
/// any refusal for a violation.
#[test]
fn a_forgotten_job_leaves_room_for_the_next_before_its_mark_is_packed() -> Result<(), Violation> {
    let mut jobs = vec![wordy("ada", 602_000), wordy("bob", 602_000), wordy("cyd", 15_000)];
    jobs[2].start = 10 * SECOND;
    jobs[2].heavy = true;
    for number in 0..70 {
        let mut small = job(&format!("toy {number}"), Toy::in_a_row(1, 1), MILLI);
        small.start = (20 + 3 * number) * SECOND;
        jobs.push(small);
    }
    let profile = Profile { memory: 8 << 20, ..config(3).profile };
    let mut world = World::staged(Config { profile, ..config(3) }, 3, jobs);
    world.run_for(19)?;
    assert!(world.known[2].shards.is_none(), "there is room for 50 KB");
    for job in 3..world.known.len() {
        world.run_until(|world| world.known[job].ending.is_some())?;
        world.forget(job)?;
    }
    Ok(())
}

/// K26. A node joins that can only just hold the records. The simulator takes its end for a violation.
#[test]
fn a_job_pauses_before_its_rounds_end_a_small_node() -> Result<(), Violation> {
    let mut jobs: Vec<Job> = ["ada", "bob", "cyd"].map(|user| wordy(user, 915_000)).into();
    jobs.push(job("long", Toy::in_a_row(1, 1000), 50 * MILLI));
    let mut world = World::staged(config(3), 3, jobs);
    world.run_until(|world| world.known[3].round > 20)?;
    world.scenario.config.profile.memory = 8 << 20;
    world.add_host();
    world.run_for(100)?;
    assert!(world.cluster.hosts[3].is_admitted() && world.known[3].ending.is_none());
    assert!(matches!(world.known[3].pauses.last(), Some(why) if why.contains("in the memory of n3")));

    world.forget(0)?;
    world.run_until(|world| matches!(world.known[3].ending, Some(JobState::Done(_))))
}

/// K27. The hog uploads all that it can, before and after each of several restarts.
#[test]
fn no_restart_gives_a_user_more_room_for_uploads() -> Result<(), Violation> {
    const BLOB_BYTES: usize = 64 << 10;
    let profile = Profile { disk: 4 << 20, ..config(3).profile };
    let mut world = World::staged(Config { profile, ..config(3) }, 3, vec![job("toy", Toy::in_a_row(1, 1), MILLI)]);
    world.run_for(40)?;
    let mut blobs = Vec::new();
    let mut upload = |world: &mut World, user: &str| {
        let first = blobs.len();
        for number in first..first + 30 {
            let content = vec![number as u8; BLOB_BYTES];
            blobs.push(BlobId::of(&content));
            let request = Request::PutBlob(content.into(), Uploader::named(user));
            let client = Client { job: 0, request, role: Role::Vandal };
            world.cluster.alarm(0, Alarm::Ask(Box::new(client)));
            world.run_for(1)?;
        }
        Ok(blobs[first..].iter().filter(|&&blob| world.cluster.hosts[0].disk.has_blob(blob)).count())
    };
    let share = upload(&mut world, "hog")?;
    assert!((20..30).contains(&share), "{share}");
    for _ in 0..3 {
        world.black_out(0, SECOND)?;
        world.run_for(20)?;
        assert_eq!(upload(&mut world, "hog")?, 0);
    }
    assert!(upload(&mut world, "ada")? >= share);

    // The owners go with the uploads.
    world.run_for(3700)?;
    world.conclude()
}
