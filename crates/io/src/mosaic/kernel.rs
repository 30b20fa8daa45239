//! The ways to make a patch of the mosaic, one of which is chosen at run time. All give the same bits.

use seamline_model::simd::Plain;
use seamline_model::{Isa, Level};

use super::plain::{BANDS, Features, LABELS, SHIFT, Scene};
use super::rows::{self, Kernel};

pub fn new(scene: &Scene, isa: Isa) -> Kernel {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = super::x86::kernel(scene, isa) {
        return kernel;
    }
    if isa.level() == Level::Plain { Box::new(Scene::fill) } else { portable(scene) }
}

/// Works in 16-bit lanes alone, which every processor multiplies well. A sum has 20 bits, so with each feature split
/// as `16 high + low`, the score is `weights . high + ((weights . low + bias) >> 4)`. A weight is at most 80 either
/// way, so each of the two sums fits.
fn portable(scene: &Scene) -> Kernel {
    const PADDED: usize = LABELS.next_multiple_of(8);
    const _: () = assert!(SHIFT == 4);
    let padded = |value: &dyn Fn(usize) -> i16| std::array::from_fn::<_, PADDED, _>(|label| value(label % LABELS));
    let weights: [_; BANDS] = std::array::from_fn(|band| padded(&|label| scene.prototypes[label][band]));
    let bias_high = padded(&|label| (scene.bias[label] >> 4) as i16);
    let bias_low = padded(&|label| (scene.bias[label] & 15) as i16);

    let classify = move |features: &[Features], scores: &mut [[i16; LABELS]]| {
        for (features, scores) in features.iter().zip(scores) {
            let mut sums = [0; PADDED];
            for label in 0..PADDED {
                let (mut high, mut low) = (bias_high[label], bias_low[label]);
                for band in 0..BANDS {
                    high = high.wrapping_add(weights[band][label].wrapping_mul(i16::from(features[band] >> 4)));
                    low = low.wrapping_add(weights[band][label].wrapping_mul(i16::from(features[band] & 15)));
                }
                sums[label] = high.wrapping_add(low >> 4);
            }
            scores.copy_from_slice(&sums[..LABELS]);
        }
    };
    Box::new(move |scene, rect, patch| rows::fill(Plain::new(), (scene, rect), patch, classify, rows::strengths))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use seamline_model::{Patch, Rect};

    use super::*;

    fn coordinate() -> impl Strategy<Value = u64> {
        prop_oneof![Just(0), 0..1100u64, 0..u64::from(u32::MAX) - 300]
    }

    proptest! {
        #[test]
        fn every_kernel_equals_the_plain_one(
            seed: u64,
            noise in prop_oneof![Just(None), (0..40u32).prop_map(Some), (0..=1u32 << 16).prop_map(Some)],
            (top, left) in (coordinate(), coordinate()),
            (height, width) in prop_oneof![(1..70usize, 1..70usize), (1..5usize, 1..300usize), (1..300usize, 1..5usize)],
        ) {
            let (scene, rect) = (Scene::new(seed, noise), Rect { top, left, height, width });
            let patches: Vec<_> = Isa::available().into_iter().map(|isa| {
                let mut patch = Patch::default();
                patch.resize(rect, LABELS);
                new(&scene, isa)(&scene, rect, &mut patch);
                (isa, patch)
            }).collect();
            for (isa, patch) in &patches {
                prop_assert!(*patch == patches[0].1, "{isa} differs");
            }
        }
    }
}
