//! What a model takes from a sample of its guide. It enters every edge, so an update keeps its parent's while that fits.

use serde::{Deserialize, Serialize};

use super::Scored;
use super::network::Filter;

/// A scale still fits while the square of the contrast is within this factor of its own. To keep it is like changing
/// `--sharpness` by that factor at most. One noisy patch can come near it, and one more bit for each value exceeds it.
const DRIFT_MAX: f64 = 3.5;

/// The scales of contrast of one model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Calibration {
    /// The [guide's](super::guide) sharpness over `4m`, and that `m`.
    guide: Option<[f64; 2]>,
    pub(crate) filter: Option<Filter>,
}

impl Calibration {
    pub(crate) fn of_filter(filter: Option<Filter>) -> Calibration {
        Calibration { guide: None, filter }
    }

    /// How far the model's filter carries a change of one pixel. It is 0 without one.
    pub fn filter_reach(&self) -> u64 {
        self.filter.map_or(0, |_| Filter::REACH)
    }

    /// Whether it may stand in for the one that a new sample has given.
    pub fn fits(&self, sampled: &Calibration) -> bool {
        // The earliest maps have kept no `m`, but all have the sharpness over it.
        let squares = |of: &Calibration| {
            [of.guide.map(|[sharpness, _]| sharpness), of.filter.map(|filter| f64::from(filter.contrast).powi(2))]
        };
        squares(self).into_iter().zip(squares(sampled)).all(|pair| match pair {
            (Some(kept), Some(new)) => kept.max(new) <= DRIFT_MAX * kept.min(new),
            (kept, new) => kept.is_none() && new.is_none(),
        })
    }

    /// Whether the model has none.
    pub fn is_empty(&self) -> bool {
        *self == Calibration::default()
    }
}

impl Scored {
    /// Its own.
    pub fn calibration(&self) -> Calibration {
        Calibration { guide: self.guide.as_ref().map(|it| [it.sharpness, it.mean_square]), filter: self.filter }
    }

    /// Takes that of a model with the same settings.
    pub fn calibrate(&mut self, Calibration { guide, filter }: Calibration) {
        if let Some((own, given)) = self.guide.as_mut().zip(guide) {
            [own.sharpness, own.mean_square] = given;
            self.filter = filter;
        }
    }
}
