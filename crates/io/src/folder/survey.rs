//! The one pass over a folder's values: it refuses what breaks the contract, and picks the scale for fractions.

use seamline_model::{EDGE_COST_MAX, InputError};

use super::Arrays;
use crate::npy::{Array, Element, Extent};

const SCORE_MAX: f64 = i16::MAX as f64;
const COST_MAX: f64 = EDGE_COST_MAX as f64;

/// Fractions are scaled until the greatest score and the greatest strength both have this many steps, if they fit.
const STEPS_WANTED: f64 = 256.0;
/// With fewer steps than this, rounding would make it another model.
const STEPS_NEEDED: f64 = 16.0;
const FRACTION_BITS_MAX: u32 = 40;

pub struct Survey {
    pub strength_max: u32,
    pub fraction_bits: Option<u32>,
}

pub fn survey(arrays: &Arrays) -> Result<Survey, InputError> {
    let penalty_max = arrays.penalty.as_ref().map_or(Ok(1.0), penalty_max)?.max(1.0);
    let strength_limit = (COST_MAX / penalty_max).floor();
    let mut fix = format!("make every strength a number from 0 to {strength_limit}");
    if arrays.penalty.is_some() {
        fix += &format!(" (2^20 over {penalty_max}, the greatest entry of penalty.npy)");
    }
    let right = arrays.right.scan(0.0..=strength_limit, &fix)?;
    let strengths = right.union(arrays.down.scan(0.0..=strength_limit, &fix)?);

    // Any int16 is a valid score, so the one large file of an ordinary model need not be read.
    let scores = if arrays.scores.element() == Element::I16 && !strengths.has_fractions {
        Extent::EMPTY
    } else {
        let fix =
            "make every score a number from -32768 to 32767, with numpy.nan_to_num, numpy.clip or a smaller scale";
        arrays.scores.scan(-SCORE_MAX - 1.0..=SCORE_MAX, fix)?
    };
    if !scores.has_fractions && !strengths.has_fractions {
        return Ok(Survey { strength_max: strengths.magnitude() as u32, fraction_bits: None });
    }

    let scaled = |extent: Extent, bits: u32| extent.magnitude() * (1u64 << bits) as f64;
    let fits = |bits| scaled(scores, bits) <= SCORE_MAX && scaled(strengths, bits) <= strength_limit;
    let has = |steps: f64, bits| {
        [scores, strengths].into_iter().all(|extent| !extent.has_fractions || scaled(extent, bits) >= steps)
    };
    let bits = (0..FRACTION_BITS_MAX).find(|&bits| has(STEPS_WANTED, bits) || !fits(bits + 1));
    let Some(bits) = bits.filter(|&bits| has(STEPS_NEEDED, bits)) else {
        return Err(arrays.scores.invalid(format_args!(
            "reaches {} and the strengths reach {}: no scale keeps the fractions of both; \
             clip the extremes, or round the model to integers yourself",
            scores.magnitude(),
            strengths.magnitude()
        )));
    };
    Ok(Survey { strength_max: scaled(strengths, bits).round_ties_even() as u32, fraction_bits: Some(bits) })
}

pub fn penalty_max(table: &Array) -> Result<f64, InputError> {
    let extent = table.scan(0.0..=COST_MAX, "make every penalty a number from 0 to 2^20")?;
    if extent.has_fractions {
        return Err(table.invalid("holds fractions; scale it up to whole numbers, and the strengths down to match"));
    }
    Ok(extent.magnitude())
}
