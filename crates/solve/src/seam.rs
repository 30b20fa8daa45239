//! What crosses a seam, and the multipliers that both sides derive from it.
//!
//! Each end of a cut edge makes an offer: `a` by the first pixel, `b` by the second. The edge's term of the bound is
//!
//! ```text
//! c = min over x, y of  a(x) + w * penalty(x, y) + b(y)
//! ```
//!
//! Each offer has one writer, so the bound holds for *any* two records, however long either tile has slept. At the
//! start of a round the edge hands back all that it does not need, by the handshake of MPLP++ (Tourani et al. 2018):
//!
//! ```text
//! a' = a - (a + send(b) - c) / 2        the first pixel gets half of the edge's belief
//! second's multiplier = send(a')        the second gets all that is then left for it
//! first's multiplier  = send(-second's multiplier)
//! ```
//!
//! The edge's term stays `c`, and neither pixel loses anything, so the bound cannot fall, whoever takes part.

use bytes::Bytes;
use seamline_model::{Label, Side};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::penalty::{VECTORS_MAX, Way, level};
use crate::sheet::Beyond;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, least, vectorised};
use crate::sparse;
use crate::units::Units;

/// One tile's side of a seam.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Border {
    /// Sent by the first side only.
    pub strengths: Vec<u32>,
    /// One [`sparse`] vector for each edge. In round 0 the first side sends its guess at `a'`, and the second nothing.
    pub offers: Vec<u8>,
    /// None in round 0.
    pub labels: Vec<Label>,
    /// The edges in or beside a blank area.
    pub watched: Vec<bool>,
    /// The number of seams across which this tile's trouble may still wake others.
    pub unrest: u8,
}

impl Border {
    pub fn encode(&self) -> Bytes {
        codec::compress(&codec::encode(self))
    }

    fn decode(bytes: &[u8]) -> Border {
        codec::decode(&codec::decompress(bytes))
    }

    /// Writes `[edge][vector]` offers, lowering each until at most `distinct_max` labels lie below its highest value.
    ///
    /// A lower offer leaves more with the pixel, so the tile's bound still holds.
    pub fn set_offers<W: Word>(&mut self, units: &Units<W>, offers: &mut [Lanes<W>], distinct_max: usize) {
        let bytes_max = sparse::bytes_max::<W>(distinct_max + 1);
        vectorised!(units.isa, S => for offer in offers.chunks_exact_mut(units.vectors()) {
            let start = self.offers.len();
            sparse::write::<S, W>(offer, units.labels, &mut self.offers);
            if self.offers.len() - start > bytes_max {
                let ceiling = *offer.as_flattened()[..units.labels].to_vec().select_nth_unstable(distinct_max).1;
                offer.as_flattened_mut().iter_mut().for_each(|word| *word = ceiling.min(*word));
                self.offers.truncate(start);
                sparse::write_around::<S, W>(offer, units.labels, ceiling, &mut self.offers);
            }
        });
    }
}

/// A seam's sums for one round, in the job's units.
#[derive(Clone, Copy, Default)]
pub(crate) struct SeamSums {
    /// The edges' terms of the bound.
    pub bound: i64,
    /// What the edges charge the two labelings.
    pub energy: i64,
    /// The seam's part of the gap.
    pub slack: i64,
    /// The part of that on watched edges.
    pub doubt: i64,
    /// The first and the second side's offers at their labels.
    pub offered: [i64; 2],
    /// How much of the other side's unrest reaches this one.
    pub unrest: u8,
}

/// Both sides of a seam, seen from the tile that has it on `side`.
pub(crate) struct Seam<'a, W> {
    units: &'a Units<W>,
    side: Side,
    first: Border,
    second: Border,
}

type Buffer<W> = [Lanes<W>; VECTORS_MAX];

impl<'a, W: Word> Seam<'a, W> {
    pub fn new(units: &'a Units<W>, side: Side, own: &[u8], other: &[u8]) -> Self {
        let (first, second) = if side.is_first() { (own, other) } else { (other, own) };
        Seam { units, side, first: Border::decode(first), second: Border::decode(second) }
    }

    /// Calls `visit` with each edge's number, strength and two offers.
    #[inline(always)]
    fn each_edge(&self, mut visit: impl FnMut(usize, W, &mut [Lanes<W>], &mut [Lanes<W>])) {
        let mut buffers: [Buffer<W>; 2] = [[[W::ZERO; LANES]; VECTORS_MAX]; 2];
        let mut streams = [&self.first.offers[..], &self.second.offers[..]];
        let [a, b] = buffers.each_mut().map(|buffer| &mut buffer[..self.units.vectors()]);
        for (i, &strength) in self.first.strengths.iter().enumerate() {
            let strength = W::of(strength);
            for (stream, offer) in streams.iter_mut().zip([&mut *a, &mut *b]).filter(|(stream, _)| !stream.is_empty()) {
                sparse::read(stream, offer);
                offer.as_flattened_mut()[self.units.labels..].fill(self.units.penalty.cap(strength));
            }
            visit(i, strength, a, b);
        }
    }

    pub fn sums(&self) -> SeamSums {
        let (mut sums, penalty) = (SeamSums::default(), &self.units.penalty);
        vectorised!(self.units.isa, S => self.each_edge(#[inline(always)] |i, strength, a, b| {
            let (x, y) = (self.first.labels[i], self.second.labels[i]);
            let offered = [a.as_flattened()[x as usize].wide(), b.as_flattened()[y as usize].wide()];
            let energy = penalty.charge(strength, x, y);
            let is_watched = self.first.watched[i] || self.second.watched[i];
            let bound = self.belief::<S>(strength, a, b) + least::<S, W>(b).wide();
            let slack = offered[0] + energy + offered[1] - bound;
            sums.bound += bound;
            sums.energy += energy;
            sums.slack += slack;
            sums.doubt += if is_watched { slack } else { 0 };
            sums.offered = [sums.offered[0] + offered[0], sums.offered[1] + offered[1]];
        }));
        let unrest = if self.side.is_first() { self.second.unrest } else { self.first.unrest };
        let is_watched = self.first.watched.contains(&true) || self.second.watched.contains(&true);
        SeamSums { unrest: if is_watched { unrest } else { (unrest == crate::tile::UNREST_MAX).into() }, ..sums }
    }

    /// Turns `b` into the edge's belief about the first pixel, `a + send(b)`, less the constant that it returns.
    #[inline(always)]
    fn belief<S: Simd>(&self, strength: W, a: &[Lanes<W>], b: &mut [Lanes<W>]) -> i64 {
        let constant =
            level::<S, W>(b, W::MAX).wide() + self.units.penalty.send::<S>(Way::Backward, strength, b).wide();
        for (b, a) in b.iter_mut().zip(a) {
            *b = W::In::<S>::load(b).add(Vector::load(a)).lanes();
        }
        constant
    }

    /// This side's multipliers for the next round, and how its labeling is steered.
    ///
    /// Labels are steered as TRW-S rounds, a tile at a time: the second side takes the first's labels as given, and
    /// the first follows its multipliers, with ties going the second's way. So agreement spreads from the top left.
    pub fn handshake(&self, yields: bool, first_takes: Option<bool>, ties: bool) -> Beyond<W> {
        let (units, other) = (self.units, if self.side.is_first() { &self.second } else { &self.first });
        let (mut multipliers, mut steering) = (Vec::new(), Vec::new());
        vectorised!(units.isa, S => self.each_edge(#[inline(always)] |i, strength, a, b| {
            let cap = units.penalty.cap(strength);
            if !self.second.offers.is_empty() {
                self.belief::<S>(strength, a, b);
                level::<S, W>(b, W::MAX);
                for (a, belief) in a.iter_mut().zip(&*b) {
                    let taken = match first_takes { None => W::In::<S>::load(belief).half(), Some(true) => W::In::<S>::load(belief), _ => Vector::splat(W::ZERO) };
                    *a = W::In::<S>::load(a).add(Vector::splat(cap + cap)).sub(taken).lanes();
                }
            }
            level::<S, W>(a, cap);
            units.penalty.send::<S>(Way::Forward, strength, a);
            if self.side.is_first() {
                units.penalty.complement::<S>(Way::Backward, strength, a);
            }
            multipliers.extend_from_slice(a);
            if let Some(&label) = other.labels.get(i) && (yields || ties) {
                self.steer(strength, label, yields, a.as_flattened_mut());
            }
            steering.extend_from_slice(a);
        }));
        Beyond { halvings: 0, multipliers, steering, labels: other.labels.clone() }
    }

    /// Turns an edge's multiplier into its steering, given the label beyond it.
    #[inline(always)]
    fn steer(&self, strength: W, label: Label, yields: bool, steering: &mut [W]) {
        let penalty = &self.units.penalty;
        if !yields {
            steering.iter_mut().for_each(|word| *word = *word + W::of(1));
            steering[label as usize] = steering[label as usize] - W::of(1);
        } else if let Some(row) = penalty.row(crate::sheet::way_out(self.side.opposite()), label) {
            steering.iter_mut().zip(row.as_flattened()).for_each(|(word, &penalty)| *word = strength * penalty);
        } else {
            steering.fill(strength);
            steering[label as usize] = W::ZERO;
        }
    }
}
