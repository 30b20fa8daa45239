//! Brings the slots and weights that a pass will soon reach into the nearest cache. All addresses here are only hints.

use seamline_model::simd::prefetch_near;

use crate::cell::{Cell, Slot};
use crate::lanes::{DEPTH, Words};
use crate::source::Weights;

/// The diagonals by which it is ahead. From 1 to 8 they differed by a tenth of a sweep's time at most.
const LEAD: usize = 3;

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
pub(crate) const COST_AND_FLOWS: usize = std::mem::offset_of!(Slot, share) / size_of::<Words>();

#[inline(always)]
fn fetch_lines<T>(first: *const T, lines: usize) {
    for line in 0..lines {
        prefetch_near(first.cast::<Words>().wrapping_add(line));
    }
}

impl Fetcher {
    /// `later` are the cells that the pass will come to. It asks at once for what must be known of those beforehand.
    #[inline(always)]
    pub fn of(cells: &[Cell], index: usize, mut later: impl Iterator<Item = usize>) -> Fetcher {
        let (own, next) = (Addresses::of(&cells[index]), &cells[later.next().unwrap_or(index)]);
        fetch_lines(&*next.palette, 3);
        // A forward pass begins the next cell with the flows from the one on its right.
        let second = Addresses::of(&cells[later.next().unwrap_or(index)]);
        for plane in 0..second.planes {
            fetch_lines(second.slots.wrapping_add(plane).cast::<Words>().wrapping_add(1), 2);
        }
        let third = cells.as_ptr().wrapping_add(later.next().unwrap_or(index));
        fetch_lines(third, std::mem::offset_of!(Cell, leftwards).div_ceil(size_of::<Words>()));
        Fetcher { own, next: Addresses::of(next), slot: own.slots }
    }

    /// A pass calls this as it begins a diagonal, and then [`Fetcher::step`] for each plane.
    #[inline(always)]
    pub fn begin<const IS_FORWARD: bool, const LINES: usize>(&mut self, diagonal: usize) {
        let ahead = if IS_FORWARD { diagonal + LEAD } else { diagonal.wrapping_sub(LEAD) };
        let (cell, ahead) = (if ahead < DEPTH { self.own } else { self.next }, ahead % DEPTH);
        for part in [
            std::mem::offset_of!(Weights, across),
            std::mem::offset_of!(Weights, above),
            std::mem::offset_of!(Weights, below),
        ] {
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
