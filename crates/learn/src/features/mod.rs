//! From an image's bands to what the weights multiply.
//!
//! The bands are clipped and whitened into *components*, so that their units and their correlations do not matter.
//! A pixel's features are then, in this order:
//!
//! 1. its components;
//! 2. for each window of 3, 9, 27, ... pixels across, the mean of each leading component, and then perhaps its spread;
//! 3. perhaps the absolute value of each of the above, which lets a class prefer the middle of a range.
//!
//! An edge has a *kind*, which says how much contrast there is between its two pixels, and between the windows of 3 on
//! its two sides. Every sum has a fixed order around its own pixel, so no value depends on the rectangle asked for.

mod fit;
mod plane;

use seamline_model::{Image, InputError, Isa, Pixels, Rect};
use serde::{Deserialize, Serialize};

use crate::matrix::{Strided, multiply, padded};
use plane::Plane;

/// The most windows: the widest is then 81 pixels across.
pub const WINDOWS_MAX: usize = 4;
/// The kind of an edge that leaves the image or touches a pixel without data.
pub const NO_EDGE: u8 = u8::MAX;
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
    /// `[component][band]`: the principal components of the scaled bands, each with a variance of 1.
    pub components: Vec<Vec<f32>>,
    /// How many windows there are.
    pub windows: usize,
    /// How many of the components are looked at through them.
    pub leading: usize,
    /// Whether windows give spreads besides means. A spread is the fourth root of the variance.
    pub spreads: bool,
    /// What is taken from each feature so far, to centre it.
    pub offsets: Vec<f32>,
    /// Whether the absolute values follow.
    pub folds: bool,
    /// What each component's squared difference counts for in a contrast.
    pub contrast_weights: Vec<f32>,
    /// The contrasts between pixels at which the next row of the table of strengths begins.
    pub pixel_contrasts: Vec<f32>,
    /// The contrasts between windows at which its next column begins.
    pub window_contrasts: Vec<f32>,
}

/// The features of a rectangle of pixels, and the kinds of the edges that touch it.
pub struct Features {
    width: usize,
    /// Feature `f` of pixel `i` is `values[f * step + i]`. The last feature is 1, for the bias.
    values: Vec<f32>,
    step: usize,
    /// Whether each pixel has data.
    pub valid: Vec<bool>,
    /// The kinds of the edges to the left of each pixel, and of those above, laid out as in a `Patch`.
    pub kinds: [Vec<u8>; 2],
}

impl Features {
    /// The features of one row, as `[pixel][feature]`.
    pub fn by_pixel(&self, y: usize) -> Strided<'_> {
        Strided { values: &self.values[y * self.width..], steps: (1, self.step) }
    }

    /// The same as `[feature][pixel]`.
    pub fn by_feature(&self, y: usize) -> Strided<'_> {
        Strided { values: &self.values[y * self.width..], steps: (self.step, 1) }
    }

    /// The features of the pixel that is `at` pixels from the first.
    pub fn of_pixel(&self, at: usize) -> impl Iterator<Item = f32> {
        self.values[at..].iter().copied().step_by(self.step)
    }
}

/// What is known around a rectangle before the features are centred and the contrasts are sorted into kinds.
struct Layers {
    /// 1 where there is data, and else 0.
    present: Plane,
    /// The components, and then each window's means and spreads.
    planes: Vec<Plane>,
}

impl Recipe {
    /// The number of features, without the constant one.
    pub fn features(&self) -> usize {
        self.unfolded() << usize::from(self.folds)
    }

    /// The number of kinds of edge.
    pub fn kinds(&self) -> usize {
        (self.pixel_contrasts.len() + 1) * (self.window_contrasts.len() + 1)
    }

    /// A name for each feature.
    pub fn names(&self) -> Vec<String> {
        let mut names: Vec<_> = (0..self.components.len()).map(|component| format!("c{component}")).collect();
        for across in (1..=self.windows as u32).map(|window| 3usize.pow(window)) {
            for measure in &["mean", "spread"][..1 + usize::from(self.spreads)] {
                names.extend((0..self.leading).map(|component| format!("{measure}{across}(c{component})")));
            }
        }
        let folded: Vec<_> = names.iter().filter(|_| self.folds).map(|name| format!("|{name}|")).collect();
        [names, folded].concat()
    }

    /// Refuses an image that has other bands.
    pub fn check_bands(&self, image: &dyn Image) -> Result<(), InputError> {
        let (name, found, wanted) = (image.name(), image.bands(), self.bands.len());
        if found == wanted {
            return Ok(());
        }
        Err(InputError::Invalid(format!(
            "{name} has {found} bands, but the weights were learned on {wanted} bands; \
             give the same features in the same order, or learn weights for these"
        )))
    }

    /// Whether the parts fit each other, as they may not in a file that was edited.
    pub fn is_sound(&self) -> bool {
        let numbers = [&self.offsets, &self.contrast_weights, &self.pixel_contrasts, &self.window_contrasts];
        let is_band = |band: &Band| band.least <= band.most && band.deviation > 0.0 && band.mean.is_finite();
        self.bands.iter().all(is_band)
            && self.components.iter().all(|component| component.len() == self.bands.len())
            && self.components.iter().chain(numbers).flatten().all(|number| number.is_finite())
            && self.windows <= WINDOWS_MAX
            && self.leading <= self.components.len()
            && self.offsets.len() == self.unfolded()
            && self.contrast_weights.len() == self.components.len()
            && (self.windows > 0 || self.window_contrasts.is_empty())
            && self.kinds() < NO_EDGE.into()
    }

    /// The most memory that [`Recipe::read`] holds.
    pub fn bytes(&self, height: u64, width: u64) -> u64 {
        let margin = 2 * self.margin() as u64;
        let around = self.bands.len() + self.unfolded() + 2 * self.leading + 4;
        4 * ((height + margin) * (width + margin) * around as u64
            + (height * width + 32) * (self.features() as u64 + 8))
    }

    /// Makes the features of a rectangle of an image that has this recipe's bands.
    pub fn read(&self, image: &dyn Image, rect: Rect, isa: Isa) -> Result<Features, InputError> {
        let layers = self.layers(image, rect, isa)?;
        // Features that lay a power of two apart would fight for the same lines of the cache.
        let step = rect.area().next_multiple_of(32) + 16;
        let mut values = Vec::with_capacity((self.features() + 1) * step);
        for (plane, offset) in layers.planes.iter().zip(&self.offsets) {
            plane.rows(0, 0).for_each(|row| values.extend(row.iter().map(|value| value - offset)));
            values.resize(values.len() + step - rect.area(), 0.0);
        }
        if self.folds {
            values.extend_from_within(..);
            values[self.unfolded() * step..].iter_mut().for_each(|value| *value = value.abs());
        }
        values.resize(values.len() + step, 1.0);

        let valid = layers.present.rows(0, 0).flatten().map(|&present| present > 0.0).collect();
        let kinds = [(0, 1), (1, 0)].map(|direction| {
            let rank = |steps: &[f32], contrast: f32| steps.iter().filter(|&&step| contrast > step).count();
            let kind = |[pixels, windows]: [f32; 2]| {
                let row = rank(&self.pixel_contrasts, pixels) * (self.window_contrasts.len() + 1);
                (row + rank(&self.window_contrasts, windows)) as u8
            };
            self.contrasts(&layers, direction).map(|contrasts| contrasts.map_or(NO_EDGE, kind)).collect()
        });
        Ok(Features { width: rect.width, values, step, valid, kinds })
    }

    fn unfolded(&self) -> usize {
        self.components.len() + self.windows * (self.leading << usize::from(self.spreads))
    }

    /// How far beyond a rectangle its features and contrasts reach.
    pub(crate) fn margin(&self) -> usize {
        if self.windows == 0 { 1 } else { (3usize.pow(self.windows as u32) / 2).max(3) }
    }

    fn layers(&self, image: &dyn Image, rect: Rect, isa: Isa) -> Result<Layers, InputError> {
        let Layers { present, mut planes } = self.whiten(image, rect, isa)?;
        let leading = &planes[..self.leading];
        let squares = leading.iter().filter(|_| self.spreads).map(|plane| plane.zip(plane, |a, b| a * b));
        let (mut sums, mut counts): (Vec<_>, _) = (leading.iter().cloned().chain(squares).collect(), present.clone());
        for reach in (0..self.windows as u32).map(|window| 3usize.pow(window)) {
            counts = counts.widen(reach);
            sums.iter_mut().for_each(|sum| *sum = sum.widen(reach));
            // Only the contrasts look beyond the rectangle, by two pixels.
            let near = counts.within(2);
            let mut means: Vec<_> = sums.iter().map(|sum| sum.zip(&near, |sum, count| sum / count.max(1.0))).collect();
            let spread = |square: f32, mean: f32| ((square - mean * mean).max(0.0) + VARIANCE_FLOOR).sqrt().sqrt();
            for squares in self.leading..means.len() {
                means[squares] = means[squares].zip(&means[squares - self.leading], spread);
            }
            planes.extend(means);
        }
        Ok(Layers { present, planes })
    }

    /// The components alone. They are 0 outside the image and wherever it has no data.
    fn whiten(&self, image: &dyn Image, rect: Rect, isa: Isa) -> Result<Layers, InputError> {
        let (bands, width) = (self.bands.len(), padded(self.components.len().max(1)));
        let around @ Rect { top, left, .. } = rect.grown(self.margin() as u64, image.extent());
        let mut pixels = Pixels::default();
        image.read(around, &mut pixels)?;

        let mut mixing = vec![0.0; bands * width];
        for (c, component) in self.components.iter().enumerate() {
            (0..bands).for_each(|b| mixing[b * width + c] = component[b] / self.bands[b].deviation);
        }
        let mut present = Plane::zeros(rect, self.margin());
        let (mut planes, mut row) = (vec![present.clone(); self.components.len()], vec![0.0; around.width * width]);
        let lines = pixels.values.chunks_exact_mut(around.width * bands).zip(pixels.valid.chunks_exact(around.width));
        for (y, (values, valid)) in (top as i64 - rect.top as i64..).zip(lines) {
            for pixel in values.chunks_exact_mut(bands) {
                for (value, band) in pixel.iter_mut().zip(&self.bands) {
                    *value = value.max(band.least).min(band.most) - band.mean;
                }
            }
            multiply(isa, Strided { values, steps: (bands, 1) }, &mixing, width, &mut row);
            let x = left as i64 - rect.left as i64;
            present.at_mut(y, x).iter_mut().zip(valid).for_each(|(into, &valid)| *into = f32::from(valid));
            for (c, plane) in planes.iter_mut().enumerate() {
                for ((into, pixel), &valid) in plane.at_mut(y, x).iter_mut().zip(row.chunks_exact(width)).zip(valid) {
                    *into = if valid { pixel[c] } else { 0.0 };
                }
            }
        }
        Ok(Layers { present, planes })
    }

    /// Both contrasts of each edge that runs in a direction, `(0, 1)` or `(1, 0)`. `None` where there is no edge.
    fn contrasts(&self, layers: &Layers, (down, right): (i64, i64)) -> impl Iterator<Item = Option<[f32; 2]>> {
        let Rect { height, width, .. } = layers.present.rect();
        let (height, width) = (height as i64 + down, width + right as usize);
        // An edge lies before the pixel that it is stored with. Windows are compared one pixel further out.
        let distances = move |planes: &[Plane], y: i64, out: i64| {
            let mut sums = vec![0.0; width];
            for (plane, weight) in planes.iter().zip(&self.contrast_weights) {
                let (first, second) =
                    (plane.at(y - (out + 1) * down, -(out + 1) * right), plane.at(y + out * down, out * right));
                sums.iter_mut()
                    .zip(first.iter().zip(second))
                    .for_each(|(sum, (a, b))| *sum += weight * (a - b) * (a - b));
            }
            sums
        };
        let (components, means) = layers.planes.split_at(self.components.len());
        (0..height).flat_map(move |y| {
            let ends = layers.present.at(y - down, -right).iter().zip(layers.present.at(y, 0));
            let both =
                distances(components, y, 0).into_iter().zip(distances(&means[..means.len().min(self.leading)], y, 1));
            both.zip(ends)
                .map(|((pixels, windows), (first, second))| (first * second > 0.0).then_some([pixels, windows]))
        })
    }
}
