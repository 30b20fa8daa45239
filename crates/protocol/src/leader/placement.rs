//! Bringing a job's slots in line with the nodes that are up and the copies that they have shown.
//!
//! One procedure serves a new job, a death, a return and a power cut: keep what still stands, and fill what is empty.

use std::time::Duration;

use super::admission::{disk_needed, shortage, sum};
use super::copies::Copies;
use super::job::Job;
use super::loss::Absence;
use super::peers::Peers;
use super::pool::Pool;
use super::{Leader, Phase, is_at_work};
use crate::codec::mix;
use crate::context::Context;
use crate::follower::{CROWD, gap};
use crate::plan::{Plan, Shard, job_memory};
use crate::view::{Change, Place, Slot, View, slot_changes};
use crate::{JobId, JobState};

/// So many neighbouring shards share their holders. Few groups to a node mean few connections, and few sets of three
/// machines whose loss together would matter; several mean that a dead node's copies are rebuilt from several disks.
pub(super) const GROUP: Shard = 8;

impl Leader {
    /// The nodes with all that the jobs have of them.
    pub(super) fn pool(&self) -> Pool {
        self.pool_without(|_| false)
    }

    pub(super) fn pool_without(&self, is_gone: impl Fn(&Job) -> bool) -> Pool {
        let mut pool = Pool::new(&self.board.view, &self.peers);
        for (id, view) in &self.board.view.jobs {
            let Some((job, plan)) = self.jobs.get(id).and_then(|job| Some((job, job.plan()?))) else { continue };
            for slot in view.slots.iter().filter(|_| !job.retired && !is_gone(job)) {
                slot.holders.iter().for_each(|&place| pool.add_holder(&plan, place));
                if let Some(place) = slot.runner.filter(|_| is_at_work(job, slot)) {
                    pool.add_runner(&plan, place);
                }
            }
        }
        pool
    }

    /// When to look at the jobs that ask for it. That takes time for every shard, so it is not done for every report.
    pub(super) fn placement_due(&self, cx: &Context) -> Option<Duration> {
        let is_wanted =
            self.phase == Phase::Leading && self.jobs.values().any(|job| job.unsettled && job.plan().is_some());
        is_wanted.then(|| self.last_placed + gap(cx, self.peers.up.len()))
    }

    /// The leader of a crowd, or a slow one, may have no time to compute, and every round would wait for its shards.
    pub(super) fn spared(&self, cx: &Context, id: JobId) -> Option<Place> {
        let has_no_time = self.peers.up.len() > CROWD || self.jobs.get(&id).is_some_and(|job| job.spares_leader);
        self.peers.places.get(cx.address()).copied().filter(|_| has_no_time)
    }

    /// Says whether the job is left waiting for room. One that is [held](super::line) by another is not even tried.
    pub(super) fn place_job(&mut self, cx: &mut Context, pool: &mut Pool, id: JobId, held_by: Option<JobId>) -> bool {
        if self.jobs[&id].committed.is_archived() {
            self.check_results_soon(cx, id);
        }
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.committed.is_at_rest()) {
            job.unsettled = false;
            return false;
        }
        let absence = self.absence();
        let no_disk = held_by.is_none().then(|| self.lack_of_disk(cx, id, |_| false)).flatten();
        let spared = self.spared(cx, id);
        let too_few = lack_of_machines(cx, &self.board.view, &self.peers);
        let Some(job) = self.jobs.get_mut(&id) else { return false };
        let Some(plan) = job.plan() else { return false };
        (job.unsettled, job.stirred) = (false, false);
        let (run, view) = (job.committed.run(), &self.board.view);
        let old = view.slots(run).to_vec();
        let copies = self.copies.entry(run).or_default();
        let started = !old.is_empty() || job.committed.len() > 0;
        let mut slots = old.clone();
        // If no view has outlived the last leader, any tile may be the reason.
        let suspect_until = if job.is_inherited && !plan.alone { job.horizon() } else { 0 };
        slots.resize(plan.shards as usize, Slot { suspect_until, ..Slot::default() });

        if too_few.is_none() {
            job.mark_lost(cx, copies, &mut slots, absence);
        }
        let wait = |reason| waiting_state(job, started, reason);
        let is_tried = too_few.is_none() && held_by.is_none();
        let state = match (too_few, held_by, no_disk.filter(|_| !started)) {
            (Some(reason), ..) => JobState::Paused(reason),
            (None, Some(ahead), _) => wait(format!("job {ahead} is before it in line, and waits for memory or disk")),
            (None, None, Some(reason)) => JobState::Queued(reason),
            (None, None, None) => {
                assign_runners(view, &self.peers, spared, pool, job, &plan.as_placed(started), &mut slots)
                    .map_or_else(wait, |()| JobState::Running)
            }
        };
        let lacks_room = is_tried && state != JobState::Running && !job.committed.has_ended();
        if state == JobState::Running && old.iter().all(|slot| slot.runner.is_none()) {
            job.running_since = cx.now;
        }
        if job.committed.has_ended() && job.committed.len() == 0 {
            slots.fill(Slot::default());
        } else if started || state == JobState::Running {
            assign_holders(pool, job, &plan, copies, &mut slots);
        } else {
            slots.clear();
        }
        order_discards(&mut self.peers, job, &plan, copies, &slots);

        if state != job.state && !job.committed.has_ended() {
            cx.log(format!("job {id} is {state:?}"));
        }
        job.yielded_to.take_if(|_| state == JobState::Running);
        // A round may be on disk already, with holders that count only now or while the job could not be judged. Then no
        // further report is to come.
        if state != job.state || slots != old {
            self.reported.insert(id);
        }
        job.set_state(state, is_tried && self.peers.up.values().any(|peer| peer.input_error(id).is_some()));
        self.drafted.extend((job.draft.run() != run).then_some(id));
        self.publish(id);
        self.post_slots(id, &old, &slots);
        lacks_room
    }

    pub(super) fn absence(&self) -> Absence {
        let most_are_up = self.peers.up.len() * 2 > self.board.view.members.len();
        Absence { last_turnover: self.last_turnover, most_are_up }
    }

    pub(super) fn post_slots(&mut self, job: JobId, old: &[Slot], new: &[Slot]) {
        slot_changes(job, old, new).into_iter().for_each(|change| self.post(change));
    }

    pub(super) fn post(&mut self, change: Change) {
        self.board.post(change);
        self.has_news = true;
    }

    /// Why a job that has not started cannot have its disk yet, even with some others gone. Jobs that run are allowed
    /// their worst, and so are those that have only just ended, whose files the nodes have yet to report.
    pub(super) fn lack_of_disk(&self, cx: &Context, id: JobId, is_gone: impl Fn(&Job) -> bool) -> Option<String> {
        let has_started = |id: &JobId| self.board.view.jobs.get(id).is_some_and(|view| !view.slots.is_empty());
        let plan = self.jobs.get(&id).filter(|job| !job.committed.has_ended() && !has_started(&id))?.plan()?;
        let profiles = self.profiles();
        let memory = sum(profiles.iter().map(|profile| job_memory(profile.memory)));
        let is_writing = |job: &Job| !job.committed.has_ended() || cx.since(job.last_active) < cx.config.heartbeat;
        let running = self.jobs.iter().filter(|(id, job)| is_writing(job) && has_started(id) && !is_gone(job));
        let reserved =
            sum(running.filter_map(|(_, job)| job.plan()).map(|plan| disk_needed(&plan, profiles.len(), memory)));
        let used = sum(self.peers.up.values().map(|peer| peer.disk_used));
        let free = sum(profiles.iter().map(|profile| profile.disk)).saturating_sub(reserved).saturating_sub(used);
        // These are sums over all nodes, and jobs that share them never lie evenly.
        let needed = disk_needed(&plan, profiles.len(), memory).saturating_mul(if reserved > 0 { 2 } else { 1 });
        let others = self.jobs.iter().any(|(other, job)| *other != id && job.plan().is_some());
        (needed > free && others).then(|| shortage("disk", needed, free) + " until other jobs end or are forgotten")
    }
}

/// The state of a job that cannot have its runners.
fn waiting_state(job: &Job, has_started: bool, reason: String) -> JobState {
    let is_failing = job.draft.fate.failure.is_some() && job.committed.fate.failure.is_none();
    match job.yielded_to {
        // Bad input has taken its runners away. That is about to be its end, and must not show as a pause first.
        _ if has_started && is_failing => JobState::Running,
        Some(other) => JobState::Paused(format!("it gave way to job {other}, of a higher priority: {reason}")),
        None if has_started => JobState::Paused(reason),
        None => JobState::Queued(reason),
    }
}

fn lack_of_machines(cx: &Context, view: &View, peers: &Peers) -> Option<String> {
    let (machines, replicas) = (peers.machines(view, |peer| peer.is_fit()), cx.config.replicas());
    let disk_error = peers.up.iter().find_map(|(&place, peer)| Some((place, peer.disk_error.as_ref()?)));
    (machines < replicas).then(|| match disk_error {
        Some((place, error)) => {
            let name = &view.members[place as usize].profile.name;
            let machines = if machines == 1 { "1 machine is".into() } else { format!("{machines} machines are") };
            format!("{machines} up with a disk that works; {replicas} replicas need {replicas} ({name}: {error})")
        }
        None if machines == 1 => format!("1 machine is up; {replicas} replicas need {replicas}"),
        None => format!("{machines} machines are up; {replicas} replicas need {replicas}"),
    })
}

/// Gives every shard that needs one a runner, or none of them, so that a job that cannot run holds no memory. The
/// `spared` node gets some only if they fit nowhere else.
fn assign_runners(
    view: &View,
    peers: &Peers,
    spared: Option<Place>,
    pool: &mut Pool,
    job: &Job,
    plan: &Plan,
    slots: &mut [Slot],
) -> Result<(), String> {
    let id = job.committed.job;
    let can_run = |place: Place| peers.up.get(&place).is_some_and(|peer| peer.can_run(id));
    // By name, so that after a power cut a shard is likely to run where it did, beside a copy of its log.
    let mut candidates: Vec<Place> = peers.up.keys().copied().filter(|&place| can_run(place)).collect();
    candidates.sort_by_key(|&place| &view.members[place as usize].profile.name);
    for spared in [spared, None] {
        let will_do = |place: Place| can_run(place) && Some(place) != spared;
        let needs_runner = |slot: &&mut Slot| is_at_work(job, slot) && !slot.runner.is_some_and(will_do);
        let orphans: Vec<&mut Slot> = slots.iter_mut().filter(needs_runner).collect();
        let willing: Vec<Place> = candidates.iter().copied().filter(|&place| will_do(place)).collect();
        if let Some(runners) = pool.choose_runners(plan, &willing, orphans.len()) {
            orphans.into_iter().zip(runners).for_each(|(slot, runner)| slot.runner = Some(runner));
            return Ok(());
        }
    }
    let own = slots.iter_mut().filter_map(|slot| slot.runner.take()).filter(|&place| can_run(place)).count() as u64;
    let available = pool.free_memory_of(plan, &candidates).saturating_add(own * plan.shard_memory());
    Err(match peers.up.values().find_map(|peer| peer.input_error(id)) {
        Some(error) => format!("too few nodes can open the job: {error}"),
        None => shortage("memory", plan.memory_needed(peers.up.len()), available),
    })
}

fn assign_holders(pool: &mut Pool, job: &Job, plan: &Plan, copies: &Copies, slots: &mut [Slot]) {
    // The holders last chosen, and the first shard and the runner of the group that shares them.
    let (mut chosen, mut first, mut runner): (Vec<Place>, Shard, _) = (Vec::new(), 0, None);
    for (shard, slot) in (0..).zip(slots) {
        slot.holders = pool.keep_holders(plan, slot, copies, shard, job.frontier);
        let kept = slot.holders.len();
        if kept == plan.replicas as usize {
            continue;
        }
        if shard >= first + GROUP || slot.runner != runner {
            (first, runner) = (shard, slot.runner);
            // A runner that holds its own shard saves a third of the traffic.
            chosen = runner.filter(|_| kept == 0).into_iter().collect();
        }
        pool.fill_holders(plan, &mut slot.holders, &chosen, mix(job.committed.job.0, shard.into()));
        chosen = slot.holders[kept..].to_vec();
    }
}

/// A copy outside the holders may go once all of those are complete.
fn order_discards(peers: &mut Peers, job: &Job, plan: &Plan, copies: &Copies, slots: &[Slot]) {
    let ended = job.committed.has_ended();
    for (shard, slot) in (0..).zip(slots) {
        let complete = slot.holders.iter().filter(|&&place| copies.reach_at(shard, place) >= job.frontier).count();
        let is_safe = complete == plan.replicas as usize || (ended && job.committed.len() == 0);
        for copy in copies.of(shard).iter().filter(|copy| is_safe && !slot.holders.contains(&copy.place)) {
            if let Some(peer) = peers.up.get_mut(&copy.place).filter(|_| ended || copy.next <= job.frontier) {
                peer.discard.push(job.committed.run().shard(shard));
            }
        }
    }
}
