//! Vectors over a few labels in play.
//!
//! A vector has a *lane* for each label in play, in rising order, and may end with one lane for all the [`REST`]. That
//! lane scores as well as the best of its labels, and agrees with any label that one of them could agree with. Every
//! labeling therefore scores at least as much in lanes as it does in the model, and a bound on the one holds for the
//! other.

use super::width::{FORBIDDEN, Score};

use super::scores::Heat;

/// The lane of all labels that have none of their own.
pub(crate) const REST: u32 = u32::MAX;

/// Whether some labels have no lane of their own.
#[inline]
pub(crate) fn has_rest(lanes: &[u32]) -> bool {
    lanes.last() == Some(&REST)
}

/// The value of a vector's rest, if it has one.
#[inline]
pub(crate) fn rest_of(lanes: &[u32], values: &[Score]) -> Option<Score> {
    has_rest(lanes).then(|| values[lanes.len() - 1])
}

/// The lane of a label.
pub(crate) fn lane_of(lanes: &[u32], label: u32) -> usize {
    lanes.binary_search(&label).unwrap_or(lanes.len() - 1)
}

/// For each of the lanes `to`, the soft maximum of the `values` that can have the same label.
#[inline]
pub(crate) fn align(from: &[u32], values: &[Score], to: &[u32], heat: Heat, out: &mut [Score]) {
    let rest = rest_of(from, values).unwrap_or(FORBIDDEN);
    let (mut at, mut unmatched) = (0, rest);
    for (out, &label) in out.iter_mut().zip(to) {
        while at < from.len() && from[at] < label {
            unmatched = heat.join(unmatched, values[at]);
            at += 1;
        }
        *out = if label == REST {
            unmatched
        } else if from.get(at) == Some(&label) {
            at += 1;
            values[at - 1]
        } else {
            rest
        };
    }
}
