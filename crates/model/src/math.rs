//! Our own `exp` and `ln`, which give the same bits on every processor. Those of the system do not.
//!
//! They use only IEEE sums, products and quotients in a fixed order (Rust never fuses or reorders them) and have no
//! branches, so a loop over them vectorises without changing a bit. Their errors are bounded, so that whoever proves a
//! bound with them can round it outward. A NaN gives an unspecified result.

use std::ops::{Add, Div, Mul, Sub};

/// [`exp`] and [`ln`] are within this fraction of the true value.
pub const ERROR: f64 = 2e-14;

/// [`exp_f32`] and [`ln_f32`] are within this fraction of the true value.
pub const ERROR_F32: f32 = 4e-7;

/// One float, or a vector of them in registers. The formulas below are written once for all of these.
pub trait Floats: Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self> {
    /// `f32` or `f64`.
    type Float;

    /// This in every lane.
    fn splat(value: Self::Float) -> Self;
    /// `self` where it is above `other`, else `other`.
    fn greater(self, other: Self) -> Self;
    /// `self` where it is below `other`, else `other`.
    fn lesser(self, other: Self) -> Self;
    /// `self` where `value` is at least `limit`, else 0.
    fn where_at_least(self, value: Self, limit: Self) -> Self;
    /// The bits of both, added as integers that wrap.
    fn add_bits(self, other: Self) -> Self;
    /// The bits that both have.
    fn and_bits(self, other: Self) -> Self;
    /// The bits moved up by the width of the mantissa.
    fn bits_up(self) -> Self;
    /// The bits moved down by that much.
    fn bits_down(self) -> Self;
}

macro_rules! scalar {
    ($float:ty) => {
        impl Floats for $float {
            type Float = $float;

            #[inline(always)]
            fn splat(value: Self) -> Self {
                value
            }
            #[inline(always)]
            fn greater(self, other: Self) -> Self {
                if self > other { self } else { other }
            }
            #[inline(always)]
            fn lesser(self, other: Self) -> Self {
                if self < other { self } else { other }
            }
            #[inline(always)]
            fn where_at_least(self, value: Self, limit: Self) -> Self {
                if value >= limit { self } else { 0.0 }
            }
            #[inline(always)]
            fn add_bits(self, other: Self) -> Self {
                Self::from_bits(self.to_bits().wrapping_add(other.to_bits()))
            }
            #[inline(always)]
            fn and_bits(self, other: Self) -> Self {
                Self::from_bits(self.to_bits() & other.to_bits())
            }
            #[inline(always)]
            fn bits_up(self) -> Self {
                Self::from_bits(self.to_bits() << (Self::MANTISSA_DIGITS - 1))
            }
            #[inline(always)]
            fn bits_down(self) -> Self {
                Self::from_bits(self.to_bits() >> (Self::MANTISSA_DIGITS - 1))
            }
        }
    };
}

scalar!(f32);
scalar!(f64);

/// The polynomial with these coefficients, highest first.
macro_rules! horner {
    ($x:ident; $first:expr $(, $next:expr)*) => {{
        let sum = V::splat($first);
        $(let sum = sum * $x + V::splat($next);)*
        sum
    }};
}

/// `e^x`. It is exactly 1 at 0, is 0 below -708, and stays at `e^709` above 709.
///
/// ```
/// # use seamline_model::math::exp;
/// assert_eq!((exp(0.0), exp(f64::NEG_INFINITY)), (1.0, 0.0));
/// ```
#[inline(always)]
pub fn exp(x: f64) -> f64 {
    exp_each(x)
}

/// [`exp`] of each lane.
#[inline(always)]
pub fn exp_each<V: Floats<Float = f64>>(x: V) -> V {
    // Adding this rounds to a whole number, and leaves that number plus the exponent's bias in the low bits.
    let rounder = V::splat((3u64 << 51) as f64 + 1023.0);
    // ln 2 in two parts, of which the first has so few bits that its multiples are exact.
    let ln_2 = (V::splat(0.693_147_180_369_123_8), V::splat(1.908_214_929_270_587_7e-10));
    let held = x.greater(V::splat(-708.0)).lesser(V::splat(709.0));
    let rounded = held * V::splat(std::f64::consts::LOG2_E) + rounder;
    let twos = rounded - rounder;
    let r = held - twos * ln_2.0 - twos * ln_2.1;
    let taylor = horner!(r; 1.0 / 39_916_800.0, 1.0 / 3_628_800.0, 1.0 / 362_880.0, 1.0 / 40_320.0, 1.0 / 5040.0,
        1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0);
    (taylor * rounded.bits_up()).where_at_least(x, V::splat(-708.0))
}

/// The natural logarithm of a positive, normal, finite number. It is exactly 0 at 1, and about -709 at 0.
///
/// ```
/// # use seamline_model::math::ln;
/// assert_eq!(ln(1.0), 0.0);
/// ```
#[inline(always)]
pub fn ln(x: f64) -> f64 {
    ln_each(x)
}

/// [`ln`] of each lane.
#[inline(always)]
pub fn ln_each<V: Floats<Float = f64>>(x: V) -> V {
    const LEAST: f64 = std::f64::consts::FRAC_1_SQRT_2;
    const WHOLE: f64 = (1u64 << 52) as f64;
    // x = m 2^twos with m between the square roots of 1/2 and 2, and ln m = 2 artanh((m - 1) / (m + 1)).
    let moved = x.add_bits(V::splat(f64::from_bits(1f64.to_bits() - LEAST.to_bits())));
    let twos = moved.bits_down().add_bits(V::splat(WHOLE)) - V::splat(WHOLE + 1023.0);
    let m = moved.and_bits(V::splat(f64::from_bits((1 << 52) - 1))).add_bits(V::splat(LEAST));
    let s = (m - V::splat(1.0)) / (m + V::splat(1.0));
    let z = s * s;
    let series = horner!(z; 2.0 / 17.0, 2.0 / 15.0, 2.0 / 13.0, 2.0 / 11.0, 2.0 / 9.0, 2.0 / 7.0, 0.4, 2.0 / 3.0, 2.0);
    twos * V::splat(std::f64::consts::LN_2) + s * series
}

/// As [`exp`]. It is 0 below -87, and stays at `e^88` above 88.
#[inline(always)]
pub fn exp_f32(x: f32) -> f32 {
    exp_f32_each(x)
}

/// [`exp_f32`] of each lane.
#[inline(always)]
pub fn exp_f32_each<V: Floats<Float = f32>>(x: V) -> V {
    let rounder = V::splat((3u32 << 22) as f32 + 127.0);
    let ln_2 = (V::splat(355.0 / 512.0), V::splat(-2.121_944_4e-4));
    let held = x.greater(V::splat(-87.0)).lesser(V::splat(88.0));
    let rounded = held * V::splat(std::f32::consts::LOG2_E) + rounder;
    let twos = rounded - rounder;
    let r = held - twos * ln_2.0 - twos * ln_2.1;
    let taylor = horner!(r; 1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0);
    (taylor * rounded.bits_up()).where_at_least(x, V::splat(-87.0))
}

/// As [`ln`]. It is about -88 at 0.
#[inline(always)]
pub fn ln_f32(x: f32) -> f32 {
    ln_f32_each(x)
}

/// [`ln_f32`] of each lane.
#[inline(always)]
pub fn ln_f32_each<V: Floats<Float = f32>>(x: V) -> V {
    const LEAST: f32 = std::f32::consts::FRAC_1_SQRT_2;
    const WHOLE: f32 = (1u32 << 23) as f32;
    let moved = x.add_bits(V::splat(f32::from_bits(1f32.to_bits() - LEAST.to_bits())));
    let twos = moved.bits_down().add_bits(V::splat(WHOLE)) - V::splat(WHOLE + 127.0);
    let m = moved.and_bits(V::splat(f32::from_bits((1 << 23) - 1))).add_bits(V::splat(LEAST));
    let s = (m - V::splat(1.0)) / (m + V::splat(1.0));
    let z = s * s;
    twos * V::splat(std::f32::consts::LN_2) + s * horner!(z; 2.0 / 9.0, 2.0 / 7.0, 0.4, 2.0 / 3.0, 2.0)
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "the system's functions are the yardstick")]
mod tests {
    use super::*;

    /// A million points spread evenly over a range, none of them round.
    fn points(low: f64, high: f64) -> impl Iterator<Item = f64> {
        (0..1_000_000).map(move |i| low + (high - low) * (f64::from(i) * 0.618_033_988_749_895).fract())
    }

    fn assert_within(error: f64, ours: f64, truth: f64, at: f64) {
        assert!((ours - truth).abs() <= error * truth.abs(), "{ours} for {truth} at {at}");
    }

    #[test]
    fn errors_are_within_their_bounds() {
        for x in points(-708.0, 709.0).chain(points(-1.0, 1.0)).chain(points(-1e-6, 1e-6)) {
            assert_within(ERROR, exp(x), x.exp(), x);
            assert_within(ERROR, ln(x.exp()), x.exp().ln(), x);
        }
        for x in points(-87.0, 88.0).chain(points(-1.0, 1.0)).chain(points(-1e-4, 1e-4)) {
            let (x, y) = (x as f32, x.exp() as f32);
            assert_within(ERROR_F32.into(), exp_f32(x).into(), f64::from(x).exp(), x.into());
            assert_within(ERROR_F32.into(), ln_f32(y).into(), f64::from(y).ln(), y.into());
        }
    }

    #[test]
    fn the_ends_of_the_range_are_finite() {
        assert_eq!((exp(-708.1), exp(f64::INFINITY)), (0.0, exp(709.0)));
        assert_eq!((exp_f32(-87.1), exp_f32(f32::INFINITY)), (0.0, exp_f32(88.0)));
        assert!(exp(709.0).is_finite() && exp_f32(88.0).is_finite());
        assert!((ln(0.0) + 709.0).abs() < 1.0 && (ln_f32(0.0) + 88.0).abs() < 1.0);
    }
}
