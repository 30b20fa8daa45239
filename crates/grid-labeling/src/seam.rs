//! What crosses a seam, and the multipliers that follow from it. The [crate's page](crate) states the update.

use bytes::Bytes;
use seamline_model::{Label, Round, Side};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::penalty::level;
use crate::resolution::Resolution;
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, least, vectorised};
use crate::subproblem::{Beyond, way_out};
pub(crate) use crate::trust::Trust;
use crate::units::Units;
use crate::wake::Balance;

/// All that a tile tells one neighbour.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    /// A compressed [`End`]. Only this counts towards the score and the bound.
    pub pixels: Bytes,
    /// This seam's share of the gap and the energy inside the tile.
    pub balance: Balance,
    /// See [`Standing::progress_round`](crate::wake::Standing::progress_round).
    pub progress_round: Round,
    /// Whether a flat area of the tile reaches this seam.
    pub is_flat: bool,
    /// Present while the tile is in an attempt.
    pub coarse: Option<CoarseBorder>,
}

impl Border {
    pub fn cells(&self) -> Option<&(usize, Bytes)> {
        self.coarse.as_ref()?.cells.as_ref()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CoarseBorder {
    /// The rounds until the tile returns to its pixels, or 0 if its flat area does not reach this seam.
    pub countdown: u32,
    /// The size of its cells and a compressed [`End`], for a neighbour that works on cells too.
    pub cells: Option<(usize, Bytes)>,
}

/// One tile's end of the edges across a seam.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct End {
    /// Between pixels, only the first side sends them.
    pub strengths: Vec<u32>,
    /// Before round 1 the first side has a guess, and the second nothing.
    pub messages: SeamMessages,
    /// None before round 1.
    pub labels: Vec<Label>,
    /// Before round 1, a guess at the labels of each edge's first and second pixel, except in a flat area.
    pub hints: Vec<Option<[Label; 2]>>,
    /// Whether each edge lies in or beside a flat area. Empty if none does.
    pub is_flat: Vec<bool>,
}

impl End {
    pub fn encode(&self) -> Bytes {
        codec::compress(&codec::encode(self))
    }

    pub fn decode(bytes: &[u8]) -> End {
        codec::decode(&codec::decompress(bytes))
    }

    pub fn unpack<W: Word>(&self, units: &Units<W>, strengths: &[u32]) -> Unpacked<W> {
        let mut messages = Vec::new();
        if !self.messages.is_empty() {
            messages.resize(strengths.len() * units.vectors(), [W::ZERO; LANES]);
            let mut read = self.messages.reader(units.labels);
            vectorised!(units.isa, _S => for (message, &strength) in messages.chunks_exact_mut(units.vectors()).zip(strengths) {
                read(units.penalty.cap(W::of(strength)), message);
            });
        }
        Unpacked { messages, floor: self.messages.floor, labels: self.labels.clone() }
    }
}

/// An [`End`] in the form that the kernels take.
#[derive(Default)]
pub(crate) struct Unpacked<W> {
    /// `[edge][vector]` over all labels, each with a least value of 0.
    pub messages: Vec<Lanes<W>>,
    /// The sum of the least values that were taken off.
    pub floor: i64,
    pub labels: Vec<Label>,
}

impl<W: Word> Unpacked<W> {
    /// The sum of the messages at the labels.
    pub fn sent(&self) -> i64 {
        let messages = self.messages.chunks_exact(self.messages.len() / self.labels.len());
        let words = messages.zip(&self.labels).map(|(message, &label)| message.as_flattened()[label as usize].wide());
        self.floor + words.sum::<i64>()
    }

    /// The same end, `pixels` long, for edges of these `strengths` at another resolution.
    ///
    /// A message is a flow of energy through a face, so it is added up over small faces and spread evenly over a large one.
    pub fn resample<V: Word>(
        &self,
        [from, to]: [Resolution; 2],
        pixels: usize,
        units: &Units<V>,
        strengths: &[u32],
    ) -> Unpacked<V> {
        let n = units.vectors();
        let mut messages = vec![[V::ZERO; LANES]; strengths.len() * n];
        let mut sums = vec![0u64; n * LANES];
        vectorised!(units.isa, _S => for (edge, message) in messages.chunks_exact_mut(n).enumerate() {
            let face = to.span(edge, pixels);
            sums.fill(0);
            for source in face.start / from.cell..face.end.div_ceil(from.cell) {
                let length = from.span(source, pixels).len();
                let weight = Resolution::weight([from, to], face.len().min(length), length);
                for (sum, word) in sums.iter_mut().zip(self.messages[source * n..][..n].as_flattened()) {
                    *sum += u64::from(word.get()) * weight;
                }
            }
            let lowest = sums[..units.labels].iter().copied().min().unwrap_or(0);
            let cap = u64::from(units.penalty.cap(V::of(strengths[edge])).get());
            let message = message.as_flattened_mut();
            for (word, sum) in message.iter_mut().zip(&sums) {
                *word = V::of((sum.saturating_sub(lowest) >> Resolution::WEIGHT_BITS).min(cap) as u32);
            }
            message[units.labels..].fill(V::of(cap as u32));
        });
        let middle = |edge| to.span(edge, pixels).start + to.span(edge, pixels).len() / 2;
        let labels = (0..strengths.len()).map(|edge| self.labels[middle(edge) / from.cell]).collect();
        Unpacked { messages, floor: 0, labels }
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
    pub local_gap: i64,
}

/// How much a tile takes of what an edge believes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    All,
    Half,
    Nothing,
}

/// Carries the `multipliers` of a seam further the way that they have moved since the `last` round, by the part
/// `momentum` of that move. `last` becomes what they were before this.
///
/// Plain updates diffuse across `n` tiles in about `n^2` rounds, and these in about `n` (the second-order scheme of
/// Muthukrishnan, Ghosh and Schultz 1998). They can lower the bound for a while, so they are used only on cells.
pub(crate) fn extrapolate(
    units: &Units<u32>,
    strengths: &[u32],
    multipliers: &mut [Lanes<u32>],
    last: &mut Vec<u32>,
    momentum: f64,
) {
    let (labels, lanes) = (units.labels, units.vectors() * LANES);
    let before = std::mem::replace(last, multipliers.as_flattened().to_vec());
    let weight = (momentum * 256.0) as i64;
    let mut moved = vec![0; labels];
    let edges = multipliers.as_flattened_mut().chunks_exact_mut(lanes).zip(before.chunks_exact(lanes)).zip(strengths);
    vectorised!(units.isa, _S => for ((multiplier, before), &strength) in edges {
        for (moved, (&now, &before)) in moved.iter_mut().zip(multiplier.iter().zip(before)) {
            *moved = i64::from(now) + (((i64::from(now) - i64::from(before)) * weight) >> 8);
        }
        // Both tiles must cut off the same, so the range that an edge can carry is centred.
        let cap = i64::from(units.penalty.cap(strength));
        let (least, most) = moved.iter().fold((i64::MAX, i64::MIN), |(least, most), &word| (least.min(word), most.max(word)));
        let floor = least.max((least + most - cap) / 2);
        for (word, moved) in multiplier.iter_mut().zip(&moved) {
            *word = (moved - floor).clamp(0, cap) as u32;
        }
    });
}

/// Both ends of a seam, seen from the tile that has it on `side`.
pub(crate) struct Seam<'a, W> {
    pub units: &'a Units<W>,
    pub side: Side,
    pub strengths: Vec<u32>,
    pub own: Unpacked<W>,
    pub other: Unpacked<W>,
    /// See [`End::hints`].
    pub hints: Vec<Option<[Label; 2]>>,
}

impl<'a, W: Word> Seam<'a, W> {
    pub fn new(units: &'a Units<W>, side: Side, own: &End, other: &End) -> Self {
        let End { strengths, hints, .. } = if side.is_first() { own } else { other };
        let [own, other] = [own, other].map(|end| end.unpack(units, strengths));
        Seam { units, side, strengths: strengths.clone(), own, other, hints: hints.clone() }
    }

    pub fn sums(&self) -> SeamSums {
        let (units, n) = (self.units, self.units.vectors());
        let mut sums = SeamSums { bound: self.own.floor + self.other.floor, ..SeamSums::default() };
        let mut belief = vec![[W::ZERO; LANES]; n];
        vectorised!(units.isa, S => for (edge, &strength) in self.strengths.iter().enumerate() {
            let (own, other) = (self.own.labels[edge], self.other.labels[edge]);
            let (first, second) = if self.side.is_first() { (own, other) } else { (other, own) };
            sums.energy += units.penalty.charge(W::of(strength), first, second);
            belief.copy_from_slice(&self.other.messages[edge * n..][..n]);
            sums.bound += send::<S, W>(units, self.side.opposite(), W::of(strength), &mut belief);
            for (belief, own) in belief.iter_mut().zip(&self.own.messages[edge * n..]) {
                *belief = W::In::<S>::load(belief).add(Vector::load(own)).lanes();
            }
            sums.bound += least::<S, W>(&belief).wide();
        });
        sums.local_gap = self.own.sent() + sums.energy + self.other.sent() - sums.bound;
        sums
    }

    /// This side's multipliers for the next round, and how its labeling is steered.
    /// Labels that were found on cells place a boundary only to within `blur` edges, so there the messages count more.
    /// Before there are labels, both sides take the guess's hints as given, and so nearly always meet.
    pub fn update(self, share: Share, trust: Trust, blur: usize) -> Beyond<W> {
        let Seam { units, side, strengths, own, other, hints } = self;
        let (n, penalty, way_in) = (units.vectors(), &units.penalty, way_out(side.opposite()));
        // A guess is one message, which the other side must take.
        let share = match (own.messages.is_empty(), other.messages.is_empty()) {
            (true, _) => Share::All,
            (_, true) => Share::Nothing,
            _ => share,
        };
        let (mut multipliers, mut steering) = (own.messages, other.messages);
        multipliers.resize(strengths.len() * n, [W::ZERO; LANES]);
        steering.resize(strengths.len() * n, [W::ZERO; LANES]);
        let mut charges = vec![[W::ZERO; LANES]; n];
        let edges = multipliers.chunks_exact_mut(n).zip(steering.chunks_exact_mut(n)).enumerate();
        vectorised!(units.isa, S => for (edge, (multiplier, steering)) in edges {
            let strength = W::of(strengths[edge]);
            send::<S, W>(units, side.opposite(), strength, steering);
            if share == Share::All {
                multiplier.copy_from_slice(steering);
            } else {
                send::<S, W>(units, side, strength, multiplier);
                penalty.complement::<S>(way_in, strength, multiplier);
            }
            if share == Share::Half {
                for (multiplier, all) in multiplier.iter_mut().zip(&*steering) {
                    *multiplier = W::In::<S>::load(multiplier).mean(Vector::load(all)).lanes();
                }
            }
            match (other.labels.get(edge), hints.get(edge)) {
                (Some(&label), _) => {
                    let nearby = &other.labels[edge.saturating_sub(blur)..strengths.len().min(edge + blur + 1)];
                    let parts = match nearby.iter().all(|&near| near == label) {
                        true => [trust.0, Trust::FULL.0 - trust.0],
                        false => [0, Trust::FULL.0 - trust.0.min(Trust::BLURRED.0)],
                    };
                    let [trusted, doubted] = parts.map(|parts| W::In::<S>::splat(W::of(parts)));
                    penalty.charges(way_in, strength, label, &mut charges);
                    for (steering, charges) in steering.iter_mut().zip(&charges) {
                        let sum = trusted.mul(Vector::load(charges)).add(doubted.mul(Vector::load(steering)));
                        *steering = sum.halved(Trust::BITS).lanes();
                    }
                }
                (None, Some(Some(hint))) => penalty.charges(way_in, strength, hint[usize::from(side.is_first())], steering),
                (None, _) => steering.copy_from_slice(multiplier),
            }
        });
        Beyond { multipliers, steering, labels: other.labels }
    }
}

/// Turns a message to the edge on `side` into the one from it. Returns the constant taken off.
#[inline(always)]
fn send<S: Simd, W: Word>(units: &Units<W>, side: Side, strength: W, message: &mut [Lanes<W>]) -> i64 {
    level::<S, W>(message, W::MAX).wide() + units.penalty.send::<S>(way_out(side), strength, message).wide()
}
