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

mod groups;
mod rows;
mod tree;

use seamline_model::{LABELS_MAX, Label};
use seamline_wavefront::greatest_allowed;

use crate::simd::{LANES, Lanes, Simd, Vector, Word, least};
use groups::Groups;
pub(crate) use rows::{Contenders, Rows, RowsRef};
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
    /// The same without one that [forbids](greatest_allowed) its pairs. All that is measured by an edge is measured by this.
    pub largest_allowed: W,
    /// The largest, but at most four times the median. Pairs that are all but forbidden say nothing of how faint scores are.
    pub largest_usual: u32,
    /// `None` for Potts.
    table: Option<Table<W>>,
}

struct Table<W> {
    /// For each [`Way`], rows by the sender's label. A symmetric table has them only once.
    rows: Vec<Rows<W>>,
    has_zero_diagonal: bool,
    /// See [`Penalty::least_change`].
    least_change: W,
    groups: Option<Groups<W>>,
    tree: Option<Tree>,
}

/// The same as [`span`] for the pairs that are allowed.
pub(crate) fn allowed_span(table: Option<&[u32]>) -> u32 {
    table.map_or(1, greatest_allowed)
}

/// The largest penalty less the least.
pub(crate) fn span(table: Option<&[u32]>) -> u32 {
    table.map_or(1, |table| table.iter().max().unwrap_or(&0) - table.iter().min().unwrap_or(&0))
}

impl<W: Word> Penalty<W> {
    /// Recognises the structure of a table, whose [`span`] must fit in a word.
    pub fn new(table: Option<&[u32]>, labels: usize) -> Self {
        let Some(table) = table else {
            return Penalty {
                floor: 0,
                step: 1,
                largest: W::of(1),
                largest_allowed: W::of(1),
                largest_usual: 1,
                table: None,
            };
        };
        let (floor, largest) = (table.iter().copied().min().unwrap_or(0), span(Some(table)));
        let at = |x: usize, y: usize| table[x * labels + y] - floor;
        if (0..labels).all(|x| (0..labels).all(|y| at(x, y) == if x == y { 0 } else { largest })) || largest == 0 {
            return Penalty {
                floor,
                step: largest,
                largest: W::of(1),
                largest_allowed: W::of(1),
                largest_usual: 1,
                table: None,
            };
        }
        let is_symmetric = (0..labels).all(|x| (0..x).all(|y| at(x, y) == at(y, x)));
        let ways = if is_symmetric { &[Way::Forward][..] } else { &[Way::Forward, Way::Backward] };
        let mut changes: Vec<u32> =
            (0..labels).flat_map(|x| (0..labels).filter(move |&y| y != x).map(move |y| at(x, y))).collect();
        changes.sort_unstable();
        let median = changes.get(changes.len().saturating_sub(1) / 2).map_or(1, |&median| median.max(1));
        let diagonal_max = (0..labels).map(|x| at(x, x)).max().unwrap_or(0);
        let largest_allowed = W::of(greatest_allowed(table));
        let table = Table {
            least_change: W::of(changes.first().unwrap_or(&0).saturating_sub(diagonal_max)),
            rows: ways.iter().map(|&way| Rows::new(way, labels, W::of(largest), |x, y| W::of(at(x, y)))).collect(),
            has_zero_diagonal: diagonal_max == 0,
            groups: Groups::recognise(labels, largest, at),
            tree: Tree::recognise(labels, largest, at),
        };
        Penalty {
            floor,
            step: 1,
            largest: W::of(largest),
            largest_allowed,
            largest_usual: largest.min(4 * median),
            table: Some(table),
        }
    }

    /// The same penalty between groups of labels, with rows that `merge` makes of its own. `None` for Potts.
    #[inline(always)]
    pub fn merged(&self, merge: impl Fn(&Rows<W>) -> Rows<W>) -> Option<Self> {
        let (table, mut rows) = (self.table.as_ref()?, Vec::new());
        for own in &table.rows {
            rows.push(merge(own));
        }
        Some(Penalty { table: Some(Table { rows, groups: None, tree: None, ..*table }), ..*self })
    }

    /// The table by the sender's label. `None` for Potts.
    #[inline(always)]
    pub fn rows(&self, way: Way) -> Option<&Rows<W>> {
        self.table.as_ref().map(|table| &table.rows[(way as usize).min(table.rows.len() - 1)])
    }

    /// Whether equal labels pay nothing. The least value of a message is then 0 already.
    pub fn has_zero_diagonal(&self) -> bool {
        self.table.as_ref().is_none_or(|table| table.has_zero_diagonal)
    }

    /// Two different labels pay at least this much more than two equal ones. `None` if some pay no more.
    #[inline(always)]
    pub fn least_change(&self) -> Option<W> {
        self.table.as_ref().map_or(Some(W::of(1)), |table| Some(table.least_change).filter(|&least| least > W::ZERO))
    }

    pub fn is_potts(&self) -> bool {
        self.table.is_none()
    }

    /// The most that an edge can charge.
    #[inline(always)]
    pub fn cap(&self, strength: W) -> W {
        strength * self.largest
    }

    /// Whether some pairs are forbidden.
    #[inline(always)]
    pub fn has_ban(&self) -> bool {
        self.largest_allowed < self.largest
    }

    /// The most that it charges a pair that is allowed.
    #[inline(always)]
    pub fn allowed_cap(&self, strength: W) -> W {
        strength * self.largest_allowed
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
        self.rows(way).map(|rows| rows.row(sender as usize))
    }

    /// Writes what an edge charges a sender's label against each of the receiver's.
    #[inline(always)]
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
        let (Some(table), Some(rows)) = (&self.table, self.rows(way)) else { return W::ZERO };
        S::apart(
            #[inline(always)]
            || self.send_by_table::<S>(table, rows, strength, outgoing),
        )
    }

    #[inline(always)]
    fn send_by_table<S: Simd>(&self, table: &Table<W>, rows: &Rows<W>, strength: W, outgoing: &mut [Lanes<W>]) -> W {
        if S::PLAIN {
            rows.send_plain(strength, outgoing);
        } else if let Some(groups) = &table.groups {
            groups.send::<S>(strength, self.cap(strength), outgoing);
        } else {
            let rows = rows.sized(outgoing.len());
            match &table.tree {
                Some(tree) if rows.contenders::<S>(strength, outgoing).count() > ROWS_BEFORE_TREE => {
                    tree.send(strength, self.cap(strength), outgoing)
                }
                _ => rows.send::<S>(strength, outgoing),
            }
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
