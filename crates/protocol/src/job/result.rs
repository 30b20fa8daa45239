//! What is left of a shard once its job has ended: its *result*.
//!
//! A replica makes a result from its copy of the log, and only after the leader has checked that copy against the
//! committed digest. So every result that exists is true. It is never compared with anything again, and no runner is
//! ever given one. It can be read, copied to another node, or found damaged by its checksum, and that is all.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use seamline_model::{Round, TileId};
use serde::{Deserialize, Serialize};

use crate::api::JobId;
use crate::codec::{decode_prefix, encode, hash64, tagged};
use crate::job::entry::{Entry, Head, Kind, Mark};
use crate::job::ledger::Ledger;
use crate::job::plan::{RunId, SHARDS_MAX, Shard, ShardId};

/// The shards whose results also have the job's reports, so that those outlast the loss of etcd. They are spread over
/// the job, since neighbouring shards share their replicas.
pub fn shards_with_reports(shards: u32) -> impl Iterator<Item = Shard> + Clone {
    (0..shards).step_by(shards.div_ceil(16).max(1) as usize)
}

/// etcd keeps a job's reports too, so that they outlast the loss of those shards. No leader loads them.
pub const REPORTS_PREFIX: &str = "reports/";

pub fn reports_prefix(job: JobId) -> String {
    format!("{REPORTS_PREFIX}{job}/")
}

pub fn report_key(job: JobId, round: Round) -> String {
    format!("{}{round:010}", reports_prefix(job))
}

pub fn job_of_report(key: &str) -> Option<JobId> {
    key.strip_prefix(REPORTS_PREFIX)?.split_once('/')?.0.parse().ok()
}

/// The report of every round of a job, from round 0, if these keys and values of etcd have them all.
pub fn reports_in(etcd: &BTreeMap<String, Bytes>, job: JobId, rounds: Round) -> Option<Vec<String>> {
    let mut reports = vec![String::new()];
    for round in 1..rounds {
        let report = etcd.get(&report_key(job, round))?;
        reports.push(String::from_utf8_lossy(report).into_owned());
    }
    Some(reports)
}

/// The name of a result with no outputs, in which a survivor of a recovery keeps an ended job's reports until the new
/// etcd has them. It has found them in its member of the old etcd, or in a mirror that had not heard of the archiving.
///
/// No job has that shard or that run, so no later run replaces it.
pub fn rescued_reports(ledger: &Ledger) -> ShardId {
    RunId { job: ledger.job, attempt: u32::MAX }.shard(RESCUED_SHARD)
}

/// The shard under which a survivor keeps the reports that it has rescued.
pub const RESCUED_SHARD: Shard = SHARDS_MAX;

#[derive(Serialize, Deserialize)]
pub struct ShardResult {
    pub best_round: Round,
    /// Each tile's output as of that round.
    pub outputs: BTreeMap<TileId, Bytes>,
    /// The report of every round, from round 0. Empty in all shards but [a few](shards_with_reports).
    pub reports: Vec<String>,
}

impl ShardResult {
    /// Encodes [rescued reports](rescued_reports).
    pub fn seal_reports(of: ShardId, reports: Vec<String>) -> Entry {
        let round = (reports.len() as Round).saturating_sub(1);
        let head = Head { since: 0, round, kind: Kind::Results, parent: 0, mark: Mark::default() };
        ShardResult { best_round: 0, outputs: BTreeMap::new(), reports }.seal(of, head)
    }

    /// Encodes it as the entry that takes the place of a whole log, whose last entry had this head.
    pub fn seal(&self, of: ShardId, last: Head) -> Entry {
        let content = tagged::encode(self);
        Entry::new(Head { since: 0, kind: Kind::Results, ..last }, &(checksum(of, &content), content))
    }

    /// `None` unless the entry is this very shard's result, as it was sealed.
    pub fn open(of: ShardId, entry: &Entry) -> Option<ShardResult> {
        let (_, body) = decode_prefix::<Head>(&entry.bytes).filter(|(head, _)| head.kind == Kind::Results)?;
        let (sum, content): (u64, &[u8]) = postcard::from_bytes(body).ok()?;
        if sum == checksum(of, content) { tagged::decode(content) } else { None }
    }
}

fn checksum(of: ShardId, content: &[u8]) -> u64 {
    hash64(&[&encode(&of), content])
}

/// A set of shards, as ranges. Neighbouring shards share their replicas, so this is far smaller than a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSet {
    /// In order, none empty, and no two touching.
    ranges: Vec<Range<Shard>>,
}

impl ShardSet {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.ranges.iter().map(|range| range.len() as u64).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Shard> {
        self.ranges.iter().cloned().flatten()
    }

    pub fn contains(&self, shard: Shard) -> bool {
        self.ranges.get(self.first_range_beyond(shard)).is_some_and(|range| range.contains(&shard))
    }

    /// The part of the set that lies within some bounds.
    pub fn within(&self, bounds: Range<Shard>) -> ShardSet {
        let later = self.ranges[self.first_range_beyond(bounds.start)..].iter();
        let clipped = later.map(|range| range.start.max(bounds.start)..range.end.min(bounds.end));
        ShardSet { ranges: clipped.take_while(|range| !range.is_empty()).collect() }
    }

    pub fn insert(&mut self, shard: Shard) {
        if self.contains(shard) {
            return;
        }
        let at = self.first_range_beyond(shard);
        self.ranges.insert(at, shard..shard + 1);
        self.join_with_next(at);
        if at > 0 {
            self.join_with_next(at - 1);
        }
    }

    pub fn remove(&mut self, shard: Shard) {
        if self.contains(shard) {
            let at = self.first_range_beyond(shard);
            let remains = [self.ranges[at].start..shard, shard + 1..self.ranges[at].end];
            self.ranges.splice(at..=at, remains.into_iter().filter(|range| !range.is_empty()));
        }
    }

    /// The place of the range that holds a shard, or else of the first range after it.
    fn first_range_beyond(&self, shard: Shard) -> usize {
        self.ranges.partition_point(|range| range.end <= shard)
    }

    fn join_with_next(&mut self, at: usize) {
        if self.ranges.get(at + 1).is_some_and(|next| next.start == self.ranges[at].end) {
            self.ranges[at].end = self.ranges.remove(at + 1).end;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::codec::mix;

    #[test]
    fn a_set_of_ranges_behaves_like_a_plain_set_and_stays_short() {
        let (mut set, mut plain) = (ShardSet::default(), BTreeSet::new());
        for step in 0..2_000 {
            let shard = (mix(step, 1) % 40) as Shard;
            if mix(step, 2).is_multiple_of(3) {
                set.remove(shard);
                plain.remove(&shard);
            } else {
                set.insert(shard);
                plain.insert(shard);
            }
            assert!(set.iter().eq(plain.iter().copied()));
            assert!(set.within(shard..shard + 9).iter().eq(plain.range(shard..shard + 9).copied()));
            assert!(set.ranges.is_sorted_by(|range, next| range.end < next.start));
        }
    }

    #[test]
    fn a_result_opens_only_unharmed_and_under_its_own_name() {
        let run = RunId { job: JobId(1), attempt: 2 };
        let outputs = BTreeMap::from([(TileId(3), Bytes::from("labels"))]);
        let head = Head { since: 5, round: 5, kind: Kind::Plain, parent: 0, mark: Mark::default() };
        let entry = ShardResult { best_round: 4, outputs: outputs.clone(), reports: vec![] }.seal(run.shard(0), head);
        assert_eq!(ShardResult::open(run.shard(0), &entry).unwrap().outputs, outputs);
        assert!(ShardResult::open(run.shard(1), &entry).is_none());
        for at in encode(&entry.head).len()..entry.bytes.len() {
            let mut bytes = entry.bytes.to_vec();
            bytes[at] ^= 1;
            assert!(ShardResult::open(run.shard(0), &Entry { bytes: bytes.into(), ..entry.clone() }).is_none());
        }
    }
}
