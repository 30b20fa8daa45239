//! How buckets are made: in which order variables are eliminated, and how large a cluster may grow.

use std::sync::Arc;

use seamline_model::graph::{Graph, Header, Piece};
use seamline_model::{InputError, TileId};

use super::buckets::Buckets;
use super::order;
use crate::ties::TABULATED_MAX;

/// The most entries in all clusters together, if they give the exact answer in one sweep, and if they do not.
const EXACT_ENTRIES_MAX: u64 = 1 << 22;
const ENTRIES_MAX: u64 = 1 << 19;

pub(super) struct Packing {
    /// Each variable's turn, if the graph is small. If not, a tile's inner variables go first, then all by number.
    turns: Option<Vec<u32>>,
    /// The most entries in a cluster.
    limit: u64,
    /// The most in a Potts or robust region that is written out.
    pub tabulated_max: u64,
    /// What that comes to, if the graph is small.
    pub cost: Option<Cost>,
}

/// Over all tiles. Of two costs the lesser has fewer splits, or else fewer entries.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost {
    /// The clusters that are not their variable's first.
    pub splits: u64,
    entries: u64,
    /// The most entries in one tile.
    pub tile_entries: u64,
}

impl Packing {
    /// For a graph that is not small. With many labels hardly a region could be written out, so none is.
    pub fn unplanned(header: &Header) -> Packing {
        Packing { turns: None, limit: 0, tabulated_max: if header.labels_max <= 8 { 64 } else { 0 }, cost: None }
    }

    /// The order and the limit with the fewest splits that are within the budget.
    pub fn best(graph: &dyn Graph, whole: &Piece) -> Result<Packing, InputError> {
        let pieces = (0..graph.header().tiles).map(|tile| graph.read(TileId(tile))).collect::<Result<Vec<_>, _>>()?;
        let unsplit_max = if pieces.len() == 1 { EXACT_ENTRIES_MAX } else { ENTRIES_MAX };
        let mut best = Packing::unplanned(graph.header());
        for turns in [order::least_fill(whole), (0..whole.own as u32).collect()] {
            for limit in [0].into_iter().chain((3..=EXACT_ENTRIES_MAX.ilog2()).map(|bits| 1 << bits)) {
                let packing = Packing { turns: Some(turns.clone()), limit, tabulated_max: TABULATED_MAX, cost: None };
                let cost = packing.cost_of(&pieces, whole.own);
                let fits = limit == 0 || cost.entries <= if cost.splits == 0 { unsplit_max } else { ENTRIES_MAX };
                if fits && best.cost.is_none_or(|least| cost < least) {
                    best = Packing { cost: Some(cost), ..packing };
                }
                if cost.splits == 0 || cost.entries > unsplit_max {
                    break;
                }
            }
        }
        Ok(best)
    }

    fn cost_of(&self, pieces: &[Arc<Piece>], variables: usize) -> Cost {
        let (mut cost, mut has_cluster) = (Cost::default(), vec![false; variables]);
        for piece in pieces {
            let buckets = self.buckets(piece);
            for variable in buckets.eliminated(piece).map(|variable| piece.variables[variable as usize].number) {
                cost.splits += u64::from(std::mem::replace(&mut has_cluster[variable as usize], true));
            }
            cost.entries += buckets.entries;
            cost.tile_entries = cost.tile_entries.max(buckets.entries);
        }
        cost
    }

    pub fn buckets(&self, piece: &Piece) -> Buckets {
        let mut is_shared = vec![false; piece.variables.len()];
        let cut = piece.regions.iter().filter(|region| piece.is_cut(region));
        cut.flat_map(|region| &region.scope).for_each(|&variable| is_shared[variable as usize] = true);
        let turn = |variable: u32| {
            let number = piece.variables[variable as usize].number;
            match &self.turns {
                Some(turns) => turns[number as usize].into(),
                None => u64::from(is_shared[variable as usize]) << 63 | number,
            }
        };
        Buckets::new(piece, turn, self.limit, self.tabulated_max)
    }
}
