//! A tile's output: its labels, and a receipt for the rest of the record that they came with.
//!
//! Outputs are all that a client can fetch. The receipt lets it [replay](crate::audit) a tile and know that it got the
//! very note and borders from which the job's sums were made.

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::uniform::Memo;
use seamline_model::{Label, Record, Rect, Round};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::directive::Directive;
use crate::proof::Statement;

/// What a replay must know of a tile's visits, besides the model.
#[derive(Default)]
pub struct History {
    /// The round of the last, and what it was told.
    pub round: Round,
    pub directive: Directive,
    /// A bit for each of the first rounds in which it made one.
    early: u64,
    /// The round of its lift, and the advice that it followed.
    lift: Option<(Round, Bytes)>,
}

impl History {
    pub fn after(before: History, round: Round, directive: &Directive, advice: Option<Bytes>) -> History {
        let early = before.early | 1u64.checked_shl(round).unwrap_or(0);
        History {
            round,
            directive: directive.clone(),
            early,
            lift: advice.map(|advice| (round, advice)).or(before.lift),
        }
    }

    /// The last round up to this one in which the tile may have made a visit.
    pub fn last_visit(&self, round: Round) -> Round {
        match round.min(self.round) {
            round @ ..u64::BITS => (self.early & u64::MAX >> (u64::BITS - 1 - round)).checked_ilog2().unwrap_or(0),
            round => round,
        }
    }

    pub fn advice(&self, round: Round) -> Option<Bytes> {
        self.lift.as_ref().filter(|lift| lift.0 == round).map(|lift| lift.1.clone())
    }
}

/// Results of earlier releases are still read, so this keeps its layout. They have another number in the place of `early`.
#[derive(Serialize, Deserialize)]
struct Receipt {
    round: Round,
    early: [u8; 8],
    directive: Directive,
    /// Of the note and the borders.
    hash: [u8; 16],
    /// The gap inside the tile, for people to see.
    gap: f32,
}

/// A receipt is followed by this if the tile has had a lift. Its labels come next, and begin with Zstandard's own tag.
const LIFT_TAG: &[u8] = b"L";

/// The labels are followed by this and a [`Statement`]. Choose another if that or an `End` gets a new layout.
const STATEMENT_TAG: &[u8] = b"T";

/// With the longest directive and a statement, but without advice or ends.
const RECEIPT_BYTES: usize = 200;

/// The most bytes in the output of a tile, besides its advice.
pub fn bytes_max(pixels: usize) -> usize {
    codec::compressed_max(pixels) + RECEIPT_BYTES
}

/// The labels of a tile.
#[derive(Clone, Copy)]
pub enum Labels<'a> {
    /// Row by row.
    Solved(&'a [Label]),
    /// The tile has no data, so each of so many pixels has the label 0.
    Void(usize),
}

impl Labels<'_> {
    pub(crate) fn digest(self, tile: Rect) -> Digest {
        match self {
            Labels::Solved(labels) => digest_of(tile, labels),
            Labels::Void(pixels) => Digest::of_repeated(&codec::encode(&tile), 0, pixels),
        }
    }

    fn compressed(self) -> Bytes {
        thread_local!(static ZEROS: Memo<usize, Bytes> = const { Memo::empty() });
        match self {
            Labels::Solved(labels) => codec::compress(labels),
            Labels::Void(pixels) => ZEROS.with(|memo| memo.get(pixels, || codec::compress(&vec![0; pixels]))),
        }
    }
}

/// The record that a visit leaves.
pub fn record<B: Serialize, N: Serialize>(
    history: History,
    borders: Vec<B>,
    note: N,
    gap: f32,
    labels: Labels<'_>,
) -> Record<B, N> {
    let hash = blake3::hash(&codec::encode(&(&note, &borders)));
    let History { round, directive, early, lift } = history;
    let hash = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    let receipt = codec::encode(&Receipt { round, early: early.to_le_bytes(), directive, hash, gap });
    let lift = lift.map_or(Vec::new(), |lift| [LIFT_TAG, &codec::encode(&lift)].concat());
    Record { borders, note, output: [&receipt, &lift[..], &labels.compressed()].concat().into() }
}

/// The history in an output, its gap, and the code of its labels.
fn parts(output: &[u8]) -> Option<(History, f32, &[u8])> {
    let (Receipt { round, early, directive, gap, .. }, rest) = postcard::take_from_bytes(output).ok()?;
    let (lift, labels) = match rest.strip_prefix(LIFT_TAG) {
        Some(rest) => postcard::take_from_bytes(rest).map(|(lift, labels)| (Some(lift), labels)).ok()?,
        None => (None, rest),
    };
    let labels = labels.get(..zstd::zstd_safe::find_frame_compressed_size(labels).ok()?)?;
    Some((History { round, directive, early: u64::from_le_bytes(early), lift }, gap, labels))
}

/// An output up to the end of its labels.
pub(crate) fn without_statement(output: &[u8]) -> &[u8] {
    parts(output).map_or(output, |(.., labels)| &output[..labels.as_ptr_range().end.addr() - output.as_ptr().addr()])
}

/// The same output with this statement.
pub(crate) fn with_statement(output: &[u8], statement: &Statement) -> Bytes {
    [without_statement(output), STATEMENT_TAG, &codec::encode(statement)].concat().into()
}

pub(crate) fn statement(output: &[u8]) -> Option<Statement> {
    postcard::from_bytes(output[without_statement(output).len()..].strip_prefix(STATEMENT_TAG)?).ok()
}

/// A tile's part of the digest of a labeling. A pixel without data has the label 0.
pub fn digest_of(tile: Rect, labels: &[Label]) -> Digest {
    Digest::of(&codec::encode(&tile), labels)
}

/// What its pixels without data add to that. They have a bit each, from the lowest of the first byte on.
pub fn digest_of_holes(tile: Rect, bits: &[u8]) -> Digest {
    if bits.iter().all(|&byte| byte == 0) {
        Digest::default()
    } else {
        Digest::of(&codec::encode(&("holes", tile)), bits)
    }
}

/// The same if no pixel has data.
pub fn digest_of_void(tile: Rect) -> Digest {
    match (tile.area() / 8, tile.area() % 8) {
        (bytes, 0) => Digest::of_repeated(&codec::encode(&("holes", tile)), u8::MAX, bytes),
        (bytes, rest) => digest_of_holes(tile, &[vec![u8::MAX; bytes], vec![(1 << rest) - 1]].concat()),
    }
}

/// Both parts, from labels that have the value `hole` where there is no data.
pub fn digest_with_holes(tile: Rect, labels: &[Label], hole: Option<Label>) -> Digest {
    let byte = |labels: &[Label]| labels.iter().rev().fold(0, |byte, &label| byte << 1 | u8::from(Some(label) == hole));
    let solved = Vec::from_iter(labels.iter().map(|&label| if Some(label) == hole { 0 } else { label }));
    digest_of(tile, &solved).merge(digest_of_holes(tile, &Vec::from_iter(labels.chunks(8).map(byte))))
}

/// That of the tile whose output this is.
pub(crate) fn history(output: &[u8]) -> Option<History> {
    parts(output).map(|(history, ..)| history)
}

/// The gap inside a tile, without its seams, from the output of its record.
pub fn decode_gap(output: &[u8]) -> Option<f32> {
    parts(output).map(|(_, gap, _)| gap)
}

/// A tile's labels, row by row, from the output of its record. `None` if that is not the output of such a tile.
pub fn decode_labels(output: &[u8], rect: Rect) -> Option<Vec<Label>> {
    codec::inflate(parts(output)?.2, rect.area()).filter(|labels| labels.len() == rect.area())
}
