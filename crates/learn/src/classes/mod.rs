//! The classes' weights, which are learned in the same way on grids and on region graphs.

mod errors;
mod shape;

use serde::{Deserialize, Serialize};

use crate::LearnConfig;
use crate::layout::Layout;
use crate::training::Unknown;
pub use errors::Errors;
pub use shape::{LossShape, RUN_MAX, Run};

/// The bias of a class that was never annotated, and so is never predicted.
const ABSENT: f32 = -1e6;

/// The prior's pull on a class's weights, for each pixel of a run and each class: the more classes there are, the fewer
/// polygons each has to learn from.
const RIDGE: f64 = 1.5;

/// A label's score at a pixel or a variable: the bias, plus each feature times its weight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Class {
    pub bias: f32,
    pub weights: Vec<f32>,
}

impl Class {
    /// The classes in a vector of weights.
    pub(crate) fn all_in(vector: &[f32], layout: Layout) -> Vec<Class> {
        let last = layout.features - 1;
        let class = |entries: &[f32]| Class { bias: entries[last], weights: entries[..last].to_vec() };
        vector[layout.classes()].chunks_exact(layout.features).map(class).collect()
    }

    /// Its part of such a vector.
    pub(crate) fn entries(&self) -> impl Iterator<Item = &f32> {
        self.weights.iter().chain([&self.bias])
    }
}

/// The sum of the classes' examples. The counts may have come over the network.
pub fn examples(counts: &[u64]) -> u64 {
    counts.iter().fold(0, |sum, &count| sum.saturating_add(count))
}

/// The weights and the bias of each class, given how many examples it has. The prior pulls them towards its
/// discriminant, so a class keeps that until its examples say otherwise.
pub fn unknowns(shape: &LossShape, examples: &[u64], config: &LearnConfig) -> Vec<Unknown> {
    let mut unknowns = Vec::new();
    let ridge = (config.regularisation * RIDGE * shape.run() * examples.len().max(16) as f64) as f32;
    for (label, &count) in examples.iter().enumerate() {
        let free = |start| Unknown { start, centre: start, ridge, limits: (f32::MIN, f32::MAX) };
        let start = shape.discriminant(label);
        if count > 0 {
            unknowns.extend(start.into_iter().map(free));
        } else {
            unknowns.extend((1..start.len()).map(|_| 0.0).chain([ABSENT]).map(Unknown::fixed));
        }
    }
    unknowns
}

/// Starts from `warm` weights. A class that they never saw starts afresh.
pub fn start_warm(unknowns: &mut [Unknown], warm: &[f32], layout: Layout) {
    for (at, (unknown, weight)) in unknowns.iter_mut().zip(warm).enumerate() {
        let bias = (at + 1).next_multiple_of(layout.features) - 1;
        let is_new = layout.classes().contains(&at) && warm.get(bias) == Some(&ABSENT);
        if !is_new {
            unknown.start = weight.clamp(unknown.limits.0, unknown.limits.1);
        }
    }
}
