//! Whether a tile works in a round, and how far it is to go.
//!
//! A tile without local gap of its own may be the pipe or the pump for a flow that another needs, most of all in a blank
//! area. So trouble spreads *unrest*, and a tile sleeps only when it has neither and has said so.

use seamline_model::{Round, Tiling, Turn};

use crate::codec;
use crate::controller::{Directive, PartialSums};
use crate::schedule::share;
use crate::seam::UNREST_MAX;

/// Among this many tiles the good make up for the poor, so one wakes only if it is this many times over the tolerance.
/// Should the sum miss after all, the squeeze takes the leeway away.
const MANY_TILES: u32 = 1024;
const LEEWAY: f64 = 4.0;

/// From this round on, a tile that is still over the tolerance wakes its neighbours.
const LATE_ROUND: Round = 4;

/// A tile closes its own gap first, which would leave the errors lined up along its seams. So, among few tiles, one
/// that has had to wake for being over the tolerance also mends its seams, until this round at most. A larger tile than
/// this has too few pixels beside a seam to pay for that.
const MENDING_ROUNDS: Round = 12;
const MENDING_EDGE_MAX: u64 = 128;

/// What a round asks of a tile.
#[derive(Clone, Copy)]
pub(crate) struct Orders {
    pub round: Round,
    pub tolerance: f64,
    /// Whether it takes its seams' beliefs or gives them. Tiles do so by turns, as the squares of a chessboard.
    pub is_taker: bool,
    /// Whether its seams are held to a tolerance of their own.
    pub mends_seams: bool,
    /// Above 0, blank blocks are swept for the sake of other tiles, whatever their own local gap.
    pub unrest: u8,
}

/// `None` if the tile sleeps. `told` is the unrest that its last round told its neighbours.
pub(crate) fn orders(turn: Turn<'_>, tiling: Tiling, tolerance: f64, told: u8, was_mending: bool) -> Option<Orders> {
    let (sums, directive): (PartialSums, Directive) = (codec::decode(turn.tally), codec::decode(turn.directive));
    let (round, (row, column), is_few) = (turn.round, tiling.position(turn.tile), tiling.tiles() < MANY_TILES);
    let limit = tolerance * if is_few { 1.0 } else { LEEWAY } / f64::from(1 << directive.squeeze);
    let is_over = sums.worst.local_gap > share(limit, sums.worst.bound);
    let is_troubled = sums.suspect_gap > 0 || (is_over && round >= LATE_ROUND);
    let is_taker = (row + column + u64::from(round)) % 2 == 0;
    let may_mend = is_few && tiling.edge() <= MENDING_EDGE_MAX && round < MENDING_ROUNDS;
    let is_awake = match sums.unrest.max(told) {
        0 => round == 1 || is_over || is_troubled,
        // A giver would learn nothing new. It can rest, since a neighbour is sure to run and so to wake it again.
        _ => is_taker || tiling.tiles() == 1,
    };
    is_awake.then_some(Orders {
        round,
        tolerance: limit.min(tolerance),
        is_taker,
        mends_seams: may_mend && (was_mending || is_over),
        unrest: if is_troubled { UNREST_MAX } else { sums.unrest.saturating_sub(1) },
    })
}
