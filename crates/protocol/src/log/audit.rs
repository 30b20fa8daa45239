//! Reading a disk from outside.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::Round;

use crate::api::{JobId, JobState, JobStatus};
use crate::codec::tagged::decode;
use crate::job::entry::Entry;
use crate::job::ledger::{Delta, Ledger, Part};
use crate::log::replica::LogCopy;
use crate::runtime::storage::{Key, frame, segment_of};

/// A copy of a shard that a disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The job.
    pub job: JobId,
    /// The shard, from 0.
    pub shard: u32,
    /// The job can resume from this round with this copy.
    pub through: Round,
    /// The disk has the shard's result. Unlike a log, that cannot be of a recomputation that came out differently.
    pub has_result: bool,
}

/// The frames of a file, if it is a segment.
fn frames(name: &str, content: &[u8]) -> Vec<frame::Frame> {
    segment_of(name).map_or_else(Vec::new, |(_, segment)| frame::all(segment.salt, &Bytes::copy_from_slice(content)))
}

/// What a node would find on a disk with these files. For checking from outside that saved rounds are durable.
pub fn audit<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Vec<Holding> {
    let mut copies = BTreeMap::new();
    let mut results = BTreeSet::new();
    for (name, content) in files {
        for frame in frames(name, content) {
            if let (Key::Entry { of, .. } | Key::Result(of), Ok(entry)) = (frame.key, Entry::try_from(frame.value)) {
                copies.entry(of).or_insert_with(LogCopy::default).insert(of, entry.head, 0);
                if frame.key == Key::Result(of) {
                    results.insert((of.run.job, of.shard));
                }
            }
        }
    }
    let mut reach = BTreeMap::new();
    for (of, copy) in copies.into_iter().filter(|(_, copy)| copy.next > 0) {
        let through: &mut Round = reach.entry((of.run.job, of.shard)).or_default();
        *through = (copy.next - 1).max(*through);
    }
    let holding =
        |((job, shard), through)| Holding { job, shard, through, has_result: results.contains(&(job, shard)) };
    reach.into_iter().map(holding).collect()
}

/// The rounds of which a node would find the controller's state and the directive on a disk with these files, outside a ledger.
pub fn audit_decisions<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Vec<(JobId, Round)> {
    let mut rounds = Vec::new();
    for (name, content) in files {
        for frame in frames(name, content) {
            if let Key::Decision { run, round, .. } = frame.key {
                rounds.push((run.job, round));
            }
        }
    }
    rounds
}

/// The jobs, and the version of the users, that a node would find in the mirror in these files, which are of one epoch.
pub fn audit_mirror<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> (Vec<JobStatus>, u64) {
    let mut parts = BTreeMap::new();
    let mut users_version = 0;
    for (name, content) in files {
        for frame in frames(name, content) {
            match (frame.key, decode::<Part>(&frame.value)) {
                (Key::Ledger { job, part: name }, Some(part)) => {
                    parts.insert((job, name), Delta { job, parts: vec![part] });
                }
                (Key::Users(rows, _), _) => users_version = users_version.max(rows),
                _ => {}
            }
        }
    }
    let status = |ledger: Ledger| ledger.status(&ledger.version(), JobState::Running, 0.0);
    (crate::job::ledger::assemble(parts.into_values()).into_iter().filter_map(status).collect(), users_version)
}
