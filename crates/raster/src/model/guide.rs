//! Smoothing that gives way at an image's edges.
//!
//! With `d` the distance between the values of two neighbours, and `m` the mean of `d^2` over the image, their likeness
//! is `1 / (1 + sharpness d^2 / 4m)^2`. With a sharpness of 1, that is 1 for equal pixels, 0.64 for an ordinary pair,
//! and 0.02 across an edge five times as sharp.
//! This is GrabCut's contrast term with a longer tail, and like it, it does not depend on the image's units.

use std::ops::RangeInclusive;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, f64x8, u64x8};
use seamline_io::memory;
use seamline_model::simd::Simd;
use seamline_model::{Image, InputError, Pixels, Rect, is_nodata_code, tame_range, vectorised};
use serde::{Deserialize, Serialize};

use super::scale::{WINDOW, sample_contrast};
use super::{Edges, PATCH_PIXELS};
use crate::{Raster, rects, side_by_side};

const READERS_MAX: u64 = 4;
const FAR_APART_SIDE_MIN: u64 = 8192;

/// About so many values of each window show which others are wild.
const VALUES_KEPT: usize = 1024;

/// Only an infinity, or a code for missing data, is this far from its neighbour. It would drown all real contrast.
const INFINITE_SQUARE: f64 = 1e38;

/// The fewest rows whose edges are made at a time.
const ROWS_MIN: usize = 8;

/// Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;

/// The image at whose edges smoothing gives way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guide {
    /// The image.
    pub raster: Raster,
    /// The sharpness over `4m`.
    pub(super) sharpness: f64,
    /// That `m`.
    #[serde(default)]
    pub(super) mean_square: f64,
}

impl Guide {
    /// Checks an image, and takes a sample of it. Its pixels must turn out to be those of the scores.
    pub fn describe(raster: Raster, sharpness: f64) -> Result<Guide, InputError> {
        if !(0.0..=1e6).contains(&sharpness) {
            return Err(InputError::Invalid(format!(
                "the sharpness is {sharpness}; give a number from 0 up, such as 8"
            )));
        }
        let raster = raster.into_image()?;
        let image = raster.opened()?;
        // The sample is read before any job is admitted.
        let reader_bytes = raster.reading_bytes.saturating_add(raster.header.pixels_bytes(WINDOW * WINDOW));
        let readers = (memory::allowance() / 2 / reader_bytes).clamp(1, READERS_MAX);
        let _reservation = memory::reserve(readers * reader_bytes, raster.name())?;
        // No byte can drown the others.
        let kept_bands = if raster.header.is_byte { 0 } else { raster.header.bands };
        let sum_in = |window: Rect, tame: &[RangeInclusive<f32>]| {
            let mut pixels = Pixels::default();
            image.read_bands(window, &mut pixels)?;
            let all = sum_of_squares(&pixels, window.width);
            let mut has_codes = false;
            let is_wild = |at: usize, value| tame.get(at / window.area()).is_some_and(|it| !it.contains(value));
            for (at, _) in pixels.values.iter().enumerate().filter(|&(at, it)| is_nodata_code(*it) || is_wild(at, it)) {
                (pixels.valid[at % window.area()], has_codes) = (false, true);
            }
            let sums = [all, if has_codes { sum_of_squares(&pixels, window.width) } else { all }];
            let stride = (pixels.values.len() / VALUES_KEPT) | 1;
            let bands = pixels.values.chunks_exact(window.area()).take(kept_bands);
            Ok::<_, InputError>(Sampled { sums, values: bands.map(|it| some_of(it, &pixels.valid, stride)).collect() })
        };
        // Fresh memory is dear, so blocks that no two windows share are freed as it goes.
        let are_far_apart =
            raster.header.height.min(raster.header.width) >= FAR_APART_SIDE_MIN && raster.block_pixels > 0;
        let measure = |windows: &[Rect], tame: &[RangeInclusive<f32>]| {
            if raster.name().contains("://") {
                windows.iter().for_each(|&window| image.expect(window));
            }
            let mut sums = Vec::new();
            for some in windows.chunks(if are_far_apart { READERS_MAX as usize } else { usize::MAX }) {
                sums.extend(side_by_side(some, readers as usize, |&window| sum_in(window, tame))?);
                image.forget_blocks();
            }
            Ok::<_, InputError>(sums)
        };
        let (windows, mut sample) = sample_contrast(&image, |windows| {
            let sample = measure(windows, &[])?;
            Ok((sample.iter().filter(|it| it.sums[0].0 > 0.0).count(), (windows.to_vec(), sample)))
        })?;
        if let Some(tame) = ranges_without_wild_values(&sample, kept_bands) {
            sample = measure(&windows, &tame)?;
        }
        let total = |kind: usize| sample.iter().map(|it| it.sums[kind]).fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1));
        // A code for missing data that the file does not declare, or any wild value, must not drown the real contrast.
        let [all, plain] = [0, 1].map(total);
        let (sum, count) = if plain.0 > 0.0 && all.0 > 2.0 * plain.0 { plain } else { all };
        // Where no window has any contrast, any difference is an edge.
        Ok(Guide {
            raster,
            sharpness: if sum > 0.0 { sharpness * count / (4.0 * sum) } else { f64::MAX }.min(f32::MAX.into()),
            mean_square: if sum > 0.0 { sum / count } else { 0.0 },
        })
    }

    /// The same without the sample, for a model that is to be [calibrated](super::Scored::calibrate).
    pub fn uncalibrated(raster: Raster) -> Result<Guide, InputError> {
        Ok(Guide { raster: raster.into_image()?, sharpness: 0.0, mean_square: 0.0 })
    }

    /// Where the guide has no data, it shows no edge. Edges that do not lie `within` the second rectangle are left as they are.
    pub(super) fn fill_edges(
        &self,
        image: &dyn Image,
        strength: u32,
        [rect, within]: [Rect; 2],
        edges: Edges<'_>,
    ) -> Result<(), InputError> {
        let ([across, along], isa, mut pixels) = (edges, crate::isa(), Pixels::default());
        let rows = (PATCH_PIXELS / rect.width).max(ROWS_MIN);
        for first in (0..rect.height).step_by(rows) {
            let part = Rect { top: rect.top + first as u64, height: rows.min(rect.height - first), ..rect };
            let rim = part.grown(1, within);
            image.read_bands(rim, &mut pixels)?;
            let across = &mut across[first * (rect.width + 1)..][..part.height * (rect.width + 1)];
            let along = &mut along[first * rect.width..][..(part.height + 1) * rect.width];
            let (left, right) = (usize::from(rim.left == rect.left), usize::from(rim.right() == rect.right()));
            vectorised!(isa, S => {
                for (y, row) in (part.top..).zip(across.chunks_exact_mut(rect.width + 1)) {
                    let edges = &mut row[left..rect.width + 1 - right];
                    self.fill_line::<S>(&pixels, strength, (rects::index(rim, y, rim.left), 1), edges);
                }
                for (y, row) in (part.top..).zip(along.chunks_exact_mut(rect.width)) {
                    if y != rim.top && y != rim.bottom() {
                        self.fill_line::<S>(&pixels, strength, (rects::index(rim, y - 1, rect.left), rim.width), row);
                    }
                }
            });
        }
        Ok(())
    }

    /// The edges between each pixel from the `first` on and the one a `step` after it.
    #[inline(always)]
    fn fill_line<S: Simd>(&self, pixels: &Pixels, strength: u32, (first, step): (usize, usize), edges: &mut [u32]) {
        const RUN: usize = 16;
        let Some(last) = edges.len().checked_sub(RUN) else {
            for (at, edge) in (first..).zip(edges) {
                let unlikeness = 1.0 + squared_distance(pixels, at, step) * self.sharpness;
                *edge = (f64::from(strength) / (unlikeness * unlikeness)) as u32;
            }
            return;
        };
        // The last run overlaps the one before.
        for start in (0..edges.len()).step_by(RUN).map(|start| start.min(last)) {
            let (mut squares, mut at) = ([f64x8::splat(S::proof(), 0.0); 2], first + start);
            while at < pixels.values.len() {
                let firsts = f32x16::from_slice(S::proof(), &pixels.values[at..][..RUN]).widen();
                let seconds = f32x16::from_slice(S::proof(), &pixels.values[at + step..][..RUN]).widen();
                let (low, high) = (firsts.0 - seconds.0, firsts.1 - seconds.1);
                (squares, at) = ([squares[0] + low * low, squares[1] + high * high], at + pixels.valid.len());
            }
            let mut strengths = [u64x8::splat(S::proof(), 0); 2];
            for half in 0..2 {
                let unlikeness = squares[half] * self.sharpness + 1.0;
                let rounded = (f64x8::splat(S::proof(), strength.into()) / (unlikeness * unlikeness)).floor();
                strengths[half] = (rounded + NO_ROOM_FOR_FRACTIONS).bitcast();
            }
            strengths[0].narrow(strengths[1]).store_slice(&mut edges[start..][..RUN]);
        }
        let ends = pixels.valid[first..].iter().zip(&pixels.valid[first + step..]);
        edges
            .iter_mut()
            .zip(ends)
            .for_each(|(edge, (first, second))| *edge = if first & second { *edge } else { strength });
    }
}

/// What one window of the sample shows.
struct Sampled {
    /// The [sums](sum_of_squares) with all its pixels, and without codes for missing data and wild values.
    sums: [(f64, f64); 2],
    /// [Some](some_of) of the latter pixels' values, for each band.
    values: Vec<Vec<f32>>,
}

/// The least and the greatest of a band's valid values, and then one in every `stride`. It is empty if there are none.
fn some_of(band: &[f32], valid: &[bool], stride: usize) -> Vec<f32> {
    let all = || band.iter().zip(valid).filter_map(|(&value, &is_valid)| is_valid.then_some(value));
    [all().reduce(f32::min), all().reduce(f32::max)].into_iter().flatten().chain(all().step_by(stride)).collect()
}

/// One for each band, unless no band has a wild value.
fn ranges_without_wild_values(sample: &[Sampled], bands: usize) -> Option<Vec<RangeInclusive<f32>>> {
    let (mut ranges, mut has_wild_values) = (Vec::new(), false);
    for band in 0..bands {
        let windows = || sample.iter().filter_map(|it| it.values[band].split_first_chunk::<2>());
        let extremes = Vec::from_iter(windows().flat_map(|(extremes, _)| *extremes));
        let range = tame_range(windows().flat_map(|(_, some)| some).copied().collect(), &extremes, &[]);
        has_wild_values |= !extremes.iter().all(|it| range.contains(it));
        ranges.push(range);
    }
    has_wild_values.then_some(ranges)
}

/// The sum of `d^2` over the pairs of neighbours that have data, and their number.
fn sum_of_squares(pixels: &Pixels, width: usize) -> (f64, f64) {
    let has_data = |first: usize, step: usize| pixels.valid[first] && pixels.valid[first + step];
    let pairs = |step: usize| (0..pixels.valid.len().saturating_sub(step)).map(move |first| (first, step));
    let pairs = pairs(1).filter(|&(first, _)| (first + 1) % width != 0).chain(pairs(width));
    let squares =
        pairs.filter(|&(first, step)| has_data(first, step)).map(|(first, step)| squared_distance(pixels, first, step));
    let squares = squares.filter(|&square| square < INFINITE_SQUARE);
    squares.fold((0.0, 0.0), |(sum, count), square| (sum + square, count + 1.0))
}

/// That between one pixel and the one a `step` after it, of pixels that are given band by band. 0 unless both have data.
fn squared_distance(Pixels { values, valid }: &Pixels, first: usize, step: usize) -> f64 {
    let differences =
        values.chunks_exact(valid.len()).map(|band| f64::from(band[first]) - f64::from(band[first + step]));
    if valid[first] && valid[first + step] { differences.fold(0.0, |sum, it| sum + it * it) } else { 0.0 }
}
