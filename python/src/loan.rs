//! A NumPy array as a raster, without a copy, and what the engine makes of any array's metadata.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seamline_io::Element;
use seamline_raster::{Array, ArrayMetadata, Axes, Coding, Meaning};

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
        // A view of our own, of the plain class: nobody else can change its shape, or lie about it.
        let ndarray = array.py().import("numpy")?.getattr("ndarray")?;
        let array = ndarray.call_method1("view", (array, &ndarray))?;
        let (shape, strides): ([usize; 3], [isize; 3]) =
            (array.getattr("shape")?.extract()?, array.getattr("strides")?.extract()?);
        let element = element(&array.getattr("dtype")?.str()?.to_string())?;
        let (first, _): (usize, bool) = array.getattr("__array_interface__")?.get_item("data")?.extract()?;

        let reaches = [0, 1, 2].map(|axis| shape[axis].saturating_sub(1) as isize * strides[axis]);
        let start = reaches.iter().map(|&reach| reach.min(0).unsigned_abs()).sum();
        let span = reaches.iter().map(|reach| reach.unsigned_abs()).sum::<usize>() + element.size();
        let length = if shape.contains(&0) { 0 } else { span };
        let memory = Box::new(Memory { _owner: array.unbind(), address: first - start, length });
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

fn parse(metadata: &str) -> PyResult<ArrayMetadata> {
    serde_json::from_str(metadata).map_err(|why| PyValueError::new_err(format!("its attributes cannot be read: {why}")))
}

fn element(kind: &str) -> PyResult<Element> {
    Element::named(kind).ok_or_else(|| PyValueError::new_err(format!("{kind} is not a kind of real number")))
}

/// The bytes from an array's lowest value to its highest.
struct Memory {
    _owner: Py<PyAny>,
    address: usize,
    length: usize,
}

impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: these bytes lie in one buffer, which NumPy neither frees nor moves while we hold a view of it. As
        // with any extension that works without the interpreter's lock, the caller must not write to it meanwhile.
        unsafe { std::slice::from_raw_parts(self.address as *const u8, self.length) }
    }
}
