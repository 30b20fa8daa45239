//! A table of penalties as whole numbers.
//!
//! An edge costs its strength times its penalty. So a table with fractions is multiplied by a power of two, and the
//! strengths are divided by it. What fractions are left then are rounded down, as costs and strengths are.

use seamline_model::{EDGE_COST_MAX, EDGE_UNITS_MAX, InputError, Rect};

use super::scale::{Purpose, steps};
use crate::npy::{Array, Extent};

/// The most units that scaling gives the greatest penalty. A labeling shares 27 bits between it and the strength, while
/// marginals multiply the two in floating point.
const LABELING_UNITS_MAX: f64 = (1 << 14) as f64;
const MARGINALS_UNITS_MAX: f64 = (1 << 18) as f64;

/// A table that is rounded must leave so many units in its median, and in the temperature for the strongest edge.
const UNITS_MIN: f64 = 256.0;

pub const BITS_MAX: u32 = 60;

/// The entries of `penalty.npy`, as they were given.
pub struct Penalties<'a> {
    file: &'a Array,
    entries: Vec<f64>,
}

impl Penalties<'_> {
    pub fn read(file: &Array) -> Result<Penalties<'_>, InputError> {
        file.scan(0.0..=EDGE_COST_MAX.into(), "make every penalty a number from 0 to 2^20")?;
        let labels = file.shape()[0] as usize;
        let mut entries = Vec::with_capacity(labels * labels);
        let all = Rect { top: 0, left: 0, height: labels, width: labels };
        file.read_double_rows(all, |_, row| entries.extend(row))?;
        Ok(Penalties { file, entries })
    }

    pub fn greatest(&self) -> f64 {
        self.entries.iter().copied().fold(0.0, f64::max)
    }

    /// The entries in units of 2^-`bits`.
    pub fn in_units(&self, bits: u32) -> Vec<u32> {
        self.entries.iter().map(|entry| (entry * steps(bits)) as u32).collect()
    }

    /// Whether that rounds a penalty between equal labels, and one between different labels.
    pub fn rounded_by(&self, bits: u32) -> [bool; 2] {
        let (labels, mut is_rounded) = (self.file.shape()[0] as usize, [false; 2]);
        for (pair, entry) in self.entries.iter().enumerate() {
            is_rounded[usize::from(pair / labels != pair % labels)] |= (entry * steps(bits)).fract() > 0.0;
        }
        is_rounded
    }

    /// The fewest bits that make all entries whole, or else the most that there is room for.
    pub fn bits_for(&self, purpose: Purpose, strengths: Extent) -> Result<u32, InputError> {
        let strength_max = strengths.magnitude();
        let units_max = if purpose.temperature == 0.0 { LABELING_UNITS_MAX } else { MARGINALS_UNITS_MAX };
        // Small whole strengths need few bits, and leave the rest.
        let left = if strengths.has_fractions { 0.0 } else { f64::from(EDGE_UNITS_MAX / 2) / strength_max };
        let units_max = left.clamp(units_max, EDGE_COST_MAX.into());
        let greatest = self.greatest();
        let most = (0..=BITS_MAX).rev().find(|&bits| greatest * steps(bits) <= units_max).unwrap_or(0);
        if let Some(bits) = (0..=most).find(|&bits| self.rounded_by(bits) == [false; 2]) {
            return Ok(bits);
        }
        let mut positive: Vec<f64> = self.entries.iter().copied().filter(|&entry| entry > 0.0).collect();
        positive.sort_unstable_by(f64::total_cmp);
        let median = positive[(positive.len() - 1) / 2];
        let measure = if purpose.temperature == 0.0 { median } else { purpose.temperature / strength_max };
        if purpose.is_for_export || measure * steps(most) < UNITS_MIN {
            let fix = "scale it up to whole numbers, and the strengths down to match";
            return Err(self.file.invalid(format_args!("holds fractions that cannot be kept finely enough; {fix}")));
        }
        Ok(most)
    }
}
