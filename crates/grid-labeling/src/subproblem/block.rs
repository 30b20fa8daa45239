//! Up to 16 x 16 pixels that share a palette, with one message on each edge that touches them.

use std::ops::Range;

use seamline_model::{Label, Rect, Side};
use serde::{Deserialize, Serialize};

use super::EDGE;
use super::palette::{Palette, Run};
use crate::penalty::{Penalty, Way};
use crate::simd::{LANES, Lanes, Prefetch, Word, prefetch, sized};
use crate::units::Units;

/// The edges of a block that run one way, laid out as in a [`Patch`](seamline_model::Patch).
pub(crate) struct Edges<W> {
    pub strengths: Vec<W>,
    /// `[edge][vector]`. Between sweeps, an inner edge holds its message to its first pixel.
    pub messages: Vec<Lanes<W>>,
}

impl<W> Edges<W> {
    /// The strengths and messages of the first `count` edges. With constants, that spares a kernel its bounds checks.
    #[inline(always)]
    pub fn first(&self, count: usize, n: usize) -> (&[W], &[Lanes<W>]) {
        (&self.strengths[..count], &self.messages[..count * n])
    }

    /// An edge's message, of `n` vectors.
    #[inline(always)]
    pub fn message(&self, edge: usize, n: usize) -> &[Lanes<W>] {
        &self.messages[edge * n..][..n]
    }
}

/// A block's part of a seam, `[edge][vector]` in its own lanes.
pub(crate) struct Rim<W> {
    /// The multipliers that the round began with.
    pub multipliers: Vec<Lanes<W>>,
    /// What a labeling is charged for the world beyond the seam.
    pub steering: Vec<Lanes<W>>,
    /// What the last sweep sent to the seam.
    pub seam_messages: Vec<Lanes<W>>,
}

pub(crate) struct Block<W> {
    /// The first row within the subproblem.
    pub top: usize,
    /// The first column within the subproblem.
    pub left: usize,
    pub height: usize,
    pub width: usize,
    pub palette: Palette,
    /// The model's table, merged for the palette. `None` where the model's own penalty serves.
    pub table: Option<Penalty<W>>,
    /// `[pixel][vector]`, exact, as the grid has them. See [`Units::cost`].
    pub costs: Vec<Lanes<u16>>,
    /// Those that run across, then those that run down.
    pub edges: [Edges<W>; 2],
    /// By [`Side`].
    pub rims: [Option<Rim<W>>; 4],
    /// This block's term of the lower bound, after a sweep.
    pub bound: i64,
    /// By [`Way`]: whether no edge ahead of a pixel has strength 0.
    pub is_even: [bool; 2],
    pub is_awake: bool,
    pub input: Input,
    /// Until it first wakes, a block that was kept whole has no costs, and no strengths but those on its sides.
    pub unread: Option<Unread>,
    /// What its last rounding chose, if it has had one.
    pub rounded: Option<Box<Rounded>>,
}

/// A block's labels as a rounding left them. It adds up their costs while those are in the cache, so that
/// [measuring](super::Subproblem::measure) need only read those of the pixels that have changed since.
pub(crate) struct Rounded {
    pub labels: [[Label; EDGE]; EDGE],
    /// In the job's units.
    pub costs: i64,
}

/// What is known of a block's part of the model.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Input {
    /// The sum of the maxima of its pixels and of the edges to their right and below, in the model's units.
    pub ceiling: i64,
    /// Of all that was read, if that could ever change.
    pub hash: u64,
    /// Whether its scores hardly tell some labels apart.
    pub is_flat: bool,
}

/// What stands in for the costs of a block that has not been read.
pub(crate) struct Unread {
    /// Of its labels, which cannot change while it sleeps.
    pub energy: i64,
    /// Where it lies in the subproblem's old state. It is kept again as it is.
    pub kept: Range<usize>,
}

/// The index into [`Block::edges`] of the edges that cross a side.
#[inline(always)]
pub(crate) fn axis(side: Side) -> usize {
    usize::from(!side.is_upright())
}

/// The way of a message that leaves through a side.
#[inline(always)]
pub(crate) fn way_out(side: Side) -> Way {
    if side.is_first() { Way::Forward } else { Way::Backward }
}

impl<W: Word> Block<W> {
    /// One without costs or seams, whose strengths and messages are 0. Its `place` is within the subproblem.
    pub fn empty(place: Rect, palette: Palette) -> Self {
        let mut block = Self::without_messages(place, palette);
        block.start_messages();
        block
    }

    /// The same, but with only the room for its messages.
    ///
    /// To clear them when a tile is loaded would take them out to memory and back. A first pass
    /// [starts](Self::start_messages) them instead, just after it has brought that room into the cache.
    pub fn without_messages(place: Rect, palette: Palette) -> Self {
        let Rect { height, width, .. } = place;
        let edges = [height * (width + 1), (height + 1) * width].map(|edges| Edges {
            strengths: vec![W::ZERO; edges],
            messages: Vec::with_capacity(edges * palette.vectors()),
        });
        Block {
            top: place.top as usize,
            left: place.left as usize,
            height,
            width,
            palette,
            table: None,
            costs: Vec::new(),
            edges,
            rims: Default::default(),
            bound: 0,
            is_even: [false; 2],
            is_awake: false,
            input: Input::default(),
            unread: None,
            rounded: None,
        }
    }

    /// Gives it messages of 0, unless it has some.
    #[inline(always)]
    pub fn start_messages(&mut self) {
        for Edges { strengths, messages } in self.edges.iter_mut().filter(|edges| edges.messages.is_empty()) {
            messages.resize(strengths.len() * self.palette.vectors(), [W::ZERO; LANES]);
        }
    }

    /// Its pixels, within the subproblem.
    pub fn place(&self) -> Rect {
        Rect { top: self.top as u64, left: self.left as u64, height: self.height, width: self.width }
    }

    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.palette.vectors()
    }

    /// Its height, width and vectors.
    #[inline(always)]
    pub fn shape(&self) -> [usize; 3] {
        [self.height, self.width, self.vectors()]
    }

    /// Asks for its small arrays, and returns what brings its costs and messages into the cache, a pixel at a time.
    #[inline(always)]
    pub fn prefetch(&self, way: Way) -> Prefetch {
        let [across, down] = &self.edges;
        prefetch(&across.strengths);
        prefetch(&down.strengths);
        prefetch(self.palette.singles());
        if let Some(rows) = self.table.as_ref().and_then(|table| table.rows(way)) {
            rows.prefetch();
        }
        Prefetch::new(&self.costs, [&across.messages, &down.messages])
    }

    /// Asks for what crosses its upper or lower side.
    #[inline(always)]
    pub fn prefetch_side(&self, side: Side) {
        let (run, n) = (self.run(side), self.vectors());
        prefetch(self.edges[axis(side)].messages.get(run.first * n..(run.first + run.count) * n).unwrap_or(&[]));
        prefetch(std::slice::from_ref(&self.palette));
        prefetch(self.palette.singles());
    }

    /// Whether every pixel has two edges ahead whose strength is above 0.
    #[inline(always)]
    pub fn has_all_edges(&self, way: Way) -> bool {
        let ([across, down], skipped) = (&self.edges, usize::from(way == Way::Forward));
        let is_whole = |strengths: &[W]| strengths.iter().fold(true, |all, &strength| all & (strength != W::ZERO));
        let width = self.width;
        sized!(width, [16] => across.strengths.chunks_exact(width + 1).all(|row| is_whole(&row[skipped..][..width])))
            && is_whole(&down.strengths[skipped * width..][..self.height * width])
    }

    /// What the lanes of its last vector cost besides [`Block::costs`]. See [`Units::padding`].
    #[inline(always)]
    pub fn padding(&self, units: &Units<W>) -> Lanes<W> {
        let mut padding = [W::ZERO; LANES];
        if self.palette.is_whole() {
            padding[(units.labels - 1) % LANES + 1..].fill(units.padding);
        }
        padding
    }

    /// Its pixels, row by row.
    pub fn pixels(&self) -> impl Iterator<Item = (usize, usize)> + use<W> {
        let width = self.width;
        (0..self.height).flat_map(move |y| (0..width).map(move |x| (y, x)))
    }

    /// By [`Side`]: whether a pixel's edge leaves the block.
    #[inline(always)]
    pub fn outer_sides(&self, (y, x): (usize, usize)) -> [bool; 4] {
        [x == 0, y == 0, x + 1 == self.width, y + 1 == self.height]
    }

    /// The edges whose messages a forward pass reads before it writes them.
    pub fn edges_ahead(&self) -> impl Iterator<Item = ((usize, usize), Side)> + use<W> {
        self.pixels().flat_map(|pixel| [(pixel, Side::Right), (pixel, Side::Bottom)])
    }

    /// The number of edges that cross a side.
    #[inline(always)]
    pub fn length(&self, side: Side) -> usize {
        if side.is_upright() { self.height } else { self.width }
    }

    /// Where the block's side begins along the subproblem's.
    #[inline(always)]
    pub fn offset(&self, side: Side) -> usize {
        if side.is_upright() { self.top } else { self.left }
    }

    /// The `i`th pixel along a side.
    #[inline(always)]
    pub fn pixel_along(&self, side: Side, i: usize) -> (usize, usize) {
        match side {
            Side::Left => (i, 0),
            Side::Top => (0, i),
            Side::Right => (i, self.width - 1),
            Side::Bottom => (self.height - 1, i),
        }
    }

    /// The edge on one side of a pixel.
    #[inline(always)]
    pub fn edge(&self, (y, x): (usize, usize), side: Side) -> usize {
        match side {
            Side::Left => y * (self.width + 1) + x,
            Side::Top => y * self.width + x,
            Side::Right => y * (self.width + 1) + x + 1,
            Side::Bottom => (y + 1) * self.width + x,
        }
    }

    /// The edges that cross a side.
    #[inline(always)]
    pub fn run(&self, side: Side) -> Run {
        let step = if side.is_upright() { self.width + 1 } else { 1 };
        Run { first: self.edge(self.pixel_along(side, 0), side), step, count: self.length(side) }
    }

    /// The same, one by one.
    #[inline(always)]
    pub fn edges_along(&self, side: Side) -> impl Iterator<Item = usize> + Clone + use<W> {
        self.run(side).iter()
    }

    #[inline(always)]
    pub fn strength(&self, pixel: (usize, usize), side: Side) -> W {
        self.edges[axis(side)].strengths[self.edge(pixel, side)]
    }

    #[inline(always)]
    pub fn message(&self, pixel: (usize, usize), side: Side) -> &[Lanes<W>] {
        self.edges[axis(side)].message(self.edge(pixel, side), self.vectors())
    }

    #[inline(always)]
    pub fn message_mut(&mut self, pixel: (usize, usize), side: Side) -> &mut [Lanes<W>] {
        let (edge, n) = (self.edge(pixel, side), self.vectors());
        &mut self.edges[axis(side)].messages[edge * n..][..n]
    }

    /// A pixel's costs, in the model's units.
    #[inline(always)]
    pub fn costs(&self, (y, x): (usize, usize)) -> &[Lanes<u16>] {
        &self.costs[(y * self.width + x) * self.vectors()..][..self.vectors()]
    }

    /// A pixel's exact cost for a label, unless that is lumped with the rest.
    #[inline(always)]
    pub fn cost(&self, (y, x): (usize, usize), label: Label) -> Option<u16> {
        let lane = self.palette.own_lane(label)?;
        Some(self.costs.as_flattened()[(y * self.width + x) * self.vectors() * LANES + lane])
    }
}
