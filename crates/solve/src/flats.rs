//! Flat areas, where the data hardly tell some labels apart, so that the label must come from far away.

use seamline_model::Side;
use serde::{Deserialize, Serialize};

use crate::simd::Word;
use crate::subproblem::{EDGE, Subproblem};

/// Where a subproblem is flat.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Flats {
    /// By block: whether it is flat or touches one that is.
    pub is_near: Vec<bool>,
    /// The blocks in the largest connected flat area.
    pub largest: usize,
    /// The blocks in a band across the subproblem.
    pub band: usize,
    columns: usize,
}

impl Flats {
    pub fn find<W: Word>(subproblem: &Subproblem<'_, W>) -> Flats {
        let mut is_new: Vec<bool> = subproblem.blocks.iter().map(|block| block.input.is_blank).collect();
        let mut is_near = vec![false; is_new.len()];
        let mut largest = 0;
        for start in 0..is_new.len() {
            let mut waiting = vec![start];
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
        for _ in 1..crate::schedule::knob("RING", 1.0) as u32 {
            let was = is_near.clone();
            (0..was.len()).filter(|&i| was[i]).flat_map(|i| subproblem.around(i)).for_each(|i| is_near[i] = true);
        }
        let columns = subproblem.columns();
        Flats { band: columns.max(is_near.len() / columns), is_near, largest, columns }
    }

    /// Adds the block of a pixel that a flat area beyond a seam reaches.
    pub fn include(&mut self, (y, x): (usize, usize)) {
        self.is_near[y / EDGE * self.columns + x / EDGE] = true;
    }

    /// Whether a pixel lies in a flat block or next to one.
    pub fn covers(&self, (y, x): (usize, usize)) -> bool {
        self.is_near[y / EDGE * self.columns + x / EDGE]
    }
}
