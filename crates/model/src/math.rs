//! Our own `exp` and `ln`, which give the same bits on every processor. Those of the system do not.
//!
//! They use only IEEE sums, products and quotients in a fixed order (Rust never fuses or reorders them) and have no
//! branches, so a loop over them vectorises without changing a bit. Their errors are bounded, so that whoever proves a
//! bound with them can round it outward. A NaN gives an unspecified result.

/// [`exp`] and [`ln`] are within this fraction of the true value.
pub const ERROR: f64 = 2e-14;

/// [`exp_f32`] and [`ln_f32`] are within this fraction of the true value.
pub const ERROR_F32: f32 = 4e-7;

/// The polynomial with these coefficients, highest first.
macro_rules! horner {
    ($x:ident; $first:expr $(, $next:expr)*) => {{
        let sum = $first;
        $(let sum = sum * $x + $next;)*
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
    // Adding this rounds to a whole number, and leaves that number plus the exponent's bias in the low bits.
    const ROUNDER: f64 = (3u64 << 51) as f64 + 1023.0;
    // ln 2 in two parts, of which the first has so few bits that its multiples are exact.
    const LN_2: (f64, f64) = (0.693_147_180_369_123_8, 1.908_214_929_270_587_7e-10);
    let held = if x > -708.0 { x } else { -708.0 };
    let held = if held < 709.0 { held } else { 709.0 };
    let rounded = held * std::f64::consts::LOG2_E + ROUNDER;
    let twos = rounded - ROUNDER;
    let r = held - twos * LN_2.0 - twos * LN_2.1;
    let taylor = horner!(r; 1.0 / 39_916_800.0, 1.0 / 3_628_800.0, 1.0 / 362_880.0, 1.0 / 40_320.0, 1.0 / 5040.0,
        1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0);
    if x >= -708.0 { taylor * f64::from_bits(rounded.to_bits() << 52) } else { 0.0 }
}

/// The natural logarithm of a positive, normal, finite number. It is exactly 0 at 1, and about -709 at 0.
///
/// ```
/// # use seamline_model::math::ln;
/// assert_eq!(ln(1.0), 0.0);
/// ```
#[inline(always)]
pub fn ln(x: f64) -> f64 {
    const LEAST: u64 = std::f64::consts::FRAC_1_SQRT_2.to_bits();
    const WHOLE: f64 = (1u64 << 52) as f64;
    // x = m 2^twos with m between the square roots of 1/2 and 2, and ln m = 2 artanh((m - 1) / (m + 1)).
    let moved = x.to_bits().wrapping_add(1f64.to_bits() - LEAST);
    let twos = f64::from_bits(WHOLE.to_bits() | moved >> 52) - (WHOLE + 1023.0);
    let m = f64::from_bits((moved & ((1 << 52) - 1)).wrapping_add(LEAST));
    let s = (m - 1.0) / (m + 1.0);
    let z = s * s;
    let series = horner!(z; 2.0 / 17.0, 2.0 / 15.0, 2.0 / 13.0, 2.0 / 11.0, 2.0 / 9.0, 2.0 / 7.0, 0.4, 2.0 / 3.0, 2.0);
    twos * std::f64::consts::LN_2 + s * series
}

/// As [`exp`]. It is 0 below -87, and stays at `e^88` above 88.
#[inline(always)]
pub fn exp_f32(x: f32) -> f32 {
    const ROUNDER: f32 = (3u32 << 22) as f32 + 127.0;
    const LN_2: (f32, f32) = (355.0 / 512.0, -2.121_944_4e-4);
    let held = if x > -87.0 { x } else { -87.0 };
    let held = if held < 88.0 { held } else { 88.0 };
    let rounded = held * std::f32::consts::LOG2_E + ROUNDER;
    let twos = rounded - ROUNDER;
    let r = held - twos * LN_2.0 - twos * LN_2.1;
    let taylor = horner!(r; 1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0);
    if x >= -87.0 { taylor * f32::from_bits(rounded.to_bits() << 23) } else { 0.0 }
}

/// As [`ln`]. It is about -88 at 0.
#[inline(always)]
pub fn ln_f32(x: f32) -> f32 {
    const LEAST: u32 = std::f32::consts::FRAC_1_SQRT_2.to_bits();
    const WHOLE: f32 = (1u32 << 23) as f32;
    let moved = x.to_bits().wrapping_add(1f32.to_bits() - LEAST);
    let twos = f32::from_bits(WHOLE.to_bits() | moved >> 23) - (WHOLE + 127.0);
    let m = f32::from_bits((moved & ((1 << 23) - 1)).wrapping_add(LEAST));
    let s = (m - 1.0) / (m + 1.0);
    let z = s * s;
    twos * std::f32::consts::LN_2 + s * horner!(z; 2.0 / 9.0, 2.0 / 7.0, 0.4, 2.0 / 3.0, 2.0)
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
