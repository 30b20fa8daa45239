//! Where each weight is in the one vector that training sees.

use std::ops::Range;

use crate::matrix::padded;

/// Each class's weights and then its bias, the strengths, and the penalties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub labels: usize,
    /// With the constant one.
    pub features: usize,
    /// The number of weights that make the strengths.
    pub terms: usize,
    pub has_penalty: bool,
}

impl Layout {
    pub fn classes(self) -> Range<usize> {
        0..self.labels * self.features
    }

    pub fn strengths(self) -> Range<usize> {
        self.classes().end..self.classes().end + self.terms
    }

    pub fn penalty(self) -> Range<usize> {
        self.strengths().end..self.strengths().end + usize::from(self.has_penalty) * self.labels * self.labels
    }

    pub fn len(self) -> usize {
        self.penalty().end
    }

    /// How many curvatures are summed: one for each class, and one for each weight of the edges.
    pub fn curvatures(self) -> usize {
        self.labels + self.len() - self.classes().end
    }

    /// The classes' part of a vector as `[feature][label]`, padded for multiplying.
    pub fn matrix(self, vector: &[f32]) -> Vec<f32> {
        let mut matrix = vec![0.0; self.features * padded(self.labels)];
        for (label, class) in vector[self.classes()].chunks_exact(self.features).enumerate() {
            class.iter().enumerate().for_each(|(f, &weight)| matrix[f * padded(self.labels) + label] = weight);
        }
        matrix
    }
}
