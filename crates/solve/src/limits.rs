//! The most that a tile may hold, keep and send. They follow from the model's size alone, so no machine changes a bit.

use seamline_model::{Needs, Rect, TileId, Tiling};

use crate::routes::ROUTES_MAX;
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Word};
use crate::subproblem::{BLOCKS_IN_PATCH, EDGE, LEVELS_MAX, overhead_bytes};
use crate::units::Units;
use crate::{codec, output, sparse};

/// All tiles together may keep this much, and more only if that is less than [`KEPT_BYTES_MIN`] a pixel.
const KEPT_BYTES: u64 = 256 << 20;
const KEPT_BYTES_MIN: u64 = 12;

/// One tile keeps no more than this, or a large one [`KEPT_BYTES_MAX`] a pixel. A node needs room for several copies of
/// a state, so a small model whose few tiles shared all of [`KEPT_BYTES`] would need more memory than a huge one.
const TILE_KEPT_BYTES: u64 = 16 << 20;
const KEPT_BYTES_MAX: u64 = 256;

/// In a Potts model that keeps the least, a border has at most this many bytes an edge, on average. One that keeps
/// more may send more in proportion.
const BORDER_BYTES_MAX: usize = 80;

/// The most bytes of an edge besides its seam message, and of a border besides its edges.
const EDGE_BYTES: usize = 10 + ROUTES_MAX;
const HEADER_BYTES: usize = 80;

/// Under a table, the further scents of an edge, with their headers in case it is the only one.
const SETS_BYTES: usize = 4 * ROUTES_MAX * LEVELS_MAX;

pub(crate) struct Limits<'a, W> {
    pub units: &'a Units<W>,
    pub tiling: Tiling,
}

impl<W: Word> Limits<'_, W> {
    pub fn needs(&self) -> Needs {
        let Rect { height, width, .. } = self.tiling.rect(TileId(0));
        let (word, lanes) = (size_of::<W>(), self.units.vectors() * LANES);
        let (pixels, blocks, rim) =
            (height * width, height.div_ceil(EDGE) * width.div_ceil(EDGE), 2 * (height + width));
        let edges = 2 * pixels + height * width.div_ceil(EDGE) + width * height.div_ceil(EDGE);
        let state =
            (edges * sparse::bytes_max::<W>(lanes) + blocks * overhead_bytes::<W>(lanes)).min(self.state_bytes(pixels));
        // In a thin model, most of a tile's rim faces no neighbour.
        let [across, along] = [self.tiling.columns(), self.tiling.rows()].map(|tiles| (tiles - 1).min(2) as usize);
        let borders = (across * height + along * width) * self.edge_bytes() + 4 * HEADER_BYTES;
        let subproblem = pixels * lanes * 2 + edges * (lanes + 1) * word + blocks * 1024 + 8 * rim * lanes * word;
        // A merged table has two ways, and leads for each.
        let tables = if self.units.penalty.is_potts() { 0 } else { blocks * lanes * lanes * word };
        let reading = 2 * (BLOCKS_IN_PATCH + 2) * EDGE * EDGE * (lanes * 2 + 8);
        // The moves need a cut's node for each pixel, and are over before the state is made, in parts and then whole.
        let (labels, passing) = (16 * pixels, (144 * pixels).max(2 * state));
        Needs {
            workspace_bytes: (subproblem + tables + reading + labels + passing + 4 * borders + (1 << 20)) as u64,
            state_bytes: state as u64,
            border_bytes: (4 * codec::compressed_max(borders.div_ceil(4))) as u64,
            output_bytes: output::bytes_max(pixels) as u64 + 128,
            tile_micros: (pixels * if self.units.penalty.is_potts() { 1 } else { 8 }).div_ceil(2) as u64,
            ..Needs::default()
        }
    }

    /// What a tile of so many pixels may keep.
    pub fn state_bytes(&self, pixels: usize) -> usize {
        let most = (TILE_KEPT_BYTES / self.tiling.rect(TileId(0)).area() as u64).max(KEPT_BYTES_MAX);
        (KEPT_BYTES / self.tiling.shape().pixels()).clamp(KEPT_BYTES_MIN, most) as usize * pixels
    }

    /// What a border of so many edges may take.
    pub fn border_bytes(&self, edges: usize) -> usize {
        edges * self.edge_bytes() + HEADER_BYTES
    }

    /// A border is sure to fit if no seam message lists more labels than this.
    pub fn listed_labels(&self) -> usize {
        (self.edge_bytes() - EDGE_BYTES) / SeamMessages::bytes_max::<W>(0) - 1
    }

    /// For each edge of a border, before compression's own overhead.
    fn edge_bytes(&self) -> usize {
        let allowed = self.state_bytes(BORDER_BYTES_MAX) / KEPT_BYTES_MIN as usize;
        let bytes = EDGE_BYTES + SeamMessages::bytes_max::<W>(self.units.labels - 1);
        if self.units.penalty.is_potts() { bytes.min(allowed) } else { bytes + SETS_BYTES }
    }
}
