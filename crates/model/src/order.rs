//! The order in which a job's tiles are run and shared out. It follows the input's layout, and changes no result.
//!
//! A tile's *position* is its rank in that order. The runtime knows tiles only by their positions, so shards, loans and
//! reading ahead all follow the order. Solvers, results and proofs know them only by their [numbers](TileId).

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{Shape, TileId, Tiling};

/// A bijection between tiles and their positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Any range of positions is a compact area, which suits input that is stored in squares.
    #[default]
    ByNumber,
    /// A grid is cut into upright *panels*, and each of those is run row by row. That suits input which is stored in rows.
    ByRows {
        /// The grid's height in tiles.
        rows: NonZeroU32,
        /// Its width.
        columns: NonZeroU32,
        /// That of each panel but the last, which may be narrower.
        panel_columns: NonZeroU32,
    },
}

impl Order {
    /// By rows, in the fewest panels that have at most so many columns of tiles.
    pub fn by_rows(tiling: Tiling, columns_max: u32) -> Order {
        let [rows, columns] = [tiling.rows(), tiling.columns()].map(|count| count as u32);
        let panel_columns = columns.div_ceil(columns.div_ceil(columns_max.max(1)));
        let [rows, columns, panel_columns] =
            [rows, columns, panel_columns].map(|count| NonZeroU32::new(count).expect("a tiling has a tile"));
        Order::ByRows { rows, columns, panel_columns }
    }

    /// A tile's position.
    pub fn position(self, tile: TileId) -> u32 {
        let Some((tiling, panel_columns)) = self.panels_with(tile.0) else { return tile.0 };
        let (row, column) = tiling.position(tile);
        let left = column - column % panel_columns;
        (left * tiling.rows() + row * panel_columns.min(tiling.columns() - left) + (column - left)) as u32
    }

    /// The tile at a position.
    pub fn tile(self, position: u32) -> TileId {
        let Some((tiling, panel_columns)) = self.panels_with(position) else { return TileId(position) };
        let left = u64::from(position) / tiling.rows() / panel_columns * panel_columns;
        let (within, width) = (u64::from(position) - left * tiling.rows(), panel_columns.min(tiling.columns() - left));
        tiling.at(within / width, left + within % width)
    }

    /// The number of rows, if each spans the whole grid. Their tiles then had better stay together.
    pub fn whole_rows(self) -> Option<u32> {
        match self {
            Order::ByRows { rows, columns, panel_columns } if panel_columns >= columns => Some(rows.get()),
            _ => None,
        }
    }

    /// The array of tiles and the width of its panels, if it has this number or position.
    fn panels_with(self, number: u32) -> Option<(Tiling, u64)> {
        let Order::ByRows { rows, columns, panel_columns } = self else { return None };
        let tiling = Tiling::new(Shape { height: rows.get().into(), width: columns.get().into(), labels: 0 }, 1)?;
        (number < tiling.tiles()).then_some((tiling, panel_columns.get().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_go_through_each_panel_row_by_row() {
        for (height, width, columns_max) in [(1, 1, 1), (95, 7, 3), (7, 95, 4), (61, 67, 5), (61, 67, u32::MAX)] {
            let tiling = Tiling::new(Shape { height, width, labels: 2 }, 4).unwrap();
            let order @ Order::ByRows { panel_columns, .. } = Order::by_rows(tiling, columns_max) else { panic!() };
            let mut tiles = Vec::from_iter((0..tiling.tiles()).map(TileId));
            tiles.sort_by_key(|&tile| (tiling.position(tile).1 as u32 / panel_columns, tiling.position(tile)));
            for (position, tile) in (0..).zip(tiles) {
                assert_eq!((order.position(tile), order.tile(position)), (position, tile));
            }
            assert!(panel_columns.get() <= columns_max);
        }
    }
}
