//! Where a labeling's gap lies.
//!
//! The messages rewrite the energy as the bound plus terms that are never below 0, so the gap is a sum of
//! *local gaps*. Where the local gap of an area is 0, no change inside it can improve the labeling.

use seamline_model::{Label, Side};

use super::block::{Block, axis};
use super::palette::Run;
use super::{EDGE, Subproblem};
use crate::penalty::{VECTORS_MAX, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, sized, vectorised};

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

impl<W: Word> Block<W> {
    /// The sum over a run of vectors in this block's lanes, of each one's word at its label.
    #[inline(always)]
    fn sum_at<V: Word>(&self, vectors: &[Lanes<V>], run: Run, labels: &[Label]) -> i64 {
        let (words, lanes) = (vectors.as_flattened(), self.vectors() * LANES);
        let mut sum = 0;
        for (i, &label) in labels[..run.count].iter().enumerate() {
            sum += words[run.at(i) * lanes + self.palette.lane(label)].wide();
        }
        sum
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
        let block = &self.blocks[index];
        let mut energy = self.energy_inside(block, labels);
        let mut messages = 0;
        for side in Side::ALL {
            let own = self.labels_along(block, side, labels);
            let (run, edges) = (block.run(side), &block.edges[axis(side)]);
            match (&block.rims[side as usize], self.beside(index, side)) {
                (Some(rim), _) => {
                    let n = block.vectors();
                    for (outgoing, steering) in rim.seam_messages.chunks_exact(n).zip(rim.steering.chunks_exact(n)) {
                        let mut least = W::In::<S>::splat(W::MAX);
                        for (outgoing, steering) in outgoing.iter().zip(steering) {
                            least = least.min(W::In::<S>::load(outgoing).add(Vector::load(steering)));
                        }
                        messages -= least.least().wide();
                    }
                    messages += block.sum_at(&rim.steering, Run::packed(run.count), &own);
                }
                (None, Some(other)) if !side.is_first() => {
                    let other = &self.blocks[other];
                    let theirs = self.labels_along(other, side.opposite(), labels);
                    if theirs != own || !self.units.penalty.has_zero_diagonal() {
                        for ((edge, first), second) in run.iter().zip(theirs).zip(own) {
                            energy += self.units.penalty.charge(edges.strengths[edge], first, second);
                        }
                    }
                    messages -= other.sum_at(&other.edges[axis(side)].messages, other.run(side.opposite()), &theirs);
                }
                (None, Some(_)) => messages += block.sum_at(&edges.messages, run, &own),
                (None, None) => {}
            }
        }
        (energy, energy + messages - block.bound)
    }

    /// The labels along one side of a block, and 0 beyond its end.
    #[inline(always)]
    fn labels_along(&self, block: &Block<W>, side: Side, labels: &[Label]) -> [Label; EDGE] {
        let (y, x) = block.pixel_along(side, 0);
        let labels = &labels[(block.top + y) * self.rect.width + block.left + x..];
        let mut along = [0; EDGE];
        if !side.is_upright() && block.width == EDGE {
            along.copy_from_slice(&labels[..EDGE]);
            return along;
        }
        let step = if side.is_upright() { self.rect.width } else { 1 };
        for (i, label) in along[..block.length(side)].iter_mut().enumerate() {
            *label = labels[i * step];
        }
        along
    }

    #[inline(always)]
    pub(super) fn energy_inside(&self, block: &Block<W>, labels: &[Label]) -> i64 {
        if let Some(unread) = &block.unread {
            return unread.energy;
        }
        // With a constant width, rows are compared in an instruction or two.
        let width = block.width;
        sized!(width, [16] => self.energy_of(block, labels, width))
    }

    #[inline(always)]
    fn energy_of(&self, block: &Block<W>, labels: &[Label], width: usize) -> i64 {
        let (labels, stride) = (&labels[block.top * self.rect.width + block.left..], self.rect.width);
        let row = |y: usize| &labels[y * stride..][..width];
        let row_costs = |y: usize, labels: &[Label]| {
            debug_assert!(labels.iter().all(|&label| block.palette.own_lane(label).is_some()), "each has its own lane");
            let cost = |(x, &label)| block.costs((y, x)).as_flattened()[block.palette.lane(label)];
            labels.iter().enumerate().map(cost).map(|cost| self.units.cost(cost)).sum::<i64>()
        };
        let mut costs = block.rounded.as_ref().map_or(0, |rounded| rounded.costs);
        let mut edges = 0;
        for y in 0..block.height {
            match block.rounded.as_ref().map(|rounded| &rounded.labels[y][..width]) {
                Some(rounded) if rounded == row(y) => {}
                Some(rounded) => costs += row_costs(y, row(y)) - row_costs(y, rounded),
                None => costs += row_costs(y, row(y)),
            }
            edges += self.charges(&block.edges[0].strengths[y * (width + 1) + 1..], &row(y)[..width - 1], &row(y)[1..]);
            if y > 0 {
                edges += self.charges(&block.edges[1].strengths[y * width..], row(y - 1), row(y));
            }
        }
        costs + edges
    }

    /// What a row of edges charges for the labels of their `first` and `second` pixels.
    #[inline(always)]
    fn charges(&self, strengths: &[W], first: &[Label], second: &[Label]) -> i64 {
        let penalty = &self.units.penalty;
        if first == second && penalty.has_zero_diagonal() {
            return 0;
        }
        let edges = first.iter().zip(second).zip(&strengths[..first.len()]);
        if penalty.is_potts() {
            // A strength is less than an eighth of 2^31, so a row of them fits. This form is vectorised.
            let charges = edges.map(|((first, second), strength)| strength.get() * u32::from(first != second));
            return charges.sum::<u32>().into();
        }
        edges.map(|((&first, &second), &strength)| penalty.charge(strength, first, second)).sum()
    }

    /// `[edge][vector]` over all labels: what the last sweep sent to the seam on one side.
    pub fn seam_messages(&self, side: Side) -> Vec<[W; LANES]> {
        let mut seam_messages = self.messages(self.along(side), side);
        let edges = seam_messages.chunks_exact_mut(self.units.vectors()).zip(self.along(side));
        vectorised!(self.units.isa, S => for (outgoing, pixel) in edges {
            let (block, pixel) = self.locate(pixel);
            let cap = self.units.penalty.cap(block.strength(pixel, side));
            for lanes in &mut *outgoing {
                *lanes = W::In::<S>::splat(cap).sub(Vector::load(lanes)).lanes();
            }
            outgoing.as_flattened_mut()[self.units.labels..].fill(cap);
        });
        seam_messages
    }

    /// The same for the lowest seam messages that lose nothing against the multipliers that the round began with. What
    /// lies between the two is the belief that the seam is given, which counts only if the other side disagrees.
    pub fn least_seam_messages(&self, side: Side) -> Vec<[W; LANES]> {
        let mut all = Vec::with_capacity(self.along(side).count() * self.units.vectors());
        let mut buffer = [[W::ZERO; LANES]; VECTORS_MAX];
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
