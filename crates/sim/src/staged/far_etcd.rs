//! An etcd that is far away, so that the jobs decide more rounds than it can take.

use seamline_protocol::{JobState, Request};

use super::{config, job};
use crate::agenda::MILLI;
use crate::client::{Client, Role};
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::{Alarm, World};

#[test]
fn every_busy_job_advances_and_any_can_be_cancelled() -> Result<(), Violation> {
    let jobs = (0..30).map(|number| job(&format!("toy {number}"), Toy::in_a_row(1, 3000), MILLI / 10));
    let mut world = World::staged(config(3), 3, jobs.collect());
    world.cluster.store.distance = 100 * MILLI;
    world.run_for(10)?;
    let before: Vec<_> = world.known.iter().map(|known| known.round).collect();
    world.run_for(3)?;
    assert!(world.known.iter().zip(before).all(|(known, before)| known.round > before), "a job stands still");

    let last = (0..30).max_by_key(|&job| world.scenario.jobs[job].id()).unwrap();
    world.scenario.jobs[last].doomed = true;
    let cancel = Client { job: last, request: Request::Cancel(world.scenario.jobs[last].id()), role: Role::Visitor };
    world.cluster.alarm(0, Alarm::Ask(Box::new(cancel)));
    world.run_for(2)?;
    assert_eq!(world.known[last].ending, Some(JobState::Cancelled));
    Ok(())
}

#[test]
fn a_large_submission_over_a_thin_link_costs_only_time() {
    let mut large = job("toy", Toy::in_a_row(1, 2), MILLI);
    large.submission.spec = vec![0; 330_000].into();
    let mut world = World::staged(config(3), 3, vec![large]);
    world.cluster.store.bytes_per_second = Some(30_000);
    world.run_for(2).unwrap();
    let leader = world.leader();
    for _ in 0..15 {
        world.run_for(1).unwrap();
        assert!(world.cluster.hosts[leader].leads(), "it has cost the leader its office");
    }
    world.run_for(10).unwrap();
    assert!(world.known[0].ending.is_some(), "the job has not ended");
}
