//! The instructions of AVX2 and AVX-512 that [`fearless_simd`] has no operation for.

use std::arch::x86_64::*;

use bytemuck::cast;
use fearless_simd::{SimdInto, kernel, u16x16};

use super::{LANES, Lanes, Simd, Vector, gather, ones};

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

/// See [`Vector::gatherer`].
///
/// AVX2 picks bytes from eight words at a time, so it needs a shuffle for each eight that a source lies in.
/// AVX-512 picks from four vectors at a time, or else from one, into the lanes whose source lies there.
#[inline(always)]
pub fn gatherer<S: Simd>(sources: Lanes<u8>, vectors: usize) -> impl Fn(&[Lanes<u16>]) -> u16x16<S> {
    let (level, splat) = (S::proof().level(), u16x16::<S>::splat);
    let places = u16x16::<S>::load(&sources.map(u16::from));
    let mut shuffles = [(0, splat(0).into()); LANES];
    let mut count = 0;
    let mut masks = [0; LANES];
    if level.as_avx512().is_some() {
        for (vector, mask) in masks[..vectors].iter_mut().enumerate() {
            *mask = !places.below(splat((vector * LANES) as u16));
        }
    } else {
        let in_use = || sources.iter().fold(0u32, |eights, source| eights | 1 << (source / 8));
        for eight in ones(if vectors == 1 { 0b11 } else { in_use() }) {
            // The two bytes of each place among these eight. Any other place gets bytes that give 0.
            let place = places.sub(splat(8 * eight as u16)).min(splat(8));
            shuffles[count] = (eight, place.mul(splat(0x0202)).add(splat(0x7170)).into());
            count += 1;
        }
    }
    #[inline(always)]
    move |vectors| {
        let level = S::proof().level();
        if let Some(avx512) = level.as_avx512() {
            let (fours, others) = vectors.as_chunks::<4>();
            let mut all = places.into();
            for (i, four) in fours.iter().enumerate() {
                all = permute_four(avx512, all, if i == 0 { !0 } else { masks[4 * i] }, places.into(), four);
            }
            for (i, lanes) in (4 * fours.len()..).zip(others) {
                all = permute(avx512, all, if i == 0 { !0 } else { masks[i] }, places.into(), lanes);
            }
            all.simd_into(S::proof())
        } else if let Some(avx2) = level.as_avx2() {
            let eights = vectors.as_flattened().as_chunks().0;
            let mut all = u16x16::<S>::splat(0);
            for &(eight, bytes) in &shuffles[..count] {
                all = all.or(shuffle(avx2, &eights[eight], bytes).simd_into(S::proof()));
            }
            all
        } else {
            Vector::load(&gather(vectors, sources))
        }
    }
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
