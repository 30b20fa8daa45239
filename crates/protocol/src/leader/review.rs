//! What changes about a job merely with time: its progress, the fetches that pin it, its retirement, its forgetting.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use seamline_model::Round;

use super::Leader;
use crate::context::Context;
use crate::plan::{RunId, Shard};
use crate::{JobId, JobState};

impl Leader {
    pub(super) fn review_all(&mut self, cx: &mut Context) {
        let thorough = cx.since(self.last_review) >= cx.config.heartbeat;
        let due = self.jobs.iter().filter(|(_, job)| job.plan().is_some() && (thorough || !job.retired));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.review(cx, id, thorough);
        }
        if thorough {
            self.last_review = cx.now;
            // A run that has been verified keeps its marks, against which copies that return are checked.
            let is_verified = |run: &RunId| self.board.view.standing(*run).is_some_and(|standing| standing.verified);
            self.copies.retain(|run, copies| !copies.is_empty() || is_verified(run));
            self.board.trim(&self.peers);
            self.forget_oldest(cx);
        }
    }

    /// Brings a job's progress up to date, and now and then all else that merely changes with time.
    fn review(&mut self, cx: &mut Context, id: JobId, thorough: bool) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (Some(plan), run, timeout) = (job.plan(), job.committed.run(), cx.config.failure_timeout) else { return };
        if !job.committed.has_ended() {
            let loads = self.peers.up.values().filter_map(|peer| peer.loads.get(&run));
            let done: u64 =
                loads.filter(|load| load.frontier == job.frontier).map(|load| u64::from(load.tiles_done)).sum();
            job.progress = job.progress.max((done * 1000 / u64::from(plan.outline.tiles)).min(1000) as u16);
            job.last_active = cx.now;
        }
        self.reported.extend(job.totals.due.is_some_and(|due| due <= cx.now && !job.retired).then_some(id));
        if thorough {
            job.pins.retain(|_, renewed| cx.now < *renewed + 15 * timeout);
            if job.committed.is_at_rest() {
                return;
            }
            job.unsettled |= job.stirred || job.stuck.is_some() || job.state != JobState::Running;
            if !job.retired && cx.since(job.last_active) > 2 * timeout && job.foldable() == job.committed.len() {
                let reaches =
                    |shard: Shard| self.copies.get(&run).map_or(0, |copies| copies.reach(shard)) >= job.frontier;
                job.retired = job.committed.fate.failure.is_some()
                    || (!job.committed.is_rewound() && job.stuck.is_none() && (0..plan.shards).all(reaches));
                self.drafted.extend(job.has_to_shed().then_some(id));
            }
            self.archive_if_stored(cx, id);
        }
        self.publish(id);
    }

    /// While too many ended jobs are remembered, the user who has the most loses the oldest that nobody is reading.
    fn forget_oldest(&mut self, cx: &Context) {
        let ended = self.jobs.iter().filter(|(_, job)| job.draft.has_ended());
        let mut ended: Vec<_> = ended.filter_map(|(&id, job)| Some((job.draft.header.as_ref()?, job, id))).collect();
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
            self.jobs.entry(id).and_modify(|job| job.draft.forget());
            self.drafted.insert(id);
        }
    }

    /// Keeps a round's outputs from being folded away for a while.
    pub(super) fn pin(&mut self, cx: &Context, id: JobId, round: Round) {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.committed.best_at(round) == Some(round)) {
            job.unsettled |= job.pins.insert(round, cx.now).is_none() && job.committed.has_ended();
            job.last_active = cx.now;
        }
    }
}
