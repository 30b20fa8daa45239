//! Strips that are too wide to be kept are read as blocks of some of their columns, called *slices*.
//!
//! A decoded strip waits in the [scratch space](crate::read::scratch) for the tiles of its row. If the strips of that row push
//! each other out, every tile reads them all again. In slices, a strip without compression is still read once, and a
//! compressed one once for each slice. See journal/bugs/KN30-strips-too-wide-to-keep.md.

use crate::read::TILE_SIDE;
use crate::read::blocks::{CACHED_SIDE_MAX, Layout};

/// The rows that are in use while one row of tiles gives way to the next.
const ROWS_IN_USE: usize = 2 * TILE_SIDE;

/// A smaller block would take as much of the scratch space.
const BLOCK_BYTES_MIN: usize = 256 << 10;

/// A request for more is hardly cheaper for each byte, and a sample or a window would fetch more than it needs.
const FETCHED_BYTES_MAX: usize = 4 << 20;

/// The width of a slice, unless the strips can be kept whole in `room` bytes, or not even slices can.
/// `is_fetched_alone` says whether a slice can be had without the rest of its strips.
pub(super) fn width(strips: Layout, is_fetched_alone: bool, room: impl FnOnce() -> u64) -> Option<usize> {
    let Layout { extent, block: (block_rows, width), .. } = strips;
    let narrowest = BLOCK_BYTES_MIN.div_ceil(block_rows * strips.pixel_bytes()).max(CACHED_SIDE_MAX + 1);
    if width <= narrowest {
        return None;
    }
    let column_bytes = (ROWS_IN_USE.max(block_rows).min(extent.height) * strips.pixel_bytes()) as u64;
    let fitting = (room() / column_bytes) as usize;
    if !(narrowest..width).contains(&fitting) {
        return None;
    }
    // A third of the space is for what later rounds will want.
    let mut widest = fitting / 3 * 2;
    if is_fetched_alone {
        widest = widest.min(FETCHED_BYTES_MAX / strips.pixel_bytes());
    }
    let even = width.div_ceil(width.div_ceil(widest.max(narrowest)));
    Some(even.max(narrowest).next_multiple_of(TILE_SIDE)).filter(|&slice| slice < width)
}
