//! A program that is another one, but for a few of its methods.

use bytes::Bytes;

use crate::{Decision, InputError, Needs, Program, Record, Round, Step, TileId, Turn};

/// Whatever implements this is a [`Program`], with the tiles of its [inner](Wrapper::inner) one. It writes only the
/// methods that it changes, and the others are passed on.
///
/// Name the trait by its path, as `impl seamline_model::Wrapper`: with both in scope, a call would be ambiguous.
pub trait Wrapper: Send + Sync {
    /// The program that is wrapped.
    fn inner(&self) -> &dyn Program;

    /// See [`Program::needs`].
    fn needs(&self) -> Needs {
        self.inner().needs()
    }

    /// See [`Program::advance`].
    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        self.inner().advance(turn)
    }

    /// See [`Program::expect`].
    fn expect(&self, tile: TileId, round: Round) {
        self.inner().expect(tile, round);
    }

    /// See [`Program::allow_cache`].
    fn allow_cache(&self, bytes: u64) {
        self.inner().allow_cache(bytes);
    }

    /// See [`Program::partial_sums`].
    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.inner().partial_sums(tile, record, inbox)
    }

    /// See [`Program::merge`].
    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.inner().merge(left, right)
    }

    /// See [`Program::decide`].
    fn decide(&self, round: Round, controller_state: &[u8], partial_sums: &[u8]) -> Decision {
        self.inner().decide(round, controller_state, partial_sums)
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default of `Program` would hide the inner program's own method")]
impl<W: Wrapper> Program for W {
    fn tiles(&self) -> u32 {
        self.inner().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.inner().neighbours(tile)
    }

    fn lag(&self) -> Round {
        self.inner().lag()
    }

    fn needs(&self) -> Needs {
        Wrapper::needs(self)
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        Wrapper::advance(self, turn)
    }

    fn expect(&self, tile: TileId, round: Round) {
        Wrapper::expect(self, tile, round);
    }

    fn allow_cache(&self, bytes: u64) {
        Wrapper::allow_cache(self, bytes);
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        Wrapper::partial_sums(self, tile, record, inbox)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        Wrapper::merge(self, left, right)
    }

    fn decide(&self, round: Round, controller_state: &[u8], partial_sums: &[u8]) -> Decision {
        Wrapper::decide(self, round, controller_state, partial_sums)
    }
}
