//! A tile's output: its beliefs as `f32`, compressed with the like bytes of all of them side by side.

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Rect, TileId};

const PLANES: usize = size_of::<f32>();

/// The most bytes in an output of so many beliefs.
pub(crate) fn bytes_max(beliefs: usize) -> usize {
    zstd::zstd_safe::compress_bound(beliefs * PLANES)
}

/// An output in the making.
pub(crate) struct Planes {
    bytes: Vec<u8>,
    labels: usize,
    top: Option<usize>,
}

impl Planes {
    /// With `top`, each pixel has that many of its likeliest labels, and then their beliefs.
    pub fn new(rect: Rect, labels: usize, top: Option<usize>) -> Planes {
        Planes { bytes: vec![0; rect.area() * top.map_or(labels, |top| 2 * top) * PLANES], labels, top }
    }

    /// Takes the beliefs of row `y`.
    pub fn put(&mut self, y: usize, row: &[f32]) {
        // Rounding can leave a certain label a hair above 1.
        let mut values: Vec<f32> = row.iter().map(|&belief| if belief < 1.0 { belief } else { 1.0 }).collect();
        if let Some(top) = self.top {
            values = values.chunks_exact(self.labels).flat_map(|beliefs| likeliest(beliefs, top)).collect();
        }
        let count = self.bytes.len() / PLANES;
        for (place, plane) in self.bytes.chunks_exact_mut(count).enumerate() {
            for (byte, value) in plane[y * values.len()..].iter_mut().zip(&values) {
                *byte = (value.to_bits() >> (8 * place)) as u8;
            }
        }
    }

    /// The output, and a hash of the beliefs and whose they are.
    pub fn finish(self, tile: TileId) -> (Bytes, Digest) {
        let output = zstd::bulk::compress(&self.bytes, 1).expect("compression in memory");
        (output.into_boxed_slice().into(), Digest::of(&tile.0.to_le_bytes(), &self.bytes))
    }
}

/// The likeliest labels, of which the lower comes first in a tie, and then their beliefs.
fn likeliest(beliefs: &[f32], top: usize) -> Vec<f32> {
    let mut found = vec![-1.0; 2 * top];
    let (labels, greatest) = found.split_at_mut(top);
    for (label, &belief) in beliefs.iter().enumerate() {
        if belief > greatest[top - 1] {
            let place = greatest.partition_point(|&other| other >= belief);
            for (values, value) in [(&mut *labels, label as f32), (&mut *greatest, belief)] {
                values.copy_within(place..top - 1, place + 1);
                values[place] = value;
            }
        }
    }
    found
}

/// A tile's beliefs, `[height][width][depth]`, from the output of its record. `None` if it is not such an output.
pub fn decode_beliefs(output: &[u8], rect: Rect, depth: usize) -> Option<Vec<f32>> {
    let count = rect.area() * depth;
    let planes = zstd::bulk::decompress(output, count * PLANES).ok().filter(|planes| planes.len() == count * PLANES)?;
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|place| &planes[place * count..][..count]);
    Some((0..count).map(|i| f32::from_le_bytes([first[i], second[i], third[i], fourth[i]])).collect())
}
