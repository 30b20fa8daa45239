//! The first pass over a folder's values: it refuses what breaks the contract, and looks for fractions.

use seamline_model::{EDGE_COST_MAX, InputError};

use super::Arrays;
use super::penalty::Penalties;
use super::scale::{Purpose, steps};
use crate::npy::{Element, Extent};

const SCORE_MAX: f64 = i16::MAX as f64;
const COST_MAX: f64 = EDGE_COST_MAX as f64;

/// Its strengths are divided by 2^`penalty_bits`, and its penalties multiplied by that.
pub struct Survey {
    pub strength_max: f64,
    /// The least that every edge is known to pay, and the most that one can.
    pub penalties: [f64; 2],
    pub penalty_bits: u32,
    /// See [`Remainders::in_penalties`](seamline_model::Remainders::in_penalties).
    pub rounded_penalties: [bool; 2],
    pub has_fractions: bool,
}

pub fn survey(arrays: &Arrays, purpose: Purpose) -> Result<Survey, InputError> {
    let table = arrays.penalty.as_ref().map(Penalties::read).transpose()?;
    let penalty_max = table.as_ref().map(Penalties::greatest).filter(|&greatest| greatest > 0.0).unwrap_or(1.0);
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
    let (mut penalties, mut penalty_bits, mut rounded_penalties) = ([0.0, 1.0], 0, [false; 2]);
    if let Some(table) = table {
        penalty_bits = table.bits_for(purpose, strengths)?;
        rounded_penalties = table.rounded_by(penalty_bits);
        let least = table.in_units(penalty_bits).into_iter().min().filter(|_| rounded_penalties == [false; 2]);
        penalties = [least.unwrap_or(0).into(), (table.greatest() * steps(penalty_bits)).ceil()];
    }
    let has_fractions =
        scores.has_fractions || strengths.has_fractions || penalty_bits > 0 || rounded_penalties != [false; 2];
    let strength_max = strengths.magnitude() / steps(penalty_bits);
    Ok(Survey { strength_max, penalties, penalty_bits, rounded_penalties, has_fractions })
}
