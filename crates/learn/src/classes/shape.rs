//! The rough shape of the loss, from a sample: where to start, and how it curves.
//!
//! Neighbours change their labels together, so what the loss responds to is not one pixel's features but their sum over
//! a *run* of pixels of one class. Let `m` be a class's mean features, `S` the covariance of such sums about their
//! classes' means, for one pixel, and `n` the usual length of a run. If the class is wrong or in doubt on `h` pixels,
//! the Hessian for its weights and its bias is about
//!
//! ```text
//! h [S + n m m'   n m]  +  ridge
//!   [n m'         n  ]
//! ```
//!
//! One eigendecomposition of `S` inverts that for every class and every `h`. The same `S` gives the start: linear
//! discriminant analysis, which with it does not count correlated pixels as independent witnesses.
//!
//! One wrong polygon would drag a rare class's mean halfway to another's. So the means and `S` are found a few times
//! over, each time without the runs that the discriminants flatly contradict.

use seamline_model::{Isa, math};
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::matrix::{Strided, add_scaled, dot, eigen, multiply, padded};
use crate::training::{Diagonal, Metric, Unknown};

/// Runs are added to the covariance this many at a time.
const BATCH: usize = 256;
/// The most pixels in a run.
pub const RUN_MAX: usize = 16;
/// How often the contradicted runs are picked anew.
const REFITS: usize = 3;
/// A run counts half if another class leads its own by this many nats.
const LEAD: f32 = 8.0;
/// The most by which one step may change a run's score.
const STEP_NATS: f64 = 2.0;
/// Added to `S` for the discriminants, so that a feature that hardly varies gets no huge weight.
const SHRINKAGE: f64 = 0.1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossShape {
    /// `[label][feature]`: `m`.
    means: Vec<Vec<f32>>,
    /// The eigenvalues and eigenvectors of `S`.
    axes: Vec<(f32, Vec<f32>)>,
    /// `n`: the length of the run that the average pixel is in.
    run: f32,
}

/// The summed features of some pixels in a row, or of some connected variables.
pub struct Run {
    pub label: usize,
    pub length: f32,
    pub sum: Vec<f32>,
}

impl Run {
    pub fn empty(label: usize, features: usize) -> Run {
        Run { label, length: 0.0, sum: vec![0.0; features] }
    }

    /// Adds one pixel's or one variable's features.
    pub fn add(&mut self, features: impl Iterator<Item = f32>) {
        self.length += 1.0;
        self.sum.iter_mut().zip(features).for_each(|(sum, feature)| *sum += feature);
    }
}

impl LossShape {
    /// From a sample of runs, each with so many features.
    pub fn of_runs(runs: &[Run], labels: usize, features: usize, isa: Isa) -> LossShape {
        let fit = |credits: &[f32]| {
            let means = means(runs, credits, labels, features);
            let lengths = || runs.iter().zip(credits).map(|(run, &credit)| (f64::from(run.length), f64::from(credit)));
            let pixels = lengths().map(|(length, credit)| credit * length).sum::<f64>().max(1.0);
            let run = lengths().map(|(length, credit)| credit * length * length).sum::<f64>() / pixels;
            let axes = eigen(scatter(runs, credits, &means, isa)).into_iter();
            let axes = axes.map(|(value, vector)| ((value / pixels).max(0.0) as f32, narrow(&vector))).collect();
            LossShape { means, axes, run: run.max(1.0) as f32 }
        };
        (0..REFITS).fold(fit(&vec![1.0; runs.len()]), |shape, _| fit(&shape.credits(runs, isa)))
    }

    /// Whether it is the shape of a model of this size.
    pub fn fits(&self, labels: usize, features: usize) -> bool {
        let mut vectors = self.means.iter().chain(self.axes.iter().map(|(_, vector)| vector));
        (self.means.len(), self.axes.len()) == (labels, features) && vectors.all(|vector| vector.len() == features)
    }

    /// The number of classes.
    pub fn labels(&self) -> usize {
        self.means.len()
    }

    /// The usual length of a run.
    pub fn run(&self) -> f64 {
        self.run.into()
    }

    /// A class's first weights, and then its bias.
    pub fn discriminant(&self, label: usize) -> Vec<f32> {
        let mean = wide(&self.means[label]);
        let mut weights = self.divide(&mean, 1.0, SHRINKAGE);
        weights.push(-dot(&weights, &mean) / 2.0);
        narrow(&weights)
    }

    /// The chance that each run's annotation is right, as far as the discriminants can tell.
    pub fn credits(&self, runs: &[Run], isa: Isa) -> Vec<f32> {
        let (labels, features, lanes) = (self.means.len(), self.axes.len() + 1, padded(self.means.len()));
        let vector: Vec<f32> = (0..labels).flat_map(|label| self.discriminant(label)).collect();
        let matrix = Layout { labels, features, kinds: 0, has_penalty: false }.matrix(&vector);
        let mut credits = Vec::with_capacity(runs.len());
        for batch in runs.chunks(BATCH) {
            let values: Vec<f32> = batch.iter().flat_map(|run| run.sum.iter().chain([&run.length])).copied().collect();
            let mut scores = vec![0.0; batch.len() * lanes];
            multiply(isa, Strided { values: &values, steps: (features, 1) }, &matrix, lanes, &mut scores);
            credits.extend(batch.iter().zip(scores.chunks_exact(lanes)).map(|(run, scores)| {
                // The sample says nothing against a class that it missed.
                if self.means[run.label].iter().all(|&mean| mean == 0.0) {
                    return 1.0;
                }
                let lead = scores[..labels].iter().copied().fold(f32::MIN, f32::max) - scores[run.label];
                1.0 / (1.0 + math::exp_f32((lead - LEAD).min(LEAD)))
            }));
        }
        credits
    }

    /// Divides a vector by `scale * S + ridge`.
    fn divide(&self, vector: &[f64], scale: f64, ridge: f64) -> Vec<f64> {
        let mut quotient = vec![0.0; vector.len()];
        for (value, axis) in &self.axes {
            let axis = wide(axis);
            add_scaled(&mut quotient, dot(&axis, vector) / (scale * f64::from(*value) + ridge), &axis);
        }
        quotient
    }
}

/// The curvatures are `h` for each class, and then a second derivative for each weight of the edges.
impl Metric for LossShape {
    fn solve(&self, curvature: &[f64], unknowns: &[Unknown], vector: &mut [f64]) {
        let (features, labels) = (self.axes.len(), self.means.len());
        let (classes, edges) = vector.split_at_mut(labels * (features + 1));
        Diagonal.solve(&curvature[labels..], &unknowns[classes.len()..], edges);
        for (label, class) in classes.chunks_exact_mut(features + 1).enumerate() {
            let (weights, bias) = class.split_at_mut(features);
            let (mean, ridge) = (wide(&self.means[label]), f64::from(unknowns[label * (features + 1)].ridge));
            let (doubt, stiffness) = (curvature[label], curvature[label] * self.run());
            // Eliminating the bias leaves `h S + ridge + share * ridge * m m'`: Sherman and Morrison's case.
            let share = stiffness / (stiffness + ridge);
            add_scaled(weights, -share * bias[0], &mean);
            weights.copy_from_slice(&self.divide(weights, doubt, ridge));
            let along = self.divide(&mean, doubt, ridge);
            add_scaled(
                weights,
                -share * ridge * dot(&mean, weights) / (1.0 + share * ridge * dot(&mean, &along)),
                &along,
            );
            bias[0] = bias[0] / (stiffness + ridge) - share * dot(weights, &mean);
        }
    }

    fn restrain(&self, step: &mut [f64]) {
        let (classes, edges) = step.split_at_mut(self.means.len() * (self.axes.len() + 1));
        Diagonal.restrain(edges);
        for (class, mean) in classes.chunks_exact_mut(self.axes.len() + 1).zip(&self.means) {
            // The change in the score of one of the class's runs: at their mean, and as they scatter about it.
            let shift = self.run() * (dot(class, &wide(mean)) + class[mean.len()]);
            let along = |(value, axis): &(f32, Vec<f32>)| {
                let part = dot(class, &wide(axis));
                f64::from(*value) * part * part
            };
            let change = (shift * shift + self.run() * self.axes.iter().map(along).sum::<f64>()).sqrt();
            let factor = (STEP_NATS / change).min(1.0);
            class.iter_mut().for_each(|entry| *entry *= factor);
        }
    }
}

fn wide(vector: &[f32]) -> Vec<f64> {
    vector.iter().map(|&entry| entry.into()).collect()
}

fn narrow(vector: &[f64]) -> Vec<f32> {
    vector.iter().map(|&entry| entry as f32).collect()
}

fn means(runs: &[Run], credits: &[f32], labels: usize, features: usize) -> Vec<Vec<f32>> {
    let mut totals = vec![(f64::MIN_POSITIVE, vec![0.0; features]); labels];
    for (run, &credit) in runs.iter().zip(credits) {
        totals[run.label].0 += f64::from(credit * run.length);
        add_scaled(&mut totals[run.label].1, credit.into(), &wide(&run.sum));
    }
    totals.iter().map(|(pixels, sums)| sums.iter().map(|sum| (sum / pixels) as f32).collect()).collect()
}

/// The sum over all runs of `credit * d d'`, where `d` is a run's sum less its length times its class's mean.
fn scatter(runs: &[Run], credits: &[f32], means: &[Vec<f32>], isa: Isa) -> Vec<Vec<f64>> {
    let (features, width) = (means[0].len(), padded(means[0].len().max(1)));
    let (mut total, mut product) = (vec![vec![0.0; features]; features], vec![0.0; features * width]);
    for (batch, credits) in runs.chunks(BATCH).zip(credits.chunks(BATCH)) {
        let mut rows = vec![0.0; batch.len() * width];
        for ((row, run), credit) in rows.chunks_exact_mut(width).zip(batch).zip(credits) {
            (0..features).for_each(|f| row[f] = credit.sqrt() * (run.sum[f] - run.length * means[run.label][f]));
        }
        multiply(isa, Strided { values: &rows, steps: (1, width) }, &rows, width, &mut product);
        total.iter_mut().zip(product.chunks_exact(width)).for_each(|(total, row)| add_scaled(total, 1.0, &wide(row)));
    }
    total
}
