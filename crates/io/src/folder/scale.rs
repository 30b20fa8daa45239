//! The fixed point for a folder with fractions, and what rounding to it leaves out.
//!
//! A label's *cost* is its pixel's best score less its own. Only costs and strengths decide a labeling or a belief, so
//! only they are rounded, and always down: a bound then holds for the model as it was given. The best scores are added
//! up apart, so that a constant costs no precision. A cost so high that its label has no chance has coarser steps, and in
//! the end is clipped, so that an outlier costs none either.
//!
//! A gap is relative to the costs that a labeling pays, which may be far below the greatest. So unless even steps lose
//! nothing, a labeling's costs follow the [curve], as a raster's do, and its strengths are counted in fine steps.

use seamline_model::{EDGE_COST_MAX, EDGE_UNITS_MAX, InputError, KNEE, Rect, Remainders, STRETCHED_BITS};
use seamline_model::{Steps, curve, out_of_reach};
use serde::{Deserialize, Serialize};

use super::Arrays;
use super::survey::Survey;
use crate::npy::Array;

/// The most steps in a cost. A pixel's best label scores [`BEST`], so this leaves the least `i16` but one.
const COST_STEPS_MAX: f64 = 65534.0;
const BEST: i32 = i16::MAX as i32;
/// If some cost has more, steps are [stretched](seamline_model::Steps) after so many.
const PLAIN_STEPS: f64 = (BEST - KNEE as i32) as f64;
const FRACTION_BITS_MAX: u32 = 40;

/// With fewer steps than this in its greatest cost or strength, nothing is left of a model.
const STEPS_MIN: f64 = 16.0;
/// A strength so many times the median is an outlier. It may not leave the median with fewer than so many steps.
const OUTLIER: f64 = 64.0;
const MEDIAN_STEPS_MIN: f64 = 1024.0;

/// Marginals need a strength to be exact in an `f32`.
const STRENGTH_UNITS_MAX: f64 = (1 << 24) as f64;
pub(super) const SCORE_SHIFT_MAX: u32 = 23;

/// The values of one row that are read at a time.
const ROW_VALUES: usize = 1 << 14;
/// Best scores are added up in units of 2^-64.
const SUM_UNITS: f64 = (1u128 << 64) as f64;

/// What a model is read for. That decides how finely its fractions can be kept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Purpose {
    /// 0 for a labeling.
    pub temperature: f64,
    /// Whether some pixels will be held at a given label, which needs room to put the others out of reach.
    pub has_pins: bool,
    /// Whether it is to become a folder of whole numbers, whose edges cannot have a finer unit than its scores.
    pub is_for_export: bool,
    /// The only pixels that will be solved.
    pub window: Option<Rect>,
}

/// How a model with fractions is rounded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    /// A unit of the edges' costs is 2^-this.
    pub fraction_bits: u32,
    /// So many of those bits are the penalties', and the rest the strengths'.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub penalty_bits: u32,
    /// See [`Grid::score_shift`](seamline_model::Grid::score_shift).
    #[serde(default)]
    pub score_shift: u32,
    /// The steps of the costs, if they follow the [curve].
    #[serde(default)]
    pub curve: Option<Steps>,
    /// What has been taken off the score of every labeling, in the model's own units.
    pub offset: f64,
    /// What rounding has taken off the costs and the strengths.
    pub remainders: Remainders,
}

fn is_zero(bits: &u32) -> bool {
    *bits == 0
}

/// So many steps make 1.
pub fn steps(fraction_bits: u32) -> f64 {
    (1u64 << fraction_bits) as f64
}

/// Rounds the scores of one pixel.
pub fn round_scores(given: &[f64], scale: Scale, rounded: &mut [i16]) {
    if let Some(steps) = scale.curve {
        rounded.iter_mut().zip(costs(given)).for_each(|(rounded, cost)| *rounded = steps.score(cost));
        return Steps::mark(rounded);
    }
    let (steps, shrink) = (scale.score_steps(), 1.0 / scale.remainders.stretch.max(1) as f64);
    for (rounded, cost) in rounded.iter_mut().zip(costs(given)) {
        let stretched = PLAIN_STEPS + (cost * steps - PLAIN_STEPS) * shrink;
        *rounded = (BEST - (cost * steps).min(stretched).min(COST_STEPS_MAX) as i32) as i16;
    }
}

fn best(scores: &[f64]) -> f64 {
    scores.iter().copied().fold(f64::MIN, f64::max)
}

pub fn costs(scores: &[f64]) -> impl Iterator<Item = f64> {
    let best = best(scores);
    scores.iter().map(move |score| best - score)
}

impl Scale {
    /// The finest that fits. This takes two passes over the scores, and up to two over the strengths.
    pub(super) fn fit(arrays: &Arrays, survey: &Survey, purpose: Purpose) -> Result<Scale, InputError> {
        let scale = Scale::for_whole_penalties(arrays, survey, purpose)?;
        let remainders = Remainders { in_penalties: survey.rounded_penalties, ..scale.remainders };
        Ok(Scale { penalty_bits: survey.penalty_bits, remainders, ..scale })
    }

    fn for_whole_penalties(arrays: &Arrays, survey: &Survey, purpose: Purpose) -> Result<Scale, InputError> {
        let whole = arrays.shape.rect();
        let rect = purpose.window.and_then(|window| within(window, whole)).unwrap_or(whole);
        let mut cost_max = 0.0;
        each_pixel(arrays, rect, |scores| cost_max = costs(scores).fold(cost_max, f64::max))?;

        let edge_cost_max = survey.strength_max * survey.penalties[1].max(1.0);
        let scores_fit = |bits| {
            let reach = out_of_reach(edge_cost_max * steps(bits), purpose.temperature * steps(bits));
            reach <= PLAIN_STEPS || (cost_max * steps(bits) <= COST_STEPS_MAX && !purpose.has_pins)
        };
        let fits = |&bits: &u32| scores_fit(bits) && edge_cost_max * steps(bits) <= EDGE_COST_MAX.into();
        let fraction_bits = (0..=FRACTION_BITS_MAX).rev().find(fits).unwrap_or(0);
        let steps = steps(fraction_bits);

        let mut pixels = Tally::default();
        each_pixel(arrays, rect, |scores| pixels.add_pixel(scores, steps))?;
        let is_stretched = cost_max * steps > COST_STEPS_MAX && !purpose.is_for_export;
        pixels.remainders.stretch = u64::from(is_stretched) << fraction_bits.saturating_add_signed(-STRETCHED_BITS);
        let tops = (f64::from(BEST) / steps * SUM_UNITS) as i128 * rect.area() as i128;
        let even = Tally { offset: pixels.offset - tops, ..pixels };

        let mut exponents = vec![0u64; 1 << 11];
        let (mut edges, mut is_any_rounded) = (even, false);
        each_edge(arrays, survey, rect, |strength| {
            edges.add_edge(strength, steps, survey.penalties);
            is_any_rounded |= (strength * steps).fract() > 0.0;
            exponents[(strength.abs().to_bits() >> 52) as usize] += u64::from(strength > 0.0);
        })?;
        let mut scale = edges.scale(fraction_bits, 0, None);
        if purpose.temperature != 0.0 && is_any_rounded {
            return Scale::with_finer_edges(arrays, rect, survey, even, fraction_bits);
        }
        // For marginals, what counts is the steps in the temperature.
        if purpose.temperature != 0.0 || scale.remainders.is_exact() {
            return Ok(scale);
        }
        let curved = Steps::fit(edge_cost_max, 0.0, f64::INFINITY);
        if curved.is_curved() && !purpose.is_for_export {
            // The grid's own offset takes back the score that it gives each pixel's best label.
            let mut tally = Tally { remainders: curved.remainders(false), unseen: 0.0, ..pixels };
            // The strengths get back the bits that the penalties have taken, as far as there is room.
            let wanted = (curve::FINE_BITS + survey.penalty_bits).min(SCORE_SHIFT_MAX);
            let shift = curved.score_shift(edge_cost_max, EDGE_UNITS_MAX, wanted).clamp(curve::FINE_BITS, wanted);
            let bits = shift.saturating_add_signed(curved.bits());
            each_edge(arrays, survey, rect, |strength| tally.add_edge(strength, self::steps(bits), survey.penalties))?;
            scale = tally.scale(bits, shift, Some(curved));
        }

        let (units, median) = (self::steps(scale.fraction_bits), median(&exponents));
        let has_outlier = scores_fit(fraction_bits + 1) && survey.strength_max > OUTLIER * median;
        let is_coarse = has_outlier && median * units < MEDIAN_STEPS_MIN;
        let is_lost = |greatest: f64| greatest > 0.0 && greatest * units < STEPS_MIN;
        if is_coarse || is_lost(cost_max) || is_lost(survey.strength_max) {
            return Err(arrays.scores.invalid(format_args!(
                "differs by up to {cost_max:.3e} within a pixel, and the strengths reach {:.3e}, \
                 with a median of about {median:.3e}: no scale keeps the fractions of all; \
                 clip the extremes, or round the model to integers yourself",
                survey.strength_max
            )));
        }
        Ok(scale)
    }

    /// For marginals. A table multiplies what a strength has lost, so strengths get a finer unit than the scores. No
    /// penalty is above 2^20, and no edge costs more steps than that, so an edge loses under an eighth of a step.
    fn with_finer_edges(
        arrays: &Arrays,
        rect: Rect,
        survey: &Survey,
        mut tally: Tally,
        step_bits: u32,
    ) -> Result<Scale, InputError> {
        let fits = |&shift: &u32| survey.strength_max * steps(step_bits + shift) <= STRENGTH_UNITS_MAX;
        let shift = (0..=SCORE_SHIFT_MAX).rev().find(fits).unwrap_or(0);
        tally.unseen *= steps(shift);
        each_edge(arrays, survey, rect, |strength| {
            tally.add_edge(strength, steps(step_bits + shift), survey.penalties)
        })?;
        Ok(tally.scale(step_bits + shift, shift, None))
    }

    /// So many steps of the scores make 1.
    pub(super) fn score_steps(self) -> f64 {
        steps(self.fraction_bits) / steps(self.score_shift)
    }
}

/// What rounding takes off the pixels and the edges so far.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// In [`SUM_UNITS`]: the whole ones, and the sum of the fractions, which matter only to a model of tiny scores.
    offset: i128,
    offset_fractions: f64,
    remainders: Remainders,
    /// [`Remainders::unseen`], before it is rounded up.
    unseen: f64,
}

impl Tally {
    fn add_to_offset(&mut self, score: f64) {
        self.offset += (score * SUM_UNITS) as i128;
        self.offset_fractions += (score * SUM_UNITS).fract();
    }

    fn add_pixel(&mut self, scores: &[f64], steps: f64) {
        self.add_to_offset(best(scores));
        let mut unseen = 0.0;
        for cost in costs(scores).map(|cost| cost * steps) {
            if cost < 1.0 {
                unseen = cost.max(unseen);
            } else if cost > COST_STEPS_MAX {
                self.remainders.clipped = self.remainders.clipped.max((cost - COST_STEPS_MAX).ceil() as u64);
            } else {
                self.remainders.in_costs |= cost != f64::from(cost as u32);
            }
        }
        self.unseen += unseen;
    }

    /// An edge charges its least penalty whatever the labels are, so that part of its remainder is a constant.
    fn add_edge(&mut self, strength: f64, units: f64, [least_penalty, greatest_penalty]: [f64; 2]) {
        let remainder = (strength * units).fract();
        self.add_to_offset(-remainder * least_penalty / units);
        if strength * units < 1.0 {
            self.unseen += remainder * (greatest_penalty - least_penalty);
        } else {
            self.remainders.in_strengths |= remainder > 0.0;
        }
    }

    fn scale(self, fraction_bits: u32, score_shift: u32, curve: Option<Steps>) -> Scale {
        let remainders = Remainders { unseen: self.unseen.ceil() as u64, ..self.remainders };
        let offset = (self.offset as f64 + self.offset_fractions) / SUM_UNITS;
        Scale { fraction_bits, penalty_bits: 0, score_shift, curve, offset, remainders }
    }
}

/// The power of two at or below the median of some doubles, from how many have each exponent.
fn median(exponents: &[u64]) -> f64 {
    let mut left = exponents.iter().sum::<u64>().div_ceil(2);
    let exponent = exponents.iter().position(|&count| {
        left = left.saturating_sub(count);
        left == 0
    });
    f64::from_bits((exponent.unwrap_or(0) as u64) << 52)
}

/// A window that does not lie inside the grid is refused later.
fn within(window: Rect, whole: Rect) -> Option<Rect> {
    let fits = |start: u64, length: usize, end: u64| start < end && length as u64 <= end - start;
    (fits(window.top, window.height, whole.bottom()) && fits(window.left, window.width, whole.right()))
        .then_some(window)
}

fn each_pixel(arrays: &Arrays, rect: Rect, mut take: impl FnMut(&[f64])) -> Result<(), InputError> {
    let labels = arrays.shape.labels;
    each_row(&arrays.scores, rect, ROW_VALUES / labels, |row| row.chunks_exact(labels).for_each(&mut take))
}

/// The strengths of the edges that have both ends in `rect`, as the `survey` has them.
fn each_edge(arrays: &Arrays, survey: &Survey, rect: Rect, mut take: impl FnMut(f64)) -> Result<(), InputError> {
    let factor = steps(survey.penalty_bits).recip();
    let mut take = |strength: f64| take(strength * factor);
    let across = Rect { width: rect.width.saturating_sub(1), ..rect };
    let along = Rect { height: rect.height.saturating_sub(1), ..rect };
    each_row(&arrays.right, across, ROW_VALUES, |row| row.iter().copied().for_each(&mut take))?;
    each_row(&arrays.down, along, ROW_VALUES, |row| row.iter().copied().for_each(&mut take))
}

/// The rows of `rect`, cut into columns of some `width`.
fn each_row(array: &Array, rect: Rect, width: usize, mut take: impl FnMut(&[f64])) -> Result<(), InputError> {
    (rect.left..rect.right()).step_by(width).try_for_each(|left| {
        let column = Rect { left, width: width.min((rect.right() - left) as usize), ..rect };
        array.read_double_rows(column, |_, row| take(row))
    })
}
