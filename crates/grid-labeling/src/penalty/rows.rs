//! Messages for any table, skipping the rows that cannot matter.
//!
//! Let `u` be the sender's best label, with `a(u) = 0`. Two terms of the minimum cost a few vector instructions: the
//! row of `u`, and the diagonal `a(y) + w * penalty(y, y)`. Any other row `x` lowers the message further only if
//!
//! ```text
//! a(x) < w * lead(u, x),    lead(u, x) = max over y != x of  penalty(u, y) - penalty(x, y)
//! ```
//!
//! Such a label is a *contender*. In a class hierarchy the siblings of `u` have no lead at all, so inside a region
//! there is usually no contender, however closely its classes compete.

use super::{VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, ones, prefetch};

/// A table of up to this many vectors is *small*: it is worth prefetching, and trying all its rows can be quickest.
const SMALL_VECTORS_MAX: usize = 2;

/// A square table by the sender's lane, padded to whole vectors both ways.
pub(crate) struct Rows<W> {
    /// `[sender][vector]`.
    pub penalties: Vec<Lanes<W>>,
    /// `[u][vector]`: at least `lead(u, x)` in lane `x`. A rest lane is always tried, and needs none.
    pub leads: Vec<Lanes<W>>,
    /// At least `penalty(x, x)` in lane `x`, and exactly that in all but the last.
    pub diagonal: Vec<Lanes<W>>,
    /// In a table that is merged for a palette: the least that its rest lane pays against each of the model's labels.
    pub rest: Vec<Lanes<W>>,
    /// The number of rows, if all are to be tried. So it is in a small table without siblings, where contenders are
    /// many and no processor can predict the branches that would skip the others.
    pub dense_rows: Option<usize>,
    pub largest: W,
}

/// [`Rows`] as a kernel holds them. Where the number of vectors is a constant, that spares it the bounds checks.
#[derive(Clone, Copy)]
pub(crate) struct RowsRef<'a, W> {
    penalties: &'a [Lanes<W>],
    leads: &'a [Lanes<W>],
    pub diagonal: &'a [Lanes<W>],
    dense_rows: Option<usize>,
    largest: W,
}

/// The sender's lanes whose rows a message needs, besides the last.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contenders {
    pub best: usize,
    /// A bit for each of the others.
    pub others: [u64; VECTORS_MAX / 4],
}

impl<W: Word> Rows<W> {
    /// Lanes beyond the last label pay the `largest` penalty against everything.
    pub fn new(way: Way, labels: usize, largest: W, penalty: impl Fn(usize, usize) -> W) -> Self {
        let lanes = labels.next_multiple_of(LANES);
        let entry = |sender: usize, receiver: usize| match way {
            _ if sender >= labels || receiver >= labels => largest,
            Way::Forward => penalty(sender, receiver),
            Way::Backward => penalty(receiver, sender),
        };
        let table: Vec<W> = (0..lanes * lanes).map(|i| entry(i / lanes, i % lanes)).collect();
        let lead = |u: usize, x: usize| {
            let most = |receivers: std::ops::Range<usize>| {
                let pairs = table[u * lanes..][receivers.clone()].iter().zip(&table[x * lanes..][receivers]);
                pairs.fold(W::ZERO, |most, (&own, &other)| most.max(own - own.min(other)))
            };
            most(0..x).max(most(x + 1..lanes))
        };
        let leads: Vec<W> = (0..lanes * lanes).map(|i| lead(i / lanes, i % lanes)).collect();
        let has_siblings = (0..labels).any(|u| (0..labels).any(|x| x != u && leads[u * lanes + x] == W::ZERO));
        let dense_rows = (lanes <= SMALL_VECTORS_MAX * LANES && !has_siblings).then_some(labels);
        let diagonal: Vec<W> = (0..lanes).map(|x| entry(x, x)).collect();
        let [penalties, leads, diagonal] = [table, leads, diagonal].map(|words| words.as_chunks().0.to_vec());
        Rows { penalties, leads, diagonal, rest: Vec::new(), dense_rows, largest }
    }

    #[inline(always)]
    pub fn row(&self, sender: usize) -> &[Lanes<W>] {
        &self.penalties[sender * self.diagonal.len()..][..self.diagonal.len()]
    }

    /// Of a larger table a block uses too few rows for this to pay.
    #[inline(always)]
    pub fn prefetch(&self) {
        if self.diagonal.len() <= SMALL_VECTORS_MAX {
            prefetch(&self.penalties);
            prefetch(&self.leads);
        }
        prefetch(&self.diagonal);
        prefetch(&self.rest);
    }

    /// For a kernel that knows them to be `n` vectors long.
    #[inline(always)]
    pub fn sized(&self, n: usize) -> RowsRef<'_, W> {
        let size = n * LANES * n;
        let (penalties, leads) = (&self.penalties[..size], &self.leads[..size]);
        RowsRef { penalties, leads, diagonal: &self.diagonal[..n], dense_rows: self.dense_rows, largest: self.largest }
    }

    /// The plain twin of [`RowsRef::send`] and of the tree's: every pair of lanes.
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

impl<W: Word> RowsRef<'_, W> {
    #[inline(always)]
    pub fn contenders<S: Simd>(self, strength: W, outgoing: &[Lanes<W>]) -> Contenders {
        let (n, load) = (self.diagonal.len(), W::In::<S>::load);
        let best = find::<S, W>(&outgoing[..n], W::ZERO);
        let mut others = [0; VECTORS_MAX / 4];
        for (i, (lead, outgoing)) in self.leads[best * n..][..n].iter().zip(outgoing).enumerate() {
            let lead = load(lead).mul(Vector::splat(strength));
            others[i / 4] |= u64::from(load(outgoing).below(lead)) << (i % 4 * LANES);
        }
        Contenders { best, others }
    }

    /// Turns an outgoing message into the edge's, in place. Where its length is a constant, it stays in registers.
    #[inline(always)]
    pub fn send<S: Simd>(self, strength: W, outgoing: &mut [Lanes<W>]) {
        let (n, load, splat) = (self.diagonal.len(), W::In::<S>::load, W::In::<S>::splat);
        let message = &mut [splat(strength * self.largest); VECTORS_MAX][..n];
        if let Some(count) = self.dense_rows.filter(|_| n <= SMALL_VECTORS_MAX) {
            for (row, &cost) in self.penalties.chunks_exact(n).zip(&outgoing.as_flattened()[..count]) {
                lower::<S, W>(message, row, splat(strength), cost);
            }
        } else {
            for i in 0..n {
                message[i] = load(&self.diagonal[i]).mul(splat(strength)).add(load(&outgoing[i]));
            }
            self.contenders::<S>(strength, outgoing).lower::<S, W>(message, self.penalties, strength, &outgoing[..n]);
        }
        for i in 0..n {
            outgoing[i] = message[i].lanes();
        }
    }
}

impl Contenders {
    #[inline(always)]
    pub fn count(self) -> u32 {
        self.others.iter().map(|mask| mask.count_ones()).sum()
    }

    /// Lowers a message to what these lanes of `outgoing` allow, and its last. `rows` is `[sender][message's vector]`.
    #[inline(always)]
    pub fn lower<S: Simd, W: Word>(
        self,
        message: &mut [W::In<S>],
        rows: &[Lanes<W>],
        strength: W,
        outgoing: &[Lanes<W>],
    ) {
        let (n, costs, strength) = (message.len(), outgoing.as_flattened(), W::In::<S>::splat(strength));
        let last = costs.len() - 1;
        lower::<S, W>(message, &rows[self.best * n..][..n], strength, W::ZERO);
        lower::<S, W>(message, &rows[last * n..][..n], strength, costs[last]);
        for word in 0..outgoing.len().div_ceil(4) {
            for bit in ones(self.others[word]) {
                let sender = 64 * word + bit;
                lower::<S, W>(message, &rows[sender * n..][..n], strength, costs[sender]);
            }
        }
    }
}

/// Lowers a message to what one of the sender's lanes allows.
#[inline(always)]
fn lower<S: Simd, W: Word>(message: &mut [W::In<S>], row: &[Lanes<W>], strength: W::In<S>, cost: W) {
    for (message, penalties) in message.iter_mut().zip(row) {
        *message = strength.mul(Vector::load(penalties)).add(Vector::splat(cost)).min(*message);
    }
}
