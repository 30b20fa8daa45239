//! Jobs that have shrunk to their [results](crate::result) and a [summary](crate::ledger::Summary).
//!
//! A job is *archived* once the result of each of its shards is on as many machines as there are replicas. From then
//! on it has no slots, no logs and no rounds, and the leader knows only which ranges of its shards each node holds.
//! That is enough to tell clients' nodes where to read, and to have a lost copy made again from another.
//!
//! If every copy of some result is gone and a client asks for it, the job is rewound. The new run is judged again
//! from round 0 and checked against the summary's digest. It takes the old run's place only once its own results are
//! all stored, so a run that fails costs nothing that was left.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Leader;
use super::placement::GROUP;
use crate::codec::mix;
use crate::context::Context;
use crate::message::Message;
use crate::plan::{RunId, Shard};
use crate::result::ShardSet;
use crate::view::Place;
use crate::{Address, JobId, Recomputed};

/// The leader looks at about so many shards of archived jobs in a tick, and counts a job as at least a few hundred.
const SHARDS_PER_TICK: Shard = 1 << 14;
const SHARDS_PER_JOB_MIN: Shard = 256;

/// What it takes for each result of a run to be on enough machines, and on no more.
#[derive(Default)]
struct Repairs {
    /// For each node that is to get some results, the nodes to copy them from.
    copies: BTreeMap<Place, BTreeMap<Place, ShardSet>>,
    surplus: BTreeMap<Place, ShardSet>,
    /// Some result is on too few machines.
    is_short: bool,
    /// Some result is on no node that is up.
    is_lost: bool,
}

impl Leader {
    /// Archives a job that has retired, if all its results are stored.
    pub(super) fn archive_if_stored(&mut self, cx: &mut Context, id: JobId) {
        let job = &self.jobs[&id];
        let (Some(plan), run) = (job.plan(), job.committed.run()) else { return };
        if !job.retired || !job.is_committed() {
            return;
        }
        let is_stored = |holders: Vec<Place>| self.keepers(cx, holders).len() == cx.config.replicas();
        if job.committed.len() > 0 && !(job.verified && self.holders(run, plan.shards).into_iter().all(is_stored)) {
            return;
        }
        let draft = &mut self.jobs.get_mut(&id).expect("it was there just now").draft;
        if draft.is_archived() {
            cx.log(format!("job {id}: {} shards were recomputed, and match the digest", plan.shards));
            draft.fate.recomputed.push(Recomputed { shards: plan.shards, round: draft.len() - 1 });
            draft.fate.caught_up = draft.fate.rewinds;
        } else {
            cx.log(format!("job {id} is archived"));
            draft.archive();
        }
        self.drafted.insert(id);
    }

    /// Has an archived job's results looked at soon. The delay lets one look serve many changes.
    pub(super) fn check_results_soon(&mut self, cx: &Context, id: JobId) {
        self.archive_checks.entry(id).or_insert(cx.now + 2 * cx.config.heartbeat);
    }

    /// Looks at some of the archived jobs that are due.
    pub(super) fn check_results(&mut self, cx: &mut Context) {
        let due = self.archive_checks.iter().filter(|(_, due)| **due <= cx.now);
        let mut due: Vec<_> = due.map(|(&id, &due)| (due, id)).collect();
        due.sort_unstable();
        let mut shards = 0;
        for (_, id) in due {
            if shards >= SHARDS_PER_TICK {
                return;
            }
            self.archive_checks.remove(&id);
            let job = self.jobs.get(&id).filter(|job| job.committed.is_archived() && job.committed.len() > 0);
            let Some((job, plan)) = job.and_then(|job| Some((job, job.plan()?))) else { continue };
            shards += plan.shards.max(SHARDS_PER_JOB_MIN);
            self.repair(cx, job.committed.run_with_results(), plan.shards);
        }
    }

    fn repair(&mut self, cx: &mut Context, run: RunId, shards: Shard) {
        let repairs = self.find_repairs(cx, run, shards);
        if repairs.is_short || !repairs.surplus.is_empty() {
            self.archive_checks.insert(run.job, cx.now + cx.config.failure_timeout);
        }
        for (target, sources) in repairs.copies {
            let sources = sources.into_iter().map(|(source, shards)| (self.address(source).clone(), shards));
            cx.send(self.address(target), Message::CopyResults(run, sources.collect()));
        }
        // A node that has yet to confirm an earlier order may have dropped a copy that this one counts on.
        if self.peers.up.values().all(|peer| !peer.surplus.contains_key(&run)) {
            for (place, shards) in repairs.surplus {
                self.peers.up.entry(place).and_modify(|peer| _ = peer.surplus.insert(run, shards));
            }
        }
        let absence = self.absence();
        let Some(job) = self.jobs.get_mut(&run.job).filter(|job| job.draft.is_at_rest()) else { return };
        job.rewind_if_missed(cx, repairs.is_lost, absence);
        if job.draft.is_rewound() {
            self.drafted.insert(run.job);
        }
    }

    fn find_repairs(&self, cx: &Context, run: RunId, shards: Shard) -> Repairs {
        let mut repairs = Repairs::default();
        // The candidates for a group of shards, best first. Ranking them is dear, and seldom needed.
        let mut ranking: Option<(Shard, Vec<Place>)> = None;
        for (shard, holders) in (0..).zip(self.holders(run, shards)) {
            if holders.is_empty() {
                repairs.is_lost = true;
                repairs.is_short = true;
                continue;
            }
            let keepers = self.keepers(cx, holders.iter().copied());
            if keepers.len() == cx.config.replicas() {
                for &place in holders.iter().filter(|place| !keepers.contains(place)) {
                    repairs.surplus.entry(place).or_default().insert(shard);
                }
                continue;
            }
            repairs.is_short = true;
            let group = shard / GROUP;
            ranking.take_if(|(ranked, _)| *ranked != group);
            let (_, candidates) = ranking.get_or_insert_with(|| (group, self.rank(mix(run.job.0, group.into()))));
            // Sources take turns, in case one cannot be reached or cannot read its disk.
            let source = holders[mix(cx.now.as_secs(), group.into()) as usize % holders.len()];
            let new_keepers = self.keepers(cx, keepers.iter().chain(&*candidates).copied());
            for &target in &new_keepers[keepers.len()..] {
                repairs.copies.entry(target).or_default().entry(source).or_default().insert(shard);
            }
        }
        repairs
    }

    /// For each shard of a run, the nodes that are up and have its result.
    fn holders(&self, run: RunId, shards: Shard) -> Vec<Vec<Place>> {
        let mut holders = vec![Vec::new(); shards as usize];
        for (&place, peer) in &self.peers.up {
            let Some(held) = peer.results.get(&run) else { continue };
            for shard in held.within(0..shards).iter() {
                holders[shard as usize].push(place);
            }
        }
        holders
    }

    /// The first of some nodes that are staying and are on distinct machines, up to the number of replicas.
    fn keepers(&self, cx: &Context, places: impl IntoIterator<Item = Place>) -> Vec<Place> {
        let machine = |place: Place| &self.board.view.members[place as usize].profile.machine;
        let mut keepers: Vec<Place> = Vec::new();
        for place in places {
            if keepers.len() == cx.config.replicas() {
                break;
            }
            if !self.peers.up[&place].leaving && keepers.iter().all(|&keeper| machine(keeper) != machine(place)) {
                keepers.push(place);
            }
        }
        keepers
    }

    /// The nodes that could take a result: those with room to spare first, and otherwise in the order of a hash.
    fn rank(&self, seed: u64) -> Vec<Place> {
        let mut places: Vec<Place> = self.peers.up.iter().filter(|(_, it)| it.is_fit()).map(|(&at, _)| at).collect();
        places.sort_by_cached_key(|&place| {
            let disk = self.board.view.members[place as usize].profile.disk;
            (self.peers.up[&place].disk_used > disk / 4 * 3, mix(seed, place.into()))
        });
        places
    }

    /// Tells a node that is gathering outputs for a client who has the results of some shards.
    pub fn locate(&self, cx: &mut Context, asker: &Address, id: u64, run: RunId, shards: Range<Shard>) {
        let mut holders = Vec::new();
        for (&place, peer) in &self.peers.up {
            let held = peer.results.get(&run).map(|held| held.within(shards.clone())).unwrap_or_default();
            if !held.is_empty() {
                holders.push((self.address(place).clone(), held));
            }
        }
        cx.send(asker, Message::Located(id, holders));
    }

    fn address(&self, place: Place) -> &Address {
        &self.board.view.members[place as usize].profile.address
    }
}
