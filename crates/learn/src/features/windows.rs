//! The features before the hidden units, made a few rows at a time, so that they never leave the processor's cache.
//!
//! Each window has a running sum for each column, which gains a row and loses one as it moves down. Components are
//! [rounded](rounded) so that these sums are exact in doubles, and so do not depend on the row at which they began.
//! Along a row they are added up in floats, three at a time, in a fixed order around their pixel.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, f64x8, u32x16};
use seamline_model::math::Floats;
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Isa, vectorised};

use super::plane::{add_three, load};
use super::{Layers, Plane, Recipe, VARIANCE_FLOOR};
use crate::matrix::{LANES, padded};

/// The rows that are best made at once.
pub const ROWS: usize = 4;

/// With steps of 2^-12, a component has 23 bits, its square 46, and a sum of 81 squares fewer than 53.
const COMPONENT_MAX: f32 = 2047.0;

/// The features of a rectangle, from its first row on.
pub(super) struct Stream<'a> {
    layers: &'a Layers,
    leading: usize,
    windows: Vec<Window>,
    next_row: i64,
    /// The sums of one row: of a component, and of its squares.
    sums: [Vec<f32>; 2],
    /// For each of the rows that are being made, 1 over the number of pixels with data in each window.
    shares: Vec<f32>,
    isa: Isa,
}

struct Window {
    /// It is 3^this pixels across.
    level: u32,
    /// Those of the pixels with data, and then of each leading component.
    columns: Vec<Vec<Columns>>,
}

/// For 16 columns, the sums of their values and of their squares, over all but the lowest row of the next window.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Columns([[f64; LANES]; 2]);

/// A component as the windows need it.
#[inline(always)]
pub(super) fn rounded(component: f32) -> f32 {
    const STEP_IN_LAST_BIT: f64 = (3u64 << 39) as f64;
    (f64::from(component.greater(-COMPONENT_MAX).lesser(COMPONENT_MAX)) + STEP_IN_LAST_BIT - STEP_IN_LAST_BIT) as f32
}

/// The fourth root of positive, normal numbers, within 0.002%. Two square roots would take five times as long, and the
/// processors' own estimates differ.
#[inline(always)]
fn fourth_root<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    // A quarter of the exponent, negated, gives a y for which z = x y^4 lies between 0.75 and 0.95. The root is
    // x y^3 z^(-3/4), and a cubic does for the last factor.
    let y: f32x16<S> = (u32x16::splat(S::proof(), 0x4f50_0000) - (x.bitcast::<u32x16<S>>() >> 2)).bitcast();
    let rough = (x * y) * (y * y);
    let z = rough * y;
    rough * z.mul_add_precise(-1.120_149_4, 3.894_675_7).mul_add_precise(z, -5.189_744_5).mul_add_precise(z, 3.414_905)
}

impl Window {
    fn reach(&self) -> i64 {
        3i64.pow(self.level) / 2
    }

    /// Adds the rows of a plane that the first window has above its lowest.
    #[inline(always)]
    fn begin(&mut self, number: usize, plane: &Plane) {
        let reach = self.reach();
        for y in -reach..reach {
            for (Columns([sums, squares]), row) in
                self.columns[number].iter_mut().zip(plane.at(y, -reach).as_chunks::<LANES>().0)
            {
                for i in 0..LANES {
                    sums[i] += f64::from(row[i]);
                    squares[i] += f64::from(row[i]) * f64::from(row[i]);
                }
            }
        }
    }

    /// Moves on to row `y` of a plane. Gives sums over a third of each window's width, which then lie that far apart.
    #[inline(always)]
    fn advance<S: Simd>(&mut self, number: usize, plane: &Plane, y: i64, [sums, squares]: &mut [Vec<f32>; 2]) -> usize {
        let reach = self.reach();
        let [lowest, highest] = [y + reach, y - reach].map(|y| plane.at(y, -reach).as_chunks::<LANES>().0);
        let found = sums.as_chunks_mut::<LANES>().0.iter_mut().zip(squares.as_chunks_mut::<LANES>().0);
        for ((Columns(kept), (lowest, highest)), found) in
            self.columns[number].iter_mut().zip(lowest.iter().zip(highest)).zip(found)
        {
            prefetch(lowest.as_ptr().wrapping_add(ROWS * plane.stride()));
            let (new, old) = (load::<S>(lowest, 0).widen(), load::<S>(highest, 0).widen());
            let mut halves = [[new.0; 2]; 2];
            for (half, (new, old)) in [(new.0, old.0), (new.1, old.1)].into_iter().enumerate() {
                let place = 8 * half..8 * half + 8;
                // All this is exact, whether or not it is fused.
                halves[0][half] = f64x8::from_slice(S::proof(), &kept[0][place.clone()]) + new;
                halves[1][half] = new.mul_add(new, f64x8::from_slice(S::proof(), &kept[1][place.clone()]));
                (halves[0][half] - old).store_slice(&mut kept[0][place.clone()]);
                (-old).mul_add(old, halves[1][half]).store_slice(&mut kept[1][place]);
            }
            halves[0][0].narrow(halves[0][1]).store_array(found.0);
            halves[1][0].narrow(halves[1][1]).store_array(found.1);
        }
        let (mut apart, mut length) = (1, plane.rect().width + 2 * reach as usize);
        for _ in 1..self.level {
            length -= 2 * apart;
            for row in [&mut *sums, &mut *squares] {
                let row = &mut row[..padded(length) + 2 * apart];
                for at in 0..length.div_ceil(LANES) {
                    add_three::<S>(row, at * LANES, apart).store_slice(&mut row[at * LANES..][..LANES]);
                }
            }
            apart *= 3;
        }
        apart
    }
}

impl<'a> Stream<'a> {
    /// The layers must have the recipe's margin.
    pub fn new(recipe: &Recipe, layers: &'a Layers, isa: Isa) -> Stream<'a> {
        let width = layers.present.rect().width;
        let planes = || std::iter::once(&layers.present).chain(&layers.components[..recipe.leading]);
        let window = |level: u32| {
            let columns = vec![Columns::default(); (width + 3usize.pow(level) - 1).div_ceil(LANES)];
            let mut window = Window { level, columns: vec![columns; 1 + recipe.leading] };
            vectorised!(isa, _S => for (number, plane) in planes().enumerate() {
                window.begin(number, plane);
            });
            window
        };
        Stream {
            layers,
            leading: recipe.leading,
            windows: (1..=recipe.windows as u32).map(window).collect(),
            next_row: 0,
            sums: [(); 2].map(|()| vec![0.0; padded(width + 2 * recipe.margin()) + LANES]),
            shares: vec![0.0; ROWS * padded(width)],
            isa,
        }
    }

    /// Makes the next rows, at most [`ROWS`], as `[row][feature][column]` with room for `depth` features of `pitch`
    /// columns. What lies beyond the rectangle's columns is unspecified, but finite if all else is.
    pub fn fill(&mut self, values: &mut [f32], depth: usize, pitch: usize) {
        let Stream { layers: Layers { present, components, .. }, leading, windows, sums, shares, isa, .. } = self;
        let (first, width) = (self.next_row, padded(present.rect().width));
        self.next_row += (values.len() / (depth * pitch)) as i64;
        vectorised!(*isa, S => {
            for (y, row) in (first..).zip(values.chunks_exact_mut(depth * pitch)) {
                for (plane, into) in components.iter().zip(row.chunks_exact_mut(pitch)) {
                    into[..width].copy_from_slice(&plane.at(y, 0)[..width]);
                }
            }
            let splat = |value: f32| f32x16::splat(S::proof(), value);
            for (number, window) in windows.iter_mut().enumerate() {
                for (y, shares) in (first..self.next_row).zip(shares.chunks_exact_mut(width)) {
                    let apart = window.advance::<S>(0, present, y, sums);
                    for (at, into) in shares.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
                        (splat(1.0) / add_three::<S>(&sums[0], at * LANES, apart).max(splat(1.0))).store_array(into);
                    }
                }
                for (component, plane) in components[..*leading].iter().enumerate() {
                    let rows = values.chunks_exact_mut(depth * pitch).zip(shares.chunks_exact(width));
                    for (y, (row, shares)) in (first..).zip(rows) {
                        let apart = window.advance::<S>(1 + component, plane, y, sums);
                        let feature = components.len() + 2 * number * *leading + component;
                        let (means, spreads) = row[feature * pitch..].split_at_mut(*leading * pitch);
                        let both = means.as_chunks_mut::<LANES>().0.iter_mut().zip(spreads.as_chunks_mut::<LANES>().0);
                        for (at, (share, into)) in shares.as_chunks::<LANES>().0.iter().zip(both).enumerate() {
                            let mean = add_three::<S>(&sums[0], at * LANES, apart) * load(share, 0);
                            let square = add_three::<S>(&sums[1], at * LANES, apart) * load(share, 0);
                            mean.store_array(into.0);
                            fourth_root((square - mean * mean).max(splat(0.0)) + VARIANCE_FLOOR).store_array(into.1);
                        }
                    }
                }
            }
        });
    }
}
