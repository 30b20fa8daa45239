//! One shard on the node that runs it.
//!
//! ```text
//! Waiting -> Loading -> Restoring -> Resting -> Advancing -> Listening -> Sealing
//!                                       ^____________________________________|
//! ```
//!
//! A new runner loads the shard's log from the replicas, and restores the tiles from it. Each round then has three
//! stages. It *advances* the tiles, *listens* for the borders of the neighbouring shards, and *seals* the round, which
//! is to make its entry for the log. To *ask* a tile is to call its round function, which may answer that the tile
//! sleeps.
//!
//! Neighbours are told a round's borders as soon as its tiles have advanced, before anything is durable: a lost record
//! is made again bit for bit. The entry has to wait for their borders, because it logs those too. That is what lets a
//! shard be restored from its own log alone.
//!
//! Tiles go to a thread as a [`Loan`] and come back as a [`Repayment`], whether that thread is on this node or on an
//! idle one that helps.

mod log;
mod unsaved;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Program, Round, TileId};

use self::unsaved::SpilledEntries;
use super::run::TaskLimits;
use super::seams::{Crossing, Direction, Seams};
use super::tiles::SpillableTiles;
use super::timesheet::Timesheet;
use crate::api::Address;
use crate::compute::loan::{Loan, Repayment};
use crate::compute::shard::{self, Activity, Index, Layout, LogState};
use crate::compute::task::{Outcome, Work};
use crate::job::entry::Entry;
use crate::job::plan::{Plan, ShardId};
use crate::runtime::context::{Context, Retry};
use crate::runtime::world::World;

const LOAN_BYTES_MAX: u64 = 2 << 20;

enum Stage {
    /// Waiting for memory to load the log into.
    Waiting,
    /// Getting the log from the replicas. The set holds those that have given all that they have.
    Loading(Retry, BTreeSet<Address>),
    /// Rebuilding the tiles from the log, and replaying the rounds whose states it lacks.
    Restoring,
    /// Between two rounds.
    Resting,
    Advancing {
        /// The tiles still to be asked.
        queue: VecDeque<Index>,
        /// Those being asked: here, or elsewhere and then with the time at which to give up waiting.
        out: BTreeMap<Index, Option<Duration>>,
    },
    /// Waiting for the neighbouring shards' borders of this round.
    Listening,
    /// A thread is making the round's entry.
    Sealing,
}

/// What a runner wants a thread for. Within a round, the earlier goes first: it holds up more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NextStep {
    Seal,
    Restore,
    Continue,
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
    /// A loan of this round was never repaid. Its tiles may be slow to read or to solve, and get no other borrower.
    defaulted: Option<Round>,

    layout: Option<Arc<Layout>>,
    pub tiles: SpillableTiles,
    log_state: LogState,
    directive: Bytes,
    awake: Vec<Index>,
    pub seams: Seams,
    /// The log while it is being loaded, and then the entries that replicas may still need from us.
    kept: BTreeMap<Round, Entry>,
    spilled: SpilledEntries,
    /// The replicas have been sent the rounds before this one. Any later ones were quiet, and this entry says so.
    pub sent_until: Round,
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
            defaulted: None,
            layout: None,
            tiles: SpillableTiles::default(),
            log_state: LogState::default(),
            directive: Bytes::new(),
            awake: Vec::new(),
            seams: Seams::default(),
            kept: BTreeMap::new(),
            spilled: BTreeMap::new(),
            sent_until: 0,
            unsent: None,
            sums: BTreeMap::new(),
            timesheet: Timesheet::default(),
        };
        if runner.frontier(world) == 0 {
            runner.begin_loading(cx, world);
        }
        runner
    }

    pub fn begin_loading(&mut self, cx: &mut Context, world: &World) {
        self.stage = Stage::Loading(Retry::default(), BTreeSet::new());
        self.born = cx.now;
        self.load(cx, world, false);
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting)
    }

    /// Whether it has, or is getting, a log that cannot be spilled.
    pub fn is_loading(&self) -> bool {
        matches!(self.stage, Stage::Loading(..) | Stage::Restoring)
    }

    fn frontier(&self, world: &World) -> Round {
        world.view.frontier(self.id.run)
    }

    fn is_lost(&self, world: &World) -> bool {
        world.view.slot(self.id).is_some_and(|slot| slot.lost)
    }

    pub fn may_lend(&self) -> bool {
        self.tiles.is_here() && self.defaulted != Some(self.next)
    }

    /// Follows a change in the job's frontier, or in its *slots*, which say who runs and who keeps each shard.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World) {
        if self.layout.is_none() {
            return self.load(cx, world, false);
        }
        let frontier = self.frontier(world);
        self.sums = self.sums.split_off(&frontier);
        self.seams.forget_before(cx, Direction::Received, self.next);
        self.timesheet.forget_before(frontier.min(self.next).saturating_sub(1));
        if !self.is_lost(world) {
            self.seams.forget_before(cx, Direction::Sent, frontier);
            self.forget_entries(cx, frontier);
        }
        self.seams.follow(cx, world, self.id, self.next);
        self.replicate_if_due(cx, world);
    }

    /// Repeats what is overdue, and says whether the runner is still of use: the log may have overtaken it.
    pub fn tick(&mut self, cx: &mut Context, world: &World) -> bool {
        match &mut self.stage {
            Stage::Loading(..) => self.load(cx, world, false),
            Stage::Advancing { out, .. } => {
                let overdue = out.iter().rev().filter(|(_, due)| due.is_some_and(|due| due <= cx.now));
                let overdue: Vec<Index> = overdue.map(|(&index, _)| index).collect();
                if !overdue.is_empty() {
                    self.defaulted = Some(self.next);
                }
                self.put_back(&overdue);
            }
            Stage::Listening => self.seams.ask(cx, world, self.id, self.next, false),
            _ => {}
        }
        let is_loaded = self.layout.is_some() || self.next_step() == Some(NextStep::Restore);
        let overtaken = is_loaded && self.next < self.frontier(world) && !self.is_lost(world);
        !overtaken || cx.since(self.born) < cx.config.heartbeat
    }

    pub fn next_step(&self) -> Option<NextStep> {
        match &self.stage {
            Stage::Restoring if self.tasks == 0 => Some(NextStep::Restore),
            Stage::Resting => Some(NextStep::Begin),
            Stage::Advancing { queue, .. } if !queue.is_empty() => Some(NextStep::Continue),
            Stage::Listening if self.seams.has_received(self.next) => Some(NextStep::Seal),
            _ => None,
        }
    }

    /// Spilled borders that it needs in order to seal its round.
    pub fn borders_to_recall(&self) -> Option<Crossing> {
        self.seams.to_recall(self.next).filter(|_| self.next_step() == Some(NextStep::Seal))
    }

    /// Removes all its files.
    pub fn discard(&mut self, cx: &mut Context) {
        self.tiles.discard_file(cx);
        self.forget_entries(cx, Round::MAX);
        self.seams.forget_before(cx, Direction::Received, Round::MAX);
        self.seams.forget_before(cx, Direction::Sent, Round::MAX);
    }

    pub fn kept_bytes(&self) -> u64 {
        let sums = self.sums.values().map(|(_, sums)| sums);
        self.kept.values().map(|entry| &entry.bytes).chain(sums).map(Bytes::len).sum::<usize>() as u64
            + self.seams.bytes
    }

    /// How many tiles have yet to be asked in a round, and how many are asked in all.
    pub fn tiles_left(&self, round: Round) -> (u32, u32) {
        let all = self.plan.tiles(self.id.shard).len() as u32;
        match &self.stage {
            _ if self.next > round => (0, all),
            Stage::Resting if self.next == round => (self.log_state.active.len() as u32, all),
            Stage::Advancing { queue, out } if self.next == round => ((queue.len() + out.len()) as u32, all),
            Stage::Listening | Stage::Sealing if self.next == round => (0, all),
            _ => (all, all),
        }
    }

    pub fn pace(&self) -> Option<Duration> {
        self.timesheet.pace()
    }

    /// The time that a new runner would take to get as far. It loads the log only up to its [horizon](Runner::horizon).
    pub fn replay(&self) -> Duration {
        self.timesheet.replay(self.plan.has_large_decisions())
    }

    /// Begins the next round. If no tile has to be asked, that is all there is to it.
    pub fn begin(&mut self, cx: &mut Context, world: &World, directive: Bytes) {
        let all = self.plan.tiles(self.id.shard).len() as u32;
        let active = std::mem::take(&mut self.log_state.active);
        let queue = if directive == self.directive { active.into() } else { (0..all).collect() };
        self.stage = Stage::Advancing { queue, out: BTreeMap::new() };
        self.directive = directive;
        self.send_if_advanced(cx, world);
    }

    /// Seals a round in which nothing happened, which needs neither a thread nor the tiles.
    pub fn seal_if_quiet(&mut self, cx: &mut Context, world: &World, program: &dyn Program) -> bool {
        let Some(layout) = self.layout.clone() else { return false };
        let quiet = self.awake.is_empty() && self.seams.is_quiet(self.next);
        if !quiet || self.log_state.saves_states(&layout, self.next) {
            return false;
        }
        let activity = self.activity();
        let sealed = shard::seal(program, &layout, &mut [], &mut self.log_state, activity);
        self.sealed(cx, world, sealed);
        true
    }

    fn activity(&mut self) -> Activity {
        Activity { round: self.next, awake: std::mem::take(&mut self.awake), received: self.seams.take(self.next) }
    }

    /// The work for its next step. Advancing takes a `share`th of the tiles still to be asked, within the `limits`.
    /// Once this shard has none left, the node will go on with the tile `beyond`.
    pub fn work(
        &mut self,
        cx: &mut Context,
        world: &World,
        share: usize,
        limits: TaskLimits,
        beyond: Option<TileId>,
    ) -> Option<Work> {
        let Some(layout) = self.layout.clone() else { return self.restore(cx, world) };
        self.tasks += 1;
        self.tiles.discard_file(cx);
        if let Some(loan) = self.lend(cx, share, limits.asked, None) {
            let first = self.plan.tiles(self.id.shard).start;
            let queued = if let Stage::Advancing { queue, .. } = &self.stage { queue.front() } else { None };
            let upcoming = queued.map(|index| TileId(first + index)).or(beyond);
            return Some(Work::Advance { first, loan, awake_max: limits.awake, upcoming });
        }
        self.stage = Stage::Sealing;
        let tiles = std::mem::take(&mut self.tiles.in_memory);
        let log_state = std::mem::take(&mut self.log_state);
        Some(Work::Seal { layout, tiles, log_state, activity: self.activity() })
    }

    /// Copies of some tiles that are still to be asked: for a task here, or for a helper until they are `due`.
    pub fn lend(&mut self, cx: &mut Context, share: usize, most: usize, due: Option<Duration>) -> Option<Loan> {
        let Stage::Advancing { queue, out } = &mut self.stage else { return None };
        let most = most.min(queue.len().div_ceil(share));
        let mut tiles = Vec::new();
        let mut bytes = 0;
        while self.tiles.is_here()
            && tiles.len() < most
            && (due.is_none() || bytes < LOAN_BYTES_MAX)
            && let Some(index) = queue.pop_front()
        {
            self.tiles.discard_file(cx);
            let tile = self.tiles.in_memory[index as usize].clone();
            bytes += tile.bytes();
            out.insert(index, due);
            tiles.push((index, tile));
        }
        (!tiles.is_empty()).then(|| Loan { of: self.id, round: self.next, directive: self.directive.clone(), tiles })
    }

    /// Has some tiles that are out asked again, before any others.
    fn put_back(&mut self, tiles: &[Index]) {
        let Stage::Advancing { queue, out } = &mut self.stage else { return };
        for &index in tiles.iter().rev() {
            if out.remove(&index).is_some() {
                queue.push_front(index);
            }
        }
    }

    /// Takes the results of tiles that have none yet, whoever computed them. `time` is what each would take here.
    pub fn repay(&mut self, cx: &mut Context, world: &World, paid: Repayment, time: Duration) {
        let Stage::Advancing { queue, out } = &mut self.stage else { return };
        if paid.round != self.next || !self.tiles.is_here() {
            return;
        }
        self.tiles.discard_file(cx);
        for (index, step) in paid.steps {
            let mut unqueue = || queue.remove(queue.iter().position(|&queued| queued == index)?);
            if out.remove(&index).is_some() || unqueue().is_some() {
                self.timesheet.spend(time);
                if let Some(step) = step {
                    self.tiles.in_memory[index as usize].take(step);
                    self.tiles.changes += 1;
                    self.awake.push(index);
                }
            }
        }
        self.send_if_advanced(cx, world);
    }

    /// Whether results may come at any moment, so that the tiles had better stay in memory.
    pub fn is_busy(&self) -> bool {
        self.tasks > 0 || matches!(&self.stage, Stage::Advancing { out, .. } if !out.is_empty())
    }

    pub fn finish(&mut self, cx: &mut Context, world: &World, outcome: Outcome, took: Duration) {
        self.tasks -= 1;
        match outcome {
            Outcome::Retried => {}
            Outcome::Restored(layout, mut restored) => {
                self.seams.open(layout.seams());
                let base = self.kept.values().next().filter(|entry| entry.head.kind.is_folded());
                let unfolded = base.map_or(0, |base| base.head.round + 1);
                let still_needed = if self.is_lost(world) { 0 } else { self.frontier(world) };
                for round in unfolded.max(still_needed)..self.next {
                    self.seams.send(cx, self.id, &self.plan, round, restored.sent.remove(&round).unwrap_or_default());
                }
                self.layout = Some(layout);
                self.tiles.in_memory = restored.tiles;
                self.log_state = restored.log_state;
                self.sent_until = self.next;
                self.stage = Stage::Resting;
                self.born = cx.now;
                self.timesheet.restored(self.next.saturating_sub(1), took);
                self.reconcile(cx, world);
            }
            Outcome::Advanced(paid, unasked) => {
                if paid.round == self.next {
                    self.put_back(&unasked);
                }
                let each = took / paid.steps.len().max(1) as u32;
                self.repay(cx, world, paid, each);
            }
            Outcome::Sealed(tiles, log_state, sealed) => {
                self.tiles.in_memory = tiles;
                self.log_state = log_state;
                self.timesheet.spend(took);
                self.sealed(cx, world, sealed);
            }
        }
    }

    fn send_if_advanced(&mut self, cx: &mut Context, world: &World) {
        let (Stage::Advancing { queue, out }, Some(layout)) = (&self.stage, &self.layout) else { return };
        if !queue.is_empty() || !out.is_empty() {
            return;
        }
        self.awake.sort_unstable();
        let borders = layout.outgoing(&self.tiles.in_memory, &self.awake);
        self.seams.send(cx, self.id, &self.plan, self.next, borders);
        self.stage = Stage::Listening;
        if self.next < self.frontier(world) {
            self.seams.ask(cx, world, self.id, self.next, true);
        }
    }

    /// Takes a round's entry and transient sums, hands the entry on for the replicas, and moves to the next round.
    fn sealed(&mut self, cx: &mut Context, world: &World, (entry, sums): (Entry, Bytes)) {
        if self.plan.has_sums() && self.next >= self.frontier(world) {
            self.sums.insert(self.next, (entry.head.mark.digest, sums));
        }
        self.timesheet.sealed(self.next, entry.head.kind);
        self.append(cx, world, entry);
        self.next += 1;
        self.stage = Stage::Resting;
    }
}
