//! How sure a labeling is of each pixel: the conditional probability of its label, given its neighbours' labels.
//!
//! With `x` the labeling, the local score of label `l` at pixel `p` is
//!
//! ```text
//! s(l) = scores[p, l] - sum over the edges e at p of strength[e] * penalty(l, x at the other end of e)
//! ```
//!
//! and the confidence is `1 / sum over l of exp(s(l) - s(x_p))`, in nats. These are the factors of Besag's
//! pseudolikelihood (1975). It is low where the scores were overruled or nearly tied, and takes one more pass over the
//! model. A marginal also weighs how unsure the neighbours are, at the price of a job of its own.

use std::sync::Arc;

use seamline_model::math::Floats;
use seamline_model::{Grid, InputError, Isa, KNEE, Label, Patch, Rect, curve, power_of_two};
use seamline_raster::{NO_CLASS, cache, rects, z_order};

use crate::{About, Blobs, Spec};

/// A sum over the labels is made of this many partial sums, in the same order on every processor.
const LANES: usize = 16;

/// The model is read in squares of this side, which are the blocks of most files, and those in patches that fit a
/// cache.
const SQUARE: usize = 256;
const PATCH: (usize, usize) = (16, 128);

/// The local scores of so many pixels are made before any is summed.
const RUN: usize = 16;

/// The low bits of a confidence are noise, since scores are rounded to 1/256 nat or more. Without these it is within
/// 0.0002 of the exact value, and its file is much smaller.
const DROPPED_BITS: u32 = 12;

/// If a label leads all others by so many bits, then even 255 of those leave a confidence that rounds to 1.
const CERTAIN_BITS: f32 = 22.0;

/// Tells how sure a labeling is. [`Conditionals`] does, in this process or in another.
pub trait Confidence: Send + Sync {
    /// The memory that reading the model takes on each thread.
    fn reading_bytes(&self) -> u64;

    /// The confidence in each pixel of `rect`. The labels are those of `reach`, which holds its neighbours too.
    fn of_labels(&self, rect: Rect, labels: &[Label], reach: Rect) -> Result<Vec<f32>, InputError>;
}

/// The conditional distributions of a grid's pixels.
pub struct Conditionals {
    grid: Arc<dyn Grid>,
    reading_bytes: u64,
    classes: usize,
    /// The bits (nats / ln 2) in one step of the grid's scores.
    step: f32,
    /// The steps in a unit of the edges.
    unit: f32,
    /// See [`Remainders::stretch`](seamline_model::Remainders::stretch).
    stretch: f32,
    is_curved: bool,
    /// The label that stands for a pixel without data.
    hole: Option<Label>,
    /// The penalty table by the other end's label and then the pixel's own, for an edge whose first end is the other
    /// and for one whose first end is the pixel. `None` for Potts.
    tables: Option<[Vec<f32>; 2]>,
    /// For each label, the least by which any other costs more than itself beside it, for an edge of strength 1.
    margins: Vec<f32>,
    isa: Isa,
}

/// Labels, and the pixels that they belong to.
#[derive(Clone, Copy)]
struct Labeling<'a> {
    labels: &'a [Label],
    rect: Rect,
}

/// All that one pixel's confidence depends on.
struct Pixel<'a> {
    label: Label,
    scores: &'a [i16],
    /// The strength of each edge and the label at its other end: to the left, above, to the right and below.
    edges: [(u32, Label); 4],
}

impl Confidence for Conditionals {
    fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    fn of_labels(&self, rect: Rect, labels: &[Label], reach: Rect) -> Result<Vec<f32>, InputError> {
        let labeling = Labeling { labels, rect: reach };
        let mut squares: Vec<_> = rects::parts(rect, SQUARE, SQUARE).collect();
        squares.sort_by_key(|square| z_order(square.top, square.left));
        let mut confidence = vec![0.0; rect.area()];
        let mut patch = Patch::default();
        let mut of_patch = Vec::new();
        self.grid.expect(rect);
        for part in squares.into_iter().flat_map(|square| rects::parts(square, PATCH.0, PATCH.1)) {
            self.grid.read(part, &mut patch)?;
            of_patch.resize(part.area(), 0.0);
            self.isa.run(
                #[inline(always)]
                || self.of_patch(part, &patch, labeling, &mut of_patch),
            );
            rects::copy((&of_patch, part), (&mut confidence, rect), 1);
        }
        seamline_learn::forget_blocks();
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
        let tables: Option<[Vec<f32>; 2]> = grid.penalty().map(|table| {
            let transposed = (0..table.len()).map(|i| table[i % classes * classes + i / classes] as f32);
            [table.iter().map(|&penalty| penalty as f32).collect(), transposed.collect()]
        });
        let margin = |own: usize| {
            let rows = tables.iter().flatten().map(|table: &Vec<f32>| &table[own * classes..][..classes]);
            let extras =
                rows.flat_map(|row| (0..classes).filter(|&other| other != own).map(|other| row[other] - row[own]));
            extras.reduce(f32::min).unwrap_or(1.0)
        };
        let margins = (0..classes).map(margin).collect();
        let step = std::f32::consts::LOG2_E / model.steps_in(&*grid) as f32;
        let (unit, stretch) = (power_of_two(-(grid.score_shift() as i32)) as f32, grid.remainders().stretch as f32);
        let hole = (model.map.has_holes && classes <= NO_CLASS.into()).then_some(NO_CLASS);
        Ok(Conditionals {
            is_curved: grid.remainders().is_curved,
            grid,
            reading_bytes: 0,
            classes,
            step,
            unit,
            stretch,
            hole,
            tables,
            margins,
            isa: seamline_io::chosen_isa()?,
        })
    }

    #[inline(always)]
    fn of_patch(&self, part: Rect, patch: &Patch, labeling: Labeling<'_>, confidence: &mut [f32]) {
        // The lanes beyond the last label add next to nothing to a sum.
        let padded = self.classes.next_multiple_of(LANES);
        let mut local_scores = vec![f32::NEG_INFINITY; RUN * padded];
        let mut uncertain = Vec::with_capacity(RUN);
        for (row, confidence) in confidence.chunks_exact_mut(part.width).enumerate() {
            for (run, confidence) in confidence.chunks_mut(RUN).enumerate() {
                for (i, confidence) in confidence.iter_mut().enumerate() {
                    let pixel = self.pixel(part, patch, labeling, row, run * RUN + i);
                    if Some(pixel.label) == self.hole {
                        *confidence = f32::NAN;
                    } else if self.is_certain(&pixel) {
                        *confidence = 1.0;
                    } else {
                        self.score_locally(&pixel, &mut local_scores[uncertain.len() * padded..][..self.classes]);
                        uncertain.push((i, pixel.label));
                    }
                }
                for ((i, label), scores) in uncertain.drain(..).zip(local_scores.chunks_exact(padded)) {
                    confidence[i] = self.probability(scores, label);
                }
            }
        }
    }

    #[inline(always)]
    fn pixel<'a>(&self, part: Rect, patch: &'a Patch, labeling: Labeling<'_>, row: usize, column: usize) -> Pixel<'a> {
        let Labeling { labels, rect } = labeling;
        let in_patch = row * part.width + column;
        let at = ((part.top - rect.top) as usize + row) * rect.width + (part.left - rect.left) as usize + column;
        // An edge to nowhere has strength 0.
        let edge = |strength: u32, other_end: usize| (strength, labels[if strength == 0 { at } else { other_end }]);
        Pixel {
            label: labels[at],
            scores: &patch.scores[in_patch * self.classes..][..self.classes],
            edges: [
                edge(patch.across[in_patch + row], at.wrapping_sub(1)),
                edge(patch.along[in_patch], at.wrapping_sub(rect.width)),
                edge(patch.across[in_patch + row + 1], at + 1),
                edge(patch.along[in_patch + part.width], at + rect.width),
            ],
        }
    }

    /// A shortcut for the inside of a patch, which needs no exponentials and changes no result.
    #[inline(always)]
    fn is_certain(&self, &Pixel { label, scores, edges }: &Pixel<'_>) -> bool {
        if self.is_curved
            || edges.iter().any(|&(_, other)| other != label)
            || (self.stretch > 1.0 && scores[usize::from(label)] < KNEE)
        {
            return false;
        }
        let support = edges.iter().map(|&(strength, _)| strength as f32).sum::<f32>()
            * self.unit
            * self.margins[usize::from(label)];
        let own = scores[usize::from(label)];
        // The conversion saturates. Rounding towards 0 may raise the limit by 1, which is taken off first.
        let limit = (f32::from(own) + support - CERTAIN_BITS / self.step - 1.0) as i16;
        count_from(scores, limit) == u16::from(own >= limit)
    }

    /// Writes `s(l)`, up to a constant.
    #[inline(always)]
    fn score_locally(&self, pixel: &Pixel<'_>, scores: &mut [f32]) {
        widen(pixel.scores, scores);
        if self.is_curved {
            let best = pixel.scores.iter().copied().fold(i16::MIN, i16::max);
            for (score, &own) in scores.iter_mut().zip(pixel.scores) {
                let code = best.abs_diff(own);
                let beyond = f32::from(code.saturating_sub(curve::KNEE_CODE)) * self.stretch;
                *score = -(curve::decode(code) as f32) / (1 << curve::FINE_BITS) as f32 - beyond;
            }
        } else if self.stretch > 1.0 {
            let knee = f32::from(KNEE);
            scores.iter_mut().for_each(|score| *score = score.lesser(knee + (*score - knee) * self.stretch));
        }
        for (side, (strength, other)) in pixel.edges.into_iter().enumerate() {
            let (strength, other) = (strength as f32 * self.unit, usize::from(other));
            match &self.tables {
                None => scores[other] += strength,
                Some(tables) => {
                    for (score, penalty) in scores.iter_mut().zip(&tables[side / 2][other * self.classes..]) {
                        *score -= strength * penalty;
                    }
                }
            }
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

/// How many scores are at least `limit`. It goes in whole vectors, and the last leaves out what has been counted.
#[inline(always)]
fn count_from(scores: &[i16], limit: i16) -> u16 {
    let Some(last) = scores.last_chunk::<LANES>() else {
        return scores.iter().map(|&score| u16::from(score >= limit)).sum();
    };
    let (vectors, rest) = scores.as_chunks::<LANES>();
    let counted = (LANES - rest.len()) as u16;
    let mut counts = [0u16; LANES];
    for lane in 0..LANES {
        counts[lane] = u16::from((last[lane] >= limit) & (lane as u16 >= counted));
    }
    for vector in vectors {
        for lane in 0..LANES {
            counts[lane] += u16::from(vector[lane] >= limit);
        }
    }
    counts.iter().sum()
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

    /// A grid of noise, with an asymmetric table or none.
    struct Noise(Shape, Option<Vec<u32>>);

    fn noise(seed: u64, range: u64) -> u32 {
        (u64::from_le_bytes(*blake3::hash(&seed.to_le_bytes()).as_bytes().first_chunk().unwrap()) % range) as u32
    }

    impl Noise {
        fn score(&self, y: u64, x: u64, label: usize) -> i16 {
            noise((y * 1000 + x) * 1000 + label as u64, 1500) as i16 - 700
        }

        /// That of the edge from the first pixel to the second.
        fn strength(&self, first: (u64, u64), second: (u64, u64)) -> u32 {
            let is_inside = |(y, x): (u64, u64)| y < self.0.height && x < self.0.width;
            if is_inside(first) && is_inside(second) { noise(first.0 * 7919 + first.1 * 31 + second.0, 90) } else { 0 }
        }

        /// The module's formula, word for word.
        fn confidence(&self, labels: &[Label], y: u64, x: u64) -> f64 {
            let label = |(y, x): (u64, u64)| {
                labels.get((y.wrapping_mul(self.0.width)).wrapping_add(x) as usize).map_or(0, |&it| usize::from(it))
            };
            let penalty =
                |a: usize, b: usize| self.1.as_ref().map_or(u32::from(a != b), |table| table[a * self.0.labels + b]);
            let local = |own: usize| {
                let before = [(y.wrapping_sub(1), x), (y, x.wrapping_sub(1))]
                    .map(|it| self.strength(it, (y, x)) * penalty(label(it), own));
                let after = [(y + 1, x), (y, x + 1)].map(|it| self.strength((y, x), it) * penalty(own, label(it)));
                (f64::from(self.score(y, x, own)) - f64::from(before.iter().chain(&after).sum::<u32>())) / 256.0
            };
            1.0 / (0..self.0.labels).map(|own| (local(own) - local(label((y, x)))).exp()).sum::<f64>()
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
            self.1.as_deref()
        }
        fn strength_max(&self) -> u32 {
            90
        }
        fn can_change(&self) -> bool {
            false
        }
        fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
            let pixels = |rows: u64, columns: u64| {
                (rect.top..rect.bottom() + rows)
                    .flat_map(move |y| (rect.left..rect.right() + columns).map(move |x| (y, x)))
            };
            let scores = |(y, x)| (0..self.0.labels).map(move |label| self.score(y, x, label));
            patch.scores = pixels(0, 0).flat_map(scores).collect();
            patch.across = pixels(0, 1).map(|(y, x)| self.strength((y, x.wrapping_sub(1)), (y, x))).collect();
            patch.along = pixels(1, 0).map(|(y, x)| self.strength((y.wrapping_sub(1), x), (y, x))).collect();
            Ok(())
        }
    }

    #[test]
    fn the_shortcut_is_taken_only_where_the_confidence_is_1() {
        for (classes, has_table) in [(3, false), (37, false), (37, true)] {
            let shape = Shape { height: 40, width: 133, labels: classes };
            let penalty = |i: usize| if i.is_multiple_of(classes + 1) { 1 } else { 3 + noise(i as u64, 4) };
            let grid = Arc::new(Noise(shape, has_table.then(|| (0..classes * classes).map(penalty).collect())));
            let labels: Vec<Label> = (0..shape.pixels()).map(|i| (i % shape.width / 50) as Label).collect();
            let about = About { fraction_bits: Some(3), ..About::new("noise".into(), Form::Grid(shape)) };
            let quick = Conditionals::new(grid.clone(), &about).unwrap();
            let plain = Conditionals { margins: vec![-1e9; classes], ..Conditionals::new(grid, &about).unwrap() };
            let [found, expected] = [quick, plain].map(|it| it.of_labels(shape.rect(), &labels, shape.rect()).unwrap());
            assert!(found == expected && found.contains(&1.0));
        }
    }

    #[test]
    fn every_instruction_set_gives_the_same_bits_and_they_follow_the_formula() {
        for (classes, has_table) in [(2, false), (5, true), (16, false), (37, false), (37, true)] {
            let shape = Shape { height: 19, width: 133, labels: classes };
            let table = has_table.then(|| (0..classes * classes).map(|i| noise(i as u64, 4)).collect());
            let grid = Arc::new(Noise(shape, table));
            let labels: Vec<Label> = (0..shape.pixels()).map(|i| noise(i, classes as u64) as Label).collect();
            let about = About { fraction_bits: Some(8), ..About::new("noise".into(), Form::Grid(shape)) };
            let on = |isa| {
                let conditionals = Conditionals { isa, ..Conditionals::new(grid.clone(), &about).unwrap() };
                conditionals.of_labels(shape.rect(), &labels, shape.rect()).unwrap()
            };
            let found = on(Isa::best());
            assert!(Isa::available().into_iter().all(|isa| on(isa) == found));
            for (i, &found) in (0..).zip(&found) {
                let exact = grid.confidence(&labels, i / shape.width, i % shape.width);
                assert!((f64::from(found) - exact).abs() <= 3.6e-4 * exact, "{found} for {exact}");
            }
        }
    }
}
