//! A program whose tiles are numbered by their [positions](Order). Every other part of the protocol sees only those.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Decision, Effort, InputError, Needs, Order, Program, Record, Round, Step, TileId, Turn};

struct Ordered {
    program: Arc<dyn Program>,
    order: Order,
}

/// The program in the order that it asks for.
pub fn ordered(program: Arc<dyn Program>) -> Arc<dyn Program> {
    match program.needs().order {
        Order::ByNumber => program,
        order => Arc::new(Ordered { program, order }),
    }
}

impl Ordered {
    fn own_turn<'a>(&self, turn: Turn<'a>) -> Turn<'a> {
        Turn { tile: self.order.tile(turn.tile.0), ..turn }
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
        self.program.advance(self.own_turn(turn))
    }

    fn advance_some(&self, turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        self.program.advance_some(&Vec::from_iter(turns.iter().map(|&turn| self.own_turn(turn))))
    }

    fn likely_end(&self) -> Option<Round> {
        self.program.likely_end()
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.program.effort(self.own_turn(turn))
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
        self.program.partial_sums(self.order.tile(position), record, inbox)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.program.merge(left, right)
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        self.program.decide(round, states, total)
    }
}
