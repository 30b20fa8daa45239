//! Scenes to learn from, as rasters: a folder for each, with `features` and `annotations` in any of the formats.

use std::sync::Arc;

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene, UNLABELED};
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

struct Annotated {
    name: String,
    features: Arc<dyn Image>,
    annotations: Arc<dyn Image>,
}

impl RasterScenes {
    /// The scenes in a folder, or the one that it is itself. `None` if it is a path and holds none of this kind.
    pub fn find(name: &str) -> Result<Option<RasterScenes>, InputError> {
        let place = Place::parse(name).map_err(InputError::Invalid)?;
        let mut names = match (place.folders(), &place) {
            (Ok(names), _) => names,
            (Err(_), Place::Path(_)) => return Ok(None),
            (Err(why), Place::Url(_)) => return Err(place.unreadable(why)),
        };
        names.sort();
        let found = side_by_side(&names, SCENES_AT_ONCE, |name| scene(&place.join(name)))?;
        let mut scenes: Vec<_> = found.into_iter().flatten().collect();
        if scenes.is_empty() {
            scenes.extend(scene(&place)?);
        }
        if let (true, Place::Url(_)) = (scenes.is_empty(), &place) {
            return Err(place.invalid("it holds no scenes; give each a folder with features.tif and annotations.tif"));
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
            let name = features.name().rsplit_once('/').map_or_else(String::new, |(folder, _)| folder.to_owned());
            Ok(Arc::new(Annotated { name, features: features.open()?, annotations: annotations.open()? })
                as Arc<dyn Scene>)
        })
    }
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
    for (ending, sign) in
        [("tif", ""), ("tiff", ""), ("vrt", ""), ("zarr", "zarr.json"), ("zarr", ".zgroup"), ("zarr", ".zarray")]
    {
        let place = folder.join(&format!("{stem}.{ending}"));
        if if sign.is_empty() { place.open()? } else { place.join(sign).open()? }.is_some() {
            return Raster::describe(&place.to_string()).map(Some);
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
        let mut pixels = Pixels::default();
        self.annotations.read(rect, &mut pixels)?;
        for ((label, value), valid) in labels.iter_mut().zip(pixels.values).zip(pixels.valid) {
            *label = if valid { value as Label } else { UNLABELED };
            if valid && f32::from(*label) != value {
                let fix = "give classes from 0 up, and 255 or no data where a pixel is unlabeled";
                return Err(InputError::Invalid(format!("{} holds {value}; {fix}", self.annotations.name())));
            }
        }
        Ok(())
    }
}
