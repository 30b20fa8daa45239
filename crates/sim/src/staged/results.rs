//! What can happen to the result of a job that has ended.

use std::sync::Arc;

use seamline_model::{DenseGrid, Shape};
use seamline_protocol::JobId;
use seamline_solve::{LabelConfig, Labeling};

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::dice::Dice;
use crate::faults::Fault;
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// The real solver on noise that keeps it busy until its last round, the fiftieth.
fn fifty_rounds_of_labeling() -> Labeling {
    let (height, width, labels) = (20, 25, 8);
    let mut dice = Dice::new(7);
    let mut numbers = |count: u64| (0..count).map(|_| dice.among(0..=100) as u32).collect::<Vec<_>>();
    let grid = DenseGrid {
        shape: Shape { height, width, labels: labels as usize },
        scores: numbers(height * width * labels).into_iter().map(|score| score as i16).collect(),
        right: numbers(height * (width - 1)),
        down: numbers((height - 1) * width),
        penalty: None,
    };
    let config = LabelConfig { tolerance: 0.0, max_rounds: 50, patience: Some(1000), tile: 5, ..Default::default() };
    Labeling::new(Arc::new(grid), config).expect("the model keeps the contract")
}

/// A node comes back on a disk from before a job's end. It hears at once that it runs some of the job's shards, and
/// only later that the job has ended, since it has much else to catch up on and the leader's uplink is busy.
///
/// It used to start those shards from their results, which hold no records, and to log a round after the last. That
/// entry did not follow the results, so the leader took the input for changed and never served the job again.
#[test]
fn a_node_that_has_missed_the_end_of_a_job_does_it_no_harm() -> Result<(), Violation> {
    // Ledgers are sent in the order of their ids, so this one comes last.
    let key = (0..1000).map(|number| format!("labeling {number}")).max_by_key(|key| JobId::of(key)).unwrap();
    let mut jobs = vec![job(&key, fifty_rounds_of_labeling(), 100 * MILLI)];
    assert_eq!(jobs[0].truth.last_round(), 50);
    for number in 0..40 {
        let mut other = job(&format!("other {number}"), Toy::in_a_row(1, 8), MILLI);
        other.start = 100 * SECOND;
        jobs.push(other);
    }
    let mut world = World::staged(config(3), 5, jobs);

    world.run_until(|world| world.known[0].round >= 40)?;
    assert!(world.known[0].ending.is_none());
    let old_node = if world.leader() == 0 { 4 } else { 0 };
    world.damage(Fault::OldDisk, old_node, 0)?;
    world.run_until(|world| !world.has_clients())?;
    world.run_for(60)?;

    world.damage(Fault::OldDisk, old_node, 100 * MILLI)?;
    let (leader, now) = (world.leader(), world.cluster.now());
    world.cluster.network.jam(leader, now + 2 * SECOND);
    world.run_for(10)?;
    world.conclude()
}
