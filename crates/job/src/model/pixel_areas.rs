//! The ground that each pixel covers, on a grid whose pixels differ in that, as those of degrees do.

use seamline_model::{InputError, Rect};
use serde::{Deserialize, Serialize};

/// The areas at so many pixels, at most, give all others.
const KNOTS_MAX: usize = 4096;
/// A pixel's place between two knots is counted in so many parts.
const PARTS: u64 = 1 << 16;

/// The areas at each pair of some rows and some columns, row by row. Those between are interpolated. They are integers,
/// so the area of a patch does not depend on the tiles that it lies in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PixelAreas {
    rows: Vec<i64>,
    columns: Vec<i64>,
    areas: Vec<u32>,
}

impl PixelAreas {
    /// The area of the largest pixel.
    pub const LARGEST: u64 = 1 << 24;

    /// Reads those of a grid, as the Python package works them out, for the part of it that is solved. Also gives the
    /// square metres of the largest pixel.
    pub(super) fn parse(text: &str, solved: Rect) -> Result<(PixelAreas, f64), InputError> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Given {
            rows: Vec<u32>,
            columns: Vec<u32>,
            square_metres: Vec<f64>,
        }
        let invalid = |why: &dyn std::fmt::Display| InputError::Invalid(format!("--pixel-areas will not do: {why}"));
        let Given { rows, columns, square_metres } = serde_json::from_str(text).map_err(|why| invalid(&why))?;
        let is_sound = [&rows, &columns].iter().all(|knots| knots.is_sorted_by(|a, b| a < b))
            && square_metres.len() == rows.len() * columns.len()
            && (1..=KNOTS_MAX).contains(&square_metres.len())
            && square_metres.iter().all(|&area| area > 0.0);
        if !is_sound {
            return Err(invalid(&format!("give rising rows and columns, and up to {KNOTS_MAX} areas above 0")));
        }
        let largest = square_metres.iter().copied().fold(0.0, f64::max);
        let whole = |area: &f64| (area / largest * PixelAreas::LARGEST as f64).round().max(1.0) as u32;
        let from = |knots: Vec<u32>, first: u64| knots.iter().map(|&knot| i64::from(knot) - first as i64).collect();
        let areas = square_metres.iter().map(whole).collect();
        Ok((PixelAreas { rows: from(rows, solved.top), columns: from(columns, solved.left), areas }, largest))
    }

    /// Those of some pixels, row by row.
    pub fn of(&self, rect: Rect) -> impl Iterator<Item = u64> {
        let columns = Vec::from_iter((0..rect.width as u64).map(|x| between(&self.columns, rect.left + x)));
        (0..rect.height as u64).flat_map(move |y| {
            let rows = between(&self.rows, rect.top + y);
            let along = |row: usize, columns: &[(usize, u64); 2]| -> u64 {
                let knots = &self.areas[row * self.columns.len()..];
                columns.iter().map(|&(column, weight)| weight * u64::from(knots[column])).sum()
            };
            let area = |columns| rows.iter().map(|&(row, weight)| weight * along(row, columns)).sum::<u64>();
            Vec::from_iter(columns.iter().map(|columns| area(columns) / (PARTS * PARTS)))
        })
    }

    /// No pixel of a grid of this size has less.
    pub(super) fn smallest(&self, height: u64, width: u64) -> u64 {
        let around = |knots, count: u64| between(knots, 0)[0].0..=between(knots, count - 1)[1].0;
        let row = |row| around(&self.columns, width).map(move |column| self.areas[row * self.columns.len() + column]);
        around(&self.rows, height).flat_map(row).min().map_or(1, u64::from)
    }
}

/// The knots on either side of a row or a column, with their weights. Beyond the last, that one counts alone.
fn between(knots: &[i64], place: u64) -> [(usize, u64); 2] {
    let after = knots.partition_point(|&knot| knot <= place as i64);
    if after == 0 || after == knots.len() {
        return [(after.saturating_sub(1), PARTS), (after.saturating_sub(1), 0)];
    }
    let weight = (place as i64 - knots[after - 1]) as u64 * PARTS / (knots[after] - knots[after - 1]) as u64;
    [(after - 1, PARTS - weight), (after, weight)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_has_the_interpolated_areas_of_its_pixels() {
        let text = r#"{"rows": [0, 4, 8], "columns": [0, 2], "square_metres": [1, 3, 5, 7, 12, 16]}"#;
        let (areas, largest) = PixelAreas::parse(text, Rect { top: 5, left: 1, height: 2, width: 3 }).unwrap();
        let square_metres = |area| area as f64 * largest / PixelAreas::LARGEST as f64;
        let found = Vec::from_iter(areas.of(Rect { top: 0, left: 0, height: 2, width: 3 }).map(square_metres));
        assert_eq!(found, [8.0, 9.25, 9.25, 10.0, 11.5, 11.5]);
        assert_eq!(square_metres(areas.smallest(2, 3)), 5.0);
    }
}
