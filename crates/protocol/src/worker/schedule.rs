//! Sharing a node's threads and memory among its shards.

use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Program, Round};

use super::run::Run;
use super::runner::{Residence, Runner};
use super::spilling::Move;
use super::territory::READ_AHEAD;
use super::{Owner, RunningTask, Worker};
use crate::api::{JobId, Profile};
use crate::compute::loan::Loan;
use crate::compute::task::{Task, Work};
use crate::job::plan::{Plan, Shard, ShardId, queue_bytes};
use crate::runtime::context::Context;
use crate::runtime::driver::Output;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;

/// Most jobs end within so many rounds, and then work done ahead is wasted.
pub const ROUNDS_FEW: Round = 2;

/// Of the memory that a node does not need for one task, one part in so many keeps decoded input before
/// there are more threads. Of what the threads then leave, it may have two thirds.
const CACHE_PART: u64 = 3;

/// With many threads, one is always about to be free, so tasks may be up to so many times as long.
const TASKS_JOINED_MAX: usize = 16;

/// How a node's memory is divided.
pub(super) struct Budget {
    /// How many tasks may run at once.
    pub threads_max: usize,
    /// What is left for tiles and for what is kept until it is saved.
    room: u64,
    /// What programs may keep of the input that they have decoded.
    cache: u64,
    /// What a task needs that may overtake a long job's.
    overtaking: u64,
}

impl Worker {
    pub(super) fn budget(&self, cx: &Context) -> Budget {
        let Profile { disk, threads, .. } = cx.config.profile;
        let mut foreign: Vec<_> =
            self.helper.headers().chain(self.tasks.values().filter_map(RunningTask::foreign_job)).collect();
        foreign.retain(|header| !self.runs.values().any(|run| Arc::ptr_eq(&run.header, header)));
        foreign.sort_by_key(|header| &header.submission.key);
        foreign.dedup_by(|one, other| Arc::ptr_eq(one, other));
        let headers = || self.runs.values().map(|run| &run.header).chain(foreign.iter().copied());
        let plans = || headers().map(|header| &header.plan);
        let most = |need: fn(&Plan) -> u64| plans().map(need).max().unwrap_or(0);

        let open = plans().map(Plan::open_memory).fold(0, u64::saturating_add);
        let memory = cx.job_memory().saturating_sub(most(Plan::node_memory)).saturating_sub(open);
        let memory =
            memory.saturating_sub(cx.stalled_bytes + 2 * self.runs.values().map(Run::excess).max().unwrap_or(0));
        let claims = |evicts: bool| {
            let runs = self.runs.values().filter(|run| run.header.plan.evicts() == evicts);
            runs.map(|run| run.shard_count() * run.header.plan.shard_memory()).sum::<u64>()
        };
        // A shard that can be evicted claims only its runner's tables. Its tiles get what the threads and the cache leave.
        let (memory, shards) = (memory.saturating_sub(claims(true)), claims(false));
        let spare = memory.saturating_sub(shards).saturating_sub(most(Plan::task_memory));
        let wanted = most(|plan| plan.outline.needs.cache_bytes);
        let for_more_threads = spare - wanted.min(spare / CACHE_PART);
        // A blocked task keeps its memory, but leaves its processor to another.
        let threads = u64::from(threads.max(1)) + cx.blocked_tasks.len() as u64;
        let threads_max = (1 + for_more_threads / most(Plan::task_memory).max(1)).min(threads);
        let beside_threads = spare - (threads_max - 1) * most(Plan::task_memory);
        // A node of a cluster may have little disk, so its cache gives way to tiles that are larger than usual.
        let overuse = if cx.config.is_alone() { 0 } else { self.bytes().saturating_sub(shards) };
        let free = beside_threads.saturating_sub(overuse);
        // It also gives way to a task that overtakes a long job's.
        let overtaking = self.runs.values().filter(|run| run.may_overtake(cx.config.profile.threads));
        let overtaking = overtaking.map(|run| run.header.plan.task_memory()).max();
        let overtaking = overtaking.filter(|_| plans().any(|plan| plan.is_long)).unwrap_or(0);
        let cache = wanted.min((spare / CACHE_PART).max((free / 3 * 2).min(free.saturating_sub(overtaking))));
        let memory = memory - cache;
        let room = memory.saturating_sub(threads_max * most(|plan| plan.outline.needs.workspace_bytes));
        let room = room.saturating_sub(cx.config.fragmentation_bytes).max(room / 3);

        let worst = plans().map(|plan| plan.for_worst_data());
        let all_spilled = worst.map(|plan| (plan.copy_disk() + plan.spill_disk()).saturating_mul(plan.shards.into()));
        let may_spill_all = all_spilled.fold(0, u64::saturating_add) <= disk;
        Budget {
            threads_max: threads_max as usize,
            cache,
            overtaking,
            room: if may_spill_all { room.min(cx.config.resident_bytes) } else { room },
        }
    }

    /// Starts as many tasks as there are threads and memory for: for frontier rounds, then for other nodes' frontier
    /// rounds, then ahead. Jobs go in the order of their [turns](super::turns).
    pub fn schedule(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, disk_left: u64) {
        self.retry_failed_turn(cx, world, programs);
        let mut budget = self.budget(cx);
        if self.tasks.len() > budget.threads_max {
            let briefs = self.runs.values().map(|run| &run.header.plan).filter(|plan| !plan.is_long && !plan.alone);
            budget.room = budget.room.saturating_sub(briefs.map(Plan::task_memory).max().unwrap_or(0));
        }
        (self.cache_bytes, self.room, self.threads_max) = (budget.cache, budget.room, budget.threads_max);
        self.flood_bytes = budget.room + queue_bytes(cx.config.profile.memory);
        self.serve_next(cx);
        self.evict(budget.overtaking);
        if self.bytes() > budget.room && self.spill(cx, budget.threads_max, disk_left) {
            return;
        }
        let share = budget.room.saturating_sub(self.bytes()) / self.runs.len().max(1) as u64;
        for run in self.runs.values_mut() {
            run.load_logs(cx, share);
        }
        let place = |(&job, run): (&JobId, &Run)| (self.turns.place(run.contender(cx.config.profile.threads)), job);
        let mut jobs: Vec<_> = self.runs.iter().map(place).collect();
        jobs.sort_unstable();
        let has_thread = |worker: &Worker| worker.tasks.len() + worker.moving.len() < budget.threads_max;
        // The place of a blocked task goes neither to its own job, whose next task would block too, nor to a loan.
        let ordinary_threads = cx.config.profile.threads.max(1) as usize;
        let has_ordinary_thread = |worker: &Worker| has_thread(worker) && worker.tasks.len() < ordinary_threads;
        for ahead in [false, true] {
            for (place, &(_, job)) in jobs.iter().enumerate() {
                // A job of many short rounds would otherwise lose its turn whenever it waited for a round to be saved.
                let standing = world.view.jobs.get(&job).map(|view| &view.standing);
                // And every job has a round 1.
                let is_sure = |frontier| frontier == 0 || frontier > ROUNDS_FEW;
                let ahead = ahead || (place + 1 < jobs.len() && standing.is_some_and(|it| is_sure(it.frontier)));
                let is_blocked = cx.blocked_tasks.contains(&job);
                let may_start =
                    |worker: &Worker| if is_blocked { has_ordinary_thread(worker) } else { has_thread(worker) };
                while self.take_step(cx, world, programs, job).is_some()
                    || (may_start(self) && self.grant(cx, world, programs, job, ahead).is_some())
                {}
            }
            while has_ordinary_thread(self) && self.work_off_loan(cx, programs).is_some() {}
        }
        if !cx.config.is_alone() {
            self.reload_next(cx, world);
            self.overtake(cx, world, programs, jobs.iter().map(|&(_, job)| job));
            self.offer_work(cx, world);
            self.keep_helping(cx, world, programs);
        }
    }

    /// Starts one task beyond the threads, for a brief job whose turn comes before every other kind's. A long job's task cannot
    /// be interrupted, and a small job would wait for one at each of its steps.
    fn overtake(
        &mut self,
        cx: &mut Context,
        world: &World,
        programs: &mut Programs,
        jobs: impl Iterator<Item = JobId>,
    ) {
        let is_long = |task: &RunningTask| world.plan(task.of.run.job).is_some_and(|plan| plan.is_long);
        if self.tasks.len() + self.moving.len() != self.threads_max || !self.tasks.values().any(is_long) {
            return;
        }
        for job in jobs {
            let Some(run) = self.runs.get(&job).filter(|run| run.may_overtake(cx.config.profile.threads)) else {
                return;
            };
            let has_memory = self.bytes() + run.header.plan.task_memory() <= self.room;
            if has_memory && !cx.blocked_tasks.contains(&job) && self.grant(cx, world, programs, job, true).is_some() {
                return;
            }
        }
    }

    /// Repeats a turn that has failed here or on another node, if there is a thread and memory for it as for a loan.
    fn retry_failed_turn(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) -> Option<()> {
        let free = cx.job_memory().saturating_sub(self.bytes());
        let jobs = programs.untried().chain(programs.on_trial());
        let mut headers = jobs.filter_map(|job| Some((job, world.ledger(job)?.header.clone()?)));
        let (job, header) = headers.find(|(_, header)| header.plan.task_memory() <= free)?;
        drop(headers);
        if self.tasks.len() + self.moving.len() >= self.budget(cx).threads_max {
            return None;
        }
        let (owner, (program, (of, turn))) = match programs.take_untried(job) {
            Some(retry) => (Owner::Retry(header, retry.0.clone()), retry),
            None => (Owner::Trial(header), programs.begin_trial(job)?),
        };
        self.start(cx, of, owner, program, Work::Retry(of.shard, turn), Duration::ZERO);
        Some(())
    }

    pub(super) fn memory_is_short(&self) -> bool {
        self.runs.values().map(|run| run.kept_bytes).sum::<u64>() > self.room / 2
    }

    /// Takes a step of a job that needs no thread: it begins a round, or seals one in which nothing happened. So the
    /// shards that sleep hold up no neighbour while the threads are busy.
    fn take_step(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, job: JobId) -> Option<()> {
        let memory_is_short = self.memory_is_short();
        let run = self.runs.get_mut(&job)?;
        let frontier = world.view.standing(run.id).filter(|standing| standing.is_running())?.frontier;
        let program = programs.get(cx, job, &run.header)?;
        run.likely_end = program.likely_end();
        if let Some(&(round, shard)) = run.resting.first()
            && round < horizon(cx, world, run, memory_is_short)
            && cx.logs.may_make(run.id, round, frontier)
            && let Some(directive) = world.directive(run.id, round)
        {
            return run.with(shard, |runner| runner.begin(cx, world, directive));
        }
        let &(_, shard) = run.quiet.first().filter(|&&(round, _)| cx.logs.may_make(run.id, round, frontier))?;
        run.with(shard, |runner| runner.seal_quietly(cx, world, &*program))
    }

    /// Gives a job a thread, if it has a use for one. Chores go first, since they are brief and hold up the neighbours.
    fn grant(
        &mut self,
        cx: &mut Context,
        world: &World,
        programs: &mut Programs,
        job: JobId,
        ahead: bool,
    ) -> Option<()> {
        if let Some(run) = self.runs.get(&job).filter(|run| run.chores.is_empty() && self.helper.has_turn(cx, job)) {
            self.turns.grant(run.contender(cx.config.profile.threads), self.threads_max as u32);
            return self.work_off_loan(cx, programs);
        }
        let (memory_is_short, threads, in_sight) = (self.memory_is_short(), self.threads_max, self.shards_in_sight());
        let running = self.jobs_of_tasks().filter(|&other| other == job).count() as u32;
        let run = self.runs.get_mut(&job).filter(|run| running < run.tasks_max)?;
        let standing = world.view.standing(run.id).filter(|standing| standing.is_running())?;
        let program = programs.get(cx, job, &run.header)?;
        // Until then its own tiles go before borrowed ones of the same round.
        let urgent = standing.frontier.max(self.helper.round_of(job).unwrap_or(0));
        let horizon = horizon(cx, world, run, memory_is_short);
        let round = run.queued.first().map(|&(round, _)| round).filter(|&it| it < horizon && (ahead || it <= urgent));
        if let Some(round) = round {
            run.claim(cx.now, round, None, run.speed(round).cost(READ_AHEAD * threads as u32).max(1));
        }
        let is_free = |shard: Shard| {
            let lacks_log = |runner: &Runner| matches!(runner.residence, Residence::Evicted | Residence::Loading);
            !run.runner(shard).is_some_and(lacks_log)
                && !self.moving.values().any(|(of, way)| *of == run.id.shard(shard) && matches!(way, Move::Recall(_)))
        };
        let chore = run
            .chores_with_room(cx, standing.frontier)
            .take(in_sight)
            .find(|&shard| is_free(shard))
            .map(|shard| (shard, None));
        let tiles = || {
            let stretch = run.territory(round?, None).take(in_sight).find(|stretch| is_free(stretch.shard))?;
            Some((stretch.shard, Some((round?, stretch.tiles))))
        };
        let (shard, tiles) = chore.or_else(tiles)?;
        let of = run.id.shard(shard);
        let is_here = self.recall(cx, of)?;
        let run = self.runs.get_mut(&job)?;
        run.recalled = (!is_here).then_some(shard);
        if !is_here {
            return Some(());
        }
        let (work, expected) = match tiles {
            None => (run.with(shard, |runner| runner.chore(cx, world))??, Duration::ZERO),
            Some((round, tiles)) => {
                let (speed, runner) = (run.speed(round), run.runner(shard)?);
                // Threads share a shard only when there are too few shards of this round to go round.
                let rivals = run.queued.iter().take(threads).take_while(|it| it.0 == round).count();
                let share = threads.saturating_sub(self.tasks.len()).div_ceil(rivals).max(1) as u64;
                // While there is plenty to do, each of many threads takes several tiles, and so has a block of input to itself.
                let task = speed.time(speed.task_cost()).max(Duration::from_micros(1));
                let left = run.time_for(round..round + 1, task * 4 * (threads * threads.min(TASKS_JOINED_MAX)) as u32);
                let joined =
                    (left.div_duration_f64(task) as usize / 4 / threads).clamp(1, threads.min(TASKS_JOINED_MAX));
                let most = speed.task_cost().saturating_mul(joined as u64).min(runner.queue()?.cost().div_ceil(share));
                let awake_max = if runner.is_surveyed() { usize::MAX } else { speed.task_tiles() * joined };
                let upcoming = [run.announce(round, None, threads), self.helper.announce(job)].concat();
                let loan = run.with(shard, |runner| {
                    let loan = runner.lend(cx, tiles, most, None)?;
                    runner.tasks += 1;
                    Some(loan)
                })??;
                let (first, expected) = (run.header.plan.tiles(shard).start, speed.time(loan.cost()));
                (Work::Advance { first, loan: Loan { upcoming, ..loan }, awake_max }, expected)
            }
        };
        let life = run.runner(shard)?.life;
        self.turns.grant(run.contender(cx.config.profile.threads), threads as u32);
        self.start(cx, of, Owner::Runner(life), program, work, expected);
        Some(())
    }

    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        of: ShardId,
        owner: Owner,
        program: Arc<dyn Program>,
        work: Work,
        expected: Duration,
    ) {
        let id = cx.new_id();
        let is_replay = matches!(&work, Work::Restore { log, .. } if !log.is_empty());
        let tiles = match &work {
            Work::Advance { loan, .. } => loan.tiles.iter().map(|(due, _)| due.index).collect(),
            _ => Vec::new(),
        };
        self.tasks.insert(id, RunningTask { of, owner, started: cx.now, expected, is_replay, tiles });
        let hints = self.hints_for(cx, of.run.job, &work);
        cx.outputs.push_back(Output::Run(Task { id, program, work, cache_bytes: self.cache_bytes, hints }));
    }
}

/// The first round on which no work may be done yet.
pub(super) fn horizon(cx: &Context, world: &World, run: &Run, memory_is_short: bool) -> Round {
    let Some(standing) = world.view.standing(run.id).filter(|standing| standing.is_running()) else { return 0 };
    // Alone, once every shard has done the frontier round its decision is a moment away, and may end the job.
    let decision_is_near = cx.config.is_alone() && run.oldest_round() > Some(standing.frontier);
    let window = if memory_is_short || decision_is_near { 1 } else { run.header.plan.window };
    let after_likely_end = run.likely_end.filter(|&last| standing.frontier <= last).map(|last| last.saturating_add(1));
    [after_likely_end, world.end(run.id.job)]
        .into_iter()
        .flatten()
        .fold(standing.frontier.saturating_add(window), Round::min)
}
