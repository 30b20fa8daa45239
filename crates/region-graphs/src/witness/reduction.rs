//! What a piece forbids, with as many of its inner variables eliminated as is cheap (adaptive consistency; Dechter and
//! Pearl 1987). A variable's constraints give way to one over its neighbours, which allows what some label of the
//! variable allows. Here a table's entries are 0 or forbidden.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use seamline_model::graph::{FORBIDDEN, Piece, Region, Score, Table};

use crate::projection::{Projection, entries, places};
use crate::scores::{is_forbidden, max};

/// The most entries over a variable and its neighbours, unless one of its constraints is already that large.
const JOINT_ENTRIES_MAX: u64 = 1 << 12;
/// With many labels even a link of a chain has more. Such a step is taken if it makes nothing larger, while the piece
/// has work left, and once for all the steps that have the same tables.
const LARGE_JOINT_ENTRIES_MAX: u64 = 1 << 20;
const LARGE_WORK_MAX: u64 = 1 << 24;
/// The memory that a reduction takes beside what grows with its piece.
pub(super) const SCRATCH_BYTES: u64 = 8 * LARGE_JOINT_ENTRIES_MAX;
/// The most neighbours, of however few labels.
const NEIGHBOURS_MAX: usize = 16;
/// A new constraint may have so many entries, or as many as those that it replaces.
const SMALL_ENTRIES: usize = 64;

struct Constraint {
    /// The region that it is, or one of those that it has replaced.
    region: usize,
    scope: Vec<u32>,
    table: Rc<[Score]>,
}

/// All that decides the table which replaces a variable: its domain, and each constraint's table and places among
/// variables of these sizes. Equal tables are shared, so an address names one.
type Step = (Vec<Score>, Vec<u32>, Vec<(*const Score, Vec<usize>)>);

pub(super) struct Reduction<'a> {
    piece: &'a Piece,
    /// For each own variable, what is allowed of its labels.
    domains: Vec<Vec<Score>>,
    constraints: Vec<Constraint>,
    /// For each variable, its constraints. An eliminated one keeps those that it had last.
    constraints_of: Vec<BTreeSet<usize>>,
    eliminated: Vec<u32>,
    /// Each table once, and how many more entries may be made.
    tables: BTreeSet<Rc<[Score]>>,
    entries_left: usize,
    large_steps: BTreeMap<Step, Rc<[Score]>>,
    large_work_left: u64,
}

fn allowed(scores: &[Score]) -> Vec<Score> {
    scores.iter().map(|&score| if is_forbidden(score) { FORBIDDEN } else { 0 }).collect()
}

impl<'a> Reduction<'a> {
    pub fn of(piece: &'a Piece) -> Reduction<'a> {
        Reduction::eliminating(piece, true)
    }

    /// Only the piece's constraints, with all its variables, which is much quicker.
    pub fn without_elimination(piece: &'a Piece) -> Reduction<'a> {
        Reduction::eliminating(piece, false)
    }

    fn eliminating(piece: &'a Piece, may_any_go: bool) -> Reduction<'a> {
        let mut reduction = Reduction {
            piece,
            domains: piece.own_scores().map(allowed).collect(),
            constraints: Vec::new(),
            constraints_of: vec![BTreeSet::new(); piece.variables.len()],
            eliminated: Vec::new(),
            tables: BTreeSet::new(),
            entries_left: piece.extent().bytes() as usize / size_of::<Score>(),
            large_steps: BTreeMap::new(),
            large_work_left: LARGE_WORK_MAX,
        };
        let hard = |table: &Vec<Score>| table.contains(&FORBIDDEN).then(|| reduction.share(allowed(table)));
        let tables: Vec<Option<Rc<[Score]>>> = piece.tables.iter().map(hard).collect();
        let mut may_go = vec![may_any_go; piece.own];
        for (place, region) in piece.regions.iter().enumerate() {
            let Table::Dense(table) = region.table else { continue };
            let own = || region.scope.iter().filter(|&&variable| (variable as usize) < piece.own);
            if let (Some(table), Some(_)) = (&tables[table as usize], own().next()) {
                reduction.add(Constraint { region: place, scope: region.scope.clone(), table: table.clone() });
                own().for_each(|&variable| may_go[variable as usize] &= !piece.is_cut(region));
            }
        }

        let mut queue: VecDeque<u32> = (0..piece.own as u32).collect();
        let mut is_queued = vec![true; piece.own];
        while let Some(variable) = queue.pop_front() {
            is_queued[variable as usize] = false;
            if !may_go[variable as usize] {
                continue;
            }
            let Some(neighbours) = reduction.eliminate(variable) else { continue };
            may_go[variable as usize] = false;
            queue.extend(neighbours.into_iter().filter(|&it| !std::mem::replace(&mut is_queued[it as usize], true)));
        }
        reduction
    }

    fn share(&mut self, table: Vec<Score>) -> Rc<[Score]> {
        if let Some(known) = self.tables.get(&table[..]) {
            return known.clone();
        }
        let table: Rc<[Score]> = table.into();
        self.tables.insert(table.clone());
        table
    }

    fn add(&mut self, constraint: Constraint) {
        for &variable in &constraint.scope {
            self.constraints_of[variable as usize].insert(self.constraints.len());
        }
        self.constraints.push(constraint);
    }

    fn size(&self, variable: u32) -> u32 {
        self.piece.variables[variable as usize].labels
    }

    /// A variable's neighbours, if they are few enough.
    fn neighbours(&self, variable: u32) -> Option<Vec<u32>> {
        let mut neighbours = Vec::new();
        for &constraint in &self.constraints_of[variable as usize] {
            neighbours.extend(self.constraints[constraint].scope.iter().filter(|&&member| member != variable));
            neighbours.sort_unstable();
            neighbours.dedup();
            if neighbours.len() > NEIGHBOURS_MAX {
                return None;
            }
        }
        Some(neighbours)
    }

    /// What some label of a variable allows of its neighbours, unless that takes too much work or room.
    fn project(&mut self, variable: u32, neighbours: &[u32]) -> Option<Rc<[Score]>> {
        let scope = [neighbours, &[variable]].concat();
        let sizes: Vec<u32> = scope.iter().map(|&it| self.size(it)).collect();
        let (domain, joint_entries) = (&self.domains[variable as usize], entries(sizes.iter().copied()));
        let replaced = || self.constraints_of[variable as usize].iter().map(|&it| &self.constraints[it]);
        let room = replaced().map(|constraint| constraint.table.len()).sum::<usize>().max(SMALL_ENTRIES);
        let is_growing = joint_entries / domain.len() as u64 > room as u64;
        let largest = replaced().map(|constraint| constraint.table.len()).fold(domain.len(), usize::max);

        let mut step = None;
        if joint_entries > JOINT_ENTRIES_MAX.max(largest as u64) {
            if is_growing || joint_entries > LARGE_JOINT_ENTRIES_MAX {
                return None;
            }
            let tables = replaced().map(|constraint| (constraint.table.as_ptr(), places(&scope, &constraint.scope)));
            let large = step.insert((domain.clone(), sizes.clone(), tables.collect()));
            if let Some(known) = self.large_steps.get(large) {
                return Some(known.clone());
            }
            self.large_work_left = self.large_work_left.checked_sub(joint_entries)?;
        }
        let mut joint = domain.repeat(joint_entries as usize / domain.len());
        for constraint in replaced() {
            Projection::between(&scope, &sizes, &constraint.scope).spread(&constraint.table, &mut joint);
        }
        let table: Vec<Score> = joint.chunks_exact(domain.len()).map(max).collect();
        let is_kept = neighbours.len() > 1 && table.contains(&FORBIDDEN);
        if is_kept && is_growing {
            return None;
        }
        if !is_kept && step.is_none() {
            return Some(table.into());
        }
        if !self.tables.contains(&table[..]) {
            self.entries_left = self.entries_left.checked_sub(table.len())?;
        }
        let table = self.share(table);
        self.large_steps.extend(step.map(|step| (step, table.clone())));
        Some(table)
    }

    /// Gives the variable's neighbours, or `None` if it has to stay.
    fn eliminate(&mut self, variable: u32) -> Option<Vec<u32>> {
        let scope = self.neighbours(variable)?;
        let table = self.project(variable, &scope)?;
        let replaced = self.constraints_of[variable as usize].clone();
        match scope[..] {
            _ if !table.contains(&FORBIDDEN) => {}
            [] => self.domains[variable as usize].fill(FORBIDDEN),
            [neighbour] => {
                let domain = self.domains[neighbour as usize].iter_mut();
                domain.zip(table.iter()).for_each(|(label, &entry)| *label = entry.min(*label));
            }
            _ => {
                let region = self.constraints[*replaced.first().expect("it has neighbours")].region;
                self.add(Constraint { region, scope: scope.clone(), table });
            }
        }
        for &neighbour in &scope {
            replaced.iter().for_each(|constraint| _ = self.constraints_of[neighbour as usize].remove(constraint));
        }
        self.eliminated.push(variable);
        Some(scope)
    }

    /// The variables and constraints that are left, or `None` if some variable has no label left.
    pub fn kernel(&self) -> Option<Piece> {
        if self.domains.iter().any(|domain| is_forbidden(max(domain))) {
            return None;
        }
        let piece = self.piece;
        let mut is_left: Vec<bool> =
            self.constraints_of.iter().enumerate().map(|(place, held)| place < piece.own || !held.is_empty()).collect();
        self.eliminated.iter().for_each(|&variable| is_left[variable as usize] = false);
        let left: Vec<usize> = (0..is_left.len()).filter(|&variable| is_left[variable]).collect();
        let own = left.partition_point(|&variable| variable < piece.own);
        let mut kernel = Piece {
            variables: left.iter().map(|&variable| piece.variables[variable]).collect(),
            own,
            scores: left[..own].iter().flat_map(|&variable| self.domains[variable].iter().copied()).collect(),
            ..Piece::default()
        };
        let constraints: BTreeSet<usize> =
            left.iter().flat_map(|&it| self.constraints_of[it].iter().copied()).collect();
        let constraints = || constraints.iter().map(|&constraint| &self.constraints[constraint]);
        let tables = Vec::from_iter(constraints().map(|constraint| &constraint.table).collect::<BTreeSet<_>>());
        for Constraint { region, scope, table } in constraints() {
            let Region { number, owner, .. } = piece.regions[*region];
            let place = |&variable: &u32| left.partition_point(|&other| other < variable as usize) as u32;
            let table = Table::Dense(tables.partition_point(|&other| other < table) as u32);
            let scope = scope.iter().map(place).collect();
            kernel.regions.push(Region { number, scope, table, children: Vec::new(), count: None, owner });
        }
        kernel.tables = tables.into_iter().map(|table| table.to_vec()).collect();
        Some(kernel)
    }

    /// Completes labels that the kernel allows. Each eliminated variable takes the best label that it may.
    pub fn extend(&self, mut labels: Vec<u32>) -> Vec<u32> {
        let scores: Vec<&[Score]> = self.piece.own_scores().collect();
        for variable in self.eliminated.iter().rev().map(|&variable| variable as usize) {
            let is_allowed = |&label: &u32| {
                let allows = |&constraint: &usize| {
                    let Constraint { scope, table, .. } = &self.constraints[constraint];
                    let label = |it: u32| if it as usize == variable { label } else { labels[it as usize] };
                    table[scope.iter().fold(0, |at, &it| at * self.size(it) as usize + label(it) as usize)] == 0
                };
                self.domains[variable][label as usize] == 0 && self.constraints_of[variable].iter().all(allows)
            };
            let best =
                (0..self.size(variable as u32)).filter(is_allowed).max_by_key(|&it| scores[variable][it as usize]);
            labels[variable] = best.expect("its neighbours' labels were allowed for the sake of one");
        }
        labels
    }
}
