//! TRW-S with shorter steps and momentum, over any set of cells.
//!
//! TRW-S moves cost between a pixel's row and its column until their min-marginals agree. Here each share makes only a
//! part of that move, and a part of its last one again: the heavy ball of Polyak (1964). The bound may then fall for a
//! while, but it needs a third of the sweeps, and crosses a flat area in about the square root of as many.

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Isa, Side, vectorised};

use super::Tile;
use super::fetcher::{Fetcher, Visit, WHOLE};
use crate::cell::{Cell, Message, Slot, least_of};
use crate::lanes::{DEPTH, LANES, Narrow, Vector, Words, dither, from_below, load, repeated, scaled, splat};
use crate::layout::Spot;
use crate::message::{Detours, Front, Note, Notes, stored};

/// How shares move, in 2^-15: by a part of the difference between the two min-marginals, and a part of their last move.
#[derive(Clone, Copy)]
struct Pace {
    step: i16,
    momentum: i16,
    /// The bits that speeds have below a rough unit, and what varies their rounding from pass to pass.
    bits: u32,
    phase: i16,
}

impl Pace {
    /// That of TRW-S, which never lowers the bound.
    const PLAIN: Pace = Pace { step: 1 << 14, ..Pace::STILL };
    /// It only makes the messages that follow from the shares.
    const STILL: Pace = Pace { step: 0, momentum: 0, bits: 0, phase: 0 };
    /// Half a plain step, and a momentum of 0.55.
    const USUAL: Pace = Pace { step: 1 << 13, momentum: 18021, ..Pace::STILL };

    /// That of a pass in a run of so many sweeps, with `left` passes to come. A long run has a fifth of a plain step and a
    /// momentum of 0.8, or if it is longer still shorter steps and more momentum. It cools in its last sweeps. Shares
    /// swing ever wider once the step is about twice what the momentum lacks of 1.
    fn of(run: u32, left: u32) -> Pace {
        const LONG_RUN: u32 = 12;
        const COOLING_PASSES: u32 = 6;
        /// Without these, a short step would not answer a difference of ten units, and a slow speed would never decay.
        const FINE_BITS: u32 = 3;
        if run < LONG_RUN || left + 1 < COOLING_PASSES {
            return Pace::USUAL;
        } else if left + 1 == COOLING_PASSES {
            return Pace { momentum: Pace::USUAL.momentum >> FINE_BITS, ..Pace::USUAL };
        }
        let fifth = (((LONG_RUN << 16) / run).isqrt() << 7) / 5;
        let phase = left.wrapping_mul(40503) as i16;
        Pace { step: ((fifth / 2) << FINE_BITS) as i16, momentum: i16::MAX - fifth as i16, bits: FINE_BITS, phase }
    }

    /// For one diagonal: the step, the momentum, and what is added to a speed before it is rounded down.
    #[inline(always)]
    fn vectors<S: Simd>(self, diagonal: usize) -> ([Narrow<S>; 3], u32) {
        let rounding = ((dither::<S>(diagonal) + self.phase).cast_unsigned() >> 1) >> (15 - self.bits);
        ([splat(self.step), splat(self.momentum), rounding.cast_signed()], self.bits)
    }
}

/// What a cell has received from those around it, by plane.
pub(crate) struct Inbox {
    pub notes: Notes<Words, Rims>,
    /// Stands for the diagonal after its last, and has the flows from there.
    pub ahead: Vec<Slot>,
    /// The notes that the last forward pass over a cell left.
    handed: Vec<Note<Words, Rims>>,
    /// Room for palettes that are no metric.
    pub detours: Detours,
    pub excesses: Vec<Words>,
}

/// What crosses a cell's top and bottom in one plane, by diagonal.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rims {
    /// The flows from the cell below, and then in a forward pass the messages from the one above.
    incoming: [[i16; DEPTH]; 2],
    outgoing: [i16; DEPTH],
}

impl Rims {
    /// See [`from_below`].
    #[inline(always)]
    pub fn lower<S: Simd>(&self, after: Narrow<S>, diagonal: usize) -> Narrow<S> {
        after.slide::<1>(repeated::<S>(&self.incoming.as_flattened()[diagonal % DEPTH..]))
    }

    /// See [`from_above`](crate::lanes::from_above).
    #[inline(always)]
    fn upper<S: Simd>(&self, before: Narrow<S>, diagonal: usize) -> Narrow<S> {
        repeated::<S>(&self.incoming.as_flattened()[diagonal % DEPTH + 1..]).slide::<{ LANES - 1 }>(before)
    }
}

#[inline(always)]
fn least_pair<S: Simd>(one: &[Words; 2], other: [Words; 2]) -> [Words; 2] {
    [load::<S>(&one[0]).min(load(&other[0])).stored(), load::<S>(&one[1]).min(load(&other[1])).stored()]
}

impl Inbox {
    pub fn new(labels: usize) -> Inbox {
        let (ahead, handed) = (vec![Slot::default(); labels], vec![Note::default(); labels]);
        let (detours, excesses) = (Detours::new(labels), vec![Words::ZERO; labels]);
        Inbox { notes: Notes::new(labels), ahead, handed, detours, excesses }
    }

    /// Those from the right go `AHEAD`, or else into the notes, for a backward pass to start from.
    #[inline(always)]
    pub fn fetch_flows<S: Simd, const AHEAD: bool>(&mut self, cells: &[Cell], cell: &Cell) {
        let notes = &mut self.notes.planes[..cell.palette.len()];
        match AHEAD {
            true => from_the_right::<S, _>(cells, cell, &mut self.ahead, |slot| &mut slot.messages),
            false => from_the_right::<S, _>(cells, cell, notes, |note| &mut note.costs),
        }
        match cell.linked(Side::Bottom).map(|below| &cells[below].upwards[..]) {
            Some(flows) => cell.receive(Side::Bottom, notes, |it| &mut it.rims.incoming[0], |it| flows[it], least_of),
            None => notes.iter_mut().for_each(|note| note.rims.incoming[0] = [0; DEPTH]),
        }
    }

    /// A cell that sleeps keeps the flow that it has, and so sends the opposite.
    #[inline(always)]
    fn fetch_messages<S: Simd>(&mut self, cells: &[Cell], cell: &Cell) {
        std::mem::swap(&mut self.notes.planes, &mut self.handed);
        let (notes, handed) = (&mut self.notes.planes[..cell.palette.len()], &self.handed[..]);
        if awake_beside(cells, cell, Side::Left).is_some() {
            cell.receive(
                Side::Left,
                notes,
                |note| &mut note.costs,
                #[inline(always)]
                |plane| handed[plane].costs,
                least_pair::<S>,
            );
        } else {
            for (note, Slot { messages: [across, down], .. }) in notes.iter_mut().zip(&cell.slots) {
                note.costs = stored([-load::<S>(across), from_below(-load::<S>(down), 0)]);
            }
        }
        if let Some(sent) = awake_beside(cells, cell, Side::Top).map(|above| &above.downwards[..]) {
            cell.receive(Side::Top, notes, |note| &mut note.rims.incoming[1], |plane| sent[plane], least_of);
        } else {
            for (note, flows) in notes.iter_mut().zip(&cell.upwards) {
                note.rims.incoming[1] = flows.map(i16::wrapping_neg);
            }
        }
    }

    /// Mends the messages from cells that sleep, for a cell whose palette is no metric. Its flows to the left could not be
    /// told from those messages again, so they are put aside.
    #[inline(always)]
    fn mend_messages<S: Simd>(&mut self, cell: &mut Cell, is_awake: [bool; 2]) {
        let (notes, Cell { palette, slots, weights, upwards, leftwards, .. }) = (&mut self.notes.planes, cell);
        leftwards.clear();
        if !is_awake[0] {
            leftwards.extend(slots[..palette.len()].iter().map(|slot| slot.messages));
            self.detours.flows().iter_mut().zip(&*leftwards).for_each(|(note, flows)| note.costs = *flows);
            for (note, sent) in
                notes.iter_mut().zip(self.detours.mend::<S>(palette, [weights.across[0], weights.above[0]]))
            {
                note.costs = [sent.costs[0], from_below(load::<S>(&sent.costs[1]), 0).stored()];
            }
        }
        if !is_awake[1] {
            let first_row = repeated::<S>(&weights.above.each_ref().map(|weights| weights.0[0])).stored();
            for (note, flows) in self.detours.flows().iter_mut().zip(&*upwards) {
                note.costs = [repeated::<S>(flows).stored(); 2];
            }
            for (note, sent) in notes.iter_mut().zip(self.detours.mend::<S>(palette, [first_row; 2])) {
                note.rims.incoming[1].copy_from_slice(&sent.costs[0].0[..DEPTH]);
            }
        }
    }
}

#[inline(always)]
fn from_the_right<S: Simd, P>(cells: &[Cell], cell: &Cell, into: &mut [P], place: impl Fn(&mut P) -> &mut [Words; 2]) {
    match cell.linked(Side::Right).map(|right| &cells[right].slots[..]) {
        Some(slots) => cell.receive(
            Side::Right,
            into,
            place,
            #[inline(always)]
            |plane| slots[plane].messages,
            least_pair::<S>,
        ),
        None => into[..cell.palette.len()].iter_mut().for_each(|plane| *place(plane) = Default::default()),
    }
}

#[inline(always)]
fn awake_beside<'a>(cells: &'a [Cell], cell: &Cell, side: Side) -> Option<&'a Cell> {
    cell.linked(side).map(|other| &cells[other]).filter(|other| other.is_awake)
}

impl Tile<'_> {
    pub(crate) fn set_awake(&mut self, which: &[usize], is_awake: bool) {
        which.iter().for_each(|&index| self.cells[index].is_awake = is_awake);
    }

    /// Sweeps some cells, which are in ascending order, while all others and any that are bare sleep.
    pub(crate) fn sweep(&mut self, awake: &[usize], run: u32) {
        let awake = &self.with_planes(awake);
        self.set_awake(awake, true);
        for left in (0..run).rev() {
            forward(self.model.isa, &mut self.cells, awake, &mut self.inbox, Pace::of(run, 2 * left + 1));
            backward(self.model.isa, &mut self.cells, awake, &mut self.inbox, Pace::of(run, 2 * left));
        }
        self.set_awake(awake, false);
        awake.iter().for_each(|&index| self.cells[index].sweeps += run);
        self.cell_sweeps += u64::from(run) * awake.len() as u64;
    }

    /// A plain one, after which the slots of these cells hold its messages in place of flows.
    pub(crate) fn pass_forward(&mut self, awake: &[usize]) {
        self.set_awake(awake, true);
        forward(self.model.isa, &mut self.cells, awake, &mut self.inbox, Pace::PLAIN);
        self.set_awake(awake, false);
        self.has_flows = false;
    }

    /// Makes the flows that follow from the shares, unless the slots hold flows.
    pub(crate) fn make_flows(&mut self) {
        if !std::mem::replace(&mut self.has_flows, true) {
            let all = self.with_planes(&self.all);
            for &index in &all {
                let cell = &mut self.cells[index];
                (cell.is_awake, cell.is_stale, cell.sweeps) = (true, true, cell.sweeps.max(1));
            }
            backward(self.model.isa, &mut self.cells, &all, &mut self.inbox, Pace::STILL);
            self.set_awake(&all, false);
        }
    }

    /// One plain sweep of all cells. It gives `take` the messages over the inner edges to the right of some `pixels`, or
    /// below them: each one's place in that list, whether it goes to the second pixel, and its words in the job's units.
    pub fn cut(&mut self, pixels: &[(usize, usize)], side: Side, take: &mut dyn FnMut(usize, bool, Message<'_>)) {
        self.make_flows();
        let (all, axis, mut words) = (self.with_planes(&self.all), usize::from(!side.is_upright()), Vec::new());
        self.set_awake(&all, true);
        for is_forward in [true, false] {
            (if is_forward { forward } else { backward })(
                self.model.isa,
                &mut self.cells,
                &all,
                &mut self.inbox,
                Pace::PLAIN,
            );
            for (i, &(y, x)) in pixels.iter().enumerate() {
                let Spot { cell, diagonal, lane } = self.layout.spot((y + axis, x + 1 - axis));
                let (cell, shift) = (&self.cells[cell], self.scale.shift);
                let weights = if axis == 0 { &cell.weights.across[diagonal] } else { &cell.weights.above[diagonal] };
                let (most, count) = (self.scale.span_of(self.model, weights.0[lane] as u32), cell.palette.len());
                let message =
                    |plane: usize| cell.slots.get(diagonal * count + plane).map(|it| it.messages[axis].0[lane]);
                words.clear();
                words.extend(
                    (0..count).map(|plane| i32::from(message(plane).unwrap_or(0)).clamp(0, most as i32) << shift),
                );
                take(i, is_forward, Message { palette: &cell.palette, words: &words });
            }
        }
        self.set_awake(&all, false);
        for cell in self.cells.iter_mut().filter(|cell| !cell.is_bare()) {
            (cell.is_stale, cell.sweeps) = (true, cell.sweeps + 1);
        }
    }
}

/// The first half of a sweep over the cells that are awake, which are listed in ascending order.
fn forward(isa: Isa, cells: &mut [Cell], awake: &[usize], inbox: &mut Inbox, pace: Pace) {
    vectorised!(isa, S => for (i, &index) in awake.iter().enumerate() {
        let next = Fetcher::of(Visit::Forward, cells, index, awake[i + 1..].iter().copied());
        inbox.fetch_messages::<S>(cells, &cells[index]);
        if !cells[index].palette.is_metric {
            let is_awake = [Side::Left, Side::Top].map(|side| awake_beside(cells, &cells[index], side).is_some());
            S::apart(#[inline(always)] || inbox.mend_messages::<S>(&mut cells[index], is_awake));
        }
        inbox.fetch_flows::<S, true>(cells, &cells[index]);
        match (cells[index].palette.is_tree, pace.bits > 0, &mut cells[index]) {
            (false, false, cell) => S::apart(#[inline(always)] || forward_over::<S, false, false>(cell, inbox, pace, next)),
            (false, true, cell) => S::apart(#[inline(always)] || forward_over::<S, false, true>(cell, inbox, pace, next)),
            (true, false, cell) => S::apart(#[inline(always)] || forward_over::<S, true, false>(cell, inbox, pace, next)),
            (true, true, cell) => S::apart(#[inline(always)] || forward_over::<S, true, true>(cell, inbox, pace, next)),
        }
    })
}

/// The second half, which leaves the flows.
fn backward(isa: Isa, cells: &mut [Cell], awake: &[usize], inbox: &mut Inbox, pace: Pace) {
    vectorised!(isa, S => for (i, &index) in awake.iter().enumerate().rev() {
        let next = Fetcher::of(Visit::Backward, cells, index, awake[..i].iter().rev().copied());
        inbox.fetch_flows::<S, false>(cells, &cells[index]);
        let is_awake = [Side::Left, Side::Top].map(|side| awake_beside(cells, &cells[index], side).is_some());
        match (cells[index].palette.is_tree, pace.bits > 0, &mut cells[index]) {
            (false, false, cell) => S::apart(#[inline(always)] || backward_over::<S, false, false>(cell, inbox, pace, is_awake, next)),
            (false, true, cell) => S::apart(#[inline(always)] || backward_over::<S, false, true>(cell, inbox, pace, is_awake, next)),
            (true, false, cell) => S::apart(#[inline(always)] || backward_over::<S, true, false>(cell, inbox, pace, is_awake, next)),
            (true, true, cell) => S::apart(#[inline(always)] || backward_over::<S, true, true>(cell, inbox, pace, is_awake, next)),
        }
    })
}

/// Moves a slot's shares, and returns the costs that its row and its column send on.
#[inline(always)]
fn relax<S: Simd, const IS_FINE: bool>(
    slot: &mut Slot,
    behind: [Narrow<S>; 2],
    ahead: [Narrow<S>; 2],
    ([step, momentum, rounding], bits): ([Narrow<S>; 3], u32),
) -> [Narrow<S>; 2] {
    let share = load::<S>(&slot.share);
    let (row, column) = (share + behind[0], load::<S>(&slot.cost) - share + behind[1]);
    let difference = (column - row).saturating_add(ahead[1] - ahead[0]);
    let speed = scaled(difference, step).saturating_add(scaled(load(&slot.speed), momentum));
    let moved = if IS_FINE { speed.saturating_add(rounding) >> bits } else { speed };
    (slot.share, slot.speed) = ((share + moved).stored(), speed.stored());
    [row + moved, column - moved]
}

/// The slots of a diagonal, and those of the next.
#[inline(always)]
fn with_next<'a>(slots: &'a mut [Slot], ahead: &'a mut [Slot], diagonal: usize) -> [&'a mut [Slot]; 2] {
    let count = ahead.len();
    let (own, later) = slots[diagonal * count..].split_at_mut(count);
    [own, &mut (if diagonal + 1 < DEPTH { later } else { ahead })[..count]]
}

#[inline(always)]
fn forward_over<S: Simd, const IS_TREE: bool, const IS_FINE: bool>(
    cell: &mut Cell,
    inbox: &mut Inbox,
    pace: Pace,
    mut next: Fetcher,
) {
    let ahead = &mut inbox.ahead[..cell.palette.len()];
    let mut front = Front::<Narrow<S>, Rims, IS_TREE>::new(&mut inbox.notes, &cell.palette);
    for diagonal in 0..DEPTH {
        let [slots, later] = with_next(&mut cell.slots, ahead, diagonal);
        let pace = pace.vectors::<S>(diagonal);
        next.begin::<true, WHOLE>(diagonal);
        front.advance(
            [load(&cell.weights.across[diagonal + 1]), load(&cell.weights.below[diagonal])],
            #[inline(always)]
            |k, rims, [across, down]| {
                next.step::<WHOLE>();
                let (behind, flows) = ([across, rims.upper(down, diagonal)], &later[k].messages);
                let ahead = [load(&flows[0]), rims.lower(load(&flows[1]), diagonal)];
                (slots[k].messages, rims.outgoing[(diagonal + DEPTH - 1) % DEPTH]) = (stored(behind), down[LANES - 1]);
                relax::<S, IS_FINE>(&mut slots[k], behind, ahead, pace)
            },
        );
    }
    let downwards = &mut cell.downwards[..ahead.len()];
    front.finish(
        #[inline(always)]
        |k, rims, [_, down]| (downwards[k], downwards[k][DEPTH - 1]) = (rims.outgoing, down[LANES - 1]),
    );
}

/// `is_awake` tells of the cells to the left and above.
#[inline(always)]
fn backward_over<S: Simd, const IS_TREE: bool, const IS_FINE: bool>(
    cell: &mut Cell,
    inbox: &mut Inbox,
    pace: Pace,
    is_awake: [bool; 2],
    mut next: Fetcher,
) {
    let count = cell.palette.len();
    let mut front = Front::<Narrow<S>, Rims, IS_TREE>::new(&mut inbox.notes, &cell.palette);
    for diagonal in (0..DEPTH).rev() {
        let [slots, later] = with_next(&mut cell.slots, &mut inbox.ahead[..count], diagonal);
        let pace = pace.vectors::<S>(diagonal);
        next.begin::<false, WHOLE>(diagonal);
        front.advance(
            [load(&cell.weights.across[diagonal]), load(&cell.weights.above[diagonal])],
            #[inline(always)]
            |k, rims, flows @ [across, down]| {
                next.step::<WHOLE>();
                let behind = [across, rims.lower(down, diagonal)];
                let ahead = [load(&slots[k].messages[0]), load(&slots[k].messages[1])];
                later[k].messages = stored(flows);
                // To index the vector itself would have the compiler store it in eight pieces.
                rims.outgoing[(diagonal + 1) % DEPTH] = later[k].messages[1].0[0];
                relax::<S, IS_FINE>(&mut slots[k], behind, ahead, pace)
            },
        );
    }
    let is_first_row = Narrow::<S>::from_fn(S::proof(), |lane| lane as i16).simd_eq(0);
    let (slots, upwards) = (&mut cell.slots[..count], &mut cell.upwards[..count]);
    front.finish(
        #[inline(always)]
        |k, rims, flows @ [_, down]| {
            let messages = &mut slots[k].messages;
            let kept = match cell.leftwards.get(k) {
                _ if is_awake[0] => flows,
                Some(flows) => [load(&flows[0]), load(&flows[1])],
                None => [-load::<S>(&messages[0]), -load::<S>(&messages[1])],
            };
            *messages = stored([kept[0], is_first_row.select(down, kept[1])]);
            if is_awake[1] {
                (upwards[k], upwards[k][0]) = (rims.outgoing, messages[1].0[0]);
            }
        },
    );
    if is_awake[1] {
        return;
    }
    for (diagonal, slots) in (0..DEPTH).zip(cell.slots.chunks_exact_mut(count)) {
        slots.iter_mut().zip(&cell.upwards).for_each(|(slot, flows)| slot.messages[1].0[0] = flows[diagonal]);
    }
}
