//! Blank areas, where a small gap can hide a large wrong area.
//!
//! A decoy that wins by a hair changes the energy by that hair, however many pixels it covers. So a wide blank is held
//! to a tolerance of its own, and the slack in and around it is *doubt* until that is met.

use seamline_model::Side;

use crate::settle::share;
use crate::sheet::{Sheet, Slack};
use crate::simd::Word;

/// A blank may keep this part of the tolerance, as a share of its own energy, and this part of what an edge can charge.
const TOLERANCE_PART: f64 = 0.25;
const EDGE_PART: f64 = 0.125;

/// However large the tile, a blank of this many blocks is wide.
const WIDE_BLOCKS: usize = 16;

/// Where a sheet is blank.
pub(crate) struct Blanks {
    /// By block: whether it is blank or touches one that is.
    pub watched: Vec<bool>,
    /// Whether one blank has as many blocks as a band across the sheet. A smaller one is in easy reach of its shores.
    pub is_wide: bool,
    blocks: Vec<usize>,
    /// The mean cap of their edges.
    cap: i64,
}

impl Blanks {
    pub fn find<W: Word>(sheet: &Sheet<'_, W>) -> Blanks {
        let all = 0..sheet.blocks.len();
        let blocks: Vec<usize> = all.clone().filter(|&index| sheet.blocks[index].input.is_blank).collect();
        let mut watched = vec![false; all.len()];
        blocks.iter().flat_map(|&index| sheet.around(index)).for_each(|index| watched[index] = true);

        let band = sheet.columns().max(all.len() / sheet.columns()).min(WIDE_BLOCKS);
        let strengths = blocks.iter().flat_map(|&index| &sheet.blocks[index].edges).flat_map(|edges| &edges.strengths);
        let (sum, count) = strengths.fold((0, 0), |(sum, count), strength| (sum + strength.wide(), count + 1));
        let cap = sum / i64::max(count, 1) * sheet.units.penalty.largest.wide();
        Blanks { watched, is_wide: largest_area(sheet, &blocks) >= band, blocks, cap }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The slack of the watched blocks.
    pub fn slack(&self, slack: &Slack) -> i64 {
        slack
            .blocks
            .iter()
            .zip(&self.watched)
            .filter(|&(&slack, &is_watched)| is_watched && slack > 0)
            .map(|(slack, _)| slack)
            .sum()
    }

    /// The most of that which is no cause for doubt.
    pub fn allowance(&self, slack: &Slack, tolerance: f64) -> i64 {
        if !self.is_wide {
            return i64::MAX;
        }
        let energy = self.blocks.iter().map(|&index| slack.energies[index]).sum();
        share(TOLERANCE_PART * tolerance, energy) + share(EDGE_PART, self.cap)
    }
}

/// The number of blocks in the largest connected part of the `blank` ones.
fn largest_area<W: Word>(sheet: &Sheet<'_, W>, blank: &[usize]) -> usize {
    let mut is_new: Vec<bool> = sheet.blocks.iter().map(|block| block.input.is_blank).collect();
    let mut area = |start: usize| {
        let (mut waiting, mut size) = (vec![start], 0);
        while let Some(index) = waiting.pop() {
            if std::mem::take(&mut is_new[index]) {
                size += 1;
                waiting.extend(Side::ALL.into_iter().filter_map(|side| sheet.beside(index, side)));
            }
        }
        size
    };
    blank.iter().map(|&start| area(start)).max().unwrap_or(0)
}
