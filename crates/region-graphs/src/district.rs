//! Districts: runs of consecutive tiles that together have about as many variables as one tile of the usual size.
//!
//! Three things need a wider view than a tile of a few dozen variables gives: which cycles to tighten, the order of
//! elimination, and the search for a labeling. They are decided a district at a time. Tiles with close numbers lie
//! close together, so a district is a compact part of the graph. At the usual size each tile is a district by itself.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use seamline_model::graph::{Graph, Header, Piece, Region, Table, Variable};
use seamline_model::{InputError, TileId};

/// The most in a district of several tiles.
pub(crate) const VARIABLES_MAX: u64 = 8192;
const TILES_MAX: u64 = 256;
const BYTES_MAX: u64 = 256 << 20;

/// The most in a graph that is searched as a whole.
const SEARCHED_BYTES_MAX: u64 = 48 << 20;

/// The memory for districts that are kept at hand, beyond the last.
const RECENT_BYTES: u64 = 32 << 20;

/// Whether a program reads such a graph when it is made. That only lets it state its needs closely.
pub fn is_read_at_once(header: &Header) -> bool {
    header.variables <= VARIABLES_MAX && Districts::new(header).count == 1
}

/// How a graph's tiles fall into districts, which differ in size by a tile at most.
#[derive(Clone, Copy)]
pub(crate) struct Districts {
    tiles: u64,
    count: u64,
}

impl Districts {
    pub fn new(header: &Header) -> Districts {
        let by_variables = header.variables.div_ceil(VARIABLES_MAX);
        let tiles = u64::from(header.tiles);
        let by_bytes = header.largest.bytes().saturating_mul(tiles).div_ceil(BYTES_MAX);
        let fewest = by_variables.max(by_bytes).max(tiles.div_ceil(TILES_MAX));
        Districts::of_tiles(header, (tiles / fewest).max(1) as u32)
    }

    /// One district, if the graph has forbidden entries and is small enough. No part of it alone can tell which of its
    /// labelings the rest allows.
    pub fn for_search(header: &Header) -> Option<Districts> {
        let is_small = header.largest.bytes().saturating_mul(header.tiles.into()) <= SEARCHED_BYTES_MAX;
        (header.hard_span.is_some() && is_small).then(|| Districts::of_tiles(header, header.tiles))
    }

    /// Districts of at most so many tiles.
    pub fn of_tiles(header: &Header, tiles_max: u32) -> Districts {
        Districts { tiles: header.tiles.into(), count: header.tiles.div_ceil(tiles_max).into() }
    }

    /// The most tiles in one district.
    pub fn tiles_max(self) -> u64 {
        self.tiles.div_ceil(self.count)
    }

    /// The memory for the [recent](RecentDistricts) districts.
    pub fn recent_bytes(self, header: &Header) -> u64 {
        let recent = if self.tiles_max() > 1 { self.recent_max(header) } else { 0 };
        recent.saturating_mul(self.bytes(header))
    }

    /// What a task on one district needs besides. If all are kept at hand, that is only what it makes of the district.
    pub fn bytes_beside_recent(self, header: &Header) -> u64 {
        let are_all_kept = self.tiles_max() > 1 && self.recent_max(header) == self.count;
        self.bytes(header) / if are_all_kept { 3 } else { 1 }
    }

    fn recent_max(self, header: &Header) -> u64 {
        (RECENT_BYTES / self.bytes(header).max(1)).clamp(1, self.count)
    }

    /// The memory for one district: its pieces, the joined one, and as much again for what is made of them.
    pub fn bytes(self, header: &Header) -> u64 {
        header.largest.bytes().saturating_mul(3 * self.tiles_max())
    }

    pub fn is_whole(self) -> bool {
        self.count == 1
    }

    /// The tiles of each district.
    pub fn each(self) -> impl Iterator<Item = Range<u32>> {
        let next = move |last: &Range<u32>| (u64::from(last.end) < self.tiles).then(|| self.around(TileId(last.end)));
        std::iter::successors(Some(self.around(TileId(0))), next)
    }

    /// The tiles of the district that a tile is in.
    pub fn around(self, tile: TileId) -> Range<u32> {
        let district = u64::from(tile.0) * self.count / self.tiles;
        let first = |district: u64| (district * self.tiles).div_ceil(self.count) as u32;
        first(district)..first(district + 1)
    }
}

/// A district's pieces, and the one piece that they make together.
pub(crate) struct District {
    pub tiles: Range<u32>,
    pub pieces: Vec<Arc<Piece>>,
    /// Its own variables are the district's. Variables and regions still name their tiles.
    pub joined: Arc<Piece>,
}

impl District {
    pub fn read(graph: &dyn Graph, tiles: Range<u32>) -> Result<District, InputError> {
        let pieces = tiles.clone().map(|tile| graph.read(TileId(tile))).collect::<Result<Vec<_>, _>>()?;
        if let [piece] = &pieces[..] {
            return Ok(District::of_one(piece.clone()));
        }
        let joined = join(&pieces, &tiles).ok_or_else(|| incoherent(graph))?;
        Ok(District { tiles, pieces, joined: Arc::new(joined) })
    }

    pub fn of_one(piece: Arc<Piece>) -> District {
        District { tiles: piece.tile.0..piece.tile.0 + 1, pieces: vec![piece.clone()], joined: piece }
    }

    /// The regions that the district's tiles own.
    pub fn own_regions(&self) -> impl Iterator<Item = &Region> {
        self.joined.regions.iter().filter(|region| self.tiles.contains(&region.owner.0))
    }

    /// Whether no region joins it to the rest of the graph.
    pub fn is_isolated(&self) -> bool {
        self.joined.own == self.joined.variables.len()
    }

    /// The place in the joined piece of each variable of one tile's piece, ghosts too.
    pub fn places<'a>(&'a self, piece: &'a Piece) -> impl Iterator<Item = usize> + 'a {
        piece.variables.iter().map(|variable| place_in(&self.joined, variable).expect("it was joined"))
    }
}

fn place_in(joined: &Piece, variable: &Variable) -> Option<usize> {
    let (own, ghosts) = joined.variables.split_at(joined.own);
    let find = |among: &[Variable]| among.binary_search_by_key(&variable.number, |other| other.number).ok();
    find(own).or_else(|| Some(own.len() + find(ghosts)?))
}

pub(crate) fn incoherent(graph: &dyn Graph) -> InputError {
    InputError::Invalid(format!("the tiles of {} do not hold each variable once", graph.name()))
}

/// `None` if the pieces contradict each other.
pub(crate) fn join(pieces: &[Arc<Piece>], tiles: &Range<u32>) -> Option<Piece> {
    join_by(pieces, |variable| tiles.contains(&variable.tile.0))
}

/// The same for pieces that need not be whole tiles.
pub(crate) fn join_by(pieces: &[Arc<Piece>], is_own: impl Fn(&Variable) -> bool) -> Option<Piece> {
    let mut own: Vec<_> =
        pieces.iter().flat_map(|piece| piece.own_variables().iter().zip(piece.own_scores())).collect();
    own.sort_unstable_by_key(|(variable, _)| variable.number);
    if !own.is_sorted_by(|(one, _), (next, _)| one.number < next.number) {
        return None;
    }
    let outside = pieces.iter().flat_map(|piece| &piece.variables).filter(|variable| !is_own(variable));
    let ghosts: BTreeMap<u64, Variable> = outside.map(|variable| (variable.number, *variable)).collect();
    let mut joined = Piece {
        variables: own.iter().map(|(variable, _)| **variable).chain(ghosts.into_values()).collect(),
        own: own.len(),
        scores: own.iter().flat_map(|(_, scores)| scores.iter().copied()).collect(),
        ..Piece::default()
    };
    let mut regions = BTreeMap::new();
    for piece in pieces {
        let places: Vec<usize> = piece.variables.iter().map(|it| place_in(&joined, it)).collect::<Option<_>>()?;
        let mut tables = vec![None; piece.tables.len()];
        for region in &piece.regions {
            if regions.contains_key(&region.number) {
                continue;
            }
            let table = match region.table {
                Table::Dense(i) => {
                    *tables[i as usize].get_or_insert_with(|| joined.add_table(piece.tables[i as usize].clone()))
                }
                structured => structured,
            };
            let scope = region.scope.iter().map(|&variable| places[variable as usize] as u32).collect();
            regions.insert(region.number, Region { scope, table, children: Vec::new(), ..*region });
        }
    }
    joined.regions = regions.into_values().collect();
    Some(joined)
}

/// What has lately been worked out for districts of several tiles, each of which would otherwise work it out again.
pub(crate) struct RecentDistricts<T>(Mutex<VecDeque<(u32, Slot<T>)>>);

type Slot<T> = Arc<OnceLock<Result<Arc<T>, InputError>>>;

impl<T> Default for RecentDistricts<T> {
    fn default() -> Self {
        RecentDistricts(Mutex::default())
    }
}

impl<T> RecentDistricts<T> {
    /// `work` must depend on the district alone. `piece` is that of the tile which asks.
    pub fn get(
        &self,
        graph: &dyn Graph,
        districts: Districts,
        piece: &Arc<Piece>,
        work: impl FnOnce(District) -> T,
    ) -> Result<Arc<T>, InputError> {
        let tiles = districts.around(piece.tile);
        if tiles.len() == 1 {
            return Ok(Arc::new(work(District::of_one(piece.clone()))));
        }
        let first = tiles.start;
        let slot = self.slot(first, districts.recent_max(graph.header()));
        let value = slot.get_or_init(|| District::read(graph, tiles).map(work).map(Arc::new)).clone();
        if value.is_err() {
            // The input may be readable when it is tried again.
            self.0.lock().expect("nothing panics under it").retain(|(other, _)| *other != first);
        }
        value
    }

    fn slot(&self, first_tile: u32, slots_max: u64) -> Slot<T> {
        let mut slots = self.0.lock().expect("nothing panics under it");
        let known = slots.iter().position(|(other, _)| *other == first_tile);
        let (_, slot) = known.and_then(|place| slots.remove(place)).unwrap_or_default();
        slots.push_front((first_tile, slot.clone()));
        slots.truncate(slots_max as usize);
        slot
    }
}
