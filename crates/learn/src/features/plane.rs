//! One number for each pixel of a rectangle and of a margin around it.

use seamline_model::Rect;

use crate::matrix::LANES;

#[derive(Clone, Default)]
pub struct Plane {
    rect: Rect,
    margin: usize,
    values: Vec<f32>,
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
    fn stride(&self) -> usize {
        self.rect.width + 2 * self.margin
    }

    /// The values from a row and column on, both counted from the rectangle's first pixel.
    #[inline(always)]
    pub fn at(&self, y: i64, x: i64) -> &[f32] {
        &self.values[self.index(y, x)..]
    }

    pub fn at_mut(&mut self, y: i64, x: i64) -> &mut [f32] {
        let index = self.index(y, x);
        &mut self.values[index..]
    }

    /// The rows of the rectangle, with so many more above and below it, and so many more columns on either side.
    #[inline(always)]
    pub fn rows(&self, taller: usize, wider: usize) -> impl Iterator<Item = &[f32]> {
        let rows = -(taller as i64)..(self.rect.height + taller) as i64;
        rows.map(move |y| &self.at(y, -(wider as i64))[..self.rect.width + 2 * wider])
    }

    /// The same with a margin of at most this.
    #[inline(always)]
    pub fn within(&self, margin: usize) -> Plane {
        let margin = margin.min(self.margin);
        Plane { margin, values: self.rows(margin, margin).collect::<Vec<_>>().concat(), ..*self }
    }

    /// A function of two planes, wherever both have values.
    #[inline(always)]
    pub fn zip(&self, other: &Plane, function: impl Fn(f32, f32) -> f32) -> Plane {
        let mut zipped = Plane::default();
        zipped.set_to_zip(self, other, function);
        zipped
    }

    /// The same in this plane's memory.
    #[inline(always)]
    fn set_to_zip(&mut self, first: &Plane, second: &Plane, function: impl Fn(f32, f32) -> f32) {
        let margin = first.margin.min(second.margin);
        let rows = first.rows(margin, margin).zip(second.rows(margin, margin));
        for (own, (first, second)) in self.reshape(first.rect, margin).zip(rows) {
            for ((own, &first), &second) in own.iter_mut().zip(first).zip(second) {
                *own = function(first, second);
            }
        }
    }

    /// Its rows, once it has this size. What they hold is unspecified.
    #[inline(always)]
    fn reshape(&mut self, rect: Rect, margin: usize) -> impl Iterator<Item = &mut [f32]> {
        (self.rect, self.margin) = (rect, margin);
        let (rows, stride) = (rect.height + 2 * margin, self.stride());
        self.values.resize(self.values.len().max(rows * stride), 0.0);
        self.values.chunks_exact_mut(stride).take(rows)
    }

    /// Adds up nine values that lie `reach` apart. From sums over windows that wide, it makes sums over windows three
    /// times as wide. The margin shrinks by `reach`.
    #[inline(always)]
    pub fn widen(&self, reach: usize) -> Plane {
        let mut wider = Plane::default();
        wider.set_to_wider(self, reach);
        wider
    }

    /// The same in this plane's memory.
    #[inline(always)]
    fn set_to_wider(&mut self, sums: &Plane, reach: usize) {
        /// The last vector overlaps the one before, since a row is too short for a loop over what is left.
        #[inline(always)]
        fn add(sums: &mut [f32], [a, b, c]: [&[f32]; 3]) {
            let Some(last) = sums.len().checked_sub(LANES) else {
                return sums.iter_mut().enumerate().for_each(|(i, sum)| *sum = a[i] + b[i] + c[i]);
            };
            let (a, b, c) = (&a[..sums.len()], &b[..sums.len()], &c[..sums.len()]);
            for at in (0..sums.len()).step_by(LANES) {
                let at = at.min(last);
                let (a, b, c) = (&a[at..][..LANES], &b[at..][..LANES], &c[at..][..LANES]);
                let mut own = [0.0; LANES];
                for i in 0..LANES {
                    own[i] = a[i] + b[i] + c[i];
                }
                sums[at..][..LANES].copy_from_slice(&own);
            }
        }
        let (stride, mut columns) = (sums.stride(), vec![0.0; sums.stride()]);
        for (y, row) in self.reshape(sums.rect, sums.margin - reach).enumerate() {
            let from = &sums.values[y * stride..];
            add(&mut columns, [from, &from[reach * stride..], &from[2 * reach * stride..]]);
            add(row, [&columns, &columns[reach..], &columns[2 * reach..]]);
        }
    }

    #[inline(always)]
    fn index(&self, y: i64, x: i64) -> usize {
        (y + self.margin as i64) as usize * (self.rect.width + 2 * self.margin) + (x + self.margin as i64) as usize
    }
}
