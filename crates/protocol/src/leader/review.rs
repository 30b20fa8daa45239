//! What changes about a job merely with time: its progress, the fetches that pin it, its retirement, its forgetting.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use seamline_model::Round;

use super::Leader;
use crate::context::Context;
use crate::ledger::Header;
use crate::plan::Shard;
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
            self.copies.retain(|_, copies| !copies.is_empty());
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
            job.unsettled |= job.stirred || job.stuck.is_some() || job.state != JobState::Running;
            if !job.retired && cx.since(job.last_active) > 5 * timeout && job.foldable() == job.committed.len() {
                let reaches =
                    |shard: Shard| self.copies.get(&run).map_or(0, |copies| copies.reach(shard)) >= job.frontier;
                job.retired = job.committed.fate.failure.is_some()
                    || (!job.committed.is_rewound() && job.stuck.is_none() && (0..plan.shards).all(reaches));
                self.drafted.extend(job.has_to_shed().then_some(id));
            }
        }
        self.publish(id);
    }

    /// When too many jobs are remembered, the user who has the most loses one.
    fn forget_oldest(&mut self, cx: &Context) {
        let ended = || self.jobs.iter().filter(|(_, job)| job.draft.has_ended() && job.draft.header.is_some());
        let mut kept: BTreeMap<&str, usize> = BTreeMap::new();
        ended().filter_map(|(_, job)| job.claim()).for_each(|claim| *kept.entry(&claim.user).or_default() += 1);
        let rank = |header: &Header| (Reverse(kept[header.submission.claim.user.as_str()]), header.submitted);
        let idle = ended().filter(|(_, job)| job.retired && job.pins.is_empty());
        let oldest = idle.min_by_key(|(_, job)| job.draft.header.as_deref().map(rank));
        if let Some((&id, _)) = oldest.filter(|_| ended().count() > cx.config.ended_jobs_kept) {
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
