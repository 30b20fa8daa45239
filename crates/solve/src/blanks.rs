//! Blank areas, where a small gap can hide a large wrong area.
//!
//! A decoy that wins by a hair changes the energy by that hair, however many pixels it covers. So a wide blank is held
//! to a tolerance of its own, and the local gap in and around it is *doubt* until that is met.

use seamline_model::Side;

use crate::schedule::share;
use crate::simd::Word;
use crate::subproblem::{LocalGaps, Subproblem};

/// A blank may keep this part of the tolerance, as a share of its own energy, and this part of what an edge can charge.
const TOLERANCE_PART: f64 = 0.25;
const EDGE_PART: f64 = 0.125;

/// However large the tile, a blank of this many blocks is wide.
const WIDE_BLOCKS: usize = 16;

/// Where a subproblem is blank.
pub(crate) struct Blanks {
    /// By block: whether it is blank or touches one that is.
    pub watched: Vec<bool>,
    /// Whether one blank has as many blocks as a band across the subproblem. A smaller one is in easy reach of its
    /// shores.
    pub is_wide: bool,
    blocks: Vec<usize>,
    /// The mean cap of their edges.
    cap: i64,
}

impl Blanks {
    pub fn find<W: Word>(subproblem: &Subproblem<'_, W>) -> Blanks {
        let all = 0..subproblem.blocks.len();
        let blocks: Vec<usize> = all.clone().filter(|&index| subproblem.blocks[index].input.is_blank).collect();
        let mut watched = vec![false; all.len()];
        blocks.iter().flat_map(|&index| subproblem.around(index)).for_each(|index| watched[index] = true);

        let band = subproblem.columns().max(all.len() / subproblem.columns()).min(WIDE_BLOCKS);
        let strengths =
            blocks.iter().flat_map(|&index| &subproblem.blocks[index].edges).flat_map(|edges| &edges.strengths);
        let (sum, count) = strengths.fold((0, 0), |(sum, count), strength| (sum + strength.wide(), count + 1));
        let cap = sum / i64::max(count, 1) * subproblem.units.penalty.largest.wide();
        Blanks { watched, is_wide: largest_area(subproblem, &blocks) >= band, blocks, cap }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The local gap of the watched blocks.
    pub fn local_gap(&self, local_gap: &LocalGaps) -> i64 {
        local_gap
            .blocks
            .iter()
            .zip(&self.watched)
            .filter(|&(&local_gap, &is_watched)| is_watched && local_gap > 0)
            .map(|(local_gap, _)| local_gap)
            .sum()
    }

    /// The most of that which is not suspect.
    pub fn allowance(&self, local_gap: &LocalGaps, tolerance: f64) -> i64 {
        if !self.is_wide {
            return i64::MAX;
        }
        let energy = self.blocks.iter().map(|&index| local_gap.energies[index]).sum();
        share(TOLERANCE_PART * tolerance, energy) + share(EDGE_PART, self.cap)
    }
}

/// The number of blocks in the largest connected part of the `blank` ones.
fn largest_area<W: Word>(subproblem: &Subproblem<'_, W>, blank: &[usize]) -> usize {
    let mut is_new: Vec<bool> = subproblem.blocks.iter().map(|block| block.input.is_blank).collect();
    let mut area = |start: usize| {
        let (mut waiting, mut size) = (vec![start], 0);
        while let Some(index) = waiting.pop() {
            if std::mem::take(&mut is_new[index]) {
                size += 1;
                waiting.extend(Side::ALL.into_iter().filter_map(|side| subproblem.beside(index, side)));
            }
        }
        size
    };
    blank.iter().map(|&start| area(start)).max().unwrap_or(0)
}
