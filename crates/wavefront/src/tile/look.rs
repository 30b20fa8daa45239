//! One pass over a cell that reads a labeling off the flows, or takes the one that it has, and measures it.
//!
//! As in TRW-S, a pixel takes the label that is least in its own cost, plus what the edges charge against the labels to its
//! left and above, plus the flows from its right and below. The flows rewrite the energy as the bound plus terms that
//! are never below 0, so the gap is a sum of the cells' *local gaps*.

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Label, Side, vectorised};

use super::Tile;
use super::sweep::{Fetcher, Inbox};
use crate::cell::{Cell, Measures};
use crate::grades::Grades;
use crate::lanes::{
    DEPTH, Diagonals, LANES, Narrow, Sum, Vector, Words, from_above, from_below, inlined, load, scaled, splat,
    to_byte_rows,
};
use crate::model::{Code, GROUP};

/// The labels to the left of a cell's first diagonal, and above its first row.
struct Behind {
    left: Words,
    above: [Code; DEPTH],
}

impl Tile<'_> {
    /// Labels some cells anew, in ascending order, and shows their labels.
    pub(crate) fn round(&mut self, which: &[usize]) {
        let Tile { model, layout, cells, inbox, shown, .. } = self;
        vectorised!(model.isa, S => for (i, &index) in which.iter().enumerate() {
            let next = Fetcher::of(&cells[*which.get(i + 1).unwrap_or(&index)]);
            let (labels, measures) = match &model.grades {
                Some(grades) => look::<S, _, true>(cells, &cells[index], inbox, grades, next),
                None => look::<S, _, true>(cells, &cells[index], inbox, Even { is_tree: model.is_tree() }, next),
            };
            (cells[index].measures, cells[index].is_stale) = (measures, false);
            let old = &cells[index].labels;
            let last_row = (0..DEPTH).any(|i| old[i].0[LANES - 1] != labels[i].0[LANES - 1]);
            for (side, has_changed) in [(Side::Right, old[DEPTH - 1] != labels[DEPTH - 1]), (Side::Bottom, last_row)] {
                cells[index].beside(side).into_iter().for_each(|other| cells[other].is_stale |= has_changed);
            }
            cells[index].labels = labels;
            let (slant, rows) = (layout.slant(index), to_byte_rows::<S>(&labels));
            for row in layout.rows(slant) {
                let (places, left) = layout.inside(slant, row, DEPTH);
                let shown = &mut shown[(slant.top + row) * layout.width + left..];
                match places.len() {
                    DEPTH => shown[..DEPTH].copy_from_slice(&rows[row]),
                    length => shown[..length].copy_from_slice(&rows[row][places]),
                }
            }
        })
    }

    /// Brings the measures of all cells up to date.
    pub(crate) fn measure(&mut self) {
        let Tile { model, cells, all, inbox, .. } = self;
        let stale: Vec<usize> = all.iter().copied().filter(|&index| cells[index].is_stale).collect();
        vectorised!(model.isa, S => for (i, &index) in stale.iter().enumerate() {
            let next = Fetcher::of(&cells[*stale.get(i + 1).unwrap_or(&index)]);
            let (_, measures) = match &model.grades {
                Some(grades) => look::<S, _, false>(cells, &cells[index], inbox, grades, next),
                None => look::<S, _, false>(cells, &cells[index], inbox, Even { is_tree: model.is_tree() }, next),
            };
            (cells[index].measures, cells[index].is_stale) = (measures, false);
        })
    }

    /// A cell's part of the gap, in rough units.
    pub(crate) fn local_gap(&self, index: usize) -> i64 {
        let cell = &self.cells[index];
        let inflow = |side, axis: usize| cell.beside(side).map_or(0, |other| self.cells[other].measures.outflows[axis]);
        let Measures { energy, bound, outflows: [left, up], .. } = cell.measures;
        (energy - bound - left - up + inflow(Side::Right, 0) + inflow(Side::Bottom, 1)).into()
    }
}

/// The codes of some pixels' labels, and under grades their rough stems and kin lengths.
type Labels<S> = [Narrow<S>; 3];

/// What an edge saves on its cap.
trait Savings: Copy {
    fn of_code(self, code: Code) -> [i16; 3];
    fn of_codes<S: Simd>(self, codes: &Words) -> Labels<S>;
    fn cap<S: Simd>(self, weight: Narrow<S>) -> Narrow<S>;
    fn between<S: Simd>(self, one: Labels<S>, other: Labels<S>, weight: Narrow<S>) -> Narrow<S>;
    fn beside_rest<S: Simd>(self, other: Labels<S>, weight: Narrow<S>) -> Narrow<S>;
}

#[derive(Clone, Copy)]
struct Even {
    is_tree: bool,
}

impl Savings for Even {
    inlined! {
        fn of_code(self, code: Code) -> [i16; 3] { [code, 0, 0] }
        fn of_codes<S: Simd>(self, codes: &Words) -> Labels<S> { [load(codes), splat(0), splat(0)] }
        fn cap<S: Simd>(self, weight: Narrow<S>) -> Narrow<S> { if self.is_tree { weight + weight } else { weight } }
        fn between<S: Simd>(self, [one, ..]: Labels<S>, [other, ..]: Labels<S>, weight: Narrow<S>) -> Narrow<S> {
            let equal = one.simd_eq(other).select(weight, splat(0));
            if self.is_tree { (one & GROUP).simd_eq(other & GROUP).select(equal + weight, equal) } else { equal }
        }
        fn beside_rest<S: Simd>(self, _: Labels<S>, weight: Narrow<S>) -> Narrow<S> { self.cap(weight) - weight }
    }
}

impl Savings for &Grades {
    inlined! {
        fn of_code(self, code: Code) -> [i16; 3] {
            [code, self.of(code as Label).stem.rough, self.of(code as Label).kin.rough]
        }
        fn of_codes<S: Simd>(self, codes: &Words) -> Labels<S> {
            [load(codes), load(&Words(codes.0.map(|code| self.of_code(code)[1]))), splat(0)]
        }
        fn cap<S: Simd>(self, weight: Narrow<S>) -> Narrow<S> { weight }
        fn between<S: Simd>(self, [code, stem, kin]: Labels<S>, other: Labels<S>, weight: Narrow<S>) -> Narrow<S> {
            let by_root = scaled(weight, stem) + scaled(weight, other[1]);
            let charge = (code & GROUP).simd_eq(other[0] & GROUP).select(by_root.min(scaled(weight, kin)), by_root);
            code.simd_eq(other[0]).select(weight, weight - charge)
        }
        fn beside_rest<S: Simd>(self, other: Labels<S>, weight: Narrow<S>) -> Narrow<S> {
            weight - scaled(weight, other[1]) - weight.part(self.of_rest.stem)
        }
    }
}

#[inline(always)]
fn splats<S: Simd>([code, stem, kin]: [i16; 3]) -> Labels<S> {
    [splat(code), splat(stem), splat(kin)]
}

#[inline(always)]
fn look<S: Simd, T: Savings, const ROUNDS: bool>(
    cells: &[Cell],
    cell: &Cell,
    inbox: &mut Inbox,
    savings: T,
    mut next: Fetcher,
) -> (Diagonals, Measures) {
    inbox.fetch_flows::<S, true>(cells, cell);
    let mut behind = Behind {
        left: cell.beside(Side::Left).map_or(Words::default(), |it| cells[it].labels[DEPTH - 1]),
        above: [0; DEPTH],
    };
    if let Some(above) = cell.beside(Side::Top) {
        behind.above = cells[above].labels.each_ref().map(|labels| labels.0[LANES - 1]);
    }
    let (codes, named) = (&cell.palette.codes[..], cell.palette.named.len());
    let (count, zero) = (codes.len(), splat::<S>(0));
    let notes = &inbox.notes.planes[..count];
    let (mut energy, mut bound, mut regret) = (Sum::<S>::new(), Sum::<S>::new(), Sum::<S>::new());
    let (mut labels, mut left) = (cell.labels, savings.of_codes::<S>(&behind.left));
    let mut dearest = zero;
    for diagonal in 0..DEPTH {
        let (slots, later) = cell.slots[diagonal * count..].split_at(count);
        let later = &(if diagonal + 1 < DEPTH { later } else { &inbox.ahead })[..count];
        let [code, stem, _] = savings.of_code(behind.above[diagonal]);
        let above = [from_above(left[0], code), from_above(left[1], stem), zero];
        let weights = [load::<S>(&cell.weights.across[diagonal]), load(&cell.weights.above[diagonal])];
        let (mut least, mut best, mut rest) = (splat::<S>(i16::MAX), splat::<S>(i16::MAX), splat::<S>(i16::MAX));
        let (mut label, mut cost) = (splats::<S>(savings.of_code(codes[0])), load::<S>(&slots[0].cost));
        if !ROUNDS {
            label[0] = load(&labels[diagonal]);
        }
        for k in 0..count {
            next.step_for_reading();
            let flows = &later[k].messages;
            let inflow = load::<S>(&flows[0]) + notes[k].rims.lower::<S>(load(&flows[1]), diagonal);
            let (own, [across, down]) = (load::<S>(&slots[k].cost), &slots[k].messages);
            least = least.min(own.saturating_add(inflow - load(across) - load(down)));
            let steered = cell.rim.biases.get(diagonal * count + k).map_or(own, |bias| own + load(bias));
            if k == named {
                rest = steered.saturating_add(
                    inflow - savings.beside_rest(left, weights[0]) - savings.beside_rest(above, weights[1]),
                );
                break;
            }
            let new = splats::<S>(savings.of_code(codes[k]));
            let saved = savings.between(new, left, weights[0]) + savings.between(new, above, weights[1]);
            let score = steered.saturating_add(inflow - saved);
            let wins = if ROUNDS { score.simd_lt(best) } else { label[0].simd_eq(new[0]) };
            (best, cost) = (best.min(score), wins.select(own, cost));
            label = [wins.select(new[0], label[0]), wins.select(new[1], label[1]), wins.select(new[2], label[2])];
        }
        let caps = savings.cap(weights[0] + weights[1]);
        dearest = dearest.max(cost);
        energy.add(cost);
        energy.add(caps - savings.between(label, left, weights[0]) - savings.between(label, above, weights[1]));
        bound.add(least);
        regret.add(best.saturating_sub(rest).max(zero));
        (labels[diagonal], left) = (label[0].stored(), label);
    }
    let outflows = outflows::<S>(cell, &behind);
    (
        labels,
        Measures {
            energy: energy.total(),
            bound: bound.total(),
            outflows,
            regret: regret.total(),
            dearest: dearest.reduce_max(),
        },
    )
}

/// See [`Measures::outflows`].
#[inline(always)]
fn outflows<S: Simd>(cell: &Cell, behind: &Behind) -> [i32; 2] {
    let (left, palette) = (load::<S>(&behind.left), &cell.palette);
    let (above, last) = (from_above(left, 0), &cell.slots[palette.len() - 1].messages);
    let (mut across, mut down) = (load::<S>(&last[0]), load::<S>(&last[1]));
    for (&code, slot) in palette.codes[..palette.len() - 1].iter().zip(&cell.slots) {
        across = left.simd_eq(code).select(load(&slot.messages[0]), across);
        down = above.simd_eq(code).select(load(&slot.messages[1]), down);
    }
    let mut sum = Sum::<S>::new();
    sum.add(across + from_below(down, 0));
    let upwards = (0..DEPTH).map(|i| i32::from(cell.upwards[palette.plane(behind.above[i] as Label)][i]));
    [sum.total(), upwards.sum()]
}
