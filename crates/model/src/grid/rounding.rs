//! What a grid of whole numbers lacks of the model with fractions that it stands for.
//!
//! A label's *cost* is its pixel's best score less its own. If costs and strengths have been rounded down, a bound on
//! the grid is a bound on the model. But a labeling loses more in the model than in the grid, and its gap must count
//! that.

use serde::{Deserialize, Serialize};

use super::{Grid, InputError, Label, Patch, Rect, curve};

/// The score of a pixel's best label, unless the pixel is marked.
pub const TOP: i16 = i16::MAX - 1;

/// That of a marked pixel.
pub const MARKED: i16 = i16::MAX;

/// Steps below this score are stretched.
pub const KNEE: i16 = (TOP as i32 - PLAIN_STEPS as i32) as i16;

/// The steps from the top to the knee.
pub(super) const PLAIN_STEPS: f64 = 57344.0;

/// 2^`bits`, for `bits` within a thousand of 0.
#[inline(always)]
pub fn power_of_two(bits: i32) -> f64 {
    f64::from_bits(((1023 + bits) as u64) << 52)
}

/// A label that lies so many temperatures below another has a belief of about one in ten million.
const NEGLIGIBLE_NATS: f64 = 16.0;

/// The most rows and columns that are read at a time.
const PART: (usize, usize) = (16, 64);

/// An [offset](Grid::offset) is counted in 2^-this steps.
pub const OFFSET_BITS: u32 = 24;

/// A pixel's part of an [offset](Grid::offset), rounded up, unless so many pixels could not add up as much.
#[inline]
pub fn in_offset_units(steps: f64, pixels: u64) -> Option<i128> {
    let units = (steps * power_of_two(OFFSET_BITS as i32)).ceil();
    if units.abs() < power_of_two(62) {
        return Some((units as i64).into());
    }
    (units.abs() * (pixels as f64) < power_of_two(120)).then_some(units as i128)
}

/// The cost beyond which a label has no chance whatever its four neighbours are. All three are in the same units.
pub fn out_of_reach(edge_cost_max: f64, temperature: f64) -> f64 {
    4.0 * edge_cost_max + NEGLIGIBLE_NATS * temperature + 1.0
}

/// Limits on what rounding has taken off a grid's costs and strengths. By default, nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Remainders {
    /// Whether a cost above 0 may have lost up to a step.
    pub in_costs: bool,
    /// Whether a pixel is [marked](super::Steps) if one of its costs has become 0.
    pub has_marks: bool,
    /// Whether a pixel's best score less another is a code of the [curve], which only a labeling understands. A mark
    /// then adds nothing to a score, and the [score shift](Grid::score_shift) is at least [`curve::FINE_BITS`].
    pub is_curved: bool,
    /// How many steps each step below the [`KNEE`] stands for. 0 if there is no knee.
    pub stretch: u64,
    /// Whether a strength above 0 may have lost up to 1.
    pub in_strengths: bool,
    /// Whether one that is 0 may have too.
    pub in_zeros: bool,
    /// Whether a penalty may have: one between equal labels, and one between different labels.
    pub in_penalties: [bool; 2],
    /// The most steps that clipping has taken off a cost, which leaves one of the three least scores.
    pub clipped: u64,
    /// The most that all the costs and strengths that have become 0 can add up to, in any labeling.
    pub unseen: u64,
}

impl Remainders {
    /// Whether every label that has a chance, and every edge, costs what it does in the model.
    pub fn is_exact(self) -> bool {
        Remainders { clipped: 0, stretch: 0, ..self } == Remainders::default()
    }

    /// The most that the pixels of `rect`, and the edges between them, lose with these labels beyond what `grid` says,
    /// in units.
    pub fn within(self, grid: &dyn Grid, rect: Rect, labels: &[Label]) -> Result<u64, InputError> {
        if self == Remainders::default() {
            return Ok(0);
        }
        let (mut loss, mut patch, of_edge) = (0u64, Patch::default(), self.of_edges(grid));
        let step = 1 << grid.score_shift().min(63);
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
                    let own = scores[usize::from(labels[at])];
                    let best = scores.iter().copied().fold(own, i16::max);
                    loss = loss.saturating_add(if self.is_curved {
                        self.of_curved_pixel(best, own).saturating_mul(step >> curve::FINE_BITS)
                    } else {
                        self.of_pixel(best, own).saturating_mul(step)
                    });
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
        let (table, labels) = (grid.penalty(), grid.shape().labels);
        // A folder's offset allows for what every edge pays whatever its labels are.
        let is_table_exact = self.in_penalties == [false; 2];
        let least = table.filter(|_| is_table_exact).and_then(|table| table.iter().copied().min()).unwrap_or(0);
        move |strength, first, second| {
            if strength == 0 && !self.in_zeros {
                return 0;
            }
            let pair = usize::from(first) * labels + usize::from(second);
            let penalty = table.map_or(u32::from(first != second), |table| table[pair] - least);
            let of_strength = if self.in_strengths { penalty } else { 0 };
            let of_penalty = if self.in_penalties[usize::from(first != second)] { strength + 1 } else { 0 };
            u64::from(of_strength) + u64::from(of_penalty)
        }
    }

    /// The most that a label with this score costs in the model, in units.
    #[inline(always)]
    pub(super) fn cost_max(self, best: i16, own: i16, score_shift: u32) -> u64 {
        let (step, cost) = (1u64 << score_shift.min(63), best.abs_diff(own));
        if self.is_curved {
            let fine_steps = self.of_curved_pixel(best, own).saturating_add(curve::decode(cost).into());
            return fine_steps.saturating_mul(step >> curve::FINE_BITS);
        }
        self.of_pixel(best, own).saturating_add(cost.into()).saturating_mul(step)
    }

    /// In fine steps.
    #[inline(always)]
    fn of_curved_pixel(self, best: i16, own: i16) -> u64 {
        match best.abs_diff(own) {
            0 => u64::from(best == MARKED),
            code @ ..curve::KNEE_CODE => curve::spacing(code).into(),
            _ if own <= 1 - i16::MAX => self.clipped,
            code => self.stretch.saturating_mul(u64::from(code - curve::KNEE_CODE + 1) << curve::FINE_BITS),
        }
    }

    /// In steps.
    #[inline(always)]
    fn of_pixel(self, best: i16, own: i16) -> u64 {
        let rounded = if self.has_marks && best == MARKED { 2 } else { u64::from(self.in_costs && best > own) };
        if own == best || own > KNEE + 1 {
            return rounded;
        }
        let stretched =
            if self.stretch > 1 { self.stretch.saturating_mul(u64::from(own.abs_diff(KNEE)) + 2) } else { 0 };
        rounded.max(stretched).max(if own <= 1 - i16::MAX { self.clipped } else { 0 })
    }
}
