//! Computing that is handed to the driver's threads.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use seamline_model::{InputError, OwnedTurn, Program, Record, Round, Step, TileId, Turn};

use super::loan::{Loan, Repayment};
use super::shard::{self, Activity, Index, Layout, LogState, Restored, Tile};
use crate::api::Bug;
use crate::job::entry::Entry;
use crate::job::plan::{Plan, Shard};

/// Some computing, usually a few hundredths of a second of it.
pub struct Task {
    pub(crate) id: u64,
    pub(crate) program: Arc<dyn Program>,
    pub(crate) work: Work,
    pub(crate) cache_bytes: u64,
}

/// The result of a [`Task`].
pub struct Finished {
    pub(crate) id: u64,
    pub(crate) outcome: Result<Outcome, InputError>,
    /// The turn in which the input could not be read, if that is what went wrong.
    pub(crate) failed_turn: Option<OwnedTurn>,
}

pub enum Work {
    /// Repeats a turn of a shard, only to see whether its input can be read by now.
    Retry(Shard, OwnedTurn),
    Restore {
        plan: Plan,
        shard: Shard,
        log: Vec<Entry>,
        /// For the rounds since the last snapshot.
        directives: BTreeMap<Round, Bytes>,
        bug: Option<Bug>,
    },
    /// Asks tiles in turn, until `awake_max` of them have been awake. That keeps tasks short whoever sleeps, so that
    /// more urgent work never waits long.
    Advance {
        first: u32,
        loan: Loan,
        awake_max: usize,
        /// The tile that is likely to be asked after these. A task often has just one, and could read nothing ahead.
        upcoming: Option<TileId>,
    },
    Seal {
        layout: Arc<Layout>,
        tiles: Vec<Tile>,
        log_state: LogState,
        activity: Activity,
    },
}

pub enum Outcome {
    Retried,
    Restored(Arc<Layout>, Restored),
    /// What the tiles that were asked gave, and the others.
    Advanced(Repayment, Vec<Index>),
    /// With the entry, the round's sums.
    Sealed(Vec<Tile>, LogState, (Entry, Bytes)),
}

impl Task {
    /// About how many tiles it will work on, from which a simulator can make up a duration.
    pub fn tiles(&self) -> usize {
        match &self.work {
            Work::Advance { loan, awake_max, .. } => loan.tiles.len().min(*awake_max),
            Work::Retry(..) | Work::Restore { .. } | Work::Seal { .. } => 0,
        }
    }

    /// Does the work. It blocks only where the program reads its model.
    ///
    /// A panic fails the job. The work is a pure function, so it would end any other node in the same way.
    pub fn run(self) -> Finished {
        self.program.allow_cache(self.cache_bytes);
        let program = seamline_model::Wrapped(Watched {
            program: &*self.program,
            tile: Mutex::new(None),
            failed_turn: OnceLock::new(),
        });
        let shard = self.work.shard();
        let outcome = catch_unwind(AssertUnwindSafe(|| self.work.run(&program))).unwrap_or_else(|panic| {
            let culprit = program.0.tile().map_or(format!("shard {shard}"), |tile| format!("tile {}", tile.0));
            Err(InputError::Invalid(format!(
                "the solver could not go on with {culprit} of this job ({:.200}); unless the job's description was \
                 written by hand, that is a bug in Seamline: please report it",
                panic_message(panic)
            )))
        });
        Finished { id: self.id, outcome, failed_turn: program.0.failed_turn.into_inner() }
    }
}

/// What a panic said.
pub fn panic_message(panic: Box<dyn Any + Send>) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    text.unwrap_or("it panicked").into()
}

/// A program that knows which tile it was working on, if a call never returned or could not read the input.
struct Watched<'a> {
    program: &'a dyn Program,
    tile: Mutex<Option<TileId>>,
    failed_turn: OnceLock<OwnedTurn>,
}

impl Watched<'_> {
    fn tile(&self) -> MutexGuard<'_, Option<TileId>> {
        self.tile.lock().expect("it is never held across a call")
    }

    fn on<T>(&self, tile: TileId, call: impl FnOnce() -> T) -> T {
        *self.tile() = Some(tile);
        let outcome = call();
        *self.tile() = None;
        outcome
    }
}

impl seamline_model::Wrapper for Watched<'_> {
    fn inner(&self) -> &dyn Program {
        self.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let step = self.on(turn.tile, || self.program.advance(turn));
        if let Err(InputError::Unreadable(_)) = step {
            self.failed_turn.get_or_init(|| turn.into());
        }
        step
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.on(tile, || self.program.expect(tile, round));
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.on(tile, || self.program.partial_sums(tile, record, inbox))
    }
}

impl Work {
    fn shard(&self) -> Shard {
        match self {
            Work::Retry(shard, _) | Work::Restore { shard, .. } => *shard,
            Work::Advance { loan, .. } => loan.of.shard,
            Work::Seal { layout, .. } => layout.shard,
        }
    }

    fn run(self, program: &dyn Program) -> Result<Outcome, InputError> {
        match self {
            Work::Retry(_, turn) => program.advance(turn.as_turn()).map(|_| Outcome::Retried),
            Work::Restore { plan, shard, log, directives, bug } => {
                let layout = Arc::new(Layout::new(program, plan, shard));
                let restored = shard::restore(program, &layout, &log, &directives, bug)?;
                Ok(Outcome::Restored(layout, restored))
            }
            Work::Advance { first, loan: Loan { of, round, directive, tiles }, mut awake_max, upcoming } => {
                let mut steps = Vec::new();
                let mut rest = tiles.into_iter();
                while awake_max > 0
                    && let Some((index, tile)) = rest.next()
                {
                    if let Some(next) = rest.as_slice().first().map(|(next, _)| TileId(first + next)).or(upcoming) {
                        program.expect(next, round);
                    }
                    let step = tile.step(program, TileId(first + index), round, &directive)?;
                    if step.is_some() {
                        awake_max -= 1;
                    }
                    steps.push((index, step));
                }
                Ok(Outcome::Advanced(Repayment { of, round, steps }, rest.map(|(index, _)| index).collect()))
            }
            Work::Seal { layout, mut tiles, mut log_state, activity } => {
                let sealed = shard::seal(program, &layout, &mut tiles, &mut log_state, activity);
                Ok(Outcome::Sealed(tiles, log_state, sealed))
            }
        }
    }
}
