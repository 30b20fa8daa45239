//! A sample of annotated pixels or variables with their features, held in memory while a job is planned.

use std::ops::Range;

use seamline_model::Isa;

use super::Linear;
use crate::matrix::{Strided, multiply, padded};

/// The most pixels in a run.
pub const RUN_MAX: usize = 16;
/// So many runs are enough to score a classifier, or to find the moments of hidden units.
const RUNS_MAX: usize = 4000;
/// The parts into which cross-validation cuts a sample. Each has whole stretches of it, and so areas of its
/// own: held-out pixels that lay among the others would test nothing new.
pub const FOLDS: usize = 3;

/// The examples come in *runs*: some pixels in a row, or some connected variables, that have one annotation. Neighbours
/// change their labels together, so it is the sum over a run that a smoothed labeling responds to.
#[derive(Clone)]
pub struct Examples {
    /// The number of features.
    pub width: usize,
    /// `[example][feature]`.
    pub values: Vec<f32>,
    /// What a mistake on each example costs.
    pub costs: Vec<f32>,
    pub runs: Vec<Run>,
}

#[derive(Clone)]
pub struct Run {
    /// A class, or after those a group.
    pub annotation: usize,
    pub examples: Range<usize>,
}

impl Examples {
    pub fn new(width: usize) -> Examples {
        Examples { width, values: Vec::new(), costs: Vec::new(), runs: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.costs.len()
    }

    /// Adds a run, given the cost and the features of each of its members.
    pub fn push(&mut self, annotation: usize, members: impl Iterator<Item = (f32, impl Iterator<Item = f32>)>) {
        let first = self.len();
        for (cost, features) in members {
            self.costs.push(cost);
            self.values.extend(features.take(self.width));
        }
        self.runs.push(Run { annotation, examples: first..self.len() });
    }

    pub fn append(&mut self, other: Examples) {
        let first = self.len();
        let moved = |run: Run| Run { examples: first + run.examples.start..first + run.examples.end, ..run };
        self.runs.extend(other.runs.into_iter().map(moved));
        self.values.extend(other.values);
        self.costs.extend(other.costs);
    }

    pub fn features(&self, example: usize) -> &[f32] {
        &self.values[example * self.width..][..self.width]
    }

    /// The sum of the features in a run.
    pub fn sum(&self, run: &Run) -> Vec<f32> {
        let mut sum = vec![0.0; self.width];
        for example in run.examples.clone() {
            sum.iter_mut().zip(self.features(example)).for_each(|(sum, feature)| *sum += feature);
        }
        sum
    }

    /// The runs outside a fold, and those in it, if each fold has so many stretches of the sample.
    pub fn split(&self, fold: usize, stretches: usize) -> (Vec<Run>, Vec<Run>) {
        self.runs.iter().cloned().partition(|run| run.examples.start * FOLDS * stretches / self.len() % FOLDS != fold)
    }

    /// The runs whose annotations are in a range.
    pub fn annotated(runs: &[Run], annotations: Range<usize>) -> Vec<Run> {
        runs.iter().filter(|run| annotations.contains(&run.annotation)).cloned().collect()
    }

    /// At most `RUNS_MAX` of these runs, evenly chosen, with these hidden units as further features.
    pub fn extended(&self, runs: &[Run], hidden: &[Linear], isa: Isa) -> Examples {
        let mut extended = Examples::new(self.width + hidden.len());
        for run in runs.iter().step_by(runs.len().div_ceil(RUNS_MAX).max(1)) {
            let features = &self.values[run.examples.start * self.width..run.examples.end * self.width];
            let units = evaluate(hidden, features, run.examples.len(), isa);
            let member = |(place, example): (usize, usize)| {
                let units = units[place * hidden.len()..].iter().map(|unit| unit.max(0.0));
                (self.costs[example], self.features(example).iter().copied().chain(units))
            };
            extended.push(run.annotation, run.examples.clone().enumerate().map(member));
        }
        extended
    }
}

/// The value of each function on each of so many rows of features, as `[row][function]`.
pub fn evaluate(functions: &[Linear], features: &[f32], rows: usize, isa: Isa) -> Vec<f32> {
    const BATCH: usize = 240;
    let width = features.len() / rows.max(1);
    let lanes = padded(functions.len().max(1));
    let mut matrix = vec![0.0; width * lanes];
    for (lane, function) in functions.iter().enumerate() {
        matrix.chunks_exact_mut(lanes).zip(&function.weights).for_each(|(row, &weight)| row[lane] = weight);
    }
    let (mut values, mut product) = (Vec::with_capacity(rows * functions.len()), vec![0.0; BATCH.min(rows) * lanes]);
    for first in (0..rows).step_by(BATCH) {
        let product = &mut product[..BATCH.min(rows - first) * lanes];
        multiply(isa, Strided { values: &features[first * width..], steps: (width, 1) }, &matrix, lanes, product);
        for row in product.chunks_exact(lanes) {
            values.extend(row.iter().zip(functions).map(|(sum, function)| sum + function.bias));
        }
    }
    values
}
