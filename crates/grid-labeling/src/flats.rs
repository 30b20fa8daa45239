//! Flat areas, where the data hardly tell some labels apart, so that the label must come from far away.

use seamline_model::Side;
use serde::{Deserialize, Serialize};

use crate::simd::Word;
use crate::subproblem::{EDGE, Subproblem};

/// However small the tile, a flat area of fewer blocks is within easy reach of its shores.
const WIDE_BLOCKS_MIN: usize = 4;

/// Where a subproblem is flat.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Flats {
    /// By block: whether it is flat or touches a flat area.
    pub is_near: Vec<bool>,
    /// The blocks in the largest connected flat area.
    largest: usize,
    /// Blocks in a row.
    columns: usize,
}

impl Flats {
    /// `shores` are the pixels that a flat area beyond a seam reaches.
    pub fn find<W: Word>(subproblem: &Subproblem<'_, W>, shores: &[(usize, usize)]) -> Flats {
        let mut is_new: Vec<bool> = subproblem.blocks.iter().map(|block| block.input.is_flat).collect();
        let mut is_near = vec![false; is_new.len()];
        let mut largest = 0;
        let mut waiting = Vec::new();
        for start in 0..is_new.len() {
            waiting.push(start);
            let mut size = 0;
            while let Some(index) = waiting.pop() {
                if std::mem::take(&mut is_new[index]) {
                    size += 1;
                    subproblem.around(index).for_each(|near| is_near[near] = true);
                    waiting.extend(Side::ALL.into_iter().filter_map(|side| subproblem.beside(index, side)));
                }
            }
            largest = largest.max(size);
        }
        let columns = subproblem.columns();
        for (y, x) in shores {
            is_near[y / EDGE * columns + x / EDGE] = true;
        }
        Flats { is_near, largest, columns }
    }

    /// Whether one flat area has so many blocks, or as many as a band across the subproblem.
    pub fn is_wide(&self, blocks: usize) -> bool {
        let band = self.columns.max(self.is_near.len() / self.columns);
        self.largest >= band.clamp(WIDE_BLOCKS_MIN, blocks)
    }

    /// Whether a pixel lies in a flat block or next to one.
    pub fn covers(&self, (y, x): (usize, usize)) -> bool {
        self.is_near[y / EDGE * self.columns + x / EDGE]
    }
}
