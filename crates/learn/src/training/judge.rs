//! One round's verdict: the report, whether the job ends, and the weights for `lag` rounds later.

use seamline_model::report::Status;
use seamline_model::{Round, Verdict, math};
use serde_json::{Value, json};

use super::memo::{self, Head, Moments, Window, encode_weights};
use super::{Sums, Trainer};

/// The part of Adam's running means that a round keeps.
const MEAN_KEPT: f64 = 0.6;
const SQUARE_KEPT: f64 = 0.9;
/// No sane model comes near this objective.
const DIVERGED: f64 = 1e4;

impl Trainer {
    /// For [`Program::judge`](seamline_model::Program::judge).
    pub fn judge(&self, round: Round, memos: &[u8], total: &[u8]) -> Verdict {
        let window = Window { memos, weights: self.unknowns.len() };
        let sums = Sums::decode(total, self.unknowns.len());
        let weights = window.sent(self.schedule.lag).unwrap_or_else(|| self.start());
        let (objective, gradient) = self.with_prior(&weights, &sums);
        let head = self.head(round, &window, objective, sums.border_bytes);

        let mut moments = window.moments(1).unwrap_or_else(|| vec![Moments::default(); weights.len()]);
        let direction = self.adam(round, gradient, &mut moments);
        let length = head.step * crate::knob("LR", 1.0) * (2.0 / f64::from(self.schedule.lag.max(2))).sqrt();
        let mut next = window.sent(1).unwrap_or_else(|| self.start());
        for ((weight, change), unknown) in next.iter_mut().zip(direction).zip(&self.unknowns) {
            *weight = ((f64::from(*weight) - length * f64::from(unknown.pace) * change) as f32).clamp(unknown.limits.0, unknown.limits.1);
        }

        let disagreement = sums.disagreement.get() / sums.variables.max(1) as f64;
        let digest = memo::digest(&self.scale.apply(&weights, &self.unknowns)).to_string();
        let report = json!({
            "event": "round", "round": round, "objective": objective, "disagreement": disagreement, "step": head.step,
            "weights_digest": digest, "digest": digest,
        });
        let has_diverged = !(-DIVERGED..DIVERGED).contains(&objective) || !next.iter().all(|weight| weight.is_finite());
        let ending = if has_diverged {
            Some(failure(round, objective))
        } else {
            let status = Status::of(false, false, round >= self.schedule.max_rounds);
            status.map(|status| self.done(&report, status, head, &weights))
        };
        // Tiles that run ahead of the ending must still get weights that they can compute with.
        let directive = encode_weights(if has_diverged { &weights } else { &next });
        Verdict {
            memo: memo::encode(head, &moments, &directive),
            directive,
            report: (round > 0).then(|| report.to_string()),
            best_round: if has_diverged { 0 } else { round },
            ending: ending.map(|ending| ending.to_string()),
        }
    }

    /// The objective for one example, and the gradient for all.
    pub(crate) fn with_prior(&self, weights: &[f32], sums: &Sums) -> (f64, Vec<f64>) {
        let mut gradient: Vec<f64> = sums.gradient.iter().map(|sum| sum.get()).collect();
        // If every tile sleeps there are no sums at all.
        gradient.resize(weights.len(), 0.0);
        self.scale.pull_back(weights, &self.unknowns, &mut gradient);
        let mut objective = sums.loss.get();
        for ((slope, &weight), unknown) in gradient.iter_mut().zip(weights).zip(&self.unknowns) {
            let (distance, ridge) = (f64::from(weight) - f64::from(unknown.centre), f64::from(unknown.ridge));
            objective += ridge * distance * distance / 2.0;
            *slope += ridge * distance;
        }
        (objective / self.examples as f64, gradient)
    }

    /// Updates the moments, and gives the change in the weights that a full step takes away.
    fn adam(&self, round: Round, mut vector: Vec<f64>, moments: &mut [Moments]) -> Vec<f64> {
        self.basis.to_coordinates(&mut vector);
        let mean_kept = crate::knob("B1", MEAN_KEPT);
        let share = 1.0 - math::exp(f64::from(round + 1) * math::ln(SQUARE_KEPT));
        for (entry, moments) in vector.iter_mut().zip(moments) {
            let mean = mean_kept * f64::from(moments.mean) + (1.0 - mean_kept) * *entry;
            let square = SQUARE_KEPT * f64::from(moments.square) + (1.0 - SQUARE_KEPT) * *entry * *entry;
            *moments = Moments { mean: mean as f32, square: square as f32 };
            *entry = mean / ((square / share).sqrt() + crate::knob("FLOOR", 1e-3));
        }
        self.basis.to_weights(&mut vector);
        vector
    }

    fn head(&self, round: Round, window: &Window, objective: f64, border_bytes: u64) -> Head {
        let step = (2.0 * (1.0 - f64::from(round) / f64::from(self.schedule.max_rounds))).clamp(0.0, 1.0);
        let border_bytes = border_bytes + window.head(1).map_or(0, |last| last.border_bytes);
        Head { objective, step, border_bytes, cooling_since: 0 }
    }

    fn done(&self, report: &Value, status: Status, head: Head, _weights: &[f32]) -> Value {
        let mut done = report.clone();
        done["event"] = json!("done");
        done["status"] = json!(status);
        done["stats"] = json!({"cut_edges": self.cut_edges, "border_bytes": head.border_bytes});
        done
    }
}

fn failure(round: Round, objective: f64) -> Value {
    let reason = format!(
        "training diverged in round {round}: the objective is {objective:e}; \
         look for extreme features or weights to start from, or raise --regularisation"
    );
    json!({"event": "failed", "status": "diverged", "round": round, "reason": reason})
}
