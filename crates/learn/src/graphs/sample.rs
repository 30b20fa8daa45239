//! The annotated variables, as the optimiser wants to know them before it starts.

use seamline_model::graph::{Header, Piece};
use seamline_model::is_nodata_code;

use super::weights::standardised;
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
    /// Those of all of each feature's values, and of those that are no codes for missing data.
    moments: Vec<[Moments; 2]>,
}

/// The mean of some values, and the sum of their squared distances from that, by Welford's rule.
#[derive(Clone, Copy, Default)]
struct Moments {
    count: f64,
    mean: f64,
    squares: f64,
}

impl Moments {
    fn add(&mut self, value: f32) {
        let distance = f64::from(value) - self.mean;
        self.count += 1.0;
        self.mean += distance / self.count;
        self.squares += distance * (f64::from(value) - self.mean);
    }

    /// The inverse of their deviation.
    fn scale(&self) -> Option<f32> {
        Some((self.count / self.squares).sqrt() as f32).filter(|scale| scale.is_finite())
    }
}

/// Whether a feature varies apart from its codes, and those would more than double its deviation.
fn is_coded([all, plain]: &[Moments; 2]) -> bool {
    plain.scale().zip(all.scale()).is_some_and(|(plain, all)| plain > 2.0 * all)
}

impl Sample {
    pub fn new(header: &Header, labels: usize) -> Sample {
        Sample {
            stride: (header.variables * u64::from(header.variable_features.max(16))).div_ceil(VALUES_MAX),
            examples: Examples::new(header.variable_features as usize),
            class_runs: vec![0; labels],
            class_variables: vec![0; labels],
            moments: vec![Default::default(); header.variable_features as usize],
        }
    }

    pub fn add(&mut self, piece: &Piece) {
        let width = self.moments.len();
        let annotations = &piece.features.annotations;
        for members in runs(piece) {
            let Some(label) = members.first().map(|&first| annotations[first] as usize) else { continue };
            let Some(count) = self.class_variables.get_mut(label) else { continue };
            let rows = members.iter().map(|&member| &piece.features.variables[member * width..]);
            for features in rows.clone() {
                for ([all, plain], &value) in self.moments.iter_mut().zip(features) {
                    all.add(value);
                    if !is_nodata_code(value) {
                        plain.add(value);
                    }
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
        let chosen = self.moments.iter().map(|both| both[usize::from(is_coded(both))]);
        chosen.map(|moments| [moments.mean as f32, moments.scale().unwrap_or(0.0)]).collect()
    }

    /// The features whose codes for missing data are left out of that.
    pub fn coded_features(&self) -> Vec<usize> {
        (0..self.moments.len()).filter(|&feature| is_coded(&self.moments[feature])).collect()
    }

    /// The examples, with their features standardised.
    pub fn examples(&self, standardise: &[[f32; 2]]) -> Examples {
        let mut examples = self.examples.clone();
        for (value, &by) in examples.values.iter_mut().zip(standardise.iter().cycle()) {
            *value = standardised(*value, by);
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
