//! `features.npy` and `annotations.npy` as [`Image`]s.

use seamline_model::{Image, InputError, Pixels, Rect};

use crate::npy::Array;
use crate::{Blob, changed};

/// `[height][width][bands]`, or `[height][width]` for one band.
pub struct ArrayImage(Array);

impl ArrayImage {
    pub fn features(array: Array) -> Result<ArrayImage, InputError> {
        let fix = match array.shape() {
            shape @ [_, _, _] if !shape.contains(&0) => return Ok(ArrayImage(array)),
            [_, _, _] => "give it at least one pixel and one band",
            _ => "give it three axes, [height, width, bands]",
        };
        Err(array.invalid(format_args!("has shape {:?}; {fix}", array.shape())))
    }

    pub fn annotations(array: Array, features: &ArrayImage) -> Result<ArrayImage, InputError> {
        let (found, wanted) = (array.shape(), features.0.shape());
        if found == &wanted[..2] {
            return Ok(ArrayImage(array));
        }
        let fix = format!("make it [H,W] = {:?}", &wanted[..2]);
        Err(array.invalid(format_args!("has shape {found:?}, but features.npy has [H,W,F] = {wanted:?}; {fix}")))
    }

    pub fn blob(&self) -> &dyn Blob {
        self.0.blob()
    }

    /// Refuses what is not a number. Any integer is one, so an ordinary image need not be read.
    pub fn check_features(&self) -> Result<(), InputError> {
        if self.0.element().is_float() {
            let fix = "make every feature a finite float32, with numpy.nan_to_num for example";
            self.0.scan(f32::MIN.into()..=f32::MAX.into(), fix)?;
        }
        self.blob().check_unchanged()
    }

    pub fn check_annotations(&self) -> Result<(), InputError> {
        let fix = "make every annotation the number of a class, from 0, or 255 for unlabeled";
        if self.0.scan(0.0..=255.0, fix)?.has_fractions {
            return Err(self.0.invalid(format_args!("holds fractions; {fix}")));
        }
        self.blob().check_unchanged()
    }
}

impl Image for ArrayImage {
    fn name(&self) -> &str {
        self.blob().name()
    }

    fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.0.shape()[0] as usize, width: self.0.shape()[1] as usize }
    }

    fn bands(&self) -> usize {
        self.0.depth()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands());
        pixels.valid.fill(true);
        self.0.read_floats(rect, &mut pixels.values)?;
        // All were finite when they were checked.
        if !pixels.values.iter().fold(true, |finite, value| finite & value.is_finite()) {
            return Err(changed(self.name()));
        }
        // After the reads and not before: a write during them shows too.
        self.blob().check_unchanged()
    }
}
