//! What the engine says of a job before its vector files are drawn. The package works none of it out by itself.

use std::ffi::OsString;

use pyo3::prelude::*;
use seamline_raster::{ImageFile, SceneFiles};

use crate::jobs::read;
use crate::legend::{NamedCodes, named_codes};
use crate::raise;
use crate::raster::Reader;

/// See [`seamline_job::Outline`].
#[pyclass(frozen)]
pub struct Outline(seamline_job::Outline);

#[pymethods]
impl Outline {
    /// The `keywords` are a job's. Those that do not say how its model is read are passed over.
    #[new]
    #[pyo3(signature = (model, keywords, later = Vec::new()))]
    fn new(model: String, keywords: &Bound<'_, PyAny>, later: Vec<String>) -> PyResult<Outline> {
        seamline_raster::reread_store_settings();
        let mut reading = seamline_cli::reading_in_keywords(read(keywords, "a keyword")?).map_err(raise)?;
        reading.series.later = later;
        Ok(Outline(seamline_job::Outline { model, reading }))
    }

    fn grid(&self, python: Python<'_>) -> PyResult<Reader> {
        python.detach(|| self.0.grid().and_then(Reader::of)).map_err(raise)
    }

    fn classes(&self, python: Python<'_>) -> PyResult<NamedCodes> {
        Ok(named_codes(&python.detach(|| self.0.classes()).map_err(raise)?))
    }

    /// The features, the guide and the annotations of each.
    fn scenes(&self, python: Python<'_>) -> PyResult<Vec<(String, Option<String>, String)>> {
        let scenes = python.detach(|| self.0.scenes()).map_err(raise)?;
        let names = scenes.images().zip(scenes.annotations()).map(|(image, annotations)| {
            (image.features.name(), image.guide.as_ref().map(ImageFile::name), annotations.name())
        });
        Ok(names.collect())
    }
}

/// See [`seamline_cli::reading_in_words`]. The keywords are given as JSON.
#[pyfunction]
pub fn reading_in(words: Vec<OsString>) -> PyResult<String> {
    Ok(seamline_cli::reading_in_words(words).map_err(raise)?.to_string())
}

/// See [`seamline_job::by_date`].
#[pyfunction]
pub fn files_by_date(flag: &str, values: Vec<String>, dates: Vec<String>) -> PyResult<Vec<Option<String>>> {
    seamline_job::by_date(flag, &values, &dates).map_err(raise)
}

/// See [`SceneFiles::to_draw`].
#[pyfunction]
pub fn scene_to_draw(python: Python<'_>, folder: OsString) -> PyResult<Option<[String; 2]>> {
    python.detach(|| SceneFiles::to_draw(&folder.to_string_lossy())).map_err(raise)
}

/// See [`seamline_raster::is_vector`].
#[pyfunction]
pub fn is_vector(name: OsString) -> bool {
    seamline_raster::is_vector(&name.to_string_lossy())
}

/// See [`seamline_raster::is_one_image`].
#[pyfunction]
pub fn is_one_image(name: OsString) -> bool {
    seamline_raster::is_one_image(&name.to_string_lossy())
}
