//! One array of a chunk, whose values are checked as they are read.

use seamline_model::InputError;
use seamline_model::graph::Lift;

use crate::npy::Array;

/// The largest score or cost, in the user's units.
const MAGNITUDE_MAX: f64 = (1u64 << 32) as f64;

/// What the values of an array must be.
#[derive(Clone, Copy, PartialEq)]
pub enum Rule {
    Score,
    Cost,
    Count,
    Feature,
    Labels,
    Index,
    /// An index, or -1 for none.
    Padded,
}

impl Rule {
    fn allows(self, value: f64) -> bool {
        let is_whole_from = |least: f64| value >= least && value < u32::MAX as f64 && value == value as i64 as f64;
        match self {
            Rule::Score => value.abs() <= MAGNITUDE_MAX || value == f64::NEG_INFINITY,
            Rule::Cost => (0.0..=MAGNITUDE_MAX).contains(&value),
            Rule::Count => (0.0..=1e6).contains(&value) || value.is_nan(),
            Rule::Feature => (value as f32).is_finite(),
            Rule::Labels => is_whole_from(1.0),
            Rule::Index => is_whole_from(0.0),
            Rule::Padded => is_whole_from(-1.0),
        }
    }

    fn fix(self) -> &'static str {
        match self {
            Rule::Score => "a score lies within 2^32 of 0, or is -inf to forbid",
            Rule::Cost => "a cost or cap is from 0 to 2^32; for other tables give _tables",
            Rule::Count => "a counting number is from 0 to 1e6, or NaN for the solver's choice",
            Rule::Feature => "a feature is finite as a float32",
            Rule::Labels => "a label count is a whole number from 1",
            Rule::Index => "give whole numbers from 0 to 2^32",
            Rule::Padded => "give whole numbers from 0 to 2^32, or -1 for none",
        }
    }
}

/// An array with a row for each variable, region or table. A lone number stands for every row.
pub struct Column {
    pub array: Array,
    pub rule: Rule,
    /// Applies to scores and costs.
    pub lift: Lift,
}

impl Column {
    /// The number of rows in the file.
    pub fn len(&self) -> usize {
        self.array.shape().first().map_or(1, |&rows| rows as usize)
    }

    /// The values in a row.
    pub fn width(&self) -> usize {
        self.array.shape().iter().skip(1).fold(1, |width, &length| width.saturating_mul(length as usize))
    }

    /// The values of some rows, end to end. Runs of consecutive rows are read at once.
    pub fn read(&self, rows: &[usize]) -> Result<Vec<f64>, InputError> {
        let values = self.read_padded(rows)?;
        rows.iter().zip(values.chunks_exact(self.width().max(1))).try_for_each(|(&row, all)| self.check(row, all))?;
        Ok(values)
    }

    /// The same for rows that may hold anything beyond the labels in use. The caller must check what it uses.
    pub fn read_padded(&self, rows: &[usize]) -> Result<Vec<f64>, InputError> {
        let mut values = match self.array.shape() {
            [] => self.array.read_doubles(&[0])?.repeat(rows.len()),
            _ => self.array.read_doubles(rows)?,
        };
        match self.rule {
            Rule::Score => values.iter_mut().for_each(|score| *score = self.lift.apply(*score)),
            Rule::Cost => values.iter_mut().for_each(|cost| *cost = -self.lift.apply(-*cost)),
            _ => {}
        }
        Ok(values)
    }

    /// Holds some of a row's values to the rule.
    pub fn check(&self, row: usize, values: &[f64]) -> Result<(), InputError> {
        match values.iter().find(|&&value| !self.rule.allows(value)) {
            Some(value) => Err(self.invalid(row, format_args!("holds {value}; {}", self.rule.fix()))),
            None => Ok(()),
        }
    }

    /// The entries in use of one of a column's dense tables, for variables with so many labels. They lie in the first
    /// corner of the table's `values`.
    pub fn corner(&self, row: usize, values: &[f64], sizes: &[u64], region: usize) -> Result<Vec<f64>, InputError> {
        let room = &self.array.shape()[1..];
        if sizes.len() != room.len() || sizes.iter().zip(room).any(|(size, room)| size > room) {
            let why = format_args!("has shape {room:?}, but region {region} has label counts {sizes:?}");
            return Err(self.invalid(row, why));
        }
        let widen = |places: Vec<u64>, (&size, &room): (&u64, &u64)| -> Vec<u64> {
            places.into_iter().flat_map(|place| place * room..place * room + size).collect()
        };
        let places = sizes.iter().zip(room).fold(vec![0], widen);
        let entries: Vec<f64> = places.into_iter().map(|place| values[place as usize]).collect();
        self.check(row, &entries).map(|()| entries)
    }

    pub fn read_all(&self) -> Result<Vec<f64>, InputError> {
        self.read(&(0..self.len()).collect::<Vec<_>>())
    }

    /// An error about one row.
    pub fn invalid(&self, row: usize, why: impl std::fmt::Display) -> InputError {
        InputError::Invalid(format!("{}[{row}] {why}", self.array.blob().name()))
    }
}

/// The values of some rows of a column that may be absent.
pub fn read_optional(column: &Option<Column>, rows: &[usize]) -> Result<Option<Vec<f64>>, InputError> {
    column.as_ref().map(|column| column.read(rows)).transpose()
}
