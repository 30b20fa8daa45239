//! Legends, as the engine reads them.

use pyo3::prelude::*;
use seamline_raster::Legend;

use crate::raise;

/// The name and the code of each class, and of each group that has a code.
type NamedCodes = (Vec<(String, u16)>, Vec<(String, u16)>);

/// Reads the legend at a path or a URL, or else the `text` that goes by that name.
#[pyfunction]
#[pyo3(signature = (name, text = None))]
pub fn read_legend(python: Python<'_>, name: &str, text: Option<&str>) -> PyResult<NamedCodes> {
    seamline_raster::reread_store_settings();
    let read = || text.map_or_else(|| Legend::read(name, None), |text| Legend::parse(name, text, None));
    let legend = python.detach(read).map_err(raise)?;
    let mut classes: Vec<_> = legend.named_codes().map(|(name, code)| (name.to_owned(), code)).collect();
    let groups = classes.split_off(legend.names().len());
    Ok((classes, groups))
}
