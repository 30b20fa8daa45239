//! A grid held in memory, with the definition of a labeling's score.

use crate::{Grid, InputError, Label, Patch, Rect, Shape};

/// A whole model as plain arrays, laid out as in a model folder.
#[derive(Clone, Debug)]
pub struct DenseGrid {
    /// Its size.
    pub shape: Shape,
    /// `[height][width][labels]`.
    pub scores: Vec<i16>,
    /// `[height][width - 1]`: the strength of the edge to the right of each pixel.
    pub right: Vec<u32>,
    /// `[height - 1][width]`: the strength of the edge below each pixel.
    pub down: Vec<u32>,
    /// `[labels][labels]`, or `None` for Potts.
    pub penalty: Option<Vec<u32>>,
}

impl DenseGrid {
    /// The exact score of a labeling, `[height][width]`.
    ///
    /// ```
    /// # use seamline_model::{DenseGrid, Shape};
    /// let shape = Shape { height: 1, width: 2, labels: 2 };
    /// let grid = DenseGrid { shape, scores: vec![5, 0, 0, 4], right: vec![3], down: vec![], penalty: None };
    /// assert_eq!(grid.score(&[0, 1]), 5 + 4 - 3);
    /// ```
    pub fn score(&self, labels: &[Label]) -> i64 {
        let pixels =
            labels.iter().enumerate().map(|(p, &x)| i64::from(self.scores[p * self.shape.labels + x as usize]));
        let edges = self.edges().map(|(p, q, strength)| i64::from(strength * self.penalty_of(labels[p], labels[q])));
        pixels.sum::<i64>() - edges.sum::<i64>()
    }

    /// Every edge as (first pixel, second pixel, strength): those of `right`, then those of `down`.
    pub fn edges(&self) -> impl Iterator<Item = (usize, usize, u32)> {
        let width = self.shape.width as usize;
        let right = self.right.iter().enumerate().map(move |(e, &strength)| {
            let first = e + e / (width - 1);
            (first, first + 1, strength)
        });
        right.chain(self.down.iter().enumerate().map(move |(e, &strength)| (e, e + width, strength)))
    }

    /// The penalty between the labels of an edge's first and second pixel.
    pub fn penalty_of(&self, first: Label, second: Label) -> u32 {
        match &self.penalty {
            Some(table) => table[first as usize * self.shape.labels + second as usize],
            None => u32::from(first != second),
        }
    }
}

impl Grid for DenseGrid {
    fn name(&self) -> &str {
        "the model in memory"
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.right.iter().chain(&self.down).copied().max().unwrap_or(0)
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, rect: Rect, planes: &mut crate::Planes) -> Result<(), InputError> {
        planes.read_from(self, rect)
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let (height, width, labels) = (self.shape.height as usize, self.shape.width as usize, self.shape.labels);
        let (top, left, bottom, right) =
            (rect.top as usize, rect.left as usize, rect.bottom() as usize, rect.right() as usize);
        *patch = Patch::default();
        for y in top..bottom {
            patch.scores.extend(&self.scores[(y * width + left) * labels..(y * width + right) * labels]);
            let before = |x| if x == 0 || x == width { 0 } else { self.right[y * (width - 1) + x - 1] };
            patch.across.extend((left..=right).map(before));
        }
        for y in top..=bottom {
            let above = |x| if y == 0 || y == height { 0 } else { self.down[(y - 1) * width + x] };
            patch.along.extend((left..right).map(above));
        }
        Ok(())
    }
}
