//! What crosses a seam, and the multipliers that follow from it. The [crate's page](crate) states the update.

use bytes::Bytes;
use seamline_model::{Label, Round, Side};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::penalty::level;
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, least, vectorised};
use crate::subproblem::{Beyond, way_out};
pub(crate) use crate::trust::Trust;
use crate::units::Units;
use crate::wake::Balance;

/// All that a tile tells the neighbour across a seam.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    /// A compressed [`End`]. Only this counts towards the score and the bound.
    pub pixels: Bytes,
    /// This seam's share of the gap and the energy inside the tile.
    pub balance: Balance,
    /// See [`Standing::progress_round`](crate::wake::Standing::progress_round).
    pub progress_round: Round,
    /// Whether the tile waits for advice on a flat area.
    pub is_waiting: bool,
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
    /// Whether a flat area goes on across each edge. Empty if none does, and once the tile has had its lift.
    pub is_open: Vec<bool>,
}

impl End {
    pub fn encode(&self) -> Bytes {
        codec::compress(&codec::encode(self))
    }

    pub fn decode(bytes: &[u8]) -> End {
        codec::decode(&codec::decompress(bytes))
    }

    /// The sum of its messages at its labels.
    pub fn sent<W: Word>(&self, units: &Units<W>, strengths: &[u32]) -> i64 {
        let (mut read, mut message) = (self.messages.reader(units.labels), vec![[W::ZERO; LANES]; units.vectors()]);
        let mut sum = self.messages.floor;
        vectorised!(units.isa, _S => for (&strength, &label) in strengths.iter().zip(&self.labels) {
            read(units.penalty.cap(W::of(strength)), &mut message);
            sum += message.as_flattened()[usize::from(label)].wide();
        });
        sum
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

impl SeamSums {
    /// Those of the seam between a first and a second end. It unpacks one edge at a time.
    pub fn between<W: Word>(units: &Units<W>, [first, second]: [&End; 2]) -> SeamSums {
        let mut sent = first.messages.floor + second.messages.floor;
        let mut sums = SeamSums { bound: sent, ..SeamSums::default() };
        let [mut read_first, mut read_second] = [first, second].map(|end| end.messages.reader(units.labels));
        let [mut own, mut belief] = [(); 2].map(|()| vec![[W::ZERO; LANES]; units.vectors()]);
        vectorised!(units.isa, S => for (edge, &strength) in first.strengths.iter().enumerate() {
            let (strength, labels) = (W::of(strength), [first.labels[edge], second.labels[edge]]);
            read_first(units.penalty.cap(strength), &mut own);
            read_second(units.penalty.cap(strength), &mut belief);
            sums.energy += units.penalty.charge(strength, labels[0], labels[1]);
            sent += own.as_flattened()[usize::from(labels[0])].wide() + belief.as_flattened()[usize::from(labels[1])].wide();
            if agree::<S, W>(units, &own, &belief) {
                continue;
            }
            sums.bound += send::<S, W>(units, Side::Left, strength, &mut belief);
            for (belief, own) in belief.iter_mut().zip(&own) {
                *belief = W::In::<S>::load(belief).add(Vector::load(own)).lanes();
            }
            sums.bound += least::<S, W>(&belief).wide();
        });
        SeamSums { local_gap: sent + sums.energy - sums.bound, ..sums }
    }
}

/// The first and the second end of the seam that a tile has on one side.
pub(crate) fn in_order<'a>(side: Side, own: &'a End, other: &'a End) -> [&'a End; 2] {
    if side.is_first() { [own, other] } else { [other, own] }
}

/// How much a tile takes of what an edge believes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    All,
    Nothing,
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
                    // No label is put beside one that forbids it. But a tile that follows only the messages goes ahead, and
                    // leaves its neighbour to give way, or two labels that must change together never could.
                    if penalty.has_ban() && trust.0 > Trust::NONE.0 {
                        let pairs = steering.as_flattened_mut().iter_mut().zip(charges.as_flattened());
                        let allowed = penalty.allowed_cap(strength);
                        pairs.for_each(|(steering, &charge)| *steering = if charge > allowed { charge } else { *steering });
                    }
                }
                (None, Some(Some(hint))) => penalty.charges(way_in, strength, hint[usize::from(side.is_first())], steering),
                (None, _) => steering.copy_from_slice(multiplier),
            }
        });
        Beyond { multipliers, steering, labels: other.labels }
    }
}

/// Whether some label costs nothing in both messages to an edge, nor on the edge. Its term of the bound is then 0.
#[inline(always)]
pub(crate) fn agree<S: Simd, W: Word>(units: &Units<W>, one: &[Lanes<W>], other: &[Lanes<W>]) -> bool {
    let mut least = W::In::<S>::splat(W::MAX);
    for (one, other) in one.iter().zip(other) {
        least = least.min(W::In::<S>::load(one).or(Vector::load(other)));
    }
    least.equal(Vector::splat(W::ZERO)) != 0 && units.penalty.has_zero_diagonal()
}

/// Turns a message to the edge on `side` into the one from it. Returns the constant taken off.
#[inline(always)]
pub(crate) fn send<S: Simd, W: Word>(units: &Units<W>, side: Side, strength: W, message: &mut [Lanes<W>]) -> i64 {
    level::<S, W>(message, W::MAX).wide() + units.penalty.send::<S>(way_out(side), strength, message).wide()
}
