//! From a round that is durable to its decision: for the first time, or again in a run that was rewound.
//!
//! A round is *durable* once a majority of every shard's replicas have it on disk. It is *saved* only when its decision
//! is in etcd too. A job is *rewound*, and runs again from round 0, if something that was saved is lost and cannot be
//! made again in any other way.
//!
//! Where ledgers [drop](crate::job::ledger::Ledger::drops_decisions) the controller's states and directives, those go
//! to the [nodes' disks](crate::runtime::decisions) instead, and a new round enters the draft only once they are there,
//! and in the store if the job has one.
//!
//! A rewound run of such a job needs every directive from round 0 on, so its rounds are decided again. That needs no
//! agreement, since it can only give the same decisions. But a new leader starts the run over.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Decision, Program, Round};

use super::copies::Copies;
use super::job::{Decided, Job};
use super::loss::Rewind;
use crate::api::JobState;
use crate::control::leader::nodes::{Board, Nodes};
use crate::job::ledger::{DecisionBody, SavedRound};
use crate::job::spending::Spending;
use crate::job::view::{Change, View};
use crate::runtime::context::Context;
use crate::runtime::decisions::Decisions;
use crate::runtime::programs::Programs;
use crate::transport::message::Message;
use crate::transport::message::Sums;

impl Job {
    /// Takes a node's total, if it is for a round that may be under way.
    pub fn add_sums(&mut self, cx: &mut Context, programs: &mut Programs, sums: Sums) {
        let Some(header) = self.committed.header.as_ref().filter(|header| header.plan.has_sums()) else { return };
        let is_near = sums.round.checked_sub(self.frontier).is_some_and(|ahead| ahead < header.plan.window);
        let is_sound = sums.shards.is_sorted_by(|a, b| a < b) && sums.shards.last() < Some(&header.plan.shards);
        if sums.run == self.committed.run()
            && let Some(program) = programs.get(cx, sums.run.job, header).filter(|_| is_near && is_sound)
        {
            self.totals.add(&*program, sums);
        }
    }

    /// Moves the frontier of a rewound run through the rounds that are saved already.
    pub fn catch_up(
        &mut self,
        cx: &mut Context,
        program: Option<&dyn Program>,
        copies: &mut Copies,
        board: &mut Board,
        decisions: &mut Decisions,
    ) {
        while self.frontier < self.committed.len() {
            let (run, round) = (self.committed.run(), self.frontier);
            if self.committed.drops_decisions() {
                let Some(program) = program else { return };
                let Some(decided) = self.decide_round(cx, program, copies, &board.view, decisions, round) else {
                    return;
                };
                if self.committed.is_archived() {
                    board.post(Change::Report(run, decided.decision.report.unwrap_or_default()));
                }
            } else if !self.is_durable(cx.config.quorum(), copies, &board.view, |copy| copy.next > round) {
                return;
            }
            self.frontier = round + 1;
            self.progress = 0;
        }
    }

    /// Decides every new round that has become durable, and drafts those whose decisions are durable too.
    pub fn decide(
        &mut self,
        cx: &mut Context,
        program: &dyn Program,
        copies: &mut Copies,
        nodes: &Nodes,
        decisions: &mut Decisions,
    ) {
        let Some(header) = self.draft.header.clone() else { return };
        while !self.draft.has_ended() && self.draft.failure().is_none() && !self.awaits_store(cx) {
            let is_durable = |body: &Arc<DecisionBody>| {
                is_on_disks(cx, nodes, body) && decisions.in_store.has_all(body.run, body.round)
            };
            if self.decided.front().is_some_and(|first| first.body.as_ref().is_none_or(is_durable))
                && let Some(Decided { decision, digest, .. }) = self.decided.pop_front()
            {
                let elapsed = cx.wall.saturating_sub(header.submitted);
                let Spending { wire_bytes, core_time, requests } = self.total_spending(cx);
                self.draft.push(Arc::new(SavedRound { decision, digest, elapsed, wire_bytes, core_time, requests }));
                continue;
            }
            if self.decided.back().is_some_and(|last| last.decision.ending.is_some()) {
                return;
            }
            let round = self.draft.len() + self.decided.len() as Round;
            let Some(decided) = self.decide_round(cx, program, copies, nodes.view(), decisions, round) else { return };
            self.decided.push_back(decided);
        }
    }

    /// Decides a round, once it is durable and any transient sums have come from the runners. What the ledger would
    /// drop, which is the decision's *body*, is sent to the nodes.
    fn decide_round(
        &mut self,
        cx: &mut Context,
        program: &dyn Program,
        copies: &mut Copies,
        view: &View,
        decisions: &mut Decisions,
        round: Round,
    ) -> Option<Decided> {
        let (plan, run) = (self.plan()?, self.committed.run());
        if !self.is_durable(cx.config.quorum(), copies, view, |copy| copy.vouches_for(round)) {
            return None;
        }
        let recalled = plan.outline.needs.controller_states(round);
        let states: Vec<Bytes> =
            recalled.map(|round| self.controller_state(decisions, round)).collect::<Option<_>>()?;
        let sums = if plan.has_sums() { Some(self.totals.take(cx, view, run, round, plan.shards)?) } else { None };
        let (digest, balance) = copies.digest(round);
        // An archived job has only its last digest, which covers all rounds before.
        let is_as_saved = self.committed.round(round).is_none_or(|saved| saved.digest == digest);
        // Every border that a shard received must be one that its neighbour logged as sent, and the transient sums must
        // stem from the logged records. Otherwise two computations of one round have differed, and the job fails.
        if balance != 0 || !is_as_saved || sums.as_ref().is_some_and(|sums| sums.digest != digest) {
            self.diverged(cx, round);
            return None;
        }
        // The job may yet be cancelled at its last drafted round, and the copies are then checked against that.
        let mut total = copies.partial_sums(program, round, round.min(self.draft.len().saturating_sub(1)));
        if let Some(sums) = sums {
            total = program.merge(&total, &sums.bytes);
        }
        let mut decision: Decision = program.decide(round, &states.concat(), &total);
        let mut body = None;
        if self.committed.drops_decisions() {
            let controller_state = std::mem::take(&mut decision.controller_state);
            let directive = std::mem::take(&mut decision.directive);
            let taken = body.insert(Arc::new(DecisionBody { run, round, digest, controller_state, directive }));
            decisions.publish(cx, view, taken);
            if plan.store.is_some() && !self.committed.is_archived() {
                decisions.in_store.put(cx, &plan, self.frontier, taken);
            }
        }
        Some(Decided { decision, digest, body, at: cx.now })
    }

    fn controller_state(&self, decisions: &Decisions, round: Round) -> Option<Bytes> {
        if !self.committed.drops_decisions() {
            return Some(self.draft.round(round)?.decision.controller_state.clone());
        }
        let body = decisions.get(self.committed.run(), round)?;
        self.draft.round(round).is_none_or(|saved| saved.digest == body.digest).then(|| body.controller_state.clone())
    }

    /// Once a heartbeat, sees to it that new decisions reach enough disks, and that this node has the old ones.
    pub fn repair_decisions(&mut self, cx: &mut Context, nodes: &Nodes, decisions: &mut Decisions) {
        // A rewound run of an archived job is retired once it has caught up, and the nodes then drop its decisions.
        let is_at_work = !self.draft.has_ended() || (self.draft.is_rewound() && !self.retired);
        if !is_at_work || !self.committed.drops_decisions() || cx.now < self.next_repair {
            return;
        }
        self.next_repair = cx.now + cx.config.heartbeat;
        let overdue = cx.now.saturating_sub(cx.config.heartbeat);
        for body in self.decided.iter().filter(|it| it.at < overdue).filter_map(|it| it.body.as_ref()) {
            decisions.insert(body.clone());
            send_to_some(cx, nodes, body);
        }
        if self.fetch_decisions(cx, nodes, decisions) || self.state != JobState::Running {
            self.decisions_lost_since = None;
        } else if nodes.absence().has_lasted(cx, *self.decisions_lost_since.get_or_insert(cx.now)) {
            self.rewind(cx, Rewind::DecisionLost);
        }
    }

    /// Asks for the decisions that this node lacks, and says whether each of them is to be had.
    fn fetch_decisions(&self, cx: &mut Context, nodes: &Nodes, decisions: &mut Decisions) -> bool {
        let run = self.committed.run();
        let mut missing = self.plan().map_or(Vec::new(), |plan| decisions.missing(run, &plan, self.frontier));
        for place in nodes.in_random_order(cx) {
            let held: Vec<Round> = missing.extract_if(.., |round| nodes.up[&place].has_decision(run, *round)).collect();
            if !held.is_empty() {
                cx.send(nodes.address(place), Message::WantDecisions(run, held));
            }
        }
        if self.plan().is_some_and(|plan| plan.store.is_some()) {
            missing.retain(|&round| !decisions.in_store.seek(cx, run, round));
        }
        missing.is_empty()
    }
}

/// Whether as many core machines have a body on disk as it takes to save a shard's round.
fn is_on_disks(cx: &Context, nodes: &Nodes, body: &DecisionBody) -> bool {
    nodes.machines_with(|peer| peer.has_decision(body.run, body.round)) >= cx.config.quorum()
}

/// Sends a body straight to a few nodes that lack it, since the tree has failed to.
fn send_to_some(cx: &mut Context, nodes: &Nodes, body: &Arc<DecisionBody>) {
    let lacks = |place: &_| {
        let peer = &nodes.up[place];
        nodes.profile(*place).role.is_core() && peer.disk_error.is_none() && !peer.has_decision(body.run, body.round)
    };
    for place in nodes.in_random_order(cx).into_iter().filter(lacks).take(cx.config.replicas()) {
        cx.send(nodes.address(place), Message::Decision(body.clone(), None));
    }
}
