//! Errors that are one machine's own, or that pass, and must not end a job.

use seamline_model::{InputError, TileId};
use seamline_protocol::{JobState, Request};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::fault::Fault;
use crate::host::Host;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::{Alarm, World};

fn errors_of_opening() -> [InputError; 3] {
    [InputError::TooLarge, InputError::Changed, InputError::Invalid].map(|kind| kind("not on this machine".into()))
}

fn refuse(hosts: &[Host], error: Option<InputError>) {
    hosts.iter().for_each(|host| *host.mount.refusal.lock().unwrap() = error.clone());
}

#[test]
fn nodes_that_join_and_cannot_open_a_job_do_not_fail_it() -> Result<(), Violation> {
    for error in errors_of_opening() {
        let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(60, 12), 100 * MILLI)]);
        world.run_until(|world| world.known[0].round >= 1)?;
        (0..4).for_each(|_| world.add_host());
        refuse(&world.cluster.hosts[3..], Some(error));
        world.run_for(3)?;
        world.kill((world.leader() + 1) % 3, 20 * SECOND)?;
        world.run_until(|world| world.known[0].ending.is_some())?;
        assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    }
    Ok(())
}

#[test]
fn a_job_that_is_too_large_for_every_node_waits_for_larger_ones() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(60, 12), 100 * MILLI)]);
    world.run_until(|world| world.known[0].round >= 1)?;
    refuse(&world.cluster.hosts, Some(InputError::TooLarge("too little memory".into())));
    (0..3).try_for_each(|host| world.kill(host, SECOND).map(drop))?;
    world.run_until(|world| world.known[0].pauses.iter().any(|why| why.contains("too little memory")))?;
    refuse(&world.cluster.hosts, None);
    world.conclude()
}

#[test]
fn a_lost_result_is_made_again_after_an_attempt_has_failed() -> Result<(), Violation> {
    for error in errors_of_opening().into_iter().chain([InputError::Deadly("it was killed".into())]) {
        let mut world = World::staged(config(1), 2, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
        world.run_until(|world| world.has_reached("a job is archived"))?;
        let (id, truth) = (world.scenario.jobs[0].id(), &world.scenario.jobs[0].truth);
        let request = Request::Outputs(id, truth.decision(truth.last_round()).unwrap().best_round, vec![TileId(0)]);
        let holds_result = |host: &Host| host.process.as_ref().is_some_and(|it| it.node.holds_result(id, 0));
        let keeper = world.cluster.hosts.iter().position(holds_result).unwrap();
        assert!(world.damage(Fault::Wipe, keeper, SECOND)?);
        for error in [Some(error), None] {
            // The referee takes a final refusal only for an input that has changed.
            world.scenario.jobs[0].source.alter_history(0);
            if error.is_none() {
                world.scenario.jobs[0].source.restore_history();
            }
            refuse(&world.cluster.hosts, error.clone());
            world.run_for(5)?;
            let fetch = Client { job: 0, request: request.clone(), role: Role::Visitor };
            world.cluster.alarm(0, Alarm::Ask(Box::new(fetch)));
            world.run_for(60)?;
            assert_eq!(world.cluster.hosts.iter().any(holds_result), error.is_none());
        }
    }
    Ok(())
}

#[test]
fn a_changed_input_fails_its_job_though_one_node_is_too_small_to_try_it() -> Result<(), Violation> {
    let toy = Toy::in_a_row(6, 12).with_states_of(2 << 20);
    let mut world = World::staged(config(3), 3, vec![job("toy", toy, SECOND)]);
    world.run_until(|world| world.known[0].round >= 1)?;
    world.scenario.config.profile.memory = 4 << 20;
    world.add_host();
    world.scenario.jobs[0].source.change();
    refuse(&world.cluster.hosts, Some(InputError::Changed("it has changed".into())));
    (0..3).try_for_each(|host| world.kill(host, SECOND).map(drop))?;
    world.run_until(|world| matches!(world.known[0].ending, Some(JobState::Failed(_))))
}

/// A world whose one result has one copy and cannot be made again, and the host that has it.
fn world_with_an_unrepeatable_result() -> Result<(World, usize), Violation> {
    let mut world = World::staged(config(1), 4, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(5)?;
    let id = world.scenario.jobs[0].id();
    let holds_result = |host: &Host| host.process.as_ref().is_some_and(|it| it.node.holds_result(id, 0));
    let keeper = world.cluster.hosts.iter().position(holds_result).unwrap();
    world.scenario.jobs[0].source.change();
    Ok((world, keeper))
}

/// Whether one of some fetches gets the final refusal.
fn is_called_lost(world: &mut World) -> Result<bool, Violation> {
    let (id, truth) = (world.scenario.jobs[0].id(), &world.scenario.jobs[0].truth);
    let request = Request::Outputs(id, truth.decision(truth.last_round()).unwrap().best_round, vec![TileId(0)]);
    for _ in 0..8 {
        let fetch = Client { job: 0, request: request.clone(), role: Role::Visitor };
        world.cluster.alarm(0, Alarm::Ask(Box::new(fetch)));
        world.run_for(10)?;
    }
    Ok(world.has_reached("a client is told that outputs are lost"))
}

#[test]
fn a_result_is_not_called_lost_while_a_node_that_may_have_it_is_away() -> Result<(), Violation> {
    let (mut world, keeper) = world_with_an_unrepeatable_result()?;
    world.kill(keeper, FOR_GOOD)?;
    assert!(!is_called_lost(&mut world)?);
    world.kill(world.leader(), 10 * SECOND)?;
    assert!(!is_called_lost(&mut world)?, "under another leader");
    (0..4).filter(|&host| host != keeper).try_for_each(|host| world.kill(host, SECOND).map(drop))?;
    assert!(!is_called_lost(&mut world)?, "after a restart of all");
    world.run_for(world.scenario.config.absence_kept.as_secs())?;
    assert!(is_called_lost(&mut world)?);
    Ok(())
}

#[test]
fn a_result_is_called_lost_though_a_node_that_never_had_it_is_away() -> Result<(), Violation> {
    let (mut world, keeper) = world_with_an_unrepeatable_result()?;
    assert!(world.damage(Fault::Wipe, keeper, SECOND)?);
    world.run_for(20)?;
    let other = (0..4).find(|host| ![keeper, world.leader()].contains(host)).unwrap();
    world.kill(other, FOR_GOOD)?;
    assert!(is_called_lost(&mut world)?);
    Ok(())
}
