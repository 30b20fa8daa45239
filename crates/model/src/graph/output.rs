//! A tile's part of the answer, as bytes. Both kinds follow the order of the tile's own variables.

use bytes::Bytes;

use super::Header;

impl Header {
    /// The bytes of one label, in a tile's output and in a `.npy` file.
    pub fn label_bytes(&self) -> usize {
        match self.labels_max {
            0..=0x100 => 1,
            0x101..=0x1_0000 => 2,
            _ => 4,
        }
    }
}

/// The output of a labeling.
pub fn encode_labels(header: &Header, labels: &[u32]) -> Bytes {
    let width = header.label_bytes();
    labels.iter().flat_map(|label| label.to_le_bytes().into_iter().take(width)).collect()
}

/// The inverse of [`encode_labels`].
pub fn decode_labels(header: &Header, output: &[u8]) -> Vec<u32> {
    let label = |bytes: &[u8]| bytes.iter().rev().fold(0, |label, &byte| label << 8 | u32::from(byte));
    output.chunks_exact(header.label_bytes()).map(label).collect()
}

/// The output of marginals: the probability of each label of each own variable, end to end.
pub fn encode_marginals(probabilities: &[f32]) -> Bytes {
    probabilities.iter().flat_map(|probability| probability.to_le_bytes()).collect()
}

/// The inverse of [`encode_marginals`].
pub fn decode_marginals(output: &[u8]) -> Vec<f32> {
    output.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect()
}
