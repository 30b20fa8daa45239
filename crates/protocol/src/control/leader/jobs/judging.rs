//! From a round that is durable to its verdict: for the first time, or again in a run that was rewound.
//!
//! A rewound run needs every directive from round 0 on. Where ledgers [drop](crate::job::ledger::Ledger::drops_verdicts)
//! them, the rounds are judged again. That needs no agreement, since it can only give the same verdicts, so the
//! directives travel in the view and the memos stay with this leader. Its successor has to start over.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Program, Round, Verdict};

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
            if self.committed.drops_verdicts() {
                let judged = program.and_then(|program| self.verdict(cx, program, copies, &board.view, round));
                let Some((Verdict { memo, directive, report, .. }, digest)) = judged else { return };
                // An archived job has only its last digest, which covers all rounds before.
                if self.committed.round(round).is_some_and(|saved| saved.digest != digest) {
                    return self.diverged(cx, round);
                }
                self.memos.insert(round, memo);
                self.memos = self.memos.split_off(&plan.outline.needs.memos(round + 1).start);
                let first = round.saturating_sub(plan.verdicts_kept());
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

    /// Judges every new round that has become durable.
    pub fn judge(&mut self, cx: &mut Context, program: &dyn Program, copies: &mut Copies, view: &View) {
        let Some(header) = self.draft.header.clone() else { return };
        while !self.draft.has_ended()
            && self.draft.fate.failure.is_none()
            && let Some((verdict, digest)) = self.verdict(cx, program, copies, view, self.draft.len())
        {
            let elapsed = cx.wall.saturating_sub(header.submitted);
            let wire_bytes = self.draft.rounds.last().map_or(0, |last| last.wire_bytes);
            let wire_bytes = wire_bytes + std::mem::take(&mut self.wire_bytes);
            self.draft.rounds.push(Arc::new(SavedRound { verdict, is_shed: false, digest, elapsed, wire_bytes }));
        }
    }

    /// A round's verdict and digest, once it is durable and its sums have come.
    fn verdict(
        &mut self,
        cx: &mut Context,
        program: &dyn Program,
        copies: &mut Copies,
        view: &View,
        round: Round,
    ) -> Option<(Verdict, u64)> {
        let (plan, run) = (self.plan()?, self.committed.run());
        if !self.is_durable(cx.config.quorum(), copies, view.slots(run), |copy| copy.vouches_for(round)) {
            return None;
        }
        let memos: Vec<Bytes> = plan.outline.needs.memos(round).map(|round| self.memo(round)).collect::<Option<_>>()?;
        let sums = if plan.has_sums() { Some(self.totals.take(cx, view, run, round, plan.shards)?) } else { None };
        let (digest, balance) = copies.digest(round);
        if balance != 0 || sums.as_ref().is_some_and(|sums| sums.digest != digest) {
            self.diverged(cx, round);
            return None;
        }
        let total = sums.iter().fold(copies.tally(program, round), |tally, sums| program.merge(&tally, &sums.bytes));
        let verdict = program.judge(round, &memos.concat(), &total);
        Some((verdict, digest))
    }

    fn memo(&self, round: Round) -> Option<Bytes> {
        let saved = self.draft.rounds.get(round as usize).filter(|saved| !saved.is_shed);
        saved.map(|saved| &saved.verdict.memo).or(self.memos.get(&round)).cloned()
    }
}
