//! Brings the slots and weights that a pass will soon reach into the nearest cache. All addresses here are only hints.

use std::mem::offset_of;

use seamline_model::Side;
use seamline_model::simd::prefetch_near;

use crate::cell::{Cell, RowFlows, Slot};
use crate::lanes::{DEPTH, Words};
use crate::source::Weights;

/// The diagonals by which it is ahead. From 1 to 8 they differed by a tenth of a sweep's time at most.
const LEAD: usize = 3;

/// What a pass does with its cells, and so what it reads of them and of those beside them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Visit {
    Forward,
    Backward,
    Look,
    Proof,
}

/// Where a cell's planes lie.
#[derive(Clone, Copy)]
struct Addresses {
    slots: *const Slot,
    planes: usize,
    weights: *const Weights,
}

impl Addresses {
    #[inline(always)]
    fn of(cell: &Cell) -> Addresses {
        Addresses { slots: cell.slots.as_ptr(), planes: cell.slots.len() / DEPTH, weights: &*cell.weights }
    }
}

/// It keeps some diagonals ahead of a pass over one cell, and so ends in the next.
#[derive(Clone, Copy)]
pub(crate) struct Fetcher {
    own: Addresses,
    next: Addresses,
    slot: *const Slot,
}

/// The lines of a slot that a sweep needs, and those that a pass needs which moves no share.
pub(crate) const WHOLE: usize = size_of::<Slot>() / size_of::<Words>();
pub(crate) const COST_AND_FLOWS: usize = offset_of!(Slot, share) / size_of::<Words>();

#[inline(always)]
fn fetch_lines<T>(first: *const T, lines: usize) {
    for line in 0..lines {
        prefetch_near(first.cast::<Words>().wrapping_add(line));
    }
}

impl Fetcher {
    /// `later` are the cells that the pass will come to. It asks at once for what must be known of those beforehand.
    #[inline(always)]
    pub fn of(visit: Visit, cells: &[Cell], index: usize, mut later: impl Iterator<Item = usize>) -> Fetcher {
        const ROW_LINES: usize = size_of::<RowFlows>() / size_of::<Words>() + 1;
        const HEAD_LINES: usize = offset_of!(Cell, upwards).div_ceil(size_of::<Words>());
        let [next, second, third] = [(); 3].map(|()| later.next().unwrap_or(index));
        let fetch = |index: Option<usize>, offset: usize, lines: usize| {
            index.iter().for_each(|&it| fetch_lines(cells.as_ptr().wrapping_add(it).wrapping_byte_add(offset), lines));
        };
        let (own, cell) = (Addresses::of(&cells[index]), &cells[next]);
        let [top, right, bottom] = [Side::Top, Side::Right, Side::Bottom].map(|side| cell.beside(side));
        fetch(Some(third), 0, HEAD_LINES);
        fetch_lines(&*cell.palette, 3);
        if visit != Visit::Proof {
            fetch(Some(next), offset_of!(Cell, upwards), ROW_LINES);
            fetch(bottom, offset_of!(Cell, upwards), ROW_LINES);
            fetch(top, 0, 1);
        }
        if matches!(visit, Visit::Forward | Visit::Look) {
            // These begin a cell with the flows from the one on its right.
            fetch(Some(second + 1), 0, 1);
            if let Some(right) = right.map(|right| Addresses::of(&cells[right])) {
                for plane in 0..right.planes {
                    fetch_lines(right.slots.wrapping_add(plane).cast::<Words>().wrapping_add(1), 2);
                }
            }
        }
        if visit == Visit::Forward {
            [Some(next), top].into_iter().for_each(|cell| fetch(cell, offset_of!(Cell, downwards), ROW_LINES));
        } else if visit != Visit::Backward {
            let lines = (size_of::<Cell>() - offset_of!(Cell, leftwards)).div_ceil(size_of::<Words>());
            fetch(Some(next), offset_of!(Cell, leftwards), lines);
        }
        match visit {
            Visit::Look => fetch(top, offset_of!(Cell, labels), DEPTH),
            Visit::Proof => fetch_lines(&*cell.weights, offset_of!(Weights, below) / size_of::<Words>()),
            _ => {}
        }
        Fetcher { own, next: Addresses::of(cell), slot: own.slots }
    }

    /// A pass calls this as it begins a diagonal, and then [`Fetcher::step`] for each plane.
    #[inline(always)]
    pub fn begin<const IS_FORWARD: bool, const LINES: usize>(&mut self, diagonal: usize) {
        let ahead = if IS_FORWARD { diagonal + LEAD } else { diagonal.wrapping_sub(LEAD) };
        let (cell, ahead) = (if ahead < DEPTH { self.own } else { self.next }, ahead % DEPTH);
        for part in [offset_of!(Weights, across), offset_of!(Weights, above), offset_of!(Weights, below)] {
            prefetch_near(cell.weights.wrapping_byte_add(part).cast::<Words>().wrapping_add(ahead));
        }
        self.slot = cell.slots.wrapping_add(ahead * cell.planes);
        for plane in self.own.planes..cell.planes {
            fetch_lines(self.slot.wrapping_add(plane), LINES);
        }
    }

    #[inline(always)]
    pub fn step<const LINES: usize>(&mut self) {
        fetch_lines(self.slot, LINES);
        self.slot = self.slot.wrapping_add(1);
    }
}
