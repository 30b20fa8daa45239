//! From a round that is durable to its decision: for the first time, or again in a run that was rewound.
//!
//! A round is *durable* once a majority of every shard's replicas have it on disk. It is *saved* only when its decision
//! is in etcd too. A job is *rewound*, and runs again from round 0, if no copy of some shard reaches the last saved
//! round and its neighbours' logs cannot make it again.
//!
//! A rewound run needs every directive from round 0 on. Where ledgers
//! [drop](crate::job::ledger::Ledger::drops_decisions) them, the rounds are decided again. That needs no agreement,
//! since it can only give the same decisions, so the directives travel in the view and the controller states stay with
//! this leader. Its successor has to start over.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Decision, Program, Round};

use super::copies::Copies;
use super::job::Job;
use crate::control::leader::nodes::Board;
use crate::job::ledger::SavedRound;
use crate::job::view::{Change, View};
use crate::runtime::context::Context;

impl Job {
    /// Moves the frontier of a rewound run through the rounds that are saved already.
    pub fn catch_up(
        &mut self,
        cx: &mut Context,
        program: Option<&dyn Program>,
        copies: &mut Copies,
        board: &mut Board,
    ) {
        let Some(plan) = self.plan() else { return };
        while self.frontier < self.committed.len() {
            let (run, round) = (self.committed.run(), self.frontier);
            if self.committed.drops_decisions() {
                let decided = program.and_then(|program| self.decision(cx, program, copies, &board.view, round));
                let Some((Decision { controller_state, directive, report, .. }, digest)) = decided else { return };
                // An archived job has only its last digest, which covers all rounds before.
                if self.committed.round(round).is_some_and(|saved| saved.digest != digest) {
                    return self.diverged(cx, round);
                }
                self.controller_states.insert(round, controller_state);
                self.controller_states =
                    self.controller_states.split_off(&plan.outline.needs.controller_states(round + 1).start);
                let first = if plan.sheds() { round.saturating_sub(plan.decisions_kept()) } else { 0 };
                board.post(Change::Directive { run, round, directive, first });
                if self.committed.is_archived() {
                    board.post(Change::Report(run, report.unwrap_or_default()));
                }
            } else if !self.is_durable(cx.config.quorum(), copies, board.view.slots(run), |copy| copy.next > round) {
                return;
            }
            (self.frontier, self.progress) = (round + 1, 0);
        }
    }

    /// Decides every new round that has become durable, and adds it to the draft. The committer takes it from there to
    /// etcd.
    pub fn decide(&mut self, cx: &mut Context, program: &dyn Program, copies: &mut Copies, view: &View) {
        let Some(header) = self.draft.header.clone() else { return };
        while !self.draft.has_ended()
            && self.draft.fate.failure.is_none()
            && let Some((decision, digest)) = self.decision(cx, program, copies, view, self.draft.len())
        {
            let elapsed = cx.wall.saturating_sub(header.submitted);
            let wire_bytes = self.draft.rounds.last().map_or(0, |last| last.wire_bytes);
            let wire_bytes = wire_bytes + std::mem::take(&mut self.wire_bytes);
            self.draft.rounds.push(Arc::new(SavedRound { decision, is_shed: false, digest, elapsed, wire_bytes }));
        }
    }

    /// A round's decision and digest, once it is durable and any transient sums have come from the runners.
    fn decision(
        &mut self,
        cx: &mut Context,
        program: &dyn Program,
        copies: &mut Copies,
        view: &View,
        round: Round,
    ) -> Option<(Decision, u64)> {
        let (plan, run) = (self.plan()?, self.committed.run());
        if !self.is_durable(cx.config.quorum(), copies, view.slots(run), |copy| copy.vouches_for(round)) {
            return None;
        }
        let controller_states: Vec<Bytes> = plan
            .outline
            .needs
            .controller_states(round)
            .map(|round| self.controller_state(round))
            .collect::<Option<_>>()?;
        let sums = if plan.has_sums() { Some(self.totals.take(cx, view, run, round, plan.shards)?) } else { None };
        let (digest, balance) = copies.digest(round);
        // Every border that a shard received must be one that its neighbour logged as sent, and the transient sums must
        // stem from the logged records. Otherwise two computations of one round have differed, and the job fails.
        if balance != 0 || sums.as_ref().is_some_and(|sums| sums.digest != digest) {
            self.diverged(cx, round);
            return None;
        }
        let total = sums
            .iter()
            .fold(copies.partial_sums(program, round), |partial_sums, sums| program.merge(&partial_sums, &sums.bytes));
        let decision = program.decide(round, &controller_states.concat(), &total);
        Some((decision, digest))
    }

    fn controller_state(&self, round: Round) -> Option<Bytes> {
        let saved = self.draft.rounds.get(round as usize).filter(|saved| !saved.is_shed);
        saved.map(|saved| &saved.decision.controller_state).or(self.controller_states.get(&round)).cloned()
    }
}
