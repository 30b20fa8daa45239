//! The solver's parameters. They are the same for every model, and in tests.
//!
//! This module holds the numbers, and `wake` applies them to choose what a tile does in a round. A *sweep* is a forward
//! and a backward pass of TRW-S. A *block* is 16 x 16 pixels of a tile. A tile's *debt* is the amount by which the gap
//! in and around it exceeds what the tolerance allows there.

use seamline_model::{Round, Side};

use crate::LabelConfig;
use crate::pyramid::CELLS;
use crate::trust::Trust;

/// Every parameter of the schedule. None of them can make a bound untrue, and none depends on the model's size.
///
/// A *visit* is a round in which a tile works on its pixels. An *attempt* is the run of rounds in which a flat area is
/// solved on ever smaller cells, and it ends with a visit, the *lift*.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    /// The effort of round 1, which is all that most tiles need.
    pub first_visit: Effort,
    /// Before its first visit, a tile guesses each seam's multipliers by solving a strip that lies over the
    /// seam. These are the sweeps of that strip, those of a narrow one, and the bits of precision that
    /// the guess keeps.
    pub guess_sweeps: u32,
    pub narrow_guess_sweeps: u32,
    pub guess_bits: u32,
    /// Whether the tolerance is so small that the seams alone may break it, so that every tile expects a second visit.
    pub is_tight: bool,
    /// How many times the gap on its seams counts in a tile's debt.
    pub seam_weight: i64,
    /// The effort of the visit that ends an attempt.
    pub lift: Effort,
    /// The effort of any other visit, while the tile makes progress.
    pub later_visit: Effort,
    /// The effort of a visit after the tile has made no progress. The gap that is left is then mostly the fault of the
    /// labels and not of the bound, so the visit sweeps less and spends more on improving the labels.
    pub stuck_visit: Effort,

    /// A tile makes progress when its debt falls by the fraction `progress_factor * gap / energy`, clamped to
    /// `progress_limits`. So a larger gap has to fall faster: one of several percent that does not is taken to be one
    /// that the LP relaxation cannot close.
    pub progress_factor: f64,
    pub progress_limits: [f64; 2],
    /// A tile *retires*, and sleeps although it is in debt, after this many rounds without progress in or near it.
    pub patience: Round,
    /// Each phase of [rounding across tiles](Self::trust) ends with so many rounds of plain descent.
    pub descent_rounds: Round,

    /// A flat area starts an attempt if it has this many blocks in one tile, or as many as a band across the tile.
    pub wide_blocks: usize,
    /// A tile can join its neighbours' attempt if this many edges of its seams are flat.
    pub flat_edges: usize,
    /// How an attempt works on each size of cell in [`CELLS`], coarsest first.
    pub levels: [Level; CELLS.len()],
    /// A tile on the coarsest level has *news* if its gap has fallen by this fraction, or has doubled. News is a sign
    /// that messages are still crossing the area, so it prolongs that level.
    pub coarse_progress: f64,
    /// A tile has no news if its gap is within this many times the tolerance, since cells are too coarse for so small a
    /// gap to say much.
    pub coarse_leeway: f64,
    /// After news it stays on that level for so many rounds, and so do the tiles that hear of it in time.
    pub news_rounds: u32,
    /// On the finer levels, in the lift and for `held_visits` after it, a tile gives its neighbours' labels this weight
    /// when it chooses its own. That keeps the tiles of one area from changing their label one by one.
    pub held_trust: Trust,
    pub held_visits: u32,
}

/// What one call of [`solve`](crate::solve::solve) aims at, and may spend.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Effort {
    /// The solve ends once its local gap is within this fraction of what the tolerance allows. The rest is left for the
    /// seams.
    pub aim: f64,
    /// The sweeps before the labeling is first rounded and evaluated.
    pub opening_sweeps: u32,
    /// Its budget, in sweeps of the whole subproblem.
    pub sweeps: u32,
    /// Whether it takes the expensive steps too. It then begins with every block awake, and after the first evaluation
    /// widens the palette of every block that has more than an even share of the gap that is aimed at.
    pub is_thorough: bool,
    pub moves: Moves,
    /// The rows of blocks in a [sliding band](crate::subproblem::Subproblem::sweep_in_bands), if it sweeps in those. A
    /// band stays in the cache, but carries messages only a short way. That suits noise, and not a gap that only
    /// messages from far away can close.
    pub band_rows: Option<usize>,
}

/// How the labeling is improved. A *rounding* is a labeling that is read off the present messages.
///
/// Under each variant, a solve that misses its aim ends with expansion moves if at most an eighth of the blocks are
/// awake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Moves {
    /// The labeling takes from each rounding the connected areas that are better.
    Quick,
    /// Each rounding is improved row by row and column by column, and fused with the labeling by a minimum cut.
    Lines,
    /// Each rounding is fused with the labeling by a minimum cut, and the expansion moves are made however many blocks
    /// are awake.
    Expansions,
}

/// The part of an attempt that is spent on one size of cell.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Level {
    pub rounds: u32,
    /// The sweeps in each of those rounds.
    pub sweeps: u32,
    /// The part of its last move that a seam's multiplier makes again.
    pub momentum: f64,
}

impl Schedule {
    pub fn new(config: &LabelConfig) -> Schedule {
        // A quick guess leaves a gap of about 0.01% in tiles of 256 pixels, and more in proportion in smaller ones.
        let is_tight = config.tolerance * (config.tile as f64) < 0.05;
        Schedule {
            first_visit: Effort {
                aim: 0.7,
                opening_sweeps: 2,
                sweeps: 24,
                is_thorough: false,
                moves: Moves::Quick,
                band_rows: Some(3),
            },
            guess_sweeps: if is_tight { 30 } else { 12 },
            narrow_guess_sweeps: if is_tight { 18 } else { 6 },
            guess_bits: if is_tight { 9 } else { 6 },
            is_tight,
            seam_weight: if is_tight { 3 } else { 1 },
            lift: Effort {
                aim: 0.5,
                opening_sweeps: 6,
                sweeps: 12,
                is_thorough: true,
                moves: Moves::Expansions,
                band_rows: None,
            },
            later_visit: Effort {
                aim: 0.6,
                opening_sweeps: 4,
                sweeps: 16,
                is_thorough: false,
                moves: Moves::Quick,
                band_rows: None,
            },
            stuck_visit: Effort {
                aim: 0.6,
                opening_sweeps: 4,
                sweeps: 8,
                is_thorough: true,
                moves: Moves::Lines,
                band_rows: None,
            },
            progress_factor: 20.0,
            // A tolerance of 0 asks for all that can be had.
            progress_limits: [0.05, if config.tolerance > 0.0 { 0.7 } else { 0.05 }],
            // News crosses one tile in a round, so small tiles need more rounds, and theirs are cheap.
            patience: config.patience.unwrap_or(20.max(160 / config.tile.isqrt()).max(320 / config.tile) as Round),
            descent_rounds: 4,
            wide_blocks: 16,
            flat_edges: 32,
            levels: [
                Level { rounds: 11, sweeps: 24, momentum: 0.85 },
                Level { rounds: 4, sweeps: 16, momentum: 0.7 },
                Level { rounds: 3, sweeps: 10, momentum: 0.5 },
            ],
            coarse_progress: 0.3,
            coarse_leeway: 32.0,
            news_rounds: 6,
            held_trust: Trust::eighths(7),
            held_visits: 3,
        }
    }

    /// The rounds on cells in an attempt that has no news.
    pub fn attempt_rounds(&self) -> u32 {
        self.levels.iter().map(|level| level.rounds).sum()
    }

    /// The countdown of a tile that has had news. A tile's *countdown* is the number of rounds on cells that are left
    /// in its attempt.
    pub fn countdown_after_news(&self) -> u32 {
        self.attempt_rounds() - self.levels[0].rounds + self.news_rounds
    }

    /// The level of a round after which `countdown` are left, as an index into [`CELLS`].
    pub fn level(&self, countdown: u32) -> usize {
        let finer_rounds = |index: usize| self.levels[index + 1..].iter().map(|level| level.rounds).sum();
        (0..CELLS.len()).find(|&index| countdown >= finer_rounds(index)).unwrap_or(0)
    }

    /// How much weight a visit gives to the neighbour's labels beyond one side, and not to its messages, when it
    /// chooses its own labels. This affects only the labeling, and never the multipliers that the visit starts from.
    ///
    /// TRW-S reads off a labeling in scan order: it takes the labels behind a pixel as given, and follows the messages
    /// from ahead. Done a tile at a time, that spreads agreement from one corner of the grid and cannot oscillate. But
    /// that corner decides on the least evidence and never gives way. So the order starts from the top left in even
    /// *phases*, and from the bottom right in odd ones. Phase `k` lasts from round `k * k` until the next square, so
    /// later phases cross ever wider areas.
    pub fn trust(&self, round: Round, side: Side) -> Trust {
        // Most jobs that get this far end soon, and cannot wait for agreement to spread from a corner. So the tiles
        // that work in round 2 follow only messages, and those that work in round 3 take their labels as given.
        match round {
            2 => return Trust::NONE,
            3 => return Trust::FULL,
            _ => {}
        }
        let is_ahead = side.is_first() == round.isqrt().max(2).is_multiple_of(2);
        if is_ahead && !self.is_descent(round) { Trust::NONE } else { Trust::FULL }
    }

    /// Whether a round is among the last of its phase, in which all labels beyond a seam are taken as given.
    pub fn is_descent(&self, round: Round) -> bool {
        let phase = round.isqrt().max(2);
        (phase + 1).wrapping_pow(2).wrapping_sub(round) <= self.descent_rounds.min(phase)
    }
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
