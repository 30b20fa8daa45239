//! The most that a tile may hold, keep and send. They follow from its own size, the labels and the penalty alone.

use seamline_model::{Needs, Rect, TileId, Tiling};

use crate::cells::{self, Advice, LANES_IN_ALL, Lattice, NAMED_MAX, Summary};
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Word};
use crate::subproblem::{BLOCKS_IN_PATCH, EDGE, overhead_bytes};
use crate::tree::Tree;
use crate::units::Units;
use crate::{codec, opening, output, sparse};

/// A tile keeps at most this many bytes of its pixels' messages, or a large one [`KEPT_BYTES_A_PIXEL`].
const KEPT_BYTES: usize = 5 << 19;
const KEPT_BYTES_A_PIXEL: usize = 10;

/// The most bytes of an edge besides its message, and of an end besides its edges.
const EDGE_BYTES: usize = 10;
const HEADER_BYTES: usize = 128;

/// The most bytes of a letter besides its content, and of a border that has no seam.
const ENVELOPE_BYTES: usize = 24;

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
    /// See [`Grid::plane_bytes`](seamline_model::Grid::plane_bytes).
    plane_bytes: usize,
    tiling: Tiling,
    tile: Rect,
    /// Of a block that keeps every label apart.
    lanes: usize,
}

impl<'a, W: Word> Limits<'a, W> {
    pub fn new(units: &'a Units<W>, tiling: Tiling, plane_bytes: u64) -> Self {
        Limits {
            units,
            plane_bytes: plane_bytes as usize,
            tiling,
            tile: tiling.rect(TileId(0)),
            lanes: units.vectors() * LANES,
        }
    }

    pub fn needs(&self) -> Needs {
        let Rect { height, width, .. } = self.tile;
        let pixels = self.tile.area();
        Needs {
            workspace_bytes: self.workspace() as u64,
            state_bytes: self.kept() as u64,
            border_bytes: (self.borders() + self.letters()) as u64,
            host_border_bytes: self.letters().saturating_sub(self.letters_of_a_leaf()) as u64,
            output_bytes: (output::bytes_max(pixels)
                + self.stated_ends()
                + self.advice()
                + NOTE_BYTES
                + self.blocks().div_ceil(8)) as u64,
            // Few tiles keep any.
            usual_state_bytes: (pixels / 4).clamp(1, self.kept()) as u64,
            usual_record_bytes: (pixels / 16 + 24 * (height + width) + 512) as u64,
            tile_micros: (pixels * if self.units.penalty.is_potts() || self.units.wavefront.is_some() { 1 } else { 8 })
                .div_ceil(2) as u64,
            ..Needs::default()
        }
    }

    /// What a round holds.
    fn workspace(&self) -> usize {
        let pixels = self.tile.area();
        // All the time: some labelings, a patch of scores, and borders and letters old and new.
        let labelings = 8 * pixels;
        let patch = 2 * (BLOCKS_IN_PATCH + 2) * EDGE * EDGE * (2 * self.lanes + 8);
        let throughout = labelings + patch + 4 * self.borders() + 2 * self.letters() + SUNDRY_BYTES;

        // Beside the subproblem, one of these at a time.
        let lifting = 3 * self.cells().cells() * self.cell_lanes() * size_of::<f32>();
        let moving = CUT_BYTES_A_PIXEL * pixels;
        let keeping = self.kept() + self.one_seam();
        let solving = self.inside() + lifting.max(moving).max(keeping);

        // Once the subproblem is gone, cells are made, and the new state is joined from its parts.
        let joining = 2 * self.kept();
        throughout + solving.max(self.kept() + self.coarsening()).max(joining).max(self.strip()).max(self.hosting())
    }

    /// The tile's planes, and its cells with a cost for every label, or else their solution.
    fn coarsening(&self) -> usize {
        let (cells, seams) = (self.cells(), 2 * (self.tile.height + self.tile.width));
        let planes = self.blocks() * EDGE * EDGE * self.plane_bytes;
        let costs = (3 * cells.cells() + 2 * (cells.rows + cells.columns)) * self.lanes * size_of::<f32>();
        2 * seams * self.lanes * size_of::<W>()
            + (planes + costs).max(cells::workspace_bytes(cells.faces(), cells, self.cell_lanes()))
    }

    /// A node of the tree holds its children's summaries, and solves them. No level has more cells than the first.
    fn hosting(&self) -> usize {
        let tree = Tree::new(self.tiling);
        let Some(lattice) = tree.hosted(TileId(0)).nth(1).map(|node| tree.lattice(node)) else { return 0 };
        let cells = lattice.faces().div_ceil(2);
        // Besides its costs, a cell has its area, its faces twice, its child, and its place in a list.
        let summaries = cells * (self.cell_lanes() * size_of::<f32>() + 40);
        // A large area has few lanes.
        let solving = |lanes: usize| {
            let most = if lanes > 8 { LANES_IN_ALL / lanes + lattice.rows + lattice.columns } else { cells };
            cells::workspace_bytes(cells.min(most), lattice, lanes.min(self.cell_lanes()))
        };
        summaries + [8, 16, 32].map(solving).into_iter().fold(0, usize::max)
    }

    fn cells(&self) -> Lattice {
        Lattice { rows: self.tile.height, columns: self.tile.width }.merged(cells::cell_side(self.tiling.edge()))
    }

    fn cell_lanes(&self) -> usize {
        self.units.labels.min(NAMED_MAX) + 1
    }

    fn advice(&self) -> usize {
        if self.tiling.tiles() == 1 || self.tiling.edge() < opening::REACH as u64 {
            0
        } else {
            Advice::bytes_max(self.cells(), Advice::flows_max(self.units.penalty.is_potts()).min(self.units.labels))
                + ENVELOPE_BYTES
        }
    }

    /// The first tile hosts a node of every level. It has a summary for each, and advice for the children of two.
    fn letters(&self) -> usize {
        let tree = Tree::new(self.tiling);
        let summary = Summary::bytes_max(self.cells(), self.cell_lanes()) + ENVELOPE_BYTES;
        let children = tree.hosted(TileId(0)).take(3).map(|node| tree.children(node).count()).sum::<usize>();
        usize::from(tree.depth) * summary + children * self.advice() + tree.neighbours(TileId(0)).len() * ENVELOPE_BYTES
    }

    /// A tile that hosts no node sends one summary, and has a border for each seam and for its parent.
    fn letters_of_a_leaf(&self) -> usize {
        Summary::bytes_max(self.cells(), self.cell_lanes()) + 6 * ENVELOPE_BYTES
    }

    /// Before its first visit, a tile solves the strip over each of its seams. That is larger than a small tile.
    fn strip(&self) -> usize {
        let (Rect { height, width, .. }, all) = (self.tile, self.tiling.shape().rect());
        let reach = opening::REACH.min(height.max(width));
        let bytes = |(height, width): (usize, usize)| {
            let tile = Rect { height: height.min(all.height), width: width.min(all.width), ..all };
            Limits { tile, ..*self }.inside() + 8 * tile.area() + self.one_seam()
        };
        [(height + 2 * reach, 2 * reach), (2 * reach, width + 2 * reach)].map(bytes).into_iter().fold(0, usize::max)
    }

    /// That of either kernel. One is gone before the other is made. A model that keeps its planes for a visit counts them.
    fn inside(&self) -> usize {
        let Rect { height, width, .. } = self.tile;
        let Some(wavefront) = &self.units.wavefront else { return self.subproblem() };
        let planes = self.blocks() * EDGE * EDGE * self.plane_bytes;
        let seams = 2 * (height + width) * 2 * self.lanes * size_of::<W>();
        self.subproblem().max(planes + seams + wavefront.model.tile_bytes(height, width))
    }

    fn subproblem(&self) -> usize {
        let Rect { height, width, .. } = self.tile;
        let message = self.lanes * size_of::<W>();
        let costs = self.tile.area() * self.lanes * size_of::<u16>();
        let edges = self.edges() * (message + size_of::<W>());
        // An edge across a seam has its multiplier and its steering twice, and its message.
        let seams = 2 * (height + width) * 5 * message;
        // A block's merged table has at most half the lanes, two ways, and leads for each. But so have its costs and
        // messages then, and in a block of the full size that saves more than the table takes.
        let table = if self.units.penalty.is_potts() { 0 } else { self.lanes * message };
        let small_blocks = self.blocks() - (height / EDGE) * (width / EDGE);
        // One that is widened is held twice for a moment.
        let widened = table + (costs + edges) / self.blocks() / 2;
        costs + edges + seams + self.blocks() * BLOCK_BYTES + small_blocks * table + if table > 0 { widened } else { 0 }
    }

    /// While the messages of a seam are coded, each of its edges holds up to twelve more.
    fn one_seam(&self) -> usize {
        12 * self.tile.height.max(self.tile.width) * self.lanes * size_of::<W>()
    }

    fn kept(&self) -> usize {
        let all = self.edges() * sparse::bytes_max::<W>(self.lanes) + self.blocks() * overhead_bytes::<W>(self.lanes);
        all.min(kept_bytes(self.tile.area()))
    }

    /// What an output has room for of the tile's ends. In a large grid that is less than the worst data could take, so
    /// that many outputs can be asked for at once.
    pub fn stated_ends(&self) -> usize {
        const SMALL_GRID_PIXELS: u64 = 1 << 24;
        let is_small = self.tiling.shape().pixels() <= SMALL_GRID_PIXELS;
        self.borders().min(if is_small { usize::MAX } else { 128 * (self.tile.height + self.tile.width).max(512) })
    }

    pub fn borders(&self) -> usize {
        // In a thin model, most of a tile's sides face no neighbour.
        let sides = |tiles: u64| (tiles - 1).min(2) as usize;
        sides(self.tiling.columns()) * self.end(self.tile.height)
            + sides(self.tiling.rows()) * self.end(self.tile.width)
    }

    fn end(&self, edges: usize) -> usize {
        codec::compressed_max(edges * (EDGE_BYTES + SeamMessages::bytes_max::<W>(self.units.labels)) + HEADER_BYTES)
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
