//! A tile's output. It holds one for each date, in the form that a job of a single date gives.

use bytes::Bytes;
use seamline_grid_labeling::codec::inflate;
use seamline_grid_labeling::output::{self, History};
use seamline_model::report::Digest;
use seamline_model::{Label, Rect, codec};
use serde::{Deserialize, Serialize};

/// The fingerprint of a tile without any data.
pub(crate) const NO_DATA: u64 = 0;

/// What an update must know of a tile's input.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Input {
    /// See [`Source::fingerprint`](crate::tile::Source::fingerprint).
    pub fingerprint: u64,
    /// See [`Source::pin_mask`](crate::tile::Source::pin_mask).
    pub pin_mask: Bytes,
}

/// From each date's labels, row by row, and the gap inside the tile.
pub(crate) fn encode(labels: &[Vec<Label>], gap: f32, input: Input) -> Bytes {
    let of_date = |labels: &Vec<Label>| {
        output::record(History::default(), Vec::<()>::new(), (), gap, output::Labels::Solved(labels)).output
    };
    codec::encode(&(Vec::from_iter(labels.iter().map(of_date)), input))
}

/// An empty output is that of a tile without data.
pub(crate) fn decode_input(output: &[u8]) -> Input {
    postcard::from_bytes::<(Vec<&[u8]>, Input)>(output).map(|(_, input)| input).unwrap_or_default()
}

/// One date's part of a tile's output, which can be read like that of a job of a single date. Dates count from 0.
pub fn output_of_date(output: &[u8], date: usize) -> Option<&[u8]> {
    postcard::from_bytes::<Vec<&[u8]>>(output).ok()?.get(date).copied()
}

/// A tile's labels on one date, row by row. `None` if this is not the output of such a tile.
pub fn decode_labels(output: &[u8], rect: Rect, date: usize) -> Option<Vec<Label>> {
    output::decode_labels(output_of_date(output, date)?, rect)
}

/// Whether each pixel of a tile has a pin on each of so many dates, `[pixel][date]`.
pub fn decode_pins(output: &[u8], rect: Rect, dates: usize) -> Vec<bool> {
    pins_in(&decode_input(output).pin_mask, rect.area() * dates)
}

/// The flags of a [pin mask](Input::pin_mask) that has so many.
pub(crate) fn pins_in(mask: &[u8], count: usize) -> Vec<bool> {
    let mask = inflate(mask, count.div_ceil(8)).unwrap_or_default();
    (0..count).map(|at| mask.get(at / 8).is_some_and(|byte| byte >> (at % 8) & 1 == 1)).collect()
}

/// The gap inside a tile, over all its dates.
pub fn decode_gap(output: &[u8]) -> Option<f32> {
    output::decode_gap(output_of_date(output, 0)?)
}

/// What a tile's labels on one date add to the digest of a series. A pixel without data has the label 0.
pub fn digest_of(tile: Rect, date: usize, labels: &[Label]) -> Digest {
    Digest::of(&codec::encode(&(tile, date as u64)), labels)
}
