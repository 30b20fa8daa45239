//! Where a pixel lies among strips, cells and lanes.
//!
//! A tile is cut into *strips* of 16 rows. Row `r` of a strip is lane `r`, and its pixel `x` lies on the diagonal
//! `x + r + lead`. Sixteen diagonals make a *cell*. Each strip's *lead* is such that the pixel below one of a cell's last
//! row lies on the same diagonal of one other cell.

use std::ops::Range;

use fearless_simd::prelude::*;
use seamline_model::Side;
use seamline_model::simd::Simd;

use crate::lanes::{LANES, Vector, splat};

/// The direction of a pass: to the right, downwards and to later dates, or the opposite.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Forward,
    Backward,
}

impl Way {
    pub const BOTH: [Way; 2] = [Way::Forward, Way::Backward];

    /// The one in which a message leaves by this side.
    pub fn through(side: Side) -> Way {
        if side.is_first() { Way::Forward } else { Way::Backward }
    }

    #[inline(always)]
    pub fn opposite(self) -> Way {
        Way::BOTH[1 - self as usize]
    }

    /// The sides by which messages leave: that of the rows, and that of the columns.
    #[inline(always)]
    pub fn sides(self) -> [Side; 2] {
        [[Side::Right, Side::Bottom], [Side::Left, Side::Top]][self as usize]
    }

    /// Moves the words of a diagonal into the lanes of their pixels' next neighbours in the columns. `first` comes from the
    /// strip before.
    #[inline(always)]
    pub fn shifted<S: Simd>(self, words: Vector<S>, first: i32) -> Vector<S> {
        match self {
            Way::Forward => splat::<S>(first).slide::<{ LANES - 1 }>(words),
            Way::Backward => words.slide::<1>(first),
        }
    }

    /// The `step`th of `count` places, in this order.
    #[inline(always)]
    pub fn nth(self, step: usize, count: usize) -> usize {
        if self == Way::Forward { step } else { count - 1 - step }
    }
}

/// 0 for a side that rows cross, and 1 for one that columns do.
pub(crate) fn axis(side: Side) -> usize {
    usize::from(!side.is_upright())
}

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub height: usize,
    pub width: usize,
    /// The cells in a strip, of which some at its ends hold no pixel.
    columns: usize,
}

/// A pixel's row and column in its tile.
pub(crate) type Pixel = (usize, usize);

/// A pixel's cell, its diagonal within that, and its lane.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub cell: usize,
    pub diagonal: usize,
    pub lane: usize,
}

/// The pixels of a cell in one row of the tile.
pub(crate) struct Run {
    pub lane: usize,
    pub diagonals: Range<usize>,
    pub first: Pixel,
}

fn lead(strip: usize) -> usize {
    strip * (LANES - 1) % LANES
}

impl Layout {
    pub fn new(height: usize, width: usize) -> Layout {
        let diagonals = width + height.min(LANES) - 1 + if height > LANES { LANES - 1 } else { 0 };
        Layout { height, width, columns: diagonals.div_ceil(LANES) }
    }

    pub fn cells(self) -> usize {
        self.height.div_ceil(LANES) * self.columns
    }

    #[inline(always)]
    pub fn spot(self, (y, x): Pixel) -> Spot {
        let (strip, lane) = (y / LANES, y % LANES);
        let diagonal = x + lane + lead(strip);
        Spot { cell: strip * self.columns + diagonal / LANES, diagonal: diagonal % LANES, lane }
    }

    /// A cell's first row, and the column at which that begins. Each later row begins one column further left.
    #[inline(always)]
    pub fn corner(self, cell: usize) -> (usize, isize) {
        let (strip, column) = (cell / self.columns, cell % self.columns);
        (strip * LANES, (column * LANES) as isize - lead(strip) as isize)
    }

    /// The inverse of [`Layout::spot`].
    pub fn pixel(self, Spot { cell, diagonal, lane }: Spot) -> Option<Pixel> {
        let (top, left) = self.corner(cell);
        let (y, x) = (top + lane, (left + diagonal as isize - lane as isize) as usize);
        (y < self.height && x < self.width).then_some((y, x))
    }

    /// Those of a cell that are not empty.
    #[inline(always)]
    pub fn runs(self, cell: usize) -> impl Iterator<Item = Run> {
        let (top, left) = self.corner(cell);
        (0..LANES.min(self.height - top)).filter_map(move |lane| {
            let left = left - lane as isize;
            let diagonal = |column: isize| (column - left).clamp(0, LANES as isize) as usize;
            let diagonals = diagonal(0)..diagonal(self.width as isize);
            (!diagonals.is_empty()).then(|| Run { lane, diagonals, first: (top + lane, left.max(0) as usize) })
        })
    }

    pub fn has_pixels(self, cell: usize) -> bool {
        self.runs(cell).next().is_some()
    }

    /// The cell on one side of another, if it has pixels. Those to the left and right also hold the upper and lower
    /// neighbours of the first and the last diagonal.
    pub fn beside(self, cell: usize, side: Side) -> Option<usize> {
        let (strip, column) = (cell / self.columns, cell % self.columns);
        let behind = |upper: usize| usize::from(lead(upper) > 0);
        let (strip, column) = match side {
            Side::Left => (strip, column.checked_sub(1)?),
            Side::Right => (strip, column + 1),
            Side::Top => (strip.checked_sub(1)?, column + behind(strip - 1)),
            Side::Bottom => (strip + 1, column.checked_sub(behind(strip))?),
        };
        let other = strip * self.columns + column;
        (column < self.columns && other < self.cells() && self.has_pixels(other)).then_some(other)
    }

    /// The pixel on one side of another.
    #[inline(always)]
    pub fn step(self, (y, x): Pixel, side: Side) -> Option<Pixel> {
        let (y, x) = [(y, x.wrapping_sub(1)), (y.wrapping_sub(1), x), (y, x + 1), (y + 1, x)][side as usize];
        (y < self.height && x < self.width).then_some((y, x))
    }

    /// The pixels that lie `depth` rows or columns inside one side.
    pub fn line(self, side: Side, depth: usize) -> impl Iterator<Item = Pixel> {
        (0..if side.is_upright() { self.height } else { self.width }).map(move |edge| match side {
            Side::Left => (edge, depth),
            Side::Top => (depth, edge),
            Side::Right => (edge, self.width - 1 - depth),
            Side::Bottom => (self.height - 1 - depth, edge),
        })
    }
}
