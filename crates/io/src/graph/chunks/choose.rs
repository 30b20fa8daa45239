//! Which regions of some chunks belong in a piece. Only those are kept, so a hub with a thousand neighbours holds its
//! spokes and not their chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_model::InputError;

use super::chunk::{Chunk, Group, unpadded};

/// The chosen regions of one group, by row.
pub struct Selection<'a> {
    pub chunk: &'a Chunk,
    pub group: &'a Group,
    pub rows: BTreeMap<usize, Chosen>,
}

pub struct Chosen {
    pub scope: Vec<u32>,
    /// The sorted scopes of its children.
    pub children: BTreeSet<Vec<u32>>,
}

pub fn sorted(numbers: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut numbers: Vec<u32> = numbers.collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// Chooses the regions that hold one of `own`, and then their descendants, a generation at a time.
pub fn choose<'a>(chunks: &'a [Arc<Chunk>], own: &[u32]) -> Result<Vec<Selection<'a>>, InputError> {
    let of_chunk =
        |chunk: &'a Arc<Chunk>| chunk.groups.iter().map(|group| Selection { chunk, group, rows: BTreeMap::new() });
    let mut all: Vec<Selection> = chunks.iter().flat_map(of_chunk).collect();
    let mut children = choose_where(&mut all, |row| unpadded(row).any(|number| own.binary_search(&number).is_ok()))?;
    while !children.is_empty() {
        children = choose_where(&mut all, |row| children.contains(&sorted(unpadded(row))))?;
    }
    Ok(all)
}

/// Chooses more regions by their rows of `scopes`, and gives the scopes of their children.
fn choose_where(all: &mut [Selection], is_wanted: impl Fn(&[f64]) -> bool) -> Result<BTreeSet<Vec<u32>>, InputError> {
    let mut next = BTreeSet::new();
    for Selection { group, rows, .. } in all {
        let scopes = group.scopes.read_all()?;
        let scope = |row: usize| &scopes[row * group.scopes.width()..][..group.scopes.width()];
        let new: Vec<usize> =
            (0..group.scopes.len()).filter(|&row| is_wanted(scope(row)) && !rows.contains_key(&row)).collect();
        let mut children = vec![BTreeSet::new(); new.len()];
        if let Some(column) = &group.children {
            for (children, row) in children.iter_mut().zip(column.read(&new)?.chunks_exact(column.width())) {
                let scopes = row.chunks_exact(column.array.shape()[2] as usize).map(|child| sorted(unpadded(child)));
                children.extend(scopes.filter(|scope| scope.len() > 1));
            }
        }
        next.extend(children.iter().flatten().cloned());
        let chosen = |(row, children)| (row, Chosen { scope: unpadded(scope(row)).collect(), children });
        rows.extend(new.into_iter().zip(children).map(chosen));
    }
    Ok(next)
}
