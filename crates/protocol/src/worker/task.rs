//! Computing that is handed to the driver's threads.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{InputError, Program, Round, TileId};

use super::shard::{self, Books, Happened, Index, Layout, Restored, Tile};
use crate::entry::Sealed;
use crate::plan::{Plan, Shard};

/// Some computing, usually a few hundredths of a second of it.
pub struct Task {
    pub(super) id: u64,
    pub(super) program: Arc<dyn Program>,
    pub(super) work: Work,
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
        stale: bool,
    },
    /// Asks tiles in turn, until `awake_max` of them have been awake. That keeps tasks short whoever sleeps, so that
    /// more urgent work never waits long.
    Advance {
        first: u32,
        round: Round,
        directive: Bytes,
        tiles: Vec<(Index, Tile)>,
        awake_max: usize,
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
    /// The tiles, and for as many of them as were asked whether they were awake.
    Advanced(Vec<(Index, Tile)>, Vec<bool>),
    Sealed(Vec<Tile>, Books, Sealed),
}

impl Task {
    /// About how many tiles it will work on, from which a simulator can make up a duration.
    pub fn tiles(&self) -> usize {
        match &self.work {
            Work::Advance { tiles, awake_max, .. } => tiles.len().min(*awake_max),
            Work::Restore { .. } | Work::Seal { .. } => 0,
        }
    }

    /// Does the work. It blocks only where the program reads its model.
    pub fn run(self) -> Finished {
        Finished { id: self.id, outcome: self.work.run(&*self.program) }
    }
}

impl Work {
    fn run(self, program: &dyn Program) -> Result<Outcome, InputError> {
        match self {
            Work::Restore { plan, shard, log, stale } => {
                let layout = Arc::new(Layout::new(program, plan, shard));
                let restored = shard::restore(program, &layout, &log, stale)?;
                Ok(Outcome::Restored(layout, restored))
            }
            Work::Advance { first, round, directive, mut tiles, mut awake_max } => {
                let mut awake = Vec::new();
                for (index, tile) in &mut tiles {
                    let was_awake = tile.advance(program, TileId(first + *index), round, &directive)?;
                    awake.push(was_awake);
                    awake_max -= usize::from(was_awake);
                    if awake_max == 0 {
                        break;
                    }
                }
                Ok(Outcome::Advanced(tiles, awake))
            }
            Work::Seal { layout, mut tiles, mut books, happened } => {
                let entry = shard::seal(program, &layout, &mut tiles, &mut books, happened);
                Ok(Outcome::Sealed(tiles, books, entry))
            }
        }
    }
}
