//! Moving the jobs from before a cluster had its store into that store.
//!
//! One that has ended is archived on the core nodes' disks. The holders of its results then [copy](crate::log::migration)
//! them. Once a listing shows them all, the job's [state](crate::job::state::State::moved_to) says so, and the holders
//! drop theirs. Only the listing counts, so a new leader needs to know nothing of how far the last one came.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::{Address, JobId};
use crate::control::leader::jobs::{Job, Jobs};
use crate::control::leader::keeping::locate;
use crate::control::leader::nodes::Nodes;
use crate::job::objects::results_folder;
use crate::job::result::ShardSet;
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;
use crate::transport::message::Message;

const LISTINGS_MAX: usize = 8;
/// A result may be lost for good, so the pause doubles after each listing that shows nothing new, so many times at most.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
struct Progress {
    stored: u64,
    /// The listings in a row that have shown no more than that.
    stalls: u32,
    next_listing: Duration,
}

#[derive(Default)]
pub struct Migration {
    jobs: BTreeMap<JobId, Progress>,
    listings: BTreeMap<u64, JobId>,
    next_search: Duration,
}

/// The folder that is to get a job's results, if they are on disks and ready to move.
fn destination(job: &Job) -> Option<String> {
    let is_ready = job.plan()?.store.is_none() && job.committed.is_at_rest() && job.draft.is_at_rest();
    is_ready.then(|| results_folder(&job.committed))?
}

impl Migration {
    pub fn tick(&mut self, cx: &mut Context, jobs: &Jobs) {
        if cx.now >= self.next_search {
            self.next_search = cx.now + 2 * cx.config.heartbeat;
            let ready = jobs.ids(|job| destination(job).is_some());
            self.jobs = ready.into_iter().map(|id| (id, self.jobs.remove(&id).unwrap_or_default())).collect();
        }
        while self.listings.len() < LISTINGS_MAX
            && let Some((&id, progress)) = self.jobs.iter_mut().min_by_key(|(_, it)| it.next_listing)
            && progress.next_listing <= cx.now
        {
            progress.next_listing = Duration::MAX;
            match jobs.get(id).and_then(destination) {
                Some(folder) => _ = self.listings.insert(cx.store.ask(StoreOp::List(folder)), id),
                None => _ = self.jobs.remove(&id),
            }
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, op: u64, outcome: &StoreOutcome) {
        let Some(id) = self.listings.remove(&op) else { return };
        let progress = self.jobs.entry(id).or_default();
        progress.stalls += 1;
        let plan = jobs.get(id).filter(|job| destination(job).is_some()).and_then(Job::plan);
        if let (Some(plan), Ok(StoreReply::Names(names))) = (plan, outcome) {
            let mut missing = ShardSet::default();
            (0..plan.shards).for_each(|shard| missing.insert(shard));
            names.iter().filter_map(|name| name.parse().ok()).for_each(|shard| missing.remove(shard));
            let stored = u64::from(plan.shards) - missing.len();
            if stored > std::mem::replace(&mut progress.stored, stored) {
                progress.stalls = 0;
            }
            if !missing.is_empty() {
                order_copies(cx, nodes, &jobs[id], &missing, progress.stalls);
            } else if let Some((job, store)) = jobs.edit(id).zip(cx.store.id) {
                cx.log(format!("job {id}: its results have moved to the store"));
                job.draft.update(|state| state.moved_to = Some(store));
            }
        }
        progress.next_listing = cx.now + cx.config.failure_timeout / 4 * (1 << progress.stalls.min(DOUBLINGS_MAX));
    }
}

/// A shard's holders take turns, in case one cannot read its disk or reach the store.
fn order_copies(cx: &mut Context, nodes: &Nodes, job: &Job, missing: &ShardSet, turn: u32) {
    let run = job.committed.run_with_results();
    let located = locate(nodes, run, 0..job.plan().map_or(0, |plan| plan.shards));
    let mut orders: BTreeMap<&Address, ShardSet> = BTreeMap::new();
    for shard in missing.iter() {
        let holders: Vec<_> = located.iter().filter(|(_, held)| held.contains(shard)).collect();
        if let Some(place) = (shard as usize + turn as usize).checked_rem(holders.len()) {
            orders.entry(&holders[place].0).or_default().insert(shard);
        }
    }
    for (holder, shards) in orders {
        cx.send(holder, Message::StoreResults(run, shards));
    }
}
