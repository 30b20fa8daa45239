//! A tile's part of the model, as its caller describes it.

use seamline_model::{Label, Side};

use crate::plan::Plan;
use crate::vector::Floats;

/// The side of the squares, counted from a tile's corner, that each have a [`Palette`].
pub const BLOCK: usize = 16;

/// The label in each lane of a block. No other label is allowed there.
pub type Palette = [Label; 16];

/// For each [`Side`], a cavity for each cut edge as `[chain][labels]`, or nothing.
pub type Rim = [Vec<f32>; 4];

/// A tile's edges in one round. Strengths and penalties are finite and at least 0.
#[derive(Clone, Copy, Debug)]
pub struct Tile<'a> {
    /// Rows of pixels.
    pub height: usize,
    /// Columns of pixels.
    pub width: usize,
    /// Strengths, as in a [`Patch`](seamline_model::Patch): those of edges that leave the grid are 0.
    pub across: &'a [f32],
    /// As `across`.
    pub along: &'a [f32],
    /// The `[labels][labels]` table, or `None` for Potts.
    pub penalty: Option<&'a [f32]>,
    /// The pixels to leave out, the same in every round. Their edges must have strength 0. They add nothing to the
    /// dual, their beliefs are 0, and the mean penalties of their edges mean nothing.
    pub skip: Option<&'a [bool]>,
    /// Those of its blocks, row by row, or none. With them the settings have 16 labels, which are the lanes, and the
    /// penalty must be Potts.
    pub palettes: &'a [Palette],
}

/// Fills a row's scores, `[width][labels]`, which must be finite.
pub type ReadRow<'a> = &'a mut dyn FnMut(usize, &mut [f32]);

/// Takes a row's beliefs, `[width][labels]`. Rows come from the top down.
pub type TakeRow<'a> = &'a mut dyn FnMut(usize, &[f32]);

impl<'a> Tile<'a> {
    pub(crate) fn strengths(&self) -> [&'a [f32]; 2] {
        [self.across, self.along]
    }

    #[inline(always)]
    pub(crate) fn skips(&self, pixel: usize) -> bool {
        self.skip.is_some_and(|skip| skip[pixel])
    }

    /// How many are not skipped.
    pub(crate) fn pixels(&self) -> usize {
        self.skip.map_or(self.height * self.width, |skip| skip.iter().filter(|&&skips| !skips).count())
    }

    /// The palette of the pixel at which a chain meets a side.
    pub fn palette_at(&self, side: Side, chain: usize) -> Option<&'a Palette> {
        let (pixel, _) = self.cut_edge(side, chain);
        self.palettes.get(pixel / self.width / BLOCK * self.width.div_ceil(BLOCK) + pixel % self.width / BLOCK)
    }

    /// For each block and side, the lane that each of its labels has in the block beyond, or one past the last.
    pub(crate) fn crossings(&self) -> Vec<[Palette; 4]> {
        let columns = self.width.div_ceil(BLOCK);
        let crossing = |own: &Palette, beyond: usize| {
            let beyond = self.palettes.get(beyond).unwrap_or(own);
            own.map(|label| beyond.iter().position(|&other| other == label).unwrap_or(own.len()) as u8)
        };
        let all = |(at, own): (usize, &Palette)| {
            [at.wrapping_sub(1), at.wrapping_sub(columns), at + 1, at + columns].map(|beyond| crossing(own, beyond))
        };
        self.palettes.iter().enumerate().map(all).collect()
    }

    /// The pixel at which a chain meets a side, and the place of its edge there among those of its axis.
    pub(crate) fn cut_edge(&self, side: Side, chain: usize) -> (usize, usize) {
        let (height, width) = (self.height, self.width);
        match side {
            Side::Left => (chain * width, chain * (width + 1)),
            Side::Right => (chain * width + width - 1, chain * (width + 1) + width),
            Side::Top => (chain, chain),
            Side::Bottom => ((height - 1) * width + chain, height * width + chain),
        }
    }

    /// The most nats that any pair of labels costs in any chain. No message has a weight further below 1.
    pub(crate) fn reach(&self, plan: &Plan) -> f64 {
        let largest = |values: &[f32]| f64::from(values.iter().fold(0.0, |largest, &value| value.greater(largest)));
        let dearest = (largest(self.across) * plan.scales[0]).max(largest(self.along) * plan.scales[1]);
        dearest * self.penalty.map_or(1.0, largest)
    }
}
