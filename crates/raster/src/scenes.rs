//! Scenes to learn from, as rasters: a folder for each, with `features` and `annotations` in any of the formats.

use std::sync::Arc;

use seamline_model::{InputError, Scene};
use serde::{Deserialize, Serialize};

use crate::place::Place;
use crate::{Raster, side_by_side};

const SCENES_AT_ONCE: usize = 8;

/// Scenes that have been checked, in the order of their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RasterScenes {
    place: Place,
    /// The features and the annotations of each.
    scenes: Vec<[Raster; 2]>,
}

impl RasterScenes {
    /// The scenes in a folder, or the one that it is itself. `None` if it is a path and holds none of this kind.
    pub fn find(name: &str) -> Result<Option<RasterScenes>, InputError> {
        let place = Place::parse(name).map_err(InputError::Invalid)?;
        let mut scenes = match (place.folders(), &place) {
            (Ok(names), _) => scenes_in(&place, names)?,
            (Err(_), Place::Path(_)) => return Ok(None),
            (Err(why), Place::Url(_)) => return Err(place.unreadable(why)),
        };
        if scenes.is_empty() {
            scenes.extend(scene(&place)?);
        }
        if scenes.is_empty() && place.is_on_the_web() {
            scenes = scenes_in(&place, place.linked_folders()?)?;
        }
        if let (true, Place::Url(_)) = (scenes.is_empty(), &place) {
            return Err(place.invalid("it lists no scenes; give each a folder with features.tif and annotations.tif"));
        }
        Ok((!scenes.is_empty()).then_some(RasterScenes { place, scenes }))
    }

    /// Where they are.
    pub fn name(&self) -> String {
        self.place.to_string()
    }

    /// All that they consist of.
    pub fn rasters(&self) -> &[Raster] {
        self.scenes.as_flattened()
    }

    /// Opens them, if they are still what was described.
    pub fn open(&self) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        side_by_side(&self.scenes, SCENES_AT_ONCE, |[features, annotations]| {
            // A description may come over the network.
            check(features, annotations)?;
            Ok(seamline_io::annotated(features.open()?, annotations.open()?))
        })
    }
}

fn scenes_in(folder: &Place, mut names: Vec<String>) -> Result<Vec<[Raster; 2]>, InputError> {
    names.sort();
    names.dedup();
    Ok(side_by_side(&names, SCENES_AT_ONCE, |name| scene(&folder.join(name)))?.into_iter().flatten().collect())
}

fn scene(folder: &Place) -> Result<Option<[Raster; 2]>, InputError> {
    let Some(features) = raster(folder, "features")? else { return Ok(None) };
    let missing = || folder.invalid("it has features but no annotations.tif, .vrt or .zarr");
    let annotations = raster(folder, "annotations")?.ok_or_else(missing)?;
    check(&features, &annotations)?;
    // Thousands of scenes must fit in a job's description, and weights lie nowhere.
    Ok(Some([features, annotations].map(Raster::without_georef)))
}

fn raster(folder: &Place, stem: &str) -> Result<Option<Raster>, InputError> {
    // A folder of arrays may well keep the pictures that those were made from.
    if matches!(folder, Place::Path(path) if path.join("features.npy").exists()) {
        return Ok(None);
    }
    for telltale in [".tif", ".tiff", ".vrt", ".zarr/zarr.json", ".zarr/.zgroup", ".zarr/.zarray"] {
        if folder.join(&format!("{stem}{telltale}")).open()?.is_some() {
            let ending = telltale.split_once('/').map_or(telltale, |(store, _)| store);
            return Raster::describe(&folder.join(&format!("{stem}{ending}")).to_string()).map(Some);
        }
    }
    Ok(None)
}

fn check(features: &Raster, annotations: &Raster) -> Result<(), InputError> {
    if annotations.header.bands != 1 {
        let fix = "give one band of classes, with 255 or no data where a pixel is unlabeled";
        return Err(InputError::Invalid(format!("{} has several bands; {fix}", annotations.name())));
    }
    features.check_same_grid(annotations)
}
