//! Reads a labeling off the messages, as TRW-S does.
//!
//! In the order of a forward pass, a pixel takes the label that is least in its own cost, plus what the edges charge
//! against the labels already chosen to its left and above, plus the messages from its right and below. Ties go to
//! the lowest label. Across a seam, the steering stands in for both.

use seamline_model::{Label, Side};

use super::Sheet;
use super::block::{Block, axis};
use super::pass::by_diagonals;
use crate::penalty::{VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, least, vectorised};
use crate::units::Units;

impl<W: Word> Sheet<'_, W> {
    /// Labels the blocks that are awake. Call after a sweep.
    ///
    /// Returns each block's *regret*: by how much the rest lane would have been preferred to the labels chosen.
    pub fn round(&self, labels: &mut [Label]) -> Vec<i64> {
        let (units, width, mut regrets) = (self.units, self.rect.width, vec![0; self.blocks.len()]);
        vectorised!(units.isa, S => for index in self.awake() {
            let block = &self.blocks[index];
            regrets[index] = match block.vectors() {
                1 => round::<S, W>(block, units, labels, width, 1),
                n => round::<S, W>(block, units, labels, width, n),
            };
        });
        regrets
    }
}

#[inline(always)]
fn round<S: Simd, W: Word>(block: &Block<W>, units: &Units<W>, labels: &mut [Label], width: usize, n: usize) -> i64 {
    let (mut sums, mut regret) = ([[W::ZERO; LANES]; VECTORS_MAX], 0);
    let (sums, singles) = (&mut sums[..n], block.palette.singles());
    let (clip, unit) = (W::In::<S>::splat(units.clip), Vector::splat(W::of(1 << units.shift)));
    by_diagonals(
        block.height,
        block.width,
        Way::Forward,
        #[inline(always)]
        |y, x| {
            let here = (block.top + y) * width + block.left + x;
            for (sum, costs) in sums.iter_mut().zip(&block.costs[(y * block.width + x) * n..][..n]) {
                *sum = W::In::<S>::widen(costs).min(clip).mul(unit).lanes();
            }
            // Beyond a side without a seam the strength is 0, and any label will do.
            add_side::<S, W>(sums, block, units, (y, x), Side::Left, labels[here.saturating_sub(1)]);
            add_side::<S, W>(sums, block, units, (y, x), Side::Top, labels[here.saturating_sub(width)]);
            add_side::<S, W>(sums, block, units, (y, x), Side::Right, 0);
            add_side::<S, W>(sums, block, units, (y, x), Side::Bottom, 0);

            let best = least::<S, W>(sums);
            let mut lane = find::<S, W>(sums, best);
            if lane >= singles.len() {
                let sums = &sums.as_flattened()[..singles.len()];
                lane = (0..sums.len()).min_by_key(|&lane| sums[lane]).unwrap_or(0);
                regret += sums[lane].wide() - best.wide();
            }
            labels[here] = singles[lane];
        },
    );
    regret
}

/// Adds the term of one edge of a pixel. `chosen` is the label at its other end, if that is to the left or above.
#[inline(always)]
fn add_side<S: Simd, W: Word>(
    sums: &mut [Lanes<W>],
    block: &Block<W>,
    units: &Units<W>,
    pixel: (usize, usize),
    side: Side,
    chosen: Label,
) {
    let (n, along) = (sums.len(), if side.is_upright() { pixel.0 } else { pixel.1 });
    let (load, splat) = (W::In::<S>::load, W::In::<S>::splat);
    let (penalty, lane) = (block.table.as_ref().unwrap_or(&units.penalty), block.palette.lane(chosen));
    let rim = block.rims[side as usize].as_ref().filter(|_| pixel == block.pixel_along(side, along));
    for (i, sum) in sums.iter_mut().enumerate() {
        let term = if let Some(rim) = rim {
            load(&rim.steering[along * n + i])
        } else if side.is_first() {
            load(&block.edges[axis(side)].messages[block.edge(pixel, side) * n + i])
        } else if let Some(row) = penalty.row(Way::Forward, lane as Label) {
            load(&row[i]).mul(splat(block.strength(pixel, side)))
        } else {
            let lanes = load(&std::array::from_fn(|lane| W::of((i * LANES + lane) as u32)));
            let unlike = lanes.xor(splat(W::of(lane as u32))).min(splat(W::of(1)));
            unlike.mul(splat(block.strength(pixel, side)))
        };
        *sum = term.add(load(sum)).lanes();
    }
}
