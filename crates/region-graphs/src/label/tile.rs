//! A tile's round: whether it wakes, and the record that it leaves.

use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::graph::{FORBIDDEN, Piece, Table, encode_labels};
use seamline_model::{InputError, Record, Round, TileId, codec};

use super::super::seam::Seam;
use super::super::search::Search;
use super::super::subproblem::{Subproblem, place};
use super::policy::PartialSums;
use super::record::{Border, Choice, Note};
use super::rounding::Rounding;
use super::searcher::{self, Infeasible, Searcher};
use super::solve::{Effort, Kept};
use super::{Labeling, plan_cycles};
use crate::ties::{self, Ties};
use crate::witness::Verdict;

/// Most tiles never wake after round 1. Only one that does keeps its messages, and has its district searched.
pub(super) const FIRST_HARD_ROUND: Round = 2;

impl Labeling {
    /// Whether the tile is still above its share of the gap, or the job is being annealed.
    pub(super) fn is_hard(&self, turn: &Turn<'_, Self>) -> bool {
        let (directive, last) = (turn.directive, turn.partial_sums);
        let limit = 0.9 * self.policy.config.tolerance / f64::from(1 << directive.halvings);
        let is_warm = directive.temperature > 0.0 || last.temperature > 0.0;
        turn.round >= FIRST_HARD_ROUND && (is_warm || last.local_gap > limit * last.energy)
    }

    pub(super) fn run(&self, mut turn: Turn<'_, Self>, is_hard: bool) -> Result<Step<Self>, InputError> {
        let piece = self.graph.read(turn.tile)?;
        let neighbours = self.neighbours(turn.tile);
        // In round 0 there are no borders yet.
        turn.record.borders.resize_with(neighbours.len(), Border::default);
        turn.inbox.resize_with(neighbours.len(), Border::default);
        let (own, others) = (&turn.record.borders, &turn.inbox);
        let seams: Vec<_> =
            own.iter().zip(others).map(|(own, other)| Seam { own: &own.messages, other: &other.messages }).collect();
        let mut kept = turn.state();
        let ties = self.ties(&piece)?;
        let (temperature, state_bytes) = (turn.directive.temperature, self.limits.needs.state_bytes);
        let effort = Effort { temperature, round: turn.round, is_alone: neighbours.is_empty(), state_bytes };

        let mut subproblem = Subproblem::bare(&piece, &neighbours, self.policy.extra_bits);
        subproblem.add_regions(&ties.joints, &neighbours, |_| false, |_| None);
        let sweeps = kept.solve(&mut subproblem, &ties, &seams, effort);
        if turn.directive.tightens {
            kept.add_frustrated(&subproblem, &ties, temperature);
        }

        let rounding = Rounding { turn: &turn, neighbours: &neighbours, district: self.districts.around(turn.tile) };
        let mut chosen = rounding.round(&mut subproblem, &seams);
        let mut borders: Vec<Border> = neighbours.iter().map(|_| Border::default()).collect();
        let mut answer = self.choose_labels(&piece, &rounding, &chosen, is_hard, &mut kept.best, &mut borders)?;
        if turn.directive.takes_witness {
            match self.witness.labeling(&*self.graph)? {
                Verdict::Allowed(labels) => {
                    answer = Ok(improve_within_seams(&piece, labels.of(&piece), &chosen));
                    // The search begins again from these labels.
                    kept.best.clear();
                }
                Verdict::Impossible => answer = Err(Infeasible),
                Verdict::Unknown => {}
            }
        }
        if let Ok(answer) = &answer {
            chosen[..piece.own].copy_from_slice(answer);
        }
        announce(&subproblem, &neighbours, &chosen, &mut borders);
        let output = encode_labels(&piece, &chosen[..piece.own]);
        let mut note = Note::new(&piece, &neighbours, &chosen[..piece.own], &output);
        let bound = self.send(&subproblem, temperature, &note.sums, &mut borders);

        note.sums = PartialSums {
            bound: bound.unwrap_or(0),
            is_infeasible: answer.is_err() || bound.is_none(),
            temperature,
            warm_dual: if temperature > 0.0 { subproblem.graph.dual(temperature, |_| true).unwrap_or(0) } else { 0 },
            factors: subproblem.graph.factors.len() as u64,
            cycles: kept.cycles.len() as u64,
            links: subproblem.links.iter().flatten().filter(|link| link.is_home).count() as u64,
            cut_regions: note.pending.len() as u64,
            border_bytes: turn.partial_sums.border_bytes + borders.iter().map(codec::size).sum::<u64>(),
            variable_sweeps: turn.partial_sums.variable_sweeps + u64::from(sweeps) * piece.own as u64,
            ..note.sums
        };
        let record = Record { borders, note, output };
        let state =
            if turn.round < FIRST_HARD_ROUND { Kept::default() } else { kept.into_state(subproblem, state_bytes) };
        Ok(Step::<Self> { record, state, transient_sums: Default::default() })
    }

    /// The labels of the tile's own variables, given those `chosen` by rounding. Fills in its part in the search.
    fn choose_labels(
        &self,
        piece: &Arc<Piece>,
        rounding: &Rounding<'_>,
        chosen: &[u32],
        is_hard: bool,
        best: &mut Vec<u32>,
        borders: &mut [Border],
    ) -> Result<Result<Vec<u32>, Infeasible>, InputError> {
        let proposal = rounding.proposal(piece, chosen);
        let polished = || rounding.polish(piece, &proposal, self.graph.header());
        let side_of = |tile: u32| place(rounding.neighbours, TileId(tile));
        let searcher = rounding.district.start;
        if piece.tile.0 != searcher {
            let side = side_of(searcher);
            borders[side].search_labels.clone_from(&proposal);
            borders[side].is_searching = is_hard;
            let advice = &rounding.turn.inbox[side].search_labels;
            return Ok(Ok(if advice.is_empty() { polished()? } else { advice.clone() }));
        }

        let sides: Vec<usize> = rounding.district.clone().skip(1).map(side_of).collect();
        let is_searching = is_hard || sides.iter().any(|&side| rounding.turn.inbox[side].is_searching);
        if !is_searching && best.is_empty() {
            return Ok(Ok(polished()?));
        }
        let district = &*self.recent_districts.get(&*self.graph, self.districts, piece, |district| district)?;
        // The others hear of a labeling a round late, and all must report the same one.
        let advised = (!sides.is_empty() && !best.is_empty()).then(|| searcher::parts(district, best).swap_remove(0));
        let mut labels = best.clone();
        if is_searching {
            let mut proposals = vec![&proposal[..]];
            proposals.extend(sides.iter().map(|&side| &rounding.turn.inbox[side].search_labels[..]));
            let search = Searcher::new(district, rounding.turn.round, &proposals);
            match search.improve(best) {
                Ok(improved) => *best = improved,
                Err(infeasible) => return Ok(Err(infeasible)),
            }
            let is_fresh = rounding.is_fresh() && sides.is_empty() && !district.is_isolated();
            labels = if is_fresh { search.as_proposed() } else { best.clone() };
        }
        let mut parts = searcher::parts(district, &labels).into_iter();
        let own = parts.next().expect("a district has a tile");
        for (&side, part) in sides.iter().zip(parts) {
            borders[side].search_labels = part;
            borders[side].is_searching = is_searching;
        }
        Ok(Ok(advised.unwrap_or(own)))
    }

    /// The user's child regions, then the sides of cycles, which lie within the regions of one district.
    fn ties(&self, piece: &Arc<Piece>) -> Result<Ties, InputError> {
        let mut ties = Ties { joints: ties::children(piece), cycles: Vec::new() };
        if !self.policy.config.tighten {
            return Ok(ties);
        }
        let planned = self.recent_ties.get(&*self.graph, self.cycle_districts, piece, plan_cycles)?;
        if let Some(Ties { joints, mut cycles }) = planned.get(&piece.tile).cloned() {
            cycles.iter_mut().flat_map(|cycle| &mut cycle.sides).for_each(|side| side.0 += ties.joints.len());
            ties.joints.extend(joints);
            ties.cycles = cycles;
        }
        Ok(ties)
    }

    /// Writes the seam messages into the borders, and gives the tile's part of the bound but for its links. `None` if
    /// nothing is allowed.
    fn send(
        &self,
        subproblem: &Subproblem<'_>,
        temperature: f64,
        sums: &PartialSums,
        borders: &mut [Border],
    ) -> Option<i128> {
        // Messages are rounded by so little that all of them together cannot cost a tenth of the tolerance.
        let energy = ((sums.ceiling - sums.score) << subproblem.extra_bits) as f64;
        let links = subproblem.links.iter().map(Vec::len).sum::<usize>();
        let mut grain = self.policy.config.tolerance.min(1e-3) * energy / (16 * (links + subproblem.piece.own)) as f64;
        if temperature > 0.0 {
            grain = grain.min(temperature / 4096.0);
        }
        let lanes_max = self.limits.sent_lanes.map_or(usize::MAX, |lanes| (lanes as usize / links.max(1)).max(2));
        let (messages, linked) = subproblem.seam_messages(grain, lanes_max);
        borders.iter_mut().zip(messages).for_each(|(border, messages)| border.messages = messages);
        Some(linked? + subproblem.graph.dual(0.0, |node| subproblem.graph.nodes[node].links == 0)?)
    }
}

/// Better own labels than these allowed ones, with help from a `rival`'s. Every tile does this at the same time, so a
/// variable keeps its label if a table that forbids something joins it to another tile.
fn improve_within_seams(piece: &Piece, labels: Vec<u32>, rival: &[u32]) -> Vec<u32> {
    let is_hard: Vec<bool> = piece.tables.iter().map(|table| table.contains(&FORBIDDEN)).collect();
    let mut is_held = vec![false; piece.variables.len()];
    for region in piece.regions.iter().filter(|region| piece.is_cut(region)) {
        if matches!(region.table, Table::Dense(table) if is_hard[table as usize]) {
            region.scope.iter().for_each(|&variable| is_held[variable as usize] = true);
        }
    }
    let mut held = Piece { scores: Vec::new(), ..piece.clone() };
    for (variable, scores) in piece.own_scores().enumerate() {
        let is_open = |label: u32| !is_held[variable] || label == labels[variable];
        held.scores.extend((0..).zip(scores).map(|(label, &score)| if is_open(label) { score } else { FORBIDDEN }));
    }
    let mut search = Search::new(&held, labels.clone());
    search.fuse(rival);
    search.icm();
    let mut improved = if search.is_allowed() { search.labels } else { labels };
    improved.truncate(piece.own);
    improved
}

/// Tells each neighbour the labels of its ghosts, and of the links' nodes.
fn announce(subproblem: &Subproblem<'_>, neighbours: &[TileId], labels: &[u32], borders: &mut [Border]) {
    let piece = subproblem.piece;
    let mut told = Vec::new();
    for region in piece.regions.iter().filter(|region| piece.is_cut(region)) {
        let mut tiles: Vec<TileId> =
            region.scope.iter().map(|&variable| piece.variables[variable as usize].tile).collect();
        tiles.sort_unstable();
        tiles.dedup();
        for tile in tiles.into_iter().filter(|&tile| tile != piece.tile) {
            told.extend(region.scope.iter().filter(|&&v| (v as usize) < piece.own).map(|&variable| (tile, variable)));
        }
    }
    told.sort_unstable();
    told.dedup();
    for (tile, variable) in told {
        borders[place(neighbours, tile)].labels.push(labels[variable as usize]);
    }
    for (border, links) in borders.iter_mut().zip(&subproblem.links) {
        border.choices = links.iter().map(|link| Choice::new(labels[link.node as usize], link.is_home)).collect();
    }
}
