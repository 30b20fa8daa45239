//! Chooses the labels that each cell of a group names.
//!
//! First come the labels whose sum over some patch is the least, or nearly so. Then come those of thin lines and slivers.
//! Noise lets any label win a pixel. What counts under smoothing is to come near the label that would otherwise be there,
//! which sets the pixel's *bar*. A label's *claim* is the sum of what it stays below the bar and a margin. Of many
//! claims, the weakest go into the rest, as far as an allowance goes. The choice only affects how tight the bound is, and a cell
//! whose rest holds the bound back is *widened*: screened again, with a greater margin and a smaller allowance.

use std::rc::Rc;

use fearless_simd::prelude::*;
use fearless_simd::{u16x32, u32x16, u64x8};
use seamline_model::planes::{Canvas, Reach, Slanted};
use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label};

use crate::cell::{Few, Palette};
use crate::lanes::{DEPTH, LANES, Narrow, Rows, Vector, Words, load, splat};
use crate::layout::{GROUP_CELLS, Layout, Slant};
use crate::model::Model;
use crate::source::{Scale, by_cell, read_costs};
use crate::table::Table;

/// Until a cell has labels, the best label of each *patch* of so many rows and diagonals stands in for them.
const PATCH: (usize, usize) = (8, 4);

/// A patch's labels nearly tie if they are within this part of a cap.
const TIE_PART: u32 = 5;

/// A label is named if it comes within this part of a weight of a patch's best.
const NEAR_PART: u32 = 4;

/// Any claim will do while a cell names fewer labels than this. To screen it again takes far longer than a plane does.
const FEW_LABELS: usize = 10;

/// A cell that is split names so many of the labels that could lie between a forbidden pair, besides one of each party.
const BRIDGES: usize = 12;

/// What is asked of one cell's palette.
#[derive(Default)]
pub(crate) struct Wish {
    /// The labels that it must name, each once.
    pub named: Few<Label>,
    pub usual_weight: i32,
    pub widenings: u8,
    pub tied_patches: u8,
    /// Whether the cell must have planes, even if one label is its best everywhere.
    pub needs_planes: bool,
}

impl Wish {
    pub fn name(&mut self, label: Label) {
        if !self.named.contains(&label) {
            self.named.push(label);
        }
    }

    /// A rest of one label would take a plane all the same.
    pub fn complete(&mut self, model: &Model) {
        if self.named.len() + 1 == model.labels {
            (0..model.labels).for_each(|label| self.name(label as Label));
        }
    }

    pub fn has_clash(&self, model: &Model) -> bool {
        model.table.as_ref().is_some_and(|table| table.has_clash(&self.named))
    }

    /// At first it is small, except where labels tie. A greater one would let noise give every label a claim.
    fn margin(&self) -> i16 {
        let eighths = 1 + 2 * i32::from(self.tied_patches >= 3) + 4 * i32::from(self.widenings.min(6));
        (self.usual_weight * eighths / 8) as i16
    }

    fn allowance(&self) -> u32 {
        (self.usual_weight as u32 * if self.widenings == 0 { 6 } else { 4 }) >> self.widenings.min(16)
    }

    /// The most labels that it may name at a time.
    fn room(&self) -> usize {
        40 << self.widenings.min(3)
    }
}

/// A label that costs this much throughout a group is no candidate there, after so many widenings.
pub(crate) fn reach(model: &Model, scale: Scale, widenings: u8) -> u16 {
    let weight = i32::from(scale.cap) / model.weights_max() as i32;
    (weight * (1 + 4 * i32::from(widenings)) / 8 + 1).min(scale.clip.into()) as u16
}

/// The labels whose costs are read for a group.
pub(crate) struct Contenders {
    /// Those that are candidates whatever they cost.
    is_wished: [bool; LABELS_MAX],
    is_contender: [bool; LABELS_MAX],
    reach: u16,
}

impl Contenders {
    /// `limit` is `reach` in the form that the blocks take.
    pub fn new(
        model: &Model,
        blocks: &Slanted<'_>,
        (reach, limit): (u16, &mut Reach),
        wishes: &[Option<Wish>],
    ) -> Self {
        let mut is_wished = [false; LABELS_MAX];
        wishes.iter().flatten().flat_map(|wish| &wish.named).for_each(|&label| is_wished[usize::from(label)] = true);
        let mut is_contender = is_wished;
        blocks.contenders(limit, &mut is_contender[..model.labels]);
        Contenders { is_wished, is_contender, reach }
    }

    /// Keeps only those that are in play, and adds one of each party. Any may have to lie between a forbidden pair.
    pub fn for_bridges(mut self, table: &Table, blocks: &Slanted<'_>) -> Self {
        table.parties.iter().for_each(|&label| self.is_wished[usize::from(label)] = true);
        for (label, is_in_play) in blocks.in_play().into_iter().enumerate() {
            self.is_contender[label] = self.is_wished[label] || (self.is_contender[label] && is_in_play);
        }
        self
    }

    pub fn only(&self, model: &Model) -> Option<Label> {
        let all = &self.is_contender[..model.labels];
        let count = all.iter().map(|&is_contender| u16::from(is_contender)).sum::<u16>();
        (count == 1).then(|| all.iter().position(|&is_contender| is_contender).unwrap_or(0) as Label)
    }
}

/// The costs of a group's *candidates*: the labels that are within reach somewhere, or are wished for.
pub(crate) struct Screen {
    pub canvas: Canvas,
    labels: Vec<Label>,
    /// For each label, 1 more than its place among those, or 0.
    places: [u16; LABELS_MAX],
    /// The least of all other labels, and then those of the candidates.
    costs: Vec<Rows>,
    /// The greatest word where a pixel lies beyond the tile, and 0 within it.
    beyond: Box<Rows>,
    /// For each candidate: the keys of one row of patches, and a bit for each lane in which it has come near the best.
    keys: Vec<[u32; LANES / 2]>,
    near: Vec<u64>,
}

impl Screen {
    pub fn new() -> Screen {
        let rows = [Words::default(); LANES];
        Screen {
            canvas: Canvas::default(),
            labels: Vec::new(),
            places: [0; LABELS_MAX],
            costs: vec![rows],
            beyond: rows.into(),
            keys: Vec::new(),
            near: Vec::new(),
        }
    }

    /// Those of a candidate, or of the only label that is none.
    #[inline(always)]
    pub fn costs(&self, label: Label) -> &Rows {
        &self.costs[usize::from(self.places[usize::from(label)])]
    }

    fn candidates(&self) -> impl Iterator<Item = (Label, &Rows)> {
        self.labels.iter().copied().zip(&self.costs[1..])
    }

    #[inline(always)]
    pub fn read<S: Simd>(
        &mut self,
        (model, scale): (&Model, Scale),
        (layout, slant): (Layout, Slant),
        blocks: &Slanted<'_>,
        Contenders { is_wished, is_contender, reach }: &Contenders,
    ) {
        let columns = Narrow::<S>::from_fn(S::proof(), |lane| lane as i16);
        for row in 0..LANES {
            let places = if layout.rows(slant).contains(&row) { layout.inside(slant, row, LANES).0 } else { 0..0 };
            let is_inside = columns.simd_ge(places.start as i16) & columns.simd_lt(places.end as i16);
            self.beyond[row] = is_inside.select(splat::<S>(0), splat(i16::MAX)).stored();
        }
        self.labels.drain(..).for_each(|label| self.places[usize::from(label)] = 0);
        for label in (0..model.labels).filter(|&label| is_contender[label]) {
            let place = self.labels.len() + 1;
            if self.costs.len() == place {
                self.costs.push([Words::default(); LANES]);
            }
            let rows = &mut self.costs[place];
            read_costs::<S>(|out| blocks.write(label as Label, &mut self.canvas, out), scale.clip, rows);
            let mut least = [splat::<S>(i16::MAX); 2];
            for row in 0..LANES {
                least[row % 2] = least[row % 2].min(load::<S>(&rows[row]) | load::<S>(&self.beyond[row]));
            }
            if is_wished[label] || least[0].min(least[1]).simd_lt(*reach as i16).any_true() {
                self.places[label] = place as u16;
                self.labels.push(label as Label);
            }
        }
        let (labels, others) = (&self.labels, &mut self.costs[0]);
        read_costs::<S>(|out| blocks.write_rest(labels, &mut self.canvas, out), scale.clip, others);
    }

    /// Says whether there is only one. Most of a confident network's map is so.
    pub fn name_only_candidate(&self, wishes: &mut [Option<Wish>]) -> bool {
        let &[label] = &self.labels[..] else { return false };
        for wish in wishes.iter_mut().flatten() {
            wish.name(label);
            wish.tied_patches = 0;
        }
        true
    }

    /// Names the labels that come near the best in any patch, and finds out where two of them tie.
    #[inline(always)]
    pub fn name_winners<S: Simd>(
        &mut self,
        model: &Model,
        (layout, slant): (Layout, Slant),
        wishes: &mut [Option<Wish>],
    ) {
        wishes.iter_mut().flatten().for_each(|wish| wish.tied_patches = 0);
        let Screen { labels, costs, keys, near, .. } = self;
        keys.resize(labels.len(), [0; LANES / 2]);
        near.clear();
        near.resize(labels.len(), 0);
        for top in layout.rows(slant).step_by(PATCH.0) {
            // Each even lane has a patch's sum, and below that the label.
            let [mut best, mut second] = [u32x16::splat(S::proof(), u32::MAX); 2];
            for ((&label, rows), kept) in labels.iter().zip(&costs[1..]).zip(&mut *keys) {
                let mut sum = u16x32::splat(S::proof(), 0);
                for row in &rows[top..][..PATCH.0] {
                    sum += load::<S>(row).cast_unsigned().min(u16::MAX / PATCH.0 as u16);
                }
                let pairs = sum.pairwise_widening_add();
                let key = (pairs + (pairs.bitcast::<u64x8<S>>() >> 32).bitcast::<u32x16<S>>()) << 8 | u32::from(label);
                *kept = key.to_array();
                (best, second) = (best.min(key), second.min(best.max(key)));
            }
            let (best, second) = (best.to_array(), second.to_array());
            let mut bars = [0; LANES / 2];
            for first in (0..LANES).step_by(PATCH.1) {
                let Some(wish) = &mut wishes[first / DEPTH] else { continue };
                if layout.touches(slant, top..top + PATCH.0, first..first + PATCH.1) {
                    let (best, second) = (best[first / 2], second[first / 2]);
                    wish.name(best as Label);
                    let weights = (PATCH.0 * PATCH.1) as u32 * wish.usual_weight as u32;
                    bars[first / 2] = best + ((weights / NEAR_PART) << 8);
                    let caps = weights * model.weights_max();
                    wish.tied_patches += u8::from((second - best) >> 8 < caps / TIE_PART);
                }
            }
            let bars = u32x16::load_array(S::proof(), bars);
            for (near, keys) in near.iter_mut().zip(&*keys) {
                *near |= u32x16::load_array_ref(S::proof(), keys).simd_lt(bars).to_bitmask();
            }
        }
        for (cell, wish) in wishes.iter_mut().enumerate() {
            let lanes = 0xf << (cell * DEPTH / 2);
            let labels = labels.iter().zip(&*near).filter(|&(_, near)| near & lanes != 0).map(|(&label, _)| label);
            // Of too many, their claims choose.
            if let Some(wish) = wish.as_mut().filter(|wish| labels.clone().count() <= wish.room()) {
                labels.for_each(|label| wish.name(label));
            }
        }
    }

    /// The bars: the cost of each pixel's label, or without `labels` the least that its cell names.
    #[inline(always)]
    pub fn bars<S: Simd>(&self, wishes: &[Option<Wish>], labels: Option<&Rows>, bars: &mut Rows) {
        *bars = [splat::<S>(if labels.is_some() { 0 } else { i16::MAX / 2 }).stored(); LANES];
        let cells = self.cells_naming(wishes.iter().map(|wish| wish.as_ref().map_or(&[][..], |it| &it.named[..])));
        for ((label, costs), &cells) in self.candidates().zip(&cells[1..]).filter(|(_, cells)| **cells != 0) {
            let barred = by_cell::<S>([0, 1, 2, 3].map(|cell| if cells >> cell & 1 == 1 { 0 } else { i16::MAX }));
            for row in 0..LANES {
                let (cost, bar) = (load::<S>(&costs[row]), load::<S>(&bars[row]));
                bars[row] = match labels {
                    Some(labels) => load::<S>(&labels[row]).simd_eq(i16::from(label)).select(cost, bar).stored(),
                    None => bar.min(cost | barred).stored(),
                };
            }
        }
    }

    /// Names the labels whose claims do not fit in the allowance.
    #[inline(always)]
    pub fn name_claimants<S: Simd>(&self, bars: &mut Rows, wishes: &mut [Option<Wish>]) {
        let margins = by_cell::<S>([0, 1, 2, 3].map(|cell| wishes[cell].as_ref().map_or(0, Wish::margin)));
        for row in 0..LANES {
            bars[row] = (load::<S>(&bars[row]) + margins).saturating_sub(load::<S>(&self.beyond[row])).max(0).stored();
        }
        let (mut claims, mut counts) = ([[0u32; LABELS_MAX]; GROUP_CELLS], [0; GROUP_CELLS]);
        for (label, costs) in self.candidates() {
            let mut sums = [u16x32::splat(S::proof(), 0); 2];
            for row in 0..LANES {
                let gain = load::<S>(&bars[row]).cast_unsigned().saturating_sub(load::<S>(&costs[row]).cast_unsigned());
                sums[row % 2] = sums[row % 2].saturating_add(gain);
            }
            let pairs = sums[0].saturating_add(sums[1]).pairwise_widening_add().to_array();
            for (cell, pairs) in pairs.chunks_exact(DEPTH / 2).enumerate() {
                let claim: u32 = pairs.iter().sum();
                claims[cell][counts[cell]] = claim << 8 | u32::from(label);
                counts[cell] += usize::from(claim > 0);
            }
        }
        for (cell, wish) in wishes.iter_mut().enumerate() {
            if let Some(wish) = wish {
                self.choose(&mut claims[cell][..counts[cell]], wish);
            }
        }
    }

    /// Each of the `claims` has its label in the low byte.
    fn choose(&self, claims: &mut [u32], wish: &mut Wish) {
        claims.sort_unstable();
        let (mut merged, allowance) = (0, wish.allowance());
        let weak = claims.iter().take_while(|&&claim| {
            merged += if wish.named.contains(&(claim as Label)) { 0 } else { claim >> 8 };
            merged <= allowance
        });
        // Of labels that all tie, as in a blank, some are no better than others.
        let crowded = claims.len().checked_sub(wish.room() + 1).map_or(0, |first| claims[first] >> 8);
        let (weak, strong) = claims.split_at(weak.count());
        for &claim in strong.iter().rev().take_while(|&claim| claim >> 8 > crowded) {
            wish.name(claim as Label);
        }
        for &claim in weak.iter().rev() {
            if wish.named.len() < FEW_LABELS {
                wish.name(claim as Label);
            }
        }
    }

    /// Names the labels that cost a `cell` of the group least, and the cheapest of each party.
    #[inline(always)]
    pub fn name_bridges<S: Simd>(&self, table: &Table, cell: usize, wish: &mut Wish) {
        let mut ranking = Few::<u32>::new();
        for (label, costs) in self.candidates() {
            let mut sums = u16x32::splat(S::proof(), 0);
            for row in costs {
                sums += load::<S>(row).cast_unsigned() >> LANES.ilog2();
            }
            let sum: u32 = sums.to_array()[cell * DEPTH..][..DEPTH].iter().map(|&sum| u32::from(sum)).sum();
            ranking.push(sum << 8 | u32::from(label));
        }
        ranking.sort_unstable();
        let mut is_met = [false; LABELS_MAX];
        for (rank, label) in ranking.into_iter().map(|key| key as Label).enumerate() {
            if !std::mem::replace(&mut is_met[usize::from(table.party_of[usize::from(label)])], true) || rank < BRIDGES
            {
                wish.name(label);
            }
        }
    }

    /// Whether a candidate costs nothing throughout a `cell` of the group.
    #[inline(always)]
    pub fn is_free<S: Simd>(&self, label: Label, cell: usize) -> bool {
        let mut any = splat::<S>(0);
        for row in self.costs(label) {
            any |= load::<S>(row);
        }
        any.to_array()[cell * DEPTH..][..DEPTH] == [0; DEPTH]
    }

    /// For each of the costs, a bit for each cell that names its label.
    fn cells_naming<'a>(&self, named: impl Iterator<Item = &'a [Label]>) -> [u8; LABELS_MAX + 1] {
        let mut cells = [0; LABELS_MAX + 1];
        for (cell, named) in named.enumerate() {
            named.iter().for_each(|&label| cells[usize::from(self.places[usize::from(label)])] |= 1 << cell);
        }
        cells
    }

    /// For each cell with a palette, the least cost of the labels that it does not name.
    #[inline(always)]
    pub fn rest<S: Simd>(&self, palettes: &[Option<Rc<Palette>>], rest: &mut Rows) {
        let mut cells = self.cells_naming(palettes.iter().map(|it| it.as_ref().map_or(&[][..], |it| &it.named[..])));
        cells[0] = 0;
        for half in [0, LANES / 2] {
            let mut least = [splat::<S>(i16::MAX); LANES / 2];
            for (costs, cells) in self.costs[..=self.labels.len()].iter().zip(cells) {
                let barred = by_cell::<S>([0, 1, 2, 3].map(|cell| if cells >> cell & 1 == 1 { i16::MAX } else { 0 }));
                for row in 0..LANES / 2 {
                    least[row] = least[row].min(load::<S>(&costs[half + row]) | barred);
                }
            }
            for row in 0..LANES / 2 {
                rest[half + row] = least[row].stored();
            }
        }
    }

    /// The costs of each rest of a split palette.
    #[inline(always)]
    pub fn split_rests<S: Simd>(
        &mut self,
        (model, scale): (&Model, Scale),
        blocks: &Slanted<'_>,
        palette: &Palette,
    ) -> Vec<Rows> {
        let mut rests = vec![[Words::ZERO; LANES]; palette.len() - palette.named.len()];
        for (plane, rows) in (palette.named.len()..).zip(&mut rests) {
            let others: Vec<Label> =
                (0..=Label::MAX).take(model.labels).filter(|&it| palette.plane(it) != plane).collect();
            read_costs::<S>(|out| blocks.write_rest(&others, &mut self.canvas, out), scale.clip, rows);
        }
        rests
    }
}
