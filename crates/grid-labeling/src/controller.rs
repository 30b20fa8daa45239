//! Adds up a round, reports it, and decides whether the job ends.
//!
//! A job has *converged* when its gap is within the tolerance and no flat area is still owed its attempt from coarse to
//! fine. It has *stalled* when no tile has any work left to do.

use seamline_model::report::{self, Digest, Status};
use seamline_model::{Decision, Round, TileId, Tiling};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::wake::Surroundings;
use crate::{LabelConfig, codec};

/// Rounds from a decision to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// Tiles work by turns, so none has work left once this many rounds have passed without any.
const IDLE_ROUNDS: Round = 2;

/// Flat areas that are released start with 2 to the power of this times the tolerance, and lose half of it each round.
const LEEWAY_MAX: u8 = 4;

/// The tolerance of the tiles is halved at most this many times.
const HALVINGS_MAX: u8 = 3;

/// The sums of some tiles for one round. Energies are in the job's units.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialSums {
    /// In the model's units.
    pub ceiling: i128,
    pub energy: i128,
    /// A lower bound on the energy.
    pub bound: i128,
    /// The part of the gap in tiles that have stopped making progress.
    pub retired_gap: i128,
    /// Whether a flat area is still owed its attempt from coarse to fine, and whether any has had it.
    pub is_attempt_owed: bool,
    pub is_any_lifted: bool,
    /// The worst tile. In one tile's sums, that tile.
    pub worst: TileGap,
    /// Sums over all rounds so far.
    pub steps: u64,
    pub border_bytes: u64,
    pub pixel_sweeps: u64,
    pub digest: Digest,
    /// For one tile's next round. A total has none.
    pub surroundings: Surroundings,
}

/// A tile's part of the gap and of the bound, with half of each of its seams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TileGap {
    pub tile: TileId,
    pub local_gap: i64,
    pub bound: i64,
}

impl TileGap {
    fn ratio(self) -> f64 {
        self.local_gap as f64 / self.bound.max(1) as f64
    }
}

impl PartialSums {
    pub fn merge(self, other: PartialSums) -> PartialSums {
        let rank = |worst: TileGap| (worst.ratio(), worst.tile, worst.local_gap, worst.bound.abs());
        PartialSums {
            ceiling: self.ceiling + other.ceiling,
            energy: self.energy + other.energy,
            bound: self.bound + other.bound,
            retired_gap: self.retired_gap + other.retired_gap,
            is_attempt_owed: self.is_attempt_owed || other.is_attempt_owed,
            is_any_lifted: self.is_any_lifted || other.is_any_lifted,
            steps: self.steps + other.steps,
            worst: if rank(self.worst) < rank(other.worst) { other.worst } else { self.worst },
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_sweeps: self.pixel_sweeps + other.pixel_sweeps,
            digest: self.digest.merge(other.digest),
            surroundings: Surroundings::default(),
        }
    }
}

/// What the tiles are told. Most jobs end without it: it only ever asks for more than the tiles would do by themselves.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Directive {
    /// How often the tolerance is halved, to make up for the tiles that have retired in debt.
    halvings: u8,
    /// A flat area has little energy, so it is often still in debt after its attempt, and the land makes up for that.
    /// It rests until it is released, and then has 2 to the power of this times the tolerance, so the worst go first.
    leeway: Option<u8>,
}

impl Directive {
    pub fn tighten(self, tolerance: f64) -> f64 {
        tolerance / f64::from(1 << self.halvings)
    }

    /// The gap above which a tile wakes, unless it is to rest.
    pub fn limit(self, tolerance: f64, is_lifted: bool) -> Option<f64> {
        let leeway = if is_lifted { self.leeway? } else { 0 };
        Some(self.tighten(tolerance) * f64::from(1 << leeway))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ControllerState {
    /// The best labeling's round and sums.
    best_round: Round,
    best: PartialSums,
    /// The highest lower bound, in the model's units, and the last round that had it.
    bound: i128,
    bound_round: Round,
    /// The tiles' steps so far, and the last round in which one made any or a directive is due.
    steps: u64,
    busy_round: Round,
    /// The gap when it last fell by a twenty-fifth, and that round.
    gap_mark: i128,
    progress_round: Round,
    directive: Directive,
}

impl ControllerState {
    /// Asks the tiles for more, if what they do by themselves has not met the gap.
    fn direct(&mut self, round: Round, sums: &PartialSums, tolerance: f64) {
        let before = self.directive;
        if sums.is_any_lifted && !sums.is_attempt_owed {
            self.directive.leeway = Some(before.leeway.map_or(LEEWAY_MAX, |leeway| leeway.saturating_sub(1)));
        }
        let is_idle = self.directive == before && round >= self.busy_round + IDLE_ROUNDS;
        let can_make_up = (sums.retired_gap as f64) < tolerance * sums.bound as f64;
        if is_idle && can_make_up && before.halvings < HALVINGS_MAX {
            self.directive.halvings += 1;
        }
        if self.directive != before {
            self.busy_round = round + LAG;
        }
    }
}

pub(crate) struct Controller {
    pub config: LabelConfig,
    pub tiling: Tiling,
    pub shift: u32,
}

impl Controller {
    pub fn decision(&self, round: Round, mut state: ControllerState, sums: PartialSums) -> Decision {
        if round == 0 {
            return Decision::default();
        }
        // The optimum is a whole number, so a bound on it may be rounded up.
        let bound = -(-sums.bound >> self.shift);
        if round == 1 || bound >= state.bound {
            (state.bound, state.bound_round) = (bound, round);
        }
        if round == 1 || sums.energy <= state.best.energy {
            (state.best, state.best_round) = (sums, round);
        }
        let excess = (state.best.energy >> self.shift) - state.bound;
        assert!(excess >= 0, "a bound is below a score");
        let is_within = self.gap(&state, &state.best).is_some_and(|gap| gap <= self.config.tolerance);

        if std::mem::replace(&mut state.steps, sums.steps) != sums.steps {
            state.busy_round = state.busy_round.max(round);
        }
        if round == 1 || 25 * excess <= 24 * state.gap_mark {
            (state.gap_mark, state.progress_round) = (excess, round);
        }
        state.direct(round, &sums, self.config.tolerance);
        let has_stalled = match self.config.patience {
            Some(patience) => round - state.progress_round >= patience,
            None => round >= state.busy_round + IDLE_ROUNDS,
        };
        let is_last = round >= self.config.max_rounds;
        let is_sure = excess == 0 || !sums.is_attempt_owed;
        let status = Status::of(is_within && (is_sure || has_stalled || is_last), has_stalled, is_last);

        let ending = status.map(|status| {
            let mut done = self.event(json!({"event": "done", "status": status}), round, &state, &state.best);
            done["best_round"] = json!(state.best_round);
            done["bound_round"] = json!(state.bound_round);
            done["tile"] = json!(self.tiling.edge());
            done["stats"] = json!({
                "cut_edges": self.tiling.cut_edges(),
                "border_bytes": sums.border_bytes,
                "sweeps": sums.pixel_sweeps as f64 / self.tiling.shape().pixels() as f64,
            });
            done.to_string()
        });
        Decision {
            report: Some(self.event(json!({"event": "round"}), round, &state, &state.best).to_string()),
            directive: if state.directive == Directive::default() {
                Default::default()
            } else {
                codec::encode(&state.directive)
            },
            best_round: state.best_round,
            controller_state: codec::encode(&state),
            ending,
        }
    }

    /// `(bound - score) / (ceiling - bound)` for a labeling against the best bound.
    fn gap(&self, state: &ControllerState, labeling: &PartialSums) -> Option<f64> {
        report::gap((labeling.energy >> self.shift) - state.bound, state.bound)
    }

    fn event(&self, mut event: Value, round: Round, state: &ControllerState, labeling: &PartialSums) -> Value {
        let (worst, rect) = (labeling.worst, self.tiling.rect(labeling.worst.tile));
        let worst_gap = (worst.local_gap == 0 || worst.bound > 0).then(|| worst.ratio());
        event["round"] = json!(round);
        event["bound"] = json!((labeling.ceiling - state.bound) as i64);
        event["score"] = json!((labeling.ceiling - (labeling.energy >> self.shift)) as i64);
        event["gap"] = json!(self.gap(state, labeling));
        event["worst_tile"] = json!({"top": rect.top, "left": rect.left, "gap": worst_gap});
        event["digest"] = json!(labeling.digest.to_string());
        event
    }
}
