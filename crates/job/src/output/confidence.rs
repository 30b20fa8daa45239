//! How sure a labeling is of each pixel: the probability of its final label, by its own scores alone.
//!
//! With `x` the labeling, that is `1 / sum over l of exp(scores[p, l] - scores[p, x_p])`, in nats. It is low where the
//! scores were overruled or nearly tied, and takes one more pass over the model. The neighbours' labels are left out on
//! purpose: inside a patch that is wrong they all agree. See journal/a-confidence-that-finds-mistakes.md.
//!
//! Weights that have no network to fall back on are sure of single pixels by chance. So their confidence is at most the
//! label's mean probability in the [vicinity](Vicinity), and falls with their trust: to its eighth power, or if the image
//! is foreign to them, to a blind guess's.

use std::sync::Arc;

use seamline_model::math::Floats;
use seamline_model::planes::{AREA, Block, Reader, Rim, SIDE, blocks_of};
use seamline_model::{Grid, InputError, Isa, Label, Planes, Rect};
use seamline_raster::{cache, rects, z_order};
use serde::{Deserialize, Serialize};

use super::vicinity::Vicinity;
use crate::model::{Ground, Packed};
use crate::{About, Blobs, Spec};

/// The model is read in squares of this side, which are the blocks of most files. With more than so many bytes in the
/// planes of one, it is read in rows of blocks.
const SQUARE: usize = 256;
const SQUARE_BYTES_MAX: u64 = 4 << 20;

/// A cost is a word with this many bits after the point of a nat. So it is at most 32 nats.
const COST_BITS: i32 = 11;

/// The low bits of a confidence are noise, since costs are rounded. Without these it is within
/// 0.0002 of the exact value, and its file is much smaller.
const DROPPED_BITS: u32 = 10;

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

/// Asks a node for a measure of some labels. It comes over the network.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MeasureRequest {
    measure: Measure,
    /// The pixels.
    pub rect: Rect,
    labels: Packed<Vec<Label>>,
}

/// The answer, row by row.
pub type Measured = Packed<Vec<f32>>;

impl MeasureRequest {
    /// The greatest height and width of one.
    const SIDE_MAX: usize = 512;

    /// Those for all of a rectangle with these labels.
    pub fn covering(measure: Measure, whole: Rect, all: &[Label]) -> impl Iterator<Item = MeasureRequest> {
        rects::parts(whole, Self::SIDE_MAX, Self::SIDE_MAX).map(move |rect| {
            let mut labels = vec![0; rect.area()];
            rects::copy((all, whole), (&mut labels, rect), 1);
            MeasureRequest { measure, rect, labels: labels.into() }
        })
    }

    /// `None` unless it fits the model.
    pub(super) fn answer(&self, model: &About, confidence: &dyn Confidence) -> Option<Result<Measured, InputError>> {
        let (MeasureRequest { measure, rect, labels }, shape) = (self, model.shape()?);
        let hole = model.map.hole(shape.labels);
        let fits = rect.height.max(rect.width) <= Self::SIDE_MAX
            && crate::Window(*rect).fits(shape.height, shape.width)
            && labels.len() == rect.area()
            && labels.iter().all(|&label| usize::from(label) < shape.labels || Some(label) == hole);
        fits.then(|| confidence.of_labels(*measure, *rect, labels).map(Packed::from))
    }
}

/// The distribution of each pixel of a grid, given only its own scores.
pub struct Conditionals {
    grid: Arc<dyn Grid>,
    reading_bytes: u64,
    classes: usize,
    /// A word of cost is 2^this units.
    shift: i32,
    /// The label that stands for a pixel without data.
    hole: Option<Label>,
    /// That of its weights.
    ground: Option<Ground>,
    isa: Isa,
    guard: Option<Arc<seamline_io::ContentGuard>>,
}

impl Confidence for Conditionals {
    fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    fn of_labels(&self, measure: Measure, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        let found = if measure == Measure::Trust { self.trust(rect, labels) } else { self.confidence(rect, labels) };
        self.guard.as_ref().map_or(Ok(()), |guard| guard.check()).and(found)
    }
}

impl Conditionals {
    fn confidence(&self, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        let mut vicinity = self.ground.filter(|it| !it.has_fallback).map(|_| Vicinity::around(rect, self.grid.shape()));
        let read = vicinity.as_ref().map_or(rect, |it| it.rect);
        let mut squares: Vec<_> = rects::parts(read, SQUARE, SQUARE).collect();
        squares.sort_by_key(|square| z_order(square.top, square.left));
        let mut confidence = vec![0.0; rect.area()];
        let (mut planes, mut chosen) =
            (Planes { rim: Rim::Unwanted, reader: Reader::Confidence, ..Planes::default() }, [0; AREA]);
        self.grid.expect(read);
        let height = if self.grid.plane_bytes() * (SQUARE * SQUARE) as u64 <= SQUARE_BYTES_MAX { SQUARE } else { SIDE };
        for part in squares.into_iter().flat_map(|square| rects::parts(square, height, SQUARE)) {
            self.grid.planes(part, &mut planes)?;
            planes.scores.drop_preferences();
            let costs = planes.costs(self.shift, self.isa);
            let holes = vicinity.as_ref().and(self.hole).map(|_| planes.scores.holes());
            for Rect { top, left, .. } in blocks_of(part.height, part.width) {
                let block = costs.block(top as usize / SIDE, left as usize / SIDE);
                let whole = Rect { top: part.top + top, left: part.left + left, height: SIDE, width: SIDE };
                if let Some(vicinity) = &mut vicinity {
                    let mut is_absent = [true; AREA];
                    rects::copy(
                        (holes.as_deref().unwrap_or(&[false; SQUARE * SQUARE]), part),
                        (&mut is_absent, whole),
                        1,
                    );
                    vicinity.set((whole.top, whole.left), &self.sums_of_block(&block, &is_absent));
                }
                let Some(place) = whole.intersection(part).and_then(|it| it.intersection(rect)) else { continue };
                rects::copy((labels, rect), (&mut chosen, whole), 1);
                let found = self.isa.run(
                    #[inline(always)]
                    || self.of_block(&block, &chosen),
                );
                for (y, found) in
                    (place.top..place.bottom()).zip(found[rects::index(whole, place.top, place.left)..].chunks(SIDE))
                {
                    let start = rects::index(rect, y, place.left);
                    confidence[start..][..place.width].copy_from_slice(&found[..place.width]);
                }
            }
        }
        if let Some((vicinity, ground)) = vicinity.zip(self.ground) {
            let places = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y, x)));
            for (i, (place, trust)) in places.zip(self.trust(rect, labels)?).enumerate().filter(|it| !it.1.1.is_nan()) {
                let trusted = confidence[i].min(vicinity.mean(place, labels[i]));
                let untrusted = match ground.is_foreign {
                    true => trusted.min(1.0 / self.classes as f32),
                    false => (0..3).fold(trusted, |power, _| power * power),
                };
                confidence[i] = rounded(untrusted + trust * (trusted - untrusted));
            }
        }
        if self.grid.has_pins() {
            for ((confidence, pin), &label) in confidence.iter_mut().zip(self.grid.pins(rect)?).zip(labels) {
                *confidence = if pin.is_some() && Some(label) != self.hole { 1.0 } else { *confidence };
            }
        }
        Ok(confidence)
    }

    /// Opens a job's model.
    pub fn open(spec: &Spec, blobs: Arc<dyn Blobs>) -> Result<Conditionals, InputError> {
        let (model, guard) = (spec.source.about(), spec.guard());
        let (opened, reading_bytes) = spec.open(blobs)?;
        guard.check()?;
        let grid = opened.grid().ok_or_else(|| InputError::Invalid(format!("{} is not a grid", model.name)))?;
        Ok(Conditionals { reading_bytes, guard: Some(guard), ..Conditionals::new(grid.clone(), &model)? })
    }

    /// Lets one more thread keep the blocks that it reads, for as long as this is held.
    pub fn reader(&self) -> cache::Reader {
        cache::Reader::new(self.reading_bytes)
    }

    fn new(grid: Arc<dyn Grid>, model: &About) -> Result<Conditionals, InputError> {
        let classes = grid.shape().labels;
        let hole = model.map.hole(classes);
        Ok(Conditionals {
            grid,
            reading_bytes: 0,
            classes,
            shift: model.fraction_bits.unwrap_or(0).min(63) as i32 - COST_BITS,
            hole,
            ground: model.ground,
            isa: seamline_io::chosen_isa()?,
            guard: None,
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

    /// The sum of each class's probabilities over the pixels that are there, and then their number.
    fn sums_of_block(&self, block: &Block<'_>, is_absent: &[bool; AREA]) -> Vec<f32> {
        let mut rest = [0; AREA];
        block.write_rest(block.labels(), &mut rest, SIDE);
        let mut costs = vec![rest; self.classes];
        block.labels().iter().for_each(|&label| block.write(label, &mut costs[usize::from(label)], SIDE));
        let (mut sums, mut totals) = (Vec::new(), [0.0; AREA]);
        self.isa.run(
            #[inline(always)]
            || {
                for costs in &costs {
                    for pixel in 0..AREA {
                        totals[pixel] += if is_absent[pixel] { f32::INFINITY } else { odds(costs[pixel]) };
                    }
                }
                for costs in &costs {
                    let mut sum = 0;
                    for pixel in 0..AREA {
                        sum += whole(odds(costs[pixel]) / totals[pixel]);
                    }
                    sums.push(sum as f32 / whole(1.0) as f32);
                }
            },
        );
        sums.push(is_absent.iter().filter(|&&it| !it).count() as f32);
        sums
    }

    #[inline(always)]
    fn of_block(&self, block: &Block<'_>, labels: &[Label; AREA]) -> [f32; AREA] {
        // The labels that are not in play share one plane. Whole numbers make the sum the same whichever those are.
        let (mut costs, mut sums) = ([0; AREA], [0u32; AREA]);
        block.write_rest(block.labels(), &mut costs, SIDE);
        let (mut own, others) = (costs, (self.classes - block.labels().len()) as u32);
        for pixel in 0..AREA {
            sums[pixel] = others * whole(odds(costs[pixel]));
        }
        for &label in block.labels() {
            block.write(label, &mut costs, SIDE);
            for pixel in 0..AREA {
                sums[pixel] += whole(odds(costs[pixel]));
                own[pixel] = if labels[pixel] == label { costs[pixel] } else { own[pixel] };
            }
        }
        let mut confidence = [0.0; AREA];
        for pixel in 0..AREA {
            let found = rounded(odds(own[pixel]) * whole(1.0) as f32 / sums[pixel] as i32 as f32);
            confidence[pixel] = if Some(labels[pixel]) == self.hole { f32::NAN } else { found };
        }
        confidence
    }
}

#[inline(always)]
fn rounded(confidence: f32) -> f32 {
    f32::from_bits((confidence.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS << DROPPED_BITS)
}

/// `exp(-cost)` within 0.011%, at half the cost of our exact `exp`. It is 1 at 0.
#[inline(always)]
fn odds(cost: u16) -> f32 {
    // Adding this rounds to a whole number, and leaves that number plus the exponent's bias in the low bits.
    const ROUNDER: f32 = (3u32 << 22) as f32 + 127.0;
    let x = f32::from(cost) * (-std::f32::consts::LOG2_E / (1 << COST_BITS) as f32);
    let rounded = x + ROUNDER;
    let fraction = x - (rounded - ROUNDER);
    fraction.mul_add(0.055_009_1, 0.242_211).mul_add(fraction, 0.693_282_9).mul_add(fraction, 1.0) * rounded.bits_up()
}

/// A number from 0 to 1, times 2^22. Unlike a cast, this is vectorised.
#[inline(always)]
fn whole(odds: f32) -> u32 {
    (odds + 2.0).to_bits() - 2.0f32.to_bits()
}

#[cfg(test)]
mod tests {
    use seamline_model::{Patch, Shape};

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
        fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
            planes.read_from(self, rect)
        }

        fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
            let pixels = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y, x)));
            let scores = |(y, x)| (0..self.0.labels).map(move |label| self.score(y, x, label));
            patch.scores = pixels.flat_map(scores).collect();
            patch.across = vec![0; rect.height * (rect.width + 1)];
            patch.along = vec![0; (rect.height + 1) * rect.width];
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
