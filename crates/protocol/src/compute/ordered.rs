//! A program whose tiles are numbered by their [positions](Order). Every other part of the protocol sees only those.
//!
//! Each output ends in its tile's own number, so that whoever has asked for one position cannot mistake it for another's.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Decision, Effort, InputError, Needs, Order, Program, Record, Round, Step, TileId, Turn};

struct Ordered {
    program: Arc<dyn Program>,
    order: Order,
    numbers_outputs: bool,
}

/// The program in the order that it asks for. See [`Plan::numbers_outputs`](crate::job::plan::Plan::numbers_outputs).
pub fn ordered(program: Arc<dyn Program>, numbers_outputs: bool) -> Arc<dyn Program> {
    Arc::new(Ordered { order: program.needs().order, program, numbers_outputs })
}

/// A numbered output as its program has made it, unless it is another tile's. A tile that has never been awake has none.
pub fn output_of(TileId(tile): TileId, numbered: &Bytes) -> Option<Bytes> {
    (numbered.is_empty() || numbered.ends_with(&tile.to_le_bytes())).then(|| without_number(numbered))
}

fn without_number(numbered: &Bytes) -> Bytes {
    numbered.slice(..numbered.len().saturating_sub(size_of::<TileId>()))
}

impl Ordered {
    fn own_record<'a>(&self, record: &'a Record) -> Cow<'a, Record> {
        if !self.numbers_outputs {
            return Cow::Borrowed(record);
        }
        Cow::Owned(Record { output: without_number(&record.output), ..record.clone() })
    }

    fn own_turn<'a>(&self, turn: Turn<'a>, record: &'a Record) -> Turn<'a> {
        Turn { tile: self.order.tile(turn.tile.0), record, ..turn }
    }

    fn numbered(&self, TileId(position): TileId, mut step: Step) -> Step {
        if self.numbers_outputs {
            step.record.output = [&step.record.output[..], &self.order.tile(position).0.to_le_bytes()].concat().into();
        }
        step
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the other program's own method")]
impl Program for Ordered {
    fn tiles(&self) -> u32 {
        self.program.tiles()
    }

    fn neighbours(&self, TileId(position): TileId) -> Vec<TileId> {
        let neighbours = self.program.neighbours(self.order.tile(position));
        neighbours.into_iter().map(|tile| TileId(self.order.position(tile))).collect()
    }

    fn lag(&self) -> Round {
        self.program.lag()
    }

    fn needs(&self) -> Needs {
        self.program.needs()
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let step = self.program.advance(self.own_turn(turn, &self.own_record(turn.record)))?;
        Ok(step.map(|step| self.numbered(turn.tile, step)))
    }

    fn advance_some(&self, turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        let records = Vec::from_iter(turns.iter().map(|turn| self.own_record(turn.record)));
        let own_turns = Vec::from_iter(turns.iter().zip(&records).map(|(&turn, record)| self.own_turn(turn, record)));
        let steps = self.program.advance_some(&own_turns).into_iter().zip(turns);
        steps.map(|(step, turn)| Some(self.numbered(turn.tile, step?))).collect()
    }

    fn likely_end(&self) -> Option<Round> {
        self.program.likely_end()
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.program.effort(self.own_turn(turn, &self.own_record(turn.record)))
    }

    fn expect(&self, TileId(position): TileId, round: Round) {
        self.program.expect(self.order.tile(position), round);
    }

    fn withdraw(&self, TileId(position): TileId, round: Round) {
        self.program.withdraw(self.order.tile(position), round);
    }

    fn allow_cache(&self, bytes: u64) {
        self.program.allow_cache(bytes);
    }

    fn partial_sums(&self, TileId(position): TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.program.partial_sums(self.order.tile(position), &self.own_record(record), inbox)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.program.merge(left, right)
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        self.program.decide(round, states, total)
    }
}
