//! A program that consists of some tiles of another.

use bytes::Bytes;
use seamline_model::{Decision, Effort, InputError, Needs, Program, Record, Round, Step, TileId, Turn};
use serde::{Deserialize, Serialize};

/// Some tiles, which are numbered from 0 in their order. It holds each run's first tile, and the count up to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TileSet(Vec<(u32, u32)>);

/// The tiles must rise.
impl FromIterator<TileId> for TileSet {
    fn from_iter<I: IntoIterator<Item = TileId>>(tiles: I) -> TileSet {
        let (mut runs, mut next) = (Vec::<(u32, u32)>::new(), None);
        for (count, TileId(tile)) in (1..).zip(tiles) {
            match runs.last_mut() {
                Some(run) if next == Some(tile) => run.1 = count,
                _ => runs.push((tile, count)),
            }
            next = tile.checked_add(1);
        }
        TileSet(runs)
    }
}

impl TileSet {
    fn before(&self, run: usize) -> u32 {
        run.checked_sub(1).map_or(0, |run| self.0[run].1)
    }

    pub fn count(&self) -> u32 {
        self.before(self.0.len())
    }

    /// Whether it is a sound set of some of so many tiles.
    pub fn is_within(&self, tiles: u32) -> bool {
        let end = self.0.iter().enumerate().try_fold(0, |end, (run, &(first, count))| {
            first.checked_add(count.checked_sub(self.before(run))?).filter(|&next| end <= first && first < next)
        });
        end.is_some_and(|end| end <= tiles)
    }

    pub fn iter(&self) -> impl Iterator<Item = TileId> {
        (0..self.count()).map(|number| self.tile(TileId(number)))
    }

    pub fn tile(&self, TileId(number): TileId) -> TileId {
        let run = self.0.partition_point(|&(_, count)| count <= number);
        TileId(self.0[run].0 + (number - self.before(run)))
    }

    pub fn number(&self, TileId(tile): TileId) -> Option<TileId> {
        let run = self.0.partition_point(|&(first, _)| first <= tile).checked_sub(1)?;
        Some(self.before(run) + (tile - self.0[run].0)).filter(|&number| number < self.0[run].1).map(TileId)
    }
}

/// The members of an update. The other tiles never tell them anything, and are told nothing that matters.
pub(crate) struct Members {
    pub program: Box<dyn Program>,
    pub members: TileSet,
}

impl Members {
    /// Whether each neighbour of one of the other program's tiles is a member.
    fn presence(&self, tile: TileId) -> Vec<bool> {
        self.program.neighbours(tile).into_iter().map(|other| self.members.number(other).is_some()).collect()
    }

    /// A tile's record and inbox, with an empty border for each neighbour that is no member.
    fn widened(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> (Record, Vec<Bytes>) {
        let presence = self.presence(tile);
        let [borders, inbox] = [&record.borders[..], inbox].map(|borders| {
            let mut borders = borders.iter().cloned();
            Vec::from_iter(
                presence.iter().map(|is_member| is_member.then(|| borders.next()).flatten().unwrap_or_default()),
            )
        });
        (Record { borders, note: record.note.clone(), output: record.output.clone() }, inbox)
    }

    fn with_turn<T>(&self, turn: Turn<'_>, work: impl FnOnce(Turn<'_>) -> T) -> T {
        let tile = self.members.tile(turn.tile);
        let (record, inbox) = self.widened(tile, turn.record, turn.inbox);
        work(Turn { tile, record: &record, inbox: &inbox, ..turn })
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the other program's own method")]
impl Program for Members {
    fn tiles(&self) -> u32 {
        self.members.count()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.program.neighbours(self.members.tile(tile)).into_iter().filter_map(|it| self.members.number(it)).collect()
    }

    fn lag(&self) -> Round {
        self.program.lag()
    }

    fn needs(&self) -> Needs {
        self.program.needs()
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let mut step = self.with_turn(turn, |turn| self.program.advance(turn))?;
        if let Some(Step { record, .. }) = &mut step {
            let mut presence = self.presence(self.members.tile(turn.tile)).into_iter();
            record.borders.retain(|_| presence.next() == Some(true));
        }
        Ok(step)
    }

    fn advance_some(&self, _: &[Turn<'_>]) -> Vec<Option<Step>> {
        Vec::new()
    }

    fn likely_end(&self) -> Option<Round> {
        self.program.likely_end()
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.with_turn(turn, |turn| self.program.effort(turn))
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.program.expect(self.members.tile(tile), round);
    }

    fn withdraw(&self, tile: TileId, round: Round) {
        self.program.withdraw(self.members.tile(tile), round);
    }

    fn allow_cache(&self, bytes: u64) {
        self.program.allow_cache(bytes);
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        let tile = self.members.tile(tile);
        let (record, inbox) = self.widened(tile, record, inbox);
        self.program.partial_sums(tile, &record, &inbox)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.program.merge(left, right)
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        self.program.decide(round, states, total)
    }
}
