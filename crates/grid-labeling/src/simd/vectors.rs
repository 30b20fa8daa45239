//! The kernels' operations, in terms of [`fearless_simd`]'s vectors.
//!
//! Three of them are an x86 instruction that the library does not offer. Each of those has a portable form beside it.

use fearless_simd::prelude::{SimdBase, SimdCombine, SimdMask, SimdWiden};
use fearless_simd::{i16x32, u16x16, u32x16};

use super::{Chunk, Lanes, ScoreVector, Simd, Vector};

macro_rules! inlined {
    ($($method:item)*) => { $(#[inline(always)] $method)* };
}

/// What narrow and wide words do alike.
macro_rules! lanewise {
    ($word:ty) => {
        inlined! {
            fn load(lanes: &Lanes<$word>) -> Self { Self::load_array_ref(S::proof(), lanes) }
            fn lanes(self) -> Lanes<$word> { self.to_array() }
            fn splat(word: $word) -> Self { SimdBase::splat(S::proof(), word) }
            fn add(self, other: Self) -> Self { self + other }
            fn sub(self, other: Self) -> Self { self - other }
            fn mul(self, other: Self) -> Self { self * other }
            fn min(self, other: Self) -> Self { SimdBase::min(self, other) }
            fn or(self, other: Self) -> Self { self | other }
            fn xor(self, other: Self) -> Self { self ^ other }
            fn halved(self, times: u32) -> Self { self >> times }
            fn equal(self, other: Self) -> u16 { self.simd_eq(other).to_bitmask() as u16 }
        }
    };
}

impl<S: Simd> Vector<u16> for u16x16<S> {
    lanewise!(u16);

    #[inline(always)]
    fn widen(lanes: &Lanes<u16>) -> Self {
        Vector::load(lanes)
    }

    #[inline(always)]
    fn mean(self, other: Self) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(avx2) = self.simd.level().as_avx2() {
            return fearless_simd::SimdInto::simd_into(super::x86::mean(avx2, self.into(), other.into()), self.simd);
        }
        (self | other) - ((self ^ other) >> 1)
    }

    #[inline(always)]
    fn least(self) -> u16 {
        #[cfg(target_arch = "x86_64")]
        if let Some(avx2) = self.simd.level().as_avx2() {
            return super::x86::least(avx2, self.into());
        }
        self.reduce_min()
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn gather<const K: usize>(sources: &super::Sources, lists: [&[Lanes<u16>]; K]) -> [Self; K] {
        super::x86::gather(sources, lists)
    }
}

impl<S: Simd> Vector<u32> for u32x16<S> {
    lanewise!(u32);

    #[inline(always)]
    fn widen(lanes: &Lanes<u16>) -> Self {
        let (low, high) = SimdWiden::widen(u16x16::load_array_ref(S::proof(), lanes));
        low.combine(high)
    }

    #[inline(always)]
    fn least(self) -> u32 {
        self.reduce_min()
    }
}

impl<S: Simd> ScoreVector for i16x32<S> {
    inlined! {
        fn load(chunk: &Chunk) -> Self { Self::load_array_ref(S::proof(), chunk) }
        fn chunk(self) -> Chunk { self.to_array() }
        fn splat(score: i16) -> Self { SimdBase::splat(S::proof(), score) }
        fn add(self, other: Self) -> Self { self + other }
        fn min(self, other: Self) -> Self { SimdBase::min(self, other) }
        fn max(self, other: Self) -> Self { SimdBase::max(self, other) }
    }

    #[inline(always)]
    fn greatest(self) -> i16 {
        let (low, high) = self.simd.split_i16x32(self);
        // Read as unsigned, `score ^ 0x7fff` is `32767 - score`.
        let depths: u16x16<S> = fearless_simd::Bytes::bitcast(SimdBase::max(low, high) ^ i16::MAX);
        depths.least() as i16 ^ i16::MAX
    }
}
