//! What single pixels cost, for whoever changes a labeling without a solver.

use std::ops::Range;

use super::sheet::{SIDE, Sheet, Value, pixels_of};
use super::{Scores, Values};
use crate::grid::{Label, power_of_two};

/// Adds up a function of each pixel's best value and of its value for a label.
fn sum_along<T: Value>(
    sheet: &Sheet<T>,
    y: usize,
    columns: Range<usize>,
    label: Label,
    cost: impl Fn(T, T) -> u64,
) -> u64 {
    let mut sum = 0u64;
    for block in columns.start / SIDE..columns.end.div_ceil(SIDE) {
        let stack = sheet.stack(y / SIDE, block);
        let plane = stack.labels.binary_search(&label).ok().map(|slot| stack.plane(slot));
        for x in columns.start.max(block * SIDE)..columns.end.min((block + 1) * SIDE) {
            let pixel = y % SIDE * SIDE + x % SIDE;
            sum = sum.saturating_add(cost(stack.top()[pixel], plane.map_or(T::ABSENT, |plane| plane[pixel])));
        }
    }
    sum
}

/// Marks the pixels that a sheet holds, and those at which no more than one value `counts`.
fn mark_held<T: Value>(sheet: &Sheet<T>, counts: Option<fn(T) -> bool>, held: &mut [bool]) {
    for (place, stack) in sheet.stacks() {
        let is_forced =
            |&pixel: &usize| counts.is_some_and(|it| stack.planes().filter(|(_, own)| it(own[pixel])).count() <= 1);
        let own = (0..place.height * SIDE).filter(|pixel| pixel % SIDE < place.width);
        for pixel in pixels_of(stack.held).chain(own.filter(is_forced)) {
            held[(place.top as usize + pixel / SIDE) * sheet.extent().width + place.left as usize + pixel % SIDE] =
                true;
        }
    }
}

impl Scores {
    /// As [`Planes::cost_of`](super::Planes::cost_of), for some free pixels of one row that all have one label.
    /// It saturates if the label is ruled out, which a logit is that lies `masked` or more below its pixel's best.
    pub fn cost_of_run(&self, y: usize, columns: Range<usize>, label: Label, masked: f64) -> u64 {
        let units = power_of_two(self.unit_bits());
        let of_logits = |top: f32, own: f32| {
            let cost = f64::from(top) - f64::from(own);
            if cost < masked { (cost * units).ceil() as u64 } else { u64::MAX }
        };
        match &self.values {
            Values::Bytes(sheet, logits, _) => {
                let logit = |byte: u8| logits.logits()[usize::from(byte)];
                sum_along(sheet, y, columns, label, |top, own| of_logits(logit(top), logit(own)))
            }
            Values::Floats(sheet, _) => sum_along(sheet, y, columns, label, of_logits),
            Values::Words(sheet, remainders) => {
                sum_along(sheet, y, columns, label, |top, own| remainders.cost_max(top, own, self.score_shift))
            }
        }
    }

    /// In a grid that has pins: whether each pixel is held at one label, row by row. Among 16-bit scores, a pin leaves
    /// the other labels one of the two least.
    pub fn held(&self) -> Vec<bool> {
        let mut held = vec![false; self.extent().area()];
        match &self.values {
            Values::Bytes(sheet, ..) => mark_held(sheet, None, &mut held),
            Values::Floats(sheet, _) => mark_held(sheet, None, &mut held),
            Values::Words(sheet, remainders) => {
                let counts: fn(i16) -> bool = |score| score > -i16::MAX;
                mark_held(sheet, Some(counts).filter(|_| !remainders.is_curved), &mut held);
            }
        }
        held
    }
}
