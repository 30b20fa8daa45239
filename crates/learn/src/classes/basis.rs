//! The coordinates in which the step is taken.
//!
//! Adam moves every coordinate about equally far, so it works well only if they are uncorrelated and alike in scale.
//! Features are neither. So with `m` and `S` as in [`discriminant`](super::discriminant), and `n` the usual length of a
//! run, a class's coordinates `u` change its score at the features `x` by
//!
//! ```text
//! u_bias  +  sum over the eigenvectors a of S of  u_a  a . (x - m) / sqrt(eigenvalue / n + floor)
//! ```

use seamline_model::Isa;
use serde::{Deserialize, Serialize};

use super::discriminant::Moments;
use super::{Examples, Linear};
use crate::matrix::{add_scaled, dot, eigen, narrow, wide};

/// The nats by which a full step changes a typical score, if all of a class's coordinates move.
const STEP_NATS: f64 = 0.3;
/// Keeps a direction in which the features hardly vary from getting huge weights.
const VARIANCE_FLOOR: f64 = 0.05;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassBasis {
    /// `[label][feature]`: `m`.
    means: Vec<Vec<f32>>,
    /// The eigenvectors, each divided by its square root.
    axes: Vec<Vec<f32>>,
    /// `n`.
    run: f32,
}

impl ClassBasis {
    pub fn of(examples: &Examples, labels: usize, isa: Isa) -> ClassBasis {
        let Moments { means, covariance, run, .. } = Moments::robust(examples, &examples.runs, labels, isa);
        let axis = |(value, mut vector): (f64, Vec<f64>)| {
            let deviation = (value.max(0.0) / run + crate::knob("VF", VARIANCE_FLOOR)).sqrt();
            vector.iter_mut().for_each(|entry| *entry /= deviation);
            narrow(&vector)
        };
        ClassBasis { means, axes: eigen(covariance).into_iter().map(axis).collect(), run: run as f32 }
    }

    /// Whether it is the basis of a model of this size.
    pub fn fits(&self, labels: usize, features: usize) -> bool {
        (self.means.len(), self.axes.len()) == (labels, features)
            && self.means.iter().chain(&self.axes).all(|vector| vector.len() == features)
    }

    /// The usual length of a run.
    pub fn run(&self) -> f64 {
        self.run.into()
    }

    /// The *lead* says how far a class's score is above the average class's, at the mean of its own features, for the
    /// average class. It is linear in the weights, and this gives its coefficients.
    pub fn lead(&self, classes: &[Linear]) -> Vec<f64> {
        let point = |(class, mean): (&Linear, &Vec<f32>)| (!class.is_absent()).then(|| [wide(mean), vec![1.0]].concat());
        let points: Vec<Option<Vec<f64>>> = classes.iter().zip(&self.means).map(point).collect();
        let share = 1.0 / points.iter().flatten().count() as f64;
        let mut centre = vec![0.0; self.axes.len() + 1];
        points.iter().flatten().for_each(|point| add_scaled(&mut centre, share, point));
        let mut coefficients = Vec::new();
        for point in &points {
            let point = point.as_ref().unwrap_or(&centre);
            coefficients.extend(point.iter().zip(&centre).map(|(entry, centre)| share * (entry - centre)));
        }
        coefficients
    }

    /// Turns a gradient by the classes' weights, with which `vector` begins, into one by their coordinates.
    pub fn to_coordinates(&self, vector: &mut [f64]) {
        let axes: Vec<_> = self.axes.iter().map(|axis| wide(axis)).collect();
        for (class, mean) in vector.chunks_exact_mut(axes.len() + 1).zip(&self.means) {
            let mut centred = class[..axes.len()].to_vec();
            add_scaled(&mut centred, -class[axes.len()], &wide(mean));
            class.iter_mut().zip(&axes).for_each(|(entry, axis)| *entry = dot(axis, &centred));
        }
    }

    /// Turns a step in the coordinates, of about 1 in each, into one in the weights.
    pub fn to_weights(&self, vector: &mut [f64]) {
        let axes: Vec<_> = self.axes.iter().map(|axis| wide(axis)).collect();
        let length = crate::knob("CS", STEP_NATS) / ((axes.len() + 1) as f64).sqrt();
        for (class, mean) in vector.chunks_exact_mut(axes.len() + 1).zip(&self.means) {
            let mut weights = vec![0.0; axes.len()];
            class.iter().zip(&axes).for_each(|(entry, axis)| add_scaled(&mut weights, length * entry, axis));
            class[axes.len()] = length * class[axes.len()] - dot(&weights, &wide(mean));
            class[..axes.len()].copy_from_slice(&weights);
        }
    }
}
