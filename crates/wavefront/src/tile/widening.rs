//! Finds the cells whose palettes hold the bound back, and the labels that they lack.

use std::cmp::Reverse;

use fearless_simd::prelude::*;
use seamline_model::planes::Costs;
use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label, Side, vectorised};

use super::Tile;
use crate::cell::Cell;
use crate::lanes::{DEPTH, LANES, Words, load};
use crate::screening::Wish;

/// A cell is suspect if it has this many times its share of the aim.
const SUSPECT_SHARES: i64 = 4;

/// In a *blank* the rest is among the labels that tie. It costs less than this part of a weight.
const BLANK_PART: i32 = 4;

/// The most labels from around a blank that all its cells name.
const SHORE_LABELS_MAX: usize = 12;

impl Cell {
    /// Wishes for those of some `labels` that it lacks, where their edges have `weights`.
    #[inline(always)]
    fn adopt<S: Simd>(&self, labels: &Words, weights: &Words, wish: &mut Wish) {
        let mut is_known = load::<S>(weights).simd_eq(0);
        for &code in &self.palette.codes {
            is_known |= load::<S>(labels).simd_eq(code);
        }
        let mut lanes = !is_known.to_bitmask() as u32;
        while lanes != 0 {
            let code = labels.0[lanes.trailing_zeros() as usize];
            wish.name(code as Label);
            lanes &= !load::<S>(labels).simd_eq(code).to_bitmask() as u32;
        }
    }
}

impl Tile<'_> {
    /// Of the cells that are `awake`, each of which may keep a gap of `each`, one whose rest would have won pixels is
    /// widened. The rest can also loosen the bound through a fractional solution, which no regret shows, so if it
    /// `is_suspicious` a large gap is reason enough. A cell that has a gap, or lies beside a split one, also names the labels that
    /// touch it. Bare cells get their planes.
    pub(crate) fn widen(&mut self, costs: &Costs<'_>, awake: &[usize], each: i64, is_suspicious: bool) {
        let bare = awake.iter().filter(|&&index| self.cells[index].is_bare());
        self.screen(costs, bare.map(|&index| (index, self.wish(index))).collect(), true);
        let blanks =
            Vec::from_iter(awake.iter().copied().filter(|&index| self.cells[index].has_rest_within(BLANK_PART)));
        let mut wishes = Vec::new();
        let shores = self.shore_labels(&blanks);
        for &index in awake.iter().filter(|&&index| self.cells[index].palette.has_rest()) {
            let (cell, mut wish, gap) = (&self.cells[index], self.wish(index), self.local_gap(index));
            for other in cell.neighbours().filter(|_| self.scale.ban.times > 0) {
                if gap.max(self.local_gap(other)) > each {
                    self.name_forbidden(&self.cells[other], cell, &mut wish);
                }
            }
            if gap > each || cell.neighbours().any(|other| self.cells[other].palette.is_split) {
                vectorised!(self.model.isa, S => self.name_touching::<S>(cell, &mut wish));
            }
            if blanks.binary_search(&index).is_ok() {
                shores.iter().for_each(|&label| wish.name(label));
            }
            if i64::from(cell.measures.regret) > each || (is_suspicious && gap > SUSPECT_SHARES * each) {
                wish.widenings = wish.widenings.saturating_add(1);
            }
            if wish.widenings > cell.widenings || wish.named.len() > cell.palette.named.len() {
                wishes.push((index, wish));
            }
        }
        self.screen(costs, wishes, true);
    }

    /// The labels that most often touch a blank. Two that both passed into its rest would meet there at no cost.
    fn shore_labels(&self, blanks: &[usize]) -> Vec<Label> {
        if blanks.is_empty() {
            return Vec::new();
        }
        let mut counts = [0u32; LABELS_MAX];
        for &index in blanks {
            for other in self.cells[index].neighbours().chain([index]) {
                self.cells[other].labels[DEPTH / 2].0.iter().for_each(|&code| counts[usize::from(code as Label)] += 1);
            }
        }
        let mut labels: Vec<Label> = (0..=Label::MAX).filter(|&label| counts[usize::from(label)] > 0).collect();
        labels.sort_by_key(|&label| Reverse(counts[usize::from(label)]));
        labels.truncate(SHORE_LABELS_MAX);
        labels
    }

    /// Wishes for the labels that an `other` cell uses, and that may not touch one that this cell names. Its messages must
    /// keep those away, although they do not touch it.
    fn name_forbidden(&self, other: &Cell, cell: &Cell, wish: &mut Wish) {
        let Some(table) = &self.model.table else { return };
        for (&label, &code) in other.palette.named.iter().zip(&other.palette.codes) {
            if !cell.palette.names(label)
                && cell.palette.named.iter().any(|&own| table.penalty(own, label) > table.greatest)
                && other.labels.iter().any(|labels| labels.0.contains(&code))
            {
                wish.name(label);
            }
        }
    }

    /// Wishes for the labels of the pixels around a cell, where an edge joins them to it.
    #[inline(always)]
    fn name_touching<S: Simd>(&self, cell: &Cell, wish: &mut Wish) {
        let beside = |side| cell.beside(side).map(|other| &self.cells[other].labels);
        for (side, diagonal, edge) in [(Side::Left, DEPTH - 1, 0), (Side::Right, 0, DEPTH)] {
            if let Some(labels) = beside(side) {
                cell.adopt::<S>(&labels[diagonal], &cell.weights.across[edge], wish);
            }
        }
        let (mut labels, mut weights) = (Words::default(), Words::default());
        let rims = [(Side::Top, LANES - 1, &cell.weights.above, 0), (Side::Bottom, 0, &cell.weights.below, DEPTH)];
        for (side, lane, own, first) in rims {
            let Some(others) = beside(side) else { continue };
            for i in 0..DEPTH {
                (labels.0[first + i], weights.0[first + i]) = (others[i].0[lane], own[i].0[LANES - 1 - lane]);
            }
        }
        cell.adopt::<S>(&labels, &weights, wish);
    }
}
