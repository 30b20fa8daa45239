//! A rectangle of the model in memory, as blocks, and message passing over it.
//!
//! A subproblem owns the edges inside it. To each edge of a seam it sends a *seam message* `a`: a vector over its own
//! pixel's labels that it takes off that pixel and leaves with the edge. After a sweep, [`Subproblem::bound`] is at
//! most
//!
//! ```text
//! energy inside the subproblem(x)  -  sum over seam edges of a(x at the edge)        for every labeling x
//! ```
//!
//! | Module | Purpose |
//! |---|---|
//! | `load`, `screening` | From the model's scores to blocks, each with the labels that matter in it |
//! | `block`, `palette` | What a block holds, and how its lanes stand for all the labels |
//! | `sweep`, `pass`, `crossing` | TRW-S over the blocks that are awake, inside one, and between two |
//! | `rounding`, `local_gap` | A labeling from the messages, and where its gap lies |
//! | `keep` | What is left of it between rounds |

mod block;
mod crossing;
mod keep;
mod load;
mod local_gap;
mod palette;
mod pass;
mod rounding;
mod screening;
mod sweep;

use seamline_model::{Label, Rect, Side};

use crate::simd::{LANES, Lanes, Word};
use crate::units::Units;
pub(crate) use block::{Block, way_out};
pub(crate) use keep::{Kept, overhead_bytes};
pub(crate) use load::{BLOCKS_IN_PATCH, Loader};
pub(crate) use local_gap::LocalGaps;
pub(crate) use sweep::Seams;

/// The height and width of a block.
pub(crate) const EDGE: usize = 16;

/// What a round knows of the world beyond one side, `[edge][vector]` over all labels.
pub(crate) struct Beyond<W> {
    /// The Lagrange multipliers: what each border pixel adds to its costs.
    pub multipliers: Vec<Lanes<W>>,
    /// What a labeling is charged for each label of each border pixel.
    pub steering: Vec<Lanes<W>>,
    /// The neighbour's labels along the seam; none before its first labeling.
    pub labels: Vec<Label>,
}

pub(crate) struct Subproblem<'a, W> {
    pub units: &'a Units<W>,
    pub rect: Rect,
    /// Row by row.
    pub blocks: Vec<Block<W>>,
    /// What the last round kept.
    state: &'a [u8],
}

impl<W: Word> Subproblem<'_, W> {
    /// Blocks in a row.
    pub fn columns(&self) -> usize {
        self.rect.width.div_ceil(EDGE)
    }

    /// The block on one side of another.
    #[inline(always)]
    pub fn beside(&self, index: usize, side: Side) -> Option<usize> {
        let block = &self.blocks[index];
        match side {
            Side::Left => (block.left > 0).then(|| index - 1),
            Side::Top => (block.top > 0).then(|| index - self.columns()),
            Side::Right => (block.left + block.width < self.rect.width).then(|| index + 1),
            Side::Bottom => (block.top + block.height < self.rect.height).then(|| index + self.columns()),
        }
    }

    /// A block and the eight around it.
    pub fn around(&self, index: usize) -> impl Iterator<Item = usize> {
        let three =
            move |index, a, b| [self.beside(index, a), Some(index), self.beside(index, b)].into_iter().flatten();
        three(index, Side::Top, Side::Bottom).flat_map(move |index| three(index, Side::Left, Side::Right))
    }

    /// The blocks that sweeps and roundings visit.
    pub fn awake(&self) -> Vec<usize> {
        (0..self.blocks.len()).filter(|&index| self.blocks[index].is_awake).collect()
    }

    pub fn awake_pixels(&self) -> u64 {
        self.blocks.iter().filter(|block| block.is_awake).map(|block| block.place().area() as u64).sum()
    }

    /// The block of a pixel, and the pixel's place in it.
    #[inline(always)]
    pub fn locate(&self, (y, x): (usize, usize)) -> (&Block<W>, (usize, usize)) {
        (&self.blocks[y / EDGE * self.columns() + x / EDGE], (y % EDGE, x % EDGE))
    }

    /// The pixels along a side.
    pub fn along(&self, side: Side) -> impl Iterator<Item = (usize, usize)> + use<W> {
        along(self.rect, side)
    }

    /// The lower bound that the last sweep reached.
    pub fn bound(&self) -> i64 {
        self.blocks.iter().map(|block| block.bound).sum()
    }

    /// The sum of the maxima of the pixels and of the edges to their right and below, in the model's units.
    pub fn ceiling(&self) -> i64 {
        self.blocks.iter().map(|block| block.input.ceiling).sum()
    }

    /// Of the model, as each block last read it.
    pub fn input_hash(&self) -> u64 {
        self.blocks.iter().fold(0, |hash, block| load::mix(hash, block.input.hash))
    }

    /// The strengths on one side of some pixels.
    pub fn strengths(&self, pixels: impl Iterator<Item = (usize, usize)>, side: Side) -> Vec<u32> {
        pixels.map(|pixel| self.locate(pixel)).map(|(block, pixel)| block.strength(pixel, side).get()).collect()
    }

    /// `[edge][vector]` over all labels: the messages on one side of some pixels.
    pub fn messages(&self, pixels: impl Iterator<Item = (usize, usize)>, side: Side) -> Vec<Lanes<W>> {
        let mut all = Vec::with_capacity(pixels.size_hint().0 * self.units.vectors());
        for (block, pixel) in pixels.map(|pixel| self.locate(pixel)) {
            let start = all.len();
            all.resize(start + self.units.vectors(), [W::ZERO; LANES]);
            let cap = self.units.penalty.cap(block.strength(pixel, side));
            block.palette.expand(block.message(pixel, side), self.units.labels, cap, &mut all[start..]);
        }
        all
    }
}

/// The pixels along a side of a rectangle, within it.
pub(crate) fn along(Rect { height, width, .. }: Rect, side: Side) -> impl Iterator<Item = (usize, usize)> {
    (0..if side.is_upright() { height } else { width }).map(move |i| match side {
        Side::Left => (i, 0),
        Side::Top => (0, i),
        Side::Right => (i, width - 1),
        Side::Bottom => (height - 1, i),
    })
}
