//! What an edge charges for a pair of labels, and the message that it sends.
//!
//! An edge of strength `w` that is sent the costs `a` by one end tells the other end
//!
//! ```text
//! message(y) = min over x of  a(x) + w * penalty(x, y)
//! ```
//!
//! Penalties are shifted so that the least is 0. The edge's *cap* is `w` times the largest; an outgoing message has
//! least value 0 and is cut off at the cap, which loses nothing. The message of a Potts edge is then the outgoing
//! message itself.
//!
//! Lanes beyond the last label act as labels that pay the largest penalty against everything.

mod rows;
mod tree;

use seamline_model::{LABELS_MAX, Label};

use crate::simd::{LANES, Lanes, Portable, Simd, Vector, Word, least};
use rows::Rows;
use tree::Tree;

/// The most vectors that one pixel's labels fill.
pub(crate) const VECTORS_MAX: usize = LABELS_MAX / LANES;

/// The two scalar scans of a tree take about as long as this many rows.
const ROWS_BEFORE_TREE: u32 = 64;

/// Which way a message goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// From the first pixel to the second: rightwards or downwards.
    Forward,
    /// From the second pixel to the first.
    Backward,
}

/// A model's penalty, as `floor + step * reduced`.
pub(crate) struct Penalty<W> {
    /// The least penalty, which every edge pays whatever the labels.
    pub floor: u32,
    /// The factor that is moved from the penalty into the strengths.
    pub step: u32,
    /// The largest reduced penalty.
    pub largest: W,
    /// `None` for Potts.
    table: Option<Table<W>>,
}

struct Table<W> {
    /// For each [`Way`], rows by the sender's label.
    rows: [Rows<W>; 2],
    tree: Option<Tree>,
}

/// The largest penalty less the least.
pub(crate) fn span(table: Option<&[u32]>) -> u32 {
    table.map_or(1, |table| table.iter().max().unwrap_or(&0) - table.iter().min().unwrap_or(&0))
}

impl<W: Word> Penalty<W> {
    /// Recognises the structure of a table, whose [`span`] must fit in a word.
    pub fn new(table: Option<&[u32]>, labels: usize) -> Self {
        let Some(table) = table else { return Penalty { floor: 0, step: 1, largest: W::of(1), table: None } };
        let (floor, largest) = (table.iter().copied().min().unwrap_or(0), span(Some(table)));
        let at = |x: usize, y: usize| table[x * labels + y] - floor;
        if (0..labels).all(|x| (0..labels).all(|y| at(x, y) == if x == y { 0 } else { largest })) || largest == 0 {
            return Penalty { floor, step: largest, largest: W::of(1), table: None };
        }
        let rows = Rows::both_ways::<Portable>(labels, W::of(largest), |x, y| W::of(at(x, y)));
        let tree = Tree::recognise(labels, largest, at);
        Penalty { floor, step: 1, largest: W::of(largest), table: Some(Table { rows, tree }) }
    }

    /// A penalty in the same units with another square table, none of whose entries is above the largest.
    #[inline(always)]
    pub fn with_table<S: Simd>(&self, table: &[W], labels: usize) -> Self {
        let rows = Rows::both_ways::<S>(labels, self.largest, |x, y| table[x * labels + y]);
        Penalty { table: Some(Table { rows, tree: None }), ..*self }
    }

    pub fn is_potts(&self) -> bool {
        self.table.is_none()
    }

    /// The most that an edge can charge.
    #[inline(always)]
    pub fn cap(&self, strength: W) -> W {
        strength * self.largest
    }

    /// What an edge charges for the labels of its first and second pixel.
    #[inline(always)]
    pub fn charge(&self, strength: W, first: Label, second: Label) -> i64 {
        strength.wide()
            * self
                .row(Way::Forward, first)
                .map_or(i64::from(first != second), |row| row.as_flattened()[second as usize].wide())
    }

    /// The penalties of a table between a sender's label and each of the receiver's.
    #[inline(always)]
    pub fn row(&self, way: Way, sender: Label) -> Option<&[Lanes<W>]> {
        self.table.as_ref().map(|table| table.rows[way as usize].row(sender as usize))
    }

    /// Writes what an edge charges a sender's label against each of the receiver's.
    pub fn charges(&self, way: Way, strength: W, sender: Label, charges: &mut [Lanes<W>]) {
        let charges = charges.as_flattened_mut();
        if let Some(row) = self.row(way, sender) {
            charges.iter_mut().zip(row.as_flattened()).for_each(|(charge, &penalty)| *charge = strength * penalty);
        } else {
            charges.fill(strength);
            charges[sender as usize] = W::ZERO;
        }
    }

    /// Turns a message to the edge into the one from it, in place. Returns the constant taken off to leave a least
    /// value of 0.
    #[inline(always)]
    pub fn send<S: Simd>(&self, way: Way, strength: W, outgoing: &mut [Lanes<W>]) -> W {
        let Some(table) = &self.table else { return W::ZERO };
        let rows = &table.rows[way as usize];
        if S::PLAIN {
            rows.send_plain(strength, outgoing);
        } else if !rows.send::<S>(strength, outgoing, table.tree.as_ref().map(|_| ROWS_BEFORE_TREE))
            && let Some(tree) = &table.tree
        {
            tree.send(strength, self.cap(strength), outgoing);
        }
        level::<S, W>(outgoing, W::MAX)
    }

    /// Turns a message into the largest that can go the other `way` without the edge ever charging less than 0.
    #[inline(always)]
    pub fn complement<S: Simd>(&self, way: Way, strength: W, message: &mut [Lanes<W>]) {
        for lanes in &mut *message {
            *lanes = W::In::<S>::splat(self.cap(strength)).sub(Vector::load(lanes)).lanes();
        }
        level::<S, W>(message, W::MAX);
        self.send::<S>(way, strength, message);
    }
}

/// Makes an outgoing message of any costs: takes off their least value, which it returns, and cuts them off at `cap`.
#[inline(always)]
pub(crate) fn level<S: Simd, W: Word>(costs: &mut [Lanes<W>], cap: W) -> W {
    let least = least::<S, W>(costs);
    for lanes in costs {
        *lanes = W::In::<S>::load(lanes).sub(Vector::splat(least)).min(Vector::splat(cap)).lanes();
    }
    least
}

#[cfg(test)]
mod tests;
