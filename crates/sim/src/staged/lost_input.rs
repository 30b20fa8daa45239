//! Jobs whose program opens, although part of its input cannot be read.

use seamline_protocol::JobState;

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::referee::Violation;
use crate::store::Health;
use crate::toy::Toy;
use crate::world::World;

/// The other tiles could still get further each time that the job was tried, which once passed for a resumption.
#[test]
fn a_job_with_a_lost_chunk_pauses_once_and_resumes_when_it_is_back() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(300, 6), 100 * MILLI)]);
    let source = world.scenario.jobs[0].source.clone();
    world.run_until(|world| world.known[0].round == 1)?;
    source.lose_tiles([20, 150, 280]);
    world.run_until(|world| world.known[0].pauses.iter().any(|why| why.contains("is missing")))?;
    world.run_for(120)?;
    assert_eq!(world.known[0].resumptions, 0);

    source.lose_tiles([]);
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    world.conclude()
}

/// J3. A node that has restarted has forgotten its errors, and a new leader has never heard of them.
#[test]
fn a_job_with_a_lost_chunk_stays_paused_through_restarts() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(300, 6), 100 * MILLI)]);
    let source = world.scenario.jobs[0].source.clone();
    world.run_until(|world| world.known[0].round == 1)?;
    source.lose_tiles([150]);
    world.run_until(|world| world.known[0].pauses.iter().any(|why| why.contains("is missing")))?;
    for hosts in [0..4, 0..1, 1..2, 2..3, 3..4, 0..4] {
        for host in hosts {
            assert!(world.cut_power(host, SECOND)?);
        }
        world.run_for(40)?;
    }
    assert_eq!(world.known[0].resumptions, 0);

    source.lose_tiles([]);
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    world.conclude()
}

/// One node misses what the others have computed ahead of the saved rounds, and a paused job never brings it that.
#[test]
fn a_node_whose_copies_are_ahead_of_a_paused_job_can_leave() -> Result<(), Violation> {
    (0..4).try_for_each(leave_after_the_loss_of)
}

fn leave_after_the_loss_of(first: usize) -> Result<(), Violation> {
    let mut world = World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(12, 200), 100 * MILLI)]);
    let source = world.scenario.jobs[0].source.clone();
    world.run_until(|world| world.known[0].round >= 3)?;
    world.cluster.store.health = Health::Down;
    world.kill(first, 5 * SECOND)?;
    world.run_for(2)?;
    source.lose_tiles(0..12);
    for host in (0..4).filter(|&host| host != first) {
        world.kill(host, 3 * SECOND)?;
    }
    world.cluster.store.health = Health::Sound;
    world.run_for(40)?;
    for host in (0..4).filter(|&host| host != first) {
        world.add_host();
        world.cluster.ask_to_leave(host);
        world.run_until(|world| world.cluster.hosts[host].retired)?;
    }

    source.lose_tiles([]);
    world.run_until(|world| !world.has_clients())?;
    assert!(matches!(world.known[0].ending, Some(JobState::Done(_))));
    world.conclude()
}
