//! What changes about a job merely with time: its progress, the fetches that pin it, its retirement, its forgetting.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::archive::archive_if_stored;
use super::jobs::{Job, Jobs};
use super::nodes::Nodes;
use crate::api::JobId;
use crate::runtime::context::Context;

#[derive(Default)]
pub struct Reviewer {
    last_thorough: Duration,
}

impl Reviewer {
    /// Brings the progress of jobs up to date, and once a heartbeat all else.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        for id in jobs.ids(|job| job.plan().is_some() && !job.retired) {
            if let Some(job) = jobs.edit(id) {
                note_progress(cx, nodes, job);
            }
        }
        if cx.since(self.last_thorough) < cx.config.heartbeat {
            return;
        }
        self.last_thorough = cx.now;
        for id in jobs.ids(|job| !job.pins.is_empty()) {
            if let Some(job) = jobs.edit(id) {
                job.pins.retain(|_, renewed| cx.now < *renewed + 15 * cx.config.failure_timeout);
            }
        }
        for id in jobs.ids(|job| job.plan().is_some() && !job.is_over()) {
            retire_if_idle(cx, jobs, id);
            archive_if_stored(cx, nodes, jobs, id);
        }
        jobs.drop_empty_runs(nodes.view());
        nodes.board.trim(&nodes.up);
        forget_oldest(cx, jobs);
    }
}

fn note_progress(cx: &Context, nodes: &Nodes, job: &mut Job) {
    let Some(plan) = job.plan().filter(|_| !job.committed.has_ended()) else { return };
    let loads = nodes.up.values().filter_map(|peer| peer.loads.get(&job.committed.run()));
    let done: u64 = loads.filter(|load| load.frontier == job.frontier).map(|load| u64::from(load.tiles_done)).sum();
    job.progress = job.progress.max((done * 1000 / u64::from(plan.outline.tiles)).min(1000) as u16);
    job.last_active = cx.now;
}

/// Lets the logs of a job that has ended shrink to its results, once nobody has fetched it for a while.
fn retire_if_idle(cx: &Context, jobs: &mut Jobs, id: JobId) {
    let Some((job, copies)) = jobs.edit_with_copies(id) else { return };
    let is_idle = cx.since(job.last_active) > 2 * cx.config.failure_timeout && job.foldable() == job.committed.len();
    if job.retired || !is_idle {
        return;
    }
    let is_whole = (0..job.plan().map_or(0, |plan| plan.shards)).all(|shard| copies.reach(shard) >= job.frontier);
    job.retired =
        job.committed.fate.failure.is_some() || (is_whole && !job.committed.is_rewound() && job.stuck.is_none());
}

/// While too many ended jobs are remembered, the user who has the most loses the oldest that nobody is reading.
fn forget_oldest(cx: &Context, jobs: &mut Jobs) {
    let ended = jobs.iter().filter(|(_, job)| job.draft.has_ended());
    let mut ended: Vec<_> = ended.filter_map(|(id, job)| Some((job.draft.header.as_ref()?, job, id))).collect();
    let excess = ended.len().saturating_sub(cx.config.ended_jobs_kept);
    if excess == 0 {
        return;
    }
    // A user's newest job has rank 1, the one before it rank 2, and so on. The highest ranks go first.
    ended.sort_unstable_by_key(|(header, _, id)| Reverse((header.submitted, *id)));
    let mut kept: BTreeMap<&str, usize> = BTreeMap::new();
    let mut idle = Vec::new();
    for (header, job, id) in ended {
        let rank = kept.entry(&header.submission.claim.user).or_default();
        *rank += 1;
        if job.pins.is_empty() && !job.draft.is_publishing() {
            idle.push((Reverse(*rank), header.submitted, id, job.retired));
        }
    }
    idle.sort_unstable();
    // One that has only just ended is waited for, so that no newer job goes in its place.
    for (.., id, _) in idle.into_iter().take(excess).filter(|&(.., is_retired)| is_retired) {
        if let Some(job) = jobs.edit(id) {
            job.draft.forget();
        }
    }
}
