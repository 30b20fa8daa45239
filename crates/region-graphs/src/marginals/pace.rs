//! How far a round moves the messages. The bound is true for any messages, so this decides only when they agree.
//!
//! Where a variable's weight is split there are loops. With strong couplings, full steps swing around them for ever,
//! and steps that are short enough to be safe crawl. So a job that has not ended soon takes short steps, and a lone
//! tile starts each round further along the way that the last one took (Nesterov). Across seams, which are a round
//! late, that would swing again. Where tiles swing even with short steps, the controller halves those, again and again.

use seamline_model::Round;
use seamline_model::graph::Score;
use serde::{Deserialize, Serialize};

use crate::momentum::Momentum;
use crate::scores::is_forbidden;

/// The round from which steps are short, with momentum to make up for it and without.
const MOMENTUM_ROUND: Round = 16;
const LATE_ROUND: Round = 64;

/// The most times that short steps are halved.
const HALVINGS_MAX: u32 = 4;
/// Steps are judged after spans of so many rounds, and of so many more for each halving.
const SPAN: Round = 24;
/// Tiles swing if a span's greatest disagreement is above this, and keeps so much of that of the span before.
/// Those that only crawl are closer.
const SWING_MIN: f64 = 0.05;
const SWING_KEPT: f64 = 0.75;

/// Chooses how often short steps are halved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Governor {
    pub halvings: u32,
    /// The rounds of this span so far, and their greatest disagreement.
    rounds: Round,
    peak: f64,
    /// That of the span before, unless it had longer steps.
    last_peak: Option<f64>,
}

impl Governor {
    /// Takes a round's disagreement, and says whether it has halved the steps.
    pub fn observe(&mut self, round: Round, disagreement: f64) -> bool {
        if round < LATE_ROUND || self.halvings == HALVINGS_MAX {
            return false;
        }
        (self.rounds, self.peak) = (self.rounds + 1, self.peak.max(disagreement));
        if self.rounds < SPAN * (1 + self.halvings) {
            return false;
        }
        let swings = self.peak > SWING_MIN && self.last_peak.is_some_and(|last| self.peak > SWING_KEPT * last);
        let (halvings, last_peak) = (self.halvings + u32::from(swings), (!swings).then_some(self.peak));
        *self = Governor { halvings, last_peak, ..Governor::default() };
        swings
    }
}

#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// A sweep, and a vector on a seam, goes one part in so many of its way.
    pub sweep_parts: Score,
    pub seam_parts: Score,
    /// `None` if the last round's move is not kept.
    pub momentum: Option<Momentum>,
}

impl Pace {
    /// A tile is alone if it has no neighbour.
    pub fn of(round: Round, halvings: u32, is_alone: bool, has_loops: bool) -> Pace {
        let full = Pace { sweep_parts: 1, seam_parts: 2, momentum: None };
        if has_loops && is_alone && round >= MOMENTUM_ROUND {
            Pace { sweep_parts: 4, momentum: Some(Momentum::after(round - MOMENTUM_ROUND)), ..full }
        } else if has_loops && round >= LATE_ROUND {
            Pace { sweep_parts: 2 << halvings, seam_parts: 4 << halvings, momentum: None }
        } else {
            full
        }
    }

    /// Whether steps still have their full length.
    pub fn is_early(self) -> bool {
        self.sweep_parts == 1
    }

    /// The messages that a round starts from, given those after the last two, and what to keep of the last.
    pub fn start(self, earlier: &[Score], mut last: Vec<Score>) -> (Vec<Score>, Vec<Score>) {
        let Some(momentum) = self.momentum else { return (last, Vec::new()) };
        let kept = last.clone();
        momentum.carry(earlier, &mut last);
        (last, kept)
    }
}

/// Moves from `before` only one part in so many of the way.
pub(super) fn damp(now: &mut [Score], before: &[Score], parts: Score) {
    let pairs = now.iter_mut().zip(before).filter(|(now, _)| !is_forbidden(**now));
    pairs.for_each(|(now, before)| *now = before + (*now - before) / parts);
}
