//! The first pass over a folder's values: it refuses what breaks the contract, and looks for fractions.

use seamline_model::{EDGE_COST_MAX, InputError};

use super::Arrays;
use crate::npy::{Array, Element, Extent};

const SCORE_MAX: f64 = i16::MAX as f64;
const COST_MAX: f64 = EDGE_COST_MAX as f64;

pub struct Survey {
    pub strength_max: f64,
    /// The least and the greatest.
    pub penalties: [f64; 2],
    pub has_fractions: bool,
}

pub fn survey(arrays: &Arrays) -> Result<Survey, InputError> {
    let penalties = arrays.penalty.as_ref().map_or(Ok([0.0, 1.0]), penalties)?;
    let penalty_max = penalties[1].max(1.0);
    let strength_limit = COST_MAX / penalty_max;
    let mut fix = format!("make every strength a number from 0 to {strength_limit}");
    if arrays.penalty.is_some() {
        fix += &format!(" (2^20 over {penalty_max}, the greatest entry of penalty.npy)");
    }
    let right = arrays.right.scan(0.0..=strength_limit, &fix)?;
    let strengths = right.union(arrays.down.scan(0.0..=strength_limit, &fix)?);

    // Any int16 is a valid score, so the one large file of an ordinary model need not be read.
    let scores = if arrays.scores.element() == Element::I16 {
        Extent::EMPTY
    } else {
        let fix =
            "make every score a number from -32768 to 32767, with numpy.nan_to_num, numpy.clip or a smaller scale";
        arrays.scores.scan(-SCORE_MAX - 1.0..=SCORE_MAX, fix)?
    };
    let has_fractions = scores.has_fractions || strengths.has_fractions;
    Ok(Survey { strength_max: strengths.magnitude(), penalties, has_fractions })
}

/// The least and the greatest entry.
pub fn penalties(table: &Array) -> Result<[f64; 2], InputError> {
    let extent = table.scan(0.0..=COST_MAX, "make every penalty a number from 0 to 2^20")?;
    if extent.has_fractions {
        return Err(table.invalid("holds fractions; scale it up to whole numbers, and the strengths down to match"));
    }
    Ok([extent.least, extent.most])
}
