//! Reads a labeling off the messages, as TRW-S does.
//!
//! In the order of a forward pass, a pixel takes the label that is least in its own cost, plus what the edges charge
//! against the labels already chosen to its left and above, plus the messages from its right and below. Ties go to
//! the lowest label. Across a seam, the steering stands in for both.
//!
//! Half way through a sweep the messages point the other way, and the same can be done backward. The two ways go wrong
//! in different places, so the better parts of both are far better than either.

use std::array::from_fn;
use std::ops::Range;

use seamline_model::{LABELS_MAX, Label, Side};

use super::block::{Block, Rounded};
use super::pass::by_diagonals;
use super::{EDGE, Subproblem};
use crate::penalty::{VECTORS_MAX, Way};
use crate::simd::{
    LANES, Lanes, Prefetch, Simd, Vector, Word, copies, find, is_hot, is_usual, least, sized, vectorised,
};
use crate::units::Units;

impl<W: Word> Subproblem<'_, W> {
    /// Labels the blocks that are awake. Call after a pass that went against `way`.
    ///
    /// Returns each block's *regret*: by how much the rest lane would have been preferred to the labels chosen.
    pub fn round(&mut self, way: Way, labels: &mut [Label]) -> Vec<i64> {
        let mut regrets = vec![0; self.blocks.len()];
        self.round_over(&(0..self.blocks.len()), way, labels, &mut regrets);
        regrets
    }

    /// The same for some of the blocks, once those behind them have their labels.
    pub(super) fn round_over(&mut self, band: &Range<usize>, way: Way, labels: &mut [Label], regrets: &mut [i64]) {
        let (units, stride) = (self.units, self.rect.width);
        // Any Potts row is a window on this.
        let unlike: [W; 2 * LABELS_MAX] = from_fn(|i| W::of((i != LABELS_MAX).into()));
        vectorised!(units.isa, S => for (index, next) in self.tour(band, way) {
            let (block, next) = (&self.blocks[index], self.blocks[next].prefetch(way));
            let rounding = Rounding { block, units, unlike: &unlike, stride };
            let (chosen, regret) = match way {
                Way::Forward => rounding.choose::<S, true>(labels, next),
                Way::Backward => rounding.choose::<S, false>(labels, next),
            };
            regrets[index] = regret;
            self.blocks[index].take_labels(self.units, &chosen, labels, stride);
        });
    }
}

impl<W: Word> Block<W> {
    /// Writes the labels of the `chosen` lanes among the subproblem's, and [remembers](Rounded) them.
    #[inline(always)]
    fn take_labels(&mut self, units: &Units<W>, chosen: &Choices, labels: &mut [Label], stride: usize) {
        let (width, lanes) = (self.width, self.vectors() * LANES);
        let mut singles = [0; LABELS_MAX];
        singles[..self.palette.singles().len()].copy_from_slice(self.palette.singles());
        let rounded = self.rounded.get_or_insert_with(|| Box::new(Rounded { labels: [[0; EDGE]; EDGE], costs: 0 }));
        let mut sum = 0;
        sized!(width, [16] => for (y, costs) in self.costs.as_flattened().chunks_exact(width * lanes).enumerate() {
            let (row, chosen) = (&mut rounded.labels[y][..width], &chosen[y + 1][1..][..width]);
            for x in 0..width {
                row[x] = singles[usize::from(chosen[x])];
                sum += units.cost(costs[x * lanes + usize::from(chosen[x])]);
            }
            labels[(self.top + y) * stride + self.left..][..width].copy_from_slice(row);
        });
        rounded.costs = sum;
    }
}

/// A lane for each pixel of a block and around it.
type Choices = [[u8; 2 * EDGE]; EDGE + 2];

/// One side of a pixel.
struct Beside<'a, W> {
    /// The steering, where that is a seam.
    seam: Option<&'a [Lanes<W>]>,
    edge: usize,
    /// What the pixel there has chosen.
    lane: u8,
}

impl<'a, W: Word> Beside<'a, W> {
    /// What it charges each lane, as a vector and its weight, if it lies behind. `row` has that lane's penalties.
    #[inline(always)]
    fn charges(&self, row: &'a [Lanes<W>], strengths: &[W]) -> (&'a [Lanes<W>], W) {
        self.seam.map_or((row, strengths[self.edge]), |steering| (steering, W::of(1)))
    }

    /// What it tells each lane, if it lies ahead.
    #[inline(always)]
    fn message(&self, messages: &'a [Lanes<W>], n: usize) -> &'a [Lanes<W>] {
        self.seam.unwrap_or(&messages[self.edge * n..][..n])
    }
}

#[derive(Clone, Copy)]
struct Rounding<'a, W> {
    block: &'a Block<W>,
    units: &'a Units<W>,
    unlike: &'a [W; 2 * LABELS_MAX],
    /// The width of the subproblem.
    stride: usize,
}

impl<W: Word> Rounding<'_, W> {
    /// The lanes that it chooses, and its regret. As in a pass, each arm is a copy of the kernel.
    #[inline(always)]
    fn choose<S: Simd, const IS_FORWARD: bool>(&self, labels: &[Label], next: Prefetch) -> (Choices, i64) {
        let is_plain = self.units.penalty.is_potts() && self.block.rims.iter().all(Option::is_none);
        let way = || if IS_FORWARD { Way::Forward } else { Way::Backward };
        copies!(S, match (self.block.shape(), is_plain),
            if is_hot::<S, W>() => {
                ([EDGE, EDGE, 1], true) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 1], true),
                ([EDGE, EDGE, 2], true) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 2], true),
                ([EDGE, EDGE, 3], true) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 3], true),
                ([EDGE, EDGE, 4], true) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 4], true),
                ([EDGE, EDGE, n], true) => self.run::<S>(labels, next, way(), [EDGE, EDGE, n], true),
                ([EDGE, EDGE, 2], _) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 2], false),
                ([EDGE, EDGE, n @ (3..)], _) => self.run::<S>(labels, next, way(), [EDGE, EDGE, n], false),
            }
            if is_usual::<S>() => {
                ([EDGE, EDGE, 1], _) => self.run::<S>(labels, next, way(), [EDGE, EDGE, 1], false),
            }
            if true => {
                (shape, _) => self.run::<S>(labels, next, way(), shape, false),
            }
        )
    }

    /// A block that `is_plain` has no table and no seam.
    #[inline(always)]
    fn run<S: Simd>(
        &self,
        labels: &[Label],
        next: Prefetch,
        way: Way,
        [height, width, n]: [usize; 3],
        is_plain: bool,
    ) -> (Choices, i64) {
        let Rounding { block, units, .. } = *self;
        let (load, splat) = (W::In::<S>::load, W::In::<S>::splat);
        let costs = &block.costs[..height * width * n];
        let singles = block.palette.singles().len();
        let (across_strengths, across) = block.edges[0].first(height * (width + 1), n);
        let (down_strengths, down) = block.edges[1].first((height + 1) * width, n);
        let steering = block.rims.each_ref().map(|rim| rim.as_ref().map(|rim| &rim.steering[..]));
        let not_single = load(&from_fn(|i| if (n - 1) * LANES + i < singles { W::ZERO } else { W::MAX }));
        let sums = &mut [[W::ZERO; LANES]; VECTORS_MAX][..n];
        let mut chosen = self.choices_behind(labels, way);
        let mut regret = 0;
        let least_change = if is_plain { Some(W::of(1)) } else { units.penalty.least_change() }.filter(|_| !S::PLAIN);
        by_diagonals::<W>(
            [height, width, n],
            way,
            next,
            #[inline(always)]
            |y, x| {
                let seam = |side: Side, is_outer: bool, along: usize| {
                    steering[side as usize]
                        .filter(|_| is_outer && !is_plain)
                        .map(|steering| &steering[along * n..][..n])
                };
                let pixel = y * width + x;
                let first = [
                    Beside { seam: seam(Side::Left, x == 0, y), edge: pixel + y, lane: chosen[y + 1][x] },
                    Beside { seam: seam(Side::Top, y == 0, x), edge: pixel, lane: chosen[y][x + 1] },
                ];
                let second = [
                    Beside {
                        seam: seam(Side::Right, x + 1 == width, y),
                        edge: pixel + y + 1,
                        lane: chosen[y + 1][x + 2],
                    },
                    Beside {
                        seam: seam(Side::Bottom, y + 1 == height, x),
                        edge: pixel + width,
                        lane: chosen[y + 2][x + 1],
                    },
                ];
                let (behind, ahead) = if way == Way::Forward { (first, second) } else { (second, first) };
                let messages = [ahead[0].message(across, n), ahead[1].message(down, n)];
                let mut lowest = splat(W::MAX);
                for (i, costs) in costs[pixel * n..][..n].iter().enumerate() {
                    let own = units.clipped::<S>(costs);
                    let sum = own.add(load(&messages[0][i])).add(load(&messages[1][i]));
                    (sums[i], lowest) = (sum.lanes(), lowest.min(sum));
                }
                // Inside a region both pixels behind agree, and no other label gains what their edges would charge.
                let (lane, is_inner) = (behind[0].lane, behind[0].seam.is_none() && behind[1].seam.is_none());
                if let Some(least_change) = least_change
                    && is_inner
                    && lane == behind[1].lane
                    && usize::from(lane) < singles
                {
                    let charge = (across_strengths[behind[0].edge] + down_strengths[behind[1].edge]) * least_change;
                    if sums.as_flattened()[usize::from(lane)] < lowest.least() + charge {
                        chosen[y + 1][x + 1] = lane;
                        return;
                    }
                }

                let rows = [self.row(way, behind[0].lane, n, is_plain), self.row(way, behind[1].lane, n, is_plain)];
                let charges =
                    [behind[0].charges(rows[0], across_strengths), behind[1].charges(rows[1], down_strengths)];
                for (i, sum) in sums.iter_mut().enumerate() {
                    let [first, second] = charges;
                    let charged = load(&first.0[i]).mul(splat(first.1)).add(load(&second.0[i]).mul(splat(second.1)));
                    *sum = load(sum).add(charged).lanes();
                }
                let best = least::<S, W>(sums);
                let mut lane = find::<S, W>(sums, best);
                if lane >= singles {
                    sums[n - 1] = load(&sums[n - 1]).or(not_single).lanes();
                    let second = least::<S, W>(sums);
                    lane = find::<S, W>(sums, second);
                    regret += second.wide() - best.wide();
                }
                chosen[y + 1][x + 1] = lane as u8;
            },
        );
        (chosen, regret)
    }

    /// The lanes of the pixels behind the block, and 0 for its own.
    fn choices_behind(&self, labels: &[Label], way: Way) -> Choices {
        let block = self.block;
        let (row, column) = if way == Way::Forward { (0, 0) } else { (block.height + 1, block.width + 1) };
        let corner = (block.top * self.stride + block.left).wrapping_sub(self.stride + 1);
        // Where the subproblem ends, a seam or a strength of 0 makes any label do.
        let lane = |y: usize, x: usize| {
            labels.get(corner.wrapping_add(y * self.stride + x)).map_or(0, |&label| block.palette.lane(label) as u8)
        };
        let mut choices = [[0; 2 * EDGE]; EDGE + 2];
        for (x, own) in (1..).zip(&mut choices[row][1..][..block.width]) {
            *own = lane(row, x);
        }
        for (y, own) in (1..).zip(&mut choices[1..][..block.height]) {
            own[column] = lane(y, column);
        }
        choices
    }

    /// The penalties between a lane behind and each lane.
    #[inline(always)]
    fn row(&self, way: Way, lane: u8, n: usize, is_plain: bool) -> &[Lanes<W>] {
        let penalty = self.block.table.as_ref().unwrap_or(&self.units.penalty);
        let row = if is_plain { None } else { penalty.row(way, lane) };
        &row.unwrap_or(self.unlike[LABELS_MAX - usize::from(lane)..].as_chunks().0)[..n]
    }
}
