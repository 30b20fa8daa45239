//! The operator changes `--replicas` by a rolling restart, and jobs from before follow the new number.

use seamline_protocol::{Mode, Request};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::copies::present;
use crate::fault::Fault;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

impl World {
    /// The referee goes by the lower number until the change is complete.
    fn change_replicas(&mut self, replicas: u32) -> Result<(), Violation> {
        self.scenario.config.mode = Mode::Cluster { replicas: replicas.min(self.scenario.config.replicas() as u32) };
        for host in 0..self.cluster.hosts.len() {
            self.kill(host, SECOND)?;
            self.cluster.hosts[host].config.mode = Mode::Cluster { replicas };
            self.run_for(5)?;
        }
        self.run_for(20)?;
        self.scenario.config.mode = Mode::Cluster { replicas };
        Ok(())
    }

    fn with_a_long_job(replicas: u32) -> Result<World, Violation> {
        let mut world = World::staged(config(replicas), 5, vec![job("toy", Toy::in_a_row(6, 300), 500 * MILLI)]);
        world.run_until(|world| world.known[0].round >= 5)?;
        Ok(world)
    }
}

/// R81.
#[test]
fn a_running_job_saves_its_rounds_on_most_of_the_new_number_of_replicas() -> Result<(), Violation> {
    for (before, after) in [(1, 2), (1, 3), (2, 5), (3, 5), (5, 3), (3, 1)] {
        let mut world = World::with_a_long_job(before)?;
        world.change_replicas(after)?;
        let round = world.known[0].round + 10;
        world.run_until(|world| world.known[0].round >= round)?;
        assert!(world.known[0].ending.is_none());
        let copies = present(&world.cluster.hosts, world.scenario.jobs[0].id(), world.known[0].shards.unwrap(), round);
        assert!(copies.iter().all(|machines| machines.len() > after as usize / 2));
        world.conclude()?;
    }
    Ok(())
}

/// R81.
#[test]
fn a_result_from_before_a_rise_is_recomputed() -> Result<(), Violation> {
    let mut world = World::staged(config(1), 5, vec![job("toy", Toy::in_a_row(2, 6), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.change_replicas(3)?;
    let id = world.scenario.jobs[0].id();
    for host in 0..5 {
        if world.cluster.hosts[host].results(id).any(|shard| shard == 0) {
            world.damage(Fault::Wipe, host, SECOND)?;
        }
    }
    world.employ(0, Client { job: 0, request: Request::Fetch(id), role: Role::Owner });
    world.run_until(|world| world.has_reached("a job is rewound"))?;
    world.conclude()
}

/// R81. Too few machines stay for the number that the job began with.
#[test]
fn a_node_leaves_a_job_from_before_a_fall() -> Result<(), Violation> {
    let mut world = World::with_a_long_job(5)?;
    world.change_replicas(3)?;
    world.cluster.ask_to_leave(4);
    world.run_until(|world| world.cluster.hosts[4].retired)?;
    assert!(world.known[0].ending.is_none());
    world.conclude()
}

/// R90. Archiving has the replicas discard their logs, so by then the results must be on as many machines as those were.
#[test]
fn a_job_from_before_a_rise_is_archived_on_the_new_number_of_replicas() -> Result<(), Violation> {
    for (before, after) in [(1, 3), (2, 5), (3, 5)] {
        let mut world = World::with_a_long_job(before)?;
        world.change_replicas(after)?;
        world.run_until(|world| world.known[0].ending.is_some())?;
        for slow in &mut world.cluster.hosts[3..] {
            slow.hardware.sync = 2 * SECOND;
        }
        world.run_until(|world| world.has_reached("a job is archived"))?;
        let id = world.scenario.jobs[0].id();
        for shard in 0..world.known[0].shards.unwrap() {
            let holders = world.cluster.hosts.iter().filter(|host| host.results(id).any(|held| held == shard));
            assert!(holders.count() >= after as usize, "shard {shard} after a rise from {before} to {after}");
        }
        world.conclude()?;
    }
    Ok(())
}

/// Only the last host asks for three. Whether or not any view of the members outlasts its absence, that is no consent.
#[test]
fn the_number_does_not_fall_while_a_node_that_asks_for_more_is_down() -> Result<(), Violation> {
    for do_all_restart in [false, true] {
        let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(2, 6), MILLI)]);
        world.run_until(|world| world.has_reached("a job is archived"))?;
        for host in 0..2 {
            world.kill(host, SECOND)?;
            world.cluster.hosts[host].config.mode = Mode::Cluster { replicas: 1 };
            world.run_for(10)?;
        }
        world.kill(2, 60 * SECOND)?;
        if do_all_restart {
            world.kill(0, SECOND)?;
            world.kill(1, SECOND)?;
        }
        world.run_for(120)?;
        let id = world.scenario.jobs[0].id();
        for shard in 0..world.known[0].shards.unwrap() {
            assert!(world.cluster.hosts.iter().all(|host| host.results(id).any(|held| held == shard)));
        }
    }
    Ok(())
}
