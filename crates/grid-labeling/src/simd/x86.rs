//! AVX2 and AVX-512.
//!
//! Every `unsafe` here rests on one fact: [`Avx2`] and [`Avx512`] are named only by `vectorised!`, under an `Isa` of
//! that level, and such an `Isa` is made only after the processor has been asked.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Chunk, LANES, Lanes, ScoreVector, Simd, Vector, ones};

/// Work that can be compiled for wider instructions.
///
/// These are methods of the closure and not functions that take one, since rustc puts a method into the codegen unit of
/// its type. As functions, all kernels fall into this module's unit, and one core compiles them while the others wait.
trait Kernel<R>: FnOnce() -> R + Sized {
    /// # Safety
    /// The processor must have these features.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    unsafe fn on_avx2(self) -> R {
        self()
    }

    /// # Safety
    /// The processor must have these features.
    #[target_feature(enable = "avx2,bmi1,popcnt,avx512f,avx512bw,avx512vl")]
    unsafe fn on_avx512(self) -> R {
        self()
    }
}

impl<R, F: FnOnce() -> R> Kernel<R> for F {}

pub(crate) struct Avx2;

impl Simd for Avx2 {
    type Narrow = Narrow<false>;
    type Wide = WidePair;
    type Scores = ScorePair;

    #[inline(always)]
    fn apart<R>(body: impl FnOnce() -> R) -> R {
        // SAFETY: see the top of this file.
        unsafe { body.on_avx2() }
    }
}

pub(crate) struct Avx512;

impl Simd for Avx512 {
    type Narrow = Narrow<true>;
    type Wide = Wide;
    type Scores = Scores;

    #[inline(always)]
    fn apart<R>(body: impl FnOnce() -> R) -> R {
        // SAFETY: see the top of this file.
        unsafe { body.on_avx512() }
    }
}

/// Methods whose bodies are intrinsics, or casts between arrays and registers of one size.
macro_rules! intrinsic {
    ($(fn $name:ident($($arguments:tt)*) -> $result:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name($($arguments)*) -> $result {
            // SAFETY: see the top of this file. Any bits are a valid array of integers or a valid register.
            unsafe { $body }
        }
    )*};
}

/// AVX-512 has the same registers for these, and better masks and shuffles.
#[derive(Clone, Copy)]
pub(crate) struct Narrow<const IS_AVX512: bool>(__m256i);

impl<const IS_AVX512: bool> Vector<u16> for Narrow<IS_AVX512> {
    intrinsic! {
        fn load(lanes: &Lanes<u16>) -> Self { Self(_mm256_loadu_si256(lanes.as_ptr().cast())) }
        fn widen(lanes: &Lanes<u16>) -> Self { Self(_mm256_loadu_si256(lanes.as_ptr().cast())) }
        fn lanes(self) -> Lanes<u16> { transmute::<__m256i, Lanes<u16>>(self.0) }
        fn splat(word: u16) -> Self { Self(_mm256_set1_epi16(word as i16)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi16(self.0, other.0)) }
        fn sub(self, other: Self) -> Self { Self(_mm256_sub_epi16(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm256_mullo_epi16(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm256_min_epu16(self.0, other.0)) }
        fn or(self, other: Self) -> Self { Self(_mm256_or_si256(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn mean(self, other: Self) -> Self { Self(_mm256_avg_epu16(self.0, other.0)) }
        fn half(self) -> Self { Self(_mm256_srli_epi16::<1>(self.0)) }
        fn halved(self, times: u32) -> Self { Self(_mm256_srl_epi16(self.0, _mm_cvtsi32_si128(times as i32))) }
        fn least(self) -> u16 {
            let eight = _mm_min_epu16(_mm256_castsi256_si128(self.0), _mm256_extracti128_si256::<1>(self.0));
            _mm_cvtsi128_si32(_mm_minpos_epu16(eight)) as u16
        }
        fn equal(self, other: Self) -> u16 {
            if IS_AVX512 {
                return _mm256_cmpeq_epi16_mask(self.0, other.0);
            }
            let same = _mm256_cmpeq_epi16(self.0, other.0);
            _mm_movemask_epi8(_mm_packs_epi16(_mm256_castsi256_si128(same), _mm256_extracti128_si256::<1>(same))) as u16
        }
        fn with_last(self, word: u16) -> Self {
            let last = _mm256_set_epi64x(-1 << 48, 0, 0, 0);
            Self(_mm256_blendv_epi8(self.0, Self::splat(word).0, last))
        }
    }

    /// AVX2 picks bytes from eight words at a time, so it needs a shuffle for each eight that a source lies in.
    /// AVX-512 picks from four vectors at a time, or else from one, into the lanes whose source lies there.
    #[inline(always)]
    fn gatherer(sources: Lanes<u8>, vectors: usize) -> impl Fn(&[Lanes<u16>]) -> Self {
        let places = Self::load(&sources.map(u16::from));
        let (mut shuffles, mut count, mut masks) = ([(0, Self::splat(0)); LANES], 0, [0; LANES]);
        if IS_AVX512 {
            for (vector, mask) in masks[..vectors].iter_mut().enumerate() {
                *mask = !places.below(Self::splat((vector * LANES) as u16));
            }
        } else {
            let in_use = || sources.iter().fold(0u32, |eights, source| eights | 1 << (source / 8));
            for eight in ones(if vectors == 1 { 0b11 } else { in_use() }) {
                // The two bytes of each place among these eight. Any other place gets bytes that give 0.
                let place = places.sub(Self::splat(8 * eight as u16)).min(Self::splat(8));
                let bytes = place.mul(Self::splat(0x0202)).add(Self::splat(0x7170));
                (shuffles[count], count) = ((eight, bytes), count + 1);
            }
        }
        #[inline(always)]
        move |vectors| {
            if IS_AVX512 {
                let ((fours, others), mut all) = (vectors.as_chunks::<4>(), places);
                for (i, four) in fours.iter().enumerate() {
                    all = if i == 0 {
                        places.permute_four(four)
                    } else {
                        all.blend(places.permute_four(four), masks[4 * i])
                    };
                }
                for (i, lanes) in (4 * fours.len()..).zip(others) {
                    all = if i == 0 { places.permute(lanes) } else { all.blend(places.permute(lanes), masks[i]) };
                }
                return all;
            }
            let (eights, mut all) = (vectors.as_flattened().as_chunks().0, Self::splat(0));
            for &(eight, bytes) in &shuffles[..count] {
                all = all.or(bytes.shuffle(&eights[eight]));
            }
            all
        }
    }
}

impl<const IS_AVX512: bool> Narrow<IS_AVX512> {
    intrinsic! {
        fn shuffle(self, eight: &[u16; 8]) -> Self {
            Self(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(_mm_loadu_si128(eight.as_ptr().cast())), self.0))
        }
        fn permute(self, lanes: &Lanes<u16>) -> Self {
            assert!(IS_AVX512);
            Self(_mm256_permutexvar_epi16(self.0, Self::load(lanes).0))
        }
        fn permute_four(self, four: &[Lanes<u16>; 4]) -> Self {
            assert!(IS_AVX512);
            let (low, high) = (_mm512_loadu_si512(four.as_ptr().cast()), _mm512_loadu_si512(four[2..].as_ptr().cast()));
            Self(_mm512_castsi512_si256(_mm512_permutex2var_epi16(low, _mm512_zextsi256_si512(self.0), high)))
        }
        fn blend(self, other: Self, mask: u16) -> Self {
            assert!(IS_AVX512);
            Self(_mm256_mask_blend_epi16(mask, self.0, other.0))
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct WidePair(__m256i, __m256i);

impl Vector<u32> for WidePair {
    intrinsic! {
        fn load(lanes: &Lanes<u32>) -> Self {
            Self(_mm256_loadu_si256(lanes.as_ptr().cast()), _mm256_loadu_si256(lanes[8..].as_ptr().cast()))
        }
        fn widen(lanes: &Lanes<u16>) -> Self {
            let [low, high] = transmute::<Lanes<u16>, [__m128i; 2]>(*lanes);
            Self(_mm256_cvtepu16_epi32(low), _mm256_cvtepu16_epi32(high))
        }
        fn lanes(self) -> Lanes<u32> { transmute::<[__m256i; 2], Lanes<u32>>([self.0, self.1]) }
        fn splat(word: u32) -> Self { Self(_mm256_set1_epi32(word as i32), _mm256_set1_epi32(word as i32)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi32(self.0, other.0), _mm256_add_epi32(self.1, other.1)) }
        fn sub(self, other: Self) -> Self { Self(_mm256_sub_epi32(self.0, other.0), _mm256_sub_epi32(self.1, other.1)) }
        fn mul(self, other: Self) -> Self {
            Self(_mm256_mullo_epi32(self.0, other.0), _mm256_mullo_epi32(self.1, other.1))
        }
        fn min(self, other: Self) -> Self { Self(_mm256_min_epu32(self.0, other.0), _mm256_min_epu32(self.1, other.1)) }
        fn or(self, other: Self) -> Self { Self(_mm256_or_si256(self.0, other.0), _mm256_or_si256(self.1, other.1)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0), _mm256_xor_si256(self.1, other.1)) }
        fn half(self) -> Self { Self(_mm256_srli_epi32::<1>(self.0), _mm256_srli_epi32::<1>(self.1)) }
        fn halved(self, times: u32) -> Self {
            let times = _mm_cvtsi32_si128(times as i32);
            Self(_mm256_srl_epi32(self.0, times), _mm256_srl_epi32(self.1, times))
        }
        fn least(self) -> u32 {
            let eight = _mm256_min_epu32(self.0, self.1);
            let four = _mm_min_epu32(_mm256_castsi256_si128(eight), _mm256_extracti128_si256::<1>(eight));
            let two = _mm_min_epu32(four, _mm_shuffle_epi32::<0b1110>(four));
            _mm_cvtsi128_si32(_mm_min_epu32(two, _mm_shuffle_epi32::<0b01>(two))) as u32
        }
        fn equal(self, other: Self) -> u16 {
            let low = _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(self.0, other.0)));
            let high = _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(self.1, other.1)));
            (low | high << 8) as u16
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Wide(__m512i);

impl Vector<u32> for Wide {
    intrinsic! {
        fn load(lanes: &Lanes<u32>) -> Self { Self(_mm512_loadu_si512(lanes.as_ptr().cast())) }
        fn widen(lanes: &Lanes<u16>) -> Self { Self(_mm512_cvtepu16_epi32(_mm256_loadu_si256(lanes.as_ptr().cast()))) }
        fn lanes(self) -> Lanes<u32> { transmute::<__m512i, Lanes<u32>>(self.0) }
        fn splat(word: u32) -> Self { Self(_mm512_set1_epi32(word as i32)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_epi32(self.0, other.0)) }
        fn sub(self, other: Self) -> Self { Self(_mm512_sub_epi32(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm512_mullo_epi32(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm512_min_epu32(self.0, other.0)) }
        fn or(self, other: Self) -> Self { Self(_mm512_or_si512(self.0, other.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn half(self) -> Self { Self(_mm512_srli_epi32::<1>(self.0)) }
        fn halved(self, times: u32) -> Self { Self(_mm512_srl_epi32(self.0, _mm_cvtsi32_si128(times as i32))) }
        fn least(self) -> u32 { _mm512_reduce_min_epu32(self.0) }
        fn equal(self, other: Self) -> u16 { _mm512_cmpeq_epu32_mask(self.0, other.0) }
    }
}

/// The greatest of 16 scores. The one instruction that reduces finds the least of eight unsigned words, and
/// `score ^ 0x7fff`, read as unsigned, is `32767 - score`.
///
/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn greatest(scores: __m256i) -> i16 {
    // SAFETY: the caller has seen to that.
    unsafe {
        let eight = _mm_max_epi16(_mm256_castsi256_si128(scores), _mm256_extracti128_si256::<1>(scores));
        _mm_cvtsi128_si32(_mm_minpos_epu16(_mm_xor_si128(eight, _mm_set1_epi16(i16::MAX)))) as i16 ^ i16::MAX
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ScorePair(__m256i, __m256i);

impl ScoreVector for ScorePair {
    intrinsic! {
        fn load(chunk: &Chunk) -> Self {
            Self(_mm256_loadu_si256(chunk.as_ptr().cast()), _mm256_loadu_si256(chunk[LANES..].as_ptr().cast()))
        }
        fn chunk(self) -> Chunk { transmute::<[__m256i; 2], Chunk>([self.0, self.1]) }
        fn splat(score: i16) -> Self { Self(_mm256_set1_epi16(score), _mm256_set1_epi16(score)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_epi16(self.0, other.0), _mm256_add_epi16(self.1, other.1)) }
        fn min(self, other: Self) -> Self { Self(_mm256_min_epi16(self.0, other.0), _mm256_min_epi16(self.1, other.1)) }
        fn max(self, other: Self) -> Self { Self(_mm256_max_epi16(self.0, other.0), _mm256_max_epi16(self.1, other.1)) }
        fn greatest(self) -> i16 { greatest(_mm256_max_epi16(self.0, self.1)) }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Scores(__m512i);

impl ScoreVector for Scores {
    intrinsic! {
        fn load(chunk: &Chunk) -> Self { Self(_mm512_loadu_si512(chunk.as_ptr().cast())) }
        fn chunk(self) -> Chunk { transmute::<__m512i, Chunk>(self.0) }
        fn splat(score: i16) -> Self { Self(_mm512_set1_epi16(score)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_epi16(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm512_min_epi16(self.0, other.0)) }
        fn max(self, other: Self) -> Self { Self(_mm512_max_epi16(self.0, other.0)) }
        fn greatest(self) -> i16 {
            greatest(_mm256_max_epi16(_mm512_castsi512_si256(self.0), _mm512_extracti64x4_epi64::<1>(self.0)))
        }
    }
}
