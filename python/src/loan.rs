//! A NumPy array as a raster, without a copy, and what the engine makes of any array's metadata.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seamline_raster::{Array, ArrayMetadata, Axes, BandList, Coding, Meaning};

use crate::buffer::{Buffer, element};

/// While this lives, its `name` stands for the array wherever a raster is named.
#[pyclass(frozen)]
pub struct Loan(seamline_raster::Loan);

#[pymethods]
impl Loan {
    /// `array` is an `ndarray` with the axes (bands, y, x), in this machine's byte order. `metadata` is the JSON of an
    /// [`ArrayMetadata`]. A `digest` of both gives the loan the same name each time.
    #[new]
    #[pyo3(signature = (array, metadata, digest=None))]
    fn new(array: &Bound<'_, PyAny>, metadata: &str, digest: Option<u128>) -> PyResult<Loan> {
        let buffer = Buffer::of(array)?;
        let Buffer { element, start, shape, strides, .. } = buffer;
        let memory = Box::new(buffer);
        let meaning = parse(metadata)?.interpret(element).map_err(PyValueError::new_err)?;
        Ok(Loan(seamline_raster::Loan::new(Array { memory, start, shape, strides, meaning }, digest)))
    }

    #[getter]
    fn name(&self) -> &str {
        self.0.name()
    }
}

/// The axes of an array's bands, if it has several, and of its rows and its columns.
#[pyfunction]
pub fn array_axes(metadata: &str) -> PyResult<(Option<usize>, usize, usize)> {
    let Axes { band, y, x } = parse(metadata)?.axes().map_err(PyValueError::new_err)?;
    Ok((band, y, x))
}

/// The fields of a [`Coding`], and whether the numbers' signedness is not that of their type.
type PlainCoding = (Option<f64>, Option<(f32, f32)>, f32, f32, bool);

/// How an array's numbers, which are of this `kind`, stand for values.
#[pyfunction]
pub fn array_coding(metadata: &str, kind: &str) -> PyResult<PlainCoding> {
    let stored = element(kind)?;
    let (meant, coding) = parse(metadata)?.coding(stored).map_err(PyValueError::new_err)?;
    let Coding { nodata, valid_range, scale: [scale, offset] } = coding;
    Ok((nodata, valid_range.map(Into::into), scale, offset, meant != stored))
}

/// An array's CRS, and its transform in GDAL's order.
#[pyfunction]
pub fn array_georeference(metadata: &str, kind: &str) -> PyResult<(Option<String>, Option<[f64; 6]>)> {
    let Meaning { georef, .. } = parse(metadata)?.interpret(element(kind)?).map_err(PyValueError::new_err)?;
    Ok((georef.crs, georef.transform))
}

/// The places of the bands that the JSON of a keyword lists, counted from 0. `None` if it lists none.
#[pyfunction]
pub fn band_places(keyword: &str) -> Option<Vec<usize>> {
    serde_json::from_str::<BandList>(keyword).ok().map(|bands| bands.places().to_vec())
}

fn parse(metadata: &str) -> PyResult<ArrayMetadata> {
    serde_json::from_str(metadata).map_err(|why| PyValueError::new_err(format!("its attributes cannot be read: {why}")))
}
