//! Computing that is handed to the driver's threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{InputError, Program, Round, TileId};

use super::helper::{Loan, Repayment};
use super::shard::{self, Books, Happened, Index, Layout, Restored, Tile};
use crate::entry::Sealed;
use crate::plan::{Plan, Shard};

/// Some computing, usually a few hundredths of a second of it.
pub struct Task {
    pub(super) id: u64,
    pub(super) program: Arc<dyn Program>,
    pub(super) work: Work,
    pub(super) cache_bytes: u64,
}

/// The result of a [`Task`].
pub struct Finished {
    pub(super) id: u64,
    pub(super) outcome: Result<Outcome, InputError>,
}

pub(super) enum Work {
    Restore {
        plan: Plan,
        shard: Shard,
        log: Vec<Sealed>,
        /// For the rounds since the last snapshot.
        directives: BTreeMap<Round, Bytes>,
        stale: bool,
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
        books: Books,
        happened: Happened,
    },
}

pub(super) enum Outcome {
    Restored(Arc<Layout>, Restored),
    /// What the tiles that were asked gave, and the others.
    Advanced(Repayment, Vec<Index>),
    /// With the entry, the round's sums.
    Sealed(Vec<Tile>, Books, (Sealed, Bytes)),
}

impl Task {
    /// About how many tiles it will work on, from which a simulator can make up a duration.
    pub fn tiles(&self) -> usize {
        match &self.work {
            Work::Advance { loan, awake_max, .. } => loan.tiles.len().min(*awake_max),
            Work::Restore { .. } | Work::Seal { .. } => 0,
        }
    }

    /// Does the work. It blocks only where the program reads its model.
    pub fn run(self) -> Finished {
        self.program.allow_cache(self.cache_bytes);
        Finished { id: self.id, outcome: self.work.run(&*self.program) }
    }
}

impl Work {
    fn run(self, program: &dyn Program) -> Result<Outcome, InputError> {
        match self {
            Work::Restore { plan, shard, log, directives, stale } => {
                let layout = Arc::new(Layout::new(program, plan, shard));
                let restored = shard::restore(program, &layout, &log, &directives, stale)?;
                Ok(Outcome::Restored(layout, restored))
            }
            Work::Advance { first, loan: Loan { of, round, directive, tiles }, mut awake_max, upcoming } => {
                let (mut steps, mut rest) = (Vec::new(), tiles.into_iter());
                while awake_max > 0
                    && let Some((index, tile)) = rest.next()
                {
                    if let Some(next) = rest.as_slice().first().map(|(next, _)| TileId(first + next)).or(upcoming) {
                        program.expect(next, round);
                    }
                    let step = tile.step(program, TileId(first + index), round, &directive)?;
                    awake_max -= usize::from(step.is_some());
                    steps.push((index, step));
                }
                Ok(Outcome::Advanced(Repayment { of, round, steps }, rest.map(|(index, _)| index).collect()))
            }
            Work::Seal { layout, mut tiles, mut books, happened } => {
                let sealed = shard::seal(program, &layout, &mut tiles, &mut books, happened);
                Ok(Outcome::Sealed(tiles, books, sealed))
            }
        }
    }
}
