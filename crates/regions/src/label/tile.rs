//! A tile's round: whether it wakes, and the record that it leaves.

use bytes::Bytes;
use seamline_model::graph::{Piece, encode_labels};
use seamline_model::{InputError, Program, Record, Step, TileId, Turn, codec};

use super::judge::{Directive, Tally};
use super::record::{Border, Choice, Note};
use super::rounding::Rounding;
use super::settle::{Effort, Kept};
use super::{Labeling, scout};
use crate::cycles;
use crate::frame::{Frame, place};
use crate::seam::{Seam, decode_borders};
use crate::ties::{self, Ties};

/// What a round asks of a tile.
#[derive(Clone, Copy)]
pub(super) struct Orders {
    directive: Directive,
    /// The tile's tally of the round before.
    last: Tally,
}

impl Labeling {
    /// `None` if the tile sleeps: on a large graph, while its part of the gap is within the tolerance.
    pub(super) fn orders(&self, turn: Turn<'_>) -> Option<Orders> {
        let (directive, last): (Directive, Tally) = (codec::decode(turn.directive), codec::decode(turn.tally));
        let limit = 0.9 * self.judge.config.tolerance / f64::from(1 << directive.squeeze);
        let is_needed =
            self.whole.is_some() || turn.round <= 1 || directive.temperature > 0.0 || last.temperature > 0.0;
        (is_needed || last.slack > limit * last.energy).then_some(Orders { directive, last })
    }

    pub(super) fn run(&self, turn: Turn<'_>, orders: Orders) -> Result<Step, InputError> {
        let (piece, neighbours) = (self.graph.read(turn.tile)?, self.neighbours(turn.tile));
        let [own, others]: [Vec<Border>; 2] =
            [&turn.record.borders[..], turn.inbox].map(|all| decode_borders(all, neighbours.len()));
        let seams: Vec<_> =
            own.iter().zip(&others).map(|(own, other)| Seam { own: &own.offers, other: &other.offers }).collect();
        let (mut kept, ties): (Kept, _) = (codec::decode(turn.state), self.ties(&piece));
        let (temperature, state_bytes) = (orders.directive.temperature, self.limits.needs.state_bytes);
        let effort = Effort { temperature, round: turn.round, is_alone: self.tiles() == 1, state_bytes };

        let mut frame = Frame::bare(&piece, &neighbours, self.judge.extra_bits);
        frame.add_regions(&ties.joints, &neighbours, |_| false);
        let sweeps = kept.settle(&mut frame, &ties, &seams, effort);
        if orders.directive.tightens {
            kept.add_frustrated(&frame, &ties, temperature);
        }

        let rounding = Rounding { turn, neighbours: &neighbours, others: &others, has_scout: self.whole.is_some() };
        let mut chosen = rounding.round(&mut frame, &seams);
        let mut borders: Vec<Border> = neighbours.iter().map(|_| Border::default()).collect();
        let answer = match &self.whole {
            Some(whole) => scout::consult(whole, turn, &chosen[..piece.own], &others, &mut kept.best, &mut borders),
            None => Some(rounding.polish(&piece, &chosen, self.graph.header())),
        };
        if let Some(answer) = &answer {
            chosen[..piece.own].copy_from_slice(answer);
        }
        announce(&frame, &neighbours, &chosen, &mut borders);
        let output = encode_labels(&piece, &chosen[..piece.own]);
        let mut note = Note::new(&piece, &neighbours, &chosen[..piece.own], &output);
        let bound = self.offer(&frame, orders, &note.sums, &mut borders);

        let borders: Vec<Bytes> = borders.iter().map(codec::encode).collect();
        note.sums = Tally {
            bound: bound.unwrap_or(0),
            is_infeasible: answer.is_none() || bound.is_none(),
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
        let record = Record { borders, note: codec::encode(&note), output };
        Ok(Step { record, state: kept.into_state(frame, state_bytes), ..Step::default() })
    }

    /// The user's child regions, then the sides of cycles. On a large graph those lie within one tile's own regions.
    fn ties(&self, piece: &Piece) -> Ties {
        let mut ties = Ties { joints: ties::children(piece), cycles: Vec::new() };
        let added = match self.whole {
            None if self.judge.config.tighten => cycles::plan(piece, piece.own_regions()).remove(&piece.tile),
            _ => self.ties.get(&piece.tile).cloned(),
        };
        if let Some(Ties { joints, mut cycles }) = added {
            cycles.iter_mut().flat_map(|cycle| &mut cycle.sides).for_each(|side| side.0 += ties.joints.len());
            ties.joints.extend(joints);
            ties.cycles = cycles;
        }
        ties
    }

    /// Makes the offers, and gives the tile's part of the bound but for its links. `None` if nothing is allowed.
    fn offer(&self, frame: &Frame<'_>, orders: Orders, sums: &Tally, borders: &mut [Border]) -> Option<i128> {
        // Offers are rounded by so little that all of them together cannot cost a tenth of the tolerance.
        let energy = ((sums.ceiling - sums.score) << frame.extra_bits) as f64;
        let links = frame.links.iter().map(Vec::len).sum::<usize>();
        let mut grain = self.judge.config.tolerance.min(1e-3) * energy / (16 * (links + frame.piece.own)) as f64;
        if orders.directive.temperature > 0.0 {
            grain = grain.min(orders.directive.temperature / 4096.0);
        }
        let lanes_max = self.limits.offered_lanes.map_or(usize::MAX, |lanes| (lanes as usize / links.max(1)).max(2));
        let (offers, linked) = frame.offers(grain, lanes_max);
        borders.iter_mut().zip(offers).for_each(|(border, offers)| border.offers = offers);
        Some(linked? + frame.net.dual(0.0, |node| frame.net.nodes[node].links == 0)?)
    }
}

/// Tells each neighbour the labels of its ghosts, and of the links' nodes.
fn announce(frame: &Frame<'_>, neighbours: &[TileId], labels: &[u32], borders: &mut [Border]) {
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
    for (tile, variable) in told {
        borders[place(neighbours, tile)].labels.push(labels[variable as usize]);
    }
    for (border, links) in borders.iter_mut().zip(&frame.links) {
        border.choices = links.iter().map(|link| Choice::new(labels[link.node as usize], link.is_home)).collect();
    }
}
