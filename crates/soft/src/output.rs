//! A tile's output: its beliefs as `f32`, compressed with the like bytes of all of them side by side.

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Rect, TileId};

const PLANES: usize = size_of::<f32>();

/// The most bytes in an output of so many beliefs.
pub(crate) fn bytes_max(beliefs: usize) -> usize {
    zstd::zstd_safe::compress_bound(beliefs * PLANES)
}

/// The output, and a hash of the beliefs and whose they are.
pub(crate) fn encode(tile: TileId, beliefs: &[f32]) -> (Bytes, Digest) {
    let mut planes = vec![0; beliefs.len() * PLANES];
    for (place, plane) in planes.chunks_exact_mut(beliefs.len()).enumerate() {
        // Rounding can leave a certain label a hair above 1.
        plane
            .iter_mut()
            .zip(beliefs)
            .for_each(|(byte, belief)| *byte = (belief.min(1.0).to_bits() >> (8 * place)) as u8);
    }
    let output = zstd::bulk::compress(&planes, 1).expect("compression in memory");
    (output.into_boxed_slice().into(), Digest::of(&tile.0.to_le_bytes(), &planes))
}

/// A tile's beliefs, `[height][width][labels]`, from the output of its record. `None` if it is not such an output.
pub fn decode_beliefs(output: &[u8], rect: Rect, labels: usize) -> Option<Vec<f32>> {
    let count = rect.area() * labels;
    let planes = zstd::bulk::decompress(output, count * PLANES).ok().filter(|planes| planes.len() == count * PLANES)?;
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|place| &planes[place * count..][..count]);
    Some((0..count).map(|i| f32::from_le_bytes([first[i], second[i], third[i], fourth[i]])).collect())
}
