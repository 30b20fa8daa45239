//! A tile's part of the model, as its caller describes it.

use seamline_model::Side;

use crate::plan::Plan;
use crate::vector::Floats;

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
