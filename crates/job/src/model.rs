//! What a MODEL argument means.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{Directory, Folder, Mosaic};
use seamline_model::{Grid, InputError, Shape};
use serde::{Deserialize, Serialize};

use crate::{Goal, Settings};

/// How a MODEL argument is to be read. These are flags of the program, keys in a request and keywords in Python.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Reading {}

/// All that a machine needs in order to open a model. It is small, and pins the files as they were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Model {
    /// A window of the built-in mosaic.
    Mosaic(Mosaic),
    /// A folder of `.npy` files.
    Folder(Folder),
}

/// A model that can be read, a piece at a time.
#[derive(Clone)]
pub enum Opened {
    /// A pairwise grid.
    Grid(Arc<dyn Grid>),
}

/// What is known of a model without opening it: enough to write a result when the input is long gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct About {
    /// What the user calls it.
    pub name: String,
    /// Its kind and size.
    pub form: Form,
    /// `Some(k)` if the files hold fractions, which the solver gets as whole multiples of 2^-k.
    pub fraction_bits: Option<u32>,
}

/// A model's kind and size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Form {
    /// A pairwise grid.
    Grid(Shape),
}

impl Model {
    /// Checks the model that a user named for a job. That may take a pass over its files, so do it once.
    pub fn describe(model: &str, _reading: &Reading, _goal: Goal, _settings: &Settings) -> Result<Model, InputError> {
        if model.starts_with("mosaic:") {
            return model.parse().map(Model::Mosaic);
        }
        Folder::find(model).map(Model::Folder)
    }

    /// What is known of it.
    pub fn about(&self) -> About {
        let grid = |name, shape, fraction_bits| About { name, form: Form::Grid(shape), fraction_bits };
        match self {
            Model::Mosaic(mosaic) => grid(mosaic.to_string(), mosaic.shape(), None),
            Model::Folder(folder) => grid(folder.path.clone(), folder.shape, folder.fraction_bits),
        }
    }

    /// The files that it consists of: none for a formula.
    pub fn files(&self) -> Vec<PathBuf> {
        match self {
            Model::Mosaic(_) => Vec::new(),
            Model::Folder(folder) => folder.files.iter().map(|file| Path::new(&folder.path).join(&file.name)).collect(),
        }
    }

    /// Opens the model where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Opened, InputError> {
        match self {
            Model::Mosaic(mosaic) => mosaic.open().map(Opened::Grid),
            Model::Folder(folder) => folder.open(&Directory::new(&folder.path)).map(Opened::Grid),
        }
    }
}

impl Opened {
    /// The grid, for what only grids can do.
    pub fn grid(&self) -> Option<&Arc<dyn Grid>> {
        match self {
            Opened::Grid(grid) => Some(grid),
        }
    }
}

impl About {
    /// The size of the grid, if the model is one.
    pub fn shape(&self) -> Option<Shape> {
        match self.form {
            Form::Grid(shape) => Some(shape),
        }
    }
}
