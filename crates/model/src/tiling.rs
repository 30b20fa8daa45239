//! Cuts a grid into square tiles, and numbers them so that any range of numbers is a compact area.
//!
//! The numbering halves the longer side of the array of tiles again and again, and numbers the first half before the
//! second. Both directions take O(log tiles) and no table.

use serde::{Deserialize, Serialize};

use crate::{Grid, InputError, LABELS_MAX, Rect, Shape, Side};

/// A tile's number, from 0. Tiles with close numbers lie close together, so a range of them has a short border.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TileId(pub u32);

/// The tiles of a grid. Those of the last row and column may be smaller.
///
/// ```
/// # use seamline_model::{Shape, Tiling};
/// let tiling = Tiling::new(Shape { height: 100, width: 250, labels: 2 }, 100).unwrap();
/// assert_eq!(tiling.tiles(), 3);
/// assert_eq!(tiling.rect(tiling.at(0, 2)).width, 50);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiling {
    shape: Shape,
    edge: u64,
}

impl Tiling {
    /// Tiles of `edge` x `edge` pixels, or `None` if there would be none, or more than a [`TileId`] can number.
    pub fn new(shape: Shape, edge: u64) -> Option<Tiling> {
        let tiling = Tiling { shape, edge: edge.min(shape.height.max(shape.width)) };
        let tiles = (tiling.edge > 0).then(|| tiling.rows().checked_mul(tiling.columns()))??;
        (1..=u64::from(u32::MAX)).contains(&tiles).then_some(tiling)
    }

    /// The tiles of a model that a job is to solve, or why it cannot be.
    pub fn of(grid: &dyn Grid, edge: u64) -> Result<Tiling, InputError> {
        let (name, shape) = (grid.name(), grid.shape());
        let why = match Tiling::new(shape, edge) {
            _ if !(2..=LABELS_MAX).contains(&shape.labels) => {
                format!("{name} has {} labels; give it from 2 to {LABELS_MAX}", shape.labels)
            }
            Some(tiling) => return Ok(tiling),
            None => format!("{name} has too many tiles of {edge} pixels to number; choose larger tiles"),
        };
        Err(InputError::Invalid(why))
    }

    /// The size of the grid.
    pub fn shape(self) -> Shape {
        self.shape
    }

    /// The height and width of a whole tile.
    pub fn edge(self) -> u64 {
        self.edge
    }

    /// The number of rows of tiles.
    pub fn rows(self) -> u64 {
        self.shape.height.div_ceil(self.edge)
    }

    /// The number of columns of tiles.
    pub fn columns(self) -> u64 {
        self.shape.width.div_ceil(self.edge)
    }

    /// The number of tiles.
    pub fn tiles(self) -> u32 {
        (self.rows() * self.columns()) as u32
    }

    /// The number of edges whose ends lie in different tiles.
    pub fn cut_edges(self) -> u64 {
        (self.rows() - 1) * self.shape.width + (self.columns() - 1) * self.shape.height
    }

    /// The tile in a row and column of tiles.
    pub fn at(self, row: u64, column: u64) -> TileId {
        self.descend(|_, second| row >= second.top && column >= second.left).0
    }

    /// A tile's row and column among the tiles.
    pub fn position(self, tile: TileId) -> (u64, u64) {
        let (_, cell) = self.descend(|first_of_second, _| tile >= first_of_second);
        (cell.top, cell.left)
    }

    /// A tile's pixels.
    pub fn rect(self, tile: TileId) -> Rect {
        let (row, column) = self.position(tile);
        let (top, left) = (row * self.edge, column * self.edge);
        let (height, width) = (self.edge.min(self.shape.height - top), self.edge.min(self.shape.width - left));
        Rect { top, left, height: height as usize, width: width as usize }
    }

    /// A tile's neighbours, in the order of [`Side::ALL`].
    pub fn neighbours(self, tile: TileId) -> impl Iterator<Item = (Side, TileId)> {
        let (row, column) = self.position(tile);
        let beside =
            [(row, column.wrapping_sub(1)), (row.wrapping_sub(1), column), (row, column + 1), (row + 1, column)];
        let inside = move |&(_, (row, column)): &(Side, (u64, u64))| row < self.rows() && column < self.columns();
        Side::ALL.into_iter().zip(beside).filter(inside).map(move |(side, (row, column))| (side, self.at(row, column)))
    }

    /// The tiles that meet a window of the grid, row by row.
    pub fn covering(self, window: Rect) -> impl Iterator<Item = TileId> {
        let columns = window.left / self.edge..window.right().div_ceil(self.edge);
        let rows = window.top / self.edge..window.bottom().div_ceil(self.edge);
        rows.flat_map(move |row| columns.clone().map(move |column| self.at(row, column)))
    }

    /// One array, `[height][width][depth]`, from the like array of each tile. For grids that fit in memory.
    pub fn assemble<T: Copy + Default>(self, depth: usize, part: impl Fn(TileId, Rect) -> Vec<T>) -> Vec<T> {
        let mut all = vec![T::default(); self.shape.pixels() as usize * depth];
        for (tile, rect) in (0..self.tiles()).map(|tile| (TileId(tile), self.rect(TileId(tile)))) {
            for (y, row) in (rect.top..).zip(part(tile, rect).chunks_exact(rect.width * depth)) {
                all[(y * self.shape.width + rect.left) as usize * depth..][..row.len()].copy_from_slice(row);
            }
        }
        all
    }

    /// Halves the array of tiles down to one. `take_second` is given each second half and its first tile.
    fn descend(self, take_second: impl Fn(TileId, Rect) -> bool) -> (TileId, Rect) {
        let mut part = Rect { top: 0, left: 0, height: self.rows() as usize, width: self.columns() as usize };
        let mut tile = TileId(0);
        while part.area() > 1 {
            let (mut first, mut second) = (part, part);
            if part.height >= part.width {
                first.height /= 2;
                (second.top, second.height) = (first.bottom(), part.height - first.height);
            } else {
                first.width /= 2;
                (second.left, second.width) = (first.right(), part.width - first.width);
            }
            let first_of_second = TileId(tile.0 + first.area() as u32);
            (tile, part) = if take_second(first_of_second, second) { (first_of_second, second) } else { (tile, first) };
        }
        (tile, part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tiling(height: u64, width: u64, edge: u64) -> Tiling {
        Tiling::new(Shape { height, width, labels: 2 }, edge).unwrap()
    }

    #[test]
    fn tiles_cover_the_grid_once_and_neighbours_are_mutual() {
        for tiling in [tiling(1, 97, 8), tiling(53, 1, 5), tiling(61, 67, 7), tiling(9, 9, u64::MAX)] {
            let tiles = || (0..tiling.tiles()).map(TileId);
            assert_eq!(tiles().map(|tile| tiling.rect(tile).area() as u64).sum::<u64>(), tiling.shape().pixels());
            for tile in tiles() {
                assert!(tiling.covering(tiling.rect(tile)).eq([tile]));
                for (side, other) in tiling.neighbours(tile) {
                    assert!(tiling.neighbours(other).any(|back| back == (side.opposite(), tile)));
                }
            }
        }
    }

    #[test]
    fn a_range_of_tiles_has_a_short_border() {
        let tiling = tiling(200_000, 200_000, 256);
        let range = 123_456..125_056;
        let neighbours = range.clone().flat_map(|tile| tiling.neighbours(TileId(tile)));
        let border = neighbours.filter(|(_, other)| !range.contains(&other.0)).count();
        assert!(border <= 2 * 4 * 40, "{border} seams, where a square of as many tiles has 160");
    }
}
