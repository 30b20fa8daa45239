//! The search for any allowed labeling: depth first, keeping every table's labels supported, with restarts.
//!
//! It tries a variable's present label first, and branches where labels are fewest and failures were most (dom/wdeg).

use fastrand::Rng;
use seamline_model::graph::{Region, Table};

use super::super::projection::each_labeling;
use super::super::scores::forbids;
use super::Search;
use crate::ragged::Ragged;

/// The search looks at so many variables to choose one.
const WINDOW: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Found,
    /// There is none, given the ghosts' labels.
    Impossible,
    OutOfBudget,
}

struct Choice {
    variable: usize,
    label: usize,
    /// The length of the trail before it, and the first variable that was open then.
    mark: usize,
    first_open: usize,
}

/// The labels that are still possible, and how to get the others back.
struct Domains<'a, 'b> {
    search: &'b Search<'a>,
    /// Whether each region has a forbidden entry.
    is_hard: Vec<bool>,
    is_live: Ragged<bool>,
    live: Vec<u32>,
    trail: Vec<(usize, usize)>,
    /// How often each variable's regions were left with nothing allowed, and one for each that could be.
    failures: Vec<u64>,
    spent: u64,
}

impl Search<'_> {
    /// Looks for an allowed labeling near the present one, until about `budget` entries have been visited.
    pub fn find_allowed(&mut self, rng: &mut Rng, budget: u64) -> Outcome {
        let mut domains = Domains::new(self);
        if domains.live.contains(&0) || !domains.propagate((0..self.piece.variables.len()).collect()) {
            return Outcome::Impossible;
        }
        // The budget is for choices, however large the piece is.
        domains.spent = 0;
        let (mut hints, mut failures_max) = (self.labels.clone(), 32);
        while domains.spent < budget {
            match domains.dive(&mut hints, rng, failures_max, budget) {
                Outcome::OutOfBudget => failures_max += failures_max / 2,
                Outcome::Impossible => return Outcome::Impossible,
                Outcome::Found => {
                    let labels = (0..hints.len()).map(|variable| domains.label(variable, hints[variable]) as u32);
                    self.labels = labels.collect();
                    return Outcome::Found;
                }
            }
        }
        Outcome::OutOfBudget
    }
}

impl<'a, 'b> Domains<'a, 'b> {
    fn new(search: &'b Search<'a>) -> Self {
        let piece = search.piece;
        let is_hard: Vec<bool> = piece.tables.iter().map(|table| table.iter().any(|&entry| forbids(entry))).collect();
        let is_hard = |region: &Region| matches!(region.table, Table::Dense(table) if is_hard[table as usize]);
        let is_hard: Vec<bool> = piece.regions.iter().map(is_hard).collect();
        let mut is_live = Ragged::default();
        search.scores.iter().for_each(|scores| is_live.push(scores.iter().map(|&score| !forbids(score))));
        for (ghost, &held) in piece.variables.iter().zip(&search.labels).skip(piece.own) {
            is_live.push((0..ghost.labels).map(|label| label == held));
        }
        let live = is_live.iter().map(|labels| labels.iter().filter(|&&is_live| is_live).count() as u32).collect();
        let hard = |regions: &[u32]| regions.iter().filter(|&&region| is_hard[region as usize]).count() as u64;
        let failures = search.regions_of.iter().map(hard).collect();
        Domains { search, is_hard, is_live, live, trail: Vec::new(), failures, spent: 0 }
    }

    /// The hinted label if it is still possible, else the possible one that scores best.
    fn label(&self, variable: usize, hint: u32) -> usize {
        let possible = (0..self.is_live[variable].len()).filter(|&label| self.is_live[variable][label]);
        let rank =
            |&label: &usize| (label == hint as usize, self.search.scores.get(variable).map(|scores| scores[label]));
        possible.max_by_key(rank).expect("no domain is empty")
    }

    /// One run of the search. What it learns without any choice stays for the next.
    fn dive(&mut self, hints: &mut [u32], rng: &mut Rng, failures_max: u64, budget: u64) -> Outcome {
        let (mut choices, mut failures) = (Vec::<Choice>::new(), 0);
        let luck: Vec<u64> = self.live.iter().map(|_| rng.u64(1000..1300)).collect();
        while let Some((first_open, variable)) =
            self.most_pressed(choices.last().map_or(0, |last| last.first_open), &luck)
        {
            let label = self.label(variable, hints[variable]);
            choices.push(Choice { variable, label, mark: self.trail.len(), first_open });
            (0..self.is_live[variable].len())
                .filter(|&other| other != label)
                .for_each(|other| self.remove(variable, other));
            let mut changed = variable;
            while !self.propagate(vec![changed]) {
                let Some(Choice { variable, label, mark, .. }) = choices.pop() else { return Outcome::Impossible };
                self.undo(mark);
                self.remove(variable, label);
                (changed, failures) = (variable, failures + 1);
            }
            hints[variable] = self.label(variable, hints[variable]) as u32;
            if failures > failures_max || (failures > 0 && self.spent > budget) {
                self.undo(choices.first().map_or(self.trail.len(), |first| first.mark));
                return Outcome::OutOfBudget;
            }
        }
        Outcome::Found
    }

    /// The first open variable from `start` on, and the one not far beyond with the most failures for each label.
    fn most_pressed(&mut self, start: usize, luck: &[u64]) -> Option<(usize, usize)> {
        self.spent += luck.len().min(WINDOW) as u64 / 4;
        let is_open = |&variable: &usize| self.live[variable] > 1 && self.failures[variable] > 0;
        let first = (start..luck.len()).find(is_open)?;
        let pressure = |&variable: &usize| luck[variable] * self.failures[variable] / u64::from(self.live[variable]);
        Some((first, (first..luck.len()).take(WINDOW).filter(is_open).max_by_key(pressure)?))
    }

    fn remove(&mut self, variable: usize, label: usize) {
        let at = self.is_live.range(variable).start + label;
        if std::mem::take(&mut self.is_live.items[at]) {
            self.live[variable] -= 1;
            self.trail.push((variable, at));
        }
    }

    fn undo(&mut self, mark: usize) {
        for (variable, at) in self.trail.drain(mark..) {
            self.is_live.items[at] = true;
            self.live[variable] += 1;
        }
    }

    /// Removes every label that some table cannot allow. `false` if that leaves a variable with none.
    fn propagate(&mut self, mut changed: Vec<usize>) -> bool {
        let search = self.search;
        while let Some(variable) = changed.pop() {
            for &i in &search.regions_of[variable] {
                let region = &search.piece.regions[i as usize];
                if self.is_hard[i as usize] && !self.revise(region, &mut changed) {
                    region.scope.iter().for_each(|&variable| self.failures[variable as usize] += 1);
                    return false;
                }
            }
        }
        true
    }

    fn revise(&mut self, region: &Region, changed: &mut Vec<usize>) -> bool {
        let piece = self.search.piece;
        let mut possible = Ragged::default();
        for &variable in &region.scope {
            possible.push(
                (0..).zip(&self.is_live[variable as usize]).filter(|(_, is_live)| **is_live).map(|(label, _)| label),
            );
        }
        let sizes: Vec<u32> = possible.iter().map(|labels| labels.len() as u32).collect();
        let (mut is_supported, mut labels) = (vec![false; possible.items.len()], vec![0; sizes.len()]);
        each_labeling(&sizes, |places| {
            let items = || places.iter().enumerate().map(|(i, &place)| possible.range(i).start + place as usize);
            labels.iter_mut().zip(items()).for_each(|(label, item)| *label = possible.items[item]);
            if !forbids(region.table.entry(&piece.tables, piece.sizes(region), &labels)) {
                items().for_each(|item| is_supported[item] = true);
            }
            self.spent += 2 * places.len() as u64;
        });
        self.spent += 50;
        if !is_supported.contains(&true) {
            return false;
        }
        for (i, variable) in region.scope.iter().map(|&variable| variable as usize).enumerate() {
            for item in possible.range(i).filter(|&item| !is_supported[item]) {
                self.remove(variable, possible.items[item] as usize);
                changed.extend((changed.last() != Some(&variable)).then_some(variable));
            }
        }
        true
    }
}
