//! What single pixels cost, for whoever changes a labeling or a model without a solver.

use std::ops::Range;

use super::logits::Logits;
use super::sheet::SIDE;
use super::{Scores, Values};
use crate::grid::{Label, Rect, power_of_two};

/// Only the stand-in for minus infinity, or a mask, costs a pixel so many units. Sums of lesser costs have room in 128 bits.
const RULED_OUT_UNITS: f64 = (1u128 << 76) as f64;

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
    /// `None` if the label is ruled out at one of them, which a logit is that lies `masked` or more below its pixel's best.
    pub fn cost_of_run(&self, y: usize, columns: Range<usize>, label: Label, masked: f64) -> Option<u128> {
        let (units, mut sum) = (power_of_two(self.unit_bits()), 0);
        let in_units = |cost: f64| (cost * units < RULED_OUT_UNITS).then(|| (cost * units).ceil() as u128);
        for block in columns.start / SIDE..columns.end.div_ceil(SIDE) {
            let own = columns.start.max(block * SIDE)..columns.end.min((block + 1) * SIDE);
            let (place, first) = self.block_around(y, own.start);
            let pixels = first..first + own.len();
            sum += match (&self.values, Logits::of(self, place)) {
                (Values::Words(sheet, remainders), _) => {
                    let stack = sheet.stack(y / SIDE, block);
                    let clipped = self.annex.as_ref().and_then(|annex| annex.plane(place, label));
                    let cost = |at: usize| {
                        let cost = remainders.cost_max(stack.top()[at], stack.value(at, label), self.score_shift);
                        let excess = clipped.map_or(Some(0), |plane| in_units(plane[at].max(0.0).into()))?;
                        (cost < u64::MAX).then(|| u128::from(cost) + excess)
                    };
                    pixels.map(cost).sum::<Option<u128>>()?
                }
                (_, logits) => {
                    let costs = pixels.filter_map(|pixel| Some(self.shortfall(logits.as_ref()?, pixel, label)));
                    costs.map(|cost| in_units(cost).filter(|_| cost < masked)).sum::<Option<u128>>()?
                }
            };
        }
        Some(sum)
    }
}
