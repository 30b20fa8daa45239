//! Where a pixel lies among strips, cells and lanes.
//!
//! Row `r` of a strip is lane `r`, and its pixel `x` lies on diagonal `x + r + lead`. Each strip's *lead* is such that the
//! pixels below a cell's last row all lie in one cell. Four cells in a row make a *group*, which is read at once.

use std::ops::Range;

use seamline_model::Side;

use crate::lanes::{DEPTH, LANES};

/// The cells in a group.
pub(crate) const GROUP_CELLS: usize = LANES / DEPTH;

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub height: usize,
    pub width: usize,
    /// The cells in a strip, of which some at its ends hold no pixel.
    columns: usize,
}

/// A pixel's cell, its diagonal within that, and its lane.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub cell: usize,
    pub diagonal: usize,
    pub lane: usize,
}

/// The pixels of a cell or a group, whose row `r` begins at the column `left - r`. Some may lie beyond the tile.
#[derive(Clone, Copy)]
pub(crate) struct Slant {
    pub top: usize,
    pub left: isize,
}

#[inline(always)]
fn lead(strip: usize) -> usize {
    strip.wrapping_neg() % DEPTH
}

impl Layout {
    pub fn new(height: usize, width: usize) -> Layout {
        let diagonals = width + height.min(LANES) - 1 + if height > LANES { DEPTH - 1 } else { 0 };
        Layout { height, width, columns: diagonals.div_ceil(LANES) * GROUP_CELLS }
    }

    pub fn cells(self) -> usize {
        self.height.div_ceil(LANES) * self.columns
    }

    /// The cells in a strip.
    pub fn columns(self) -> usize {
        self.columns
    }

    /// A cell's strip, and its place in that.
    #[inline(always)]
    fn position(self, cell: usize) -> (usize, usize) {
        ((cell as u32 / self.columns as u32) as usize, (cell as u32 % self.columns as u32) as usize)
    }

    #[inline(always)]
    pub fn spot(self, (y, x): (usize, usize)) -> Spot {
        let (strip, lane) = (y / LANES, y % LANES);
        let diagonal = x + lane + lead(strip);
        Spot { cell: strip * self.columns + diagonal / DEPTH, diagonal: diagonal % DEPTH, lane }
    }

    #[inline(always)]
    pub fn slant(self, cell: usize) -> Slant {
        let (strip, column) = self.position(cell);
        Slant { top: strip * LANES, left: (column * DEPTH) as isize - lead(strip) as isize }
    }

    /// The rows of a slant that lie in the tile.
    #[inline(always)]
    pub fn rows(self, slant: Slant) -> Range<usize> {
        0..LANES.min(self.height - slant.top)
    }

    /// Of the first `length` places in one row of a slant, those that lie in the tile, and the column of the first.
    #[inline(always)]
    pub fn inside(self, slant: Slant, row: usize, length: usize) -> (Range<usize>, usize) {
        let left = slant.left - row as isize;
        let place = |column: isize| (column - left).clamp(0, length as isize) as usize;
        (place(0)..place(self.width as isize), left.clamp(0, self.width as isize) as usize)
    }

    /// Whether any of these places of these rows of a slant lies in the tile.
    pub fn touches(self, slant: Slant, rows: Range<usize>, places: Range<usize>) -> bool {
        let end = rows.end.min(self.rows(slant).end);
        let least = slant.left + places.start as isize + 1 - end as isize;
        let most = slant.left + places.end as isize - 1 - rows.start as isize;
        rows.start < end && most >= 0 && least < self.width as isize
    }

    pub fn has_pixels(self, cell: usize) -> bool {
        self.touches(self.slant(cell), 0..LANES, 0..DEPTH)
    }

    /// A cell's pixels, as their rows and columns.
    pub fn pixels(self, cell: usize) -> impl Iterator<Item = (usize, usize)> {
        let slant = self.slant(cell);
        self.rows(slant).flat_map(move |row| {
            let (places, left) = self.inside(slant, row, DEPTH);
            (left..left + places.len()).map(move |x| (slant.top + row, x))
        })
    }

    /// The cell on one side of another, if both have pixels. Those to the left and right also hold the upper and lower
    /// neighbours of its first and last diagonal.
    pub fn beside(self, cell: usize, side: Side) -> Option<usize> {
        self.next_to(cell, side).filter(|&other| self.has_pixels(other) && self.has_pixels(cell))
    }

    /// The same, whether they have pixels or not.
    #[inline(always)]
    pub fn next_to(self, cell: usize, side: Side) -> Option<usize> {
        let (strip, column) = self.position(cell);
        let behind = |lower: usize| (LANES - 1 + lead(lower - 1) - lead(lower)) / DEPTH;
        let (strip, column) = match side {
            Side::Left => (strip, column.checked_sub(1)?),
            Side::Right => (strip, column + 1),
            Side::Top => (strip.checked_sub(1)?, column + behind(strip)),
            Side::Bottom => (strip + 1, column.checked_sub(behind(strip + 1))?),
        };
        let other = strip * self.columns + column;
        (column < self.columns && other < self.cells()).then_some(other)
    }

    /// The pixel at one edge of a side of the tile.
    pub fn along(self, side: Side, edge: usize) -> (usize, usize) {
        match side {
            Side::Left => (edge, 0),
            Side::Top => (0, edge),
            Side::Right => (edge, self.width - 1),
            Side::Bottom => (self.height - 1, edge),
        }
    }

    /// The edges that cross a side of the tile.
    pub fn length(self, side: Side) -> usize {
        if side.is_upright() { self.height } else { self.width }
    }
}
