//! The fixed point that a job works in.
//!
//! Inside the solver everything is a *cost*, to be minimised: a pixel's best score less a label's, and an edge's
//! penalty above its least. A labeling's *energy* is the sum of its costs, so `score = ceiling - energy`, and a lower
//! bound on the energy is an upper bound on the score. Costs are held in units of `2^-shift`.
//!
//! With `C` the largest cap of an edge, a message lies in `0..=C`. A label that costs more than `4 C` is beaten whatever
//! its neighbours say, so costs are clipped a little above that, and no sum in a kernel passes `9 C + 5`.

use seamline_model::Grid;

use crate::penalty::{self, Penalty};
use crate::simd::{Isa, LANES, Word};

/// Finer units than this buy nothing, and certificates must fit in 32 bits.
const SHIFT_MAX: u32 = 12;

/// Narrow words are used only if they leave this many fractional bits.
const NARROW_SHIFT_MIN: u32 = 2;

/// What every tile of a job shares.
pub(crate) struct Units<W> {
    pub labels: usize,
    pub penalty: Penalty<W>,
    pub shift: u32,
    /// Pixel costs are lowered to this, in the model's units, before they enter a message.
    pub clip: W,
    /// The most that an edge can charge.
    pub cap_max: u32,
    /// What the lanes beyond the last label cost besides that, in these units, so that they too are always beaten. It
    /// is above 0 only under edges so strong that 16 bits of cost are too few, and so only in wide words.
    pub padding: W,
    pub isa: Isa,
}

fn cap_max(grid: &dyn Grid, strength_max: u32) -> u64 {
    u64::from(strength_max.max(1)) * u64::from(penalty::span(grid.penalty()))
}

/// Whether 16 bits are enough for this model's messages.
pub(crate) fn fits_narrow(grid: &dyn Grid) -> bool {
    (9 * cap_max(grid, grid.strength_max()) + 5) << NARROW_SHIFT_MIN <= u64::from(u16::MAX)
}

impl<W: Word> Units<W> {
    pub fn new(grid: &dyn Grid, isa: Isa) -> Self {
        Self::for_strengths(grid, grid.strength_max(), isa)
    }

    /// For a model with the labels and the penalty of `grid`, and strengths of its own.
    pub fn for_strengths(grid: &dyn Grid, strength_max: u32, isa: Isa) -> Self {
        let (cap, room) = (cap_max(grid, strength_max), u64::from(W::MAX.get().min(i32::MAX as u32)));
        let shift = (room / (9 * cap + 5)).checked_ilog2().unwrap_or(0).min(SHIFT_MAX);
        let clip = (room >> shift).saturating_sub(5 * cap + 4).min(u16::MAX.into());
        let labels = grid.shape().labels;
        let penalty = Penalty::new(grid.penalty(), labels);
        let padding = W::of(((4 * cap + 1).saturating_sub(clip) << shift) as u32);
        Units { labels, penalty, shift, clip: W::of(clip as u32), padding, cap_max: (cap << shift) as u32, isa }
    }

    /// The vectors that all of a pixel's labels fill.
    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.labels.div_ceil(LANES)
    }

    /// A model's strength in these units.
    #[inline(always)]
    pub fn strength(&self, strength: u32) -> W {
        W::of((strength * self.penalty.step) << self.shift)
    }
}
