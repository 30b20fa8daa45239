//! Messages for any table, skipping the rows that cannot matter.
//!
//! Let `u` be the sender's best label, with `a(u) = 0`. Row `x` lowers the message nowhere if
//!
//! ```text
//! a(x) >= w * lead(u, x),    lead(u, x) = max over y of  penalty(u, y) - penalty(x, y)
//! ```

use super::VECTORS_MAX;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, ones};

/// A table by rows, padded to whole vectors both ways.
pub(super) struct Rows<W> {
    vectors: usize,
    penalties: Vec<Lanes<W>>,
    leads: Vec<Lanes<W>>,
}

impl<W: Word> Rows<W> {
    pub fn new(labels: usize, largest: u32, penalty: impl Fn(usize, usize) -> u32) -> Self {
        let vectors = labels.div_ceil(LANES);
        let lanes = vectors * LANES;
        let pairs = || (0..lanes).flat_map(|x| (0..lanes).map(move |y| (x, y)));
        let padded: Vec<i32> =
            pairs().map(|(x, y)| if x.max(y) < labels { penalty(x, y) } else { largest } as i32).collect();
        let row = |x: usize| &padded[x * lanes..][..lanes];
        let leads = pairs().map(|(u, x)| row(u).iter().zip(row(x)).fold(0, |lead, (a, b)| lead.max(a - b)));
        let pack = |values: Vec<W>| values.as_chunks().0.to_vec();
        Rows {
            vectors,
            leads: pack(leads.map(|lead| W::of(lead as u32)).collect()),
            penalties: pack(padded.iter().map(|&penalty| W::of(penalty as u32)).collect()),
        }
    }

    #[inline(always)]
    pub fn row(&self, sender: usize) -> &[Lanes<W>] {
        &self.penalties[sender * self.vectors..][..self.vectors]
    }

    /// Turns an offer into its message, unless that takes more than `rows_max` rows. Returns whether it did.
    ///
    /// Where the offer's length is a constant, the message never leaves the registers.
    #[inline(always)]
    pub fn send<S: Simd>(&self, strength: W, offer: &mut [Lanes<W>], rows_max: u32) -> bool {
        let (n, load, strength) = (offer.len(), W::In::<S>::load, W::In::<S>::splat(strength));
        let best = find::<S, W>(offer, W::ZERO);
        let (leads, penalties) = (&self.leads[best * n..][..n], &self.penalties[best * n..][..n]);
        let (mut contenders, mut message) = ([0u64; VECTORS_MAX / 4], [strength; VECTORS_MAX]);
        for i in 0..n {
            let lead = load(&leads[i]).mul(strength);
            contenders[i / 4] |= u64::from(!lead.min(load(&offer[i])).equal(lead)) << (i % 4 * LANES);
            message[i] = load(&penalties[i]).mul(strength);
        }
        if contenders.iter().map(|mask| mask.count_ones()).sum::<u32>() > rows_max {
            return false;
        }
        for (word, &mask) in contenders[..n.div_ceil(4)].iter().enumerate() {
            for sender in ones(mask).map(|bit| 64 * word + bit) {
                let cost = Vector::splat(offer.as_flattened()[sender]);
                for (i, penalties) in self.penalties[sender * n..][..n].iter().enumerate() {
                    message[i] = load(penalties).mul(strength).add(cost).min(message[i]);
                }
            }
        }
        for i in 0..n {
            offer[i] = message[i].lanes();
        }
        true
    }

    /// The plain twin of [`Rows::send`] and of the tree's: every pair of labels.
    pub fn send_plain(&self, strength: W, offer: &mut [Lanes<W>]) {
        let costs = offer.as_flattened().to_vec();
        let message = offer.as_flattened_mut();
        message.fill(W::MAX);
        for (sender, &cost) in costs.iter().enumerate() {
            for (message, &penalty) in message.iter_mut().zip(self.row(sender).as_flattened()) {
                *message = (*message).min(cost + strength * penalty);
            }
        }
    }
}
