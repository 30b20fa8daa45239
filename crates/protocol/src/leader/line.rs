//! The order in which jobs get memory and disk when there is not enough for all.
//!
//! Jobs stand in line by priority, and within one the users take turns. A job that fits may pass one that does not, but
//! not for ever: one that waits *holds* back those behind it as soon as that would help it. It holds all of them if it
//! only has to outwait some brief jobs, and otherwise just the long ones, so that small jobs go on flowing. A job never
//! waits for memory that one of a lower priority has: that one is paused, and later goes on from its logs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::Leader;
use super::job::Job;
use super::pool::Pool;
use crate::context::Context;
use crate::view::{Place, Slot};
use crate::{Claim, JobId};

/// A job that was thought brief and has run for so long is not about to end.
const PASSING_MAX: Duration = Duration::from_secs(20);

/// Only so many of the waiting jobs are examined at a time, since each takes a pass over all shards.
const EXAMINED_MAX: usize = 16;

/// Which of the jobs behind it a waiting job keeps from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    None,
    Long,
    All,
}

impl Job {
    pub fn claim(&self) -> Option<&Claim> {
        self.draft.header.as_ref().map(|header| &header.submission.claim)
    }

    pub fn is_long(&self) -> bool {
        self.plan().is_some_and(|plan| plan.is_long)
    }
}

impl Leader {
    /// Looks at every job that asks for it, in the order of the line, if it is time.
    pub(super) fn place(&mut self, cx: &mut Context) {
        if self.placement_due(cx).is_none_or(|due| cx.now < due && cx.now != self.last_placed) {
            return;
        }
        self.last_placed = cx.now;
        let (mut pool, mut examined, mut strongest) = (self.pool(), 0, None);
        for id in self.line() {
            let job = &self.jobs[&id];
            let least = if job.is_long() { Hold::Long } else { Hold::All };
            // A job that has started is never held, since it may have the very disk that the other waits for.
            let is_held =
                |&(hold, _): &(Hold, JobId)| hold >= least && !job.committed.has_ended() && !self.has_started(id);
            let held_by = strongest.filter(is_held).map(|(_, ahead)| ahead);
            if job.unsettled {
                let lacks_room = self.place_job(cx, &mut pool, id, held_by);
                let is_examined = lacks_room && examined < EXAMINED_MAX;
                examined += usize::from(is_examined);
                let hold = if is_examined { self.make_way(cx, &mut pool, id) } else { Hold::None };
                self.jobs.entry(id).and_modify(|job| job.hold = hold);
            }
            let hold = self.jobs[&id].hold;
            if hold > strongest.map_or(Hold::None, |(hold, _)| hold) {
                strongest = Some((hold, id));
            }
        }
    }

    /// The jobs that have not ended, and any others that have to be looked at.
    fn line(&self) -> Vec<JobId> {
        let mut jobs: Vec<_> =
            self.jobs.iter().filter_map(|(&id, job)| Some((job.committed.header.as_ref()?, job, id))).collect();
        jobs.sort_unstable_by_key(|(header, job, id)| (!job.committed.has_ended(), header.submitted, *id));
        // For each user's long jobs, and brief ones: how many are in line so far, and when the last one ended.
        let mut users: BTreeMap<(&Claim, bool), (u32, Duration)> = BTreeMap::new();
        let mut line = Vec::new();
        for (header, job, id) in jobs {
            let (claim, has_ended) = (&header.submission.claim, job.committed.has_ended());
            let (turn, last_end) = users.entry((claim, job.is_long())).or_default();
            if has_ended {
                let elapsed = job.committed.last_round().map_or(Duration::ZERO, |round| round.elapsed);
                *last_end = (*last_end).max(header.submitted + elapsed);
            } else {
                *turn += 1;
            }
            if job.unsettled || !has_ended {
                let is_new = !has_ended && !self.has_started(id);
                line.push((Reverse(claim.priority), is_new, *turn, header.submitted.max(*last_end), id));
            }
        }
        line.sort_unstable();
        line.into_iter().map(|(.., id)| id).collect()
    }

    /// For a job that found no room: pauses jobs of a lower priority if that is what it takes, or says whom it holds.
    fn make_way(&mut self, cx: &mut Context, pool: &mut Pool, id: JobId) -> Hold {
        let (now, priority) = (cx.now, |job: &Job| job.claim().map(|claim| claim.priority));
        let is_passing = |job: &Job| !job.is_long() && now < job.running_since + PASSING_MAX;
        let has_disk_soon = self.lack_of_disk(cx, id, is_passing).is_none();
        if has_disk_soon && self.has_memory(id, is_passing) {
            return Hold::All;
        }
        let own = priority(&self.jobs[&id]);
        let can_resume = |job: &Job| job.plan().is_some_and(|plan| plan.resumable) && !job.committed.has_ended();
        let is_lower = |job: &Job| priority(job) < own && can_resume(job);
        // A paused job keeps its disk, and would take back any memory that is not used at once.
        if self.lack_of_disk(cx, id, |_| false).is_none() && self.has_memory(id, is_lower) {
            let lower = self.line().into_iter().rev().filter(|other| is_lower(&self.jobs[other]) && self.runs(*other));
            for other in lower.collect::<Vec<_>>() {
                if !self.has_memory(id, |_| false) {
                    self.pause(cx, other, id);
                }
            }
            *pool = self.pool();
            self.place_job(cx, pool, id, None);
            return Hold::None;
        }
        if has_disk_soon && self.has_memory(id, |job| is_passing(job) || is_lower(job)) {
            return Hold::All;
        }
        if self.has_memory(id, |_| true) && self.lack_of_disk(cx, id, |_| true).is_none() {
            Hold::Long
        } else {
            Hold::None
        }
    }

    /// Whether a job that has no runners could have them, if some others were gone.
    fn has_memory(&self, id: JobId, is_gone: impl Fn(&Job) -> bool) -> bool {
        let Some(plan) = self.jobs[&id].plan().map(|plan| plan.as_placed(self.has_started(id))) else { return false };
        let able = self.peers.up.iter().filter(|(_, peer)| peer.can_run(id));
        let able: Vec<Place> = able.map(|(&place, _)| place).collect();
        self.pool_without(is_gone).has_room(&plan, &able, plan.shards as usize)
    }

    fn pause(&mut self, cx: &mut Context, id: JobId, other: JobId) {
        cx.log(format!("job {id} gives way to job {other}"));
        // Its turn to be looked at is still to come, and gives it its state.
        self.jobs.entry(id).and_modify(|job| (job.yielded_to, job.unsettled) = (Some(other), true));
        let old = self.slots(id).to_vec();
        let new: Vec<Slot> = old.iter().map(|slot| Slot { runner: None, ..slot.clone() }).collect();
        self.post_slots(id, &old, &new);
    }

    fn slots(&self, id: JobId) -> &[Slot] {
        self.board.view.slots(self.jobs[&id].committed.run())
    }

    fn has_started(&self, id: JobId) -> bool {
        !self.slots(id).is_empty() || self.jobs[&id].committed.len() > 0
    }

    fn runs(&self, id: JobId) -> bool {
        self.slots(id).iter().any(|slot| slot.runner.is_some())
    }
}
