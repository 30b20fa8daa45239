//! The memory of a NumPy array with three axes, for use without the interpreter's lock.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seamline_io::Element;

/// The bytes from an array's lowest value to its highest, and where each value lies in them.
pub struct Buffer {
    _owner: Py<PyAny>,
    address: usize,
    length: usize,
    pub element: Element,
    /// The place of the first value.
    pub start: usize,
    pub shape: [usize; 3],
    pub strides: [isize; 3],
}

pub fn element(kind: &str) -> PyResult<Element> {
    Element::named(kind).ok_or_else(|| PyValueError::new_err(format!("{kind} is not a kind of real number")))
}

impl Buffer {
    /// `array` is an `ndarray` in this machine's byte order.
    pub fn of(array: &Bound<'_, PyAny>) -> PyResult<Buffer> {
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
        Ok(Buffer { _owner: array.unbind(), address: first - start, length, element, start, shape, strides })
    }

    /// The bytes of one row of one band, if its values lie side by side.
    pub fn row(&self, band: usize, y: usize) -> &[u8] {
        let first = self.start as isize + band as isize * self.strides[0] + y as isize * self.strides[1];
        &self.as_ref()[first as usize..][..self.shape[2] * self.element.size()]
    }

    pub fn has_packed_rows(&self) -> bool {
        self.shape[2] <= 1 || self.strides[2] == self.element.size() as isize
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: these bytes lie in one buffer, which NumPy neither frees nor moves while we hold a view of it. As
        // with any extension that works without the interpreter's lock, the caller must not write to it meanwhile.
        unsafe { std::slice::from_raw_parts(self.address as *const u8, self.length) }
    }
}
