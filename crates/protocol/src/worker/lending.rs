//! Letting other nodes run this one's tiles, in any round. The other end is the [`helper`](super::helper).
//!
//! A loan is a copy of a pure function's arguments, so nothing changes hands and nothing can be lost. The lender takes
//! whichever result comes first, and calls in a loan that brings none: that is all there is to backups.
//!
//! A helper that is refused is remembered, and is offered work as soon as there is more. So only the first meeting needs
//! the leader. These are the *lifelines* of Saraswat and others, "Lifeline-based global load balancing" (2011).

use std::time::Duration;

use seamline_model::Round;

use super::Worker;
use super::helper::IN_HAND;
use super::run::Run;
use super::schedule::{ROUNDS_FEW, horizon};
use crate::api::Address;
use crate::compute::loan::{Loan, Repayment};
use crate::job::plan::Shard;
use crate::runtime::context::Context;
use crate::runtime::world::World;
use crate::transport::message::{LoanRequest, Message};

/// A loan keeps each of a helper's threads busy for at most this long, unless it is a single tile.
const LOAN_TIME: Duration = Duration::from_millis(200);
/// Less work than this is not worth a helper's messages.
const WORTH_A_HELPER: Duration = Duration::from_millis(20);
/// An offer looks at every shard that has work. So for each so many of them, the next waits this long.
const SHARDS_PER_PAUSE: usize = 128;
const OFFER_PAUSE: Duration = Duration::from_millis(2);
/// A helper is late once it has taken so many times as long as expected, and a heartbeat. But a guess may be wild.
const LATENESS: u32 = 4;
/// A helper that has nothing is forgotten after this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

impl Worker {
    pub fn lend(&mut self, cx: &mut Context, world: &World, helper: &Address, request: LoanRequest) {
        // Tiles that are lent cannot be spilled.
        let has_room = self.bytes() <= self.flood_bytes;
        let memory_is_short = self.memory_is_short();
        let loan = self.run(request.run).and_then(|run| {
            let horizon = horizon(cx, world, run, memory_is_short);
            let is_barred = run.borrowers.0.get(helper).is_some_and(|it| cx.now < it.barred_until);
            let loan = if has_room && !is_barred { run.lend(cx, world, horizon, helper, request) } else { None };
            let borrower = run.borrowers.0.entry(helper.clone()).or_default();
            borrower.awaits_offer = loan.is_none();
            loan
        });
        // The helper is offered those tiles once they have been read back. They may have to be spilled again at once, so
        // that is done only beside a task. Otherwise the helpers' requests could keep the node from ever starting one.
        let spilled = self.run(request.run).and_then(|run| {
            let shard = run.wanted_by_helper.take()?;
            Some((shard, run.runner(shard)?.absent_bytes()))
        });
        let may_recall = !self.tasks.is_empty() && self.moving.is_empty();
        if let Some((shard, _)) = spilled.filter(|(_, bytes)| may_recall && self.bytes() + bytes <= self.room) {
            self.recall(cx, request.run.shard(shard));
        }
        if let Some((shard, _)) = spilled.filter(|_| has_room) {
            let room = self.room;
            self.run(request.run).into_iter().for_each(|run| run.reload(cx, shard, room / 2));
        }
        self.changed |= loan.is_none() && self.reported_backlog > Duration::ZERO;
        cx.send(helper, Message::Loan(request.run, loan));
    }

    pub fn repay(&mut self, cx: &mut Context, world: &World, helper: &Address, paid: Repayment, took: Duration) {
        let Some(run) = self.run(paid.of.run) else { return };
        let (shard, results) = (paid.of.shard, paid.steps.len());
        run.with(shard, |runner| runner.repay(cx, world, paid, Some(helper), took));
        let has_more = run.has_lent(shard, helper);
        if let Some(borrower) = run.borrowers.0.get_mut(helper) {
            borrower.last_contact = cx.now;
            if results > 0 {
                (borrower.spell.tiles, borrower.spell.repaid_at) = (borrower.spell.tiles + results, cx.now);
                borrower.due = cx.now + borrower.patience;
            } else {
                borrower.barred_until = cx.now + cx.config.heartbeat / 5;
            }
            borrower.shards.retain(|&other| other != shard || has_more);
        }
    }

    /// Tells the helpers that were refused, and the leader, of new work that they could share.
    pub(super) fn offer_work(&mut self, cx: &mut Context, world: &World) {
        let memory_is_short = self.memory_is_short();
        for run in self.runs.values_mut() {
            let horizon = horizon(cx, world, run, memory_is_short);
            let frontier = world.view.frontier(run.id);
            if cx.now < run.next_offer || run.last_offer.replace((frontier, horizon)) == Some((frontier, horizon)) {
                continue;
            }
            run.next_offer = cx.now + OFFER_PAUSE * (run.queued.len() / SHARDS_PER_PAUSE) as u32;
            let Some((_, backlog)) = run.backlog(frontier, horizon) else { continue };
            let backlog = backlog / cx.config.profile.threads.max(1);
            self.changed |= backlog > (2 * self.reported_backlog).max(cx.config.heartbeat / 5);
            let wanted = backlog.div_duration_f64(WORTH_A_HELPER) as usize;
            for (helper, borrower) in run.borrowers.0.iter_mut().filter(|(_, it)| it.awaits_offer).take(wanted) {
                (borrower.awaits_offer, borrower.last_contact) = (false, cx.now);
                cx.send(helper, Message::HasWork(run.id));
            }
        }
    }
}

impl Run {
    /// Whether a shard's tiles are quicker to send there and back than to advance. Dense states are not.
    pub fn may_lend(&self, shard: Shard) -> bool {
        let Some((runner, queue)) = self.runner(shard).and_then(|runner| Some((runner, runner.queue()?))) else {
            return false;
        };
        // A helper's threads would be beyond the job's cap.
        if self.header.submission.cores_max.is_some() {
            return false;
        }
        // It is soon over, and would leave the tiles divided for round 1.
        if runner.next == 0 && self.header.plan.shares_input() {
            return false;
        }
        let tile_bytes =
            self.tile_bytes_of(shard).max(runner.absent_bytes()) / self.header.plan.tiles(shard).len() as u64;
        // In round 1 a tile is lent without a state, and may come back with a dense one.
        let bytes = tile_bytes.max(if runner.next == 1 { self.first_state_bytes } else { 0 }) * queue.waiting() as u64;
        let time = self.speed(runner.next).time(queue.cost());
        bytes as f64 <= time.as_secs_f64() * self.loan_bytes_per_second as f64
    }

    /// The oldest round before a horizon that has tiles to lend, and one thread's time for those.
    pub fn backlog(&self, frontier: Round, horizon: Round) -> Option<(Round, Duration)> {
        let is_due = |round, shard| round <= frontier || self.runner(shard).is_some_and(|runner| !runner.is_steady());
        let lendable =
            self.queued.range(..(horizon, 0)).filter(|&&(round, shard)| is_due(round, shard) && self.may_lend(shard));
        let &(round, _) = lendable.clone().next()?;
        let queues = lendable.take_while(|it| it.0 == round).filter_map(|&(_, shard)| self.runner(shard)?.queue());
        Some((round, self.speed(round).time(queues.map(|queue| queue.cost()).sum())))
    }

    fn has_lent(&self, shard: Shard, helper: &Address) -> bool {
        self.runner(shard).and_then(|runner| runner.queue()).is_some_and(|queue| queue.lent_to(helper).next().is_some())
    }

    /// A loan, if the helper would get to its tiles sooner than they would be run without it.
    fn lend(
        &mut self,
        cx: &mut Context,
        world: &World,
        horizon: Round,
        helper: &Address,
        asked: LoanRequest,
    ) -> Option<Loan> {
        let (round, backlog) = self.backlog(world.view.frontier(self.id), horizon)?;
        let (threads, own_threads) = (asked.threads.max(1), cx.config.profile.threads.max(1));
        let others =
            self.borrowers.at_work() - u32::from(self.borrowers.0.get(helper).is_some_and(|it| !it.shards.is_empty()));
        let time_left = backlog / own_threads / (1 + others);
        // Most jobs end within a few rounds, and then work done ahead is wasted. In a long job it is not, and it is what
        // lets a brief freeze pass unnoticed.
        let is_urgent = world.view.frontier(self.id) <= ROUNDS_FEW || time_left > 2 * cx.config.heartbeat;
        let own_work = asked.own_work.filter(|&(own, time)| own <= round || (time > IN_HAND && !is_urgent));
        let busy = asked.busy.saturating_add(own_work.map_or(Duration::ZERO, |(_, time)| time));
        if backlog / own_threads < WORTH_A_HELPER || time_left < busy {
            return None;
        }

        let speed = self.speed(round);
        let slowness = (f64::from(asked.slowness_percent) / 100.0).clamp(1.0, 1000.0);
        // Loans shrink towards the end of the work, so that all finish together.
        let time = LOAN_TIME.min((time_left - busy) / 3).mul_f64(f64::from(threads) / slowness);
        let most = speed.cost(time).max(1);
        self.claim(cx.now, round, Some(helper), most);
        let (shard, tiles) = self.territory(round, Some(helper)).next().map(|it| (it.shard, it.tiles))?;
        if !self.runner(shard)?.has_tiles() {
            self.wanted_by_helper = Some(shard);
            return None;
        }
        // A slow helper would keep everybody waiting for a dear tile.
        let first = self.runner(shard)?.queue()?.among(tiles.clone()).next().map(|it| speed.time(it.due.cost))?;
        if busy + first.mul_f64(slowness - 1.0) > time_left {
            return None;
        }
        self.borrowers.0.entry(helper.clone()).or_default().end_idle_spell(cx.now);
        let upcoming = self.announce(round, Some(helper), threads as usize);
        let mut loan = Loan { upcoming, ..self.with(shard, |runner| runner.lend(cx, tiles, most, Some(helper)))?? };
        for (due, _) in &mut loan.tiles {
            due.cost = speed.time(due.cost).as_micros() as u64;
        }

        let dearest = Duration::from_micros(loan.tiles.iter().map(|(due, _)| due.cost).max()?);
        let patience = (dearest * LATENESS + cx.config.heartbeat).min(2 * cx.config.failure_timeout);
        let borrower = self.borrowers.0.entry(helper.clone()).or_default();
        if borrower.shards.is_empty() {
            (borrower.due, borrower.patience) = (cx.now + busy.min(cx.config.failure_timeout) + patience, patience);
        }
        borrower.patience = borrower.patience.max(patience);
        borrower.last_contact = cx.now;
        borrower.shards.insert(shard);
        Some(loan)
    }

    /// Calls in the loans that are late. A helper may just have met a dear tile, so it gets longer while this node has
    /// other work of that round.
    pub fn review_loans(&mut self, cx: &Context, world: &World) {
        let mut borrowers = std::mem::take(&mut self.borrowers.0);
        for (helper, borrower) in &mut borrowers {
            borrower.shards.retain(|&shard| self.has_lent(shard, helper));
            let Some(late) = cx.now.checked_sub(borrower.due) else { continue };
            let is_down = || world.view.members.iter().all(|it| !it.up || it.profile.address != *helper);
            for shard in borrower.shards.clone() {
                let round = self.runner(shard).map_or(0, |runner| runner.next);
                let has_other_work = self.queued.first().is_some_and(|&(oldest, _)| oldest <= round);
                if !has_other_work || late > 2 * cx.config.failure_timeout || is_down() {
                    self.with(shard, |runner| runner.call_in(helper));
                    self.territories.take_from(helper);
                    borrower.shards.remove(&shard);
                }
            }
        }
        borrowers.retain(|_, it| !it.shards.is_empty() || cx.since(it.last_contact) < FORGOTTEN_AFTER);
        self.borrowers.0 = borrowers;
    }
}
