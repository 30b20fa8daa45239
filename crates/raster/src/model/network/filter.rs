//! An edge-aware filter of a network's probabilities: the fast global smoother of Min and others (2014).
//!
//! Along each row, and then along each column, it finds the `u` that minimises
//!
//! ```text
//! sum of (u[i] - p[i])^2  +  stiffness * sum of tie[i] * (u[i + 1] - u[i])^2
//! ```
//!
//! The tie between two neighbours falls exponentially with their distance in the guide, and with that of their own
//! probabilities. The second keeps the borders that the guide does not show. The image is filtered in fixed blocks
//! with a margin, so no value depends on the rectangle asked for. See journal/a-filter-in-front-of-the-crf.md.

use std::sync::Arc;

use seamline_model::math::exp_f32;
use seamline_model::{Image, InputError, Pixels, Rect};
use serde::{Deserialize, Serialize};

use super::{Network, normalise, take_logarithms};
use crate::cache::Owner;
use crate::model::scale::sample_contrast;
use crate::rects;

const BLOCK: usize = 256;
const MARGIN: usize = 64;
/// The stiffness of each of the passes.
const STIFFNESSES: [f32; 3] = [1e5, 2.5e4, 6.25e3];
/// A tie falls by a factor of e over this share of the guide's median contrast, and over this distance of probabilities.
const CONTRAST_SHARE: f32 = 0.25;
const PROBABILITY_DISTANCE: f32 = 0.025;
/// So many classes are filtered at once, and so many rows.
const LANES: usize = 8;
const ROWS: usize = 8;

/// What the filter needs to know of a guide.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// The median distance between neighbours, so that the guide's units do not matter.
    contrast: f32,
}

struct Filtered {
    network: Network,
    guide: Arc<dyn Image>,
    filter: Filter,
    blocks: Owner,
}

impl Filter {
    /// No filtered pixel depends on one that is further away than this.
    pub(crate) const REACH: u64 = (BLOCK + MARGIN - 1) as u64;

    /// Takes a sample of the guide. A window that is flat all over is a fill, and does not count. `None`
    /// if all are, since then there is nothing to follow.
    pub(crate) fn describe(guide: &dyn Image) -> Result<Option<Filter>, InputError> {
        let (bands, mut pixels) = (guide.bands(), Pixels::default());
        let mut distances = sample_contrast(guide, |windows| {
            let mut distances = Vec::new();
            for &window in windows {
                guide.read(window, &mut pixels)?;
                let seconds =
                    (1..window.area()).filter(|&at| at % window.width > 0 && pixels.valid[at - 1] && pixels.valid[at]);
                let own: Vec<f32> = seconds.map(|at| distance(&pixels.values, bands, at - 1, at)).collect();
                if own.iter().any(|&distance| distance > 0.0) {
                    distances.push(own);
                }
            }
            Ok((distances.len(), distances.concat()))
        })?;
        distances.sort_unstable_by(f32::total_cmp);
        Ok(distances.get(distances.len() / 2).map(|median| Filter { contrast: median.min(f32::MAX) }))
    }

    /// The logarithms of the filtered probabilities.
    pub(crate) fn open(self, network: Network, guide: Arc<dyn Image>) -> Arc<dyn Image> {
        Arc::new(Filtered { network, guide, filter: self, blocks: Owner::new() })
    }

    /// The memory that it takes on each thread: for one block in the making, and the nine that a tile touches, or
    /// with many classes two of them.
    pub(crate) fn reading_bytes(labels: usize, guide_bands: usize) -> u64 {
        let making = (BLOCK + 2 * MARGIN).pow(2) * (labels + guide_bands + LANES + 4);
        ((making + if labels <= super::FEW_LABELS { 9 } else { 2 } * BLOCK * BLOCK * (labels + 1)) * size_of::<f32>())
            as u64
    }
}

#[inline(always)]
fn distance(values: &[f32], bands: usize, first: usize, second: usize) -> f32 {
    let pairs = values[first * bands..][..bands].iter().zip(&values[second * bands..][..bands]);
    pairs.map(|(first, second)| (first - second) * (first - second)).sum::<f32>().sqrt()
}

impl Filtered {
    fn make(&self, block: Rect) -> Result<Pixels, InputError> {
        let (around, labels) = (block.grown(MARGIN as u64, self.extent()), self.bands());
        let (mut given, mut guide) = (Pixels::default(), Pixels::default());
        self.network.read_odds(around, &mut given)?;
        self.guide.read(around, &mut guide)?;
        normalise(&mut given.values, labels);
        crate::isa().run(
            #[inline(always)]
            || {
                let ties = [self.ties(&given, &guide, 1), self.ties(&given, &guide, around.width)];
                smooth(&mut given.values, around, &ties);
            },
        );
        let mut made = Pixels::default();
        made.resize(block, labels);
        copy((&given, around), (&mut made, block));
        take_logarithms(&mut made.values, labels);
        Ok(made)
    }

    /// The tie between each pixel and the one `step` after it. There is none where the scores or the guide have no data.
    #[inline(always)]
    fn ties(&self, given: &Pixels, guide: &Pixels, step: usize) -> Vec<f32> {
        const CUT: f32 = -100.0;
        let (labels, bands) = (self.bands(), self.guide.bands());
        let steepness = 1.0 / (CONTRAST_SHARE * self.filter.contrast).max(f32::MIN_POSITIVE);
        let mut ties = vec![CUT; given.valid.len()];
        for (second, tie) in (step..given.valid.len()).zip(&mut ties) {
            let first = second - step;
            let apart = steepness * distance(&guide.values, bands, first, second)
                + distance(&given.values, labels, first, second) * (1.0 / PROBABILITY_DISTANCE);
            // A weaker tie would change nothing, and could lead to subnormal numbers, which are slow.
            if apart < 30.0 && given.valid[first] && given.valid[second] && guide.valid[first] && guide.valid[second] {
                *tie = -apart;
            }
        }
        ties.iter_mut().for_each(|tie| *tie = exp_f32(*tie));
        ties
    }
}

/// Filters the probabilities of a rectangle, given the ties to the right and downwards.
#[inline(always)]
fn smooth(values: &mut [f32], Rect { height, width, .. }: Rect, [across, down]: &[Vec<f32>; 2]) {
    let labels = values.len() / (height * width);
    let (mut lanes, mut ratios) = (vec![[0.0; LANES]; height * width], vec![0.0; height * width]);
    for first in (0..labels).step_by(LANES) {
        for (lanes, pixel) in lanes.iter_mut().zip(values.chunks_exact(labels)) {
            *lanes = std::array::from_fn(|lane| pixel.get(first + lane).copied().unwrap_or(0.0));
        }
        for stiffness in STIFFNESSES {
            for (lanes, ties) in lanes.chunks_mut(ROWS * width).zip(across.chunks(ROWS * width)) {
                solve(lanes, ties, stiffness, [(ties.len() / width, width), (width, 1)], &mut ratios);
            }
            solve(&mut lanes, down, stiffness, [(width, 1), (height, width)], &mut ratios);
        }
        for (lanes, pixel) in lanes.iter().zip(values.chunks_exact_mut(labels)) {
            pixel[first..].iter_mut().zip(lanes).for_each(|(value, &lane)| *value = lane);
        }
    }
}

/// Solves the tridiagonal systems of some lines side by side, by Thomas's algorithm. Both the lines and the pixels of
/// one have a count and a step. It is arranged to subtract nothing, since a stiff line would lose all its digits.
#[inline(always)]
fn solve(values: &mut [[f32; LANES]], ties: &[f32], stiffness: f32, shape: [(usize, usize); 2], ratios: &mut [f32]) {
    let [(lines, line_step), (length, step)] = shape;
    // For each line, the last pixel's tie to this one, and 1 less its ratio.
    let mut carried = vec![(0.0, 0.0); lines];
    for i in 0..length {
        for (line, carried) in carried.iter_mut().enumerate() {
            let (at, (back, rest)) = (line * line_step + i * step, *carried);
            let forth = if i + 1 < length { stiffness * ties[at] } else { 0.0 };
            let own = 1.0 + back * rest;
            let inverse = 1.0 / (own + forth);
            let before = values[if i > 0 { at - step } else { at }];
            values[at].iter_mut().zip(before).for_each(|(value, before)| *value = (*value + back * before) * inverse);
            (ratios[at], *carried) = (forth * inverse, (forth, own * inverse));
        }
    }
    for i in (0..length - 1).rev() {
        for at in (0..lines).map(|line| line * line_step + i * step) {
            let (after, ratio) = (values[at + step], ratios[at]);
            values[at].iter_mut().zip(after).for_each(|(value, after)| *value += ratio * after);
        }
    }
}

fn copy((from, source): (&Pixels, Rect), (to, target): (&mut Pixels, Rect)) {
    rects::copy((&from.values, source), (&mut to.values, target), from.values.len() / source.area());
    rects::copy((&from.valid, source), (&mut to.valid, target), 1);
}

impl Image for Filtered {
    fn name(&self) -> &str {
        self.network.name()
    }

    fn extent(&self) -> Rect {
        self.network.extent()
    }

    fn bands(&self) -> usize {
        self.network.bands()
    }

    fn ruled_out(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        self.network.ruled_out(rect)
    }

    fn expect(&self, rect: Rect) {
        self.network.expect(rect);
        self.guide.expect(rect);
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let extent = self.extent();
        pixels.resize(rect, self.bands());
        for block in rects::cells(rect, BLOCK, BLOCK).filter_map(|cell| cell.intersection(extent)) {
            let bytes = block.area() * (self.bands() * size_of::<f32>() + 1);
            let number = block.top * extent.width as u64 + block.left;
            let made = self.blocks.get_or_read(number, bytes as u64, || self.make(block))?;
            copy((&made, block), (pixels, rect));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_solved_and_nothing_crosses_a_cut() {
        let (given, ties) = ([1.0, 0.0, 0.5, 0.25, 0.75], [0.5, 2.0, 0.0, 1e5, 7.0]);
        let mut values = given.map(|value| [value; LANES]);
        solve(&mut values, &ties, 1.0, [(1, 0), (5, 1)], &mut [0.0; 5]);
        let u = values.map(|lanes| lanes[0]);
        assert!((u[0] + 0.5 * (u[0] - u[1]) - given[0]).abs() < 1e-6);
        assert!((u[1] + 0.5 * (u[1] - u[0]) + 2.0 * (u[1] - u[2]) - given[1]).abs() < 1e-6);
        assert!((u[0] + u[1] + u[2] - 1.5).abs() < 1e-6);
        assert!((u[3] - 0.5).abs() < 1e-5 && (u[4] - 0.5).abs() < 1e-5);
    }
}
