//! Deciding which jobs run, and where.
//!
//! The scheduler is not told when to place a job. It remembers the [`Basis`] on which it last did, and does it again
//! when that or the nodes have changed, and besides once a heartbeat, since the copies change all the time.
//!
//! Jobs stand in line by priority, and within one the users take turns. A job that fits may pass one that does not, but
//! not for ever: one that waits *holds* back those behind it as soon as that would help it. It holds all of them if it
//! only has to outwait some brief jobs, and otherwise just the long ones, so that small jobs go on flowing. A job never
//! waits for memory that one of a lower priority has: that one is paused, and later goes on from its logs.

mod admission;
mod balance;
mod placement;
mod pool;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use admission::{fewest_nodes, plan};
pub use balance::{Backlogs, Balancer};
pub use placement::GROUP;
use placement::{lack_of_disk, place_job};
pub use pool::Pool;

use super::jobs::{Hold, Job, Jobs};
use super::nodes::Nodes;
use crate::api::{Claim, JobId, JobState, Version};
use crate::control::follower::gap;
use crate::job::view::{Place, Slot};
use crate::runtime::context::Context;

/// A job that was thought brief and has run for so long is not about to end.
const PASSING_MAX: Duration = Duration::from_secs(20);

/// Only so many of the waiting jobs are examined at a time, since each takes a pass over all shards.
const EXAMINED_MAX: usize = 16;

/// All of a job that its placement has to follow at once.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Basis {
    /// That of its ledger, but for the rounds.
    version: Version,
    has_ended: bool,
    is_verified: bool,
    /// It has ended, and a client is reading its results.
    is_wanted: bool,
    spares_leader: bool,
}

impl Basis {
    fn of(job: &Job) -> Basis {
        Basis {
            version: Version { rounds: 0, ..job.committed.version() },
            has_ended: job.committed.has_ended(),
            is_verified: job.verified,
            is_wanted: job.committed.has_ended() && !job.pins.is_empty(),
            spares_leader: job.spares_leader,
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    /// Every job that has been placed and still has logs.
    placed: BTreeMap<JobId, Basis>,
    /// The jobs to place in the next pass.
    queue: BTreeSet<JobId>,
    /// The generation of the nodes at the last pass.
    generation: u64,
    last_pass: Duration,
    last_resync: Duration,
}

impl Scheduler {
    /// A job may have changed.
    pub fn notice(&mut self, jobs: &Jobs, id: JobId) {
        let job = &jobs[id];
        if job.plan().is_none() || job.is_over() {
            self.placed.remove(&id);
            self.queue.remove(&id);
        } else if self.placed.get(&id) != Some(&Basis::of(job)) {
            self.queue.insert(id);
            if job.committed.has_ended() {
                // It may have left room for those that wait.
                self.queue.extend(self.placed.keys().filter(|&&other| jobs[other].state != JobState::Running));
            }
        }
    }

    /// Queues all jobs, if that was last done a heartbeat ago.
    pub fn resync(&mut self, cx: &Context) {
        if cx.since(self.last_resync) >= cx.config.heartbeat {
            self.last_resync = cx.now;
            self.queue.extend(self.placed.keys());
        }
    }

    /// When the next pass is due. It takes time for every shard, so there is not one for every report.
    pub fn due(&self, cx: &Context, nodes: &Nodes) -> Option<Duration> {
        let is_wanted = !self.queue.is_empty() || self.generation != nodes.generation();
        is_wanted.then(|| self.last_pass + gap(cx, nodes.up.len()))
    }

    /// Places the jobs that are queued, in the order of the line, if it is time.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        if self.due(cx, nodes).is_none_or(|due| cx.now < due && cx.now != self.last_pass) {
            return;
        }
        self.last_pass = cx.now;
        if self.generation != nodes.generation() {
            self.generation = nodes.generation();
            self.queue.extend(self.placed.keys());
        }
        let mut pool = Pool::of(nodes, jobs);
        let mut examined = 0;
        let mut strongest = None;
        for id in self.line(nodes, jobs) {
            let job = &jobs[id];
            let least = if job.is_long() { Hold::Long } else { Hold::All };
            // A job that has started is never held, since it may have the very disk that the other waits for.
            let is_held =
                |&(hold, _): &(Hold, JobId)| hold >= least && !job.committed.has_ended() && !has_started(nodes, job);
            let held_by = strongest.filter(is_held).map(|(_, ahead)| ahead);
            if self.queue.remove(&id) {
                let lacks_room = place_job(cx, nodes, jobs, &mut pool, id, held_by);
                let mut hold = Hold::None;
                if lacks_room && examined < EXAMINED_MAX {
                    examined += 1;
                    hold = self.make_way(cx, nodes, jobs, &mut pool, id);
                }
                let job = jobs.edit(id).expect("it is in line");
                job.hold = hold;
                self.placed.insert(id, Basis::of(job));
            }
            if jobs[id].hold > strongest.map_or(Hold::None, |(hold, _)| hold) {
                strongest = Some((jobs[id].hold, id));
            }
        }
    }

    /// The jobs that have not ended, and any others that are queued.
    fn line(&self, nodes: &Nodes, jobs: &Jobs) -> Vec<JobId> {
        let mut jobs: Vec<_> =
            jobs.iter().filter_map(|(id, job)| Some((job.committed.header.as_ref()?, job, id))).collect();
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
            if !has_ended || self.queue.contains(&id) {
                let is_new = !has_ended && !has_started(nodes, job);
                line.push((Reverse(claim.priority), is_new, *turn, header.submitted.max(*last_end), id));
            }
        }
        line.sort_unstable();
        line.into_iter().map(|(.., id)| id).collect()
    }

    /// For a job that found no room: pauses jobs of a lower priority if that is what it takes, or says whom it holds.
    fn make_way(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs, pool: &mut Pool, id: JobId) -> Hold {
        let now = cx.now;
        let is_passing = |job: &Job| !job.is_long() && now < job.running_since + PASSING_MAX;
        let has_disk_soon = lack_of_disk(cx, nodes, jobs, id, is_passing).is_none();
        if has_disk_soon && has_memory(nodes, jobs, id, is_passing) {
            return Hold::All;
        }
        let priority = |job: &Job| job.claim().map(|claim| claim.priority);
        let own = priority(&jobs[id]);
        let can_resume = |job: &Job| job.plan().is_some_and(|plan| plan.resumable) && !job.committed.has_ended();
        let is_lower = |job: &Job| priority(job) < own && can_resume(job);
        // A paused job keeps its disk, and would take back any memory that is not used at once.
        if lack_of_disk(cx, nodes, jobs, id, |_| false).is_none() && has_memory(nodes, jobs, id, is_lower) {
            for other in self.line(nodes, jobs).into_iter().rev() {
                let runs = slots(nodes, &jobs[other]).iter().any(|slot| slot.runner.is_some());
                if runs && is_lower(&jobs[other]) && !has_memory(nodes, jobs, id, |_| false) {
                    self.pause(cx, nodes, jobs, other, id);
                }
            }
            *pool = Pool::of(nodes, jobs);
            place_job(cx, nodes, jobs, pool, id, None);
            return Hold::None;
        }
        if has_disk_soon && has_memory(nodes, jobs, id, |job| is_passing(job) || is_lower(job)) {
            return Hold::All;
        }
        if has_memory(nodes, jobs, id, |_| true) && lack_of_disk(cx, nodes, jobs, id, |_| true).is_none() {
            Hold::Long
        } else {
            Hold::None
        }
    }

    fn pause(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs, id: JobId, other: JobId) {
        cx.log(format!("job {id} gives way to job {other}"));
        let Some(job) = jobs.edit(id) else { return };
        job.yielded_to = Some(other);
        // Its turn in this pass is still to come, and gives it its state.
        self.queue.insert(id);
        let old = slots(nodes, job).to_vec();
        let new: Vec<Slot> = old.iter().map(|slot| Slot { runner: None, ..slot.clone() }).collect();
        nodes.board.post_slots(id, &old, &new);
    }
}

/// Whether a job that has no runners could have them, if some others were gone.
fn has_memory(nodes: &Nodes, jobs: &Jobs, id: JobId, is_gone: impl Fn(&Job) -> bool) -> bool {
    let job = &jobs[id];
    let Some(plan) = job.plan().map(|plan| plan.as_placed(has_started(nodes, job))) else { return false };
    let able: Vec<Place> = nodes.up.iter().filter(|(_, peer)| peer.can_run(id)).map(|(&place, _)| place).collect();
    let mut pool = Pool::without(nodes, jobs, is_gone);
    pool.turn_to(nodes, id);
    pool.has_room(&plan, &able, plan.shards as usize)
}

fn slots<'a>(nodes: &'a Nodes, job: &Job) -> &'a [Slot] {
    nodes.view().slots(job.committed.run())
}

fn has_started(nodes: &Nodes, job: &Job) -> bool {
    !slots(nodes, job).is_empty() || job.committed.len() > 0
}
