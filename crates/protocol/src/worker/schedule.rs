//! Sharing a node's threads and memory among its shards.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Program, Round};

use super::run::Run;
use super::runner::NextStep;
use super::spilling::Move;
use super::{Owner, RunningTask, Worker};
use crate::api::{JobId, Profile};
use crate::compute::task::{Task, Work};
use crate::job::plan::{Plan, ShardId, queue_bytes};
use crate::runtime::context::Context;
use crate::runtime::driver::Output;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;

/// Most jobs end within so many rounds, and then work done ahead is wasted.
const ROUNDS_FEW: Round = 2;

/// Of the memory that a node does not need for one task, one part in so many keeps decoded input before
/// there are more threads. Of what the threads then leave, it may have two thirds.
const CACHE_PART: u64 = 3;

/// How a node's memory is divided.
pub(super) struct Budget {
    /// How many tasks may run at once.
    pub threads_max: usize,
    /// What is left for tiles and for what is kept until it is saved.
    room: u64,
    /// What programs may keep of the input that they have decoded.
    cache: u64,
}

impl Worker {
    pub(super) fn budget(&self, cx: &Context) -> Budget {
        let Profile { disk, threads, .. } = cx.config.profile;
        let borrowed = || self.helper.lender.iter().map(|lender| &lender.header);
        let retried = || self.tasks.values().filter_map(RunningTask::retried_job);
        let headers = || self.runs.values().map(|run| &run.header).chain(borrowed()).chain(retried());
        let plans = || headers().map(|header| &header.plan);
        let most = |need: fn(&Plan) -> u64| plans().map(need).max().unwrap_or(0);

        let open = plans().map(Plan::open_memory).fold(0, u64::saturating_add);
        let memory = cx.job_memory().saturating_sub(most(Plan::node_memory)).saturating_sub(open);
        let memory = memory.saturating_sub(cx.stalled_bytes);
        let shards: u64 = self.runs.values().map(|run| run.shard_count() * run.header.plan.shard_memory()).sum();
        let spare = memory.saturating_sub(shards).saturating_sub(most(Plan::task_memory));
        let wanted = most(|plan| plan.outline.needs.cache_bytes);
        let for_more_threads = spare - wanted.min(spare / CACHE_PART);
        // A blocked task keeps its memory, but leaves its processor to another.
        let threads = u64::from(threads.max(1)) + cx.blocked_tasks.len() as u64;
        let threads_max = (1 + for_more_threads / most(Plan::task_memory).max(1)).min(threads);
        let beside_threads = spare - (threads_max - 1) * most(Plan::task_memory);
        let cache = wanted.min((spare / CACHE_PART).max(beside_threads / 3 * 2));
        let memory = memory - cache;
        let room = memory.saturating_sub(threads_max * most(|plan| plan.outline.needs.workspace_bytes));
        let room = room.saturating_sub(cx.config.fragmentation_bytes).max(room / 3);

        let worst = plans().map(|plan| plan.for_worst_data());
        let all_spilled = worst.map(|plan| (plan.copy_disk() + plan.spill_disk()).saturating_mul(plan.shards.into()));
        let may_spill_all = all_spilled.fold(0, u64::saturating_add) <= disk;
        Budget {
            threads_max: threads_max as usize,
            cache,
            room: if may_spill_all { room.min(cx.config.resident_bytes) } else { room },
        }
    }

    /// Starts as many tasks as there are threads and memory for: for frontier rounds, then for other nodes' frontier
    /// rounds, then ahead. Jobs go in the order of their [turns](super::turns).
    pub fn schedule(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, disk_left: u64) {
        self.retry_failed_turn(cx, world, programs);
        let budget = self.budget(cx);
        self.cache_bytes = budget.cache;
        self.flood_bytes = budget.room + queue_bytes(cx.config.profile.memory);
        self.serve_next(cx);
        if self.bytes() > budget.room && self.spill(cx, budget.threads_max, disk_left) {
            return;
        }
        let share = budget.room.saturating_sub(self.bytes()) / self.runs.len().max(1) as u64;
        for run in self.runs.values_mut() {
            run.load_logs(cx, world, share);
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
                let ahead = ahead || (place + 1 < jobs.len() && standing.is_some_and(|it| it.frontier > ROUNDS_FEW));
                let is_blocked = cx.blocked_tasks.contains(&job);
                let may_start =
                    |worker: &Worker| if is_blocked { has_ordinary_thread(worker) } else { has_thread(worker) };
                while may_start(self) && self.grant(cx, world, programs, job, &budget, ahead).is_some() {}
            }
            while has_ordinary_thread(self) && self.work_off_loan(cx, programs).is_some() {}
        }
        self.keep_helping(cx, world, programs);
    }

    /// Repeats a turn that could not read its input, if there is a thread and memory for it as for a loan.
    fn retry_failed_turn(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) -> Option<()> {
        let free = cx.job_memory().saturating_sub(self.bytes());
        let mut headers = programs.untried().filter_map(|job| Some((job, world.ledger(job)?.header.clone()?)));
        let (job, header) = headers.find(|(_, header)| header.plan.task_memory() <= free)?;
        drop(headers);
        if self.tasks.len() + self.moving.len() >= self.budget(cx).threads_max {
            return None;
        }
        let (program, (of, turn)) = programs.take_untried(job)?;
        self.start(cx, of, Owner::Retry(header, program.clone()), program, Work::Retry(of.shard, turn));
        Some(())
    }

    /// Takes a job's most urgent step, if that may be granted.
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
        let standing = world.view.standing(run.id)?;
        let program = programs.get(cx, job, &run.header).filter(|_| standing.is_running())?;
        let recalled =
            |shard| self.moving.values().any(|(of, way)| *of == run.id.shard(shard) && matches!(way, Move::Recall(_)));
        let &(round, next_step, shard) = run
            .ready
            .iter()
            .find(|&&(.., shard)| !recalled(shard))
            .filter(|next_step| ahead || next_step.0 <= standing.frontier)?;
        let of = run.id.shard(shard);
        if next_step == NextStep::Begin {
            let directive = directive_if_due(world, run, round, kept_bytes > budget.room / 2)?;
            return run.with(shard, |runner| runner.begin(cx, world, directive));
        }
        if next_step == NextStep::Seal && run.with(shard, |runner| runner.seal_if_quiet(cx, world, &*program))? {
            return Some(());
        }
        if !self.recall(cx, of)? {
            return Some(());
        }
        let run = self.runs.get_mut(&job)?;
        // Threads share a shard only when there are too few shards of this round to go round.
        let rivals = run.ready.iter().take(budget.threads_max).take_while(|next_step| next_step.0 == round).count();
        let (share, limits) = ((budget.threads_max - self.tasks.len()).div_ceil(rivals.max(1)), run.limits(round));
        let beyond = run.next_to_begin(round);
        let (work, life) =
            run.with(shard, |runner| Some((runner.work(cx, world, share, limits, beyond)?, runner.life)))??;
        self.turns.grant(run.contender(cx.config.profile.threads), budget.threads_max as u32);
        self.start(cx, of, Owner::Runner(life), program, work);
        Some(())
    }

    pub(super) fn start(&mut self, cx: &mut Context, of: ShardId, owner: Owner, program: Arc<dyn Program>, work: Work) {
        let id = cx.new_id();
        let is_replay = matches!(&work, Work::Restore { log, .. } if !log.is_empty());
        let task = RunningTask { of, owner, started: cx.now, is_replay };
        self.tasks.insert(id, task);
        cx.outputs.push_back(Output::Run(Task { id, program, work, cache_bytes: self.cache_bytes }));
    }
}

/// The directive for a round, if the round may begin.
pub(super) fn directive_if_due(world: &World, run: &Run, round: Round, memory_is_short: bool) -> Option<Bytes> {
    let (plan, frontier) = (&run.header.plan, world.view.standing(run.id)?.frontier);
    // Alone, once every shard has done the frontier round its decision is a moment away, and may end the job.
    let decision_is_near = plan.alone && run.oldest_round() > Some(frontier);
    let window = if memory_is_short || decision_is_near { 1 } else { plan.window };
    if round >= frontier.saturating_add(window) || world.end(run.id.job).is_some_and(|end| round >= end) {
        return None;
    }
    world.directive(run.id, round)
}
