//! A program that is another one, but for a few of its methods.

use bytes::Bytes;

use crate::{Decision, Effort, InputError, Needs, Program, Record, Round, Step, TileId, Turn};

/// Whatever implements this becomes a [`Program`] in a [`Wrapped`], with the tiles of its [inner](Wrapper::inner) one.
/// It writes only the methods that it changes, and the others are passed on.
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

    /// See [`Program::advance_some`]. It is not passed on, which would pass by [`Wrapper::advance`].
    fn advance_some(&self, _turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        Vec::new()
    }

    /// See [`Program::likely_end`].
    fn likely_end(&self) -> Option<Round> {
        self.inner().likely_end()
    }

    /// See [`Program::effort`].
    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.inner().effort(turn)
    }

    /// See [`Program::expect`].
    fn expect(&self, tile: TileId, round: Round) {
        self.inner().expect(tile, round);
    }

    /// See [`Program::withdraw`].
    fn withdraw(&self, tile: TileId, round: Round) {
        self.inner().withdraw(tile, round);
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
    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        self.inner().decide(round, states, total)
    }
}

/// A [`Wrapper`] as a [`Program`].
pub struct Wrapped<W>(pub W);

#[deny(clippy::missing_trait_methods, reason = "a default of `Program` would hide the inner program's own method")]
impl<W: Wrapper> Program for Wrapped<W> {
    fn tiles(&self) -> u32 {
        self.0.inner().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.0.inner().neighbours(tile)
    }

    fn lag(&self) -> Round {
        self.0.inner().lag()
    }

    fn needs(&self) -> Needs {
        self.0.needs()
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        self.0.advance(turn)
    }

    fn advance_some(&self, turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        self.0.advance_some(turns)
    }

    fn likely_end(&self) -> Option<Round> {
        self.0.likely_end()
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        self.0.effort(turn)
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.0.expect(tile, round);
    }

    fn withdraw(&self, tile: TileId, round: Round) {
        self.0.withdraw(tile, round);
    }

    fn allow_cache(&self, bytes: u64) {
        self.0.allow_cache(bytes);
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.0.partial_sums(tile, record, inbox)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        self.0.merge(left, right)
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        self.0.decide(round, states, total)
    }
}
