//! Refuses logits that mean something else as `f32`, which is how every raster is read.
//!
//! Only the differences within a pixel count, and a huge constant leaves no digits for them. A pixel whose best logit is
//! huge is therefore read again in full precision. That tells it from one whose classes are all masked with -1e9.

use seamline_io::Element;
use seamline_model::{Image, InputError, Pixels, Rect};

use super::blocks::reading_again;
use super::{Opened, STRIPE_BYTES};
use crate::rects;

/// Below this size, an `f32` holds the difference of two logits to within [`ERROR_MAX`].
const HUGE: f32 = 32768.0;
/// What a class lies behind the best may be wrong by so many nats, and by this part of itself.
const ERROR_MAX: f64 = 1.0 / 256.0;
/// The best logit enters the bound, so it may lose so many nats. A negative one is more likely a mask, and may lose more.
const LOSS_MAX: f64 = 0.5;

/// Replaces each value by the stored number in its place, if that was rounded to it.
pub(super) fn restore(element: Element, stored: &[u8], values: &mut [f64]) {
    for (value, exact) in values.iter_mut().zip(element.to_doubles(stored)) {
        *value = if exact as f32 == *value as f32 { exact } else { *value };
    }
}

/// Whether an `f32` holds every number of this type.
pub(super) fn is_held(element: Element) -> bool {
    element == Element::F32 || element.size() <= 2
}

fn is_distorted(exact: &[f64], read: impl Iterator<Item = f64> + Clone) -> bool {
    let (best, best_read) = (exact.iter().copied().fold(f64::MIN, f64::max), read.clone().fold(f64::MIN, f64::max));
    let mut costs = exact.iter().zip(read).map(|(exact, read)| (best - exact, best_read - read));
    (best > 0.0 && (best - best_read).abs() > LOSS_MAX)
        || costs.any(|(cost, cost_read)| (cost - cost_read).abs() > ERROR_MAX * (1.0 + cost))
}

impl Opened {
    /// Checks the pixels of `rect` as they were read, if they are logits. `steps` lead from one value to that of the next
    /// pixel, and to that of the next band.
    pub(super) fn check_precision(&self, rect: Rect, pixels: &Pixels, steps: [usize; 2]) -> Result<(), InputError> {
        let (bands, is_huge) = (self.bands(), |value: f32| (HUGE <= value.abs()) & (value.abs() < f32::MAX));
        let has_huge_values = || {
            self.isa.run(
                #[inline(always)]
                || pixels.values.iter().fold(false, |found, &value| found | is_huge(value)),
            )
        };
        if !(self.holds_logits && bands > 1 && (self.header().is_wide || self.is_scaled) && has_huge_values()) {
            return Ok(());
        }
        let read = |at: usize| (0..bands).map(move |band| pixels.values[at * steps[0] + band * steps[1]]);
        let is_suspect = |&at: &usize| pixels.valid[at] && is_huge(read(at).fold(f32::MIN, f32::max));
        let rows = (STRIPE_BYTES / (rect.width * bands * size_of::<f64>())).max(1);
        for stripe in rects::parts(rect, rows, self.extent().width) {
            let first = rects::index(rect, stripe.top, stripe.left);
            let suspects = Vec::from_iter((first..first + stripe.area()).filter(is_suspect));
            let exact = if suspects.is_empty() { continue } else { reading_again(|| self.read_exactly(stripe))? };
            let exact = |at: usize| &exact[(at - first) * bands..][..bands];
            if let Some(at) = suspects.into_iter().find(|&at| is_distorted(exact(at), read(at).map(f64::from))) {
                let (y, x) = (rect.top + (at / rect.width) as u64, rect.left + (at % rect.width) as u64);
                return Err(InputError::Invalid(format!(
                    "{} holds logits near {:e} at row {y}, column {x}, which would lose their last digits as float32; \
                     take each pixel's greatest logit off all of its logits",
                    self.name,
                    read(at).fold(f32::MIN, f32::max)
                )));
            }
        }
        Ok(())
    }

    fn read_exactly(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let mut rounded = Pixels::default();
        self.source.values.read(rect, &mut rounded)?;
        let mut values = Vec::from_iter(rounded.values.into_iter().map(f64::from));
        self.source.values.restore_digits(rect, &mut values)?;
        for (value, &[scale, offset]) in values.iter_mut().zip(self.source.scales.iter().cycle()) {
            *value = *value * f64::from(scale) + f64::from(offset);
        }
        Ok(values)
    }
}
