//! Where a raster may have data, coarsely enough to travel in a job's description.

use seamline_model::Rect;
use serde::{Deserialize, Serialize};

use crate::rects;

const SIDE_MIN: usize = 512;
const CELLS_ALONG_MAX: usize = 256;

/// A more ragged outline gets larger cells.
const EDGES_MAX: usize = 2048;

/// Square cells, each of which has no data or may have some. By default there may be data anywhere.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Coverage {
    /// That of a cell, or 0 if nothing is known.
    side: usize,
    /// The cells in a row.
    columns: u64,
    /// With the cells numbered row by row, the first of each run with data and the first after it.
    edges: Vec<u64>,
    /// Where the first pixel lies among the cells, if this is a window's.
    origin: [u64; 2],
}

impl Coverage {
    /// That of a raster which has data only in these rectangles.
    pub(crate) fn of(extent: Rect, files: impl Iterator<Item = Rect> + Clone) -> Coverage {
        let mut side = Coverage::side_for(extent);
        loop {
            let columns = extent.width.div_ceil(side);
            let mut has_data = vec![false; extent.height.div_ceil(side) * columns];
            for file in files.clone().filter_map(|file| file.intersection(extent)) {
                for cell in rects::cells(file, side, side) {
                    has_data[cell.top as usize / side * columns + cell.left as usize / side] = true;
                }
            }
            if !has_data.contains(&false) {
                return Coverage::default();
            }
            let is_edge = |&cell: &usize| (has_data.get(cell) == Some(&true)) != (cell > 0 && has_data[cell - 1]);
            let edges: Vec<_> = (0..=has_data.len()).filter(is_edge).map(|cell| cell as u64).collect();
            if edges.len() <= EDGES_MAX {
                return Coverage { side, columns: columns as u64, edges, origin: [0; 2] };
            }
            side *= 2;
        }
    }

    /// The side of the finest cells for a raster.
    pub(crate) fn side_for(extent: Rect) -> usize {
        extent.height.max(extent.width).div_ceil(CELLS_ALONG_MAX).next_power_of_two().max(SIDE_MIN)
    }

    /// Where two rasters of this extent may both have data.
    pub fn and(&self, other: &Coverage, extent: Rect) -> Coverage {
        let cells = rects::parts(extent, Coverage::side_for(extent), Coverage::side_for(extent));
        let both: Vec<_> = cells.filter(|&cell| self.share(cell) > 0.0 && other.share(cell) > 0.0).collect();
        Coverage::of(extent, both.into_iter())
    }

    /// Where any of some rasters of this extent may have data.
    pub fn union(all: &[&Coverage], extent: Rect) -> Coverage {
        let cells = rects::parts(extent, Coverage::side_for(extent), Coverage::side_for(extent));
        let covered: Vec<_> = cells.filter(|&cell| all.iter().any(|coverage| coverage.share(cell) > 0.0)).collect();
        Coverage::of(extent, covered.into_iter())
    }

    /// Whether there may be data anywhere.
    pub fn is_full(&self) -> bool {
        self.side == 0
    }

    /// That of the part which begins at this pixel.
    pub fn window(&self, top: u64, left: u64) -> Coverage {
        let origin = if self.is_full() {
            [0; 2]
        } else {
            [self.origin[0].saturating_add(top), self.origin[1].saturating_add(left)]
        };
        Coverage { origin, ..self.clone() }
    }

    /// About which part of a rectangle has data. It is 0 only if certainly none has.
    pub fn share(&self, rect: Rect) -> f64 {
        // A description may come over the network.
        if self.side < SIDE_MIN || self.origin.iter().any(|&start| start > u32::MAX.into()) {
            return 1.0;
        }
        let (rect, side) =
            (Rect { top: rect.top + self.origin[0], left: rect.left + self.origin[1], ..rect }, self.side as u64);
        let has_data = |part: &Rect| {
            let cell = (part.top / side).saturating_mul(self.columns).saturating_add(part.left / side);
            self.edges.partition_point(|&edge| edge <= cell) % 2 == 1
        };
        rects::parts(rect, self.side, self.side).filter(has_data).map(Rect::area).sum::<usize>() as f64
            / rect.area() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_no_file_touches_is_empty_however_ragged_the_outline() {
        let extent = Rect { top: 0, left: 0, height: 100_000, width: 70_000 };
        for period in [2, 97, 5000] {
            let chunks = rects::parts(Rect { height: 50_000, ..extent }, 500, 500).step_by(period).collect::<Vec<_>>();
            let coverage = Coverage::of(extent, chunks.iter().copied());
            assert!(coverage.edges.len() <= EDGES_MAX && chunks.iter().all(|&chunk| coverage.share(chunk) == 1.0));
            assert_eq!(coverage.window(60_000, 100).share(Rect { height: 40_000, width: 60_000, ..extent }), 0.0);
        }
        assert!(Coverage::of(extent, [extent].into_iter()).is_full());
    }
}
