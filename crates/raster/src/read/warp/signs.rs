//! Some values are signs and no amounts, such as a logit that rules its class out. Resampling never mixes those.

use super::painting::{Bands, Value};
use crate::nodata::MASKED_BELOW;

/// Any float beyond this is a sign.
const SIGN_MIN: f32 = 1e8;

/// Of two logits that lie so far apart that one is ruled out, at least one is this large.
const LARGE_LOGIT: f32 = MASKED_BELOW / 2.0;

/// The bands that are not all 0, each with a flag for every pixel in which it holds a sign, or with none if there is none.
#[inline(always)]
pub(super) fn of_bands<T: Value>(source: &Bands<T>, are_logits: bool) -> Vec<(usize, Vec<bool>)> {
    let least = if are_logits { LARGE_LOGIT } else { SIGN_MIN };
    let (mut bands, mut has_large_values) = (Vec::new(), false);
    for (band, plane) in source.planes.iter().enumerate().filter(|(_, plane)| !plane.is_empty()) {
        bands.push((band, Vec::new()));
        has_large_values |=
            size_of::<T>() > 1 && plane.iter().fold(false, |any, &value| any | (value.into().abs() >= least));
    }
    if has_large_values {
        let extremes = if are_logits { extremes_of(source) } else { vec![[0.0; 2]; source.valid.len()] };
        for (band, signs) in &mut bands {
            let pixels = source.planes[*band].iter().zip(&extremes).zip(&source.valid);
            signs.extend(
                pixels.map(|((&value, &extremes), &has_data)| has_data & is_a_sign(value.into(), extremes, are_logits)),
            );
            if !signs.contains(&true) {
                signs.clear();
            }
        }
    }
    bands
}

/// In a pixel that rules a class out, a large logit is a sign too: it may be what makes its own class certain.
#[inline(always)]
fn is_a_sign(value: f32, [worst, best]: [f32; 2], is_a_logit: bool) -> bool {
    let is_ruled_out = |logit: f32| is_a_logit & (best - logit >= MASKED_BELOW);
    (value.abs() >= SIGN_MIN) | is_ruled_out(value) | (is_ruled_out(worst) & (value.abs() >= LARGE_LOGIT))
}

/// The worst and the best logit of each pixel. A single band's is counted from the other class's 0.
#[inline(always)]
fn extremes_of<T: Value>(source: &Bands<T>) -> Vec<[f32; 2]> {
    let has_a_zero = source.planes.len() == 1 || source.planes.iter().any(Vec::is_empty);
    let mut extremes = vec![if has_a_zero { [0.0; 2] } else { [f32::MAX, f32::MIN] }; source.valid.len()];
    for plane in &source.planes {
        for ([worst, best], &value) in extremes.iter_mut().zip(plane) {
            (*worst, *best) = (worst.min(value.into()), best.max(value.into()));
        }
    }
    extremes
}
