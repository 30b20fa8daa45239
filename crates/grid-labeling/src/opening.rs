//! A first guess at each seam's multipliers, from a narrow strip that lies over it.
//!
//! The influence of noise reaches a few pixels, so the strip's middle edges see nearly what they would in the whole
//! model. The guess is any multiplier that their two last messages allow, so the code may choose the shortest.
//!
//! Good multipliers leave ties, which two tiles would break differently. So the strip's labels go with them, as hints.

use seamline_model::{Grid, InputError, Rect, Shape, Side};

use crate::penalty::{VECTORS_MAX, Way, level};
use crate::schedule::Schedule;
use crate::seam::End;
use crate::simd::{LANES, Lanes, Vector, Word, vectorised};
use crate::subproblem::{EDGE, Loader, Seams};
use crate::units::Units;

/// How far a strip reaches to each side of its seam, and beyond each end. With less, its hints are so often wrong that
/// the labels' last errors line up along the seams.
pub(crate) const REACH: usize = EDGE;
/// No strip is wide enough for a flat area, which is solved from coarse to fine instead. So a seam that crosses one gets
/// a narrow strip of one block, which ends where the seam does. So does that of a tile too small for a wide strip.
const NARROW_REACH: usize = EDGE / 2;

/// The first side's border, and the highest and the lowest seam messages that will do.
pub(crate) type Guess<W> = (End, [Vec<Lanes<W>>; 2]);

/// The strip over the seam to the right of a tile or below it, and the tile's pixels along that seam within the strip.
fn strip(shape: Shape, tile: Rect, side: Side, is_narrow: bool) -> (Rect, Vec<(usize, usize)>) {
    let (depth, seam) = match side.is_upright() {
        true => (tile.width, Rect { left: tile.right(), width: 0, ..tile }),
        false => (tile.height, Rect { top: tile.bottom(), height: 0, ..tile }),
    };
    let (reach, room) = match (is_narrow, side.is_upright()) {
        (true, true) => (NARROW_REACH, Rect { top: tile.top, height: tile.height, ..shape.rect() }),
        (true, false) => (NARROW_REACH, Rect { left: tile.left, width: tile.width, ..shape.rect() }),
        (false, _) => (REACH, shape.rect()),
    };
    let strip = seam.grown(reach.min(depth) as u64, room);
    let (y, x) = ((seam.top - strip.top) as usize, (seam.left - strip.left) as usize);
    let pixel = |i| if side.is_upright() { (y + i, x - 1) } else { (y - 1, x + i) };
    (strip, (0..seam.height + seam.width).map(pixel).collect())
}

/// For the seam to the right of a tile or below it.
pub(crate) fn guess<W: Word>(
    grid: &dyn Grid,
    units: &Units<W>,
    tile: Rect,
    side: Side,
    schedule: &Schedule,
) -> Result<Guess<W>, InputError> {
    let load = |is_narrow| {
        let (strip, middle) = strip(grid.shape(), tile, side, is_narrow);
        Loader::new(grid, units, strip, &[const { None }; 4]).load(&[], None).map(|loaded| (loaded, strip, middle))
    };
    let narrow = load(true)?;
    let is_small = tile.height.max(tile.width) < REACH;
    let is_narrow = is_small || narrow.0.blocks.iter().any(|block| block.input.is_flat);
    let (mut subproblem, strip, middle) = is_narrow.then_some(narrow).map_or_else(|| load(false), Ok)?;
    let sweeps = if is_narrow { schedule.narrow_guess_sweeps } else { schedule.guess_sweeps };

    for _ in 1..sweeps {
        subproblem.sweep(Seams::Open);
    }
    subproblem.pass_forward(Seams::Open);
    let mut seam_messages = subproblem.messages(middle.iter().copied(), side);
    let (mut labels, mut proposal) = (vec![0; strip.area()], vec![0; strip.area()]);
    subproblem.round(Way::Backward, &mut labels);
    subproblem.pass_backward();
    let backward = subproblem.messages(middle.iter().copied(), side);

    subproblem.round(Way::Forward, &mut proposal);
    subproblem.improve(&mut labels, &mut proposal);
    let step = if side.is_upright() { 1 } else { strip.width };
    let hint = |&(y, x): &(usize, usize)| {
        (!subproblem.locate((y, x)).0.input.is_flat).then(|| [0, step].map(|step| labels[y * strip.width + x + step]))
    };
    let hints = middle.iter().map(hint).collect();

    let strengths = subproblem.strengths(middle.into_iter(), side);
    let n = units.vectors();
    let mut lows = backward;
    vectorised!(units.isa, S => for ((high, low), &strength) in
        seam_messages.chunks_exact_mut(n).zip(lows.chunks_exact_mut(n)).zip(&strengths)
    {
        // The forward message allows no multiplier below its complement, and the backward one none above itself.
        let (cap, load, room) = (units.penalty.cap(W::of(strength)), W::In::<S>::load, &mut [[W::ZERO; LANES]; VECTORS_MAX][..n]);
        let top = W::In::<S>::splat(cap + cap);
        units.penalty.complement::<S>(Way::Backward, W::of(strength), high);
        for ((room, least), most) in room.iter_mut().zip(&*high).zip(&*low) {
            *room = top.add(load(most)).sub(load(least)).lanes();
        }
        level::<S, W>(room, W::MAX);
        for ((high, low), room) in high.iter_mut().zip(low).zip(&*room) {
            let (middle, leeway) = (top.sub(load(high).add(load(low)).half()), load(room).half());
            (*high, *low) = (middle.add(leeway).lanes(), middle.sub(leeway).lanes());
        }
        high.as_flattened_mut()[units.labels..].fill(W::MAX);
    });
    Ok((End { strengths, hints, ..End::default() }, [seam_messages, lows]))
}
