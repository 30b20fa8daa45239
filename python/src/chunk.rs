//! One chunk of `predict`'s store, from a network's logits to its compressed bytes.

use std::sync::{Arc, Mutex};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use seamline_io::Element;
use seamline_model::Isa;
use seamline_model::math::exp_f32;
use seamline_model::simd::prefetch;

use crate::buffer::Buffer;

/// Probabilities in 255ths, as `[classes][side][side]`. A pixel without data, or beyond the image, is 0 in every class.
#[pyclass(frozen)]
pub struct Chunk {
    pub bytes: Vec<u8>,
    #[pyo3(get)]
    classes: usize,
    /// The row and the column of the first pixel with data whose logits give no probabilities.
    #[pyo3(get)]
    spoilt: Option<(usize, usize)>,
    spares: Spares,
}

/// The memory of a run's chunks that are done with. Fresh pages would cost as much as the softmax.
#[pyclass(frozen, skip_from_py_object)]
#[derive(Clone, Default)]
pub struct Spares(Arc<Mutex<Vec<Vec<u8>>>>);

#[pymethods]
impl Spares {
    #[new]
    fn new() -> Spares {
        Spares::default()
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.spares.0.lock().unwrap().push(std::mem::take(&mut self.bytes));
    }
}

#[pymethods]
impl Chunk {
    /// The softmax of float32 `logits` (classes, y, x). `valid` has a byte for each pixel.
    #[staticmethod]
    fn of_logits(
        python: Python<'_>,
        logits: &Bound<'_, PyAny>,
        valid: &[u8],
        side: usize,
        spares: &Spares,
    ) -> PyResult<Chunk> {
        let logits = checked(logits, "float32", side)?;
        let [_, height, width] = logits.shape;
        let is_aligned = |at: isize| at % size_of::<f32>() as isize == 0;
        let first = logits.as_ref().as_ptr() as isize;
        if valid.len() != height * width || !is_aligned(first) || !logits.strides.into_iter().all(is_aligned) {
            return Err(PyValueError::new_err("the logits must be aligned, and have a flag for each pixel"));
        }
        let mut chunk = Chunk::blank(logits.shape, side, spares);
        python.detach(|| {
            Isa::best().run(
                #[inline(always)]
                || chunk.fill_with_softmax(&logits, valid, side),
            )
        });
        Ok(chunk)
    }

    /// From uint8 `probabilities` (classes, y, x).
    #[staticmethod]
    fn of_bytes(python: Python<'_>, probabilities: &Bound<'_, PyAny>, side: usize, spares: &Spares) -> PyResult<Chunk> {
        let given = checked(probabilities, "uint8", side)?;
        let [_, height, width] = given.shape;
        let mut chunk = Chunk::blank(given.shape, side, spares);
        python.detach(|| {
            for (class, plane) in chunk.bytes.chunks_exact_mut(side * side).enumerate() {
                for (y, row) in plane.chunks_exact_mut(side).take(height).enumerate() {
                    row[..width].copy_from_slice(given.row(class, y));
                }
            }
        });
        Ok(chunk)
    }

    fn content<'py>(&self, python: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(python, &self.bytes)
    }
}

fn checked(array: &Bound<'_, PyAny>, kind: &str, side: usize) -> PyResult<Buffer> {
    let buffer = Buffer::of(array)?;
    let fits = buffer.shape[1..].iter().all(|length| (1..=side).contains(length));
    if Some(buffer.element) != Element::named(kind) || !buffer.has_packed_rows() || !fits {
        return Err(PyValueError::new_err(format!("a chunk is made of packed rows of {kind}, at most {side} a side")));
    }
    Ok(buffer)
}

const CACHE_LINE: usize = 64;
const ROWS_AHEAD: usize = 2;

/// To add this to a small float rounds it to the nearest integer, and leaves that in its lowest bits.
const ROUNDER: f32 = (1 << 23) as f32;

impl Chunk {
    /// One that is 0 wherever an array of this shape does not reach.
    fn blank([classes, height, width]: [usize; 3], side: usize, spares: &Spares) -> Chunk {
        let (spare, length) = (spares.0.lock().unwrap().pop(), classes * side * side);
        let mut bytes = spare.filter(|spare| spare.len() == length).unwrap_or_else(|| vec![0; length]);
        if (height, width) != (side, side) {
            bytes.fill(0);
        }
        Chunk { bytes, classes, spoilt: None, spares: spares.clone() }
    }

    /// Takes one row of pixels at a time, so that the logits are read once and all else stays in the cache.
    #[inline(always)]
    fn fill_with_softmax(&mut self, logits: &Buffer, valid: &[u8], side: usize) {
        let [classes, height, width] = logits.shape;
        let mut weights = vec![0.0; classes * width];
        let [mut best, mut sums] = [(); 2].map(|()| vec![0.0f32; width]);
        for (y, valid) in valid.chunks_exact(width).enumerate() {
            best.fill(f32::NEG_INFINITY);
            sums.fill(0.0);
            for (class, weights) in weights.chunks_exact_mut(width).enumerate() {
                // Each class's row lies on another page, so the processor cannot foresee it.
                let (later, next_y) = ((class + ROWS_AHEAD) % classes, y + (class + ROWS_AHEAD) / classes);
                logits.row(later, next_y.min(height - 1)).chunks(CACHE_LINE).for_each(|line| prefetch(line.as_ptr()));
                let row: &[f32] = bytemuck::cast_slice(logits.row(class, y));
                for ((weight, best), &logit) in weights.iter_mut().zip(&mut best).zip(row) {
                    *weight = logit;
                    *best = if logit > *best || logit.is_nan() { logit } else { *best };
                }
            }
            for weights in weights.chunks_exact_mut(width) {
                for ((weight, sum), best) in weights.iter_mut().zip(&mut sums).zip(&best) {
                    *weight = exp_f32(*weight - best);
                    *sum += *weight;
                }
            }
            for (x, (sum, &flag)) in sums.iter_mut().zip(valid).enumerate() {
                if flag != 0 && !best[x].is_finite() {
                    self.spoilt = Some((y, x));
                    return;
                }
                *sum = if flag != 0 { 255.0 / *sum } else { 0.0 };
            }
            for (plane, weights) in self.bytes.chunks_exact_mut(side * side).zip(weights.chunks_exact(width)) {
                for ((byte, weight), &scale) in plane[y * side..].iter_mut().zip(weights).zip(&sums) {
                    *byte = if scale > 0.0 { (weight * scale + ROUNDER).to_bits() as u8 } else { 0 };
                }
            }
        }
    }
}
