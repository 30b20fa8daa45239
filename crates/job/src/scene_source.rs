//! What a SCENES argument means.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{Fingerprint, SceneSet};
use seamline_model::{InputError, Scene};
use seamline_raster::{Raster, RasterScenes};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Annotated scenes that have been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SceneSource {
    /// Folders of `.npy` files, or the built-in scenes.
    Arrays(SceneSet),
    /// Folders of rasters.
    Rasters(RasterScenes),
}

impl SceneSource {
    /// Checks the scenes that a user named.
    pub fn describe(scenes: &str) -> Result<SceneSource, InputError> {
        match RasterScenes::find(scenes)? {
            Some(rasters) => Ok(SceneSource::Rasters(rasters)),
            None => SceneSet::describe(scenes).map(SceneSource::Arrays),
        }
    }

    /// Opens them where they were described.
    pub fn open(&self) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        match self {
            SceneSource::Arrays(set) => set.open(),
            SceneSource::Rasters(rasters) => rasters.open(),
        }
    }

    pub(crate) fn name(&self) -> String {
        match self {
            SceneSource::Arrays(set) => set.name(),
            SceneSource::Rasters(rasters) => rasters.name(),
        }
    }

    pub(crate) fn files(&self) -> Vec<PathBuf> {
        match self {
            SceneSource::Arrays(set) => {
                set.files().iter().map(|file| Path::new(&set.name()).join(&file.name)).collect()
            }
            SceneSource::Rasters(rasters) => rasters.rasters().iter().map(|raster| raster.name().into()).collect(),
        }
    }

    /// What a weights file says of each file.
    pub(crate) fn record(&self) -> Value {
        let array = |file: &Fingerprint| {
            let sample = format!("{:032x}", u128::from_be_bytes(file.sample));
            json!({"name": file.name, "bytes": file.size, "sample_digest": sample})
        };
        let raster = |raster: &Raster| json!({"name": raster.name(), "version": raster.version()});
        match self {
            SceneSource::Arrays(set) => set.files().iter().map(array).collect(),
            SceneSource::Rasters(rasters) => rasters.rasters().iter().map(raster).collect(),
        }
    }

    /// The memory that reading them takes on each thread.
    pub(crate) fn reading_bytes(&self) -> u64 {
        let SceneSource::Rasters(rasters) = self else { return 0 };
        rasters.rasters().iter().map(|raster| raster.reading_bytes).max().unwrap_or(0)
    }
}
