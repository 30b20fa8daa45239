//! Where region graphs come from: UAI files, folders of chunks and the built-in map of parcels.
//!
//! A [`GraphSource`] is made once, checks its input and settles the tiles. Each machine opens it and reads only the
//! pieces that it needs.

mod bisection;
mod chunks;
mod fixed;
mod parcels;
mod partition;
mod source;
mod tokens;
mod uai;

use seamline_model::InputError;
use seamline_model::graph::{MemoryGraph, Piece, Rounding};

pub use chunks::{export, linked_chunks, manifest_beside};
pub use fixed::Precision;
pub use parcels::ParcelMap;
pub use source::{GraphSource, Options, TILE};
pub use uai::read_uai;

use crate::Size;

/// A graph in memory that has not been cut into tiles yet.
#[derive(Clone, Debug, PartialEq)]
pub struct Whole {
    /// What the user calls it.
    pub name: String,
    /// All of it, as the piece of one tile.
    pub graph: Piece,
    /// Its scores count units of 2^-this.
    pub fraction_bits: u32,
    /// What it lost to that unit.
    pub rounding: Rounding,
}

impl Whole {
    /// Cuts it into tiles of at most `tile` variables, across few regions. Nothing else decides the tiles.
    pub fn cut(&self, tile: u64) -> MemoryGraph {
        self.cut_within(tile, u64::MAX).expect("there is no limit")
    }

    /// The same, unless the pieces would not fit in `memory_bytes` beside the whole.
    fn cut_within(&self, tile: u64, memory_bytes: u64) -> Result<MemoryGraph, InputError> {
        let tile_of = partition::partition(&self.graph, tile.clamp(1, self.graph.own as u64) as usize);
        let mut budget = Budget::new(memory_bytes);
        let graph = MemoryGraph::try_split(&self.name, &self.graph, self.fraction_bits, &tile_of, |piece| {
            let features = size_of_val(&piece.features.variables[..]) + size_of_val(&piece.features.regions[..]);
            let bytes = piece.extent().bytes() + (size_of::<Piece>() + features) as u64;
            budget.take(bytes, 1, || format!("{} in tiles of {tile} variables", self.name))
        })?;
        Ok(graph.with_rounding(self.rounding))
    }
}

/// The memory that is left for a graph that is read whole. It is asked before each allocation that the input sizes.
#[derive(Clone)]
struct Budget {
    available: u64,
    needed: u128,
}

impl Budget {
    /// A graph is held as it was read, in fixed point, and in pieces.
    const COPIES: u128 = 3;

    fn new(available: u64) -> Budget {
        Budget { available, needed: 0 }
    }

    /// Takes room for `count` things of `bytes` each, or refuses and says that they were for `what`.
    fn take(&mut self, count: u64, bytes: usize, what: impl FnOnce() -> String) -> Result<(), InputError> {
        self.needed += u128::from(count) * bytes as u128 * Self::COPIES;
        if self.needed <= u128::from(self.available) {
            return Ok(());
        }
        let needed = u64::try_from(self.needed).map_or("more than 16 EiB".to_owned(), |bytes| Size(bytes).exactly());
        Err(InputError::TooLarge(format!(
            "memory: {} would not fit: up to there the model needs {needed}, and {} are available",
            what(),
            Size(self.available).exactly()
        )))
    }
}
