//! How strongly a region ties its variables together.

use seamline_model::graph::{Piece, Region, Score, Table};

use crate::scores::is_forbidden;

/// The range of a pairwise table's interaction: of what is left when all that either variable decides alone is taken
/// out. A region of more variables, or one that forbids, counts as infinitely strong.
pub(super) fn strength(piece: &Piece, region: &Region) -> Score {
    let &[_, second] = &region.scope[..] else { return Score::MAX };
    let table = match region.table {
        Table::Potts { cost } => return cost,
        Table::Robust { cost, cap } => return cost.min(cap),
        Table::Dense(table) => &piece.tables[table as usize],
    };
    if table.iter().copied().any(is_forbidden) {
        return Score::MAX;
    }
    let columns = piece.variables[second as usize].labels as usize;
    let mean = |entries: &mut dyn ExactSizeIterator<Item = &Score>| {
        let count = entries.len() as f64;
        entries.map(|&entry| entry as f64).sum::<f64>() / count
    };
    let column_means: Vec<f64> = (0..columns).map(|column| mean(&mut table[column..].iter().step_by(columns))).collect();
    let (mut least, mut most) = (f64::INFINITY, f64::NEG_INFINITY);
    for row in table.chunks_exact(columns) {
        let row_mean = mean(&mut row.iter());
        for (&entry, column_mean) in row.iter().zip(&column_means) {
            let interaction = entry as f64 - row_mean - column_mean;
            least = least.min(interaction);
            most = most.max(interaction);
        }
    }
    (most - least) as Score
}
