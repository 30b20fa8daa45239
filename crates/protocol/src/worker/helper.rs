//! Working for other nodes. One that is about to run out of work asks for a [loan](super::lending), early enough to fetch
//! its input meanwhile, and stays with that lender until it is refused.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Round, TileId};

use super::runner::LOAN_BYTES_MAX;
use super::speed::Speed;
use super::{Owner, Worker};
use crate::api::{Address, JobId};
use crate::compute::loan::{Loan, Repayment};
use crate::compute::task::Work;
use crate::job::ledger::Header;
use crate::job::plan::RunId;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Appetite, LoanRequest, Message};

/// A node asks for work once it has less than this waiting for each thread, beyond the next task.
pub const IN_HAND: Duration = Duration::from_millis(200);
/// After so many refusals within a heartbeat, the leader's word on who has work is out of date.
const REFUSALS_MAX: usize = 4;
const LENDERS_MAX: usize = 8;

/// A node that is said to have work to spare.
struct Lender {
    run: RunId,
    header: Arc<Header>,
    address: Address,
    /// It has refused while this node was busy, and is asked again once that is down to this.
    busy_max: Duration,
    /// When it was named, or last lent.
    since: Duration,
}

struct Borrowed {
    lender: Address,
    header: Arc<Header>,
    /// What is left of it. Its costs are the lender's times.
    loan: Loan,
    turn_at: Duration,
}

#[derive(Default)]
pub struct Helper {
    /// The first is asked first.
    lenders: VecDeque<Lender>,
    /// The request that is out: to whom, when it was sent, and how busy this node was then.
    asked: Option<(Address, Duration, Duration)>,
    loans: VecDeque<Borrowed>,
    /// When a task was last taken from those, or there were none.
    last_served: Duration,
    /// The nodes that had nothing to lend within the last heartbeat. The leader may go on naming them for that long.
    refusals: Vec<(Address, Duration)>,
    speed: Speed,
}

impl Helper {
    /// Those of the jobs that it works on, or is about to.
    pub fn headers(&self) -> impl Iterator<Item = &Arc<Header>> {
        self.loans.iter().map(|it| &it.header).chain(self.lenders.iter().map(|it| &it.header))
    }

    pub fn has_loan_from(&self, lender: &Address) -> bool {
        self.loans.iter().any(|borrowed| borrowed.lender == *lender)
    }

    pub fn bytes(&self) -> u64 {
        self.loans.iter().map(|it| it.loan.bytes()).sum()
    }

    /// The oldest round of which it has a job's tiles.
    pub fn round_of(&self, job: JobId) -> Option<Round> {
        self.loans.iter().filter(|it| it.loan.of.run.job == job).map(|it| it.loan.round).min()
    }

    pub fn repay(&mut self, cx: &mut Context, lender: &Address, paid: Repayment, took: Duration) {
        self.speed.note(took, &paid);
        self.last_served = cx.now;
        cx.send(lender, Message::Repayment(paid, took));
        // Its tiles may be far dearer than the lender has guessed, and others could be working on them.
        let threads = cx.config.profile.threads.max(1);
        let mut room = self.speed.cost((4 * IN_HAND + 3 * took) * threads);
        for Borrowed { lender, loan, .. } in &mut self.loans {
            let kept = if room == 0 { 0 } else { loan.tiles_within(room) };
            room = room.saturating_sub(loan.cost());
            if kept < loan.tiles.len() {
                cx.send(lender, Message::Repayment(loan.split(kept..).handed_back(), Duration::ZERO));
            }
        }
        self.loans.retain(|it| !it.loan.tiles.is_empty());
    }

    /// Whether the first loan is of this job, and has waited for all that the node had before it.
    pub fn has_turn(&self, cx: &Context, job: JobId) -> bool {
        self.loans.front().is_some_and(|first| first.loan.of.run.job == job && first.turn_at <= cx.now)
    }

    /// The tiles of a job that its lenders have announced since the last call.
    pub fn announce(&mut self, job: JobId) -> Vec<(TileId, Round)> {
        let loans = self.loans.iter_mut().map(|it| &mut it.loan).filter(|loan| loan.of.run.job == job);
        loans.flat_map(|loan| std::mem::take(&mut loan.upcoming)).collect()
    }

    fn hand_back(&mut self, cx: &mut Context, is_meant: impl Fn(&Borrowed) -> bool) {
        for borrowed in std::mem::take(&mut self.loans) {
            if is_meant(&borrowed) {
                cx.send(&borrowed.lender, Message::Repayment(borrowed.loan.handed_back(), Duration::ZERO));
            } else {
                self.loans.push_back(borrowed);
            }
        }
    }

    pub fn tick(&mut self, cx: &Context) {
        self.refusals.retain(|&(_, when)| cx.since(when) < cx.config.heartbeat);
        if let Some((silent, ..)) = self.asked.take_if(|(_, when, _)| cx.since(*when) > cx.config.heartbeat) {
            self.lenders.retain(|lender| lender.address != silent);
        }
        self.lenders.retain(|lender| cx.since(lender.since) < cx.config.failure_timeout);
    }
}

/// What a node has to do before it would get to a new loan, for each of its threads.
struct InHand {
    /// What is left of the tasks under way, if they take all threads, and the whole time of the longest.
    running: Duration,
    longest: Duration,
    waiting: Duration,
}

impl InHand {
    fn is_little(&self) -> bool {
        self.waiting < IN_HAND + self.longest
    }
}

impl Worker {
    /// Takes the leader's word that a node has work to spare.
    pub fn help(&mut self, cx: &Context, world: &World, run: RunId, lender: &Address) {
        let refusals = &self.helper.refusals;
        let is_known = self.helper.lenders.iter().any(|it| (it.run, &it.address) == (run, lender));
        if !is_known && refusals.len() < REFUSALS_MAX && refusals.iter().all(|(refused, _)| refused != lender) {
            self.take_offer(cx, world, run, lender);
        }
    }

    /// Takes a node's own word for that, if there is memory for its tasks.
    pub fn take_offer(&mut self, cx: &Context, world: &World, run: RunId, lender: &Address) {
        let header = world.ledger(run.job).and_then(|ledger| ledger.header.clone());
        let free = cx.job_memory().saturating_sub(self.bytes());
        let Some(header) = header.filter(|header| header.plan.task_memory() <= free && lender != cx.address()) else {
            return;
        };
        let lenders = &mut self.helper.lenders;
        if let Some(known) = lenders.iter_mut().find(|it| (it.run, &it.address) == (run, lender)) {
            (known.busy_max, known.since) = (Duration::MAX, cx.now);
        } else if lenders.len() < LENDERS_MAX {
            lenders.push_back(Lender { run, header, address: lender.clone(), busy_max: Duration::MAX, since: cx.now });
        }
    }

    /// Takes a lender's answer. A loan that was not asked for, or is no longer, is handed back.
    pub fn borrow(&mut self, cx: &mut Context, from: Address, run: RunId, loan: Option<Loan>) {
        let helper = &mut self.helper;
        let asked = helper.asked.take_if(|(asked, ..)| *asked == from);
        let known = asked.zip(helper.lenders.iter().position(|it| it.run == run && it.address == from));
        let Some(((_, _, busy), at)) = known else {
            return loan
                .into_iter()
                .for_each(|loan| cx.send(&from, Message::Repayment(loan.handed_back(), Duration::ZERO)));
        };
        let lender = &mut helper.lenders[at];
        let plan = &lender.header.plan;
        let has_tiles = |loan: &Loan| {
            loan.tiles.iter().all(|(due, _)| (due.index as usize) < plan.tiles(loan.of.shard).len())
                && loan.upcoming.iter().all(|(tile, _)| tile.0 < plan.outline.tiles)
        };
        match loan.filter(|loan| loan.of.run == run && loan.of.shard < plan.shards && has_tiles(loan)) {
            Some(loan) => {
                (lender.busy_max, lender.since) = (Duration::MAX, cx.now);
                self.promises.note(cx, &from, &loan, plan.tiles(loan.of.shard).start);
                if helper.loans.is_empty() {
                    helper.last_served = cx.now;
                }
                helper.loans.push_back(Borrowed {
                    lender: from,
                    header: lender.header.clone(),
                    loan,
                    turn_at: cx.now + busy.min(cx.config.heartbeat),
                });
            }
            None if busy.is_zero() => {
                helper.lenders.remove(at);
                helper.refusals.push((from, cx.now));
                self.changed = true;
            }
            None => lender.busy_max = if busy > cx.config.heartbeat / 5 { busy / 3 } else { Duration::ZERO },
        }
    }

    fn in_hand(&self, cx: &Context, world: &World) -> InHand {
        let threads = self.threads_max.max(1) as u32;
        let longest = self.tasks.values().map(|task| task.expected).max().unwrap_or_default();
        let left =
            self.tasks.values().map(|task| task.expected.abs_diff(cx.since(task.started)).max(task.expected / 8));
        let running = if self.tasks.len() < threads as usize { None } else { left.min() };
        let borrowed =
            self.helper.speed.time(self.helper.loans.iter().fold(0, |sum, it| it.loan.cost().saturating_add(sum)));
        let running_runs =
            self.runs.values().filter_map(|run| Some((run, world.view.standing(run.id).filter(|it| it.is_running())?)));
        let own =
            running_runs.map(|(run, it)| run.time_for(0..it.frontier.saturating_add(1), (IN_HAND + longest) * threads));
        InHand { running: running.unwrap_or_default(), longest, waiting: (borrowed + own.sum::<Duration>()) / threads }
    }

    pub fn appetite(&self, cx: &Context, world: &World) -> Appetite {
        let has_lender = self.helper.lenders.iter().any(|lender| lender.busy_max == Duration::MAX);
        let later = |run: &super::Run| run.time_for(world.view.frontier(run.id).saturating_add(1)..Round::MAX, IN_HAND);
        if has_lender || !self.in_hand(cx, world).is_little() {
            Appetite::None
        } else if self.is_busy() && self.runs.values().any(|run| later(run) >= IN_HAND) {
            Appetite::Ahead
        } else {
            Appetite::Idle
        }
    }

    /// Starts a task on the first loan.
    pub(super) fn work_off_loan(&mut self, cx: &mut Context, programs: &mut Programs) -> Option<()> {
        let first = self.helper.loans.front()?;
        let program = programs.get(cx, first.loan.of.run.job, &first.header)?;
        let upcoming = self.helper.announce(first.loan.of.run.job);
        let Helper { loans, speed, last_served, .. } = &mut self.helper;
        let borrowed = loans.front_mut()?;
        let free_threads = self.threads_max.saturating_sub(self.tasks.len()).max(1) as u64;
        let count = borrowed.loan.tiles_within(speed.task_cost().min(borrowed.loan.cost() / free_threads));
        let loan = Loan { upcoming, ..borrowed.loan.split(..count) };
        let (lender, first) = (borrowed.lender.clone(), borrowed.header.plan.tiles(loan.of.shard).start);
        let (header, of, expected) = (borrowed.header.clone(), loan.of, speed.time(loan.cost()));
        loans.retain(|it| !it.loan.tiles.is_empty());
        *last_served = cx.now;
        let work = Work::Advance { first, loan, awake_max: usize::MAX };
        self.start(cx, of, Owner::Lender(lender, header), program, work, expected);
        Some(())
    }

    /// Hands back what this node will not get to, and asks for more if it has little to do.
    pub(super) fn keep_helping(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) {
        let me = world.me.and_then(|me| world.view.members.get(me as usize));
        let is_leaving = me.is_some_and(|me| me.is_leaving);
        let is_useless = |run: RunId| {
            let is_running = world.view.standing(run).is_some_and(|standing| standing.is_running());
            is_leaving || !is_running || world.end(run.job).is_some() || programs.has_failed(run.job)
        };
        let is_at_it = self.tasks.values().any(|task| matches!(task.owner, Owner::Lender(..)));
        let helper = &mut self.helper;
        if helper.loans.is_empty() || is_at_it {
            helper.last_served = cx.now;
        }
        let is_stuck = cx.since(helper.last_served) > 2 * cx.config.heartbeat;
        helper.hand_back(cx, |it| is_stuck || is_useless(it.loan.of.run));
        helper.lenders.retain(|lender| !is_useless(lender.run));

        let appetite = self.appetite(cx, world);
        self.changed |= appetite > self.reported_appetite && !self.runs.is_empty();
        self.ask_for_loan(cx, world, programs);
    }

    fn ask_for_loan(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) -> Option<()> {
        if self.helper.lenders.is_empty() || self.helper.asked.is_some() {
            return None;
        }
        let in_hand = self.in_hand(cx, world);
        if !in_hand.is_little() || self.helper.bytes() > LOAN_BYTES_MAX {
            return None;
        }
        let threads = self.threads_max.max(1) as u32;
        let busy = in_hand.running + in_hand.waiting;
        let enough = cx.config.failure_timeout * threads;
        let own_work = |run: RunId| {
            let (own, after) = (self.runs.get(&run.job)?, world.view.frontier(run).saturating_add(1));
            let &(round, _) = own.queued.range((after, 0)..).next().filter(|_| self.is_busy())?;
            Some((round, own.time_for(round..round + 1, enough) / threads))
        };
        let all = |run| busy + own_work(run).map_or(Duration::ZERO, |(_, time)| time);
        let lender = self.helper.lenders.iter().find(|lender| all(lender.run) <= lender.busy_max)?;
        programs.get(cx, lender.run.job, &lender.header)?;
        let slowness_percent = self.helper.speed.time(100).as_micros().min(u32::MAX.into()) as u32;
        let request = LoanRequest { run: lender.run, threads, slowness_percent, busy, own_work: own_work(lender.run) };
        cx.send(&lender.address, Message::WantLoan(request));
        self.helper.asked = Some((lender.address.clone(), cx.now, all(lender.run)));
        Some(())
    }
}
