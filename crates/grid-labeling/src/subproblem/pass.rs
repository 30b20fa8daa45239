//! One pass of TRW-S over a block (Kolmogorov 2006), in integers and without loss.
//!
//! A pixel sums its cost and its four messages into a belief `b`, and gives all of it to the two edges ahead:
//!
//! ```text
//! share_across = floor(b / 2),    share_down = b - share_across
//! outgoing_e   = share_e - message_e,    less its least value, cut off at the edge's cap
//! ```
//!
//! Both shares are least at the belief's best label, so this is an exact block
//! step on the dual: it never lowers the bound. After a pass no pixel holds anything and no edge charges less than 0,
//! so the least values that were taken off add up to a lower bound on the energy.
//!
//! An inner edge turns the message that it gets into its own at once. An edge that leaves the block keeps the outgoing
//! message.

use seamline_model::Side;

use super::EDGE;
use super::block::{Block, axis};
use crate::penalty::{Penalty, RowsRef, VECTORS_MAX, Way};
use crate::simd::{Lanes, Prefetch, Simd, Vector, Word, copies, is_hot, is_usual};
use crate::units::Units;

/// Up to this many vectors, no message has so many contenders that a tree's would be quicker.
const SIMPLE_VECTORS_MAX: usize = 5;

/// How a pixel shares its belief between the two edges ahead.
#[derive(Clone, Copy, PartialEq)]
enum Split {
    Even,
    Across,
    Down,
}

impl Split {
    /// An edge of strength 0 gets no share.
    #[inline(always)]
    fn of<W: Word>([across, down]: [W; 2]) -> Split {
        match (across == W::ZERO, down == W::ZERO) {
            (false, false) => Split::Even,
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

/// A backward pass returns the sum of the constants taken off. Meanwhile `next` is brought into the cache.
#[inline(always)]
pub(super) fn pass<S: Simd, W: Word, const IS_FORWARD: bool>(
    block: &mut Block<W>,
    units: &Units<W>,
    next: Prefetch,
) -> i64 {
    // A closure, so that it is still a constant inside the others.
    let way = || if IS_FORWARD { Way::Forward } else { Way::Backward };
    if S::PLAIN {
        return pass_plain::<S, W>(block, units, way());
    }
    // Each arm is a copy of the kernel with its loops unrolled, its branches decided and its indices proven.
    let (shape, is_potts, is_even) = (block.shape(), units.penalty.is_potts(), block.is_even[way() as usize]);
    copies!(S, match (shape, is_potts, is_even),
        if is_hot::<S, W>() => {
            ([EDGE, EDGE, 1], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 1], true)),
            ([EDGE, EDGE, 2], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 2], true)),
            ([EDGE, EDGE, 3], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 3], true)),
            ([EDGE, EDGE, 4], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 4], true)),
            ([EDGE, EDGE, 5], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 5], true)),
            ([EDGE, EDGE, 6], true, true) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 6], true)),
            ([EDGE, EDGE, 3], false, _) => pass_fast::<S, W, false>(block, units, way(), next, ([EDGE, EDGE, 3], false)),
            ([EDGE, EDGE, 4], false, _) => pass_fast::<S, W, false>(block, units, way(), next, ([EDGE, EDGE, 4], false)),
            ([EDGE, EDGE, 5], false, _) => pass_fast::<S, W, false>(block, units, way(), next, ([EDGE, EDGE, 5], false)),
        }
        if is_usual::<S>() => {
            ([EDGE, EDGE, 1], true, _) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 1], false)),
            ([EDGE, EDGE, 2], true, _) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, 2], false)),
            ([EDGE, EDGE, n], true, _) => pass_fast::<S, W, true>(block, units, way(), next, ([EDGE, EDGE, n], false)),
            ([EDGE, EDGE, 1], false, _) => pass_fast::<S, W, false>(block, units, way(), next, ([EDGE, EDGE, 1], false)),
            ([EDGE, EDGE, 2], false, _) => pass_fast::<S, W, false>(block, units, way(), next, ([EDGE, EDGE, 2], false)),
        }
        if !S::PLAIN => {
            (_, true, _) => pass_fast::<S, W, true>(block, units, way(), next, (shape, false)),
            _ => pass_fast::<S, W, false>(block, units, way(), next, (shape, false)),
        }
    )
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
/// the pixels of one diagonal, since none waits for another. Meanwhile `next` is brought into the cache.
#[inline(always)]
pub(super) fn by_diagonals<W>(
    [height, width, n]: [usize; 3],
    way: Way,
    mut next: Prefetch,
    mut visit: impl FnMut(usize, usize),
) {
    for i in 0..DIAGONALS.len() / 2 {
        next.step::<W>(2 * n);
        for i in [2 * i, 2 * i + 1] {
            let pixel = usize::from(DIAGONALS[if way == Way::Forward { i } else { DIAGONALS.len() - 1 - i }]);
            if pixel / EDGE < height && pixel % EDGE < width {
                visit(pixel / EDGE, pixel % EDGE);
            }
        }
    }
}

/// `IS_POTTS` is a constant so that the code for tables is never even expanded in the copies that have no use for it.
#[inline(always)]
fn pass_fast<S: Simd, W: Word, const IS_POTTS: bool>(
    block: &mut Block<W>,
    units: &Units<W>,
    way: Way,
    next: Prefetch,
    ([height, width, n], is_even): ([usize; 3], bool),
) -> i64 {
    let (penalty, padding) = (block.table.as_ref().unwrap_or(&units.penalty), block.padding(units));
    let (costs, [across, down]) = (&block.costs[..height * width * n], &mut block.edges);
    let edges = [height * (width + 1), (height + 1) * width];
    let (across_strengths, across) = (&across.strengths[..edges[0]], &mut across.messages[..edges[0] * n]);
    let (down_strengths, down) = (&down.strengths[..edges[1]], &mut down.messages[..edges[1] * n]);
    let scale = (units, W::In::<S>::load(&padding));
    let largest = if IS_POTTS { W::of(1) } else { units.penalty.largest };
    let is_simple = !IS_POTTS && penalty.has_zero_diagonal() && n <= SIMPLE_VECTORS_MAX;
    let rows = penalty.rows(way).filter(|_| is_simple).map(|rows| rows.sized(n));
    let (mut constants, shares) = (0, &mut [[scale.1; 2]; VECTORS_MAX][..n]);
    by_diagonals::<W>(
        [height, width, n],
        way,
        next,
        #[inline(always)]
        |y, x| {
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
            constants += match if is_even { Split::Even } else { Split::of(caps) } {
                Split::Even => send_ahead::<S, W>(costs, scale, behind, shares, [first, second], caps, Split::Even),
                split => send_ahead::<S, W>(costs, scale, behind, shares, [first, second], caps, split),
            };
            if !IS_POTTS && is_inner[0] {
                constants += send::<S, W>(penalty, rows, way, strengths[0], first);
            }
            if !IS_POTTS && is_inner[1] {
                constants += send::<S, W>(penalty, rows, way, strengths[1], second);
            }
        },
    );
    if way == Way::Forward { 0 } else { constants }
}

/// As [`Penalty::send`]. `rows` are given if they alone make the message, with no constant to take off.
#[inline(always)]
fn send<S: Simd, W: Word>(
    penalty: &Penalty<W>,
    rows: Option<RowsRef<'_, W>>,
    way: Way,
    strength: W,
    outgoing: &mut [Lanes<W>],
) -> i64 {
    let Some(rows) = rows else { return penalty.send::<S>(way, strength, outgoing).wide() };
    rows.send::<S>(strength, outgoing);
    0
}

/// Replaces the two messages ahead of a pixel by its outgoing messages. On the way, one that may be below 0 lies half a
/// word's range too high. The two add up to what the pixel has without them, so one mean and one difference make both.
///
/// Where the number of vectors is a constant, the `shares` never leave the registers.
#[inline(always)]
fn send_ahead<S: Simd, W: Word>(
    costs: &[Lanes<u16>],
    (units, padding): (&Units<W>, W::In<S>),
    behind: [&[Lanes<W>]; 2],
    shares: &mut [[W::In<S>; 2]],
    [across, down]: [&mut [Lanes<W>]; 2],
    caps: [W; 2],
    split: Split,
) -> i64 {
    let (load, splat, middle) = (W::In::<S>::load, W::In::<S>::splat, W::of(W::MAX.get() / 2 + 1));
    let (mut least_across, mut least_down) = (splat(W::MAX), splat(W::MAX));
    for i in 0..costs.len() {
        let own = units.clipped::<S>(&costs[i]).add(load(&behind[0][i])).add(load(&behind[1][i]));
        let own = if size_of::<W>() > size_of::<u16>() && i + 1 == costs.len() { own.add(padding) } else { own };
        let (from_across, from_down) = (load(&across[i]), load(&down[i]));
        let (to_across, to_down) = match split {
            Split::Even => {
                let to_across = own.add(from_down).mean(from_across.xor(splat(W::MAX)));
                (to_across, own.sub(to_across))
            }
            Split::Across => (own.add(from_down), splat(middle).sub(from_down)),
            Split::Down => (splat(middle).sub(from_across), own.add(from_across)),
        };
        (least_across, least_down) = (least_across.min(to_across), least_down.min(to_down));
        shares[i] = [to_across, to_down];
    }
    let (least_across, least_down) = (least_across.least(), least_down.least());
    for i in 0..costs.len() {
        across[i] = shares[i][0].sub(splat(least_across)).min(splat(caps[0])).lanes();
        down[i] = shares[i][1].sub(splat(least_down)).min(splat(caps[1])).lanes();
    }
    least_across.wide() + least_down.wide() - middle.wide() * if split == Split::Even { 2 } else { 1 }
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
        let mut belief: Vec<i64> = costs.iter().map(|&c| units.cost(c.min(units.clip.get() as u16))).collect();
        belief.iter_mut().rev().zip(block.padding(units).iter().rev()).for_each(|(b, padding)| *b += padding.wide());
        for side in Side::ALL {
            belief.iter_mut().zip(block.message(pixel, side).as_flattened()).for_each(|(b, m)| *b += m.wide());
        }
        let strengths = ahead(way).map(|side| block.strength(pixel, side));
        for side in ahead(way) {
            let strength = strengths[axis(side)];
            let is_inner = pixel != block.pixel_along(side, if side.is_upright() { pixel.0 } else { pixel.1 });
            let share = |b: i64| {
                let across = match Split::of(strengths) {
                    Split::Even => b / 2,
                    Split::Across => b,
                    Split::Down => 0,
                };
                if side.is_upright() { across } else { b - across }
            };
            let message = block.message_mut(pixel, side);
            let outgoing: Vec<i64> =
                belief.iter().zip(message.as_flattened()).map(|(&b, m)| share(b) - m.wide()).collect();
            let least = outgoing.iter().copied().min().unwrap_or(0);
            for (message, cost) in message.as_flattened_mut().iter_mut().zip(outgoing) {
                *message = W::of((cost - least).min(units.penalty.cap(strength).wide()) as u32);
            }
            constants += least + if is_inner { penalty.send::<S>(way, strength, message).wide() } else { 0 };
        }
    }
    block.table = table;
    constants
}
