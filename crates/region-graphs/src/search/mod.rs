//! Searches over labelings of a piece. They read the model's own tables, and know nothing of messages.
//!
//! A piece's ghosts keep their labels. A forbidden entry counts as a loss that no allowed score can make up for, so
//! every move that improves a labeling also repairs it.

mod allowed;
mod exact;

use std::collections::VecDeque;

use super::width::{HEADROOM, Score};
use seamline_model::graph::{Piece, Region, Table};

pub(crate) use self::allowed::Outcome;
use super::scores::{Entry, argmax, forbids, widen};
use crate::ragged::Ragged;

/// What a forbidden entry costs here.
const VIOLATION: Score = 1 << (50 + HEADROOM);

fn softened(entry: Entry) -> Score {
    if forbids(entry) { -VIOLATION } else { widen(entry, 0) }
}

/// Adds to the score of a neighbour's label, if the variable has that label too.
fn reward(scores: &mut [Score], label: u32, gain: Entry) {
    if let Some(score) = scores.get_mut(label as usize) {
        *score += widen(gain, 0);
    }
}

/// Marks an item, and says whether it had been unmarked.
fn mark(is_marked: &mut [bool], item: usize) -> bool {
    !std::mem::replace(&mut is_marked[item], true)
}

/// A labeling of a piece, ghosts too, on its way up.
pub(crate) struct Search<'a> {
    piece: &'a Piece,
    scores: Vec<&'a [Entry]>,
    /// The regions that hold each variable.
    regions_of: Ragged<u32>,
    pub labels: Vec<u32>,
}

impl<'a> Search<'a> {
    pub fn new(piece: &'a Piece, labels: Vec<u32>) -> Search<'a> {
        let pairs = (0..).zip(&piece.regions).flat_map(|(i, region)| region.scope.iter().map(move |&v| (v, i)));
        Search {
            piece,
            scores: piece.own_scores().collect(),
            regions_of: Ragged::grouped(piece.variables.len(), pairs),
            labels,
        }
    }

    fn regions(&self, variable: usize) -> impl Iterator<Item = &'a Region> {
        self.regions_of[variable].iter().map(|&region| &self.piece.regions[region as usize])
    }

    /// Whether an own variable's label, or an entry that it takes part in, is forbidden.
    fn is_violated(&self, variable: usize) -> bool {
        let is_dense = |region: &&Region| matches!(region.table, Table::Dense(_));
        forbids(self.scores[variable][self.labels[variable] as usize])
            || self.regions(variable).filter(is_dense).any(|region| forbids(entry(self.piece, region, &self.labels)))
    }

    pub fn is_allowed(&self) -> bool {
        !(0..self.piece.own).any(|variable| self.is_violated(variable))
    }

    /// The score of each label of an own variable given all the others, up to a constant.
    fn conditional(&self, variable: usize, out: &mut Vec<Score>) {
        out.clear();
        out.extend(self.scores[variable].iter().map(|&score| softened(score)));
        let others = |region: &'a Region| {
            region.scope.iter().filter(|&&v| v as usize != variable).map(|&v| self.labels[v as usize])
        };
        for region in self.regions(variable) {
            match region.table {
                Table::Potts { cost } => others(region).for_each(|label| reward(out, label, cost)),
                Table::Robust { cost, cap } => {
                    let mut labels: Vec<u32> = others(region).collect();
                    labels.sort_unstable();
                    let commonest = labels.chunk_by(|a, b| a == b).map(<[u32]>::len).max().unwrap_or(0);
                    let loss = |strays: usize| cap.min(cost.saturating_mul(strays as Entry));
                    let gain = loss(labels.len() + 1 - commonest) - loss(labels.len() - commonest);
                    for run in labels.chunk_by(|a, b| a == b).filter(|run| run.len() == commonest) {
                        reward(out, run[0], gain);
                    }
                }
                Table::Dense(table) => {
                    let (mut at, mut step) = (0, 0);
                    for (&v, size) in region.scope.iter().zip(self.piece.sizes(region)) {
                        let (label, unit) = if v as usize == variable { (0, 1) } else { (self.labels[v as usize], 0) };
                        (at, step) = (at * size as usize + label as usize, step * size as usize + unit);
                    }
                    let entries = self.piece.tables[table as usize][at..].iter().step_by(step);
                    out.iter_mut()
                        .zip(entries)
                        .for_each(|(score, &entry)| *score = score.saturating_add(softened(entry)));
                }
            }
        }
    }

    /// Iterated conditional modes (Besag 1986): gives one own variable after another its best label, until none can
    /// gain.
    pub fn icm(&mut self) {
        let mut queue: VecDeque<usize> = (0..self.piece.own).collect();
        let (mut is_queued, mut scores) = (vec![true; self.piece.own], Vec::new());
        for _ in 0..8 * self.piece.own {
            let Some(variable) = queue.pop_front() else { break };
            is_queued[variable] = false;
            self.conditional(variable, &mut scores);
            let best = argmax(&scores);
            if scores[best] > scores[self.labels[variable] as usize] {
                self.labels[variable] = best as u32;
                for other in self.regions(variable).flat_map(|region| &region.scope).map(|&other| other as usize) {
                    if other < self.piece.own && mark(&mut is_queued, other) {
                        queue.push_back(other);
                    }
                }
            }
        }
    }

    /// Takes over each connected area in which another labeling of the own variables differs and is better.
    pub fn fuse(&mut self, rival: &[u32]) {
        let (mut is_seen, mut is_met) = (vec![false; self.piece.own], vec![false; self.piece.regions.len()]);
        for start in 0..self.piece.own {
            if self.labels[start] == rival[start] || !mark(&mut is_seen, start) {
                continue;
            }
            let (mut area, mut regions, mut next) = (vec![start], Vec::new(), 0);
            while let Some(&variable) = area.get(next) {
                next += 1;
                for &i in self.regions_of[variable].iter().filter(|&&i| mark(&mut is_met, i as usize)) {
                    regions.push(&self.piece.regions[i as usize]);
                    for other in self.piece.regions[i as usize].scope.iter().map(|&other| other as usize) {
                        let differs = other < self.piece.own && self.labels[other] != rival[other];
                        if differs && mark(&mut is_seen, other) {
                            area.push(other);
                        }
                    }
                }
            }
            let score = |labels: &[u32]| {
                let singles = area.iter().map(|&variable| self.scores[variable][labels[variable] as usize]);
                let entries = singles.chain(regions.iter().map(|region| entry(self.piece, region, labels)));
                entries.map(|entry| i128::from(softened(entry))).sum::<i128>()
            };
            let (before, held): (_, Vec<u32>) = (score(&self.labels), area.iter().map(|&v| self.labels[v]).collect());
            area.iter().for_each(|&variable| self.labels[variable] = rival[variable]);
            if score(&self.labels) <= before {
                area.iter().zip(held).for_each(|(&variable, label)| self.labels[variable] = label);
            }
        }
    }
}

/// A region's entry, given a label for each of the piece's variables.
pub(crate) fn entry(piece: &Piece, region: &Region, labels: &[u32]) -> Entry {
    let label = |place: usize| labels[region.scope[place] as usize];
    match region.table {
        Table::Potts { cost } => -cost * Entry::from(label(0) != label(1)),
        Table::Dense(table) => {
            let at = piece.sizes(region).enumerate().fold(0, |at, (i, size)| at * size as usize + label(i) as usize);
            piece.tables[table as usize][at]
        }
        Table::Robust { .. } => piece.entry(region, labels),
    }
}
