//! Vector files at URLs.

use std::path::PathBuf;

use pyo3::prelude::*;

use crate::raise;

/// See [`seamline_raster::copy_with_sidecars`].
#[pyfunction]
pub fn copy_with_sidecars(
    python: Python<'_>,
    name: &str,
    ending: &str,
    sidecars: Vec<String>,
    stem: PathBuf,
) -> PyResult<()> {
    seamline_raster::reread_store_settings();
    python.detach(|| seamline_raster::copy_with_sidecars(name, ending, &sidecars, &stem)).map_err(raise)
}
