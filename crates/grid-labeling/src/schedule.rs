//! The solver's parameters. They are the same for every model, and in tests.
//!
//! This module holds the numbers, and `wake` applies them to choose what a tile does in a round. A *sweep* is a forward
//! and a backward pass of TRW-S. A *block* is 16 x 16 pixels of a tile. A tile's *debt* is the amount by which the gap
//! in and around it exceeds what the tolerance allows there.

use seamline_model::{Round, Side, Tiling};

use crate::LabelConfig;
use crate::tree::Tree;
use crate::trust::Trust;

/// Every parameter of the schedule. None of them can make a bound untrue.
///
/// A *visit* is a round in which a tile works on its pixels. The one that follows the solution of a flat area on cells
/// is its *lift*.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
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
    /// The effort of round 1 in a tile with a wide flat area, which needs only the labels of its shores, and of its lift.
    pub glance: Effort,
    pub lift: Effort,
    /// Whether a lift keeps its messages. In a large grid most lifts are their tile's last visit, so those would be wasted.
    pub keeps_lifts: bool,
    /// The effort of any other visit, while the tile makes progress.
    pub later_visit: Effort,
    /// The effort of a visit after the tile has made no progress. The gap that is left is then mostly the fault of the
    /// labels and not of the bound, so the visit sweeps less and spends more on improving the labels.
    pub stuck_visit: Effort,

    /// The rounds until the last lift is due. Most jobs end with those, since good tiles make up for poor ones. So until
    /// then a tile puts off another visit, unless its gap is `leniency` times the tolerance or more. After its lift it
    /// is the square of that, and then `leniency` for one more turn.
    pub lenient_rounds: Round,
    pub leniency: f64,

    /// A tile makes progress when its debt falls by the fraction `progress_factor * gap / energy`, clamped to
    /// `progress_limits`. So a larger gap has to fall faster: one of several percent that does not is taken to be one
    /// that the LP relaxation cannot close.
    pub progress_factor: f64,
    pub progress_limits: [f64; 2],
    /// A tile *retires*, and sleeps although it is in debt, after this many rounds without progress in or near it.
    pub patience: Round,
    /// Each phase of [rounding across tiles](Self::trust) ends with so many rounds of plain descent.
    pub descent_rounds: Round,

    /// A flat area is *wide*, and is solved on cells, if it has this many blocks, or as many as a band across a tile.
    pub wide_blocks: usize,
    /// In its lift, a tile aims as if each flat pixel had so much more energy, as a part of what the strongest edge can charge.
    pub lent_energy: f64,
    /// Sweeps on cells end once they gain less than this for each pixel, as a part of what the strongest edge can charge.
    pub cell_precision: f64,
    /// In the lift and for `held_visits` after it, a tile gives its neighbours' labels this weight when it chooses its
    /// own. That keeps the tiles of one area from changing their label one by one.
    pub held_trust: Trust,
    pub held_visits: u32,
}

/// What one call of [`solve`](crate::solve::solve) aims at, and may spend.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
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
    /// Whether it gives all labels their own lanes in every block. Under strong edges a rest lane of only a few
    /// can be cheaper than any true label, since it takes the best of them at each pixel and pays for no border.
    pub is_exhaustive: bool,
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
pub enum Moves {
    /// The labeling takes from each rounding the connected areas that are better.
    Quick,
    /// Each rounding is improved row by row and column by column, and fused with the labeling by a minimum cut.
    Lines,
    /// Each rounding is fused with the labeling by a minimum cut, and the expansion moves are made however many blocks
    /// are awake.
    Expansions,
}

impl Schedule {
    pub fn new(config: &LabelConfig, tiling: Tiling) -> Schedule {
        // A quick guess leaves a gap of about 0.01% in tiles of 256 pixels, and more in proportion in smaller ones.
        let is_tight = config.tolerance * (config.tile as f64) < 0.05;
        // A small grid has little to save, and a user who counts rounds must not lose any.
        let depth = Round::from(Tree::new(tiling).depth);
        let is_lenient = depth > 1 && !is_tight && config.patience.is_none();
        Schedule {
            first_visit: Effort {
                aim: 0.7,
                opening_sweeps: 2,
                sweeps: 24,
                is_thorough: false,
                is_exhaustive: false,
                moves: Moves::Quick,
                band_rows: Some(3),
            },
            guess_sweeps: if is_tight { 30 } else { 8 },
            narrow_guess_sweeps: if is_tight { 18 } else { 6 },
            guess_bits: if is_tight { 9 } else { 6 },
            is_tight,
            seam_weight: if is_tight { 3 } else { 1 },
            glance: Effort {
                aim: 0.7,
                opening_sweeps: 2,
                sweeps: 2,
                is_thorough: false,
                is_exhaustive: false,
                moves: Moves::Quick,
                band_rows: Some(3),
            },
            lift: Effort {
                aim: if is_lenient { 0.7 } else { 0.5 },
                opening_sweeps: 6,
                sweeps: 24,
                is_thorough: true,
                is_exhaustive: false,
                moves: Moves::Expansions,
                band_rows: None,
            },
            keeps_lifts: is_tight || depth <= 1,
            later_visit: Effort {
                aim: 0.6,
                opening_sweeps: 4,
                sweeps: 16,
                is_thorough: false,
                is_exhaustive: false,
                moves: Moves::Quick,
                band_rows: None,
            },
            stuck_visit: Effort {
                aim: 0.6,
                opening_sweeps: 4,
                sweeps: 8,
                is_thorough: true,
                is_exhaustive: false,
                moves: Moves::Lines,
                band_rows: None,
            },
            lenient_rounds: if is_lenient { 2 * depth + 2 } else { 0 },
            leniency: 4.0,
            progress_factor: 20.0,
            // A tolerance of 0 asks for all that can be had.
            progress_limits: [0.05, if config.tolerance > 0.0 { 0.7 } else { 0.05 }],
            // News crosses one tile in a round, so small tiles need more rounds, and theirs are cheap.
            patience: config.patience.unwrap_or(20.max(160 / config.tile.isqrt()).max(320 / config.tile) as Round),
            descent_rounds: 4,
            wide_blocks: 16,
            lent_energy: if is_lenient { 0.015 } else { 0.0 },
            cell_precision: config.tolerance * if is_lenient { 0.004 } else { 0.0005 },
            held_trust: Trust::eighths(7),
            held_visits: 3,
        }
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
pub fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
