//! A grid that learned weights make of an image.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{Directory, ImageFolder, access, memory};
use seamline_learn::Weights;
use seamline_model::{Image, InputError, Shape};
use seamline_raster::{Raster, with_holes};
use serde::{Deserialize, Serialize};

use super::packed::Packed;
use super::paths;
use crate::{About, Form, Map, Opened, SceneSource};

/// An image, and the weights that score it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weighted {
    image: ImageSource,
    name: String,
    shape: Shape,
    weights: Packed<Weights>,
    weights_digest: String,
}

/// Where an image of features is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImageSource {
    /// A folder with `features.npy`.
    Folder(ImageFolder),
    /// A raster with a band for each feature.
    Raster(Box<Raster>),
    /// The scene of this number, without its annotations.
    Scene(SceneSource, usize),
}

/// Reads a weights file.
pub fn read_weights(path: &Path) -> Result<Weights, InputError> {
    read_json(path, Weights::from_json)
}

/// Gives `parse` the name and the text of a weights file.
pub(super) fn read_json<T>(path: &Path, parse: fn(&str, &[u8]) -> Result<T, InputError>) -> Result<T, InputError> {
    let name = path.display().to_string();
    let unreadable =
        |error| InputError::Unreadable(format!("{name} cannot be read: {error}; give weights that `learn` wrote"));
    let file = access::open(path).map_err(unreadable)?;
    let size = file.metadata().map_err(unreadable)?.len();
    let mut reservation = memory::reserve(size, &name)?;
    let mut text = Vec::with_capacity(size as usize);
    file.take(size).read_to_end(&mut text).map_err(unreadable)?;
    reservation.grow(memory::parsed_bytes(&text), &name)?;
    parse(&name, &text)
}

impl Weighted {
    /// Checks that the weights were learned for images like this one.
    pub fn new(image: ImageSource, weights: Weights) -> Result<Weighted, InputError> {
        let grid = weights.grid(image.open()?, seamline_io::chosen_isa()?)?;
        let (name, shape, weights_digest) = (grid.name().to_owned(), grid.shape(), weights.digest().to_string());
        Ok(Weighted { image, name, shape, weights: weights.into(), weights_digest })
    }

    pub(crate) fn describe(image: &str, weights: &Path) -> Result<Weighted, InputError> {
        let weights = read_weights(weights)?;
        if seamline_raster::is_raster(image) {
            return Weighted::new(ImageSource::Raster(Raster::describe(image)?.into()), weights);
        }
        Weighted::new(ImageSource::Folder(ImageFolder::describe(image)?), weights)
    }

    pub(crate) fn about(&self) -> About {
        let mut map = self.raster().map_or_else(Map::default, Map::of);
        map.reading.insert("weights".into(), self.weights_digest.clone().into());
        About {
            fraction_bits: Some(Weights::FRACTION_BITS),
            map,
            ..About::new(self.name.clone(), Form::Grid(self.shape))
        }
    }

    pub(crate) fn files(&self) -> Vec<PathBuf> {
        match &self.image {
            ImageSource::Folder(folder) => paths(&folder.path, &folder.files),
            ImageSource::Raster(raster) => vec![raster.name().into()],
            ImageSource::Scene(set, _) => set.files(),
        }
    }

    pub(crate) fn reading_bytes(&self) -> u64 {
        self.weights.reading_bytes() + self.raster().map_or(0, |raster| raster.reading_bytes)
    }

    pub(super) fn raster(&self) -> Option<&Raster> {
        if let ImageSource::Raster(raster) = &self.image { Some(raster) } else { None }
    }

    pub(crate) fn open(&self) -> Result<Opened, InputError> {
        let image = self.image.open()?;
        let grid = self.weights.grid(image.clone(), seamline_io::chosen_isa()?)?;
        let has_holes = self.raster().is_some_and(|raster| raster.header.has_holes);
        Ok(Opened::Grid(if has_holes { with_holes(grid, image) } else { grid }))
    }
}

impl ImageSource {
    fn open(&self) -> Result<Arc<dyn Image>, InputError> {
        match self {
            ImageSource::Folder(folder) => folder.open(&Directory::new(&folder.path)),
            ImageSource::Raster(raster) => raster.open(),
            ImageSource::Scene(set, index) => match set.open()?.get(*index) {
                Some(scene) => Ok(scene.clone()),
                None => Err(InputError::Invalid(format!("{} has no scene {index}", set.name()))),
            },
        }
    }
}
