//! A tile's output: its labels, and a receipt for the rest of the record that they came with.
//!
//! Outputs are all that a client can fetch. The receipt lets it [replay](crate::audit) a tile and know that it got the
//! very note and borders from which the job's sums were made.

use seamline_model::{Label, Record, Rect, Round};
use serde::{Deserialize, Serialize};

use crate::codec;

#[derive(Serialize, Deserialize)]
struct Receipt {
    round: Round,
    /// Of the note and the borders.
    hash: [u8; 16],
    /// The gap inside the tile, for people to see.
    gap: f32,
}

/// The most bytes in the output of a tile.
pub(crate) fn bytes_max(pixels: usize) -> usize {
    codec::compressed_max(pixels) + size_of::<Receipt>() + 1
}

/// The record that a tile leaves in `round`.
pub(crate) fn record<B: Serialize, N: Serialize>(
    round: Round,
    borders: Vec<B>,
    note: N,
    gap: f32,
    labels: &[Label],
) -> Record<B, N> {
    seal(round, borders, note, gap, &codec::compress(labels))
}

/// The same, with the labels of an earlier output.
pub(crate) fn renew<B: Serialize, N: Serialize>(round: Round, borders: Vec<B>, note: N, output: &[u8]) -> Record<B, N> {
    let (receipt, labels) = postcard::take_from_bytes::<Receipt>(output).expect("an output of this version");
    seal(round, borders, note, receipt.gap, labels)
}

fn seal<B: Serialize, N: Serialize>(round: Round, borders: Vec<B>, note: N, gap: f32, labels: &[u8]) -> Record<B, N> {
    let hash = blake3::hash(&codec::encode(&(&note, &borders)));
    let receipt = Receipt { round, hash: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"), gap };
    Record { borders, note, output: [&codec::encode(&receipt), labels].concat().into() }
}

/// The round that made an output.
pub(crate) fn round(output: &[u8]) -> Option<Round> {
    postcard::take_from_bytes::<Receipt>(output).ok().map(|(receipt, _)| receipt.round)
}

/// The gap inside a tile, without its seams, from the output of its record.
pub fn decode_gap(output: &[u8]) -> Option<f32> {
    postcard::take_from_bytes::<Receipt>(output).ok().map(|(receipt, _)| receipt.gap)
}

/// A tile's labels, row by row, from the output of its record. `None` if that is not the output of such a tile.
pub fn decode_labels(output: &[u8], rect: Rect) -> Option<Vec<Label>> {
    let (_, labels) = postcard::take_from_bytes::<Receipt>(output).ok()?;
    codec::inflate(labels, rect.area()).filter(|labels| labels.len() == rect.area())
}
