//! The mosaic's classifier in AVX2 and AVX-512: 2,880 products a pixel, which is most of the work.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{cast, cast_ref};
use seamline_model::{Isa, Level, Patch, Rect};

use super::plain::{BANDS, CONTRAST_STEP, FAMILIES, Features, LABELS, SHIFT, SIBLINGS, STRENGTHS, Scene};
use super::rows::{self, Kernel};

/// The fastest kernel that `isa` allows, unless that is below AVX2.
pub fn kernel(scene: &Scene, isa: Isa) -> Option<Kernel> {
    if let Some(token) = isa.as_avx512() {
        let weights = ByBlocks::new(scene);
        return Some(Box::new(move |scene, rect, patch| fill_avx512(token, &weights, scene, rect, patch)));
    }
    let token = fearless_simd::Level::new().as_avx2().filter(|_| isa.level() == Level::Avx2)?;
    let weights = ByFamilies::new(scene)?;
    Some(Box::new(move |scene, rect, patch| fill_avx2(token, &weights, scene, rect, patch)))
}

fearless_simd::kernel!(
    fn fill_avx2(token: Avx2, weights: &ByFamilies, scene: &Scene, rect: Rect, patch: &mut Patch) {
        let mut pixels = [Pixel::default(); BATCH];
        let classify = |features: &_, scores: &mut _| weights.classify(features, &mut pixels, scores);
        rows::fill(token, (scene, rect), patch, classify, |first, second, into| strengths(first, second, into));
    }
);

fearless_simd::kernel!(
    fn fill_avx512(token: Avx512, weights: &ByBlocks, scene: &Scene, rect: Rect, patch: &mut Patch) {
        let classify = |features: &_, scores: &mut _| weights.classify(features, scores);
        rows::fill(token, (scene, rect), patch, classify, |first, second, into| strengths(first, second, into));
    }
);

/// As [`rows::strengths`], eight edges at a time.
#[target_feature(enable = "avx2")]
fn strengths(first: &[Features], second: &[Features], into: &mut [u32]) {
    let (eights, rest) = into.as_chunks_mut::<8>();
    for ((into, first), second) in eights.iter_mut().zip(first.as_chunks::<8>().0).zip(second.as_chunks::<8>().0) {
        let (first, second): ([__m256i; 4], [__m256i; 4]) = (cast(*first), cast(*second));
        // Each half of a vector has one edge, whose distance comes in two parts.
        let parts = |i: usize| _mm256_sad_epu8(first[i], second[i]);
        let distances =
            _mm256_hadd_epi32(_mm256_packus_epi32(parts(0), parts(1)), _mm256_packus_epi32(parts(2), parts(3)));
        let in_order = _mm256_permutevar8x32_epi32(distances, cast([0, 4, 1, 5, 2, 6, 3, 7]));
        let steps = _mm256_srli_epi32::<{ CONTRAST_STEP.ilog2() as i32 }>(in_order);
        let steps = _mm256_min_epu32(steps, _mm256_set1_epi32(STRENGTHS.len() as i32 - 1));
        *into = cast(_mm256_permutevar8x32_epi32(cast(STRENGTHS), steps));
    }
    rows::strengths(&first[8 * eights.len()..], &second[8 * eights.len()..], rest);
}

/// AVX2 multiplies bytes twice as fast as words, but only into sums of 16 bits, which whole weights would overflow.
/// So a score is split: its family's part is summed once for all siblings in 32 bits, and the class's own part, whose
/// weights are small, in two halves of 16.
struct ByFamilies {
    /// For eight families at a time, the weights of each pair of bands.
    shared: [[__m256i; BANDS / 2]; 2],
    /// And what their sums start from.
    biases: [__m256i; 2],
    own: [Siblings; FAMILIES as usize],
    /// `SHIFT - 1`. If LLVM knows it, it undoes the mean before the shift, and adds in 32 bits.
    shift: __m128i,
}

/// One family's classes, a lane for each. The spare lane comes last, or in the last family first.
#[derive(Clone, Copy)]
struct Siblings {
    /// For each pair of bands, as bytes.
    weights: [__m256i; BANDS / 2],
    /// What each half's sum starts from, so that it stays within 16 bits. Together they are the class's own bias.
    starts: [__m256i; 2],
}

const LAST_FAMILY: usize = FAMILIES as usize - 1;

const fn first_label(family: usize) -> usize {
    family * SIBLINGS as usize
}

/// The pixels that are scored together. Their scores stay in the nearest cache.
const BATCH: usize = 32;

/// What all of a pixel's scores start from. A load alone can broadcast 32 bits, so what has 16 is there twice over.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Pixel {
    /// Its features, two at a time: as words, and as bytes.
    words: [i32; BANDS / 2],
    pairs: [i32; BANDS / 2],
    /// Each family's sum, shifted, and the bits that were shifted out.
    high: [i32; 16],
    low: [i32; 16],
}

impl Siblings {
    /// `None` if some class's weights and bias do not fit, for which nearly all of them would have to be extreme.
    fn new(scene: &Scene, family: usize) -> Option<Siblings> {
        let spare = if family == LAST_FAMILY { SIBLINGS as usize - 1 } else { 0 };
        let labels: [usize; 16] = from_fn(|lane| first_label(family) + (lane + spare) % SIBLINGS as usize);
        let mean = scene.family_mean(family);
        let own = |label: usize, band: usize| i32::from(scene.prototypes[label][band]) - mean[band];
        let allowed_starts = |label: usize, half: usize| {
            let extremes = (8 * half..8 * half + 8).map(|band| 255 * own(label, band));
            let least = -extremes.clone().filter(|&product| product < 0).sum::<i32>();
            // The bits that the family's sum loses in its shift are added too.
            least..=i32::from(u16::MAX) - (1 << SHIFT) - extremes.filter(|&product| product > 0).sum::<i32>()
        };
        let mut starts = [[0; 16]; 2];
        for (lane, label) in labels.into_iter().enumerate() {
            // The mean of the halves rounds up, which adds 1 to their sum.
            let bias = scene.bias[label] - family_bias(scene, family) - 1;
            let [first, second] = [0, 1].map(|half| allowed_starts(label, half));
            let start = (bias - second.end()).max(*first.start());
            if !first.contains(&start) || !second.contains(&(bias - start)) {
                return None;
            }
            (starts[0][lane], starts[1][lane]) = (start as u16, (bias - start) as u16);
        }
        let weights = from_fn(|pair| cast(labels.map(|label| [0, 1].map(|i| own(label, 2 * pair + i) as i8))));
        Some(Siblings { weights, starts: cast(starts) })
    }
}

/// The bias of a class that had no weights of its own, less what puts both its halves in the middle of their 16 bits.
fn family_bias(scene: &Scene, family: usize) -> i32 {
    scene.family_mean(family).iter().map(|mean| -128 * mean - mean * mean / 2).sum::<i32>() - (1 << 16)
}

impl ByFamilies {
    fn new(scene: &Scene) -> Option<ByFamilies> {
        let means: [_; 16] = from_fn(|family| scene.family_mean(family % FAMILIES as usize).map(|mean| mean as i16));
        let pair = |eight: usize, pair: usize| from_fn::<_, 8, _>(|i| means[8 * eight + i].as_chunks::<2>().0[pair]);
        let own: Option<Vec<_>> = (0..FAMILIES as usize).map(|family| Siblings::new(scene, family)).collect();
        Some(ByFamilies {
            shared: from_fn(|eight| from_fn(|i| cast(pair(eight, i)))),
            biases: cast(from_fn::<_, 16, _>(|family| family_bias(scene, family % FAMILIES as usize))),
            own: own?.try_into().ok()?,
            shift: cast([u64::from(SHIFT - 1), 0]),
        })
    }

    #[target_feature(enable = "avx2")]
    fn classify(&self, features: &[Features], pixels: &mut [Pixel; BATCH], scores: &mut [[i16; LABELS]]) {
        for (features, scores) in features.chunks(BATCH).zip(scores.chunks_mut(BATCH)) {
            // Each step is a loop of its own. What is broadcast then comes from memory, which takes no shuffle.
            for (features, pixel) in features.iter().zip(&mut *pixels) {
                pixel.words = cast(_mm256_cvtepu8_epi16(cast(*features)));
                pixel.pairs = cast(twice(_mm256_cvtepu16_epi32(cast(*features))));
            }
            for pixel in &mut pixels[..features.len()] {
                self.sum_families(pixel);
            }
            for (pixel, scores) in pixels.iter().zip(scores) {
                let pairs = pixel.pairs.map(|pair| _mm256_set1_epi32(pair));
                // Hidden from the compiler, which would otherwise copy all the weights to the stack.
                let own = std::hint::black_box(&self.own);
                // A family's store reaches a score into the next, which puts that right. The last reaches back instead.
                scores[LABELS - 16..].copy_from_slice(&self.siblings(&own[LAST_FAMILY], &pairs, pixel, LAST_FAMILY));
                let kept = scores[first_label(LAST_FAMILY)];
                macro_rules! unrolled {
                    ($($family:literal)*) => {$(
                        let siblings = self.siblings(&own[$family], &pairs, pixel, $family);
                        scores[first_label($family)..][..16].copy_from_slice(&siblings);
                    )*};
                }
                unrolled!(0 1 2 3 4 5 6 7 8 9 10);
                scores[first_label(LAST_FAMILY)] = kept;
            }
        }
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn siblings(&self, own: &Siblings, pairs: &[__m256i; BANDS / 2], pixel: &Pixel, family: usize) -> [i16; 16] {
        let mut halves = [_mm256_add_epi16(own.starts[0], _mm256_set1_epi32(pixel.low[family])), own.starts[1]];
        for pair in 0..BANDS / 2 {
            let products = _mm256_maddubs_epi16(pairs[pair], own.weights[pair]);
            halves[pair / 4] = _mm256_add_epi16(halves[pair / 4], products);
        }
        let sum = _mm256_srl_epi16(_mm256_avg_epu16(halves[0], halves[1]), self.shift);
        cast(_mm256_add_epi16(sum, _mm256_set1_epi32(pixel.high[family])))
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn sum_families(&self, pixel: &mut Pixel) {
        let [mut high, mut low] = [[_mm256_setzero_si256(); 2]; 2];
        for (eight, weights) in self.shared.iter().enumerate() {
            let mut sum = self.biases[eight];
            for (&pair, &weights) in pixel.words.iter().zip(weights) {
                sum = _mm256_add_epi32(sum, _mm256_madd_epi16(_mm256_set1_epi32(pair), weights));
            }
            high[eight] = twice(_mm256_srai_epi32::<{ SHIFT as i32 }>(sum));
            low[eight] = twice(_mm256_and_si256(sum, _mm256_set1_epi32((1 << SHIFT) - 1)));
        }
        (pixel.high, pixel.low) = (cast(high), cast(low));
    }
}

/// The low 16 bits of each 32, twice over.
#[target_feature(enable = "avx2")]
#[inline]
fn twice(words: __m256i) -> __m256i {
    _mm256_shuffle_epi8(words, cast(from_fn::<u8, 32, _>(|byte| (byte % 16 / 4 * 4 + byte % 2) as u8)))
}

/// The first label of a block of `length` scores. The last block overlaps the one before, so every store is whole.
fn block_start(block: usize, length: usize) -> usize {
    (block * length).min(LABELS - length)
}

/// Two vectors of 32-bit sums are packed into one block of scores. Packing interleaves them in groups of four, and this
/// is the label of a lane in the order that undoes it.
fn label_of(start: usize, half: usize, lane: usize) -> usize {
    start + lane / 4 * 8 + half * 4 + lane % 4
}

/// For each block of 32 labels and each half of it: the bias, and the weights of each four bands as bytes.
struct ByBlocks([[(__m512i, [__m512i; BANDS / 4]); 2]; LABELS.div_ceil(32)]);

impl ByBlocks {
    fn new(scene: &Scene) -> ByBlocks {
        ByBlocks(from_fn(|block| {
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
    fn classify(&self, features: &[Features], scores: &mut [[i16; LABELS]]) {
        // Two blocks' weights fit in the registers, and a batch's scores in the nearest cache.
        for (features, scores) in features.chunks(BATCH).zip(scores.chunks_mut(BATCH)) {
            for (pair, &blocks) in self.0.as_chunks::<2>().0.iter().enumerate() {
                for (features, scores) in features.iter().zip(&mut *scores) {
                    for (block, halves) in (2 * pair..).zip(&blocks) {
                        let mut sums = [halves[0].0, halves[1].0];
                        for (four, &bytes) in features.as_chunks().0.iter().enumerate() {
                            let features = _mm512_set1_epi32(i32::from_le_bytes(bytes));
                            for (sum, (_, weights)) in sums.iter_mut().zip(halves) {
                                *sum = _mm512_dpbusd_epi32(*sum, features, weights[four]);
                            }
                        }
                        let packed = _mm512_packs_epi32(
                            _mm512_srai_epi32::<SHIFT>(sums[0]),
                            _mm512_srai_epi32::<SHIFT>(sums[1]),
                        );
                        scores[block_start(block, 32)..][..32].copy_from_slice(cast_ref::<_, [i16; 32]>(&packed));
                    }
                }
            }
        }
    }
}

#[test]
fn ordinary_scenes_fit_the_avx2_kernel() {
    assert!((0..2000).all(|seed| ByFamilies::new(&Scene::new(seed, None)).is_some()));
}
