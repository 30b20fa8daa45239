//! One pass of TRW-S over a block (Kolmogorov 2006), in integers and without loss.
//!
//! A pixel sums its cost and its four messages into a belief `b`, and gives all of it to the two edges ahead:
//!
//! ```text
//! share_across = floor(b / 2),    share_down = b - share_across
//! offer_e      = share_e - message_e,    less its least value, cut off at the edge's cap
//! ```
//!
//! Other [`Split`]s serve as well. Both shares are least at the belief's best label, so this is an exact block
//! step on the dual: it never lowers the bound. After a pass no pixel holds anything and no edge charges less than 0,
//! so the least values that were taken off add up to a lower bound on the energy.
//!
//! An inner edge turns its offer into a message at once. An edge that leaves the block keeps the offer.

use seamline_model::Side;

use super::EDGE;
use super::block::{Block, axis};
use crate::penalty::{VECTORS_MAX, Way};
use crate::simd::{Lanes, Prefetch, Simd, Vector, Word};
use crate::units::Units;

/// How a pixel shares its belief between the two edges ahead. Any choice is an exact block step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Split {
    Even,
    Across,
    Down,
    MostlyAcross,
    MostlyDown,
}

impl Split {
    /// An edge of strength 0 gets no share.
    #[inline(always)]
    fn given<W: Word>(self, [across, down]: [W; 2]) -> Split {
        match (across == W::ZERO, down == W::ZERO) {
            (false, false) => self,
            (false, true) => Split::Across,
            (true, _) => Split::Down,
        }
    }
}

/// The sides ahead of a pass: the one across, then the one down.
#[inline(always)]
pub(super) fn ahead(way: Way) -> [Side; 2] {
    match way {
        Way::Forward => [Side::Right, Side::Bottom],
        Way::Backward => [Side::Left, Side::Top],
    }
}

/// Returns the sum of the constants taken off. Meanwhile `next` is brought into the cache.
#[inline(always)]
pub(super) fn pass<S: Simd, W: Word>(block: &mut Block<W>, units: &Units<W>, way: Way, next: Prefetch) -> i64 {
    if S::PLAIN {
        return pass_plain::<S, W>(block, units, way);
    }
    // Each arm is a copy of the kernel with its loops unrolled, its branches decided and its indices proven.
    match (block.shape(), units.penalty.is_potts()) {
        ([EDGE, EDGE, 1], true) => pass_fast::<S, W>(block, units, way, next, [EDGE, EDGE, 1], true),
        ([EDGE, EDGE, 2], true) => pass_fast::<S, W>(block, units, way, next, [EDGE, EDGE, 2], true),
        ([EDGE, EDGE, 3], true) => pass_fast::<S, W>(block, units, way, next, [EDGE, EDGE, 3], true),
        ([EDGE, EDGE, 4], true) => pass_fast::<S, W>(block, units, way, next, [EDGE, EDGE, 4], true),
        ([height, width, 1], false) => pass_fast::<S, W>(block, units, way, next, [height, width, 1], false),
        ([height, width, 2], false) => pass_fast::<S, W>(block, units, way, next, [height, width, 2], false),
        ([height, width, 3], false) => pass_fast::<S, W>(block, units, way, next, [height, width, 3], false),
        (shape, is_potts) => pass_fast::<S, W>(block, units, way, next, shape, is_potts),
    }
}

/// The pixels of a full block, diagonal by diagonal.
const DIAGONALS: [u8; EDGE * EDGE] = {
    let (mut order, mut count, mut i) = ([0; EDGE * EDGE], 0, 0);
    while count < order.len() {
        let (diagonal, y) = (i / EDGE, i % EDGE);
        if y <= diagonal && diagonal - y < EDGE {
            order[count] = (y * EDGE + diagonal - y) as u8;
            count += 1;
        }
        i += 1;
    }
    order
};

/// Visits pixels diagonal by diagonal. That gives the same result as row by row, and the processor can overlap
/// the pixels of one diagonal, since none waits for another.
#[inline(always)]
pub(super) fn by_diagonals(height: usize, width: usize, way: Way, mut visit: impl FnMut(usize, usize)) {
    for i in 0..DIAGONALS.len() {
        let pixel = usize::from(DIAGONALS[if way == Way::Forward { i } else { DIAGONALS.len() - 1 - i }]);
        if pixel / EDGE < height && pixel % EDGE < width {
            visit(pixel / EDGE, pixel % EDGE);
        }
    }
}

#[inline(always)]
fn pass_fast<S: Simd, W: Word>(
    block: &mut Block<W>,
    units: &Units<W>,
    way: Way,
    mut next: Prefetch,
    [height, width, n]: [usize; 3],
    is_potts: bool,
) -> i64 {
    let penalty = block.table.as_ref().unwrap_or(&units.penalty);
    let (costs, split, [across, down]) = (&block.costs[..height * width * n], block.split, &mut block.edges);
    let edges = [height * (width + 1), (height + 1) * width];
    let (across_strengths, across) = (&across.strengths[..edges[0]], &mut across.messages[..edges[0] * n]);
    let (down_strengths, down) = (&down.strengths[..edges[1]], &mut down.messages[..edges[1] * n]);
    let scale = [W::In::<S>::splat(units.clip), Vector::splat(W::of(1 << units.shift))];
    let largest = if is_potts { W::of(1) } else { units.penalty.largest };
    let (mut constants, mut scratch) = (0, [scale; VECTORS_MAX]);
    by_diagonals(
        height,
        width,
        way,
        #[inline(always)]
        |y, x| {
            next.step();
            let pixel = y * width + x;
            let (left, right) = across[(pixel + y) * n..][..2 * n].split_at_mut(n);
            let (above, below) = down[pixel * n..][..(width + 1) * n].split_at_mut(width * n);
            let (above, below) = (&mut above[..n], &mut below[..n]);
            let (behind, [first, second], strengths, is_inner) = match way {
                Way::Forward => (
                    [&*left, &*above],
                    [right, below],
                    [across_strengths[pixel + y + 1], down_strengths[pixel + width]],
                    [x + 1 < width, y + 1 < height],
                ),
                Way::Backward => (
                    [&*right, &*below],
                    [left, above],
                    [across_strengths[pixel + y], down_strengths[pixel]],
                    [x > 0, y > 0],
                ),
            };
            let (costs, caps) = (&costs[pixel * n..][..n], [strengths[0] * largest, strengths[1] * largest]);
            constants += offer::<S, W>(costs, scale, behind, [first, second], caps, split, &mut scratch[..n]);
            if !is_potts && is_inner[0] {
                constants += penalty.send::<S>(way, strengths[0], first).wide();
            }
            if !is_potts && is_inner[1] {
                constants += penalty.send::<S>(way, strengths[1], second).wide();
            }
        },
    );
    constants
}

/// Replaces the two messages ahead of a pixel by its offers. Each has its cap added on the way, to stay unsigned.
#[inline(always)]
fn offer<S: Simd, W: Word>(
    costs: &[Lanes<u16>],
    [clip, unit]: [W::In<S>; 2],
    behind: [&[Lanes<W>]; 2],
    [across, down]: [&mut [Lanes<W>]; 2],
    caps: [W; 2],
    split: Split,
    offers: &mut [[W::In<S>; 2]],
) -> i64 {
    let (load, splat) = (W::In::<S>::load, W::In::<S>::splat);
    let (mut least_across, mut least_down) = (splat(W::MAX), splat(W::MAX));
    for i in 0..costs.len() {
        let (from_across, from_down) = (load(&across[i]), load(&down[i]));
        let own = W::In::<S>::widen(&costs[i]).min(clip).mul(unit).add(from_across).add(from_down);
        let belief = own.add(load(&behind[0][i])).add(load(&behind[1][i]));
        let share = match split.given(caps) {
            Split::Even => belief.half(),
            Split::Across => belief,
            Split::MostlyAcross => belief.sub(belief.half().half()),
            Split::MostlyDown => belief.half().half(),
            Split::Down => splat(W::ZERO),
        };
        let to_across = share.add(splat(caps[0]).sub(from_across));
        let to_down = belief.sub(share).add(splat(caps[1]).sub(from_down));
        (least_across, least_down) = (least_across.min(to_across), least_down.min(to_down));
        offers[i] = [to_across, to_down];
    }
    let (least_across, least_down) = (least_across.least(), least_down.least());
    for i in 0..costs.len() {
        across[i] = offers[i][0].sub(splat(least_across)).min(splat(caps[0])).lanes();
        down[i] = offers[i][1].sub(splat(least_down)).min(splat(caps[1])).lanes();
    }
    least_across.wide() + least_down.wide() - caps[0].wide() - caps[1].wide()
}

/// The plain twin of [`pass_fast`]: row by row, one label at a time, in signed 64-bit integers.
fn pass_plain<S: Simd, W: Word>(block: &mut Block<W>, units: &Units<W>, way: Way) -> i64 {
    let (n, pixels, table) = (block.vectors(), block.height * block.width, block.table.take());
    let penalty = table.as_ref().unwrap_or(&units.penalty);
    let mut constants = 0;
    for i in 0..pixels {
        let index = if way == Way::Forward { i } else { pixels - 1 - i };
        let pixel = (index / block.width, index % block.width);
        let costs = block.costs[index * n..][..n].as_flattened();
        let mut belief: Vec<i64> = costs.iter().map(|&c| i64::from(c).min(units.clip.wide()) << units.shift).collect();
        for side in Side::ALL {
            belief.iter_mut().zip(block.message(pixel, side).as_flattened()).for_each(|(b, m)| *b += m.wide());
        }
        let strengths = ahead(way).map(|side| block.strength(pixel, side));
        let split = block.split.given(strengths);
        for side in ahead(way) {
            let strength = strengths[axis(side)];
            let is_inner = pixel != block.pixel_along(side, if side.is_upright() { pixel.0 } else { pixel.1 });
            let share = |b: i64| {
                let across = match split {
                    Split::Even => b / 2,
                    Split::Across => b,
                    Split::MostlyAcross => b - b / 4,
                    Split::MostlyDown => b / 4,
                    Split::Down => 0,
                };
                if side.is_upright() { across } else { b - across }
            };
            let message = block.message_mut(pixel, side);
            let offer: Vec<i64> =
                belief.iter().zip(message.as_flattened()).map(|(&b, m)| share(b) - m.wide()).collect();
            let least = offer.iter().copied().min().unwrap_or(0);
            for (message, cost) in message.as_flattened_mut().iter_mut().zip(offer) {
                *message = W::of((cost - least).min(units.penalty.cap(strength).wide()) as u32);
            }
            constants += least + if is_inner { penalty.send::<S>(way, strength, message).wide() } else { 0 };
        }
    }
    block.table = table;
    constants
}
