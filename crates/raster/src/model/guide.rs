//! Smoothing that gives way at an image's edges.
//!
//! With `d` the distance between the values of two neighbours, and `m` the mean of `d^2` over the image, their likeness
//! is `1 / (1 + sharpness d^2 / 4m)^2`. With a sharpness of 1, that is 1 for equal pixels, 0.64 for an ordinary pair,
//! and 0.02 across an edge five times as sharp.
//! This is GrabCut's contrast term with a longer tail, and like it, it does not depend on the image's units.

use seamline_io::memory;
use seamline_model::{Image, InputError, Pixels, Rect, is_nodata_code, vectorised};
use serde::{Deserialize, Serialize};

use super::scale::{WINDOW, sample_contrast};
use super::{Edges, PATCH_PIXELS};
use crate::{Raster, Window, rects, side_by_side};

const READERS_MAX: u64 = 4;
const FAR_APART_SIDE_MIN: u64 = 8192;

/// Only an infinity, or a code for missing data, is this far from its neighbour. It would drown all real contrast.
const INFINITE_SQUARE: f64 = 1e38;

/// The fewest rows whose edges are made at a time.
const ROWS_MIN: usize = 8;

/// Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;

/// The image at whose edges smoothing gives way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guide {
    pub(super) raster: Raster,
    /// The sharpness over `4m`.
    pub(super) sharpness: f64,
    /// That `m`.
    #[serde(default)]
    pub(super) mean_square: f64,
}

impl Guide {
    /// Checks an image, and takes a sample of it. Its pixels must turn out to be those of the scores.
    pub fn describe(name: &str, sharpness: f64, window: Window) -> Result<Guide, InputError> {
        if !(0.0..=1e6).contains(&sharpness) {
            return Err(InputError::Invalid(format!(
                "the sharpness is {sharpness}; give a number from 0 up, such as 8"
            )));
        }
        let raster = Raster::describe_for(name, window)?.into_image()?;
        let image = raster.opened()?;
        // The sample is read before any job is admitted.
        let reader_bytes = raster.reading_bytes.saturating_add(raster.header.pixels_bytes(WINDOW * WINDOW));
        let readers = (memory::allowance() / 2 / reader_bytes).clamp(1, READERS_MAX);
        let _reservation = memory::reserve(readers * reader_bytes, raster.name())?;
        let sum_in = |&window: &Rect| {
            let mut pixels = Pixels::default();
            image.read_bands(window, &mut pixels)?;
            let all = sum_of_squares(&pixels, window.width);
            let mut has_codes = false;
            for (at, _) in pixels.values.iter().enumerate().filter(|(_, value)| is_nodata_code(**value)) {
                (pixels.valid[at % window.area()], has_codes) = (false, true);
            }
            Ok::<_, InputError>([all, if has_codes { sum_of_squares(&pixels, window.width) } else { all }])
        };
        // Fresh memory is dear, so blocks that no two windows share are freed as it goes.
        let are_far_apart =
            raster.header.height.min(raster.header.width) >= FAR_APART_SIDE_MIN && raster.block_pixels > 0;
        let sums = sample_contrast(&image, |windows| {
            if raster.name().contains("://") {
                windows.iter().for_each(|&window| image.expect(window));
            }
            let mut sums = Vec::new();
            for some in windows.chunks(if are_far_apart { READERS_MAX as usize } else { usize::MAX }) {
                sums.extend(side_by_side(some, readers as usize, sum_in)?);
                image.forget_blocks();
            }
            Ok((sums.iter().filter(|[(sum, _), _]| *sum > 0.0).count(), sums))
        })?;
        let total = |kind: usize| sums.iter().fold((0.0, 0.0), |all, it| (all.0 + it[kind].0, all.1 + it[kind].1));
        // A code for missing data that the file does not declare must not drown the real contrast, if there is any.
        let [all, plain] = [0, 1].map(total);
        let (sum, count) = if plain.0 > 0.0 && all.0 > 2.0 * plain.0 { plain } else { all };
        // Where no window has any contrast, any difference is an edge.
        Ok(Guide {
            raster,
            sharpness: if sum > 0.0 { sharpness * count / (4.0 * sum) } else { f64::MAX }.min(f32::MAX.into()),
            mean_square: if sum > 0.0 { sum / count } else { 0.0 },
        })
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
        let (mut squares, mut strengths) = (Vec::new(), [Vec::new(), Vec::new()]);
        let rows = (PATCH_PIXELS / rect.width).max(ROWS_MIN);
        for first in (0..rect.height).step_by(rows) {
            let part = Rect { top: rect.top + first as u64, height: rows.min(rect.height - first), ..rect };
            let rim = part.grown(1, within);
            image.read_bands(rim, &mut pixels)?;
            let across = &mut across[first * (rect.width + 1)..][..part.height * (rect.width + 1)];
            let along = &mut along[first * rect.width..][..(part.height + 1) * rect.width];
            vectorised!(isa, _S => {
                for (strengths, step) in strengths.iter_mut().zip([1, rim.width]) {
                    squared_distances(&pixels, step, &mut squares);
                    strengths.resize(squares.len(), 0);
                    for (edge, square) in strengths.iter_mut().zip(&squares) {
                        let unlikeness = 1.0 + square * self.sharpness;
                        let rounded = (f64::from(strength) / (unlikeness * unlikeness)).floor();
                        *edge = (rounded + NO_ROOM_FOR_FRACTIONS).to_bits() as u32;
                    }
                }
            });
            copy_edges(&strengths, part, rim, [across, along]);
        }
        Ok(())
    }
}

/// The sum of `d^2` over the pairs of neighbours that have data, and their number.
fn sum_of_squares(pixels: &Pixels, width: usize) -> (f64, f64) {
    let (mut across, mut down) = (Vec::new(), Vec::new());
    squared_distances(pixels, 1, &mut across);
    squared_distances(pixels, width, &mut down);
    let has_data = |first: usize, step: usize| pixels.valid[first] && pixels.valid[first + step];
    let across = across.iter().enumerate().filter(|&(i, _)| (i + 1) % width != 0 && has_data(i, 1));
    let down = down.iter().enumerate().filter(|&(i, _)| has_data(i, width));
    let squares = across.chain(down).map(|(_, square)| square).filter(|&&square| square < INFINITE_SQUARE);
    squares.fold((0.0, 0.0), |(sum, count), square| (sum + square, count + 1.0))
}

/// Fills the edges of `rect` from the strengths between each pixel of `rim` and those to its right and below it.
fn copy_edges([right, down]: &[Vec<u32>; 2], rect: Rect, rim: Rect, [across, along]: Edges<'_>) {
    let (first, last) = (usize::from(rim.left == rect.left), rect.width - usize::from(rim.right() == rect.right()));
    for (y, row) in (rect.top..).zip(across.chunks_exact_mut(rect.width + 1)) {
        row[first..last + 1].copy_from_slice(&right[rects::index(rim, y, rim.left)..][..rim.width - 1]);
    }
    for (y, row) in (rect.top..).zip(along.chunks_exact_mut(rect.width)) {
        if y != rim.top && y != rim.bottom() {
            row.copy_from_slice(&down[rects::index(rim, y - 1, rect.left)..][..rect.width]);
        }
    }
}

/// Those between each pixel and the one `step` after it, of pixels that are given band by band. 0 unless both have data.
#[inline(always)]
fn squared_distances(Pixels { values, valid }: &Pixels, step: usize, squares: &mut Vec<f64>) {
    squares.clear();
    squares.resize(valid.len().saturating_sub(step), 0.0);
    let step = step.min(valid.len());
    for band in values.chunks_exact(valid.len()) {
        for ((square, &first), &second) in squares.iter_mut().zip(band).zip(&band[step..]) {
            let difference = f64::from(first) - f64::from(second);
            *square += difference * difference;
        }
    }
    if !valid.iter().fold(true, |all, valid| all & valid) {
        for ((square, first), second) in squares.iter_mut().zip(valid).zip(&valid[step..]) {
            *square = if first & second { *square } else { 0.0 };
        }
    }
}
