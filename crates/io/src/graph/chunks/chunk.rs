//! One chunk's file: which arrays it has, and whether their shapes agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::InputError;
use seamline_model::graph::Lift;

use super::column::{Column, Rule};
use super::npz;
use crate::Blob;
use crate::graph::Budget;
use crate::npy::Array;

/// In a shape that is asked for, any length from 1.
const ANY: u64 = u64::MAX;

pub struct Chunk {
    pub index: u32,
    pub file: Arc<dyn Blob>,
    /// Its variables' numbers, rising.
    pub numbers: Vec<u32>,
    pub scores: Option<Column>,
    pub labels: Option<Column>,
    pub counts: Option<Column>,
    pub features: Option<Column>,
    pub annotations: Option<Column>,
    pub groups: Vec<Group>,
}

/// Regions of one kind.
pub struct Group {
    /// How many of the chunk's regions come before them.
    pub first: usize,
    pub scopes: Column,
    pub tables: Tables,
    pub counts: Option<Column>,
    pub features: Option<Column>,
    pub children: Option<Column>,
}

pub enum Tables {
    Dense { tables: Column, index: Option<Column> },
    Potts { cost: Column },
    Robust { cost: Column, cap: Column },
}

/// The arrays of a file that nothing has claimed yet.
struct Unclaimed<'a> {
    file: &'a str,
    arrays: BTreeMap<String, Array>,
    lift: Lift,
}

impl Unclaimed<'_> {
    /// Takes an array that must have this shape. Where that is one value a row, a lone number will do.
    fn take(&mut self, name: &str, shape: &[u64], rule: Rule) -> Result<Option<Column>, InputError> {
        let Some(array) = self.arrays.remove(name) else { return Ok(None) };
        let found = array.shape();
        let agrees = |(&found, &wanted): (&u64, &u64)| found == wanted || wanted == ANY && found > 0;
        if found.len() == shape.len() && found.iter().zip(shape).all(agrees) || found.is_empty() && shape.len() == 1 {
            return Ok(Some(Column { array, rule, lift: self.lift }));
        }
        let wanted: Vec<String> =
            shape.iter().map(|&n| if n == ANY { "any".to_owned() } else { n.to_string() }).collect();
        Err(array.invalid(format_args!("has shape {found:?}; it must have [{}]", wanted.join(", "))))
    }

    fn invalid(&self, why: impl std::fmt::Display) -> InputError {
        InputError::Invalid(format!("{}: {why}; see docs/graph-format.md", self.file))
    }
}

impl Chunk {
    /// Reads the headers and the variables' numbers.
    pub fn open(index: u32, file: Arc<dyn Blob>, lift: Lift, budget: &Budget) -> Result<Chunk, InputError> {
        let mut rest = Unclaimed { file: file.name(), arrays: npz::arrays(&file)?, lift };
        // Any array may be read whole, and all pass through doubles.
        let values = |array: &Array| array.shape().iter().fold(1u64, |values, &length| values.saturating_mul(length));
        let largest = rest.arrays.values().map(values).max().unwrap_or(0);
        budget.clone().take(largest, size_of::<f64>(), || file.name().to_owned())?;
        let lengths = ["variables", "scores", "labels", "features"].map(|name| rest.arrays.get(name)?.shape().first());
        let count = lengths.into_iter().flatten().next().copied().filter(|&count| (1..=file.size()).contains(&count));
        let count = count.ok_or_else(|| rest.invalid("it has no variables"))?;
        budget.clone().take(count, size_of::<f64>(), || file.name().to_owned())?;
        let numbers = match rest.take("variables", &[count], Rule::Index)? {
            Some(column) => rising(&column, count as usize)?,
            None => (0..count as u32).collect(),
        };
        let (scores, labels) =
            (rest.take("scores", &[count, ANY], Rule::Score)?, rest.take("labels", &[count], Rule::Labels)?);
        if scores.is_none() && labels.is_none() {
            return Err(rest.invalid("it has neither scores nor labels"));
        }
        let counts = rest.take("counts", &[count], Rule::Count)?;
        let features = rest.take("features", &[count, ANY], Rule::Feature)?;
        let annotations = rest.take("annotations", &[count], Rule::Padded)?;

        let names: Vec<String> =
            rest.arrays.keys().filter_map(|name| Some(name.strip_suffix("_scopes")?.to_owned())).collect();
        let mut groups: Vec<Group> = Vec::new();
        for name in names {
            let first = groups.last().map_or(0, |last| last.first + last.scopes.len());
            groups.extend(Group::take(&mut rest, &name, first)?);
        }
        if let Some(name) = rest.arrays.keys().next() {
            return Err(
                rest.invalid(format_args!("{name} is not an array of this format, or its group has no _scopes"))
            );
        }
        Ok(Chunk { index, file, numbers, scores, labels, counts, features, annotations, groups })
    }

    /// The arrays that hold scores or costs.
    pub fn score_columns(&self) -> impl Iterator<Item = &Column> {
        self.scores.iter().chain(self.groups.iter().flat_map(|group| match &group.tables {
            Tables::Dense { tables: only, .. } | Tables::Potts { cost: only } => vec![only],
            Tables::Robust { cost, cap } => vec![cost, cap],
        }))
    }

    /// The label counts of the variables in some rows.
    pub fn sizes(&self, rows: &[usize]) -> Result<Vec<u32>, InputError> {
        let room = self.scores.as_ref().map_or(u32::MAX, |scores| scores.width() as u32);
        let Some(labels) = &self.labels else { return Ok(vec![room; rows.len()]) };
        let sizes: Vec<u32> = labels.read(rows)?.into_iter().map(|size| size as u32).collect();
        match sizes.iter().position(|&size| size > room) {
            Some(at) => Err(labels.invalid(rows[at], format_args!("is {}, but scores has {room} columns", sizes[at]))),
            None => Ok(sizes),
        }
    }
}

fn rising(column: &Column, count: usize) -> Result<Vec<u32>, InputError> {
    let numbers: Vec<u32> = column.read(&(0..count).collect::<Vec<_>>())?.into_iter().map(|n| n as u32).collect();
    match numbers.windows(2).position(|pair| pair[0] >= pair[1]) {
        Some(row) => Err(column.invalid(row + 1, "is not above the number before it; sort the chunk's variables")),
        None => Ok(numbers),
    }
}

impl Group {
    /// `None` if the group has no regions in this chunk.
    fn take(rest: &mut Unclaimed, name: &str, first: usize) -> Result<Option<Group>, InputError> {
        let key = |suffix: &str| format!("{name}_{suffix}");
        let Some(scopes) = rest.arrays.get(&key("scopes")) else { return Ok(None) };
        if scopes.shape().first() == Some(&0) {
            let suffixes = ["scopes", "tables", "table", "cost", "cap", "counts", "features", "children"];
            suffixes.into_iter().for_each(|suffix| drop(rest.arrays.remove(&key(suffix))));
            return Ok(None);
        }
        let scopes = rest.take(&key("scopes"), &[ANY, ANY], Rule::Padded)?.expect("it was just seen");
        let (rows, arity) = (scopes.len() as u64, scopes.width());
        let index = rest.take(&key("table"), &[rows], Rule::Index)?;
        let tables = rest.take(&key("tables"), &vec![ANY; arity + 1], Rule::Score)?;
        let tables =
            match (tables, rest.take(&key("cost"), &[rows], Rule::Cost)?, rest.take(&key("cap"), &[rows], Rule::Cost)?)
            {
                (Some(tables), None, None) if index.is_some() || [1, rows].contains(&(tables.len() as u64)) => {
                    Tables::Dense { tables, index }
                }
                (None, Some(cost), None) if index.is_none() && arity == 2 => Tables::Potts { cost },
                (None, Some(cost), Some(cap)) if index.is_none() => Tables::Robust { cost, cap },
                _ => {
                    return Err(rest.invalid(format_args!(
                        "{name} needs {name}_tables (one, one for each region, or any number with {name}_table), \
                     or {name}_cost for pairs, or {name}_cost and {name}_cap"
                    )));
                }
            };
        Ok(Some(Group {
            first,
            scopes,
            tables,
            counts: rest.take(&key("counts"), &[rows], Rule::Count)?,
            features: rest.take(&key("features"), &[rows, ANY], Rule::Feature)?,
            children: rest.take(&key("children"), &[rows, ANY, ANY], Rule::Padded)?,
        }))
    }
}

/// A row of variables without its padding.
pub fn unpadded(row: &[f64]) -> impl Iterator<Item = u32> {
    row.iter().filter(|&&number| number >= 0.0).map(|&number| number as u32)
}
