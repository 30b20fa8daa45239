//! Large moves: the best labels for a whole neighbourhood at once, by variable elimination.
//!
//! A move frees the variables around a random centre, each with a few promising labels, and then holds as many of them
//! still as it must to keep every table small. What is left is solved exactly, so a move never loses.

use std::collections::{BTreeMap, BTreeSet};

use super::super::width::{HEADROOM, Score};
use fastrand::Rng;
use seamline_model::graph::Table;

use super::{Search, entry, softened};

use super::super::projection::{Projection, each_labeling, entries};
use super::super::scores::{argmax, best, forbids, max};

/// The most entries in a table of a move.
const ENTRIES_MAX: u64 = 1 << 13;
/// A move has at most 2^this variables.
const VARIABLES_BITS: u32 = 9;
/// Below this a sum of violations would no longer be safe.
const FLOOR: Score = -(1 << (52 + HEADROOM));

/// A table over some free variables, given by their turns.
struct Function {
    scope: Vec<usize>,
    table: Vec<Score>,
}

impl Search<'_> {
    /// Makes moves until about `budget` entries have been visited. The `rival`'s labels are among those tried.
    pub fn improve(&mut self, rival: &[u32], rng: &mut Rng, budget: u64) {
        // A variable in no region has its best label already.
        let centres: Vec<usize> =
            (0..self.piece.own).filter(|&variable| !self.regions_of[variable].is_empty()).collect();
        let mut spent = 0;
        while spent < budget && !centres.is_empty() {
            let draws: [usize; 8] = std::array::from_fn(|_| centres[rng.u32(..centres.len() as u32) as usize]);
            let violated = draws.into_iter().find(|&variable| self.is_violated(variable));
            let centre = violated.unwrap_or(draws[7]);
            let area = self.around(centre, 1 << rng.u32(3..=VARIABLES_BITS), rng);
            let count = [2, 3, 5, 12, 48][rng.u32(..5) as usize];
            // One label that all may take makes the move an expansion too.
            let common = if rng.bool() {
                self.labels[area[rng.u32(..area.len() as u32) as usize]]
            } else {
                rng.u32(..self.scores[centre].len() as u32)
            };
            let choices =
                area.iter().map(|&variable| (variable, self.choices(variable, [rival[variable], common], count, rng)));
            let choices: BTreeMap<usize, Vec<u32>> = choices.filter(|(_, labels)| labels.len() > 1).collect();
            let order = self.order(&choices, rng, &mut spent);
            spent += self.solve(&order, &choices) + 200 * area.len() as u64;
        }
    }

    /// Up to so many own variables, grown from the centre at random.
    fn around(&self, centre: usize, count: usize, rng: &mut Rng) -> Vec<usize> {
        let (mut area, mut edge, mut seen) = (Vec::new(), vec![centre], BTreeSet::from([centre]));
        while area.len() < count && !edge.is_empty() {
            let variable = edge.swap_remove(rng.u32(..edge.len() as u32) as usize);
            area.push(variable);
            let others = self.regions(variable).flat_map(|region| &region.scope).map(|&other| other as usize);
            edge.extend(others.filter(|&other| other < self.piece.own).take(count).filter(|&other| seen.insert(other)));
        }
        area
    }

    /// The labels that a variable may take: its own, those proposed, and some that look good.
    fn choices(&self, variable: usize, proposed: [u32; 2], count: usize, rng: &mut Rng) -> Vec<u32> {
        let (own, mut scores) = (self.scores[variable], Vec::new());
        let mut labels: Vec<u32> = if own.len() <= count {
            (0..own.len() as u32).collect()
        } else {
            self.conditional(variable, &mut scores);
            [best(&scores, count.div_ceil(2)), crate::scores::best(own, count / 4), proposed.to_vec()].concat()
        };
        labels.retain(|&label| own.get(label as usize).is_some_and(|&score| !forbids(score)));
        labels.push(self.labels[variable]);
        labels.sort_unstable();
        labels.dedup();
        // Ties then fall differently each time, and a labeling wanders over its plateau.
        let first = rng.u32(..labels.len() as u32);
        labels.rotate_left(first as usize);
        labels
    }

    /// The free variables in an order of elimination. Those that would make a table too large are left out.
    fn order(&self, choices: &BTreeMap<usize, Vec<u32>>, rng: &mut Rng, spent: &mut u64) -> Vec<usize> {
        let (variables, sizes): (Vec<usize>, Vec<u32>) =
            choices.iter().map(|(&v, labels)| (v, labels.len() as u32)).unzip();
        let next = |(i, &variable): (usize, &usize)| {
            let others = self.regions(variable).flat_map(|region| &region.scope);
            others.filter_map(|&other| variables.binary_search(&(other as usize)).ok()).filter(|&j| j != i).collect()
        };
        let mut next: Vec<BTreeSet<usize>> = variables.iter().enumerate().map(next).collect();
        let size = |i: usize, next: &[BTreeSet<usize>]| entries(next[i].iter().chain([&i]).map(|&j| sizes[j]));
        let mut left: Vec<(u64, u32, usize)> = (0..variables.len()).map(|i| (size(i, &next), rng.u32(..), i)).collect();
        let mut order = Vec::new();
        while let Some(smallest) = (0..left.len()).min_by_key(|&place| left[place]) {
            let fits = left[smallest].0 <= ENTRIES_MAX;
            let place = if fits { smallest } else { (0..left.len()).max_by_key(|&place| left[place]).unwrap_or(0) };
            let i = left.swap_remove(place).2;
            let others = std::mem::take(&mut next[i]);
            for &j in &others {
                next[j].remove(&i);
                next[j].extend(others.iter().filter(|&&k| fits && k != j));
                *spent += 8 * (next[j].len() + if fits { others.len() } else { 0 }) as u64;
            }
            left.iter_mut().filter(|(_, _, j)| others.contains(j)).for_each(|entry| entry.0 = size(entry.2, &next));
            *spent += 4 * left.len() as u64;
            order.extend(fits.then_some(variables[i]));
        }
        order
    }

    /// Gives the variables of `order` their best choices, and says how many entries that took.
    fn solve(&mut self, order: &[usize], choices: &BTreeMap<usize, Vec<u32>>) -> u64 {
        let choices: Vec<&[u32]> = order.iter().map(|variable| &choices[variable][..]).collect();
        let sizes = |scope: &[usize]| scope.iter().map(|&turn| choices[turn].len() as u32).collect::<Vec<_>>();
        let (mut buckets, mut spent) = self.buckets(order, &choices);
        let mut tables = Vec::new();
        for turn in 0..order.len() {
            // The variable to eliminate comes last, and so varies fastest.
            let bucket = std::mem::take(&mut buckets[turn]);
            let scope: BTreeSet<usize> = bucket.iter().flat_map(|function| function.scope.iter().copied()).collect();
            let scope: Vec<usize> = scope.into_iter().rev().collect();
            let mut table = vec![0; entries(sizes(&scope)) as usize];
            for function in &bucket {
                Projection::between(&scope, &sizes(&scope), &function.scope).spread(&function.table, &mut table);
                spent += table.len() as u64 + 100;
            }
            let rest = scope[..scope.len() - 1].to_vec();
            let mut tops: Vec<Score> = table.chunks(choices[turn].len()).map(max).collect();
            let top = max(&tops);
            tops.iter_mut().for_each(|score| *score = (*score - top).max(FLOOR));
            if let Some(&next) = rest.last() {
                buckets[next].push(Function { scope: rest.clone(), table: tops });
            }
            tables.push(Function { scope: rest, table });
        }
        let mut chosen = vec![0; order.len()];
        for (turn, Function { scope, table }) in tables.iter().enumerate().rev() {
            let row = scope.iter().fold(0, |row, &later| row * choices[later].len() + chosen[later]);
            chosen[turn] = argmax(&table[row * choices[turn].len()..][..choices[turn].len()]);
            self.labels[order[turn]] = choices[turn][chosen[turn]];
        }
        spent
    }

    /// Every table that a free variable has a part in, given the others' labels, under its earliest turn.
    fn buckets(&mut self, order: &[usize], choices: &[&[u32]]) -> (Vec<Vec<Function>>, u64) {
        let turns: BTreeMap<usize, usize> =
            order.iter().enumerate().map(|(turn, &variable)| (variable, turn)).collect();
        let single = |(turn, &variable): (usize, &usize)| {
            let table = choices[turn].iter().map(|&label| softened(self.scores[variable][label as usize])).collect();
            vec![Function { scope: vec![turn], table }]
        };
        let (mut buckets, mut spent): (Vec<_>, _) = (order.iter().enumerate().map(single).collect(), 0);
        let regions: BTreeSet<u32> =
            order.iter().flat_map(|&variable| self.regions_of[variable].iter().copied()).collect();
        for region in regions.into_iter().map(|region| &self.piece.regions[region as usize]) {
            let scope: Vec<usize> = region.scope.iter().filter_map(|&v| turns.get(&(v as usize)).copied()).collect();
            let (sizes, mut table): (Vec<u32>, _) =
                (scope.iter().map(|&turn| choices[turn].len() as u32).collect(), Vec::new());
            each_labeling(&sizes, |places| {
                scope
                    .iter()
                    .zip(places)
                    .for_each(|(&turn, &place)| self.labels[order[turn]] = choices[turn][place as usize]);
                table.push(softened(entry(self.piece, region, &self.labels)));
            });
            let effort = if let Table::Robust { .. } = region.table { 20 } else { 4 };
            spent += (table.len() * region.scope.len() * effort) as u64 + 100;
            buckets[*scope.iter().min().expect("it holds a free variable")].push(Function { scope, table });
        }
        (buckets, spent)
    }
}
