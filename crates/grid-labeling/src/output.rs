//! A tile's output: its labels, and a receipt for the rest of the record that they came with.
//!
//! Outputs are all that a client can fetch. The receipt lets it [replay](crate::audit) a tile and know that it got the
//! very note and borders from which the job's sums were made.

use seamline_model::{Label, Record, Rect, Round};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::directive::Directive;

#[derive(Serialize, Deserialize)]
struct Receipt {
    /// The round of the visit that made the labels, and what it was told.
    round: Round,
    directive: Directive,
    /// Of the note and the borders.
    hash: [u8; 16],
    /// The gap inside the tile, for people to see.
    gap: f32,
}

/// With the longest history that a directive can have.
const RECEIPT_BYTES: usize = 64;

/// The most bytes in the output of a tile.
pub(crate) fn bytes_max(pixels: usize) -> usize {
    codec::compressed_max(pixels) + RECEIPT_BYTES
}

/// The record that a tile leaves in `round`.
pub(crate) fn record<B: Serialize, N: Serialize>(
    round: Round,
    directive: &Directive,
    borders: Vec<B>,
    note: N,
    gap: f32,
    labels: &[Label],
) -> Record<B, N> {
    let hash = blake3::hash(&codec::encode(&(&note, &borders)));
    let receipt = Receipt {
        round,
        directive: directive.clone(),
        hash: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"),
        gap,
    };
    Record { borders, note, output: [codec::encode(&receipt), codec::compress(labels)].concat().into() }
}

/// The round that made an output, and its directive.
pub(crate) fn origin(output: &[u8]) -> Option<(Round, Directive)> {
    postcard::take_from_bytes::<Receipt>(output).ok().map(|(receipt, _)| (receipt.round, receipt.directive))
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
