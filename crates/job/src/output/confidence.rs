//! How sure a labeling is of each pixel: the probability of its final label, by its own scores alone.
//!
//! With `x` the labeling, that is `1 / sum over l of exp(scores[p, l] - scores[p, x_p])`, in nats. It is low where the
//! scores were overruled or nearly tied, and takes one more pass over the model. The neighbours' labels are left out on
//! purpose: inside a patch that is wrong they all agree. See journal/a-confidence-that-finds-mistakes.md.
//!
//! Weights that have no network to fall back on know nothing where their trust is 0, so there it falls to a blind guess's.

use std::sync::Arc;

use seamline_model::math::Floats;
use seamline_model::{Grid, InputError, Isa, KNEE, Label, Patch, Rect, curve};
use seamline_raster::{NO_CLASS, cache, rects, z_order};
use serde::{Deserialize, Serialize};

use crate::{About, Blobs, Spec};

/// A sum over the labels is made of this many partial sums, in the same order on every processor.
const LANES: usize = 16;

/// The model is read in squares of this side, which are the blocks of most files, and those in patches that fit a
/// cache.
const SQUARE: usize = 256;
const PATCH: (usize, usize) = (16, 128);

/// The scores of so many pixels are decoded before any is summed.
const RUN: usize = 16;

/// The low bits of a confidence are noise, since scores are rounded to 1/256 nat or more. Without these it is within
/// 0.0002 of the exact value, and its file is much smaller.
const DROPPED_BITS: u32 = 12;

/// What a raster beside a labeling says of each pixel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    /// The probability of its label.
    #[default]
    Confidence,
    /// How well the weights know its ground.
    Trust,
}

/// Tells how sure a labeling is. [`Conditionals`] does, in this process or in another.
pub trait Confidence: Send + Sync {
    /// The memory that reading the model takes on each thread.
    fn reading_bytes(&self) -> u64;

    /// A measure of each pixel of `rect`, which has these labels.
    fn of_labels(&self, measure: Measure, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError>;
}

/// The distribution of each pixel of a grid, given only its own scores.
pub struct Conditionals {
    grid: Arc<dyn Grid>,
    reading_bytes: u64,
    classes: usize,
    /// The bits (nats / ln 2) in one step of the grid's scores.
    step: f32,
    /// See [`Remainders::stretch`](seamline_model::Remainders::stretch).
    stretch: f32,
    is_curved: bool,
    /// The label that stands for a pixel without data.
    hole: Option<Label>,
    falls_with_trust: bool,
    isa: Isa,
}

impl Confidence for Conditionals {
    fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    fn of_labels(&self, measure: Measure, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        if measure == Measure::Trust {
            return self.trust(rect, labels);
        }
        let mut squares: Vec<_> = rects::parts(rect, SQUARE, SQUARE).collect();
        squares.sort_by_key(|square| z_order(square.top, square.left));
        let mut confidence = vec![0.0; rect.area()];
        let mut patch = Patch::default();
        let (mut in_patch, mut of_patch) = (Vec::new(), Vec::new());
        self.grid.expect(rect);
        for part in squares.into_iter().flat_map(|square| rects::parts(square, PATCH.0, PATCH.1)) {
            self.grid.read(part, &mut patch)?;
            in_patch.resize(part.area(), 0);
            rects::copy((labels, rect), (&mut in_patch, part), 1);
            of_patch.resize(part.area(), 0.0);
            self.isa.run(
                #[inline(always)]
                || self.of_pixels(&patch.scores, &in_patch, &mut of_patch),
            );
            rects::copy((&of_patch, part), (&mut confidence, rect), 1);
        }
        seamline_learn::forget_blocks();
        if self.falls_with_trust {
            for (confidence, trust) in confidence.iter_mut().zip(self.trust(rect, labels)?) {
                *confidence -= (1.0 - trust) * (*confidence - 1.0 / self.classes as f32).max(0.0);
            }
        }
        Ok(confidence)
    }
}

impl Conditionals {
    /// Opens a job's model.
    pub fn open(spec: &Spec, blobs: Arc<dyn Blobs>) -> Result<Conditionals, InputError> {
        let model = spec.source.about();
        let (opened, reading_bytes) = spec.open(blobs)?;
        let grid = opened.grid().ok_or_else(|| InputError::Invalid(format!("{} is not a grid", model.name)))?;
        Ok(Conditionals { reading_bytes, ..Conditionals::new(grid.clone(), &model)? })
    }

    /// Lets one more thread keep the blocks that it reads, for as long as this is held.
    pub fn reader(&self) -> cache::Reader {
        cache::Reader::new(self.reading_bytes)
    }

    fn new(grid: Arc<dyn Grid>, model: &About) -> Result<Conditionals, InputError> {
        let classes = grid.shape().labels;
        let step = std::f32::consts::LOG2_E / model.steps_in(&*grid) as f32;
        let stretch = grid.remainders().stretch as f32;
        let hole = (model.map.has_holes && classes <= NO_CLASS.into()).then_some(NO_CLASS);
        Ok(Conditionals {
            is_curved: grid.remainders().is_curved,
            grid,
            reading_bytes: 0,
            classes,
            step,
            stretch,
            hole,
            falls_with_trust: model.ground.is_some_and(|ground| !ground.has_fallback),
            isa: seamline_io::chosen_isa()?,
        })
    }

    /// The [trust](Grid::trust) in each pixel of `rect`, from 0 to 1.
    fn trust(&self, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        let mut bytes = vec![0; rect.area()];
        for square in rects::parts(rect, SQUARE, SQUARE) {
            rects::copy((&self.grid.trust(square)?, square), (&mut bytes, rect), 1);
        }
        let share = |(&byte, &label)| if Some(label) == self.hole { f32::NAN } else { f32::from(byte) / 255.0 };
        Ok(bytes.iter().zip(labels).map(share).collect())
    }

    #[inline(always)]
    fn of_pixels(&self, codes: &[i16], labels: &[Label], confidence: &mut [f32]) {
        // The lanes beyond the last label add next to nothing to a sum.
        let padded = self.classes.next_multiple_of(LANES);
        let mut scores = vec![f32::NEG_INFINITY; RUN * padded];
        let runs = codes.chunks(RUN * self.classes).zip(labels.chunks(RUN));
        for ((codes, labels), confidence) in runs.zip(confidence.chunks_mut(RUN)) {
            for (codes, scores) in codes.chunks_exact(self.classes).zip(scores.chunks_exact_mut(padded)) {
                self.decode(codes, &mut scores[..self.classes]);
            }
            for ((&label, scores), confidence) in labels.iter().zip(scores.chunks_exact(padded)).zip(confidence) {
                *confidence = if Some(label) == self.hole { f32::NAN } else { self.probability(scores, label) };
            }
        }
    }

    /// Writes one pixel's scores in even steps, up to a constant.
    #[inline(always)]
    fn decode(&self, codes: &[i16], scores: &mut [f32]) {
        widen(codes, scores);
        if self.is_curved {
            let best = codes.iter().copied().fold(i16::MIN, i16::max);
            for (score, &own) in scores.iter_mut().zip(codes) {
                let code = best.abs_diff(own);
                let beyond = f32::from(code.saturating_sub(curve::KNEE_CODE)) * self.stretch;
                *score = -(curve::decode(code) as f32) / (1 << curve::FINE_BITS) as f32 - beyond;
            }
        } else if self.stretch > 1.0 {
            let knee = f32::from(KNEE);
            scores.iter_mut().for_each(|score| *score = score.lesser(knee + (*score - knee) * self.stretch));
        }
    }

    #[inline(always)]
    fn probability(&self, scores: &[f32], label: Label) -> f32 {
        let chosen = scores[usize::from(label)];
        let mut sums = [0.0f32; LANES];
        for scores in scores.as_chunks::<LANES>().0 {
            for lane in 0..LANES {
                sums[lane] += rough_exp2((scores[lane] - chosen) * self.step);
            }
        }
        let probability = 1.0 / total(&sums);
        f32::from_bits((probability.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS << DROPPED_BITS)
    }
}

/// `2^x` within 0.011%, at half the cost of our exact `exp`. It is 1 at 0, and stays between 2^-100 and 2^100.
#[inline(always)]
fn rough_exp2(x: f32) -> f32 {
    // Adding this rounds to a whole number, and leaves that number plus the exponent's bias in the low bits.
    const ROUNDER: f32 = (3u32 << 22) as f32 + 127.0;
    let x = x.greater(-100.0).lesser(100.0);
    let rounded = x + ROUNDER;
    let fraction = x - (rounded - ROUNDER);
    fraction.mul_add(0.055_009_1, 0.242_211).mul_add(fraction, 0.693_282_9).mul_add(fraction, 1.0) * rounded.bits_up()
}

/// In whole vectors, of which the last may overlap the one before.
#[inline(always)]
fn widen(from: &[i16], to: &mut [f32]) {
    let Some(&last) = from.last_chunk() else {
        return to.iter_mut().zip(from).for_each(|(to, &from)| *to = from.into());
    };
    for (&from, to) in from.as_chunks().0.iter().zip(to.as_chunks_mut().0) {
        *to = widen_vector(from);
    }
    *to.last_chunk_mut().expect("it is as long") = widen_vector(last);
}

#[inline(always)]
fn widen_vector(from: [i16; LANES]) -> [f32; LANES] {
    let mut to = [0.0; LANES];
    for lane in 0..LANES {
        to[lane] = from[lane].into();
    }
    to
}

/// Out of line, or the compiler would shape the loop that makes the sums after the way in which they are added up.
#[inline(never)]
fn total(sums: &[f32; LANES]) -> f32 {
    let [a, b, c, d]: [f32; 4] = std::array::from_fn(|i| (sums[i] + sums[i + 8]) + (sums[i + 4] + sums[i + 12]));
    (a + c) + (b + d)
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;
    use crate::Form;

    struct Noise(Shape);

    fn noise(seed: u64, range: u64) -> u32 {
        (u64::from_le_bytes(*blake3::hash(&seed.to_le_bytes()).as_bytes().first_chunk().unwrap()) % range) as u32
    }

    impl Noise {
        fn score(&self, y: u64, x: u64, label: usize) -> i16 {
            noise((y * 1000 + x) * 1000 + label as u64, 1500) as i16 - 700
        }

        /// The module's formula, word for word.
        fn confidence(&self, label: Label, y: u64, x: u64) -> f64 {
            let nats = |label: usize| f64::from(self.score(y, x, label)) / 256.0;
            1.0 / (0..self.0.labels).map(|other| (nats(other) - nats(label.into())).exp()).sum::<f64>()
        }
    }

    impl Grid for Noise {
        fn name(&self) -> &str {
            "noise"
        }
        fn shape(&self) -> Shape {
            self.0
        }
        fn penalty(&self) -> Option<&[u32]> {
            None
        }
        fn strength_max(&self) -> u32 {
            90
        }
        fn can_change(&self) -> bool {
            false
        }
        fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
            let pixels = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y, x)));
            let scores = |(y, x)| (0..self.0.labels).map(move |label| self.score(y, x, label));
            patch.scores = pixels.flat_map(scores).collect();
            Ok(())
        }
    }

    #[test]
    fn every_instruction_set_gives_the_same_bits_and_they_follow_the_formula() {
        for classes in [2, 5, 16, 37] {
            let shape = Shape { height: 19, width: 133, labels: classes };
            let grid = Arc::new(Noise(shape));
            let labels: Vec<Label> = (0..shape.pixels()).map(|i| noise(i, classes as u64) as Label).collect();
            let about = About { fraction_bits: Some(8), ..About::new("noise".into(), Form::Grid(shape)) };
            let on = |isa| {
                let conditionals = Conditionals { isa, ..Conditionals::new(grid.clone(), &about).unwrap() };
                conditionals.of_labels(Measure::Confidence, shape.rect(), &labels).unwrap()
            };
            let found = on(Isa::best());
            assert!(Isa::available().into_iter().all(|isa| on(isa) == found));
            for ((i, &found), &label) in (0..).zip(&found).zip(&labels) {
                let exact = grid.confidence(label, i / shape.width, i % shape.width);
                assert!((f64::from(found) - exact).abs() <= 3.6e-4 * exact, "{found} for {exact}");
            }
        }
    }
}
