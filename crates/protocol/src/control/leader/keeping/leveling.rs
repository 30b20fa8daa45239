//! Moving results from crowded disks to far emptier ones, such as that of a machine which has been replaced.
//!
//! A move is only an order to make one more copy. That leaves a spare one, which [goes](super::results) as any other
//! does. So nothing has to be remembered of a move, and no fault in its midst can cost a copy.
//!
//! The leader knows only the mean length of a run's results. A longer one can make its target the fullest holder, which
//! then drops it. So no result is moved to a node that has dropped it before.

use std::collections::BTreeMap;
use std::time::Duration;

use super::SHARDS_PER_PASS;
use super::disks::Disks;
use super::results::{Orders, replicas_by_shard};
use crate::api::JobId;
use crate::control::leader::jobs::Jobs;
use crate::control::leader::nodes::Nodes;
use crate::job::plan::{Plan, RunId, Shard};
use crate::job::room::Room;
use crate::job::view::Place;
use crate::runtime::context::Context;

#[derive(Default)]
pub struct Leveler {
    last_pass: Duration,
    last_spares: Duration,
    /// The job at which the last pass had done its share of work.
    stopped_at: Option<JobId>,
}

impl Leveler {
    /// Some disks are about to be emptier than they look.
    pub fn await_spares(&mut self, cx: &Context) {
        self.last_spares = cx.now;
    }

    /// Orders some moves among the jobs that need no repair, if it is time.
    pub fn run(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &Jobs, is_settled: impl Fn(JobId) -> bool) {
        let pause = cx.config.failure_timeout;
        if cx.since(self.last_pass) < if cx.since(self.last_spares) < pause / 2 { 8 * pause } else { pause } {
            return;
        }
        self.last_pass = cx.now;
        nodes.up.values_mut().for_each(|peer| peer.dropped.retain(|run, _| jobs.get(run.job).is_some()));
        let fit = nodes.core().filter(|(_, peer)| peer.is_fit());
        let mut rooms: BTreeMap<Place, Room> = fit.map(|(place, peer)| (place, peer.room_without_surplus())).collect();
        if !is_uneven(&rooms) {
            return;
        }
        let (first, mut work) = (self.stopped_at.take(), 0);
        for (id, job) in jobs.iter().filter(|&(id, _)| Some(id) >= first && is_settled(id)) {
            let is_at_rest = job.committed.is_archived() && !job.committed.is_rewound();
            let Some(plan) = job.plan().filter(|plan| is_at_rest && plan.store.is_none()) else { continue };
            if work >= SHARDS_PER_PASS {
                self.stopped_at = Some(id);
                return;
            }
            work += plan.shards + rooms.len() as Shard;
            level(cx, nodes, &mut rooms, job.committed.run_with_results(), &plan);
        }
    }
}

fn is_uneven(rooms: &BTreeMap<Place, Room>) -> bool {
    let fullest = rooms.values().max_by_key(|room| room.crowding());
    fullest.is_some_and(|fullest| rooms.values().any(|&other| fullest.should_pass_on(1, other)))
}

/// Has each result of a run copied to the emptiest disk that lacks it, if its fullest holder should pass it on.
fn level(cx: &mut Context, nodes: &Nodes, rooms: &mut BTreeMap<Place, Room>, run: RunId, plan: &Plan) {
    let (disks, mut orders) = (Disks::new(cx, nodes, run.job, plan, true), Orders::default());
    for (shard, mut others) in (0..).zip(replicas_by_shard(nodes, run, plan.shards)) {
        if others.len() != disks.replicas || others.iter().any(|place| !rooms.contains_key(place)) {
            continue;
        }
        others.sort_by_key(|place| rooms[place].crowding());
        let Some(source) = others.pop() else { continue };
        let bytes = nodes.up[&source].result_bytes.get(&run).copied().unwrap_or(0);
        let from = rooms[&source];
        let targets =
            rooms.iter().filter(|&(&place, &to)| disks.is_willing(place, &others) && from.should_pass_on(bytes, to));
        let has_dropped = |place| nodes.up[place].dropped.get(&run).is_some_and(|shards| shards.contains(shard));
        let targets = targets.filter(|&(place, _)| !has_dropped(place));
        if let Some((&target, &to)) = targets.min_by_key(|(_, room)| room.crowding()) {
            orders.add(shard, source, target);
            rooms.extend([(source, from.without(bytes)), (target, to.with(bytes))]);
        }
    }
    orders.send(cx, nodes, run);
}
