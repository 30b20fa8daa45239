//! A small graph, put together again from its pieces.
//!
//! Three things are better decided with the whole graph in view: which cycles to tighten, the order of elimination, and
//! the search for a labeling. A graph that is not small does without, or decides them tile by tile.

use seamline_model::graph::{Graph, Header, Piece, Region, Score, Table};
use seamline_model::{InputError, TileId};

const VARIABLES_MAX: u64 = 1 << 16;
const TILES_MAX: u32 = 1 << 12;
const BYTES_MAX: u64 = 1 << 30;
/// Without dense tables no combination is forbidden, and the tiles do well enough alone.
const STRUCTURED_BYTES_MAX: u64 = 1 << 26;

/// Whether a program reads all of such a graph when it is made.
pub fn is_small(header: &Header) -> bool {
    let bytes = header.largest.bytes().saturating_mul(header.tiles.into());
    let bytes_max = if header.largest.entries == 0 { STRUCTURED_BYTES_MAX } else { BYTES_MAX };
    header.variables <= VARIABLES_MAX && header.tiles <= TILES_MAX && bytes <= bytes_max
}

pub(crate) struct Whole {
    /// Every variable at the place of its number. Variables and regions still name their tiles.
    pub piece: Piece,
    /// Each tile's variables.
    pub members: Vec<Vec<u32>>,
}

impl Whole {
    /// `None` if the graph is not small.
    pub fn read(graph: &dyn Graph) -> Result<Option<Whole>, InputError> {
        if !is_small(graph.header()) {
            return Ok(None);
        }
        let pieces = (0..graph.header().tiles).map(|tile| graph.read(TileId(tile))).collect::<Result<Vec<_>, _>>()?;
        let mut own: Vec<_> = pieces.iter().flat_map(|p| p.own_variables().iter().zip(p.own_scores())).collect();
        own.sort_unstable_by_key(|(variable, _)| variable.number);
        if !own.iter().map(|(variable, _)| variable.number).eq(0..graph.header().variables) {
            return Err(InputError::Invalid(format!("the tiles of {} do not hold each variable once", graph.name())));
        }
        let mut whole = Piece {
            variables: own.iter().map(|(variable, _)| **variable).collect(),
            own: own.len(),
            scores: own.iter().flat_map(|(_, scores)| scores.iter().copied()).collect::<Vec<Score>>(),
            ..Piece::default()
        };
        for piece in &pieces {
            let mut places = vec![None; piece.tables.len()];
            for region in piece.own_regions() {
                let table = match region.table {
                    Table::Dense(i) => {
                        *places[i as usize].get_or_insert_with(|| whole.add_table(piece.tables[i as usize].clone()))
                    }
                    structured => structured,
                };
                let scope =
                    region.scope.iter().map(|&variable| piece.variables[variable as usize].number as u32).collect();
                whole.regions.push(Region { scope, table, children: Vec::new(), ..*region });
            }
        }
        let numbers = |piece: &Piece| piece.own_variables().iter().map(|variable| variable.number as u32).collect();
        Ok(Some(Whole { piece: whole, members: pieces.iter().map(|piece| numbers(piece)).collect() }))
    }
}
