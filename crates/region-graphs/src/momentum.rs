//! Nesterov's momentum: a round starts further along the way that the last one took.

use super::width::Score;

use super::factor_graph::clamp;
use super::scores::is_forbidden;

const SHARE_MAX: f64 = 0.97;

/// The share of the last round's move that is made again.
#[derive(Clone, Copy)]
pub(crate) struct Momentum(f64);

impl Momentum {
    /// What so many rounds in a row have gathered.
    pub fn after(rounds: u32) -> Momentum {
        Momentum((f64::from(rounds) / (f64::from(rounds) + 3.0)).min(SHARE_MAX))
    }

    /// Where a message or a multiplier goes on to.
    pub fn further(self, before: Score, now: Score) -> Score {
        if is_forbidden(now.min(before)) { now } else { clamp(now + (self.0 * (now - before) as f64) as Score) }
    }

    /// Moves each of some messages on.
    pub fn carry(self, before: &[Score], now: &mut [Score]) {
        now.iter_mut().zip(before).for_each(|(now, &before)| *now = self.further(before, *now));
    }
}
