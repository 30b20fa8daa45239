//! Linear discriminant analysis on runs.
//!
//! Let `m` be a class's mean features, and `S` the covariance of the runs' sums about their classes' means, for one
//! pixel. Unlike the covariance of single pixels, `S` does not count correlated neighbours as independent witnesses. A
//! class's weights are `w = (S + shrinkage I)^-1 m`, and its bias is `-w . m / 2`.

use seamline_model::{Isa, math};

use super::Linear;
use super::examples::{Examples, RUN_MAX, Run, evaluate};
use crate::matrix::{Cholesky, Strided, add_scaled, dot, multiply, narrow, padded, wide};

/// Runs are added to the covariance this many at a time.
const BATCH: usize = 256;
/// How often the contradicted runs are picked anew.
const REFITS: usize = 3;
/// A run counts half if another class leads its own by this many nats.
const LEAD: f32 = 8.0;
/// The shrinkage of the discriminants that pick them.
const SHRINKAGE: f64 = 0.1;

/// The first two moments of some runs.
pub struct Moments {
    /// The pixels of each class.
    pub pixels: Vec<f64>,
    /// `[class][feature]`: `m`.
    pub means: Vec<Vec<f32>>,
    /// `S`.
    pub covariance: Vec<Vec<f64>>,
    /// The length of the run that the average pixel is in.
    pub run: f64,
}

/// A run of one class, summed up.
struct Sum {
    class: usize,
    length: f32,
    features: Vec<f32>,
    /// How much it counts, from 0 to 1.
    weight: f32,
}

impl Moments {
    /// Those of the runs that are annotated with a class.
    ///
    /// One wrong polygon would drag a rare class's mean halfway to another's. So the moments are found a few times
    /// over, each time without the runs that the discriminants flatly contradict.
    pub fn robust(examples: &Examples, runs: &[Run], labels: usize, isa: Isa) -> Moments {
        let sum = |run: &Run| Sum {
            class: run.annotation,
            length: run.examples.len().min(RUN_MAX) as f32,
            features: examples.sum(run),
            weight: 1.0,
        };
        let mut sums: Vec<Sum> = runs.iter().filter(|run| run.annotation < labels).map(sum).collect();
        let means: Vec<f32> = sums.iter().flat_map(|sum| sum.features.iter().map(|it| it / sum.length)).collect();
        let mut moments = Moments::of(&sums, labels, examples.width, isa);
        for _ in 0..REFITS {
            let scores = evaluate(&moments.discriminants(SHRINKAGE), &means, sums.len(), isa);
            for (sum, scores) in sums.iter_mut().zip(scores.chunks_exact(labels)) {
                let lead = sum.length * (scores.iter().copied().fold(f32::MIN, f32::max) - scores[sum.class]);
                sum.weight = 1.0 / (1.0 + math::exp_f32((lead - LEAD).min(LEAD)));
            }
            moments = Moments::of(&sums, labels, examples.width, isa);
        }
        moments
    }

    /// A score for each class.
    pub fn discriminants(&self, shrinkage: f64) -> Vec<Linear> {
        let factor = Cholesky::new(&self.covariance, shrinkage);
        let discriminant = |(mean, &pixels): (&Vec<f32>, &f64)| {
            if pixels == 0.0 {
                return Linear::absent(mean.len());
            }
            let weights = factor.solve(&wide(mean));
            Linear { bias: (-dot(&weights, &wide(mean)) / 2.0) as f32, weights: narrow(&weights) }
        };
        self.means.iter().zip(&self.pixels).map(discriminant).collect()
    }

    fn of(sums: &[Sum], labels: usize, width: usize, isa: Isa) -> Moments {
        let (mut pixels, mut totals) = (vec![0.0; labels], vec![vec![0.0; width]; labels]);
        let mut squared_lengths = 0.0;
        for sum in sums {
            pixels[sum.class] += f64::from(sum.weight * sum.length);
            squared_lengths += f64::from(sum.weight * sum.length * sum.length);
            add_scaled(&mut totals[sum.class], sum.weight.into(), &wide(&sum.features));
        }
        let mean =
            |(total, pixels): (&Vec<f64>, &f64)| total.iter().map(|sum| (sum / pixels.max(1e-9)) as f32).collect();
        let means: Vec<Vec<f32>> = totals.iter().zip(&pixels).map(mean).collect();
        let all = pixels.iter().sum::<f64>().max(1.0);

        let lanes = padded(width.max(1));
        let (mut covariance, mut product) = (vec![vec![0.0; width]; width], vec![0.0; width * lanes]);
        for batch in sums.chunks(BATCH) {
            let mut rows = vec![0.0; batch.len() * lanes];
            for (row, sum) in rows.chunks_exact_mut(lanes).zip(batch) {
                for ((entry, feature), mean) in row.iter_mut().zip(&sum.features).zip(&means[sum.class]) {
                    *entry = sum.weight.sqrt() * (feature - sum.length * mean);
                }
            }
            multiply(isa, Strided { values: &rows, steps: (1, lanes) }, &rows, lanes, &mut product);
            for (total, row) in covariance.iter_mut().zip(product.chunks_exact(lanes)) {
                add_scaled(total, 1.0 / all, &wide(row));
            }
        }
        Moments { pixels, means, covariance, run: (squared_lengths / all).max(1.0) }
    }
}
