//! Whole probabilities may have any total, and with one as small as that of a map of 0 and 1, rounding would leave
//! nothing of their means. Only their proportions count, so such a pixel is given in a finer unit.

use seamline_model::{InputError, Rect};

use super::lattice::hull;
use super::painting::{Bands, Value};
use crate::rects;

/// A pixel whose rounded means add up to no more is given in a finer unit.
const TOTAL_MAX: f32 = 31.0;

/// A whole 0 counts as one of so many parts of 1, as in the model.
const PARTS_OF_ONE: f32 = 4.0;

/// Mends such pixels among some rounded means. `unrounded` gives the means of a rectangle.
#[inline(always)]
pub(super) fn refine<T: Value>(
    rounded: &mut Bands<T>,
    unrounded: impl FnOnce(Rect) -> Result<Bands<f32>, InputError>,
) -> Result<(), InputError> {
    let rect = rounded.rect;
    let mut totals = vec![T::default(); rect.area()];
    for plane in &rounded.planes {
        for (total, &value) in totals.iter_mut().zip(plane) {
            *total = total.plus(value);
        }
    }
    let most = T::nearest_to(TOTAL_MAX);
    let is_small = |(&total, &has_data): (&T, &bool)| has_data & (total <= most);
    if !totals.iter().zip(&rounded.valid).fold(false, |any, pixel| any | is_small(pixel)) {
        return Ok(());
    }
    let pixels = rects::parts(rect, 1, 1).zip(totals.iter().zip(&rounded.valid));
    let small = Vec::from_iter(pixels.filter(|&(_, pixel)| is_small(pixel)).map(|(pixel, _)| pixel));
    let exact = unrounded(hull(small.iter().copied()).expect("there is such a pixel"))?;
    for Rect { top, left, .. } in small {
        let (from, to) = (rects::index(exact.rect, top, left), rects::index(rect, top, left));
        let means = || exact.planes.iter().map(|plane| plane.get(from).copied().unwrap_or(0.0));
        // A negative number is left for the model to refuse.
        if means().all(|mean| mean.fract() == 0.0) || means().any(|mean| mean < 0.0) {
            continue;
        }
        let unit = PARTS_OF_ONE * (f32::from(u8::MAX) / PARTS_OF_ONE / means().fold(1.0, f32::max)).floor();
        for (plane, mean) in rounded.planes.iter_mut().zip(means()) {
            // What a mean lacks of 1 is the weight of its zeros.
            let share = mean + (1.0 - mean).max(0.0) / PARTS_OF_ONE;
            plane.resize(rect.area(), T::default());
            plane[to] = T::nearest_to((share * unit).round());
        }
    }
    Ok(())
}
