//! A part of what a series keeps for its updates. It is stored with the first map, and sent to the nodes as it is.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Rect, TileId};
use serde::{Deserialize, Serialize};

/// Raise it when a section, the index or a tile's output gets another layout, or the same input another fingerprint.
const FORMAT: u8 = 1;

/// The first row and column of a square.
pub(crate) type Corner = (u64, u64);

/// The outputs of the tiles that begin in one square.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Section(pub BTreeMap<TileId, Bytes>);

/// That of the square of this side in which a tile begins.
pub(crate) fn corner_around(tile: Rect, side: u64) -> Corner {
    (tile.top - tile.top % side, tile.left - tile.left % side)
}

/// With the format and a checksum.
pub(crate) fn sealed(body: &[u8]) -> Bytes {
    [&[FORMAT], &blake3::hash(body).as_bytes()[..], body].concat().into()
}

pub(crate) fn unsealed(content: &[u8]) -> Option<&[u8]> {
    let (hash, body) = content.strip_prefix(&[FORMAT])?.split_first_chunk::<32>()?;
    (blake3::hash(body) == *hash).then_some(body)
}

impl Section {
    pub fn decode(content: &[u8]) -> Option<Section> {
        postcard::from_bytes(unsealed(content)?).ok()
    }

    pub fn encode(&self) -> Bytes {
        sealed(&postcard::to_stdvec(self).expect("it is plain data"))
    }

    pub fn output(&self, tile: TileId) -> Bytes {
        self.0.get(&tile).cloned().unwrap_or_default()
    }
}
