//! What a MODEL argument means.

use std::sync::Arc;

use seamline_model::{Grid, InputError, Shape};
use serde::{Deserialize, Serialize};

use crate::{Directory, Files, Folder, Mosaic, access};

/// All that a machine needs in order to open a model, in a few hundred bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Model {
    /// A window of the built-in mosaic.
    Mosaic(Mosaic),
    /// A folder of `.npy` files.
    Folder(Folder),
}

impl Model {
    /// Checks the model that a user named. For a folder this reads every strength, so do it once a job.
    pub fn describe(model: &str) -> Result<Model, InputError> {
        if model.starts_with("mosaic:") {
            return model.parse().map(Model::Mosaic);
        }
        let fix = "give a folder with scores.npy, right.npy and down.npy, or mosaic:HxW,seed=S";
        let invalid = |why: &dyn std::fmt::Display| InputError::Invalid(format!("{model}: {why}; {fix}"));
        let path = access::to_read(model).map_err(|error| InputError::Unreadable(format!("{model}: {error}")))?;
        let path = path.canonicalize().map_err(|error| invalid(&error))?;
        if !path.is_dir() {
            return Err(invalid(&"this is a file, not a model folder"));
        }
        let path = path.to_str().ok_or_else(|| invalid(&"its full path is not UTF-8"))?;
        Folder::describe(path, &Directory::new(path)).map(Model::Folder)
    }

    /// The model's size.
    pub fn shape(&self) -> Shape {
        match self {
            Model::Mosaic(mosaic) => mosaic.shape(),
            Model::Folder(folder) => folder.shape,
        }
    }

    /// The files that the model consists of: none for a formula.
    pub fn files(&self) -> &[crate::Fingerprint] {
        match self {
            Model::Mosaic(_) => &[],
            Model::Folder(folder) => &folder.files,
        }
    }

    /// `Some(k)` if the files hold fractions, which the grid gives as whole multiples of 2^-k.
    pub fn fraction_bits(&self) -> Option<u32> {
        match self {
            Model::Mosaic(_) => None,
            Model::Folder(folder) => folder.fraction_bits,
        }
    }

    /// Opens the model where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Arc<dyn Grid>, InputError> {
        match self {
            Model::Mosaic(mosaic) => mosaic.open(),
            Model::Folder(folder) => folder.open(&Directory::new(&folder.path)),
        }
    }

    /// Opens the model from copies of its [files](Model::files) that are kept somewhere else.
    pub fn open_from(&self, files: &dyn Files) -> Result<Arc<dyn Grid>, InputError> {
        match self {
            Model::Mosaic(mosaic) => mosaic.open(),
            Model::Folder(folder) => folder.open(files),
        }
    }
}
