//! The shards that a node runs.
//!
//! | Module | What it is |
//! |---|---|
//! | `runner`, `seams`, `tiles` | One shard: its round, the borders that it exchanges, and its tiles |
//! | `run` | All of a job's shards on this node, in the order of their urgency |
//! | `schedule`, `turns` | Which shard gets a thread, and how memory is divided |
//! | `evicting`, `spilling` | When memory is short: dropping the tiles that the store has, and moving the rest to the disk |
//! | `lending`, `helper`, `territory`, `takers` | Running tiles on whichever node is free, in compact batches |
//! | `expectations` | Keeping the tiles that a program expects the same as those that it will get |
//! | `speed`, `timesheet`, `line` | What work takes here, and the times by which the leader moves shards |
//! | `sums`, `progress`, `tally`, `idleness` | What the leader, the live page, the log and the metrics are told |

mod evicting;
mod expectations;
mod helper;
mod idleness;
mod lending;
mod line;
mod progress;
mod run;
mod runner;
mod schedule;
mod seams;
mod speed;
mod spilling;
mod sums;
mod takers;
mod tally;
mod territory;
mod tiles;
mod timesheet;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{InputError, Program, Round};

use helper::Helper;
use run::Run;
use runner::Runner;
use spilling::{Move, Spilled};
use tally::Tallies;
pub use tiles::SPILL_PREFIX;
use turns::Turns;

use crate::api::{Address, JobId};
use crate::compute::hints::Hints;
use crate::compute::shard::Index;
use crate::compute::task::{Finished, Outcome};
use crate::job::entry::{Border, Draft, Entry};
use crate::job::ledger::{Header, Ledger};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::tree::Tree;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Appetite, Load, SeamRound};

/// A task that is with the driver.
struct RunningTask {
    of: ShardId,
    owner: Owner,
    started: Duration,
    expected: Duration,
    is_replay: bool,
    /// The tiles that it advances, if it does.
    tiles: Vec<Index>,
}

impl RunningTask {
    /// Its job, unless that is one of our runners'.
    fn foreign_job(&self) -> Option<&Arc<Header>> {
        match &self.owner {
            Owner::Retry(header, _) | Owner::Trial(header) | Owner::Lender(_, header) => Some(header),
            Owner::Runner(_) => None,
        }
    }
}

enum Owner {
    /// One of our runners, in this life.
    Runner(u64),
    Lender(Address, Arc<Header>),
    /// Nobody wants the result. The task shows whether this program can read a job's input.
    Retry(Arc<Header>, Arc<dyn Program>),
    /// Nor of this one. It shows whether a turn that kills another node's processes does the same here.
    Trial(Arc<Header>),
}

#[derive(Default)]
pub struct Worker {
    runs: BTreeMap<JobId, Run>,
    tasks: BTreeMap<u64, RunningTask>,
    helper: Helper,
    promises: expectations::Promises,
    hints: BTreeMap<JobId, Arc<Hints>>,
    turns: Turns,
    tallies: Tallies,
    /// What the last budget has for decoded input, for tiles, and of threads.
    cache_bytes: u64,
    room: u64,
    threads_max: usize,
    /// The shards whose tiles are on their way to or from the disk, by operation.
    moving: BTreeMap<u64, (ShardId, Move)>,
    /// Other nodes' requests for things that are spilled.
    requests: BTreeSet<(ShardId, Spilled, Address)>,
    /// With more than so many bytes in memory, borders come faster than they can be spilled.
    flood_bytes: u64,
    /// Why the last spill failed, and when.
    spill_error: Option<(String, Duration)>,
    /// A spill that the disk had no room for: its job, its length, and how many of the job's shards the node ran.
    pub refused_spill: Option<(JobId, u64, u64)>,
    /// When a task last finished, and the time of each job's tasks since the leader was last told.
    pub last_task: Duration,
    pub core_time: BTreeMap<JobId, Duration>,
    /// What the leader was last told.
    reported_backlog: Duration,
    reported_appetite: Appetite,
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

    /// Starts a shard again from its log, if this node runs it.
    pub fn restart(&mut self, cx: &mut Context, world: &World, id: ShardId) {
        if let Some(run) = self.run(id.run).filter(|run| run.runner(id.shard).is_some()) {
            run.start(cx, world, id.shard);
        }
    }

    pub fn jobs_of_tasks(&self) -> impl Iterator<Item = JobId> {
        self.tasks.values().map(|task| task.of.run.job)
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_busy(&self) -> bool {
        !self.tasks.is_empty()
    }

    /// See [`Logs::open_rounds`](crate::runtime::logs::Logs::open_rounds). While memory is short no entry is to wait for its
    /// round, since its shard cannot be evicted until it is durable.
    pub fn open_rounds(&self) -> BTreeMap<RunId, Round> {
        let runs = self.runs.values().filter(|run| !run.evictable.is_empty() || self.bytes() <= self.room / 2);
        runs.filter_map(|run| Some((run.id, run.oldest_round()?))).collect()
    }

    /// Whether it runs a shard that cannot be evicted.
    pub fn holds_tiles_for_good(&self) -> bool {
        self.runs.values().any(|run| !run.header.plan.evicts())
    }

    pub fn spill_error(&self) -> Option<&String> {
        self.spill_error.as_ref().map(|(error, _)| error)
    }

    /// The bytes of tiles, borders and logs that are in memory and not out in tasks.
    pub fn bytes(&self) -> u64 {
        self.runs.values().map(|run| run.tile_bytes + run.kept_bytes).sum()
    }

    /// The memory that no job has a use for just now.
    pub fn spare_memory(&self) -> u64 {
        self.room.saturating_sub(self.bytes())
    }

    /// Follows a change in a job's slots, frontier or ledger.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, job: JobId) {
        let ledger = world.ledger(job);
        let id = ledger.map(Ledger::run);
        let slots = id.map_or(&[][..], |id| world.view.slots(id));
        let ended = ledger.is_none_or(|ledger| ledger.has_ended() && !ledger.is_rewound());
        let is_mine =
            |shard: Shard| slots.get(shard as usize).is_some_and(|slot| world.is_runner(slot) && (slot.lost || !ended));
        if let Some(run) = self.runs.get_mut(&job) {
            for shard in run.shards() {
                if Some(run.id) == id && is_mine(shard) {
                    run.with(shard, |runner| runner.reconcile(cx, world));
                } else {
                    run.stop(cx, shard);
                }
            }
        }
        self.runs.retain(|_, run| run.shard_count() > 0);
        let (Some(id), Some(header)) = (id, ledger.and_then(|ledger| ledger.header.as_ref())) else { return };
        let mine: Vec<Shard> = (0..header.plan.shards).filter(|&shard| is_mine(shard)).collect();
        if !mine.is_empty() {
            self.runs.entry(job).or_insert_with(|| Run::new(cx, id, header.clone())).take_on(cx, world, mine);
        }
        if let Some((run, cores)) = self.runs.get_mut(&job).zip(header.submission.cores_max) {
            run.tasks_max = world.me.map_or(1, |me| world.view.share_of_cores(id, me, cores));
        }
        if let Some(run) = self.runs.get_mut(&job).filter(|_| header.plan.has_sums()) {
            run.tree = Some(Tree::new(slots.iter().filter_map(|slot| slot.runner), cx.config.fan_out));
        }
    }

    /// In a flood borders are dropped, and asked for again when they are needed.
    pub fn receive(&mut self, cx: &mut Context, seam: SeamRound, borders: Vec<Border>) {
        if self.bytes() > self.flood_bytes && self.is_spilling() && !borders.is_empty() {
            return;
        }
        self.with(seam.of.run.shard(seam.to), |runner| {
            if seam.round >= runner.next {
                runner.seams.receive(cx, seam.of.shard, seam.round, borders);
            }
        });
    }

    pub fn want_borders(&mut self, cx: &mut Context, asker: &Address, seam: SeamRound) {
        self.with(seam.of, |runner| runner.seams.repeat(cx, asker, seam.of, seam.to, seam.round));
    }

    /// Takes the log that a runner has asked for.
    pub fn log_loaded(&mut self, of: ShardId, log: Vec<Entry>, draft: Option<Draft>) {
        self.with(of, |runner| runner.take_log(log, draft));
    }

    pub fn finished(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, finished: Finished) {
        let Some(RunningTask { of, owner, started, tiles, .. }) = self.tasks.remove(&finished.id) else { return };
        let took = cx.since(started);
        self.last_task = cx.now;
        *self.core_time.entry(of.run.job).or_default() += took;
        if let Ok(outcome) = &finished.outcome {
            let is_borrowed = matches!(owner, Owner::Lender(..));
            self.tallies.note_task((cx, world), of.run.job, (outcome, took), is_borrowed, self.bytes());
        }
        let failed_turn = finished.failed_turn.map(|turn| (of, turn));
        let (life, outcome) = match (owner, finished.outcome) {
            (Owner::Retry(_, program), outcome) => return programs.retried(cx, of.run.job, outcome.map(|_| program)),
            (Owner::Lender(lender, _), Ok(Outcome::Advanced(paid))) => {
                if let Some(run) = self.runs.get(&of.run.job) {
                    self.turns.charge(run.contender(cx.config.profile.threads), took);
                }
                self.promises.renew(cx, of.run.job, &lender);
                return self.helper.repay(cx, &lender, paid, took);
            }
            (Owner::Lender(..) | Owner::Trial(_), Err(error)) => {
                return programs.fail(cx, of.run.job, error, failed_turn);
            }
            (Owner::Lender(..) | Owner::Trial(_), Ok(_)) => return,
            (Owner::Runner(life), outcome) => (life, outcome),
        };
        let Some(run) = self.runs.get_mut(&of.run.job).filter(|run| run.id == of.run) else { return };
        self.turns.charge(run.contender(cx.config.profile.threads), took);
        run.served += took;
        match &outcome {
            Ok(Outcome::Advanced(paid)) => run.note_speed(took, paid),
            Ok(Outcome::Restored(..)) => run.note_restored(took),
            _ => {}
        }
        match outcome {
            _ if run.runner(of.shard).is_none_or(|runner| runner.life != life) => {}
            Ok(outcome) => run.with(of.shard, |runner| runner.finish(cx, world, outcome, took)).unwrap_or_default(),
            // The task had copies, so the shard keeps what it has done. The leader decides whether it stays here.
            Err(error @ InputError::Unreadable(_)) if !tiles.is_empty() => {
                programs.fail(cx, of.run.job, error, failed_turn);
                run.with(of.shard, |runner| runner.take_back(tiles));
            }
            Err(error) => {
                programs.fail(cx, of.run.job, error, failed_turn);
                run.start(cx, world, of.shard);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        self.helper.tick(cx);
        self.forget_hints_of_ended_jobs(world);
        self.tallies.log_ended(cx, world);
        self.turns.keep(|job| self.runs.contains_key(job));
        self.spill_error.take_if(|(_, when)| cx.since(*when) > cx.config.failure_timeout);
        for run in self.runs.values_mut() {
            run.review_loans(cx, world);
            for shard in run.shards() {
                if run.with(shard, |runner| runner.tick(cx, world)) == Some(false) {
                    run.start(cx, world, shard);
                }
            }
        }
    }

    /// What the leader is to be told.
    pub fn loads(&mut self, cx: &Context, world: &World) -> (Vec<(RunId, Load)>, Appetite) {
        let (threads, memory_is_short) = (self.budget(cx).threads_max as u32, self.memory_is_short());
        let ages = self.tasks.values().filter(|task| !task.is_replay).map(|task| cx.since(task.started));
        let task_age = ages.max().unwrap_or_default();
        let delays = Vec::from_iter(self.runs.values().map(|run| self.delays(cx, run.id)));
        let load = |(run, delays): (&mut Run, _)| {
            let (frontier, horizon) =
                (world.view.standing(run.id)?.frontier, schedule::horizon(cx, world, run, memory_is_short));
            Some((run.id, Load { task_age, ..run.load(cx, (frontier, horizon), threads, &delays) }))
        };
        let loads: Vec<_> = self.runs.values_mut().zip(delays).filter_map(load).collect();
        self.reported_backlog = loads.iter().map(|(_, load)| load.backlog).max().unwrap_or_default();
        self.reported_appetite = self.appetite(cx, world);
        (loads, self.reported_appetite)
    }
}
