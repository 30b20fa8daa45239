//! Measuring the [`Line`], by which the leader hands shards from one node to another.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use super::run::Run;
use super::runner::Runner;
use super::speed::Speed;
use super::{RunningTask, Worker};
use crate::job::ledger::Header;
use crate::job::plan::{RunId, Shard, usual_time};
use crate::runtime::context::Context;
use crate::transport::line::{Line, Lot, Slowness};

/// Neighbouring shards make one lot while that has less than one part in so many of the work.
const LOT_PART: u32 = 256;
/// A report names only the last lots.
const UNBEGUN_LOTS_MAX: usize = 1024;
const BEGUN_LOTS_MAX: usize = 128;
/// About what it takes a node to get a shard's log.
const LOAD_TIME: Duration = Duration::from_millis(100);
/// The leader may go by a report that is about so old.
const REPORT_AGE: Duration = Duration::from_millis(1300);
/// A node's slowness is known once each thread has worked for so long.
const MEASURED_AFTER: Duration = Duration::from_secs(2);

/// By how much a job's tasks on this node are later than expected.
#[derive(Default)]
pub struct Delays {
    by_shard: BTreeMap<Shard, Duration>,
    /// That of every shard, since no thread is free.
    of_all: Duration,
}

impl Worker {
    /// Only a wait for input is taken to be this node's own trouble. A tile that is dear would be so anywhere.
    pub(super) fn delays(&self, cx: &Context, run: RunId) -> Delays {
        let delay = |task: &RunningTask| {
            if task.tiles.is_empty() { Duration::ZERO } else { cx.since(task.started).saturating_sub(task.expected) }
        };
        let mut delays = Delays::default();
        if self.runs.get(&run.job).is_some_and(|run| run.header.plan.shares_input()) {
            for task in self.tasks.values().filter(|task| task.of.run == run) {
                let longest = delays.by_shard.entry(task.of.shard).or_default();
                *longest = delay(task).max(*longest);
            }
            if self.tasks.len() >= self.threads_max.min(cx.config.profile.threads as usize) {
                delays.of_all = self.tasks.values().map(delay).min().unwrap_or_default();
            }
        }
        delays
    }
}

impl Run {
    /// `round` is the frontier, and has been for so long.
    pub fn measure_line(&self, cx: &Context, (round, age): (Round, Duration), threads: u32, delays: &Delays) -> Line {
        let (plan, threads) = (&self.header.plan, threads.min(self.tasks_max).max(1));
        let mut line = Line { threads, is_loading: self.is_loading(), ..Line::default() };
        line.is_starting = self.runners().any(|(_, runner)| runner.is_starting(round));
        if !plan.shares_rounds() {
            return line;
        }
        // The leader converts times by the slowness of round 1. In another round a delay would pass for more work.
        let speed = if round == 1 { self.speed(1).held_up_for(delays.of_all * threads) } else { self.speed(round) };
        let fetching = if round == 1 { speed } else { self.speed(1) };
        line.measured = speed.measured();
        line.slowness = (fetching.measured() >= MEASURED_AFTER * threads).then(|| {
            let at_home =
                if plan.shares_input() { speed.slowness().min(fetching.slowness()) } else { fetching.slowness() };
            Slowness { fetching: fetching.slowness() as f32, at_home: at_home as f32 }
        });

        let mut awaited = Vec::from_iter(self.runners().filter(|(_, runner)| runner.holds_up(round)));
        awaited.sort_by_key(|(shard, runner)| (runner.is_unrestored(), self.later.batch_of(*shard)));
        let (mut unbegun, mut begun, mut last_begun) = (Vec::new(), Vec::new(), None);
        for (shard, runner) in awaited {
            let (work, is_movable) = self.work_of(shard, runner, round, &speed);
            let delay = delays.of_all.max(delays.by_shard.get(&shard).copied().unwrap_or_default());
            let redo = runner.replay() + runner.unsaved_work();
            let lot = Lot { shards: shard..shard + 1, work, redo, delay: delay.max(runner.wait_for_log(cx)) };
            let is_near = runner.queue().is_some_and(|queue| queue.is_begun) || line.work <= REPORT_AGE * threads;
            last_begun = if is_near { Some(shard) } else { last_begun };
            if is_movable && !is_near && !last_begun.is_some_and(|begun| plan.belong_together(begun, shard)) {
                unbegun.push(lot);
            } else if age.max(lot.delay) >= cx.config.failure_timeout / 2 {
                begun.push(lot);
            }
            line.work += work;
            if runner.queue().is_some_and(|queue| queue.is_announced()) {
                line.announced = line.work;
            }
        }
        line.unbegun = self.join(unbegun, line.work / LOT_PART, UNBEGUN_LOTS_MAX);
        line.begun = self.join(begun, LOAD_TIME, BEGUN_LOTS_MAX);
        line
    }

    /// The time for what is left of a shard's round, and whether that is worth a move.
    fn work_of(&self, shard: Shard, runner: &Runner, round: Round, speed: &Speed) -> (Duration, bool) {
        match runner.queue().filter(|_| runner.next == round) {
            Some(queue) => {
                let work = speed.forecast(queue.cost());
                (work, !runner.is_steady() && work > runner.replay() && self.is_worth_sending(shard, work))
            }
            // In round 0 there is no log to wait for.
            None if round > 0 && runner.is_unrestored() => (self.guess_for_unrestored(shard, round, speed), true),
            None => (Duration::ZERO, false),
        }
    }

    /// The time to load a shard and get it through a round. Only round 1 is sure to have work for all its data.
    fn guess_for_unrestored(&self, shard: Shard, round: Round, speed: &Speed) -> Duration {
        let Header { plan, submission, .. } = &*self.header;
        let tiles = if round == 1 { submission.voids.with_data(plan.tiles(shard), plan.outline.tiles) } else { 0 };
        let usual = (usual_time(&plan.outline, &[]) / plan.outline.tiles).as_micros() as u64;
        LOAD_TIME + self.restore_time + speed.forecast(speed.tile_cost().unwrap_or(usual).saturating_mul(tiles))
    }

    /// Whether all a shard's tiles are quicker to send than some work on them is to do.
    fn is_worth_sending(&self, shard: Shard, time: Duration) -> bool {
        let bytes = self.tile_bytes_of(shard).max(self.runner(shard).map_or(0, Runner::absent_bytes));
        (bytes as f64) < time.as_secs_f64() * self.loan_bytes_per_second as f64
    }

    /// Joins neighbours that need the same requests, or that are `small` together. Gives the last so many lots.
    fn join(&self, mut lots: Vec<Lot>, small: Duration, most: usize) -> Vec<Lot> {
        lots.dedup_by(|next, lot| {
            let is_small = lot.work + lot.redo + next.work + next.redo < small && lot.delay == next.delay;
            let is_joined = lot.shards.end == next.shards.start
                && (is_small || self.header.plan.belong_together(lot.shards.end - 1, next.shards.start));
            if is_joined {
                lot.shards.end = next.shards.end;
                (lot.work, lot.redo, lot.delay) =
                    (lot.work + next.work, lot.redo + next.redo, lot.delay.max(next.delay));
            }
            is_joined
        });
        lots.split_off(lots.len().saturating_sub(most))
    }
}

/// The shards that came while a node had others to work on. Each batch of them has its turn after the one before.
#[derive(Default)]
pub struct Latecomers {
    batches: BTreeMap<Shard, u32>,
    last: u32,
}

impl Latecomers {
    /// The node's first shards are batch 0.
    pub fn batch_of(&self, shard: Shard) -> u32 {
        self.batches.get(&shard).copied().unwrap_or(0)
    }

    pub fn batches(&self) -> impl Iterator<Item = u32> + use<> {
        0..=self.last
    }

    /// Puts some shards behind those that are `waiting`, and forgets the batches that are done.
    pub fn add(&mut self, shards: &[Shard], waiting: impl Iterator<Item = Shard>) {
        let mut waiting = Vec::from_iter(waiting.map(|shard| (self.batch_of(shard), shard)));
        waiting.sort_unstable();
        let mut batches =
            Vec::from_iter(waiting.chunk_by(|a, b| a.0 == b.0).map(|it| it.iter().map(|it| it.1).collect()));
        batches.push(shards.to_vec());
        self.last = batches.len() as u32 - 1;
        let numbered = (0..).zip(batches).skip(1);
        self.batches =
            numbered.flat_map(|(batch, shards)| shards.into_iter().map(move |shard| (shard, batch))).collect();
    }
}
