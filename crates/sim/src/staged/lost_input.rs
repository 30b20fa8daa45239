//! Jobs whose program opens, although part of its input cannot be read.

use seamline_protocol::JobState;

use super::{config, job};
use crate::agenda::MILLI;
use crate::referee::Violation;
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
