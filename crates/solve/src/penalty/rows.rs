//! Messages for any table, skipping the rows that cannot matter.
//!
//! Let `u` be the sender's best label, with `a(u) = 0`. Row `x` lowers the message nowhere if
//!
//! ```text
//! a(x) >= w * lead(u, x),    lead(u, x) = max over y of  penalty(u, y) - penalty(x, y)
//! ```

use super::VECTORS_MAX;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, ones};

/// Up to this many vectors, trying every row is quicker than the branches that would skip some.
const DENSE_VECTORS_MAX: usize = 2;

/// A table by rows, padded to whole vectors both ways.
pub(super) struct Rows<W> {
    labels: usize,
    largest: W,
    vectors: usize,
    penalties: Vec<Lanes<W>>,
    leads: Vec<Lanes<W>>,
}

impl<W: Word> Rows<W> {
    /// For each [`Way`](super::Way), rows by the sender's label.
    #[inline(always)]
    pub fn both_ways<S: Simd>(labels: usize, largest: W, penalty: impl Fn(usize, usize) -> W) -> [Self; 2] {
        let vectors = labels.div_ceil(LANES);
        let lanes = vectors * LANES;
        let mut tables = [(); 2].map(|()| vec![[largest; LANES]; lanes * vectors]);
        let [rows, columns] = tables.each_mut().map(|table| table.as_flattened_mut());
        for x in 0..labels {
            for y in 0..labels {
                (rows[x * lanes + y], columns[y * lanes + x]) = (penalty(x, y), penalty(x, y));
            }
        }
        let [rows, columns] = tables;
        let leads =
            [leads::<S, W>(&rows, &columns, vectors, largest), leads::<S, W>(&columns, &rows, vectors, largest)];
        let [forward, backward] = leads;
        [(rows, forward), (columns, backward)].map(|(penalties, leads)| Rows {
            labels,
            largest,
            vectors,
            penalties,
            leads,
        })
    }

    #[inline(always)]
    pub fn row(&self, sender: usize) -> &[Lanes<W>] {
        &self.penalties[sender * self.vectors..][..self.vectors]
    }

    /// Turns a message to the edge into the one from it, unless that takes more than `rows_max` rows. Returns whether
    /// it did.
    ///
    /// Where the outgoing message's length is a constant, the message never leaves the registers.
    #[inline(always)]
    pub fn send<S: Simd>(&self, strength: W, outgoing: &mut [Lanes<W>], rows_max: Option<u32>) -> bool {
        let (n, load, splat) = (outgoing.len(), W::In::<S>::load, W::In::<S>::splat);
        let mut message = [splat(strength * self.largest); VECTORS_MAX];
        let (message, strength, costs) = (&mut message[..n], splat(strength), outgoing.as_flattened());
        if n <= DENSE_VECTORS_MAX {
            for (row, &cost) in self.penalties.chunks_exact(n).zip(&costs[..self.labels]) {
                lower::<S, W>(message, row, strength, cost);
            }
        } else {
            let best = find::<S, W>(outgoing, W::ZERO);
            let mut contenders = [0u64; VECTORS_MAX / 4];
            for (i, (lead, outgoing)) in self.leads[best * n..][..n].iter().zip(&*outgoing).enumerate() {
                let lead = load(lead).mul(strength);
                contenders[i / 4] |= u64::from(!lead.min(load(outgoing)).equal(lead)) << (i % 4 * LANES);
            }
            if rows_max.is_some_and(|max| contenders.iter().map(|mask| mask.count_ones()).sum::<u32>() > max) {
                return false;
            }
            lower::<S, W>(message, &self.penalties[best * n..][..n], strength, W::ZERO);
            for (word, &mask) in contenders[..n.div_ceil(4)].iter().enumerate() {
                for sender in ones(mask).map(|bit| 64 * word + bit) {
                    lower::<S, W>(message, &self.penalties[sender * n..][..n], strength, costs[sender]);
                }
            }
        }
        for (lanes, message) in outgoing.iter_mut().zip(message) {
            *lanes = message.lanes();
        }
        true
    }

    /// The plain twin of [`Rows::send`] and of the tree's: every pair of labels.
    pub fn send_plain(&self, strength: W, outgoing: &mut [Lanes<W>]) {
        let costs = outgoing.as_flattened().to_vec();
        let message = outgoing.as_flattened_mut();
        message.fill(W::MAX);
        for (sender, &cost) in costs.iter().enumerate() {
            for (message, &penalty) in message.iter_mut().zip(self.row(sender).as_flattened()) {
                *message = (*message).min(cost + strength * penalty);
            }
        }
    }
}

/// `[u][x]`, from a table and its transpose. A table whose rows are never skipped needs none.
#[inline(always)]
fn leads<S: Simd, W: Word>(rows: &[Lanes<W>], columns: &[Lanes<W>], n: usize, largest: W) -> Vec<Lanes<W>> {
    let (mut leads, top) = (Vec::new(), W::In::<S>::splat(largest));
    for row in rows.chunks_exact(n).filter(|_| n > DENSE_VECTORS_MAX) {
        for i in 0..n {
            // The largest penalty less the lead, which stays unsigned.
            let mut least = top;
            for (&penalty, column) in row.as_flattened().iter().zip(columns.chunks_exact(n)) {
                least = least.min(W::In::<S>::load(&column[i]).add(Vector::splat(largest - penalty)));
            }
            leads.push(top.sub(least).lanes());
        }
    }
    leads
}

/// Lowers a message to what one sender's label allows.
#[inline(always)]
fn lower<S: Simd, W: Word>(message: &mut [W::In<S>], row: &[Lanes<W>], strength: W::In<S>, cost: W) {
    for (message, penalties) in message.iter_mut().zip(row) {
        *message = strength.mul(Vector::load(penalties)).add(Vector::splat(cost)).min(*message);
    }
}
