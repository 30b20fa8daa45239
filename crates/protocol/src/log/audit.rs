//! Reading a disk or a store from outside.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::Round;

use crate::api::{JobId, JobState, JobStatus};
use crate::codec::tagged::decode;
use crate::job::entry::{Entry, Head};
use crate::job::ledger::{Delta, Ledger, Part};
use crate::job::objects::{Indexed, LOGS, Page, RESULTS, Span, run_named};
use crate::job::plan::{RunId, ShardId};
use crate::job::result::ShardResult;
use crate::log::packer::unpack;
use crate::log::replica::LogCopy;
use crate::runtime::storage::{Key, frame, segment_of};

/// A copy of a shard that a disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    /// The job.
    pub job: JobId,
    /// The shard, from 0.
    pub shard: u32,
    /// The job can resume from this round with this copy.
    pub through: Round,
    /// The copy is the shard's result. Unlike a log, that cannot be of a recomputation that came out differently.
    pub has_result: bool,
}

/// The frames of a file, if it is a segment.
fn frames(name: &str, content: &[u8]) -> Vec<frame::Frame> {
    segment_of(name).map_or_else(Vec::new, |(_, segment)| frame::all(segment.salt, &Bytes::copy_from_slice(content)))
}

/// What a node would find on a disk with these files. For checking from outside that saved rounds are durable.
///
/// A shard may be named several times: once for its log in each run, and once for each of its results.
pub fn audit<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Vec<Holding> {
    let mut logs = BTreeMap::new();
    let mut holdings = BTreeSet::new();
    let holding = |of: ShardId, through, has_result| Holding { job: of.run.job, shard: of.shard, through, has_result };
    for frame in files.into_iter().flat_map(|(name, content)| frames(name, content)) {
        match (frame.key, Entry::try_from(frame.value)) {
            (Key::Entry { of, .. }, Ok(entry)) => {
                logs.entry(of).or_insert_with(LogCopy::<u64>::default).insert(of, entry.head, 0);
            }
            (Key::Result(of), Ok(entry)) => _ = holdings.insert(holding(of, entry.head.round, true)),
            _ => {}
        }
    }
    holdings.extend(logs.into_iter().filter_map(|(of, log)| Some(holding(of, log.next.checked_sub(1)?, false))));
    holdings.into_iter().collect()
}

/// What a new leader would find in an object store with these objects. A log ends before its first damaged entry.
pub fn audit_store(objects: &BTreeMap<String, Bytes>) -> Vec<Holding> {
    let mut pages: BTreeMap<RunId, Vec<Page>> = BTreeMap::new();
    let mut holdings = Vec::new();
    for (name, content) in objects {
        match name.split('/').collect::<Vec<_>>()[..] {
            [LOGS, run, "index", _] => {
                run_named(run).inspect(|&run| pages.entry(run).or_default().extend(Page::decode(content)));
            }
            [RESULTS, job, _, shard] => {
                let (Ok(job), Ok(shard), Ok(entry)) = (job.parse(), shard.parse(), Entry::try_from(content.clone()))
                else {
                    continue;
                };
                let result = ShardResult::open(RunId { job, attempt: 0 }.shard(shard), &entry);
                holdings.extend(result.map(|_| Holding { job, shard, through: entry.head.round, has_result: true }));
            }
            _ => {}
        }
    }
    for (run, pages) in pages {
        let mut logs: BTreeMap<u32, LogCopy<Option<Span>>> = BTreeMap::new();
        for page in pages {
            logs.retain(|shard, _| !page.whole_for.contains(shard));
            for Indexed { shard, head, span } in page.lines {
                logs.entry(shard).or_default().insert(run.shard(shard), head, span);
            }
        }
        for (shard, log) in logs {
            let is_there = |(head, span): &&(Head, Option<Span>)| {
                span.is_none_or(|place| {
                    let range = place.offset as usize..place.range().end as usize;
                    let pack = objects.get(&place.pack.path(run)).filter(|pack| pack.len() >= range.end);
                    let line = Indexed { shard, head: head.clone(), span: *span };
                    pack.is_some_and(|pack| unpack(run, &line, &pack.slice(range)).is_some())
                })
            };
            let through = log.log(0).take_while(is_there).last().map(|(head, _)| head.round);
            holdings.extend(through.map(|through| Holding { job: run.job, shard, through, has_result: false }));
        }
    }
    holdings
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::entry::{Body, Kind, Mark};
    use crate::log::replica::key;
    use crate::runtime::storage::{SegmentId, file_name};

    /// The log of the first run had got ahead of the job's end when it was given up.
    #[test]
    fn a_result_has_its_own_round_whatever_another_run_has_left_beside_it() {
        let job = JobId(1);
        let frame = |(attempt, kind, round)| {
            let head = Head { since: 0, round, kind, parent: 0, mark: Mark::default() };
            let key = key(RunId { job, attempt }.shard(0), &head);
            let value = Entry::new(head, &Body::default()).bytes;
            [frame::prefix(0, &key, &value), value].concat()
        };
        let content = [(0, Kind::Base, 37), (1, Kind::Results, 36)].map(frame).concat();
        let name = file_name(Default::default(), SegmentId::default());
        let expected = [(36, true), (37, false)];
        let expected = expected.map(|(through, has_result)| Holding { job, shard: 0, through, has_result });
        assert_eq!(audit([(name.as_str(), &content[..])]), expected);
    }
}
