//! The one budget for the [records](crate::job::footprint) of all jobs, in the nodes' memory and in etcd.
//!
//! | The records have reached | What happens |
//! |---|---|
//! | Seven eighths of the room | New jobs are refused |
//! | All of it | Jobs pause, since each round adds to their records |
//!
//! One user's records have half of each limit. Nothing is dropped to make room, and no other request is ever refused
//! for want of it. Whatever memory the records take is not given to shards.
//!
//! The room is that of the smallest node. But one that joins with too little for the records that are there already
//! must not stop everybody's jobs. It does not count, and it is turned away if it cannot even hold them. Once it
//! is in, jobs pause before their rounds would end it.

use std::collections::BTreeMap;

use super::nodes::Nodes;
use crate::api::Profile;
use crate::job::footprint::{Footprint, UNCOUNTED_MEMORY_BYTES, most_memory};
use crate::job::ledger::Ledger;
use crate::job::plan::show_bytes;
use crate::runtime::context::Context;

/// Records may take one part in so many of the smallest node's memory, of a typical node's disk, and of etcd's quota.
/// etcd needs the rest for old revisions and for half-empty pages.
const MEMORY_PART: u64 = 2;
const DISK_PART: u64 = 4;
const ETCD_PART: u64 = 4;
/// However small the nodes' disks are and however large etcd's is, the room there is within these bounds.
const STORED_BYTES_MIN: u64 = 4 << 20;
const STORED_BYTES_MAX: u64 = 256 << 20;

/// So many loose marks count as if they were packed already, so that `forget` gives a job's room back at once. The rest
/// of what they take, 256 KiB, is within the eighth of the room that no new job gets.
const LOOSE_MARKS_ALLOWED: usize = 128;

const ADVICE: &str = "remove some jobs with `seamline forget`, and give new ones a lifetime with --forget-after";

/// What the records take, as last counted.
#[derive(Default)]
pub struct Budget {
    room: Footprint,
    all: Footprint,
    by_user: BTreeMap<String, Footprint>,
    /// What they take of any node's memory at least.
    pub least_memory: u64,
    /// If that is nearly all that some node has, the amounts.
    node_shortage: Option<String>,
}

impl Budget {
    pub fn count<'a>(cx: &Context, nodes: &Nodes, ledgers: impl Iterator<Item = &'a Ledger>) -> Budget {
        let mut all = Footprint::default();
        let mut by_user: BTreeMap<&str, Footprint> = BTreeMap::new();
        let mut least_memory = 0;
        let mut loose_marks = 0;
        for ledger in ledgers {
            least_memory += Footprint::least_memory(ledger);
            let mut footprint = Footprint::of(ledger, nodes.up.len());
            if ledger.is_forgotten() && !ledger.is_page() && loose_marks < LOOSE_MARKS_ALLOWED {
                loose_marks += 1;
                footprint = Footprint::PACKED_MARK;
            }
            all = all + footprint;
            if let Some(header) = &ledger.header {
                let own = by_user.entry(&header.submission.claim.user).or_default();
                *own = *own + footprint;
            }
        }
        let memory_needed = by_user.values().map(|own| own.memory.saturating_mul(2)).fold(all.memory, u64::max);
        let by_user = by_user.into_iter().map(|(user, own)| (user.to_owned(), own)).collect();
        let node_shortage = node_shortage(&nodes.profiles(), least_memory).filter(|_| !cx.config.is_alone());
        Budget { room: room(cx, &nodes.profiles(), memory_needed), all, by_user, least_memory, node_shortage }
    }

    /// Counts a job that has been admitted since.
    pub fn add(&mut self, user: &str, new: Footprint) {
        self.all = self.all + new;
        let own = self.by_user.entry(user.to_owned()).or_default();
        *own = *own + new;
    }

    /// Why there is no room for a new job of this user, if there is none. `idle_memory` is the least that the shards
    /// leave on any node.
    pub fn refusal(&self, user: &str, new: Footprint, idle_memory: u64) -> Option<String> {
        let room = self.room.part(7, 8);
        let beside_shards = self.all.memory.max(UNCOUNTED_MEMORY_BYTES).saturating_add(idle_memory);
        let room_for_all = Footprint { memory: room.memory.min(beside_shards), ..room };
        let shortage = self.shortage(user, new, room_for_all, room.part(1, 2))?;
        Some(format!("the cluster has no room to remember this job: {shortage}; {ADVICE}"))
    }

    /// Why this user's jobs may save no further round, if they may not.
    pub fn pause(&self, user: &str) -> Option<String> {
        let shortage = self.shortage(user, Footprint::default(), self.room, self.room.part(1, 2));
        let shortage = shortage.or_else(|| self.node_shortage.clone())?;
        Some(format!("the cluster has no room to remember further rounds: {shortage}; cancel it, or {ADVICE}"))
    }

    fn shortage(&self, user: &str, new: Footprint, room_for_all: Footprint, room_for_one: Footprint) -> Option<String> {
        let own = self.by_user.get(user).copied().unwrap_or_default();
        excess(own + new, room_for_one)
            .map(|excess| format!("the jobs of {user} need {excess} to one user"))
            .or_else(|| excess(self.all + new, room_for_all).map(|excess| format!("all jobs need {excess}")))
    }

    /// A node as a job that is placed finds it: without the memory that the records take.
    pub fn memory_left(&self, node: &Profile) -> u64 {
        node.memory.saturating_sub(self.all.memory.saturating_sub(UNCOUNTED_MEMORY_BYTES))
    }

    /// The same for a job that is to be admitted. It has a margin, so that it still fits once it has records itself.
    pub fn memory_to_offer(&self, node: &Profile, new: Footprint) -> u64 {
        node.memory.saturating_sub((self.all + new).memory.saturating_sub(UNCOUNTED_MEMORY_BYTES / 2))
    }
}

/// `memory_needed` is the room in which no user's jobs would have to pause.
fn room(cx: &Context, nodes: &[&Profile], memory_needed: u64) -> Footprint {
    // One process has one job, and neither etcd nor anybody to leave room for.
    if cx.config.is_alone() {
        return Footprint { memory: u64::MAX, stored: u64::MAX };
    }
    let mut memories: Vec<u64> = nodes.iter().map(|it| (it.memory / MEMORY_PART).max(UNCOUNTED_MEMORY_BYTES)).collect();
    memories.sort_unstable();
    // Jobs pause a little beyond the room. Records that are far beyond it were admitted without this node.
    let was_counted = |room: &&u64| memory_needed <= room.saturating_add(**room / 8);
    let typical = memories.get(memories.len() / 2);
    let memory = memories[..memories.len() / 2].iter().find(was_counted).or(typical).copied().unwrap_or(u64::MAX);
    // A node dies of too little memory, but can do without a disk. So one full disk does not count for all.
    let mut disks: Vec<u64> = nodes.iter().map(|node| node.disk).collect();
    disks.sort_unstable();
    let disk = disks.get(disks.len() / 2).copied().unwrap_or(u64::MAX);
    Footprint {
        memory,
        stored: (disk / DISK_PART).clamp(STORED_BYTES_MIN, STORED_BYTES_MAX).min(cx.etcd_quota / ETCD_PART),
    }
}

/// Says so if the records take over seven eighths of what would [end a node](Context::require_memory_for_records).
fn node_shortage(nodes: &[&Profile], needed: u64) -> Option<String> {
    let smallest = nodes.iter().min_by_key(|node| node.memory)?;
    let room = most_memory(smallest) / 8 * 7;
    (needed > room).then(|| {
        let (name, needed, room) = (&smallest.name, show_bytes(needed), show_bytes(room));
        format!("all jobs need {needed} in the memory of {name}, and {room} are available until it has more --memory")
    })
}

fn excess(needed: Footprint, room: Footprint) -> Option<String> {
    let (needed, room, place) = if needed.memory > room.memory {
        (needed.memory, room.memory, "in each node's memory")
    } else {
        (needed.stored, room.stored, "in etcd and on each node's disk")
    };
    (needed > room).then(|| format!("{} {place}, and {} are available", show_bytes(needed), show_bytes(room)))
}
