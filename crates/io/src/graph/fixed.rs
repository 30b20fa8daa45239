//! From floats to fixed point, always upwards.
//!
//! Each entry rises by less than one unit, so a bound on the fixed-point model is a bound on the submitted one, and a
//! labeling's score is too high by less than one unit for each factor. The unit is 2^-32 unless the entries are large,
//! or add up to much along forbidden entries.

use seamline_model::graph::{FORBIDDEN, Lift, Rounding, SCORE_MAX, SPAN_MAX, Score, WIDE_BITS};
use serde::{Deserialize, Serialize};

/// The solver needs some bits below the unit, so a model that leaves fewer is refused: its scores exceed 2^32.
const FRACTION_BITS: std::ops::RangeInclusive<u32> = 12..=32;

/// What a job asks of the rounding of a folder of chunks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Precision {
    /// What to do to its huge entries.
    pub lift: Lift,
    /// Sums along forbidden entries leave the unit at least so many fraction bits, even if they then do not fit.
    pub least_bits: u32,
    /// Whether it has at least [`WIDE_BITS`], whatever room that leaves. A labeling then takes wider scores, and weights
    /// round it again.
    #[serde(alias = "is_for_weights")]
    pub is_wide: bool,
}

impl Precision {
    /// The fraction bits for entries of up to `magnitude`, which add up to `hard_span` along forbidden entries.
    pub(super) fn bits(self, magnitude: f64, hard_span: f64) -> u32 {
        match fraction_bits(magnitude) {
            None => 0,
            Some(bits) if self.is_wide => bits.min(bits_for_span(hard_span).max(self.least_bits)).max(WIDE_BITS),
            Some(bits) => bits.min(bits_for_span(hard_span).max(self.least_bits)),
        }
    }
}

/// The finest scale at which `magnitude` stays within [`SCORE_MAX`], or `None` if it exceeds 2^32.
pub fn fraction_bits(magnitude: f64) -> Option<u32> {
    FRACTION_BITS.rev().find(|&bits| magnitude * (1u64 << bits) as f64 <= SCORE_MAX as f64)
}

/// The finest scale that leaves room for a [`hard_span`](seamline_model::graph::Header::hard_span), or else the coarsest.
pub fn bits_for_span(span: f64) -> u32 {
    FRACTION_BITS.rev().find(|&bits| span * (1u64 << bits) as f64 <= SPAN_MAX as f64).unwrap_or(*FRACTION_BITS.start())
}

/// The difference between the greatest and the least of the finite `scores`.
pub fn span(scores: &[f64]) -> f64 {
    let finite = || scores.iter().copied().filter(|score| score.is_finite());
    finite().reduce(f64::max).zip(finite().reduce(f64::min)).map_or(0.0, |(greatest, least)| greatest - least)
}

/// What [`Rounding`] is made of, gathered before the unit is known.
pub struct Losses {
    /// The most values that are rounded in the score of one labeling.
    pub terms: u64,
    /// The fraction bits that would hold every value exactly, or more than any unit has.
    exact_bits: u32,
    least_lead: f64,
}

impl Default for Losses {
    fn default() -> Losses {
        Losses { terms: 0, exact_bits: 0, least_lead: f64::INFINITY }
    }
}

impl Losses {
    /// Notes the entries of one factor.
    pub fn add_factor(&mut self, entries: &[f64]) {
        let finite = || entries.iter().copied().filter(|entry| entry.is_finite());
        for entry in finite() {
            while self.exact_bits <= *FRACTION_BITS.end() && (entry * (1u64 << self.exact_bits) as f64).fract() != 0.0 {
                self.exact_bits += 1;
            }
        }
        let best = finite().fold(f64::NEG_INFINITY, f64::max);
        self.least_lead = finite().filter(|&entry| entry < best).fold(self.least_lead, |lead, it| lead.min(best - it));
    }

    /// Whether any value is not a whole number.
    pub fn has_fractions(&self) -> bool {
        self.exact_bits > 0
    }

    /// What is lost at a unit of 2^-`bits`.
    pub fn at(&self, bits: u32) -> Rounding {
        let terms = if self.exact_bits > bits { self.terms } else { 0 };
        let least_lead = (self.least_lead * (1u64 << bits) as f64).min(SCORE_MAX as f64) as u64;
        Rounding { terms, least_lead, ..Rounding::default() }
    }
}

/// The least multiple of 2^-`bits` that is not below `score`. Minus infinity forbids.
pub fn round_up(score: f64, bits: u32) -> Score {
    if score == f64::NEG_INFINITY { FORBIDDEN } else { (score * (1u64 << bits) as f64).ceil() as Score }
}

/// The greatest absolute value among the finite `scores`.
pub fn magnitude(scores: &[f64]) -> f64 {
    scores.iter().filter(|score| score.is_finite()).fold(0.0, |most, score| score.abs().max(most))
}

/// The natural logarithm of a potential that is written in decimal, raised by a few of its last bits.
///
/// It is exact for 0 and 1. A potential that no `f64` can hold, such as `1e-400`, is neither forbidden nor infinite.
pub fn log_of(text: &str) -> Result<f64, &'static str> {
    let parse = |text: &str| text.parse::<f64>().map_err(|_| "is not a number");
    let value = parse(text)?;
    if value.is_nan() {
        return Err("is NaN");
    }
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    if value.is_sign_negative() && parse(digits)? != 0.0 {
        return Err("is negative");
    }
    let terms = if value.is_normal() {
        [libm::log(value), 0.0]
    } else if digits.bytes().all(|byte| b"+-.0".contains(&byte)) {
        return Ok(f64::NEG_INFINITY);
    } else if parse(digits)?.is_normal() && parse(exponent)?.abs() <= 1e6 {
        [libm::log(parse(digits)?), parse(exponent)? * std::f64::consts::LN_10]
    } else {
        return Err(if value.is_infinite() { "is infinite" } else { "is too small to be told from 0" });
    };
    let slack = if value == 1.0 { 0.0 } else { (1.0 + terms[0].abs() + terms[1].abs()) * 4.0 * f64::EPSILON };
    Ok(terms[0] + terms[1] + slack)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_are_never_too_low() {
        assert_eq!(log_of("1.000"), Ok(0.0));
        assert_eq!(log_of("-0.0e7"), Ok(f64::NEG_INFINITY));
        for (text, exact) in
            [("2", 2f64.ln()), ("1e-400", -400.0 * 10f64.ln()), ("3E+999", 3f64.ln() + 999.0 * 10f64.ln())]
        {
            let log = log_of(text).unwrap();
            assert!(log > exact && log - exact < 1e-11, "{text} gives {log}");
        }
        for bad in ["-1", "-1e-400", "nan", "inf", "-inf", "0x10", "1e", "", "1e99999999"] {
            assert!(log_of(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn the_scale_follows_the_magnitude() {
        assert_eq!([0.0, 4096.0, 4097.0, 4e9].map(fraction_bits), [32, 32, 31, 12].map(Some));
        assert_eq!(fraction_bits(5e9), None);
        assert_eq!([-1.3, 1.3, f64::NEG_INFINITY].map(|score| round_up(score, 1)), [-2, 3, FORBIDDEN]);
    }
}
