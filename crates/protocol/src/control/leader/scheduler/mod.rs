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
mod caps;
mod deal;
pub mod fit;
mod handover;
mod outages;
mod placement;
mod pool;
mod readiness;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use admission::{fewest_nodes, plan};
pub use balance::{Backlogs, Balancer};
pub use caps::cores_max;
use placement::{lack_of_disk, place_job, present_plan};
pub use pool::Pool;
use readiness::is_too_late_for;

use super::jobs::{Hold, Job, Jobs};
use super::nodes::Nodes;
use crate::api::{Claim, JobId, JobState, Version};
use crate::job::view::{Place, Slot};
use crate::runtime::context::Context;

/// A job that was thought brief and has run for so long is not about to end.
const PASSING_MAX: Duration = Duration::from_secs(20);

/// The pause after a pass, for each node and each shard that it has looked at: about ten times what that takes.
const PAUSE_PER_NODE: Duration = Duration::from_micros(5);
const PAUSE_PER_SHARD: Duration = Duration::from_nanos(500);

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
    /// When the last of each user's long jobs ended, and the last brief one.
    last_ends: BTreeMap<(Claim, bool), Duration>,
    /// The generation of the nodes at the last pass.
    generation: u64,
    last_pass: Duration,
    next_pass: Duration,
    last_resync: Duration,
}

impl Scheduler {
    /// A job may have changed.
    pub fn notice(&mut self, jobs: &Jobs, id: JobId) {
        let job = &jobs[id];
        if let Some(header) = job.committed.header.as_ref().filter(|_| job.committed.has_ended()) {
            let elapsed = job.committed.last_round().map_or(Duration::ZERO, |round| round.elapsed);
            let last_end = self.last_ends.entry((header.submission.claim.clone(), job.is_long())).or_default();
            *last_end = (*last_end).max(header.submitted + elapsed);
        }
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

    /// Queues the brief jobs that wait for a silent worker, and all jobs if that was last done a heartbeat ago.
    pub fn resync(&mut self, cx: &Context, nodes: &Nodes, jobs: &Jobs) {
        let is_held_up = |job: &Job| {
            let mut runners = slots(nodes, job).iter().filter_map(|slot| slot.runner);
            !job.is_long() && !job.committed.has_ended() && runners.any(|place| is_too_late_for(cx, nodes, job, place))
        };
        self.queue.extend(self.placed.keys().filter(|&&id| is_held_up(&jobs[id])));
        if cx.since(self.last_resync) >= cx.config.heartbeat {
            self.last_resync = cx.now;
            self.queue.extend(self.placed.keys());
        }
    }

    /// When the next pass is due. It takes time for every shard, so there is not one for every report.
    pub fn due(&self, nodes: &Nodes) -> Option<Duration> {
        let is_wanted = !self.queue.is_empty() || self.generation != nodes.generation();
        is_wanted.then_some(self.next_pass)
    }

    /// Places the jobs that are queued, in the order of the line, if it is time.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        if self.due(nodes).is_none_or(|due| cx.now < due && cx.now != self.last_pass) {
            return;
        }
        let shards: usize = nodes.view().jobs.values().map(|job| job.slots.len()).sum();
        let pause = PAUSE_PER_NODE * nodes.up.len() as u32 + PAUSE_PER_SHARD * shards as u32;
        self.last_pass = cx.now;
        self.next_pass =
            cx.now + if cx.config.is_alone() { Duration::ZERO } else { pause.min(cx.config.heartbeat / 2) };
        if self.generation != nodes.generation() {
            self.generation = nodes.generation();
            self.queue.extend(self.placed.keys());
        }
        let mut pool = Pool::of(nodes, jobs);
        let mut examined = 0;
        let mut strongest = Hold::None;
        for id in self.line(nodes, jobs) {
            let job = &jobs[id];
            let least = if job.is_long() { Hold::Long } else { Hold::All };
            // A job that has started is never held, since it may have the very disk that the other waits for.
            let is_held = strongest >= least && !job.committed.has_ended() && !has_started(nodes, job);
            if self.queue.remove(&id) {
                let lacks_room = place_job(cx, nodes, jobs, &mut pool, id, is_held);
                let mut hold = Hold::None;
                if lacks_room && examined < EXAMINED_MAX {
                    examined += 1;
                    hold = self.make_way(cx, nodes, jobs, &mut pool, id);
                }
                let job = jobs.edit(id).expect("it is in line");
                job.hold = hold;
                self.placed.insert(id, Basis::of(job));
            }
            strongest = strongest.max(jobs[id].hold);
        }
    }

    /// The jobs that have not ended, and any others that are queued.
    fn line(&self, nodes: &Nodes, jobs: &Jobs) -> Vec<JobId> {
        let known = self.placed.keys().chain(self.queue.iter().filter(|id| !self.placed.contains_key(id)));
        let known = known.filter(|id| !jobs[**id].committed.has_ended() || self.queue.contains(id));
        let mut known: Vec<_> = known.filter_map(|&id| Some((jobs[id].committed.header.as_ref()?, id))).collect();
        known.sort_unstable_by_key(|(header, id)| (!jobs[*id].committed.has_ended(), header.submitted, *id));
        // How many of each user's long jobs, and brief ones, are in line so far.
        let mut turns: BTreeMap<(Claim, bool), u32> = BTreeMap::new();
        let mut line = Vec::new();
        for (header, id) in known {
            let (job, claim) = (&jobs[id], &header.submission.claim);
            let (kind, has_ended) = ((claim.clone(), job.is_long()), job.committed.has_ended());
            let last_end = self.last_ends.get(&kind).copied().unwrap_or_default();
            let turn = turns.entry(kind).or_default();
            *turn += u32::from(!has_ended);
            let is_new = !has_ended && !has_started(nodes, job);
            line.push((Reverse(claim.priority), is_new, *turn, header.submitted.max(last_end), id));
        }
        line.sort_unstable();
        line.into_iter().map(|(.., id)| id).collect()
    }

    /// For a job that found no room: pauses jobs of a lower priority if that is what it takes, or says whom it holds.
    fn make_way(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs, pool: &mut Pool, id: JobId) -> Hold {
        let now = cx.now;
        let is_passing = |job: &Job| !job.is_long() && now < job.running_since + PASSING_MAX;
        let has_disk_soon = lack_of_disk(cx, nodes, jobs, id, is_passing).is_none();
        if has_disk_soon && has_memory(cx, nodes, jobs, id, is_passing) {
            return Hold::All;
        }
        let priority = |job: &Job| job.claim().map(|claim| claim.priority);
        let own = priority(&jobs[id]);
        let can_resume = |job: &Job| job.plan().is_some_and(|plan| plan.resumable) && !job.committed.has_ended();
        let is_lower = |job: &Job| priority(job) < own && can_resume(job);
        // A paused job keeps its disk, and would take back any memory that is not used at once.
        if lack_of_disk(cx, nodes, jobs, id, |_| false).is_none() && has_memory(cx, nodes, jobs, id, is_lower) {
            for other in self.line(nodes, jobs).into_iter().rev() {
                let runs = slots(nodes, &jobs[other]).iter().any(|slot| slot.runner.is_some());
                if runs && is_lower(&jobs[other]) && !has_memory(cx, nodes, jobs, id, |_| false) {
                    self.pause(cx, nodes, jobs, other, id);
                }
            }
            *pool = Pool::of(nodes, jobs);
            place_job(cx, nodes, jobs, pool, id, false);
            return Hold::None;
        }
        if has_disk_soon && has_memory(cx, nodes, jobs, id, |job| is_passing(job) || is_lower(job)) {
            return Hold::All;
        }
        // To hold others back does not bring a paused job any nearer to its end.
        let will_end = |job: &Job| !matches!(job.state, JobState::Paused(_)) || job.yielded_to.is_some();
        if has_memory(cx, nodes, jobs, id, will_end) && lack_of_disk(cx, nodes, jobs, id, will_end).is_none() {
            Hold::Long
        } else {
            Hold::None
        }
    }

    fn pause(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs, id: JobId, other: JobId) {
        cx.log(format!("job {id} gives way to a job of a higher priority"));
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
fn has_memory(cx: &Context, nodes: &Nodes, jobs: &Jobs, id: JobId, is_gone: impl Fn(&Job) -> bool) -> bool {
    let job = &jobs[id];
    let Some(plan) = present_plan(cx, job).map(|plan| plan.as_placed(has_started(nodes, job))) else { return false };
    let able: Vec<Place> = nodes.up.iter().filter(|(_, peer)| peer.can_run(id)).map(|(&place, _)| place).collect();
    let mut pool = Pool::without(nodes, jobs, is_gone);
    pool.turn_to(id);
    fit::fits(&plan, &able, cores_max(job), |place| pool.room(&plan, place))
}

fn slots<'a>(nodes: &'a Nodes, job: &Job) -> &'a [Slot] {
    nodes.view().slots(job.committed.run())
}

fn has_started(nodes: &Nodes, job: &Job) -> bool {
    !slots(nodes, job).is_empty() || job.committed.len() > 0
}
