//! What a result holds, and how it is cut up.

use std::borrow::Cow;

use seamline_model::Rect;

use crate::{Georef, Legend, rects};

/// The label of a pixel without data.
pub const NO_CLASS: u8 = 255;

/// A result is cut about so many times along its longer side, into pieces with sides in this range.
const PIECES_ALONG: usize = 32;
const PIECE_SIDES: std::ops::RangeInclusive<usize> = 1024..=8192;

/// Each chunk of a Zarr store costs requests, and each byte in it costs whoever reads a pixel. So it grows until there are
/// about so many along a side or it has so many bytes, and in a huge result further still.
const CHUNKS_ALONG_AND_BYTES: [(usize, usize); 2] = [(PIECES_ALONG, 16 << 20), (128, 64 << 20)];

/// The most bytes in a block before it is compressed, and its usual side.
const BLOCK_BYTES_MAX: usize = 4 << 20;
const BLOCK_SIDE: usize = 512;

/// What made a result, by name.
pub type Provenance = serde_json::Map<String, serde_json::Value>;

/// What each pixel of a result holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// One of so many classes, as a byte. The file holds its [code](seamline_io::CodeTable).
    Labels(usize),
    /// An `f32` for each of so many classes.
    Marginals(usize),
    /// One `f32`.
    Confidence,
    /// Three, which are whole numbers: when it last changed, and the codes of its classes before and since.
    Change,
}

/// A result, all but its pixels.
#[derive(Clone, Debug)]
pub struct Product {
    /// Its rows.
    pub height: usize,
    /// Its columns.
    pub width: usize,
    /// What a pixel holds.
    pub content: Content,
    /// Whether [`NO_CLASS`] or NaN may stand for no data.
    pub has_holes: bool,
    /// Where it lies.
    pub georef: Georef,
    /// Its classes.
    pub legend: Legend,
}

impl Content {
    pub(super) fn bands(self) -> usize {
        match self {
            Content::Labels(_) | Content::Confidence => 1,
            Content::Marginals(classes) => classes,
            Content::Change => 3,
        }
    }

    /// One value of a pixel without data.
    pub(super) fn blank(self) -> Vec<u8> {
        if let Content::Labels(_) = self { vec![NO_CLASS] } else { f32::NAN.to_ne_bytes().into() }
    }

    pub(super) fn pixel_bytes(self) -> usize {
        self.bands() * self.blank().len()
    }

    /// The side of a COG's block.
    pub(super) fn block(self) -> usize {
        BLOCK_SIDE.min(self.side_with(BLOCK_BYTES_MAX))
    }

    /// That of the largest square that has no more bytes.
    fn side_with(self, bytes: usize) -> usize {
        1 << (bytes / self.pixel_bytes()).isqrt().ilog2()
    }
}

impl Product {
    pub(super) fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.height, width: self.width }
    }

    pub(super) fn window(&self, rect: Rect) -> Product {
        let georef = self.georef.window(rect.top, rect.left);
        Product { height: rect.height, width: rect.width, georef, ..self.clone() }
    }

    /// Whether the file holds labels, and needs 16 bits for each.
    pub(super) fn has_wide_codes(&self) -> bool {
        matches!(self.content, Content::Labels(_)) && self.legend.code_table().is_wide()
    }

    /// The bytes that a file holds for some labels.
    pub(super) fn codes_of<'a>(&self, labels: &'a [u8]) -> Cow<'a, [u8]> {
        let codes = self.legend.code_table();
        if codes.is_identity() { labels.into() } else { codes.encode(labels).into() }
    }

    /// As GDAL writes it.
    pub(super) fn nodata(&self) -> Option<&'static str> {
        match self.content {
            Content::Labels(classes) if classes > NO_CLASS.into() => None,
            Content::Labels(_) => self.has_holes.then_some(if self.has_wide_codes() { "65535" } else { "255" }),
            // A held map may lack labels that its series has.
            Content::Change => Some("nan"),
            _ => self.has_holes.then_some("nan"),
        }
    }

    /// The side of a Zarr store's chunk. It divides that of a piece.
    pub(super) fn chunk_side(&self) -> usize {
        let sides =
            CHUNKS_ALONG_AND_BYTES.map(|(along, bytes)| self.side_for(along).min(self.content.side_with(bytes)));
        sides.into_iter().fold(self.content.block(), usize::max)
    }

    pub(super) fn chunks_of(&self, piece: Rect) -> impl Iterator<Item = Rect> {
        rects::parts(piece, self.chunk_side(), self.chunk_side())
    }

    /// The side of its [pieces](Product::pieces).
    pub fn piece_side(&self) -> usize {
        self.side_for(PIECES_ALONG).clamp(*PIECE_SIDES.start(), *PIECE_SIDES.end())
    }

    /// How many [pieces](Product::pieces) it has room for.
    pub fn piece_count(&self) -> usize {
        self.height.div_ceil(self.piece_side()) * self.width.div_ceil(self.piece_side())
    }

    fn side_for(&self, cuts: usize) -> usize {
        (self.height.max(self.width) / cuts).next_power_of_two()
    }

    /// The sides of its pieces, blocks and chunks. Machines that write one result must agree on them.
    pub fn layout(&self) -> [usize; 3] {
        [self.piece_side(), self.content.block(), self.chunk_side()]
    }

    /// The squares that are written independently of each other, in [Z order](z_order).
    pub fn pieces(&self) -> Vec<Rect> {
        let side = self.piece_side();
        let mut pieces: Vec<_> = rects::parts(self.extent(), side, side).collect();
        pieces.sort_by_cached_key(|piece| z_order(piece.top, piece.left));
        pieces
    }

    /// Whether this is one of the [pieces](Product::pieces).
    pub fn has_piece(&self, piece: Rect) -> bool {
        let side = self.piece_side();
        let is_aligned = |start: u64, end: usize| start < end as u64 && start.is_multiple_of(side as u64);
        is_aligned(piece.top, self.height)
            && is_aligned(piece.left, self.width)
            && Rect { height: side, width: side, ..piece }.intersection(self.extent()) == Some(piece)
    }
}

/// Sorts pixels so that each square of a quadtree is complete before the next begins.
pub fn z_order(row: u64, column: u64) -> u64 {
    (0..32).fold(0, |rank, bit| rank | (row >> bit & 1) << (2 * bit + 1) | (column >> bit & 1) << (2 * bit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_block_or_chunk_lies_in_two_pieces() {
        for content in [Content::Labels(180), Content::Confidence, Content::Marginals(3), Content::Marginals(256)] {
            for width in [1, 2100, 33_000, 70_000, 200_000, 5_000_000] {
                let (georef, legend) = (Georef::default(), Legend::default());
                let product = Product { height: 9, width, content, has_holes: false, georef, legend };
                for (side, bytes_max) in [(content.block(), BLOCK_BYTES_MAX), (product.chunk_side(), 64 << 20)] {
                    assert!(product.piece_side().is_multiple_of(side));
                    assert!(side * side * content.pixel_bytes() <= bytes_max);
                }
                assert!(product.pieces().into_iter().all(|piece| product.has_piece(piece)));
                assert!(!product.has_piece(Rect { left: 1, ..product.pieces()[0] }));
            }
        }
    }
}
