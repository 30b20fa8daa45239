//! A sweep over the blocks that are awake, and what happens at their sides.
//!
//! The bound is a sum of one term for each block, as its last backward pass left it. A sleeping block's term rests on
//! the messages on its right and lower sides, so those are held fixed, and so are the ones that it sent. A sweep of
//! the others is then still a block step on the same dual.

use std::ops::Range;

use seamline_model::{Label, Side};

use super::Subproblem;
use super::block::{Block, axis, way_out};
use super::crossing::{Crossing, Outgoing};
use super::palette::Run;
use super::pass::{ahead, pass};
use crate::penalty::{Penalty, Way, level};
use crate::simd::{LANES, Lanes, Prefetch, Simd, Vector, Word, sized, vectorised};
use crate::units::Units;

/// What the seams to the right and below do with the belief that a forward pass drains towards them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Seams {
    /// They keep half, and the backward pass takes the other half to the other two sides.
    Open,
    /// They give it all back. What a seam keeps is taken up again by the next sweep, which carries it
    /// a step further along the seam. In a flat area those steps add up to a current that chokes the rows beside it.
    Closed,
}

impl<W: Word> Subproblem<'_, W> {
    /// One pass forward and one back.
    pub fn sweep(&mut self, seams: Seams) {
        self.pass_forward(seams);
        self.pass_backward();
    }

    /// Sweeps each block that is awake so many times, and [rounds](Self::round) it into `labels`. Returns the regrets.
    ///
    /// A subproblem is larger than a core's share of the cache, so with all cores at work every pass over it waits for
    /// memory. Here a *band* of a few `rows` of blocks slides over it instead, a row at a time, and is swept at each
    /// step while the rest sleeps. A block then comes from memory once for all its sweeps and its rounding. The price is
    /// that messages travel no further against the slide than the band is high.
    pub fn sweep_in_bands(&mut self, sweeps: usize, rows: usize, way: Way, labels: &mut [Label]) -> Vec<i64> {
        let (columns, all_rows) = (self.columns(), self.blocks.len() / self.columns());
        let blocks = |rows: Range<usize>| match way {
            Way::Forward => rows.start * columns..rows.end * columns,
            Way::Backward => (all_rows - rows.end) * columns..(all_rows - rows.start) * columns,
        };
        let rows = rows.min(sweeps);
        let mut regrets = vec![0; self.blocks.len()];
        for front in 1..all_rows + rows {
            let band = blocks(front.saturating_sub(rows)..front.min(all_rows));
            // The row at the back of a full band is about to leave it.
            let leaving = blocks(front.saturating_sub(rows)..(front + 1).saturating_sub(rows));
            // Any `rows` steps in a row have `sweeps` between them.
            for _ in 1..(front + 1) * sweeps / rows - front * sweeps / rows {
                self.forward_over(&band, 0..0);
                self.backward_over(&band);
            }
            self.forward_over(&band, leaving.clone());
            if way == Way::Backward {
                self.round_over(&leaving, way, labels, &mut regrets);
            }
            self.backward_over(&band);
            if way == Way::Forward {
                self.round_over(&leaving, way, labels, &mut regrets);
            }
        }
        regrets
    }

    /// The first half of a sweep. It leaves each inner edge with its message to its second pixel.
    pub fn pass_forward(&mut self, seams: Seams) {
        let all = 0..self.blocks.len();
        self.forward_over(&all, if seams == Seams::Open { all.clone() } else { 0..0 });
    }

    /// The second half of a sweep.
    pub fn pass_backward(&mut self) {
        self.backward_over(&(0..self.blocks.len()));
    }

    /// Blocks outside the `band` count as asleep. Only the seams of the `open` ones are [open](Seams::Open).
    fn forward_over(&mut self, band: &Range<usize>, open: Range<usize>) {
        let units = self.units;
        let mut held = [Vec::new(), Vec::new()];
        vectorised!(units.isa, S => for (index, next) in self.tour(band, Way::Forward) {
            let next = self.prefetch(next, Way::Forward);
            self.blocks[index].start_messages();
            self.blocks[index].restore_multipliers();
            for side in ahead(Way::Backward) {
                match self.pair(band, index, side) {
                    Some((block, Neighbour::Awake(other))) => _ = block.receive::<S>(side, other, units),
                    Some((block, Neighbour::Asleep(other))) => block.receive_from_sleeper::<S>(side, other, units, &mut held[0]),
                    None => {}
                }
            }
            for (side, held) in ahead(Way::Forward).into_iter().zip(&mut held) {
                if let Some((block, Neighbour::Asleep(_))) = self.pair(band, index, side) {
                    block.read_side(side, held);
                }
            }
            pass::<S, W, true>(&mut self.blocks[index], units, next);
            let seams = if open.contains(&index) { Seams::Open } else { Seams::Closed };
            let mut caps = 0;
            for (side, held) in ahead(Way::Forward).into_iter().zip(&held) {
                match self.pair(band, index, side) {
                    Some((_, Neighbour::Awake(_))) => {}
                    Some((block, Neighbour::Asleep(_))) => block.write_side(side, held),
                    None => caps += self.blocks[index].send_to_seam::<S>(side, seams, &units.penalty),
                }
            }
            self.blocks[index].bound = -caps;
        })
    }

    fn backward_over(&mut self, band: &Range<usize>) {
        let units = self.units;
        let mut buffer = Vec::new();
        vectorised!(units.isa, S => for (index, next) in self.tour(band, Way::Backward) {
            let next = self.prefetch(next, Way::Backward);
            for side in ahead(Way::Forward) {
                if let Some((block, Neighbour::Awake(other))) = self.pair(band, index, side) {
                    other.bound += block.receive::<S>(side, other, units);
                }
            }
            let mut constants = pass::<S, W, false>(&mut self.blocks[index], units, next);
            for side in ahead(Way::Backward) {
                match self.pair(band, index, side) {
                    Some((_, Neighbour::Awake(_))) => {}
                    Some((block, Neighbour::Asleep(other))) => constants += block.excess_over_sleeper::<S>(side, other, units, &mut buffer),
                    None => _ = self.blocks[index].send_to_seam::<S>(side, Seams::Open, &units.penalty),
                }
            }
            self.blocks[index].bound += constants;
        })
    }

    /// The blocks of a band that are awake, in the order of a pass, each with the one after it.
    pub(super) fn tour(&self, band: &Range<usize>, way: Way) -> Vec<(usize, usize)> {
        let mut awake: Vec<usize> = band.clone().filter(|&index| self.blocks[index].is_awake).collect();
        if way == Way::Backward {
            awake.reverse();
        }
        (0..awake.len()).map(|i| (awake[i], awake[(i + 1).min(awake.len() - 1)])).collect()
    }

    /// As [`Block::prefetch`], with the sides of the blocks above and below, which a pass last met a whole row ago.
    #[inline(always)]
    fn prefetch(&self, index: usize, way: Way) -> Prefetch {
        if let Some(above) = self.beside(index, Side::Top) {
            self.blocks[above].prefetch_side(Side::Bottom);
        }
        if let (Way::Backward, Some(below)) = (way, self.beside(index, Side::Bottom)) {
            self.blocks[below].prefetch_side(Side::Top);
        }
        self.blocks[index].prefetch_side(Side::Bottom);
        self.blocks[index].prefetch(way)
    }

    /// A block and the one beside it.
    #[inline(always)]
    fn pair(&mut self, band: &Range<usize>, index: usize, side: Side) -> Option<(&mut Block<W>, Neighbour<'_, W>)> {
        let beside = self.beside(index, side)?;
        let [block, other] = self.blocks.get_disjoint_mut([index, beside]).ok()?;
        let is_awake = band.contains(&beside) && other.is_awake;
        Some((block, if is_awake { Neighbour::Awake(other) } else { Neighbour::Asleep(other) }))
    }
}

/// A block beside one that is being swept.
enum Neighbour<'a, W> {
    Awake(&'a mut Block<W>),
    Asleep(&'a Block<W>),
}

impl<W: Word> Block<W> {
    /// The messages that a pass has left on one side.
    #[inline(always)]
    fn outgoing(&self, side: Side) -> Outgoing<'_, W> {
        let (edges, run) = (&self.edges[axis(side)], self.run(side));
        Outgoing { messages: (&edges.messages, run), strengths: (&edges.strengths, run) }
    }

    /// The front of `buffer`, as long as the messages on one side.
    #[inline(always)]
    fn front<'a>(&self, side: Side, buffer: &'a mut Vec<Lanes<W>>) -> &'a mut [Lanes<W>] {
        let length = self.length(side) * self.vectors();
        if buffer.len() < length {
            buffer.resize(length, [W::ZERO; LANES]);
        }
        &mut buffer[..length]
    }

    #[inline(always)]
    fn read_side(&self, side: Side, buffer: &mut Vec<Lanes<W>>) {
        let (run, own) = (self.run(side), &self.edges[axis(side)].messages);
        copy_run((own, run), (self.front(side, buffer), Run::packed(run.count)), self.vectors());
    }

    #[inline(always)]
    fn write_side(&mut self, side: Side, messages: &[Lanes<W>]) {
        let (run, n) = (self.run(side), self.vectors());
        copy_run((messages, Run::packed(run.count)), (&mut self.edges[axis(side)].messages, run), n);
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

    /// Takes the messages that a pass has left for this block in the one on `side`. Returns the constants taken off.
    ///
    /// The receiver fetches them, because by then both blocks are in the cache.
    #[inline(always)]
    fn receive<S: Simd>(&mut self, side: Side, sender: &Block<W>, units: &Units<W>) -> i64 {
        let run = self.run(side);
        let crossing = Crossing::new(sender, &self.palette, way_out(side.opposite()), units);
        crossing.send::<S>(sender.outgoing(side.opposite()), &mut self.edges[axis(side)].messages, run)
    }

    /// Takes the complement of the messages that a sleeping block to the left or above has already been sent.
    #[inline(always)]
    fn receive_from_sleeper<S: Simd>(
        &mut self,
        side: Side,
        sleeper: &Block<W>,
        units: &Units<W>,
        buffer: &mut Vec<Lanes<W>>,
    ) {
        let (theirs, m) = (&sleeper.edges[axis(side)], sleeper.vectors());
        let complements = sleeper.front(side, buffer);
        sized!(m, [1, 2] => for (complement, other) in complements.chunks_exact_mut(m).zip(sleeper.edges_along(side.opposite())) {
            let cap = W::In::<S>::splat(units.penalty.cap(theirs.strengths[other]));
            for (complement, sent) in complement.iter_mut().zip(theirs.message(other, m)) {
                *complement = cap.sub(Vector::load(sent)).lanes();
            }
            level::<S, W>(complement, W::MAX);
        });
        let run = self.run(side);
        let outgoing =
            Outgoing { messages: (complements, Run::packed(run.count)), ..sleeper.outgoing(side.opposite()) };
        let crossing = Crossing::new(sleeper, &self.palette, Way::Forward, units);
        crossing.send::<S>(outgoing, &mut self.edges[axis(side)].messages, run);
    }

    /// The least by which the messages that a sleeping block would now be sent exceed those that it has.
    #[inline(always)]
    fn excess_over_sleeper<S: Simd>(
        &self,
        side: Side,
        sleeper: &Block<W>,
        units: &Units<W>,
        buffer: &mut Vec<Lanes<W>>,
    ) -> i64 {
        let (theirs, n) = (&sleeper.edges[axis(side)], sleeper.vectors());
        let sent = sleeper.front(side, buffer);
        let crossing = Crossing::new(self, &sleeper.palette, Way::Backward, units);
        let mut constants = crossing.send::<S>(self.outgoing(side), sent, Run::packed(self.length(side)));
        sized!(n, [1, 2] => for (sent, other) in sent.chunks_exact(n).zip(sleeper.edges_along(side.opposite())) {
            let cap = units.penalty.cap(theirs.strengths[other]);
            let mut excess = W::In::<S>::splat(W::MAX);
            for (sent, owed) in sent.iter().zip(theirs.message(other, n)) {
                excess = excess.min(W::In::<S>::load(sent).add(Vector::splat(cap)).sub(Vector::load(owed)));
            }
            constants += excess.least().wide() - cap.wide();
        });
        constants
    }
}

/// Copies messages of `n` vectors.
#[inline(always)]
fn copy_run<W: Word>((from, sources): (&[Lanes<W>], Run), (to, places): (&mut [Lanes<W>], Run), n: usize) {
    if sources.step == 1 && places.step == 1 {
        let length = sources.count * n;
        return to[places.first * n..][..length].copy_from_slice(&from[sources.first * n..][..length]);
    }
    for vector in 0..n {
        for i in 0..sources.count {
            to[places.at(i) * n + vector] = from[sources.at(i) * n + vector];
        }
    }
}
