//! A first guess at each seam's multipliers, from a narrow strip that lies over it.
//!
//! The influence of noise reaches a few pixels, so the strip's middle edges see nearly what they would in the whole
//! model. The guess is any multiplier that their two last messages allow, so the code may choose the shortest.
//!
//! Good multipliers leave ties, which two tiles would break differently. So the strip's labels go with them, as hints.

use seamline_model::planes::Rim;
use seamline_model::{Grid, InputError, Planes, Rect, Shape, Side};

use crate::flats::{FlatBlocks, Flats, Openings, Scale};
use crate::interior::{Cut, Interior, Start};
use crate::penalty::{VECTORS_MAX, Way, level};
use crate::schedule::Schedule;
use crate::seam::End;
use crate::simd::{LANES, Lanes, Vector, Word, vectorised};
use crate::subproblem::EDGE;
use crate::units::Units;

/// How far a strip reaches to each side of its seam. With less, its hints are so often wrong that the labels' last errors
/// line up along the seams.
pub(crate) const REACH: usize = EDGE;
/// That of a tile that is too small for it.
const NARROW_REACH: usize = EDGE / 2;

/// Whether the strip over a seam of this `length` reaches as far beyond each end, which the labels at the corners need.
/// A large tile has few corners, and is probably a chunk of a store, where each that it touched would cost a request.
pub(crate) fn overhangs(length: usize) -> bool {
    length < 512
}

/// The first side's border, and the highest and the lowest seam messages that will do.
pub(crate) type Guess<W> = (End, [Vec<Lanes<W>>; 2]);

/// The strip over the seam to the right of a tile or below it, and the tile's pixels along that seam within the strip.
pub(crate) fn strip(shape: Shape, tile: Rect, side: Side, is_narrow: bool) -> (Rect, Vec<(usize, usize)>) {
    let (depth, seam) = match side.is_upright() {
        true => (tile.width, Rect { left: tile.right(), width: 0, ..tile }),
        false => (tile.height, Rect { top: tile.bottom(), height: 0, ..tile }),
    };
    let reach = if is_narrow { NARROW_REACH } else { REACH };
    let room = match side.is_upright() {
        _ if overhangs(seam.height + seam.width) && !is_narrow => shape.rect(),
        true => Rect { top: tile.top, height: tile.height, ..shape.rect() },
        false => Rect { left: tile.left, width: tile.width, ..shape.rect() },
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
    scale: &Scale,
    tile: Rect,
    side: Side,
    schedule: &Schedule,
) -> Result<Guess<W>, InputError> {
    let nothing = [const { None }; 4];
    let is_narrow = tile.height.max(tile.width) < REACH;
    let (strip, middle) = strip(grid.shape(), tile, side, is_narrow);
    let mut inside = Interior::open(grid, units, strip, &nothing, Start { rim: Rim::Unwanted, ..Start::default() })?;
    let sweeps = if is_narrow { schedule.narrow_guess_sweeps } else { schedule.guess_sweeps };
    let Cut { forward: mut seam_messages, backward, strengths, labels, flat_blocks } =
        inside.cut(sweeps, &middle, side);
    let blocks = FlatBlocks::new(strip, flat_blocks);
    drop(inside);

    let step = if side.is_upright() { 1 } else { strip.width };
    let pixels = middle.iter().map(|&(y, x)| [0, step].map(|step| y * strip.width + x + step));
    let mut is_open = Vec::new();
    // No strip is wide enough for a flat area, so where one crosses the seam there is no hint.
    if blocks.any() && !is_narrow {
        let planes = Planes::of(grid, strip, Rim::Unwanted)?;
        let is_free = Flats::find(scale, &planes, &blocks, &labels, &Openings::default()).into_free();
        let edges = pixels.clone().zip(&strengths);
        is_open = edges.map(|([first, second], &strength)| strength > 0 && is_free[first] && is_free[second]).collect();
        if !is_open.contains(&true) {
            is_open.clear();
        }
    }
    let hint =
        |(edge, pixels): (usize, [usize; 2])| (is_open.get(edge) != Some(&true)).then(|| pixels.map(|at| labels[at]));
    let hints = pixels.enumerate().map(hint).collect();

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
        for ((high, low), room) in high.iter_mut().zip(&mut *low).zip(&*room) {
            let (middle, leeway) = (top.sub(load(high).add(load(low)).half()), load(room).half());
            (*high, *low) = (middle.add(leeway).lanes(), middle.sub(leeway).lanes());
        }
        high.as_flattened_mut()[units.labels..].fill(W::MAX);
        if !units.penalty.is_potts() {
            // Under a table, a label that is set low pulls its kin down with it. So none may go lower than they allow.
            low.as_flattened_mut()[units.labels..].fill(W::ZERO);
            low.iter_mut().for_each(|low| *low = top.add(top).sub(load(low)).lanes());
            let taken = level::<S, W>(low, cap) + units.penalty.send::<S>(Way::Forward, W::of(strength), low);
            let highest = top.add(top).sub(W::In::<S>::splat(taken));
            low.iter_mut().zip(&*high).for_each(|(low, high)| *low = highest.sub(load(low)).min(load(high)).lanes());
        }
    });
    Ok((End { strengths, hints, is_open, ..End::default() }, [seam_messages, lows]))
}
