//! The leader's part for jobs that are kept in an [object store](crate::job::objects).
//!
//! | Module | What it does |
//! |---|---|
//! | [`index`] | Writes down where each entry is, which makes it durable |
//! | [`folding`] | Has other nodes fold long logs, and make the results of ended jobs |
//! | [`collector`] | Deletes what nobody can need |
//! | [`migration`], [`moves`] | Bring in the results and the logs of jobs from before the cluster had a store |
//!
//! To the rest of the leader, the store is one more holder of [copies](super::jobs::Copies), whose word is enough.

mod collector;
mod folding;
mod index;
mod migration;
mod moves;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use collector::Collector;
use folding::Folding;
use index::Index;
use migration::Migration;
use moves::Moves;

use super::commit::Committer;
use super::jobs::{Jobs, Rewind, STORE};
use super::nodes::Nodes;
use crate::api::{Address, JobId};
use crate::job::backup::BackupName;
use crate::job::objects::{Indexed, Span, results_folder};
use crate::job::plan::{RunId, ShardId};
use crate::runtime::context::Context;
use crate::runtime::store::StoreOutcome;
use crate::transport::message::{Listing, Message, Reach, SeamRound};

/// A job that has logs in the store.
struct StoredJob {
    index: Index,
    folding: Folding,
    /// Since when the rest of the leader has known all that the index has.
    known_since: Option<Duration>,
}

#[derive(Default)]
pub struct StoredJobs {
    jobs: BTreeMap<JobId, StoredJob>,
    /// Those whose indexes may have something to do.
    stirred: BTreeSet<JobId>,
    collector: Collector,
    migration: Migration,
    moves: Moves,
}

impl StoredJobs {
    /// A job has changed, in this leader's `term`.
    pub fn notice(&mut self, cx: &Context, jobs: &Jobs, id: JobId, term: u64) {
        let (job, ledger) = (&jobs[id], &jobs[id].committed);
        let plan = job.plan().filter(|plan| cx.store.keeps(plan) && !job.is_over());
        let is_outdated = |known: &StoredJob| plan.is_none() || known.index.run != ledger.run();
        if self.jobs.get(&id).is_some_and(is_outdated) || ledger.is_forgotten() {
            self.jobs.remove(&id);
            self.collector.hurry();
        }
        if let Some(plan) = plan.filter(|_| !self.jobs.contains_key(&id)) {
            // An archived job is made again since some of its results are damaged, so none of them counts.
            let results = results_folder(ledger).filter(|_| !ledger.is_archived());
            let gathering_time = if plan.is_long { 4 * cx.config.heartbeat } else { cx.config.heartbeat / 2 };
            let mut index = Index::new(ledger.run(), plan.shards, results, gathering_time);
            let is_ours =
                ledger.header.as_ref().is_some_and(|it| JobId::new(&it.submission.key, cx.epoch(), term) == id);
            if is_ours && ledger.len() == 0 && ledger.state().revision == 0 {
                index.open_empty();
            }
            self.jobs.insert(id, StoredJob { index, folding: Folding::new(), known_since: None });
            self.stirred.insert(id);
        }
    }

    fn of_run(&mut self, run: RunId) -> Option<&mut StoredJob> {
        let stored = self.jobs.get_mut(&run.job).filter(|stored| stored.index.run == run)?;
        self.stirred.insert(run.job);
        Some(stored)
    }

    pub fn note_stored(&mut self, run: RunId, lines: Vec<Indexed>) {
        if let Some(StoredJob { index, folding, .. }) = self.of_run(run) {
            for line in lines {
                if line.head.kind.is_folded() {
                    folding.note_done(line.shard);
                }
                index.add(line);
            }
        } else {
            self.moves.note_stored(run, lines);
        }
    }

    pub fn note_result(&mut self, of: ShardId) {
        if let Some(stored) = self.of_run(of.run) {
            stored.folding.note_done(of.shard);
            stored.index.note_result(of.shard);
        }
    }

    pub fn note_folding(&mut self, cx: &Context, node: &Address, of: ShardId, is_store_busy: bool) {
        if let Some(stored) = self.of_run(of.run) {
            stored.folding.note_under_way(cx, node, of.shard, is_store_busy);
        }
    }

    /// A node has found that the store lacks an entry, or a result. What is lost is made again.
    pub fn note_damage(&mut self, cx: &mut Context, jobs: &mut Jobs, of: ShardId, span: Option<Span>) {
        let id = of.run.job;
        if let Some(span) = span {
            if self.of_run(of.run).is_some_and(|stored| stored.index.lose(of.shard, span)) {
                cx.log(format!("job {id}: the store has lost an entry of shard {}", of.shard));
            }
        } else if let Some(job) = jobs.edit(id)
            && job.draft.is_at_rest()
            && job.draft.failure().is_none()
            && job.draft.run_with_results() == of.run
        {
            job.rewind(cx, Rewind::ResultsLost);
        }
    }

    /// Has the folded rounds of a shard computed again, if a lost neighbour cannot do without their borders. That shard may
    /// need the same of its own neighbours, so a loss spreads as far as folded logs touch each other, and no further.
    pub fn unfold_for_lost_neighbour(
        &mut self,
        cx: &mut Context,
        nodes: &Nodes,
        jobs: &Jobs,
        seam: SeamRound,
    ) -> Option<()> {
        let (of, neighbour) = (seam.of, seam.of.run.shard(seam.to));
        let job = jobs.get(of.run.job).filter(|job| job.recomputes_locally())?;
        nodes.view().slot(neighbour).filter(|slot| slot.lost)?;
        let index = &mut self.of_run(of.run)?.index;
        index.log(neighbour).filter(|log| log.next <= seam.round && log.next < job.frontier)?;
        let (_, base) = index.log(of).filter(|log| log.folded() > seam.round)?.entries().next()?;
        index.lose(of.shard, (*base)?);
        cx.log(format!("job {}: shard {} is recomputed for the sake of a lost neighbour", of.run.job, of.shard));
        Some(())
    }

    /// How far a shard's log is durable, once that is known.
    pub fn reach(&self, of: ShardId) -> Option<Reach> {
        let durable = self.jobs.get(&of.run.job)?.index.log(of)?.next;
        Some(Reach { durable, taken: durable })
    }

    /// Tells a node where a shard's log is, once that is known.
    pub fn list(&self, cx: &mut Context, jobs: &Jobs, asker: &Address, of: ShardId) -> Option<()> {
        let StoredJob { index, known_since, .. } = self.jobs.get(&of.run.job)?;
        let (log, job) = (index.log(of)?, jobs.get(of.run.job)?);
        let lines = log.log(0).map(|(head, span)| Indexed { shard: of.shard, head: head.clone(), span: *span });
        let saved = job.committed.len();
        let checked = if job.verified && log.next >= saved && index.is_reported() { saved } else { 0 };
        let is_final = job.committed.failure().is_some() && cx.since((*known_since)?) > cx.config.failure_timeout;
        cx.send(
            asker,
            Message::Listing(of, Listing { lines: lines.collect(), checked, is_lost: is_final && checked < saved }),
        );
        Some(())
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, op: u64, outcome: &StoreOutcome) {
        if let Some((&id, stored)) = self.jobs.iter_mut().find(|(_, stored)| stored.index.awaits(op)) {
            stored.index.store_done(cx, op, outcome);
            self.stirred.insert(id);
        }
        self.collector.store_done(cx, jobs, op, outcome);
        self.moves.store_done(cx, op, outcome);
        self.migration.store_done(cx, nodes, jobs, op, outcome);
    }

    /// About the memory that the indexes take.
    pub fn memory_bytes(&self) -> u64 {
        self.jobs.values().map(|stored| stored.index.memory_bytes).sum()
    }

    /// When an index next has a page to write.
    pub fn due(&self) -> Option<Duration> {
        self.stirred.iter().filter_map(|id| self.jobs.get(id)?.index.due()).min()
    }

    /// Writes what the indexes lack, and tells the jobs what has become durable.
    pub fn run(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, committer: &Committer) {
        for id in std::mem::take(&mut self.stirred) {
            let Some(stored) = self.jobs.get_mut(&id) else { continue };
            stored.index.flush(cx);
            stored.report(cx, nodes, jobs);
            stored.folding.order_next(cx, nodes, &jobs[id], &stored.index);
            for (folder, names) in stored.index.garbage.drain(..) {
                self.collector.delete_after_a_commit(committer, folder, names);
            }
            self.stirred.extend(stored.index.due().map(|_| id));
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        nodes: &Nodes,
        jobs: &mut Jobs,
        committer: &Committer,
        oldest_backup: Option<BackupName>,
    ) {
        for (&id, stored) in &mut self.jobs {
            if stored.folding.review(cx, &jobs[id], &stored.index) {
                self.stirred.insert(id);
            }
        }
        if cx.store.id.is_some() {
            self.collector.tick(cx, committer, oldest_backup);
            self.migration.tick(cx, jobs);
            self.moves.tick(cx, nodes, jobs);
        }
    }
}

impl StoredJob {
    /// Tells the job of the logs that have changed, as a replica would.
    fn report(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs) {
        let (run, index) = (self.index.run, &mut self.index);
        let Some(job) = jobs.get(run.job).filter(|job| job.committed.run() == run && index.is_open()) else { return };
        let saved = if job.committed.is_rewound() { job.frontier } else { job.committed.len() };
        for report in index.take_reports(saved) {
            let shard = report.of.shard;
            if !jobs.take_copy(cx, nodes.view(), STORE, report, self.known_since.is_some()) {
                index.discard(shard);
            }
        }
        let is_first = self.known_since.is_none();
        self.known_since.get_or_insert(cx.now);
        let has_results = index.has_all_results();
        if !is_first && jobs[run.job].in_store.has_results == has_results {
            return;
        }
        let Some((job, copies)) = jobs.edit_with_copies(run.job) else { return };
        (job.in_store.is_index_read, job.in_store.has_results) = (true, has_results);
        // A recovery may have brought back a ledger from before its logs were folded, or were replaced by its results.
        let has_that_end = job.draft.has_ended() && job.draft.len() == job.committed.len();
        if is_first && has_results && has_that_end && !job.draft.is_archived() && !job.draft.is_rewound() {
            cx.log(format!("job {} is archived", run.job));
            job.draft.archive();
        } else if is_first && !job.draft.has_ended() && copies.most_folded() > job.draft.len() {
            job.rewind(cx, Rewind::LedgerBehindLogs);
        }
    }
}
