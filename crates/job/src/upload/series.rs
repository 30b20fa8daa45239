//! An uploaded series: the pieces of each date's [grid](super::grid), one date after another.

use std::sync::Arc;

use seamline_model::{Grid, InputError, Shape};
use serde::{Deserialize, Serialize};

use super::{GridCut, Shelf};
use crate::Opened;

/// The cut of each date, and the number of its pieces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SeriesCut(Vec<(GridCut, u32)>);

impl SeriesCut {
    /// With the number of all pieces.
    pub fn plan(grids: &[Arc<dyn Grid>], tile: u64) -> Option<(SeriesCut, u32)> {
        let plan = |grid: &Arc<dyn Grid>| GridCut::plan(&**grid, tile, false, false, grids.len() as u32);
        let cuts = grids.iter().map(plan).collect::<Option<Vec<_>>>()?;
        let pieces = cuts.iter().map(|(_, pieces)| pieces).sum();
        Some((SeriesCut(cuts), pieces))
    }

    /// An estimate of the size of all pieces.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(cut, _)| cut.bytes).fold(0, u64::saturating_add)
    }

    pub fn encode(&self, grids: &[Arc<dyn Grid>], mut piece: u32) -> Result<Vec<u8>, InputError> {
        for ((cut, pieces), grid) in self.0.iter().zip(grids) {
            match piece.checked_sub(*pieces) {
                Some(rest) => piece = rest,
                None => return cut.encode(&**grid, piece),
            }
        }
        unreachable!("the plan has this piece")
    }

    /// The grids, and the size of what is read of all of them at once.
    pub fn open(&self, shape: Shape, shelf: Shelf) -> Result<(Opened, u64), InputError> {
        let (mut grids, mut start, mut bytes) = (Vec::new(), 0, 0);
        for (cut, pieces) in &self.0 {
            let end = start + *pieces as usize;
            let own = shelf.part(start..end).ok_or_else(|| shelf.invalid("a date lacks some of its pieces"))?;
            let (opened, own_bytes) = cut.open(shape, own)?;
            grids.extend(opened.grid().cloned());
            (start, bytes) = (end, bytes + own_bytes);
        }
        Ok((Opened::Series(grids), bytes))
    }
}
