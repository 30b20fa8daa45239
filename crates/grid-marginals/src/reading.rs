//! What the last pass over a tile finds: its beliefs, how far they disagree, and its part of the dual.

use crate::domain::Domain;
use crate::plan::{Plan, STRIP};
use crate::tile::{TakeRow, Tile};
use crate::vector::{Floats, Real, Vector};

pub(crate) struct Reading<D: Domain> {
    /// The part of log Z so far, and the sum of the sizes of its terms.
    pub dual: f64,
    pub magnitude: f64,
    /// The greatest and the sum of the differences between two beliefs in one label.
    pub disagreement: D::Weights,
    pub differences: D::Weights,
    /// For each axis, each edge's mean penalty; nothing if those are not wanted.
    pub penalties: [Vec<f32>; 2],
    /// For each axis and each pixel of a strip, the sum by which its cavity was scaled.
    pub scales: [Vec<D::Float>; 2],
    /// A strip's rows. A pixel's last vector runs on into the next pixel, or into room left after the row.
    beliefs: Vec<f32>,
    labels: usize,
    width: usize,
}

impl<D: Domain> Reading<D> {
    #[inline(always)]
    pub fn new(tile: Tile<'_>, labels: usize, statistics: bool) -> Self {
        let rows = STRIP.min(tile.height);
        Reading {
            dual: 0.0,
            magnitude: 0.0,
            disagreement: D::all(0.0),
            differences: D::all(0.0),
            penalties: tile.strengths().map(|edges| vec![0.0; if statistics { edges.len() } else { 0 }]),
            scales: [0, 1].map(|_| vec![Real::of(D::ONE); rows * tile.width]),
            beliefs: vec![0.0; rows * (tile.width * labels + D::LANES)],
            labels,
            width: tile.width,
        }
    }

    /// Adds some nats to the dual.
    pub fn add(&mut self, nats: f64, magnitude: f64) {
        self.dual += nats;
        self.magnitude += magnitude;
    }

    /// Notes how far two beliefs differ, and gives `each` the strip, and every vector of both as probabilities.
    #[inline(always)]
    pub fn compare(&mut self, beliefs: [Belief<'_, D>; 2], mut each: impl FnMut(&mut [f32], usize, [D::Weights; 2])) {
        let scales = [D::inverse(beliefs[0].total), D::inverse(beliefs[1].total)];
        let (mut greatest, mut sum) = (self.disagreement, D::all(0.0));
        for j in 0..beliefs[0].cavity.len() {
            let one = D::odds(D::times(D::times(beliefs[0].cavity[j], beliefs[0].message[j]), scales[0]));
            let other = D::odds(D::times(D::times(beliefs[1].cavity[j], beliefs[1].message[j]), scales[1]));
            (greatest, sum) = (greatest.greater(one.distance(other)), sum + one.distance(other));
            each(&mut self.beliefs, j, [one, other]);
        }
        (self.disagreement, self.differences) = (greatest, self.differences + sum);
    }

    /// A pixel's belief is the mean of its row's and its column's, by their counting numbers.
    #[inline(always)]
    pub fn pixel(&mut self, y: usize, x: usize, beliefs: [Belief<'_, D>; 2], row_share: D::Weights) {
        let place = y % STRIP * (self.width * self.labels + D::LANES) + x * self.labels;
        self.compare(
            beliefs,
            #[inline(always)]
            |strip, j, [row, column]| {
                (row_share * row + (D::all(1.0) - row_share) * column).write(&mut strip[place + j * D::LANES..]);
            },
        );
    }

    /// Gives away the beliefs of the strip that starts at row `top`, and adds its scales to the dual.
    #[inline(always)]
    pub fn hand_over(&mut self, plan: &Plan, tile: Tile<'_>, top: usize, take: TakeRow<'_>) {
        let (labels, width, mut nats) = (self.labels, self.width, vec![0.0; self.width]);
        for y in top..tile.height.min(top + STRIP) {
            let row = &mut self.beliefs[(y - top) * (width * labels + D::LANES)..][..width * labels];
            for x in (0..width).filter(|x| tile.skips(y * width + x)) {
                row[x * labels..][..labels].fill(0.0);
            }
            take(y, row);
            for (axis, share) in plan.shares.into_iter().enumerate() {
                for (nats, scale) in nats.iter_mut().zip(&mut self.scales[axis][(y - top) * width..]) {
                    *nats = D::wide_nats(std::mem::replace(scale, Real::of(D::ONE)));
                }
                let (sum, size) = nats.iter().fold((0.0, 0.0), |(sum, size), nats| (sum + nats, size + nats.abs()));
                self.add(share * sum, share * size);
            }
        }
    }
}

/// A pixel's belief within one chain: its cavity towards an edge, times the message from there, over their total.
pub(crate) struct Belief<'a, D: Domain> {
    cavity: &'a [D::Weights],
    message: &'a [D::Weights],
    pub total: D::Weights,
}

impl<'a, D: Domain> Belief<'a, D> {
    #[inline(always)]
    pub fn new(cavity: &'a [D::Weights], message: &'a [D::Weights]) -> Self {
        Belief { cavity, message: &message[..cavity.len()], total: D::dot(cavity, message) }
    }
}
