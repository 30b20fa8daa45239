//! A job's input as each machine sees it: costly to compute on, at times unreadable, and able to change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use seamline_model::{Decision, Effort, InputError, Needs, Program, Record, Round, Step, TileId, Turn};

use crate::agenda::Micros;
use crate::download::Download;
use crate::toy::Toy;
use crate::watershed::{Expected, Fetches, Watershed};

/// What a program may put in a decision without saying so.
const SMALL_DECISION_BYTES: u64 = 1_000;

/// What a round of a waking tile costs on an ordinary machine.
pub type Cost = Box<dyn Fn(TileId, Round) -> Micros + Send + Sync>;

/// A tile that misbehaves from some round on, on every machine.
#[derive(Clone, Copy)]
pub struct Poison {
    pub venom: Venom,
    pub tile: TileId,
    pub round: Round,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Venom {
    PanicInAdvance,
    /// In any round.
    PanicInPartialSums,
    /// It kills the process that runs it, which is a child of the node's.
    Abort,
}

/// One job's program, the same for all machines.
pub struct Source {
    /// The program on the input that the job started with.
    pub program: Arc<dyn Program>,
    /// If its input lies in a store: what is there, and the program again.
    pub watershed: OnceLock<(Watershed, Arc<Toy>)>,
    needs: Needs,
    cost: Cost,
    changed: AtomicBool,
    /// Rounds below this one now come out differently, and the program does not notice.
    altered_below: AtomicU32,
    /// The latest round that any node has decided.
    decided: AtomicU32,
    /// The tiles that have run each round with a directive, and whether one such round has just got halfway.
    directed: Mutex<BTreeMap<Round, BTreeSet<TileId>>>,
    is_halfway: AtomicBool,
    poison: OnceLock<Poison>,
    /// The tiles whose input no machine can read, although the program opens.
    lost_tiles: Mutex<BTreeSet<TileId>>,
}

impl Source {
    /// An input that has not changed yet.
    pub fn new(program: Arc<dyn Program>, cost: Cost) -> Arc<Source> {
        let (changed, altered_below, decided, directed, is_halfway) = Default::default();
        Arc::new(Source {
            needs: program.needs(),
            program,
            cost,
            changed,
            altered_below,
            decided,
            directed,
            is_halfway,
            watershed: OnceLock::new(),
            poison: OnceLock::new(),
            lost_tiles: Mutex::default(),
        })
    }

    /// Changes the input in a way that the program notices.
    pub fn change(&self) {
        self.changed.store(true, Relaxed);
    }

    /// Changes the input in a way that shows only when a round up to `saved` is computed again.
    pub fn alter_history(&self, saved: Round) {
        self.altered_below.store(saved + 1, Relaxed);
    }

    /// Makes the input of just these tiles unreadable.
    #[cfg(test)]
    pub fn lose_tiles(&self, tiles: impl IntoIterator<Item = u32>) {
        *self.lost_tiles.lock().expect("one thread runs a seed") = tiles.into_iter().map(TileId).collect();
    }

    /// Makes a tile misbehave.
    #[cfg(test)]
    pub fn poison(&self, poison: Poison) {
        self.poison.get_or_init(|| poison);
    }

    /// Whether a tile has been made to misbehave.
    pub fn is_poisoned(&self) -> bool {
        self.poison.get().is_some()
    }

    fn bites(&self, venom: Venom, tile: TileId, round: Round) -> bool {
        self.poison.get().is_some_and(|poison| (poison.venom, poison.tile) == (venom, tile) && round >= poison.round)
    }

    /// Takes that change back.
    #[cfg(test)]
    pub fn restore_history(&self) {
        self.altered_below.store(0, Relaxed);
    }

    /// The latest round that any node has decided.
    pub fn decided(&self) -> Round {
        self.decided.load(Relaxed)
    }

    /// Whether, since the last call, half of the tiles have come to use a round's directive while the others have not.
    pub fn take_halfway(&self) -> bool {
        self.is_halfway.swap(false, Relaxed)
    }

    fn note(&self, turn: Turn<'_>, step: &Step) {
        let Needs { state_bytes, sums_bytes, .. } = self.needs;
        let (state, sums) = (step.state.len() as u64, step.transient_sums.len() as u64);
        assert!(state <= state_bytes && sums <= sums_bytes, "a state of {state} and sums of {sums}: {:?}", self.needs);
        let mut directed = self.directed.lock().expect("one thread runs a seed");
        let tiles = directed.entry(turn.round).or_default();
        if self.needs.decision_bytes > 0 && !turn.directive.is_empty() && tiles.insert(turn.tile) {
            self.is_halfway.fetch_or(tiles.len() as u32 == self.program.tiles() / 2, Relaxed);
        }
    }

    /// Whether the job has an excuse to fail.
    pub fn has_changed(&self) -> bool {
        self.changed.load(Relaxed) || self.altered_below.load(Relaxed) > 0
    }
}

/// One machine's access to all inputs.
#[derive(Default)]
pub struct Mount {
    broken: AtomicBool,
    deadly: AtomicBool,
    /// What opening any program gives on this machine, if not the program.
    pub refusal: Mutex<Option<InputError>>,
    spent: AtomicU64,
    /// When the task under way began, and how long it has waited for a store.
    began: AtomicU64,
    waited: AtomicU64,
    pub fetches: Mutex<Fetches>,
    pub expected: Mutex<Expected>,
    /// Its link to the store, unless that is boundless.
    pub download: Mutex<Option<Download>>,
}

impl Mount {
    /// Makes every input unreadable from this machine, or readable again.
    pub fn set_broken(&self, broken: bool) {
        self.broken.store(broken, Relaxed);
    }

    /// Has this machine kill every process that solves a tile, or no longer.
    #[cfg(test)]
    pub fn set_deadly(&self, deadly: bool) {
        self.deadly.store(deadly, Relaxed);
    }

    /// The cost of what the machine has computed since the last call.
    pub fn take_spent(&self) -> Micros {
        self.spent.swap(0, Relaxed)
    }

    /// Runs a task that begins now, and gives the time that it waits for a store too.
    pub fn run<T>(&self, now: Micros, task: impl FnOnce() -> T) -> (T, Micros) {
        self.began.store(now, Relaxed);
        (task(), self.waited.swap(0, Relaxed))
    }

    /// How far the task under way has come.
    fn now(&self) -> Micros {
        self.began.load(Relaxed) + self.spent.load(Relaxed) + self.waited.load(Relaxed)
    }

    /// The program that a node on this machine gets.
    pub fn open(self: &Arc<Self>, source: &Arc<Source>) -> Result<Arc<dyn Program>, InputError> {
        let opened = Opened { mount: self.clone(), source: source.clone() };
        opened.read()?;
        self.refusal.lock().expect("one thread runs a seed").clone().map_or(Ok(()), Err)?;
        Ok(Arc::new(seamline_model::Wrapped(opened)))
    }
}

struct Opened {
    mount: Arc<Mount>,
    source: Arc<Source>,
}

impl Opened {
    /// Asks the store for a tile's input, and says how long that will take.
    fn fetch(&self, tile: TileId, round: Round) -> Micros {
        let (Some((watershed, _)), mount) = (self.source.watershed.get(), &self.mount) else { return 0 };
        let now = mount.now();
        if let Some(download) = &mut *mount.download.lock().expect("one thread runs a seed") {
            return download.begin((mount.began.load(Relaxed), now), watershed, tile, round) - now;
        }
        mount.fetches.lock().expect("one thread runs a seed").fetch(now, watershed.chunks(tile, round)) - now
    }

    /// The time to decode what a tile needs and no tile before it did.
    fn decode(&self, tile: TileId, round: Round) -> Micros {
        let Some((watershed, _)) = self.source.watershed.get() else { return 0 };
        self.mount.fetches.lock().expect("one thread runs a seed").decode(&watershed.chunks(tile, round))
    }

    fn read(&self) -> Result<(), InputError> {
        if self.mount.broken.load(Relaxed) {
            return Err(InputError::Unreadable("scores.npy: Stale file handle".into()));
        }
        if self.source.changed.load(Relaxed) {
            return Err(InputError::Changed("scores.npy has changed since the job began".into()));
        }
        Ok(())
    }
}

impl seamline_model::Wrapper for Opened {
    fn inner(&self) -> &dyn Program {
        &*self.source.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        assert!(!self.source.bites(Venom::PanicInAdvance, turn.tile, turn.round), "planted poison");
        if self.source.bites(Venom::Abort, turn.tile, turn.round) || self.mount.deadly.load(Relaxed) {
            // This is what a node learns of the death.
            return Err(InputError::Deadly(format!("tile {} kills the process that runs it", turn.tile.0)));
        }
        let Some(mut step) = self.source.program.advance(turn)? else { return Ok(None) };
        self.read()?;
        if self.source.lost_tiles.lock().expect("one thread runs a seed").contains(&turn.tile) {
            return Err(InputError::Unreadable(format!("the chunk of tile {} is missing", turn.tile.0)));
        }
        self.source.note(turn, &step);
        self.mount.expected.lock().expect("one thread runs a seed").run(turn.tile, turn.round);
        self.mount.waited.fetch_add(self.fetch(turn.tile, turn.round), Relaxed);
        self.mount.spent.fetch_add(self.decode(turn.tile, turn.round), Relaxed);
        self.mount.spent.fetch_add((self.source.cost)(turn.tile, turn.round), Relaxed);
        if turn.round < self.source.altered_below.load(Relaxed) {
            step.record.output = step.record.output.iter().map(|byte| !byte).collect();
        }
        Ok(Some(step))
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        match self.source.watershed.get() {
            Some((watershed, toy)) => {
                toy.wakes(turn).map_or(Effort::Asleep, |_| watershed.forecast(turn.tile, turn.round))
            }
            // The poison is to be met, even by a tile that would sleep.
            None if self.source.is_poisoned() => Effort::Unknown,
            None => self.source.program.effort(turn),
        }
    }

    fn expect(&self, tile: TileId, round: Round) {
        if let (Some((watershed, _)), mount) = (self.source.watershed.get(), &self.mount) {
            match &mut *mount.download.lock().expect("one thread runs a seed") {
                Some(download) => download.expect(tile, round),
                None => {
                    let chunks = watershed.chunks(tile, round);
                    mount.fetches.lock().expect("one thread runs a seed").announce(mount.now(), chunks);
                }
            }
            mount.expected.lock().expect("one thread runs a seed").add(tile, round);
        }
    }

    fn withdraw(&self, tile: TileId, round: Round) {
        self.mount.expected.lock().expect("one thread runs a seed").remove(tile, round);
        if let Some(download) = &mut *self.mount.download.lock().expect("one thread runs a seed") {
            download.withdraw(tile, round);
        }
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        assert!(!self.source.bites(Venom::PanicInPartialSums, tile, Round::MAX), "planted poison");
        self.source.program.partial_sums(tile, record, inbox)
    }

    fn decide(&self, round: Round, controller_state: &[u8], partial_sums: &[u8]) -> Decision {
        self.source.decided.fetch_max(round, Relaxed);
        let decision = self.source.program.decide(round, controller_state, partial_sums);
        let (bytes, most) =
            ((decision.controller_state.len() + decision.directive.len()) as u64, self.source.needs.decision_bytes);
        assert!(bytes <= most.max(SMALL_DECISION_BYTES), "a decision of {bytes} bytes, where {most} were announced");
        decision
    }
}
