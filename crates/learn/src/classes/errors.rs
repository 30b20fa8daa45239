//! The classes' part of the gradient: each feature times the *errors*, by which the annotations move the beliefs.

use seamline_model::Isa;

use crate::layout::Layout;
use crate::matrix::{Strided, multiply, padded};
use crate::training::Sums;

/// A smaller error does not matter, and would make denormal products, which are very slow.
const ERROR_MIN: f32 = 1e-20;

/// A tile's sums so far.
pub struct Errors {
    layout: Layout,
    isa: Isa,
    /// `[variable][label]` for one batch.
    batch: Vec<f32>,
    /// `[feature][label]` for one batch, and for all so far.
    product: Vec<f32>,
    total: Vec<f64>,
    /// The errors' magnitudes, by label.
    sizes: Vec<f32>,
}

impl Errors {
    /// For batches of so many variables, such as a row of pixels.
    pub fn new(layout: Layout, variables: usize, isa: Isa) -> Errors {
        let lanes = padded(layout.labels);
        Errors {
            layout,
            isa,
            batch: vec![0.0; variables * lanes],
            product: vec![0.0; layout.features * lanes],
            total: vec![0.0; layout.features * lanes],
            sizes: vec![0.0; lanes],
        }
    }

    /// Adds a batch: its features as `[feature][variable]`, and each variable's beliefs without and with the evidence.
    pub fn add<'a>(&mut self, features: Strided<'_>, beliefs: impl Iterator<Item = (&'a [f32], &'a [f32])>) {
        let lanes = self.sizes.len();
        self.isa.run(
            #[inline(always)]
            || {
                for (errors, (free, informed)) in self.batch.chunks_exact_mut(lanes).zip(beliefs) {
                    for ((error, free), informed) in errors.iter_mut().zip(free).zip(informed) {
                        *error = if (free - informed).abs() < ERROR_MIN { 0.0 } else { free - informed };
                    }
                    errors[free.len()..].fill(0.0);
                    self.sizes.iter_mut().zip(&*errors).for_each(|(size, error)| *size += error.abs());
                }
            },
        );
        // Far from the annotations there are no errors.
        let Some(first) = self.batch.iter().position(|&error| error != 0.0).map(|at| at / lanes) else { return };
        let end = self.batch.iter().rposition(|&error| error != 0.0).map_or(0, |at| at / lanes + 1);
        let features = Strided { values: &features.values[first * features.steps.1..], ..features };
        multiply(self.isa, features, &self.batch[first * lanes..end * lanes], lanes, &mut self.product);
        self.total.iter_mut().zip(&self.product).for_each(|(total, &part)| *total += f64::from(part));
    }

    /// Sums that hold the classes' gradient and curvatures, times `factor`, and nothing else yet.
    pub fn into_sums(self, factor: f64) -> Sums {
        let layout = self.layout;
        let lanes = self.sizes.len();
        let mut sums = Sums::zero(layout.len(), layout.curvatures());
        for (label, class) in sums.gradient[layout.classes()].chunks_exact_mut(layout.features).enumerate() {
            for (sum, total) in class.iter_mut().zip(self.total[label..].iter().step_by(lanes)) {
                sum.add(factor * total);
            }
            // For beliefs that are calibrated this is b (1 - b), and unlike that it does not vanish when they are wrong.
            sums.curvature[label].add(factor * f64::from(self.sizes[label]) / 2.0);
        }
        sums
    }
}
