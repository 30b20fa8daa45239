//! The instructions of AVX2 and AVX-512 that [`fearless_simd`] has no operation for.

use std::arch::x86_64::*;

use bytemuck::cast;
use fearless_simd::{SimdInto, kernel, u16x16};

use super::{LANES, Lanes, Simd, Sources, Vector, ones};

kernel!(
    #[inline(always)]
    pub fn mean(_avx2: Avx2, first: __m256i, second: __m256i) -> __m256i {
        _mm256_avg_epu16(first, second)
    }
);

kernel!(
    #[inline(always)]
    pub fn least(_avx2: Avx2, words: __m256i) -> u16 {
        let eight = _mm_min_epu16(_mm256_castsi256_si128(words), _mm256_extracti128_si256::<1>(words));
        _mm_cvtsi128_si32(_mm_minpos_epu16(eight)) as u16
    }
);

/// See [`Vector::gather`].
///
/// AVX2 picks bytes from eight words at a time, so it needs a shuffle for each eight that a source lies in.
/// AVX-512 picks from four vectors at a time, or else from one, into the lanes whose source lies there or further on.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "several arrays are indexed alike")]
pub fn gather<S: Simd, const K: usize>(sources: &Sources, lists: [&[Lanes<u16>]; K]) -> [u16x16<S>; K] {
    let (level, splat) = (S::proof().level(), u16x16::<S>::splat);
    let places = u16x16::<S>::load(&sources.places);
    let vectors = lists[0].len();
    let mut gathered = [splat(0); K];
    if let Some(avx512) = level.as_avx512() {
        let mask = |first: usize| if first == 0 { !0 } else { !places.below(splat((first * LANES) as u16)) };
        for first in (0..vectors / 4).map(|four| 4 * four) {
            for k in 0..K {
                let four = lists[k][..vectors][first..].first_chunk().expect("there are four");
                gathered[k] =
                    permute_four(avx512, gathered[k].into(), mask(first), places.into(), four).simd_into(S::proof());
            }
        }
        for i in vectors / 4 * 4..vectors {
            for k in 0..K {
                let lanes = &lists[k][..vectors][i];
                gathered[k] = permute(avx512, gathered[k].into(), mask(i), places.into(), lanes).simd_into(S::proof());
            }
        }
    } else if let Some(avx2) = level.as_avx2() {
        for eight in ones(sources.eights) {
            // The two bytes of each place among these eight. Any other place gets bytes that give 0.
            let bytes = places.sub(splat(8 * eight as u16)).min(splat(8)).mul(splat(0x0202)).add(splat(0x7170));
            for k in 0..K {
                let words = &lists[k][..vectors].as_flattened().as_chunks().0[eight];
                gathered[k] = gathered[k].or(shuffle(avx2, words, bytes.into()).simd_into(S::proof()));
            }
        }
    } else {
        for k in 0..K {
            gathered[k] = Vector::load(&sources.gather(lists[k]));
        }
    }
    gathered
}

kernel!(
    #[inline(always)]
    fn shuffle(_avx2: Avx2, eight: &[u16; 8], bytes: __m256i) -> __m256i {
        _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*eight)), bytes)
    }
);

kernel!(
    #[inline(always)]
    fn permute(_avx512: Avx512, kept: __m256i, mask: u16, places: __m256i, lanes: &Lanes<u16>) -> __m256i {
        _mm256_mask_permutexvar_epi16(kept, mask, places, cast(*lanes))
    }
);

kernel!(
    #[inline(always)]
    fn permute_four(_avx512: Avx512, kept: __m256i, mask: u16, places: __m256i, four: &[Lanes<u16>; 4]) -> __m256i {
        let [low, high] = cast(*four);
        let picked = _mm512_permutex2var_epi16(low, _mm512_zextsi256_si512(places), high);
        _mm256_mask_blend_epi16(mask, kept, _mm512_castsi512_si256(picked))
    }
);
