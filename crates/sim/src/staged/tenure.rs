//! A leader makes way only for a node that can do better, and its successor waits for the workers.

use std::sync::atomic::Ordering;

use super::fleet::fleet;
use super::outages::{HOSTS, TILES, busy_fleet, seconds_at_the_end};
use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::cluster::bucket::Outage;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

fn in_round_5() -> Result<World, Violation> {
    let mut world = fleet(config(3), 5, job("toy", Toy::in_a_row(48, 100), 100 * MILLI));
    world.run_until(|world| world.known[0].round >= 5)?;
    Ok(world)
}

/// SM4.
#[test]
fn a_leader_outlasts_an_outage_of_the_store_and_all_nodes_name_that() -> Result<(), Violation> {
    for outage in [Outage::Down, Outage::DeniedFrom(0)] {
        let mut world = in_round_5()?;
        let leaders = world.cluster.chronicle.leaders;
        (world.cluster.bucket.outage, world.cluster.arbiter.is_down) = (Some(outage), true);
        world.run_for(60)?;
        for process in world.cluster.hosts.iter().flat_map(|host| &host.process) {
            let reason = process.node.stranded().unwrap_or_default();
            assert!(reason.contains("the store"), "{reason:?}");
        }
        (world.cluster.bucket.outage, world.cluster.arbiter.is_down) = (None, false);
        let (round, end_of_outage) = (world.known[0].round, world.cluster.now());
        world.run_until(|world| world.known[0].round > round + 5)?;
        println!("five rounds took {} s after {outage:?}", (world.cluster.now() - end_of_outage) / SECOND);
        assert_eq!(world.cluster.chronicle.leaders, leaders, "with {outage:?}");
        world.conclude()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_alone_has_lost_the_store_makes_way() -> Result<(), Violation> {
    let mut world = in_round_5()?;
    let (leader, leaders) = (world.leader(), world.cluster.chronicle.leaders);
    world.cluster.bucket.outage = Some(Outage::CutOff(leader));
    world.run_for(15)?;
    assert!(world.leader() != leader && world.cluster.chronicle.leaders == leaders + 1);
    world.run_until(|world| world.known[0].ending.is_some())?;
    world.conclude()
}

/// FL7.
#[test]
fn a_job_that_only_workers_can_read_unseats_no_leader_until_a_core_node_can() -> Result<(), Violation> {
    let mut world = in_round_5()?;
    let leaders = world.cluster.chronicle.leaders;
    world.cluster.hosts[..3].iter().for_each(|host| host.mount.set_broken(true));
    world.run_for(90)?;
    assert_eq!(world.cluster.chronicle.leaders, leaders);
    let reason = world.known[0].last_reason.clone().unwrap_or_default();
    assert!(reason.contains("a core node that can read its input"), "{reason:?}");

    let (heir, round) = ((world.leader() + 1) % 3, world.known[0].round);
    world.cluster.hosts[heir].mount.set_broken(false);
    world.run_for(20)?;
    assert!(world.leader() == heir && world.known[0].round > round);
    world.conclude()
}

#[test]
fn a_new_leader_waits_for_workers_that_are_three_seconds_late() -> Result<(), Violation> {
    let (mut world, solved) = busy_fleet(96);
    world.run_until(|_| solved.load(Ordering::Relaxed) > TILES * 3 / 4)?;
    let (leader, burials) = (world.leader(), world.cluster.chronicle.burials);
    (HOSTS * 2 / 3..HOSTS).for_each(|host| _ = world.cluster.freeze(host, 3 * SECOND));
    world.cluster.hosts[leader].refuses = true;
    world.kill(leader, FOR_GOOD)?;
    let seconds = seconds_at_the_end(&mut world)?;
    println!("{seconds} s, and {solved:?} tiles solved for {TILES}");
    assert_eq!(world.cluster.chronicle.burials - burials, 1);
    Ok(())
}
