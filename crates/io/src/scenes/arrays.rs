//! `features.npy` as an [`Image`], and with `annotations.npy` as a [`Scene`].

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene};

use crate::blob::changed;
use crate::npy::{Array, Element};

pub struct Features(Array);

impl Features {
    pub fn open(array: Array) -> Result<Features, InputError> {
        let fix = match array.shape() {
            shape @ [_, _, _] if !shape.contains(&0) => return Ok(Features(array)),
            [_, _, _] => "give it at least one pixel and one band",
            _ => "give it three axes, [height, width, bands]",
        };
        Err(array.invalid(format_args!("has shape {:?}; {fix}", array.shape())))
    }

    pub fn array(&self) -> &Array {
        &self.0
    }

    /// Refuses what is not a number. Any integer is one, so an ordinary image need not be read.
    pub fn check(&self) -> Result<(), InputError> {
        if matches!(self.0.element(), Element::F16 | Element::F32 | Element::F64) {
            let fix = "make every feature a finite float32, with numpy.nan_to_num for example";
            self.0.scan(f32::MIN.into()..=f32::MAX.into(), fix)?;
        }
        self.0.blob().check_unchanged()
    }
}

impl Image for Features {
    fn name(&self) -> &str {
        self.0.blob().name()
    }

    fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.0.shape()[0] as usize, width: self.0.shape()[1] as usize }
    }

    fn bands(&self) -> usize {
        self.0.shape()[2] as usize
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands());
        pixels.valid.fill(true);
        self.0.read_floats(rect, &mut pixels.values)?;
        if !pixels.values.iter().fold(true, |finite, value| finite & value.is_finite()) {
            return Err(changed(self.name()));
        }
        // After the reads and not before: a write during them shows too.
        self.0.blob().check_unchanged()
    }
}

pub struct Annotated {
    name: String,
    features: Features,
    annotations: Array,
}

impl Annotated {
    pub fn open(features: Array, annotations: Array) -> Result<Annotated, InputError> {
        let features = Features::open(features)?;
        let (found, wanted) = (annotations.shape(), features.0.shape());
        if found != &wanted[..2] {
            return Err(annotations.invalid(format_args!(
                "has shape {found:?}, but features.npy has [H,W,F] = {wanted:?}; make it [H,W] = {:?}",
                &wanted[..2]
            )));
        }
        let name = features.name().trim_end_matches(super::FEATURES).trim_end_matches('/').to_owned();
        Ok(Annotated { name, features, annotations })
    }

    pub fn arrays(&self) -> [&Array; 2] {
        [&self.features.0, &self.annotations]
    }

    pub fn check(&self) -> Result<(), InputError> {
        let fix = "make every annotation the number of a class, from 0, or 255 for unlabeled";
        if self.annotations.scan(0.0..=255.0, fix)?.has_fractions {
            return Err(self.annotations.invalid(format_args!("holds fractions; {fix}")));
        }
        self.annotations.blob().check_unchanged()?;
        self.features.check()
    }
}

impl Image for Annotated {
    fn name(&self) -> &str {
        &self.name
    }

    fn extent(&self) -> Rect {
        self.features.extent()
    }

    fn bands(&self) -> usize {
        self.features.bands()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.features.read(rect, pixels)
    }
}

impl Scene for Annotated {
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
        self.annotations.read_rows(rect, 0, |y, row| {
            labels[y * row.len()..].iter_mut().zip(row).for_each(|(into, &label)| *into = label as Label);
        })?;
        self.annotations.blob().check_unchanged()
    }
}
