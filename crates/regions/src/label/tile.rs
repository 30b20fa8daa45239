//! A tile's round: whether it wakes, how long it passes messages, and the record that it leaves.

use bytes::Bytes;
use fastrand::Rng;
use seamline_model::graph::{Piece, Score, encode_labels};
use seamline_model::{InputError, Program, Record, Step, TileId, Turn, codec};
use serde::{Deserialize, Serialize};

use super::Labeling;
use super::judge::{Directive, Tally};
use super::palette::Palettes;
use super::record::{self, Border, Note};
use super::scout::{SCOUT, scout};
use crate::cycles;
use crate::frame::{Frame, Source, place};
use crate::lanes::REST;
use crate::ragged::Ragged;
use crate::scores::{add, argmax, max};
use crate::seam::{Seam, Terms};
use crate::search::Search;
use crate::ties::{self, Ties};

/// The most of its last step that a warm tile takes again.
const MOMENTUM_MAX: f64 = 0.97;
/// How often the palettes may grow in one round.
const GROWTHS_MAX: u32 = 6;
/// The table entries that a tile of a large graph may spend in a round on finding an allowed labeling.
const FINDING: u64 = 1 << 24;

/// What a round asks of a tile.
#[derive(Clone, Copy)]
pub(super) struct Orders {
    directive: Directive,
    /// The tile's tally of the round before.
    last: Tally,
}

/// What a tile keeps, if the job can afford it.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    lanes: Ragged<u32>,
    messages: Vec<Score>,
    /// While it is warm: the point at which its last round began, and for how many rounds it has gathered momentum.
    point: Vec<Score>,
    streak: u32,
    /// The cycles that it has added, by their places among its candidates.
    cycles: Vec<u32>,
    /// The scout's best labeling.
    best: Vec<u32>,
}

impl Labeling {
    /// `None` if the tile sleeps: on a large graph, while its part of the gap is within the tolerance.
    pub(super) fn orders(&self, turn: Turn<'_>) -> Option<Orders> {
        let (directive, last): (Directive, Tally) = (codec::decode(turn.directive), codec::decode(turn.tally));
        let limit = 0.9 * self.judge.config.tolerance / f64::from(1 << directive.squeeze);
        let is_needed =
            self.whole.is_some() || turn.round <= 1 || directive.temperature > 0.0 || last.temperature > 0.0;
        (is_needed || last.worst.slack > limit * last.worst.energy).then_some(Orders { directive, last })
    }

    pub(super) fn run(&self, turn: Turn<'_>, orders: Orders) -> Result<Step, InputError> {
        let (piece, neighbours) = (self.graph.read(turn.tile)?, self.neighbours(turn.tile));
        let [mut own, mut others] = [&turn.record.borders[..], turn.inbox].map(record::borders);
        [&mut own, &mut others].into_iter().for_each(|borders| borders.resize_with(neighbours.len(), Border::default));
        let seams: Vec<_> =
            own.iter().zip(&others).map(|(own, other)| Seam { own: &own.offers, other: &other.offers }).collect();
        let (mut kept, ties): (Kept, _) = (codec::decode(turn.state), self.ties(&piece));

        let mut frame = Frame::bare(&piece, &neighbours, self.judge.extra_bits);
        frame.add_regions(&ties.joints, &neighbours, |_| false);
        kept.cycles.iter().for_each(|&cycle| frame.add_cycle(&ties.cycles[cycle as usize]));
        frame.net.connect();
        frame.net.nodes.iter_mut().for_each(|node| node.count = f64::from(node.links));
        let sweeps = self.settle(&mut frame, &seams, &mut kept, orders);
        if orders.directive.tightens {
            add_frustrated(&frame, &ties, orders.directive.temperature, &mut kept.cycles);
        }

        let lanes = round(&mut frame, &seams);
        let proposal = labels(&frame, &lanes);
        let mut borders: Vec<Border> = neighbours.iter().map(|_| Border::default()).collect();
        let answer = match &self.whole {
            Some(_) => self.consult(turn, proposal, &others, &mut kept.best, &mut borders),
            None => Some(polish(turn, &piece, &neighbours, proposal, &others, self.graph.header())),
        };
        let is_infeasible = answer.is_none();
        let answer = answer.unwrap_or_else(|| vec![0; piece.own]);
        let output = encode_labels(&piece, &answer);
        let mut note = Note::new(&piece, &neighbours, &answer, &output);
        let bound = self.offer(&frame, orders, &note.sums, &mut borders);
        announce(&frame, &neighbours, &answer, &lanes, &mut borders);

        let borders: Vec<Bytes> = borders.iter().map(codec::encode).collect();
        let temperature = orders.directive.temperature;
        note.sums = Tally {
            bound: bound.unwrap_or(0),
            is_infeasible: is_infeasible || bound.is_none(),
            temperature,
            warm_dual: if temperature > 0.0 { frame.net.dual(temperature, |_| true).unwrap_or(0) } else { 0 },
            factors: frame.net.factors.len() as u64,
            cycles: kept.cycles.len() as u64,
            links: frame.links.iter().flatten().filter(|link| link.is_home).count() as u64,
            cut_regions: note.pending.len() as u64,
            border_bytes: orders.last.border_bytes + borders.iter().map(|border| border.len() as u64).sum::<u64>(),
            variable_sweeps: orders.last.variable_sweeps + u64::from(sweeps) * piece.own as u64,
            ..note.sums
        };
        let Frame { net, .. } = frame;
        let kept =
            self.limits.keeps_all.then(|| codec::encode(&Kept { lanes: net.lanes, messages: net.messages, ..kept }));
        let record = Record { borders, note: codec::encode(&note), output };
        Ok(Step { record, state: kept.unwrap_or_default(), ..Step::default() })
    }

    /// The user's child regions, then the sides of cycles. On a large graph those lie within one tile's own regions.
    fn ties(&self, piece: &Piece) -> Ties {
        let mut ties = Ties { joints: ties::children(piece), cycles: Vec::new() };
        let added = match self.whole {
            None if self.judge.config.tighten && self.limits.keeps_all => {
                cycles::plan(piece, piece.regions.iter().filter(|region| region.owner == piece.tile))
                    .remove(&piece.tile)
            }
            _ => self.ties.get(&piece.tile).cloned(),
        };
        if let Some(Ties { joints, mut cycles }) = added {
            cycles.iter_mut().flat_map(|cycle| &mut cycle.sides).for_each(|side| side.0 += ties.joints.len());
            ties.joints.extend(joints);
            ties.cycles = cycles;
        }
        ties
    }

    /// Passes messages, and says for how many sweeps.
    fn settle(&self, frame: &mut Frame<'_>, seams: &[Seam<'_>], kept: &mut Kept, orders: Orders) -> u32 {
        let palettes = Palettes::new(frame);
        if kept.lanes.len() > 0 {
            frame.lay(kept.lanes.clone(), seams);
            frame.net.resume(std::mem::take(&mut kept.messages));
        }
        frame.lay(palettes.opening(frame, seams), seams);
        let temperature = orders.directive.temperature;
        let last = std::mem::replace(&mut kept.point, if temperature > 0.0 { frame.point() } else { Vec::new() });
        let is_steady = temperature > 0.0 && last.len() == kept.point.len();
        kept.streak = if is_steady { kept.streak + 1 } else { 0 };
        if is_steady {
            frame.hasten(&last, (f64::from(kept.streak) / f64::from(kept.streak + 3)).min(MOMENTUM_MAX));
        }
        let sweep = |frame: &mut Frame<'_>, sweeps: u32| {
            if temperature > 0.0 {
                frame.net.sweep_warm(&frame.in_order(), sweeps, temperature);
            } else {
                frame.net.sweep_cold(sweeps);
            }
            sweeps
        };
        let mut sweeps = sweep(frame, 1);
        for _ in 0..GROWTHS_MAX {
            let Some(lanes) = palettes.grown(frame) else { break };
            frame.lay(lanes, seams);
            sweeps += sweep(frame, 1);
        }
        sweeps + sweep(frame, if self.tiles() == 1 { 7 } else { 2 })
    }

    /// Makes the offers, and gives the tile's part of the bound but for its links. `None` if nothing is allowed.
    fn offer(&self, frame: &Frame<'_>, orders: Orders, sums: &Tally, borders: &mut [Border]) -> Option<i128> {
        // Offers are rounded by so little that all of them together cannot cost a tenth of the tolerance.
        let energy = ((sums.ceiling - sums.score) << frame.extra_bits) as f64;
        let links = frame.links.iter().map(Vec::len).sum::<usize>() + frame.piece.own;
        let mut grain = self.judge.config.tolerance.min(1e-3) * energy / (16 * links) as f64;
        if orders.directive.temperature > 0.0 {
            grain = grain.min(orders.directive.temperature / 4096.0);
        }
        let (offers, linked) = frame.offers(Terms { grain, lanes_max: self.limits.lanes_max });
        borders.iter_mut().zip(offers).for_each(|(border, offers)| border.offers = offers);
        Some(linked? + frame.net.dual(0.0, |node| frame.net.nodes[node].links == 0)?)
    }

    /// Proposes labels to the scout, or is the scout. Gives the last advice, or `None` if no labeling is allowed.
    fn consult(
        &self,
        turn: Turn<'_>,
        proposal: Vec<u32>,
        others: &[Border],
        best: &mut Vec<u32>,
        borders: &mut [Border],
    ) -> Option<Vec<u32>> {
        if turn.tile != SCOUT {
            borders[0].scouting = proposal.clone();
            return Some(if turn.round == 0 { proposal } else { others[0].scouting.clone() });
        }
        let whole = self.whole.as_ref().expect("only a small graph has a scout");
        let part =
            |all: &[u32], tile: usize| whole.members[tile].iter().map(|&variable| all[variable as usize]).collect();
        let proposals: Vec<_> =
            std::iter::once(proposal).chain(others.iter().map(|other| other.scouting.clone())).collect();
        let found = scout(whole, turn.round, best.clone(), &proposals);
        let before = std::mem::replace(best, found.clone().unwrap_or_else(|| vec![0; whole.piece.own]));
        (1..).zip(borders.iter_mut()).for_each(|(tile, border)| border.scouting = part(best, tile));
        // The others hear of a labeling a round late, and all must report the same one.
        found.map(|_| part(if before.is_empty() || borders.is_empty() { best } else { &before }, 0))
    }
}

/// Notes the candidates whose sides disagree by more than the temperature explains.
fn add_frustrated(frame: &Frame<'_>, ties: &Ties, temperature: f64, added: &mut Vec<u32>) {
    let beliefs: Vec<_> =
        (frame.first_joint..frame.net.nodes.len()).map(|joint| frame.net.total_belief(joint, 0.0)).collect();
    let mut is_added = vec![false; ties.cycles.len()];
    added.iter().for_each(|&cycle| is_added[cycle as usize] = true);
    let is_frustrated = |&i: &usize| !is_added[i] && frame.frustration(&ties.cycles[i], &beliefs) as f64 > temperature;
    added.extend((0..ties.cycles.len()).filter(is_frustrated).map(|cycle| cycle as u32));
}

/// A lane for each node. A linked node also hears the half of its links' beliefs that the other sides took.
fn round(frame: &mut Frame<'_>, seams: &[Seam<'_>]) -> Vec<u32> {
    let net = &mut frame.net;
    let mut heard = vec![0; net.scores.len()];
    for (seam, links) in seams.iter().zip(&frame.links) {
        for (i, node) in links.iter().map(|link| link.node as usize).enumerate() {
            let belief = seam.belief(i, &net.lanes[node]);
            let top = max(&belief);
            heard[net.lanes.range(node)]
                .iter_mut()
                .zip(belief)
                .for_each(|(sum, belief)| *sum = add(*sum, (belief - top) / 2));
        }
    }
    net.round(0..net.nodes.len(), &heard)
}

/// The labels of the own variables. For the rest, that is its best.
fn labels(frame: &Frame<'_>, lanes: &[u32]) -> Vec<u32> {
    let label = |node: usize| match (frame.net.lanes[node][lanes[node] as usize], frame.sources[node]) {
        (REST, Source::Variable(scores)) => argmax(scores) as u32,
        (label, _) => label,
    };
    (0..frame.piece.own).map(label).collect()
}

/// On a large graph, the best that a tile can make of its proposal and its last labels, given its neighbours' last.
fn polish(
    turn: Turn<'_>,
    piece: &Piece,
    neighbours: &[TileId],
    mut labels: Vec<u32>,
    others: &[Border],
    header: &seamline_model::graph::Header,
) -> Vec<u32> {
    if turn.round == 0 {
        return labels;
    }
    let mut heard: Vec<_> = others.iter().map(|other| other.labels.iter()).collect();
    let ghosts = piece.variables[piece.own..].iter().map(|ghost| heard[place(neighbours, ghost.tile)].next());
    labels.extend(ghosts.map(|label| label.expect("a neighbour sends a label for each of its ghosts")));
    let mut search = Search::new(piece, labels);
    if !search.is_allowed() {
        search.find_allowed(&mut Rng::with_seed(u64::from(turn.round) << 32 | u64::from(turn.tile.0)), FINDING);
    }
    search.climb(0..piece.own);
    let last = seamline_model::graph::decode_labels(header, &turn.record.output).expect("the tile's own output");
    search.fuse(&last.values);
    search.labels.truncate(piece.own);
    search.labels
}

/// Tells each neighbour the labels of its ghosts, and of the links that are at home here.
fn announce(frame: &Frame<'_>, neighbours: &[TileId], labels: &[u32], lanes: &[u32], borders: &mut [Border]) {
    let piece = frame.piece;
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
    told.into_iter()
        .for_each(|(tile, variable)| borders[place(neighbours, tile)].labels.push(labels[variable as usize]));
    for (border, links) in borders.iter_mut().zip(&frame.links) {
        let choice = |node: usize| *labels.get(node).unwrap_or(&lanes[node]);
        border.choices = links.iter().map(|link| link.is_home.then(|| choice(link.node as usize))).collect();
    }
}
