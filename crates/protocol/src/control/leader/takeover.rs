//! From winning the leadership to leading: reading etcd, and hearing which copies the nodes have.

use std::collections::BTreeSet;
use std::time::Duration;

use super::jobs::{Jobs, Rewind, Standstill};
use super::nodes::Nodes;
use super::sessions::mark_down;
use crate::api::Address;
use crate::control::follower::CROWD;
use crate::control::leadership::Leadership;
use crate::job::view::{Change, Place, View};
use crate::runtime::context::Context;
use crate::runtime::world::World;

pub struct Takeover {
    /// When the leadership was won, and later when etcd had been read.
    pub began: Duration,
    /// How many core nodes to wait for, if that is known.
    expected: Option<usize>,
    /// The last leader, which is not waited for.
    predecessor: Address,
    /// The nodes that run shards of long jobs, and would lose their unsaved work if they were given up.
    runners: BTreeSet<Place>,
}

/// How many core nodes a new leader should hear from, if anything says so.
fn expected_nodes(cx: &Context, last: &Leadership, view: &View) -> Option<usize> {
    if cx.config.is_alone() {
        return Some(1);
    }
    // The last leader is known to be silent.
    let is_awaited = |address| address != &last.address || address == cx.address();
    let core = view.members.iter().filter(|member| member.profile.role.is_core());
    let awaited = core.filter(|member| member.up && is_awaited(&member.profile.address)).count();
    let counted = last.nodes.saturating_sub(last.workers) as usize;
    // Our view may date from a time when we were cut off, so it can only add to what etcd says.
    let nodes = if view.members.is_empty() { counted } else { awaited.max(counted.saturating_sub(1)) };
    (nodes > 0).then_some(nodes)
}

impl Takeover {
    pub fn new(cx: &Context, last: &Leadership, world: &World) -> Takeover {
        let long_jobs = world.view.jobs.iter().filter(|&(&id, _)| world.plan(id).is_some_and(|plan| plan.is_long));
        Takeover {
            runners: long_jobs.flat_map(|(_, job)| world.view.runners(job.standing.run)).collect(),
            began: cx.now,
            expected: expected_nodes(cx, last, &world.view),
            predecessor: last.address.clone(),
        }
    }

    /// A core node that the last leader counted on has died.
    pub fn do_not_wait_for(&mut self, address: &Address) {
        if let Some(expected) = self.expected.as_mut().filter(|_| *address != self.predecessor) {
            *expected = expected.saturating_sub(1).max(1);
        }
    }

    /// Whether enough nodes have shown what they have. To lead sooner would be safe, but would take
    /// the copies of those that are late for lost, and move the work of late workers.
    pub fn has_gathered(&self, cx: &Context, nodes: &Nodes, jobs: &Jobs) -> bool {
        let (view, up) = (&nodes.board.view, &nodes.up);
        let mut absent = (0..).zip(&view.members).filter(|(place, member)| member.up && !up.contains_key(place));
        // Workers hold no copies, and among many there is always one that has just vanished.
        let lull = cx.since(nodes.absence().last_turnover.max(self.began));
        let have_workers_come = up.len() * 2 > view.members.iter().filter(|member| member.up).count()
            && lull >= if up.len() > CROWD { 2 * cx.config.heartbeat } else { cx.config.heartbeat / 2 };
        let is_none_awaited = absent.all(|(place, member)| {
            let is_dispensable = !member.profile.role.is_core() && !self.runners.contains(&place);
            member.profile.address == self.predecessor || (have_workers_come && is_dispensable)
        });
        let core = nodes.core().count();
        let all_came = self.expected.is_some_and(|expected| core >= expected) && is_none_awaited;
        let most_came = match self.expected {
            Some(expected) => core * 2 > expected,
            None => nodes.machines() >= cx.config.replicas(),
        };
        let is_new_cluster = jobs.iter().next().is_none() && self.expected.is_none();
        let patience = match (most_came, is_new_cluster) {
            (true, true) => 3 * cx.config.heartbeat,
            (true, false) => cx.config.failure_timeout,
            (false, _) => 5 * cx.config.failure_timeout,
        };
        // Those that have not come yet may be standing in line behind the others.
        let are_coming = up.len() > CROWD && cx.since(nodes.absence().last_turnover) < 2 * cx.config.heartbeat;
        let patience = if are_coming { 5 * cx.config.failure_timeout } else { patience };
        let waited = cx.since(self.began) >= patience && !up.is_empty();
        all_came || waited
    }
}

/// Goes on from the last leader's view, as far as that agrees with etcd and with the nodes that have joined.
pub fn resume(cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
    for place in 0..nodes.view().members.len() as Place {
        if !nodes.up.contains_key(&place) {
            mark_down(cx, nodes, jobs, place);
        }
    }
    let standings: Vec<_> = nodes.view().jobs.values().map(|view| view.standing.clone()).collect();
    for standing in standings {
        match jobs.edit(standing.run.job).filter(|job| job.committed.run() == standing.run && job.plan().is_some()) {
            Some(job) => {
                job.frontier = job.frontier.max(standing.frontier.min(job.committed.len()));
                job.progress = if job.frontier == standing.frontier { standing.progress } else { 0 };
                job.retired |= standing.retired && standing.saved == job.committed.len();
            }
            None => nodes.board.post(Change::Remove(standing.run.job)),
        }
    }
    for id in jobs.ids(|_| true) {
        let folded = jobs.copies(jobs[id].draft.run()).map_or(0, |copies| copies.most_folded());
        let Some(job) = jobs.edit(id) else { continue };
        job.standstill = Standstill::since_a_takeover(job);
        let has_results = nodes.up.values().any(|peer| peer.results.contains_key(&job.draft.run()));
        if job.draft.is_rewound() && job.draft.drops_decisions() {
            job.rewind(cx, Rewind::HalfDecided);
        } else if !job.draft.has_ended() && (folded > job.draft.len() || has_results) {
            job.rewind(cx, Rewind::LedgerBehindLogs);
        }
    }
}
