//! Model folders: `scores.npy`, `right.npy`, `down.npy` and perhaps `penalty.npy`.
//!
//! The costly checks run once, in [`Folder::describe`]. Opening the description reads a few pages of each file.

mod arrays;
mod fingerprint;
mod grid;
mod penalty;
mod scale;
mod survey;

use std::sync::Arc;

use seamline_model::{Grid, InputError, Shape};
use serde::{Deserialize, Serialize};

use crate::blob::full_path;
use crate::{Directory, Files};
use arrays::Arrays;
pub use fingerprint::Fingerprint;
use grid::FolderGrid;
pub use scale::{Purpose, Scale};

/// A model folder that has been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folder {
    /// Where it is.
    pub path: String,
    /// The model's size.
    pub shape: Shape,
    /// The greatest strength, after scaling.
    pub strength_max: u32,
    /// `None` if all its numbers are whole.
    pub scale: Option<Scale>,
    /// The files that make up the model, as they were.
    pub files: Vec<Fingerprint>,
}

impl Folder {
    /// Describes the folder of this machine that a user named.
    pub fn find(model: &str, purpose: Purpose) -> Result<Folder, InputError> {
        let fix =
            "give a folder with scores.npy, right.npy and down.npy, a .tif, .vrt, .zarr or .uai, or mosaic:HxW,seed=S";
        let path = full_path(model, fix)?;
        Folder::describe(&path, &Directory::new(&path), purpose)
    }

    /// Checks all that the contract asks of a folder. Reads every strength, and every score unless they are int16.
    /// A model with fractions is read twice more, for its scale.
    pub fn describe(path: &str, files: &dyn Files, purpose: Purpose) -> Result<Folder, InputError> {
        let arrays = Arrays::open(path, |name| files.open(name))?;
        let survey = survey::survey(&arrays, purpose).and_then(|survey| {
            let scale = survey.has_fractions.then(|| Scale::fit(&arrays, &survey, purpose)).transpose()?;
            Ok((survey.strength_max, scale))
        });
        let files =
            arrays.iter().map(|(name, array)| Fingerprint::describe(name, array.blob())).collect::<Result<_, _>>()?;
        arrays.check_unchanged()?;
        let (strength_max, scale) = survey?;
        let strength_max = (strength_max * scale.map_or(1.0, |scale| scale::steps(scale.fraction_bits))) as u32;
        Ok(Folder { path: path.to_owned(), shape: arrays.shape, strength_max, scale, files })
    }

    /// Opens the model from `files`, which must still be those that were described.
    pub fn open(&self, files: &dyn Files) -> Result<Arc<dyn Grid>, InputError> {
        let arrays = Arrays::open(&self.path, |name| {
            self.files.iter().find(|file| file.name == name).map(|file| file.reopen(&self.path, files)).transpose()
        })?;
        Ok(Arc::new(FolderGrid::new(self, arrays)?))
    }
}
