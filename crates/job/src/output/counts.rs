//! The pixels of each class of a published map, from its [tree](super::tree) and without a look at any of them.

use std::path::Path;

use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_publish::Log;
use serde::Serialize;

use super::proof::Index;
use super::tally::Tally;
use super::tree::Tree;

/// The classes in one square of a map.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SquareCounts {
    /// The square. A tile that begins in it counts there whole.
    pub rect: Rect,
    /// Those that occur there.
    pub classes: Vec<ClassCount>,
}

/// The pixels of one class in a square.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ClassCount {
    /// The value that they have in the map.
    pub code: u16,
    /// How many they are.
    pub pixels: u64,
    /// The mean of their centres, where the map's first pixel has its centre at 0.5.
    pub mean_row: f64,
    /// The same along the other axis.
    pub mean_column: f64,
}

/// Those of each square with data. The squares have at most this side, unless the map's pieces are larger.
///
/// `None` unless the map has a record of its classes, and is as it was published. This writes nothing.
pub fn class_counts(map: &Path, side_max: u64) -> Result<Option<Vec<SquareCounts>>, OutputError> {
    match recorded_counts(map, side_max) {
        // A reader of the map may have no right to its log, or a writer may have come in between.
        Err(OutputError::Unusable(_) | OutputError::Overtaken { .. }) => Ok(None),
        counts => counts,
    }
}

fn recorded_counts(map: &Path, side_max: u64) -> Result<Option<Vec<SquareCounts>>, OutputError> {
    let Some(version) = Log::version_at(map)? else { return Ok(None) };
    let Some(index) = Index::of(&version)?.filter(Index::has_tree) else { return Ok(None) };
    let Some(tree) = Tree::of(&version, &index)? else { return Ok(None) };
    let codes = index.map.legend.code_table();
    let counts = |(rect, tally): (Rect, Tally)| {
        let count = |(label, [pixels, rows, columns]): (_, [u128; 3])| {
            let [mean_row, mean_column] = [rows, columns].map(|sum| sum as f64 / pixels as f64 + 0.5);
            ClassCount { code: codes.code(label), pixels: pixels as u64, mean_row, mean_column }
        };
        SquareCounts { rect, classes: tally.classes().map(count).collect() }
    };
    let Some(tallies) = tree.tallies(&version, side_max, counts)? else { return Ok(None) };
    let squares = tallies.into_iter().filter(|square| !square.classes.is_empty());
    Ok(version.is_shown_as_written()?.then(|| squares.collect()))
}
