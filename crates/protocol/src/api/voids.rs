//! About which of a job's tiles have no data, and so next to no work.

use std::ops::Range;

use bytes::Bytes;
use seamline_model::TileId;
use serde::{Deserialize, Serialize};

const BYTES_MAX: u32 = 2048;

/// A bit for each of some equal ranges of the tiles. By default all tiles have data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voids(Bytes);

impl Voids {
    /// Looks at one tile of each range.
    pub fn sample(tiles: u32, is_void: impl Fn(TileId) -> bool) -> Voids {
        let bytes = u64::from((tiles / 8).min(BYTES_MAX));
        let middle = |range: u64| TileId(((2 * range + 1) * u64::from(tiles) / (16 * bytes)) as u32);
        let byte = |at: u64| (0..8).map(|bit| u8::from(is_void(middle(8 * at + bit))) << bit).sum();
        let bits: Vec<u8> = (0..bytes).map(byte).collect();
        Voids(if bits.iter().any(|&byte| byte != 0) { bits.into() } else { Bytes::new() })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    /// About how many of `some` tiles have data, in a job of so many.
    pub(crate) fn with_data(&self, some: Range<u32>, tiles: u32) -> u64 {
        let (bits, tiles) = (8 * self.0.len() as u64, u64::from(tiles));
        let (first, end) = (u64::from(some.start) * bits / tiles, (u64::from(some.end) * bits).div_ceil(tiles));
        let void = (first..end).filter(|at| self.0[(at / 8) as usize] >> (at % 8) & 1 == 1).count() as u64;
        some.len() as u64 - (some.len() as u64 * void).checked_div(end - first).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_finds_the_edge_of_a_void() {
        for tiles in [1000, 6_611_520, u32::MAX] {
            let voids = Voids::sample(tiles, |tile| tile.0 < tiles / 2);
            assert_eq!(voids.with_data(0..tiles / 3, tiles), 0);
            assert_eq!(voids.with_data(tiles - 100..tiles, tiles), 100);
            assert!(voids.with_data(0..tiles, tiles).abs_diff(u64::from(tiles / 2)) <= 1);
            assert_eq!(Voids::default().with_data(5..12, tiles), 7);
        }
    }
}
