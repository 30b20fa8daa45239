//! Where a labeling's gap lies.
//!
//! The messages rewrite the energy as the bound plus terms that are never below 0, so the gap is a sum of local
//! *local gaps*. Where the local gap of an area is 0, no change inside it can improve the labeling.

use seamline_model::{Label, Side};

use super::block::Block;
use super::{EDGE, Subproblem};
use crate::penalty::{VECTORS_MAX, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, vectorised};

/// A labeling's energy and local gap, by block. A block's energy includes the edges to its left and above, but no seam.
pub(crate) struct LocalGaps {
    pub energies: Vec<i64>,
    /// With the local gaps of the seams, these add up to the gap.
    pub blocks: Vec<i64>,
    is_measured: bool,
}

impl LocalGaps {
    pub fn new(blocks: usize) -> LocalGaps {
        LocalGaps { energies: vec![0; blocks], blocks: vec![0; blocks], is_measured: false }
    }

    /// The exact energy inside the subproblem.
    pub fn energy(&self) -> i64 {
        self.energies.iter().sum()
    }

    pub fn total(&self) -> i64 {
        self.blocks.iter().sum()
    }
}

impl<W: Word> Subproblem<'_, W> {
    /// Brings `local_gap` up to date after the blocks that are awake have been swept or labeled anew.
    pub fn measure(&self, labels: &[Label], local_gap: &mut LocalGaps) {
        let is_new = !std::mem::replace(&mut local_gap.is_measured, true);
        vectorised!(self.units.isa, S => for index in 0..self.blocks.len() {
            let reads = [Some(index), self.beside(index, Side::Left), self.beside(index, Side::Top)];
            if is_new || reads.into_iter().flatten().any(|index| self.blocks[index].is_awake) {
                (local_gap.energies[index], local_gap.blocks[index]) = self.measure_block::<S>(index, labels);
            }
        })
    }

    #[inline(always)]
    fn measure_block<S: Simd>(&self, index: usize, labels: &[Label]) -> (i64, i64) {
        let label =
            |block: &Block<W>, (y, x): (usize, usize)| labels[(block.top + y) * self.rect.width + block.left + x];
        let at = |block: &Block<W>, pixel, lanes: &[Lanes<W>]| {
            lanes.as_flattened()[block.palette.lane(label(block, pixel))].wide()
        };
        let block = &self.blocks[index];
        let (mut energy, mut messages) = (self.energy_inside(block, labels), 0);
        for side in Side::ALL {
            let pixels = (0..block.length(side)).map(|i| (i, block.pixel_along(side, i)));
            match (&block.rims[side as usize], self.beside(index, side)) {
                (Some(rim), _) => {
                    let n = block.vectors();
                    for ((_, pixel), (outgoing, steering)) in
                        pixels.zip(rim.seam_messages.chunks_exact(n).zip(rim.steering.chunks_exact(n)))
                    {
                        let mut least = W::In::<S>::splat(W::MAX);
                        for (outgoing, steering) in outgoing.iter().zip(steering) {
                            least = least.min(W::In::<S>::load(outgoing).add(Vector::load(steering)));
                        }
                        messages += at(block, pixel, steering) - least.least().wide();
                    }
                }
                (None, Some(other)) if !side.is_first() => {
                    for (i, pixel) in pixels {
                        let other = &self.blocks[other];
                        let first = other.pixel_along(side.opposite(), i);
                        energy += self.units.penalty.charge(
                            block.strength(pixel, side),
                            label(other, first),
                            label(block, pixel),
                        );
                        messages -= at(other, first, other.message(first, side.opposite()));
                    }
                }
                (None, Some(_)) => {
                    pixels.for_each(|(_, pixel)| messages += at(block, pixel, block.message(pixel, side)))
                }
                (None, None) => {}
            }
        }
        (energy, energy + messages - block.bound)
    }

    #[inline(always)]
    pub(super) fn energy_inside(&self, block: &Block<W>, labels: &[Label]) -> i64 {
        if let Some(unread) = &block.unread {
            return unread.energy;
        }
        // With a constant width, rows are compared in an instruction or two.
        if block.width == EDGE {
            self.energy_of(block, labels, EDGE)
        } else {
            self.energy_of(block, labels, block.width)
        }
    }

    #[inline(always)]
    fn energy_of(&self, block: &Block<W>, labels: &[Label], width: usize) -> i64 {
        let lanes = block.vectors() * LANES;
        let (labels, stride) = (&labels[block.top * self.rect.width + block.left..], self.rect.width);
        let row = |y: usize| &labels[y * stride..][..width];
        let (mut costs, mut edges) = (0, 0);
        for (y, row_costs) in block.costs.as_flattened().chunks_exact(width * lanes).enumerate() {
            for (x, &label) in row(y).iter().enumerate() {
                debug_assert!(block.palette.own_lane(label).is_some(), "a label in use has its own lane");
                costs += i64::from(row_costs[x * lanes + block.palette.lane(label)]);
            }
            edges += self.charges(&block.edges[0].strengths[y * (width + 1) + 1..], &row(y)[..width - 1], &row(y)[1..]);
            if y > 0 {
                edges += self.charges(&block.edges[1].strengths[y * width..], row(y - 1), row(y));
            }
        }
        (costs << self.units.shift) + edges
    }

    /// What a row of edges charges for the labels of their `first` and `second` pixels.
    #[inline(always)]
    fn charges(&self, strengths: &[W], first: &[Label], second: &[Label]) -> i64 {
        let (penalty, mut sum) = (&self.units.penalty, 0);
        if first != second || !penalty.has_zero_diagonal() {
            for ((&first, &second), &strength) in first.iter().zip(second).zip(strengths) {
                sum += penalty.charge(strength, first, second);
            }
        }
        sum
    }

    /// `[edge][vector]` over all labels: what the last sweep sent to the seam on one side.
    pub fn seam_messages(&self, side: Side) -> Vec<[W; LANES]> {
        let mut seam_messages = self.messages(self.along(side), side);
        for (outgoing, pixel) in seam_messages.chunks_exact_mut(self.units.vectors()).zip(self.along(side)) {
            let (block, pixel) = self.locate(pixel);
            let cap = self.units.penalty.cap(block.strength(pixel, side));
            outgoing.as_flattened_mut().iter_mut().for_each(|word| *word = cap - *word);
            outgoing.as_flattened_mut()[self.units.labels..].fill(cap);
        }
        seam_messages
    }

    /// The same for the lowest seam messages that lose nothing against the multipliers that the round began with. What
    /// lies between the two is the belief that the seam is given, which counts only if the other side disagrees.
    pub fn least_seam_messages(&self, side: Side) -> Vec<[W; LANES]> {
        let (mut all, mut buffer) = (Vec::new(), [[W::ZERO; LANES]; VECTORS_MAX]);
        vectorised!(self.units.isa, S => for (block, (y, x)) in self.along(side).map(|pixel| self.locate(pixel)) {
            let (Some(rim), n) = (&block.rims[side as usize], block.vectors()) else { continue };
            let (edge, lows) = (if side.is_upright() { y } else { x }, &mut buffer[..n]);
            let (outgoing, load) = (&rim.seam_messages[edge * n..][..n], W::In::<S>::load);
            for ((belief, outgoing), multiplier) in lows.iter_mut().zip(outgoing).zip(&rim.multipliers[edge * n..]) {
                *belief = load(outgoing).add(load(multiplier)).lanes();
            }
            level::<S, W>(lows, W::MAX);
            for (low, outgoing) in lows.iter_mut().zip(outgoing) {
                *low = load(outgoing).sub(load(outgoing).min(load(low))).lanes();
            }
            let start = all.len();
            all.resize(start + self.units.vectors(), [W::ZERO; LANES]);
            block.palette.expand(lows, self.units.labels, W::ZERO, &mut all[start..]);
        });
        all
    }
}
