//! Expansion moves (Boykov, Veksler and Zabih 2001), for where rounding is poor: blanks, ties and strong coupling.
//!
//! Each pixel of an area keeps its label or takes one label `t`, and a minimum cut finds the best such choice. An edge
//! with the charges `A` (both keep), `B` (the second takes), `C` (the first takes) and `D` (both take) is
//!
//! ```text
//! A  +  (C - A - h) [first takes]  +  (D - C + h) [second takes]
//!    +  (B + C - A - D - h) [only the second takes]  +  h [only the first takes]
//! ```
//!
//! for any `h`; half of `B + C - A - D` keeps even areas free of flow. Where a table makes that negative it is raised
//! to 0, and so the result is only a proposal, to be fused with the labeling.
//!
//! With a label of its own in place of `t` for each pixel, the same cut is a fusion move (Lempitsky and others 2010).

use std::cmp::Reverse;

use seamline_model::{LABELS_MAX, Label};

use super::cut::Cut;
use super::differences;
use crate::simd::Word;
use crate::subproblem::Subproblem;

/// A cut over a blank is dear, and noise puts every label somewhere in it. So only this many, those with the most
/// votes, may fill any blank that they reach. The others are tried around the blocks where they have this many votes.
const FAVOURITES: usize = 4;
const VOTES_MIN: u16 = 16;

/// The votes of a pixel that a seam steers to a label, which may stand for a large area beyond.
const SEAM_VOTES: u16 = 4;

impl<W: Word> Subproblem<'_, W> {
    /// Tries, in the blocks that are awake, each label that is in use close by in `labels` or in `rival`.
    pub fn expand(&self, labels: &mut [Label], rival: &[Label]) {
        let (awake, mut cut) = (self.awake(), Cut::new(labels.len()));
        let (mut votes, mut totals) = (vec![[0; LABELS_MAX]; self.blocks.len()], [0; LABELS_MAX]);
        for &index in &awake {
            votes[index] = self.votes(index, labels, rival);
            totals.iter_mut().zip(votes[index]).for_each(|(total, votes)| *total += usize::from(votes));
        }
        let mut ranking: Vec<usize> = (0..self.units.labels).filter(|&label| totals[label] > 0).collect();
        ranking.sort_by_key(|&label| Reverse(totals[label]));
        for (rank, label) in ranking.into_iter().enumerate() {
            let is_favourite = rank < FAVOURITES;
            let mut area = vec![false; self.blocks.len()];
            let votes_min = if is_favourite { 1 } else { VOTES_MIN };
            let mut sources: Vec<usize> =
                awake.iter().copied().filter(|&index| votes[index][label] >= votes_min).collect();
            while let Some(source) = sources.pop() {
                for index in self.around(source).filter(|&index| self.blocks[index].is_awake) {
                    if !std::mem::replace(&mut area[index], true) && is_favourite && self.blocks[index].input.is_flat {
                        sources.push(index);
                    }
                }
            }
            let pixels = (0..area.len()).filter(|&index| area[index]).flat_map(|index| self.pixels_of(index));
            self.move_to(labels, |_| label as Label, pixels, &mut cut);
        }
    }

    fn pixels_of(&self, index: usize) -> impl Iterator<Item = (usize, usize)> {
        let block = &self.blocks[index];
        block.pixels().map(|(y, x)| (block.top + y, block.left + x))
    }

    /// For each label, the block's pixels that have it in either labeling, and those that a seam steers to it.
    fn votes(&self, index: usize, labels: &[Label], rival: &[Label]) -> [u16; LABELS_MAX] {
        let (block, mut votes) = (&self.blocks[index], [0; LABELS_MAX]);
        for pixel in self.pixels_of(index).map(|(y, x)| y * self.rect.width + x) {
            votes[labels[pixel] as usize] += 1;
            votes[rival[pixel] as usize] += 1;
        }
        for rim in block.rims.iter().flatten() {
            for steering in rim.steering.chunks_exact(block.vectors()) {
                let steered = steering.as_flattened().iter().zip(block.palette.singles());
                steered.min().into_iter().for_each(|(_, &label)| votes[label as usize] += SEAM_VOTES);
            }
        }
        votes
    }

    /// Takes into `labels` the best part of `proposal`, which may be any set of the pixels at which they differ.
    pub fn fuse_by_cut(&self, labels: &mut [Label], proposal: &[Label]) {
        let pixels = differences(labels, proposal).into_iter().map(|pixel| self.place(pixel));
        self.move_to(labels, |pixel| proposal[pixel], pixels, &mut Cut::new(proposal.len()));
    }

    /// Lets each of some `pixels` keep its label or take the `proposed` one, whichever is best for all together.
    fn move_to(
        &self,
        labels: &mut [Label],
        proposed: impl Fn(usize) -> Label,
        pixels: impl Iterator<Item = (usize, usize)>,
        cut: &mut Cut,
    ) {
        cut.clear();
        for place in pixels {
            let pixel = place.0 * self.rect.width + place.1;
            let (old, new) = (labels[pixel], proposed(pixel));
            if old != new
                && let (Some(keep), Some(take)) = (self.steered_cost(place, old), self.steered_cost(place, new))
            {
                cut.add_node(pixel, take - keep);
            }
        }
        for node in 0..cut.nodes() {
            let pixel = cut.pixel(node);
            for (side, arm) in self.arms(self.place(pixel)).into_iter().enumerate() {
                let (own, theirs, new) = (labels[pixel], labels[arm.other], proposed(pixel));
                let (a, c) = (self.charge(arm, own, theirs), self.charge(arm, new, theirs));
                match cut.node(arm.other).filter(|_| arm.other != pixel) {
                    None => cut.add_cost(node, c - a),
                    Some(other) if arm.is_first => {
                        let their_new = proposed(arm.other);
                        let (b, d) = (self.charge(arm, own, their_new), self.charge(arm, new, their_new));
                        let both = (b + c - a - d).max(0);
                        cut.add_cost(node, c - a - both / 2);
                        cut.add_cost(other, d - c + both / 2);
                        cut.add_edge(node, side, other, both - both / 2, both / 2);
                    }
                    Some(_) => {}
                }
            }
        }
        let mut takers = cut.solve().peekable();
        if takers.peek().is_none() {
            return;
        }
        let mut proposal = labels.to_vec();
        takers.for_each(|pixel| proposal[pixel] = proposed(pixel));
        self.fuse(labels, &proposal);
    }
}
