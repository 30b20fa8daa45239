//! An order in which to eliminate the variables of a district. Any order gives a true bound.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use seamline_model::graph::Piece;

use crate::ragged::Ragged;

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

/// The inner variables that can go one after another, each while at most one region joins it to those that are left.
fn leaves(piece: &Piece, is_shared: &[bool]) -> Vec<usize> {
    let pairs = (0..).zip(&piece.regions).flat_map(|(i, region)| region.scope.iter().map(move |&v| (v, i)));
    let regions_of: Ragged<u32> = Ragged::grouped(piece.variables.len(), pairs);
    let mut members_left: Vec<usize> = piece.regions.iter().map(|region| region.scope.len()).collect();
    let mut regions_left: Vec<usize> = regions_of.iter().map(<[u32]>::len).collect();
    let mut leaves: Vec<usize> = (0..regions_left.len()).filter(|&v| regions_left[v] <= 1 && !is_shared[v]).collect();
    let mut is_gone = vec![false; regions_left.len()];
    let mut done = 0;
    while let Some(&leaf) = leaves.get(done) {
        done += 1;
        is_gone[leaf] = true;
        for region in regions_of[leaf].iter().map(|&region| region as usize) {
            members_left[region] -= 1;
            if members_left[region] != 1 {
                continue;
            }
            let mut members = piece.regions[region].scope.iter().map(|&member| member as usize);
            let last = members.find(|&member| !is_gone[member]).expect("one is left");
            regions_left[last] -= 1;
            if regions_left[last] == 1 && !is_shared[last] {
                leaves.push(last);
            }
        }
    }
    leaves
}

/// Each inner variable's turn, taking always the one that joins the fewest new pairs. On a tree that is always a leaf.
pub(super) fn least_fill(piece: &Piece, is_shared: &[bool]) -> Vec<u32> {
    let mut next = vec![BTreeSet::new(); piece.variables.len()];
    let (mut turns, mut turn) = (vec![u32::MAX; next.len()], 0);
    // The pairs of a large region are not counted, so its leaves could not be told by them.
    if piece.regions.iter().any(|region| region.scope.len() > DEGREE_MAX + 1) {
        for variable in leaves(piece, is_shared) {
            (turns[variable], turn) = (turn, turn + 1);
        }
    }
    for region in &piece.regions {
        let scope: Vec<u32> = region.scope.iter().copied().filter(|&it| turns[it as usize] == u32::MAX).collect();
        let members = &scope[..scope.len().min(DEGREE_MAX)];
        for &variable in &scope {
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
