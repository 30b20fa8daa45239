//! Names more labels in a cell whose rest competes with those that it names.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use fearless_simd::prelude::*;
use seamline_model::planes::{AREA, Costs, SIDE};
use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label, vectorised};

use super::Tile;
use super::cell::Slot;
use super::source::ROUGH_BITS;
use super::sweep::send_in_time;
use crate::lanes::{LANES, Words, least_of};
use crate::layout::{Pixel, Spot, Way};
use crate::model::{BAN, DEAREST_BITS};

/// A rest competes where its min-marginal is within so many words of the best.
const MARGIN: i32 = 1 << (DEAREST_BITS - 8);

/// There, a label has merit as far as it lies within so many words of the rest.
const REACH: i32 = 1 << (DEAREST_BITS - 4);

/// The fewest labels that a palette gains at once.
const GAIN_MIN: usize = 3;

impl Tile<'_> {
    /// The dates and pixels at which a cell's rest competes, by the min-marginals of their chains.
    #[inline(always)]
    fn contested<S: Simd>(&mut self, index: usize) -> Vec<(usize, Pixel)> {
        let (cell, dates, room, mut found) = (&self.cells[index], self.dates(), &mut self.room, Vec::new());
        let (planes, named) = (cell.palette.len(), cell.palette.named.len());
        let ((costs, beliefs), in_time) = (room.costs.split_at_mut(planes), &mut room.in_time[..planes]);
        for diagonal in 0..LANES {
            in_time.fill(Words::ZERO);
            for date in 0..dates {
                for (k, slot) in cell.slots[cell.start(dates, diagonal, date)..][..planes].iter().enumerate() {
                    let share = slot.cost.load::<S>() - slot.shares[0].load::<S>() - slot.shares[1].load::<S>();
                    costs[k] = Words::of(share + in_time[k].load::<S>());
                    beliefs[k] = Words::of(costs[k].load::<S>() + slot.messages[2].load::<S>());
                }
                let lanes = beliefs[named].load::<S>().simd_le(least_of::<S>(&beliefs[..named]) + MARGIN).to_bitmask();
                let spots =
                    (0..LANES).filter(|lane| lanes >> lane & 1 == 1).map(|lane| Spot { cell: index, diagonal, lane });
                found.extend(spots.filter_map(|spot| Some((date, self.layout.pixel(spot)?))));
                let steps = (&*cell.steps[Way::Forward as usize], BAN);
                send_in_time(self.model, steps, (costs, least_of::<S>(costs)), &mut room.charges, in_time);
            }
        }
        found
    }

    /// How well each label of a cell's rest would stand for it at these places.
    fn merits(&self, costs: &[[Costs<'_>; 2]], index: usize, places: &[(usize, Pixel)]) -> [i64; LABELS_MAX] {
        let (palette, mut merits, mut blocks) = (&self.cells[index].palette, [0; LABELS_MAX], BTreeMap::new());
        for &(date, (y, x)) in places {
            blocks.entry((date, y / SIDE, x / SIDE)).or_insert_with(Vec::new).push(y % SIDE * SIDE + x % SIDE);
        }
        let (mut rest, mut own) = ([0; AREA], [0; AREA]);
        for ((date, row, column), pixels) in blocks {
            let block = costs[date][1].block(row, column);
            block.write_rest(&palette.named, &mut rest, SIDE);
            for &label in block.labels().iter().filter(|&&label| !palette.names(label)) {
                block.write(label, &mut own, SIDE);
                let merit = |&pixel: &usize| (REACH >> ROUGH_BITS) - (i32::from(own[pixel]) - i32::from(rest[pixel]));
                merits[usize::from(label)] += i64::from(pixels.iter().map(|pixel| merit(pixel).max(0)).sum::<i32>());
            }
        }
        merits
    }

    pub(super) fn widen(&mut self, costs: &[[Costs<'_>; 2]], index: usize) {
        let old = self.cells[index].palette.clone();
        if old.rest.is_empty() || self.spare_planes == 0 {
            return;
        }
        let places = vectorised!(self.model.isa, S => self.contested::<S>(index));
        if places.is_empty() {
            return;
        }
        let mut merits = if old.rest.len() > GAIN_MIN { self.merits(costs, index, &places) } else { [0; LABELS_MAX] };
        // The rest stands for all of the neighbours' labels at once, so those come first.
        for other in self.cells[index].beside.into_iter().flatten() {
            for &label in self.labels.cell(other).iter().flat_map(|words| &words.0) {
                merits[label as usize] |= 1 << 60;
            }
        }
        let mut gained: Vec<Label> = old.rest.clone();
        gained.sort_by_key(|&label| Reverse(merits[usize::from(label)]));
        gained.truncate(GAIN_MIN.max(old.len() / 2).min(self.spare_planes));
        let new = self.palettes.naming([&old.named[..], &gained].concat());
        self.spare_planes -= new.len() - old.len();

        // Each plane goes on from the shares and the messages of the one that held its labels.
        let origins =
            Vec::from_iter((0..new.len()).map(|k| new.named.get(k).map_or(old.len() - 1, |&label| old.plane(label))));
        self.cells[index].palette = new;
        let mut slots = self.source.slots(costs, self.layout, (index, &self.cells[index]));
        let cell = &mut self.cells[index];
        for (new, former) in slots.chunks_mut(origins.len()).zip(cell.slots.chunks(old.len())) {
            for (slot, &origin) in new.iter_mut().zip(&origins) {
                *slot = Slot { cost: slot.cost, ..former[origin] };
            }
        }
        cell.slots = slots;
        for inbox in &mut cell.inbox {
            *inbox = inbox.chunks(old.len()).flat_map(|former| origins.iter().map(|&origin| former[origin])).collect();
        }
        self.add_multipliers(index, false);
        self.cells[index].beside.into_iter().flatten().chain([index]).for_each(|index| self.link(index));
        self.outdate(index);
    }
}
