//! The core nodes' disks as one job finds them, and which is the best for one more copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::api::{Bug, JobId};
use crate::codec::mix;
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::{Plan, Shard};
use crate::job::room::{Purpose, Room};
use crate::job::view::Place;
use crate::runtime::context::Context;

/// So many neighbouring shards share their holders. Few groups to a node mean few connections, and few sets of three
/// machines whose loss together would matter; several mean that a dead node's copies are rebuilt from several disks.
pub const GROUP: Shard = 8;

/// A disk that has refused entries hands logs to others until it is no fuller than this, in thirty-seconds.
const RELIEVED_PARTS: u64 = 22;

/// How good a node is as a holder, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// It is down.
    Absent,
    /// Its disk fails, it is leaving, it keeps restarting, or it is a worker. Its copies are only sources for others.
    Unfit,
    /// It has no room for the job's next entries. The copies that it has are as good as any.
    Full,
    Fit,
}

struct Disk {
    machine: usize,
    fitness: Fitness,
    /// A replica receives and folds whole shards, which were sized for the nodes that were up at the submission.
    is_too_small: bool,
    /// When it last had no room for a copy of the job, since that has ended.
    last_refusal: Option<Duration>,
    /// As it will be once the copies that are on their way have come, and those that are to go have gone.
    room: Room,
    /// What the replicas of running jobs are expected to take in the end.
    promised: u64,
}

pub struct Disks {
    disks: Vec<Disk>,
    /// The places of those that are [fit](Fitness::Fit).
    fit: Vec<Place>,
    pub replicas: usize,
}

impl Disks {
    /// A job that has ended adds no entries, so a node that refuses one of its copies is simply passed over.
    pub fn new(cx: &Context, nodes: &Nodes, job: JobId, plan: &Plan, has_ended: bool) -> Disks {
        let keeps_restarting = |place| nodes.restarts.get(nodes.address(place)).is_some_and(|it| it.go_on(cx));
        let steady = nodes.core().filter(|&(place, peer)| peer.is_fit_for(job) && !keeps_restarting(place));
        let steady: BTreeSet<&String> = steady.map(|(place, _)| &nodes.profile(place).machine).collect();
        let mut machines = BTreeMap::new();
        let disk = |place: Place| {
            let (profile, peer, next_machine) = (nodes.profile(place), nodes.up.get(&place), machines.len());
            let fitness = match peer {
                None => Fitness::Absent,
                Some(_) if !profile.role.is_core() => Fitness::Unfit,
                Some(peer) if has_ended && cx.has_bug(Bug::CountSickReplica) && !peer.leaving => Fitness::Fit,
                Some(peer) if !peer.is_fit() => Fitness::Unfit,
                Some(_) if keeps_restarting(place) && steady.len() >= cx.config.replicas() => Fitness::Unfit,
                Some(peer) if peer.overflow(job).is_some() => Fitness::Full,
                Some(_) => Fitness::Fit,
            };
            Disk {
                machine: *machines.entry(&profile.machine).or_insert(next_machine),
                fitness,
                is_too_small: profile.memory < plan.node_memory(),
                last_refusal: peer.and_then(|peer| peer.refusals.get(&job).copied()),
                room: peer.map(Peer::room_without_surplus).unwrap_or_default(),
                promised: 0,
            }
        };
        let disks: Vec<Disk> = (0..nodes.view().members.len() as Place).map(disk).collect();
        let fit = (0..).zip(&disks).filter(|(_, disk)| disk.fitness == Fitness::Fit).map(|(place, _)| place).collect();
        Disks { disks, fit, replicas: cx.config.replicas() }
    }

    fn disk(&self, place: Place) -> &Disk {
        &self.disks[place as usize]
    }

    pub fn fitness(&self, place: Place) -> Fitness {
        self.disk(place).fitness
    }

    pub fn is_any_full(&self) -> bool {
        self.disks.iter().any(|disk| disk.fitness == Fitness::Full)
    }

    pub fn promise(&mut self, place: Place, bytes: u64) {
        let disk = &mut self.disks[place as usize];
        disk.promised = disk.promised.saturating_add(bytes);
    }

    /// So many bytes are to come to a disk, or if negative to leave it.
    pub fn expect(&mut self, place: Place, bytes: i64) {
        let disk = &mut self.disks[place as usize];
        disk.room.used = disk.room.used.saturating_add_signed(bytes);
    }

    pub fn room(&mut self, place: Place) -> &mut Room {
        &mut self.disks[place as usize].room
    }

    pub fn fullness(&self, place: Place) -> u64 {
        self.disk(place).room.fullness()
    }

    pub fn has_room(&self, place: Place, bytes: u64) -> bool {
        bytes < self.disk(place).room.left_for(Purpose::MovedLog)
    }

    pub fn is_relieved(&self, place: Place) -> bool {
        self.disk(place).room.used <= self.disk(place).room.size / 32 * RELIEVED_PARTS
    }

    /// Whether a node is on another machine than some others. A single replica may be succeeded on its own machine.
    pub fn is_apart(&self, place: Place, others: &[Place]) -> bool {
        let is_beside = |&other: &Place| {
            other == place || (self.replicas > 1 && self.disk(other).machine == self.disk(place).machine)
        };
        !others.iter().any(is_beside)
    }

    /// Whether a node would do as a further holder beside some others, and is expected to have room for an `estimate`.
    pub fn suits(&self, place: Place, others: &[Place], bytes: u64, estimate: u64) -> bool {
        let Disk { room, promised, .. } = *self.disk(place);
        let in_the_end = promised.saturating_add(estimate);
        self.is_willing(place, others) && self.has_room(place, bytes) && in_the_end <= Purpose::Copy.limit(room.size)
    }

    /// The same, whatever room it has.
    pub fn is_willing(&self, place: Place, others: &[Place]) -> bool {
        let Disk { fitness, is_too_small, last_refusal, .. } = *self.disk(place);
        fitness == Fitness::Fit && !is_too_small && last_refusal.is_none() && self.is_apart(place, others)
    }

    /// The best further holder of a copy of so many bytes: one with room, and then the emptiest. Those that have had no
    /// room for the job come last, and take turns. Among equals, the same seed gives the same choice.
    pub fn choose(&self, others: &[Place], bytes: u64, seed: u64) -> Option<Place> {
        let rank = |&place: &Place| {
            let disk = self.disk(place);
            let taken = disk.room.lasting.max(disk.room.size / 4).saturating_add(disk.promised) - disk.room.size / 4;
            let part_taken = (u128::from(taken) << 40) / u128::from(disk.room.size.max(1));
            let lacks_room = [Purpose::Copy, Purpose::MovedLog].map(|purpose| bytes >= disk.room.left_for(purpose));
            (disk.is_too_small, disk.last_refusal, lacks_room, part_taken, mix(seed, place.into()))
        };
        self.fit.iter().copied().filter(|&place| self.is_apart(place, others)).min_by_key(rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The small node has joined since the shards were sized, and has the emptiest disk.
    #[test]
    fn a_node_that_is_too_small_for_a_shard_is_its_replica_only_if_no_other_will_do() {
        let disk = |machine: usize| Disk {
            machine,
            fitness: Fitness::Fit,
            is_too_small: machine == 0,
            last_refusal: None,
            room: Room { size: 1 << 40, ..Room::default() },
            promised: (machine as u64) << 30,
        };
        let disks = Disks { disks: (0..3).map(disk).collect(), fit: vec![0, 1, 2], replicas: 3 };
        assert!(!disks.suits(0, &[], 0, 0) && disks.suits(1, &[], 0, 0));
        let mut chosen = Vec::new();
        while let Some(place) = disks.choose(&chosen, 0, 1) {
            chosen.push(place);
        }
        assert_eq!(chosen, [1, 2, 0]);
    }
}
