//! The judge of any learning job. It knows a vector of weights, and nothing of what they mean.
//!
//! ```text
//! objective(w, messages) = (loss(w, messages) + sum_i ridge_i (w_i - centre_i)^2 / 2) / examples
//! ```
//!
//! The loss is a dual bound on log Z less the annotations' score. It is convex in the weights and the messages together,
//! and whatever the messages, it is no less than the true loss (Hazan, Schwing and Urtasun 2016). So tiles lower it by
//! passing messages while the judge lowers it by moving the weights, and neither waits for the other.
//!
//! **The lag.** The judge of round `r` sees the gradient at the weights of round `r`, but those of the next `lag - 1`
//! rounds are already on their way. Adding a step to the newest of them would take that step `lag` times over. So the
//! step is taken from where the gradient was measured, which gives a *target*, and the newest weights move a part of the
//! way to it. If a step would be stable without a lag, this is stable with any.

mod memo;
mod step;
mod sums;

use bytes::Bytes;
use seamline_model::{InputError, Needs, Round, Verdict};
use serde_json::{Value, json};

use crate::matrix::dot;
pub use memo::{Digest, decode_weights};
use memo::{Head, Standing, Window, encode_weights};
use step::Secant;
pub use sums::{Exact, Sums};

pub(crate) fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// The longest lag.
const LAG_MAX: Round = 16;
/// The rounds that the judge looks back over.
const WINDOW: Round = 60;
/// An objective this many times the first, in nats, means that the weights have run away.
const DIVERGED: f64 = 1e3;

/// When weights arrive, and when training ends.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// Both the gradient and the disagreement must be this small.
    pub tolerance: f64,
    /// The round after which the job must end.
    pub max_rounds: Round,
    /// The rounds from a gradient to the weights that follow from it.
    pub lag: Round,
}

/// All that the judge knows of one weight.
#[derive(Clone, Copy, Debug)]
pub struct Unknown {
    /// Its value in the first rounds, within its limits.
    pub start: f32,
    /// The value that the prior pulls it towards.
    pub centre: f32,
    /// How hard it pulls, in nats for each square unit. More than 0.
    pub ridge: f32,
    /// Its least and greatest value. If they are equal it stays there.
    pub limits: (f32, f32),
}

/// A model's guess at the Hessian of its loss and prior. It need be right only to within a modest factor.
pub trait Metric: Send + Sync {
    /// Divides `vector` by the guess, which may depend on a round's [`Sums::curvature`]. The guess must not couple a
    /// weight that can reach its limits to any other.
    fn solve(&self, curvature: &[f64], unknowns: &[Unknown], vector: &mut [f64]);

    /// Shortens those parts of a step that would change some score by more than a few nats. The loss is exponential in
    /// the scores, so no curvature that was measured here holds that far away.
    fn restrain(&self, step: &mut [f64]) {
        step.iter_mut().for_each(|entry| *entry = entry.clamp(-1.0, 1.0));
    }
}

/// The [`Metric`] for sums that hold one second derivative for each weight.
pub struct Diagonal;

impl Metric for Diagonal {
    fn solve(&self, curvature: &[f64], unknowns: &[Unknown], vector: &mut [f64]) {
        for ((entry, curvature), unknown) in vector.iter_mut().zip(curvature).zip(unknowns) {
            *entry /= curvature + f64::from(unknown.ridge);
        }
    }
}

/// Turns each round's [`Sums`] into a report and the weights of a later round.
pub struct Trainer {
    /// When weights arrive, and when training ends.
    pub schedule: Schedule,
    /// One for each weight.
    pub unknowns: Vec<Unknown>,
    /// The guess at the Hessian.
    pub metric: Box<dyn Metric>,
    /// The length of [`Sums::curvature`].
    pub curvatures: usize,
    /// The number of annotated variables. The objective and the disagreement are reported for one of them.
    pub examples: u64,
    /// The number of edges between tiles, for the last report.
    pub cut_edges: u64,
}

impl Schedule {
    /// Refuses what makes no sense.
    pub fn check(self) -> Result<Schedule, InputError> {
        let why = if !(0.0..f64::INFINITY).contains(&self.tolerance) {
            format!("the tolerance is {}; give a number from 0 up, such as 0.01", self.tolerance)
        } else if !(1..=LAG_MAX).contains(&self.lag) {
            format!("the lag is {}; give 1 to {LAG_MAX} rounds", self.lag)
        } else if self.max_rounds == 0 {
            "the round limit must be at least 1".into()
        } else {
            return Ok(self);
        };
        Err(InputError::Invalid(why))
    }
}

impl Trainer {
    /// The weights that a tile is to use, given its directive.
    pub fn weights(&self, directive: &[u8]) -> Vec<f32> {
        if directive.is_empty() { self.start() } else { decode_weights(directive) }
    }

    /// The output of a tile in a round with these weights. The first tile's is the job's result.
    pub fn output(tile: seamline_model::TileId, weights: &[f32]) -> Bytes {
        if tile.0 == 0 { encode_weights(weights) } else { Bytes::new() }
    }

    /// Completes the needs of a program's tiles with those of training.
    pub fn needs(&self, tiles: Needs) -> Needs {
        let (weights, sums_bytes) = (self.unknowns.len(), Sums::bytes(self.unknowns.len(), self.curvatures));
        Needs {
            workspace_bytes: tiles.workspace_bytes + 4 * sums_bytes,
            output_bytes: tiles.output_bytes + 4 * weights as u64,
            sums_bytes,
            verdict_bytes: (memo::bytes(weights) + 4 * weights) as u64,
            older_memos: WINDOW - 1,
            ..tiles
        }
    }

    /// For [`Program::judge`](seamline_model::Program::judge).
    pub fn judge(&self, round: Round, memos: &[u8], total: &[u8]) -> Verdict {
        let (window, sums) = (Window { memos, weights: self.unknowns.len() }, Sums::decode(total, self.unknowns.len()));
        let weights = window.sent(self.schedule.lag).unwrap_or_else(|| self.start());
        let (objective, gradient) = self.with_prior(&weights, &sums);
        let curvature: Vec<f64> = sums.curvature.iter().map(|sum| sum.get()).collect();
        let solve = |vector: &mut [f64]| {
            self.metric.solve(&curvature, &self.unknowns, vector);
        };

        // A weight that presses against a limit takes no part in the step.
        let is_free = |((unknown, &weight), &slope): ((&Unknown, &f32), &f64)| {
            (weight > unknown.limits.0 || slope < 0.0) && (weight < unknown.limits.1 || slope > 0.0)
        };
        let free: Vec<bool> = self.unknowns.iter().zip(&weights).zip(&gradient).map(is_free).collect();
        let slope = masked(&free, gradient.iter().copied());
        let mut solved = slope.clone();
        solve(&mut solved);

        let examples = self.examples as f64;
        let now = Standing {
            round,
            objective,
            gradient: (dot(&slope, &solved) / examples).sqrt(),
            disagreement: sums.disagreement.get() / examples,
            digest: Digest::of(&weights),
        };
        let (head, status) = self.review(&window, now, sums.border_bytes);

        let mut step = step::newton(&slope, self.secants(&window, round, &weights, &gradient, &free), solve);
        self.metric.restrain(&mut step);
        // The loss cannot fall below 0, so a step that promises more than that is too long.
        let length = head.trust * (knob("POLYAK", 1.0) * objective * examples / dot(&slope, &step)).clamp(0.0, 1.0);
        let length = if round < knob("WARM", 0.0) as u32 || length.is_nan() { 0.0 } else { length };
        let newest = window.sent(1).unwrap_or_else(|| self.start());
        let blend = if self.schedule.lag == 1 { 1.0 } else { knob("BLEND", 0.5) };
        let next = (0..weights.len()).map(|i| {
            let (least, most) = self.unknowns[i].limits;
            let target = (f64::from(weights[i]) - length * step[i]).clamp(least.into(), most.into());
            let next = (f64::from(newest[i]) + blend * (target - f64::from(newest[i]))) as f32;
            // Halving the distance would never reach a limit.
            if target == f64::from(least) && next - least < 1e-2 || target == f64::from(most) && most - next < 1e-2 {
                target as f32
            } else {
                next
            }
        });
        let directive = encode_weights(&next.collect::<Vec<_>>());
        Verdict {
            memo: memo::encode(head, &gradient, &directive),
            directive,
            report: (round > 0).then(|| event(json!({"event": "round", "trust": head.trust}), round, now).to_string()),
            best_round: if status == Some("diverged") { 0 } else { head.best.round },
            ending: status.map(|status| self.ending(status, now, head).to_string()),
        }
    }

    fn start(&self) -> Vec<f32> {
        self.unknowns.iter().map(|unknown| unknown.start).collect()
    }

    /// The objective, and its gradient times the number of examples.
    fn with_prior(&self, weights: &[f32], sums: &Sums) -> (f64, Vec<f64>) {
        let mut objective = sums.loss.get();
        let slope = |((unknown, &weight), slope): ((&Unknown, &f32), &Exact)| {
            let (distance, ridge) = (f64::from(weight) - f64::from(unknown.centre), f64::from(unknown.ridge));
            objective += ridge * distance * distance / 2.0;
            slope.get() + ridge * distance
        };
        let gradient = self.unknowns.iter().zip(weights).zip(&sums.gradient).map(slope).collect();
        (objective / self.examples as f64, gradient)
    }

    /// The head of this round's memo, and the status with which the job ends now, if it does.
    fn review(&self, window: &Window, now: Standing, border_bytes: u64) -> (Head, Option<&'static str>) {
        let Schedule { tolerance, max_rounds, lag } = self.schedule;
        let last = window.head(1).unwrap_or(Head { trust: 1.0, ..Head::default() });
        let is_converged = now.gradient <= tolerance && now.disagreement <= tolerance;
        let is_best = now.round <= 1 || now.objective <= last.best.objective || is_converged;
        // These weights came of a step from those of `lag` rounds ago.
        let has_risen =
            window.head(lag).is_some_and(|then| now.objective > then.objective * (1.0 + knob("RISE", 1e-4)));
        let trust = if has_risen {
            last.trust * (1.0 - knob("CUT", 0.5) / (f64::from(lag)).sqrt())
        } else {
            last.trust * knob("GROW", 1.2)
        };
        let head = Head {
            objective: now.objective,
            trust: trust.clamp(0.01, knob("TMAX", 1.0)),
            best: if is_best { now } else { last.best },
            border_bytes: last.border_bytes + border_bytes,
        };
        let is_sane = (-1.0..DIVERGED * (1.0 + head.best.objective.min(DIVERGED))).contains(&now.objective);
        let endings = [
            ("diverged", !is_sane || !now.gradient.is_finite()),
            ("converged", is_converged && now.round > 0),
            ("round_limit", now.round >= max_rounds),
            ("stalled", now.round >= head.best.round + WINDOW),
        ];
        (head, endings.into_iter().find_map(|(status, applies)| applies.then_some(status)))
    }

    /// Secants over one step each, end to end, from this round back.
    fn secants(&self, window: &Window, round: Round, weights: &[f32], gradient: &[f64], free: &[bool]) -> Vec<Secant> {
        let lag = self.schedule.lag;
        let stride = knob("STRIDE", lag.into()) as Round;
        let mut later = (weights.to_vec(), gradient.iter().map(|&slope| slope as f32).collect::<Vec<_>>());
        let difference = |later: &[f32], earlier: &[f32]| {
            masked(free, later.iter().zip(earlier).map(|(&later, &earlier)| f64::from(later) - f64::from(earlier)))
        };
        let secant = |ago: Round| {
            let then = (window.sent(ago + lag).unwrap_or_else(|| self.start()), window.gradient(ago)?);
            let secant = Secant { moved: difference(&later.0, &then.0), changed: difference(&later.1, &then.1) };
            later = then;
            Some(secant)
        };
        let oldest = (WINDOW - lag).min(round.saturating_sub(knob("WARM", 0.0) as u32));
        (stride..=oldest).step_by(stride as usize).map_while(secant).take(knob("PAIRS", 20.0) as usize).collect()
    }

    fn ending(&self, status: &str, now: Standing, head: Head) -> Value {
        if status == "diverged" {
            let reason = format!(
                "training diverged in round {}: the objective is {:e}, and was {:e} at best; \
                 look for extreme features or class weights, or raise --regularisation",
                now.round, now.objective, head.best.objective
            );
            return json!({"event": "failed", "status": status, "round": now.round, "reason": reason});
        }
        let mut done = event(json!({"event": "done", "status": status}), now.round, head.best);
        done["best_round"] = json!(head.best.round);
        done["stats"] = json!({"cut_edges": self.cut_edges, "border_bytes": head.border_bytes});
        done
    }
}

fn masked(free: &[bool], entries: impl Iterator<Item = f64>) -> Vec<f64> {
    entries.zip(free).map(|(entry, &is_free)| if is_free { entry } else { 0.0 }).collect()
}

fn event(mut event: Value, round: Round, standing: Standing) -> Value {
    let digest = standing.digest.to_string();
    event["round"] = json!(round);
    event["objective"] = json!(standing.objective);
    event["gradient"] = json!(standing.gradient);
    event["disagreement"] = json!(standing.disagreement);
    event["weights_digest"] = json!(digest);
    event["digest"] = json!(digest);
    event
}
