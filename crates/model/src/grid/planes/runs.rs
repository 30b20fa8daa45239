//! What single pixels cost, for whoever changes a labeling or a model without a solver.

use std::ops::Range;

use super::logits::Logits;
use super::sheet::SIDE;
use super::{Scores, Values};
use crate::grid::{Label, Rect, power_of_two};

impl Scores {
    /// The block that holds a pixel, and the pixel's place in its planes.
    fn block_around(&self, y: usize, x: usize) -> (Rect, usize) {
        let whole = Rect { top: (y - y % SIDE) as u64, left: (x - x % SIDE) as u64, height: SIDE, width: SIDE };
        (whole.intersection(self.extent()).expect("the pixel is one of theirs"), y % SIDE * SIDE + x % SIDE)
    }

    /// By how much a label's logit lies below the best at one pixel of a block.
    fn shortfall(&self, logits: &Logits<'_>, pixel: usize, label: Label) -> f64 {
        f64::from(logits.top_at(pixel, self.isa)) - f64::from(logits.at(pixel, label))
    }

    /// The exact cost of a label at a pixel in steps, unless they are words. Pixels are numbered row by row.
    pub fn exact_cost(&self, pixel: usize, label: Label) -> Option<f64> {
        let (place, pixel) = self.block_around(pixel / self.extent().width, pixel % self.extent().width);
        Some(self.shortfall(&Logits::of(self, place)?, pixel, label) * self.values.steps()?.in_one())
    }

    /// If they are words: the best score of such a pixel, and that of a label.
    pub fn words_at(&self, pixel: usize, label: Label) -> Option<[i16; 2]> {
        let Values::Words(sheet, _) = &self.values else { return None };
        let (y, x) = (pixel / self.extent().width, pixel % self.extent().width);
        let (stack, pixel) = (sheet.stack(y / SIDE, x / SIDE), y % SIDE * SIDE + x % SIDE);
        Some([stack.top()[pixel], stack.value(pixel, label)])
    }

    /// As [`Planes::cost_of`](super::Planes::cost_of), for some pixels of one row that all have one label.
    /// It saturates if the label is ruled out, which a logit is that lies `masked` or more below its pixel's best.
    pub fn cost_of_run(&self, y: usize, columns: Range<usize>, label: Label, masked: f64) -> u64 {
        let (units, mut sum) = (power_of_two(self.unit_bits()), 0u64);
        for block in columns.start / SIDE..columns.end.div_ceil(SIDE) {
            let own = columns.start.max(block * SIDE)..columns.end.min((block + 1) * SIDE);
            let (place, first) = self.block_around(y, own.start);
            let pixels = first..first + own.len();
            sum = match (&self.values, Logits::of(self, place)) {
                (Values::Words(sheet, remainders), _) => {
                    let stack = sheet.stack(y / SIDE, block);
                    let cost =
                        |at: usize| remainders.cost_max(stack.top()[at], stack.value(at, label), self.score_shift);
                    pixels.map(cost).fold(sum, u64::saturating_add)
                }
                (_, logits) => {
                    let costs = pixels.filter_map(|pixel| Some(self.shortfall(logits.as_ref()?, pixel, label)));
                    let in_units = |cost: f64| if cost < masked { (cost * units).ceil() as u64 } else { u64::MAX };
                    costs.map(in_units).fold(sum, u64::saturating_add)
                }
            };
        }
        sum
    }
}
