//! A network's scores as an [`Image`] of log probabilities, whatever form they were stored in.

mod filter;

use std::sync::Arc;

use seamline_model::math::{exp_f32, ln_f32};
use seamline_model::{Image, InputError, Pixels, Rect};
use serde::{Deserialize, Serialize};

use crate::ScoreKind;
pub use filter::Filter;

/// The classes that a network all but rules out share this much. With five classes that is what a byte of 0 stands for,
/// so floats and bytes give much the same numbers.
const DOUBT: f32 = 0.005;
/// A sigmoid in floats may be rounded up to this.
const SIGMOID_MAX: f32 = 1.01;
/// With more classes than this the filter would cost more than all the rest, so weights do without it.
pub(crate) const FEW_LABELS: usize = 32;

impl ScoreKind {
    /// A logit so far below the best is no network's opinion, but a mask, such as -9999, -1e9 or minus infinity.
    pub const MASKED_BELOW: f32 = 9000.0;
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
    may_hold_masks: bool,
}

impl Network {
    pub fn new(stored: Arc<dyn Image>, kind: ScoreKind, is_whole: bool) -> Network {
        let may_hold_masks = kind == ScoreKind::Logits && !is_whole;
        Network { stored, kind, certain: if is_whole { u8::MAX.into() } else { 1.0 }, may_hold_masks }
    }

    /// Gives numbers in proportion to the probabilities. A pixel without data gets equal ones.
    fn read_odds(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.stored.read(rect, pixels)?;
        let (bands, is_logits) = (self.stored.bands(), self.kind == ScoreKind::Logits);
        let allowed = 0.0..=if bands == 1 { SIGMOID_MAX * self.certain } else { u32::MAX as f32 };
        let is_wrong = |&at: &usize| !allowed.contains(&pixels.values[at]) && pixels.valid[at / bands];
        if !is_logits && let Some(at) = (0..pixels.values.len()).find(is_wrong) {
            let (y, x) = (rect.top + (at / bands / rect.width) as u64, rect.left + (at / bands % rect.width) as u64);
            return Err(InputError::Invalid(format!(
                "{} holds {} at row {y}, column {x}, which is no probability; if these are logits, give --scores logits",
                self.name(),
                pixels.values[at]
            )));
        }
        if bands == 1 {
            let first = |second: f32| if is_logits { 0.0 } else { (self.certain - second).max(0.0) };
            pixels.values = pixels.values.iter().flat_map(|&second| [first(second), second]).collect();
        }
        for (values, &is_valid) in pixels.values.chunks_exact_mut(self.bands()).zip(&pixels.valid) {
            if !is_valid {
                values.fill(0.0);
            } else if is_logits {
                let best = best_logit(values);
                values.iter_mut().for_each(|value| *value = value.min(best) - best);
            }
        }
        if is_logits {
            crate::isa().run(
                #[inline(always)]
                || pixels.values.iter_mut().for_each(|value| *value = exp_f32(value.max(-30.0))),
            );
        }
        Ok(())
    }
}

fn best_logit(logits: &[f32]) -> f32 {
    logits.iter().copied().fold(f32::MIN, f32::max).min(f32::MAX)
}

/// Makes probabilities of each pixel's odds.
fn normalise(odds: &mut [f32], labels: usize) {
    let least = DOUBT / labels as f32;
    for odds in odds.chunks_exact_mut(labels) {
        let factor = 1.0 / odds.iter().sum::<f32>().max(f32::MIN_POSITIVE);
        odds.iter_mut().for_each(|value| *value = (*value * factor).max(least));
    }
}

/// Makes log probabilities of them.
fn take_logarithms(odds: &mut [f32], labels: usize) {
    normalise(odds, labels);
    crate::isa().run(
        #[inline(always)]
        || odds.iter_mut().for_each(|value| *value = ln_f32(*value)),
    );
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
        self.read_odds(rect, pixels).map(|()| take_logarithms(&mut pixels.values, self.bands()))
    }
}
