//! A seam's *split*: one sparse vector for each edge, which can stand in for both ends of the seam.
//!
//! Let `a` be what the first tile has sent an edge, `b` what the second has, and `m` the edge's term of the bound. A tile's
//! own term stays true if its end is lowered. So any vector with
//!
//! ```text
//! m - send(b)  <=  split + constant  <=  a
//! ```
//!
//! may replace `a`, and its complement `b`, and the bound loses nothing. Where both tiles favour one label, zero will do.
//! Elsewhere some labels are *anchored* at round fractions of the edge's cap, and each draws its kin along as far as the
//! penalty allows. That takes a few bits for an edge, where the two ends take many bytes.

use seamline_model::{LABELS_MAX, Label};
use serde::{Deserialize, Serialize};

use crate::penalty::{VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, least};
use crate::units::Units;

/// A label, and the [code](value_of) of its value.
type Anchor = (Label, u32);

/// Like numbers are kept together, so that they compress.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Split {
    /// The anchors of each edge.
    pub counts: Vec<u16>,
    /// For each anchor, how many other labels the seam has anchored since this one.
    pub ranks: Vec<u8>,
    pub codes: Vec<u32>,
}

/// All labels, the last anchored first.
struct Recency([u16; LABELS_MAX]);

impl Default for Recency {
    fn default() -> Recency {
        Recency(std::array::from_fn(|label| label as u16))
    }
}

impl Recency {
    #[inline(always)]
    fn take(&mut self, rank: u8) -> Label {
        let label = self.0[usize::from(rank)];
        self.0.copy_within(..usize::from(rank), 1);
        self.0[0] = label;
        label as Label
    }

    /// Gives a label's rank, and puts it first.
    #[inline(always)]
    fn put_first<S: Simd>(&mut self, label: Label) -> u8 {
        let rank = find::<S, u16>(self.0.as_chunks().0, label.into()) as u8;
        self.take(rank);
        rank
    }
}

/// The codes 0 and 1 stand for minus and plus the cap. The others count through the odd multiples of its halves, its
/// quarters and so on.
fn value_of(code: u32, cap: i32) -> i32 {
    let Some(depth) = code.saturating_sub(1).checked_ilog2() else { return if code == 0 { -cap } else { cap } };
    let numerator = 2 * i64::from(code - 1 - (1 << depth)) + 1 - (1 << depth);
    ((i64::from(cap) * numerator) >> depth) as i32
}

/// The least code whose value lies in a range, or else is nearest to it.
fn roundest(low: i32, high: i32, cap: i32) -> u32 {
    if low <= -cap || high >= cap {
        return u32::from(low > -cap);
    }
    let mut node = 1;
    loop {
        match value_of(node + 1, cap) {
            value if (low..=high).contains(&value) => return node + 1,
            value => node = 2 * node + u32::from(value < low),
        }
    }
}

/// Makes or reads a split, edge by edge.
pub(crate) struct Coder<'a, W> {
    units: &'a Units<W>,
    pub split: Split,
    /// The edges and the anchors so far.
    place: (usize, usize),
    recency: Recency,
    anchors: Vec<Anchor>,
    /// For each label, all bits if it is one of those. These lists fill whole vectors, and no anchor moves the lanes
    /// beyond the last label.
    is_anchored: Vec<i32>,
    vector: Vec<i32>,
    /// While an edge is fitted: where each label's value may lie, and how far outside that it does.
    lows: Vec<i32>,
    highs: Vec<i32>,
    misses: Vec<u32>,
}

impl<'a, W: Word> Coder<'a, W> {
    pub fn new(units: &'a Units<W>, split: Split) -> Self {
        let (place, recency, anchors) = Default::default();
        let lanes = units.vectors() * LANES;
        let is_anchored = Vec::from_iter((0..lanes).map(|lane| -i32::from(lane >= units.labels)));
        let ([vector, lows, highs], misses) = ([(); 3].map(|()| vec![0; lanes]), vec![0; lanes]);
        Coder { units, split, place, recency, anchors, is_anchored, vector, lows, highs, misses }
    }

    /// That of the last edge.
    #[inline(always)]
    pub fn vector(&self) -> &[i32] {
        &self.vector[..self.units.labels]
    }

    #[inline(always)]
    fn cap(&self, strength: W) -> i32 {
        self.units.penalty.cap(strength).get() as i32
    }

    #[inline(always)]
    fn clear(&mut self) {
        if !self.anchors.is_empty() {
            self.vector.fill(0);
            self.anchors.drain(..).for_each(|(label, _)| self.is_anchored[usize::from(label)] = 0);
        }
    }

    #[inline(always)]
    fn anchor(&mut self, (label, code): Anchor, strength: W) {
        let value = value_of(code, self.cap(strength));
        self.anchors.push((label, code));
        self.is_anchored[usize::from(label)] = -1;
        if let Some(row) = self.units.penalty.row(Way::Forward, label) {
            // Under a table that is no metric, one anchor could otherwise move another.
            let (count, sign) = (self.vector.len(), if value <= 0 { 0 } else { -1 });
            let (words, penalties, is_anchored) =
                (&mut self.vector[..], &row.as_flattened()[..count], &self.is_anchored[..count]);
            for i in 0..count {
                // With all bits turned over, the greater of two words is the lesser.
                let limit = (value ^ sign).wrapping_add((strength * penalties[i]).get() as i32);
                words[i] = (words[i] & is_anchored[i]) | (((words[i] ^ sign).min(limit) ^ sign) & !is_anchored[i]);
            }
        }
        self.vector[usize::from(label)] = value;
    }

    #[inline(always)]
    fn anchor_within_its_range(&mut self, label: usize, strength: W) {
        self.anchor((label as Label, roundest(self.lows[label], self.highs[label], self.cap(strength))), strength);
    }

    /// Goes on to the next edge of a split that is given.
    #[inline(always)]
    pub fn read(&mut self, strength: W) {
        self.clear();
        let (edge, first) = self.place;
        self.place = (edge + 1, first + usize::from(self.split.counts[edge]));
        for i in first..self.place.1 {
            let label = self.recency.take(self.split.ranks[i]);
            self.anchor((label, self.split.codes[i]), strength);
        }
    }

    /// Adds an edge, from `a` and `send(b)`. The bound may lose twice the `leeway` there.
    #[inline(always)]
    pub fn write<S: Simd>(&mut self, strength: W, own: &[Lanes<W>], sent: &[Lanes<W>], leeway: i32) {
        let mut sums = [[W::ZERO; LANES]; VECTORS_MAX];
        for ((sum, own), sent) in sums.iter_mut().zip(own).zip(sent) {
            *sum = W::In::<S>::load(own).add(Vector::load(sent)).lanes();
        }
        let sums = &sums[..own.len()];
        let least_sum = least::<S, W>(sums);
        let [belief, least_own, least_sent] =
            [least_sum, least::<S, W>(own), least::<S, W>(sent)].map(|it| it.get() as i32);
        let (own, sent) = (own.as_flattened(), sent.as_flattened());
        self.clear();
        if belief - least_own - least_sent > leeway {
            // The best label may stay at 0, or else all those that one of the two tiles favours.
            let best = own[find::<S, W>(sums, least_sum)].get() as i32;
            let (cap, sixteenths) = (i64::from(self.cap(strength)), 16);
            let rounded = |by: i32| (i64::from(by) * sixteenths + cap - 1) / cap;
            let (up, down) = (best - least_own, belief - best - least_sent);
            let moved = ((if up > down { rounded(up) } else { -rounded(down) } * cap).div_euclid(sixteenths)) as i32;
            let limits = |moved: i32| [belief - best + moved - leeway, moved - best + leeway];
            self.fit::<S>(strength, own, sent, limits(0), usize::MAX);
            if self.anchors.len() > 1 {
                let plain = self.anchors.clone();
                self.clear();
                if !self.fit::<S>(strength, own, sent, limits(moved), plain.len() - 1) {
                    self.clear();
                    plain.into_iter().for_each(|anchor| self.anchor(anchor, strength));
                }
            }
        }
        self.split.counts.push(self.anchors.len() as u16);
        for &(label, code) in &self.anchors {
            self.split.ranks.push(self.recency.put_first::<S>(label));
            self.split.codes.push(code);
        }
    }

    /// Anchors the label that is furthest out, until each lies from `low - sent` to `high + own`. Says whether so many
    /// anchors were enough.
    #[inline(always)]
    fn fit<S: Simd>(
        &mut self,
        strength: W,
        own: &[W],
        sent: &[W],
        [low, high]: [i32; 2],
        mut anchors_max: usize,
    ) -> bool {
        let labels = self.units.labels;
        for (((lows, highs), own), sent) in self.lows.iter_mut().zip(&mut self.highs).zip(own).zip(sent) {
            (*lows, *highs) = (low.wrapping_sub(sent.get() as i32), high.wrapping_add(own.get() as i32));
        }
        self.lows[labels..].fill(0);
        self.highs[labels..].fill(0);
        loop {
            let mut worst = 0;
            for (((miss, word), low), high) in self.misses.iter_mut().zip(&self.vector).zip(&self.lows).zip(&self.highs)
            {
                *miss = low.wrapping_sub(*word).max(word.wrapping_sub(*high)).max(0) as u32;
                worst = worst.max(*miss);
            }
            if worst == 0 || self.anchors.len() >= anchors_max.min(labels) {
                return worst == 0;
            }
            // Under Potts no anchor moves another label, so all that are out are anchored at once.
            if !self.units.penalty.is_potts() {
                self.anchor_within_its_range(find::<S, u32>(self.misses.as_chunks().0, worst), strength);
                continue;
            }
            let count = self.misses.iter().map(|&miss| u32::from(miss > 0)).sum::<u32>() as usize;
            if count > anchors_max {
                return false;
            }
            for label in 0..labels {
                if self.misses[label] > 0 {
                    self.anchor_within_its_range(label, strength);
                }
            }
            anchors_max = count;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_value_within_the_cap_has_a_code(cap in 0..i32::MAX / 9, part in -1.0..=1.0f64, width in 0..9i32) {
            let low = (f64::from(cap) * part) as i32;
            prop_assert!((low..=low + width).contains(&value_of(roundest(low, low + width, cap), cap)));
        }
    }
}
