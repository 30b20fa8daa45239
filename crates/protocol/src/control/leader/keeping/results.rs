//! Jobs that have shrunk to their [results](crate::job::result) and a [summary](crate::job::rounds::Summary).
//!
//! A job is *archived* once the result of each of its shards is in the store, or on as many machines as there are
//! replicas. From then on it has no slots, no logs and no rounds, and the leader knows only which ranges of its shards
//! each node holds. That is enough to tell clients' nodes where to read, and to have a lost copy made again from another.
//!
//! If every copy of some result is gone and a client asks for it, the job is rewound. The new run is decided again
//! from round 0 and checked against the summary's digest. It takes the old run's place only once its own results are
//! all stored, so a run that fails costs nothing that was left.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_model::Round;

use super::Checks;
use super::disks::{Disks, Fitness, GROUP};
use crate::api::{Address, JobId, Recomputed};
use crate::codec::mix;
use crate::control::leader::jobs::{Copies, Jobs};
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::ShardSet;
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::transport::message::Message;

/// Archives a job that has retired, if all its results are stored.
pub fn archive_if_stored(cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, id: JobId) {
    let job = &jobs[id];
    let (Some(plan), run) = (job.plan(), job.committed.run()) else { return };
    if !job.retired || !job.is_committed() {
        return;
    }
    // The present number, whatever it was when the job was planned: so many replicas are about to discard their logs.
    let disks = Disks::new(cx, nodes, id, &plan, true);
    // Only a node that knows itself to be a shard's replica counts. Any other may yet obey an order to discard its copy.
    let knows_slots = |peer: &Peer| peer.view.unwrap_or(0) >= job.replicas_version;
    let is_stored = |of: ShardId| {
        let replicas = nodes.view().replica_places(of).iter().copied();
        let counts = |peer: &Peer| peer.holds_result(of) && knows_slots(peer);
        let holders = replicas.filter(|place| nodes.up.get(place).is_some_and(counts));
        keepers_among(&disks, holders).len() == disks.replicas
    };
    let has_results = || match plan.store {
        Some(_) => job.in_store.has_results || !job.committed.has_results_to_store(),
        None => (0..plan.shards).map(|shard| run.shard(shard)).all(is_stored),
    };
    if job.committed.len() > 0 && !(job.verified && has_results()) {
        return;
    }
    let draft = &mut jobs.edit(id).expect("it was there just now").draft;
    if draft.is_archived() {
        cx.log(format!("job {id}: {} shards were recomputed, and match the digest", plan.shards));
        let recomputed = Recomputed { shards: plan.shards, round: draft.len() - 1 };
        draft.update(|state| {
            state.recomputed.push(recomputed);
            state.caught_up = state.rewinds;
        });
    } else {
        cx.log(format!("job {id} is archived"));
        draft.archive();
    }
}

/// For each node that is to get some results of a run, the nodes to copy them from.
#[derive(Default)]
pub struct Orders(BTreeMap<Place, BTreeMap<Place, ShardSet>>);

impl Orders {
    pub fn add(&mut self, shard: Shard, source: Place, target: Place) {
        self.0.entry(target).or_default().entry(source).or_default().insert(shard);
    }

    pub fn send(self, cx: &mut Context, nodes: &Nodes, run: RunId) {
        for (target, sources) in self.0 {
            let sources = sources.into_iter().map(|(source, shards)| (nodes.address(source).clone(), shards));
            cx.send(nodes.address(target), Message::CopyResults(run, sources.collect()));
        }
    }
}

/// How an archived job's results lie.
pub struct Finding {
    /// Each is on as many machines as it should be, and on no more.
    pub is_settled: bool,
    pub has_spares: bool,
}

/// Has each result of an archived job copied to enough machines, and any spare copy dropped from the fullest disk.
pub fn repair(cx: &mut Context, nodes: &mut Nodes, disks: &mut Disks, jobs: &mut Jobs, id: JobId) -> Finding {
    let (run, shards) = (jobs[id].committed.run_with_results(), jobs[id].plan().map_or(0, |plan| plan.shards));
    let mut orders = Orders::default();
    let mut surplus: BTreeMap<Place, ShardSet> = BTreeMap::new();
    let (mut checks, mut is_settled, mut is_lost, mut has_spares) = (Checks::default(), true, false, false);
    // The holders of the last shard that had too few, its group, and the nodes that are to join them.
    let mut last_choice: Option<(Vec<Place>, Shard, Vec<Place>)> = None;
    for (shard, mut holders) in (0..).zip(replicas_by_shard(nodes, run, shards)) {
        let lengths = holders.iter().filter_map(|place| nodes.up[place].result_bytes.get(&run));
        let bytes = lengths.copied().min().unwrap_or(0);
        if holders.len() > disks.replicas {
            holders.sort_by_key(|&place| disks.fullness(place));
        }
        let keepers = keepers_among(disks, holders.iter().copied());
        is_settled &= keepers.len() == disks.replicas && holders.len() == keepers.len();
        if holders.is_empty() {
            is_lost = true;
        } else if keepers.len() < disks.replicas {
            let (group, seed) = (shard / GROUP, mix(id.0, (shard / GROUP).into()));
            last_choice.take_if(|(holders, of, _)| (&*holders, *of) != (&keepers, group));
            let (.., targets) = last_choice.get_or_insert_with(|| {
                let mut all = keepers.clone();
                while let Some(target) = disks.choose(&all, bytes, seed).filter(|_| all.len() < disks.replicas) {
                    all.push(target);
                }
                (keepers.clone(), group, all.split_off(keepers.len()))
            });
            // Sources take turns, in case one cannot be reached or cannot read its disk.
            let source = holders[mix(cx.now.as_secs(), group.into()) as usize % holders.len()];
            for &target in &*targets {
                orders.add(shard, source, target);
                *disks.room(target) = disks.room(target).with(bytes);
            }
        } else if holders.len() > keepers.len() {
            has_spares = true;
            if !checks.are_read(cx, nodes, &keepers, run.shard(shard)) {
                // By the next look, another disk may be the fullest.
                checks.are_read(cx, nodes, &holders, run.shard(shard));
                continue;
            }
            for &place in holders.iter().filter(|place| !keepers.contains(place)) {
                surplus.entry(place).or_default().insert(shard);
                *disks.room(place) = disks.room(place).without(bytes);
            }
        }
    }
    checks.send(cx, nodes, run);
    orders.send(cx, nodes, run);
    // A node that has yet to confirm an earlier order may have dropped a copy that this one counts on.
    if nodes.up.values().all(|peer| !peer.surplus.contains_key(&run)) {
        for (place, shards) in surplus {
            let Some(peer) = nodes.up.get_mut(&place) else { continue };
            shards.iter().for_each(|shard| peer.dropped.entry(run).or_default().insert(shard));
            peer.surplus.insert(run, shards);
        }
    }
    if jobs[id].draft.is_at_rest()
        && (is_lost || jobs[id].stuck.is_some())
        && let Some(job) = jobs.edit(id)
    {
        job.rewind_if_missed(cx, is_lost, nodes.absence());
    }
    Finding { is_settled, has_spares }
}

/// The first of some holders that can be counted on and are on distinct machines, up to the number of replicas.
fn keepers_among(disks: &Disks, holders: impl IntoIterator<Item = Place>) -> Vec<Place> {
    let mut keepers = Vec::new();
    for place in holders {
        if keepers.len() < disks.replicas && disks.fitness(place) >= Fitness::Full && disks.is_apart(place, &keepers) {
            keepers.push(place);
        }
    }
    keepers
}

/// For each shard of a run, the nodes that are up and have its result.
pub fn replicas_by_shard(nodes: &Nodes, run: RunId, shards: Shard) -> Vec<Vec<Place>> {
    let mut replicas = vec![Vec::new(); shards as usize];
    for (&place, peer) in &nodes.up {
        let Some(held) = peer.results.get(&run) else { continue };
        for shard in held.within(0..shards).iter() {
            replicas[shard as usize].push(place);
        }
    }
    replicas
}

/// The nodes that have the results of some shards.
pub fn locate(nodes: &Nodes, run: RunId, shards: Range<Shard>) -> Vec<(Address, ShardSet)> {
    let mut replicas = Vec::new();
    for (&place, peer) in &nodes.up {
        let held = peer.results.get(&run).map(|held| held.within(shards.clone())).unwrap_or_default();
        if !held.is_empty() {
            replicas.push((nodes.address(place).clone(), held));
        }
    }
    replicas
}

/// The nodes that have logs of some shards which reach the `end`.
pub fn locate_logs(nodes: &Nodes, copies: &Copies, shards: Range<Shard>, end: Round) -> Vec<(Address, ShardSet)> {
    let mut held: BTreeMap<Place, ShardSet> = BTreeMap::new();
    for shard in shards {
        for copy in copies.of(shard).iter().filter(|copy| copy.next >= end && nodes.up.contains_key(&copy.place)) {
            held.entry(copy.place).or_default().insert(shard);
        }
    }
    held.into_iter().map(|(place, shards)| (nodes.address(place).clone(), shards)).collect()
}
