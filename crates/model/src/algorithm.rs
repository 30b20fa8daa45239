//! The typed layer over [`Program`]. A solver declares what its tiles exchange, keep and add up as types, and this
//! module makes the bytes that the runtime carries.

use bytes::Bytes;

use crate::InputError;
use crate::codec::Codec;
use crate::controller::{self, Policy, Sum};
use crate::program::{self, Decision, Effort, Needs, Program, Record, Round};
use crate::tiling::TileId;

/// Whatever implements this is a [`Program`], whose documentation states the rules that these methods keep.
///
/// Have only one of the two traits in scope, or a call would be ambiguous.
pub trait Algorithm: Send + Sync + Sized {
    /// What a tile tells one neighbour.
    type Border: Codec;
    /// What it tells itself, for its partial sums and its next round.
    type Note: Codec;
    /// What it keeps besides, and replay can rebuild.
    type State: Codec;
    /// What the tiles add up, what they are told in return, and what is reported.
    type Policy: Policy;

    /// The policy, which the [controller](crate::controller) consults after each round.
    fn policy(&self) -> &Self::Policy;

    /// See [`Program::tiles`].
    fn tiles(&self) -> u32;

    /// See [`Program::neighbours`].
    fn neighbours(&self, tile: TileId) -> Vec<TileId>;

    /// See [`Program::needs`].
    fn needs(&self) -> Needs;

    /// See [`Program::advance`].
    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError>;

    /// See [`Program::effort`].
    fn effort(&self, _turn: Turn<'_, Self>) -> Effort {
        Effort::Unknown
    }

    /// See [`Program::likely_end`].
    fn likely_end(&self) -> Option<Round> {
        None
    }

    /// See [`Program::expect`].
    fn expect(&self, _tile: TileId, _round: Round) {}

    /// See [`Program::partial_sums`]. The default suits tiles that put all that they have in [`Step::sums`].
    fn partial_sums(&self, _tile: TileId, _record: RecordOf<Self>, _inbox: Vec<Self::Border>) -> Sums<Self> {
        Default::default()
    }
}

/// What an algorithm's tiles add up.
pub type Sums<A> = <<A as Algorithm>::Policy as Policy>::Sums;

/// A [`Record`] with an algorithm's own types.
pub type RecordOf<A> = Record<<A as Algorithm>::Border, <A as Algorithm>::Note>;

/// A [`program::Step`] with an algorithm's own types.
pub type Step<A> = program::Step<RecordOf<A>, <A as Algorithm>::State, Sums<A>>;

/// A [`program::Turn`] with an algorithm's own types. What has no value yet has its default.
#[expect(missing_docs, reason = "the fields are those of `program::Turn`")]
pub struct Turn<'a, A: Algorithm> {
    pub tile: TileId,
    pub round: Round,
    pub directive: <A::Policy as Policy>::Directive,
    pub record: RecordOf<A>,
    /// A state can be large, so it stays in the runtime's memory until the tile [asks](Turn::state) for it.
    pub packed_state: &'a [u8],
    pub inbox: Vec<A::Border>,
    pub partial_sums: Sums<A>,
}

impl<'a, A: Algorithm> Turn<'a, A> {
    /// From the runtime's bytes.
    pub fn decode(turn: program::Turn<'a>) -> Self {
        Turn {
            tile: turn.tile,
            round: turn.round,
            directive: Codec::from_bytes(turn.directive),
            record: turn.record.decode(),
            packed_state: turn.state,
            inbox: decode_all(turn.inbox),
            partial_sums: Codec::from_bytes(turn.partial_sums),
        }
    }

    /// The state that came with the record.
    pub fn state(&self) -> A::State {
        Codec::from_bytes(self.packed_state)
    }
}

fn decode_all<B: Codec>(borders: &[Bytes]) -> Vec<B> {
    borders.iter().map(|border| B::from_bytes(border)).collect()
}

impl Record {
    fn decode<B: Codec, N: Codec>(&self) -> Record<B, N> {
        Record { borders: decode_all(&self.borders), note: N::from_bytes(&self.note), output: self.output.clone() }
    }
}

impl<B: Codec, N: Codec, S: Codec, T: Codec> program::Step<Record<B, N>, S, T> {
    /// As the runtime's bytes.
    pub fn encode(self) -> program::Step {
        let Record { borders, note, output } = self.record;
        let record =
            Record { borders: borders.into_iter().map(B::into_bytes).collect(), note: note.into_bytes(), output };
        program::Step { record, state: self.state.into_bytes(), transient_sums: self.transient_sums.into_bytes() }
    }
}

impl<A: Algorithm> Program for A {
    fn tiles(&self) -> u32 {
        Algorithm::tiles(self)
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        Algorithm::neighbours(self, tile)
    }

    fn lag(&self) -> Round {
        self.policy().lag()
    }

    fn needs(&self) -> Needs {
        Algorithm::needs(self)
    }

    fn advance(&self, turn: program::Turn<'_>) -> Result<Option<program::Step>, InputError> {
        Ok(Algorithm::advance(self, Turn::decode(turn))?.map(Step::<A>::encode))
    }

    fn effort(&self, turn: program::Turn<'_>) -> Effort {
        Algorithm::effort(self, Turn::decode(turn))
    }

    fn likely_end(&self) -> Option<Round> {
        Algorithm::likely_end(self)
    }

    fn expect(&self, tile: TileId, round: Round) {
        Algorithm::expect(self, tile, round);
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        Algorithm::partial_sums(self, tile, record.decode(), decode_all(inbox)).into_bytes()
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        Sums::<A>::from_bytes(left).merge(Codec::from_bytes(right)).into_bytes()
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        controller::decide(self.policy(), round, states, total)
    }
}
