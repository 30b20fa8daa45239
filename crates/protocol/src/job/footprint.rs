//! What it costs the cluster to remember a job. Every node holds every ledger, and so does etcd.
//!
//! These are the figures behind the leader's budget for all jobs' *records*: their descriptions, rounds, reasons and
//! reports, and the marks of forgotten jobs.

use std::iter::Sum;
use std::ops::Add;

use crate::api::Profile;
use crate::codec::tagged::encoded_len;
use crate::job::ledger::{Header, Ledger, SavedRound};
use crate::job::state::Tombstone;

/// A node may hold a ledger so many times: in its mirror, as the leader, and on the way to or from a disk or etcd.
const COPIES_IN_MEMORY: u64 = 3;
/// The memory of all the tables in which a node and a leader list a job, a round, a shard's result, and a forgotten job.
const JOB_MEMORY_BYTES: u64 = 4 << 10;
const ROUND_MEMORY_BYTES: u64 = 256;
const RESULT_MEMORY_BYTES: u64 = 256;
const MARK_MEMORY_BYTES: u64 = 2 << 10;
/// What a key adds to its value in etcd, with etcd's own bookkeeping.
const KEY_BYTES: u64 = 128;
/// What a mark takes at most in a [page](crate::job::marks) that is stored.
const ENCODED_MARK_BYTES: u64 = 27;
/// What a header and a state have besides their texts.
const FIXED_BYTES: u64 = 256;
/// The names of their fields, which are stored and not held.
const TAG_BYTES: u64 = 1 << 10;

/// So much of the records' memory is part of what the driver keeps back for the process itself.
pub const UNCOUNTED_MEMORY_BYTES: u64 = 4 << 20;

/// The memory that records may take before a node cannot go on. They are admitted for half of that.
pub fn most_memory(node: &Profile) -> u64 {
    node.memory.max(2 * UNCOUNTED_MEMORY_BYTES)
}

/// The bytes that some records take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Of each node's memory.
    pub memory: u64,
    /// In etcd. No node's disk has more of them.
    pub stored: u64,
}

impl Footprint {
    /// That of a forgotten job in a [page of marks](crate::job::marks).
    pub const PACKED_MARK: Footprint =
        Footprint { memory: COPIES_IN_MEMORY * size_of::<Tombstone>() as u64, stored: ENCODED_MARK_BYTES };

    /// That of one job, in a cluster of so many nodes. Each of its rounds is taken to be as large as the last.
    pub fn of(ledger: &Ledger, nodes: usize) -> Footprint {
        let Some(header) = &ledger.header else {
            let packed = ledger.packed().len() as u64;
            let memory = MARK_MEMORY_BYTES + packed * Footprint::PACKED_MARK.memory;
            return Footprint { memory, stored: KEY_BYTES + packed * Footprint::PACKED_MARK.stored };
        };
        let last = ledger.last_round();
        let round_bytes = last.map_or(0, |round| encoded_len(round) as u64);
        let reasons =
            encoded_len(&ledger.failure()) + encoded_len(&(&ledger.state().publication, &ledger.state().sharing));
        // The summary of an archived job takes the place of its rounds. It has the last one, and the best one's report.
        let rounds = if ledger.is_archived() { 1 } else { u64::from(ledger.len()) };
        let bytes = header_bytes(header) + reasons as u64 + rounds * round_bytes + last.map_or(0, report_bytes);
        let reports = u64::from(ledger.len()) * (KEY_BYTES + last.map_or(0, report_bytes));

        let (shards, replicas) = (u64::from(header.plan.shards), u64::from(header.plan.replicas));
        let results = (shards * replicas).div_ceil(nodes.max(1) as u64).min(shards);
        let tables = JOB_MEMORY_BYTES + rounds * ROUND_MEMORY_BYTES + results * RESULT_MEMORY_BYTES;
        Footprint {
            memory: COPIES_IN_MEMORY * bytes + tables,
            stored: bytes + TAG_BYTES + (rounds + 2) * KEY_BYTES + reports,
        }
    }

    /// The memory that a job takes on any node, however many there are, and without guessing at its rounds' size.
    pub fn least_memory(ledger: &Ledger) -> u64 {
        let Some(header) = &ledger.header else { return Footprint::of(ledger, 1).memory };
        let samples = [ledger.rounds.get(ledger.rounds.len() / 2), ledger.rounds.last()];
        let round_bytes = samples.into_iter().flatten().map(|round| encoded_len(round) as u64).min().unwrap_or(0);
        let rounds = ledger.rounds.len() as u64 * (round_bytes + ROUND_MEMORY_BYTES);
        COPIES_IN_MEMORY * header_bytes(header) + JOB_MEMORY_BYTES + rounds
    }

    /// So many parts of a whole.
    pub fn part(self, parts: u64, whole: u64) -> Footprint {
        Footprint { memory: self.memory / whole * parts, stored: self.stored / whole * parts }
    }
}

fn header_bytes(header: &Header) -> u64 {
    let it = &header.submission;
    let texts = it.key.len() + it.claim.user.len() + it.title.len() + it.description.len() + it.spec.len();
    let output = it.output.as_ref().map_or(0, |output| output.len());
    FIXED_BYTES + (texts + output + it.voids.bytes() + size_of_val(&it.blobs[..])) as u64
}

fn report_bytes(round: &SavedRound) -> u64 {
    round.decision.report.as_ref().map_or(0, |report| report.len() as u64)
}

impl Add for Footprint {
    type Output = Footprint;

    fn add(self, other: Footprint) -> Footprint {
        Footprint { memory: self.memory.saturating_add(other.memory), stored: self.stored.saturating_add(other.stored) }
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Footprint>>(parts: I) -> Footprint {
        parts.fold(Footprint::default(), Add::add)
    }
}
