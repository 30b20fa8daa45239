//! What `predict` needs in order to write shards, and to read parts of them.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use seamline_raster::Object;

use crate::raise;

/// An open file, at a path or a URL. Every read makes sure that it is still the file that was opened.
#[pyclass(frozen)]
pub struct File(pub Object);

#[pymethods]
impl File {
    #[getter]
    fn name(&self) -> String {
        self.0.place.to_string()
    }

    #[getter]
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read<'py>(&self, python: Python<'py>, start: u64, end: u64) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(python, &python.detach(|| self.0.read(start..end)).map_err(raise)?))
    }
}

/// The checksum of a shard's index.
#[pyfunction(name = "crc32c")]
pub fn index_checksum(content: &[u8]) -> u32 {
    crc32c::crc32c(content)
}

/// The content of a frame of zstd.
#[pyfunction]
pub fn decompress(python: Python<'_>, content: &[u8]) -> PyResult<Vec<u8>> {
    python.detach(|| zstd::decode_all(content)).map_err(|error| PyValueError::new_err(error.to_string()))
}
