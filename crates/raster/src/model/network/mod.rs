//! A network's scores as an [`Image`] of log probabilities, whatever form they were stored in.

mod filter;
mod smoother;

use std::sync::Arc;

use seamline_model::math::{Floats, exp_f32, ln_f32};
use seamline_model::planes::transpose;
use seamline_model::{Image, InputError, Pixels, Rect, vectorised};
use serde::{Deserialize, Serialize};

use crate::ScoreKind;
pub use filter::Filter;
pub(super) use filter::{Filtered, FilteredBlock};

/// The classes that a network all but rules out share this much. With five classes that is what a byte of 0 stands for,
/// so floats and bytes give much the same numbers.
const DOUBT: f32 = 0.005;
/// A sigmoid in floats may be rounded up to this.
const SIGMOID_MAX: f32 = 1.01;
/// With more classes than this the filter would cost more than all the rest, so weights do without it.
pub(crate) const FEW_LABELS: usize = 32;

impl ScoreKind {
    /// A logit so far below the best is no network's opinion, but a mask, such as -9999, -1e9 or minus infinity.
    pub const MASKED_BELOW: f32 = crate::nodata::MASKED_BELOW;
}

/// How features are made of a network's scores. A weights file keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoreRecipe {
    /// What is stored.
    pub kind: ScoreKind,
    /// Whether they go through the edge-aware filter, if there is a guide.
    pub is_filtered: bool,
}

/// The probabilities of each class, or their logarithms.
pub(crate) struct Network {
    stored: Arc<dyn Image>,
    kind: ScoreKind,
    /// What a single band of probabilities holds where the second class is certain.
    certain: f32,
    /// Whole numbers may be logits that lack their scale, and a probability of 0 may only have been rounded.
    pub may_hold_masks: bool,
}

impl Network {
    pub fn new(stored: Arc<dyn Image>, kind: ScoreKind, is_whole: bool) -> Network {
        let may_hold_masks = kind == ScoreKind::Logits && !is_whole;
        Network { stored, kind, certain: if is_whole { u8::MAX.into() } else { 1.0 }, may_hold_masks }
    }

    /// Gives numbers in proportion to the probabilities, class by class. A pixel without data gets equal ones.
    fn read_odds(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.stored.read_bands(rect, pixels)?;
        let (bands, area, is_logits) = (self.stored.bands(), rect.area(), self.kind == ScoreKind::Logits);
        let Pixels { values, valid } = pixels;
        if valid.contains(&false) {
            vectorised!(crate::isa(), _S => for band in values.chunks_exact_mut(area) {
                band.iter_mut().zip(&*valid).for_each(|(value, &is_valid)| *value = if is_valid { *value } else { 0.0 });
            });
        }
        let most = if bands == 1 { SIGMOID_MAX * self.certain } else { u32::MAX as f32 };
        let is_allowed = |value: f32| (value >= 0.0) & (value <= most);
        if !is_logits
            && !vectorised!(crate::isa(), _S => values.iter().fold(true, |all, &value| all & is_allowed(value)))
            && let Some(at) = (0..values.len()).filter(|&at| !is_allowed(values[at])).min_by_key(|at| at % area)
        {
            let (y, x) = (rect.top + (at % area / rect.width) as u64, rect.left + (at % rect.width) as u64);
            return Err(InputError::Invalid(format!(
                "{} holds {} at row {y}, column {x}, which is no probability; if these are logits, give --scores logits",
                self.name(),
                values[at]
            )));
        }
        if bands == 1 {
            values.extend_from_within(..);
            let first = |second: f32| if is_logits { 0.0 } else { (self.certain - second).max(0.0) };
            values[..area].iter_mut().for_each(|value| *value = first(*value));
        }
        if is_logits {
            let mut bests = vec![f32::MIN; area];
            vectorised!(crate::isa(), _S => {
                for band in values.chunks_exact(area) {
                    bests.iter_mut().zip(band).for_each(|(best, logit)| *best = logit.greater(*best));
                }
                for band in values.chunks_exact_mut(area) {
                    band.iter_mut().zip(&bests).for_each(|(value, best)| *value = exp_f32((*value - best).greater(-30.0)));
                }
            });
        }
        Ok(())
    }
}

fn best_logit(logits: &[f32]) -> f32 {
    logits.iter().copied().fold(f32::MIN, f32::max).min(f32::MAX)
}

/// No class has a lower probability.
pub(super) fn least_probability(labels: usize) -> f32 {
    DOUBT / labels as f32
}

/// Makes log probabilities of the odds of so many pixels, which lie class by class.
#[inline(always)]
fn take_logarithms(odds: &mut [f32], area: usize) {
    let (least, mut factors) = (least_probability(odds.len() / area), vec![0.0; area]);
    for class in odds.chunks_exact(area) {
        factors.iter_mut().zip(class).for_each(|(sum, value)| *sum += value);
    }
    factors.iter_mut().for_each(|sum| *sum = 1.0 / sum.greater(f32::MIN_POSITIVE));
    for class in odds.chunks_exact_mut(area) {
        class.iter_mut().zip(&factors).for_each(|(value, factor)| *value = ln_f32((*value * factor).greater(least)));
    }
}

/// [`Image::read`], for an image that is made band by band.
fn read_by_pixels(image: &dyn Image, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
    let (bands, area, mut apart) = (image.bands(), rect.area(), Pixels::default());
    image.read_bands(rect, &mut apart)?;
    pixels.resize(rect, bands);
    vectorised!(crate::isa(), S => transpose::<S, f32>((&apart.values, area), (&mut pixels.values, bands), bands, area));
    pixels.valid = apart.valid;
    Ok(())
}

impl Image for Network {
    fn name(&self) -> &str {
        self.stored.name()
    }

    fn extent(&self) -> Rect {
        self.stored.extent()
    }

    fn bands(&self) -> usize {
        self.stored.bands().max(2)
    }

    fn ruled_out(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        let (bands, mut pixels) = (self.stored.bands(), Pixels::default());
        if self.may_hold_masks {
            self.stored.read(rect, &mut pixels)?;
        }
        let mut ruled_out = Vec::new();
        if !pixels
            .values
            .iter()
            .fold(false, |is_large, value| is_large | (value.abs() >= ScoreKind::MASKED_BELOW / 2.0))
        {
            return Ok(ruled_out);
        }
        for (stored, &is_valid) in pixels.values.chunks_exact(bands).zip(&pixels.valid) {
            let logits = if bands == 1 { &[0.0, stored[0]] } else { stored };
            let best = best_logit(logits);
            ruled_out
                .extend(logits.iter().map(|logit| is_valid && best - logit.max(f32::MIN) >= ScoreKind::MASKED_BELOW));
        }
        Ok(ruled_out)
    }

    fn expect(&self, rect: Rect) {
        self.stored.expect(rect);
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        read_by_pixels(self, rect, pixels)
    }

    fn read_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.read_odds(rect, pixels)?;
        vectorised!(crate::isa(), _S => take_logarithms(&mut pixels.values, rect.area()));
        Ok(())
    }
}
