//! From an image's bands to what the weights multiply.
//!
//! The bands are clipped and whitened into *components*, so that their units and their correlations do not matter.
//! A pixel's features are then, in this order:
//!
//! 1. its components;
//! 2. for each window of 3, 9, 27, ... pixels across, the mean of each leading component, and then its spread;
//! 3. perhaps some *hidden units*, each `max(0, a linear function of the above)`.
//!
//! Every sum has a fixed order around its own pixel, so no value depends on the rectangle asked for.

mod contrast;
mod fit;
mod plane;
mod squares;

use seamline_model::{Image, InputError, Isa, Pixels, Rect, vectorised};
use serde::{Deserialize, Serialize};

use crate::classes::Linear;
use crate::config::WINDOWS_MAX;
use crate::matrix::{Strided, multiply, padded};
pub use contrast::{Contrast, NO_EDGE, TERMS};
use plane::Plane;
pub(crate) use squares::{Layer, Squares, forget_squares};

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
        self.present.rows(0, 0).for_each(|row| valid.extend(row.iter().map(|&present| present > 0.0)));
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
        let margin = 2 * self.margin() as u64;
        let around = 2 * (self.bands.len() + self.guide.len()) + self.components.len() + 2 * self.leading + 8;
        4 * ((height + margin) * (width + margin) * around as u64
            + height * (width + 32) * (self.features() as u64 + 8))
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
        let mut put = |feature: usize, plane: &Plane| {
            for (into, row) in values.chunks_exact_mut(depth * pitch).zip(plane.rows(0, 0)) {
                into[feature * pitch..][..rect.width].copy_from_slice(row);
            }
        };
        self.each_input(&layers, &mut put, isa);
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

    /// Gives `put` each feature before the hidden units, with its number. One component passes through all windows before
    /// the next begins, so that its sums stay in the processor's cache.
    fn each_input(&self, layers: &Layers, put: &mut dyn FnMut(usize, &Plane), isa: Isa) {
        layers.components.iter().enumerate().for_each(|(number, plane)| put(number, plane));
        if self.windows == 0 {
            return;
        }
        let reaches = || (0..self.windows as u32).map(|window| 3usize.pow(window));
        vectorised!(isa, _S => {
            let (mut counts, mut divisors) = (layers.present.clone(), Vec::new());
            for reach in reaches() {
                counts = counts.widen(reach);
                let inner = counts.within(0);
                divisors.push(inner.zip(&inner, |count, _| count.max(1.0)));
            }
            let [mut sums, mut wider, mut inner] = <[Plane; 3]>::default();
            let mut means = vec![Plane::default(); self.windows];
            for (component, plane) in layers.components[..self.leading].iter().enumerate() {
                for is_squared in [false, true] {
                    if is_squared {
                        sums.set_to_zip(plane, plane, |a, b| a * b);
                    }
                    for (window, (reach, divisors)) in reaches().zip(&divisors).enumerate() {
                        wider.set_to_wider(if window > 0 || is_squared { &sums } else { plane }, reach);
                        std::mem::swap(&mut sums, &mut wider);
                        let number = layers.components.len() + 2 * window * self.leading + component;
                        if is_squared {
                            inner.set_to_zip(&sums, divisors, |sum, count| sum / count);
                            wider.set_to_zip(&inner, &means[window], spread);
                            put(number + self.leading, &wider);
                        } else {
                            means[window].set_to_zip(&sums, divisors, |sum, count| sum / count);
                            put(number, &means[window]);
                        }
                    }
                }
            }
        });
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
        let zeros = Plane::zeros(rect, margin);
        let (components, guide) = (vec![zeros.clone(); self.components.len()], vec![zeros.clone(); self.guide.len()]);
        let mut layers = Layers { present: zeros, components, guide, given: Default::default() };
        let mixing = self.components.concat();
        let (depth, width) = (pixels.values.len() / around.area(), padded(around.width));
        // One row at a time, as `[band][pixel]` and then as `[component][pixel]`.
        let (mut scaled, mut mixed) = (vec![0.0; depth * width], vec![0.0; self.components.len() * width]);
        let x = around.left as i64 - rect.left as i64;
        let rows = pixels.valid.chunks_exact(around.width).enumerate();
        for (y, (row, valid)) in (around.top as i64 - rect.top as i64..).zip(rows) {
            let bands = self.bands.iter().chain(&self.guide).zip(scaled.chunks_exact_mut(width));
            for ((band, scaled), values) in bands.zip(pixels.values.chunks_exact(around.area())) {
                scaled[..around.width].copy_from_slice(&values[row * around.width..][..around.width]);
                isa.run(
                    #[inline(always)]
                    || band.scale(scaled, valid),
                );
            }
            let (bands, guide) = (&scaled[..self.mixed_bands() * width], &scaled[self.bands.len() * width..]);
            multiply(isa, Strided { values: &mixing, steps: (self.mixed_bands(), 1) }, bands, width, &mut mixed);
            let planes = layers.components.iter_mut().chain(&mut layers.guide);
            for (plane, row) in planes.zip(mixed.chunks_exact(width).chain(guide.chunks_exact(width))) {
                plane.at_mut(y, x)[..around.width].copy_from_slice(&row[..around.width]);
            }
            layers.present.at_mut(y, x).iter_mut().zip(valid).for_each(|(into, &valid)| *into = f32::from(valid));
        }
        Layers { given: (pixels, around), ..layers }
    }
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
            let scaled = (value.max(self.least).min(self.most) - self.mean) * factor;
            *value = if valid { scaled } else { 0.0 };
        }
    }
}
