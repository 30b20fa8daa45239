//! Vectors of 16 pixels in 32 bits. All their arithmetic is exact, so every instruction set gives the same bits.

use fearless_simd::i32x16;
use fearless_simd::prelude::*;
use seamline_model::simd::Simd;

/// The pixels in a vector, and the diagonals in a cell.
pub(crate) const LANES: usize = 16;

/// A vector in memory.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C, align(64))]
pub(crate) struct Words(pub [i32; LANES]);

pub(crate) type Vector<S> = i32x16<S>;

impl Words {
    pub const ZERO: Words = Words([0; LANES]);

    #[inline(always)]
    pub fn of<S: Simd>(vector: Vector<S>) -> Words {
        Words(vector.to_array())
    }

    #[inline(always)]
    pub fn load<S: Simd>(&self) -> Vector<S> {
        Vector::load_array_ref(S::proof(), &self.0)
    }
}

#[inline(always)]
pub(crate) fn splat<S: Simd>(word: i32) -> Vector<S> {
    Vector::splat(S::proof(), word)
}

#[inline(always)]
pub(crate) fn least_of<S: Simd>(planes: &[Words]) -> Vector<S> {
    let mut least = splat::<S>(i32::MAX);
    for plane in planes {
        least = least.min(plane.load());
    }
    least
}

/// Turns a cell's rows into its diagonals. Each round of shuffles rotates the bits of a word's place by one.
#[inline(always)]
pub(crate) fn transpose<S: Simd>(square: &mut [Words; LANES]) {
    for _ in 0..LANES.ilog2() {
        let before = *square;
        for i in 0..LANES / 2 {
            let (low, high) = before[i].load::<S>().interleave(before[i + LANES / 2].load());
            (square[2 * i], square[2 * i + 1]) = (Words::of(low), Words::of(high));
        }
    }
}

/// A sum of up to 2^15 vectors that does not overflow.
#[derive(Clone, Copy)]
pub(crate) struct Sum<S: Simd> {
    high: Vector<S>,
    low: Vector<S>,
}

impl<S: Simd> Sum<S> {
    #[inline(always)]
    pub fn new() -> Self {
        Sum { high: splat(0), low: splat(0) }
    }

    #[inline(always)]
    pub fn add(&mut self, words: Vector<S>) {
        self.high += words >> 16;
        self.low += words & 0xffff;
    }

    #[inline(always)]
    pub fn total(self) -> i64 {
        let (high, low) = (self.high.to_array(), self.low.to_array());
        (0..LANES).map(|lane| (i64::from(high[lane]) << 16) + i64::from(low[lane])).sum()
    }
}
