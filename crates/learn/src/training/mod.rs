//! The policy of any learning job. It knows a vector of weights, and nothing of what they mean.
//!
//! ```text
//! objective(w, messages) = (loss(w, messages) + sum_i ridge_i (w_i - centre_i)^2 / 2) / examples
//! ```
//!
//! The loss is [the difference between two inferences](crate::evidence). Tiles improve their messages while the
//! controller moves the weights, and neither waits for the other (Hazan, Schwing and Urtasun 2016).
//!
//! **The lag.** The controller in round `r` sees the gradient at the weights of round `r`, but those of the next
//! `lag - 1` rounds are already on their way. Adding a step to the newest of them would take that step `lag` times
//! over. So the step is taken from where the gradient was measured, which gives a *target*, and the newest weights move
//! a part of the way to it. If a step would be stable without a lag, this is stable with any.

mod descent;
mod nested;
mod policy;
mod scale;
mod spread;
mod step;
mod sums;
#[cfg(test)]
pub mod testing;

use bytes::Bytes;
use seamline_model::controller::check_limits;
use seamline_model::report::Digest;
use seamline_model::{InputError, Needs, Round, TileId};

pub use descent::{Descent, Phase, TURNS_MAX};
pub use nested::Nested;
pub use scale::Scale;
pub use spread::Spread;
pub use sums::Sums;

/// The longest lag.
const LAG_MAX: Round = 16;
/// The rounds that the controller looks back over.
const WINDOW: Round = 60;

/// When weights arrive, and when training ends.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// How well the beliefs must agree, and the weights have settled.
    pub tolerance: f64,
    /// The round after which the job must end.
    pub max_rounds: Round,
    /// The rounds from a gradient to the weights that follow from it.
    pub lag: Round,
}

/// All that the controller knows of one weight.
#[derive(Clone, Copy, Debug)]
pub struct Parameter {
    /// Its value in the first rounds, within its limits.
    pub start: f32,
    /// The value that the prior pulls it towards.
    pub centre: f32,
    /// How hard it pulls, in nats for each square unit. More than 0.
    pub ridge: f32,
    /// Its least and greatest value. If they are equal it stays there.
    pub limits: (f32, f32),
}

impl Parameter {
    /// A weight that stays as it is.
    pub fn fixed(value: f32) -> Parameter {
        Parameter { start: value, centre: value, ridge: 1.0, limits: (value, value) }
    }

    /// What the prior charges for a value.
    pub fn prior(&self, weight: f32) -> f64 {
        let distance = f64::from(weight) - f64::from(self.centre);
        f64::from(self.ridge) * distance * distance / 2.0
    }

    /// Whether it stays as it is.
    pub fn is_fixed(&self) -> bool {
        self.limits.0 == self.limits.1
    }
}

/// A model's guess at the Hessian of its loss and prior. It need be right only to within a modest factor.
pub trait Metric: Send + Sync {
    /// Divides `vector` by the guess, which may depend on a round's [`Sums::curvature`]. The guess must not couple a
    /// weight that can reach its limits to any other.
    fn solve(&self, curvature: &[f64], parameters: &[Parameter], vector: &mut [f64]);

    /// Shortens those parts of a step that would change some score by more than a few nats. The loss is exponential in
    /// the scores, so no curvature that was measured here holds that far away.
    fn restrain(&self, step: &mut [f64]) {
        step.iter_mut().for_each(|entry| *entry = entry.clamp(-1.0, 1.0));
    }
}

/// The [`Metric`] for sums that hold one second derivative for each weight.
pub struct Diagonal;

impl Metric for Diagonal {
    fn solve(&self, curvature: &[f64], parameters: &[Parameter], vector: &mut [f64]) {
        for ((entry, curvature), parameter) in vector.iter_mut().zip(curvature).zip(parameters) {
            *entry /= curvature + f64::from(parameter.ridge);
        }
    }
}

/// Turns each round's [`Sums`] into a report and the weights of a later round.
pub struct Trainer {
    /// When weights arrive, and when training ends.
    pub schedule: Schedule,
    /// The [digest](digest_of_form) of what the weights multiply.
    pub form: Digest,
    /// One for each weight.
    pub parameters: Vec<Parameter>,
    /// What they are divided by before tiles use them.
    pub scale: Scale,
    /// The guess at the Hessian.
    pub metric: Box<dyn Metric>,
    /// The length of [`Sums::curvature`].
    pub curvatures: usize,
    /// The number of annotated variables. The objective is reported for one of them.
    pub examples: f64,
    /// The number of edges between tiles, for the last report.
    pub cut_edges: u64,
    /// Whether the weights [have converged](crate::Warm::has_converged) already, so that only the beliefs move.
    pub keeps_start: bool,
}

impl Schedule {
    /// Refuses what makes no sense.
    pub fn check(self) -> Result<(), InputError> {
        if !(1..=LAG_MAX).contains(&self.lag) {
            return Err(InputError::Invalid(format!("the lag is {}; give 1 to {LAG_MAX} rounds", self.lag)));
        }
        check_limits(self.tolerance, self.max_rounds)
    }
}

impl Trainer {
    /// The weights that a tile is to use, given its directive.
    pub fn weights(&self, directive: &[f32]) -> Vec<f32> {
        let weights = if directive.is_empty() { self.start() } else { directive.to_vec() };
        self.scale.apply(&weights, &self.parameters)
    }

    /// The output of a tile in a round with these weights. The first tile's is the job's result.
    pub fn output(tile: TileId, weights: &[f32]) -> Bytes {
        if tile.0 == 0 { encode_weights(weights) } else { Bytes::new() }
    }

    /// Completes the needs of a program's tiles with those of training.
    pub fn needs(&self, tiles: Needs) -> Needs {
        let weights = self.parameters.len();
        let sums_bytes = Sums::bytes(self.parameters.len(), self.curvatures);
        Needs {
            workspace_bytes: tiles.workspace_bytes + 4 * sums_bytes,
            output_bytes: tiles.output_bytes + 4 * weights as u64,
            sums_bytes,
            decision_bytes: policy::decision_bytes(weights),
            older_states: WINDOW - 1,
            ..tiles
        }
    }

    /// The weights of the first rounds, before they are scaled.
    pub fn start(&self) -> Vec<f32> {
        self.parameters.iter().map(|parameter| parameter.start).collect()
    }
}

/// The names of some weights.
pub struct Digests {
    /// Of all that makes their model, bit for bit.
    pub whole: Digest,
    /// Of the learned numbers alone. Files of 0.4.0 and earlier go by this.
    pub numbers: Digest,
}

impl Digests {
    pub(crate) fn of(form: Digest, weights: &[f32]) -> Digests {
        let numbers = Digest::of(b"weights", &encode_weights(weights));
        Digests { whole: numbers.merge(form), numbers }
    }
}

/// That of the way in which features are made. The same numbers give another model with another.
pub fn digest_of_form(form: &impl serde::Serialize) -> Digest {
    Digest::of(b"form", &seamline_model::codec::encode(form))
}

fn encode_weights(weights: &[f32]) -> Bytes {
    weights.iter().flat_map(|weight| weight.to_le_bytes()).collect::<Vec<_>>().into()
}

/// Reads the weights in the output that holds a job's result.
pub fn decode_weights(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight)).collect()
}
