//! Computing that is handed to the driver's threads.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use seamline_model::{Effort, InputError, OwnedTurn, Program, Record, Round, Step, TileId, Turn};

use super::hints::Hints;
use super::loan::{Due, Loan, Repayment, Survey, survey};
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
    /// All tasks of a job share them.
    pub(crate) hints: Arc<Hints>,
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
    /// Rebuilds the tiles of a shard that was evicted.
    Reload { layout: Arc<Layout>, log: Vec<Entry>, log_state: LogState, kept: Vec<Tile> },
    /// Asks tiles in turn, until `awake_max` of them have been awake. That keeps tasks short whoever sleeps, so that
    /// more urgent work never waits long.
    Advance { first: u32, loan: Loan, awake_max: usize },
    /// Finds those of some tiles that may be awake in a round.
    Survey { layout: Arc<Layout>, tiles: Vec<Tile>, asked: Vec<Index>, round: Round, directive: Bytes },
    Seal {
        layout: Arc<Layout>,
        tiles: Vec<Tile>,
        log_state: LogState,
        activity: Activity,
        /// With it the next round is surveyed too, in the hope that it keeps this directive.
        directive: Option<Bytes>,
    },
}

pub enum Outcome {
    Retried,
    Restored(Arc<Layout>, Restored),
    Reloaded(Vec<Tile>),
    Advanced(Repayment),
    Surveyed(Option<Survey>),
    /// With the entry, the round's sums. And the survey of the next round.
    Sealed(Vec<Tile>, LogState, (Entry, Bytes), Option<Survey>),
}

impl Task {
    /// About how many tiles it will work on, from which a simulator can make up a duration.
    pub fn tiles(&self) -> usize {
        match &self.work {
            Work::Advance { loan, awake_max, .. } => loan.tiles.len().min(*awake_max),
            Work::Retry(..) | Work::Restore { .. } | Work::Reload { .. } | Work::Survey { .. } | Work::Seal { .. } => 0,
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
        let outcome = catch_unwind(AssertUnwindSafe(|| self.work.run(&program, &self.hints))).unwrap_or_else(|panic| {
            let tile = program.0.tile().map(|position| program.needs().order.tile(position.0));
            let culprit = tile.map_or(format!("shard {shard}"), |tile| format!("tile {}", tile.0));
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
        if let Err(InputError::Unreadable(_) | InputError::Deadly(_)) = step {
            self.failed_turn.get_or_init(|| turn.into());
        }
        step
    }

    fn advance_some(&self, turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        self.program.advance_some(turns)
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.on(turn.tile, || self.program.effort(turn))
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.on(tile, || self.program.expect(tile, round));
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.on(tile, || self.program.partial_sums(tile, record, inbox))
    }
}

/// See [`Work::Advance`]. `first` is the shard's first tile.
fn advance(program: &dyn Program, first: u32, loan: Loan, mut awake_max: usize) -> Result<Repayment, InputError> {
    let Loan { of, round, directive, tiles, .. } = loan;
    let (dues, turns): (Vec<Due>, Vec<Turn>) =
        tiles.iter().map(|(due, tile)| (*due, tile.turn(TileId(first + due.index), round, &directive))).unzip();
    let mut steps = Vec::new();
    while awake_max > 0 && steps.len() < turns.len() {
        let next = steps.len();
        steps.push(program.advance(turns[next])?);
        let trifling = dues[next + 1..].iter().take(awake_max - 1).take_while(|due| due.is_trifling()).count();
        if trifling > 1 {
            steps.extend(program.advance_some(&turns[next + 1..][..trifling]));
        }
        awake_max -= steps[next..].iter().flatten().count();
    }
    let unasked = dues[steps.len()..].iter().map(|due| due.index).collect();
    Ok(Repayment { of, round, steps: dues.into_iter().zip(steps).collect(), unasked })
}

impl Work {
    fn shard(&self) -> Shard {
        match self {
            Work::Retry(shard, _) | Work::Restore { shard, .. } => *shard,
            Work::Advance { loan, .. } => loan.of.shard,
            Work::Reload { layout, .. } | Work::Survey { layout, .. } | Work::Seal { layout, .. } => layout.shard,
        }
    }

    fn run(self, program: &dyn Program, hints: &Hints) -> Result<Outcome, InputError> {
        match self {
            Work::Retry(_, turn) => program.advance(turn.as_turn()).map(|_| Outcome::Retried),
            Work::Restore { plan, shard, log, directives, bug } => {
                let layout = Arc::new(Layout::new(program, plan, shard));
                let restored = shard::restore(program, &layout, &log, &directives, bug)?;
                Ok(Outcome::Restored(layout, restored))
            }
            Work::Reload { layout, log, log_state, kept } => {
                shard::reload(program, &layout, &log, &log_state, kept).map(Outcome::Reloaded)
            }
            Work::Advance { first, loan, awake_max } => {
                hints.give_to(program);
                advance(program, first, loan, awake_max).map(Outcome::Advanced)
            }
            Work::Survey { layout, tiles, asked, round, directive } => {
                Ok(Outcome::Surveyed(survey(program, layout.first, &tiles, asked, (round, &directive))))
            }
            Work::Seal { layout, mut tiles, mut log_state, activity, directive } => {
                let next = activity.round + 1;
                let sealed = shard::seal(program, &layout, &mut tiles, &mut log_state, activity);
                let active = log_state.active.iter().copied();
                let surveyed = directive.and_then(|it| survey(program, layout.first, &tiles, active, (next, &it)));
                Ok(Outcome::Sealed(tiles, log_state, sealed, surveyed))
            }
        }
    }
}
