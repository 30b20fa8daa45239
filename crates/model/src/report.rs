//! The events that a job reports, and the words that all of them share.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::Round;

/// An event of CONTRACT.md, with the `fields` that depend on the job's goal.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[expect(missing_docs)]
pub enum Event<F> {
    Round {
        round: Round,
        #[serde(flatten)]
        fields: F,
    },
    Done {
        status: Status,
        round: Round,
        #[serde(flatten)]
        fields: F,
    },
    Failed {
        #[serde(flatten)]
        failure: Failure,
        round: Round,
        #[serde(flatten)]
        fields: F,
    },
}

impl<F: Serialize> Event<F> {
    /// On one line.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("the fields are a struct of plain data")
    }
}

/// Why a job has no answer.
#[derive(Serialize)]
pub struct Failure {
    /// One word for programs, such as `infeasible`.
    pub status: &'static str,
    /// A sentence for people.
    pub reason: String,
}

impl Failure {
    /// The model allows no labeling at all.
    pub fn infeasible() -> Failure {
        let reason = "no labeling is allowed: the forbidden entries and the evidence contradict each other";
        Failure { status: "infeasible", reason: reason.into() }
    }
}

/// The contract's gap, from `bound - score` and `ceiling - bound`.
pub fn gap(excess: i128, depth: i128) -> Option<f64> {
    if excess == 0 { Some(0.0) } else { (depth > 0).then(|| excess as f64 / depth as f64) }
}

/// How a job that has an answer ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It met its tolerance.
    Converged,
    /// It stopped getting closer.
    Stalled,
    /// It ran out of rounds.
    RoundLimit,
}

/// The sum of the hashes of some tiles' answers, which no order of addition changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Digest(pub [u128; 2]);

impl Digest {
    /// Of one tile's answer, and of something that says which tile it is.
    pub fn of(place: &[u8], answer: &[u8]) -> Digest {
        Digest::of_hash(blake3::Hasher::new().update(place).update(answer).finalize())
    }

    /// The same for an answer that is `count` times one byte.
    pub fn of_repeated(place: &[u8], byte: u8, count: usize) -> Digest {
        Digest::of_hash(crate::uniform::hash(place, byte, count))
    }

    fn of_hash(hash: blake3::Hash) -> Digest {
        let halves = hash.as_bytes().as_chunks().0;
        Digest([0, 1].map(|i| u128::from_le_bytes(halves[i])))
    }

    /// The one that a report shows as this text.
    pub fn parse(text: &str) -> Option<Digest> {
        let half = |start| u128::from_str_radix(text.get(start..start + 32)?, 16).ok();
        Some(Digest([half(0)?, half(32)?]))
    }

    /// The inverse of [`Digest::merge`].
    pub fn without(self, other: Digest) -> Digest {
        self.merge(Digest(other.0.map(u128::wrapping_neg)))
    }

    /// Of both.
    pub fn merge(self, other: Digest) -> Digest {
        Digest([0, 1].map(|i| self.0[i].wrapping_add(other.0[i])))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:032x}{:032x}", self.0[0], self.0[1])
    }
}

/// A report has the digest in hexadecimal, and a record as two numbers.
impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}
