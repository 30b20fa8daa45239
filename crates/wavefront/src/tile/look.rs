//! One pass over a cell that reads a labeling off the flows, or takes the one that it has, and measures it.
//!
//! As in TRW-S, a pixel takes the label that is least in its own cost, plus what the edges charge against the labels to its
//! left and above, plus the flows from its right and below. The flows rewrite the energy as the bound plus terms that
//! are never below 0, so the gap is a sum of the cells' *local gaps*.

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Label, Side, vectorised};

use super::Tile;
use super::fetcher::{COST_AND_FLOWS, Fetcher, Visit};
use super::sweep::Inbox;
use crate::cell::{Cell, Measures, Palette, Slot};
use crate::lanes::{
    DEPTH, Diagonals, LANES, Narrow, Sum, Vector, Words, from_above, from_below, inlined, load, look_up, scaled, splat,
    to_byte_rows,
};
use crate::layout::Layout;
use crate::message::{Detours, stored};
use crate::model::{Code, GROUP, Model};
use crate::source::strength;
use crate::table::{FORBIDDEN, Table};

/// The labels to the left of a cell's first diagonal, and above its first row.
struct Behind {
    left: Words,
    above: [Code; DEPTH],
}

impl Behind {
    #[inline(always)]
    fn of(cells: &[Cell], cell: &Cell) -> Behind {
        let left = cell.beside(Side::Left).map_or(cell.labels[0], |left| cells[left].labels[DEPTH - 1]);
        let (labels, lane) = cell.beside(Side::Top).map_or((&cell.labels, 0), |top| (&cells[top].labels, LANES - 1));
        Behind { left, above: std::array::from_fn(|diagonal| labels[diagonal].0[lane]) }
    }
}

/// Writes a cell's labels among those of its tile.
#[inline(always)]
pub(super) fn show(layout: Layout, index: usize, rows: &[[Label; DEPTH]; LANES], shown: &mut [Label]) {
    let slant = layout.slant(index);
    if slant.left >= LANES as isize && slant.left as usize + DEPTH <= layout.width {
        let corner = slant.top * layout.width + slant.left as usize;
        for row in layout.rows(slant) {
            shown[corner + row * (layout.width - 1)..][..DEPTH].copy_from_slice(&rows[row]);
        }
        return;
    }
    for row in layout.rows(slant) {
        let (places, left) = layout.inside(slant, row, DEPTH);
        let shown = &mut shown[(slant.top + row) * layout.width + left..];
        match places.len() {
            DEPTH => shown[..DEPTH].copy_from_slice(&rows[row]),
            _ => shown.iter_mut().zip(&rows[row][places]).for_each(|(shown, &label)| *shown = label),
        }
    }
}

impl Tile<'_> {
    /// Labels some cells anew, in ascending order, and shows their labels.
    pub(crate) fn round(&mut self, which: &[usize]) {
        vectorised!(self.model.isa, S => for (i, &index) in which.iter().enumerate() {
            let Some(labels) = self.look_at::<S, true>(index, &which[i + 1..]) else { continue };
            let (cells, mut changes) = (&mut self.cells, splat::<S>(0));
            for diagonal in 0..DEPTH {
                changes |= load::<S>(&cells[index].labels[diagonal]) ^ load::<S>(&labels[diagonal]);
            }
            if changes.simd_eq(0).all_true() {
                continue;
            }
            let in_last_diagonal = load::<S>(&cells[index].labels[DEPTH - 1]).simd_ne(load::<S>(&labels[DEPTH - 1])).any_true();
            for (side, has_changed) in [(Side::Right, in_last_diagonal), (Side::Bottom, changes[LANES - 1] != 0)] {
                cells[index].beside(side).into_iter().for_each(|other| cells[other].is_stale |= has_changed);
            }
            for diagonal in 0..DEPTH {
                cells[index].labels[diagonal] = load::<S>(&labels[diagonal]).stored();
            }
            show(self.layout, index, &to_byte_rows::<S>(&labels), &mut self.shown);
        })
    }

    /// Brings the measures of all cells up to date.
    pub(crate) fn measure(&mut self) {
        let stale: Vec<usize> = self.all.iter().copied().filter(|&index| self.cells[index].is_stale).collect();
        vectorised!(self.model.isa, S => for (i, &index) in stale.iter().enumerate() {
            self.look_at::<S, false>(index, &stale[i + 1..]);
        })
    }

    /// Measures a cell, and gives its labels unless it is bare. Those that are `next` are fetched meanwhile.
    #[inline(always)]
    fn look_at<S: Simd, const ROUNDS: bool>(&mut self, index: usize, next: &[usize]) -> Option<Diagonals> {
        let (cells, inbox) = (&self.cells[..], &mut self.inbox);
        let next = Fetcher::of(Visit::Look, cells, index, next.iter().copied());
        let (cell, behind) = (&cells[index], Behind::of(cells, &cells[index]));
        if cell.is_bare() {
            let code = cell.labels[0].0[0];
            let is_alone = load::<S>(&behind.left).simd_eq(code).all_true() && behind.above == [code; DEPTH];
            let energy = if is_alone { 0 } else { self.borders_of_bare(index, &behind) };
            (self.cells[index].measures.energy, self.cells[index].is_stale) = (energy, false);
            return None;
        }
        inbox.fetch_flows::<S, true>(cells, cell);
        let (labels, measures) = match &self.model.table {
            Some(table) => S::apart(
                #[inline(always)]
                || look::<S, _, ROUNDS>(cell, &behind, inbox, table, next),
            ),
            None => S::apart(
                #[inline(always)]
                || look::<S, _, ROUNDS>(cell, &behind, inbox, self.model, next),
            ),
        };
        (self.cells[index].measures, self.cells[index].is_stale) = (measures, false);
        Some(labels)
    }

    /// What the edges to the left of a bare cell and above it charge.
    fn borders_of_bare(&self, index: usize, behind: &Behind) -> i32 {
        let (layout, slant, own) = (self.layout, self.layout.slant(index), self.cells[index].palette.named[0]);
        let charge = |other: Code, (row, diagonal): (usize, usize), side: Side| {
            let (y, x) = (slant.top + row, slant.left + diagonal as isize - row as isize);
            let is_inner = layout.rows(slant).contains(&row)
                && (isize::from(side == Side::Left)..layout.width as isize).contains(&x)
                && (y > 0 || side == Side::Left);
            if other as Label == own || !is_inner {
                return 0;
            }
            let weight = self.model.weight(strength(&self.planes, layout.width, (y, x as usize), side));
            self.model.rough_charge(weight >> self.scale.shift, self.scale.ban, other as Label, own) as i32
        };
        let left = behind.left.0.iter().zip(0..);
        let left =
            left.map(|(&other, row)| charge(other, (row, 0), Side::Left) + charge(other, (row + 1, 0), Side::Top));
        left.chain((0..DEPTH).map(|diagonal| charge(behind.above[diagonal], (0, diagonal), Side::Top))).sum()
    }

    /// A cell's part of the gap, in rough units.
    pub(crate) fn local_gap(&self, index: usize) -> i64 {
        let cell = &self.cells[index];
        let inflow = |side, axis: usize| cell.beside(side).map_or(0, |other| self.cells[other].measures.outflows[axis]);
        let Measures { energy, bound, outflows: [left, up], .. } = cell.measures;
        (energy - bound - left - up + inflow(Side::Right, 0) + inflow(Side::Bottom, 1)).into()
    }
}

/// What edges of some weights charge between a plane and the codes of their first pixels.
trait Charges: Copy {
    /// Whether a palette can be no metric.
    const HAS_DETOURS: bool;

    fn of_label<S: Simd>(self, palette: &Palette, code: Code, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S>;
    /// The least for the labels of one of the palette's rests.
    fn of_rest<S: Simd>(self, palette: &Palette, rest: usize, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S>;
}

/// Without a table.
impl Charges for &Model {
    const HAS_DETOURS: bool = false;

    inlined! {
        fn of_label<S: Simd>(self, _: &Palette, code: Code, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S> {
            let charges = others.simd_eq(code).select(splat(0), weights);
            if self.is_tree() { charges + (others & GROUP).simd_eq(code & GROUP).select(splat(0), weights) } else { charges }
        }
        fn of_rest<S: Simd>(self, _: &Palette, _: usize, _: Narrow<S>, weights: Narrow<S>) -> Narrow<S> { weights }
    }
}

impl Charges for &Table {
    const HAS_DETOURS: bool = true;

    inlined! {
        fn of_label<S: Simd>(self, palette: &Palette, code: Code, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S> {
            let row = self.rough_row(usize::from(code as u16 >> 8));
            others.simd_ne(code).select(by_row(self, row, palette, others, weights), splat(0))
        }
        fn of_rest<S: Simd>(self, palette: &Palette, rest: usize, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S> {
            by_row(self, &palette.rest_rows[rest * self.stride()..], palette, others, weights)
        }
    }
}

#[inline(always)]
fn by_row<S: Simd>(table: &Table, row: &[i16], palette: &Palette, others: Narrow<S>, weights: Narrow<S>) -> Narrow<S> {
    let factors = look_up(row, table.groups(), (others.cast_unsigned() >> 8).cast_signed());
    factors.simd_eq(FORBIDDEN).select(weights.banned(palette.ban), scaled(weights, factors))
}

/// The `inbox` has the flows from the right and from below.
#[inline(always)]
fn look<S: Simd, T: Charges, const ROUNDS: bool>(
    cell: &Cell,
    behind: &Behind,
    inbox: &mut Inbox,
    charges: T,
    mut next: Fetcher,
) -> (Diagonals, Measures) {
    let (palette, zero, highest) = (&*cell.palette, splat::<S>(0), splat::<S>(i16::MAX));
    let (codes, named, count) = (&palette.codes[..], palette.named.len(), palette.codes.len());
    let (notes, excesses) = (
        &inbox.notes.planes[..count],
        &mut inbox.excesses[..if T::HAS_DETOURS && !palette.is_metric { count } else { 0 }],
    );
    let (mut energy, mut bound, mut regret) = (Sum::<S>::new(), Sum::<S>::new(), Sum::<S>::new());
    let (mut labels, mut left, mut dearest) = ([Words::ZERO; DEPTH], load::<S>(&behind.left), zero);
    for diagonal in 0..DEPTH {
        next.begin::<true, COST_AND_FLOWS>(diagonal);
        let (slots, later) = cell.slots[diagonal * count..].split_at(count);
        let later = &(if diagonal + 1 < DEPTH { later } else { &inbox.ahead })[..count];
        let above = from_above(left, behind.above[diagonal]);
        let weights = [load::<S>(&cell.weights.across[diagonal]), load(&cell.weights.above[diagonal])];
        if T::HAS_DETOURS && !palette.is_metric {
            find_excesses::<S>(&mut inbox.detours, palette, weights, slots, excesses);
        }
        let (mut least, mut best, mut rest) = (highest, highest, highest);
        let mut label = if ROUNDS { splat(codes[0]) } else { load::<S>(&cell.labels[diagonal]) };
        let (mut cost, mut paid) = (load::<S>(&slots[0].cost), zero);
        for k in 0..count {
            next.step::<COST_AND_FLOWS>();
            let flows = &later[k].messages;
            let inflow = load::<S>(&flows[0]) + notes[k].rims.lower::<S>(load(&flows[1]), diagonal);
            let (own, [across, down]) = (load::<S>(&slots[k].cost), &slots[k].messages);
            let balance = inflow - load(across) - load(down);
            least = least.min(own.saturating_add(excesses.get(k).map_or(
                balance,
                #[inline(always)]
                |it| balance - load(it),
            )));
            let steered = cell.rim.biases.get(diagonal * count + k).map_or(
                own,
                #[inline(always)]
                |bias| own + load(bias),
            );
            if k >= named {
                let charged = charges.of_rest(palette, k - named, left, weights[0])
                    + charges.of_rest(palette, k - named, above, weights[1]);
                rest = rest.min(steered.saturating_add(inflow + charged));
                continue;
            }
            let charged = charges.of_label(palette, codes[k], left, weights[0])
                + charges.of_label(palette, codes[k], above, weights[1]);
            let score = steered.saturating_add(inflow + charged);
            let wins = if ROUNDS { score.simd_lt(best) } else { label.simd_eq(codes[k]) };
            (best, cost, paid) = (best.min(score), wins.select(own, cost), wins.select(charged, paid));
            label = wins.select(splat(codes[k]), label);
        }
        dearest = dearest.max(cost);
        energy.add(cost);
        energy.add(paid);
        bound.add(least);
        regret.add(best.saturating_sub(rest).max(zero));
        (labels[diagonal], left) = (label.stored(), label);
    }
    let (outflows, dearest) = (outflows::<S>(cell, behind), dearest.reduce_max());
    (labels, Measures { energy: energy.total(), bound: bound.total(), outflows, regret: regret.total(), dearest })
}

/// What each plane of a diagonal must leave with its two edges beyond their flows, if its palette is no metric.
#[inline(always)]
fn find_excesses<S: Simd>(
    detours: &mut Detours,
    palette: &Palette,
    weights: [Narrow<S>; 2],
    slots: &[Slot],
    excesses: &mut [Words],
) {
    for (note, slot) in detours.flows().iter_mut().zip(slots) {
        note.costs = stored(slot.flows::<S>());
    }
    for ((note, slot), excess) in detours.mend::<S>(palette, stored(weights)).iter().zip(slots).zip(excesses) {
        let flows = slot.flows::<S>();
        *excess = (-(load::<S>(&note.costs[0]) + flows[0]) - (load::<S>(&note.costs[1]) + flows[1])).stored();
    }
}

/// See [`Measures::outflows`].
#[inline(always)]
fn outflows<S: Simd>(cell: &Cell, behind: &Behind) -> [i32; 2] {
    let (left, palette) = (load::<S>(&behind.left), &cell.palette);
    let (above, last) = (from_above(left, 0), &cell.slots[palette.len() - 1].messages);
    let (mut across, mut down) = (load::<S>(&last[0]), load::<S>(&last[1]));
    if palette.is_split {
        let at = |axis: usize, codes: [Code; LANES]| {
            Words(std::array::from_fn(|lane| cell.slots[palette.plane(codes[lane] as Label)].messages[axis].0[lane]))
        };
        (across, down) = (load(&at(0, left.to_array())), load(&at(1, above.to_array())));
    } else {
        for (&code, slot) in palette.codes[..palette.len() - 1].iter().zip(&cell.slots) {
            across = left.simd_eq(code).select(load(&slot.messages[0]), across);
            down = above.simd_eq(code).select(load(&slot.messages[1]), down);
        }
    }
    let mut sum = Sum::<S>::new();
    sum.add(across + from_below(down, 0));
    let upwards = (0..DEPTH).map(|i| i32::from(cell.upwards[palette.plane(behind.above[i] as Label)][i]));
    [sum.total(), upwards.sum()]
}
