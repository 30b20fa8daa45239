//! Chooses the labels and the areas of expansion moves.

use std::cmp::Reverse;

use seamline_model::{LABELS_MAX, Label};
use seamline_wavefront::moves::{Cut, move_to};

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
            move_to(self, labels, |_| label as Label, pixels, &mut cut);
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
}
