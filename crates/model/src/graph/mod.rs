//! The region graph: variables with any number of labels, and regions over any number of variables.
//!
//! ```text
//! score(x) = sum over variables v of scores[v, x_v]  +  sum over regions r of table_r(x_r)
//! ```
//!
//! is to be maximised. Scores are whole multiples of 2^-`fraction_bits`, rounded **up** from what the user gave, so a
//! bound on this model is a bound on the user's. A graph is never held whole: it is read a [`Piece`] at a time.

mod check;
mod coarser;
mod joined;
mod lift;
mod memory;
mod output;
mod piece;
mod seams;
mod table;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use coarser::Coarser;
pub use joined::Joined;
pub use lift::{Lift, entropy_worth};
pub use memory::MemoryGraph;
pub use output::{OUTPUT_BYTES_PER_VARIABLE, Output, decode_labels, decode_marginals, encode_labels, encode_marginals};
pub use piece::{Couplings, Extent, Features, Piece, Region, UNLABELED, Variable};
pub use seams::Seams;
pub use table::{FORBIDDEN, SCORE_MAX, SPAN_MAX, Score, Table, WIDE_BITS, top};

use crate::{InputError, TileId};

/// What every machine knows of a graph without reading any of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The number of variables, at least 1.
    pub variables: u64,
    /// The most labels that a variable has.
    pub labels_max: u32,
    /// The number of tiles. Each owns at least one variable.
    pub tiles: u32,
    /// A [`Score`] counts units of 2^-this. 0 for a model of integers, whose reports are exact integers.
    /// Below 12, no score is further from 0 than 2^32.
    pub fraction_bits: u32,
    /// If a region forbids some entry: the most by which two allowed labelings' scores can differ, in the model's own
    /// units. Evidence adds up along such regions, so a message can be as large as this.
    #[serde(default)]
    pub hard_span: Option<u64>,
    /// What was lost when the user's numbers became whole units.
    #[serde(default)]
    pub rounding: Rounding,
    /// How strongly regions act on a variable, in any piece. A graph that is made on demand, in a unit with ample room,
    /// may leave figures at 0.
    #[serde(default)]
    pub couplings: Couplings,
    /// Whether any variable or region has a counting number.
    pub has_counts: bool,
    /// The features of each variable, for learning.
    pub variable_features: u32,
    /// The features of each region, for learning.
    pub region_features: u32,
    /// No piece exceeds any of these figures.
    pub largest: Extent,
}

/// How a graph's scores differ from those that the user gave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rounding {
    /// A labeling's score, and the ceiling, are too high by less than so many units. 0 if nothing was rounded.
    pub terms: u64,
    /// The whole units by which every factor's best entries led its others. If that is 0, rounding may have made a tie.
    pub least_lead: u64,
    /// What was done to huge entries before they were rounded.
    #[serde(default)]
    pub lift: Lift,
}

impl Header {
    /// The memory that the largest piece holds.
    pub fn piece_bytes(&self) -> u64 {
        let largest = self.largest;
        let variables =
            largest.own.saturating_mul(u64::from(self.variable_features) + 1).saturating_add(largest.ghosts);
        let features = variables.saturating_add(largest.regions.saturating_mul(self.region_features.into()));
        largest.bytes().saturating_add(features.saturating_mul(4)).max(1)
    }
}

/// What a graph's [`hard_span`](Header::hard_span) is if it has one. This reads every piece.
pub fn sum_of_spans(graph: &dyn Graph) -> Result<u64, InputError> {
    let mut sum = 0;
    for tile in (0..graph.header().tiles).map(TileId) {
        sum += graph.read(tile)?.sum_of_spans();
    }
    Ok(u64::try_from(sum >> graph.header().fraction_bits).unwrap_or(u64::MAX))
}

/// A region graph, cut into tiles, that can be read or made a tile at a time.
pub trait Graph: Send + Sync {
    /// What the user calls this model, for messages.
    fn name(&self) -> &str;

    /// Its size.
    fn header(&self) -> &Header;

    /// The tiles of the tile's ghosts and perhaps a few more, in rising order. The relation is mutual. Reads nothing.
    fn neighbours(&self, tile: TileId) -> Vec<TileId>;

    /// False if it only stands in for a graph, and cannot be read. A program made with it must name the same neighbours,
    /// and add up and decide alike, but need not know its own needs.
    fn has_data(&self) -> bool {
        true
    }

    /// The part of the graph that touches a tile.
    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError>;
}
