//! A NumPy array as a raster, without a copy.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seamline_io::Element;
use seamline_raster::{Array, Georef};

/// While this lives, its `name` stands for the array wherever a raster is named.
#[pyclass(frozen)]
pub struct Loan(seamline_raster::Loan);

#[pymethods]
impl Loan {
    /// `array` is an `ndarray` with the axes (bands, y, x), in this machine's byte order. `transform` is GDAL's.
    /// A `digest` of all these gives the loan the same name each time.
    #[new]
    #[pyo3(signature = (array, nodata, crs, transform, names, digest=None))]
    fn new(
        array: &Bound<'_, PyAny>,
        nodata: Option<f64>,
        crs: Option<String>,
        transform: Option<[f64; 6]>,
        names: Vec<String>,
        digest: Option<u128>,
    ) -> PyResult<Loan> {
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
        let georef = Georef { transform, crs, keys: None };
        Ok(Loan(seamline_raster::Loan::new(
            Array { memory, start, shape, strides, element, nodata, georef, names },
            digest,
        )))
    }

    #[getter]
    fn name(&self) -> &str {
        self.0.name()
    }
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
