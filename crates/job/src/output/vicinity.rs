//! The mean probability of each class around any pixel, which is interpolated between those of the nearest blocks.

use seamline_model::planes::SIDE;
use seamline_model::{Label, Rect, Shape};

pub(super) struct Vicinity {
    /// The pixels of its blocks. Those are the grid's own, so that nothing depends on how a map is cut up.
    pub rect: Rect,
    classes: usize,
    /// For each block: the sum of each class's probabilities, and then the number of pixels with data.
    sums: Vec<f32>,
}

impl Vicinity {
    /// An empty one for these pixels of a grid.
    pub fn around(pixels: Rect, shape: Shape) -> Vicinity {
        let (side, grid) = (SIDE as u64, shape.rect());
        let near = pixels.grown(side / 2, grid);
        let [top, left] = [near.top, near.left].map(|start| start - start % side);
        let bottom = near.bottom().next_multiple_of(side).min(grid.bottom());
        let right = near.right().next_multiple_of(side).min(grid.right());
        let rect = Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize };
        let blocks = rect.height.div_ceil(SIDE) * rect.width.div_ceil(SIDE);
        Vicinity { rect, classes: shape.labels, sums: vec![0.0; blocks * (shape.labels + 1)] }
    }

    /// Takes the sums of the block that begins at a pixel.
    pub fn set(&mut self, (top, left): (u64, u64), sums: &[f32]) {
        let start = self.start_of((top - self.rect.top) as usize / SIDE, (left - self.rect.left) as usize / SIDE);
        self.sums[start..][..sums.len()].copy_from_slice(sums);
    }

    fn start_of(&self, row: usize, column: usize) -> usize {
        (row * self.rect.width.div_ceil(SIDE) + column) * (self.classes + 1)
    }

    pub fn mean(&self, (y, x): (u64, u64), label: Label) -> f32 {
        let nearest = |at: u64, length: usize| {
            let (next, beyond) = ((at as usize + SIDE / 2) / SIDE, ((at as usize + SIDE / 2) % SIDE) as f32 + 0.5);
            [(next.saturating_sub(1), SIDE as f32 - beyond), (next.min((length - 1) / SIDE), beyond)]
        };
        let (mut sum, mut pixels) = (0.0, 0.0);
        for (row, down) in nearest(y - self.rect.top, self.rect.height) {
            for (column, across) in nearest(x - self.rect.left, self.rect.width) {
                let block = &self.sums[self.start_of(row, column)..];
                sum += down * across * block[usize::from(label)];
                pixels += down * across * block[self.classes];
            }
        }
        sum / pixels
    }
}
