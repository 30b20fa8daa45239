//! What one pass over the chunks finds, a chunk at a time. It holds 4 bytes for each variable of the graph.

use std::collections::BTreeSet;

use seamline_model::InputError;
use seamline_model::graph::{Header, Region, Score, Seams, Variable};

use super::chunk::{Chunk, unpadded};
use crate::graph::{Budget, fixed};

const NO_CHUNK: u32 = u32::MAX;

/// The header, all but its largest piece, and the seams. With `is_whole` the chunks must fit in memory all at once.
pub fn survey(
    chunks: u32,
    open: impl Fn(u32) -> Result<Chunk, InputError>,
    budget: &mut Budget,
    is_whole: bool,
) -> Result<(Header, Seams), InputError> {
    let mut header = Header { tiles: chunks, ..Header::default() };
    let (mut magnitude, mut has_fractions) = (0.0f64, false);
    for chunk in (0..chunks).map(&open) {
        let chunk = chunk?;
        if is_whole {
            measure(&chunk, &mut header, budget)?;
        } else {
            measure(&chunk, &mut header, &mut budget.clone())?;
        }
        for column in chunk.score_columns() {
            let values = column.read_all()?;
            magnitude = magnitude.max(fixed::magnitude(&values));
            has_fractions |= values.iter().any(|&value| value.is_finite() && value != value as i64 as f64);
        }
    }
    header.fraction_bits = fixed::fraction_bits(magnitude).filter(|_| has_fractions).unwrap_or(0);

    budget.take(header.variables.div_ceil(Budget::COPIES as u64), 4, || "the index of the variables".to_owned())?;
    let mut chunk_of = vec![NO_CHUNK; header.variables as usize];
    (0..chunks).try_for_each(|index| claim_variables(&open(index)?, &mut chunk_of))?;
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
    }
    Ok((header, Seams::new(chunks, Vec::from_iter(pairs))))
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
