//! One label against all the others, as a flow. In a blank this does at once what sweeps do by diffusion.
//!
//! A pixel's *belief* is its cost plus its four messages, and the bound is the sum of the least beliefs. For a label
//! `a`, a pixel's *surplus* and the *room* of a Potts edge that gives it the message `m` are
//!
//! ```text
//! surplus = belief(a) - min over x != a of belief(x),        room = w + m(a) - max over x != a of m(x)
//! ```
//!
//! Lowering `m(a)` by no more than the room, and raising the other end's by as much, moves surplus across the edge and
//! leaves no pair of labels charged less than 0. Surplus that leaves a pixel lowers nothing, and surplus that fills a
//! deficit raises the bound. So the best such step is a maximum flow.

use std::array::from_fn;

use seamline_model::{LABELS_MAX, Label, Side};

use super::Subproblem;
use super::block::Block;
use crate::network::Network;
use crate::penalty::{VECTORS_MAX, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, vectorised};
use crate::units::Units;

/// A number for each edge of each seam, by [`Side`].
pub(crate) type AlongSeams = [Vec<i32>; 4];

impl<W: Word> Subproblem<'_, W> {
    /// Gets the losers out of the way. Returns each label's deficit in the blank blocks, up to a cap a pixel.
    ///
    /// A backward pass drives the surplus of every losing label as far as it can. So the losers fill each edge one way,
    /// and leave no room for a flow the other way. Here each pixel hands its surplus forward again, but only until a
    /// label flows as the pixel's best one does.
    pub fn make_way(&mut self) -> [i64; LABELS_MAX] {
        let (units, mut deficits) = (self.units, [0; LABELS_MAX]);
        vectorised!(units.isa, S => for index in self.awake() {
            let is_open = Side::ALL.map(|side| self.beside(index, side).is_some_and(|other| self.blocks[other].is_awake));
            self.face_neighbours::<S>(index);
            self.blocks[index].make_way::<S>(units, is_open, &mut deficits);
        });
        deficits
    }

    /// A label's flow problem, over the blocks that are awake and keep it apart, and the rooms of the seams.
    pub fn network(&mut self, label: Label) -> (Network, AlongSeams) {
        let (units, mut network) = (self.units, Network::new(self.rect.height, self.rect.width));
        let mut exits = Side::ALL.map(|side| vec![0; self.along(side).count()]);
        vectorised!(units.isa, S => for index in 0..self.blocks.len() {
            let Some(lane) = self.flowing_lane(index, label) else { continue };
            let is_open = Side::ALL.map(|side| self.beside(index, side).and_then(|other| self.flowing_lane(other, label)).is_some());
            self.face_neighbours::<S>(index);
            self.blocks[index].fill::<S>(units, lane, is_open, &mut network);
            self.blocks[index].measure_exits::<S>(units, lane, &mut exits);
        });
        (network, exits)
    }

    /// Writes into the messages the flow that turned one network into another. What has left through a seam comes off
    /// the multiplier, so that it is part of every later outgoing message. The blocks that are awake must then be swept.
    pub fn carry(&mut self, label: Label, [before, after]: [&Network; 2], left: &AlongSeams) {
        vectorised!(self.units.isa, S => for index in 0..self.blocks.len() {
            let Some(lane) = self.flowing_lane(index, label) else { continue };
            let block = &mut self.blocks[index];
            for ((y, x), side) in block.edges_ahead() {
                let room = |network: &Network| network[(block.top + y, block.left + x)].rooms[side as usize];
                let (flow, cap) = (room(before) - room(after), block.strength((y, x), side));
                lower::<S, W>(block.message_mut((y, x), side), lane, flow, cap);
            }
            for side in Side::ALL {
                let Some(mut rim) = block.rims[side as usize].take() else { continue };
                for (i, multiplier) in rim.multipliers.chunks_exact_mut(block.vectors()).enumerate() {
                    let cap = block.strength(block.pixel_along(side, i), side);
                    lower::<S, W>(multiplier, lane, left[side as usize][block.offset(side) + i], cap);
                }
                block.rims[side as usize] = Some(rim);
            }
        })
    }

    fn flowing_lane(&self, index: usize, label: Label) -> Option<usize> {
        self.blocks[index].palette.own_lane(label).filter(|_| self.blocks[index].is_awake)
    }
}

/// Each of these needs a block that [faces its neighbours](Subproblem::face_neighbours).
impl<W: Word> Block<W> {
    /// One vector of what each of a pixel's edges tells it. An inner edge holds only its first pixel's message.
    #[inline(always)]
    fn heard<S: Simd>(&self, pixel: (usize, usize), i: usize) -> [W::In<S>; 4] {
        let is_outer = self.outer_sides(pixel);
        Side::ALL.map(
            #[inline(always)]
            |side| match W::In::<S>::load(&self.message(pixel, side)[i]) {
                held if side.is_first() || is_outer[side as usize] => held,
                held => W::In::<S>::splat(self.strength(pixel, side)).sub(held),
            },
        )
    }

    #[inline(always)]
    fn belief<S: Simd>(&self, units: &Units<W>, (y, x): (usize, usize), i: usize, heard: [W::In<S>; 4]) -> Lanes<W> {
        let costs = W::In::<S>::widen(&self.costs[(y * self.width + x) * self.vectors() + i]);
        let own = costs.min(Vector::splat(units.clip)).mul(Vector::splat(W::of(1 << units.shift)));
        let own = if i + 1 == self.vectors() { own.add(Vector::load(&self.padding(units))) } else { own };
        own.add(heard[0]).add(heard[1]).add(heard[2]).add(heard[3]).lanes()
    }

    #[inline(always)]
    fn make_way<S: Simd>(&mut self, units: &Units<W>, is_open: [bool; 4], deficits: &mut [i64; LABELS_MAX]) {
        let belief = &mut [[W::ZERO; LANES]; VECTORS_MAX][..self.vectors()];
        for pixel in self.pixels() {
            for (i, belief) in belief.iter_mut().enumerate() {
                *belief = self.belief::<S>(units, pixel, i, self.heard::<S>(pixel, i));
            }
            level::<S, W>(belief, W::MAX);
            let (best, is_outer) = (find::<S, W>(belief, W::ZERO), self.outer_sides(pixel));
            if let Some(&label) = self.palette.singles().get(best).filter(|_| self.input.is_blank) {
                let cap = self.strength(pixel, Side::Right).wide();
                deficits[label as usize] += i64::from(lead::<S, W>(belief, best)).min(cap);
            }
            for side in [Side::Right, Side::Bottom] {
                if !is_outer[side as usize] || is_open[side as usize] {
                    let message = self.message_mut(pixel, side);
                    let mark = W::In::<S>::splat(message.as_flattened()[best]);
                    for (message, belief) in message.iter_mut().zip(&mut *belief) {
                        let (old, surplus) = (W::In::<S>::load(message), W::In::<S>::load(belief));
                        let given = old.sub(old.min(mark)).min(surplus);
                        (*message, *belief) = (old.sub(given).lanes(), surplus.sub(given).lanes());
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn fill<S: Simd>(&self, units: &Units<W>, lane: usize, is_open: [bool; 4], network: &mut Network) {
        let mut buffers = [[[W::ZERO; LANES]; VECTORS_MAX]; 5];
        let [belief, debts @ ..] = &mut buffers.each_mut().map(|buffer| &mut buffer[..self.vectors()]);
        for (y, x) in self.pixels() {
            let (caps, is_outer) = (Side::ALL.map(|side| self.strength((y, x), side)), self.outer_sides((y, x)));
            for (i, belief) in belief.iter_mut().enumerate() {
                let heard = self.heard::<S>((y, x), i);
                *belief = self.belief::<S>(units, (y, x), i, heard);
                for side in 0..4 {
                    debts[side][i] = W::In::<S>::splat(caps[side]).sub(heard[side]).lanes();
                }
            }
            let node = &mut network[(self.top + y, self.left + x)];
            node.surplus = -lead::<S, W>(belief, lane);
            for side in (0..4).filter(|&side| !is_outer[side] || is_open[side]) {
                node.rooms[side] = caps[side].get() as i32 + lead::<S, W>(debts[side], lane);
            }
        }
    }

    /// A tile has taken all that its seams believe, so there the losers fill each edge inwards. A flow may take them
    /// back out with it, as far as the pixel can spare them.
    #[inline(always)]
    fn measure_exits<S: Simd>(&self, units: &Units<W>, lane: usize, exits: &mut AlongSeams) {
        let debt = &mut [[W::ZERO; LANES]; VECTORS_MAX][..self.vectors()];
        for side in Side::ALL.into_iter().filter(|&side| self.rims[side as usize].is_some()) {
            for along in 0..self.length(side) {
                let pixel = self.pixel_along(side, along);
                let (cap, is_outer) = (self.strength(pixel, side), self.outer_sides(pixel));
                let seams = (0..4).filter(|&side| is_outer[side] && self.rims[side].is_some()).count();
                for (i, spare) in debt.iter_mut().enumerate() {
                    *spare = self.belief::<S>(units, pixel, i, self.heard::<S>(pixel, i));
                }
                debt.as_flattened_mut()[lane] = W::MAX;
                level::<S, W>(debt, cap);
                debt.as_flattened_mut()[lane] = W::ZERO;
                for (debt, message) in debt.iter_mut().zip(self.message(pixel, side)) {
                    let spare = W::In::<S>::load(debt).halved(seams.next_power_of_two().ilog2());
                    *debt = spare.add(Vector::splat(cap)).sub(Vector::load(message)).lanes();
                }
                let cap = cap.get() as i32;
                exits[side as usize][self.offset(side) + along] = cap + lead::<S, W>(debt, lane).min(cap);
            }
        }
    }
}

/// How far one lane lies below all the others.
#[inline(always)]
fn lead<S: Simd, W: Word>(vectors: &[Lanes<W>], lane: usize) -> i32 {
    let places = W::In::<S>::load(&from_fn(|i| W::of(i as u32)));
    let mut others = W::In::<S>::splat(W::MAX);
    for (i, lanes) in vectors.iter().enumerate() {
        // The distance from the lane, as 0 or 1, less 1: all ones in that lane alone.
        let (one, here) = (Vector::splat(W::of(1)), Vector::splat(W::of((i * LANES) as u32)));
        let mask = places.add(here).sub(Vector::splat(W::of(lane as u32))).min(one).sub(one);
        others = others.min(W::In::<S>::load(lanes).or(mask));
    }
    (others.least().wide() - vectors.as_flattened()[lane].wide()) as i32
}

/// Takes an amount, of at most two caps either way, off one lane of a message. Lanes left too high are taken along.
#[inline(always)]
fn lower<S: Simd, W: Word>(message: &mut [Lanes<W>], lane: usize, amount: i32, cap: W) {
    if amount != 0 {
        let lowered = message.as_flattened()[lane].wide() + 2 * cap.wide() - i64::from(amount);
        for lanes in &mut *message {
            *lanes = W::In::<S>::load(lanes).add(Vector::splat(cap + cap)).lanes();
        }
        message.as_flattened_mut()[lane] = W::of(lowered as u32);
        level::<S, W>(message, cap);
    }
}
