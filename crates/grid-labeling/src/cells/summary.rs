//! The code in which cells go up the tree.

use bytes::Bytes;
use seamline_model::Label;
use serde::{Deserialize, Serialize};

use super::{Cells, Lattice};
use crate::codec::{self, Words};

/// The strongest face has so many steps, and no cost has more than fit in a word.
const STEPS: f32 = 4096.0;

/// What a tile, or a node of the tree, tells its parent.
pub(crate) struct Summary {
    pub cells: Cells,
    /// Whether it waits for advice, and so must get some even if there is nothing to say.
    pub is_waiting: bool,
}

#[derive(Serialize, Deserialize)]
struct Code {
    lattice: Lattice,
    labels: Vec<Label>,
    is_waiting: bool,
    areas: Vec<u32>,
    step: f32,
    /// `[lane][cell]`, of the cells that have an area.
    costs: Words,
    strengths: Words,
}

impl Summary {
    pub fn bytes_max(lattice: Lattice, lanes: usize) -> usize {
        codec::compressed_max(lattice.cells() * (5 + 2 * lanes) + 2 * lattice.faces() + lanes + 64)
    }

    pub fn encode(&self) -> Bytes {
        let Cells { lattice, labels, areas, strengths, .. } = &self.cells;
        let step = (self.cells.strength_max() / STEPS).max(f32::MIN_POSITIVE);
        let word = |value: f32| (value / step).round() as u16;
        let plane =
            |lane| (0..areas.len()).filter(|&cell| areas[cell] > 0).map(move |cell| word(self.cells.costs(cell)[lane]));
        codec::compress(&codec::encode(&Code {
            lattice: *lattice,
            labels: labels.clone(),
            is_waiting: self.is_waiting,
            areas: areas.clone(),
            step,
            costs: Words((0..self.cells.lanes()).flat_map(plane).collect()),
            strengths: Words(strengths.iter().map(|&strength| word(strength)).collect()),
        }))
    }

    pub fn decode(bytes: &[u8]) -> Summary {
        let code: Code = postcard::from_bytes(&codec::decompress(bytes)).expect("a summary of this version");
        let Code { lattice, labels, is_waiting, areas, step, .. } = code;
        let lanes = labels.len() + 1;
        let mut costs = vec![0.0; lattice.cells() * lanes];
        let words = (0..lanes).flat_map(|lane| {
            areas.iter().enumerate().filter(|&(_, &area)| area > 0).map(move |(cell, _)| cell * lanes + lane)
        });
        words.zip(code.costs.0).for_each(|(at, word)| costs[at] = step * f32::from(word));
        let strengths = code.strengths.0.iter().map(|&word| step * f32::from(word)).collect();
        Summary { cells: Cells { lattice, labels, areas, costs, strengths }, is_waiting }
    }
}
