//! Reading what a node held under earlier identities, for its [importer](crate::ImportRequest). Nothing here acts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::Round;

use super::leader::{JobOffer, Snapshot};
use super::leadership::{LEADER_KEY, Leadership};
use crate::api::{Epoch, Extent, FormerCopy, JobId, Offer, Receipt, Source, Users, Version};
use crate::codec::tagged::{decode, encode};
use crate::job::entry::Entry;
use crate::job::ledger::{Ledger, Part, PartName};
use crate::job::result::{RESCUED_SHARD, ShardResult, job_of_report, reports_in, rescued_reports};
use crate::job::state::{Outcome, State};
use crate::log::restore::extent_of;
use crate::runtime::mirror::Mirror;
use crate::runtime::storage::{Key, Storage, frame, segment_of};

/// An offer takes no further part once it has this many bytes of them.
const OFFER_BYTES: usize = 64 << 10;

/// The jobs and the users in one [`Source`].
#[derive(Clone)]
pub struct Records {
    /// Where they come from.
    pub source: Source,
    /// The users.
    pub users: Users,
    ledgers: BTreeMap<JobId, Ledger>,
}

impl Records {
    /// Those in a voter's log of etcd, given [`LEADER_KEY`] and the keys under [`RECORD_PREFIXES`](crate::RECORD_PREFIXES).
    pub fn of_etcd(values: &[(String, Bytes)]) -> Records {
        let leadership = values.iter().find(|(key, _)| key == LEADER_KEY).and_then(|(_, value)| decode(value));
        let Leadership { cluster, watermark, .. } = leadership.unwrap_or_default();
        let Snapshot { mut ledgers, users, .. } = Snapshot::decode(values);
        // A log may be behind, so its conversion ends no job. If the cluster has done that, the mirrors say so.
        for ledger in ledgers.iter_mut().filter(|ledger| ledger.has_ended() && ledger.takes_rounds()) {
            ledger.update(|state| (state.outcome, state.is_stranded) = (Outcome::Running, false));
        }
        let source = Source { epoch: cluster.epoch(), serial: watermark.serial, is_mirror: false };
        Records { source, users, ledgers: ledgers.into_iter().map(|ledger| (ledger.job, ledger)).collect() }
    }

    pub(crate) fn of_mirror(epoch: Epoch, Mirror { mut ledgers, users, watermarks, .. }: Mirror) -> Records {
        ledgers.retain(|_, ledger| ledger.version() != Version::default());
        let serial = watermarks.iter().max().map_or(0, |highest| highest.serial);
        Records { source: Source { epoch, serial, is_mirror: true }, users, ledgers }
    }

    /// Its jobs, the forgotten ones included.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.ledgers.keys().copied()
    }

    /// What to tell the leader of one of those, at first or after a receipt that wants more.
    pub fn offer(&self, job: JobId, receipt: Option<Receipt>) -> Offer {
        let mut offer = JobOffer::of(&self.ledgers[&job], receipt.map(|receipt| receipt.version));
        offer.delta.truncate(OFFER_BYTES);
        Offer(encode(&offer))
    }

    /// The reports of the jobs that had ended and were not archived yet. The cluster may have those without them.
    pub fn reports(&self) -> Vec<FormerCopy> {
        self.ledgers.values().filter_map(|ledger| rescue(ledger, ledger.reports()?)).collect()
    }

    /// The reports among these keys and values of the same etcd, which has all of a job's or none.
    pub fn reports_among(&self, values: Vec<(String, Bytes)>) -> Vec<FormerCopy> {
        let values = BTreeMap::from_iter(values);
        let jobs: BTreeSet<JobId> = values.keys().filter_map(|key| job_of_report(key)).collect();
        let ledgers = jobs.iter().filter_map(|job| self.ledgers.get(job));
        ledgers.filter_map(|ledger| rescue(ledger, reports_in(&values, ledger.job, ledger.len())?)).collect()
    }
}

fn last_digest(ledger: &Ledger) -> Option<(Round, u64)> {
    Some((ledger.len().checked_sub(1)?, ledger.last_round()?.digest))
}

fn rescue(ledger: &Ledger, reports: Vec<String>) -> Option<FormerCopy> {
    let of = rescued_reports(ledger);
    (ledger.has_ended() && ledger.len() > 1).then(|| FormerCopy {
        job: ledger.job,
        digest: last_digest(ledger),
        key: encode(&Key::Result(of)),
        value: ShardResult::seal_reports(of, reports).bytes,
    })
}

/// What the segments of earlier epochs hold. Give it each with [`FormerFiles::survey`], and then take the records.
#[derive(Default)]
pub struct FormerFiles {
    mirrors: BTreeMap<Epoch, Mirror>,
    digests: BTreeMap<(Epoch, JobId), (Round, u64)>,
    extents: BTreeSet<Extent>,
    cancelled: BTreeSet<(Epoch, JobId)>,
}

impl FormerFiles {
    /// Notes the records in a segment, and gives the jobs of which it has copies.
    pub fn survey(&mut self, name: &str, content: &Bytes) -> BTreeSet<JobId> {
        let mut jobs = BTreeSet::new();
        let Some((epoch, segment)) = segment_of(name) else { return jobs };
        let mirror = self.mirrors.entry(epoch).or_default();
        for frame::Frame { key, value, .. } in frame::all(segment.salt, content) {
            jobs.extend(job_of_copy(key));
            match key {
                Key::Ledger { job, part } => {
                    mirror.found(job, &value);
                    if let PartName::State(_) = part
                        && let Some(Part::State(_, State { outcome: Outcome::Cancelled, .. })) = decode(&value)
                    {
                        self.cancelled.insert((epoch, job));
                    }
                }
                Key::Users(..) => _ = mirror.users.merge(&decode(&value).unwrap_or_default()),
                Key::Watermark(watermark) => mirror.found_watermark(watermark),
                Key::Entry { of, .. } | Key::Result(of) if of.shard != RESCUED_SHARD => {
                    self.extents.extend(Entry::try_from(value).map(|entry| extent_of(of.run.job, &entry.head)));
                }
                _ => {}
            }
        }
        jobs
    }

    /// The mirror of each epoch, as far as those segments make one.
    pub fn take_records(&mut self) -> Vec<Records> {
        let mut records = Vec::new();
        for (epoch, mut mirror) in std::mem::take(&mut self.mirrors) {
            mirror.assemble(&mut Storage::default());
            self.digests.extend(mirror.ledgers.values().filter_map(|it| Some(((epoch, it.job), last_digest(it)?))));
            self.cancelled.retain(|&(of, job)| of != epoch || !mirror.ledger(job).is_some_and(Ledger::has_ended));
            records.push(Records::of_mirror(epoch, mirror));
        }
        records
    }

    /// The jobs whose cancels are not in those records, since an earlier part of their ledgers is missing.
    pub fn stray_cancels(&self) -> Vec<JobId> {
        self.cancelled.iter().map(|&(_, job)| job).collect()
    }

    /// What the copies in those segments prove.
    pub fn extents(&self) -> Vec<Extent> {
        self.extents.iter().copied().collect()
    }

    /// The copies in a segment.
    pub fn copies(&self, name: &str, content: &Bytes) -> Vec<FormerCopy> {
        let Some((epoch, segment)) = segment_of(name) else { return Vec::new() };
        let copy = |frame::Frame { key, value, .. }| {
            let job = job_of_copy(key)?;
            Some(FormerCopy { job, digest: self.digests.get(&(epoch, job)).copied(), key: encode(&key), value })
        };
        frame::all(segment.salt, content).into_iter().filter_map(copy).collect()
    }
}

fn job_of_copy(key: Key) -> Option<JobId> {
    match key {
        Key::Entry { of, .. } | Key::Result(of) => Some(of.run.job),
        Key::Decision { run, .. } => Some(run.job),
        Key::Ledger { .. } | Key::Users(..) | Key::Watermark(_) | Key::Uploader(_) => None,
    }
}
