//! What a region adds to the score.

use serde::{Deserialize, Serialize};

/// A fixed-point score. Sums over a tile or more need an `i128`.
pub type Score = i64;

/// No allowed entry, cost or cap is further from 0, which leaves 16 bits for the sums at a hub.
pub const SCORE_MAX: Score = 1 << 44;

/// A graph that is read for a labeling, or for weights, has at least so many fraction bits. Its entries may then exceed
/// [`SCORE_MAX`], up to 2^32 of the user's units.
pub const WIDE_BITS: u32 = 24;

/// The most [`hard_span`](super::Header::hard_span) or [`pull`](super::Couplings::pull), as a [`Score`], that the
/// solver's messages can carry.
pub const SPAN_MAX: Score = 1 << 47;

/// The entry of a combination that may not occur. Adding a few of them does not overflow.
pub const FORBIDDEN: Score = -(1 << 60);

/// A region's score for each labeling of its variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    /// An entry for each labeling, last variable fastest: this one of [`Piece::tables`](super::Piece::tables). Regions
    /// share a table by naming the same one.
    Dense(u32),
    /// Two variables lose `cost` if their labels differ.
    Potts {
        /// At least 0.
        cost: Score,
    },
    /// Robust P^n Potts: each variable that lacks the region's commonest label loses `cost`, up to `cap` in all.
    Robust {
        /// At least 0.
        cost: Score,
        /// At least 0. With `cap <= cost` this is the plain P^n Potts table.
        cap: Score,
    },
}

impl Table {
    /// The entry for `labels`, of variables that have `sizes` labels each. It may be [`FORBIDDEN`].
    pub fn entry(self, tables: &[Vec<Score>], sizes: impl Iterator<Item = u32>, labels: &[u32]) -> Score {
        match self {
            Table::Dense(table) => {
                let at = sizes.zip(labels).fold(0, |at, (size, &label)| at * size as usize + label as usize);
                tables[table as usize][at]
            }
            Table::Potts { cost } => -cost * Score::from(labels[0] != labels[1]),
            Table::Robust { cost, cap } => {
                let mut sorted = labels.to_vec();
                sorted.sort_unstable();
                let commonest = sorted.chunk_by(|a, b| a == b).map(<[u32]>::len).max().unwrap_or(0);
                -cap.min(cost.saturating_mul((labels.len() - commonest) as Score))
            }
        }
    }
}

/// The difference between the greatest and the least of the `entries` that are allowed.
pub(super) fn span(entries: &[Score]) -> Score {
    let least = entries.iter().copied().filter(|&entry| entry != FORBIDDEN).min();
    least.map_or(0, |least| top(entries) - least)
}

/// The largest of `entries`, or 0 if all are forbidden: what a factor adds to the ceiling.
pub fn top(entries: &[Score]) -> Score {
    entries.iter().copied().filter(|&entry| entry != FORBIDDEN).max().unwrap_or(0)
}
