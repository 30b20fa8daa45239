//! Sharing a node's threads and memory among its shards.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Program, Round};

use super::run::Run;
use super::runner::Wish;
use super::task::{Task, Work};
use super::{Out, Owner, Worker};
use crate::context::Context;
use crate::plan::{Shard, job_memory};
use crate::programs::Programs;
use crate::world::World;
use crate::{DiskReply, JobId, JobState, Output};

/// Most jobs end within so many rounds, and then work done ahead is wasted.
const ROUNDS_FEW: Round = 2;

/// How a node's memory is divided.
pub(super) struct Budget {
    /// How many tasks may run at once.
    pub lanes: usize,
    /// What is left for tiles and for what is kept until it is saved.
    room: u64,
}

impl Worker {
    pub(super) fn budget(&self, cx: &Context) -> Budget {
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
    /// rounds, then ahead. Jobs go in the order of their [turns](super::turns).
    pub fn schedule(&mut self, cx: &mut Context, world: &World, programs: &mut Programs) {
        let budget = self.budget(cx);
        if self.bytes() > budget.room && self.spill(cx, &budget) {
            return;
        }
        let place = |(&job, run): (&JobId, &Run)| (self.turns.place(&run.header.submission.claim, job), job);
        let mut jobs: Vec<_> = self.runs.iter().map(place).collect();
        jobs.sort_unstable();
        let has_lane = |worker: &Worker| worker.tasks.len() + worker.moving.len() < budget.lanes;
        for ahead in [false, true] {
            for (place, &(_, job)) in jobs.iter().enumerate() {
                // A job of many short rounds would otherwise lose its turn whenever it waited for a round to be saved.
                let standing = world.view.jobs.get(&job).map(|view| &view.standing);
                let ahead = ahead || (place + 1 < jobs.len() && standing.is_some_and(|it| it.frontier > ROUNDS_FEW));
                while has_lane(self) && self.grant(cx, world, programs, job, &budget, ahead).is_some() {}
            }
            while has_lane(self) && self.work_off_loan(cx, programs).is_some() {}
        }
        self.keep_helping(cx, world, programs);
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
        let (work, life) = run.with(shard, |runner| Some((runner.work(cx, world, share, limits)?, runner.life)))??;
        self.turns.grant(&run.header.submission.claim, job, budget.lanes as u32);
        self.start(cx, Out { of, owner: Owner::Runner(life), started: cx.now }, program, work);
        Some(())
    }

    pub(super) fn start(&mut self, cx: &mut Context, out: Out, program: Arc<dyn Program>, work: Work) {
        let id = cx.new_id();
        self.tasks.insert(id, out);
        cx.outputs.push_back(Output::Run(Task { id, program, work }));
    }

    /// Spills the shard that will be needed last, and says whether memory is worth waiting for.
    fn spill(&mut self, cx: &mut Context, budget: &Budget) -> bool {
        if self.spill_error.is_some() || self.moving.values().any(|&(_, is_spill)| is_spill) {
            return true;
        }
        let mut largest_first: Vec<&mut Run> = self.runs.values_mut().collect();
        largest_first.sort_by_key(|run| std::cmp::Reverse(run.cargo_bytes));
        for run in largest_first {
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
}

/// The directive for a round, if the round may begin.
pub(super) fn directive_if_due(world: &World, run: &Run, round: Round, memory_is_short: bool) -> Option<Bytes> {
    let (plan, frontier) = (&run.header.plan, world.view.run(run.id)?.standing.frontier);
    // Alone, once every shard has done the frontier round its verdict is a moment away, and may end the job.
    let verdict_is_near = plan.alone && run.rounds.first().is_some_and(|&(oldest, _)| oldest > frontier);
    let window = if memory_is_short || verdict_is_near { 1 } else { plan.window };
    if round >= frontier.saturating_add(window) || world.end(run.id.job).is_some_and(|end| round >= end) {
        return None;
    }
    world.directive(run.id, round)
}
