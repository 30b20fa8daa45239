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
pub(crate) struct Planes(Vec<u8>);

impl Planes {
    pub fn new(beliefs: usize) -> Planes {
        Planes(vec![0; beliefs * PLANES])
    }

    /// Takes the beliefs of row `y`.
    pub fn put(&mut self, y: usize, row: &[f32]) {
        let beliefs = self.0.len() / PLANES;
        for (place, plane) in self.0.chunks_exact_mut(beliefs).enumerate() {
            for (byte, belief) in plane[y * row.len()..].iter_mut().zip(row) {
                // Rounding can leave a certain label a hair above 1.
                *byte = (belief.min(1.0).to_bits() >> (8 * place)) as u8;
            }
        }
    }

    /// The output, and a hash of the beliefs and whose they are.
    pub fn finish(self, tile: TileId) -> (Bytes, Digest) {
        let output = zstd::bulk::compress(&self.0, 1).expect("compression in memory");
        (output.into_boxed_slice().into(), Digest::of(&tile.0.to_le_bytes(), &self.0))
    }
}

/// A tile's beliefs, `[height][width][labels]`, from the output of its record. `None` if it is not such an output.
pub fn decode_beliefs(output: &[u8], rect: Rect, labels: usize) -> Option<Vec<f32>> {
    let count = rect.area() * labels;
    let planes = zstd::bulk::decompress(output, count * PLANES).ok().filter(|planes| planes.len() == count * PLANES)?;
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|place| &planes[place * count..][..count]);
    Some((0..count).map(|i| f32::from_le_bytes([first[i], second[i], third[i], fourth[i]])).collect())
}
