//! Adds up a round, reports it, sets the temperature, and decides whether the job ends.
//!
//! Message passing at temperature 0 is quick, but can come to rest above the optimum of the linear program. Above 0 the
//! dual is smooth, and there is only one place to rest. So a job that stops closing its gap is warmed, cooled in steps
//! as each smooth dual settles, and finished at 0. Whatever the temperature, the reported bound is the dual at 0.

use seamline_model::graph::Score;
use seamline_model::report::{self, Digest, Status};
use seamline_model::{Decision, Round, codec};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::LabelConfig;
use crate::ending;
use crate::scores::is_forbidden;

/// The rounds without progress after which a job is warmed, after which it has stalled, and after which it gives up
/// looking for an allowed labeling.
const COLD_PATIENCE: Round = 6;
const PATIENCE: Round = 40;
const SEARCH_PATIENCE: Round = 200;

/// The rounds over which a smooth dual's fall is measured, and the most at one temperature.
const WINDOW: Round = 4;
const LEVEL_ROUNDS_MAX: Round = 100;
/// A smooth dual has settled when it falls by less than this share of its height above the bound.
const SETTLED: f64 = 0.002;
/// Cooling ends when that height is this share of the gap, or is within the tolerance.
const FINE: f64 = 0.001;

/// After this many rounds without progress, tiles that sleep within the tolerance are asked for more.
const ROUNDS_BEFORE_SQUEEZE: Round = 3;

/// What a user can do about a job that has stalled.
const LOOSE_HINT: &str = "the labeling may be optimal all the same; --tighten may bring the bound closer to it";

/// The sums of some tiles for one round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct PartialSums {
    /// In the model's units. The score leaves out the forbidden entries, which are counted.
    pub ceiling: i128,
    pub score: i128,
    pub violations: u64,
    /// Whether it is proven that no labeling is allowed.
    pub is_infeasible: bool,
    /// In the solver's units: the dual at 0 and at the round's temperature.
    pub bound: i128,
    pub warm_dual: i128,
    pub temperature: f64,
    pub factors: u64,
    pub cycles: u64,
    pub links: u64,
    pub cut_regions: u64,
    /// By these a tile decides whether to sleep: its part of the gap, with half of each of its links, and what its
    /// labeling loses against the ceiling. The controller does not read them.
    pub slack: f64,
    pub energy: f64,
    /// Whether one of the tile's seams says that its district is being searched, which keeps it awake too.
    pub is_searching: bool,
    /// Sums over all rounds so far.
    pub border_bytes: u64,
    pub variable_sweeps: u64,
    pub digest: Digest,
}

impl PartialSums {
    /// Adds an entry of the labeling.
    pub fn count(&mut self, entry: Score) {
        if is_forbidden(entry) { self.violations += 1 } else { self.score += i128::from(entry) }
    }

    pub fn merge(self, other: PartialSums) -> PartialSums {
        PartialSums {
            ceiling: self.ceiling + other.ceiling,
            score: self.score + other.score,
            violations: self.violations + other.violations,
            is_infeasible: self.is_infeasible || other.is_infeasible,
            bound: self.bound + other.bound,
            warm_dual: self.warm_dual + other.warm_dual,
            temperature: self.temperature.max(other.temperature),
            factors: self.factors + other.factors,
            cycles: self.cycles + other.cycles,
            links: self.links + other.links,
            cut_regions: self.cut_regions + other.cut_regions,
            slack: self.slack.max(other.slack),
            energy: self.energy.max(other.energy),
            is_searching: self.is_searching || other.is_searching,
            border_bytes: self.border_bytes + other.border_bytes,
            variable_sweeps: self.variable_sweeps + other.variable_sweeps,
            digest: self.digest.merge(other.digest),
        }
    }

    fn allowed_score(&self) -> Option<i128> {
        (self.violations == 0).then_some(self.score)
    }
}

/// What the tiles are told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Directive {
    /// In the solver's units.
    pub temperature: f64,
    /// Whether to add frustrated cycles.
    pub tightens: bool,
    /// How often to halve the tolerance. Some tiles cannot reach it, and the others must make up for them.
    pub squeeze: u8,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ControllerState {
    /// The best allowed labeling's round and sums; round 0 if there is none yet.
    best_round: Round,
    best: PartialSums,
    /// The least bound, in the solver's units, and the last round that had it.
    bound: i128,
    bound_round: Round,
    /// The bound and the best score when the job last made progress, and that round.
    progress_bound: i128,
    progress_score: Option<i128>,
    progress_round: Round,
    directive: Directive,
    was_warmed: bool,
    /// The first round at this temperature.
    level_round: Round,
    window: Option<Window>,
}

/// How things stood when the controller began to measure a smooth dual's fall.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Window {
    round: Round,
    warm_dual: i128,
    cycles: u64,
}

impl ControllerState {
    fn score(&self) -> Option<i128> {
        (self.best_round > 0).then_some(self.best.score)
    }
}

pub(super) struct Controller {
    pub config: LabelConfig,
    pub fraction_bits: u32,
    pub extra_bits: u32,
    pub lag: Round,
    pub variables: u64,
}

impl Controller {
    pub fn decision(&self, round: Round, mut controller_state: ControllerState, partial_sums: PartialSums) -> Decision {
        if round == 0 {
            return Decision::default();
        }
        if round == 1 || partial_sums.bound <= controller_state.bound {
            (controller_state.bound, controller_state.bound_round) = (partial_sums.bound, round);
        }
        if partial_sums.allowed_score().is_some() && partial_sums.allowed_score() >= controller_state.score() {
            (controller_state.best, controller_state.best_round) = (partial_sums, round);
        }
        assert!(
            controller_state
                .score()
                .is_none_or(|score| !partial_sums.is_infeasible && score <= self.bound(&controller_state)),
            "a bound is below a score"
        );
        self.note_progress(round, &mut controller_state, &partial_sums);
        self.steer(round, &mut controller_state, &partial_sums);

        let is_within = self
            .gap(&controller_state, &partial_sums, controller_state.score())
            .is_some_and(|gap| gap <= self.config.tolerance);
        let patience =
            self.config.patience.unwrap_or(if controller_state.best_round == 0 { SEARCH_PATIENCE } else { PATIENCE });
        let has_stalled = controller_state.was_warmed
            && controller_state.directive.temperature == 0.0
            && round - controller_state.progress_round >= patience;
        let status = Status::of(is_within, has_stalled || partial_sums.is_infeasible, round >= self.config.max_rounds);
        Decision {
            report: Some(self.event(json!({"event": "round"}), round, &controller_state, &partial_sums).to_string()),
            ending: status.map(|status| self.ending(status, round, &controller_state, &partial_sums).to_string()),
            directive: codec::encode(&controller_state.directive),
            best_round: controller_state.best_round,
            controller_state: codec::encode(&controller_state),
        }
    }

    /// The optimum is a whole number of the model's units, so a bound on it may be rounded down.
    fn bound(&self, controller_state: &ControllerState) -> i128 {
        controller_state.bound >> self.extra_bits
    }

    fn gap(&self, controller_state: &ControllerState, partial_sums: &PartialSums, score: Option<i128>) -> Option<f64> {
        report::gap(self.bound(controller_state) - score?, partial_sums.ceiling - self.bound(controller_state))
    }

    /// How far the bound lies below the ceiling, in the solver's units.
    fn depth(&self, controller_state: &ControllerState, partial_sums: &PartialSums) -> i128 {
        (partial_sums.ceiling << self.extra_bits) - controller_state.bound
    }

    /// What is left to close, in the solver's units. Without a labeling, a guess.
    fn excess(&self, controller_state: &ControllerState, partial_sums: &PartialSums) -> i128 {
        let guess = (self.depth(controller_state, partial_sums) / 10).max(1 << (self.fraction_bits + self.extra_bits));
        controller_state.score().map_or(guess, |score| controller_state.bound - (score << self.extra_bits))
    }

    /// Progress is the first allowed labeling, or a bound and a score that have closed some of the gap between them.
    fn note_progress(&self, round: Round, controller_state: &mut ControllerState, partial_sums: &PartialSums) {
        let closed = match (controller_state.progress_score, controller_state.score()) {
            (None, Some(_)) => i128::MAX,
            (before, now) => {
                let gain = now.unwrap_or(0) - before.unwrap_or(0);
                controller_state.progress_bound - controller_state.bound + (gain << self.extra_bits)
            }
        };
        let share = if controller_state.was_warmed { 50 } else { 10 };
        if round == 1 || closed > self.excess(controller_state, partial_sums) / share {
            (controller_state.progress_bound, controller_state.progress_score, controller_state.progress_round) =
                (controller_state.bound, controller_state.score(), round);
        }
    }

    /// Asks more of the tiles when progress stops: first a finer tolerance, then warmth.
    fn steer(&self, round: Round, controller_state: &mut ControllerState, partial_sums: &PartialSums) {
        let waited = round - controller_state.progress_round;
        if waited >= ROUNDS_BEFORE_SQUEEZE {
            controller_state.directive.squeeze = (controller_state.directive.squeeze + 1).min(8);
        }
        let excess = self.excess(controller_state, partial_sums) as f64;
        if !controller_state.was_warmed && waited >= COLD_PATIENCE {
            let temperature = (excess / (partial_sums.factors as f64).max(1.0).sqrt()).max(1.0);
            let depth = self.depth(controller_state, partial_sums) as f64;
            let temperature = temperature.min((depth + excess) / (partial_sums.factors as f64).max(1.0));
            controller_state.directive =
                Directive { temperature, tightens: self.config.tighten, ..controller_state.directive };
            (controller_state.was_warmed, controller_state.level_round) = (true, round);
        } else if controller_state.directive.temperature > 0.0
            && partial_sums.temperature == controller_state.directive.temperature
        {
            self.cool(round, controller_state, partial_sums, excess);
        }
    }

    /// Lowers the temperature once the smooth dual falls by little against its height above the bound.
    fn cool(&self, round: Round, controller_state: &mut ControllerState, partial_sums: &PartialSums, excess: f64) {
        let now = Window { round, warm_dual: partial_sums.warm_dual, cycles: partial_sums.cycles };
        let start = *controller_state.window.get_or_insert(now);
        if round < start.round + WINDOW {
            return;
        }
        let (fall, height) =
            ((start.warm_dual - now.warm_dual) as f64, (partial_sums.warm_dual - partial_sums.bound) as f64);
        controller_state.window = Some(now);
        let has_settled = fall.abs() < SETTLED * height && start.cycles == now.cycles;
        if has_settled || round >= controller_state.level_round + LEVEL_ROUNDS_MAX {
            let depth = self.depth(controller_state, partial_sums) as f64;
            let is_fine = height < (self.config.tolerance.min(1e-3) * depth).max(FINE * excess)
                || partial_sums.temperature < 16.0;
            controller_state.directive.temperature = if is_fine { 0.0 } else { partial_sums.temperature / 2.0 };
            (controller_state.level_round, controller_state.window, controller_state.progress_round) =
                (round, None, round);
        }
    }

    /// A number in the model's own units: an exact integer for a model of integers.
    fn number(&self, units: i128) -> Value {
        match self.fraction_bits {
            0 => json!(units as i64),
            bits => json!(units as f64 / (1u128 << bits) as f64),
        }
    }

    fn event(
        &self,
        mut event: Value,
        round: Round,
        controller_state: &ControllerState,
        labeling: &PartialSums,
    ) -> Value {
        let score = labeling.allowed_score();
        event["round"] = json!(round);
        event["bound"] = if labeling.is_infeasible { Value::Null } else { self.number(self.bound(controller_state)) };
        event["score"] = score.map_or(Value::Null, |score| self.number(score));
        event["gap"] = json!(self.gap(controller_state, labeling, score));
        event["temperature"] = json!(labeling.temperature / (1u128 << (self.fraction_bits + self.extra_bits)) as f64);
        event["digest"] = json!(labeling.digest.to_string());
        event
    }

    fn ending(
        &self,
        status: Status,
        round: Round,
        controller_state: &ControllerState,
        partial_sums: &PartialSums,
    ) -> Value {
        let labeling = if controller_state.best_round == 0 { partial_sums } else { &controller_state.best };
        let mut done = self.event(json!({"event": "done", "status": status}), round, controller_state, labeling);
        if partial_sums.is_infeasible {
            ending::fail_as_infeasible(&mut done);
        } else if controller_state.best_round == 0 {
            let reason = format!("no allowed labeling was found in {round} rounds, though there may be one");
            ending::fail(&mut done, "no_labeling", &reason);
        } else if status == Status::Stalled && !self.config.tighten {
            done["hint"] = json!(LOOSE_HINT);
        }
        done["best_round"] = json!(controller_state.best_round);
        done["bound_round"] = json!(controller_state.bound_round);
        done["stats"] = json!({
            "cut_edges": partial_sums.cut_regions,
            "border_bytes": partial_sums.border_bytes,
            "links": partial_sums.links,
            "cycles": partial_sums.cycles,
            "sweeps": partial_sums.variable_sweeps as f64 / self.variables as f64,
        });
        done
    }
}
