//! Puts the reports of archived jobs back into etcd after a recovery.
//!
//! A recovery fills etcd from the survivors' ledgers, and the ledger of an archived job has no reports. Those are in a
//! few of its [results](crate::job::result), and in what survivors have [rescued](crate::job::result::rescued_reports).
//! The leader takes one job at a time. It looks for the job's last report in etcd, and if that is missing, reads them
//! from a node that has them and commits them in order. A successor needs to know nothing of how far it came.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use seamline_model::Round;

use super::jobs::Jobs;
use super::nodes::Nodes;
use crate::api::{Address, JobId};
use crate::job::ledger::Ledger;
use crate::job::plan::ShardId;
use crate::job::result::{ShardSet, report_key, rescued_reports, shards_with_reports};
use crate::runtime::context::Context;
use crate::runtime::driver::{EtcdOp, EtcdReply};
use crate::transport::message::{Absent, Message, ReportsRequest};

/// One transaction takes no further report once it has so many, or so many bytes of them.
const REPORTS_PER_COMMIT: usize = 64;
const BYTES_PER_COMMIT: usize = 64 << 10;

#[derive(Default)]
pub struct ReportRestorer {
    /// The jobs to look at. They take turns in the order of their ids, so that none can hold up the others.
    queue: BTreeSet<JobId>,
    last_turn: Option<JobId>,
    /// For each archived job that has been looked at, whether etcd has every report.
    is_complete: BTreeMap<JobId, bool>,
    /// The results that the store has lost for good.
    lost: BTreeSet<ShardId>,
    current: Option<Restoration>,
}

struct Restoration {
    job: JobId,
    /// Etcd has the reports up to this round.
    restored: Round,
    step: Step,
    step_began: Duration,
}

enum Step {
    /// The operation with this number is reading the job's last report from etcd.
    Checking(u64),
    ChoosingSource,
    /// A node has been asked for the next reports, under this number and from this result.
    Reading(u64, ShardId),
    /// The next reports, of which the first few may be in the transaction that is out.
    Writing {
        reports: VecDeque<Bytes>,
        in_flight: usize,
    },
}

impl ReportRestorer {
    /// A job has changed, or a node has said which of its results it has.
    pub fn notice(&mut self, cx: &Context, job: JobId) {
        if cx.recoveries() > 0 {
            self.queue.insert(job);
        }
    }

    pub fn forget(&mut self, job: JobId) {
        self.is_complete.remove(&job);
        self.lost.retain(|of| of.run.job != job);
    }

    /// Takes the present job a step further, or begins with the next.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &Jobs) {
        if let Some(restoration) = self.current.take() {
            self.current = self.advance(cx, nodes, jobs, restoration);
        }
        while self.current.is_none()
            && let Some(job) = self.next_turn()
        {
            let Some(ledger) = jobs.get(job).map(|job| &job.committed) else { continue };
            // Until a job is archived, its reports are committed with its rounds.
            if !ledger.is_archived() || ledger.len() < 2 || self.is_complete.get(&job) == Some(&true) {
                release_rescued(nodes, ledger);
                continue;
            }
            let read = cx.etcd(EtcdOp::Read(report_key(job, ledger.len() - 1)));
            self.current = Some(Restoration { job, restored: 0, step: Step::Checking(read), step_began: cx.now });
        }
    }

    fn next_turn(&mut self) -> Option<JobId> {
        let mut later = self.queue.range((self.last_turn.map_or(Unbounded, Excluded), Unbounded));
        self.last_turn = later.next().or(self.queue.first()).copied();
        self.queue.take(&self.last_turn?)
    }

    /// Gives the restoration back unless it is over, or has to wait for another turn.
    fn advance(
        &mut self,
        cx: &mut Context,
        nodes: &mut Nodes,
        jobs: &Jobs,
        mut it: Restoration,
    ) -> Option<Restoration> {
        let ledger = &jobs[it.job].draft;
        if ledger.is_forgotten() {
            return None;
        }
        if it.restored >= ledger.len() - 1 {
            self.is_complete.insert(it.job, true);
            release_rescued(nodes, ledger);
            return None;
        }
        match it.step {
            Step::ChoosingSource => {
                self.is_complete.insert(it.job, false);
                let sources = sources(nodes, &jobs[it.job].committed, &self.lost);
                let id = cx.new_nonce();
                // With no source the job leaves the queue. It is noticed again when a node reports one of its results.
                let (source, of) = sources[(id as usize).checked_rem(sources.len())?];
                cx.log(format!("job {}: restoring its reports from {source}", it.job));
                cx.send(source, Message::WantReports(ReportsRequest { id, of, after: it.restored }));
                it.step = Step::Reading(id, of);
                it.step_began = cx.now;
            }
            Step::Checking(_) | Step::Reading(..) if cx.since(it.step_began) > cx.config.failure_timeout => {
                self.notice(cx, it.job);
                return None;
            }
            _ => {}
        }
        Some(it)
    }

    /// Takes the outcome of an operation on etcd, if it was ours. A stale answer can only make us write a report twice.
    pub fn etcd_done(&mut self, jobs: &Jobs, id: u64, outcome: &Result<EtcdReply, String>) {
        if let (Some(it), Ok(EtcdReply::Values(last_report))) = (&mut self.current, outcome)
            && matches!(it.step, Step::Checking(read) if read == id)
        {
            if !last_report.is_empty() {
                it.restored = jobs[it.job].committed.len().saturating_sub(1);
            }
            it.step = Step::ChoosingSource;
        }
    }

    /// Takes some reports, if they are those that we asked for.
    pub fn take(&mut self, id: u64, answer: &Result<Vec<Bytes>, Absent>) {
        let Some(it) = &mut self.current else { return };
        match (&it.step, answer) {
            (&Step::Reading(request, _), Ok(reports)) if request == id && !reports.is_empty() => {
                it.step = Step::Writing { reports: reports.iter().cloned().collect(), in_flight: 0 };
            }
            (&Step::Reading(request, of), Err(Absent::Lost)) if request == id => {
                self.lost.insert(of);
                it.step = Step::ChoosingSource;
            }
            _ => {}
        }
    }

    /// Whether etcd is known to lack some of a job's reports, and no node that is up has them.
    pub fn lacks_reports(&self, cx: &Context, nodes: &Nodes, ledger: &Ledger) -> bool {
        let etcd_lacks_some = cx.config.is_alone() || self.is_complete.get(&ledger.job) == Some(&false);
        etcd_lacks_some && sources(nodes, ledger, &self.lost).is_empty()
    }

    pub fn has_reports_to_commit(&self) -> bool {
        matches!(self.current, Some(Restoration { step: Step::Writing { .. }, .. }))
    }

    /// The keys and values that the next transaction is to put.
    pub fn begin_commit(&mut self, jobs: &Jobs) -> Vec<(String, Bytes)> {
        let Some(Restoration { job, restored, step: Step::Writing { reports, in_flight }, .. }) = &mut self.current
        else {
            return Vec::new();
        };
        let ledger = &jobs[*job].draft;
        let mut puts = Vec::new();
        let mut bytes = 0;
        for (round, report) in (*restored + 1..ledger.len()).zip(reports.iter()) {
            if puts.len() == REPORTS_PER_COMMIT || bytes >= BYTES_PER_COMMIT {
                break;
            }
            bytes += report.len();
            puts.push((report_key(*job, round), report.clone()));
        }
        *in_flight = puts.len();
        puts
    }

    /// The transaction that was out has been committed.
    pub fn finish_commit(&mut self) {
        let Some(it) = &mut self.current else { return };
        let Step::Writing { reports, in_flight } = &mut it.step else { return };
        let committed = std::mem::take(in_flight);
        reports.drain(..committed);
        it.restored += committed as Round;
        if reports.is_empty() {
            it.step = Step::ChoosingSource;
        }
    }
}

/// The nodes that are up and have an archived job's reports, each with the name of a result that holds them.
fn sources<'a>(nodes: &'a Nodes, ledger: &Ledger, lost: &BTreeSet<ShardId>) -> Vec<(&'a Address, ShardId)> {
    let shards = ledger.header.as_ref().map_or(0, |header| header.plan.shards);
    let results = shards_with_reports(shards).map(|shard| ledger.run_with_results().shard(shard));
    let mut sources = Vec::new();
    if ledger.header.as_ref().is_some_and(|header| header.plan.store.is_some()) {
        let stored = results.clone().filter(|of| !lost.contains(of));
        sources.extend(stored.filter_map(|of| Some((nodes.view().reader(of, 0)?, of))));
    }
    for of in results.chain([rescued_reports(ledger)]) {
        let holders = nodes.up.iter().filter(|(_, peer)| peer.holds_result(of));
        sources.extend(holders.map(|(&place, _)| (nodes.address(place), of)));
    }
    sources
}

/// Lets the survivors drop what they have rescued of a job's reports.
fn release_rescued(nodes: &mut Nodes, ledger: &Ledger) {
    let rescued = rescued_reports(ledger);
    for peer in nodes.up.values_mut().filter(|peer| peer.holds_result(rescued)) {
        let mut shards = ShardSet::default();
        shards.insert(rescued.shard);
        peer.surplus.insert(rescued.run, shards);
    }
}
