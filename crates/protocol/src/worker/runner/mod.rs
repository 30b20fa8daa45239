//! One shard on the node that runs it.
//!
//! ```text
//! Waiting -> Loading -> Restoring -> Resting -> Advancing -> Listening -> Sealing
//!                                       ^____________________________________|
//! ```
//!
//! A new runner loads the shard's log, and restores the tiles from it. Each round then has three
//! stages. It *advances* the tiles, *listens* for the borders of the neighbouring shards, and *seals* the round, which
//! is to make its entry for the log. To *ask* a tile is to call its round function, which may answer that the tile
//! sleeps.
//!
//! Neighbours are told a round's borders as soon as its tiles have advanced, before anything is durable: a lost record
//! is made again bit for bit. The entry has to wait for their borders, because it logs those too. That is what lets a
//! shard be restored from its own log alone.
//!
//! Tiles go to a thread as a [loan](crate::compute::loan) and come back as a repayment, whether that thread is on this
//! node or on an idle one that helps.

mod advancing;
mod eviction;
mod log;
mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Program, Round};

pub use self::advancing::LOAN_BYTES_MAX;
pub use self::eviction::Residence;
use self::log::Drafting;
pub use self::queue::{Queue, Queued};
use super::seams::{Crossing, Direction, Seams};
use super::tiles::SpillableTiles;
use super::timesheet::Timesheet;
use crate::compute::loan::Survey;
use crate::compute::shard::{self, Activity, Index, Layout, LogState};
use crate::compute::task::{Outcome, Work};
use crate::job::entry::{Entry, Kind};
use crate::job::plan::{Plan, ShardId};
use crate::runtime::context::Context;
use crate::runtime::world::World;

enum Stage {
    /// Waiting for memory to load the log into.
    Waiting,
    /// Waiting for the log.
    Loading,
    /// Rebuilding the tiles from the log, and replaying the rounds whose states it lacks.
    Restoring,
    /// Between two rounds.
    Resting,
    /// Finding the tiles that are awake, unless the last seal has foreseen that.
    Surveying,
    Advancing(Queue),
    /// Waiting for the neighbouring shards' borders of this round.
    Listening,
    /// A thread is making the round's entry.
    Sealing,
}

/// What a runner can do next. Within a round, the earlier goes first: it holds up more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NextStep {
    Seal,
    Restore,
    Reload,
    Survey,
    Continue,
    /// These two need neither a thread nor the tiles.
    SealQuietly,
    Begin,
}

pub struct Runner {
    id: ShardId,
    plan: Plan,
    /// Tells this runner's tasks from those of an earlier one of the same shard.
    pub life: u64,
    born: Duration,
    stage: Stage,
    /// The round being worked on.
    pub next: Round,
    pub tasks: u32,
    /// The program may say which tiles are awake, and what it has said of the next round.
    may_survey: bool,
    foreseen: Option<Survey>,

    layout: Option<Arc<Layout>>,
    /// While it is evicted, these are only the states that its log lacks.
    pub tiles: SpillableTiles,
    pub residence: Residence,
    /// The memory that its tiles took when they were evicted.
    evicted_bytes: u64,
    /// The length of its log, or more if that has been folded.
    logged_bytes: u64,
    /// The store is known to have its log's rounds before this one.
    durable_until: Round,
    log_state: LogState,
    directive: Bytes,
    awake: Vec<Index>,
    pub seams: Seams,
    /// The log, while the shard is restored or reloaded from it.
    log: Vec<Entry>,
    drafting: Drafting,
    /// The log has been given the rounds before this one. Any later ones were quiet, and this entry says so.
    sent_until: Round,
    unsent: Option<Entry>,
    /// The digest and the transient sums, such as a gradient, of each round that is sealed and not saved.
    pub sums: BTreeMap<Round, (u64, Bytes)>,
    timesheet: Timesheet,
}

impl Runner {
    pub fn new(cx: &mut Context, world: &World, id: ShardId, plan: Plan) -> Runner {
        let mut runner = Runner {
            id,
            plan,
            life: cx.new_id(),
            born: cx.now,
            stage: Stage::Waiting,
            next: 0,
            tasks: 0,
            may_survey: true,
            foreseen: None,
            layout: None,
            tiles: SpillableTiles::default(),
            residence: Residence::Resident,
            evicted_bytes: 0,
            logged_bytes: 0,
            durable_until: 0,
            log_state: LogState::default(),
            directive: Bytes::new(),
            awake: Vec::new(),
            seams: Seams::default(),
            log: Vec::new(),
            drafting: Drafting::None,
            sent_until: 0,
            unsent: None,
            sums: BTreeMap::new(),
            timesheet: Timesheet::default(),
        };
        if runner.frontier(world) == 0 {
            runner.stage = Stage::Restoring;
        }
        runner
    }

    pub fn begin_loading(&mut self, cx: &mut Context) {
        self.stage = Stage::Loading;
        self.born = cx.now;
        cx.logs.load(self.id);
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting)
    }

    /// Whether it has, or is getting, a log that cannot be spilled.
    pub fn is_loading(&self) -> bool {
        matches!(self.stage, Stage::Loading | Stage::Restoring)
    }

    /// Whether nothing has been done with it here yet, so that another node could take it over at no cost.
    pub fn is_unrestored(&self) -> bool {
        self.layout.is_none() && self.tasks == 0
    }

    /// Whether a round waits for this node to do something with it, and not for a neighbour's borders.
    pub fn holds_up(&self, round: Round) -> bool {
        self.next < round
            || (self.next == round && (!matches!(self.stage, Stage::Listening) || self.next_step().is_some()))
    }

    /// Whether it has tiles to run, or has yet to find out.
    pub fn has_work_ahead(&self, frontier: Round) -> bool {
        self.queue().is_some_and(|queue| queue.waiting() > 0) || (frontier > 0 && self.is_unrestored())
    }

    /// For how long it has been waiting for the log that it has asked for.
    pub fn wait_for_log(&self, cx: &Context) -> Duration {
        if matches!(self.stage, Stage::Loading) { cx.since(self.born) } else { Duration::ZERO }
    }

    fn frontier(&self, world: &World) -> Round {
        world.view.frontier(self.id.run)
    }

    fn is_lost(&self, world: &World) -> bool {
        world.view.slot(self.id).is_some_and(|slot| slot.lost)
    }

    pub fn is_surveyed(&self) -> bool {
        self.may_survey && self.next > 0
    }

    /// Follows a change in the job's frontier, or in its *slots*, which say who runs and who keeps each shard.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World) {
        if self.layout.is_none() {
            return;
        }
        let frontier = self.frontier(world);
        self.sums = self.sums.split_off(&frontier);
        self.seams.forget_before(cx, Direction::Received, self.next);
        self.timesheet.forget_before(frontier.min(self.next).saturating_sub(1));
        if !self.is_lost(world) {
            self.seams.forget_before(cx, Direction::Sent, frontier);
            self.durable_until = self.durable_until.max(frontier);
        }
        self.seams.follow(cx, world, self.id, self.next);
        self.save_if_due(cx, world);
    }

    /// Repeats what is overdue, and says whether the runner is still of use: the log may have overtaken it.
    pub fn tick(&mut self, cx: &mut Context, world: &World) -> bool {
        if let Stage::Listening = self.stage {
            self.seams.ask(cx, world, self.id, self.next, false);
            self.draft_if_due(cx);
        }
        let is_loaded = self.layout.is_some() || self.next_step() == Some(NextStep::Restore);
        let overtaken = is_loaded && self.next < self.frontier(world) && !self.is_lost(world);
        !overtaken || cx.since(self.born) < cx.config.heartbeat
    }

    pub fn next_step(&self) -> Option<NextStep> {
        match &self.stage {
            _ if self.residence == Residence::Loaded => (self.tasks == 0).then_some(NextStep::Reload),
            Stage::Restoring if self.tasks == 0 => Some(NextStep::Restore),
            Stage::Resting => Some(NextStep::Begin),
            Stage::Surveying if self.tasks == 0 => Some(NextStep::Survey),
            Stage::Advancing(queue) if queue.waiting() > 0 => Some(NextStep::Continue),
            Stage::Listening if self.seams.has_received(self.next) => {
                Some(if self.is_quiet() { NextStep::SealQuietly } else { NextStep::Seal })
            }
            _ => None,
        }
    }

    /// Spilled borders that it needs in order to seal its round.
    pub fn borders_to_recall(&self) -> Option<Crossing> {
        self.seams.to_recall(self.next).filter(|_| self.next_step() == Some(NextStep::Seal))
    }

    /// Starts to write its tiles out, and gives the disk operation.
    pub fn spill_tiles(&mut self, cx: &mut Context) -> u64 {
        self.tiles.spill(cx, self.plan.allowance.unwrap_or(u64::MAX))
    }

    /// Removes all its files.
    pub fn discard(&mut self, cx: &mut Context) {
        self.tiles.discard_file(cx);
        if matches!(self.stage, Stage::Loading) || self.residence == Residence::Loading {
            cx.logs.abandon(self.id);
        }
        self.seams.forget_before(cx, Direction::Received, Round::MAX);
        self.seams.forget_before(cx, Direction::Sent, Round::MAX);
    }

    pub fn kept_bytes(&self) -> u64 {
        let sums = self.sums.values().map(|(_, sums)| sums);
        self.log.iter().map(|entry| &entry.bytes).chain(sums).map(Bytes::len).sum::<usize>() as u64
            + self.seams.bytes
            + self.drafting.bytes()
    }

    /// How many tiles have yet to be asked in a round, and how many are asked in all.
    pub fn tiles_left(&self, round: Round) -> (u32, u32) {
        let all = self.plan.tiles(self.id.shard).len() as u32;
        match &self.stage {
            _ if self.next > round => (0, all),
            Stage::Resting | Stage::Surveying if self.next == round => (self.log_state.active.len() as u32, all),
            Stage::Advancing(queue) if self.next == round => ((queue.waiting() + queue.out()) as u32, all),
            Stage::Listening | Stage::Sealing if self.next == round => (0, all),
            _ => (all, all),
        }
    }

    pub fn pace(&self) -> Option<Duration> {
        self.timesheet.pace()
    }

    /// The time spent on the round under way.
    pub fn unsaved_work(&self) -> Duration {
        self.timesheet.present
    }

    /// The time that a new runner would take to get as far.
    pub fn replay(&self) -> Duration {
        self.timesheet.replay(self.plan.has_large_decisions())
    }

    /// Whether nothing has happened in the round, and no states are to be saved with it.
    fn is_quiet(&self) -> bool {
        let saves_states = self.layout.as_ref().is_none_or(|layout| self.log_state.saves_states(layout, self.next));
        self.awake.is_empty() && self.seams.is_quiet(self.next) && !saves_states
    }

    pub fn seal_quietly(&mut self, cx: &mut Context, world: &World, program: &dyn Program) {
        let (layout, activity) = (self.layout.clone().expect("a shard that listens is restored"), self.activity());
        let sealed = shard::seal(program, &layout, &mut [], &mut self.log_state, activity);
        self.sealed(cx, world, sealed);
    }

    fn activity(&mut self) -> Activity {
        Activity { round: self.next, awake: std::mem::take(&mut self.awake), received: self.seams.take(self.next) }
    }

    /// The work for its next step, unless that is to advance.
    pub fn chore(&mut self, cx: &mut Context, world: &World) -> Option<Work> {
        let Some(layout) = self.layout.clone() else { return self.restore(cx, world) };
        if self.residence == Residence::Loaded {
            return self.reload(cx);
        }
        assert!(self.has_tiles(), "a shard was given a thread before its tiles were back");
        self.residence = Residence::Resident;
        self.tasks += 1;
        self.tiles.discard_file(cx);
        let directive = self.directive.clone();
        if let Stage::Surveying = self.stage {
            let (tiles, asked) = (self.tiles.in_memory.clone(), self.log_state.active.clone());
            return Some(Work::Survey { layout, tiles, asked, round: self.next, directive });
        }
        self.stage = Stage::Sealing;
        let tiles = std::mem::take(&mut self.tiles.in_memory);
        let log_state = std::mem::take(&mut self.log_state);
        let directive = self.may_survey.then_some(directive);
        Some(Work::Seal { layout, tiles, log_state, activity: self.activity(), directive })
    }

    pub fn finish(&mut self, cx: &mut Context, world: &World, outcome: Outcome, took: Duration) {
        self.tasks -= 1;
        match outcome {
            Outcome::Retried => {}
            Outcome::Restored(layout, mut restored) => {
                self.seams.open(layout.seams());
                let log = std::mem::take(&mut self.log);
                self.logged_bytes = log.iter().map(|entry| entry.bytes.len() as u64).sum();
                let base = log.first().filter(|entry| entry.head.kind.is_folded());
                let unfolded = base.map_or(0, |base| base.head.round + 1);
                let still_needed = if self.is_lost(world) { 0 } else { self.frontier(world) };
                for round in unfolded.max(still_needed)..self.next {
                    self.seams.send(cx, self.id, &self.plan, round, restored.sent.remove(&round).unwrap_or_default());
                }
                self.layout = Some(layout);
                self.tiles.in_memory = restored.tiles;
                self.log_state = restored.log_state;
                (self.sent_until, self.durable_until) = (self.next, self.next);
                self.stage = Stage::Resting;
                self.born = cx.now;
                self.timesheet.restored(self.next.saturating_sub(1), took);
                self.reconcile(cx, world);
                self.keep_outputs(cx, self.next.saturating_sub(1));
                self.resume_draft(cx, world);
            }
            Outcome::Reloaded(tiles) => (self.tiles.in_memory, self.residence) = (tiles, Residence::Reloaded),
            Outcome::Advanced(paid) => self.repay(cx, world, paid, None, took),
            Outcome::Surveyed(surveyed) => {
                self.may_survey = surveyed.is_some();
                self.enqueue(cx, world, surveyed);
            }
            Outcome::Sealed(tiles, log_state, sealed, foreseen) => {
                self.may_survey = foreseen.is_some();
                self.foreseen = foreseen;
                self.tiles.in_memory = tiles;
                self.log_state = log_state;
                self.timesheet.spend(took);
                self.keep_outputs(cx, self.next);
                self.sealed(cx, world, sealed);
            }
        }
    }

    /// Takes a round's entry and transient sums, has the entry saved, and moves to the next round.
    fn sealed(&mut self, cx: &mut Context, world: &World, (entry, sums): (Entry, Bytes)) {
        if self.plan.has_sums() && self.next >= self.frontier(world) {
            self.sums.insert(self.next, (entry.head.mark.digest, sums));
        }
        self.timesheet.sealed(self.next, entry.head.kind);
        self.logged_bytes += if entry.head.kind == Kind::Quiet { 0 } else { entry.bytes.len() as u64 };
        self.append(cx, world, entry);
        self.next += 1;
        self.stage = Stage::Resting;
    }
}
