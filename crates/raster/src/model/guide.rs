//! Smoothing that gives way at an image's edges.
//!
//! With `d` the distance between the values of two neighbours, and `m` the mean of `d^2` over the image, their likeness
//! is `1 / (1 + sharpness d^2 / 4m)^2`. With a sharpness of 1, that is 1 for equal pixels, 0.64 for an ordinary pair,
//! and 0.02 across an edge five times as sharp.
//! This is GrabCut's contrast term with a longer tail, and like it, it does not depend on the image's units.

use seamline_io::memory;
use seamline_model::{Image, InputError, Patch, Pixels, Rect};
use serde::{Deserialize, Serialize};

use super::fill_edges;
use super::scale::{WINDOW, sample_of};
use crate::{Raster, side_by_side};

const READERS_MAX: u64 = 4;

/// Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Guide {
    pub raster: Raster,
    /// The sharpness over `4m`.
    sharpness: f64,
}

impl Guide {
    pub fn describe(name: &str, sharpness: f64, scores: &Raster) -> Result<Guide, InputError> {
        if !(0.0..=1e6).contains(&sharpness) {
            return Err(InputError::Invalid(format!(
                "the sharpness is {sharpness}; give a number from 0 up, such as 8"
            )));
        }
        let raster = Raster::describe(name)?;
        scores.check_same_grid(&raster)?;
        let raster = raster.into_image()?;
        let image = raster.open()?;
        let windows = sample_of(raster.header.extent());
        // The sample is read before any job is admitted.
        let reader_bytes = raster.reading_bytes.saturating_add(raster.header.pixels_bytes(WINDOW * WINDOW));
        let readers = (memory::allowance() / 2 / reader_bytes).clamp(1, READERS_MAX);
        let _reservation = memory::reserve(readers * reader_bytes, raster.name())?;
        let sums = side_by_side(&windows, readers as usize, |&window| {
            let mut pixels = Pixels::default();
            image.read(window, &mut pixels)?;
            let across = (1..window.area()).filter(|i| i % window.width != 0).map(|i| (i - 1, i));
            let pairs = across.chain((window.width..window.area()).map(|i| (i - window.width, i)));
            let squares = pairs.filter_map(|(first, second)| squared_distance(&pixels, image.bands(), first, second));
            Ok::<_, InputError>(squares.fold((0.0, 0.0), |(sum, count), square| (sum + square, count + 1.0)))
        })?;
        let (sum, count) = sums.iter().fold((0.0, 0.0), |all, it| (all.0 + it.0, all.1 + it.1));
        // Where the sample is flat, any difference is an edge.
        Ok(Guide {
            raster,
            sharpness: if sum > 0.0 { sharpness * count / (4.0 * sum) } else { f64::MAX }.min(f32::MAX.into()),
        })
    }

    /// Where the guide has no data, it shows no edge.
    pub fn fill_edges(
        &self,
        image: &dyn Image,
        strength: u32,
        rect: Rect,
        patch: &mut Patch,
    ) -> Result<(), InputError> {
        let rim = rect.grown(1, image.extent());
        let bands = image.bands();
        let mut pixels = Pixels::default();
        image.read(rim, &mut pixels)?;
        let [across, down] = crate::isa().run(
            #[inline(always)]
            || [self.strengths(&pixels, bands, 1, strength), self.strengths(&pixels, bands, rim.width, strength)],
        );
        fill_edges(
            rect,
            rim,
            patch,
            |_, first, second| if second - first == rim.width { down[first] } else { across[first] },
        );
        Ok(())
    }

    /// The strength between each pixel and the one `step` after it. Each loop is plain enough to be vectorised.
    #[inline(always)]
    fn strengths(&self, pixels: &Pixels, bands: usize, step: usize, strength: u32) -> Vec<u32> {
        let count = pixels.valid.len().saturating_sub(step);
        let mut squares = vec![0.0; count];
        let (firsts, seconds) = (&pixels.values, &pixels.values[(step * bands).min(pixels.values.len())..]);
        match bands {
            1 => squared_distances(firsts, seconds, 1, &mut squares),
            3 => squared_distances(firsts, seconds, 3, &mut squares),
            4 => squared_distances(firsts, seconds, 4, &mut squares),
            _ => squared_distances(firsts, seconds, bands, &mut squares),
        }
        let (firsts, seconds) = (&pixels.valid[..count], &pixels.valid[pixels.valid.len() - count..]);
        let mut strengths = vec![0; count];
        for i in 0..count {
            let unlikeness = 1.0 + if firsts[i] & seconds[i] { squares[i] } else { 0.0 } * self.sharpness;
            let rounded = (f64::from(strength) / (unlikeness * unlikeness)).floor();
            strengths[i] = (rounded + NO_ROOM_FOR_FRACTIONS).to_bits() as u32;
        }
        strengths
    }
}

#[inline(always)]
fn squared_distances(firsts: &[f32], seconds: &[f32], bands: usize, squares: &mut [f64]) {
    for ((square, first), second) in squares.iter_mut().zip(firsts.chunks_exact(bands)).zip(seconds.chunks_exact(bands))
    {
        *square = first.iter().zip(second).map(|(&a, &b)| f64::from(a) - f64::from(b)).map(|it| it * it).sum();
    }
}

#[inline(always)]
fn squared_distance(pixels: &Pixels, bands: usize, first: usize, second: usize) -> Option<f64> {
    let mut square = [0.0];
    squared_distances(&pixels.values[first * bands..], &pixels.values[second * bands..], bands, &mut square);
    (pixels.valid[first] && pixels.valid[second]).then_some(square[0])
}
