//! Where a labeling's gap lies.
//!
//! The messages rewrite the energy as the bound plus terms that are never below 0, so the gap is a sum of local
//! *slacks*. Where the slack of an area is 0, no change inside it can improve the labeling.

use seamline_model::{Label, Side};

use super::Sheet;
use super::block::Block;
use crate::simd::{LANES, Word};

pub(crate) struct Slack {
    /// The exact energy inside the sheet.
    pub energy: i64,
    /// By block. With the slacks of the seams, these add up to the gap.
    pub blocks: Vec<i64>,
}

impl<W: Word> Sheet<'_, W> {
    /// Call after a sweep, with labels that each have a lane of their own.
    pub fn slack(&self, labels: &[Label]) -> Slack {
        let mut slack = Slack { energy: 0, blocks: vec![0; self.blocks.len()] };
        for (index, block) in self.blocks.iter().enumerate() {
            let label = |(y, x): (usize, usize)| labels[(block.top + y) * self.rect.width + block.left + x];
            let inside = self.energy_inside(block, labels);
            slack.energy += inside;
            slack.blocks[index] += inside - block.bound;
            for side in Side::ALL {
                let pixels = (0..block.length(side)).map(|i| block.pixel_along(side, i));
                if let Some(rim) = &block.rims[side as usize] {
                    for (pixel, offer) in pixels.zip(rim.offers.chunks_exact(block.vectors())) {
                        slack.blocks[index] -= offer.as_flattened()[block.palette.lane(label(pixel))].wide();
                    }
                } else if let Some(other) = self.beside(index, side).filter(|_| side.is_first()) {
                    for (y, x) in pixels {
                        let (first, second) =
                            (label((y, x)), label(if side.is_upright() { (y, x + 1) } else { (y + 1, x) }));
                        let message = block.message((y, x), side).as_flattened()[block.palette.lane(first)].wide();
                        let charge = self.units.penalty.charge(block.strength((y, x), side), first, second);
                        slack.energy += charge;
                        slack.blocks[index] += message;
                        slack.blocks[other] += charge - message;
                    }
                }
            }
        }
        slack
    }

    fn energy_inside(&self, block: &Block<W>, labels: &[Label]) -> i64 {
        let (width, lanes) = (block.width, block.vectors() * LANES);
        let row = |y: usize| &labels[(block.top + y) * self.rect.width + block.left..][..width];
        let charges = |strengths: &[W], first: &[Label], second: &[Label]| -> i64 {
            let ends = first.iter().zip(second);
            ends.zip(strengths).map(|((&first, &second), &w)| self.units.penalty.charge(w, first, second)).sum()
        };
        let (mut costs, mut edges) = (0, 0);
        for (y, row_costs) in block.costs.as_flattened().chunks_exact(width * lanes).enumerate() {
            for (&label, pixel) in row(y).iter().zip(row_costs.chunks_exact(lanes)) {
                costs += i64::from(pixel[block.palette.own_lane(label).expect("a label in use has its own lane")]);
            }
            edges += charges(&block.edges[0].strengths[y * (width + 1) + 1..], row(y), &row(y)[1..]);
            if y > 0 {
                edges += charges(&block.edges[1].strengths[y * width..], row(y - 1), row(y));
            }
        }
        (costs << self.units.shift) + edges
    }

    /// Whether a block is blank or touches one that is. There a small gap can hide a large wrong area.
    pub fn is_watched(&self, index: usize) -> bool {
        self.around(index).any(|near| self.blocks[near].is_blank)
    }

    /// `[edge][vector]` over all labels: what the last sweep offered to the seam on one side.
    pub fn offers(&self, side: Side) -> Vec<[W; LANES]> {
        let mut offers = self.messages(self.along(side), side);
        for (offer, pixel) in offers.chunks_exact_mut(self.units.vectors()).zip(self.along(side)) {
            let (block, pixel) = self.locate(pixel);
            let cap = self.units.penalty.cap(block.strength(pixel, side));
            offer.as_flattened_mut().iter_mut().for_each(|word| *word = cap - *word);
            offer.as_flattened_mut()[self.units.labels..].fill(cap);
        }
        offers
    }
}
