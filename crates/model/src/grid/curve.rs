//! Costs as small floats, for a labeling.
//!
//! A gap is relative to the costs that a labeling pays. Under a guide, or with strong smoothing, those are far less than
//! the range that 16 bits must cover, so even steps would lose more of them than the tolerance allows. On a *curved*
//! grid, a pixel's best score less another is therefore a *code*: a float with 13 significant bits, counted in *fine
//! steps*. Codes are in the order of their costs, and each is short of its cost by less than 1 part in 4,096, or by
//! less than a fine step.

/// A step has 2^this fine steps.
pub const FINE_BITS: u32 = 9;

/// The code of [`KNEE_STEPS`]. Each code beyond it adds a [stretched](super::Remainders::stretch) step.
pub const KNEE_CODE: u16 = 14 << MANTISSA_BITS;
/// The steps at which the curve ends.
pub const KNEE_STEPS: u32 = 1 << 16;

const MANTISSA_BITS: u32 = 12;

/// The code of a cost of so many fine steps, from 0 up to the knee, rounded down.
#[inline(always)]
pub fn encode(fine_steps: f64) -> u16 {
    const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;
    const BIAS: u64 = (1022 + MANTISSA_BITS as u64) << MANTISSA_BITS;
    let whole = (fine_steps.floor() + NO_ROOM_FOR_FRACTIONS).to_bits();
    let float = (fine_steps.to_bits() >> (52 - MANTISSA_BITS)).wrapping_sub(BIAS);
    (if fine_steps < f64::from(1 << MANTISSA_BITS) { whole } else { float }) as u16
}

/// The fine steps of a code. One beyond the knee counts as the knee.
#[inline(always)]
pub fn decode(code: u16) -> u32 {
    let code = u32::from(code.min(KNEE_CODE));
    let exponent = exponent(code);
    (code - (exponent << MANTISSA_BITS)) << exponent
}

/// The fine steps from a code below the knee to the next.
pub fn spacing(code: u16) -> u32 {
    1 << exponent(code.into())
}

/// The whole steps of a code, as far as 16 bits go.
#[inline(always)]
pub fn in_steps(code: u16) -> u16 {
    (decode(code) >> FINE_BITS).min(u16::MAX.into()) as u16
}

#[inline(always)]
fn exponent(code: u32) -> u32 {
    (code >> MANTISSA_BITS).max(1) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_stands_for_the_costs_up_to_the_next() {
        for code in 0..KNEE_CODE {
            let (least, next) = (decode(code), decode(code + 1));
            assert_eq!([encode(least.into()), encode(f64::from(next) - 0.001)], [code; 2]);
            assert!(next - least == spacing(code) && spacing(code) <= (least >> MANTISSA_BITS).max(1));
        }
        assert_eq!(decode(u16::MAX), KNEE_STEPS << FINE_BITS);
    }
}
