//! The fixed point that a job works in.
//!
//! Inside the solver everything is a *cost*, to be minimised: a pixel's best score less a label's, and an edge's
//! penalty above its least. A labeling's *energy* is the sum of its costs, so `score = ceiling - energy`, and a lower
//! bound on the energy is an upper bound on the score. Costs are held in `2^-shift` of the grid's units.
//!
//! With `C` the largest cap of an edge, a message lies in `0..=C`. A label that costs more than `4 C` is beaten whatever
//! its neighbours say, so costs are clipped a little above that, and no sum in a kernel passes `9 C + 5`.

use seamline_model::{Grid, curve};
use seamline_wavefront::Model;

use crate::config::LabelConfig;
use crate::penalty::{self, Penalty};
use crate::simd::{Isa, LANES, Lanes, Simd, Vector, Word};

/// Finer units than this buy nothing, and certificates must fit in 32 bits.
const SHIFT_MAX: u32 = 12;

/// Narrow words are used only if they leave this many fractional bits.
const NARROW_SHIFT_MIN: u32 = 2;

/// Below this tolerance, 16 bits would often have to be given up.
const TOLERANCE_MIN: f64 = 2e-4;

/// In a tile with a shorter side than this, most lanes of a diagonal would be empty.
const SIDE_MIN: u64 = 24;

/// With more labels in play than this, the other kernel is as fast if its words are narrow.
const NARROW_LABELS_MAX: usize = 26;

/// The kernel with pixels in its lanes, for a job that it suits.
pub(crate) struct Wavefront {
    pub model: Model,
    pub tolerance: f64,
}

impl Wavefront {
    pub fn choose<W: Word>(grid: &dyn Grid, units: &Units<W>, config: &LabelConfig) -> Option<Wavefront> {
        let shape = grid.shape();
        // Small whole numbers for many labels are a classifier's noise, and narrow words serve those already.
        let is_noise = fits_narrow(grid) && shape.labels > NARROW_LABELS_MAX;
        // Whole numbers that need more than its 13 bits for an edge have strengths of very different sizes.
        let is_uneven = grid.score_shift() == 0 && cap_max(grid.penalty(), grid.strength_max()) >= 1 << 13;
        let suits = config.tolerance >= TOLERANCE_MIN
            && config.tile.min(shape.height).min(shape.width) >= SIDE_MIN
            && grid.remainders().in_penalties == [false; 2]
            && !is_noise
            && !is_uneven;
        // Any other table over whole numbers is that of a stereo pair or the like, whose smooth costs keep most labels in play.
        let model = suits.then(|| Model::recognise(grid, units.shift, units.isa)).flatten();
        let mut model = model.filter(|model| model.is_shallow_tree() || grid.score_shift() > 0)?;
        // With half the labels it needs about as much memory as the other kernel does with all.
        model.planes_max = (shape.labels / 2).max(8);
        model.tolerance = config.tolerance;
        Some(Wavefront { model, tolerance: config.tolerance })
    }
}

/// What every tile of a job shares.
pub(crate) struct Units<W> {
    pub labels: usize,
    pub penalty: Penalty<W>,
    pub shift: u32,
    /// One step of the grid's scores is 2^this of these units.
    pub cost_shift: u32,
    /// Whether a block's costs are codes of the [curve], and not steps.
    pub is_curved: bool,
    /// A block's costs are lowered to this before they enter a message.
    pub clip: W,
    /// The most that an edge can charge a pair that is allowed.
    pub cap_max: u32,
    /// What the lanes beyond the last label cost besides that, in these units, so that they too are always beaten. It
    /// is above 0 only under edges so strong that 16 bits of cost are too few, and so only in wide words.
    pub padding: W,
    pub isa: Isa,
    /// The kernel that tiles try first, if any.
    pub wavefront: Option<Wavefront>,
}

fn cap_max(table: Option<&[u32]>, strength_max: u32) -> u64 {
    u64::from(strength_max.max(1)) * u64::from(penalty::span(table))
}

/// Whether 16 bits are enough for this model's messages.
pub(crate) fn fits_narrow(grid: &dyn Grid) -> bool {
    grid.score_shift() == 0
        && (9 * cap_max(grid.penalty(), grid.strength_max()) + 5) << NARROW_SHIFT_MIN <= u64::from(u16::MAX)
}

impl<W: Word> Units<W> {
    pub fn new(grid: &dyn Grid, isa: Isa) -> Self {
        Self::of_parts(
            grid.shape().labels,
            grid.penalty(),
            grid.strength_max(),
            grid.score_shift(),
            grid.remainders().is_curved,
            isa,
        )
    }

    /// For a grid of which only this much is known.
    pub fn of_parts(
        labels: usize,
        table: Option<&[u32]>,
        strength_max: u32,
        score_shift: u32,
        is_curved: bool,
        isa: Isa,
    ) -> Self {
        let (cap, room) = (cap_max(table, strength_max), u64::from(W::MAX.get().min(i32::MAX as u32)));
        let widest_step = if is_curved { curve::spacing(curve::KNEE_CODE - 1) >> curve::FINE_BITS } else { 1 };
        let shift = (room / (9 * cap + 4 + (u64::from(widest_step) << score_shift)))
            .checked_ilog2()
            .unwrap_or(0)
            .min(SHIFT_MAX);
        let clip = ((room >> shift).saturating_sub(5 * cap + 4) >> score_shift).min(u16::MAX.into());
        let code = if is_curved { curve::encode((clip << curve::FINE_BITS) as f64) } else { clip as u16 };
        let clip = if is_curved { curve::in_steps(code).into() } else { clip };
        Units {
            labels,
            penalty: Penalty::new(table, labels),
            shift,
            cost_shift: shift + score_shift,
            is_curved,
            clip: W::of(code.into()),
            padding: W::of(((4 * cap + 1).saturating_sub(clip << score_shift) << shift) as u32),
            cap_max: (strength_max.max(1) * penalty::allowed_span(table)) << shift,
            isa,
            wavefront: None,
        }
    }

    /// One of a block's costs, in these units.
    #[inline(always)]
    pub fn cost(&self, cost: u16) -> i64 {
        if self.is_curved {
            i64::from(curve::decode(cost)) << (self.cost_shift - curve::FINE_BITS)
        } else {
            i64::from(cost) << self.cost_shift
        }
    }

    /// A vector of them, as they enter a message.
    #[inline(always)]
    pub fn clipped<S: Simd>(&self, costs: &Lanes<u16>) -> W::In<S> {
        let splat = W::In::<S>::splat;
        if size_of::<W>() == size_of::<u16>() || !self.is_curved {
            return W::In::<S>::widen(costs).min(splat(self.clip)).mul(splat(W::of(1 << self.cost_shift)));
        }
        let mut lanes = [W::ZERO; LANES];
        for (lane, &code) in lanes.iter_mut().zip(costs) {
            *lane = W::of(curve::decode(code.min(self.clip.get() as u16)) << (self.cost_shift - curve::FINE_BITS));
        }
        Vector::load(&lanes)
    }

    /// See [`Grid::score_shift`].
    pub fn score_shift(&self) -> u32 {
        self.cost_shift - self.shift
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
