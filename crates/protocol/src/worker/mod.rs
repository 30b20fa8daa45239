//! The shards that a node runs.
//!
//! | Module | What it is |
//! |---|---|
//! | `runner`, `seams`, `tiles` | One shard: its round, the borders that it exchanges, and its tiles |
//! | `run` | All of a job's shards on this node, in the order of their urgency |
//! | `schedule`, `turns` | Which shard gets a thread, and how memory is divided |
//! | `spilling` | Moving tiles, entries and borders to the disk when memory is short |
//! | `lending`, `helper`, `timesheet` | Working for other nodes, and the times by which the leader evens out the work |
//! | `sums`, `progress` | What the leader and the live page are told |

mod helper;
mod lending;
mod progress;
mod run;
mod runner;
mod schedule;
mod seams;
mod spilling;
mod sums;
mod tiles;
mod timesheet;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_model::Program;

use helper::Helper;
use run::Run;
use runner::Runner;
use spilling::{Move, Spilled};
pub use tiles::SPILL_PREFIX;
use turns::Turns;

use crate::api::{Address, JobId};
use crate::compute::task::{Finished, Outcome};
use crate::job::entry::Border;
use crate::job::ledger::{Header, Ledger};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::tree::Tree;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Load, LogAnswer, LogRequest, Message, SeamRound};

/// A task that is with the driver.
struct RunningTask {
    of: ShardId,
    owner: Owner,
    started: Duration,
    is_replay: bool,
}

impl RunningTask {
    fn retried_job(&self) -> Option<&Arc<Header>> {
        match &self.owner {
            Owner::Retry(header, _) => Some(header),
            Owner::Runner(_) | Owner::Lender(_) => None,
        }
    }
}

enum Owner {
    /// One of our runners, in this life.
    Runner(u64),
    Lender(Address),
    /// Nobody wants the result. The task shows whether this program can read a job's input.
    Retry(Arc<Header>, Arc<dyn Program>),
}

#[derive(Default)]
pub struct Worker {
    runs: BTreeMap<JobId, Run>,
    tasks: BTreeMap<u64, RunningTask>,
    helper: Helper,
    turns: Turns,
    /// The last budget's share for decoded input.
    cache_bytes: u64,
    /// The shards whose tiles are on their way to or from the disk, by operation.
    moving: BTreeMap<u64, (ShardId, Move)>,
    /// Other nodes' requests for things that are spilled.
    requests: BTreeSet<(ShardId, Spilled, Address)>,
    /// With more than so many bytes in memory, borders come faster than they can be spilled.
    flood_bytes: u64,
    /// Why the last spill failed, and when.
    spill_error: Option<(String, Duration)>,
    /// A spill that the disk had no room for: its job, and its length.
    pub refused_spill: Option<(JobId, u64)>,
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
        self.runs.values().map(|run| run.tile_bytes + run.kept_bytes).sum()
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
        for shard in (0..header.plan.shards).filter(|&shard| is_mine(shard)) {
            let run = self.runs.entry(job).or_insert_with(|| Run::new(id, header.clone()));
            if run.runner(shard).is_none() {
                run.start(cx, world, shard);
            }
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

    /// Answers a replica. A runner that has dropped what is needed starts again.
    pub fn want_log(&mut self, cx: &mut Context, world: &World, replica: &Address, request: LogRequest) {
        if let Some(round) = self.with(request.of, |runner| runner.spilled_entry(request.from)).flatten() {
            self.serve_spilled(replica.clone(), request.of, Spilled::Entry(round));
        } else if self.with(request.of, |runner| runner.give_log(cx, world, replica, request)) == Some(false) {
            self.restart(cx, world, request.of);
        }
    }

    pub fn take_log(&mut self, cx: &mut Context, world: &World, replica: Address, answer: LogAnswer) {
        self.with(answer.request.of, |runner| runner.take_log(cx, world, replica, answer));
    }

    pub fn finished(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, finished: Finished) {
        let Some(RunningTask { of, owner, started, .. }) = self.tasks.remove(&finished.id) else { return };
        let took = cx.since(started);
        let failed_turn = finished.failed_turn.map(|turn| (of, turn));
        let (life, outcome) = match (owner, finished.outcome) {
            (Owner::Retry(_, program), outcome) => return programs.retried(cx, of.run.job, outcome.map(|_| program)),
            (Owner::Lender(lender), Ok(Outcome::Advanced(paid, _))) => {
                return cx.send(&lender, Message::Repayment(paid));
            }
            (Owner::Lender(_), Err(error)) => return programs.fail(cx, of.run.job, error, failed_turn),
            (Owner::Lender(_), Ok(_)) => return,
            (Owner::Runner(life), outcome) => (life, outcome),
        };
        let Some(run) = self.runs.get_mut(&of.run.job).filter(|run| run.id == of.run) else { return };
        self.turns.charge(run.contender(cx.config.profile.threads), took);
        run.served += took;
        if let Ok(Outcome::Advanced(paid, _)) = &outcome {
            run.note_speed(took, paid);
        }
        match outcome {
            _ if run.runner(of.shard).is_none_or(|runner| runner.life != life) => {}
            Ok(outcome) => run.with(of.shard, |runner| runner.finish(cx, world, outcome, took)).unwrap_or_default(),
            Err(error) => {
                programs.fail(cx, of.run.job, error, failed_turn);
                run.start(cx, world, of.shard);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        self.helper.tick(cx);
        self.turns.keep(|job| self.runs.contains_key(job));
        self.spill_error.take_if(|(_, when)| cx.since(*when) > cx.config.failure_timeout);
        for run in self.runs.values_mut() {
            for shard in run.shards() {
                if run.with(shard, |runner| runner.tick(cx, world)) == Some(false) {
                    run.start(cx, world, shard);
                }
            }
        }
    }

    pub fn loads(&mut self, cx: &Context, world: &World) -> Vec<(RunId, Load)> {
        let threads = self.budget(cx).threads_max as u32;
        let ages = self.tasks.values().filter(|task| !task.is_replay).map(|task| cx.since(task.started));
        let task_age = ages.max().unwrap_or_default();
        let load = |run: &mut Run| {
            Some((run.id, Load { task_age, ..run.load(cx, world.view.standing(run.id)?.frontier, threads) }))
        };
        self.runs.values_mut().filter_map(load).collect()
    }
}
