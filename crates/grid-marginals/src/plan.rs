//! What follows from a job's settings: its kind of number, the precision of its states and borders, and its memory.

use seamline_model::{Needs, math};

use crate::edge::KERNELS_MAX;
use crate::subproblem::{PARTS, STRIP};
use crate::{Settings, border, state};

/// The dearest edge, in nats, that the fast kernel has the range for.
pub const FAST_NATS_MAX: f64 = 10.0;

/// The tightest tolerance that the fast kernel has the precision for.
const FAST_TOLERANCE_MIN: f64 = 1e-5;

/// The most bytes that one end of a cut edge sends in a round, on average over its seam.
const BORDER_BYTES: usize = 56;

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
    /// Whether they hold speeds.
    pub has_momentum: bool,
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
            knee_depth: reach.max(math::ln(labels as f64)),
            finest: border::exponent(if is_chain { 1e-9 } else { tolerance.max(1e-12) / 16.0 }),
        }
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

    pub fn needs(&self, height: usize, width: usize) -> Needs {
        let (labels, pixels) = (self.settings.labels, height * width);
        let seams = [(height, self.shares[0]), (width, self.shares[1])]
            .map(|(chains, share)| chains * usize::from(share > 0.0));
        let cut_edges = 2 * (seams[0] + seams[1]);
        let state = state::bytes_max(self, pixels, cut_edges);
        // Rows of weights: the pixels', the seams', those of a pass and a strip, and a table's.
        let rows = PARTS * pixels + 5 * cut_edges + height + (STRIP + 3) * width + (KERNELS_MAX + 7) * labels;
        let weights = rows * labels.next_multiple_of(self.lanes()) * self.float_bytes();
        let edges = 2 * (pixels + height + width) * (3 * self.float_bytes() + size_of::<f32>());
        Needs {
            workspace_bytes: (weights + edges + state) as u64,
            state_bytes: state as u64,
            border_bytes: seams.iter().map(|&edges| 2 * self.border_bytes(edges) as u64).sum(),
            ..Needs::default()
        }
    }
}
