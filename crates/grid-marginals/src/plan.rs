//! What follows from a job's settings: its kind of number, and the precision of its states and borders.

use seamline_model::math;

use crate::border;

/// The dearest edge, in nats, that the fast kernel has the range for.
pub const FAST_NATS_MAX: f64 = 10.0;

/// The tightest tolerance that the fast kernel has the precision for.
const FAST_TOLERANCE_MIN: f64 = 1e-5;

/// The most bytes that one end of a cut edge sends in a round, on average over its seam.
const BORDER_BYTES: usize = 56;

/// With few labels a pass takes so many rows at once, each a pixel behind the last, to have independent work.
pub(crate) const STRIP: usize = 4;

/// A pixel's rows of weights: its unary, its multiplier, and a message for each axis.
pub(crate) const PARTS: usize = 4;

/// What all tiles of a job have in common, in all its rounds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// Labels of each pixel.
    pub labels: usize,
    /// Probabilities are proportional to `exp(score / temperature)`.
    pub temperature: f64,
    /// No strength times a penalty is ever larger than this.
    pub cost_max: f64,
    /// How closely beliefs must be able to agree. It decides the precision of numbers, states and borders.
    pub tolerance: f64,
    /// The counting number of the edges within rows; those within columns have the rest of 1. It is 1/2 for a grid. A
    /// single row takes 1, a single column 0, and either is then solved exactly.
    pub row_share: f64,
}

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub settings: Settings,
    /// For each axis: its chains' counting number, and the nats that a unit of strength costs in them.
    pub shares: [f64; 2],
    pub scales: [f64; 2],
    /// Whether weights are odds, and not logarithms.
    pub is_fast: bool,
    pub is_chain: bool,
    /// Whether states hold half floats.
    pub is_halved: bool,
    /// Whether they hold pushes, and the part of its last move that a multiplier is pushed on by.
    pub has_momentum: bool,
    pub momentum: f32,
    /// The nats from 1 down to the knee of the seams' levels.
    pub knee_depth: f64,
    /// The exponent of a border's finest step.
    pub finest: i32,
}

impl Plan {
    pub fn new(settings: Settings) -> Plan {
        let Settings { labels, temperature, cost_max, tolerance, row_share } = settings;
        let shares = [row_share, 1.0 - row_share];
        let scales = shares.map(|share| if share > 0.0 { 1.0 / (share * temperature) } else { 0.0 });
        let (reach, is_chain) = (cost_max * scales[0].max(scales[1]), shares.contains(&0.0));
        let is_fast = row_share == 0.5 && cost_max <= FAST_NATS_MAX * temperature && tolerance >= FAST_TOLERANCE_MIN;
        let half_precision = if is_fast { 1e-3 } else { 8.0 * reach * f64::from(f32::EPSILON) };
        Plan {
            settings,
            shares,
            scales,
            is_fast,
            is_chain,
            is_halved: tolerance >= half_precision && !is_chain,
            has_momentum: false,
            momentum: 0.0,
            knee_depth: reach.max(math::ln(labels as f64)),
            finest: border::exponent(if is_chain { 1e-9 } else { tolerance.max(1e-12) / 16.0 }),
        }
    }

    /// The nats below its pixel's best at which a score is cut off. Four edges of this reach cannot bring it within
    /// `negligible` nats of mattering.
    pub fn depth(&self, reach: f64, negligible: f64) -> f64 {
        2.0 * reach + negligible + math::ln(self.settings.labels as f64)
    }

    pub fn lanes(&self) -> usize {
        if self.is_fast && self.settings.labels > 8 { 16 } else { 8 }
    }

    pub fn float_bytes(&self) -> usize {
        if self.is_fast { size_of::<f32>() } else { size_of::<f64>() }
    }

    /// The most bytes in a border. A chain's seam is one edge, and is sent in full so that the answer is exact.
    pub fn border_bytes(&self, cut_edges: usize) -> usize {
        let full = border::bytes_max(cut_edges * self.settings.labels.next_multiple_of(self.lanes()));
        if self.is_chain { full } else { full.min(cut_edges * BORDER_BYTES) }
    }
}
