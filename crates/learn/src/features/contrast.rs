//! How an edge's strength follows the guide.
//!
//! An edge has two contrasts: between its two pixels, and between the windows of 3 x 3 on its two sides, which noise
//! and texture disturb less. Each is known by its *rank* `u`, the share of the training scenes' edges that have less,
//! so the guide's units and histogram do not matter. Then
//!
//! ```text
//! strength = sum over i, j of  weight[i][j] * curve_i(u_pixels) * curve_j(u_windows),    every weight >= 0
//! ```
//!
//! where each curve falls from 1 as the rank grows. Ranks come in a few levels, so an edge is of one of some two hundred
//! *kinds*, and its strength is looked up.

use fearless_simd::SimdBase;
use seamline_model::math::Floats;
use seamline_model::{InputError, Isa, vectorised};
use serde::{Deserialize, Serialize};

use super::plane::load;
use super::{Layers, Plane};
use crate::matrix::LANES;
use crate::sample::{Sample, Window};

/// The kind of an edge that leaves the image or touches a pixel without data.
pub const NO_EDGE: u8 = u8::MAX;
/// The kind with the least contrast.
pub const FLAT_EDGE: u8 = 0;
/// How far beyond a rectangle the contrasts of its edges reach.
pub const REACH: usize = 3;
const CURVES: usize = 4;
/// The number of weights that make the strengths.
pub const TERMS: usize = CURVES * CURVES;

/// The ranks at which a new level begins.
const RANKS: [f64; 14] = [0.06, 0.13, 0.21, 0.3, 0.4, 0.5, 0.6, 0.69, 0.77, 0.84, 0.89, 0.93, 0.96, 0.985];
/// The same with a penalty table, for which inference keeps a kernel for each of 16 strengths.
const FEW_RANKS: [f64; 3] = [0.35, 0.7, 0.92];
/// One edge in this many is ranked.
const STRIDE: usize = 7;

/// A constant, a curve that gives way only at the sharpest edges, a gentle one, and one that holds only flat areas.
fn curves(rank: f32) -> [f32; CURVES] {
    let sixth = |base: f32| (base * base * base) * (base * base * base);
    [1.0, 1.0 - sixth(rank), (1.0 - rank) * (1.0 - rank).sqrt(), sixth(1.0 - rank)]
}

/// Sorts edges into kinds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contrast {
    /// What the squared difference in each band of the guide counts for.
    pub weights: Vec<f32>,
    /// The levels of the contrast between pixels.
    pub pixels: Levels,
    /// Those between windows.
    pub windows: Levels,
}

/// A partition of contrasts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Levels {
    /// The contrasts above which the next level begins.
    pub steps: Vec<f32>,
    /// The middle rank of each level.
    pub ranks: Vec<f32>,
}

impl Contrast {
    /// Fits the ranks to the windows of a sample, which `read` reads.
    pub(super) fn fit(
        sample: &Sample<'_>,
        read: impl Fn(&Window<'_>) -> Result<Layers, InputError> + Sync,
        is_coarse: bool,
        isa: Isa,
    ) -> Result<Contrast, InputError> {
        let mut contrast = Contrast { weights: weights_of_bands(sample, &read, isa)?, ..Contrast::default() };
        let of_window = |window: &Window<'_>| {
            let mut pairs = Vec::new();
            for edges in contrast.measure(&read(window)?, isa) {
                let ranked = (0..edges.exists.len()).step_by(STRIDE).filter(|&at| edges.exists[at]);
                pairs.extend(ranked.map(|at| (edges.pixels[at], edges.windows[at])));
            }
            Ok(pairs)
        };
        let (pixels, windows) = sample.map(usize::MAX, of_window)?.into_iter().flatten().unzip();
        let ranks: &[f64] = if is_coarse { &FEW_RANKS } else { &RANKS };
        contrast.pixels = Levels::fit(pixels, ranks);
        contrast.windows = Levels::fit(windows, ranks);
        Ok(contrast)
    }

    /// Whether it is sound, and for a guide of so many bands.
    pub(super) fn fits(&self, bands: usize) -> bool {
        let is_sound = |levels: &Levels| {
            levels.ranks.len() == levels.steps.len() + 1
                && levels.steps.len() <= RANKS.len()
                && levels.ranks.iter().all(|rank| (0.0..=1.0).contains(rank))
        };
        self.weights.len() == bands && is_sound(&self.pixels) && is_sound(&self.windows)
    }

    /// For each kind of edge, what each weight is multiplied by. None is above 1.
    pub(crate) fn factors(&self) -> Vec<[f32; TERMS]> {
        let mut factors = Vec::new();
        for pixels in self.pixels.ranks.iter().copied().map(curves) {
            for windows in self.windows.ranks.iter().copied().map(curves) {
                factors.push(std::array::from_fn(|term| pixels[term / CURVES] * windows[term % CURVES]));
            }
        }
        factors
    }

    /// The strength of each kind of edge.
    pub(crate) fn strengths(&self, weights: &[f32]) -> Vec<f32> {
        let mix = |factors: &[f32; TERMS]| factors.iter().zip(weights).map(|(factor, weight)| factor * weight).sum();
        self.factors().iter().map(mix).collect()
    }

    /// The kinds of the edges to the left of each pixel and of those above it, laid out as in a `Patch`.
    pub(super) fn kinds(&self, layers: &Layers, isa: Isa) -> [Vec<u8>; 2] {
        self.measure(layers, isa).map(|edges| {
            isa.run(
                #[inline(always)]
                || {
                    let mut kinds = vec![0u8; edges.exists.len()];
                    self.pixels.add(&edges.pixels, self.windows.ranks.len() as u8, &mut kinds);
                    self.windows.add(&edges.windows, 1, &mut kinds);
                    for (kind, &exists) in kinds.iter_mut().zip(&edges.exists) {
                        *kind = if exists { *kind } else { NO_EDGE };
                    }
                    kinds
                },
            )
        })
    }

    fn measure(&self, layers: &Layers, isa: Isa) -> [Edges; 2] {
        let blank = || Plane::zeros(layers.present.rect(), REACH - 1);
        let (mut shares, mut means) = (blank(), Vec::from_iter(layers.guide().iter().map(|_| blank())));
        vectorised!(isa, S => {
            shares.set_to_sums::<S>(&layers.present);
            shares.values_mut().iter_mut().for_each(|count| *count = 1.0 / count.greater(1.0));
            for (means, plane) in means.iter_mut().zip(layers.guide()) {
                means.set_to_sums::<S>(plane);
                means.values_mut().iter_mut().zip(shares.values_mut()).for_each(|(sum, share)| *sum *= *share);
            }
        });
        DIRECTIONS.map(|direction| Edges {
            exists: existing(&layers.present, direction, isa),
            pixels: squared_distances(layers.guide(), &self.weights, (&layers.present, direction), 0, isa),
            windows: squared_distances(&means, &self.weights, (&layers.present, direction), 1, isa),
        })
    }
}

impl Levels {
    fn fit(mut contrasts: Vec<f32>, ranks: &[f64]) -> Levels {
        contrasts.sort_unstable_by(f32::total_cmp);
        let count = contrasts.len();
        let steps = ranks.iter().filter_map(|rank| contrasts.get((rank * count as f64) as usize));
        let mut steps: Vec<f32> = steps.copied().filter(|step| Some(step) != contrasts.last()).collect();
        steps.dedup();
        // Many edges may have the very same contrast, so the ranks are counted again.
        let rank = |step: &f32| contrasts.partition_point(|contrast| contrast <= step) as f32 / count as f32;
        let ends: Vec<f32> = [0.0].into_iter().chain(steps.iter().map(rank)).chain([1.0]).collect();
        Levels { ranks: ends.windows(2).map(|ends| (ends[0] + ends[1]) / 2.0).collect(), steps }
    }

    /// Adds each contrast's level, times `unit`, to its kind.
    #[inline(always)]
    fn add(&self, contrasts: &[f32], unit: u8, kinds: &mut [u8]) {
        for &step in &self.steps {
            for (kind, &contrast) in kinds.iter_mut().zip(contrasts) {
                *kind += if contrast > step { unit } else { 0 };
            }
        }
    }
}

/// Rows down and columns to the right, from an edge's first pixel to its second.
type Direction = (i64, i64);
const DIRECTIONS: [Direction; 2] = [(0, 1), (1, 0)];

/// The edges of one direction that touch a rectangle, with their contrasts.
struct Edges {
    exists: Vec<bool>,
    pixels: Vec<f32>,
    windows: Vec<f32>,
}

/// Whether both ends of each edge have data.
fn existing(present: &Plane, (down, right): Direction, isa: Isa) -> Vec<bool> {
    let width = present.rect().width + right as usize;
    let mut exists = vec![false; (present.rect().height + down as usize) * width];
    vectorised!(isa, _S => for (y, row) in (0..).zip(exists.chunks_exact_mut(width)) {
        for ((exists, first), second) in row.iter_mut().zip(present.at(y - down, -right)).zip(present.at(y, 0)) {
            *exists = first * second > 0.0;
        }
    });
    exists
}

/// For each edge that touches a plane's rectangle, the weighted sum over some planes of the squared difference between
/// its two ends, or between the pixels that lie `out` further out.
fn squared_distances(
    planes: &[Plane],
    weights: &[f32],
    (of, (down, right)): (&Plane, Direction),
    out: i64,
    isa: Isa,
) -> Vec<f32> {
    let (height, width) = (of.rect().height + down as usize, of.rect().width + right as usize);
    let (mut sums, mut row) = (Vec::with_capacity(height * width), vec![[0.0; LANES]; width.div_ceil(LANES)]);
    vectorised!(isa, S => for y in 0..height as i64 {
        row.fill([0.0; LANES]);
        for (plane, &weight) in planes.iter().zip(weights) {
            let [first, second] = [-out - 1, out].map(|by| plane.at(y + by * down, by * right).as_chunks::<LANES>().0);
            for ((sum, first), second) in row.iter_mut().zip(first).zip(second) {
                let step = load::<S>(first, 0) - load(second, 0);
                (load::<S>(sum, 0) + step * weight * step).store_array(sum);
            }
        }
        sums.extend_from_slice(&row.as_flattened()[..width]);
    });
    sums
}

/// The bands of a real guide count alike. Components do not, since many of them may be only noise.
///
/// Neighbours mostly share a class, and the variance of their difference is then `s`. Across a boundary it is about 2.
/// The logarithm of the two cases' odds weighs a squared difference by `1/s - 1/2`: next to nothing for noise.
fn weights_of_bands(
    sample: &Sample<'_>,
    read: &(impl Fn(&Window<'_>) -> Result<Layers, InputError> + Sync),
    isa: Isa,
) -> Result<Vec<f32>, InputError> {
    if sample.guide_bands() > 0 {
        return Ok(vec![1.0; sample.guide_bands()]);
    }
    let of_window = |window: &Window<'_>| {
        let layers = read(window)?;
        Ok(DIRECTIONS.map(|direction| {
            let exists = existing(&layers.present, direction, isa);
            let of_plane = |plane: &Plane| {
                let pixels = squared_distances(std::slice::from_ref(plane), &[1.0], (plane, direction), 0, isa);
                let real = pixels.iter().zip(&exists).filter(|(_, exists)| **exists);
                real.map(|(&square, _)| f64::from(square)).sum::<f64>()
            };
            let squares: Vec<f64> = layers.components.iter().map(of_plane).collect();
            (exists.iter().filter(|&&exists| exists).count(), squares)
        }))
    };
    let (mut edges, mut squares) = (0.0, Vec::new());
    for (count, parts) in sample.map(usize::MAX, of_window)?.into_iter().flatten() {
        squares.resize(parts.len(), 0.0);
        squares.iter_mut().zip(parts).for_each(|(total, part)| *total += part);
        edges += count as f64;
    }
    Ok(squares.iter().map(|square| (1.0 / (square / edges).max(1e-3) - 0.5).max(0.01) as f32).collect())
}
