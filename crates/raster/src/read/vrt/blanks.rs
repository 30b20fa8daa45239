//! A file of scores has no data where it rules out every class, as in the collar of zeros that warping leaves. The files
//! beneath it show there, even if each class has files of its own.

use std::sync::Arc;

use seamline_model::{InputError, Pixels, Rect};

use super::Mosaic;
use super::plan::Piece;
use crate::read::STRIPE_BYTES;
use crate::read::blocks::reading_again;
use crate::rects;

/// The stored value that rules a class out, and how many of the first bands are classes.
#[derive(Clone, Copy)]
pub(in crate::read) struct Blank {
    pub value: f32,
    pub classes: usize,
}

impl Blank {
    pub(super) fn is<T: Copy + Into<f32>>(self, pixel: &[T]) -> bool {
        // A fold is vectorised, and most pixels show within a few vectors that they are not blank.
        let is_blank = |some: &[T]| some.iter().fold(true, |all, &value| all & (value.into() == self.value));
        pixel[..self.classes].chunks(32).all(is_blank)
    }
}

impl Mosaic {
    /// Whether some of these pixels are blank, while some piece may lie beneath another.
    pub(super) fn may_hide_data<T: Copy + Into<f32>>(&self, touching: &[Arc<Piece>], values: &[T]) -> bool {
        let is_layered = touching.iter().map(|piece| piece.bands.count()).sum::<usize>() > self.bands();
        self.blank.is_some_and(|blank| is_layered && values.chunks_exact(self.bands()).any(|pixel| blank.is(pixel)))
    }

    /// Gives each blank pixel of `rect` the values of the highest layer that is not blank there, if there is one.
    pub(super) fn look_beneath_blanks(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let Some(blank) = self.blank else { return Ok(()) };
        let bands = self.bands();
        let rows = (STRIPE_BYTES / (rect.width * bands * size_of::<f32>())).max(1);
        for stripe in rects::parts(rect, rows, self.header.extent().width) {
            let first = rects::index(rect, stripe.top, stripe.left);
            let (values, touching) =
                (&mut pixels.values[first * bands..][..stripe.area() * bands], self.touching(stripe)?);
            let (mut depth, mut has_more) = (1, true);
            while has_more && self.may_hide_data(&touching, values) {
                let layer = reading_again(|| self.layer(&touching, stripe, depth))?;
                (depth, has_more) = (depth + 1, false);
                for (pixel, lower) in values.chunks_exact_mut(bands).zip(layer.chunks_exact(bands)) {
                    if blank.is(pixel) && !lower.iter().any(|value| value.is_nan()) {
                        pixel.copy_from_slice(lower);
                        has_more = true;
                    }
                }
            }
        }
        Ok(())
    }

    /// For each band of each pixel, the value that lies beneath so many others, or else NaN.
    fn layer(&self, touching: &[Arc<Piece>], rect: Rect, depth: usize) -> Result<Vec<f32>, InputError> {
        let mut layer = vec![f32::NAN; rect.area() * self.bands()];
        let (mut above, mut painted, mut own) = (vec![0; layer.len()], Pixels::default(), Pixels::default());
        painted.resize(rect, self.bands());
        for piece in touching.iter().rev() {
            painted.values.fill(f32::NAN);
            self.paint(piece, rect, &mut painted, &mut own)?;
            for (at, &value) in painted.values.iter().enumerate().filter(|(_, value)| !value.is_nan()) {
                if above[at] == depth {
                    layer[at] = value;
                }
                above[at] += 1;
            }
        }
        Ok(layer)
    }
}
