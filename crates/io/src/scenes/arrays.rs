//! `.npy` files as [`Image`]s.

use std::path::Path;
use std::sync::Arc;

use seamline_model::{Image, InputError, Pixels, Rect};
use serde::{Deserialize, Serialize};

use crate::blob::full_path;
use crate::npy::Array;
use crate::{Blob, Directory, Element, Files, Fingerprint, changed};

/// An array `[height][width][bands]`, or `[height][width]` for one band, that has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayFile {
    folder: String,
    /// The file, as it was.
    pub file: Fingerprint,
    /// Its height and width.
    pub size: [u64; 2],
    has_bands: bool,
}

impl ArrayFile {
    /// Refuses what is not a number. Any integer is one, so an ordinary image need not be read.
    pub fn describe(path: &Path) -> Result<ArrayFile, InputError> {
        let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        let folder = full_path(&folder.to_string_lossy(), "check the name")?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let missing = || InputError::Invalid(format!("{folder}/{name} is missing; check the name"));
        let image = ArrayImage::new(Array::open(Directory::new(&folder).open(&name)?.ok_or_else(missing)?)?)?;
        let file = Fingerprint::describe(&name, image.blob())?;
        if image.0.element().is_float() {
            let fix = "make every value a finite float32, and in annotations write 255 where there is no class";
            image.0.scan(f32::MIN.into()..=f32::MAX.into(), fix)?;
        }
        image.blob().check_unchanged()?;
        let shape = image.0.shape();
        Ok(ArrayFile { file, size: [shape[0], shape[1]], has_bands: shape.len() == 3, folder })
    }

    /// Its full path.
    pub fn name(&self) -> String {
        format!("{}/{}", self.folder, self.file.name)
    }

    /// Refuses an array of two axes, which as features is more likely a mistake than one band.
    pub fn check_has_bands(&self) -> Result<(), InputError> {
        if self.has_bands {
            return Ok(());
        }
        let fix = "give it three axes, [height, width, bands]";
        Err(InputError::Invalid(format!("{} has shape {:?}; {fix}", self.name(), self.size)))
    }

    /// Opens it, if it is still what was described.
    pub fn open(&self) -> Result<Arc<dyn Image>, InputError> {
        Ok(Arc::new(self.open_as_stored()?))
    }

    /// The same, with the type that its numbers are stored as.
    pub fn open_as_stored(&self) -> Result<ArrayImage, InputError> {
        let image = ArrayImage::new(Array::open(self.file.reopen(&self.folder, &Directory::new(&self.folder))?)?)?;
        if image.0.shape()[..2] != self.size {
            return Err(changed(image.name()));
        }
        Ok(image)
    }
}

/// An open [`ArrayFile`].
pub struct ArrayImage(Array);

impl ArrayImage {
    /// The type that its numbers are stored as.
    pub fn element(&self) -> Element {
        self.0.element()
    }

    /// Whether they stand for false and true.
    pub fn is_boolean(&self) -> bool {
        self.0.is_boolean()
    }

    /// Fills `into` with the values of `rect` in full precision, pixel by pixel.
    pub fn read_doubles(&self, rect: Rect, into: &mut [f64]) -> Result<(), InputError> {
        self.0.read_double_rows(rect, |y, row| into[y * row.len()..][..row.len()].copy_from_slice(row))
    }

    fn new(array: Array) -> Result<ArrayImage, InputError> {
        let fix = match array.shape() {
            shape @ ([_, _] | [_, _, _]) if !shape.contains(&0) => return Ok(ArrayImage(array)),
            [_, _] | [_, _, _] => "give it at least one pixel and one band",
            _ => "give it three axes, [height, width, bands], or for annotations two",
        };
        Err(array.invalid(format_args!("has shape {:?}; {fix}", array.shape())))
    }

    fn blob(&self) -> &dyn Blob {
        self.0.blob()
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
