//! Reads a labeling off the messages, as TRW-S does.
//!
//! In the order of a forward pass, a pixel takes the label that is least in its own cost, plus what the edges charge
//! against the labels already chosen to its left and above, plus the messages from its right and below. Ties go to
//! the lowest label. Across a seam, the steering stands in for both.

use std::array::from_fn;

use seamline_model::{LABELS_MAX, Label, Side};

use super::block::Block;
use super::pass::by_diagonals;
use super::{EDGE, Sheet};
use crate::penalty::{VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Prefetch, Simd, Vector, Word, find, least, vectorised};
use crate::units::Units;

impl<W: Word> Sheet<'_, W> {
    /// Labels the blocks that are awake. Call after a sweep.
    ///
    /// Returns each block's *regret*: by how much the rest lane would have been preferred to the labels chosen.
    pub fn round(&self, labels: &mut [Label]) -> Vec<i64> {
        let (units, stride, mut regrets) = (self.units, self.rect.width, vec![0; self.blocks.len()]);
        // Any Potts row is a window on this.
        let unlike: [W; 2 * LABELS_MAX] = from_fn(|i| W::of((i != LABELS_MAX).into()));
        vectorised!(units.isa, S => for (index, next) in self.tour(Way::Forward) {
            let block = &self.blocks[index];
            let rounding = Rounding { block, units, unlike: &unlike, stride };
            // As in a pass, each arm is a copy of the kernel.
            let is_plain = units.penalty.is_potts() && block.rims.iter().all(Option::is_none);
            regrets[index] = match (block.shape(), is_plain) {
                ([EDGE, EDGE, 1], true) => rounding.run::<S>(labels, next, [EDGE, EDGE, 1], true),
                ([EDGE, EDGE, 2], true) => rounding.run::<S>(labels, next, [EDGE, EDGE, 2], true),
                ([EDGE, EDGE, 3], true) => rounding.run::<S>(labels, next, [EDGE, EDGE, 3], true),
                ([EDGE, EDGE, 4], true) => rounding.run::<S>(labels, next, [EDGE, EDGE, 4], true),
                ([EDGE, EDGE, n], true) => rounding.run::<S>(labels, next, [EDGE, EDGE, n], true),
                ([EDGE, EDGE, 1], _) => rounding.run::<S>(labels, next, [EDGE, EDGE, 1], false),
                ([EDGE, EDGE, 2], _) => rounding.run::<S>(labels, next, [EDGE, EDGE, 2], false),
                (shape, _) => rounding.run::<S>(labels, next, shape, false),
            };
        });
        regrets
    }
}

#[derive(Clone, Copy)]
struct Rounding<'a, W> {
    block: &'a Block<W>,
    units: &'a Units<W>,
    unlike: &'a [W; 2 * LABELS_MAX],
    /// The width of the sheet.
    stride: usize,
}

impl<W: Word> Rounding<'_, W> {
    /// A block that `is_plain` has no table and no seam.
    #[inline(always)]
    fn run<S: Simd>(
        &self,
        labels: &mut [Label],
        mut next: Prefetch,
        [height, width, n]: [usize; 3],
        is_plain: bool,
    ) -> i64 {
        let (Rounding { block, units, stride, .. }, load, splat) = (*self, W::In::<S>::load, W::In::<S>::splat);
        let (costs, singles) = (&block.costs[..height * width * n], block.palette.singles());
        let (across_strengths, across) = block.edges[0].first(height * (width + 1), n);
        let (down_strengths, down) = block.edges[1].first((height + 1) * width, n);
        let steering = block.rims.each_ref().map(|rim| rim.as_ref().map(|rim| &rim.steering[..]));
        let (clip, unit, one) = (splat(units.clip), splat(W::of(1 << units.shift)), W::of(1));
        let not_single = load(&from_fn(|i| if (n - 1) * LANES + i < singles.len() { W::ZERO } else { W::MAX }));
        let (sums, mut regret) = (&mut [[W::ZERO; LANES]; VECTORS_MAX][..n], 0);
        by_diagonals(
            height,
            width,
            Way::Forward,
            #[inline(always)]
            |y, x| {
                next.step();
                let (pixel, here) = (y * width + x, (block.top + y) * stride + block.left + x);
                let seam = |side: Side, is_outer: bool, along: usize| {
                    steering[side as usize]
                        .filter(|_| is_outer && !is_plain)
                        .map(|steering| &steering[along * n..][..n])
                };
                // Beyond a side without a seam the strength is 0, and any label will do.
                let (left, left_weight) = match seam(Side::Left, x == 0, y) {
                    Some(steering) => (steering, one),
                    None => (self.row(labels[here.saturating_sub(1)], n, is_plain), across_strengths[pixel + y]),
                };
                let (above, above_weight) = match seam(Side::Top, y == 0, x) {
                    Some(steering) => (steering, one),
                    None => (self.row(labels[here.saturating_sub(stride)], n, is_plain), down_strengths[pixel]),
                };
                let right = seam(Side::Right, x + 1 == width, y).unwrap_or(&across[(pixel + y + 1) * n..][..n]);
                let below = seam(Side::Bottom, y + 1 == height, x).unwrap_or(&down[(pixel + width) * n..][..n]);
                for (i, costs) in costs[pixel * n..][..n].iter().enumerate() {
                    let behind = load(&left[i]).mul(splat(left_weight)).add(load(&above[i]).mul(splat(above_weight)));
                    let own = W::In::<S>::widen(costs).min(clip).mul(unit);
                    sums[i] = own.add(load(&right[i])).add(load(&below[i])).add(behind).lanes();
                }
                let best = least::<S, W>(sums);
                let mut lane = find::<S, W>(sums, best);
                if lane >= singles.len() {
                    sums[n - 1] = load(&sums[n - 1]).or(not_single).lanes();
                    let second = least::<S, W>(sums);
                    (lane, regret) = (find::<S, W>(sums, second), regret + second.wide() - best.wide());
                }
                labels[here] = singles[lane];
            },
        );
        regret
    }

    /// The penalties between a label to the left or above and each lane.
    #[inline(always)]
    fn row(&self, chosen: Label, n: usize, is_plain: bool) -> &[Lanes<W>] {
        let (penalty, lane) =
            (self.block.table.as_ref().unwrap_or(&self.units.penalty), self.block.palette.lane(chosen));
        let row = if is_plain { None } else { penalty.row(Way::Forward, lane as Label) };
        &row.unwrap_or(self.unlike[LABELS_MAX - lane..].as_chunks().0)[..n]
    }
}
