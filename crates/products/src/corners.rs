//! A set of pixels as its corners.
//!
//! With I = 1 on the set, the *weight* of a point between pixels is I(SE) - I(SW) - I(NE) + I(NW). It is 0 inside, outside
//! and along a straight edge, ±1 at a corner, and ±2 at a *saddle*, where the set touches itself across a diagonal.
//! Weights are linear in I, so the corners of a union of fragments are simply those of all the fragments, added up.
//! And the corners determine the rings: along any row or column, the first is joined to the second, the third to the
//! fourth, and so on (O'Rourke, *Uniqueness of orthogonal connect-the-dots*, 1988).

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// A point with a weight of 1 or -1. A saddle takes two. Corners are ordered by row, and then by column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub(crate) struct Corner(u64);

impl Corner {
    /// The row and the column are less than 2^31.
    pub fn new(y: u64, x: u64, is_positive: bool) -> Corner {
        Corner(y << 33 | x << 2 | u64::from(is_positive))
    }

    /// Two that cancel. They mark a point on a straight edge.
    pub fn pin(y: u64, x: u64) -> [Corner; 2] {
        [false, true].map(|is_positive| Corner::new(y, x, is_positive))
    }

    /// A dropped corner still leads to the next, but is left out of its ring.
    pub fn dropped_if(self, is_dropped: bool) -> Corner {
        Corner(self.0 | u64::from(is_dropped) << 1)
    }

    fn is_dropped(self) -> bool {
        self.0 & 2 != 0
    }

    fn weight(self) -> i32 {
        (self.0 & 1) as i32 * 2 - 1
    }

    /// Its column and its row.
    fn point(self) -> Point {
        [(self.0 >> 2) as u32 & u32::MAX >> 1, (self.0 >> 33) as u32]
    }
}

/// A column and a row.
pub(crate) type Point = [u32; 2];

/// Turns corners into rings, and keeps its memory from one patch to the next.
#[derive(Default)]
pub(crate) struct Rings {
    /// Whether a ring keeps the points at which corners cancel. Simplified borders bend there.
    keeps_pins: bool,
    /// The vertices, row by row. A saddle and a pin have two. Those at 2n and 2n + 1 are the ends of a level edge.
    vertices: Vec<Corner>,
    /// The vertices' places in that list, with each one's column above it. Within a column they are from top to bottom.
    by_column: Vec<u64>,
    /// For each column of the patch, the vertex whose upright edge has not met its lower end.
    waiting: Vec<u32>,
    /// For each vertex, the other end of its upright edge, or `NONE` once it is in a ring.
    partners: Vec<u32>,
    ring: Vec<Point>,
}

const NONE: u32 = u32::MAX;

/// The upright edges of a wider patch are found by sorting, and not by a table of its columns.
const TABLE_COLUMNS_MAX: u32 = 1 << 16;

impl Rings {
    pub fn new(keeps_pins: bool) -> Rings {
        Rings { keeps_pins, ..Rings::default() }
    }

    /// Gives `take` the rings of a set of pixels that share sides, whose corners are in order. The shell comes first.
    /// Each ring begins at its first corner, goes to the right from there, and does not repeat that corner.
    ///
    /// At a saddle a ring turns around the pixel that is not in the set. So no ring touches itself, as a valid polygon
    /// requires.
    pub fn each(&mut self, corners: &[Corner], mut take: impl FnMut(&[Point])) {
        self.add_up(corners);
        self.pair_upright_edges();
        for first in (0..self.vertices.len()).step_by(2) {
            self.ring.clear();
            let mut from = first;
            while self.partners[from] != NONE {
                let to = from ^ 1;
                for vertex in [self.vertices[from], self.vertices[to]] {
                    if !self.keeps_pins || !(vertex.is_dropped() || self.ring.last() == Some(&vertex.point())) {
                        self.ring.push(vertex.point());
                    }
                }
                self.partners[from] = NONE;
                from = std::mem::replace(&mut self.partners[to], NONE) as usize;
            }
            // A pin inside the patch is a ring of one point.
            if self.ring.len() > 1 {
                take(&self.ring);
            }
        }
    }

    fn add_up(&mut self, corners: &[Corner]) {
        self.vertices.clear();
        self.by_column.clear();
        for same in corners.chunk_by(|a, b| a.0 >> 2 == b.0 >> 2) {
            let (point, weight) = (same[0].point(), same.iter().map(|corner| corner.weight()).sum::<i32>());
            let entry = u64::from(point[0]) << 32 | self.vertices.len() as u64;
            // A saddle's first vertex has the edge to the left, and its second the edge to the right.
            match weight {
                0 if !self.keeps_pins => continue,
                -1 | 1 => self.by_column.push(entry),
                -2 | 0 => self.by_column.extend([entry, entry + 1]),
                2 => self.by_column.extend([entry + 1, entry]),
                _ => unreachable!("fragments overlap"),
            }
            self.vertices.resize(self.by_column.len(), same[0]);
        }
    }

    fn pair_upright_edges(&mut self) {
        self.partners.clear();
        self.partners.resize(self.vertices.len(), NONE);
        let mut pair = |upper: u32, lower: u32| {
            self.partners[upper as usize] = lower;
            self.partners[lower as usize] = upper;
        };
        let (left, right) = self
            .vertices
            .iter()
            .map(|vertex| vertex.point())
            .fold((u32::MAX, 0), |(low, high), [x, _]| (low.min(x), high.max(x)));
        if right - left >= TABLE_COLUMNS_MAX {
            self.by_column.sort_by_key(|entry| entry >> 32);
            return self.by_column.chunks_exact(2).for_each(|ends| pair(ends[0] as u32, ends[1] as u32));
        }
        // Each column has an even number of vertices, so the table is left empty.
        self.waiting.resize(self.waiting.len().max((right - left) as usize + 1), NONE);
        for &entry in &self.by_column {
            let waiting = &mut self.waiting[((entry >> 32) as u32 - left) as usize];
            match std::mem::replace(waiting, NONE) {
                NONE => *waiting = entry as u32,
                upper => pair(upper, entry as u32),
            }
        }
    }
}
