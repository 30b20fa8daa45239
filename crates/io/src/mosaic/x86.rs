//! The mosaic's classifier in AVX2 and AVX-512: 2,880 products a pixel, which is most of the work.
//!
//! Sums are made in 32-bit lanes, and two vectors of them are packed into one of 16-bit scores. Packing interleaves
//! its inputs in groups of four, so the weights are laid out in the order that undoes it.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{cast, cast_ref};
use seamline_model::{Isa, Level, Patch, Rect};

use super::kernel::Kernel;
use super::plain::{BANDS, Features, LABELS, SHIFT, Scene};
use super::rows;

/// The earliest processors with AVX-512 lack its byte products (VNNI), and get the AVX2 kernel.
pub fn kernel(scene: &Scene, isa: Isa) -> Kernel {
    assert!(isa.level() >= Level::Avx2);
    if isa.level() == Level::Avx512 && is_x86_feature_detected!("avx512vnni") {
        let weights = Avx512::new(scene);
        // SAFETY: an `Isa` of this level exists only where there is AVX-512 BW and VL, and we have asked for VNNI.
        Box::new(move |scene, rect, patch| unsafe { weights.fill(scene, rect, patch) })
    } else {
        let weights = Avx2::new(scene);
        // SAFETY: an `Isa` of this level exists only where there is AVX2.
        Box::new(move |scene, rect, patch| unsafe { weights.fill(scene, rect, patch) })
    }
}

/// The first label of a block of `length` scores. The last block overlaps the one before, so every store is whole.
fn block_start(block: usize, length: usize) -> usize {
    (block * length).min(LABELS - length)
}

/// The label of a lane in one of the two vectors of sums that are packed into a block.
fn label_of(start: usize, half: usize, lane: usize) -> usize {
    start + lane / 4 * 8 + half * 4 + lane % 4
}

/// For each block of 16 labels and each half of it: the bias, and the weights of each pair of bands.
struct Avx2([[(__m256i, [__m256i; BANDS / 2]); 2]; LABELS.div_ceil(16)]);

impl Avx2 {
    fn new(scene: &Scene) -> Avx2 {
        Avx2(from_fn(|block| {
            from_fn(|half| {
                let labels: [usize; 8] = from_fn(|lane| label_of(block_start(block, 16), half, lane));
                let pair = |pair: usize| cast(labels.map(|label| scene.prototypes[label].as_chunks::<2>().0[pair]));
                (cast(labels.map(|label| scene.bias[label])), from_fn(pair))
            })
        }))
    }

    #[target_feature(enable = "avx2")]
    fn fill(&self, scene: &Scene, rect: Rect, patch: &mut Patch) {
        rows::fill(scene, rect, patch, |features, scores| self.classify(features, scores));
    }

    /// In 16 bits and not 8: the byte instruction saturates at 2^15, and two products can reach 40,800.
    #[target_feature(enable = "avx2")]
    fn classify(&self, features: &[Features], scores: &mut [[i16; LABELS]]) {
        for (features, scores) in features.iter().zip(scores) {
            let pairs: [i32; BANDS / 2] = cast(_mm256_cvtepu8_epi16(cast(*features)));
            for (block, halves) in self.0.iter().enumerate() {
                let mut sums = [halves[0].0, halves[1].0];
                for (pair, &features) in pairs.iter().enumerate() {
                    for (sum, (_, weights)) in sums.iter_mut().zip(halves) {
                        *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_set1_epi32(features), weights[pair]));
                    }
                }
                let packed = _mm256_packs_epi32(
                    _mm256_srai_epi32::<{ SHIFT as i32 }>(sums[0]),
                    _mm256_srai_epi32::<{ SHIFT as i32 }>(sums[1]),
                );
                scores[block_start(block, 16)..][..16].copy_from_slice(cast_ref::<_, [i16; 16]>(&packed));
            }
        }
    }
}

/// For each block of 32 labels and each half of it: the bias, and the weights of each four bands as bytes.
struct Avx512([[(__m512i, [__m512i; BANDS / 4]); 2]; LABELS.div_ceil(32)]);

impl Avx512 {
    fn new(scene: &Scene) -> Avx512 {
        Avx512(from_fn(|block| {
            from_fn(|half| {
                let labels: [usize; 16] = from_fn(|lane| label_of(block_start(block, 32), half, lane));
                let bytes =
                    |label: usize, four: usize| scene.prototypes[label].as_chunks::<4>().0[four].map(|w| w as i8);
                let weights = from_fn(|four| cast(labels.map(|label| bytes(label, four))));
                (cast(labels.map(|label| scene.bias[label])), weights)
            })
        }))
    }

    #[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
    fn fill(&self, scene: &Scene, rect: Rect, patch: &mut Patch) {
        rows::fill(scene, rect, patch, |features, scores| self.classify(features, scores));
    }

    #[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
    fn classify(&self, features: &[Features], scores: &mut [[i16; LABELS]]) {
        for (features, scores) in features.iter().zip(scores) {
            let fours: [i32; BANDS / 4] = cast(*features);
            for (block, halves) in self.0.iter().enumerate() {
                let mut sums = [halves[0].0, halves[1].0];
                for (four, &features) in fours.iter().enumerate() {
                    for (sum, (_, weights)) in sums.iter_mut().zip(halves) {
                        *sum = _mm512_dpbusd_epi32(*sum, _mm512_set1_epi32(features), weights[four]);
                    }
                }
                let packed =
                    _mm512_packs_epi32(_mm512_srai_epi32::<SHIFT>(sums[0]), _mm512_srai_epi32::<SHIFT>(sums[1]));
                scores[block_start(block, 32)..][..32].copy_from_slice(cast_ref::<_, [i16; 32]>(&packed));
            }
        }
    }
}
