//! Rasters of features, and scenes: such a raster with what people drew on it.
//!
//! Like a [`Grid`](crate::Grid), neither is ever held whole.

use std::sync::Arc;

use crate::planes::transpose;
use crate::{InputError, Isa, Label, Rect, vectorised};

/// The annotation of a pixel that nobody labeled.
pub const UNLABELED: Label = 255;

/// The pixels of one rectangle of an [`Image`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pixels {
    /// `[height][width][bands]`. Finite wherever the pixel is valid, and anything elsewhere.
    pub values: Vec<f32>,
    /// `[height][width]`: false where some band has no data.
    pub valid: Vec<bool>,
}

impl Pixels {
    /// Gives each array the length that `rect` needs. What they hold is unspecified: the reader overwrites all of it.
    pub fn resize(&mut self, rect: Rect, bands: usize) {
        self.values.resize(rect.area() * bands, 0.0);
        self.valid.resize(rect.area(), true);
    }

    /// Whether any two that have data differ.
    pub fn has_contrast(&self) -> bool {
        let pixels = self.values.chunks_exact(self.values.len() / self.valid.len()).zip(&self.valid);
        let mut with_data = pixels.filter_map(|(pixel, &is_valid)| is_valid.then_some(pixel));
        with_data.next().is_some_and(|first| with_data.any(|other| other != first))
    }

    /// Fills others of the same size with them, in the order `[bands][height][width]`.
    pub fn by_bands(self, bands: usize, others: &mut Pixels, isa: Isa) {
        let (area, into) = (self.valid.len(), &mut others.values[..]);
        vectorised!(isa, S => transpose::<S, f32>((&self.values, bands), (into, area), area, bands));
        others.valid = self.valid;
    }
}

/// Some numbers for each pixel, in any units: image bands, an embedding, a network's logits.
pub trait Image: Send + Sync {
    /// What the user calls this image, for messages.
    fn name(&self) -> &str;

    /// The rectangle of all its pixels, from row 0 and column 0. It is not empty.
    fn extent(&self) -> Rect;

    /// How many numbers a pixel has, at least 1.
    fn bands(&self) -> usize;

    /// How many of those, at the end, are not features but the *guide*: the image whose contrast edges follow.
    fn guide_bands(&self) -> usize {
        0
    }

    /// The guide by itself, if it can be read without the features.
    fn guide(&self) -> Option<Arc<dyn Image>> {
        None
    }

    /// Says that `rect` will be read soon. It is only a hint.
    fn expect(&self, _rect: Rect) {}

    /// Whether it is known, without a read, that all these pixels are a fill or have no data. That is only a shortcut.
    fn is_blank(&self, _rect: Rect) -> Result<bool, InputError> {
        Ok(false)
    }

    /// If it holds a network's scores, whether those rule out each class, as `[pixels][classes]`. It may be empty if
    /// they rule out none.
    fn ruled_out(&self, _rect: Rect) -> Result<Vec<bool>, InputError> {
        Ok(Vec::new())
    }

    /// Fills `pixels` with those of `rect`, which lies inside the image.
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError>;

    /// The same with the values in the order `[bands][height][width]`.
    fn read_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let (bands, mut together) = (self.bands(), Pixels::default());
        self.read(rect, &mut together)?;
        pixels.resize(rect, bands);
        together.by_bands(bands, pixels, Isa::best());
        Ok(())
    }
}

/// Whether a value is one of the usual codes for missing data. It may still be data, if the others are like it.
#[inline]
pub fn is_nodata_code(value: f32) -> bool {
    const SIZES: [f32; 11] =
        [999.0, 999.9, 9999.0, 9999.9, 32767.0, 32768.0, 65535.0, 99999.0, 999_999.0, 9_999_999.0, 2_147_483_648.0];
    value.abs() >= SIZES[0] && (value.abs() >= 1e19 || value == u32::MAX as f32 || SIZES.contains(&value.abs()))
}

/// An image with annotations, to learn from or to be scored against.
pub trait Scene: Image {
    /// Fills `labels`, `[height][width]`, with the class of each pixel of `rect`, or [`UNLABELED`]. The numbers after
    /// those of the classes stand for groups of classes.
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError>;
}
