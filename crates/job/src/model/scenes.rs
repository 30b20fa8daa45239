//! What a SCENES argument means: annotated scenes, to learn weights from.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{Fingerprint, SceneSet};
use seamline_learn::{LearnConfig, Plan, Weights};
use seamline_model::{InputError, Scene};
use seamline_raster::{Raster, RasterScenes};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::packed::Packed;
use super::paths;
use crate::{About, Form, Settings, read_weights};

/// Annotated scenes that have been surveyed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenes {
    pub(super) source: SceneSource,
    survey: Survey,
}

/// What is known of some scenes without opening them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    plan: Packed<Plan>,
    /// What the weights file says of its data.
    pub(crate) record: Value,
}

/// Where annotated scenes are, once they have been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SceneSource {
    /// Folders of `.npy` files, or the built-in scenes.
    Arrays(SceneSet),
    /// Folders of rasters.
    Rasters(RasterScenes),
}

impl About {
    /// What is known of the scenes, if the model is some.
    pub fn survey(&self) -> Result<&Survey, InputError> {
        match &self.form {
            Form::Scenes(survey) => Ok(survey),
            _ => Err(InputError::Invalid(format!("{} is not a set of scenes", self.name))),
        }
    }
}

impl Survey {
    /// The features that will be learned from, and how much is annotated.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }
}

impl Scenes {
    pub(crate) fn describe(scenes: &str, warm: Option<&Path>, settings: &Settings) -> Result<Scenes, InputError> {
        let config: LearnConfig = crate::task::complete(settings, "learn from scenes")?;
        let (weights, source) = (warm.map(read_weights).transpose()?, SceneSource::describe(scenes)?);
        let opened = source.open()?;
        let plan = Plan::survey(&opened, &config, weights.as_ref(), seamline_io::chosen_isa()?)?;
        let scene = |(scene, annotated): (&Arc<dyn Scene>, &u64)| {
            let (name, extent) = (scene.name().rsplit('/').next(), scene.extent());
            json!({"name": name, "height": extent.height, "width": extent.width, "annotated": annotated})
        };
        let record = json!({
            "source": source.name(),
            "scenes": opened.iter().zip(&plan.scene_pixels).map(scene).collect::<Vec<_>>(),
            "files": source.record(),
            "class_pixels": plan.class_pixels,
            "warm_start": weights.as_ref().map(Weights::digest),
        });
        Ok(Scenes { source, survey: Survey { plan: plan.into(), record } })
    }

    pub(crate) fn about(&self) -> About {
        About::new(self.source.name(), Form::Scenes(self.survey.clone()))
    }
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

    pub(super) fn name(&self) -> String {
        match self {
            SceneSource::Arrays(set) => set.name(),
            SceneSource::Rasters(rasters) => rasters.name(),
        }
    }

    pub(crate) fn files(&self) -> Vec<PathBuf> {
        match self {
            SceneSource::Arrays(set) => paths(&set.name(), set.files()),
            SceneSource::Rasters(rasters) => rasters.rasters().iter().map(|raster| raster.name().into()).collect(),
        }
    }

    /// What a weights file says of each file.
    fn record(&self) -> Value {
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
