//! Legends, as the engine reads them.

use pyo3::prelude::*;
use seamline_raster::Legend;

use crate::raise;

/// The name and the code of each class, and of each group that has a code.
pub type NamedCodes = (Vec<(String, u16)>, Vec<(String, u16)>);

/// Reads the legend at a path or a URL, or else the `text` that goes by that name.
#[pyfunction]
#[pyo3(signature = (name, text = None))]
pub fn read_legend(python: Python<'_>, name: &str, text: Option<&str>) -> PyResult<NamedCodes> {
    seamline_raster::reread_store_settings();
    let read = || text.map_or_else(|| Legend::read(name, None), |text| Legend::parse(name, text, None));
    Ok(named_codes(&python.detach(read).map_err(raise)?))
}

/// See [`Legend::find_in`]. Both legends are given as JSON.
#[pyfunction]
pub fn find_classes(legend: &str, earlier: &str) -> PyResult<Vec<Option<usize>>> {
    let parse = |text| Legend::parse("a map's legend", text, None).map_err(raise);
    Ok(parse(legend)?.find_in(&parse(earlier)?))
}

pub fn named_codes(legend: &Legend) -> NamedCodes {
    let mut classes: Vec<_> = legend.named_codes().map(|(name, code)| (name.to_owned(), code)).collect();
    let groups = classes.split_off(legend.names().len());
    (classes, groups)
}
