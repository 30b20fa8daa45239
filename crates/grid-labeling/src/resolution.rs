//! The size of a level's cells, and the unit of its numbers.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::units::Units;

/// What the numbers of a level mean.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Resolution {
    /// The side of a cell, in pixels.
    pub cell: usize,
    /// The word that stands for one unit of the model's energy.
    pub unit: f64,
}

impl Resolution {
    pub const WEIGHT_BITS: u32 = 20;

    pub fn of_pixels<W>(units: &Units<W>) -> Resolution {
        Resolution { cell: 1, unit: f64::from(1 << units.shift) }
    }

    /// The pixels of a cell along an axis that has so many `pixels`.
    #[inline(always)]
    pub fn span(self, cell: usize, pixels: usize) -> Range<usize> {
        cell * self.cell..pixels.min((cell + 1) * self.cell)
    }

    /// The factor that turns a word into `part / whole` of it at another resolution, with [`Self::WEIGHT_BITS`] fractional bits.
    #[inline(always)]
    pub fn weight([from, to]: [Resolution; 2], part: usize, whole: usize) -> u64 {
        (to.unit / from.unit * (part << Self::WEIGHT_BITS) as f64 / whole as f64) as u64
    }
}

/// Rows and columns, row by row.
pub(crate) fn places(rows: usize, columns: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..rows).flat_map(move |row| (0..columns).map(move |column| (row, column)))
}
