//! How many pixels of a result's window have data. Whoever fetches it has no mask, and can tell only by the tiles' outputs.

use seamline_model::{Rect, TileId, Tiling};
use seamline_raster::rects;

use crate::Map;

pub(super) struct Census {
    map: Map,
    tiling: Tiling,
    window: Rect,
    with_data: u64,
    /// The pixels of the window whose tiles have come.
    counted: usize,
}

impl Census {
    pub fn new(map: &Map, tiling: Tiling, window: Option<Rect>) -> Census {
        Census { map: map.clone(), tiling, window: window.unwrap_or(tiling.shape().rect()), with_data: 0, counted: 0 }
    }

    pub fn tiles(&self) -> Vec<TileId> {
        self.tiling.covering(self.window).collect()
    }

    pub fn add(&mut self, tile: TileId, output: &[u8]) {
        let rect = self.tiling.rect(tile);
        if let Some((part, presence)) = rect.intersection(self.window).zip(self.map.decode_presence(output, rect)) {
            let rows = (part.top..part.bottom()).map(|y| &presence[rects::index(rect, y, part.left)..][..part.width]);
            self.with_data += rows.flatten().filter(|&&has_data| has_data).count() as u64;
            self.counted += part.area();
        }
    }

    /// `None` until all its tiles have come.
    pub fn total(&self) -> Option<u64> {
        (self.counted == self.window.area()).then_some(self.with_data)
    }
}
