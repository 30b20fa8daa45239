//! What a SCENES argument means, and the folders of features that `--weights` scores.
//!
//! As with a [`Folder`](crate::Folder), the costly checks run once, when the input is described.

mod annotated;
mod arrays;
mod parcels;

use std::path::Path;
use std::sync::Arc;

use seamline_model::{Image, InputError, Scene};
use serde::{Deserialize, Serialize};

use crate::blob::full_path;
use crate::npy::Array;
use crate::{Directory, Files, Fingerprint};
pub use annotated::annotated;
use arrays::ArrayImage;
pub use parcels::Parcels;

const FEATURES: &str = "features.npy";
const ANNOTATIONS: &str = "annotations.npy";

/// A folder with a `features.npy` that has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageFolder {
    /// Where it is.
    pub path: String,
    /// Its one file, as it was.
    pub files: Vec<Fingerprint>,
}

impl ImageFolder {
    /// Checks the folder that a user named. Reads every feature, unless they are integers.
    pub fn describe(folder: &str) -> Result<ImageFolder, InputError> {
        let fix = "with --weights, give a raster of features, or a folder with features.npy [H,W,F]";
        let path = full_path(folder, fix)?;
        let features = ArrayImage::features(required(&path, FEATURES, fix)?)?;
        let files = vec![Fingerprint::take(FEATURES, features.blob())?];
        features.check_features()?;
        Ok(ImageFolder { path, files })
    }

    /// Opens the image from `files`, which must still be those that were described.
    pub fn open(&self, files: &dyn Files) -> Result<Arc<dyn Image>, InputError> {
        let file = self.files.first().ok_or_else(|| InputError::Invalid(format!("{} has no files", self.path)))?;
        Ok(Arc::new(ArrayImage::features(Array::open(file.reopen(&self.path, files)?)?)?))
    }
}

/// All that a machine needs in order to open some annotated scenes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SceneSet {
    /// The built-in scenes.
    Parcels(Parcels),
    /// A folder with one folder for each scene.
    Folder {
        /// Where it is.
        path: String,
        /// `NAME/features.npy` and `NAME/annotations.npy` of each scene, in the order of the names.
        files: Vec<Fingerprint>,
    },
}

impl SceneSet {
    /// Checks the scenes that a user named. Reads every value that could be wrong, so do it once a job.
    pub fn describe(scenes: &str) -> Result<SceneSet, InputError> {
        if scenes.starts_with("scenes:") {
            return scenes.parse().map(SceneSet::Parcels);
        }
        let fix = "give a folder of scenes, each a folder with features.tif and annotations.tif, \
                   or with features.npy [H,W,F] and annotations.npy [H,W]";
        let path = full_path(scenes, fix)?;
        let mut files = Vec::new();
        for scene in scene_names(&path)? {
            let names = [FEATURES, ANNOTATIONS].map(|file| format!("{scene}{file}"));
            let features = ArrayImage::features(required(&path, &names[0], fix)?)?;
            let annotations = ArrayImage::annotations(required(&path, &names[1], fix)?, &features)?;
            files.push(Fingerprint::take(&names[0], features.blob())?);
            files.push(Fingerprint::take(&names[1], annotations.blob())?);
            annotations.check_annotations()?;
            features.check_features()?;
        }
        if files.is_empty() {
            return Err(InputError::Invalid(format!("{path} holds no scenes; {fix}")));
        }
        Ok(SceneSet::Folder { path, files })
    }

    /// What the user calls them: a folder's full path, or a formula.
    pub fn name(&self) -> String {
        match self {
            SceneSet::Parcels(parcels) => parcels.to_string(),
            SceneSet::Folder { path, .. } => path.clone(),
        }
    }

    /// The files that the scenes consist of: none for a formula.
    pub fn files(&self) -> &[Fingerprint] {
        match self {
            SceneSet::Parcels(_) => &[],
            SceneSet::Folder { files, .. } => files,
        }
    }

    /// Opens the scenes where they were described. Their files must be as they were then.
    pub fn open(&self) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        match self {
            SceneSet::Parcels(parcels) => parcels.open(),
            SceneSet::Folder { path, .. } => self.open_from(&Directory::new(path)),
        }
    }

    /// Opens the scenes from copies of their [files](SceneSet::files) that are kept somewhere else.
    pub fn open_from(&self, copies: &dyn Files) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        match self {
            SceneSet::Parcels(parcels) => parcels.open(),
            SceneSet::Folder { path, files } => {
                let array = |file: &Fingerprint| Array::open(file.reopen(path, copies)?);
                let scene = |[features, annotations]: &[Fingerprint; 2]| {
                    let features = ArrayImage::features(array(features)?)?;
                    let annotations = ArrayImage::annotations(array(annotations)?, &features)?;
                    Ok(annotated(Arc::new(features), Arc::new(annotations)))
                };
                files.as_chunks().0.iter().map(scene).collect()
            }
        }
    }
}

fn required(path: &str, name: &str, fix: &str) -> Result<Array, InputError> {
    let missing = || InputError::Invalid(format!("{path}/{name} is missing; {fix}"));
    Array::open(Directory::new(path).open(name)?.ok_or_else(missing)?)
}

/// `NAME/` for each folder that holds either file of a scene, in order. Failing those, `path` may be a scene itself.
fn scene_names(path: &str) -> Result<Vec<String>, InputError> {
    let unreadable = |error| InputError::Unreadable(format!("{path} cannot be listed: {error}; check its permissions"));
    let is_scene = |folder: &Path| [FEATURES, ANNOTATIONS].iter().any(|file| folder.join(file).exists());
    let mut names = Vec::new();
    for entry in std::fs::read_dir(path).map_err(unreadable)? {
        let entry = entry.map_err(unreadable)?;
        if is_scene(&entry.path()) {
            names.push(format!("{}/", entry.file_name().to_string_lossy()));
        }
    }
    names.sort();
    if names.is_empty() && is_scene(Path::new(path)) {
        names.push(String::new());
    }
    Ok(names)
}
