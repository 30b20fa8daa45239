//! From features to the classes' scores, in squares of 16 x 16 pixels. The pixels are in the lanes, so a score is made as
//! the plane that a solver wants, and neither features nor hidden units leave the processor's cache.
//!
//! The hidden units are most of the work, and are summed in whole numbers. A pixel's inputs, with a 1 for the bias, are
//! scaled to a Euclidean [length](LENGTH) and rounded to 16 bits, and so are each unit's weights. Then nothing is clipped
//! whatever the inputs are, no sum can overflow (Cauchy and Schwarz), and a unit is typically off by 0.001% of the product
//! of the two lengths. These rounded units define the model. See journal/learned-scores-made-once.md.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16};
use seamline_model::planes::{AREA, Plane as Square, SIDE, blocks_of};
use seamline_model::simd::Simd;
use seamline_model::{Image, InputError, Isa, Level, Pixels, Rect, vectorised};

use super::contrast::{FLAT_EDGE, NO_EDGE};
use super::windows::{ROWS, Stream};
use super::{Layers, Recipe};
use crate::classes::Linear;
use crate::matrix::{LANES, padded};

const LENGTH: f32 = 32_000.0;
/// So many hidden units, and so many classes, are summed at once. Their sums just fit the registers.
const UNITS: usize = 6;
const CLASSES: usize = 5;

/// A rectangle of an image, ready to be scored, and the kinds of the edges that touch it.
pub struct Ground {
    layers: Layers,
    /// See [`Features`](super::Features), for this and the next.
    pub valid: Vec<bool>,
    pub kinds: [Vec<u8>; 2],
}

/// The weights of the hidden units and of the classes, as the kernels want them.
pub struct Scorer {
    inputs: usize,
    /// `[group of units][pair of inputs][unit]`: two weights of 16 bits. The bias follows the last input.
    hidden: Vec<[i32; UNITS]>,
    /// `[group of classes][input or unit][class]`. Each score is summed in that order, in fused steps, from its bias on.
    classes: Vec<[f32; CLASSES]>,
    biases: Vec<[f32; CLASSES]>,
    labels: usize,
    isa: Isa,
}

impl Recipe {
    /// Reads a rectangle of an image that has this recipe's bands. `gaps` says which pixels of a rectangle are to count
    /// in no window and in no contrast, although they keep their data and their edges.
    pub(crate) fn read_ground(
        &self,
        image: &dyn Image,
        rect: Rect,
        gaps: impl FnOnce(Rect) -> Result<Vec<bool>, InputError>,
        isa: Isa,
    ) -> Result<Ground, InputError> {
        let (around, mut pixels) = (rect.grown(self.margin() as u64, image.extent()), Pixels::default());
        let gaps = gaps(around)?;
        image.read_bands(around, &mut pixels)?;
        let has_data = gaps.contains(&true).then(|| pixels.valid.clone());
        pixels.valid.iter_mut().zip(gaps).for_each(|(valid, is_gap)| *valid &= !is_gap);
        let layers = self.layers_of((pixels, around), rect, self.margin(), isa);
        let mut ground = Ground { valid: layers.valid(), kinds: self.contrast.kinds(&layers, isa), layers };
        has_data.iter().for_each(|has_data| ground.restore_gaps(rect, has_data));
        Ok(ground)
    }
}

impl Ground {
    /// The image's own values, band by band, and the rectangle that they cover.
    pub fn given(&self) -> &(Pixels, Rect) {
        &self.layers.given
    }

    /// Gives the pixels in gaps their data back, and edges without contrast. `has_data` covers all that is given.
    fn restore_gaps(&mut self, rect: Rect, has_data: &[bool]) {
        let around = self.given().1;
        let has = |y: u64, x: u64| {
            let (row, column) = (y.wrapping_sub(around.top) as usize, x.wrapping_sub(around.left) as usize);
            row < around.height && column < around.width && has_data[row * around.width + column]
        };
        let place = |at: usize, width: usize| (rect.top + (at / width) as u64, rect.left + (at % width) as u64);
        for (at, valid) in self.valid.iter_mut().enumerate() {
            let (y, x) = place(at, rect.width);
            *valid = has(y, x);
        }
        for (kinds, (down, right)) in self.kinds.iter_mut().zip([(0, 1), (1, 0)]) {
            for (at, kind) in kinds.iter_mut().enumerate().filter(|(_, kind)| **kind == NO_EDGE) {
                let (y, x) = place(at, rect.width + right as usize);
                if has(y, x) && has(y.wrapping_sub(down), x.wrapping_sub(right)) {
                    *kind = FLAT_EDGE;
                }
            }
        }
    }
}

/// A unit's weights and bias as whole numbers, and what 1 stands for.
fn rounded(unit: &Linear) -> (Vec<i32>, f64) {
    let entries = unit.wide();
    let step = entries.iter().map(|entry| entry * entry).sum::<f64>().sqrt() / f64::from(LENGTH);
    (entries.iter().map(|entry| if step > 0.0 { (entry / step).round() as i32 } else { 0 }).collect(), step)
}

/// `[group of rows][column][row]` of a matrix, with 0 for the rows that the last group lacks.
fn grouped<T: Copy + Default, const N: usize>(
    rows: usize,
    columns: usize,
    entry: impl Fn(usize, usize) -> T,
) -> Vec<[T; N]> {
    let column = |first: usize, column| {
        std::array::from_fn(|i| if first + i < rows { entry(first + i, column) } else { T::default() })
    };
    (0..rows)
        .step_by(N)
        .flat_map(|first| (0..columns).map(move |number| (first, number)))
        .map(|(first, number)| column(first, number))
        .collect()
}

impl Scorer {
    /// The classes must fit the recipe.
    pub fn new(recipe: &Recipe, classes: &[Linear], isa: Isa) -> Scorer {
        let (inputs, units) = (recipe.inputs(), Vec::from_iter(recipe.hidden.iter().map(rounded)));
        let word = |unit: usize, input: usize| units[unit].0.get(input).copied().unwrap_or(0);
        let pair = |unit, pair| word(unit, 2 * pair) & 0xffff | word(unit, 2 * pair + 1) << 16;
        let weight = |class: usize, feature: usize| {
            let step = feature.checked_sub(inputs).map_or(Some(1.0), |unit| units.get(unit).map(|(_, step)| *step));
            step.map_or(0.0, |step| (step * f64::from(classes[class].weights[feature])) as f32)
        };
        Scorer {
            inputs,
            hidden: grouped(units.len(), inputs / 2 + 1, pair),
            classes: grouped(classes.len(), inputs + units.len().next_multiple_of(UNITS), weight),
            biases: grouped(classes.len(), 1, |class, _| classes[class].bias),
            labels: classes.len(),
            isa,
        }
    }

    /// The memory that scoring a rectangle of this width takes, besides its ground.
    pub fn bytes(recipe: &Recipe, labels: usize, width: usize) -> u64 {
        let sums = 4 * recipe.windows * (recipe.leading + 1) * padded(width + 2 * recipe.margin());
        let strips = 2 * (recipe.features() + UNITS) * ROWS * LANES;
        (size_of::<f32>() * (sums + strips + (ROWS * recipe.inputs() + SIDE * labels) * (padded(width) + LANES))) as u64
    }

    /// Gives `take` the finite scores of each square, row by row, with its place in the ground. Those of a square that
    /// is not wanted are 0.
    pub fn each_square(
        &self,
        (recipe, ground): (&Recipe, &Ground),
        is_wanted: impl Fn(Rect) -> bool,
        mut take: impl FnMut(Rect, &mut [Square<f32>]),
    ) {
        let Rect { height, width, .. } = ground.layers.present.rect();
        // Features that lay a power of two apart would fight for the same lines of the cache.
        let (pitch, depth) = (padded(width) | LANES, self.inputs.max(1));
        let (mut stream, mut features) =
            (Stream::new(recipe, &ground.layers, self.isa), vec![0.0; ROWS * depth * pitch]);
        let mut scores = vec![[0.0; AREA]; width.div_ceil(SIDE) * self.labels];
        let places: Vec<_> = blocks_of(height, width).map(|place| (place, is_wanted(place))).collect();
        for (number, row) in places.chunks(width.div_ceil(SIDE)).enumerate() {
            let wanted: Vec<_> = row.iter().map(|&(_, is_wanted)| is_wanted).collect();
            let needs_features = places[number * row.len()..].iter().any(|&(_, is_wanted)| is_wanted);
            for first in (0..row[0].0.height).step_by(ROWS).filter(|_| needs_features) {
                stream.fill(&mut features[..ROWS.min(row[0].0.height - first) * depth * pitch], depth, pitch);
                vectorised!(self.isa, S => match S::LEVEL {
                    Level::Avx512 => self.score_rows::<S, ROWS>((&features, pitch), first, &wanted, &mut scores),
                    _ => self.score_rows::<S, 1>((&features, pitch), first, &wanted, &mut scores),
                });
            }
            for (&(place, is_wanted), scores) in row.iter().zip(scores.chunks_exact_mut(self.labels)) {
                if !is_wanted {
                    scores.fill([0.0; AREA]);
                }
                take(place, scores);
            }
        }
    }

    /// Scores [`ROWS`] rows of a row of squares, from the `first` on. A *strip* is `N` rows of one square.
    #[inline(always)]
    fn score_rows<S: Simd, const N: usize>(
        &self,
        (features, pitch): (&[f32], usize),
        first: usize,
        wanted: &[bool],
        scores: &mut [Square<f32>],
    ) {
        let zero = f32x16::splat(S::proof(), 0.0);
        let mut strip = vec![[zero; N]; self.classes.len() / self.biases.len()];
        let mut pairs = vec![[i16x32::splat(S::proof(), 0); N]; self.inputs / 2 + 1];
        for (column, scores) in scores.chunks_exact_mut(self.labels).enumerate().filter(|(column, _)| wanted[*column]) {
            for (top, rows) in (first..).step_by(N).zip(features.chunks_exact(features.len() / ROWS * N)) {
                let (inputs, units) = strip.split_at_mut(self.inputs);
                for (i, row) in rows.chunks_exact(rows.len() / N).enumerate().take(N) {
                    for (input, row) in inputs.iter_mut().zip(row.chunks_exact(pitch)) {
                        input[i] = f32x16::from_slice(S::proof(), &row[column * LANES..][..LANES]);
                    }
                }
                if !units.is_empty() {
                    let steps = round_inputs(inputs, &mut pairs);
                    S::apart(
                        #[inline(always)]
                        || self.sum_units(&pairs, steps, units),
                    );
                }
                S::apart(
                    #[inline(always)]
                    || self.sum_classes(&strip, top, scores),
                );
            }
        }
    }

    #[inline(always)]
    fn sum_units<S: Simd, const N: usize>(
        &self,
        pairs: &[[i16x32<S>; N]],
        steps: [f32x16<S>; N],
        units: &mut [[f32x16<S>; N]],
    ) {
        let zero = i32x16::splat(S::proof(), 0);
        for (weights, units) in self.hidden.chunks_exact(pairs.len()).zip(units.as_chunks_mut::<UNITS>().0) {
            let mut sums = [[zero; N]; UNITS];
            for (weights, pair) in weights.iter().zip(pairs) {
                for unit in 0..UNITS {
                    for i in 0..N {
                        sums[unit][i] =
                            add_products(sums[unit][i], pair[i], i32x16::splat(S::proof(), weights[unit]).bitcast());
                    }
                }
            }
            for unit in 0..UNITS {
                for i in 0..N {
                    units[unit][i] = sums[unit][i].max(zero).to_float::<f32x16<S>>() * steps[i];
                }
            }
        }
    }

    #[inline(always)]
    fn sum_classes<S: Simd, const N: usize>(&self, strip: &[[f32x16<S>; N]], top: usize, scores: &mut [Square<f32>]) {
        let splat = |value: f32| f32x16::splat(S::proof(), value);
        let groups = self.classes.chunks_exact(strip.len().max(1)).chain(std::iter::repeat(&[][..])).zip(&self.biases);
        for ((weights, biases), scores) in groups.zip(scores.chunks_mut(CLASSES)) {
            let mut sums = [[splat(0.0); N]; CLASSES];
            for class in 0..CLASSES {
                sums[class] = [splat(biases[class]); N];
            }
            for (weights, feature) in weights.iter().zip(strip) {
                for class in 0..CLASSES {
                    for i in 0..N {
                        sums[class][i] = feature[i].mul_add_precise(splat(weights[class]), sums[class][i]);
                    }
                }
            }
            for (class, sums) in sums.into_iter().enumerate() {
                let Some(scores) = scores.get_mut(class) else { continue };
                for (i, sum) in sums.into_iter().enumerate() {
                    // Not a number counts as the least.
                    let raised = sum.simd_gt(splat(f32::MIN)).select(sum, splat(f32::MIN));
                    raised.min(splat(f32::MAX)).store_slice(&mut scores[(top + i) * SIDE..][..LANES]);
                }
            }
        }
    }
}

/// Rounds a strip's inputs, and the 1 after them, to pairs of words. Gives what 1 stands for at each pixel.
#[inline(always)]
fn round_inputs<S: Simd, const N: usize>(inputs: &[[f32x16<S>; N]], pairs: &mut [[i16x32<S>; N]]) -> [f32x16<S>; N] {
    // Adding this leaves a whole number of either sign in a float's low bits.
    const NO_ROOM_FOR_FRACTIONS: f32 = (3 << 22) as f32;
    let splat = |value: f32| f32x16::splat(S::proof(), value);
    let mut steps = [splat(1.0); N];
    for input in inputs {
        for i in 0..N {
            steps[i] += input[i] * input[i];
        }
    }
    let mut factors = steps;
    for i in 0..N {
        // If the length is not finite, neither is any score, whatever the words are.
        let length = steps[i].sqrt();
        (steps[i], factors[i]) = (length * (1.0 / LENGTH), splat(LENGTH) / length);
    }
    let (whole, last) = inputs.as_chunks::<2>();
    let last = last.first().map_or([[splat(1.0); N], [splat(0.0); N]], |&input| [input, [splat(1.0); N]]);
    for (pair, [low, high]) in pairs.iter_mut().zip(whole.iter().chain([&last])) {
        for i in 0..N {
            let low: i32x16<S> = (low[i] * factors[i] + NO_ROOM_FOR_FRACTIONS).bitcast();
            let high: i32x16<S> = (high[i] * factors[i] + NO_ROOM_FOR_FRACTIONS).bitcast();
            pair[i] = (low & 0xffff | high << 16).bitcast();
        }
    }
    steps
}

/// Adds the products of each lane's two words to it.
#[inline(always)]
fn add_products<S: Simd>(sums: i32x16<S>, left: i16x32<S>, right: i16x32<S>) -> i32x16<S> {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = S::proof().level().as_avx512().filter(|_| S::LEVEL == Level::Avx512) {
        use bytemuck::cast;
        let (sums, left, right) = (sums.to_array(), left.to_array(), right.to_array());
        let sums: [i32; LANES] = cast(x86::add_products(avx512, cast(sums), cast(left), cast(right)));
        return i32x16::from_slice(S::proof(), &sums);
    }
    sums + left.pairwise_dot_product(right)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{__m512i, _mm512_dpwssds_epi32};

    // The compiler splits the instruction that wraps into a product and a sum. This one saturates, which never happens.
    fearless_simd::kernel!(
        #[inline(always)]
        pub fn add_products(_avx512: Avx512, sums: __m512i, left: __m512i, right: __m512i) -> __m512i {
            _mm512_dpwssds_epi32(sums, left, right)
        }
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::features::{Band, Contrast, VARIANCE_FLOOR};

    const EXTENT: Rect = Rect { top: 0, left: 0, height: 91, width: 103 };

    fn noise(seed: usize) -> f32 {
        (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23).wrapping_mul(0x2545_f491_4f6c_dd1d) >> 40) as f32
            / 8e6
            - 1.0
    }

    /// Two bands, with holes, a flat corner and some values of a thousand deviations.
    struct Speckles;

    impl Speckles {
        fn value(y: i64, x: i64, band: usize) -> Option<f32> {
            let is_inside = (0..EXTENT.height as i64).contains(&y) && (0..EXTENT.width as i64).contains(&x);
            let at = (y * 1000 + x) as usize;
            let value =
                || if y < 20 && x < 30 { 0.5 } else { noise(2 * at + band) * if at == 85_095 { 1000.0 } else { 2.0 } };
            (is_inside && !at.is_multiple_of(37)).then(value)
        }
    }

    impl Image for Speckles {
        fn name(&self) -> &str {
            "speckles"
        }
        fn extent(&self) -> Rect {
            EXTENT
        }
        fn bands(&self) -> usize {
            2
        }
        fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
            let places =
                (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y as i64, x as i64)));
            pixels.valid = places.clone().map(|(y, x)| Speckles::value(y, x, 0).is_some()).collect();
            pixels.values =
                places.flat_map(|(y, x)| [0, 1].map(|band| Speckles::value(y, x, band).unwrap_or(f32::NAN))).collect();
            Ok(())
        }
    }

    /// The inputs of one pixel as the module `features` defines them, in doubles.
    fn inputs(recipe: &Recipe, y: i64, x: i64) -> Vec<f64> {
        let component = |y, x, number: usize| {
            let terms =
                (0..2).map(|band| Some(f64::from(Speckles::value(y, x, band)? * recipe.components[number][band])));
            terms.sum::<Option<f64>>()
        };
        let mut inputs =
            Vec::from_iter((0..recipe.components.len()).map(|number| component(y, x, number).unwrap_or(0.0)));
        for reach in (1..=recipe.windows as u32).map(|level| 3i64.pow(level) / 2) {
            let moments = |number| {
                let places = (y - reach..=y + reach).flat_map(|y| (x - reach..=x + reach).map(move |x| (y, x)));
                let values: Vec<f64> = places.filter_map(|(y, x)| component(y, x, number)).collect();
                let mean = values.iter().sum::<f64>() / values.len() as f64;
                let variance =
                    values.iter().map(|value| (value - mean) * (value - mean)).sum::<f64>() / values.len() as f64;
                (mean, (variance + f64::from(VARIANCE_FLOOR)).sqrt().sqrt())
            };
            let (means, spreads): (Vec<_>, Vec<_>) = (0..recipe.leading).map(moments).unzip();
            inputs.extend(means.into_iter().chain(spreads));
        }
        inputs
    }

    fn scores(recipe: &Recipe, classes: &[Linear], rect: Rect, isa: Isa) -> Vec<Vec<f32>> {
        let ground = recipe.read_ground(&Speckles, rect, |_| Ok(Vec::new()), isa).unwrap();
        let mut scores = vec![Vec::new(); rect.area()];
        Scorer::new(recipe, classes, isa).each_square(
            (recipe, &ground),
            |_| true,
            |place, planes| {
                for (y, x) in (0..place.height).flat_map(|y| (0..place.width).map(move |x| (y, x))) {
                    let at = (place.top as usize + y) * rect.width + place.left as usize + x;
                    scores[at] = planes.iter().map(|plane| plane[y * SIDE + x]).collect();
                }
            },
        );
        scores
    }

    #[test]
    fn scores_follow_their_definition_with_the_same_bits_in_any_rectangle_and_on_any_instruction_set() {
        let linear = |seed: usize, count| Linear {
            bias: noise(seed),
            weights: (1..=count).map(|i| noise(999 * seed + i)).collect(),
        };
        let apply = |unit: &Linear, inputs: &[f64]| crate::matrix::dot(&unit.wide(), &[inputs, &[1.0]].concat());
        for (components, windows, units, labels) in [(3, 4, 13, 5), (2, 2, 6, 11), (3, 0, 0, 2), (0, 0, 1, 2)] {
            let mut recipe = Recipe {
                bands: vec![Band { least: -1e4, most: 1e4, mean: 0.0, deviation: 1.0 }; 2],
                guide: Vec::new(),
                components: [[1.0, 0.0], [0.3, -0.8], [0.5, 0.5]][..components]
                    .iter()
                    .map(|row| row.to_vec())
                    .collect(),
                windows,
                leading: components.min(2),
                hidden: Vec::new(),
                contrast: Contrast::default(),
            };
            recipe.hidden = (0..units).map(|unit| linear(unit + 1, recipe.inputs())).collect();
            let classes: Vec<_> = (0..labels).map(|label| linear(label + 100, recipe.features())).collect();
            let all = scores(&recipe, &classes, EXTENT, Isa::best());
            for (y, x) in (0..EXTENT.area())
                .step_by(53)
                .chain([85 * EXTENT.width + 95])
                .map(|at| (at / EXTENT.width, at % EXTENT.width))
            {
                let mut features = inputs(&recipe, y as i64, x as i64);
                let length = (1.0 + crate::matrix::dot(&features, &features)).sqrt();
                features.extend(Vec::from_iter(recipe.hidden.iter().map(|unit| apply(unit, &features).max(0.0))));
                for (class, &found) in classes.iter().zip(&all[y * EXTENT.width + x]) {
                    let exact = apply(class, &features);
                    assert!((f64::from(found) - exact).abs() < 1e-3 * length, "{found} for {exact} at {y}, {x}");
                }
            }
            let part = Rect { top: 50, left: 61, height: 37, width: 42 };
            let within = (0..part.area()).map(|at| &all[(50 + at / part.width) * EXTENT.width + 61 + at % part.width]);
            for isa in Isa::available() {
                assert!(scores(&recipe, &classes, part, isa).iter().eq(within.clone()), "{isa:?} differs");
            }
        }
    }
}
