//! `regions:`, a synthetic map of parcels, of any size, made a tile at a time.
//!
//! The parcels sit on a square lattice whose first row may be short, and are numbered row by row. Each is a function of
//! the seed and its position alone, so the graph is the same for any tiles.

mod land;
mod piece;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use seamline_model::graph::{Extent, Graph, Header, Piece};
use seamline_model::{InputError, Rect, Shape, TileId, Tiling};
use serde::{Deserialize, Serialize};

use land::{BLOCK, DISTRICT, Land, SPOKE_STEP};

const FORM: &str = "regions:N,seed=S with whole numbers, and ,noise=N ,labels=L or ,features if wanted";

/// `regions:N[,seed=S][,noise=PERCENT][,labels=L][,features]`.
///
/// ```
/// let map: seamline_io::graph::ParcelMap = "regions:1e8,seed=7".parse().unwrap();
/// assert_eq!((map.variables, map.labels), (100_000_000, 180));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelMap {
    /// The number of parcels.
    pub variables: u64,
    /// Picks the map.
    pub seed: u64,
    /// The noise in scores or features, in percent of the usual.
    pub noise: u32,
    /// The labels of each parcel.
    pub labels: u32,
    // Off by default, since `learn` and `--weights` turn it on by themselves. Give it to export a graph to learn from.
    // There is no gain to measure, and no journal entry covers the switch.
    /// Gives features and annotations to learn from, in place of scores and costs.
    pub features: bool,
}

impl ParcelMap {
    /// The map in square tiles of at most `tile` parcels, and no fewer than 2 x 2.
    pub(super) fn open(&self, tile: u64) -> Result<ParcelGraph, InputError> {
        self.check()?;
        let land = Land::new(*self);
        let edge = if tile >= self.variables { u64::MAX } else { tile.isqrt().max(2) };
        let shape = Shape { height: land.height as u64, width: land.width as u64, labels: self.labels as usize };
        let tiling = Tiling::new(shape, edge)
            .ok_or_else(|| InputError::Invalid(format!("{self} has too many tiles; give it a larger --tile")))?;
        let header = Header {
            variables: self.variables,
            labels_max: self.labels,
            tiles: tiling.tiles(),
            variable_features: if self.features { land::VARIABLE_FEATURES as u32 } else { 0 },
            region_features: if self.features { land::REGION_FEATURES as u32 } else { 0 },
            largest: largest(tiling),
            ..Header::default()
        };
        Ok(ParcelGraph { name: self.to_string(), header, land, tiling })
    }

    fn check(&self) -> Result<(), InputError> {
        let limits = [
            ("size", self.variables, 1..=1 << 40),
            ("labels", self.labels.into(), 2..=256),
            ("noise", self.noise.into(), 0..=1000),
        ];
        let Some((what, _, range)) = limits.into_iter().find(|(_, value, range)| !range.contains(value)) else {
            return Ok(());
        };
        Err(InputError::Invalid(format!("{self}: give it {what} from {} to {}", range.start(), range.end())))
    }
}

/// Counts, for the largest tile, every region that the lattice has room for.
fn largest(tiling: Tiling) -> Extent {
    let (tile, labels) = (tiling.rect(TileId(0)), tiling.shape().labels as u64);
    let (rows, columns) = (tile.height as u64, tile.width as u64);
    let [block, district, step] = [BLOCK, DISTRICT, SPOKE_STEP].map(|length| length as u64);
    let (block_rows, block_columns) = (rows.div_ceil(block) + 1, columns.div_ceil(block) + 1);
    let hubs = rows.div_ceil(district) * columns.div_ceil(district);
    let spokes = rows * columns.div_ceil(step) + hubs * district * district / step;
    let (edges, blocks) = (3 * (rows + 1) * (columns + 1) + spokes, block_rows * block_columns);
    let links = 2 * edges + blocks * block * block;
    let (cut_edges, cut_blocks) = (4 * (rows + columns + 1) + spokes, 2 * (block_rows + block_columns));
    let cut_links = if tiling.tiles() == 1 { 0 } else { links.min(2 * cut_edges + cut_blocks * block * block) };
    let (own, ghosts) = (rows * columns, cut_links.min(cut_edges + cut_blocks * block * block));
    Extent {
        own,
        ghosts,
        labels: (own + ghosts) * labels,
        regions: edges + blocks,
        links,
        link_labels: links * labels,
        cut_links,
        cut_link_labels: cut_links * labels,
        magnitude: i16::MAX as u64,
        ..Extent::default()
    }
}

pub(super) struct ParcelGraph {
    name: String,
    header: Header,
    land: Land,
    tiling: Tiling,
}

impl Graph for ParcelGraph {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> &Header {
        &self.header
    }

    /// The tiles within reach of a block, those of the hubs of this tile's parcels, and those of its hubs' parcels.
    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        let rect = self.tiling.rect(tile);
        let mut windows: Vec<Rect> = vec![self.land.around(rect, BLOCK - 1)];
        for hub in self.land.hubs(rect) {
            windows.push(if hub.is_in(rect) { self.land.district(hub) } else { hub.rect() });
        }
        let covered = windows.into_iter().flat_map(|window| self.tiling.covering(window));
        let mut tiles: Vec<TileId> = covered.filter(|&other| other != tile).collect();
        tiles.sort_unstable();
        tiles.dedup();
        tiles
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        Ok(Arc::new(piece::make(&self.land, self.tiling, tile)))
    }
}

impl FromStr for ParcelMap {
    type Err = InputError;

    fn from_str(text: &str) -> Result<ParcelMap, InputError> {
        let bad = |part: &str| InputError::Invalid(format!("{text}: {part:?} is not understood; write {FORM}"));
        let mut parts = text.strip_prefix("regions:").ok_or_else(|| bad(text))?.split(',');
        let size = parts.next().unwrap_or_default();
        let variables = size.parse::<f64>().ok().filter(|count| count.fract() == 0.0).ok_or_else(|| bad(size))? as u64;
        let mut map = ParcelMap { variables, seed: 1, noise: 100, labels: 180, features: false };
        for part in parts {
            match part.split_once('=').map(|(key, value)| (key, value.parse::<u64>())) {
                Some(("seed", Ok(seed))) => map.seed = seed,
                Some(("noise", Ok(noise))) => map.noise = noise.try_into().map_err(|_| bad(part))?,
                Some(("labels", Ok(labels))) => map.labels = labels.try_into().map_err(|_| bad(part))?,
                None if part == "features" => map.features = true,
                _ => return Err(bad(part)),
            }
        }
        map.check().map(|()| map)
    }
}

impl fmt::Display for ParcelMap {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "regions:{},seed={}", self.variables, self.seed)?;
        for (key, value, usual) in [("noise", self.noise, 100), ("labels", self.labels, 180)] {
            if value != usual {
                write!(out, ",{key}={value}")?;
            }
        }
        out.write_str(if self.features { ",features" } else { "" })
    }
}
