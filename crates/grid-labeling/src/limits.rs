//! The most that a tile may hold, keep and send. They follow from its own size, the labels and the penalty alone.

use seamline_model::{Needs, Rect, TileId, Tiling};

use crate::pyramid::{CELLS, Pyramid};
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Word};
use crate::subproblem::{BLOCKS_IN_PATCH, EDGE, Flows, overhead_bytes};
use crate::units::Units;
use crate::{codec, output, sparse};

/// A tile keeps at most this many bytes of its pixels' messages, or a large one [`KEPT_BYTES_A_PIXEL`].
const KEPT_BYTES: usize = 4 << 20;
const KEPT_BYTES_A_PIXEL: usize = 128;

/// The most bytes of an edge besides its message, and of an end besides its edges.
const EDGE_BYTES: usize = 10;
const HEADER_BYTES: usize = 128;

/// What a tile of so many pixels may keep of their messages.
pub(crate) fn kept_bytes(pixels: usize) -> usize {
    KEPT_BYTES.max(KEPT_BYTES_A_PIXEL * pixels)
}

pub(crate) struct Limits<'a, W> {
    pub units: &'a Units<W>,
    pub tiling: Tiling,
}

impl<W: Word> Limits<'_, W> {
    pub fn needs(&self) -> Needs {
        let rect @ Rect { height, width, .. } = self.tiling.rect(TileId(0));
        let (word, lanes) = (size_of::<W>(), self.units.vectors() * LANES);
        let pixels = height * width;
        let blocks = height.div_ceil(EDGE) * width.div_ceil(EDGE);
        let edges = 2 * pixels + height * width.div_ceil(EDGE) + width * height.div_ceil(EDGE);

        let cell = CELLS[CELLS.len() - 1];
        let (rows, columns) = (height.div_ceil(cell), width.div_ceil(cell));
        let pyramid = CELLS.iter().map(|&cell| Pyramid::level_bytes_max(rect, cell, lanes)).sum::<usize>();
        let solution = Flows::bytes_max(rows, columns, lanes) + rows * columns + 2 * (rows + columns) * lanes * 5;
        let messages = edges * sparse::bytes_max::<W>(lanes) + blocks * overhead_bytes::<W>(lanes);
        let kept = messages.min(kept_bytes(pixels));
        let state = pyramid + solution.max(kept);

        // In a thin model, most of a tile's sides face no neighbour.
        let [upright, lying] = [self.tiling.columns(), self.tiling.rows()].map(|tiles| (tiles - 1).min(2) as usize);
        let border = |edges: usize| self.end_bytes::<W>(edges) + self.end_bytes::<u32>(edges.div_ceil(cell));
        let borders = upright * border(height) + lying * border(width);

        // An edge of a seam holds five messages throughout. Before the sweeps and after the moves, one side at a time
        // holds up to twelve more.
        let (seams, side) = (5 * 2 * (height + width) * lanes * word, 12 * height.max(width) * lanes * word);
        // A level of the pyramid has a sixteenth of the pixels, and so takes less than they do, with all its copies.
        let subproblem = pixels * lanes * 2 + edges * (lanes + 1) * word + blocks * 1024 + seams;
        // A merged table has two ways, and leads for each.
        let tables = if self.units.penalty.is_potts() { 0 } else { blocks * lanes * lanes * word };
        let reading = 2 * (BLOCKS_IN_PATCH + 2) * EDGE * EDGE * (lanes * 2 + 8);
        // The moves need a cut's node for each pixel, and are over before any block is kept. The parts are joined into a
        // state once the subproblem is gone. A round on cells makes its state beside its subproblem.
        let solving = subproblem + tables + (144 * pixels).max(kept + side).max(pyramid + solution);
        // A state has a solution or kept blocks, never both. So a decoded solution has the room that those leave in it.
        let (labels, coarse) = (16 * pixels, pyramid + solution.saturating_sub(kept.saturating_sub(solution)));
        Needs {
            workspace_bytes: (solving.max(2 * state) + reading + labels + coarse + 4 * borders + (1 << 20)) as u64,
            state_bytes: state as u64,
            border_bytes: borders as u64,
            output_bytes: output::bytes_max(pixels) as u64 + 192,
            // On a survey with weather, one tile in six has a flat area, and keeps about 20 bytes a pixel for it.
            usual_state_bytes: (4 * pixels).min(state) as u64,
            usual_record_bytes: (pixels / 16 + 24 * (height + width) + 512) as u64,
            tile_micros: (pixels * if self.units.penalty.is_potts() { 1 } else { 8 }).div_ceil(2) as u64,
            ..Needs::default()
        }
    }

    fn end_bytes<V>(&self, edges: usize) -> usize {
        codec::compressed_max(edges * (EDGE_BYTES + SeamMessages::bytes_max::<V>(self.units.labels)) + HEADER_BYTES)
    }
}
