//! Decisions that are too large for etcd.

use seamline_protocol::{Config, JobState, audit_decisions};

use super::{config, job};
use crate::agenda::MILLI;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

const DECISION_BYTES: u64 = 2 << 20;

/// The disks are so slow that a leader which did not wait for them would be seconds ahead.
#[test]
fn a_round_is_shown_only_once_its_decision_is_on_two_machines_and_etcd_never_has_that() -> Result<(), Violation> {
    let toy = Toy::in_a_row(12, 6).with_decisions_of(DECISION_BYTES);
    let mut world = World::staged(Config { fan_out: 2, ..config(3) }, 7, vec![job("toy", toy, 100 * MILLI)]);
    for host in &mut world.cluster.hosts {
        host.hardware.disk_bytes_per_second = DECISION_BYTES / 3;
    }
    while world.known[0].ending.is_none() {
        world.run_for(1)?;
        let (id, shown) = (world.scenario.jobs[0].id(), world.known[0].round);
        let holding =
            world.cluster.hosts.iter().filter(|host| audit_decisions(host.disk.durable()).contains(&(id, shown)));
        assert!(shown == 0 || holding.count() >= 2, "round {shown} was shown too soon");
    }
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    assert!(world.cluster.store.written_bytes < DECISION_BYTES / 10);
    world.conclude()
}

#[test]
fn after_all_nodes_have_died_a_job_goes_on_from_the_decisions_on_their_disks() -> Result<(), Violation> {
    let toy = Toy::in_a_row(12, 60).with_decisions_of(10_000);
    let mut world = World::staged(Config { fan_out: 2, ..config(3) }, 7, vec![job("toy", toy, 100 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 45)?;
    for host in 0..7 {
        world.kill(host, 1000 * MILLI)?;
    }
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))) && !world.has_reached("a job is rewound"));
    world.conclude()
}
