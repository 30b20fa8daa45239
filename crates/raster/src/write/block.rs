//! What an encoder hands to whoever stores the map.

use bytes::Bytes;
use seamline_model::Rect;
use serde::{Deserialize, Serialize};

/// A part of a result, ready to be stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block(pub(super) BlockKind);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum BlockKind {
    /// A COG's block or a Zarr chunk, by its first pixel. Level 0 is the full image, and each next is half as large.
    Compressed { level: usize, top: u64, left: u64, bytes: Bytes },
    /// The piece's part of the first overview whose blocks it shares with other pieces.
    Overview { rect: Rect, pixels: Bytes },
    /// The piece's section of the map's proof, and the length of its head.
    Section(Bytes, usize),
}

impl Block {
    /// Each piece of an output that [has a proof](Output::has_proof) needs one of these. The publisher is told its first
    /// bytes, so that it need not read them back.
    pub fn section(content: Bytes, head_bytes: usize) -> Block {
        Block(BlockKind::Section(content, head_bytes))
    }
}
