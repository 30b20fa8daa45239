//! Vectors of 32 pixels. All their arithmetic is exact, so every instruction set gives the same bits.

use bytemuck::{Pod, Zeroable};
use fearless_simd::prelude::*;
use fearless_simd::{i16x8, i16x32, i32x16};
use seamline_model::simd::{Level, Simd};

use crate::table::{Ban, Factor};

/// The pixels in a vector.
pub(crate) const LANES: usize = 32;

/// The diagonals in a cell.
pub(crate) const DEPTH: usize = 8;

/// A vector in memory.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Words(pub [i16; LANES]);

impl Words {
    pub const ZERO: Words = Words([0; LANES]);
}

/// The same in 32 bits.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct WideWords(pub [i32; LANES]);

/// A word for each pixel of a group, row by row.
pub(crate) type Rows = [Words; LANES];

/// A word for each pixel of a cell, diagonal by diagonal.
pub(crate) type Diagonals = [Words; DEPTH];

pub(crate) type Narrow<S> = i16x32<S>;

#[derive(Clone, Copy)]
pub(crate) struct Wide<S: Simd>(pub [i32x16<S>; 2]);

/// What messages are made with, in either width. Sums wrap.
pub(crate) trait Vector: Copy {
    type Stored: Copy + Default;

    fn load(words: &Self::Stored) -> Self;
    fn stored(self) -> Self::Stored;
    /// A word in the high bits of each lane, so that the extremes of 16 bits are those of either width.
    fn extreme(word: i16) -> Self;
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn lesser(self, other: Self) -> Self;
    /// A part of some weights.
    fn part(self, factor: Factor) -> Self;
    /// What edges of these weights charge a forbidden pair.
    fn banned(self, ban: Ban) -> Self;
    /// A sum that does not wrap where that could happen.
    fn plus_at_most(self, other: Self) -> Self;
}

macro_rules! inlined {
    ($($item:item)*) => { $(#[inline(always)] $item)* };
}
pub(crate) use inlined;

impl<S: Simd> Vector for Narrow<S> {
    type Stored = Words;

    inlined! {
        fn load(words: &Words) -> Self { Self::load_array_ref(S::proof(), &words.0) }
        fn stored(self) -> Words { Words(self.to_array()) }
        fn extreme(word: i16) -> Self { splat(word) }
        fn plus(self, other: Self) -> Self { self + other }
        fn minus(self, other: Self) -> Self { self - other }
        fn lesser(self, other: Self) -> Self { self.min(other) }
        fn part(self, factor: Factor) -> Self { scaled(self, splat(factor.rough)) }
        fn banned(self, ban: Ban) -> Self { self.min(ban.heaviest) * ban.times }
        fn plus_at_most(self, other: Self) -> Self { self.saturating_add(other) }
    }
}

impl<S: Simd> Vector for Wide<S> {
    type Stored = WideWords;

    inlined! {
        fn load(words: &WideWords) -> Self {
            Wide([i32x16::from_slice(S::proof(), &words.0[..16]), i32x16::from_slice(S::proof(), &words.0[16..])])
        }
        fn stored(self) -> WideWords { WideWords(bytemuck::cast([self.0[0].to_array(), self.0[1].to_array()])) }
        fn extreme(word: i16) -> Self { Wide([i32x16::splat(S::proof(), i32::from(word) << 16 | 0xffff); 2]) }
        fn plus(self, other: Self) -> Self { Wide([self.0[0] + other.0[0], self.0[1] + other.0[1]]) }
        fn minus(self, other: Self) -> Self { Wide([self.0[0] - other.0[0], self.0[1] - other.0[1]]) }
        fn lesser(self, other: Self) -> Self { Wide([self.0[0].min(other.0[0]), self.0[1].min(other.0[1])]) }
        fn part(self, Factor { shift, times, .. }: Factor) -> Self {
            Wide([(self.0[0] >> shift) * times, (self.0[1] >> shift) * times])
        }
        fn banned(self, ban: Ban) -> Self {
            let (heaviest, times) = (i32::from(ban.heaviest) << ban.shift, i32::from(ban.times));
            Wide([self.0[0].min(heaviest) * times, self.0[1].min(heaviest) * times])
        }
        fn plus_at_most(self, other: Self) -> Self { self.plus(other) }
    }
}

impl<S: Simd> Wide<S> {
    inlined! {
        /// `rough * 2^shift`.
        pub fn of(rough: Narrow<S>, shift: u32) -> Self {
            let (low, high) = rough.widen();
            Wide([low << shift, high << shift])
        }

        /// Of words without a sign.
        pub fn of_unsigned(words: Narrow<S>) -> Self {
            let (low, high) = words.cast_unsigned().widen();
            Wide([low.cast_signed(), high.cast_signed()])
        }

        pub fn half(self) -> Self {
            Wide([self.0[0] >> 1, self.0[1] >> 1])
        }

        /// See [`from_below`].
        pub fn lower(self, last: i32) -> Self {
            Wide([self.0[0].slide::<1>(self.0[1]), self.0[1].slide::<1>(last)])
        }
    }
}

inlined! {
    pub(crate) fn splat<S: Simd>(word: i16) -> Narrow<S> {
        Narrow::splat(S::proof(), word)
    }

    pub(crate) fn load<S: Simd>(words: &Words) -> Narrow<S> {
        Vector::load(words)
    }

    /// For each pixel, the word of its upper neighbour, from those of the diagonal before. That of lane 0 is `first`.
    pub(crate) fn from_above<S: Simd>(before: Narrow<S>, first: i16) -> Narrow<S> {
        splat::<S>(first).slide::<{ LANES - 1 }>(before)
    }

    /// The same for the lower neighbour, from the diagonal after.
    pub(crate) fn from_below<S: Simd>(after: Narrow<S>, last: i16) -> Narrow<S> {
        after.slide::<1>(last)
    }

    /// Words that are spread evenly over their range, both among the lanes and from one `step` to the next: the sequence
    /// R2 of Roberts (2018).
    pub(crate) fn dither<S: Simd>(step: usize) -> Narrow<S> {
        Narrow::<S>::from_fn(S::proof(), |lane| (lane * 49471) as i16) + step.wrapping_mul(37345) as i16
    }

    /// Eight words in each quarter of a vector. Unlike one word in all its lanes, that takes no shuffle.
    pub(crate) fn repeated<S: Simd>(words: &[i16]) -> Narrow<S> {
        Narrow::block_splat(i16x8::from_slice(S::proof(), &words[..8]))
    }
}

/// The entry of a `row`, which is at least a vector long, at each of some `places` below `count`.
#[inline(always)]
pub(crate) fn look_up<S: Simd>(row: &[i16], count: usize, places: Narrow<S>) -> Narrow<S> {
    #[inline(never)]
    fn one_by_one(row: &[i16], places: &Words) -> Words {
        let mut found = Words::ZERO;
        found.0.iter_mut().zip(places.0).for_each(|(word, place)| *word = row[place as usize]);
        found
    }
    let bytes = (places * 0x0202 + 0x0100).to_bytes();
    match S::LEVEL {
        Level::Avx512 if count <= LANES => {
            Narrow::from_bytes(Narrow::<S>::from_slice(S::proof(), &row[..LANES]).to_bytes().swizzle_dyn(bytes))
        }
        Level::Avx2 if count <= 8 => Narrow::from_bytes(repeated::<S>(row).to_bytes().swizzle_dyn_within_blocks(bytes)),
        _ => load(&one_by_one(row, &places.stored())),
    }
}

/// A sum of vectors that does not overflow.
#[derive(Clone, Copy)]
pub(crate) struct Sum<S: Simd>(i32x16<S>);

impl<S: Simd> Sum<S> {
    inlined! {
        pub fn new() -> Self { Sum(i32x16::splat(S::proof(), 0)) }
        pub fn add(&mut self, words: Narrow<S>) { self.0 += words.pairwise_widening_add() }
        pub fn total(self) -> i32 { self.0.reduce_sum() }
    }
}

/// Each word times `factor / 2^15`, rounded to the nearest. The factor is not below 0.
#[inline(always)]
pub(crate) fn scaled<S: Simd>(words: Narrow<S>, factor: Narrow<S>) -> Narrow<S> {
    #[cfg(target_arch = "x86_64")]
    {
        let simd = S::proof();
        if let Some(avx512) = simd.level().as_avx512() {
            return x86::scaled_512(avx512, words.into(), factor.into()).simd_into(simd);
        }
        if let Some(avx2) = simd.level().as_avx2() {
            let ((low, high), (by_low, by_high)) = (words.split(), factor.split());
            let low: fearless_simd::i16x16<S> = x86::scaled_256(avx2, low.into(), by_low.into()).simd_into(simd);
            let high: fearless_simd::i16x16<S> = x86::scaled_256(avx2, high.into(), by_high.into()).simd_into(simd);
            return low.combine(high);
        }
    }
    let (low, high) = words.widening_mul(factor);
    ((low + (1 << 14)) >> 15).relaxed_narrow((high + (1 << 14)) >> 15)
}

/// The one instruction that [`fearless_simd`] has no operation for.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    fearless_simd::kernel!(
        #[inline(always)]
        pub fn scaled_512(_avx512: Avx512, words: __m512i, factor: __m512i) -> __m512i {
            _mm512_mulhrs_epi16(words, factor)
        }
    );

    fearless_simd::kernel!(
        #[inline(always)]
        pub fn scaled_256(_avx2: Avx2, words: __m256i, factor: __m256i) -> __m256i {
            _mm256_mulhrs_epi16(words, factor)
        }
    );
}

/// One cell of a group. Each round of shuffles rotates the bits of a word's place by one.
#[inline(always)]
pub(crate) fn to_diagonals<S: Simd>(rows: &Rows, cell: usize) -> [Narrow<S>; DEPTH] {
    let place = cell % (LANES / DEPTH) * DEPTH;
    let mut vectors = [splat::<S>(0); DEPTH];
    for i in 0..DEPTH {
        let mut pieces = [i16x8::splat(S::proof(), 0); 4];
        for j in 0..4 {
            pieces[j] = i16x8::from_slice(S::proof(), &rows[4 * i + j].0[place..][..DEPTH]);
        }
        vectors[i] = pieces[0].combine(pieces[1]).combine(pieces[2].combine(pieces[3]));
    }
    for _ in 0..DEPTH.ilog2() {
        let before = vectors;
        for i in 0..DEPTH / 2 {
            (vectors[i], vectors[i + DEPTH / 2]) = before[2 * i].deinterleave(before[2 * i + 1]);
        }
    }
    vectors
}

/// The same in memory. To iterate over an array of vectors by value would copy each several times.
#[inline(always)]
pub(crate) fn store_diagonals<S: Simd>(rows: &Rows, cell: usize, into: &mut [Words]) {
    let (vectors, into) = (to_diagonals::<S>(rows, cell), &mut into[..DEPTH]);
    for diagonal in 0..DEPTH {
        into[diagonal] = vectors[diagonal].stored();
    }
}

/// The low bytes of a cell's words, row by row.
#[inline(always)]
pub(crate) fn to_byte_rows<S: Simd>(diagonals: &Diagonals) -> [[u8; DEPTH]; LANES] {
    let mut vectors = [splat::<S>(0); DEPTH];
    for i in 0..DEPTH {
        vectors[i] = load(&diagonals[i]);
    }
    for _ in 0..DEPTH.ilog2() {
        let before = vectors;
        for i in 0..DEPTH / 2 {
            (vectors[2 * i], vectors[2 * i + 1]) = before[i].interleave(before[i + DEPTH / 2]);
        }
    }
    let mut bytes = [[0; 2 * LANES]; DEPTH / 2];
    for i in 0..DEPTH / 2 {
        bytes[i] = vectors[2 * i].cast_unsigned().narrow(vectors[2 * i + 1].cast_unsigned()).to_array();
    }
    bytemuck::cast(bytes)
}
