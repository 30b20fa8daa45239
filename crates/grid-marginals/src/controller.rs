//! Adds up a round, reports it, asks for beliefs when they are needed, and decides whether the job ends.
//!
//! Beliefs are as large as the model, so records carry them only when asked: once the beliefs agree, in the last round
//! allowed, and at rare checkpoints for those who fetch a running job. A job ends only with a round that has them all.

use seamline_model::codec::{decode, encode};
use seamline_model::report::{Digest, Status};
use seamline_model::{Decision, Round, Tiling};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::MarginalsConfig;

/// Rounds from a decision to the tiles.
pub(crate) const LAG: Round = 4;

/// The rounds whose beliefs are saved in any case.
const CHECKPOINTS: [Round; 5] = [16, 64, 256, 1024, 4096];

/// A job has stalled after this many rounds without progress.
const PATIENCE: Round = 100;

/// The nats in a unit of the partial sums' bounds.
const UNIT: f64 = 1.0 / (1u64 << 40) as f64;

/// The sums of some tiles for one round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialSums {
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
    /// In one tile's partial sums, a hash of its part of the model, if that could change.
    pub input: u64,
}

impl PartialSums {
    /// A tile's part of the bound, rounded up.
    pub fn bound_of(dual: f64, slack: f64) -> i128 {
        assert!(dual.is_finite() && slack.is_finite(), "a tile's bound is {dual} + {slack}");
        ((dual + slack).next_up() / UNIT).ceil() as i128
    }

    pub fn merge(self, other: PartialSums) -> PartialSums {
        PartialSums {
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
pub(crate) struct ControllerState {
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

pub(crate) struct Controller {
    pub config: MarginalsConfig,
    pub tiling: Tiling,
    /// Whether the model is a chain. Its job runs until no message changes at all, which makes the answer exact.
    pub is_exact: bool,
    /// The temperature of the tiles, which may be above that of the config.
    pub temperature: f64,
}

impl Controller {
    /// Whether the records of this round must carry beliefs.
    pub fn wants_beliefs(&self, round: Round, directive: &[u8]) -> bool {
        round == self.config.max_rounds || (round > 0 && round == decode::<Round>(directive))
    }

    pub fn decision(&self, round: Round, mut controller_state: ControllerState, partial_sums: PartialSums) -> Decision {
        if round == 0 {
            (controller_state.bound, controller_state.bound_mark, controller_state.disagreement_mark) =
                (partial_sums.bound, partial_sums.bound, 1.0);
        }
        self.note_progress(round, &mut controller_state, &partial_sums);
        let agrees = partial_sums.disagreement <= self.config.tolerance && !(self.is_exact && partial_sums.is_sending);
        let status =
            Status::of(agrees, round - controller_state.progress_round >= PATIENCE, round >= self.config.max_rounds);
        let due = round.saturating_add(LAG);
        if (status.is_some() && controller_state.asked_round <= round)
            || due == self.config.max_rounds
            || CHECKPOINTS.contains(&due)
        {
            controller_state.asked_round = due;
        }
        if !partial_sums.lacks_beliefs {
            controller_state.best_round = round;
        }
        let ending = status.filter(|_| !partial_sums.lacks_beliefs).map(|status| {
            let mut done =
                self.event(json!({"event": "done", "status": status}), round, &controller_state, &partial_sums);
            done["tile"] = json!(self.tiling.edge());
            done["stats"] = json!({
                "cut_edges": self.tiling.cut_edges(),
                "border_bytes": partial_sums.border_bytes,
                "passes": partial_sums.pixel_passes as f64 / self.tiling.shape().pixels() as f64,
            });
            done.to_string()
        });
        Decision {
            report: (round > 0)
                .then(|| self.event(json!({"event": "round"}), round, &controller_state, &partial_sums).to_string()),
            directive: encode(&controller_state.asked_round),
            best_round: controller_state.best_round,
            controller_state: encode(&controller_state),
            ending,
        }
    }

    /// Progress is a fall of 4% in the disagreement, or of a thousandth of a nat in the bound. On a chain it is any
    /// message that is still on its way.
    fn note_progress(&self, round: Round, controller_state: &mut ControllerState, partial_sums: &PartialSums) {
        controller_state.bound = controller_state.bound.min(partial_sums.bound);
        if (controller_state.bound_mark - controller_state.bound) as f64 * UNIT > 1e-3 {
            (controller_state.bound_mark, controller_state.progress_round) = (controller_state.bound, round);
        }
        if partial_sums.disagreement < 0.96 * controller_state.disagreement_mark {
            (controller_state.disagreement_mark, controller_state.progress_round) = (partial_sums.disagreement, round);
        }
        if self.is_exact && partial_sums.is_sending {
            controller_state.progress_round = round;
        }
    }

    fn event(
        &self,
        mut event: Value,
        round: Round,
        controller_state: &ControllerState,
        partial_sums: &PartialSums,
    ) -> Value {
        event["round"] = json!(round);
        // T log Z grows with T, so a bound at a higher temperature holds at a lower one.
        let bound = controller_state.bound as f64 * UNIT * (self.temperature / self.config.temperature);
        event["log_z_bound"] = json!(bound + bound.abs() * 4.0 * f64::EPSILON);
        event["disagreement"] = json!(partial_sums.disagreement);
        if !partial_sums.lacks_beliefs {
            event["digest"] = json!(partial_sums.digest.to_string());
        }
        event
    }
}
