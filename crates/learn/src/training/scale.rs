//! The overall size of a model.
//!
//! Multiplying all scores and strengths by one number changes no labeling, but it does lower the expected errors, so
//! left alone they would grow without end. Tiles therefore get `theta = w / size(w)`, where
//!
//! ```text
//! size(w) = spread(w) / spread_max  +  (sum of the edges' weights) / strength_max
//! ```
//!
//! and the [`Spread`] measures how far apart the classes' scores are. No edge can then cost more than `strength_max`, which is
//! as much as inference has the range for. And yet nothing limits the *ratio* of edges to scores, which is all that a
//! labeling depends on: to get stronger edges, the model makes its scores weaker.
//!
//! The likelihood finds a size by itself, so there the weights are divided only if the edges would leave that range.

use std::ops::Range;

use super::{Parameter, Spread};

/// The least that the scores count for. It matters only if they tell no classes apart.
const SCORES_MIN: f64 = 1e-3;

pub struct Scale {
    /// `spread / spread_max`, or `None` for the likelihood.
    pub scores: Option<Spread>,
    /// Where the edges' weights are. Those that follow them are not in nats, and stay as they are.
    pub strengths: Range<usize>,
    pub strength_max: f64,
}

impl Scale {
    /// Leaves all weights as they are.
    pub const NONE: Scale = Scale { scores: None, strengths: 0..0, strength_max: 1.0 };

    pub fn size(&self, weights: &[f32]) -> f64 {
        match &self.scores {
            Some(spread) => spread.of(weights).max(SCORES_MIN) + self.of_edges(weights),
            None => self.of_edges(weights).max(1.0),
        }
    }

    /// Whether it is the range of inference, and not the annotations, that has set the size.
    pub fn is_at_limit(&self, weights: &[f32]) -> bool {
        self.scores.is_none() && self.of_edges(weights) > 1.0
    }

    /// Whether the edges of a `theta` are as strong as they can be, but for rounding.
    pub fn has_reached_limit(&self, theta: &[f32]) -> bool {
        self.of_edges(theta) > 1.0 - 1e-5
    }

    /// From `w` to `theta`.
    pub fn apply(&self, weights: &[f32], parameters: &[Parameter]) -> Vec<f32> {
        let size = self.size(weights);
        let mut scaled = weights.to_vec();
        for (weight, _) in scaled[..self.strengths.end].iter_mut().zip(parameters).filter(|(_, it)| !it.is_fixed()) {
            *weight = (f64::from(*weight) / size) as f32;
        }
        scaled
    }

    /// The chain rule, from a gradient by `theta` to one by `w`.
    pub fn pull_back(&self, weights: &[f32], parameters: &[Parameter], gradient: &mut [f64]) {
        if self.scores.is_none() && !self.is_at_limit(weights) {
            return;
        }
        let size = self.size(weights);
        let gradient = &mut gradient[..self.strengths.end];
        let moving = gradient.iter().zip(weights).zip(parameters).filter(|(_, parameter)| !parameter.is_fixed());
        let outward = moving.map(|((slope, &weight), _)| slope * f64::from(weight)).sum::<f64>() / size;
        let of_scores = self.scores.as_ref().map(|spread| spread.gradient(weights));
        for (at, slope) in gradient.iter_mut().enumerate() {
            let growth = match &of_scores {
                _ if self.strengths.contains(&at) => 1.0 / self.strength_max,
                Some(scores) => scores[at],
                None => 0.0,
            };
            *slope = (*slope - outward * growth) / size;
        }
    }

    fn of_edges(&self, weights: &[f32]) -> f64 {
        weights[self.strengths.clone()].iter().map(|&weight| f64::from(weight)).sum::<f64>() / self.strength_max
    }
}
