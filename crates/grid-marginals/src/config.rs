//! What a user may say about a marginals job.

use seamline_model::controller::check_limits;
use seamline_model::{InputError, LABELS_MAX, Shape};
use serde::{Deserialize, Serialize};

const TEMPERATURE_MAX: f64 = 1e100;

/// Everything, besides the model, that decides a marginals job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MarginalsConfig {
    /// Probabilities are proportional to `exp(score / temperature)`.
    pub temperature: f64,
    /// The job may end when no two beliefs in one label of one pixel differ by more than this.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The height and width of a tile, in pixels. 0 asks for what [suits](Self::fitted) the model.
    pub tile: u64,
    // Unset by default, which treats both directions alike. No gain from an uneven share was measured; try one only if
    // the edges are much stronger in one direction. See journal/counting-numbers-on-grids.md.
    /// The counting number of the edges within rows, if not 1/2. Those within columns have the rest of 1.
    pub row_share: Option<f64>,
    // Unset by default, since most users of marginals want every class. With 180 classes, 4 make the result 22 times
    // smaller. Set it for a large map. See journal/marginals-with-a-margin.md.
    /// How many of each pixel's likeliest labels the result holds, if not all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub top: Option<usize>,
}

impl Default for MarginalsConfig {
    fn default() -> Self {
        MarginalsConfig { temperature: 1.0, tolerance: 0.001, max_rounds: 1000, tile: 0, row_share: None, top: None }
    }
}

impl MarginalsConfig {
    /// With the tile size filled in: unless one was chosen, a tile has at most about two million scores.
    pub fn fitted(self, shape: Shape) -> MarginalsConfig {
        let tile = match shape.labels {
            _ if self.tile > 0 => self.tile,
            _ if is_chain(shape) => 4096,
            ..=8 => 256,
            9..=48 => 128,
            _ => 96,
        };
        MarginalsConfig { tile, ..self }
    }

    /// The same config for a model whose scores have been multiplied by `2^fraction_bits`. Near the highest
    /// temperature no score moves a belief by a bit, so the product need not go beyond it.
    pub fn in_units(self, fraction_bits: Option<u32>) -> Result<MarginalsConfig, InputError> {
        self.check()?;
        let factor = (1u64 << fraction_bits.unwrap_or(0).min(63)) as f64;
        Ok(MarginalsConfig { temperature: (self.temperature * factor).min(TEMPERATURE_MAX), ..self })
    }

    /// How many numbers the result has for each pixel: a belief for every label, or the [top](Self::top) labels and
    /// then their beliefs.
    pub fn depth(&self, labels: usize) -> usize {
        self.top.map_or(labels, |top| 2 * top)
    }

    pub(crate) fn check_top(&self, labels: usize) -> Result<(), InputError> {
        let most = labels.min(LABELS_MAX / 2);
        match self.top.filter(|top| !(1..=most).contains(top)) {
            Some(top) => Err(InputError::Invalid(format!("--top is {top}; give 1 to {most} classes"))),
            None => Ok(()),
        }
    }

    pub(crate) fn check(&self) -> Result<(), InputError> {
        let MarginalsConfig { temperature, tolerance, max_rounds, row_share, .. } = *self;
        let why = if !(1e-100..=TEMPERATURE_MAX).contains(&temperature) {
            format!("the temperature is {temperature:?}; give a number above 0, from 1e-100 to 1e100")
        } else if let Some(share) = row_share.filter(|share| !(0.01..=0.99).contains(share)) {
            format!("the rows' share is {share}; give a number from 0.01 to 0.99, such as 0.5")
        } else {
            return check_limits(tolerance, max_rounds);
        };
        Err(InputError::Invalid(why))
    }
}

pub(crate) fn is_chain(shape: Shape) -> bool {
    shape.height == 1 || shape.width == 1
}
