//! Small pictures of a job's guide image, for a map to show under its labels.

use seamline_io::memory;
use seamline_model::{Image, InputError, Pixels, Rect};
use seamline_raster::{Raster, cache, rects};

/// A backdrop, and the sketch that lies on it, have this many dots along each side.
pub(crate) const SIDE: usize = 256;

/// A picture costs as much as the pixels that it spans, so none is made from further away than this step.
pub const BACKDROP_STEP_MAX: u32 = 16;

/// The part of an image's values that is shown as black, and likewise as white, unless they are bytes.
const CLIPPED: f32 = 0.02;

/// The image that a model's edges follow, and which of its pixels the model covers.
#[derive(Clone, Debug)]
pub struct Backdrop {
    pub(crate) raster: Raster,
    pub(crate) window: Rect,
}

impl Backdrop {
    pub(crate) fn of(raster: &Raster) -> Backdrop {
        Backdrop { raster: raster.clone(), window: raster.header.extent() }
    }

    /// Red, green, blue and opacity for each dot of a [`Sketch`](crate::Sketch) with this corner and this step.
    ///
    /// The colours are the first three bands, or for an image with fewer, shades of the first.
    pub fn paint(&self, [top, left]: [u64; 2], step: u32) -> Result<Vec<u8>, InputError> {
        if !(1..=BACKDROP_STEP_MAX).contains(&step) {
            return Err(InputError::Invalid(format!("the image is shown at a step of 1 to {BACKDROP_STEP_MAX}")));
        }
        let step = step as usize;
        let mut dots = vec![0; 4 * SIDE * SIDE];
        if top >= self.window.height as u64 || left >= self.window.width as u64 {
            return Ok(dots);
        }
        let whole =
            Rect { top: self.window.top + top, left: self.window.left + left, height: SIDE * step, width: SIDE * step };
        let shown = whole.intersection(self.window).expect("its corner lies inside");

        let _memory = memory::reserve(self.raster.header.pixels_bytes(SIDE * SIDE), self.raster.name())?;
        let _reader = cache::Reader::new(self.raster.reading_bytes);
        let image = self.raster.open()?;
        let bands = if image.bands() >= 3 { [0, 1, 2] } else { [0; 3] };
        let (black, white) = if self.raster.header.is_byte { (0.0, 255.0) } else { self.range(&*image)? };
        let mut pixels = Pixels::default();
        for part in rects::parts(shown, SIDE, SIDE) {
            image.read(part, &mut pixels)?;
            for (index, values) in pixels.values.chunks_exact(image.bands()).enumerate() {
                let y = (part.top - shown.top) as usize + index / part.width;
                let x = (part.left - shown.left) as usize + index % part.width;
                if y.is_multiple_of(step) && x.is_multiple_of(step) && pixels.valid[index] {
                    let [red, green, blue] = bands.map(|band| (255.0 * (values[band] - black) / (white - black)) as u8);
                    dots[4 * (y / step * SIDE + x / step)..][..4].copy_from_slice(&[red, green, blue, 255]);
                }
            }
        }
        Ok(dots)
    }

    /// The values to show as black and as white. They come from squares along the diagonal, and so are the same in
    /// every picture of one image.
    fn range(&self, image: &dyn Image) -> Result<(f32, f32), InputError> {
        const SQUARES: usize = 5;
        let Rect { top, left, height, width } = self.window;
        let mut pixels = Pixels::default();
        let mut sample = Vec::new();
        for square in 0..SQUARES {
            let middle = |length: usize| (length * (2 * square + 1) / (2 * SQUARES)) as u64;
            let centre = Rect { top: top + middle(height), left: left + middle(width), height: 1, width: 1 };
            image.read(centre.grown(32, self.window), &mut pixels)?;
            let valid = pixels.values.chunks_exact(image.bands()).zip(&pixels.valid).filter(|(_, valid)| **valid);
            sample.extend(valid.flat_map(|(values, _)| values.iter().take(3)));
        }
        sample.sort_by(f32::total_cmp);
        let quantile = |part: f32| sample.get((part * sample.len() as f32) as usize).copied();
        Ok(quantile(CLIPPED).zip(quantile(1.0 - CLIPPED)).unwrap_or((0.0, 1.0)))
    }
}
