//! An order in which to eliminate the variables of a district. Any order gives a true bound.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use seamline_model::graph::Piece;

/// Beyond so many neighbours no table could be held whole, so their pairs are neither counted nor joined.
const DEGREE_MAX: usize = 24;

/// Each variable's turn: the inner ones by their `rank`, and then the shared ones by their numbers.
pub(super) fn shared_last(piece: &Piece, is_shared: &[bool], rank: impl Fn(usize) -> u32) -> Vec<u32> {
    let key = |&variable: &usize| match is_shared[variable] {
        false => (false, u64::from(rank(variable))),
        true => (true, piece.variables[variable].number),
    };
    let mut order: Vec<usize> = (0..piece.variables.len()).collect();
    order.sort_by_key(key);
    let mut turns = vec![0; order.len()];
    for (turn, variable) in (0..).zip(order) {
        turns[variable] = turn;
    }
    turns
}

/// Each inner variable's turn, taking always the one that joins the fewest new pairs. On a tree that is always a leaf.
pub(super) fn least_fill(piece: &Piece, is_shared: &[bool]) -> Vec<u32> {
    let mut next = vec![BTreeSet::new(); piece.variables.len()];
    for region in &piece.regions {
        let members = &region.scope[..region.scope.len().min(DEGREE_MAX)];
        for &variable in &region.scope {
            for &other in members.iter().filter(|&&other| other != variable) {
                next[variable as usize].insert(other as usize);
                next[other as usize].insert(variable as usize);
            }
        }
    }
    let cost = |variable: usize, next: &[BTreeSet<usize>]| {
        let others = &next[variable];
        let missing = |&a: &usize| others.range(..a).filter(|b| !next[a].contains(b)).count();
        (if others.len() > DEGREE_MAX { others.len().pow(2) } else { others.iter().map(missing).sum() }, others.len())
    };
    let mut costs: Vec<_> = (0..next.len()).map(|variable| cost(variable, &next)).collect();
    let mut queue: BinaryHeap<_> = costs.iter().copied().zip(0..).map(Reverse).collect();
    let (mut turns, mut turn) = (vec![u32::MAX; next.len()], 0);
    while let Some(Reverse((queued, variable))) = queue.pop() {
        if is_shared[variable] || turns[variable] != u32::MAX || queued != costs[variable] {
            continue;
        }
        (turns[variable], turn) = (turn, turn + 1);
        let others = std::mem::take(&mut next[variable]);
        for &other in &others {
            next[other].remove(&variable);
            next[other].extend(others.iter().take_while(|_| others.len() <= DEGREE_MAX).filter(|&&far| far != other));
        }
        for &other in &others {
            costs[other] = cost(other, &next);
            queue.push(Reverse((costs[other], other)));
        }
    }
    turns
}
