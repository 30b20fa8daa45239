//! Where the pieces of a job's map are best painted.

use std::num::NonZero;

use seamline_model::{Order, TileId};
use serde::{Deserialize, Serialize};

use crate::api::Address;

/// Which nodes serve a job's outputs. It is only advice, since any node can gather any output.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    pub(crate) order: Order,
    /// Each node serves the tiles from its position up to that of the next. A job without a store has none.
    pub(crate) stretches: Vec<(u32, Address)>,
    /// The most cores that may work for the job at a time.
    pub cores_max: Option<NonZero<u32>>,
}

impl Whereabouts {
    /// The node that others ask for a tile's output.
    pub fn node_of(&self, tile: TileId) -> Option<&str> {
        let position = self.order.position(tile);
        let begun = self.stretches.partition_point(|&(first, _)| first <= position);
        self.stretches[..begun].last().map(|(_, node)| &**node)
    }
}
