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

use seamline_model::{InputError, Isa, UNLABELED};
use serde::{Deserialize, Serialize};

use super::Sample;
use crate::features::{NO_EDGE, Recipe};
use crate::matrix::{Strided, add_scaled, dot, eigen, multiply, padded};
use crate::training::{Diagonal, Metric, Unknown, knob};

/// Runs are added to the covariance this many at a time.
const BATCH: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// `[label][feature]`: `m`.
    means: Vec<Vec<f32>>,
    /// The eigenvalues and eigenvectors of `S`.
    axes: Vec<(f32, Vec<f32>)>,
    /// `n`: the length of the run that the average pixel is in.
    run: f32,
    /// The share of each kind of edge whose ends are annotated differently.
    pub differing: Vec<f32>,
}

/// The summed features of some pixels in a row.
pub struct Run {
    pub label: usize,
    pub length: f32,
    pub sum: Vec<f32>,
}

impl Shape {
    pub fn survey(sample: &Sample<'_>, recipe: &Recipe, isa: Isa) -> Result<Shape, InputError> {
        let (features, mut runs) = (recipe.features(), Vec::<Run>::new());
        let mut edges = vec![[0.0, 0.0]; recipe.kinds()];
        let longest = knob("RUN", 16.0) as usize;
        for window in sample.windows((1 << 24) / features.max(64)) {
            let (made, width) = (recipe.read(window.scene, window.rect, isa)?, window.rect.width);
            for (y, row) in window.labels.chunks_exact(width).enumerate().step_by(window.stride) {
                let mut x = 0;
                for pixels in row.chunk_by(|a, b| a == b).flat_map(|same| same.chunks(longest)) {
                    if pixels[0] != UNLABELED {
                        let mut sum = vec![0.0; features];
                        for at in y * width + x..y * width + x + pixels.len() {
                            sum.iter_mut().zip(made.of_pixel(at)).for_each(|(sum, feature)| *sum += feature);
                        }
                        runs.push(Run { label: pixels[0].into(), length: pixels.len() as f32, sum });
                    }
                    x += pixels.len();
                }
                for (ends, &kind) in row.windows(2).zip(&made.kinds[0][y * (width + 1) + 1..]) {
                    if !ends.contains(&UNLABELED) && kind != NO_EDGE {
                        edges[usize::from(kind)][usize::from(ends[0] != ends[1])] += 1.0;
                    }
                }
            }
        }
        let differing = edges.iter().map(|[same, different]| (different + 0.5) / (same + different + 5.0)).collect();
        Ok(Shape { differing, ..Shape::of_runs(&runs, sample.counts.len(), features, isa) })
    }

    /// The classes' part. In a region graph each variable is a run.
    pub fn of_runs(runs: &[Run], labels: usize, features: usize, isa: Isa) -> Shape {
        let means = means(runs, labels, features);
        let pixels = runs.iter().map(|run| f64::from(run.length)).sum::<f64>().max(1.0);
        let narrow = |(value, vector): (f64, Vec<f64>)| {
            ((value / pixels).max(0.0) as f32, vector.iter().map(|&entry| entry as f32).collect())
        };
        Shape {
            axes: eigen(scatter(runs, &means, isa)).into_iter().map(narrow).collect(),
            run: (runs.iter().map(|run| f64::from(run.length * run.length)).sum::<f64>() / pixels).max(1.0) as f32,
            differing: Vec::new(),
            means,
        }
    }

    /// Whether it is the shape of a model of this size.
    pub fn fits(&self, labels: usize, recipe: &Recipe) -> bool {
        self.has_size(labels, recipe.features()) && self.differing.len() == recipe.kinds()
    }

    /// The same, for the classes' part alone.
    pub fn has_size(&self, labels: usize, features: usize) -> bool {
        let mut vectors = self.means.iter().chain(self.axes.iter().map(|(_, vector)| vector));
        (self.means.len(), self.axes.len()) == (labels, features) && vectors.all(|vector| vector.len() == features)
    }

    /// A class's first weights, and then its bias.
    pub fn discriminant(&self, label: usize) -> Vec<f32> {
        let mean = wide(&self.means[label]);
        let weights = self.divide(&mean, 1.0, knob("LDA", 0.5));
        weights
            .iter()
            .chain([&(-dot(&weights, &mean) / 2.0)])
            .map(|&weight| (weight * knob("LDAS", 1.0)) as f32)
            .collect()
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
impl Metric for Shape {
    fn solve(&self, curvature: &[f64], unknowns: &[Unknown], vector: &mut [f64]) {
        let (features, labels) = (self.axes.len(), self.means.len());
        let (classes, edges) = vector.split_at_mut(labels * (features + 1));
        Diagonal.solve(&curvature[labels..], &unknowns[classes.len()..], edges);
        for (label, class) in classes.chunks_exact_mut(features + 1).enumerate() {
            let (weights, bias) = class.split_at_mut(features);
            let (mean, ridge) = (wide(&self.means[label]), f64::from(unknowns[label * (features + 1)].ridge));
            // With the features measured from the class's own mean, the bias is independent of the weights.
            add_scaled(weights, -bias[0], &mean);
            weights.copy_from_slice(&self.divide(weights, curvature[label], ridge));
            bias[0] = bias[0] / (curvature[label] * f64::from(self.run) + ridge) - dot(weights, &mean);
        }
    }
}

fn wide(vector: &[f32]) -> Vec<f64> {
    vector.iter().map(|&entry| entry.into()).collect()
}

fn means(runs: &[Run], labels: usize, features: usize) -> Vec<Vec<f32>> {
    let mut totals = vec![(0.0, vec![0.0; features]); labels];
    for run in runs {
        totals[run.label].0 += f64::from(run.length);
        add_scaled(&mut totals[run.label].1, 1.0, &wide(&run.sum));
    }
    totals.iter().map(|(pixels, sums)| sums.iter().map(|sum| (sum / (pixels + 1.0)) as f32).collect()).collect()
}

/// The sum over all runs of `d d'`, where `d` is a run's sum less its length times its class's mean.
fn scatter(runs: &[Run], means: &[Vec<f32>], isa: Isa) -> Vec<Vec<f64>> {
    let (features, width) = (means[0].len(), padded(means[0].len().max(1)));
    let (mut total, mut product) = (vec![vec![0.0; features]; features], vec![0.0; features * width]);
    for batch in runs.chunks(BATCH) {
        let mut rows = vec![0.0; batch.len() * width];
        for (row, run) in rows.chunks_exact_mut(width).zip(batch) {
            (0..features).for_each(|f| row[f] = run.sum[f] - run.length * means[run.label][f]);
        }
        multiply(isa, Strided { values: &rows, steps: (1, width) }, &rows, width, &mut product);
        total.iter_mut().zip(product.chunks_exact(width)).for_each(|(total, row)| add_scaled(total, 1.0, &wide(row)));
    }
    total
}
