//! TRW-S in three directions, with short steps and momentum, over any set of cells.
//!
//! Each cost is split between its pixel's row, its column and its chain of dates. A pass moves the three shares a part of
//! the way to where their min-marginals agree, and a part of their last move again: the heavy ball of Polyak (1964). The
//! bound may then fall for a while, but it needs a fifth of the sweeps. See journal/series-two-designs.md.

use fearless_simd::prelude::*;
use seamline_model::simd::{Simd, prefetch};
use seamline_model::vectorised;

use super::Tile;
use super::cell::{Cell, Slot};
use crate::lanes::{LANES, Vector, Words, least_of, splat};
use crate::layout::Way;
use crate::model::{BAN, CLIP, Model};
use crate::palette::Transfer;

/// A tile is far larger than the cache, so a pass asks for the first bytes of a slot that it will soon reach.
#[inline(always)]
fn prefetch_ahead(slot: *const Slot, way: Way, bytes: usize) {
    const SLOTS_AHEAD: isize = 16;
    let later = slot.wrapping_offset(if way == Way::Forward { SLOTS_AHEAD } else { -SLOTS_AHEAD }).cast::<Words>();
    (0..bytes / size_of::<Words>()).for_each(|line| prefetch(later.wrapping_add(line)));
}

/// The same for only the cost and the flows.
#[inline(always)]
pub(super) fn prefetch_flows(slot: *const Slot, way: Way) {
    prefetch_ahead(slot, way, 3 * size_of::<Words>());
}

/// How shares move, in 64ths: of the difference between the column and the row, of that between both and twice the chain,
/// and of the last move.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub across: i32,
    pub chain: i32,
    pub momentum: i32,
}

impl Pace {
    pub const USUAL: Pace = Pace { across: 12, chain: 8, momentum: 46 };
    pub const LONG: Pace = Pace { across: 6, chain: 4, momentum: 56 };
    pub const COOL: Pace = Pace { across: 16, chain: 11, momentum: 24 };
    /// It only makes the messages that follow from the shares.
    pub const STILL: Pace = Pace { across: 0, chain: 0, momentum: 0 };
}

/// What a pass over one cell works in.
#[derive(Default)]
pub(super) struct Room {
    /// As a cell's inbox: the messages that reach the next diagonal.
    pub front: Vec<Words>,
    /// `[3][plane]`: what the row, the column and the chain send on from one diagonal and date.
    pub costs: Vec<Words>,
    /// `[plane]`: the message from the last date.
    pub in_time: Vec<Words>,
    /// As a cell's inbox: the costs that leave the cell.
    pub leaving: Vec<Words>,
    pub charges: Vec<Words>,
}

impl Room {
    pub fn new(model: &Model) -> Room {
        Room { costs: vec![Words::ZERO; 3 * model.labels], in_time: vec![Words::ZERO; model.labels], ..Room::default() }
    }

    /// Starts on a cell, with the messages that have come to it.
    #[inline(always)]
    pub fn enter(&mut self, cell: &Cell, way: Way) {
        self.front.clone_from(&cell.inbox[way as usize]);
        if self.leaving.len() < self.front.len() {
            self.leaving.resize(self.front.len(), Words::ZERO);
        }
    }
}

/// Sends some costs, whose least is given, over edges with these strengths.
#[inline(always)]
pub(super) fn send<S: Simd>(
    model: &Model,
    (transfer, strengths): (&Transfer, &Words),
    costs: (&[Words], Vector<S>),
    charges: &mut Vec<Words>,
    out: &mut [Words],
) {
    let (unit, strengths) = (model.unit, strengths.load::<S>());
    transfer.send(
        costs,
        #[inline(always)]
        |penalty| unit.charges(strengths, splat(penalty as i32)),
        charges,
        out,
    );
}

/// The same from date to date, where a forbidden step costs `ban`.
#[inline(always)]
pub(super) fn send_in_time<S: Simd>(
    model: &Model,
    (transfer, ban): (&Transfer, i32),
    costs: (&[Words], Vector<S>),
    charges: &mut Vec<Words>,
    out: &mut [Words],
) {
    transfer.send(
        costs,
        #[inline(always)]
        |step| splat(model.step_words(step, ban)),
        charges,
        out,
    );
}

/// A flow as the bound takes it. That is true for any flows whose sums cannot overflow.
#[inline(always)]
pub(super) fn flow<S: Simd>(words: &Words) -> Vector<S> {
    words.load::<S>().max(0).min(CLIP)
}

/// What the second pixels get from edges whose first pixels keep the opposite of these costs. The edges keep nothing.
#[inline(always)]
pub(super) fn answer_flows<S: Simd>(
    model: &Model,
    edges: (&Transfer, &Words),
    costs: &[Words],
    charges: &mut Vec<Words>,
    out: &mut [Words],
) {
    let least = least_of::<S>(costs);
    send(model, edges, (costs, least), charges, out);
    for message in out {
        *message = Words::of(message.load::<S>() + least);
    }
}

#[inline(always)]
fn part<S: Simd>(words: Vector<S>, sixty_fourths: i32) -> Vector<S> {
    ((words + 32) >> 6) * sixty_fourths
}

/// Moves a slot's shares, and returns the costs that its row, its column and its chain send on.
#[inline(always)]
fn relax<S: Simd>(slot: &mut Slot, behind: [Vector<S>; 3], pace: Pace) -> [Vector<S>; 3] {
    let shares = [slot.shares[0].load::<S>(), slot.shares[1].load::<S>()];
    let sent =
        [shares[0] + behind[0], shares[1] + behind[1], slot.cost.load::<S>() - shares[0] - shares[1] + behind[2]];
    let row = sent[0] + slot.messages[0].load::<S>();
    let column = sent[1] + slot.messages[1].load::<S>();
    let chain = sent[2] + slot.messages[2].load::<S>();
    let across = part(column - row, pace.across) + part(slot.speeds[0].load::<S>(), pace.momentum);
    let along = part(row + column - chain - chain, pace.chain) + part(slot.speeds[1].load::<S>(), pace.momentum);
    let half = along >> 1;
    let moves = [across - half, -across - half];
    slot.messages = [Words::of(behind[0]), Words::of(behind[1]), Words::of(behind[2])];
    slot.shares = [Words::of(shares[0] + moves[0]), Words::of(shares[1] + moves[1])];
    slot.speeds = [Words::of(across), Words::of(along)];
    [sent[0] + moves[0], sent[1] + moves[1], sent[2] + half + half]
}

/// Leaves in the `room` the costs that leave the cell.
#[inline(always)]
fn pass_over<S: Simd>(model: &Model, cell: &mut Cell, way: Way, pace: Pace, room: &mut Room) {
    let (dates, planes) = (model.dates.len(), cell.palette.len());
    room.enter(cell, way);
    let Room { front, costs, in_time, leaving, charges } = room;
    let ((rows, others), in_time) = (costs.split_at_mut(planes), &mut in_time[..planes]);
    let (columns, chains) = others.split_at_mut(planes);
    let (chains, last_lane) = (&mut chains[..planes], way.nth(LANES - 1, LANES));
    for step in 0..LANES {
        let diagonal = way.nth(step, LANES);
        in_time.fill(Words::ZERO);
        for turn in 0..dates {
            let date = way.nth(turn, dates);
            let slots = &mut cell.slots[(diagonal * dates + date) * planes..][..planes];
            let (along_rows, others) = front[3 * date * planes..].split_at_mut(planes);
            let (along_columns, from_strip) = others.split_at_mut(planes);
            let (to_side, to_strip) = leaving[3 * date * planes..].split_at_mut(2 * planes);
            let (from_strip, to_strip) = (&from_strip[..planes], &mut to_strip[..planes]);
            let mut least = [splat::<S>(i32::MAX); 3];
            for k in 0..planes {
                prefetch_ahead(&slots[k], way, size_of::<Slot>());
                let down = way.shifted(along_columns[k].load::<S>(), from_strip[k].0[diagonal]);
                let sent = relax::<S>(&mut slots[k], [along_rows[k].load(), down, in_time[k].load()], pace);
                (rows[k], columns[k], chains[k]) = (Words::of(sent[0]), Words::of(sent[1]), Words::of(sent[2]));
                to_strip[k].0[diagonal] = columns[k].0[last_lane];
                least = [least[0].min(sent[0]), least[1].min(sent[1]), least[2].min(sent[2])];
            }
            if turn + 1 < dates {
                send_in_time(model, (&cell.steps[way as usize], BAN), (chains, least[2]), charges, in_time);
            }
            if step + 1 == LANES {
                to_side[..planes].copy_from_slice(rows);
                to_side[planes..].copy_from_slice(columns);
                continue;
            }
            let inner = &*cell.links[way as usize][model.table_of[date]].inner;
            let strengths = &cell.strengths[way as usize][diagonal * dates + date];
            send(model, (inner, &strengths[0]), (rows, least[0]), charges, along_rows);
            send(model, (inner, &strengths[1]), (columns, least[1]), charges, along_columns);
        }
    }
}

/// Turns the costs that leave one cell into messages in the inbox of the cell beside it, or with `is_strip` of the one
/// above or below.
#[inline(always)]
fn hand_over<S: Simd>(model: &Model, [from, to]: [&mut Cell; 2], way: Way, is_strip: bool, room: &mut Room) {
    let (dates, planes, targets) = (model.dates.len(), from.palette.len(), to.palette.len());
    for date in 0..dates {
        let links = &from.links[way as usize][model.table_of[date]];
        let transfer = links.outer[usize::from(is_strip)].as_deref().expect("neighbours are linked");
        for part in if is_strip { 2..3 } else { 0..2 } {
            let strengths = match is_strip {
                true => from.last_row_strengths(dates, way, date),
                false => from.strengths[way as usize][way.nth(LANES - 1, LANES) * dates + date][part],
            };
            let costs = &room.leaving[(3 * date + part) * planes..][..planes];
            let out = &mut to.inbox[way as usize][(3 * date + part) * targets..][..targets];
            // Only a flow must not be negative. The bound needs a forward message with nothing taken off.
            match way {
                Way::Forward if !from.is_awake => {
                    answer_flows::<S>(model, (transfer, &strengths), costs, &mut room.charges, out);
                }
                _ => send(model, (transfer, &strengths), (costs, least_of::<S>(costs)), &mut room.charges, out),
            }
        }
    }
}

/// Gives a cell the answers to the flows that the sleeping cells to its left and above keep.
#[inline(always)]
pub(super) fn fetch_answers<S: Simd>(model: &Model, cells: &mut [Cell], index: usize, room: &mut Room) {
    let dates = model.dates.len();
    for (side, is_strip) in Way::Backward.sides().into_iter().zip([false, true]) {
        let Some(other) = cells[index].beside[side as usize].filter(|&other| !cells[other].is_awake) else { continue };
        let [from, to] = cells.get_disjoint_mut([other, index]).expect("two cells");
        let planes = from.palette.len();
        if room.leaving.len() < 3 * dates * planes {
            room.leaving.resize(3 * dates * planes, Words::ZERO);
        }
        for date in 0..dates {
            let (leaving, last) = (&mut room.leaving[3 * date * planes..], from.start(dates, LANES - 1, date));
            for k in 0..planes {
                if is_strip {
                    let flows = &from.inbox[Way::Backward as usize][(3 * date + 2) * planes + k];
                    leaving[2 * planes + k] = Words::of(-flow::<S>(flows));
                } else {
                    leaving[k] = Words::of(-flow::<S>(&from.slots[last + k].messages[0]));
                    leaving[planes + k] = Words::of(-flow::<S>(&from.slots[last + k].messages[1]));
                }
            }
        }
        hand_over::<S>(model, [from, to], Way::Forward, is_strip, room);
    }
}

impl Tile<'_> {
    /// Wakes some cells, which are in ascending order, while `work` passes over them. It must end with a backward pass.
    pub(super) fn with_awake<T>(&mut self, awake: &[usize], work: impl FnOnce(&mut Self) -> T) -> T {
        awake.iter().for_each(|&index| self.cells[index].is_awake = true);
        let Tile { model, cells, room, .. } = self;
        vectorised!(model.isa, S => for &index in awake {
            fetch_answers::<S>(model, cells, index, room);
        });
        let result = work(self);
        for &index in awake {
            self.cells[index].is_awake = false;
            self.outdate(index);
        }
        result
    }

    /// Half a sweep over the cells that are awake.
    pub(super) fn pass(&mut self, awake: &[usize], way: Way, pace: Pace) {
        let Tile { model, cells, room, .. } = self;
        vectorised!(model.isa, S => for step in 0..awake.len() {
            let index = awake[way.nth(step, awake.len())];
            let cell = &mut cells[index];
            match way {
                Way::Forward => S::apart(#[inline(always)] || pass_over::<S>(model, cell, Way::Forward, pace, room)),
                Way::Backward => S::apart(#[inline(always)] || pass_over::<S>(model, cell, Way::Backward, pace, room)),
            }
            for (side, is_strip) in way.sides().into_iter().zip([false, true]) {
                if let Some(other) = cells[index].beside[side as usize].filter(|&other| cells[other].is_awake) {
                    hand_over::<S>(model, cells.get_disjoint_mut([index, other]).expect("two cells"), way, is_strip, room);
                }
            }
        });
    }

    /// Sweeps some cells, which are in ascending order, once at each of some paces.
    pub(super) fn sweep(&mut self, awake: &[usize], paces: impl IntoIterator<Item = Pace>) {
        self.with_awake(awake, |tile| {
            for pace in paces {
                Way::BOTH.into_iter().for_each(|way| tile.pass(awake, way, pace));
                awake.iter().for_each(|&index| tile.cells[index].sweeps += 1);
                tile.cell_sweeps += awake.len() as u64;
            }
        });
    }
}
