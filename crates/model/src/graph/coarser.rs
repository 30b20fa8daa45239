//! A graph in a coarser unit, for a solver whose sums would not fit in the reader's.

use std::sync::Arc;

use super::{Couplings, FORBIDDEN, Graph, Header, Piece, Rounding, Score, Table, top};
use crate::{InputError, TileId};

/// The same graph with fewer fraction bits. Its scores are rounded up once more.
pub struct Coarser {
    graph: Arc<dyn Graph>,
    header: Header,
}

impl Coarser {
    /// Drops so many of the graph's fraction bits.
    pub fn new(graph: Arc<dyn Graph>, bits: u32) -> Coarser {
        let mut header = graph.header().clone();
        let Couplings { degree, strongest, pull } = header.couplings;
        // Each span may grow by a unit, and each member of a robust region pays a rounded cost.
        header.couplings = Couplings { degree, strongest: (strongest >> bits) + 1, pull: (pull >> bits) + degree + 1 };
        let terms = header.variables.saturating_add(header.largest.links.saturating_mul(header.tiles.into()));
        // Where a reader has added up factors that it had rounded, their sum is rounded again.
        let terms = if header.rounding.terms > 0 { header.rounding.terms.saturating_mul(2) } else { terms };
        header.rounding = Rounding { terms, least_lead: header.rounding.least_lead >> bits, ..header.rounding };
        header.largest.magnitude = (header.largest.magnitude >> bits) + 1;
        header.fraction_bits -= bits;
        Coarser { graph, header }
    }
}

impl Graph for Coarser {
    fn name(&self) -> &str {
        self.graph.name()
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn has_data(&self) -> bool {
        self.graph.has_data()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.graph.neighbours(tile)
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let mut piece = Arc::unwrap_or_clone(self.graph.read(tile)?);
        rescale(&mut piece, self.graph.header().fraction_bits, self.header.fraction_bits);
        Ok(Arc::new(piece))
    }
}

/// Takes a piece from one number of fraction bits to another. Scores are rounded up, and costs down.
pub(super) fn rescale(piece: &mut Piece, from: u32, to: u32) {
    let round_up = |score: i128| -((-score << to) >> from);
    let entry =
        |score: &mut Score| *score = if *score == FORBIDDEN { FORBIDDEN } else { round_up((*score).into()) as Score };
    let charge = |cost: &mut Score| *cost = -round_up((-*cost).into()) as Score;
    let above_tops = piece.ceiling - sum_of_tops(piece);
    piece.scores.iter_mut().chain(piece.tables.iter_mut().flatten()).for_each(entry);
    for region in &mut piece.regions {
        match &mut region.table {
            Table::Dense(_) => {}
            Table::Potts { cost } => charge(cost),
            Table::Robust { cost, cap } => [cost, cap].into_iter().for_each(charge),
        }
    }
    piece.ceiling = sum_of_tops(piece) + round_up(above_tops);
}

fn sum_of_tops(piece: &Piece) -> i128 {
    let tops: Vec<Score> = piece.tables.iter().map(|table| top(table)).collect();
    let regions =
        piece.own_regions().map(|region| if let Table::Dense(i) = region.table { tops[i as usize] } else { 0 });
    piece.own_scores().map(top).chain(regions).map(i128::from).sum()
}
