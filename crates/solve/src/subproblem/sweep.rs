//! A sweep over the blocks that are awake, and what happens at their sides.
//!
//! The bound is a sum of one term for each block, as its last backward pass left it. A sleeping block's term rests on
//! the messages on its right and lower sides, so those are held fixed, and so are the ones that it sent. A sweep of
//! the others is then still a block step on the same dual.

use seamline_model::Side;

use super::Subproblem;
use super::block::{Block, axis, way_out};
use super::palette::Crossing;
use super::pass::{ahead, pass};
use crate::penalty::{Penalty, VECTORS_MAX, Way, level};
use crate::simd::{LANES, Lanes, Prefetch, Simd, Vector, Word, vectorised};
use crate::units::Units;

/// What the seams to the right and below do with the belief that a forward pass drains towards them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Seams {
    /// They keep half, and the backward pass takes the other half to the other two sides.
    Open,
    /// They give it all back. What a seam keeps is taken up again by the next sweep, which carries it
    /// a step further along the seam. In a blank those steps add up to a current that chokes the rows beside it.
    Closed,
}

impl<W: Word> Subproblem<'_, W> {
    /// One pass forward and one back.
    pub fn sweep(&mut self, seams: Seams) {
        self.pass_forward(seams);
        self.pass_backward();
    }

    /// The first half of a sweep. It leaves each inner edge with its message to its second pixel.
    pub fn pass_forward(&mut self, seams: Seams) {
        let (units, mut held) = (self.units, [Vec::new(), Vec::new()]);
        vectorised!(units.isa, S => for (index, next) in self.tour(Way::Forward) {
            self.blocks[index].restore_multipliers();
            for side in ahead(Way::Backward) {
                if let Some([block, other]) = self.pair(index, side).filter(|[_, other]| !other.is_awake) {
                    block.take_debt::<S>(side, other, units);
                }
            }
            for (side, held) in ahead(Way::Forward).into_iter().zip(&mut held) {
                if let Some([block, _]) = self.pair(index, side).filter(|[_, other]| !other.is_awake) {
                    block.read_side(side, held);
                }
            }
            pass::<S, W, true>(&mut self.blocks[index], units, next);
            let mut caps = 0;
            for (side, held) in ahead(Way::Forward).into_iter().zip(&held) {
                match self.pair(index, side) {
                    Some([block, other]) if other.is_awake => _ = block.send::<S>(side, other, units),
                    Some([block, _]) => block.write_side(side, held),
                    None => caps += self.blocks[index].send_to_seam::<S>(side, seams, &units.penalty),
                }
            }
            self.blocks[index].bound = -caps;
        })
    }

    /// The second half of a sweep.
    pub fn pass_backward(&mut self) {
        let units = self.units;
        vectorised!(units.isa, S => for (index, next) in self.tour(Way::Backward) {
            let mut constants = pass::<S, W, false>(&mut self.blocks[index], units, next);
            for side in ahead(Way::Backward) {
                match self.pair(index, side) {
                    Some([block, other]) if other.is_awake => constants += block.send::<S>(side, other, units),
                    Some([block, other]) => constants += block.pay_debt::<S>(side, other, units),
                    None => _ = self.blocks[index].send_to_seam::<S>(side, Seams::Open, &units.penalty),
                }
            }
            self.blocks[index].bound += constants;
        })
    }

    /// The blocks that are awake, in the order of a pass, each with the memory of the one after it.
    pub(super) fn tour(&self, way: Way) -> Vec<(usize, Prefetch)> {
        let mut awake = self.awake();
        if way == Way::Backward {
            awake.reverse();
        }
        let next = |i: usize| self.blocks[awake[(i + 1).min(awake.len() - 1)]].prefetch();
        (0..awake.len()).map(|i| (awake[i], next(i))).collect()
    }

    /// A block and the one beside it.
    #[inline(always)]
    fn pair(&mut self, index: usize, side: Side) -> Option<[&mut Block<W>; 2]> {
        let other = self.beside(index, side)?;
        self.blocks.get_disjoint_mut([index, other]).ok()
    }
}

impl<W: Word> Block<W> {
    #[inline(always)]
    fn read_side(&self, side: Side, messages: &mut Vec<Lanes<W>>) {
        messages.clear();
        for i in 0..self.length(side) {
            messages.extend_from_slice(self.message(self.pixel_along(side, i), side));
        }
    }

    #[inline(always)]
    fn write_side(&mut self, side: Side, messages: &[Lanes<W>]) {
        for (i, message) in messages.chunks_exact(self.vectors()).enumerate() {
            self.message_mut(self.pixel_along(side, i), side).copy_from_slice(message);
        }
    }

    /// Takes back what the last sweep sent to the seams.
    #[inline(always)]
    fn restore_multipliers(&mut self) {
        for side in Side::ALL {
            if let Some(rim) = self.rims[side as usize].take() {
                self.write_side(side, &rim.multipliers);
                self.rims[side as usize] = Some(rim);
            }
        }
    }

    /// Finds what the last sweep sent to the seams from what it told the pixels.
    pub(super) fn recover_seam_messages(&mut self, penalty: &Penalty<W>) {
        for side in Side::ALL {
            let Some(mut rim) = self.rims[side as usize].take() else { continue };
            for (i, outgoing) in
                rim.seam_messages.as_flattened_mut().chunks_exact_mut(self.vectors() * LANES).enumerate()
            {
                let pixel = self.pixel_along(side, i);
                let (cap, told) = (penalty.cap(self.strength(pixel, side)), self.message(pixel, side).as_flattened());
                outgoing.iter_mut().zip(told).for_each(|(outgoing, &told)| *outgoing = cap - told);
            }
            self.rims[side as usize] = Some(rim);
        }
    }

    /// Leaves with the seam on `side`, if there is one, a part of what a pass brought there.
    ///
    /// The pixel is told `cap - outgoing`; the sum of the caps is returned.
    #[inline(always)]
    fn send_to_seam<S: Simd>(&mut self, side: Side, seams: Seams, penalty: &Penalty<W>) -> i64 {
        let Some(mut rim) = self.rims[side as usize].take() else { return 0 };
        let (n, mut caps) = (self.vectors(), 0);
        for (i, (outgoing, multiplier)) in
            rim.seam_messages.chunks_exact_mut(n).zip(rim.multipliers.chunks_exact(n)).enumerate()
        {
            let pixel = self.pixel_along(side, i);
            let cap = penalty.cap(self.strength(pixel, side));
            let (load, all) = (W::In::<S>::load, W::In::<S>::splat(cap));
            for ((outgoing, multiplier), message) in
                outgoing.iter_mut().zip(multiplier).zip(self.message_mut(pixel, side))
            {
                let (brought, before) = (load(message), all.sub(load(multiplier)));
                let left = match (side.is_first(), seams) {
                    (true, Seams::Closed) => before,
                    (true, Seams::Open) => brought.add(before).half(),
                    (false, _) => brought,
                };
                (*outgoing, *message) = (left.lanes(), all.sub(left).lanes());
            }
            caps += cap.wide();
        }
        self.rims[side as usize] = Some(rim);
        caps
    }

    /// Sends the outgoing messages that a pass made through `side` to the block there. Returns the constants taken off.
    #[inline(always)]
    fn send<S: Simd>(&self, side: Side, receiver: &mut Block<W>, units: &Units<W>) -> i64 {
        let (facing, n) = (receiver.edges_along(side.opposite()), receiver.vectors());
        let crossing = Crossing::new(&self.palette, &receiver.palette, units);
        let (own, theirs) = (&self.edges[axis(side)], &mut receiver.edges[axis(side)].messages);
        if units.penalty.is_potts() {
            let (edges, m) = (self.edges_along(side).zip(facing), self.vectors());
            let outgoing = edges.map(
                #[inline(always)]
                |(edge, other)| (own.message(edge, m), own.strengths[edge], other),
            );
            crossing.translation.apply_all::<S>(outgoing, theirs);
            return 0;
        }
        let mut constants = 0;
        for (edge, other) in self.edges_along(side).zip(facing) {
            let (outgoing, message) = (own.message(edge, self.vectors()), &mut theirs[other * n..][..n]);
            constants += crossing.send::<S>(way_out(side), own.strengths[edge], outgoing, message).wide();
        }
        constants
    }

    /// Takes the complement of the messages that a sleeping block to the left or above has already been sent.
    #[inline(always)]
    fn take_debt<S: Simd>(&mut self, side: Side, sleeper: &Block<W>, units: &Units<W>) {
        let (edges, n) = (self.edges_along(side), self.vectors());
        let crossing = Crossing::new(&sleeper.palette, &self.palette, units);
        let (own, theirs) = (&mut self.edges[axis(side)], &sleeper.edges[axis(side)]);
        let debt = &mut [[W::ZERO; LANES]; VECTORS_MAX][..sleeper.vectors()];
        for (edge, other) in edges.zip(sleeper.edges_along(side.opposite())) {
            let strength = own.strengths[edge];
            for (debt, sent) in debt.iter_mut().zip(theirs.message(other, sleeper.vectors())) {
                *debt = W::In::<S>::splat(units.penalty.cap(strength)).sub(Vector::load(sent)).lanes();
            }
            level::<S, W>(debt, W::MAX);
            crossing.send::<S>(Way::Forward, strength, debt, &mut own.messages[edge * n..][..n]);
        }
    }

    /// The least by which the messages that a sleeping block would now be sent exceed those that it has.
    #[inline(always)]
    fn pay_debt<S: Simd>(&self, side: Side, sleeper: &Block<W>, units: &Units<W>) -> i64 {
        let crossing = Crossing::new(&self.palette, &sleeper.palette, units);
        let (own, theirs) = (&self.edges[axis(side)], &sleeper.edges[axis(side)]);
        let (sent, mut constants) = (&mut [[W::ZERO; LANES]; VECTORS_MAX][..sleeper.vectors()], 0);
        for (edge, other) in self.edges_along(side).zip(sleeper.edges_along(side.opposite())) {
            let (strength, outgoing) = (own.strengths[edge], own.message(edge, self.vectors()));
            let cap = units.penalty.cap(strength);
            constants += crossing.send::<S>(Way::Backward, strength, outgoing, sent).wide() - cap.wide();
            let mut excess = W::In::<S>::splat(W::MAX);
            for (sent, owed) in sent.iter().zip(theirs.message(other, sleeper.vectors())) {
                excess = excess.min(W::In::<S>::load(sent).add(Vector::splat(cap)).sub(Vector::load(owed)));
            }
            constants += excess.least().wide();
        }
        constants
    }
}
