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

/// The rows that may matter to one message.
pub(super) struct Contenders {
    best: usize,
    others: [u16; VECTORS_MAX],
}

impl Contenders {
    #[inline(always)]
    pub fn count(&self) -> u32 {
        1 + self.others.iter().map(|mask| mask.count_ones()).sum::<u32>()
    }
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

    #[inline(always)]
    pub fn contenders<S: Simd>(&self, strength: W, offer: &[Lanes<W>]) -> Contenders {
        let best = find::<S, W>(offer, W::ZERO);
        let mut others = [0; VECTORS_MAX];
        for ((mask, offer), lead) in others.iter_mut().zip(offer).zip(&self.leads[best * self.vectors..]) {
            let lead = W::In::<S>::load(lead).mul(Vector::splat(strength));
            *mask = !lead.min(Vector::load(offer)).equal(lead);
        }
        Contenders { best, others }
    }

    #[inline(always)]
    pub fn send<S: Simd>(&self, strength: W, contenders: &Contenders, offer: &mut [Lanes<W>]) {
        let mut rows = [(0u8, W::ZERO); VECTORS_MAX * LANES];
        let mut count = 0;
        for (i, (&mask, lanes)) in contenders.others.iter().zip(&*offer).enumerate() {
            for lane in ones(mask) {
                rows[count] = ((i * LANES + lane) as u8, lanes[lane]);
                count += 1;
            }
        }
        let strength = W::In::<S>::splat(strength);
        for (message, penalties) in offer.iter_mut().zip(self.row(contenders.best)) {
            *message = strength.mul(Vector::load(penalties)).lanes();
        }
        for &(sender, cost) in &rows[..count] {
            for (message, penalties) in offer.iter_mut().zip(self.row(sender as usize)) {
                let through = strength.mul(Vector::load(penalties)).add(Vector::splat(cost));
                *message = through.min(Vector::load(message)).lanes();
            }
        }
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
