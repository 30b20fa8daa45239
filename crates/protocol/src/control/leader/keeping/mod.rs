//! Keeping each log and each result of a job without a store on as many core machines as there are replicas.
//!
//! One loop looks at a job when something may have gone wrong with its copies: a node has come, gone or changed, or
//! has gained or lost a copy. It looks again for as long as anything is left to do, and otherwise costs nothing.
//! For each shard it keeps the holders that will do, adds others until there are enough, and lets the rest drop theirs.
//!
//! | Module | What it is |
//! |---|---|
//! | [`disks`] | The choice of holders |
//! | [`logs`] | The replicas of a job that has logs. They are in the view, and fetch what they lack by themselves |
//! | [`results`] | The holders of an archived job's results, which are told what to copy |
//! | [`leveling`] | Moving results from crowded disks to far emptier ones |
//!
//! A copy too many is dropped only once all those that stay have just been read. An idle node may not have noticed yet
//! that its disk is dead, or that a file is damaged.

mod disks;
mod leveling;
mod logs;
mod results;

use std::collections::BTreeMap;
use std::time::Duration;

use disks::Disks;
use leveling::Leveler;
pub use logs::obstacle;
pub use results::{archive_if_stored, locate, locate_logs};

use super::jobs::Jobs;
use super::nodes::Nodes;
use crate::api::{Address, JobId};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::ShardSet;
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::transport::message::Message;

/// The leader looks at about so many shards in a pass, and counts an archived job as at least a few hundred.
const SHARDS_PER_PASS: Shard = 1 << 14;
const SHARDS_PER_ARCHIVE_MIN: Shard = 256;

/// A look at the logs of a job with more shards than this waits so long for each further one.
const FEW_SHARDS: u32 = 1 << 13;
const PAUSE_PER_SHARD: Duration = Duration::from_micros(10);

/// A job that has logs and has started, as it was last looked at.
struct Kept {
    run: RunId,
    has_ended: bool,
    /// The disk that its replicas are expected to take on each node.
    promised: BTreeMap<Address, u64>,
}

#[derive(Default)]
pub struct Repairer {
    /// When to look at each job that may need it. Rounds may be waiting for those with logs.
    logs_due: BTreeMap<JobId, Duration>,
    results_due: BTreeMap<JobId, Duration>,
    kept: BTreeMap<JobId, Kept>,
    /// The generation of the nodes for which all jobs were last put there.
    generation: u64,
    next_archive_pass: Duration,
    leveler: Leveler,
}

fn no_later_than(due: &mut BTreeMap<JobId, Duration>, id: JobId, time: Duration) {
    due.entry(id).and_modify(|due| *due = time.min(*due)).or_insert(time);
}

/// Lets one look at a huge job serve many changes.
fn pause_for_size(cx: &Context, nodes: &Nodes, run: RunId) -> Duration {
    let shards = nodes.view().slots(run).len() as u32;
    (PAUSE_PER_SHARD * shards.saturating_sub(FEW_SHARDS)).min(cx.config.failure_timeout / 2)
}

impl Repairer {
    /// A job, or what is known of its copies, may have changed.
    pub fn notice(&mut self, cx: &Context, nodes: &Nodes, jobs: &mut Jobs, id: JobId) {
        let (job, run) = (&jobs[id], jobs[id].committed.run());
        let is_on_disks = job.plan().is_some_and(|plan| plan.store.is_none());
        if is_on_disks && job.committed.is_archived() {
            self.check_results(cx, id);
        }
        if !is_on_disks || job.is_over() || nodes.view().slots(run).is_empty() {
            self.kept.remove(&id);
        } else if self.kept.get(&id).is_none_or(|kept| (kept.run, kept.has_ended) != (run, job.committed.has_ended())) {
            no_later_than(&mut self.logs_due, id, cx.now);
        } else if jobs.have_holders_changed(run) {
            no_later_than(&mut self.logs_due, id, cx.now + cx.config.heartbeat / 2 + pause_for_size(cx, nodes, run));
        }
    }

    /// Has an archived job's results looked at soon. The delay lets one look serve many changes.
    pub fn check_results(&mut self, cx: &Context, id: JobId) {
        self.results_due.entry(id).or_insert(cx.now + 2 * cx.config.heartbeat);
    }

    /// A node has just read a copy, for which another may have been waiting to go.
    pub fn note_sound(&mut self, cx: &Context, of: ShardId) {
        self.results_due.entry(of.run.job).and_modify(|due| *due = (cx.now + cx.config.heartbeat).min(*due));
    }

    /// Looks at the jobs that are due.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        if self.generation != nodes.generation() {
            self.generation = nodes.generation();
            // In a large cluster nodes come in crowds.
            let soon = cx.now + cx.report_gap;
            for (&id, kept) in &self.kept {
                no_later_than(&mut self.logs_due, id, soon + pause_for_size(cx, nodes, kept.run));
            }
            let archived =
                jobs.ids(|job| job.committed.is_archived() && job.plan().is_some_and(|it| it.store.is_none()));
            archived.into_iter().for_each(|id| self.check_results(cx, id));
        }
        for id in self.logs_due.extract_if(.., |_, due| *due <= cx.now).map(|(id, _)| id).collect::<Vec<_>>() {
            self.look_at_logs(cx, nodes, jobs, id);
        }
        if cx.now >= self.next_archive_pass {
            self.next_archive_pass = cx.now + cx.config.heartbeat / 5;
            nodes.forget_old_reads_and_refusals(cx);
            self.look_at_results(cx, nodes, jobs);
            self.leveler.run(cx, nodes, jobs, |id| !self.results_due.contains_key(&id));
        }
    }

    fn look_at_logs(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs, id: JobId) -> Option<()> {
        self.kept.remove(&id);
        let ledger = &jobs.get(id).filter(|job| !job.is_over())?.committed;
        let (run, has_ended) = (ledger.run(), ledger.has_ended());
        // It may have moved into the store since this look became due.
        let plan = jobs[id].plan().filter(|plan| plan.store.is_none() && !nodes.view().slots(run).is_empty())?;
        let mut disks = Disks::new(cx, nodes, id, &plan, has_ended);
        for (address, &bytes) in self.kept.values().flat_map(|kept| &kept.promised) {
            nodes.places.get(address).inspect(|&&place| disks.promise(place, bytes));
        }
        let (job, copies) = jobs.edit_with_copies(id)?;
        if !logs::repair(cx, nodes, &mut disks, job, copies) {
            self.logs_due.insert(id, cx.now + cx.config.heartbeat);
        }
        let (mut promised, copy_disk) = (BTreeMap::new(), plan.copy_disk());
        for &place in nodes.view().run(run)?.replicas.iter().flatten().filter(|_| !has_ended) {
            let bytes: &mut u64 = promised.entry(nodes.address(place).clone()).or_default();
            *bytes = bytes.saturating_add(copy_disk);
        }
        self.kept.insert(id, Kept { run, has_ended, promised });
        Some(())
    }

    fn look_at_results(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        let mut due: Vec<_> =
            self.results_due.iter().map(|(&id, &due)| (due, id)).filter(|it| it.0 <= cx.now).collect();
        due.sort_unstable();
        let mut shards = 0;
        for (_, id) in due {
            if shards >= SHARDS_PER_PASS {
                return;
            }
            self.results_due.remove(&id);
            let job = jobs.get(id).filter(|job| job.committed.is_archived() && job.committed.len() > 0);
            let Some(plan) = job.and_then(|job| job.plan()).filter(|plan| plan.store.is_none()) else { continue };
            shards += plan.shards.max(SHARDS_PER_ARCHIVE_MIN);
            let finding = results::repair(cx, nodes, &mut Disks::new(cx, nodes, id, &plan, true), jobs, id);
            if finding.has_spares {
                self.leveler.await_spares(cx);
            }
            if !finding.is_settled {
                self.results_due.insert(id, cx.now + cx.config.failure_timeout);
            }
        }
    }
}

/// The copies that their holders have to read before others may go.
#[derive(Default)]
struct Checks(BTreeMap<Place, ShardSet>);

impl Checks {
    /// Whether all these nodes have just read their copies of a shard. Those that have not will be asked to.
    fn are_read(&mut self, cx: &Context, nodes: &Nodes, holders: &[Place], of: ShardId) -> bool {
        let unread = holders.iter().filter(|&&place| !nodes.has_read(cx, place, of));
        unread.map(|&place| self.0.entry(place).or_default().insert(of.shard)).count() == 0
    }

    fn send(self, cx: &mut Context, nodes: &Nodes, run: RunId) {
        for (holder, shards) in self.0 {
            cx.send(nodes.address(holder), Message::CheckCopies(run, shards));
        }
    }
}
