//! Training against brute force, and its gradient against differences, on a graph with every kind of region.

use seamline_model::Lockstep;
use seamline_model::graph::{FORBIDDEN, MemoryGraph, Piece, Table, UNLABELED};
use seamline_model::math::exp;

use super::weighted::NAT;
use super::*;
use crate::Objective;
use crate::training::Sums;
use crate::training::testing::last_sums;

const SIZES: [u32; 7] = [3, 3, 2, 3, 3, 3, 3];

fn whole(annotations: [u32; 7]) -> Piece {
    let number = |i: usize| (i * i * 7919 % 101) as i64 - 50;
    let mut graph = Piece::default();
    for (variable, size) in SIZES.into_iter().enumerate() {
        graph.add_variable(&(0..size as usize).map(|label| number(5 * variable + label)).collect::<Vec<_>>());
    }
    let shared = graph.add_table((0..9).map(|i| if i == 2 { FORBIDDEN } else { number(i + 40) }).collect());
    for (scope, cost) in [([0, 1], 30), ([1, 2], 50), ([2, 3], 10), ([6, 0], 40)] {
        graph.add_region(&scope, Table::Potts { cost });
    }
    let child = graph.add_region(&[3, 4], shared);
    graph.add_region(&[5, 6], shared);
    let table = graph.add_table((0..27).map(number).collect());
    let parent = graph.add_region(&[3, 4, 5], table);
    graph.regions[parent as usize].children.push(child);
    graph.add_region(&[0, 2, 4, 6], Table::Robust { cost: 20, cap: 30 });
    graph.add_region(&[0, 1, 2, 3, 4, 5, 6], Table::Robust { cost: 16, cap: 50 });
    graph.features.variables = (0..14).map(|i| number(i + 3) as f32 / 9.0).collect();
    graph.features.regions = (0..graph.regions.len()).map(|i| number(i + 7) as f32).collect();
    graph.features.annotations = annotations.to_vec();
    graph
}

fn learning(whole: &Piece, tile: usize, objective: Objective) -> GraphLearning {
    let graph = Arc::new(MemoryGraph::in_ranges(whole, 5, tile));
    let config =
        LearnConfig { labels: 3, objective: Some(objective), max_rounds: 12, tolerance: 0.0, ..LearnConfig::default() };
    let plan = GraphPlan::survey(&*graph, &config, None, Isa::best()).unwrap();
    GraphLearning::new(graph, &plan, &config, Isa::best()).unwrap()
}

/// The sums of a round at these weights, with the messages that `rounds` rounds at the first weights left.
fn sums_after(job: &GraphLearning, rounds: u32, weights: &[f32]) -> Sums {
    last_sums(job, rounds + 1, |turn| {
        let (directive, sweeps) = if turn.round == rounds { (weights.to_vec(), 0) } else { (Vec::new(), 1) };
        Some(tile::advance(job, Turn { directive, ..turn }, sweeps).unwrap())
    })
}

#[test]
fn the_gradient_is_that_of_the_loss_long_before_the_beliefs_agree() {
    let (all, some) = ([0, 0, 1, 1, 2, 2, 0], [UNLABELED, 0, 1, 1, 2, UNLABELED, 0]);
    let (errors, likelihood) = (Objective::Errors, Objective::Likelihood);
    for (tile, annotations, objective) in
        [(7, all, likelihood), (2, all, errors), (3, some, errors), (3, some, likelihood)]
    {
        let job = learning(&whole(annotations), tile, objective);
        let weights = job.trainer.weights(&[]);
        let gradient = sums_after(&job, 2, &weights).gradient;
        for (i, slope) in gradient.iter().enumerate() {
            let loss = |step: f32| {
                let moved: Vec<f32> =
                    weights.iter().enumerate().map(|(j, weight)| weight + if i == j { step } else { 0.0 }).collect();
                sums_after(&job, 2, &moved).loss.get()
            };
            let difference = (loss(0.01) - loss(-0.01)) / 0.02;
            assert!(
                (difference - slope.get()).abs() < 5e-3,
                "weight {i} in tiles of {tile}: {difference} and {}",
                slope.get()
            );
        }
    }
}

/// Enumeration gives the true expected number of mistakes, which the relaxation's loss only estimates.
#[test]
fn training_lowers_the_true_expected_errors() {
    let annotations = [0, UNLABELED, 1, 1, 2, 2, 0];
    let whole = whole(annotations);
    let job = learning(&whole, 2, Objective::Errors);
    let expected_errors = |weights: &[f32]| {
        let weighted = job.form.with_vector(weights).apply(&whole, 5, job.isa);
        let (mut errors, mut total) = (0.0, 0.0);
        for mut code in 0..SIZES.iter().product::<u32>() {
            let labels = SIZES.map(|size| (code % size, code /= size).0);
            let odds = weighted.score(&labels).map_or(0.0, |score| exp(score as f64 / NAT));
            let wrong = labels.iter().zip(annotations).filter(|&(&label, given)| given != UNLABELED && label != given);
            errors += odds * wrong.count() as f64;
            total += odds;
        }
        errors / total
    };
    let learned = crate::training::decode_weights(&Lockstep::run(&job).unwrap().records()[0].output);
    let (before, after) = (expected_errors(&job.trainer.start()), expected_errors(&learned));
    assert!(after < 0.95 * before, "from {before} to {after}");
}

#[test]
fn annotations_that_the_graph_forbids_are_bad_input() {
    let job = learning(&whole([0, 0, 1, 0, 2, 2, 0]), 2, Objective::Likelihood);
    assert!(matches!(Lockstep::run(&job), Err(InputError::Invalid(why)) if why.contains("forbidden")));
}
