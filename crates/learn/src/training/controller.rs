//! One round's decision: the report, whether the job ends, and the weights for `lag` rounds later.

use std::ops::Range;

use seamline_model::report::{Digest, Status};
use seamline_model::{Decision, Round};
use serde_json::{Value, json};

use super::controller_state::{self, Head, Standing, Window, encode_weights};
use super::step::{Secant, newton};
use super::{Sums, Trainer, Unknown, WINDOW};
use crate::matrix::dot;

/// The part of the way to its target that the newest weights go, under a lag.
const BLEND: f64 = 0.7;
/// The most secants in a step.
const SECANTS_MAX: usize = 16;
/// An objective that rises by less than this part of itself may owe that to the rounding of messages.
const RISE: f64 = 1e-4;
/// An objective this many times the best means that the weights have run away.
const DIVERGED: f64 = 1e3;
/// The weights have settled once so many rounds, or two lags if that is more, have gained next to nothing.
const SETTLING: Round = 8;
/// That is this part of the tolerance.
const GAIN_MIN: f64 = 0.25;

/// The objective at one round's weights.
pub struct Point {
    weights: Vec<f32>,
    pub objective: f64,
    /// Of the objective times the number of examples.
    pub gradient: Vec<f64>,
    /// False for a weight that presses against a limit, and so takes no part in the step.
    free: Vec<bool>,
}

impl Point {
    /// A vector without its entries for the weights that are not free.
    fn masked(&self, entries: impl Iterator<Item = f64>) -> Vec<f64> {
        entries.zip(&self.free).map(|(entry, &is_free)| if is_free { entry } else { 0.0 }).collect()
    }
}

impl Trainer {
    /// For [`Program::decide`](seamline_model::Program::decide).
    pub fn decide(&self, round: Round, controller_states: &[u8], total: &[u8]) -> Decision {
        let (window, sums) =
            (Window { controller_states, weights: self.unknowns.len() }, Sums::decode(total, self.unknowns.len()));
        let point = self.point(window.sent(self.schedule.lag).unwrap_or_else(|| self.start()), &sums);
        let size = self.scale.size(&point.weights);
        let curvature: Vec<f64> = sums.curvature.iter().map(|sum| sum.get() / (size * size)).collect();
        let solve = |vector: &mut [f64]| self.metric.solve(&curvature, &self.unknowns, vector);
        let slope = point.masked(point.gradient.iter().copied());
        let mut solved = slope.clone();
        solve(&mut solved);

        // The gradient is measured in the metric, so the features' units do not matter. Half its square is about what
        // the objective has left to fall.
        let disagreement = sums.disagreement.get() / sums.variables.max(1) as f64;
        let now = Standing {
            round,
            at_limit: self.count_at_limit(&point.weights),
            // While beliefs disagree the estimate may be too low, and such a round must not pass for the best.
            objective: point.objective + disagreement,
            gradient: (dot(&slope, &solved) / self.examples).sqrt(),
            disagreement,
            digest: controller_state::digest(&self.scale.apply(&point.weights, &self.unknowns))
                .0
                .map(u128::to_le_bytes),
        };
        let (head, status) = self.review(&window, now, point.objective, sums.border_bytes);

        let mut step = newton(&slope, self.secants(&window, &point), solve);
        self.metric.restrain(&mut step);
        // The loss cannot fall below 0, so a step that promises more than that is too long.
        let (possible, promised) = (point.objective.max(0.0) * self.examples, dot(&slope, &step));
        let length = head.trust * if promised > possible { possible / promised } else { 1.0 };
        let next = self.follow(&window, &point, length, &step);

        let sane = -1.0..DIVERGED * (1.0 + head.best.objective.min(DIVERGED));
        let has_diverged = !sane.contains(&now.objective) || !next.iter().all(|weight| weight.is_finite());
        // Tiles that run ahead of the ending must still get weights that they can compute with.
        let directive = encode_weights(if has_diverged { &point.weights } else { &next });
        let ending =
            if has_diverged { Some(failure(now, head)) } else { status.map(|status| self.done(status, round, head)) };
        Decision {
            controller_state: controller_state::encode(head, &point.gradient, &directive),
            directive,
            report: (round > 0).then(|| event(json!({"event": "round"}), round, now).to_string()),
            best_round: if has_diverged { 0 } else { head.best.round },
            ending: ending.map(|ending| ending.to_string()),
        }
    }

    /// Takes a round's sums back through the scale, and adds the prior.
    pub fn point(&self, weights: Vec<f32>, sums: &Sums) -> Point {
        let (mut objective, mut gradient, mut free) = (sums.loss.get(), Vec::new(), Vec::new());
        // If every tile sleeps there are no sums at all.
        let mut slopes: Vec<f64> = sums.gradient.iter().map(|sum| sum.get()).collect();
        slopes.resize(weights.len(), 0.0);
        self.scale.pull_back(&weights, &self.unknowns, &mut slopes);
        for ((unknown, &weight), slope) in self.unknowns.iter().zip(&weights).zip(slopes) {
            let (distance, ridge) = (f64::from(weight) - f64::from(unknown.centre), f64::from(unknown.ridge));
            let slope = slope + ridge * distance;
            objective += ridge * distance * distance / 2.0;
            gradient.push(slope);
            free.push((weight > unknown.limits.0 || slope < 0.0) && (weight < unknown.limits.1 || slope > 0.0));
        }
        Point { weights, objective: objective / self.examples, gradient, free }
    }

    /// The head of this round's controller state, and the status with which the job ends now, if it does.
    fn review(&self, window: &Window, now: Standing, objective: f64, border_bytes: u64) -> (Head, Option<Status>) {
        let (schedule, last) = (self.schedule, window.head(1).unwrap_or(Head { trust: 1.0, ..Head::default() }));
        let best = if now.round <= 1 || now.objective < last.best.objective { now } else { last.best };
        let span = SETTLING.max(2 * schedule.lag);
        let least = |rounds: Range<Round>| {
            let reported = rounds.filter(|&ago| ago < now.round).filter_map(|ago| window.head(ago));
            reported.fold(f64::INFINITY, |least, head| least.min(head.objective))
        };
        let level = least(1..span).min(objective) + GAIN_MIN * schedule.tolerance;
        let has_settled = objective < level && least(span..2 * span) < level;
        let is_flat = now.gradient <= schedule.tolerance;
        let has_converged = now.round > 0 && now.disagreement <= schedule.tolerance && (has_settled || is_flat);
        // These weights came of a step from those of `lag` rounds ago. One bad step shows in that many rounds.
        let has_risen = window.head(schedule.lag).is_some_and(|then| objective > then.objective * (1.0 + RISE));
        let factor = if has_risen { 1.0 - 0.5 / f64::from(schedule.lag).sqrt() } else { 1.2 };
        let head = Head {
            objective,
            trust: (last.trust * factor).clamp(0.01, 1.0),
            best: if has_converged { now } else { best },
            border_bytes: last.border_bytes + border_bytes,
        };
        let has_stalled = now.round >= best.round + WINDOW;
        (head, Status::of(has_converged, has_stalled, now.round >= schedule.max_rounds))
    }

    /// A strength of 0 only says that a term is of no use, so it does not count.
    fn count_at_limit(&self, weights: &[f32]) -> u32 {
        let is_held = |(unknown, weight): &(&Unknown, &f32)| !unknown.is_fixed() && **weight >= unknown.limits.1;
        self.unknowns.iter().zip(weights).filter(is_held).count() as u32 + u32::from(self.scale.is_at_limit(weights))
    }

    /// Secants over half a lag each, end to end, from this round back.
    fn secants(&self, window: &Window, point: &Point) -> Vec<Secant> {
        let (lag, stride) = (self.schedule.lag, self.schedule.lag.div_ceil(2));
        let mut later = (point.weights.clone(), point.gradient.iter().map(|&slope| slope as f32).collect::<Vec<_>>());
        let difference = |later: &[f32], earlier: &[f32]| {
            point.masked(later.iter().zip(earlier).map(|(&later, &earlier)| f64::from(later) - f64::from(earlier)))
        };
        let secant = |ago: Round| {
            let then = (window.sent(ago + lag).unwrap_or_else(|| self.start()), window.gradient(ago)?);
            let secant = Secant { moved: difference(&later.0, &then.0), changed: difference(&later.1, &then.1) };
            later = then;
            Some(secant)
        };
        (stride..=WINDOW - lag).step_by(stride as usize).map_while(secant).take(SECANTS_MAX).collect()
    }

    /// Moves the newest weights towards the end of a step from this round's.
    fn follow(&self, window: &Window, point: &Point, length: f64, step: &[f64]) -> Vec<f32> {
        let newest = window.sent(1).unwrap_or_else(|| self.start());
        let blend = if self.schedule.lag == 1 { 1.0 } else { BLEND };
        let next = |(at, &Unknown { limits: (least, most), .. }): (usize, &Unknown)| {
            let (newest, target) = (f64::from(newest[at]), f64::from(point.weights[at]) - length * step[at]);
            ((newest + blend * (target - newest)) as f32).clamp(least, most)
        };
        self.unknowns.iter().enumerate().map(next).collect()
    }

    fn done(&self, status: Status, round: Round, head: Head) -> Value {
        let mut done = event(json!({"event": "done", "status": status}), round, head.best);
        done["best_round"] = json!(head.best.round);
        done["objective_kind"] = json!("estimate");
        done["weights_at_limit"] = json!(head.best.at_limit);
        if head.best.at_limit > 0 {
            done["hint"] = json!(
                "the weights of the edges have ended at a limit, so that and not the annotations has set them; \
                 annotate some places where classes meet"
            );
        }
        done["stats"] = json!({"cut_edges": self.cut_edges, "border_bytes": head.border_bytes});
        done
    }
}

fn failure(now: Standing, head: Head) -> Value {
    let reason = format!(
        "training diverged in round {}: the objective is {:e}, and was {:e} at best; \
         look for extreme features or weights to start from, or raise --regularisation",
        now.round, now.objective, head.best.objective
    );
    json!({"event": "failed", "status": "diverged", "round": now.round, "reason": reason})
}

fn event(mut event: Value, round: Round, standing: Standing) -> Value {
    event["round"] = json!(round);
    event["objective"] = json!(standing.objective);
    event["gradient"] = json!(standing.gradient);
    event["disagreement"] = json!(standing.disagreement);
    event["weights_digest"] = json!(Digest(standing.digest.map(u128::from_le_bytes)).to_string());
    event["digest"] = event["weights_digest"].clone();
    event
}
