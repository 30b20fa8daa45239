//! A tile's bound, and where its gap lies.
//!
//! The first pixel of each edge adds the edge's flow to its costs, and the second adds the most that leaves the edge no
//! charge below 0. Each pixel's term of the bound is then its cheapest history, which the Viterbi algorithm finds. That is
//! true whatever the flows are, so nothing in the sweeps can make a bound wrong.

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Side, vectorised};

use super::Tile;
use super::cell::{Cell, Labels, Measures};
use super::sweep::{Room, answer_flows, fetch_answers, flow, prefetch_flows, send_in_time};
use crate::lanes::{LANES, Sum, Words, splat};
use crate::layout::Way;
use crate::model::Model;

/// What a forbidden step costs here. It is more than the sweeps have room for, since a rule can force many dear labels.
const STRICT_BAN: i32 = 1 << 29;

#[inline(always)]
fn bound_of<S: Simd>(model: &Model, cell: &Cell, room: &mut Room) -> i64 {
    let (dates, planes, mut bound) = (model.dates.len(), cell.palette.len(), Sum::<S>::new());
    room.enter(cell, Way::Forward);
    let Room { front, costs, in_time, charges, .. } = room;
    let ((rows, others), in_time) = (costs.split_at_mut(planes), &mut in_time[..planes]);
    let (columns, chains) = others.split_at_mut(planes);
    let chains = &mut chains[..planes];
    for diagonal in 0..LANES {
        in_time.fill(Words::ZERO);
        for date in 0..dates {
            let slots = &cell.slots[cell.start(dates, diagonal, date)..][..planes];
            let (along_rows, others) = front[3 * date * planes..].split_at_mut(planes);
            let (along_columns, from_strip) = others.split_at_mut(planes);
            let mut least = splat::<S>(i32::MAX);
            for k in 0..planes {
                prefetch_flows(slots.as_ptr().wrapping_add(k), Way::Forward);
                let flows = [flow::<S>(&slots[k].messages[0]), flow::<S>(&slots[k].messages[1])];
                let from_above = Way::Forward.shifted(along_columns[k].load::<S>(), from_strip[k].0[diagonal]);
                let answers = along_rows[k].load::<S>() + from_above;
                let cost = slots[k].cost.load::<S>() + flows[0] + flows[1] + answers + in_time[k].load::<S>();
                (rows[k], columns[k], chains[k]) = (Words::of(-flows[0]), Words::of(-flows[1]), Words::of(cost));
                least = least.min(cost);
            }
            bound.add(least);
            if date + 1 < dates {
                send_in_time(
                    model,
                    (&cell.steps[Way::Forward as usize], STRICT_BAN),
                    (chains, least),
                    charges,
                    in_time,
                );
            }
            let inner = &*cell.links[Way::Forward as usize][model.table_of[date]].inner;
            let strengths = &cell.strengths[Way::Forward as usize][diagonal * dates + date];
            answer_flows::<S>(model, (inner, &strengths[0]), rows, charges, along_rows);
            answer_flows::<S>(model, (inner, &strengths[1]), columns, charges, along_columns);
        }
    }
    bound.total()
}

/// All but the bound.
#[inline(always)]
fn measure_labels<S: Simd>(model: &Model, (index, cell): (usize, &Cell), labels: &Labels) -> Measures {
    let (dates, named) = (model.dates.len(), &cell.palette.named[..]);
    let (mut energy, mut from_the_right, mut from_below) = (Sum::<S>::new(), Sum::<S>::new(), 0);
    let mut upper_lanes = Words([-1; LANES]);
    upper_lanes.0[LANES - 1] = 0;
    for diagonal in 0..LANES {
        let history = labels.diagonal(index, diagonal);
        for date in 0..dates {
            let (own, slots) = (history[date].load::<S>(), &cell.slots[cell.start(dates, diagonal, date)..]);
            let (mut cost, mut inflow) = (splat::<S>(0), splat::<S>(0));
            for (slot, &label) in slots.iter().zip(named) {
                let is_own = own.simd_eq(i32::from(label));
                cost = is_own.select(slot.cost.load::<S>(), cost);
                if diagonal + 1 == LANES {
                    let flows = flow::<S>(&slot.messages[0]) + (flow::<S>(&slot.messages[1]) & upper_lanes.load::<S>());
                    inflow = is_own.select(flows, inflow);
                }
            }
            from_the_right.add(inflow);
            from_below +=
                i64::from(slots[cell.palette.plane(history[date].0[LANES - 1] as u8)].messages[1].0[LANES - 1]);
            let behind = labels.behind::<S>(Way::Forward, (index, cell), diagonal, date);
            let strengths = &cell.strengths[Way::Backward as usize][diagonal * dates + date];
            for axis in 0..2 {
                let penalties = model.table(date).penalties(Way::Forward, behind[axis], own);
                cost += model.unit.charges(strengths[axis].load(), penalties);
            }
            let stays = own.simd_eq(history[date.saturating_sub(1)].load::<S>());
            energy.add(stays.select(cost, cost + model.change_words));
        }
    }
    Measures { energy: energy.total(), bound: 0, inflows: [from_the_right.total(), from_below] }
}

/// A tile's sums in words, with the multipliers on its seams.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub energy: i64,
    pub bound: i64,
}

impl Tile<'_> {
    /// Notes that a cell's flows or labels have changed, on which the cells to its right and below depend too.
    pub(super) fn outdate(&mut self, index: usize) {
        let later = Way::Forward.sides().map(|side| self.cells[index].beside[side as usize]);
        later.into_iter().flatten().chain([index]).for_each(|index| self.cells[index].measures = None);
    }

    /// Brings all cells' measures up to date.
    pub fn look(&mut self) -> Totals {
        let (Tile { model, cells, room, labels, all, .. }, mut totals) = (self, Totals::default());
        vectorised!(model.isa, S => for &index in &*all {
            let measures = match cells[index].measures {
                Some(measures) => measures,
                None => {
                    fetch_answers::<S>(model, cells, index, room);
                    let cell = &cells[index];
                    Measures { bound: bound_of::<S>(model, cell, room), ..measure_labels::<S>(model, (index, cell), labels) }
                }
            };
            cells[index].measures = Some(measures);
            totals = Totals { energy: totals.energy + measures.energy, bound: totals.bound + measures.bound };
        });
        totals
    }

    /// That of a cell's pixels, and of the edges to their left and above, as of the last look.
    pub(super) fn local_gap(&self, index: usize) -> i64 {
        let measures = |index: usize| self.cells[index].measures.expect("all cells have been looked at");
        let outflow = |side: Side, axis: usize| {
            self.cells[index].beside[side as usize].map_or(0, |other| measures(other).inflows[axis])
        };
        let Measures { energy, bound, inflows } = measures(index);
        energy + inflows[0] + inflows[1] - outflow(Side::Left, 0) - outflow(Side::Top, 1) - bound
    }
}
