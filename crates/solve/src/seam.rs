//! What crosses a seam, and the multipliers that both sides derive from it.
//!
//! Each end of a cut edge sends a message: `a` by the first pixel, `b` by the second. The edge's term of the bound is
//!
//! ```text
//! c = min over x, y of  a(x) + w * penalty(x, y) + b(y)
//! ```
//!
//! Each seam message has one writer, so the bound holds for *any* two records, however long either tile has slept. At
//! the start of a round one side *takes* all that the edge believes, and the other *gives* it:
//!
//! ```text
//! taker's multiplier = send(giver's seam message)
//! giver's multiplier = send(-taker's multiplier)
//! ```
//!
//! The edge's term stays `c` and neither pixel loses anything, so the bound cannot fall, whoever is awake. Tiles take
//! by turns, as the squares of a chessboard, so what one sends has crossed whole within two rounds.

use bytes::Bytes;
use seamline_model::{Label, Round, Side};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::penalty::{VECTORS_MAX, level};
use crate::routes::Routes;
use crate::seam_messages::SeamMessages;
use crate::simd::{LANES, Lanes, Simd, Vector, Word, least, vectorised};
use crate::subproblem::{Beyond, way_out};
use crate::units::Units;

/// One tile's side of a seam.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Border {
    /// Sent by the first side only.
    pub strengths: Vec<u32>,
    /// To begin with the first side has a guess, and the second nothing.
    pub seam_messages: SeamMessages,
    /// None in round 0.
    pub labels: Vec<Label>,
    /// In round 0, a guess at the labels of each edge's first and second pixel, except in a blank area.
    pub hints: Vec<Option<[Label; 2]>>,
    /// The edges in or beside a blank area.
    pub watched: Vec<bool>,
    /// Where the labels that flow through a blank are wanted.
    pub routes: Routes,
    /// The number of seams across which this tile's trouble may still wake others.
    pub unrest: u8,
    /// Makes every border new, so that it wakes a neighbour that rests.
    pub round: Round,
}

impl Border {
    pub fn encode(&self) -> Bytes {
        codec::compress(&codec::encode(self))
    }

    fn decode(bytes: &[u8]) -> Border {
        codec::decode(&codec::decompress(bytes))
    }
}

/// The unrest of a tile that is in trouble itself. It falls by one across each seam of a blank area.
pub(crate) const UNREST_MAX: u8 = 32;

/// What a tile's labeling is charged at its seams.
///
/// TRW-S rounds by taking the labels behind a pixel as given and following the messages from ahead. Done a tile at a
/// time, that spreads agreement from one corner, a tile a round, and cannot oscillate. But the corner decides on the
/// least evidence and never gives way, so two corners take turns, in phases that grow to cross ever wider areas. Each
/// phase ends with a few rounds of plain descent, in which every tile takes all its neighbours' labels as given.
enum Steering {
    FromTopLeft,
    FromBottomRight,
    ByLabels,
}

impl Steering {
    fn of(round: Round) -> Steering {
        let phase = round.isqrt().max(2);
        match (phase + 1).wrapping_pow(2).wrapping_sub(round) {
            left if left <= phase.min(4) => Steering::ByLabels,
            _ if phase.is_multiple_of(2) => Steering::FromTopLeft,
            _ => Steering::FromBottomRight,
        }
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
    /// The part of that on watched edges.
    pub suspect_gap: i64,
    /// This side's seam messages at its labels.
    pub sent: i64,
}

/// Both sides of a seam, seen from the tile that has it on `side`.
pub(crate) struct Seam<'a, W> {
    units: &'a Units<W>,
    side: Side,
    own: Border,
    other: Border,
}

impl<'a, W: Word> Seam<'a, W> {
    pub fn new(units: &'a Units<W>, side: Side, own: &[u8], other: &[u8]) -> Self {
        Seam { units, side, own: Border::decode(own), other: Border::decode(other) }
    }

    /// How much of the other side's unrest reaches this one. Outside a blank area it goes no further.
    pub fn unrest(&self) -> u8 {
        let is_watched = self.own.watched.contains(&true) || self.other.watched.contains(&true);
        if is_watched { self.other.unrest } else { (self.other.unrest == UNREST_MAX).into() }
    }

    /// What the other side and this one have told of their flows.
    pub fn into_routes(self) -> (Routes, Routes) {
        (self.other.routes, self.own.routes)
    }

    /// Calls `visit` with each edge's number and strength, this side's seam message and the other's.
    #[inline(always)]
    fn each_edge(&self, mut visit: impl FnMut(usize, W, &mut [Lanes<W>], &mut [Lanes<W>])) {
        let mut buffers = [[[W::ZERO; LANES]; VECTORS_MAX]; 2];
        let [mut read_own, mut read_other] =
            [&self.own, &self.other].map(|side| side.seam_messages.reader(self.units.labels));
        let [own, other] = buffers.each_mut().map(|buffer| &mut buffer[..self.units.vectors()]);
        let first = if self.side.is_first() { &self.own } else { &self.other };
        for (i, &strength) in first.strengths.iter().enumerate() {
            let strength = W::of(strength);
            read_own(self.units.penalty.cap(strength), own);
            read_other(self.units.penalty.cap(strength), other);
            visit(i, strength, own, other);
        }
    }

    /// Turns a message to the edge on `side` into the one from it. Returns the constant taken off.
    #[inline(always)]
    fn send<S: Simd>(&self, side: Side, strength: W, outgoing: &mut [Lanes<W>]) -> i64 {
        level::<S, W>(outgoing, W::MAX).wide() + self.units.penalty.send::<S>(way_out(side), strength, outgoing).wide()
    }

    pub fn sums(&self) -> SeamSums {
        let (own, other) = (self.own.seam_messages.floor, self.other.seam_messages.floor);
        let mut sums = SeamSums { bound: own + other, sent: own, ..SeamSums::default() };
        vectorised!(self.units.isa, S => self.each_edge(#[inline(always)] |i, strength, own, other| {
            let (x, y) = (self.own.labels[i], self.other.labels[i]);
            let sent = [own.as_flattened()[x as usize].wide(), other.as_flattened()[y as usize].wide()];
            let (first, second) = if self.side.is_first() { (x, y) } else { (y, x) };
            let energy = self.units.penalty.charge(strength, first, second);
            let constant = self.send::<S>(self.side.opposite(), strength, other);
            for (belief, message) in own.iter_mut().zip(&*other) {
                *belief = W::In::<S>::load(belief).add(Vector::load(message)).lanes();
            }
            let bound = constant + least::<S, W>(own).wide();
            let local_gap = sent[0] + energy + sent[1] - bound;
            sums.bound += bound;
            sums.energy += energy;
            sums.local_gap += local_gap;
            sums.suspect_gap += if self.own.watched[i] || self.other.watched[i] { local_gap } else { 0 };
            sums.sent += sent[0];
        }));
        sums
    }

    /// This side's multipliers for the next round, and how its labeling is steered.
    /// Before there are labels, both sides take round 0's hints as given, and so nearly always meet.
    pub fn handshake(&self, is_turn_to_take: bool, round: Round) -> Beyond<W> {
        let follows_message = match Steering::of(round) {
            Steering::FromTopLeft => self.side.is_first(),
            Steering::FromBottomRight => !self.side.is_first(),
            Steering::ByLabels => false,
        };
        let leaders =
            if matches!(Steering::of(round), Steering::ByLabels) { &[] } else { &self.other.routes.leaders[..] };
        // Round 0 leaves one seam message, which the other side must take.
        let takes = self.own.seam_messages.is_empty() || (is_turn_to_take && !self.other.seam_messages.is_empty());
        let (penalty, way_in) = (&self.units.penalty, way_out(self.side.opposite()));
        let first = if self.side.is_first() { &self.own } else { &self.other };
        let (mut multipliers, mut steering) = (Vec::new(), Vec::new());
        vectorised!(self.units.isa, S => self.each_edge(#[inline(always)] |i, strength, own, other| {
            self.send::<S>(self.side.opposite(), strength, other);
            if takes {
                own.copy_from_slice(other);
            } else {
                self.send::<S>(self.side, strength, own);
                penalty.complement::<S>(way_in, strength, own);
            }
            multipliers.extend_from_slice(own);
            match (self.other.labels.get(i), first.hints.get(i)) {
                (None, Some(Some(hint))) => penalty.charges(way_in, strength, hint[usize::from(self.side.is_first())], other),
                (None, _) => other.copy_from_slice(own),
                (Some(&label), _) => match leaders.get(i).copied().flatten() {
                    None if follows_message => {}
                    leader => penalty.charges(way_in, strength, leader.unwrap_or(label), other),
                },
            }
            steering.extend_from_slice(other);
        }));
        Beyond { multipliers, steering, labels: self.other.labels.clone() }
    }
}
