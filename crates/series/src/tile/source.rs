//! From the model's planes to cells, and the exact energy of a labeling.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fearless_simd::prelude::*;
use seamline_grid_labeling::codec::compress;
use seamline_model::planes::{Block, Costs, Rim, SIDE};
use seamline_model::report::Digest;
use seamline_model::simd::Simd;
use seamline_model::{InputError, Label, Planes, Rect, vectorised};

use super::cell::{Cell, Slot};
use crate::lanes::{LANES, Words, splat, transpose};
use crate::layout::{Layout, Pixel, Run, Way};
use crate::model::{BAN, CLIP, Model};
use crate::output::{NO_DATA, pins_in};

/// A rest's cost is read in 16 bits, which lack so many of a word's.
pub(super) const ROUGH_BITS: u32 = 8;

/// A cell's pixels lie in so many columns of the three blocks that it can overlap.
const SPAN: usize = 3 * SIDE;

/// A rectangle of the model on all its dates, without the edges that leave it.
pub(crate) struct Source<'a> {
    pub model: &'a Model,
    pub rect: Rect,
    pub planes: Vec<Planes>,
    /// `[pixel][date]`. It is empty if there are none.
    pins: Vec<Option<Label>>,
}

/// What a labeling loses in the model as it was given, at most, and the part of that which allows for rounded edges and changes.
#[derive(Default)]
pub(crate) struct Energy {
    pub total: u64,
    pub remainder: u64,
}

impl<'a> Source<'a> {
    pub fn read(model: &'a Model, rect: Rect) -> Result<Self, InputError> {
        let (dates, mut all, mut pins) = (model.dates.len(), Vec::new(), Vec::new());
        for (date, grid) in model.dates.iter().enumerate() {
            let planes = Planes::of(&**grid, rect, Rim::Unwanted)?;
            let own = if grid.has_pins() { grid.pins(rect)? } else { Vec::new() };
            if own.iter().any(Option::is_some) {
                pins.resize(rect.area() * dates, None);
                // A pin on a hole holds nothing.
                let pinned = own.into_iter().zip(planes.scores.holes()).map(|(pin, is_hole)| pin.filter(|_| !is_hole));
                pins[date..].iter_mut().step_by(dates).zip(pinned).for_each(|(own, pin)| *own = pin);
            }
            all.push(planes);
        }
        Ok(Source { model, rect, planes: all, pins })
    }

    /// It changes with any value or edge.
    pub fn hash(&self) -> u64 {
        self.planes
            .iter()
            .fold(0, |hash, planes| hash.rotate_left(7).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ planes.hash())
    }

    /// The same for an update. It covers the pins too, and is the same for all rectangles without data.
    pub fn fingerprint(&self) -> u64 {
        if !self.planes[0].scores.holes().contains(&false) {
            return NO_DATA;
        }
        let pins = Vec::from_iter(self.pins.iter().flat_map(|pin| [pin.is_some().into(), pin.unwrap_or(0)]));
        Digest::of(&self.hash().to_le_bytes(), &pins).0[0] as u64 | 1
    }

    /// A bit for each pixel and date that has a pin, compressed. It is empty if none has.
    pub fn pin_mask(&self) -> Bytes {
        let byte = |pins: &[Option<Label>]| pins.iter().rev().fold(0, |byte, pin| byte << 1 | u8::from(pin.is_some()));
        if self.pins.is_empty() { Bytes::new() } else { compress(&Vec::from_iter(self.pins.chunks(8).map(byte))) }
    }

    /// Whether it lacks a pin of an earlier input, which had this mask and got these labels, or gives one another class.
    pub fn undoes_pins(&self, mask: &[u8], labels: &[Vec<Label>]) -> bool {
        let (dates, count) = (labels.len(), labels.len() * self.rect.area());
        let was_pinned = pins_in(mask, count);
        let mut pinned = (0..count).filter(|&at| was_pinned[at]);
        pinned.any(|at| self.pins.get(at).copied().flatten() != Some(labels[at % dates][at / dates]))
    }

    /// Makes the labels of an earlier input obey its own holes and pins.
    pub fn mend(&self, labels: &mut [Vec<Label>]) -> Result<(), InputError> {
        let holes = self.planes[0].scores.holes();
        for labels in &mut *labels {
            labels.iter_mut().zip(&holes).for_each(|(label, &is_hole)| *label = if is_hole { 0 } else { *label });
        }
        self.pinned(|(y, x), pins, history| {
            let pixel = y * self.rect.width + x;
            if labels.iter().zip(pins).any(|(labels, pin)| pin.is_some_and(|pin| pin != labels[pixel])) {
                labels.iter_mut().zip(history).for_each(|(labels, &label)| labels[pixel] = label);
            }
        })
    }

    /// The score of a labeling without any energy, in the grids' units.
    pub fn ceiling(&self) -> i64 {
        let of_date = |(date, planes): (usize, &Planes)| {
            let floor = i64::from(self.model.table(date).floor);
            let edges = planes.across.iter().chain(&planes.along).map(|&strength| i64::from(strength));
            (planes.ceiling() << self.model.dates[0].score_shift())
                - if floor > 0 { floor * edges.sum::<i64>() } else { 0 }
        };
        self.planes.iter().enumerate().map(of_date).sum()
    }

    /// Of each date's labels, row by row, in the grids' units. It panics if they break a rule or a pin.
    pub fn energy(&self, labels: &[Vec<Label>]) -> Energy {
        let (model, width, mut energy) = (self.model, self.rect.width, Energy::default());
        for (date, (planes, own)) in self.planes.iter().zip(labels).enumerate() {
            let (grid, table) = (&*model.dates[date], model.table(date));
            let (remainder, mut charged) = (grid.remainders().of_edges(grid), 0);
            let is_free = table.is_hollow && !grid.remainders().in_penalties[0];
            let mut add_edges = |firsts: &[Label], seconds: &[Label], strengths: &[u32]| {
                for ((firsts, seconds), strengths) in
                    firsts.chunks(SIDE).zip(seconds.chunks(SIDE)).zip(strengths.chunks(SIDE))
                {
                    if is_free && firsts == seconds {
                        continue;
                    }
                    for ((&first, &second), &strength) in firsts.iter().zip(seconds).zip(strengths) {
                        if first != second || !is_free {
                            charged += u64::from(strength * table.penalty(Way::Forward, first, second));
                            energy.remainder += remainder(strength, first, second);
                        }
                    }
                }
            };
            for (row, across) in own.chunks(width).zip(planes.across.chunks(width + 1)) {
                add_edges(&row[..width - 1], &row[1..], &across[1..]);
            }
            add_edges(&own[..own.len() - width], &own[width..], &planes.along[width..]);
            let changes = labels.get(date + 1).map_or(0, |next| self.count_changes(own, next));
            energy.remainder += if grid.remainders().in_costs { changes } else { 0 };
            energy.total = energy.total.saturating_add(planes.cost_of(own, width));
            energy.total = energy.total.saturating_add(charged + changes * model.change_cost);
            let pins = self.pins.iter().skip(date).step_by(labels.len());
            assert!(pins.zip(own).all(|(pin, own)| pin.is_none_or(|pin| pin == *own)), "a labeling breaks a pin");
        }
        Energy { total: energy.total.saturating_add(energy.remainder), ..energy }
    }

    fn count_changes(&self, earlier: &[Label], later: &[Label]) -> u64 {
        let runs = earlier.chunks(SIDE).zip(later.chunks(SIDE)).filter(|(earlier, later)| earlier != later);
        let changes = runs.flat_map(|(earlier, later)| earlier.iter().zip(later)).filter(|(from, to)| from != to);
        let check = |&(&from, &to): &(&Label, &Label)| assert!(self.model.allows(from, to), "a step is forbidden");
        changes.inspect(check).count() as u64
    }

    /// Gives `take` each pinned pixel, with its pins and a history that they and the rules allow.
    pub(super) fn pinned(&self, mut take: impl FnMut(Pixel, &[Option<Label>], &[Label])) -> Result<(), InputError> {
        let (model, mut known) = (self.model, BTreeMap::new());
        let pixels = self.pins.chunks(model.dates.len()).enumerate();
        for (place, pins) in pixels.filter(|(_, pins)| pins.iter().any(Option::is_some)) {
            let (y, x) = (place / self.rect.width, place % self.rect.width);
            match known.entry(pins).or_insert_with(|| model.history_through(pins)) {
                Ok(history) => take((y, x), pins, history),
                Err(dates) => {
                    let (row, column) = (self.rect.top + y as u64, self.rect.left + x as u64);
                    let [earlier, later] = dates.map(|date| {
                        format!("class {} in {}", pins[date].expect("it is pinned"), model.dates[date].name())
                    });
                    return Err(InputError::Invalid(format!(
                        "the pixel at row {row}, column {column} is pinned to {earlier} and to {later}, but the rules \
                         allow no way from the one to the other; change a pin or the rules"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Each date's costs: in words, and without their [low bits](ROUGH_BITS).
    pub(super) fn costs(&self) -> Vec<[Costs<'_>; 2]> {
        let shift = self.model.unit.down as i32 - self.model.unit.up as i32;
        let of_date =
            |date: usize| [0, ROUGH_BITS as i32].map(|bits| self.planes[date].costs(shift + bits, self.model.isa));
        (0..self.planes.len()).map(of_date).collect()
    }

    /// Each pixel's best label on one date, in rows of whole blocks, and the length of those.
    pub(super) fn best_labels(&self, costs: &Costs<'_>) -> (Vec<Label>, usize) {
        let (rows, columns) = (self.rect.height.div_ceil(SIDE), self.rect.width.div_ceil(SIDE));
        let (mut best, stride) = (vec![0; rows * columns * SIDE * SIDE], columns * SIDE);
        for (row, column) in (0..rows).flat_map(|row| (0..columns).map(move |column| (row, column))) {
            costs.block(row, column).write_best(&mut best[(row * stride + column) * SIDE..], stride);
        }
        (best, stride)
    }

    /// See [`Cell::strengths`].
    pub(super) fn strengths(&self, layout: Layout, cell: usize) -> [Vec<[Words; 2]>; 2] {
        let (dates, width, runs) = (self.planes.len(), layout.width, Vec::from_iter(layout.runs(cell)));
        let mut all = Way::BOTH.map(|_| vec![[Words::ZERO; 2]; LANES * dates]);
        vectorised!(self.model.isa, S => for (date, planes) in self.planes.iter().enumerate() {
            for (way, axis) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let square = match axis {
                    0 => diagonals::<S, _>(&runs, |(y, x)| &planes.across[y * (width + 1) + x + 1 - way..]),
                    _ => diagonals::<S, _>(&runs, |(y, x)| &planes.along[(y + 1 - way) * width + x..]),
                };
                for diagonal in 0..LANES {
                    all[way][diagonal * dates + date][axis] = square[diagonal];
                }
            }
        });
        all
    }

    /// A cell's slots for its palette, with each cost in three equal shares.
    pub(super) fn slots(&self, costs: &[[Costs<'_>; 2]], layout: Layout, (index, cell): (usize, &Cell)) -> Vec<Slot> {
        let (palette, runs, dates) = (&*cell.palette, Vec::from_iter(layout.runs(index)), costs.len());
        let (row, columns) = blocks_under(&runs);
        let within = |(y, x): Pixel| y % SIDE * SPAN + x - columns.start * SIDE;
        let (mut exact, mut rough) = ([0u32; SIDE * SPAN + SPAN], [0u16; SIDE * SPAN + SPAN]);
        let mut slots = vec![Slot::default(); LANES * dates * palette.len()];
        for (date, costs) in costs.iter().enumerate() {
            let blocks: Vec<Block<'_>> = columns.clone().map(|column| costs[0].block(row, column)).collect();
            for plane in 0..palette.len() {
                let label = palette.named.get(plane).copied();
                for (i, block) in blocks.iter().enumerate() {
                    match label {
                        Some(label) => block.write_wide(label, &mut exact[i * SIDE..], SPAN),
                        None => costs[1].block(row, columns.start + i).write_rest(
                            &palette.named,
                            &mut rough[i * SIDE..],
                            SPAN,
                        ),
                    }
                }
                vectorised!(self.model.isa, S => {
                    let (square, shift) = match label {
                        Some(_) => (diagonals::<S, _>(&runs, |pixel| &exact[within(pixel)..]), 0),
                        None => (diagonals::<S, _>(&runs, |pixel| &rough[within(pixel)..]), ROUGH_BITS),
                    };
                    for diagonal in 0..LANES {
                        let mut cost = (square[diagonal].load::<S>().cast_unsigned().min(CLIP as u32).cast_signed()) << shift;
                        if let Some(pins) = cell.pins.get(diagonal * dates + date) {
                            let is_allowed = pins.load::<S>().simd_lt(0) | pins.load::<S>().simd_eq(label.map_or(-1, i32::from));
                            cost = is_allowed.select(cost, splat::<S>(BAN));
                        }
                        let slot = &mut slots[(diagonal * dates + date) * palette.len() + plane];
                        (slot.cost, slot.shares) = (Words::of(cost), [Words::of((cost >> 6) * 21); 2]);
                    }
                });
            }
        }
        slots
    }
}

/// The row and the columns of the blocks that hold some runs of a cell.
pub(super) fn blocks_under(runs: &[Run]) -> (usize, Range<usize>) {
    let (first, last) = (&runs[0], &runs[runs.len() - 1]);
    (first.first.0 / SIDE, last.first.1 / SIDE..(first.first.1 + first.diagonals.len()).div_ceil(SIDE))
}

/// A cell's words, from the row that begins at each pixel. Beyond the tile they are 0.
#[inline(always)]
fn diagonals<'w, S: Simd, W: Copy + Into<u32> + 'w>(
    runs: &[Run],
    row_from: impl Fn(Pixel) -> &'w [W],
) -> [Words; LANES] {
    let mut square = [Words::ZERO; LANES];
    for run in runs {
        let (row, words) = (&mut square[run.lane].0, row_from(run.first));
        match words.first_chunk::<LANES>().filter(|_| run.diagonals.len() == LANES) {
            Some(words) => (0..LANES).for_each(|i| row[i] = words[i].into() as i32),
            None => row[run.diagonals.clone()].iter_mut().zip(words).for_each(|(own, &word)| *own = word.into() as i32),
        }
    }
    transpose::<S>(&mut square);
    square
}
