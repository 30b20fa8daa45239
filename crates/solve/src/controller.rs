//! Adds up a round, reports it, and decides whether the job ends.
//!
//! A job has *converged* when its gap is within the tolerance and no flat area is still owed its attempt from coarse to
//! fine. It has *stalled* when no tile has any work left to do.

use seamline_model::report::{self, Digest, Status};
use seamline_model::{Round, TileId, Tiling, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::wake::Balance;
use crate::{LabelConfig, codec};

/// Rounds from a verdict to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// Tiles work by turns, so none has work left once this many rounds have passed without any.
const IDLE_ROUNDS: Round = 2;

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
    /// The tiles for whose attempt from coarse to fine the job waits.
    pub attempts_owed: u32,
    /// The worst tile. In one tile's sums, that tile.
    pub worst: TileGap,
    /// Sums over all rounds so far.
    pub steps: u64,
    pub border_bytes: u64,
    pub pixel_sweeps: u64,
    pub digest: Digest,
    /// For one tile's next round, as in [`Situation`](crate::wake::Situation). They mean nothing in a total.
    pub own: Balance,
    pub shared: Balance,
    pub heard: Option<u32>,
    pub is_lifted_area: bool,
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
            attempts_owed: self.attempts_owed + other.attempts_owed,
            steps: self.steps + other.steps,
            worst: if rank(self.worst) < rank(other.worst) { other.worst } else { self.worst },
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_sweeps: self.pixel_sweeps + other.pixel_sweeps,
            digest: self.digest.merge(other.digest),
            own: self.own + other.own,
            shared: self.shared + other.shared,
            is_lifted_area: self.is_lifted_area || other.is_lifted_area,
            heard: self.heard.max(other.heard),
        }
    }
}

/// What the tiles are told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Directive {
    /// How often to halve the tolerance. Some tiles cannot reach it, and the others must make up for them.
    halvings: u8,
    release: u8,
}

impl Directive {
    pub fn tighten(self, tolerance: f64, is_lifted_area: bool) -> f64 {
        let leeway = if is_lifted_area { [1e30, 8.0, 8.0, 3.0, 3.0, 1.0][self.release as usize] } else { 1.0 };
        tolerance.max(1e-12) * leeway / f64::from(1 << self.halvings)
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

pub(crate) struct Controller {
    pub config: LabelConfig,
    pub tiling: Tiling,
    pub shift: u32,
}

impl Controller {
    pub fn verdict(&self, round: Round, mut state: ControllerState, sums: PartialSums) -> Verdict {
        if round == 0 {
            return Verdict::default();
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
        if sums.is_lifted_area && sums.attempts_owed == 0 && state.directive.release < 5 {
            state.directive.release += 1;
            state.busy_round = round + LAG;
        }
        // Tiles that have retired in debt leave less of the tolerance to the others, who are asked for more if that can do.
        let allowed = self.config.tolerance * sums.bound as f64;
        let can_make_up = (sums.retired_gap as f64) < allowed && state.directive.halvings < HALVINGS_MAX;
        if round >= state.busy_round + IDLE_ROUNDS && can_make_up {
            state.directive.halvings += 1;
            state.busy_round = round + LAG;
        }
        let has_stalled = match self.config.patience {
            Some(patience) => round - state.progress_round >= patience,
            None => round >= state.busy_round + IDLE_ROUNDS,
        };
        let is_last = round >= self.config.max_rounds || (crate::schedule::knob("STOP", 0.0) > 0.0 && sums.attempts_owed == 0);
        let is_sure = excess == 0 || sums.attempts_owed == 0;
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
        Verdict {
            report: Some(self.event(json!({"event": "round"}), round, &state, &state.best).to_string()),
            directive: if state.directive.halvings + state.directive.release == 0 { Default::default() } else { codec::encode(&state.directive) },
            best_round: state.best_round,
            memo: codec::encode(&state),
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
