//! From flows to labels. Every pixel always has a whole history that the rules and its pins allow.
//!
//! Each pixel takes its best history for the labels behind it and the flows ahead, and then for all its neighbours'
//! labels. The labeling takes each connected patch of that *trial* which is better.

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Label, Side, vectorised};

use super::Tile;
use super::cell::{Cell, Labels};
use super::sweep::{Room, prefetch_flows, send_in_time};
use crate::lanes::{LANES, Words, splat};
use crate::layout::{Pixel, Spot, Way};
use crate::model::Model;

/// What a forbidden step or a broken pin costs here, and the rest. The first is never taken whatever it costs.
const OUT_OF_REACH: i32 = 1 << 28;
const REST: i32 = 1 << 30;

/// The forward half of the Viterbi algorithm for one diagonal. It leaves in the room's front, `[date][plane]`, the least
/// cost of a history that ends there.
#[inline(always)]
fn weigh_histories<S: Simd>(
    model: &Model,
    (index, cell): (usize, &Cell),
    (diagonal, follows_flows): (usize, bool),
    trial: &Labels,
    room: &mut Room,
) {
    let (dates, planes, named) = (model.dates.len(), cell.palette.len(), &cell.palette.named[..]);
    let Room { front, in_time, charges, .. } = room;
    in_time[..planes].fill(Words::ZERO);
    for date in 0..dates {
        let (start, table, costs) =
            (cell.start(dates, diagonal, date), model.table(date), &mut front[date * planes..][..planes]);
        let behind = trial.behind::<S>(Way::Forward, (index, cell), diagonal, date);
        let ahead = trial.behind::<S>(Way::Backward, (index, cell), diagonal, date);
        let [forward, backward] = [0, 1].map(|way| &cell.strengths[way][diagonal * dates + date]);
        let mut least = splat::<S>(i32::MAX);
        costs[planes - 1] = Words([REST; LANES]);
        for (k, (&label, slot)) in named.iter().zip(&cell.slots[start..]).enumerate() {
            prefetch_flows(slot, if follows_flows { Way::Forward } else { Way::Backward });
            let label = splat::<S>(label.into());
            let mut cost = slot.cost.load::<S>() + in_time[k].load::<S>();
            for axis in 0..2 {
                cost += model.unit.charges(backward[axis].load(), table.penalties(Way::Forward, behind[axis], label));
                cost += match follows_flows {
                    true => slot.messages[axis].load::<S>(),
                    false => {
                        model.unit.charges(forward[axis].load(), table.penalties(Way::Backward, ahead[axis], label))
                    }
                };
            }
            if let Some(steering) = cell.steering.get(start + k) {
                cost += steering.load::<S>();
            }
            if let Some(pins) = cell.pins.get(diagonal * dates + date) {
                let is_allowed = pins.load::<S>().simd_lt(0) | pins.load::<S>().simd_eq(label);
                cost = is_allowed.select(cost, cost + OUT_OF_REACH);
            }
            (costs[k], least) = (Words::of(cost), least.min(cost));
        }
        if date + 1 < dates {
            let steps = (&*cell.steps[Way::Forward as usize], OUT_OF_REACH);
            send_in_time(model, steps, (costs, least), charges, &mut in_time[..planes]);
        }
    }
}

/// The backward half. Of equal labels it takes the lowest. A pixel that would break a pin keeps its history.
#[inline(always)]
fn trace_histories<S: Simd>(model: &Model, cell: &Cell, diagonal: usize, room: &mut Room, histories: &mut [Words]) {
    let (dates, palette, mut next) = (model.dates.len(), &*cell.palette, splat::<S>(-1));
    let mut is_broken = next.simd_eq(0);
    for date in (0..dates).rev() {
        let (mut least, mut best) = (splat::<S>(i32::MAX), splat::<S>(0));
        for ((&label, barred), cost) in
            palette.named.iter().zip(&palette.barred).zip(&room.front[date * palette.len()..])
        {
            let mut cost =
                next.simd_eq(i32::from(label)).select(cost.load::<S>(), cost.load::<S>() + model.change_words);
            for &later in barred {
                cost = next.simd_eq(i32::from(later)).select(splat::<S>(i32::MAX), cost);
            }
            (best, least) = (cost.simd_lt(least).select(splat::<S>(label.into()), best), least.min(cost));
        }
        if let Some(pins) = cell.pins.get(diagonal * dates + date) {
            is_broken |= pins.load::<S>().simd_ge(0) & !pins.load::<S>().simd_eq(best);
        }
        (room.leaving[date], next) = (Words::of(best), best);
    }
    for (kept, found) in histories.iter_mut().zip(&room.leaving) {
        *kept = Words::of(is_broken.select(kept.load::<S>(), found.load::<S>()));
    }
}

/// A pixel's part in a fusion.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mark {
    Same,
    Differs,
    Seen,
}

impl Tile<'_> {
    /// One pass over the trial labels of some cells.
    fn choose(&mut self, which: &[usize], way: Way, follows_flows: bool) {
        let Tile { model, cells, trial, room, .. } = self;
        vectorised!(model.isa, S => for step in 0..which.len() {
            let index = which[way.nth(step, which.len())];
            room.enter(&cells[index], way);
            for step in 0..LANES {
                let diagonal = way.nth(step, LANES);
                weigh_histories::<S>(model, (index, &cells[index]), (diagonal, follows_flows), trial, room);
                trace_histories::<S>(model, &cells[index], diagonal, room, trial.diagonal_mut(index, diagonal));
            }
        });
    }

    /// Improves the labels of some cells, which are in ascending order, or gives a tile its first.
    pub(super) fn round(&mut self, which: &[usize]) {
        if !self.is_held {
            self.choose(which, Way::Forward, true);
            self.choose(which, Way::Backward, false);
            if std::mem::replace(&mut self.has_labels, true) {
                self.fuse(which);
            } else {
                self.labels.clone_from(&self.trial);
            }
        }
        which.iter().for_each(|&index| self.outdate(index));
    }

    /// Leaves the trial equal to the labels.
    fn fuse(&mut self, which: &[usize]) {
        let (layout, mut seeds, mut patch) = (self.layout, Vec::new(), Vec::new());
        let place = |(y, x): Pixel| y * layout.width + x;
        let Tile { model, labels, trial, .. } = &*self;
        vectorised!(model.isa, S => for &cell in which {
            for diagonal in 0..LANES {
                let mut differences = splat::<S>(0);
                for (one, other) in labels.diagonal(cell, diagonal).iter().zip(trial.diagonal(cell, diagonal)) {
                    differences |= one.load::<S>() ^ other.load::<S>();
                }
                let mut lanes = differences.simd_gt(0).to_bitmask();
                while lanes != 0 {
                    seeds.extend(layout.pixel(Spot { cell, diagonal, lane: lanes.trailing_zeros() as usize }));
                    lanes &= lanes - 1;
                }
            }
        });
        seeds.iter().for_each(|&seed| self.marks[place(seed)] = Mark::Differs);
        for &seed in &seeds {
            if std::mem::replace(&mut self.marks[place(seed)], Mark::Seen) == Mark::Seen {
                continue;
            }
            patch.clear();
            patch.push(seed);
            let (mut gain, mut done) = (0, 0);
            while let Some(&pixel) = patch.get(done) {
                gain += self.own_cost(&self.labels, pixel) - self.own_cost(&self.trial, pixel);
                for side in Side::ALL {
                    let Some(other) = layout.step(pixel, side) else { continue };
                    let mark = self.marks[place(other)];
                    if mark == Mark::Same || side.is_first() {
                        gain += self.edge_cost(&self.labels, [pixel, other], side)
                            - self.edge_cost(&self.trial, [pixel, other], side);
                    }
                    if mark == Mark::Differs {
                        self.marks[place(other)] = Mark::Seen;
                        patch.push(other);
                    }
                }
                done += 1;
            }
            for spot in patch.iter().map(|&pixel| layout.spot(pixel)).filter(|_| gain > 0) {
                (0..self.dates()).for_each(|date| self.labels.set(spot, date, self.trial.get(spot, date)));
            }
        }
        seeds.iter().for_each(|&seed| self.marks[place(seed)] = Mark::Same);
        which.iter().for_each(|&index| self.trial.cell_mut(index).copy_from_slice(self.labels.cell(index)));
    }

    /// That of a pixel's history, with the steering at the seams.
    fn own_cost(&self, labels: &Labels, pixel: Pixel) -> i64 {
        let (spot, dates) = (self.layout.spot(pixel), self.dates());
        let (cell, mut last, mut sum) = (&self.cells[spot.cell], None::<Label>, 0);
        for date in 0..dates {
            let label = labels.get(spot, date);
            let slot = cell.start(dates, spot.diagonal, date) + cell.palette.plane(label);
            let change =
                if last.replace(label).is_some_and(|last| last != label) { self.model.change_words } else { 0 };
            let steering = cell.steering.get(slot).map_or(0, |words| words.0[spot.lane]);
            sum += i64::from(cell.slots[slot].cost.0[spot.lane] + steering + change);
        }
        sum
    }

    /// On all dates, between a pixel and the one on this side of it.
    fn edge_cost(&self, labels: &Labels, pixels: [Pixel; 2], side: Side) -> i64 {
        let ([own, other], dates) = (pixels.map(|pixel| self.layout.spot(pixel)), self.dates());
        let charge = |date: usize| {
            let penalty =
                self.model.table(date).penalty(Way::through(side), labels.get(own, date), labels.get(other, date));
            if penalty == 0 {
                0
            } else {
                self.model.unit.charge(self.cells[own.cell].strength(dates, own, date, side), penalty)
            }
        };
        (0..dates).map(|date| i64::from(charge(date))).sum()
    }
}
