//! One number for each pixel of a rectangle and of a margin around it.

use fearless_simd::f32x16;
use fearless_simd::prelude::*;
use seamline_model::Rect;
use seamline_model::simd::Simd;

use crate::matrix::{LANES, padded};

#[derive(Clone)]
pub struct Plane {
    rect: Rect,
    margin: usize,
    values: Vec<f32>,
}

/// The vector that begins at a place.
#[inline(always)]
pub fn load<S: Simd>(values: &[f32], at: usize) -> f32x16<S> {
    f32x16::from_slice(S::proof(), &values[at..][..LANES])
}

/// The sum of that one and of two more, which each begin so much further on.
#[inline(always)]
pub fn add_three<S: Simd>(row: &[f32], at: usize, apart: usize) -> f32x16<S> {
    let row = &row[at..][..2 * apart + LANES];
    load::<S>(row, 0) + load(row, apart) + load(row, 2 * apart)
}

impl Plane {
    /// A vector can be read from any of its pixels on.
    pub fn zeros(rect: Rect, margin: usize) -> Plane {
        Plane { rect, margin, values: vec![0.0; (rect.height + 2 * margin) * (rect.width + 2 * margin) + LANES] }
    }

    pub fn rect(&self) -> Rect {
        self.rect
    }

    /// The values from one row to the next.
    #[inline(always)]
    pub fn stride(&self) -> usize {
        self.rect.width + 2 * self.margin
    }

    /// The values from a row and column on, both counted from the rectangle's first pixel.
    #[inline(always)]
    pub fn at(&self, y: i64, x: i64) -> &[f32] {
        &self.values[self.index(y, x)..]
    }

    #[inline(always)]
    pub fn at_mut(&mut self, y: i64, x: i64) -> &mut [f32] {
        let index = self.index(y, x);
        &mut self.values[index..]
    }

    /// The rows of the rectangle.
    pub fn rows(&self) -> impl Iterator<Item = &[f32]> {
        (0..self.rect.height as i64).map(move |y| &self.at(y, 0)[..self.rect.width])
    }

    /// Sets each value, margin and all, to the sum of the 3 x 3 around it in a plane with a wider margin.
    #[inline(always)]
    pub fn set_to_sums<S: Simd>(&mut self, other: &Plane) {
        let (margin, stride) = (self.margin as i64, self.stride());
        let mut columns = vec![[0.0; LANES]; (stride + 2).div_ceil(LANES) + 1];
        for y in -margin..self.rect.height as i64 + margin {
            let [a, b, c] = [y - 1, y, y + 1].map(|y| other.at(y, -margin - 1));
            for (at, into) in columns[..(stride + 2).div_ceil(LANES)].iter_mut().enumerate() {
                (load::<S>(a, at * LANES) + load(b, at * LANES) + load(c, at * LANES)).store_array(into);
            }
            // The last vector spills into the next row, which comes later.
            for (at, into) in self.at_mut(y, -margin)[..padded(stride)].as_chunks_mut().0.iter_mut().enumerate() {
                add_three::<S>(columns.as_flattened(), at * LANES, 1).store_array(into);
            }
        }
    }

    /// All its values, row by row, and some that mean nothing.
    #[inline(always)]
    pub fn values_mut(&mut self) -> &mut [f32] {
        &mut self.values
    }

    #[inline(always)]
    fn index(&self, y: i64, x: i64) -> usize {
        (y + self.margin as i64) as usize * (self.rect.width + 2 * self.margin) + (x + self.margin as i64) as usize
    }
}
