//! Whether a graph allows any labeling. Messages find only the contradictions that lie along a tree, and a graph
//! without a labeling has no marginals. So one tile of each district searches for one, before the first round.

use fastrand::Rng;
use seamline_model::graph::{Graph, Piece};
use seamline_model::{InputError, TileId};

use crate::district::{District, Districts};
use crate::search::{Outcome, Search};

/// The table entries that the search may spend.
const BUDGET: u64 = 1 << 28;

/// What a tile has found out.
#[derive(Default)]
pub(super) struct Finding {
    /// It is proven that no labeling is allowed.
    pub is_infeasible: bool,
    /// The search gave up, or could not see all that its labels must agree with.
    pub is_in_doubt: bool,
}

/// The districts that are searched.
pub(super) fn districts(graph: &dyn Graph) -> Districts {
    Districts::for_search(graph.header()).unwrap_or(Districts::new(graph.header()))
}

pub(super) fn search(graph: &dyn Graph, tile: TileId) -> Result<Finding, InputError> {
    let tiles = districts(graph).around(tile);
    if graph.header().hard_span.is_none() || tile.0 != tiles.start {
        return Ok(Finding::default());
    }
    let district = District::read(graph, tiles)?;
    // A ghost may take any label, so what is impossible here is impossible in the whole graph.
    let mut piece = Piece::clone(&district.joined);
    let ghost_labels: usize = piece.variables[piece.own..].iter().map(|ghost| ghost.labels as usize).sum();
    piece.scores.resize(piece.scores.len() + ghost_labels, 0);
    piece.own = piece.variables.len();
    let outcome = Search::new(&piece, vec![0; piece.own]).find_allowed(&mut Rng::with_seed(0), BUDGET);
    Ok(Finding {
        is_infeasible: outcome == Outcome::Impossible,
        is_in_doubt: outcome == Outcome::OutOfBudget || !district.is_isolated(),
    })
}
