//! The one kind of thing that the runtime knows how to run: tiles with a round function.
//!
//! Round `r` has three steps, each a pure function of its arguments and the model:
//!
//! 1. Every tile [advances](Program::advance), from its own and its neighbours' records as of round `r - 1`.
//! 2. Every tile finds its [partial sums](Program::partial_sums), from its own and its neighbours' records as of `r`.
//! 3. The partial sums, and the [transient sums](Step::transient_sums) of the tiles that were awake, are
//!    [merged](Program::merge) in any order, and the total is [decided](Program::decide).
//!
//! A tile that sleeps through a round leaves no record, so its record "as of" a round is the last that it left. Round
//! 0 has no records before it and is not reported. [`Lockstep`](crate::Lockstep) is this page as code.
//!
//! All here is bytes, which is what the runtime needs. A solver implements the typed
//! [`Algorithm`](crate::algorithm::Algorithm) instead.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{InputError, Order, TileId};

/// A round's number, from 0.
pub type Round = u32;

/// What one round of one tile produced. It never changes, and making it again gives the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<Border = Bytes, Note = Bytes> {
    /// What each neighbour reads, in the order of [`Program::neighbours`]. Only these cross a seam.
    pub borders: Vec<Border>,
    /// A few numbers, for the tile's own partial sums and next round.
    pub note: Note,
    /// The tile's part of the answer, such as its labels.
    pub output: Bytes,
}

/// Everything that a round of a tile may depend on, besides the model.
#[derive(Clone, Copy, Debug)]
pub struct Turn<'a> {
    /// The tile.
    pub tile: TileId,
    /// The round to run.
    pub round: Round,
    /// The directive of round `round - lag`; empty while there is no such round.
    pub directive: &'a [u8],
    /// The tile's record as of the round before; the default one in round 0.
    pub record: &'a Record,
    /// The state that came with that record.
    pub state: &'a [u8],
    /// Each neighbour's border towards this tile as of the round before; none in round 0.
    pub inbox: &'a [Bytes],
    /// The tile's partial sums of the round before; empty in round 0.
    pub partial_sums: &'a [u8],
}

/// A [`Turn`] that can be kept, or sent to another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnedTurn {
    tile: TileId,
    round: Round,
    directive: Bytes,
    record: Record,
    state: Bytes,
    inbox: Vec<Bytes>,
    partial_sums: Bytes,
}

impl From<Turn<'_>> for OwnedTurn {
    fn from(turn: Turn<'_>) -> OwnedTurn {
        OwnedTurn {
            tile: turn.tile,
            round: turn.round,
            directive: Bytes::copy_from_slice(turn.directive),
            record: turn.record.clone(),
            state: Bytes::copy_from_slice(turn.state),
            inbox: turn.inbox.to_vec(),
            partial_sums: Bytes::copy_from_slice(turn.partial_sums),
        }
    }
}

impl OwnedTurn {
    /// The turn that this was made from.
    pub fn as_turn(&self) -> Turn<'_> {
        let OwnedTurn { tile, round, directive, record, state, inbox, partial_sums } = self;
        Turn { tile: *tile, round: *round, directive, record, state, inbox, partial_sums }
    }
}

/// The result of a round in which the tile was awake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step<Saved = Record, State = Bytes, Sums = Bytes> {
    /// What must be saved.
    pub record: Saved,
    /// What the tile keeps for its next round: often nothing, at times large. Replay can rebuild it.
    pub state: State,
    /// What the tile adds to this round's total alone, such as a gradient: often nothing. Unlike partial sums it may be
    /// large, since it is never saved, and is merged with those of the tiles nearby before it is sent.
    pub transient_sums: Sums,
}

/// What a tile's round will take, as far as that can be told without its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effort {
    /// The program never says, of any tile.
    Unknown,
    /// The tile is sure to sleep, and need not be asked.
    Asleep,
    /// Its step is sure to change nothing, so it need not be asked before the next round.
    Waiting,
    /// It may be awake.
    Awake {
        /// A guess at one core's time. Only its proportion to other tiles' matters.
        micros: u32,
        /// Whether it will read the model, and so is to be [expected](Program::expect).
        reads: bool,
    },
}

/// What follows from a round's merged partial sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// What the controller remembers for the next round.
    pub controller_state: Bytes,
    /// What every tile is told in round `round + lag`.
    pub directive: Bytes,
    /// The `round` event for clients, as one line of JSON. Round 0 has none.
    pub report: Option<String>,
    /// The round whose outputs are the best answer so far: this one, or that of the decision before. 0 means none yet.
    pub best_round: Round,
    /// The `done` event, as one line of JSON, if the job ends with this round.
    pub ending: Option<String>,
}

/// What a program needs for the worst data. Admission and allocation both start from these figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// Memory that one call of [`Program::advance`] or [`Program::partial_sums`] holds while it runs.
    pub workspace_bytes: u64,
    /// Memory that a node could use, once, to keep input that it has decoded. The job runs without it, only slower, so
    /// admission does not count it. See [`Program::allow_cache`].
    pub cache_bytes: u64,
    /// What the requests for one tile's input cost a node that does not have it, as the time of a core of the same price.
    #[serde(default)]
    pub fetch_micros: u64,
    /// The order of tiles in which its input is cheapest to read. A stored job's shards and logs are in this order.
    #[serde(default)]
    pub order: Order,
    /// Memory that the program holds for as long as it is open, whether or not it is called. It may differ a little
    /// from one node to the next.
    pub open_bytes: u64,
    /// The most state that a tile keeps.
    pub state_bytes: u64,
    /// The most bytes in all the borders of one record.
    pub border_bytes: u64,
    /// So many of those only a *host* may have, and [few tiles are hosts](Needs::hosts_among).
    #[serde(default)]
    pub host_border_bytes: u64,
    /// The most bytes in the note and the output of one record.
    pub output_bytes: u64,
    /// The most bytes in any tiles' [transient sums](Step::transient_sums) once merged. With 0, no step may have any.
    pub sums_bytes: u64,
    /// The most bytes in a decision's controller state and directive together, or 0 for a few hundred. Every node is
    /// sent both in every round.
    pub decision_bytes: u64,
    /// How many of its states the controller is given besides the last. A long history then costs each round only its
    /// own part.
    pub older_states: Round,
    /// Guesses at the mean state of a tile, and at its mean record, for ordinary data. 0 means as much as for the
    /// worst.
    pub usual_state_bytes: u64,
    /// See [`Needs::usual_state_bytes`].
    pub usual_record_bytes: u64,
    /// A guess at one core's time for one tile over a whole ordinary job. It is only ever shown to people.
    pub tile_micros: u64,
}

impl Needs {
    /// The most hosts among so many tiles with consecutive numbers.
    pub fn hosts_among(tiles: u64) -> u64 {
        tiles.min(tiles / 8 + 2 * u64::from(tiles.max(1).ilog2()) + 4)
    }

    /// The rounds whose states the controller in a round is given.
    pub fn controller_states(&self, round: Round) -> Range<Round> {
        round.saturating_sub(self.older_states).saturating_sub(1)..round
    }
}

/// A tiled computation. No clock, arrival order, thread count or instruction set may reach what these return.
pub trait Program: Send + Sync {
    /// The number of tiles, at least 1.
    fn tiles(&self) -> u32;

    /// The tiles that share a seam with this one. The relation is mutual.
    fn neighbours(&self, tile: TileId) -> Vec<TileId>;

    /// How many rounds a directive takes to reach the tiles, at least 1. No tile can run further ahead of the
    /// controller.
    fn lag(&self) -> Round;

    /// The limits that the program keeps to.
    fn needs(&self) -> Needs;

    /// Runs a round of a tile. `None` means that it sleeps: record and state stay. No tile sleeps in round 0.
    ///
    /// A sleeping tile goes on sleeping until its inbox or the directive changes, so it need not be asked till then.
    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError>;

    /// [Advances](Program::advance) the first few of some tiles that have little to do, if that is cheaper than one by one.
    /// It stops before any that fails.
    fn advance_some(&self, _turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        Vec::new()
    }

    /// The round with which most such jobs end, so that work beyond it would probably be wasted.
    fn likely_end(&self) -> Option<Round> {
        None
    }

    /// What [`Program::advance`] would take, by which work is shared out. It is quick, and does not read the model.
    fn effort(&self, _turn: Turn<'_>) -> Effort {
        Effort::Unknown
    }

    /// Says that a tile will probably be asked within a second or so, so that its input can be fetched. Tiles are
    /// announced in the order of their turns. It does not block, and changes no result.
    fn expect(&self, _tile: TileId, _round: Round) {}

    /// Says that a tile which was [expected](Program::expect) has gone to another node. It changes no result.
    fn withdraw(&self, _tile: TileId, _round: Round) {}

    /// Says how much the node spares for [decoded input](Needs::cache_bytes), over all its jobs. It changes no result.
    fn allow_cache(&self, _bytes: u64) {}

    /// A tile's part of a round's sums, a few hundred bytes. It does not read the model, and it need not be made again
    /// while record and inbox stay the same.
    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes;

    /// Adds two sums, partial or transient. Associative and commutative, with the empty string as zero.
    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes;

    /// Decides a round from the total of its sums, and from the controller state of the round before,
    /// which is empty for round 0. Any [older states](Needs::older_states) that exist come before it, oldest first, all
    /// joined end to end.
    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision;
}
