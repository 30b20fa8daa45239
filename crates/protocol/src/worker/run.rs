//! The shards of one job that a node runs: which is most urgent, how much memory they hold, how long they will take.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Round, TileId};

use super::line::{Delays, Latecomers};
use super::runner::{NextStep, Queue, Residence, Runner};
use super::seams::Crossing;
use super::speed::Speed;
use super::takers::{Borrowers, Territories};
use crate::api::Address;
use crate::compute::loan::Repayment;
use crate::job::ledger::Header;
use crate::job::plan::{RunId, Shard};
use crate::job::tree::Tree;
use crate::runtime::context::Context;
use crate::runtime::world::World;
use crate::transport::message::{Load, Spare, Sums};

const SPARE_SHARDS: usize = 8;
/// A load is measured again only after this long for each shard, which is about a hundred times what measuring takes.
const LOAD_KEPT_PER_SHARD: Duration = Duration::from_micros(30);

/// A runner as it was last entered in the run's indices and sums.
#[derive(Clone, Copy, PartialEq)]
struct Account {
    next: Round,
    is_waiting: bool,
    next_step: Option<NextStep>,
    is_loading: bool,
    residence: Residence,
    reloading_bytes: u64,
    may_evict: bool,
    is_asleep: bool,
    tile_bytes: u64,
    kept_bytes: u64,
}

impl Account {
    fn of(runner: &Runner, tile_bytes: u64) -> Account {
        let is_reloading = matches!(runner.residence, Residence::Loading | Residence::Loaded);
        Account {
            next: runner.next,
            is_waiting: runner.is_waiting(),
            next_step: runner.next_step(),
            is_loading: runner.is_loading(),
            residence: runner.residence,
            reloading_bytes: if is_reloading { runner.reload_bytes() } else { 0 },
            may_evict: runner.may_evict(tile_bytes),
            is_asleep: runner.is_asleep(),
            tile_bytes,
            kept_bytes: runner.kept_bytes(),
        }
    }
}

pub struct Run {
    pub id: RunId,
    pub header: Arc<Header>,
    runners: BTreeMap<Shard, (Runner, Account)>,
    /// The shards that have a step to take: a round to begin, tiles to advance, a quiet round to seal, or any other. The oldest round comes
    /// first, so that work done ahead never holds up the frontier.
    pub resting: BTreeSet<(Round, Shard)>,
    pub queued: BTreeSet<(Round, Shard)>,
    pub quiet: BTreeSet<(Round, Shard)>,
    pub chores: BTreeSet<(Round, NextStep, Shard)>,
    pub later: Latecomers,
    /// The tiles that the next task is to [withdraw](super::expectations).
    pub withdrawn: Vec<(TileId, Round)>,
    /// See [`Program::likely_end`](seamline_model::Program::likely_end).
    pub likely_end: Option<Round>,
    pub territories: Territories,
    /// So many more tasks will announce only the tiles that are near their turns.
    pub unplanned_tasks: u32,
    pub borrowers: Borrowers,
    /// A shard that would have been lent, were it not spilled.
    pub wanted_by_helper: Option<Shard>,
    /// The shard that is being read back for the next task, and so must not be spilled before that.
    pub recalled: Option<Shard>,
    /// The frontier and the horizon when helpers were last offered work, unless more has been queued since.
    pub last_offer: Option<(Round, Round)>,
    pub next_offer: Duration,
    pub loan_bytes_per_second: u64,
    /// About what a tile keeps after round 1.
    pub first_state_bytes: u64,
    /// Every shard, by the round that it is on.
    rounds: BTreeSet<(Round, Shard)>,
    /// The shards whose tiles are in memory.
    pub resident: BTreeSet<(Round, Shard)>,
    /// The shards that wait to load their logs, and how many are loading.
    waiting: BTreeSet<Shard>,
    loading: u64,
    /// The shards that may be evicted, each after whether it sleeps and its round. The last goes first.
    pub evictable: BTreeSet<(bool, Round, Shard)>,
    /// How many shards are evicted and have not asked for their logs, what those need that have, and whether any ever has.
    pub evicted: u64,
    pub reloading_bytes: u64,
    pub has_reloaded: bool,
    /// Spilled borders that a node wants to be told again, until the worker takes note.
    pub owed_borders: Vec<(Shard, Address, Crossing)>,
    pub tile_bytes: u64,
    /// The most that any one shard has had of those.
    pub largest_shard: u64,
    pub kept_bytes: u64,
    /// The sums of the rounds before this one have been sent up the tree.
    pub offered: Round,
    /// The tree of the job's runners, if it has sums.
    pub tree: Option<Tree>,
    /// What this node's children in it have sent of each later round.
    pub subtotals: BTreeMap<Round, (BTreeSet<Address>, Sums)>,
    /// This node's share of the cores that the job may use.
    pub tasks_max: u32,
    /// The thread time that it has had here.
    pub served: Duration,
    /// For round 0, round 1 and all later ones, which differ too much to share a guess.
    speeds: [Speed; 3],
    /// What it has lately taken to restore a shard from its log.
    pub restore_time: Duration,
    /// The frontier, and since when the node has known of it.
    frontier: (Round, Duration),
    /// And when it was measured.
    last_load: Option<(Load, Duration)>,
}

impl Run {
    pub fn new(cx: &Context, id: RunId, header: Arc<Header>) -> Run {
        Run {
            id,
            header,
            runners: BTreeMap::new(),
            resting: BTreeSet::new(),
            queued: BTreeSet::new(),
            quiet: BTreeSet::new(),
            chores: BTreeSet::new(),
            later: Latecomers::default(),
            withdrawn: Vec::new(),
            likely_end: None,
            territories: Territories::default(),
            unplanned_tasks: 0,
            borrowers: Borrowers::default(),
            wanted_by_helper: None,
            recalled: None,
            last_offer: None,
            next_offer: Duration::ZERO,
            loan_bytes_per_second: cx.config.loan_bytes_per_second,
            first_state_bytes: 0,
            rounds: BTreeSet::new(),
            resident: BTreeSet::new(),
            waiting: BTreeSet::new(),
            loading: 0,
            evictable: BTreeSet::new(),
            evicted: 0,
            reloading_bytes: 0,
            has_reloaded: false,
            owed_borders: Vec::new(),
            tile_bytes: 0,
            largest_shard: 0,
            kept_bytes: 0,
            offered: 0,
            tree: None,
            subtotals: BTreeMap::new(),
            tasks_max: u32::MAX,
            served: Duration::ZERO,
            speeds: Default::default(),
            restore_time: Duration::ZERO,
            frontier: (0, cx.now),
            last_load: None,
        }
    }

    pub fn shards(&self) -> Vec<Shard> {
        self.runners.keys().copied().collect()
    }

    pub fn shard_count(&self) -> u64 {
        self.runners.len() as u64
    }

    pub fn is_loading(&self) -> bool {
        self.loading > 0
    }

    /// Whether some shard cannot go on until its log has been loaded.
    pub fn awaits_logs(&self) -> bool {
        self.loading > 0 || self.reloading_bytes > 0
    }

    /// The first round that some shard has not sealed.
    pub fn oldest_round(&self) -> Option<Round> {
        self.rounds.first().map(|&(round, _)| round)
    }

    /// The shards that this node's next tasks will be on, in order.
    pub fn next_in_line(&self) -> impl Iterator<Item = Shard> {
        let own = self.queued.first().into_iter().flat_map(|&(round, _)| self.territory(round, None));
        let others = self.chores.iter().map(|&(.., shard)| shard).chain(own.map(|stretch| stretch.shard));
        self.recalled.into_iter().chain(others.filter(|&shard| Some(shard) != self.recalled))
    }

    /// The shards that have a chore, up to the first whose entry the outbox has no room for.
    pub fn chores_with_room(&self, cx: &Context, frontier: Round) -> impl Iterator<Item = Shard> {
        let has_room =
            move |&&(round, step, _): &&_| step != NextStep::Seal || cx.logs.may_make(self.id, round, frontier);
        self.chores.iter().take_while(has_room).map(|&(.., shard)| shard)
    }

    /// How far a shard has outgrown what it is counted for.
    pub fn excess(&self) -> u64 {
        self.header.plan.allowance.map_or(0, |allowance| self.largest_shard.saturating_sub(allowance))
    }

    pub fn tile_bytes_of(&self, shard: Shard) -> u64 {
        self.runners.get(&shard).map_or(0, |(_, account)| account.tile_bytes)
    }

    /// For changes that leave its tiles waiting as they were.
    pub fn queue_mut(&mut self, shard: Shard) -> Option<&mut Queue> {
        self.runners.get_mut(&shard)?.0.queue_mut()
    }

    pub fn runners(&self) -> impl Iterator<Item = (Shard, &Runner)> {
        self.runners_among(0..Shard::MAX)
    }

    pub fn runners_among(&self, shards: Range<Shard>) -> impl Iterator<Item = (Shard, &Runner)> {
        self.runners.range(shards).map(|(&shard, (runner, _))| (shard, runner))
    }

    pub fn runner(&self, shard: Shard) -> Option<&Runner> {
        self.runners.get(&shard).map(|(runner, _)| runner)
    }

    /// Does something to a runner, and keeps the indices true.
    pub fn with<T>(&mut self, shard: Shard, action: impl FnOnce(&mut Runner) -> T) -> Option<T> {
        let (runner, account) = self.runners.get_mut(&shard)?;
        let before = (runner.tasks, runner.tiles.in_memory.len(), runner.tiles.changes);
        let result = action(runner);
        self.owed_borders.extend(runner.seams.owed.drain(..).map(|(asker, crossing)| (shard, asker, crossing)));
        // Weighing the tiles takes time, so it is done only when a task, a borrower or the disk has had them.
        let same_tiles = before == (runner.tasks, runner.tiles.in_memory.len(), runner.tiles.changes);
        let new = Account::of(runner, if same_tiles { account.tile_bytes } else { runner.tiles.bytes() });
        let old = std::mem::replace(account, new);
        if old != new {
            if new.next_step == Some(NextStep::Continue) && old.next_step != new.next_step {
                self.last_offer = None;
                self.unplanned_tasks = 0;
                self.last_load = None;
            }
            self.unindex(shard, &old);
            self.index(shard, &new);
        }
        Some(result)
    }

    fn index(&mut self, shard: Shard, account: &Account) {
        match account.next_step {
            Some(NextStep::Begin) => self.resting.insert((account.next, shard)),
            Some(NextStep::SealQuietly) => self.quiet.insert((account.next, shard)),
            Some(NextStep::Continue) => self.queued.insert((account.next, shard)),
            // However far its log reaches: until it is restored, no neighbour gets the frontier's borders.
            Some(step @ (NextStep::Restore | NextStep::Reload)) => self.chores.insert((0, step, shard)),
            Some(step) => self.chores.insert((account.next, step, shard)),
            None => false,
        };
        self.rounds.insert((account.next, shard));
        if account.tile_bytes > 0 {
            self.resident.insert((account.next, shard));
        }
        if account.may_evict {
            self.evictable.insert((account.is_asleep, account.next, shard));
        }
        if account.is_waiting {
            self.waiting.insert(shard);
        }
        self.loading += u64::from(account.is_loading);
        self.evicted += u64::from(account.residence == Residence::Evicted);
        self.reloading_bytes += account.reloading_bytes;
        self.tile_bytes += account.tile_bytes;
        self.largest_shard = self.largest_shard.max(account.tile_bytes);
        self.kept_bytes += account.kept_bytes;
    }

    fn unindex(&mut self, shard: Shard, account: &Account) {
        match account.next_step {
            Some(NextStep::Begin) => self.resting.remove(&(account.next, shard)),
            Some(NextStep::SealQuietly) => self.quiet.remove(&(account.next, shard)),
            Some(NextStep::Continue) => self.queued.remove(&(account.next, shard)),
            Some(step @ (NextStep::Restore | NextStep::Reload)) => self.chores.remove(&(0, step, shard)),
            Some(step) => self.chores.remove(&(account.next, step, shard)),
            None => false,
        };
        self.rounds.remove(&(account.next, shard));
        self.resident.remove(&(account.next, shard));
        self.evictable.remove(&(account.is_asleep, account.next, shard));
        self.waiting.remove(&shard);
        self.loading -= u64::from(account.is_loading);
        self.evicted -= u64::from(account.residence == Residence::Evicted);
        self.reloading_bytes -= account.reloading_bytes;
        self.tile_bytes -= account.tile_bytes;
        self.kept_bytes -= account.kept_bytes;
    }

    /// Starts those of some shards that it does not run yet.
    pub fn take_on(&mut self, cx: &mut Context, world: &World, mut shards: Vec<Shard>) {
        shards.retain(|shard| !self.runners.contains_key(shard));
        if !shards.is_empty() {
            let frontier = world.view.frontier(self.id);
            let waiting = self.runners.iter().filter(|(_, (runner, _))| runner.has_work_ahead(frontier));
            self.later.add(&shards, waiting.map(|(&shard, _)| shard));
        }
        for shard in shards {
            self.start(cx, world, shard);
        }
    }

    /// Starts a shard from its log, whatever the node had of it.
    pub fn start(&mut self, cx: &mut Context, world: &World, shard: Shard) {
        self.stop(cx, shard);
        let runner = Runner::new(cx, world, self.id.shard(shard), self.header.plan);
        let account = Account::of(&runner, 0);
        self.index(shard, &account);
        self.runners.insert(shard, (runner, account));
    }

    /// How many shards' logs would fit in some memory, and one in any case.
    fn logs_within(&self, memory: u64) -> u64 {
        let plan = &self.header.plan;
        let log_bytes = plan.for_worst_data().copy_bytes().min(plan.allowance.unwrap_or(u64::MAX));
        (memory / log_bytes.max(1)).max(1)
    }

    /// Lets as many shards load their logs as would fit in some memory.
    pub fn load_logs(&mut self, cx: &mut Context, memory: u64) {
        let most = self.logs_within(memory);
        while self.loading < most
            && let Some(&shard) = self.waiting.first()
        {
            self.with(shard, |runner| runner.begin_loading(cx));
        }
    }

    pub fn stop(&mut self, cx: &mut Context, shard: Shard) {
        self.last_load = None;
        self.withdraw(self.header.plan.tiles(shard));
        if let Some((mut runner, account)) = self.runners.remove(&shard) {
            runner.discard(cx);
            self.unindex(shard, &account);
        }
    }

    pub fn note_speed(&mut self, took: Duration, paid: &Repayment) {
        self.speeds[paid.round.min(2) as usize].note(took, paid);
        for step in paid.steps.iter().filter_map(|(_, step)| step.as_ref()).filter(|_| paid.round == 1) {
            self.first_state_bytes = (7 * self.first_state_bytes + step.state.len() as u64) / 8;
        }
    }

    pub fn note_restored(&mut self, took: Duration) {
        self.restore_time = (self.restore_time + took) / 2;
    }

    /// The speed in a round. Until the later rounds have their own, they go by that of round 1.
    pub fn speed(&self, round: Round) -> Speed {
        let own = self.speeds[round.min(2) as usize];
        if round > 1 && !own.is_known() { self.speeds[1] } else { own }
    }

    /// One thread's time for the tiles that wait in some rounds. It is counted only until it is `enough`.
    pub fn time_for(&self, rounds: Range<Round>, enough: Duration) -> Duration {
        let mut time = Duration::ZERO;
        for &(round, shard) in self.queued.range((rounds.start, 0)..(rounds.end, 0)) {
            time += self.speed(round).time(self.runner(shard).and_then(Runner::queue).map_or(0, Queue::cost));
            if time >= enough {
                break;
            }
        }
        time
    }

    /// Every report has this, and a small job beside a huge one makes many reports.
    pub fn load(&mut self, cx: &Context, (frontier, horizon): (Round, Round), threads: u32, delays: &Delays) -> Load {
        if self.frontier.0 != frontier {
            self.frontier = (frontier, cx.now);
        }
        let kept = (LOAD_KEPT_PER_SHARD * self.runners.len() as u32).min(cx.config.heartbeat / 2);
        match &self.last_load {
            Some((load, when)) if load.frontier == frontier && cx.since(*when) < kept => load.clone(),
            _ => {
                let line = self.measure_line(cx, (frontier, cx.since(self.frontier.1)), threads, delays);
                let load = Load { line, ..self.measure_load(frontier, horizon, threads) };
                self.last_load = Some((load.clone(), cx.now));
                load
            }
        }
    }

    fn measure_load(&self, frontier: Round, horizon: Round, threads: u32) -> Load {
        let paces: Vec<Duration> = self.runners.values().filter_map(|(runner, _)| runner.pace()).collect();
        let usual_pace = paces.iter().sum::<Duration>() / paces.len().max(1) as u32;
        let tile_time = self.speed(frontier).tile_time().map(|time| time / threads);
        let (round, backlog) = self.backlog(frontier, horizon).unwrap_or_default();
        let mut load =
            Load { frontier, tile_time, backlog: backlog / threads, is_ahead: round > frontier, ..Load::default() };
        load.work = self.time_for(0..horizon, Duration::MAX);
        for (&shard, (runner, _)) in &self.runners {
            let (left, all) = runner.tiles_left(frontier);
            load.tiles_done += all - left;
            load.work_done += self.header.work_in(shard) * u64::from(all - left) / u64::from(all.max(1));
            load.unsaved_work += runner.unsaved_work() / threads;
            load.pace += runner.pace().unwrap_or(usual_pace) / threads;
            let steady_pace = runner.pace().filter(|_| runner.is_steady());
            load.spare.extend(steady_pace.map(|pace| Spare { shard, pace: pace / threads, replay: runner.replay() }));
            load.is_settling |= runner.pace().is_none();
        }
        // A shard is the better to give away, the dearer it is to run and the cheaper to replay.
        let worth = |spare: &Spare| {
            spare.pace.mul_f64(spare.pace.div_duration_f64(spare.pace + spare.replay + Duration::from_nanos(1)))
        };
        load.spare.sort_by_cached_key(worth);
        load.spare.drain(..load.spare.len().saturating_sub(SPARE_SHARDS));
        load.spare.shrink_to_fit();
        load
    }
}
