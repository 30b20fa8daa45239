//! The most that a tile may hold, keep and send. They follow from its own size, the labels and the penalty alone.

use seamline_model::{Needs, Rect, TileId, Tiling};

use crate::pyramid::{CELLS, FINEST, Pyramid};
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Word};
use crate::subproblem::{BLOCKS_IN_PATCH, EDGE, Flows, overhead_bytes};
use crate::units::Units;
use crate::{codec, opening, output, sparse};

/// A tile keeps at most this many bytes of its pixels' messages, or a large one [`KEPT_BYTES_A_PIXEL`].
const KEPT_BYTES: usize = 4 << 20;
const KEPT_BYTES_A_PIXEL: usize = 64;

/// The most bytes of an edge besides its message, and of an end besides its edges.
const EDGE_BYTES: usize = 10;
const HEADER_BYTES: usize = 128;

/// A record's note, and a block besides its arrays.
const NOTE_BYTES: usize = 256;
const BLOCK_BYTES: usize = 1024;

/// A minimum cut has a node for each pixel, its number and two queues. To fuse its result takes two lists of pixels.
const CUT_BYTES_A_PIXEL: usize = 88;

/// The compressor's own memory, and all that is too small to count.
const SUNDRY_BYTES: usize = 1 << 20;

/// What a tile of so many pixels may keep of their messages.
pub(crate) fn kept_bytes(pixels: usize) -> usize {
    KEPT_BYTES.max(KEPT_BYTES_A_PIXEL * pixels)
}

/// Sizes in bytes, for the largest tile and the worst data. `tests/workspace.rs` weighs them against the allocator.
pub(crate) struct Limits<'a, W> {
    units: &'a Units<W>,
    tiling: Tiling,
    tile: Rect,
    /// Of a block that keeps every label apart.
    lanes: usize,
}

impl<'a, W: Word> Limits<'a, W> {
    pub fn new(units: &'a Units<W>, tiling: Tiling) -> Self {
        Limits { units, tiling, tile: tiling.rect(TileId(0)), lanes: units.vectors() * LANES }
    }

    pub fn needs(&self) -> Needs {
        let Rect { height, width, .. } = self.tile;
        let pixels = self.tile.area();
        Needs {
            workspace_bytes: self.workspace() as u64,
            state_bytes: self.state() as u64,
            border_bytes: self.borders() as u64,
            output_bytes: (output::bytes_max(pixels) + NOTE_BYTES) as u64,
            // On a survey with weather, one tile in six has a flat area, and keeps about 6 bytes a pixel for it.
            usual_state_bytes: pixels.min(self.state()) as u64,
            usual_record_bytes: (pixels / 16 + 24 * (height + width) + 512) as u64,
            tile_micros: (pixels * if self.units.penalty.is_potts() { 1 } else { 8 }).div_ceil(2) as u64,
            ..Needs::default()
        }
    }

    /// What a visit holds. A round on cells has a sixteenth of its pixels, and so holds less, with all its copies.
    fn workspace(&self) -> usize {
        let pixels = self.tile.area();
        // All the time: the front of the old state, some labelings, a patch of scores, and borders old and new.
        let labelings = 8 * pixels;
        let patch = 2 * (BLOCKS_IN_PATCH + 2) * EDGE * EDGE * (2 * self.lanes + 8);
        let throughout = self.pyramid() + self.solution() + labelings + patch + 4 * self.borders() + SUNDRY_BYTES;

        // Beside the subproblem, one of these at a time.
        let lifting = self.solution();
        let moving = CUT_BYTES_A_PIXEL * pixels;
        let keeping = self.kept() + self.one_seam();
        let coarsening = self.kept() + 3 * self.pyramid();
        let solving = self.subproblem() + lifting.max(moving).max(keeping).max(coarsening);

        // Once the subproblem is gone, the new state is joined from its parts.
        let joining = 2 * self.state();
        throughout + solving.max(joining).max(self.strip())
    }

    /// Before its first visit, a tile solves the strip over each of its seams. That is larger than a small tile.
    fn strip(&self) -> usize {
        let (Rect { height, width, .. }, all) = (self.tile, self.tiling.shape().rect());
        let reach = opening::REACH.min(height.max(width));
        let bytes = |(height, width): (usize, usize)| {
            let tile = Rect { height: height.min(all.height), width: width.min(all.width), ..all };
            Limits { tile, ..*self }.subproblem() + 8 * tile.area() + self.one_seam()
        };
        [(height + 2 * reach, 2 * reach), (2 * reach, width + 2 * reach)].map(bytes).into_iter().fold(0, usize::max)
    }

    fn subproblem(&self) -> usize {
        let Rect { height, width, .. } = self.tile;
        let message = self.lanes * size_of::<W>();
        let costs = self.tile.area() * self.lanes * size_of::<u16>();
        let edges = self.edges() * (message + size_of::<W>());
        // An edge across a seam has its multiplier and its steering twice, and its message.
        let seams = 2 * (height + width) * 5 * message;
        // A block's merged table has at most half the lanes, two ways, and leads for each.
        let table = if self.units.penalty.is_potts() { 0 } else { self.lanes * message };
        costs + edges + seams + self.blocks() * (table + BLOCK_BYTES)
    }

    /// While the messages of a seam are coded, each of its edges holds up to twelve more.
    fn one_seam(&self) -> usize {
        12 * self.tile.height.max(self.tile.width) * self.lanes * size_of::<W>()
    }

    /// A state has a solution on cells or the messages of its pixels, never both.
    fn state(&self) -> usize {
        self.pyramid() + self.solution().max(self.kept())
    }

    fn pyramid(&self) -> usize {
        let level = |&cell| codec::compressed_max(Pyramid::level_bytes_max(self.tile, cell, self.lanes));
        self.blocks() + CELLS.iter().map(level).sum::<usize>() + HEADER_BYTES
    }

    /// On the finest cells: the flows, the labels, and the seams' multipliers at up to five bytes each.
    fn solution(&self) -> usize {
        let (rows, columns) = (self.tile.height.div_ceil(FINEST), self.tile.width.div_ceil(FINEST));
        let multipliers = 2 * (rows + columns) * self.lanes * 5;
        codec::compressed_max(Flows::bytes_max(rows, columns, self.lanes) + rows * columns + multipliers)
    }

    fn kept(&self) -> usize {
        let all = self.edges() * sparse::bytes_max::<W>(self.lanes) + self.blocks() * overhead_bytes::<W>(self.lanes);
        all.min(kept_bytes(self.tile.area()))
    }

    fn borders(&self) -> usize {
        // In a thin model, most of a tile's sides face no neighbour.
        let sides = |tiles: u64| (tiles - 1).min(2) as usize;
        let border = |edges: usize| self.end::<W>(edges) + self.end::<u32>(edges.div_ceil(FINEST));
        sides(self.tiling.columns()) * border(self.tile.height) + sides(self.tiling.rows()) * border(self.tile.width)
    }

    fn end<V>(&self, edges: usize) -> usize {
        codec::compressed_max(edges * (EDGE_BYTES + SeamMessages::bytes_max::<V>(self.units.labels)) + HEADER_BYTES)
    }

    fn blocks(&self) -> usize {
        self.tile.height.div_ceil(EDGE) * self.tile.width.div_ceil(EDGE)
    }

    /// An edge between two blocks is held by both.
    fn edges(&self) -> usize {
        let Rect { height, width, .. } = self.tile;
        2 * height * width + height * width.div_ceil(EDGE) + width * height.div_ceil(EDGE)
    }
}
