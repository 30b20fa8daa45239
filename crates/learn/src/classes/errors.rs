//! The classes' part of the gradient: each feature times the *errors*, which are the beliefs less the annotations.

use seamline_model::Isa;

use crate::layout::Layout;
use crate::matrix::{Strided, multiply, padded};
use crate::training::Sums;

/// A smaller belief does not matter, and would make denormal products, which are very slow.
const BELIEF_MIN: f32 = 1e-20;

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

    /// Adds a batch: its features as `[feature][variable]`, and each variable's beliefs and annotation, if it has one.
    pub fn add<'a>(&mut self, features: Strided<'_>, variables: impl Iterator<Item = (&'a [f32], Option<usize>)>) {
        let lanes = self.sizes.len();
        for (errors, (beliefs, annotation)) in self.batch.chunks_exact_mut(lanes).zip(variables) {
            let Some(label) = annotation else {
                errors.fill(0.0);
                continue;
            };
            for (error, &belief) in errors.iter_mut().zip(beliefs) {
                *error = if belief < BELIEF_MIN { 0.0 } else { belief };
            }
            errors[beliefs.len()..].fill(0.0);
            errors[label] -= 1.0;
            self.sizes.iter_mut().zip(&*errors).for_each(|(size, error)| *size += error.abs());
        }
        multiply(self.isa, features, &self.batch, lanes, &mut self.product);
        self.total.iter_mut().zip(&self.product).for_each(|(total, &part)| *total += f64::from(part));
    }

    /// Sums that hold the classes' gradient and curvatures, and nothing else yet.
    pub fn into_sums(self) -> Sums {
        let (layout, lanes) = (self.layout, self.sizes.len());
        let mut sums = Sums::zero(layout.len(), layout.curvatures());
        for (label, class) in sums.gradient[layout.classes()].chunks_exact_mut(layout.features).enumerate() {
            class.iter_mut().zip(self.total[label..].iter().step_by(lanes)).for_each(|(sum, &total)| sum.add(total));
            // For beliefs that are calibrated this is b (1 - b), and unlike that it does not vanish when they are wrong.
            sums.curvature[label].add(f64::from(self.sizes[label]) / 2.0);
        }
        sums
    }
}
