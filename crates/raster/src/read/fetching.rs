//! How many requests a raster in a store will take, and how much memory helps to make them fewer.

use seamline_store::Place;
use serde::{Deserialize, Serialize};

use super::blocks::{CACHED_SIDE_MAX, TILE_SIDE};
use super::{Raster, Source};

/// The memory in which runs may wait, and the same if a block takes so many requests. Those fall only with its root.
const RUNS_BYTES: u64 = 2 << 30;
const RUNS_BYTES_OF_MANY: u64 = 6 << 30;
pub(super) const MANY_REQUESTS: u64 = 8;

/// The [planner](super::planner) has a quarter of a usual node's cache for early blocks, and knows of so many.
const EARLY_BYTES_MIN: u64 = 512 << 20;
const KNOWN_BLOCKS: f64 = 4096.0;

/// A request has up to 32 MiB, and to receive and keep those costs about as much as the request.
const STRIPS_BYTES_PER_REQUEST: f64 = (16 << 20) as f64;

/// In squares, half of a file's decoded strips wait in the scratch space. Most machines have room for that up to this size.
const STRIPS_IN_SQUARES_BYTES_MAX: u64 = 8 << 30;

/// How a raster in a store is cut into objects.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fetching {
    pub block_pixels: u64,
    /// The objects that each have a part of every block, and the ranges in each of them.
    pub objects: u32,
    pub ranges: u32,
    /// The blocks in an object.
    pub blocks: u64,
    /// `None` unless an object stores those row by row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row: Option<Row>,
}

/// A row of an object's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    /// In pixels.
    pub width: u64,
    pub blocks: u64,
}

/// Why a raster is far cheaper to read in rows than in squares.
#[derive(Clone, Copy, Debug)]
pub enum StoredRows {
    /// A tile cannot be had without the whole width of its file.
    Strips {
        /// In pixels.
        file_width: u64,
    },
    /// Its bands lie apart, so each row of blocks takes many requests, however long it is.
    Planes {
        /// In pixels.
        file_width: u64,
    },
}

impl Fetching {
    fn requests_for_a_block(self) -> u32 {
        self.objects.saturating_mul(self.ranges)
    }
}

impl Source {
    /// Whether it is one file on a disk whose strips must be decoded, and are too many to be read in squares.
    pub(super) fn has_many_strips(&self, place: &Place) -> bool {
        let (extent, Some(element)) = (self.header.extent(), self.values.element()) else { return false };
        let decoded_bytes = (extent.area() as u64).saturating_mul((self.header.bands * element.size()) as u64);
        let has_long_blocks = self.block_pixels == 0 && self.reading_bytes > 0;
        matches!(place, Place::Path(_)) && has_long_blocks && decoded_bytes > STRIPS_IN_SQUARES_BYTES_MAX
    }
}

impl Raster {
    fn fetchings(&self) -> impl Iterator<Item = Fetching> {
        self.on_own_grids().filter_map(|raster| raster.fetching)
    }

    /// What it could use of a process's cache to join its requests, beyond the usual.
    pub(crate) fn runs_bytes(&self) -> u64 {
        let most = if self.requests_for_a_block() >= MANY_REQUESTS { RUNS_BYTES_OF_MANY } else { RUNS_BYTES };
        if self.fetchings().any(|fetching| fetching.blocks > 1) { most.min(self.stored_bytes) } else { 0 }
    }

    /// Those of a block that is fetched by itself.
    fn requests_for_a_block(&self) -> u64 {
        self.fetchings().map(Fetching::requests_for_a_block).max().unwrap_or(0).into()
    }

    /// Those of a tile that is fetched by itself. The bytes of its strips count as the requests that cost as much.
    pub fn requests_for_a_tile(&self) -> u64 {
        let Some(StoredRows::Strips { file_width }) = self.stored_rows() else { return self.requests_for_a_block() };
        let pixels = self.header.height as f64 * self.header.width as f64;
        let bytes = self.stored_bytes as f64 * (2.0 * TILE_SIDE as f64 * file_width as f64 / pixels).min(1.0);
        self.requests_for_a_block() + (bytes / STRIPS_BYTES_PER_REQUEST) as u64
    }

    /// `None` if squares suit it, or if it is resampled, since its rows are then not the map's.
    pub fn stored_rows(&self) -> Option<StoredRows> {
        if self.has_many_strips {
            return Some(StoredRows::Strips { file_width: self.header.width });
        }
        let fetching = self.fetching?;
        let Row { width: file_width, blocks } = fetching.row?;
        if blocks == 1 && file_width > CACHED_SIDE_MAX as u64 {
            Some(StoredRows::Strips { file_width })
        } else {
            (self.requests_for_a_block() >= MANY_REQUESTS).then_some(StoredRows::Planes { file_width })
        }
    }

    /// About how many requests one pass over it takes. A raster on a disk takes none.
    pub fn requests(&self) -> u64 {
        self.on_own_grids().map(Raster::own_requests).fold(0, u64::saturating_add)
    }

    fn own_requests(&self) -> u64 {
        let Some(fetching) = self.fetching else { return 0 };
        let extent = self.header.extent();
        let share = self.version.gaps.as_ref().map_or(1.0, |gaps| gaps.coverage.share(extent));
        let pixels = share * extent.height as f64 * extent.width as f64;
        let blocks = (pixels / fetching.block_pixels.max(1) as f64).max(1.0);
        let (block_bytes, requests) = (self.stored_bytes as f64 / blocks, f64::from(fetching.requests_for_a_block()));
        // The blocks that can wait make about a square, and a run takes about one of its rows.
        let waiting = ((EARLY_BYTES_MIN + self.runs_bytes() / 4) as f64 / block_bytes).min(KNOWN_BLOCKS);
        let run = waiting.sqrt().min(requests * seamline_store::REQUEST_BYTES_MAX as f64 / block_bytes);
        let in_an_object = fetching.blocks.max(1) as f64;
        // An object of many blocks is opened once to check it, and once to read it.
        let openings = if fetching.blocks > 1 { 2.0 * (blocks / in_an_object).ceil() } else { 0.0 };
        (blocks * requests / run.clamp(1.0, in_an_object) + openings * f64::from(fetching.objects)) as u64
    }
}
