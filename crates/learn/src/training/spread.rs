//! How far apart the classes' scores are.
//!
//! The *spread* is the root mean square, over the sample's runs, of the distance of a run's scores from their mean. It
//! is a norm of the scores, so they cannot grow in any direction without it. A linear measure, such as the lead of the
//! right class, would let training sharpen the common classes by giving up a rare one.

use crate::matrix::{add_scaled, centred, dot, wide};

/// The spread as a function of a vector of weights.
pub struct Spread {
    /// Vectors whose outer products add up to the second moment of a run's mean features, with the constant one.
    pub moments: Vec<Vec<f64>>,
    /// Whether each class can be predicted. The others do not count.
    pub is_present: Vec<bool>,
}

impl Spread {
    /// The same measure in other units.
    pub fn times(mut self, factor: f64) -> Spread {
        self.moments.iter_mut().flatten().for_each(|entry| *entry *= factor);
        self
    }

    /// The spread of the classes in a vector of weights.
    pub fn of(&self, weights: &[f32]) -> f64 {
        self.scores(weights).iter().map(|scores| dot(scores, scores)).sum::<f64>().sqrt()
    }

    /// Its gradient by the classes' weights.
    pub fn gradient(&self, weights: &[f32]) -> Vec<f64> {
        let spread = self.of(weights).max(f64::MIN_POSITIVE);
        let features = self.moments[0].len();
        let mut gradient = vec![0.0; self.is_present.len() * features];
        for (moment, scores) in self.moments.iter().zip(self.scores(weights)) {
            let present = gradient.chunks_exact_mut(features).zip(&self.is_present).filter(|(_, is)| **is);
            for ((class, _), score) in present.zip(scores) {
                add_scaled(class, score / spread, moment);
            }
        }
        gradient
    }

    /// For each of the moments, the present classes' scores less their mean.
    fn scores(&self, weights: &[f32]) -> Vec<Vec<f64>> {
        let present = weights.chunks_exact(self.moments[0].len()).zip(&self.is_present).filter(|(_, is)| **is);
        let classes: Vec<Vec<f64>> = present.map(|(class, _)| wide(class)).collect();
        self.moments.iter().map(|moment| centred(classes.iter().map(|class| dot(class, moment)).collect())).collect()
    }
}
