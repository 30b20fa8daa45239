//! A raster's values as costs, which are rounded by [`Steps`]. Each pixel's best score, its *top*, is kept apart.

use seamline_model::Steps;
use seamline_model::math::{ERROR_F32, ln_f32};

use super::ScoreKind;
use super::quantise::{Quantiser, WHOLE_ZERO};

/// The words of a top, which is an `f32`.
pub(super) const TOP_WORDS: usize = 2;

/// For bytes that grow with their values: each one's logit, and its score by the best byte of its pixel.
pub(super) struct CostTable {
    pub logits: [f32; 256],
    pub scores: Vec<[i16; 256]>,
    /// Whether some pixels may have to be [marked](Steps::mark).
    pub has_marks: bool,
}

impl Quantiser {
    #[inline(always)]
    pub fn logit(&self, value: f32) -> f32 {
        match self.kind {
            ScoreKind::Logits => value,
            ScoreKind::Probabilities if self.is_whole => ln_f32(if value == 0.0 { WHOLE_ZERO } else { value }),
            ScoreKind::Probabilities if value == 0.0 => f32::MIN,
            ScoreKind::Probabilities => ln_f32(value),
        }
    }

    /// What a bound on log Z adds to a pixel's `top` for the error of its logarithms, which a low temperature magnifies.
    pub fn log_error(&self, top: f32, steps: Steps) -> f64 {
        /// The logarithms of all probabilities lie within so many nats of each other.
        const RANGE_MAX: f64 = 192.0;
        if self.kind == ScoreKind::Logits || self.temperature == 0.0 {
            return 0.0;
        }
        let range = (f64::from(u16::MAX) / steps.in_one()).min(RANGE_MAX);
        f64::from(ERROR_F32) * (f64::from(top.abs()) + range)
    }

    /// Fills `row` with the scores of some pixels and then with their tops, or says which pixel holds what value that
    /// is no probability.
    pub fn costs_of_row(
        &self,
        steps: Steps,
        values: &[f32],
        valid: &[bool],
        row: &mut [i16],
    ) -> Result<(), (usize, f32)> {
        let labels = values.len() / valid.len();
        let (scores, tops) = row.split_at_mut(values.len());
        self.isa.run(
            #[inline(always)]
            || {
                let mut logits = Vec::new();
                if self.kind == ScoreKind::Probabilities {
                    if !values.iter().fold(true, |all, &value| all & self.allows(value))
                        && let Some(i) = (0..values.len()).find(|&i| valid[i / labels] && !self.allows(values[i]))
                    {
                        return Err((i / labels, values[i]));
                    }
                    logits = values.to_vec();
                    logits.iter_mut().for_each(|value| *value = self.logit(*value));
                }
                let pixels = if logits.is_empty() { values } else { &logits }.chunks_exact(labels);
                for ((values, scores), top) in pixels.zip(scores.chunks_exact_mut(labels)).zip(tops.as_chunks_mut().0) {
                    *top = bytemuck::cast::<f32, [i16; TOP_WORDS]>(steps.round(values, scores));
                }
                Ok(())
            },
        )
    }

    /// `None` unless all these values are allowed, and in order.
    pub fn cost_table(&self, steps: Steps, values: &[f32; 256]) -> Option<CostTable> {
        let logits = values.map(|value| self.logit(value));
        if !values.iter().all(|&value| self.allows(value)) || !logits.is_sorted() {
            return None;
        }
        let row = |&best: &f32| logits.map(|logit| steps.score((f64::from(best) - f64::from(logit)).max(0.0)));
        let scores: Vec<_> = logits.iter().map(row).collect();
        Some(CostTable { logits, has_marks: scores.as_flattened().contains(&seamline_model::MARKED), scores })
    }
}
