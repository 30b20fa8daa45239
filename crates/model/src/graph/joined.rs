//! Several graphs side by side, as one. This is how a set of scenes is learned from.

use std::sync::Arc;

use super::coarser::rescale;
use super::{Graph, Header, Piece, SCORE_MAX};
use crate::{InputError, TileId};

/// Graphs that share no region. The variables and tiles of each follow those of the one before.
pub struct Joined {
    name: String,
    header: Header,
    parts: Vec<Part>,
}

struct Part {
    graph: Arc<dyn Graph>,
    first_tile: u32,
    first_variable: u64,
}

impl Joined {
    /// Joins at least one graph. All must have the same features, and scores go to the coarsest of their scales.
    pub fn new(name: &str, graphs: Vec<Arc<dyn Graph>>) -> Result<Joined, InputError> {
        let first = graphs.first().ok_or_else(|| InputError::Invalid(format!("{name} holds no graph")))?.clone();
        let (mut header, mut parts) = (Header { variables: 0, tiles: 0, ..first.header().clone() }, Vec::new());
        for graph in graphs {
            let part = graph.header().clone();
            if (part.variable_features, part.region_features) != (header.variable_features, header.region_features) {
                let (one, other) = (graph.name(), first.name());
                return Err(InputError::Invalid(format!(
                    "{one} does not have as many features as {other}; give all the same"
                )));
            }
            parts.push(Part { graph, first_tile: header.tiles, first_variable: header.variables });
            let too_many = || InputError::Invalid(format!("{name} has too many tiles; give it a larger --tile"));
            header.tiles = header.tiles.checked_add(part.tiles).ok_or_else(too_many)?;
            header.variables += part.variables;
            header.labels_max = header.labels_max.max(part.labels_max);
            header.hard_span = header.hard_span.max(part.hard_span);
            header.has_counts |= part.has_counts;
            header.largest = header.largest.max(part.largest);
            if part.fraction_bits != header.fraction_bits {
                // A model of integers has room for 12 bits more.
                header.fraction_bits = header.fraction_bits.min(part.fraction_bits).max(12);
                header.largest.magnitude = SCORE_MAX as u64;
            }
        }
        Ok(Joined { name: name.to_owned(), header, parts })
    }

    fn locate(&self, tile: TileId) -> (&Part, TileId) {
        let part = &self.parts[self.parts.partition_point(|part| part.first_tile <= tile.0) - 1];
        (part, TileId(tile.0 - part.first_tile))
    }
}

impl Graph for Joined {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        let (part, tile) = self.locate(tile);
        part.graph.neighbours(tile).into_iter().map(|other| TileId(part.first_tile + other.0)).collect()
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let (part, within) = self.locate(tile);
        let mut piece = Arc::unwrap_or_clone(part.graph.read(within)?);
        rescale(&mut piece, part.graph.header().fraction_bits, self.header.fraction_bits);
        piece.tile = tile;
        for variable in &mut piece.variables {
            variable.number += part.first_variable;
            variable.tile.0 += part.first_tile;
        }
        for region in &mut piece.regions {
            region.owner.0 += part.first_tile;
        }
        Ok(Arc::new(piece))
    }
}
