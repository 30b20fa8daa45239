//! One number for each pixel of a rectangle and of a margin around it.

use seamline_model::Rect;

#[derive(Clone)]
pub struct Plane {
    rect: Rect,
    margin: usize,
    values: Vec<f32>,
}

impl Plane {
    pub fn zeros(rect: Rect, margin: usize) -> Plane {
        Plane { rect, margin, values: vec![0.0; (rect.height + 2 * margin) * (rect.width + 2 * margin)] }
    }

    pub fn rect(&self) -> Rect {
        self.rect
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
        let margin = self.margin.min(other.margin);
        let mut values = Vec::with_capacity(self.values.len().min(other.values.len()));
        for (first, second) in self.rows(margin, margin).zip(other.rows(margin, margin)) {
            values.extend(first.iter().zip(second).map(|(&first, &second)| function(first, second)));
        }
        Plane { margin, values, ..*self }
    }

    /// Adds up nine values that lie `reach` apart. From sums over windows that wide, it makes sums over windows three
    /// times as wide. The margin shrinks by `reach`.
    #[inline(always)]
    pub fn widen(&self, reach: usize) -> Plane {
        fn add<'a>(a: &'a [f32], b: &'a [f32], c: &'a [f32]) -> impl Iterator<Item = f32> {
            a.iter().zip(b).zip(c).map(|((a, b), c)| a + b + c)
        }
        let margin = self.margin - reach;
        let rows = self.rows(self.margin, self.margin).collect::<Vec<_>>();
        let mut values = Vec::with_capacity(self.values.len());
        let mut columns = Vec::new();
        for rows in rows.windows(2 * reach + 1) {
            columns.clear();
            columns.extend(add(rows[0], rows[reach], rows[2 * reach]));
            values.extend(add(&columns, &columns[reach..], &columns[2 * reach..]));
        }
        Plane { margin, values, ..*self }
    }

    fn index(&self, y: i64, x: i64) -> usize {
        (y + self.margin as i64) as usize * (self.rect.width + 2 * self.margin) + (x + self.margin as i64) as usize
    }
}
