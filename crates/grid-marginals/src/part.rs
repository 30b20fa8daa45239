//! A rectangle of a grid, as a job reads it.

use bytemuck::cast_slice;
use seamline_model::{Patch, Rect};
use twox_hash::XxHash3_64;

#[derive(Default)]
pub(crate) struct Part {
    pub rect: Rect,
    pub patch: Patch,
    /// The [fine](crate::fine) costs, if the job reads those.
    pub costs: Vec<f32>,
}

impl Part {
    /// The part of it in a smaller rectangle.
    pub fn cropped(self, rect: Rect) -> Part {
        let (top, left, width) =
            ((rect.top - self.rect.top) as usize, (rect.left - self.rect.left) as usize, self.rect.width);
        // An array with so many more rows and columns than there are pixels, and `depth` values in each place.
        fn crop<T: Copy>(
            values: &[T],
            [top, left, width]: [usize; 3],
            rect: Rect,
            [down, right, depth]: [usize; 3],
        ) -> Vec<T> {
            let rows = values.chunks_exact((width + right) * depth).skip(top).take(rect.height + down);
            rows.map(|row| &row[left * depth..][..(rect.width + right) * depth]).collect::<Vec<_>>().concat()
        }
        let (place, labels) = ([top, left, width], self.patch.scores.len() / self.rect.area());
        let patch = Patch {
            scores: crop(&self.patch.scores, place, rect, [0, 0, labels]),
            across: crop(&self.patch.across, place, rect, [0, 1, 1]),
            along: crop(&self.patch.along, place, rect, [1, 0, 1]),
        };
        Part { rect, patch, costs: crop(&self.costs, place, rect, [0, 0, labels]) }
    }

    pub fn hash(&self) -> u64 {
        let Patch { scores, across, along } = &self.patch;
        let arrays: [&[u8]; 4] = [cast_slice(scores), cast_slice(across), cast_slice(along), cast_slice(&self.costs)];
        arrays.iter().fold(0, |hash, array| XxHash3_64::oneshot_with_seed(hash, array))
    }
}
