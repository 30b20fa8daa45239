//! What a user may say about a labeling job.

use seamline_model::Shape;
use serde::{Deserialize, Serialize};

/// Everything, besides the model, that decides a labeling job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabelConfig {
    /// The gap at which the job may end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as the schedule has.
    pub patience: Option<u32>,
    /// The height and width of a tile, in pixels.
    pub tile: u64,
    // `false` is off by default, since the labels then show the seams, and no gain from it was measured. It is only for
    // the control of a test. See journal/bugs/J1-a-trace-along-the-seams.md.
    /// `false` leaves the tiles unconnected. It is there to show what the multipliers are worth.
    pub multipliers: bool,
}

impl Default for LabelConfig {
    fn default() -> Self {
        LabelConfig { tolerance: 0.001, max_rounds: 1000, patience: None, tile: 256, multipliers: true }
    }
}

impl LabelConfig {
    /// The side of a grid's tiles, unless the user gives one. A larger tile has half the seams, saves a tenth of the time
    /// where scores have fractions, and may need four times the memory. See journal/what-a-fleet-pays-for.md.
    pub fn tile_for(shape: Shape, has_fractions: bool) -> u64 {
        const HUGE_PIXELS: u64 = 1 << 30;
        /// With few labels that memory is small, and a grid need only have enough tiles for all threads.
        const FEW_LABELS: usize = 32;
        const LARGE_PIXELS: u64 = 1 << 26;
        let pixels = shape.height.saturating_mul(shape.width);
        let is_large = pixels > HUGE_PIXELS || (shape.labels <= FEW_LABELS && pixels >= LARGE_PIXELS);
        LabelConfig::default().tile * if has_fractions && is_large { 2 } else { 1 }
    }
}
