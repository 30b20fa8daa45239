//! Tiles on their way to a thread, on this node or another, and what they gave.

use bytes::Bytes;
use seamline_model::{Effort, Program, Round, Step, TileId};
use serde::{Deserialize, Serialize};

use super::shard::{Index, Tile};
use crate::job::plan::{Plan, ShardId};

/// A guess at some work, in microseconds of one core. Each node measures what such a microsecond takes it.
pub type Cost = u64;

/// What it costs to ask a tile that has nothing to do.
const ASKING: Cost = 100;

/// A tile that has to be asked in some round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Due {
    pub index: Index,
    pub cost: Cost,
    /// Whether it may read the model.
    pub reads: bool,
}

impl Due {
    /// For a tile of which the program says nothing. It is not asked of round 0, which seldom reads and is soon over.
    pub fn guessed(plan: &Plan, round: Round, index: Index) -> Due {
        let micros = plan.outline.sample.map_or(plan.outline.needs.tile_micros, |sample| sample.tile_micros);
        Due { index, cost: ASKING + if round == 0 { 0 } else { micros.min(u32::MAX.into()) }, reads: round > 0 }
    }

    /// Whether to ask it costs more than its work.
    pub fn is_trifling(&self) -> bool {
        !self.reads && self.cost < 2 * ASKING
    }
}

/// What some tiles of a shard will do in a round. The others sleep.
#[derive(Default)]
pub struct Survey {
    pub due: Vec<Due>,
    /// See [`Effort::Waiting`].
    pub waiting: Vec<Index>,
}

/// Those of some tiles that may be awake in a round, unless the program does not say. `first` is the shard's first tile.
pub fn survey(
    program: &dyn Program,
    first: u32,
    tiles: &[Tile],
    asked: impl IntoIterator<Item = Index>,
    (round, directive): (Round, &[u8]),
) -> Option<Survey> {
    let Survey { mut due, mut waiting } = Survey::default();
    for index in asked {
        match program.effort(tiles[index as usize].turn(TileId(first + index), round, directive)) {
            Effort::Unknown => return None,
            Effort::Asleep => {}
            Effort::Waiting => waiting.push(index),
            Effort::Awake { micros, reads } => due.push(Due { index, cost: ASKING + Cost::from(micros), reads }),
        }
    }
    Some(Survey { due, waiting })
}

/// Some tiles of one shard, with all that their round depends on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub of: ShardId,
    pub round: Round,
    pub directive: Bytes,
    pub tiles: Vec<(Due, Tile)>,
    /// The tiles whose input is to be fetched from now on, for this loan or a later one.
    pub upcoming: Vec<(TileId, Round)>,
}

/// What some tiles of a loan gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repayment {
    pub of: ShardId,
    pub round: Round,
    /// `None` for those that slept.
    pub steps: Vec<(Due, Option<Step>)>,
    /// Those that are handed back without having been asked.
    pub unasked: Vec<Index>,
}

impl Loan {
    pub fn first_tile(&self) -> u32 {
        self.tiles.first().map_or(0, |(due, _)| due.index)
    }

    pub fn cost(&self) -> Cost {
        self.tiles.iter().fold(0, |sum, (due, _)| sum.saturating_add(due.cost))
    }

    pub fn bytes(&self) -> u64 {
        self.tiles.iter().map(|(_, tile)| tile.bytes()).sum()
    }

    /// How many of its first tiles stay within a cost: one at least.
    pub fn tiles_within(&self, most: Cost) -> usize {
        within(self.tiles.iter().map(|(due, _)| due.cost), most)
    }

    /// Makes a loan of their own of some of its tiles.
    pub fn split(&mut self, places: impl std::ops::RangeBounds<usize>) -> Loan {
        let (tiles, directive) = (self.tiles.drain(places).collect(), self.directive.clone());
        Loan { tiles, directive, upcoming: Vec::new(), ..*self }
    }

    pub fn handed_back(self) -> Repayment {
        let unasked = self.tiles.iter().map(|(due, _)| due.index).collect();
        Repayment { of: self.of, round: self.round, steps: Vec::new(), unasked }
    }
}

impl Repayment {
    pub fn first_tile(&self) -> u32 {
        self.steps.first().map_or(0, |(due, _)| due.index)
    }
}

/// How many of the first of some amounts stay within a limit. The very first always counts.
pub fn within(amounts: impl Iterator<Item = u64>, most: u64) -> usize {
    let sums = amounts.scan(0u64, |sum, amount| {
        *sum = sum.saturating_add(amount);
        Some(*sum)
    });
    sums.enumerate().take_while(|&(at, sum)| at == 0 || sum <= most).count()
}
