//! The dual solution on cells.
//!
//! For each label, the dual of a grid model is a *flow*: each face adds so much to the cost of its first cell, and takes
//! it off that of its second. A coarse flow is made finer by spreading it evenly over its face, and interpolating between
//! a cell's opposite faces. Every part of the cell then gets an equal share of its net flow.

use seamline_model::{Label, Side};
use seamline_wavefront::BlockFlows;

use super::{Cells, Face, Lattice};
use crate::subproblem::EDGE;

#[derive(Clone)]
pub(crate) struct Flows {
    lanes: usize,
    /// `[face][lane]`. Only the differences between a face's lanes count.
    words: Vec<f32>,
}

impl Flows {
    pub fn none(cells: &Cells) -> Flows {
        Flows { lanes: cells.lanes(), words: vec![0.0; cells.lattice.faces() * cells.lanes()] }
    }

    #[inline(always)]
    pub fn at(&self, face: usize) -> &[f32] {
        &self.words[face * self.lanes..][..self.lanes]
    }

    pub fn at_mut(&mut self, face: usize) -> &mut [f32] {
        &mut self.words[face * self.lanes..][..self.lanes]
    }

    /// Those on the rim, added up for the `merged` cells.
    pub(super) fn merged_rim(&self, lattice: Lattice, factor: usize, merged: &Cells) -> Flows {
        let mut sums = Flows::none(merged);
        for (place @ (y, x), side) in lattice.rim() {
            let sums = sums.at_mut(merged.lattice.face((y / factor, x / factor), side));
            sums.iter_mut().zip(self.at(lattice.face(place, side))).for_each(|(sum, flow)| *sum += flow);
        }
        sums
    }

    /// Makes each the flow through one of the finer faces that it stands for.
    pub fn spread(&mut self, faces: &[Face]) {
        for (flows, face) in self.words.chunks_exact_mut(self.lanes).zip(faces) {
            flows.iter_mut().for_each(|flow| *flow /= face.width.max(1.0));
        }
    }

    /// Sets those inside the rim from the [spread](Self::spread) ones of cells that are `factor` times as large.
    pub(super) fn interpolate(&mut self, cells: &Cells, factor: usize, coarse: &Flows) {
        let (fine, merged) = (cells.lattice, cells.lattice.merged(factor));
        for place @ (y, x) in fine.places() {
            for (side, at, length) in [(Side::Right, x, fine.columns), (Side::Bottom, y, fine.rows)] {
                let face = fine.face(place, side);
                if at + 1 < length && cells.strengths[face] > 0.0 {
                    let [behind, ahead] =
                        [side.opposite(), side].map(|side| coarse.at(merged.face((y / factor, x / factor), side)));
                    let part = part_of_cell(at, factor, length);
                    for (flow, (behind, ahead)) in self.at_mut(face).iter_mut().zip(behind.iter().zip(ahead)) {
                        *flow = behind + part * (ahead - behind);
                    }
                }
            }
        }
    }
}

/// How far through its cell the far side of the `at`th pixel of a line lies.
#[inline(always)]
fn part_of_cell(at: usize, side: usize, length: usize) -> f32 {
    (at % side + 1) as f32 / side.min(length - at / side * side) as f32
}

/// The [spread](Flows::spread) flows of a tile's cells, as a start for the messages of its pixels.
pub(crate) struct PixelFlows {
    pub cells: Cells,
    pub flows: Flows,
    /// The side of a cell, and the height and width of the tile.
    pub side: usize,
    pub pixels: Lattice,
    /// The cells' unit in the job's units.
    pub unit: f32,
}

impl PixelFlows {
    /// The cells of a block.
    fn cells_of(&self, (row, column): (usize, usize)) -> impl Iterator<Item = (usize, usize)> {
        let (count, lattice) = (EDGE / self.side, self.cells.lattice);
        let cells = super::places(count, count).map(move |(y, x)| (row * count + y, column * count + x));
        cells.filter(move |&(y, x)| y < lattice.rows && x < lattice.columns)
    }
}

impl seamline_wavefront::Flows for PixelFlows {
    fn labels(&self) -> &[Label] {
        &self.cells.labels
    }

    fn covers(&self, block: (usize, usize)) -> bool {
        self.cells_of(block).any(|place| self.cells.areas[self.cells.lattice.cell(place)] > 0)
    }

    fn write(&self, plane: usize, block: (usize, usize), flows: &mut BlockFlows) {
        let (side, Lattice { rows, columns }) = (self.side, self.pixels);
        for place @ (row, column) in self.cells_of(block) {
            let [left, top, right, bottom] =
                Side::ALL.map(|side| self.unit * self.flows.at(self.cells.lattice.face(place, side))[plane]);
            let (y, x) = (row * side % EDGE, column * side % EDGE);
            let (height, width) = (side.min(rows - row * side), side.min(columns - column * side));
            let mut across = [0; EDGE + 1];
            for (step, flow) in across[..=width].iter_mut().enumerate() {
                *flow = (left + (right - left) * step as f32 / width as f32) as i32;
            }
            flows.across[y..y + height]
                .iter_mut()
                .for_each(|row| row[x..=x + width].copy_from_slice(&across[..=width]));
            for (step, row) in flows.along[y..=y + height].iter_mut().enumerate() {
                row[x..x + width].fill((top + (bottom - top) * step as f32 / height as f32) as i32);
            }
        }
    }
}
