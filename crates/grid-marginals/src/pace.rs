//! How boldly the tiles step. The bound is true at any pace, so this decides only whether and when they agree.
//!
//! Momentum saves most of the rounds where edges are strong. But across a wide flat area, each tile then overshoots what
//! its neighbours' stale cavities ask of it, and the swing grows from tile to tile. No tile can tell that from its own
//! moves. The controller can, and slows all of them down. See journal/marginals-that-swing.md.

use seamline_model::Round;
use seamline_model::controller::Yardstick;
use serde::{Deserialize, Serialize};

/// The rounds in which a change of pace reaches the tiles, and the swing that it is to end may still grow.
const SETTLING: Round = 16;

/// A pace with momentum is given up after so many rounds without progress.
const PATIENCE: Round = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    Bold,
    Brisk,
    Plain,
    /// The seams take short steps too.
    Careful,
}

impl Pace {
    /// The part of its last move by which a multiplier goes on.
    pub fn momentum(self) -> f32 {
        match self {
            Pace::Bold => 0.85,
            Pace::Brisk => 0.5,
            Pace::Plain | Pace::Careful => 0.0,
        }
    }

    fn slower(self) -> Option<Pace> {
        match self {
            Pace::Bold => Some(Pace::Brisk),
            Pace::Brisk => Some(Pace::Plain),
            Pace::Plain => Some(Pace::Careful),
            Pace::Careful => None,
        }
    }
}

/// Chooses the pace from the rounds so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Governor {
    pub pace: Pace,
    /// The first round that tells how well that pace does.
    since: Round,
    yardstick: Yardstick,
}

impl Governor {
    /// Takes a round's own disagreement and bound, and the last round that made progress. Says whether it has slowed down.
    pub fn observe(&mut self, round: Round, disagreement: f64, bound: f64, progress_round: Round) -> bool {
        if round < self.since {
            return false;
        }
        let swings = !self.yardstick.admits(disagreement, bound) || self.yardstick.is_far_exceeded_by(disagreement);
        let is_stuck = self.pace.momentum() > 0.0 && round >= progress_round.max(self.since) + PATIENCE;
        let Some(pace) = self.pace.slower().filter(|_| swings || is_stuck) else { return false };
        *self = Governor { pace, since: round + SETTLING, yardstick: Yardstick::default() };
        true
    }
}
