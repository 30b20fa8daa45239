//! The little that tiles are told of the job as a whole. It takes [`LAG`] rounds to reach them, and most jobs end sooner.

use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::wake::Allowance;

/// Rounds from a decision to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// A directive holds its own history, so an audit can tell from a late one what every earlier round was told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// A flat area has little energy, and so is allowed little gap, while its gap is the dearest to close. So what the
    /// other tiles leave unused in round 1 is shared out over the pixels of the flat ones. The news of that arrives
    /// about when their attempts end.
    pub gap_for_flat_pixel: f64,
    /// The rounds that halved all allowances, to make up for tiles that had retired in debt.
    pub halvings: Vec<Round>,
}

impl Directive {
    pub(crate) fn allowance(&self, tolerance: f64) -> Allowance {
        let part = 1.0 / f64::from(1 << self.halvings.len());
        Allowance { tolerance: part * tolerance, for_flat_pixel: part * self.gap_for_flat_pixel }
    }

    /// What the tiles were told in an earlier round.
    pub fn as_of(&self, round: Round) -> Directive {
        if round <= LAG {
            return Directive::default();
        }
        let halvings = self.halvings.iter().copied().filter(|&decided| decided <= round - LAG).collect();
        Directive { gap_for_flat_pixel: self.gap_for_flat_pixel, halvings }
    }
}
