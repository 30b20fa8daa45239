//! Two ways to hold a *weight*, an unnormalised probability. Everything else is written once, for either.
//!
//! [`Odds`] holds the weight itself in an `f32`, so a pass needs no `exp` or `ln` at all; but its range ends at edges
//! of about ten nats. [`Logs`] holds its logarithm in an `f64`, which has room for any model at any temperature.

use std::marker::PhantomData;

use seamline_model::math;

use crate::lanes::{Lanes, Real, each, for_vectors};
use crate::target::{Target, apart};

/// Eight weights.
pub(crate) type Weights<D> = Lanes<<D as Domain>::Float>;

pub(crate) trait Domain: 'static {
    type Float: Real;
    type Target: Target;
    /// The weight 0, or one too small to tell from it.
    const ZERO: f64;
    const ONE: f64;
    /// A weight that is this many nats below another is lost when the two are added.
    const NEGLIGIBLE: f64;

    fn from_nats(nats: Weights<Self>) -> Weights<Self>;
    fn from_odds(odds: Weights<Self>) -> Weights<Self>;
    fn nats(weights: Weights<Self>) -> Weights<Self>;
    fn odds(weights: Weights<Self>) -> Weights<Self>;
    /// The logarithm of a weight, as exactly as an `f64` can.
    fn wide_nats(weight: Self::Float) -> f64;
    fn times(left: Weights<Self>, right: Weights<Self>) -> Weights<Self>;
    fn over(left: Weights<Self>, right: Weights<Self>) -> Weights<Self>;
    fn plus(left: Weights<Self>, right: Weights<Self>) -> Weights<Self>;
    /// `weights - 1`, for weights of at least 1 that are given in nats.
    fn less_one(nats: Weights<Self>) -> Weights<Self>;
    /// The sum of all lanes of `count` terms, in every lane.
    fn total(count: usize, term: impl Fn(usize) -> Weights<Self>) -> Weights<Self>;

    /// The multiplier that makes a pixel's row and column agree, from the product of the two messages along each.
    fn balance(row: Weights<Self>, column: Weights<Self>) -> Weights<Self>;
    /// What a pixel's row and its column see of its unary.
    fn split(unary: Weights<Self>, multiplier: Weights<Self>, row_share: Self::Float) -> [Weights<Self>; 2];

    /// The most nats by which rounding moves a weight in so many operations on weights within `range` nats of 1.
    fn error(operations: f64, range: f64) -> f64;

    /// Half a float, which is how multipliers are kept if the tolerance allows.
    type Half: bytemuck::Pod;
    /// `reach` bounds the multipliers: see [`Tile::reach`](crate::Tile).
    fn halve(multipliers: Weights<Self>, reach: f32) -> [Self::Half; 8];
    fn restore(halves: [Self::Half; 8], reach: f32) -> Weights<Self>;
}

pub(crate) struct Odds<T>(PhantomData<T>);

/// A float's bits grow as its logarithm does. So a multiplier within `reach` nats of 1 is kept as the distance of
/// its bits from those of 1, less this many low bits.
#[inline(always)]
fn dropped_bits(reach: f32) -> u32 {
    let octaves = (reach * std::f32::consts::LOG2_E) as u32 + 2;
    octaves.next_power_of_two().trailing_zeros() + 23 - 15
}

const ONE_BITS: i32 = 1f32.to_bits() as i32;

impl<T: Target> Domain for Odds<T> {
    type Target = T;
    type Float = f32;
    const ZERO: f64 = 0.0;
    const ONE: f64 = 1.0;
    const NEGLIGIBLE: f64 = 17.0;

    #[inline(always)]
    fn from_nats(nats: Lanes<f32>) -> Lanes<f32> {
        nats.exp()
    }
    #[inline(always)]
    fn from_odds(odds: Lanes<f32>) -> Lanes<f32> {
        odds
    }
    #[inline(always)]
    fn nats(weights: Lanes<f32>) -> Lanes<f32> {
        weights.ln()
    }
    #[inline(always)]
    fn odds(weights: Lanes<f32>) -> Lanes<f32> {
        weights
    }
    #[inline(always)]
    fn wide_nats(weight: f32) -> f64 {
        math::ln(weight.into())
    }
    #[inline(always)]
    fn times(left: Lanes<f32>, right: Lanes<f32>) -> Lanes<f32> {
        left * right
    }
    #[inline(always)]
    fn over(left: Lanes<f32>, right: Lanes<f32>) -> Lanes<f32> {
        left / right
    }
    #[inline(always)]
    fn plus(left: Lanes<f32>, right: Lanes<f32>) -> Lanes<f32> {
        left + right
    }
    #[inline(always)]
    fn less_one(nats: Lanes<f32>) -> Lanes<f32> {
        nats.exp() - Lanes::all(1.0)
    }
    #[inline(always)]
    fn total(count: usize, term: impl Fn(usize) -> Lanes<f32>) -> Lanes<f32> {
        let mut sum = Lanes::all(0.0);
        for_vectors!(j in count => sum = sum + term(j));
        sum.sum()
    }

    #[inline(always)]
    fn balance(row: Lanes<f32>, column: Lanes<f32>) -> Lanes<f32> {
        let ratio = column / row;
        each!(i => ratio.0[i].sqrt())
    }
    /// Only for equal shares.
    #[inline(always)]
    fn split(unary: Lanes<f32>, multiplier: Lanes<f32>, _: f32) -> [Lanes<f32>; 2] {
        [unary * multiplier, unary / multiplier]
    }

    fn error(operations: f64, range: f64) -> f64 {
        f64::from(f32::EPSILON) * (operations + 2.0 * range)
    }

    type Half = i16;
    #[inline(always)]
    fn halve(multipliers: Lanes<f32>, reach: f32) -> [i16; 8] {
        let dropped = dropped_bits(reach) & 31;
        let origin = ONE_BITS - (1 << dropped >> 1);
        let Lanes(halves) = each!(i => {
            let steps = (multipliers.0[i].to_bits() as i32).wrapping_sub(origin) >> dropped;
            steps.clamp(i16::MIN.into(), i16::MAX.into()) as i16
        });
        halves
    }
    #[inline(always)]
    fn restore(halves: [i16; 8], reach: f32) -> Lanes<f32> {
        let dropped = dropped_bits(reach) & 31;
        each!(i => f32::from_bits(ONE_BITS.wrapping_add(i32::from(halves[i]) << dropped) as u32))
    }
}

pub(crate) struct Logs<T>(PhantomData<T>);

impl<T: Target> Domain for Logs<T> {
    type Target = T;
    type Float = f64;
    // Finite, so that no difference is a NaN.
    const ZERO: f64 = -1e300;
    const ONE: f64 = 0.0;
    const NEGLIGIBLE: f64 = 40.0;

    #[inline(always)]
    fn from_nats(nats: Lanes<f64>) -> Lanes<f64> {
        nats
    }
    #[inline(always)]
    fn from_odds(odds: Lanes<f64>) -> Lanes<f64> {
        apart!(T, odds.ln())
    }
    #[inline(always)]
    fn nats(weights: Lanes<f64>) -> Lanes<f64> {
        weights
    }
    #[inline(always)]
    fn odds(weights: Lanes<f64>) -> Lanes<f64> {
        // In a cold model most labels are out of play, and these tests skip most of the work.
        if weights.is_below(-Self::NEGLIGIBLE) { Lanes::all(0.0) } else { apart!(T, weights.exp()) }
    }
    #[inline(always)]
    fn wide_nats(weight: f64) -> f64 {
        weight
    }
    #[inline(always)]
    fn times(left: Lanes<f64>, right: Lanes<f64>) -> Lanes<f64> {
        left + right
    }
    #[inline(always)]
    fn over(left: Lanes<f64>, right: Lanes<f64>) -> Lanes<f64> {
        left - right
    }
    #[inline(always)]
    fn plus(left: Lanes<f64>, right: Lanes<f64>) -> Lanes<f64> {
        let high = left.max(right);
        let gap = left.min(right) - high;
        if gap.is_below(-Self::NEGLIGIBLE) { high } else { high + apart!(T, (gap.exp() + Lanes::all(1.0)).ln()) }
    }
    #[inline(always)]
    fn less_one(nats: Lanes<f64>) -> Lanes<f64> {
        nats + apart!(T, (Lanes::all(1.0) - (Lanes::all(0.0) - nats).exp()).ln())
    }
    #[inline(always)]
    fn total(count: usize, term: impl Fn(usize) -> Lanes<f64>) -> Lanes<f64> {
        let (mut top, mut sum) = (Lanes::all(f64::MIN), Lanes::all(0.0));
        for_vectors!(j in count => top = top.max(term(j)));
        let top = top.top();
        for_vectors!(j in count => sum = sum + Self::odds(term(j) - top));
        top + Lanes::splat(math::ln(sum.sum().first()))
    }

    #[inline(always)]
    fn balance(row: Lanes<f64>, column: Lanes<f64>) -> Lanes<f64> {
        column - row
    }
    #[inline(always)]
    fn split(unary: Lanes<f64>, multiplier: Lanes<f64>, row_share: f64) -> [Lanes<f64>; 2] {
        [unary + multiplier * Lanes::all(1.0 - row_share), unary - multiplier * Lanes::all(row_share)]
    }

    fn error(operations: f64, range: f64) -> f64 {
        operations * (math::ERROR + f64::EPSILON * range)
    }

    type Half = f32;
    #[inline(always)]
    fn halve(multipliers: Lanes<f64>, _: f32) -> [f32; 8] {
        each!(i => multipliers.0[i] as f32).0
    }
    #[inline(always)]
    fn restore(halves: [f32; 8], _: f32) -> Lanes<f64> {
        each!(i => halves[i].into())
    }
}

/// Scales weights to a sum of 1, and gives the sum that they had.
#[inline(always)]
pub(crate) fn normalise<D: Domain>(weights: &mut [Weights<D>]) -> Weights<D> {
    let total = D::total(
        weights.len(),
        #[inline(always)]
        |j| weights[j],
    );
    let scale = D::over(Lanes::all(D::ONE), total);
    for_vectors!(j in weights.len() => weights[j] = D::times(weights[j], scale));
    total
}

/// The sum of the products of two rows of weights, in every lane.
#[inline(always)]
pub(crate) fn dot<D: Domain>(left: &[Weights<D>], right: &[Weights<D>]) -> Weights<D> {
    let right = &right[..left.len()];
    D::total(
        left.len(),
        #[inline(always)]
        |j| D::times(left[j], right[j]),
    )
}
