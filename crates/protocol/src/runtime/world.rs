//! What a node believes about the cluster and its jobs.

use bytes::Bytes;
use seamline_model::Round;

use crate::api::{Address, BlobId, ImportStage, JobId};
use crate::job::footprint::Footprint;
use crate::job::ledger::Ledger;
use crate::job::plan::{Plan, RunId, ShardId};
use crate::job::view::{Place, Slot, View};
use crate::runtime::decisions::Decisions;
use crate::runtime::mirror::Mirror;

/// A node reads a job of so few shards from the store by itself.
const SHARDS_READ_HERE: u32 = 16;

#[derive(Default)]
pub struct World {
    pub view: View,
    /// This node's place in the view.
    pub me: Option<Place>,
    pub mirror: Mirror,
    pub import: ImportStage,
    /// Whether the leader has last said that it still takes records from before a recovery.
    pub awaits_records: bool,
    pub decisions: Decisions,
}

impl World {
    pub fn ledger(&self, job: JobId) -> Option<&Ledger> {
        self.mirror.ledger(job)
    }

    pub fn plan(&self, job: JobId) -> Option<&Plan> {
        Some(&self.ledger(job)?.header.as_ref()?.plan)
    }

    /// What the tiles are told in a round, if this node knows.
    pub fn directive(&self, run: RunId, round: Round) -> Option<Bytes> {
        let Some(source) = round.checked_sub(self.plan(run.job)?.outline.lag) else { return Some(Bytes::new()) };
        let ledger = self.ledger(run.job).filter(|ledger| source < ledger.len())?;
        if !ledger.drops_decisions() {
            return Some(ledger.round(source)?.decision.directive.clone());
        }
        let body = self.decisions.get(run, source)?;
        ledger.round(source).is_none_or(|saved| saved.digest == body.digest).then(|| body.directive.clone())
    }

    /// The report of every round of an ended job, if this node has them all. Round 0's is empty.
    pub fn all_reports(&self, run: RunId) -> Option<Vec<String>> {
        let ledger = self.ledger(run.job)?;
        let reports = ledger.reports().or_else(|| Some(self.view.run(run)?.reports.clone()))?;
        (reports.len() == ledger.len() as usize).then_some(reports)
    }

    /// The first round that an ended job does not have.
    pub fn end(&self, job: JobId) -> Option<Round> {
        self.ledger(job).filter(|ledger| ledger.has_ended()).map(Ledger::len)
    }

    /// The disk that the jobs which have not ended are expected to take on this node.
    pub fn promised_disk(&self) -> u64 {
        self.view.jobs.keys().map(|&job| self.expected_disk(job)).fold(0, u64::saturating_add)
    }

    /// The same for one job.
    pub fn expected_disk(&self, job: JobId) -> u64 {
        let view = self.view.jobs.get(&job).filter(|_| self.end(job).is_none());
        let Some((view, plan)) = view.zip(self.plan(job)) else { return 0 };
        let copies = view.replicas.iter().flatten().filter(|&&place| Some(place) == self.me).map(|_| plan.copy_disk());
        let spills = view.slots.iter().filter(|slot| self.is_runner(slot)).map(|_| plan.spill_disk());
        copies.chain(spills).fold(plan.ledger_bytes(), u64::saturating_add)
    }

    /// What the records of all jobs take.
    pub fn footprint(&self) -> Footprint {
        let nodes = self.view.members.iter().filter(|member| member.up).count();
        self.mirror.ledgers.values().map(|ledger| Footprint::of(ledger, nodes)).sum()
    }

    /// The blobs that jobs name.
    pub fn claimed_blobs(&self) -> impl Iterator<Item = BlobId> {
        let headers = self.mirror.ledgers.values().filter_map(|ledger| ledger.header.as_ref());
        headers.flat_map(|header| header.submission.blobs.iter().copied())
    }

    /// Whether a job's logs and results are in the object store.
    pub fn is_in_store(&self, job: JobId) -> bool {
        self.plan(job).is_some_and(|plan| plan.store.is_some())
    }

    /// The nodes to ask for what is in a shard's log, best first. Of a job in the store, many nodes would otherwise read
    /// the same shard, each for a few tiles.
    pub fn log_servers<'a>(&'a self, of: ShardId, me: &'a Address) -> Vec<&'a Address> {
        let Some(plan) = self.plan(of.run.job).filter(|plan| plan.store.is_some()) else {
            return self.view.replicas(of, me);
        };
        let mut servers: Vec<&Address> = self.view.reader(of, 0).into_iter().chain([me]).collect();
        if plan.shards <= SHARDS_READ_HERE && self.view.last_runner(of).is_none() {
            servers.reverse();
        }
        servers.extend(self.view.reader(of, 1));
        servers
    }

    pub fn is_verified(&self, run: RunId) -> bool {
        self.view.standing(run).is_some_and(|standing| standing.verified)
    }

    pub fn is_replica(&self, of: ShardId) -> bool {
        self.me.is_some_and(|me| self.view.replica_places(of).contains(&me))
    }

    pub fn is_runner(&self, slot: &Slot) -> bool {
        self.me.is_some() && slot.runner == self.me
    }
}
