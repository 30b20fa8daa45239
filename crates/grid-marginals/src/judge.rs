//! Adds up a round, reports it, asks for beliefs when they are needed, and decides whether the job ends.
//!
//! Beliefs are as large as the model, so records carry them only when asked: once the beliefs agree, in the last round
//! allowed, and at rare checkpoints for those who fetch a running job. A job ends only with a round that has them all.

use seamline_model::codec::{decode, encode};
use seamline_model::report::{Digest, Status};
use seamline_model::{Round, Tiling, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::MarginalsConfig;

/// Rounds from a verdict to the tiles.
pub(crate) const LAG: Round = 4;

/// The rounds whose beliefs are saved in any case.
const CHECKPOINTS: [Round; 5] = [16, 64, 256, 1024, 4096];

/// A job has stalled after this many rounds without progress.
const PATIENCE: Round = 100;

/// The nats in a unit of the tallies' bounds.
const UNIT: f64 = 1.0 / (1u64 << 40) as f64;

/// The sums of some tiles for one round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// On log Z, in [`UNIT`]s.
    pub bound: i128,
    pub disagreement: f64,
    /// Whether some tile is still improving its multipliers.
    pub is_balancing: bool,
    /// Whether some border is not empty.
    pub is_sending: bool,
    /// Whether some record has no output.
    pub lacks_beliefs: bool,
    /// Sums over all rounds so far.
    pub border_bytes: u64,
    pub pixel_passes: u64,
    pub digest: Digest,
    /// In one tile's tally, a hash of its part of the model, if that could change.
    pub input: u64,
}

impl Tally {
    /// A tile's part of the bound, rounded up.
    pub fn bound_of(dual: f64, slack: f64) -> i128 {
        assert!(dual.is_finite() && slack.is_finite(), "a tile's bound is {dual} + {slack}");
        ((dual + slack).next_up() / UNIT).ceil() as i128
    }

    pub fn merge(self, other: Tally) -> Tally {
        Tally {
            bound: self.bound + other.bound,
            disagreement: self.disagreement.max(other.disagreement),
            is_balancing: self.is_balancing || other.is_balancing,
            is_sending: self.is_sending || other.is_sending,
            lacks_beliefs: self.lacks_beliefs || other.lacks_beliefs,
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_passes: self.pixel_passes + other.pixel_passes,
            digest: self.digest.merge(other.digest),
            input: 0,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Memo {
    /// The least so far.
    bound: i128,
    /// The last round that had all beliefs, and the last that they were asked for.
    best_round: Round,
    asked_round: Round,
    /// The bound and the disagreement when each last made progress, and the last round in which one did.
    bound_mark: i128,
    disagreement_mark: f64,
    progress_round: Round,
}

pub(crate) struct Judge {
    pub config: MarginalsConfig,
    pub tiling: Tiling,
    /// Whether the model is a chain. Its job runs until no message changes at all, which makes the answer exact.
    pub is_exact: bool,
    /// The temperature of the tiles, which may be above that of the config.
    pub temperature: f64,
}

impl Judge {
    /// Whether the records of this round must carry beliefs.
    pub fn wants_beliefs(&self, round: Round, directive: &[u8]) -> bool {
        round == self.config.max_rounds || (round > 0 && round == decode::<Round>(directive))
    }

    pub fn verdict(&self, round: Round, mut memo: Memo, tally: Tally) -> Verdict {
        if round == 0 {
            (memo.bound, memo.bound_mark, memo.disagreement_mark) = (tally.bound, tally.bound, 1.0);
        }
        self.note_progress(round, &mut memo, &tally);
        let agrees = tally.disagreement <= self.config.tolerance && !(self.is_exact && tally.is_sending);
        let status = Status::of(agrees, round - memo.progress_round >= PATIENCE, round >= self.config.max_rounds);
        let due = round.saturating_add(LAG);
        if (status.is_some() && memo.asked_round <= round)
            || due == self.config.max_rounds
            || CHECKPOINTS.contains(&due)
        {
            memo.asked_round = due;
        }
        if !tally.lacks_beliefs {
            memo.best_round = round;
        }
        let ending = status.filter(|_| !tally.lacks_beliefs).map(|status| {
            let mut done = self.event(json!({"event": "done", "status": status}), round, &memo, &tally);
            done["tile"] = json!(self.tiling.edge());
            done["stats"] = json!({
                "cut_edges": self.tiling.cut_edges(),
                "border_bytes": tally.border_bytes,
                "passes": tally.pixel_passes as f64 / self.tiling.shape().pixels() as f64,
            });
            done.to_string()
        });
        Verdict {
            report: (round > 0).then(|| self.event(json!({"event": "round"}), round, &memo, &tally).to_string()),
            directive: encode(&memo.asked_round),
            best_round: memo.best_round,
            memo: encode(&memo),
            ending,
        }
    }

    /// Progress is a fall of 4% in the disagreement, or of a thousandth of a nat in the bound. On a chain it is any
    /// message that is still on its way.
    fn note_progress(&self, round: Round, memo: &mut Memo, tally: &Tally) {
        memo.bound = memo.bound.min(tally.bound);
        if (memo.bound_mark - memo.bound) as f64 * UNIT > 1e-3 {
            (memo.bound_mark, memo.progress_round) = (memo.bound, round);
        }
        if tally.disagreement < 0.96 * memo.disagreement_mark {
            (memo.disagreement_mark, memo.progress_round) = (tally.disagreement, round);
        }
        if self.is_exact && tally.is_sending {
            memo.progress_round = round;
        }
    }

    fn event(&self, mut event: Value, round: Round, memo: &Memo, tally: &Tally) -> Value {
        event["round"] = json!(round);
        // T log Z grows with T, so a bound at a higher temperature holds at a lower one.
        let bound = memo.bound as f64 * UNIT * (self.temperature / self.config.temperature);
        event["log_z_bound"] = json!(bound + bound.abs() * 4.0 * f64::EPSILON);
        event["disagreement"] = json!(tally.disagreement);
        if !tally.lacks_beliefs {
            event["digest"] = json!(tally.digest.to_string());
        }
        event
    }
}
