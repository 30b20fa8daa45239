//! The little that tiles are told of the job as a whole. It takes [`LAG`] rounds to reach them, and most jobs end sooner.

use seamline_model::Round;
use serde::{Deserialize, Serialize};

/// Rounds from a decision to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// A directive holds its own history, so an audit can tell from a late one what every earlier round was told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The rounds that halved all allowances, to make up for tiles that had retired in debt.
    pub halvings: Vec<Round>,
}

impl Directive {
    /// What the tiles aim at, in a job of this tolerance.
    pub fn tolerance(&self, tolerance: f64) -> f64 {
        tolerance / f64::from(1 << self.halvings.len())
    }

    /// What the tiles were told in an earlier round.
    pub fn as_of(&self, round: Round) -> Directive {
        if round <= LAG {
            return Directive::default();
        }
        let halvings = self.halvings.iter().copied().filter(|&decided| decided <= round - LAG).collect();
        Directive { halvings }
    }
}
