//! 256 pixels on all their dates, which share a palette.

use std::rc::Rc;

use seamline_model::simd::Simd;
use seamline_model::{Label, Side};

use crate::lanes::{LANES, Vector, Words};
use crate::layout::{Spot, Way, axis};
use crate::palette::{Palette, Transfer};

/// One plane of one diagonal on one date.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct Slot {
    /// With the seams' multipliers.
    pub cost: Words,
    /// What the last pass brought along the row, the column and the chain of dates. After a backward pass, the first two
    /// are the *flows* from the right and from below.
    pub messages: [Words; 3],
    /// The parts of the cost that the row and the column have. The chain has the remainder.
    pub shares: [Words; 2],
    /// The last moves: from the column to the row, and from both to the chain.
    pub speeds: [Words; 2],
}

/// What a cell sends in one direction, over the edges with one of the model's tables.
pub(super) struct Links {
    pub inner: Rc<Transfer>,
    /// To the cell beside it, and to the one above or below.
    pub outer: [Option<Rc<Transfer>>; 2],
}

/// What the last look at a cell found, in words.
#[derive(Clone, Copy, Default)]
pub(super) struct Measures {
    /// Of its pixels, and of the edges to their left and above.
    pub energy: i64,
    pub bound: i64,
    /// The flows from the cell to its right and from the one below, at its labels.
    pub inflows: [i64; 2],
}

pub(super) struct Cell {
    pub palette: Rc<Palette>,
    /// `[diagonal][date][plane]`. A cell without pixels has none.
    pub slots: Vec<Slot>,
    /// `[way][diagonal][date][axis]`: those of the edges by which messages leave. One that leaves the tile has 0.
    pub strengths: [Vec<[Words; 2]>; 2],
    /// `[way][date][3][plane]`: the messages from the cell beside it, along rows and along columns, in that cell's lanes.
    /// Then those from the cell above or below, with a lane for each diagonal.
    pub inbox: [Vec<Words>; 2],
    /// `[way][table]`, and the messages from date to date.
    pub links: [Vec<Links>; 2],
    pub steps: [Rc<Transfer>; 2],
    /// By [`Side`].
    pub beside: [Option<usize>; 4],
    /// `[diagonal][date]`: each pixel's pinned label, or -1. It is empty if there is none.
    pub pins: Vec<Words>,
    /// As the slots: what a labeling is charged at the seams, less the multipliers. It is empty away from those.
    pub steering: Vec<Words>,
    /// Whether sweeps visit it. The flows into and out of one that sleeps stay as they are.
    pub is_awake: bool,
    /// `None` while they are out of date.
    pub measures: Option<Measures>,
    /// Since its palette was last examined.
    pub sweeps: u32,
}

impl Cell {
    /// Where the slots of a diagonal begin on one date.
    #[inline(always)]
    pub fn start(&self, dates: usize, diagonal: usize, date: usize) -> usize {
        (diagonal * dates + date) * self.palette.len()
    }

    #[inline(always)]
    pub fn strength(&self, dates: usize, spot: Spot, date: usize, side: Side) -> u32 {
        self.strengths[Way::through(side) as usize][spot.diagonal * dates + date][axis(side)].0[spot.lane] as u32
    }

    /// Those of the edges that leave its last row this way, with a lane for each diagonal.
    #[inline(always)]
    pub fn last_row_strengths(&self, dates: usize, way: Way, date: usize) -> Words {
        let (strengths, lane) = (&self.strengths[way as usize], way.nth(LANES - 1, LANES));
        Words(std::array::from_fn(|diagonal| strengths[diagonal * dates + date][1].0[lane]))
    }
}

/// A label for each pixel and date of a tile, `[cell][diagonal][date]`.
#[derive(Clone)]
pub(super) struct Labels {
    dates: usize,
    words: Vec<Words>,
}

impl Labels {
    pub fn new(cells: usize, dates: usize) -> Labels {
        Labels { dates, words: vec![Words::ZERO; cells * LANES * dates] }
    }

    /// Those of a diagonal on all dates.
    #[inline(always)]
    pub fn diagonal(&self, cell: usize, diagonal: usize) -> &[Words] {
        &self.words[(cell * LANES + diagonal) * self.dates..][..self.dates]
    }

    #[inline(always)]
    pub fn diagonal_mut(&mut self, cell: usize, diagonal: usize) -> &mut [Words] {
        &mut self.words[(cell * LANES + diagonal) * self.dates..][..self.dates]
    }

    pub fn cell(&self, cell: usize) -> &[Words] {
        &self.words[cell * LANES * self.dates..][..LANES * self.dates]
    }

    pub fn cell_mut(&mut self, cell: usize) -> &mut [Words] {
        &mut self.words[cell * LANES * self.dates..][..LANES * self.dates]
    }

    #[inline(always)]
    pub fn get(&self, spot: Spot, date: usize) -> Label {
        self.diagonal(spot.cell, spot.diagonal)[date].0[spot.lane] as Label
    }

    #[inline(always)]
    pub fn set(&mut self, spot: Spot, date: usize, label: Label) {
        self.diagonal_mut(spot.cell, spot.diagonal)[date].0[spot.lane] = label.into();
    }

    /// Those of the pixels from which messages come to a diagonal this way, along its rows and its columns. Where there is
    /// no pixel, the edge has no strength and any label will do.
    #[inline(always)]
    pub fn behind<S: Simd>(
        &self,
        way: Way,
        (index, cell): (usize, &Cell),
        diagonal: usize,
        date: usize,
    ) -> [Vector<S>; 2] {
        let [side, end] = way.opposite().sides();
        let (side, end) = (cell.beside[side as usize].unwrap_or(index), cell.beside[end as usize].unwrap_or(index));
        let before = way.nth((way.nth(diagonal, LANES) + LANES - 1) % LANES, LANES);
        let along = self.diagonal(if diagonal == way.nth(0, LANES) { side } else { index }, before)[date].load::<S>();
        [along, way.shifted(along, self.diagonal(end, diagonal)[date].0[way.nth(LANES - 1, LANES)])]
    }
}
