//! Which pixels a node means to read, long before it is time to fetch them.
//!
//! That is all that the planner knows of tiles. It asks whether the neighbours of a block that is due lie in an intent, and
//! its [scout](super::scout) goes through the nearest. No file of a mosaic is opened for one.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use seamline_model::Rect;

use super::Key;
use crate::cache::Awaited;
use crate::rects;

/// The side of a cell of the index.
const CELL_SIDE: usize = 512;

thread_local!(static FORESEEN: RefCell<Vec<(u64, Rect)>> = const { RefCell::new(Vec::new()) });

/// What one tile will read. Whatever has been fetched for it alone is dropped with it.
pub struct Intent {
    /// Its place among all of this process.
    number: u64,
    /// Rectangles of opened rasters.
    parts: Vec<(u64, Rect)>,
    _awaited: Awaited,
}

/// Those that touch one raster.
#[derive(Default)]
pub(super) struct Intents {
    /// By the row and column of a cell, and then by their numbers.
    cells: BTreeMap<[u64; 3], Vec<Rect>>,
    /// For each, the pixels of all before it, and those with its own.
    distances: BTreeMap<u64, Range<u64>>,
    /// The distance of the last that has become due.
    front: u64,
    has_begun: bool,
    /// The rectangles of those that are not due, as far as the scout has not been through them.
    unscouted: BTreeMap<u64, Vec<Rect>>,
    /// The blocks that have been read, each with the last intent of that time. That and the earlier ones are served.
    served: BTreeMap<Key, u64>,
    served_in_order: VecDeque<(u64, Key)>,
}

impl Intent {
    /// Of all that `hint` tells rasters in a store to expect. Nothing is fetched for those hints.
    pub fn new(hint: impl FnOnce()) -> Intent {
        seamline_io::ahead::foreseeing(hint);
        let parts = FORESEEN.take();
        Intent { number: super::add_intent(&parts), parts, _awaited: Awaited::new() }
    }

    /// Says that it is time to fetch for it. The same hints must follow.
    pub fn note_due(&self) {
        super::note_due(self.number, &self.parts);
    }
}

impl Drop for Intent {
    fn drop(&mut self) {
        super::remove_intent(self.number, &self.parts);
    }
}

/// Adds some pixels of a raster to the intent that this thread is making.
pub(in crate::read) fn foresee(raster: u64, rect: Rect) {
    FORESEEN.with_borrow_mut(|parts| parts.push((raster, rect)));
}

fn cells_of(rect: Rect) -> impl Iterator<Item = [u64; 2]> {
    rects::cells(rect, CELL_SIDE, CELL_SIDE).map(|cell| [cell.top, cell.left].map(|side| side / CELL_SIDE as u64))
}

impl Intents {
    pub fn add(&mut self, number: u64, rect: Rect) {
        cells_of(rect).for_each(|[row, column]| self.cells.entry([row, column, number]).or_default().push(rect));
        let end = self.end();
        self.distances.entry(number).or_insert(end..end).end += rect.area() as u64;
        self.unscouted.entry(number).or_default().push(rect);
    }

    /// The distance at which the last one ends. Those that were withdrawn from behind it do not count.
    fn end(&self) -> u64 {
        self.distances.values().next_back().map_or(0, |last| last.end).max(self.front)
    }

    pub fn note_due(&mut self, number: u64) {
        self.front = self.distances.get(&number).map_or(self.front, |distance| distance.start);
        self.has_begun = true;
        self.unscouted.remove(&number);
    }

    /// The pixels beyond those that are due which will surely be read here. On a cluster, the upper half of what is left
    /// may yet go to another node.
    pub fn sure_pixels(&self) -> u64 {
        if seamline_io::access::memory_bytes().is_some() { (self.end() - self.front) / 2 } else { u64::MAX }
    }

    /// The next that the scout may go through. It stays so far back that its runs can be long.
    pub fn next_to_scout(&self) -> Option<u64> {
        let &number = self.unscouted.keys().next().filter(|_| self.has_begun)?;
        (self.distances[&number].start.saturating_sub(self.front) <= self.sure_pixels() / 2).then_some(number)
    }

    /// The rectangles of that one.
    pub fn take_to_scout(&mut self, number: u64) -> Vec<Rect> {
        self.unscouted.remove(&number).unwrap_or_default()
    }

    pub fn remove(&mut self, number: u64, rect: Rect) {
        cells_of(rect).for_each(|[row, column]| drop(self.cells.remove(&[row, column, number])));
        self.distances.remove(&number);
        self.unscouted.remove(&number);
        let oldest = self.distances.keys().next().copied().unwrap_or(u64::MAX);
        while let Some(&(last, key)) = self.served_in_order.front().filter(|&&(last, _)| last < oldest) {
            self.served_in_order.pop_front();
            if self.served.get(&key) == Some(&last) {
                self.served.remove(&key);
            }
        }
    }

    /// Notes that a block has been read. Its reader keeps it for the tiles that are known by now.
    pub fn note_served(&mut self, key: Key) {
        if let Some(&last) = self.distances.keys().next_back()
            && self.served.insert(key, last) != Some(last)
        {
            self.served_in_order.push_back((last, key));
        }
    }

    /// The first that touches these pixels, among those from a number on.
    pub fn first_in(&self, rect: Rect, from: u64) -> Option<u64> {
        let [rows, columns] = [[rect.top, rect.bottom()], [rect.left, rect.right()]]
            .map(|[start, end]| start / CELL_SIDE as u64..end.div_ceil(CELL_SIDE as u64));
        let near = rows.flat_map(|row| self.cells.range([row, columns.start, 0]..[row, columns.end, 0]));
        let touching = near.filter(|(_, parts)| parts.iter().any(|part| part.intersection(rect).is_some()));
        touching.map(|(&[.., number], _)| number).filter(|&number| number >= from).min()
    }

    /// The pixels that will be read between those that are due and this block's, if a tile is still to be served with it.
    pub fn distance_to(&self, key: Key, rect: Rect) -> Option<u64> {
        let first = self.first_in(rect, self.served.get(&key).map_or(0, |last| last + 1))?;
        Some(self.distances.get(&first)?.start.saturating_sub(self.front))
    }
}
