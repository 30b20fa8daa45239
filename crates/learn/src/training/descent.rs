//! The policy of a job whose tiles take turns: stochastic descent, in cycles that end with a round of all tiles.
//!
//! A round's gradient is that of a few tiles, so no secant can be taken from it. The step is the gradient over the
//! model's guess at its Hessian, times a rate that is small enough for the lag, and falls to 0 within a cycle. The
//! *closing* round then measures the objective, the gradient and the disagreement of all tiles at the weights that the
//! cycle has reached. Only such a round can end the job as converged.

use seamline_model::Round;
use seamline_model::codec::Packed;
use seamline_model::controller::{Assessment, Policy, Standing};
use seamline_model::report::Status;
use serde::{Deserialize, Serialize};

use super::policy::{GAIN_MIN, Iterate, Report, Summary};
use super::{Sums, Trainer, encode_weights};

/// The rounds of a cycle before its closing one. There are never more turns.
pub const TURNS_MAX: u32 = 64;
/// The rate is at most this, and at most this over the lag.
const RATE_MAX: f64 = 0.3;
const RATE_TIMES_LAG: f64 = 1.2;
/// It falls over so many of a cycle's last rounds.
const COOLING: f64 = 32.0;
/// The weights have settled if the gradient of all tiles promises no more than this part of the tolerance.
const PROMISE_MAX: f64 = 0.5;
/// A job has stalled after so many cycles without a gain.
const PATIENCE: u32 = 3;
/// The curvatures are averaged over about so many rounds, since a rare class is not in each.
const MEMORY: u32 = 16;

/// What the tiles do in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Those whose turn has this number are awake.
    Turn(u32),
    /// All are.
    Closing,
}

pub struct Descent {
    pub trainer: Trainer,
    /// Each tile is awake in one of so many rounds.
    pub turns: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    now: Iterate,
    /// The closing round with the least objective, or the latest round until there is one.
    best: Iterate,
    border_bytes: u64,
    curvature: Vec<f32>,
    /// The mean square of the latest turns' gradients.
    turn_gradient_square: f64,
    /// The weights that it sent out, before they are scaled.
    sent: Vec<f32>,
}

impl Descent {
    pub fn phase(&self, round: Round) -> Phase {
        match round % (TURNS_MAX + 1) {
            TURNS_MAX => Phase::Closing,
            step => Phase::Turn(step % self.turns),
        }
    }

    /// The number of a round's cycle, from 0.
    pub fn cycle(&self, round: Round) -> u32 {
        round / (TURNS_MAX + 1)
    }

    /// That of the step to the weights of a round. Each cycle has half of the last one's.
    fn rate(&self, round: Round) -> f64 {
        let (cycle, left) = (self.cycle(round), TURNS_MAX + 1 - round % (TURNS_MAX + 1));
        let first = RATE_MAX.min(RATE_TIMES_LAG / f64::from(self.trainer.schedule.lag));
        first * (f64::from(left) / COOLING).min(1.0) / f64::from(1 << cycle.min(16))
    }

    fn sent(&self, history: &[State], ago: Round) -> Vec<f32> {
        history.iter().nth_back(ago as usize - 1).map_or_else(|| self.trainer.start(), |state| state.sent.clone())
    }

    /// Whether the beliefs of a closing round agree, and its gradient promises next to nothing, or a whole cycle has
    /// gained as little.
    ///
    /// With tens of thousands of weights the gradient stays large, so two weaker signs count too. From the second cycle
    /// on, it may be within its standard error among the turns (Mahsereci, Balles, Lassner and Hennig 2017): other
    /// annotations of the same ground would pull as hard in another direction. From the third on, the gain may be within
    /// the tolerance. Gains halve with the rate, so all later cycles together would gain about as much as that one.
    fn has_converged(&self, round: Round, now: Report, earlier: Option<Report>, turn_gradient_square: f64) -> bool {
        let tolerance = self.trainer.schedule.tolerance;
        let promised = now.gradient * now.gradient / 2.0;
        let gain = earlier.map_or(f64::INFINITY, |earlier| earlier.objective - now.objective);
        let is_noise = earlier.is_some() && 2.0 * promised * f64::from(self.turns) <= turn_gradient_square;
        let loss = |report: Report| report.objective - report.disagreement;
        let is_spent = self.cycle(round) >= 2 && earlier.is_some_and(|earlier| loss(earlier) - loss(now) < tolerance);
        let is_level = gain >= -tolerance
            && (gain < GAIN_MIN * tolerance || is_noise || is_spent)
            && promised <= now.objective.max(tolerance);
        now.disagreement <= tolerance && (promised <= PROMISE_MAX * tolerance || is_level || self.trainer.keeps_start)
    }
}

impl Policy for Descent {
    type Sums = Sums;
    type State = State;
    /// The weights, already scaled: most tiles sleep, and the others should not each scale them.
    type Directive = Packed;
    type Report = Report;
    type Summary = Option<Summary>;

    fn lag(&self) -> Round {
        self.trainer.schedule.lag
    }

    fn max_rounds(&self) -> Round {
        self.trainer.schedule.max_rounds
    }

    fn assess(&self, round: Round, sums: &Sums, state: &mut State, history: &[State]) -> Assessment {
        let (trainer, is_closing) = (&self.trainer, self.phase(round) == Phase::Closing);
        let sums = &sums.times(if is_closing { 1 } else { self.turns });
        let point = trainer.point(self.sent(history, self.lag()), sums);
        let mut curvature = trainer.curvature(&point, sums);
        state.curvature.resize(curvature.len(), 0.0);
        for (usual, now) in state.curvature.iter_mut().zip(&mut curvature) {
            *usual += (*now as f32 - *usual) / (round + 1).min(MEMORY) as f32;
            *now = if is_closing { *now } else { (*now + f64::from(*usual)) / 2.0 };
        }
        let (now, mut step) = trainer.measure(round, &point, sums, &curvature);
        state.border_bytes += sums.border_bytes;
        if !is_closing {
            let square = now.report.gradient * now.report.gradient;
            state.turn_gradient_square += (square - state.turn_gradient_square) / f64::from((round + 1).min(MEMORY));
        }

        let earlier = Some(state.best.report).filter(|_| self.phase(state.best.round) == Phase::Closing);
        let has_converged = is_closing && self.has_converged(round, now.report, earlier, state.turn_gradient_square);
        let is_best = earlier.is_none_or(|earlier| is_closing && now.report.objective < earlier.objective);
        state.now = now;
        if is_best || has_converged {
            state.best = now;
        }

        trainer.metric.restrain(&mut step);
        let rate = if trainer.keeps_start { 0.0 } else { self.rate(round.saturating_add(self.lag())) };
        state.sent = self.sent(history, 1);
        for ((weight, step), parameter) in state.sent.iter_mut().zip(step).zip(&trainer.parameters) {
            *weight = ((f64::from(*weight) - rate * step) as f32).clamp(parameter.limits.0, parameter.limits.1);
        }
        // A few tiles may have any objective, so only one that is no number, or a closing round's, counts.
        let objective = if is_closing || !now.report.objective.is_finite() { now.report.objective } else { 0.0 };
        if let Some(failed) = trainer.divergence(round, objective, state.best.report.objective.abs(), &state.sent) {
            state.sent = point.weights;
            return failed;
        }
        Assessment {
            standing: if has_converged { Standing::Converged } else { Standing::Open },
            stalls_at: Some(state.best.round.saturating_add(PATIENCE * (TURNS_MAX + 1))),
            best_round: state.best.round,
            lacks_outputs: false,
        }
    }

    fn direct(&self, _: Round, state: &mut State, _: bool) -> Packed {
        Packed(encode_weights(&self.trainer.weights(&state.sent)))
    }

    fn report(&self, _: &Sums, state: &State) -> Report {
        state.now.report
    }

    fn summarise(&self, status: Option<Status>, _: &Sums, state: &State) -> Option<Summary> {
        status.map(|_| self.trainer.summary(state.best, state.border_bytes, self.turns))
    }
}
