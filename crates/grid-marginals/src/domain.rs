//! Two ways to hold a *weight*, an unnormalised probability. Everything else is written once, for either.
//!
//! [`Odds`] holds the weight itself in an `f32`, so a pass needs no `exp` or `ln` at all; but its range ends at edges
//! of about ten nats. [`Logs`] holds its logarithm in an `f64`, which has room for any model at any temperature.

use std::marker::PhantomData;

use seamline_model::math;

use crate::vector::{Floats, Real, Simd, Vector, apart, inlined};

pub(crate) trait Domain: 'static {
    type Target: Simd;
    type Float: Real;
    /// A vector of weights, or of plain numbers where a name says so.
    type Weights: Vector<Float = Self::Float>;
    /// Half a float, which is how multipliers are kept if the tolerance allows.
    type Half: bytemuck::Pod;

    const LANES: usize = Self::Weights::LANES;
    /// The weight 0, or one too small to tell from it.
    const ZERO: f64;
    const ONE: f64;
    /// A weight that is this many nats below another is lost when the two are added.
    const NEGLIGIBLE: f64;

    fn from_nats(nats: Self::Weights) -> Self::Weights;
    fn from_odds(odds: Self::Weights) -> Self::Weights;
    fn nats(weights: Self::Weights) -> Self::Weights;
    fn odds(weights: Self::Weights) -> Self::Weights;
    /// The logarithm of a weight, as exactly as an `f64` can.
    fn wide_nats(weight: Self::Float) -> f64;

    fn times(left: Self::Weights, right: Self::Weights) -> Self::Weights;
    fn over(left: Self::Weights, right: Self::Weights) -> Self::Weights;
    fn plus(left: Self::Weights, right: Self::Weights) -> Self::Weights;
    /// `weights - 1`, for weights of at least 1 that are given in nats.
    fn less_one(nats: Self::Weights) -> Self::Weights;
    /// The sum of all lanes of `count` terms, in every lane.
    fn total(count: usize, term: impl Fn(usize) -> Self::Weights) -> Self::Weights;

    /// The multiplier that makes a pixel's row and column agree, from the product of the two messages along each.
    fn balance(row: Self::Weights, column: Self::Weights) -> Self::Weights;
    /// What a pixel's row and its column see of its unary.
    fn split(unary: Self::Weights, multiplier: Self::Weights, row_share: Self::Weights) -> [Self::Weights; 2];

    /// About how many nats a multiplier has moved, and the multiplier about so many nats on. For up to a nat.
    fn moved(from: Self::Float, to: Self::Float) -> f32;
    fn push(multiplier: Self::Float, nats: f32) -> Self::Float;
    /// For multipliers within `reach` nats of 1.
    fn halve(multiplier: Self::Float, reach: f32) -> Self::Half;
    fn restore(half: Self::Half, reach: f32) -> Self::Float;
    /// The most nats by which rounding moves a weight in so many operations on weights within `range` nats of 1.
    fn error(operations: f64, range: f64) -> f64;

    inlined! {
        fn all(value: f64) -> Self::Weights { Vector::all(value) }
        fn splat(value: Self::Float) -> Self::Weights { Floats::splat(value) }
        fn inverse(weights: Self::Weights) -> Self::Weights { Self::over(Self::all(Self::ONE), weights) }
    }

    /// The sum of the products of two rows of weights, in every lane.
    #[inline(always)]
    fn dot(left: &[Self::Weights], right: &[Self::Weights]) -> Self::Weights {
        let right = &right[..left.len()];
        Self::total(
            left.len(),
            #[inline(always)]
            |j| Self::times(left[j], right[j]),
        )
    }

    /// Scales weights to a sum of 1, and gives the sum that they had.
    #[inline(always)]
    fn normalise(weights: &mut [Self::Weights]) -> Self::Float {
        let total = Self::total(
            weights.len(),
            #[inline(always)]
            |j| weights[j],
        );
        let scale = Self::inverse(total);
        for weights in weights {
            *weights = Self::times(*weights, scale);
        }
        total.first()
    }
}

/// It serves only equal shares of rows and columns.
pub(crate) struct Odds<T, V>(PhantomData<(T, V)>);

const ONE_BITS: i32 = 1f32.to_bits() as i32;

/// A float's bits grow as its logarithm does. So a multiplier is kept as the distance of its bits from those of 1, less
/// this many low bits.
#[inline(always)]
fn dropped_bits(reach: f32) -> u32 {
    let octaves = (reach * std::f32::consts::LOG2_E) as u32 + 2;
    octaves.next_power_of_two().trailing_zeros() + 23 - 15
}

impl<T: Simd, V: Vector<Float = f32>> Domain for Odds<T, V> {
    type Target = T;
    type Float = f32;
    type Weights = V;
    type Half = i16;

    const ZERO: f64 = 0.0;
    const ONE: f64 = 1.0;
    const NEGLIGIBLE: f64 = 17.0;

    inlined! {
        fn from_nats(nats: V) -> V { math::exp_f32_each(nats) }
        fn from_odds(odds: V) -> V { odds }
        fn nats(weights: V) -> V { math::ln_f32_each(weights) }
        fn odds(weights: V) -> V { weights }
        fn wide_nats(weight: f32) -> f64 { math::ln(weight.into()) }

        fn times(left: V, right: V) -> V { left * right }
        fn over(left: V, right: V) -> V { left / right }
        fn plus(left: V, right: V) -> V { left + right }
        fn less_one(nats: V) -> V { Self::from_nats(nats) - V::all(1.0) }
        fn total(count: usize, term: impl Fn(usize) -> V) -> V {
            let mut sum = term(0);
            for j in 1..count {
                sum = sum + term(j);
            }
            sum.sum()
        }

        fn balance(row: V, column: V) -> V { (column / row).root() }
        fn split(unary: V, multiplier: V, _: V) -> [V; 2] { [unary * multiplier, unary / multiplier] }

        fn moved(from: f32, to: f32) -> f32 { 2.0 * (to - from) / (to + from) }
        fn push(multiplier: f32, nats: f32) -> f32 { multiplier * ((2.0 + nats) / (2.0 - nats)) }
        fn halve(multiplier: f32, reach: f32) -> i16 {
            let dropped = dropped_bits(reach);
            let steps = (multiplier.to_bits() as i32).wrapping_sub(ONE_BITS - (1 << dropped >> 1)) >> dropped;
            steps.clamp(i16::MIN.into(), i16::MAX.into()) as i16
        }
        fn restore(half: i16, reach: f32) -> f32 {
            f32::from_bits(ONE_BITS.wrapping_add(i32::from(half) << dropped_bits(reach)) as u32)
        }
        fn error(operations: f64, range: f64) -> f64 { f64::from(f32::EPSILON) * (operations + 2.0 * range) }
    }
}

pub(crate) struct Logs<T, V>(PhantomData<(T, V)>);

impl<T: Simd, V: Vector<Float = f64>> Domain for Logs<T, V> {
    type Target = T;
    type Float = f64;
    type Weights = V;
    type Half = f32;

    // Finite, so that no difference is a NaN.
    const ZERO: f64 = -1e300;
    const ONE: f64 = 0.0;
    const NEGLIGIBLE: f64 = 40.0;

    inlined! {
        fn from_nats(nats: V) -> V { nats }
        fn from_odds(odds: V) -> V { apart!(T, math::ln_each(odds)) }
        fn nats(weights: V) -> V { weights }
        // In a cold model most labels are out of play, and this test and that in `plus` skip most of the work.
        fn odds(weights: V) -> V {
            if weights.is_below(V::all(-Self::NEGLIGIBLE)) { V::all(0.0) } else { apart!(T, math::exp_each(weights)) }
        }
        fn wide_nats(weight: f64) -> f64 { weight }

        fn times(left: V, right: V) -> V { left + right }
        fn over(left: V, right: V) -> V { left - right }
        fn plus(left: V, right: V) -> V {
            let high = left.greater(right);
            let gap = left.lesser(right) - high;
            if gap.is_below(V::all(-Self::NEGLIGIBLE)) {
                return high;
            }
            high + apart!(T, math::ln_each(math::exp_each(gap) + V::all(1.0)))
        }
        fn less_one(nats: V) -> V { nats + Self::from_odds(V::all(1.0) - Self::odds(V::all(0.0) - nats)) }
        fn total(count: usize, term: impl Fn(usize) -> V) -> V {
            let (mut top, mut sum) = (term(0), V::all(0.0));
            for j in 1..count {
                top = top.greater(term(j));
            }
            top = top.top();
            for j in 0..count {
                sum = sum + Self::odds(term(j) - top);
            }
            top + V::all(math::ln(sum.sum().first()))
        }

        fn balance(row: V, column: V) -> V { column - row }
        fn split(unary: V, multiplier: V, row_share: V) -> [V; 2] {
            [unary + multiplier * (V::all(1.0) - row_share), unary - multiplier * row_share]
        }

        fn moved(from: f64, to: f64) -> f32 { (to - from) as f32 }
        fn push(multiplier: f64, nats: f32) -> f64 { multiplier + f64::from(nats) }
        fn halve(multiplier: f64, _: f32) -> f32 { multiplier as f32 }
        fn restore(half: f32, _: f32) -> f64 { half.into() }
        fn error(operations: f64, range: f64) -> f64 { operations * (math::ERROR + f64::EPSILON * range) }
    }
}
