//! A stand-in for a real network's output in an object store, for [timing](crate::timing).
//!
//! Two fifths of the frame have no data, towns are three times as dear as the country, and a bay is flat. Round 1 solves
//! every tile with data, and reads its rim too. Then a tree of tiles works alone, until the flat tiles are solved again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use seamline_model::{Effort, Needs, Round, TileId, Tiling};

use crate::agenda::{MILLI, Micros};
use crate::dice::mix;
use crate::toy::Toy;

/// The side of a tile, and of a stored chunk.
pub const TILE: u64 = 512;
/// The round in which flat tiles are solved again, and the last in which some are polished.
const FLAT_ROUND: Round = 9;
const LAST_ROUND: Round = 12;
/// How many tiles have one parent in the tree.
const BRANCHES: u32 = 64;
/// A request to the store takes this long, and a node keeps so many chunks.
pub const LATENCY: Micros = 100 * MILLI;
const CHUNKS_KEPT: usize = 256;
/// What it takes a core to fetch and decode one.
const DECODING: Micros = 35 * MILLI;
/// The length of a chunk, which is a quarter of this on flat ground, and how many chunks of a row lie in one object.
const CHUNK_BYTES: u64 = 2_000_000;
const STORED_COLUMNS: u64 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Ground {
    Void,
    Country,
    Town,
    Flat,
}

#[derive(Clone)]
pub struct Watershed {
    tiling: Tiling,
    ground: Vec<Ground>,
    tile_micros: Micros,
}

/// Smooth noise between 0 and 1, with so many bumps along each side of the frame.
fn noise(seed: u64, bumps: f64, (y, x): (f64, f64)) -> f64 {
    let (y, x) = (y * bumps, x * bumps);
    let at =
        |down: u64, right: u64| (mix(mix(seed) ^ (y as u64 + down) << 20 ^ (x as u64 + right)) % 1000) as f64 / 1e3;
    let along = |down| at(down, 0) * (1.0 - x.fract()) + at(down, 1) * x.fract();
    along(0) * (1.0 - y.fract()) + along(1) * y.fract()
}

impl Watershed {
    pub fn new(tiling: Tiling, tile_micros: Micros, seed: u64) -> Watershed {
        let ground = (0..tiling.tiles()).map(|tile| {
            let (row, column) = tiling.position(TileId(tile));
            let place @ (y, x) = (row as f64 / tiling.rows() as f64, column as f64 / tiling.columns() as f64);
            let is_bay = y > 0.4 && (x - 0.35 - 0.3 * noise(seed + 1, 4.0, place)).abs() < 0.045;
            match () {
                () if (y - 0.5).hypot(x - 0.5) > 0.34 + 0.2 * noise(seed, 6.0, place) => Ground::Void,
                () if is_bay || noise(seed + 2, 40.0, place) > 0.87 => Ground::Flat,
                () if noise(seed + 3, 12.0, place) > 0.65 => Ground::Town,
                () => Ground::Country,
            }
        });
        Watershed { tiling, ground: ground.collect(), tile_micros }
    }

    pub fn toy(&self, needs: Needs) -> Toy {
        let tiles = || (0..self.tiling.tiles()).map(TileId);
        let is_late = |tile: &TileId| tile.0.is_multiple_of(BRANCHES) || self.ground[tile.0 as usize] == Ground::Flat;
        let parent = |tile: TileId| {
            let family = std::iter::successors(Some(BRANCHES), |size| size.checked_mul(BRANCHES));
            family.map(|size| TileId(tile.0 / size * size)).find(|&parent| parent != tile)
        };
        Toy::standing_in(self.tiling, needs, 2, LAST_ROUND)
            .with_late_bedtimes(tiles().filter(is_late).map(|tile| (tile, LAST_ROUND + 1)).collect())
            .with_seams(tiles().filter_map(|tile| Some((tile, parent(tile)?))))
    }

    /// What the solver can tell of a tile that is awake. It cannot tell a town from the country.
    pub fn effort(&self, tile: TileId, round: Round) -> (Micros, bool) {
        let ground = self.ground[tile.0 as usize];
        let is_polished = mix(u64::from(tile.0) << 8 | u64::from(round)).is_multiple_of(8);
        match (round, ground) {
            (0, _) | (_, Ground::Void) => (0, false),
            (1, _) => (self.tile_micros, true),
            (FLAT_ROUND, Ground::Flat) => (2 * self.tile_micros, true),
            (FLAT_ROUND.., Ground::Flat) if is_polished => (self.tile_micros, true),
            (2 | 8, Ground::Flat) if tile.0.is_multiple_of(BRANCHES) => (self.tile_micros, false),
            _ => (0, false),
        }
    }

    pub fn cost(&self, tile: TileId, round: Round) -> Micros {
        let percent = 50 + mix(u64::from(tile.0) << 32 | u64::from(round)) % 101;
        let thirds = if round > 1 {
            3
        } else if self.ground[tile.0 as usize] == Ground::Town {
            6
        } else {
            2
        };
        self.effort(tile, round).0 * percent * thirds / 300
    }

    pub fn forecast(&self, tile: TileId, round: Round) -> Effort {
        let (micros, reads) = self.effort(tile, round);
        Effort::Awake { micros: micros as u32, reads }
    }

    pub fn has_data(&self, tile: TileId) -> bool {
        self.ground[tile.0 as usize] != Ground::Void
    }

    pub fn stored_chunks(&self) -> u64 {
        self.ground.iter().filter(|&&ground| ground != Ground::Void).count() as u64
    }

    pub fn bytes(&self, chunk: TileId) -> u64 {
        match self.ground[chunk.0 as usize] {
            Ground::Void => 0,
            Ground::Flat => CHUNK_BYTES / 4,
            Ground::Country | Ground::Town => CHUNK_BYTES,
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        (0..self.tiling.tiles()).map(|chunk| self.bytes(TileId(chunk))).sum()
    }

    /// An ordinary core's time to decode all chunks and run round 1.
    pub fn first_work(&self) -> Micros {
        (0..self.tiling.tiles()).map(|tile| self.cost(TileId(tile), 1)).sum::<Micros>()
            + DECODING * self.stored_chunks()
    }

    /// The chunks that one request can bring after this one.
    pub fn stored_after(&self, chunk: TileId) -> impl Iterator<Item = TileId> {
        let (row, column) = self.tiling.position(chunk);
        let end = (column + 1).next_multiple_of(STORED_COLUMNS).min(self.tiling.columns());
        (column + 1..end).map(move |column| self.tiling.at(row, column))
    }

    /// The chunks that a tile reads in a round.
    pub fn chunks(&self, tile: TileId, round: Round) -> Vec<TileId> {
        let rect = self.tiling.rect(tile).grown(u64::from(round == 1), self.tiling.shape().rect());
        let is_read = |chunk: &TileId| self.effort(tile, round).1 && self.ground[chunk.0 as usize] != Ground::Void;
        self.tiling.covering(rect).filter(is_read).collect()
    }
}

/// The chunks that one machine has asked the store for.
#[derive(Default)]
pub struct Fetches {
    /// When each has come, or will.
    arrivals: BTreeMap<TileId, Micros>,
    /// When each was announced that has not been used since. A real node fetches those just before their turns.
    announced: BTreeMap<TileId, Micros>,
    by_last_use: VecDeque<TileId>,
    decoded: BTreeSet<TileId>,
    pub count: u64,
    pub decoding: Micros,
}

impl Fetches {
    pub fn announce(&mut self, now: Micros, chunks: Vec<TileId>) {
        chunks.into_iter().for_each(|chunk| _ = self.announced.entry(chunk).or_insert(now));
    }

    /// Asks for those of some chunks that it lacks, and says when all will be there.
    pub fn fetch(&mut self, now: Micros, chunks: Vec<TileId>) -> Micros {
        let mut last = now;
        for chunk in chunks {
            self.count += u64::from(!self.arrivals.contains_key(&chunk));
            let asked = self.announced.remove(&chunk).unwrap_or(now);
            last = last.max(*self.arrivals.entry(chunk).or_insert(asked + LATENCY));
            self.by_last_use.retain(|&other| other != chunk);
            self.by_last_use.push_back(chunk);
            for oldest in self.by_last_use.drain(..self.by_last_use.len().saturating_sub(CHUNKS_KEPT)) {
                self.arrivals.remove(&oldest);
                self.decoded.remove(&oldest);
            }
        }
        last
    }

    /// The time to decode those of some chunks that have not been.
    pub fn decode(&mut self, chunks: &[TileId]) -> Micros {
        let time = DECODING * chunks.iter().filter(|&&chunk| self.decoded.insert(chunk)).count() as u64;
        self.decoding += time;
        time
    }
}

/// The tiles that one machine has been told to expect.
#[derive(Default)]
pub struct Expected {
    places: BTreeMap<(TileId, Round), u64>,
    in_order: BTreeMap<u64, (TileId, Round)>,
    announcements: u64,
    /// How many were passed by a tile that was announced far later. Their input would have filled a real node's memory.
    pub passed: u64,
}

impl Expected {
    const FAR: u64 = 128;

    pub fn add(&mut self, tile: TileId, round: Round) {
        self.remove(tile, round);
        self.announcements += 1;
        self.places.insert((tile, round), self.announcements);
        self.in_order.insert(self.announcements, (tile, round));
    }

    /// Gives its place.
    pub fn remove(&mut self, tile: TileId, round: Round) -> Option<u64> {
        self.places.remove(&(tile, round)).inspect(|place| _ = self.in_order.remove(place))
    }

    pub fn run(&mut self, tile: TileId, round: Round) {
        let Some(place) = self.remove(tile, round) else { return };
        for (_, turn) in self.in_order.extract_if(..place.saturating_sub(Expected::FAR), |_, _| true) {
            self.places.remove(&turn);
            self.passed += 1;
        }
    }
}
