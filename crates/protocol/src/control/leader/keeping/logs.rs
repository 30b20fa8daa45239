//! The replicas of each shard of a job that has logs.
//!
//! One procedure serves a new job, a death, a return and a power cut: keep what still stands, and fill what is empty.
//! A full disk takes no new entries, but its copies count. So a surplus can always go, and a copy leaves a full disk
//! only for one that has room for its real size. A job that fits thus goes on, and one that does not comes to rest.

use std::cmp::Reverse;

use seamline_model::Round;

use super::Checks;
use super::disks::{Disks, Fitness, GROUP};
use crate::api::JobState;
use crate::codec::mix;
use crate::control::leader::jobs::{Copies, Job, KnownCopy};
use crate::control::leader::nodes::Nodes;
use crate::job::plan::Shard;
use crate::job::view::{Place, replica_changes};
use crate::runtime::context::Context;

/// One shard's copies and replicas.
struct Holders<'a> {
    copies: &'a [KnownCopy],
    replicas: Vec<Place>,
    frontier: Round,
}

/// Why a job has to pause for want of machines to keep it, if it does.
pub fn obstacle(cx: &Context, nodes: &Nodes, job: &Job) -> Option<String> {
    let id = job.committed.job;
    let (machines, replicas) = (nodes.machines_with(|peer| peer.is_fit_for(id)), cx.config.replicas());
    let needed = cx.config.machines_needed(job.plan().is_some_and(|plan| plan.store.is_some()));
    let trouble = nodes.core().find_map(|(place, peer)| {
        Some((&nodes.profile(place).name, peer.disk_error.as_ref().or(peer.overflow(id).map(|it| &it.reason))?))
    });
    let up = if machines == 1 { "1 machine is up".into() } else { format!("{machines} machines are up") };
    match trouble {
        None => (machines < needed).then(|| format!("{up}; {replicas} replicas need {needed}")),
        Some((name, error)) if machines < needed => {
            Some(format!("{up} with a disk that works; {replicas} replicas need {needed} ({name}: {error})"))
        }
        Some((name, error)) => {
            job.lacks_room.then(|| format!("too few disks have room for its copies ({name}: {error})"))
        }
    }
}

/// Brings a job's replicas in line with the nodes and their copies. Says whether nothing is left to do.
pub fn repair(cx: &mut Context, nodes: &mut Nodes, disks: &mut Disks, job: &mut Job, copies: &Copies) -> bool {
    let (run, has_ended) = (job.committed.run(), job.committed.has_ended());
    let (Some(view), Some(plan)) = (nodes.view().run(run), job.plan()) else { return true };
    let copy_disk = plan.copy_disk();
    let mut all: Vec<Holders> = Vec::new();
    if !has_ended || job.committed.len() > 0 {
        let replicas = |shard: Shard| view.replicas.get(shard as usize).cloned().unwrap_or_default();
        let holders = |shard| Holders { copies: copies.of(shard), replicas: replicas(shard), frontier: job.frontier };
        all.extend((0..plan.shards).map(holders));
    }
    for holders in &mut all {
        holders.keep(disks, has_ended);
        holders.account(disks, copy_disk);
    }
    // The replicas last chosen, and the first shard and the runner of the group that shares them.
    let (mut chosen, mut first, mut runner) = (Vec::new(), 0, None);
    for ((shard, holders), slot) in (0..).zip(&mut all).zip(&view.slots) {
        let (kept, seed) = (holders.replicas.len(), mix(run.job.0, shard.into()));
        if holders.are_too_few(disks) {
            if shard >= first + GROUP || slot.runner != runner {
                (first, runner) = (shard, slot.runner);
                // A runner that holds its own shard saves a third of the traffic.
                chosen = runner.filter(|_| kept == 0).into_iter().collect();
            }
            holders.fill(disks, &chosen, copy_disk, seed);
            chosen = holders.replicas[kept..].to_vec();
        }
        holders.relieve(disks, cx.config.quorum(), seed);
    }
    job.lacks_room = !has_ended && all.iter().any(|it| it.fit(disks) < cx.config.quorum()) && disks.is_any_full();
    let mut is_settled = !disks.is_any_full() && all.iter().all(|holders| !holders.are_too_few(disks));

    let mut replicas: Vec<Vec<Place>> = all.into_iter().map(|holders| holders.replicas).collect();
    replicas.resize(plan.shards as usize, Vec::new());
    for change in replica_changes(run.job, &view.replicas, &replicas) {
        nodes.board.post(change);
        job.replicas_version = nodes.board.version;
    }
    is_settled &= drop_surplus(cx, nodes, disks, job, copies, &replicas);
    is_settled
}

impl Holders<'_> {
    fn copy(&self, place: Place) -> Option<&KnownCopy> {
        self.copies.iter().find(|copy| copy.place == place)
    }

    fn reach(&self, place: Place) -> Round {
        self.copy(place).map_or(0, |copy| copy.next.min(self.frontier))
    }

    /// The size of the furthest copy.
    fn bytes(&self) -> u64 {
        self.copies.iter().max_by_key(|copy| copy.next).map_or(0, |copy| copy.bytes)
    }

    fn fit(&self, disks: &Disks) -> usize {
        self.replicas.iter().filter(|&&place| disks.fitness(place) == Fitness::Fit).count()
    }

    /// A single replica that is not fit is kept as the source for another.
    fn are_too_few(&self, disks: &Disks) -> bool {
        self.replicas.len() < disks.replicas || (disks.replicas == 1 && self.fit(disks) == 0)
    }

    /// Leaves the replicas that are worth keeping or taking back: first the best copy, wherever it is, then nodes with
    /// a complete copy, then those that are getting one.
    fn keep(&mut self, disks: &Disks, has_ended: bool) {
        let present = std::mem::take(&mut self.replicas);
        let outsiders = self.copies.iter().map(|copy| copy.place).filter(|place| !present.contains(place));
        let mut known: Vec<Place> = present.iter().copied().chain(outsiders).collect();
        known.retain(|&place| disks.fitness(place) > Fitness::Absent);
        let worth = |place: Place| match (disks.fitness(place), self.reach(place) == self.frontier) {
            (Fitness::Fit, true) => 6,
            (Fitness::Full, true) if present.contains(&place) && !has_ended => 5,
            (Fitness::Fit, false) if present.contains(&place) => 4,
            (Fitness::Full, true) if !has_ended => 3,
            (Fitness::Fit, false) => 2,
            (Fitness::Full, false) if !has_ended => 1,
            _ => 0,
        };
        let mut known: Vec<(u8, Place)> = known.into_iter().map(|place| (worth(place), place)).collect();
        known.sort_by_key(|&(worth, _)| Reverse(worth));
        let best = known.iter().rev().map(|&(_, place)| place).max_by_key(|&place| self.reach(place));
        self.replicas.extend(best.filter(|&place| self.reach(place) > 0));
        for (_, place) in known.into_iter().filter(|&(worth, _)| worth > 0) {
            let is_of_use = disks.fitness(place) == Fitness::Fit || self.replicas.len() < disks.replicas;
            if is_of_use && self.are_too_few(disks) && disks.is_apart(place, &self.replicas) {
                self.replicas.push(place);
            }
        }
        self.replicas.sort_by_key(|place| present.iter().position(|replica| replica == place).unwrap_or(usize::MAX));
    }

    /// Tells the disks what is still to come to the replicas, and what is to leave the full ones among the others.
    fn account(&self, disks: &mut Disks, estimate: u64) {
        for &place in &self.replicas {
            disks.promise(place, estimate);
            disks.expect(place, self.bytes().saturating_sub(self.copy(place).map_or(0, |copy| copy.bytes)) as i64);
        }
        for copy in self.copies.iter().filter(|copy| !self.replicas.contains(&copy.place)) {
            if disks.fitness(copy.place) == Fitness::Full {
                disks.expect(copy.place, -(copy.bytes as i64));
            }
        }
    }

    /// Adds replicas until there are enough: those `preferred` if they will do.
    fn fill(&mut self, disks: &mut Disks, preferred: &[Place], estimate: u64, seed: u64) {
        while self.are_too_few(disks) {
            let bytes = self.bytes();
            let suited = preferred.iter().copied().find(|&place| disks.suits(place, &self.replicas, bytes, estimate));
            let Some(place) = suited.or_else(|| disks.choose(&self.replicas, bytes, seed)) else { return };
            self.replicas.push(place);
            disks.promise(place, estimate);
            disks.expect(place, bytes as i64);
        }
    }

    /// Moves replicas from full disks to those with room. The best copy stays, as the source for the others.
    fn relieve(&mut self, disks: &mut Disks, quorum: usize, seed: u64) {
        for at in 0..self.replicas.len() {
            let (place, bytes) = (self.replicas[at], self.bytes());
            let is_needless =
                || disks.is_relieved(place) && self.reach(place) == self.frontier && self.fit(disks) >= quorum;
            if disks.fitness(place) != Fitness::Full || is_needless() {
                continue;
            }
            let others: Vec<Place> = self.replicas.iter().copied().filter(|&other| other != place).collect();
            let has_another_source = others.iter().any(|&other| self.reach(other) >= self.reach(place));
            let target = disks.choose(&others, bytes, seed).filter(|&target| disks.has_room(target, bytes));
            if let Some(target) = target.filter(|_| has_another_source && disks.replicas > 1) {
                self.replicas[at] = target;
                disks.expect(target, bytes as i64);
                disks.expect(place, -(self.copy(place).map_or(0, |copy| copy.bytes) as i64));
            }
        }
    }
}

/// Lets the copies outside the replicas go, where all of those are complete. Says whether there are none.
///
/// What a job that has failed has lost is not made again, so its replicas are complete when they have all that is left.
fn drop_surplus(
    cx: &mut Context,
    nodes: &mut Nodes,
    disks: &Disks,
    job: &Job,
    copies: &Copies,
    all: &[Vec<Place>],
) -> bool {
    let (run, has_ended) = (job.committed.run(), job.committed.has_ended());
    // Otherwise a copy that is ahead may have a round that is being committed, or that was saved before a recovery.
    let is_frontier_firm = job.draft.len() == job.frontier
        && job.decided.is_empty()
        && job.draft.state().recovered.is_none_or(|recovered| recovered.round < job.frontier);
    let (mut checks, mut is_settled) = (Checks::default(), true);
    for (shard, replicas) in (0..).zip(all) {
        let end = if job.committed.failure().is_some() { job.frontier.min(copies.reach(shard)) } else { job.frontier };
        let reaches = || replicas.iter().map(|&place| copies.reach_at(shard, place));
        let is_safe = reaches().filter(|&reach| reach >= end).count() == disks.replicas;
        let is_safe = is_safe || (has_ended && job.committed.len() == 0);
        for copy in copies.of(shard).iter().filter(|copy| !replicas.contains(&copy.place)) {
            is_settled = false;
            // The replicas of a paused job do not overtake a copy that is ahead.
            let holds_up_its_node =
                job.state != JobState::Running && nodes.up.get(&copy.place).is_some_and(|it| it.leaving);
            let is_in_the_way = is_frontier_firm && (disks.fitness(copy.place) == Fitness::Full || holds_up_its_node);
            let is_covered = has_ended || copy.next <= reaches().min().unwrap_or(0).max(job.frontier) || is_in_the_way;
            // A copy that is complete itself may be the last that can be read.
            let needs_proof = copy.next >= end && (end > 0 || (!has_ended && reaches().all(|reach| reach > 0)));
            if is_safe && is_covered && (!needs_proof || checks.are_read(cx, nodes, replicas, run.shard(shard))) {
                nodes.up.entry(copy.place).and_modify(|peer| peer.discard.push(run.shard(shard)));
            }
        }
    }
    checks.send(cx, nodes, run);
    is_settled
}
