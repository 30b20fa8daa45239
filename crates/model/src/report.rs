//! The words that every controller's reports share.

use std::fmt;

use serde::{Deserialize, Serialize};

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

impl Status {
    /// The first of the three that applies, if the job ends at all.
    pub fn of(has_converged: bool, has_stalled: bool, is_last: bool) -> Option<Status> {
        let reasons =
            [(has_converged, Status::Converged), (has_stalled, Status::Stalled), (is_last, Status::RoundLimit)];
        reasons.into_iter().find_map(|(applies, status)| applies.then_some(status))
    }
}

/// The sum of the hashes of some tiles' answers, which no order of addition changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u128; 2]);

impl Digest {
    /// Of one tile's answer, and of something that says which tile it is.
    pub fn of(place: &[u8], answer: &[u8]) -> Digest {
        let hash = blake3::Hasher::new().update(place).update(answer).finalize();
        let halves = hash.as_bytes().as_chunks().0;
        Digest([0, 1].map(|i| u128::from_le_bytes(halves[i])))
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
