//! A worker's two ends of a [loan](super::helper).

use seamline_model::Round;

use super::helper::Helper;
use super::run::Run;
use super::runner::{NextStep, Runner};
use super::schedule::directive_if_due;
use super::{Owner, Worker};
use crate::api::Address;
use crate::compute::loan::{Loan, Repayment};
use crate::compute::task::Work;
use crate::job::plan::{RunId, Shard};
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Appetite, Message};

/// A loan is as much work as this many tasks, but no more than this part of what a shard has left.
const LOAN_TASKS: usize = 3;
const LOAN_SHARE: usize = 4;

impl Worker {
    pub fn lend(&mut self, cx: &mut Context, world: &World, helper: &Address, run: RunId) {
        let loan = self.make_loan(cx, world, run);
        self.changed |= loan.is_none();
        cx.send(helper, Message::Loan(loan));
    }

    fn make_loan(&mut self, cx: &mut Context, world: &World, id: RunId) -> Option<Loan> {
        let round = world.view.standing(id).filter(|standing| standing.is_running())?.frontier;
        let run = self.run(id)?;
        let (next_step, shard) = shard_to_lend(run, round)?;
        let directive = directive_if_due(world, run, round, false)?;
        // The helper has one loan to finish first, and may be half as fast.
        let tiles = LOAN_TASKS * run.limits(round).asked;
        let due = cx.now + run.ask_time(round).mul_f64(4.0 * tiles as f64) + cx.config.heartbeat / 2;
        run.with(shard, |runner| {
            if next_step == NextStep::Begin {
                runner.begin(cx, world, directive);
            }
            runner.lend(cx, LOAN_SHARE, tiles, Some(due))
        })?
    }

    pub fn repay(&mut self, cx: &mut Context, world: &World, paid: Repayment) {
        if let Some(run) = self.run(paid.of.run) {
            let time = run.ask_time(paid.round);
            run.with(paid.of.shard, |runner| runner.repay(cx, world, paid, time));
        }
    }

    /// Takes the leader's hint of whom to help, if we are free and have the memory.
    pub fn help(&mut self, cx: &Context, world: &World, run: RunId, lender: &Address) {
        let header = world.ledger(run.job).and_then(|ledger| ledger.header.clone());
        let free = cx.job_memory().saturating_sub(self.bytes());
        if let Some(header) = header.filter(|header| header.plan.task_memory() <= free && lender != cx.address()) {
            self.helper.serve(run, header, lender.clone());
        }
    }

    pub fn borrow(&mut self, cx: &Context, lender: Address, loan: Option<Loan>) {
        self.changed |= self.helper.take(cx, lender, loan);
    }

    fn is_behind(&self, world: &World) -> bool {
        let running = |run: &Run| world.view.standing(run.id).filter(|standing| standing.is_running());
        self.runs.values().any(|run| running(run).is_some_and(|standing| run.is_behind(standing.frontier)))
    }

    pub fn appetite(&self, world: &World) -> Appetite {
        if self.helper.lender.is_some() || self.is_behind(world) {
            Appetite::None
        } else if self.tasks.values().any(|task| matches!(task.owner, Owner::Runner(_))) {
            Appetite::Ahead
        } else {
            Appetite::Idle
        }
    }

    pub(super) fn work_off_loan(&mut self, cx: &mut Context, programs: &mut Programs) -> Option<()> {
        let (lender, header, loan) = self.helper.loans.pop_front()?;
        let (of, tiles) = (loan.of, header.plan.tiles(loan.of.shard));
        let program = programs.get(cx, of.run.job, &header)?;
        if loan.tiles.iter().all(|&(index, _)| (index as usize) < tiles.len()) {
            let work = Work::Advance { first: tiles.start, loan, awake_max: usize::MAX, upcoming: None };
            self.start(cx, of, Owner::Lender(lender), program, work);
        }
        Some(())
    }

    /// Asks for the next loan, unless there is work of our own again or the job is over.
    pub(super) fn keep_helping(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) {
        self.helper.loans.retain(|(.., loan)| world.end(loan.of.run.job).is_none());
        let behind = self.is_behind(world);
        self.changed |= std::mem::replace(&mut self.was_behind, behind) && !behind;
        match &self.helper.lender {
            Some(_) if behind => self.helper.lender = None,
            Some(lender) if world.end(lender.run.job).is_some() => self.helper = Helper::default(),
            Some(lender) if programs.get(cx, lender.run.job, &lender.header).is_some() => self.helper.ask(cx),
            _ => {}
        }
    }
}

/// The shard that we would get to last. One that helpers have begun is finished first, so that few are half done.
fn shard_to_lend(run: &Run, round: Round) -> Option<(NextStep, Shard)> {
    let ready = run.ready.range((round, NextStep::Continue, 0)..=(round, NextStep::Begin, Shard::MAX)).rev();
    let may_lend = |&(_, shard): &(NextStep, Shard)| run.runner(shard).is_some_and(Runner::may_lend);
    let mut last_first = ready.map(|&(_, next_step, shard)| (next_step, shard)).filter(may_lend);
    // The first of the begun shards is the one that our own threads are on.
    let mut begun = last_first.clone().filter(|&(next_step, _)| next_step == NextStep::Continue);
    begun.next().filter(|_| begun.next().is_some()).or_else(|| last_first.next())
}
