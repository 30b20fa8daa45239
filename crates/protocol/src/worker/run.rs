//! The shards of one job that a node runs: which is most urgent, how much memory they hold, how long they will take.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Round, TileId};

use super::runner::{NextStep, Runner};
use super::seams::Crossing;
use crate::api::Address;
use crate::compute::loan::Repayment;
use crate::job::ledger::Header;
use crate::job::plan::{RunId, Shard};
use crate::job::tree::Tree;
use crate::runtime::context::Context;
use crate::runtime::world::World;
use crate::transport::message::{Load, Spare, Sums};

/// A task stops taking further tiles after about this long.
const TASK_TIME: Duration = Duration::from_millis(25);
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
    tile_bytes: u64,
    kept_bytes: u64,
}

impl Account {
    fn of(runner: &Runner, tile_bytes: u64) -> Account {
        Account {
            next: runner.next,
            is_waiting: runner.is_waiting(),
            next_step: runner.next_step(),
            is_loading: runner.is_loading(),
            tile_bytes,
            kept_bytes: runner.kept_bytes(),
        }
    }
    /// A restore goes first however far its log reaches: until it is done, no neighbour gets the frontier's borders.
    fn place_in_line(&self, shard: Shard) -> Option<(Round, NextStep, Shard)> {
        self.next_step.map(|next_step| (if next_step == NextStep::Restore { 0 } else { self.next }, next_step, shard))
    }
}

/// Recent advancing: its seconds, the tiles asked and those awake. Older tasks count for less and less.
#[derive(Clone, Copy, Default)]
struct Speed {
    seconds: f64,
    asked: f64,
    awake: f64,
    /// The bytes of the states that came of all advancing so far, and its seconds.
    all_state_bytes: f64,
    all_seconds: f64,
}

/// How many tiles make a task: of all that are asked, and of those that turn out to be awake.
#[derive(Clone, Copy)]
pub struct TaskLimits {
    pub asked: usize,
    pub awake: usize,
}

pub struct Run {
    pub id: RunId,
    pub header: Arc<Header>,
    runners: BTreeMap<Shard, (Runner, Account)>,
    /// The shards that have a step to take. The oldest round comes first, so that work done ahead never holds up the frontier.
    pub ready: BTreeSet<(Round, NextStep, Shard)>,
    /// Every shard, by the round that it is on.
    rounds: BTreeSet<(Round, Shard)>,
    /// The shards whose tiles are in memory.
    pub resident: BTreeSet<(Round, Shard)>,
    /// The shards that wait to load their logs, and how many are loading.
    waiting: BTreeSet<Shard>,
    loading: u64,
    /// Spilled borders that a node wants to be told again, until the worker takes note.
    pub owed_borders: Vec<(Shard, Address, Crossing)>,
    pub tile_bytes: u64,
    pub kept_bytes: u64,
    /// The sums of the rounds before this one have been sent up the tree.
    pub offered: Round,
    /// The tree of the job's runners, if it has sums.
    pub tree: Option<Tree>,
    /// What this node's children in it have sent of each later round.
    pub subtotals: BTreeMap<Round, (BTreeSet<Address>, Sums)>,
    /// The thread time that it has had here.
    pub served: Duration,
    /// For round 0, round 1 and all later ones, which differ too much to share a guess.
    speeds: [Speed; 3],
    /// And when it was measured.
    last_load: Option<(Load, Duration)>,
}

impl Run {
    pub fn new(id: RunId, header: Arc<Header>) -> Run {
        Run {
            id,
            header,
            runners: BTreeMap::new(),
            ready: BTreeSet::new(),
            rounds: BTreeSet::new(),
            resident: BTreeSet::new(),
            waiting: BTreeSet::new(),
            loading: 0,
            owed_borders: Vec::new(),
            tile_bytes: 0,
            kept_bytes: 0,
            offered: 0,
            tree: None,
            subtotals: BTreeMap::new(),
            served: Duration::ZERO,
            speeds: Default::default(),
            last_load: None,
        }
    }

    pub fn shards(&self) -> Vec<Shard> {
        self.runners.keys().copied().collect()
    }

    pub fn shard_count(&self) -> u64 {
        self.runners.len() as u64
    }

    /// The first round that some shard has not sealed.
    pub fn oldest_round(&self) -> Option<Round> {
        self.rounds.first().map(|&(round, _)| round)
    }

    /// The first tile of the shard that is the next to begin a round.
    pub fn next_to_begin(&self, round: Round) -> Option<TileId> {
        let &(.., shard) =
            self.ready.range((round, NextStep::Begin, 0)..=(round, NextStep::Begin, Shard::MAX)).next()?;
        Some(TileId(self.header.plan.tiles(shard).start))
    }

    pub fn runners(&self) -> impl Iterator<Item = (Shard, &Runner)> {
        self.runners.iter().map(|(&shard, (runner, _))| (shard, runner))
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
            self.unindex(shard, &old);
            self.index(shard, &new);
        }
        Some(result)
    }

    fn index(&mut self, shard: Shard, account: &Account) {
        if let Some(place) = account.place_in_line(shard) {
            self.ready.insert(place);
        }
        self.rounds.insert((account.next, shard));
        if account.tile_bytes > 0 {
            self.resident.insert((account.next, shard));
        }
        if account.is_waiting {
            self.waiting.insert(shard);
        }
        self.loading += u64::from(account.is_loading);
        self.tile_bytes += account.tile_bytes;
        self.kept_bytes += account.kept_bytes;
    }

    fn unindex(&mut self, shard: Shard, account: &Account) {
        if let Some(place) = account.place_in_line(shard) {
            self.ready.remove(&place);
        }
        self.rounds.remove(&(account.next, shard));
        self.resident.remove(&(account.next, shard));
        self.waiting.remove(&shard);
        self.loading -= u64::from(account.is_loading);
        self.tile_bytes -= account.tile_bytes;
        self.kept_bytes -= account.kept_bytes;
    }

    /// Starts a shard from its log, whatever the node had of it.
    pub fn start(&mut self, cx: &mut Context, world: &World, shard: Shard) {
        self.stop(cx, shard);
        let runner = Runner::new(cx, world, self.id.shard(shard), self.header.plan);
        let account = Account::of(&runner, 0);
        self.index(shard, &account);
        self.runners.insert(shard, (runner, account));
    }

    /// Lets as many shards load their logs as would fit in some memory, and one in any case.
    pub fn load_logs(&mut self, cx: &mut Context, world: &World, memory: u64) {
        let most = (memory / self.header.plan.for_worst_data().copy_disk().max(1)).max(1);
        while self.loading < most
            && let Some(&shard) = self.waiting.first()
        {
            self.with(shard, |runner| runner.begin_loading(cx, world));
        }
    }

    pub fn stop(&mut self, cx: &mut Context, shard: Shard) {
        self.last_load = None;
        if let Some((mut runner, account)) = self.runners.remove(&shard) {
            runner.discard(cx);
            self.unindex(shard, &account);
        }
    }

    pub fn note_speed(&mut self, took: Duration, paid: &Repayment) {
        let speed = &mut self.speeds[paid.round.min(2) as usize];
        let state_bytes: usize =
            paid.steps.iter().filter_map(|(_, step)| step.as_ref()).map(|step| step.state.len()).sum();
        speed.all_state_bytes += state_bytes as f64;
        speed.all_seconds += took.as_secs_f64();
        let keep = 7.0 / 8.0;
        speed.seconds = speed.seconds * keep + took.as_secs_f64();
        speed.asked = speed.asked * keep + paid.steps.len() as f64;
        speed.awake = speed.awake * keep + paid.steps.iter().filter(|(_, step)| step.is_some()).count() as f64;
    }

    /// The speed in a round, or failing that in the one before.
    fn speed(&self, round: Round) -> Option<&Speed> {
        self.speeds[..=round.min(2) as usize].iter().rev().find(|speed| speed.asked > 0.0)
    }

    /// The time that asking a tile takes, on average.
    pub fn ask_time(&self, round: Round) -> Duration {
        Duration::from_secs_f64(self.speed(round).map_or(0.0, |speed| speed.seconds / speed.asked))
    }

    pub fn limits(&self, round: Round) -> TaskLimits {
        let speed = self.speeds[round.min(2) as usize];
        let within = |tiles: f64| ((TASK_TIME.as_secs_f64() * tiles / speed.seconds.max(1e-6)) as usize).max(1);
        TaskLimits { asked: within(speed.asked), awake: within(speed.awake) }
    }

    /// Whether it has tiles of the frontier round, or an earlier one, that could be worked on now.
    pub fn is_behind(&self, frontier: Round) -> bool {
        self.ready.iter().take_while(|next_step| next_step.0 <= frontier).any(|next_step| next_step.1 != NextStep::Seal)
    }

    /// Every report has this, and a small job beside a huge one makes many reports.
    pub fn load(&mut self, cx: &Context, frontier: Round, threads: u32) -> Load {
        let kept = (LOAD_KEPT_PER_SHARD * self.runners.len() as u32).min(cx.config.heartbeat / 2);
        match &self.last_load {
            Some((load, when)) if load.frontier == frontier && cx.since(*when) < kept => load.clone(),
            _ => {
                let load = self.measure_load(cx, frontier, threads);
                self.last_load = Some((load.clone(), cx.now));
                load
            }
        }
    }

    fn measure_load(&self, cx: &Context, frontier: Round, threads: u32) -> Load {
        let paces: Vec<Duration> = self.runners.values().filter_map(|(runner, _)| runner.pace()).collect();
        let usual_pace = paces.iter().sum::<Duration>() / paces.len().max(1) as u32;
        let busy = self.speed(frontier).filter(|speed| speed.awake >= 1.0);
        let tile_time = busy.map(|speed| Duration::from_secs_f64(speed.seconds / speed.awake) / threads);
        // In round 1 a tile is lent without a state, and may come back with a dense one.
        let rate_max = cx.config.loan_bytes_per_second as f64;
        let returns_much = frontier == 1 && self.speeds[1].all_state_bytes > self.speeds[1].all_seconds * rate_max;
        let ask_time = self.ask_time(frontier);
        let mut load = Load { frontier, tile_time, ..Load::default() };
        for (&shard, (runner, account)) in &self.runners {
            let (left, all) = runner.tiles_left(frontier);
            load.tiles_done += all - left;
            let can_lend =
                matches!(runner.next_step(), Some(NextStep::Begin | NextStep::Continue)) && runner.next == frontier;
            // Dense states take longer to send there and back than to advance.
            let bytes_max = (ask_time * all).as_secs_f64() * rate_max;
            if can_lend && runner.may_lend() && account.tile_bytes as f64 <= bytes_max && !returns_much {
                load.backlog += ask_time * left / threads;
            }
            load.pace += runner.pace().unwrap_or(usual_pace) / threads;
            load.spare.extend(runner.pace().map(|pace| Spare { shard, pace: pace / threads, replay: runner.replay() }));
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
