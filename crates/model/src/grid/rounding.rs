//! What a grid of whole numbers lacks of the model with fractions that it stands for.
//!
//! A label's *cost* is its pixel's best score less its own. If costs and strengths have been rounded down, a bound on
//! the grid is a bound on the model. But a labeling loses more in the model than in the grid, and its gap must count
//! that.

use serde::{Deserialize, Serialize};

use super::{Grid, InputError, Label, Patch, Rect};

/// A label that lies so many temperatures below another has a belief of about one in ten million.
const NEGLIGIBLE_NATS: f64 = 16.0;

/// The most rows and columns that are read at a time.
const PART: (usize, usize) = (16, 64);

/// The cost beyond which a label has no chance whatever its four neighbours are. All three are in the same units.
pub fn out_of_reach(edge_cost_max: f64, temperature: f64) -> f64 {
    4.0 * edge_cost_max + NEGLIGIBLE_NATS * temperature + 1.0
}

/// Limits on what rounding has taken off a grid's costs and strengths, in its own units. By default, nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainders {
    /// Whether a cost above 0 may have lost up to 1.
    pub in_costs: bool,
    /// Whether a strength above 0 may have.
    pub in_strengths: bool,
    /// The most that clipping has taken off a cost, which leaves a score of at most `-i16::MAX`.
    pub clipped: u64,
    /// The most that all the costs and strengths that have become 0 can add up to, in any labeling.
    pub unseen: u64,
}

impl Remainders {
    /// Whether every label that has a chance, and every edge, costs what it does in the model.
    pub fn is_exact(self) -> bool {
        Remainders { clipped: 0, ..self } == Remainders::default()
    }

    /// The most that the pixels of `rect`, and the edges between them, lose with these labels beyond what `grid` says.
    pub fn within(self, grid: &dyn Grid, rect: Rect, labels: &[Label]) -> Result<u64, InputError> {
        if self == Remainders::default() {
            return Ok(0);
        }
        let (mut loss, mut patch, of_edge) = (0u64, Patch::default(), self.of_edges(grid));
        for top in (0..rect.height).step_by(PART.0) {
            for left in (0..rect.width).step_by(PART.1) {
                let (height, width) = (PART.0.min(rect.height - top), PART.1.min(rect.width - left));
                grid.read(
                    Rect { top: rect.top + top as u64, left: rect.left + left as u64, height, width },
                    &mut patch,
                )?;
                for (i, scores) in patch.scores.chunks_exact(grid.shape().labels).enumerate() {
                    let (y, x) = (top + i / width, left + i % width);
                    let at = y * rect.width + x;
                    loss = loss.saturating_add(self.of_pixel(scores, labels[at]));
                    if x > 0 {
                        loss = loss.saturating_add(of_edge(patch.across[i + i / width], labels[at - 1], labels[at]));
                    }
                    if y > 0 {
                        loss = loss.saturating_add(of_edge(patch.along[i], labels[at - rect.width], labels[at]));
                    }
                }
            }
        }
        Ok(loss)
    }

    /// The same for any one edge, as a function of its strength and of the labels of its first and second pixel.
    pub fn of_edges(self, grid: &dyn Grid) -> impl Fn(u32, Label, Label) -> u64 {
        let (table, labels) = (grid.penalty().filter(|_| self.in_strengths), grid.shape().labels);
        let least = table.and_then(|table| table.iter().copied().min()).unwrap_or(0);
        move |strength, first, second| match table {
            _ if strength == 0 || !self.in_strengths => 0,
            Some(table) => (table[usize::from(first) * labels + usize::from(second)] - least).into(),
            None => (first != second).into(),
        }
    }

    fn of_pixel(self, scores: &[i16], label: Label) -> u64 {
        let own = scores[usize::from(label)];
        let rounded = u64::from(self.in_costs && scores.iter().any(|&other| other > own));
        if own <= -i16::MAX { rounded.max(self.clipped) } else { rounded }
    }
}
