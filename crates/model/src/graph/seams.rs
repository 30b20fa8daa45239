//! Which tiles are neighbours, for a graph that has no formula for it.

use serde::{Deserialize, Serialize};

use crate::TileId;

/// Every tile's neighbours. It is stored as the steps from each tile up to its later neighbours, which is short, and
/// mutual whoever wrote it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<Vec<u32>>", try_from = "Vec<Vec<u32>>")]
pub struct Seams(Vec<Vec<TileId>>);

impl Seams {
    /// From pairs of tiles in any order. A pair may be repeated, or be one tile twice.
    pub fn new(tiles: u32, pairs: impl IntoIterator<Item = (u32, u32)>) -> Seams {
        let mut neighbours = vec![Vec::new(); tiles as usize];
        for (one, other) in pairs.into_iter().filter(|(one, other)| one != other) {
            neighbours[one as usize].push(TileId(other));
            neighbours[other as usize].push(TileId(one));
        }
        for list in &mut neighbours {
            list.sort_unstable();
            list.dedup();
        }
        Seams(neighbours)
    }

    /// The number of tiles.
    pub fn tiles(&self) -> u32 {
        self.0.len() as u32
    }

    /// A tile's neighbours, in rising order.
    pub fn of(&self, tile: TileId) -> &[TileId] {
        &self.0[tile.0 as usize]
    }
}

impl From<Seams> for Vec<Vec<u32>> {
    fn from(seams: Seams) -> Self {
        let steps = |(tile, list): (u32, Vec<TileId>)| list.iter().filter_map(|it| it.0.checked_sub(tile)).collect();
        (0..).zip(seams.0).map(steps).collect()
    }
}

impl TryFrom<Vec<Vec<u32>>> for Seams {
    type Error = &'static str;

    fn try_from(steps: Vec<Vec<u32>>) -> Result<Seams, &'static str> {
        let tiles = steps.len() as u32;
        let pairs = (0..).zip(&steps).flat_map(|(tile, steps)| steps.iter().map(move |&step| (tile, step)));
        let pairs = pairs.map(|(tile, step)| (step < tiles - tile).then(|| (tile, tile + step)));
        Ok(Seams::new(tiles, pairs.collect::<Option<Vec<_>>>().ok_or("a seam leads to a tile that is not there")?))
    }
}
