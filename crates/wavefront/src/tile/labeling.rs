//! A tile's labeling: the terms that [moves](crate::moves) work on, and its exact energy.

use std::cmp::Reverse;

use fearless_simd::prelude::*;
use fearless_simd::u8x64;
use seamline_model::planes::{AREA, Costs, SIDE};
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{LABELS_MAX, Label, Side, vectorised};

use super::Tile;
use crate::cell::Stub;
use crate::lanes::{DEPTH, LANES};
use crate::layout::Spot;
use crate::moves::{Cut, Terms, differences, fuse, fuse_by_cut, icm, move_to};

/// A cut over a blank is dear. So only this many labels, those with the most pixels, may fill any tied area that they
/// reach. The others are tried around the cells where they have this many pixels.
const FAVOURITES: usize = 4;
const VOTES_MIN: u16 = 16;

/// The most pixels that are fused by a cut.
const CUT_PIXELS_MAX: usize = 1 << 13;

/// What a labeling costs inside a tile.
pub struct Score {
    /// In the job's units, with the pixels' costs as they were given. One that is cut short is beyond any tolerance.
    pub energy: i64,
    /// The penalties that it pays above the least: on edges that have a strength, and on those without.
    pub charges: [u64; 2],
}

impl Terms for Tile<'_> {
    #[inline(always)]
    fn size(&self) -> (usize, usize) {
        (self.layout.height, self.layout.width)
    }

    #[inline(always)]
    fn cost(&self, place: (usize, usize), label: Label) -> Option<i64> {
        let Spot { cell, diagonal, lane } = self.layout.spot(place);
        let cell = &self.cells[cell];
        let slot = cell.palette.names(label).then(|| diagonal * cell.palette.len() + cell.palette.plane(label))?;
        let cost = cell.slots.get(slot).map_or(0, |slot| slot.cost.0[lane]);
        Some(i64::from(cost + cell.rim.biases.get(slot).map_or(0, |bias| bias.0[lane])))
    }

    #[inline(always)]
    fn strengths(&self, place: (usize, usize)) -> [u32; 4] {
        let Spot { cell, diagonal, lane } = self.layout.spot(place);
        let weights = &self.cells[cell].weights;
        [&weights.across[diagonal], &weights.above[diagonal], &weights.across[diagonal + 1], &weights.below[diagonal]]
            .map(|words| words.0[lane] as u32)
    }

    #[inline(always)]
    fn charge(&self, weight: u32, first: Label, second: Label) -> i64 {
        self.model.rough_charge(weight, self.scale.ban, first, second).into()
    }

    #[inline(always)]
    fn is_awake(&self, _: (usize, usize)) -> bool {
        true
    }
}

impl Tile<'_> {
    /// Takes into `labels` what is better in the cells' own, which then become the same.
    pub(crate) fn fuse(&mut self, labels: &mut Vec<Label>, by_cut: bool) {
        if labels.is_empty() {
            return labels.clone_from(&self.shown);
        }
        let changes = differences(labels, &self.shown);
        if changes.is_empty() {
            return;
        }
        let mut proposal = self.shown.clone();
        // A cut through a large flat area takes as long as hundreds of sweeps.
        let by_cut = by_cut && changes.len() <= CUT_PIXELS_MAX;
        icm(self, &mut proposal, changes);
        if by_cut {
            fuse_by_cut(self, labels, &proposal)
        } else {
            fuse(self, labels, &proposal)
        }
        self.show(labels);
    }

    /// Gives the cells these labels, which they must name.
    pub(crate) fn show(&mut self, labels: &[Label]) {
        for pixel in differences(labels, &self.shown) {
            let Spot { cell, diagonal, lane } =
                self.layout.spot((pixel / self.layout.width, pixel % self.layout.width));
            self.shown[pixel] = labels[pixel];
            self.cells[cell].labels[diagonal].0[lane] = self.model.code(labels[pixel]);
            let right = self.cells[cell].beside(Side::Right).filter(|_| diagonal == DEPTH - 1);
            let below = self.cells[cell].beside(Side::Bottom).filter(|_| lane == LANES - 1);
            [Some(cell), right, below].into_iter().flatten().for_each(|cell| self.cells[cell].is_stale = true);
        }
    }

    /// Expansion moves in the cells that are `awake`, for the labels that are in use there.
    pub(crate) fn expand(&mut self, labels: &mut [Label], awake: &[usize]) {
        let (layout, mut totals, awake) = (self.layout, [0; LABELS_MAX], &self.with_planes(awake)[..]);
        let mut votes = vec![[0; LABELS_MAX]; awake.len()];
        for (&index, votes) in awake.iter().zip(&mut votes) {
            for label in layout.pixels(index).map(|(y, x)| usize::from(labels[y * layout.width + x])) {
                (votes[label], totals[label]) = (votes[label] + 1, totals[label] + 1);
            }
        }
        let mut ranking: Vec<usize> = (0..self.model.labels).filter(|&label| totals[label] > 0).collect();
        ranking.sort_by_key(|&label| Reverse(totals[label]));
        let mut cut = Cut::new(labels.len());
        self.set_awake(awake, true);
        for (rank, label) in ranking.into_iter().enumerate() {
            let (is_favourite, mut area) = (rank < FAVOURITES, vec![false; self.cells.len()]);
            let has_votes =
                |(_, votes): &(&usize, &[u16; LABELS_MAX])| votes[label] >= if is_favourite { 1 } else { VOTES_MIN };
            let mut sources: Vec<usize> = awake.iter().zip(&votes).filter(has_votes).map(|(&index, _)| index).collect();
            while let Some(source) = sources.pop() {
                for index in self.cells[source].neighbours().chain([source]) {
                    let cell = &self.cells[index];
                    if cell.is_awake
                        && !std::mem::replace(&mut area[index], true)
                        && is_favourite
                        && cell.tied_patches > 0
                    {
                        sources.push(index);
                    }
                }
            }
            let pixels = awake.iter().filter(|&&index| area[index]).flat_map(|&index| layout.pixels(index));
            move_to(self, labels, |_| label as Label, pixels, &mut cut);
        }
        self.set_awake(awake, false);
        self.show(labels);
    }

    /// Gives its best label to each pixel whose own costs so much that it was clipped. That is always a gain, and no
    /// palette need have named it. So a pin holds, and a label that is ruled out is never chosen.
    pub(crate) fn repair(&self, costs: &Costs<'_>, labels: &mut [Label]) {
        let mut best = [0; AREA];
        for &index in self.all.iter().filter(|&&index| self.cells[index].measures.dearest >= self.scale.clip) {
            let mut last = None;
            for (y, x) in self.layout.pixels(index) {
                let (Spot { diagonal, lane, .. }, cell) = (self.layout.spot((y, x)), &self.cells[index]);
                let (label, plane) =
                    (&mut labels[y * self.layout.width + x], cell.palette.plane(self.shown[y * self.layout.width + x]));
                let is_here = |(stub, _): &(&Stub, &[i16])| (stub.diagonal, stub.lane) == (diagonal, lane);
                let stubs = cell.rim.stubs.iter().zip(cell.rim.multipliers.chunks_exact(cell.palette.len()));
                let multipliers: i16 = stubs.filter(is_here).map(|(_, multipliers)| multipliers[plane]).sum();
                if cell.slot(diagonal, plane).cost.0[lane] - multipliers >= self.scale.clip {
                    if last.replace((y / SIDE, x / SIDE)) != Some((y / SIDE, x / SIDE)) {
                        costs.block(y / SIDE, x / SIDE).write_best(&mut best, SIDE);
                    }
                    *label = best[y % SIDE * SIDE + x % SIDE];
                }
            }
        }
    }

    /// Scores a labeling, whose `pixels` cost so much in the grid's units.
    pub(super) fn score(&self, labels: &[Label], pixels: u64) -> Score {
        let (model, width) = (self.model, self.layout.width);
        // The sum of the edges' strengths times their penalties, and those penalties: in all, and where there is a strength.
        let (mut charged, mut penalties, mut strong) = (0, 0, 0);
        vectorised!(model.isa, S => for (y, row) in labels.chunks_exact(width).enumerate() {
            let across = (&row[..width - 1], &row[1..], &self.planes.across[y * (width + 1) + 1..]);
            for later in [&self.planes.across, &self.planes.along].map(|it| it.as_ptr().wrapping_add((y + 2) * width)) {
                (0..width).step_by(16).for_each(|x| prefetch(later.wrapping_add(x)));
            }
            let above = &labels[y.saturating_sub(1) * width..][..width];
            for (firsts, seconds, strengths) in [across, (above, row, &self.planes.along[y * width..])] {
                each_difference::<S>(firsts, seconds, #[inline(always)] |x| {
                    let penalty = u64::from(model.penalty(firsts[x], seconds[x]));
                    charged += u64::from(strengths[x]) * penalty;
                    (penalties, strong) = (penalties + penalty, strong + if strengths[x] > 0 { penalty } else { 0 });
                });
            }
        });
        let energy = (pixels.min(1 << (56 - model.shift)) + charged) << model.shift;
        Score { energy: energy as i64, charges: [strong, penalties - strong] }
    }
}

/// Visits the places at which two rows of labels differ.
#[inline(always)]
fn each_difference<S: Simd>(one: &[Label], other: &[Label], mut visit: impl FnMut(usize)) {
    const RUN: usize = 64;
    for start in (0..one.len()).step_by(RUN) {
        let mut places = match (one[start..].first_chunk::<RUN>(), other[start..].first_chunk::<RUN>()) {
            (Some(one), Some(other)) => {
                u8x64::load_array_ref(S::proof(), one).simd_ne(u8x64::load_array_ref(S::proof(), other)).to_bitmask()
            }
            _ => (start..one.len()).fold(0, |places, x| places | u64::from(one[x] != other[x]) << (x - start)),
        };
        while places != 0 {
            visit(start + places.trailing_zeros() as usize);
            places &= places - 1;
        }
    }
}
