//! What a few passes over the chunks find, a chunk at a time. They hold 8 bytes for each variable of the graph.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use seamline_model::InputError;
use seamline_model::graph::{Header, Region, Score, Seams, Variable};

use super::chunk::{Chunk, Group, Tables, unpadded};
use super::column::read_optional;
use crate::graph::{Budget, Precision, fixed};

const NO_CHUNK: u32 = u32::MAX;

/// The header, all but what its pieces decide, and the seams. With `is_whole` the chunks must fit in memory all at once.
pub fn survey(
    chunks: u32,
    open: impl Fn(u32) -> Result<Chunk, InputError>,
    budget: &mut Budget,
    is_whole: bool,
    precision: Precision,
) -> Result<(Header, Seams), InputError> {
    let mut header = Header { tiles: chunks, ..Header::default() };
    for chunk in (0..chunks).map(&open) {
        let chunk = chunk?;
        if is_whole {
            measure(&chunk, &mut header, budget)?;
        } else {
            measure(&chunk, &mut header, &mut budget.clone())?;
        }
    }

    budget.take(header.variables.div_ceil(Budget::COPIES as u64), 8, || "the index of the variables".to_owned())?;
    let mut chunk_of = vec![NO_CHUNK; header.variables as usize];
    let mut labels_of = vec![0; header.variables as usize];
    let mut scores = Scores::default();
    for chunk in (0..chunks).map(&open) {
        let chunk = chunk?;
        claim_variables(&chunk, &mut chunk_of)?;
        scores.add_variables(&chunk, &mut labels_of)?;
    }
    let mut pairs = BTreeSet::new();
    for index in 0..chunks {
        let chunk = open(index)?;
        for span in spans_of(&chunk, &chunk_of)? {
            for pair in span.iter().flat_map(|&one| span.iter().map(move |&other| (one, other))) {
                if pairs.insert(pair) {
                    budget.take(1, size_of::<(u64, u64)>(), || format!("the seams of {}", chunk.file.name()))?;
                }
            }
        }
        chunk.groups.iter().try_for_each(|group| scores.add_regions(group, &labels_of))?;
    }
    header.hard_span = scores.is_hard.then_some(scores.span as u64);
    if scores.losses.has_fractions() {
        header.fraction_bits = precision.bits(scores.magnitude, if scores.is_hard { scores.span } else { 0.0 });
    }
    header.rounding = scores.losses.at(header.fraction_bits);
    Ok((header, Seams::new(chunks, Vec::from_iter(pairs))))
}

/// What decides the fixed point, from the scores and costs that are in use.
#[derive(Default)]
struct Scores {
    magnitude: f64,
    losses: fixed::Losses,
    /// Whether a region forbids some entry, and the sum of all factors' spans.
    is_hard: bool,
    span: f64,
}

impl Scores {
    /// Notes one factor's entries.
    fn add(&mut self, values: &[f64]) {
        self.magnitude = self.magnitude.max(fixed::magnitude(values));
        self.losses.add_factor(values);
    }

    /// Notes each variable's label count too.
    fn add_variables(&mut self, chunk: &Chunk, labels_of: &mut [u32]) -> Result<(), InputError> {
        let rows: Vec<usize> = (0..chunk.numbers.len()).collect();
        let sizes = chunk.sizes(&rows)?;
        chunk.numbers.iter().zip(&sizes).for_each(|(&number, &size)| labels_of[number as usize] = size);
        let Some(column) = &chunk.scores else { return Ok(()) };
        self.losses.terms += rows.len() as u64;
        for (row, values) in column.read_padded(&rows)?.chunks_exact(column.width()).enumerate() {
            let used = &values[..sizes[row] as usize];
            column.check(row, used)?;
            self.add(used);
            self.span += fixed::span(used);
        }
        Ok(())
    }

    /// The group's scopes must have been checked.
    fn add_regions(&mut self, group: &Group, labels_of: &[u32]) -> Result<(), InputError> {
        let rows: Vec<usize> = (0..group.scopes.len()).collect();
        self.losses.terms += rows.len() as u64;
        let (tables, index) = match &group.tables {
            Tables::Dense { tables, index } => (tables, read_optional(index, &rows)?),
            Tables::Potts { cost } => {
                self.add_costs(&cost.read(&rows)?);
                return Ok(());
            }
            Tables::Robust { cost, cap } => {
                // Each member but one may pay the cost.
                self.losses.terms += (rows.len() * (group.scopes.width() - 2)) as u64;
                cost.read(&rows)?.iter().for_each(|&cost| self.add(&[0.0, -cost]));
                self.add_costs(&cap.read(&rows)?);
                return Ok(());
            }
        };
        let (values, mut spans) = (tables.read_padded(&(0..tables.len()).collect::<Vec<_>>())?, BTreeMap::new());
        for (region, scope) in group.scopes.read_all()?.chunks_exact(group.scopes.width()).enumerate() {
            let table = index.as_ref().map_or(region % tables.len(), |index| index[region] as usize);
            if table >= tables.len() {
                return Err(tables.invalid(table, "is named by a region, but is not there"));
            }
            let sizes: Vec<u64> = unpadded(scope).map(|number| labels_of[number as usize].into()).collect();
            self.span += match spans.entry((table, sizes)) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let used = tables.corner(table, &values[table * tables.width()..], &new.key().1, region)?;
                    self.add(&used);
                    self.is_hard |= used.contains(&f64::NEG_INFINITY);
                    *new.insert(fixed::span(&used))
                }
            };
        }
        Ok(())
    }

    /// Each is the most that some region charges.
    fn add_costs(&mut self, costs: &[f64]) {
        costs.iter().for_each(|&cost| self.add(&[0.0, -cost]));
        self.span += costs.iter().sum::<f64>();
    }
}

fn measure(chunk: &Chunk, header: &mut Header, budget: &mut Budget) -> Result<(), InputError> {
    let sizes = chunk.sizes(&(0..chunk.numbers.len()).collect::<Vec<_>>())?;
    let what = || chunk.file.name().to_owned();
    budget.take(sizes.iter().map(|&size| u64::from(size)).sum(), size_of::<Score>(), what)?;
    budget.take(sizes.len() as u64, size_of::<Variable>(), what)?;
    budget.take(chunk.groups.iter().map(|group| group.scopes.len() as u64).sum(), 2 * size_of::<Region>(), what)?;
    let lists = chunk.groups.iter().flat_map(|group| group.children.iter().chain([&group.scopes]));
    budget.take(lists.map(|column| (column.len() * column.width()) as u64).sum(), size_of::<u32>(), what)?;
    let tables = chunk.score_columns().skip(chunk.scores.iter().len());
    budget.take(tables.map(|column| (column.len() * column.width()) as u64).sum(), size_of::<Score>(), what)?;

    header.variables += sizes.len() as u64;
    header.labels_max = sizes.into_iter().fold(header.labels_max, u32::max);
    header.has_counts |= chunk.counts.is_some() || chunk.groups.iter().any(|group| group.counts.is_some());
    header.variable_features = chunk.features.as_ref().map_or(header.variable_features, |it| it.width() as u32);
    let region_features = chunk.groups.iter().find_map(|group| group.features.as_ref());
    header.region_features = region_features.map_or(header.region_features, |it| it.width() as u32);
    Ok(())
}

fn claim_variables(chunk: &Chunk, chunk_of: &mut [u32]) -> Result<(), InputError> {
    let (name, last) = (chunk.file.name(), chunk_of.len() - 1);
    let fix = format!("the chunks' `variables` must hold each of 0 to {last} once");
    for &number in &chunk.numbers {
        match chunk_of.get_mut(number as usize) {
            Some(owner) if *owner == NO_CHUNK => *owner = chunk.index,
            Some(other) => {
                return Err(InputError::Invalid(format!("{name} has variable {number}, as chunk {other} has; {fix}")));
            }
            None => return Err(InputError::Invalid(format!("{name} has variable {number}; {fix}"))),
        }
    }
    Ok(())
}

/// Checks a chunk's scopes, and gives the sets of chunks that they join.
fn spans_of(chunk: &Chunk, chunk_of: &[u32]) -> Result<BTreeSet<Vec<u32>>, InputError> {
    let mut spans = BTreeSet::new();
    for group in &chunk.groups {
        for (row, scope) in group.scopes.read_all()?.chunks_exact(group.scopes.width()).enumerate() {
            let mut scope: Vec<u32> = unpadded(scope).collect();
            let invalid = |why: String| Err(group.scopes.invalid(row, why));
            scope.sort_unstable();
            match scope[..] {
                [] | [_] => return invalid("has fewer than two variables; what concerns one goes into scores".into()),
                [.., last] if last as usize >= chunk_of.len() => {
                    return invalid(format!("names variable {last}; they are 0 to {}", chunk_of.len() - 1));
                }
                _ => {}
            }
            if let Some(pair) = scope.windows(2).find(|pair| pair[0] == pair[1]) {
                return invalid(format!("repeats variable {}; name each variable once", pair[0]));
            }
            let mut span: Vec<u32> = scope.iter().map(|&number| chunk_of[number as usize]).collect();
            if !span.contains(&chunk.index) {
                return invalid(format!("has no variable of this chunk; move it to chunk {}", span[0]));
            }
            span.sort_unstable();
            span.dedup();
            spans.insert(span);
        }
    }
    Ok(spans)
}
