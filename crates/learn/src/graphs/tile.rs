//! One round of one tile: scores from the weights, a sweep of each inference, and the tile's part of the loss and gradient.

use seamline_model::algorithm::{Step, Turn};
use seamline_model::graph::{FORBIDDEN, Piece, Region, Score, Table, UNLABELED};
use seamline_model::{InputError, Record, codec};
use seamline_region_graphs::{Border, RegionBelief, Relaxed, Visit, relax};

use super::weighted::{FRACTION_BITS, NAT};
use super::{GraphLearning, GraphWeights};
use crate::classes::Errors;
use crate::evidence::{Evidence, Position};
use crate::matrix::Strided;
use crate::training::{Sums, Trainer};

/// The counting number of a region that has none. At 1, a variable's entropy is counted once more for each of its
/// regions, and the strengths grow to their limit to make up for that. See journal/learning-on-region-graphs.md.
const REGION_COUNT: f32 = 0.1;

pub fn advance(
    job: &GraphLearning,
    turn: Turn<'_, GraphLearning>,
    sweeps: u32,
) -> Result<Step<GraphLearning>, InputError> {
    let header = job.graph.header();
    let vector = job.trainer.weights(&turn.directive);
    let weights = job.form.with_vector(&vector);
    let given = job.graph.read(turn.tile)?;
    let forbidden = || {
        let name = job.graph.name();
        let tile = turn.tile.0;
        InputError::Invalid(format!(
            "the annotations of {name} are forbidden by a score or table in tile {tile}; mend either"
        ))
    };
    if turn.round == 0 && forbids_its_annotations(&given) {
        return Err(forbidden());
    }
    let mut piece = weights.apply(&given, header.fraction_bits, job.isa);
    piece.regions.iter_mut().for_each(|region| region.count = region.count.or(Some(REGION_COUNT)));

    let neighbours = job.graph.neighbours(turn.tile);
    let messages = turn.state();
    let infer = |piece: &Piece, which: usize| {
        let halves = |all: &[[Border; 2]]| all.iter().map(|both| both[which].clone()).collect::<Vec<_>>();
        relax(Visit {
            piece,
            neighbours: &neighbours,
            fraction_bits: FRACTION_BITS,
            temperature: 1.0,
            sweeps,
            messages: &messages[which],
            borders: &halves(&turn.record.borders),
            inbox: &halves(&turn.inbox),
        })
    };
    let free = infer(&piece, 0);
    add_evidence(&mut piece, &job.evidence);
    let informed = infer(&piece, 1);

    let mut sums = class_sums(job, &weights, &given, &free, &informed);
    sums.loss.add(job.evidence.factor() * (free.dual.ok_or_else(forbidden)? - informed.dual.ok_or_else(forbidden)?));
    sums.disagreement.add(free.disagreement.iter().chain(&informed.disagreement).map(|&it| f64::from(it) / 2.0).sum());
    sums.variables = given.own as u64;
    add_terms(job, &weights, &given, &free, &informed, &mut sums);
    let borders: Vec<[Border; 2]> = free.borders.into_iter().zip(informed.borders).map(Into::into).collect();
    sums.border_bytes = borders.iter().map(codec::size).sum();
    let record = Record { borders, note: (), output: Trainer::output(turn.tile, &vector) };
    Ok(Step::<GraphLearning> { record, state: [free.messages, informed.messages], transient_sums: sums })
}

/// Whether an annotated variable's score, or the table of a region that is annotated throughout, rules them out.
fn forbids_its_annotations(given: &Piece) -> bool {
    let labels = &given.features.annotations;
    let is_annotated = |&variable: &u32| labels.get(variable as usize).is_some_and(|&label| label != UNLABELED);
    let mut annotated = given.regions.iter().filter(|region| region.scope.iter().all(is_annotated));
    given.own_scores().zip(labels).any(|(scores, &label)| scores.get(label as usize) == Some(&FORBIDDEN))
        || annotated.any(|region| given.entry(region, labels) == FORBIDDEN)
}

fn add_evidence(piece: &mut Piece, evidence: &Evidence) {
    let mut rest = &mut piece.scores[..];
    for (variable, &label) in piece.variables[..piece.own].iter().zip(&piece.features.annotations) {
        let scores = rest.split_off_mut(..variable.labels as usize).expect("a score for each label");
        if label == UNLABELED {
            continue;
        }
        let units = (f64::from(evidence.nats(label as usize, Position::Anywhere)) * NAT) as Score;
        for (score, &is_allowed) in scores.iter_mut().zip(evidence.allowed_classes.allowed(label as usize)) {
            if !is_allowed && *score != FORBIDDEN {
                *score -= units;
            }
        }
    }
}

/// Sums that hold the classes' part of the gradient.
fn class_sums(job: &GraphLearning, weights: &GraphWeights, given: &Piece, free: &Relaxed, informed: &Relaxed) -> Sums {
    let layout = weights.layout();
    let mut first = 0;
    let beliefs = given.own_variables().iter().map(|variable| {
        let labels = first..first + variable.labels as usize;
        first = labels.end;
        (&free.variables[labels.clone()], &informed.variables[labels])
    });
    let mut errors = Errors::new(layout, given.own, job.isa);
    errors.add(Strided { values: &weights.inputs(given), steps: (1, layout.features) }, beliefs);
    errors.into_sums(job.evidence.factor())
}

/// The terms' part: what the informed beliefs expect to lose to each table, less what the free ones do.
///
/// A loss that falls exponentially with its strength curves as much as it is large. A region's terms all move that one
/// strength, so each is charged for the sum of their factors.
fn add_terms(
    job: &GraphLearning,
    weights: &GraphWeights,
    given: &Piece,
    free: &Relaxed,
    informed: &Relaxed,
    sums: &mut Sums,
) {
    let layout = weights.layout();
    let unit = (1u64 << job.graph.header().fraction_bits) as f64;
    let mut totals = vec![[0.0; 2]; layout.terms];
    let owned = given.regions.iter().enumerate().filter(|(_, region)| region.owner == given.tile);
    for ((place, region), (free, informed)) in owned.zip(free.regions.iter().zip(&informed.regions)) {
        let loss = |belief| expected_loss(given, region, given.top(region.table), belief) / unit;
        let slope = job.evidence.factor() * (loss(informed) - loss(free));
        let factors = weights.factors(given, place);
        let nats = factors.clone().map(|(term, factor)| factor / f64::from(weights.terms[term].unit)).sum::<f64>();
        for (term, factor) in factors {
            totals[term][0] += factor * slope;
            totals[term][1] += factor * slope.abs() * nats;
        }
    }
    for (term, [slope, curvature]) in totals.into_iter().enumerate() {
        sums.gradient[layout.classes().end + term].add(slope);
        sums.curvature[layout.labels + term].add(curvature);
    }
}

/// How far below its `best` entry a region's table, as given, is expected to lie.
fn expected_loss(given: &Piece, region: &Region, best: Score, belief: &RegionBelief) -> f64 {
    match (region.table, belief) {
        (Table::Potts { cost }, RegionBelief::Charges { cost: charges, .. }) => cost as f64 * charges,
        (Table::Robust { cost, cap }, RegionBelief::Charges { cost: charges, cap: caps }) => {
            cost as f64 * charges + cap as f64 * caps
        }
        (Table::Dense(table), RegionBelief::Entries(beliefs)) => {
            let allowed = given.tables[table as usize].iter().zip(beliefs).filter(|(entry, _)| **entry != FORBIDDEN);
            allowed.map(|(&entry, &belief)| (best - entry) as f64 * f64::from(belief)).sum()
        }
        _ => unreachable!("a belief has the kind of its table"),
    }
}
