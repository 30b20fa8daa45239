//! The shards that a node runs, and the sharing of its threads and memory among them.

mod cargo;
mod helper;
mod run;
mod runner;
mod seams;
mod shard;
mod task;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use cargo::SPILL_PREFIX;
use helper::Helper;
pub use helper::{Loan, Repayment};
use run::Run;
use runner::{Runner, Wish};
use seamline_model::{Program, Round};
pub use task::{Finished, Task};
use task::{Outcome, Work};

use crate::context::Context;
use crate::entry::{Border, Sealed};
use crate::message::{Appetite, Load, Message};
use crate::plan::{RunId, Shard, ShardId, job_memory};
use crate::programs::Programs;
use crate::world::World;
use crate::{Address, DiskReply, JobId, JobState, Output};

/// A loan is as much work as this many tasks.
const LOAN_TASKS: usize = 3;

/// A task that is with the driver.
struct Out {
    of: ShardId,
    owner: Owner,
    started: Duration,
}

enum Owner {
    /// One of our runners, in this life.
    Runner(u64),
    Lender(Address),
}

/// How a node's memory is divided.
struct Budget {
    /// How many tasks may run at once.
    lanes: usize,
    /// What is left for tiles and for what is kept until it is saved.
    room: u64,
}

#[derive(Default)]
pub struct Worker {
    runs: BTreeMap<JobId, Run>,
    tasks: BTreeMap<u64, Out>,
    helper: Helper,
    /// Spills and recalls that are with the disk, and whether each is a spill.
    moving: BTreeMap<u64, (ShardId, bool)>,
    /// Why the last spill failed, and when.
    spill_error: Option<(String, Duration)>,
    was_behind: bool,
    /// Whether the leader would want to hear of our load.
    pub changed: bool,
}

impl Worker {
    fn run(&mut self, run: RunId) -> Option<&mut Run> {
        self.runs.get_mut(&run.job).filter(|known| known.id == run)
    }

    fn with<T>(&mut self, id: ShardId, action: impl FnOnce(&mut Runner) -> T) -> Option<T> {
        self.run(id.run)?.with(id.shard, action)
    }

    fn restart(&mut self, cx: &mut Context, world: &World, id: ShardId) {
        if let Some(run) = self.run(id.run) {
            run.start(cx, world, id.shard);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_busy(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn spill_error(&self) -> Option<&String> {
        self.spill_error.as_ref().map(|(error, _)| error)
    }

    /// The bytes of tiles, borders and entries that are in memory and not out in tasks.
    pub fn bytes(&self) -> u64 {
        self.runs.values().map(|run| run.cargo_bytes + run.kept_bytes).sum()
    }

    /// Follows a change in a job's slots, frontier or ledger.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, job: JobId) {
        let ledger = world.ledger(job);
        let view = ledger.and_then(|ledger| world.view.run(ledger.run()));
        let slots = view.map_or(&[][..], |view| &view.slots);
        let ended = ledger.is_none_or(|ledger| ledger.has_ended() && !ledger.is_rewound());
        let is_mine =
            |shard: Shard| slots.get(shard as usize).is_some_and(|slot| world.is_runner(slot) && (slot.lost || !ended));
        let id = view.map(|view| view.standing.run);
        if let Some(run) = self.runs.get_mut(&job) {
            for shard in run.shards() {
                if Some(run.id) == id && is_mine(shard) {
                    run.with(shard, |runner| runner.reconcile(cx, world));
                } else {
                    run.stop(cx, shard);
                }
            }
        }
        self.runs.retain(|_, run| !run.rounds.is_empty());
        let (Some(id), Some(header)) = (id, ledger.and_then(|ledger| ledger.header.as_ref())) else { return };
        let served = self.runs.values().map(|run| run.served).min().unwrap_or_default();
        for shard in (0..header.plan.shards).filter(|&shard| is_mine(shard)) {
            let run = self.runs.entry(job).or_insert_with(|| Run::new(id, header.clone(), served));
            if run.runner(shard).is_none() {
                run.start(cx, world, shard);
            }
        }
    }

    pub fn hear(&mut self, of: ShardId, to: Shard, round: Round, borders: Vec<Border>) {
        self.with(of.run.shard(to), |runner| {
            if round >= runner.next {
                runner.seams.hear(of.shard, round, borders);
            }
        });
    }

    pub fn want_borders(&mut self, cx: &mut Context, asker: &Address, of: ShardId, to: Shard, from: Round) {
        self.with(of, |runner| runner.seams.repeat(cx, asker, of, to, from));
    }

    /// Answers a holder. A runner that has dropped what is needed starts again.
    pub fn want_log(&mut self, cx: &mut Context, world: &World, holder: &Address, of: ShardId, from: Round) {
        let given = self.with(of, |runner| runner.give_log(cx, world, holder, from));
        if given == Some(false) {
            self.restart(cx, world, of);
        }
    }

    pub fn take_log(
        &mut self,
        cx: &mut Context,
        world: &World,
        holder: Address,
        of: ShardId,
        log: (Round, Vec<Sealed>, bool),
    ) {
        self.with(of, |runner| runner.take_log(cx, world, holder, log.0, log.1, log.2));
    }

    pub fn finished(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, finished: Finished) {
        let Some(Out { of, owner, started }) = self.tasks.remove(&finished.id) else { return };
        let took = cx.since(started);
        let (life, outcome) = match (owner, finished.outcome) {
            (Owner::Lender(lender), Ok(Outcome::Advanced(paid, _))) => {
                return cx.send(&lender, Message::Repayment(paid));
            }
            (Owner::Lender(_), Err(error)) => return programs.fail(cx, of.run.job, error),
            (Owner::Lender(_), Ok(_)) => return,
            (Owner::Runner(life), outcome) => (life, outcome),
        };
        let Some(run) = self.run(of.run) else { return };
        run.served += took;
        if let Ok(Outcome::Advanced(paid, _)) = &outcome {
            run.note_speed(took, paid);
        }
        match outcome {
            _ if run.runner(of.shard).is_none_or(|runner| runner.life != life) => {}
            Ok(outcome) => run.with(of.shard, |runner| runner.finish(cx, world, outcome, took)).unwrap_or_default(),
            Err(error) => {
                programs.fail(cx, of.run.job, error);
                run.start(cx, world, of.shard);
            }
        }
    }

    /// Lends a helper some tiles of the shard that we would get to last.
    pub fn lend(&mut self, cx: &mut Context, world: &World, helper: &Address, id: RunId) {
        let loan = self
            .run(id)
            .zip(world.view.run(id).filter(|view| view.standing.state == JobState::Running))
            .and_then(|(run, view)| {
                let (round, most) = (view.standing.frontier, LOAN_TASKS * run.limits(view.standing.frontier).asked);
                let mut wishes = run.wishes.range((round, Wish::Continue, 0)..(round + 1, Wish::Seal, 0)).rev();
                let is_here = |shard: Shard| run.runner(shard).is_some_and(|runner| runner.cargo.is_here());
                // One shard after another, so that few are half done.
                let begun = wishes
                    .clone()
                    .filter(|wish| wish.1 == Wish::Continue && is_here(wish.2))
                    .take(2)
                    .collect::<Vec<_>>();
                let &(_, wish, shard) = if begun.len() > 1 { begun[0] } else { wishes.find(|wish| is_here(wish.2))? };
                let directive = directive_if_due(world, run, round, false)?;
                let due = cx.now + run.ask_time(round) * 4 * most as u32 + cx.config.heartbeat / 2;
                run.with(shard, |runner| {
                    if wish == Wish::Begin {
                        runner.begin(cx, world, directive);
                    }
                    runner.lend(cx, 4, most, Some(due))
                })?
            });
        self.changed |= loan.is_none();
        cx.send(helper, Message::Loan(loan));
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
        let free = job_memory(cx.config.profile.memory).saturating_sub(self.bytes());
        if let Some(header) = header.filter(|header| header.plan.task_memory() <= free && lender != cx.address()) {
            self.helper.serve(run, header, lender.clone());
        }
    }

    pub fn borrow(&mut self, cx: &Context, lender: Address, loan: Option<Loan>) {
        self.changed |= self.helper.take(cx, lender, loan);
    }

    fn is_behind(&self, world: &World) -> bool {
        let running = |run: &Run| {
            world.view.run(run.id).map(|view| &view.standing).filter(|standing| standing.state == JobState::Running)
        };
        self.runs.values().any(|run| running(run).is_some_and(|standing| run.is_behind(standing.frontier)))
    }

    pub fn appetite(&self, world: &World) -> Appetite {
        match () {
            () if self.helper.lender.is_some() || self.is_behind(world) => Appetite::None,
            () if self.tasks.values().any(|task| matches!(task.owner, Owner::Runner(_))) => Appetite::Ahead,
            () => Appetite::Idle,
        }
    }

    pub fn disk_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &Result<DiskReply, String>) {
        let Some((of, is_spill)) = self.moving.remove(&op) else { return };
        let data = outcome
            .as_ref()
            .ok()
            .map(|reply| if let DiskReply::Data(data) = reply { data.clone() } else { Bytes::new() });
        if is_spill {
            self.spill_error = outcome.clone().err().map(|error| (error, cx.now));
        }
        if self.with(of, |runner| runner.cargo.disk_done(cx, op, data)) == Some(false) {
            self.restart(cx, world, of);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        self.helper.tick(cx);
        self.spill_error.take_if(|(_, when)| cx.since(*when) > cx.config.failure_timeout);
        for run in self.runs.values_mut() {
            for shard in run.shards() {
                if run.with(shard, |runner| runner.tick(cx, world)) == Some(false) {
                    run.start(cx, world, shard);
                }
            }
        }
    }

    pub fn loads(&self, cx: &Context, world: &World) -> Vec<(RunId, Load)> {
        let threads = self.budget(cx).lanes as u32;
        let load = |run: &Run| Some((run.id, run.load(world.view.run(run.id)?.standing.frontier, threads)));
        self.runs.values().filter_map(load).collect()
    }

    fn budget(&self, cx: &Context) -> Budget {
        let borrowed = || self.helper.lender.iter().map(|lender| &lender.header);
        let plans = || self.runs.values().map(|run| &run.header).chain(borrowed()).map(|header| &header.plan);
        let memory = job_memory(cx.config.profile.memory);
        let memory = memory.saturating_sub(plans().map(|plan| plan.node_memory()).max().unwrap_or(0));
        let shards: u64 = self.runs.values().map(|run| run.rounds.len() as u64 * run.header.plan.shard_memory()).sum();
        let task = plans().map(|plan| plan.task_memory()).max().unwrap_or(0).max(1);
        let lanes = (memory.saturating_sub(shards) / task).clamp(1, cx.config.profile.threads.max(1).into());
        let workspace = plans().map(|plan| plan.outline.needs.workspace_bytes).max().unwrap_or(0);
        let all_spilled = plans().map(|plan| (plan.copy_disk() + plan.spill_disk()).saturating_mul(plan.shards.into()));
        let may_spill = all_spilled.fold(0, u64::saturating_add) <= cx.config.profile.disk;
        let resident = if may_spill { cx.config.resident_bytes } else { u64::MAX };
        Budget { lanes: lanes as usize, room: memory.saturating_sub(lanes * workspace).min(resident) }
    }

    /// Starts as many tasks as there are threads and memory for: for frontier rounds, then for other nodes' frontier
    /// rounds, then ahead. Among jobs, the one that has had the least goes first.
    pub fn schedule(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) {
        let budget = self.budget(cx);
        if self.bytes() > budget.room && self.spill(cx, &budget) {
            return;
        }
        let mut jobs: Vec<(Duration, JobId)> = self.runs.iter().map(|(&job, run)| (run.served, job)).collect();
        jobs.sort_unstable();
        let has_lane = |worker: &Worker| worker.tasks.len() + worker.moving.len() < budget.lanes;
        for ahead in [false, true] {
            for &(_, job) in &jobs {
                while has_lane(self) && self.grant(cx, world, programs, job, &budget, ahead).is_some() {}
            }
            while has_lane(self) && self.work_off_loan(cx, programs).is_some() {}
        }
        let behind = self.is_behind(world);
        self.changed |= std::mem::replace(&mut self.was_behind, behind) && !behind;
        match &self.helper.lender {
            Some(_) if behind => self.helper.lender = None,
            Some(lender) if world.end(lender.run.job).is_some() => self.helper = Helper::default(),
            Some(lender) if programs.get(cx, lender.run.job, &lender.header).is_some() => self.helper.ask(cx),
            _ => {}
        }
    }

    fn work_off_loan(&mut self, cx: &mut Context, programs: &mut Programs) -> Option<()> {
        let (lender, header, loan) = self.helper.loans.pop_front()?;
        let (of, tiles) = (loan.of, header.plan.tiles(loan.of.shard));
        let program = programs.get(cx, of.run.job, &header)?;
        if loan.tiles.iter().all(|&(index, _)| (index as usize) < tiles.len()) {
            let work = Work::Advance { first: tiles.start, loan, awake_max: usize::MAX };
            self.start(cx, Out { of, owner: Owner::Lender(lender), started: cx.now }, program, work);
        }
        Some(())
    }

    fn start(&mut self, cx: &mut Context, out: Out, program: Arc<dyn Program>, work: Work) {
        let id = cx.new_id();
        self.tasks.insert(id, out);
        cx.outputs.push_back(Output::Run(Task { id, program, work }));
    }

    /// Spills the shard that will be needed last, and says whether memory is worth waiting for.
    fn spill(&mut self, cx: &mut Context, budget: &Budget) -> bool {
        if self.spill_error.is_some() || self.moving.values().any(|&(_, is_spill)| is_spill) {
            return true;
        }
        for run in self.runs.values_mut() {
            let soon: Vec<Shard> = run.wishes.iter().take(budget.lanes).map(|&(.., shard)| shard).collect();
            let idle =
                |&shard: &Shard| !soon.contains(&shard) && run.runner(shard).is_some_and(|runner| !runner.is_busy());
            if let Some(shard) = run.resident.iter().rev().map(|&(_, shard)| shard).find(idle) {
                let op = run.with(shard, |runner| runner.cargo.spill(cx));
                self.moving.extend(op.map(|op| (op, (run.id.shard(shard), true))));
                return true;
            }
        }
        false
    }

    /// Takes one step towards a job's most urgent wish, if that may be granted.
    fn grant(
        &mut self,
        cx: &mut Context,
        world: &World,
        programs: &mut Programs,
        job: JobId,
        budget: &Budget,
        ahead: bool,
    ) -> Option<()> {
        let kept_bytes: u64 = self.runs.values().map(|run| run.kept_bytes).sum();
        let run = self.runs.get_mut(&job)?;
        let standing = &world.view.run(run.id)?.standing;
        let program = programs.get(cx, job, &run.header).filter(|_| standing.state == JobState::Running)?;
        let recalled = |shard| self.moving.values().any(|&moving| moving == (run.id.shard(shard), false));
        let &(round, wish, shard) = run
            .wishes
            .iter()
            .find(|&&(.., shard)| !recalled(shard))
            .filter(|wish| ahead || wish.0 <= standing.frontier)?;
        let of = run.id.shard(shard);
        if wish == Wish::Begin {
            let directive = directive_if_due(world, run, round, kept_bytes > budget.room / 2)?;
            return run.with(shard, |runner| runner.begin(cx, world, directive));
        }
        if wish == Wish::Seal && run.with(shard, |runner| runner.seal_if_quiet(cx, world, &*program))? {
            return Some(());
        }
        if !run.runner(shard)?.cargo.is_here() {
            self.moving.insert(run.with(shard, |runner| runner.cargo.recall(cx))??, (of, false));
            return Some(());
        }
        // Threads share a shard only when there are too few shards of this round to go round.
        let rivals = run.wishes.iter().take(budget.lanes).take_while(|wish| wish.0 == round).count();
        let (share, limits) = ((budget.lanes - self.tasks.len()).div_ceil(rivals.max(1)), run.limits(round));
        let (work, life) = run.with(shard, |runner| (runner.work(cx, share, limits), runner.life))?;
        self.start(cx, Out { of, owner: Owner::Runner(life), started: cx.now }, program, work);
        Some(())
    }
}

/// The directive for a round, if the round may begin.
fn directive_if_due(world: &World, run: &Run, round: Round, memory_is_short: bool) -> Option<Bytes> {
    let (plan, ledger) = (&run.header.plan, world.ledger(run.id.job)?);
    let frontier = world.view.run(run.id)?.standing.frontier;
    // Alone, once every shard has done the frontier round its verdict is a moment away, and may end the job.
    let verdict_is_near = plan.alone && run.rounds.first().is_some_and(|&(oldest, _)| oldest > frontier);
    let window = if memory_is_short || verdict_is_near { 1 } else { plan.window };
    if round >= frontier.saturating_add(window) || world.end(run.id.job).is_some_and(|end| round >= end) {
        return None;
    }
    match round.checked_sub(plan.outline.lag) {
        Some(source) => Some(ledger.rounds.get(source as usize)?.verdict.directive.clone()),
        None => Some(Bytes::new()),
    }
}
