//! From an image's bands to what the weights multiply.
//!
//! The bands are clipped and whitened into *components*, so that their units and their correlations do not matter.
//! A pixel's features are then, in this order:
//!
//! 1. its components;
//! 2. for each window of 3, 9, 27, ... pixels across, the mean of each leading component, and then its spread;
//! 3. perhaps some *hidden units*, each `max(0, a linear function of the above)`.
//!
//! Every sum is exact or has a fixed order around its own pixel, so no value depends on the rectangle asked for.

mod contrast;
mod fit;
mod plane;
mod scorer;
mod windows;

use seamline_model::math::Floats;
use seamline_model::{Image, InputError, Isa, Pixels, Rect, vectorised};
use serde::{Deserialize, Serialize};

use crate::classes::Linear;
use crate::config::WINDOWS_MAX;
use crate::matrix::{Strided, multiply, padded};
pub use contrast::{Contrast, NO_EDGE, TERMS};
use plane::Plane;
pub(crate) use scorer::{Ground, Scorer};
use windows::Stream;

/// The variance below which all windows count as equally flat. It hides the rounding of squares.
const VARIANCE_FLOOR: f32 = 1e-4;

/// How one band is brought to a common scale: `(clip(value, least, most) - mean) / deviation`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Band {
    pub least: f32,
    pub most: f32,
    pub mean: f32,
    pub deviation: f32,
}

/// How features are made. It is fitted to the training scenes once, and is part of the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// One for each band of an image.
    pub bands: Vec<Band>,
    /// One for each band of its guide. If there are none, the components serve as the guide.
    pub guide: Vec<Band>,
    /// `[component][band]`: the principal components of the scaled bands, each with a variance of 1. For a network's
    /// scores they are those of the guide, whose bands then count too, and after them the scores as they are.
    pub components: Vec<Vec<f32>>,
    /// How many windows there are. Each gives means, and spreads: the fourth roots of variances.
    pub windows: usize,
    /// How many of the components are looked at through them.
    pub leading: usize,
    /// The hidden units.
    pub hidden: Vec<Linear>,
    /// How edges are sorted by the guide's contrast.
    pub contrast: Contrast,
}

/// So many short rows share a product with the hidden units' weights.
const SPANS_AT_ONCE: usize = 4;
/// So many pixels of a row are scaled and mixed at a time.
const RUN: usize = 64;

/// The features of a rectangle of pixels, and the kinds of the edges that touch it.
pub struct Features {
    width: usize,
    /// `[row][feature][column]`, with room for `pitch` columns. The last feature is 1, for the bias.
    values: Vec<f32>,
    pitch: usize,
    depth: usize,
    /// Whether each pixel has data.
    pub valid: Vec<bool>,
    /// The kinds of the edges to the left of each pixel, and of those above, laid out as in a `Patch`.
    pub kinds: [Vec<u8>; 2],
}

impl Features {
    /// The features of one row, as `[pixel][feature]`.
    pub fn by_pixel(&self, y: usize) -> Strided<'_> {
        Strided { values: self.row(y), steps: (1, self.pitch) }
    }

    /// The same as `[feature][pixel]`.
    pub fn by_feature(&self, y: usize) -> Strided<'_> {
        Strided { values: self.row(y), steps: (self.pitch, 1) }
    }

    /// The features of the pixel that is `at` pixels from the first.
    pub fn of_pixel(&self, at: usize) -> impl Iterator<Item = f32> {
        self.row(at / self.width)[at % self.width..].iter().copied().step_by(self.pitch)
    }

    fn row(&self, y: usize) -> &[f32] {
        &self.values[y * self.depth * self.pitch..][..self.depth * self.pitch]
    }
}

/// A rectangle and its margin, scaled. All planes are 0 outside the image and wherever it has no data.
struct Layers {
    /// 1 where there is data.
    present: Plane,
    components: Vec<Plane>,
    guide: Vec<Plane>,
    /// The image's own values, band by band, and the rectangle that they cover.
    given: (Pixels, Rect),
}

impl Layers {
    fn valid(&self) -> Vec<bool> {
        let mut valid = Vec::with_capacity(self.present.rect().area());
        self.present.rows().for_each(|row| valid.extend(row.iter().map(|&present| present > 0.0)));
        valid
    }

    /// What contrast is measured on.
    fn guide(&self) -> &[Plane] {
        if self.guide.is_empty() { &self.components } else { &self.guide }
    }
}

impl Recipe {
    /// The number of features, without the constant one.
    pub fn features(&self) -> usize {
        self.inputs() + self.hidden.len()
    }

    /// A name for each feature.
    pub fn names(&self) -> Vec<String> {
        let mut names: Vec<_> = (0..self.components.len()).map(|component| format!("c{component}")).collect();
        for across in (1..=self.windows as u32).map(|window| 3usize.pow(window)) {
            for measure in ["mean", "spread"] {
                names.extend((0..self.leading).map(|component| format!("{measure}{across}(c{component})")));
            }
        }
        names.extend((0..self.hidden.len()).map(|unit| format!("h{unit}")));
        names
    }

    /// Refuses an image that has other bands, or another kind of guide.
    pub fn check_bands(&self, image: &dyn Image) -> Result<(), InputError> {
        let (bands, guide) = (image.bands() - image.guide_bands(), image.guide_bands());
        let why = if bands != self.bands.len() {
            format!(
                "has {bands} bands, but the weights were learned on {} bands; \
                 give the same features in the same order, or learn weights for these",
                self.bands.len()
            )
        } else if guide == self.guide.len() {
            return Ok(());
        } else if self.guide.is_empty() {
            "has a guide, but the weights were learned without one; leave it out, or learn with guides".to_owned()
        } else {
            format!(
                "needs a guide of {} bands, as the weights were learned with; \
                 put guide.npy or guide.tif in its folder, or give --guide",
                self.guide.len()
            )
        };
        Err(InputError::Invalid(format!("{} {why}", image.name())))
    }

    /// Whether the parts fit each other, as they may not in a file that was edited.
    pub fn is_sound(&self) -> bool {
        let guide_planes = if self.guide.is_empty() { self.components.len() } else { self.guide.len() };
        self.bands.iter().chain(&self.guide).all(Band::is_sound)
            && [self.bands.len(), self.bands.len() + self.guide.len()].contains(&self.mixed_bands())
            && self.components.iter().all(|component| component.len() == self.mixed_bands())
            && self.components.iter().flatten().all(|number| number.is_finite())
            && self.windows <= WINDOWS_MAX
            && self.leading <= self.components.len()
            && self.hidden.iter().all(|unit| unit.fits(self.inputs()))
            && self.contrast.fits(guide_planes)
    }

    /// The most memory that [`Recipe::read`] holds.
    pub fn bytes(&self, height: u64, width: u64) -> u64 {
        self.layers_bytes(height, width)
            + 4 * height * (width + 32) * (self.features() as u64 + 1)
            + Scorer::bytes(self, 0, width as usize)
    }

    /// The most that reading a rectangle and sorting its edges hold.
    pub(crate) fn layers_bytes(&self, height: u64, width: u64) -> u64 {
        let margin = 2 * self.margin() as u64;
        let around = 2 * (self.bands.len() + self.guide.len()) + self.components.len() + 2;
        4 * ((height + margin) * (width + margin) * around as u64
            + (7 + self.contrast.weights.len() as u64) * (height + 6) * (width + 6))
    }

    /// Makes the features of a rectangle of an image that has this recipe's bands.
    pub fn read(&self, image: &dyn Image, rect: Rect, isa: Isa) -> Result<Features, InputError> {
        self.read_but_for(image, rect, &[], isa)
    }

    /// The same, though the pixels to `skip` may be left with 0 for their hidden units, which are most of the work.
    pub fn read_but_for(&self, image: &dyn Image, rect: Rect, skip: &[bool], isa: Isa) -> Result<Features, InputError> {
        let layers = self.layers(image, rect, self.margin(), isa)?;
        // Features that lay a power of two apart would fight for the same lines of the cache.
        let (pitch, depth) = (padded(rect.width) | 16, self.features() + 1);
        let mut values = vec![0.0; rect.height * depth * pitch];
        let mut stream = Stream::new(self, &layers, isa);
        values.chunks_mut(windows::ROWS * depth * pitch).for_each(|rows| stream.fill(rows, depth, pitch));
        if skip.contains(&true) {
            let spans = skip.chunks_exact(rect.width).map(span_without).enumerate().filter(|it| !it.1.is_empty());
            let spans = Vec::from_iter(spans.map(|(y, span)| (y * depth * pitch + span.start, span.len())));
            spans.chunks(SPANS_AT_ONCE).for_each(|spans| self.complete_spans(&mut values, pitch, spans, isa));
        } else {
            self.complete(&mut values, pitch, isa);
        }
        let (valid, kinds) = (layers.valid(), self.contrast.kinds(&layers, isa));
        Ok(Features { width: rect.width, values, pitch, depth, valid, kinds })
    }

    /// How many of an image's bands the components are made of.
    fn mixed_bands(&self) -> usize {
        self.components.first().map_or(self.bands.len(), Vec::len)
    }

    /// The number of features before the hidden units.
    fn inputs(&self) -> usize {
        self.components.len() + 2 * self.windows * self.leading
    }

    /// How far beyond a rectangle its features and contrasts reach.
    pub fn margin(&self) -> usize {
        (3usize.pow(self.windows as u32) / 2).max(contrast::REACH)
    }

    /// Adds the hidden units and the constant to each row of features.
    fn complete(&self, values: &mut [f32], pitch: usize, isa: Isa) {
        let weights: Vec<f32> = self.hidden.iter().flat_map(|unit| &unit.weights).copied().collect();
        for row in values.chunks_exact_mut((self.features() + 1) * pitch) {
            let (inputs, rest) = row.split_at_mut(self.inputs() * pitch);
            let (units, ones) = rest.split_at_mut(self.hidden.len() * pitch);
            multiply(isa, Strided { values: &weights, steps: (self.inputs(), 1) }, inputs, pitch, units);
            for (values, unit) in units.chunks_exact_mut(pitch).zip(&self.hidden) {
                values.iter_mut().for_each(|value| *value = (*value + unit.bias).max(0.0));
            }
            ones.fill(1.0);
        }
    }

    /// The same for some parts of rows, each with the place of its first value and its length.
    fn complete_spans(&self, values: &mut [f32], pitch: usize, spans: &[(usize, usize)], isa: Isa) {
        let width = padded(spans.iter().map(|span| span.1).sum()) | 16;
        let mut joined = vec![0.0; (self.features() + 1) * width];
        let places = |feature: usize| {
            spans.iter().scan(feature * width, move |next, &(start, length)| {
                let (apart, together) = (start + feature * pitch, std::mem::replace(next, *next + length));
                Some((apart..apart + length, together..*next))
            })
        };
        for (apart, together) in (0..self.inputs()).flat_map(places) {
            joined[together].copy_from_slice(&values[apart]);
        }
        self.complete(&mut joined, width, isa);
        for (apart, together) in (self.inputs()..=self.features()).flat_map(places) {
            values[apart].copy_from_slice(&joined[together]);
        }
    }

    fn layers(&self, image: &dyn Image, rect: Rect, margin: usize, isa: Isa) -> Result<Layers, InputError> {
        let around = rect.grown(margin as u64, image.extent());
        let mut pixels = Pixels::default();
        image.read_bands(around, &mut pixels)?;
        Ok(self.layers_of((pixels, around), rect, margin, isa))
    }

    /// The same from the pixels around the rectangle, band by band.
    fn layers_of(&self, (pixels, around): (Pixels, Rect), rect: Rect, margin: usize, isa: Isa) -> Layers {
        let zeros = |count: usize| (0..count).map(|_| Plane::zeros(rect, margin)).collect::<Vec<_>>();
        let (mut present, mut components, mut guide) =
            (Plane::zeros(rect, margin), zeros(self.components.len()), zeros(self.guide.len()));
        // Each of a network's scores is a component by itself, so most weights may be 0.
        let terms =
            |weights: &Vec<f32>| (0..).zip(weights.iter().copied()).filter(|&(_, weight)| weight != 0.0).collect();
        let mixing: Vec<Vec<(usize, f32)>> = self.components.iter().map(terms).collect();
        let in_windows = if self.windows > 0 { self.leading } else { 0 };
        let mut scaled = vec![[0.0; RUN]; pixels.values.len() / around.area()];
        vectorised!(isa, _S => for (row, start) in (0..around.height).flat_map(|row| (0..around.width).step_by(RUN).map(move |start| (row, start))) {
            // The last run overlaps the one before.
            let length = RUN.min(around.width);
            let start = start.min(around.width - length);
            let (y, x) = ((around.top + row as u64) as i64 - rect.top as i64, (around.left + start as u64) as i64 - rect.left as i64);
            let (first, mut valid) = (row * around.width + start, [false; RUN]);
            copy_run(&pixels.valid[first..], &mut valid, length);
            let bands = self.bands.iter().chain(&self.guide).zip(&mut scaled);
            for ((band, scaled), values) in bands.zip(pixels.values.chunks_exact(around.area())) {
                copy_run(&values[first..], scaled, length);
                band.scale(scaled, &valid);
            }
            for (number, (terms, plane)) in mixing.iter().zip(&mut components).enumerate() {
                let mut sums = [0.0; RUN];
                for &(band, weight) in terms {
                    sums.iter_mut().zip(&scaled[band]).for_each(|(sum, value)| *sum += value * weight);
                }
                if number < in_windows {
                    sums.iter_mut().for_each(|sum| *sum = windows::rounded(*sum));
                }
                copy_run(&sums, plane.at_mut(y, x), length);
            }
            for (plane, scaled) in guide.iter_mut().zip(&scaled[self.bands.len()..]) {
                copy_run(scaled, plane.at_mut(y, x), length);
            }
            present.at_mut(y, x)[..length].iter_mut().zip(valid).for_each(|(into, valid)| *into = f32::from(valid));
        });
        Layers { present, components, guide, given: (pixels, around) }
    }
}

/// A whole run is copied without a call.
#[inline(always)]
fn copy_run<T: Copy>(from: &[T], to: &mut [T], length: usize) {
    if length == RUN { to[..RUN].copy_from_slice(&from[..RUN]) } else { to[..length].copy_from_slice(&from[..length]) }
}

/// From the first pixel of a row that is not skipped to the last.
pub(crate) fn span_without(skip: &[bool]) -> std::ops::Range<usize> {
    skip.iter().position(|&it| !it).unwrap_or(0)..skip.iter().rposition(|&it| !it).map_or(0, |last| last + 1)
}

/// The fourth root of a variance, from a mean square and a mean.
#[inline(always)]
pub fn spread(square: f32, mean: f32) -> f32 {
    ((square - mean * mean).max(0.0) + VARIANCE_FLOOR).sqrt().sqrt()
}

impl Band {
    pub(crate) fn is_sound(&self) -> bool {
        self.least <= self.most && self.deviation > 0.0 && self.mean.is_finite()
    }

    /// Scales the values that are valid, and makes the others 0.
    #[inline(always)]
    fn scale(self, values: &mut [f32], valid: &[bool]) {
        let factor = 1.0 / self.deviation;
        for (value, &valid) in values.iter_mut().zip(valid) {
            let scaled = (value.greater(self.least).lesser(self.most) - self.mean) * factor;
            *value = if valid { scaled } else { 0.0 };
        }
    }
}
