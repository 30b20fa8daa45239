//! The annotated variables, as the optimiser wants to know them before it starts.

use seamline_model::graph::{Header, Piece};

use crate::classes::{Examples, RUN_MAX};

/// The most features that are held.
const VALUES_MAX: u64 = 1 << 23;

pub struct Sample {
    /// One run in this many is kept, of each class.
    stride: u64,
    examples: Examples,
    class_runs: Vec<u64>,
    /// The annotated variables of each class.
    pub class_variables: Vec<u64>,
    /// Each feature's mean, and the sum of its squared distances from that, by Welford's rule.
    moments: Vec<[f64; 2]>,
}

impl Sample {
    pub fn new(header: &Header, labels: usize) -> Sample {
        Sample {
            stride: (header.variables * u64::from(header.variable_features.max(16))).div_ceil(VALUES_MAX),
            examples: Examples::new(header.variable_features as usize),
            class_runs: vec![0; labels],
            class_variables: vec![0; labels],
            moments: vec![[0.0; 2]; header.variable_features as usize],
        }
    }

    pub fn add(&mut self, piece: &Piece) {
        let width = self.moments.len();
        let annotations = &piece.features.annotations;
        let mut seen = self.class_variables.iter().sum::<u64>() as f64;
        for members in runs(piece) {
            let Some(label) = members.first().map(|&first| annotations[first] as usize) else { continue };
            let Some(count) = self.class_variables.get_mut(label) else { continue };
            let rows = members.iter().map(|&member| &piece.features.variables[member * width..]);
            for features in rows.clone() {
                seen += 1.0;
                for ([mean, squares], &value) in self.moments.iter_mut().zip(features) {
                    let distance = f64::from(value) - *mean;
                    *mean += distance / seen;
                    *squares += distance * (f64::from(value) - *mean);
                }
            }
            *count += members.len() as u64;
            if self.class_runs[label].is_multiple_of(self.stride) {
                self.examples.push(label, rows.map(|features| (1.0, features.iter().copied())));
            }
            self.class_runs[label] += 1;
        }
    }

    /// Each feature's mean, and the inverse of its deviation or 0 if it has none.
    pub fn standardise(&self) -> Vec<[f32; 2]> {
        let count = self.class_variables.iter().sum::<u64>() as f64;
        let scale = |squares: f64| Some((count / squares).sqrt() as f32).filter(|scale| scale.is_finite());
        self.moments.iter().map(|&[mean, squares]| [mean as f32, scale(squares).unwrap_or(0.0)]).collect()
    }

    /// The examples, with their features standardised.
    pub fn examples(&self, standardise: &[[f32; 2]]) -> Examples {
        let mut examples = self.examples.clone();
        for (value, [offset, scale]) in examples.values.iter_mut().zip(standardise.iter().cycle()) {
            *value = (*value - offset) * scale;
        }
        examples
    }
}

/// Joins own variables that follow each other in a scope and have one annotation. Some of the lists are empty.
fn runs(piece: &Piece) -> Vec<Vec<usize>> {
    let annotations = &piece.features.annotations[..piece.own.min(piece.features.annotations.len())];
    let mut run_of: Vec<usize> = (0..annotations.len()).collect();
    let mut members: Vec<Vec<usize>> = run_of.iter().map(|&variable| vec![variable]).collect();
    for pair in piece.regions.iter().flat_map(|region| region.scope.windows(2)) {
        let (Some(&one), Some(&other)) = (run_of.get(pair[0] as usize), run_of.get(pair[1] as usize)) else { continue };
        let is_short = members[one].len() + members[other].len() <= RUN_MAX;
        if one != other && annotations[one] == annotations[other] && is_short {
            let moved = std::mem::take(&mut members[other]);
            moved.iter().for_each(|&variable| run_of[variable] = one);
            members[one].extend(moved);
        }
    }
    members
}
