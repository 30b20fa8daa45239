//! What a user may say about a labeling job.

use serde::{Deserialize, Serialize};

/// Everything, besides the graph and its tiles, that decides a labeling job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabelConfig {
    /// The gap at which the job may end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as usual.
    pub patience: Option<u32>,
    // Off by default, for its cost: it took a spin glass's gap from 74% to 20% for three times the CPU time, and gains
    // nothing without short frustrated cycles. Turn it on for a job that stalls. See
    // journal/annealing-a-region-graph.md.
    /// Whether to add regions over short frustrated cycles.
    pub tighten: bool,
}

impl Default for LabelConfig {
    fn default() -> Self {
        LabelConfig { tolerance: 0.001, max_rounds: 3000, patience: None, tighten: false }
    }
}
