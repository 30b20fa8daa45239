//! One round of one tile: scores from the weights, a sweep of inference, and the tile's part of the loss and gradient.

use bytes::Bytes;
use seamline_model::graph::{FORBIDDEN, Piece, Region, Score, Table, UNLABELED};
use seamline_model::{InputError, Record, Step, Turn};
use seamline_regions::{RegionBelief, Relaxed, Visit, relax};

use super::weighted::{FRACTION_BITS, NAT};
use super::{GraphLearning, GraphWeights, example};
use crate::classes::Errors;
use crate::matrix::Strided;
use crate::training::{Sums, Trainer};

/// The counting number of a region that has none. At 1, a variable's entropy is counted once more for each of its
/// regions, and the strengths grow to their limit to make up for that. See journal/learning-on-region-graphs.md.
const REGION_COUNT: f32 = 0.1;

pub fn advance(job: &GraphLearning, turn: Turn<'_>, sweeps: u32) -> Result<Step, InputError> {
    let (header, vector) = (job.graph.header(), job.trainer.weights(turn.directive));
    let weights = job.form.with_vector(&vector);
    let given = example::annotated(&*job.graph.read(turn.tile)?, header.region_features as usize);
    let mut piece = weights.apply(&given, header.fraction_bits, job.isa);
    let forbidden = || {
        let (name, tile) = (job.graph.name(), turn.tile.0);
        InputError::Invalid(format!(
            "the annotations of {name} are forbidden by a score or table in tile {tile}; mend either"
        ))
    };
    let labels: Vec<u32> =
        given.features.annotations.iter().map(|&label| if label == UNLABELED { 0 } else { label }).collect();
    let score = piece.score(&labels).ok_or_else(forbidden)?;
    add_margins(&mut piece, &job.margins);
    piece.regions.iter_mut().for_each(|region| region.count = region.count.or(Some(REGION_COUNT)));

    let relaxed = relax(Visit {
        piece: &piece,
        neighbours: &job.graph.neighbours(turn.tile),
        fraction_bits: FRACTION_BITS,
        temperature: 1.0,
        sweeps,
        state: turn.state,
        borders: &turn.record.borders,
        inbox: turn.inbox,
    });
    let mut sums = class_sums(job, &weights, &given, &relaxed);
    sums.loss.add(relaxed.dual.ok_or_else(forbidden)? - score as f64 / NAT);
    sums.disagreement.add(relaxed.disagreement.iter().copied().map(f64::from).sum());
    sums.border_bytes = relaxed.borders.iter().map(|border| border.len() as u64).sum();
    add_terms(job, &weights, &given, &labels, &relaxed, &mut sums);
    let record = Record { borders: relaxed.borders, note: Bytes::new(), output: Trainer::output(turn.tile, &vector) };
    Ok(Step { record, state: relaxed.state, sums: sums.encode() })
}

/// Adds the annotated label's margin to the score of every other.
fn add_margins(piece: &mut Piece, margins: &[f32]) {
    let mut rest = &mut piece.scores[..];
    for (variable, &label) in piece.variables[..piece.own].iter().zip(&piece.features.annotations) {
        let scores = rest.split_off_mut(..variable.labels as usize).expect("a score for each label");
        let margin = margins.get(label as usize).map_or(0, |&margin| (f64::from(margin) * NAT) as Score);
        let others = (0..).zip(scores).filter(|(other, score)| *other != label && **score != FORBIDDEN);
        others.for_each(|(_, score)| *score += margin);
    }
}

/// Sums that hold the classes' part of the gradient.
fn class_sums(job: &GraphLearning, weights: &GraphWeights, given: &Piece, relaxed: &Relaxed) -> Sums {
    let (layout, mut rest) = (weights.layout(), &relaxed.variables[..]);
    let variables = given.own_variables().iter().zip(&given.features.annotations).map(|(variable, &label)| {
        let beliefs = rest.split_off(..variable.labels as usize).expect("a belief for each label");
        (beliefs, (label != UNLABELED).then_some(label as usize))
    });
    let mut errors = Errors::new(layout, given.own, job.isa);
    errors.add(Strided { values: &weights.inputs(given), steps: (1, layout.features) }, variables);
    errors.into_sums()
}

/// The terms' part: what the annotations lose to each table, less what the beliefs expect to.
///
/// A loss that falls exponentially with its strength curves as much as it is large. A region's terms all move that one
/// strength, so each is charged for the sum of their factors.
fn add_terms(
    job: &GraphLearning,
    weights: &GraphWeights,
    given: &Piece,
    labels: &[u32],
    relaxed: &Relaxed,
    sums: &mut Sums,
) {
    let (layout, unit) = (weights.layout(), (1u64 << job.graph.header().fraction_bits) as f64);
    let mut totals = vec![[0.0; 2]; layout.kinds];
    let owned = given.regions.iter().enumerate().filter(|(_, region)| region.owner == given.tile);
    for ((place, region), belief) in owned.zip(&relaxed.regions) {
        let best = given.top(region.table);
        let (paid, expected) =
            ((best - given.entry(region, labels)) as f64 / unit, expected_loss(given, region, best, belief) / unit);
        let factors = weights.factors(given, place);
        let nats = factors.clone().map(|(term, factor)| factor / f64::from(weights.terms[term].unit)).sum::<f64>();
        for (term, factor) in factors {
            totals[term][0] += factor * (paid - expected);
            totals[term][1] += factor * (paid + expected) * nats;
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
