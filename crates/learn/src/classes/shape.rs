//! The rough shape of the loss, from a sample.
//!
//! Take `m` and `S` as in [`discriminant`](super::discriminant), and let `n` be the usual length of a run. If a class is
//! wrong or in doubt on `h` pixels, the Hessian for its weights and its bias is about
//!
//! ```text
//! h [S + n m m'   n m]  +  ridge
//!   [n m'         n  ]
//! ```
//!
//! One eigendecomposition of `S` inverts that for every class and every `h`.

use seamline_model::Isa;
use serde::{Deserialize, Serialize};

use super::discriminant::Moments;
use super::{Examples, Linear};
use crate::matrix::{add_scaled, dot, eigen, narrow, wide};
use crate::training::{Diagonal, Metric, Parameter, Spread};

/// The most by which one step may change a run's score.
const STEP_NATS: f64 = 2.0;
/// The most numbers in the eigenvectors that are kept. They are sent with every job.
const ENTRIES_MAX: usize = 24_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossShape {
    /// `[label][feature]`: `m`.
    means: Vec<Vec<f32>>,
    /// The greatest eigenvalues of `S` with their eigenvectors. The others count as equal to the last of these.
    axes: Vec<(f32, Vec<f32>)>,
    /// `n`.
    run: f32,
}

impl LossShape {
    pub fn of(examples: &Examples, labels: usize, isa: Isa) -> LossShape {
        let Moments { means, covariance, run, .. } = Moments::robust(examples, &examples.runs, labels, isa);
        let axes = eigen(covariance).into_iter().map(|(value, vector)| (value.max(0.0) as f32, narrow(&vector)));
        LossShape { means, axes: axes.take(ENTRIES_MAX / examples.width.max(1)).collect(), run: run as f32 }
    }

    /// One that stands in where no step will be taken.
    pub fn unknown(labels: usize, features: usize) -> LossShape {
        LossShape { means: vec![vec![0.0; features]; labels], axes: Vec::new(), run: 1.0 }
    }

    /// Whether it is the shape of a model of this size.
    pub fn fits(&self, labels: usize, features: usize) -> bool {
        let mut vectors = self.means.iter().chain(self.axes.iter().map(|(_, vector)| vector));
        self.means.len() == labels && vectors.all(|vector| vector.len() == features)
    }

    /// The usual length of a run.
    pub fn run(&self) -> f64 {
        self.run.into()
    }

    /// The *lead* says how far a class's score is above the average class's, at the mean of its own features, for the
    /// average class.
    pub fn lead(&self, classes: &[Linear]) -> f64 {
        let average = Linear::mean(classes);
        let lead = |(class, mean): (&Linear, Vec<f64>)| dot(&class.wide(), &mean) - dot(&average, &mean);
        let leads: Vec<f64> = self.present(classes).map(lead).collect();
        leads.iter().sum::<f64>() / leads.len() as f64
    }

    /// The spread of weights for these classes, over runs of which each class has as many.
    pub fn spread(&self, classes: &[Linear]) -> Spread {
        let times = |factor: f64, vector: Vec<f64>| vector.iter().map(|entry| factor * entry).collect();
        let share = 1.0 / self.present(classes).count() as f64;
        let between = self.present(classes).map(|(_, mean)| times(share.sqrt(), mean));
        let within = self
            .axes
            .iter()
            .map(|(value, axis)| times((f64::from(*value) / self.run()).sqrt(), [wide(axis), vec![0.0]].concat()));
        let is_present = classes.iter().map(|class| !class.is_absent()).collect();
        Spread { moments: between.chain(within).collect(), is_present }
    }

    /// The classes that are not absent, each with its mean features and the constant one.
    fn present<'a>(&'a self, classes: &'a [Linear]) -> impl Iterator<Item = (&'a Linear, Vec<f64>)> {
        let present = classes.iter().zip(&self.means).filter(|(class, _)| !class.is_absent());
        present.map(|(class, mean)| (class, [wide(mean), vec![1.0]].concat()))
    }

    fn features(&self) -> usize {
        self.means[0].len()
    }

    /// The eigenvalue of the directions that are not among the axes.
    fn rest(&self) -> f64 {
        self.axes.last().map_or(0.0, |(value, _)| f64::from(*value))
    }

    /// Divides a vector by `scale * S + ridge`.
    fn divide(&self, vector: &[f64], scale: f64, ridge: f64) -> Vec<f64> {
        let rest = 1.0 / (scale * self.rest() + ridge);
        let mut quotient: Vec<f64> = vector.iter().map(|entry| rest * entry).collect();
        for (value, axis) in &self.axes {
            let axis = wide(axis);
            let factor = 1.0 / (scale * f64::from(*value) + ridge) - rest;
            add_scaled(&mut quotient, factor * dot(&axis, vector), &axis);
        }
        quotient
    }
}

/// The curvatures are `h` for each class, and then a second derivative for each weight of the edges.
impl Metric for LossShape {
    fn solve(&self, curvature: &[f64], parameters: &[Parameter], vector: &mut [f64]) {
        let features = self.features();
        let labels = self.means.len();
        let (classes, edges) = vector.split_at_mut(labels * (features + 1));
        Diagonal.solve(&curvature[labels..], &parameters[classes.len()..], edges);
        for (label, class) in classes.chunks_exact_mut(features + 1).enumerate() {
            let (weights, bias) = class.split_at_mut(features);
            let mean = wide(&self.means[label]);
            let ridge = f64::from(parameters[label * (features + 1)].ridge);
            let doubt = curvature[label];
            let stiffness = curvature[label] * self.run();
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
        let (classes, edges) = step.split_at_mut(self.means.len() * (self.features() + 1));
        Diagonal.restrain(edges);
        for (class, mean) in classes.chunks_exact_mut(self.features() + 1).zip(&self.means) {
            // The change in the score of one of the class's runs: at their mean, and as they scatter about it.
            let shift = self.run() * (dot(class, &wide(mean)) + class[mean.len()]);
            let along = |(value, axis): &(f32, Vec<f32>)| {
                let part = dot(class, &wide(axis));
                (f64::from(*value) - self.rest()) * part * part
            };
            let scatter = self.rest() * dot(&class[..mean.len()], class) + self.axes.iter().map(along).sum::<f64>();
            let change = (shift * shift + self.run() * scatter).sqrt();
            let factor = (STEP_NATS / change).min(1.0);
            class.iter_mut().for_each(|entry| *entry *= factor);
        }
    }
}
