//! A graph that fits in memory, cut into pieces.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;

use super::table::{span, top};
use super::{
    Couplings, Extent, FORBIDDEN, Features, Graph, Header, Piece, Region, Rounding, Score, Table, Variable,
    decode_labels,
};
use crate::{InputError, TileId};

/// A graph whose pieces are all in memory.
///
/// ```
/// use seamline_model::graph::{Graph, MemoryGraph, Piece, Table};
///
/// let mut whole = Piece::default();
/// let ends = [whole.add_variable(&[3, 0]), whole.add_variable(&[0, 2, 1])];
/// whole.add_region(&ends, Table::Potts { cost: 4 });
/// assert_eq!(whole.score(&[0, 1]), Some(1));
/// assert_eq!(MemoryGraph::in_ranges(&whole, 0, 1).header().tiles, 2);
/// ```
#[derive(Clone, Debug)]
pub struct MemoryGraph {
    name: String,
    header: Header,
    pieces: Vec<Arc<Piece>>,
}

impl MemoryGraph {
    /// Cuts a whole graph. `tile_of` has each variable's tile, and leaves out no tile below its largest.
    pub fn split(name: &str, whole: &Piece, fraction_bits: u32, tile_of: &[u32]) -> MemoryGraph {
        let Ok(graph) = MemoryGraph::try_split(name, whole, fraction_bits, tile_of, |_| Ok::<(), Infallible>(()));
        graph
    }

    /// The same, but `admit` sees each piece and may stop it. Every tile that a region touches gets a copy of it, so
    /// the pieces can be far larger than the whole.
    pub fn try_split<E>(
        name: &str,
        whole: &Piece,
        fraction_bits: u32,
        tile_of: &[u32],
        mut admit: impl FnMut(&Piece) -> Result<(), E>,
    ) -> Result<MemoryGraph, E> {
        let cutter = Cutter::new(whole, tile_of);
        let mut pieces = Vec::new();
        for tile in 0..cutter.own.len() {
            let piece = cutter.piece(tile);
            admit(&piece)?;
            pieces.push(piece);
        }
        // Factors that were merged into one variable's scores had a higher ceiling than their sum has.
        pieces[0].ceiling += whole.ceiling - pieces.iter().map(|piece| piece.ceiling).sum::<i128>();
        let header = Header {
            variables: whole.own as u64,
            labels_max: whole.variables.iter().map(|variable| variable.labels).max().unwrap_or(1),
            tiles: pieces.len() as u32,
            fraction_bits,
            hard_span: hard_span(whole, fraction_bits),
            rounding: Rounding::default(),
            couplings: pieces.iter().map(Piece::couplings).fold(Couplings::default(), Couplings::max),
            has_counts: whole.has_counts(),
            variable_features: width(&whole.features.variables, whole.own) as u32,
            region_features: width(&whole.features.regions, whole.regions.len()) as u32,
            largest: pieces.iter().map(Piece::extent).fold(Extent::default(), Extent::max),
        };
        Ok(MemoryGraph { name: name.to_owned(), header, pieces: pieces.into_iter().map(Arc::new).collect() })
    }

    /// Cuts a whole graph into runs of `tile` variables, whatever that does to the cut.
    pub fn in_ranges(whole: &Piece, fraction_bits: u32, tile: usize) -> MemoryGraph {
        let tile_of: Vec<u32> = (0..whole.own).map(|variable| (variable / tile) as u32).collect();
        MemoryGraph::split("a graph in memory", whole, fraction_bits, &tile_of)
    }

    /// The same graph, as the rounding of the user's.
    pub fn with_rounding(mut self, rounding: Rounding) -> MemoryGraph {
        self.header.rounding = rounding;
        self
    }

    /// Each tile's piece.
    pub fn pieces(&self) -> &[Arc<Piece>] {
        &self.pieces
    }

    /// The label of each variable, from every tile's output of a labeling.
    pub fn labels(&self, outputs: &[Bytes]) -> Vec<u32> {
        let mut labels = vec![0; self.header.variables as usize];
        for output in outputs {
            let output = decode_labels(&self.header, output).expect("the outputs are this graph's");
            output
                .variables
                .iter()
                .zip(output.values)
                .for_each(|(&(number, _), label)| labels[number as usize] = label);
        }
        labels
    }
}

impl Graph for MemoryGraph {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.pieces[tile.0 as usize].neighbours()
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        Ok(self.pieces[tile.0 as usize].clone())
    }
}

/// See [`Header::hard_span`].
fn hard_span(whole: &Piece, fraction_bits: u32) -> Option<u64> {
    whole.tables.iter().any(|table| table.contains(&FORBIDDEN)).then(|| {
        let sum: u128 = whole.own_scores().map(span).chain(whole.region_spans()).map(|span| span as u128).sum();
        u64::try_from(sum >> fraction_bits).unwrap_or(u64::MAX)
    })
}

/// A whole graph, indexed by tile.
struct Cutter<'a> {
    whole: &'a Piece,
    tile_of: &'a [u32],
    scores: Vec<&'a [Score]>,
    table_tops: Vec<Score>,
    degrees: Vec<u32>,
    /// Each tile's variables.
    own: Vec<Vec<u32>>,
    /// The regions that hold a variable of each tile.
    touching: Vec<Vec<u32>>,
}

impl<'a> Cutter<'a> {
    fn new(whole: &'a Piece, tile_of: &'a [u32]) -> Self {
        let tiles = tile_of.iter().max().map_or(1, |&last| last as usize + 1);
        let (mut own, mut touching) = (vec![Vec::new(); tiles], vec![Vec::new(); tiles]);
        (0..).zip(tile_of).for_each(|(variable, &tile)| own[tile as usize].push(variable));
        let mut degrees = vec![0; whole.own];
        for (place, region) in (0..).zip(&whole.regions) {
            for &variable in &region.scope {
                degrees[variable as usize] += 1;
                touching[tile_of[variable as usize] as usize].push(place);
            }
        }
        let table_tops = whole.tables.iter().map(|table| top(table)).collect();
        Cutter { whole, tile_of, scores: whole.own_scores().collect(), table_tops, degrees, own, touching }
    }

    fn piece(&self, tile: usize) -> Piece {
        let (whole, own) = (self.whole, &self.own[tile]);
        let regions = self.with_descendants(&self.touching[tile]);
        let sources = || regions.iter().map(|&region| &whole.regions[region as usize]);
        let is_ghost = |variable: &u32| self.tile_of[*variable as usize] as usize != tile;
        let ghosts = sorted(sources().flat_map(|region| region.scope.iter().copied()).filter(is_ghost));
        let tables =
            sorted(sources().filter_map(|r| if let Table::Dense(table) = r.table { Some(table) } else { None }));
        let variables = [&own[..], &ghosts].concat();

        let local = |v: &u32| if is_ghost(v) { own.len() as u32 + place(&ghosts, *v) } else { place(own, *v) };
        let region = |source: &Region| Region {
            scope: source.scope.iter().map(local).collect(),
            table: if let Table::Dense(table) = source.table {
                Table::Dense(place(&tables, table))
            } else {
                source.table
            },
            children: source.children.iter().map(|&child| place(&regions, child)).collect(),
            owner: self.owner(source),
            ..*source
        };
        let variable = |&v: &u32| Variable { tile: TileId(self.tile_of[v as usize]), ..whole.variables[v as usize] };
        let own_scores = || own.iter().map(|&variable| self.scores[variable as usize]);
        let owned_tops =
            sources().filter(|source| self.owner(source).0 as usize == tile).map(|source| match source.table {
                Table::Dense(table) => self.table_tops[table as usize],
                Table::Potts { .. } | Table::Robust { .. } => 0,
            });
        Piece {
            tile: TileId(tile as u32),
            variables: variables.iter().map(variable).collect(),
            own: own.len(),
            scores: own_scores().flatten().copied().collect(),
            regions: sources().map(region).collect(),
            tables: tables.iter().map(|&table| whole.tables[table as usize].clone()).collect(),
            ceiling: own_scores().map(top).chain(owned_tops).map(i128::from).sum(),
            features: Features {
                variables: rows(&whole.features.variables, whole.own, own),
                regions: rows(&whole.features.regions, whole.regions.len(), &regions),
                annotations: rows(&whole.features.annotations, whole.own, &variables),
            },
        }
    }

    /// The tile of the variable that is in the fewest regions, so that a hub's tile is not left with all its spokes.
    fn owner(&self, region: &Region) -> TileId {
        let quietest = region.scope.iter().min_by_key(|&&variable| self.degrees[variable as usize]);
        TileId(self.tile_of[*quietest.expect("a region has variables") as usize])
    }

    fn with_descendants(&self, regions: &[u32]) -> Vec<u32> {
        let children = |&region: &u32| self.whole.regions[region as usize].children.iter().copied();
        let (mut all, mut generation) = (Vec::new(), sorted(regions.iter().copied()));
        while !generation.is_empty() {
            all.extend(&generation);
            generation = sorted(generation.iter().flat_map(children));
        }
        sorted(all.into_iter())
    }
}

fn sorted(numbers: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut numbers: Vec<u32> = numbers.collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

fn place(sorted: &[u32], number: u32) -> u32 {
    sorted.binary_search(&number).expect("the list was made from these numbers") as u32
}

fn width<T>(array: &[T], rows: usize) -> usize {
    array.len().checked_div(rows).unwrap_or(0)
}

/// The `chosen` rows of an array that has `count` of them, or is empty.
fn rows<T: Copy>(array: &[T], count: usize, chosen: &[u32]) -> Vec<T> {
    let width = width(array, count);
    chosen.iter().flat_map(|&row| &array[row as usize * width..][..width]).copied().collect()
}
