//! The message across an edge whose penalty is the distance between two labels in a hierarchy of groups.
//!
//! Say that the distances are `0 = d_0 < d_1 < ... < d_k`, and that the labels within `d_i` of each other form the groups
//! of level `i`. With `q_i = exp(-cost * d_i)`, a cavity `h` that sums to 1 gives the message
//!
//! ```text
//! m(b) = q_k + sum over the levels i < k of (q_i - q_{i+1}) * (the sum of h over b's group of level i)
//! ```
//!
//! That takes a sum for each group, where a table takes a row for each label and a kernel for each cost.

use std::slice::from_mut;

use crate::domain::Domain;
use crate::vector::{Real, flat, flat_mut};

/// The distances must fit in the lanes of the narrowest vector.
const DISTANCES_MAX: usize = 8;

pub(crate) struct Hierarchy<D: Domain> {
    /// `d_i` in lane `i`, and `d_{i+1} - d_i`.
    distances: D::Weights,
    gaps: D::Weights,
    /// `k`.
    top: usize,
    /// Those above level 0, whose groups are the single labels.
    groups: Vec<Group<D>>,
}

struct Group<D: Domain> {
    level: usize,
    /// The number of each vector that holds some of its labels, with a weight of 1 for those and of 0 for the others.
    masks: Vec<(usize, D::Weights)>,
}

impl<D: Domain> Hierarchy<D> {
    /// `None` unless the `[labels][labels]` table holds the distances in a hierarchy.
    pub fn of(table: &[f32], labels: usize) -> Option<Hierarchy<D>> {
        let mut distances = vec![0.0];
        for (pair, &distance) in table.iter().enumerate() {
            if (distance == 0.0) != pair.is_multiple_of(labels + 1) || distances.len() > DISTANCES_MAX {
                return None;
            }
            distances.extend(Some(distance).filter(|distance| !distances.contains(distance)));
        }
        distances.sort_unstable_by(f32::total_cmp);
        let top = distances.len().checked_sub(1).filter(|top| (1..DISTANCES_MAX).contains(top))?;

        let mut groups = Vec::new();
        for (level, &distance) in distances.iter().enumerate().take(top).skip(1) {
            // A group goes by its first label.
            let rows = || table.chunks_exact(labels);
            let firsts: Vec<usize> =
                rows().map(|row| row.iter().position(|&it| it <= distance)).collect::<Option<_>>()?;
            let fits = |(row, own): (&[f32], &usize)| {
                row.iter().zip(&firsts).all(|(&penalty, other)| (penalty <= distance) == (own == other))
            };
            if !rows().zip(&firsts).all(fits) {
                return None;
            }
            let own = (0..labels).filter(|&label| firsts[label] == label);
            groups.extend(own.map(|first| Group { level, masks: masks::<D>(&firsts, first) }));
        }
        let gaps: Vec<f64> = distances.windows(2).map(|pair| f64::from(pair[1]) - f64::from(pair[0])).collect();
        let distances = in_lanes::<D>(distances.iter().map(|&distance| distance.into()));
        Some(Hierarchy { distances, gaps: in_lanes::<D>(gaps.into_iter()), top, groups })
    }

    /// The distances are symmetric, so the direction does not matter.
    #[inline(always)]
    pub fn send(&self, cost: D::Float, cavity: &[D::Weights], message: &mut [D::Weights]) {
        let scale = D::all(0.0) - D::splat(cost);
        let floors = [D::from_nats(scale * self.distances)];
        let rises = [D::times(floors[0], D::from_odds(D::all(1.0) - D::odds(D::from_nats(scale * self.gaps))))];
        let (floor, rise) = (D::splat(flat(&floors)[self.top]), D::splat(flat(&rises)[0]));
        for j in 0..cavity.len() {
            message[j] = D::plus(floor, D::times(rise, cavity[j]));
        }
        for Group { level, masks } in &self.groups {
            let sum = D::total(
                masks.len(),
                #[inline(always)]
                |at| D::times(cavity[masks[at].0], masks[at].1),
            );
            let share = D::times(sum, D::splat(flat(&rises)[*level]));
            for &(j, mask) in masks {
                message[j] = D::plus(message[j], D::times(share, mask));
            }
        }
    }
}

fn in_lanes<D: Domain>(values: impl Iterator<Item = f64>) -> D::Weights {
    let mut vector = D::all(0.0);
    flat_mut(from_mut(&mut vector)).iter_mut().zip(values).for_each(|(lane, value)| *lane = Real::of(value));
    vector
}

/// The [masks](Group::masks) of the group that has this `first` label, given that of each label's group.
fn masks<D: Domain>(firsts: &[usize], first: usize) -> Vec<(usize, D::Weights)> {
    let mask = |firsts: &[usize]| {
        in_lanes::<D>((0..D::LANES).map(|lane| if firsts.get(lane) == Some(&first) { D::ONE } else { D::ZERO }))
    };
    let vectors = firsts.chunks(D::LANES).enumerate().filter(|(_, firsts)| firsts.contains(&first));
    vectors.map(|(number, firsts)| (number, mask(firsts))).collect()
}
