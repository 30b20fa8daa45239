//! Fits a [`Recipe`] to a sample of the annotated pixels.

use seamline_model::{InputError, Isa, Pixels};

use super::{Band, Recipe, WINDOWS_MAX};
use crate::LearnConfig;
use crate::matrix::{add_scaled, eigen};
use crate::scenes::Sample;

/// A component with less than this share of a band's variance is only the rounding of the bands.
const VARIANCE_MIN: f64 = 1e-8;
const COMPONENTS_MAX: usize = 256;
/// Keeps the recipe of a very wide embedding small enough to be sent with a job.
const MIXING_MAX: usize = 80_000;
/// About how many products go into the bands' covariance.
const PRODUCTS_MAX: usize = 1 << 29;
const PIXELS_MAX: usize = 1 << 16;
/// The shares of all edges that have less contrast than each step.
const CONTRAST_SHARES: [f64; 5] = [0.4, 0.7, 0.85, 0.93, 0.975];
/// The same with a penalty table, for which inference keeps a kernel for each of 16 strengths.
const FEW_CONTRAST_SHARES: [f64; 3] = [0.6, 0.85, 0.96];
/// So few components are given every window, and their absolute values too.
const FEW_COMPONENTS: usize = 6;
/// The most components that are looked at through windows.
const LEADING_MAX: usize = 16;
/// A window is used if the average class has enough pixels to fill it this often.
const WINDOWS_EACH: u64 = 16;

impl Recipe {
    pub(crate) fn fit(sample: &Sample<'_>, config: &LearnConfig, isa: Isa) -> Result<Recipe, InputError> {
        let values = values_of(sample)?;
        let bands: Vec<_> =
            (0..sample.bands()).map(|b| fit_band(values.iter().map(|pixel| pixel[b]).collect())).collect();
        let components = principal_components(&values, &bands);
        let windows =
            config.windows.unwrap_or_else(|| windows(components.len(), config.labels, sample.counts.iter().sum()));
        let mut recipe = Recipe {
            bands,
            windows,
            leading: components.len().min(LEADING_MAX),
            spreads: windows > 0,
            folds: components.len() <= FEW_COMPONENTS && windows > 2,
            contrast_weights: vec![1.0; components.len()],
            components,
            offsets: Vec::new(),
            pixel_contrasts: Vec::new(),
            window_contrasts: Vec::new(),
        };
        recipe.fit_offsets_and_weights(sample, isa)?;
        let shares: &[f64] = if config.learn_penalty { &FEW_CONTRAST_SHARES } else { &CONTRAST_SHARES };
        recipe.fit_contrasts(sample, shares, isa)?;
        Ok(recipe)
    }

    /// Neighbours mostly share a class, and the variance of their difference is then `s`. Across a boundary it is about
    /// 2. The logarithm of the two cases' odds weighs a squared difference by `1/s - 1/2`: next to nothing for noise.
    fn fit_offsets_and_weights(&mut self, sample: &Sample<'_>, isa: Isa) -> Result<(), InputError> {
        let (mut sums, mut squares) = (vec![0.0; self.unfolded()], vec![0.0; self.components.len()]);
        let (mut pixels, mut edges) = (0.0, 0.0);
        for window in sample.windows(PIXELS_MAX) {
            let layers = self.layers(window.scene, window.rect, isa)?;
            for (at, _) in window.annotated() {
                let (y, x) = ((at / window.rect.width) as i64, (at % window.rect.width) as i64);
                sums.iter_mut().zip(&layers.planes).for_each(|(sum, plane)| *sum += f64::from(plane.at(y, x)[0]));
                pixels += 1.0;
                for (v, u) in [(y, x + 1), (y + 1, x)].into_iter().filter(|&(v, u)| layers.present.at(v, u)[0] > 0.0) {
                    for (sum, plane) in squares.iter_mut().zip(&layers.planes) {
                        let difference = f64::from(plane.at(y, x)[0] - plane.at(v, u)[0]);
                        *sum += difference * difference;
                    }
                    edges += 1.0;
                }
            }
        }
        self.offsets = sums.iter().map(|sum| (sum / pixels) as f32).collect();
        let weight = |square: &f64| (1.0 / (square / edges).max(1e-3) - 0.5).max(0.01) as f32;
        self.contrast_weights = squares.iter().map(weight).collect();
        Ok(())
    }

    fn fit_contrasts(&mut self, sample: &Sample<'_>, shares: &[f64], isa: Isa) -> Result<(), InputError> {
        let mut contrasts = Vec::new();
        for window in sample.windows(PIXELS_MAX) {
            let layers = self.layers(window.scene, window.rect, isa)?;
            for direction in [(0, 1), (1, 0)] {
                contrasts.extend(self.contrasts(&layers, direction).flatten());
            }
        }
        let steps = |which: usize| {
            let mut sorted: Vec<f32> = contrasts.iter().map(|both| both[which]).collect();
            sorted.sort_unstable_by(f32::total_cmp);
            let steps = shares.iter().filter_map(|share| sorted.get((share * sorted.len() as f64) as usize));
            let mut steps: Vec<f32> = steps.copied().filter(|step| Some(step) != sorted.last()).collect();
            steps.dedup();
            steps
        };
        (self.pixel_contrasts, self.window_contrasts) = (steps(0), steps(1));
        Ok(())
    }
}

/// How many windows suit. Few bands say little about a pixel, so they need all the context there is. But a class with
/// few polygons would learn by heart what lies around those, so wide windows take much data.
fn windows(components: usize, labels: usize, annotated: u64) -> usize {
    let useful = match (components, labels) {
        (..=FEW_COMPONENTS, ..=32) => WINDOWS_MAX,
        (_, ..=32) => 3,
        (..=4, _) => 2,
        _ => 0,
    };
    let is_affordable = |&windows: &usize| 9u64.pow(windows as u32) * WINDOWS_EACH * labels as u64 <= annotated;
    (1..=useful).take_while(is_affordable).count()
}

/// The bands of some annotated pixels.
fn values_of(sample: &Sample<'_>) -> Result<Vec<Vec<f32>>, InputError> {
    let bands = sample.bands();
    let (mut values, mut pixels) = (Vec::new(), Pixels::default());
    for window in sample.windows((PRODUCTS_MAX / (bands * bands)).clamp(4 * bands, PIXELS_MAX.max(4 * bands))) {
        window.scene.read(window.rect, &mut pixels)?;
        values.extend(window.annotated().map(|(at, _)| pixels.values[at * bands..][..bands].to_vec()));
    }
    Ok(values)
}

/// Clips only what lies absurdly far out, such as a code for missing data, lest it set the scale.
fn fit_band(mut values: Vec<f32>) -> Band {
    values.sort_unstable_by(f32::total_cmp);
    let (tail, last) = (values.len() / 200, values.len() - 1);
    let tail = if values[tail] < values[last - tail] { tail } else { 0 };
    let room = 10.0 * (f64::from(values[last - tail]) - f64::from(values[tail]));
    let limit = |value: f32, room: f64| ((f64::from(value) + room) as f32).clamp(f32::MIN / 2.0, f32::MAX / 2.0);
    let (least, most) = (limit(values[tail], -room), limit(values[last - tail], room));
    let clipped = || values.iter().map(|value| f64::from(value.clamp(least, most)));
    let mean = clipped().sum::<f64>() / values.len() as f64;
    let variance = clipped().map(|value| (value - mean) * (value - mean)).sum::<f64>() / values.len() as f64;
    let deviation = variance.sqrt() as f32;
    Band { least, most, mean: mean as f32, deviation: if deviation > 1e-30 { deviation } else { 1.0 } }
}

fn principal_components(values: &[Vec<f32>], bands: &[Band]) -> Vec<Vec<f32>> {
    let mut covariance = vec![vec![0.0; bands.len()]; bands.len()];
    let scale =
        |(value, band): (&f32, &Band)| f64::from((value.clamp(band.least, band.most) - band.mean) / band.deviation);
    for pixel in values {
        let scaled: Vec<f64> = pixel.iter().zip(bands).map(scale).collect();
        covariance
            .iter_mut()
            .zip(&scaled)
            .for_each(|(row, value)| add_scaled(row, value / values.len() as f64, &scaled));
    }
    let real = eigen(covariance).into_iter().take_while(|(variance, _)| *variance > VARIANCE_MIN);
    let whiten =
        |(variance, vector): (f64, Vec<f64>)| vector.iter().map(|entry| (entry / variance.sqrt()) as f32).collect();
    real.take(COMPONENTS_MAX.min(MIXING_MAX / bands.len())).map(whiten).collect()
}
