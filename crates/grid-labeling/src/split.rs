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
use crate::simd::{LANES, Simd, Word, find};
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
struct Recency([Label; LABELS_MAX]);

impl Default for Recency {
    fn default() -> Recency {
        Recency(std::array::from_fn(|label| label as Label))
    }
}

impl Recency {
    fn take(&mut self, rank: u8) -> Label {
        let label = self.0[usize::from(rank)];
        self.0.copy_within(..usize::from(rank), 1);
        self.0[0] = label;
        label
    }

    #[inline(always)]
    fn rank(&self, label: Label) -> u8 {
        self.0.iter().position(|&other| other == label).expect("it has all labels") as u8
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
    /// For each label, all bits if it is one of those.
    is_anchored: Vec<i32>,
    /// That of the last edge.
    pub vector: Vec<i32>,
}

impl<'a, W: Word> Coder<'a, W> {
    pub fn new(units: &'a Units<W>, split: Split) -> Self {
        let (place, recency, anchors) = Default::default();
        Coder {
            units,
            split,
            place,
            recency,
            anchors,
            is_anchored: vec![0; units.labels],
            vector: vec![0; units.labels],
        }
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
    fn anchor_within(&mut self, label: usize, (low, high): (i32, i32), strength: W) {
        self.anchor((label as Label, roundest(low, high, self.cap(strength))), strength);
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
    pub fn write<S: Simd>(&mut self, strength: W, own: &[W], sent: &[W], leeway: i32) {
        let pairs = || own.iter().zip(sent).map(|(own, sent)| (own.get() as i32, sent.get() as i32));
        let least = |pick: fn((i32, i32)) -> i32| pairs().map(pick).fold(i32::MAX, i32::min);
        let (belief, least_own, least_sent) = (least(|(a, b)| a.wrapping_add(b)), least(|it| it.0), least(|it| it.1));
        self.clear();
        if belief - least_own - least_sent > leeway {
            // The best label may stay at 0, or else all those that one of the two tiles favours.
            let best = pairs().find(|(own, sent)| own + sent == belief).expect("some label has the least").0;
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
            let rank = self.recency.rank(label);
            self.recency.take(rank);
            self.split.ranks.push(rank);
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
        let range = |own: &W, sent: &W| (low.wrapping_sub(sent.get() as i32), high.wrapping_add(own.get() as i32));
        let mut misses = [[0u32; LANES]; VECTORS_MAX];
        loop {
            let mut worst = 0;
            for (((miss, word), own), sent) in misses.as_flattened_mut().iter_mut().zip(&self.vector).zip(own).zip(sent)
            {
                let (low, high) = range(own, sent);
                *miss = low.wrapping_sub(*word).max(word.wrapping_sub(high)).max(0) as u32;
                worst = worst.max(*miss);
            }
            if worst == 0 || self.anchors.len() >= anchors_max.min(own.len()) {
                return worst == 0;
            }
            // Under Potts no anchor moves another label, so all that are out are anchored at once.
            if !self.units.penalty.is_potts() {
                let label = find::<S, u32>(&misses, worst);
                self.anchor_within(label, range(&own[label], &sent[label]), strength);
                continue;
            }
            let misses = &misses.as_flattened()[..own.len()];
            let count = misses.iter().map(|&miss| u32::from(miss > 0)).sum::<u32>() as usize;
            if count > anchors_max {
                return false;
            }
            for label in (0..own.len()).filter(|&label| misses[label] > 0) {
                self.anchor_within(label, range(&own[label], &sent[label]), strength);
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
