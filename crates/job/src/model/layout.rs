//! The order of tiles that suits the layout of a model's files. See journal/tiles-in-the-order-of-their-files.md.

use seamline_model::{Order, Tiling};
use seamline_raster::{Raster, StoredRows};

use super::Model;

/// Strips decide the order once they hold one part in so many of the input's bytes.
const STRIPS_PART: u64 = 4;

/// A stack takes its requests for each row of a panel, and about three such rows wait in memory.
const PANEL_PIXELS: u64 = 1 << 16;

impl Model {
    /// Rows of tiles only pay in files that span a good part of them. Narrower files are compact areas anyway.
    ///
    /// [`Spec::stored_order`](crate::Spec::stored_order) needs this rule as release 0.6.0 had it, so a new one must keep a copy.
    pub(crate) fn order(&self, tiling: Tiling) -> Order {
        let (rasters, width) = (self.rasters(), tiling.shape().width);
        let bytes = |of: &dyn Fn(&Raster) -> bool| {
            rasters.iter().filter(|raster| of(raster)).map(|raster| raster.stored_bytes).fold(0, u64::saturating_add)
        };
        let in_strips = bytes(
            &|raster| matches!(raster.stored_rows(), Some(StoredRows::Strips { file_width }) if file_width >= width / 4),
        );
        let is_stack = |raster: &&Raster| matches!(raster.stored_rows(), Some(StoredRows::Planes { file_width }) if file_width >= width.min(PANEL_PIXELS) / 2);
        if in_strips > bytes(&|_| true) / STRIPS_PART {
            Order::by_rows(tiling, u32::MAX)
        } else if rasters.iter().any(is_stack) {
            Order::by_rows(tiling, (PANEL_PIXELS / tiling.edge()) as u32)
        } else {
            Order::ByNumber
        }
    }

    /// Those that the tiles of a grid read.
    pub(super) fn rasters(&self) -> Vec<&Raster> {
        match self {
            Model::Map(map) => map.rasters(),
            Model::Series(series) => series.maps().iter().flat_map(|map| map.rasters()).collect(),
            Model::Weighted(weighted) => weighted.raster().into_iter().collect(),
            Model::Mosaic(_) | Model::Folder(_) | Model::Graph(_) | Model::Scenes(_) => Vec::new(),
        }
    }
}
