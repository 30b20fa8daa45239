//! Where a label's surplus is to go, across the tiles of a blank.
//!
//! A deficit gives off a *scent*, which grows with its size, spreads against the arcs that have room, and fades at each
//! seam. A tile first fills its own deficits, and sends what is left to the seams where the scent is strongest. This is
//! the region discharge of Shekhovtsov and Hlavac (2013): a flow crosses a tile in a round, where by sweeps alone it
//! would wander. A scent is only advice. A stale one sends surplus the wrong way, which lowers no bound.
//!
//! Scents also tell labels. An edge with room for a label charges something unless the label spreads along it. So once
//! no surplus can move, a pixel that reaches a deficit has its label in every labeling that meets the bound.

use std::cmp::Reverse;

use seamline_model::{Label, Side};
use serde::{Deserialize, Serialize};

use crate::network::{Network, is_open};
use crate::simd::Word;
use crate::subproblem::{AlongSeams, Subproblem, level_sets};

/// The labels that a tile routes in a round.
pub(crate) const ROUTES_MAX: usize = 3;

/// A scent tells a label if it is this much stronger than any other that lasts.
const CLEAR_LEAD: u8 = 8;

/// What flows: a label, with those near it in one of its [`level_sets`]. Under Potts it has one, of itself alone.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Cargo {
    label: Label,
    level: u8,
}

/// What a border tells of the flows behind it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Routes {
    /// For some cargoes, the scent at this side's pixel of each edge. 0 if it reaches no deficit.
    scents: Vec<(Cargo, Vec<u8>)>,
    /// For each edge, the label that they tell for that pixel.
    pub leaders: Vec<Option<Label>>,
}

/// By [`Side`]: what the neighbours have told a tile, and what it told them in its last round.
#[derive(Default)]
pub(crate) struct News {
    pub heard: [Routes; 4],
    pub told: [Routes; 4],
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.scents().next().is_none()
    }

    fn scents(&self) -> impl Iterator<Item = (Side, Cargo, &[u8])> {
        let sides = Side::ALL.into_iter().zip(&self.heard);
        sides.flat_map(|(side, routes)| routes.scents.iter().map(move |(cargo, scents)| (side, *cargo, &scents[..])))
    }
}

impl Routes {
    /// When a deficit is filled or cut off, its scent echoes between tiles for a while, and fades by one a round.
    /// Only a scent that has not faded since it was last `told` tells a label.
    fn new(mut scents: Vec<(Cargo, Vec<u8>)>, told: &Routes) -> Routes {
        scents.retain(|(_, scents)| scents.iter().any(|&scent| scent > 1));
        let leader = |edge: usize| {
            let (mut best, mut second) = ((0, 0), 0);
            for (cargo, scent) in scents.iter().map(|(cargo, scents)| (*cargo, scents[edge])) {
                let has_faded = |(other, before): &(Cargo, Vec<u8>)| *other == cargo && before[edge] > scent + 1;
                if cargo.level == 0 && !told.scents.iter().any(has_faded) {
                    second = second.max(scent.min(best.1));
                    best = if scent > best.1 { (cargo.label, scent) } else { best };
                }
            }
            (best.1 >= second + CLEAR_LEAD).then_some(best.0)
        };
        Routes { leaders: (0..scents.first().map_or(0, |(_, scents)| scents.len())).map(leader).collect(), scents }
    }
}

/// A deficit twice as large draws surplus from two seams further. Sweeps leave crumbs of deficit everywhere, and a flow
/// that turned aside for each would never arrive.
fn scent(deficit: i64) -> u8 {
    (deficit as u128).pow(2).checked_ilog2().map_or(0, |bits| bits as u8 + 1)
}

/// Moves the labels that are most wanted, here or beyond, through the blocks that are awake or that a scent reaches.
/// These must then be swept. Where `labels` gain by following a scent, they do.
pub(crate) fn route<W: Word>(subproblem: &mut Subproblem<'_, W>, news: &News, labels: &mut [Label]) -> [Routes; 4] {
    for (side, _, scents) in news.scents() {
        for block in subproblem.blocks.iter_mut().filter(|block| block.rims[side as usize].is_some()) {
            block.is_awake |= scents[block.offset(side)..][..block.length(side)].iter().any(|&scent| scent > 1);
        }
    }
    let deficits =
        if subproblem.units.penalty.is_potts() { subproblem.make_way() } else { subproblem.make_way_for_sets() };
    let mut strongest = deficits.map(scent);
    for (_, Cargo { label, .. }, scents) in news.scents() {
        let beyond = scents.iter().max().map_or(0, |scent| scent - 1);
        strongest[label as usize] = strongest[label as usize].max(beyond);
    }
    let mut wanted: Vec<Label> = (0..=Label::MAX).filter(|&label| strongest[label as usize] > 0).collect();
    wanted.sort_by_key(|&label| Reverse(strongest[label as usize]));
    wanted.truncate(ROUTES_MAX);

    let mut along = Side::ALL.map(|_| Vec::new());
    for label in wanted {
        for (level, set) in (0..).zip(level_sets(subproblem.units, label)) {
            let cargo = Cargo { label, level };
            let scents = discharge(subproblem, cargo, &set, news);
            let proposal: Vec<_> = labels
                .iter()
                .zip(&scents)
                .map(|(&old, &scent)| if scent > 1 && !set.contains(&old) { label } else { old })
                .collect();
            subproblem.fuse(labels, &proposal);
            for (side, along) in Side::ALL.into_iter().zip(&mut along) {
                along.push((
                    cargo,
                    subproblem.along(side).map(|(y, x)| scents[y * subproblem.rect.width + x]).collect(),
                ));
            }
        }
    }
    Side::ALL.map(|side| Routes::new(std::mem::take(&mut along[side as usize]), &news.told[side as usize]))
}

/// An edge of a seam, beyond which a label is wanted.
struct Exit {
    scent: u8,
    pixel: (usize, usize),
    side: usize,
    edge: usize,
    /// What it can still carry.
    room: i32,
}

/// Moves one cargo's surplus, and returns its scent at each pixel.
fn discharge<W: Word>(subproblem: &mut Subproblem<'_, W>, cargo: Cargo, set: &[Label], news: &News) -> Vec<u8> {
    let is_potts = subproblem.units.penalty.is_potts();
    let ((before, rooms), floors) =
        if is_potts { (subproblem.network(cargo.label), Default::default()) } else { subproblem.network_of_set(set) };
    let mut exits = Vec::new();
    for (side, _, scents) in news.scents().filter(|&(_, other, _)| other == cargo) {
        for (edge, (pixel, &scent)) in subproblem.along(side).zip(scents).enumerate() {
            let (side, scent) = (side as usize, scent.saturating_sub(1));
            exits.push(Exit { scent, pixel, side, edge, room: rooms[side][edge] });
        }
    }
    exits.retain(|exit| exit.scent > 0 && exit.room > 0);
    exits.sort_by_key(|exit| Reverse(exit.scent));

    let mut network = before.clone();
    network.drain();
    exits.chunk_by_mut(|a, b| a.scent == b.scent).for_each(|exits| drain_through(&mut network, exits));
    let mut left: AlongSeams = rooms.each_ref().map(|rooms| vec![0; rooms.len()]);
    exits.iter().for_each(|exit| left[exit.side][exit.edge] = rooms[exit.side][exit.edge] - exit.room);
    if is_potts {
        subproblem.carry(cargo.label, [&before, &network], &left);
    } else {
        subproblem.carry_set(set, [&before, &network], &left, &floors);
    }
    let cap = |exit: &Exit| subproblem.strengths([exit.pixel].into_iter(), Side::ALL[exit.side])[0] as i32;
    network
        .scents(scent, exits.iter().filter(|exit| is_open(exit.room, cap(exit))).map(|exit| (exit.pixel, exit.scent)))
}

/// For a while, each exit is a deficit as large as its room.
fn drain_through(network: &mut Network, exits: &mut [Exit]) {
    // No surplus is left where there is still a way to a deficit.
    let open: Vec<_> = exits.iter_mut().filter(|exit| !network.reaches_deficit(exit.pixel)).collect();
    if open.is_empty() {
        return;
    }
    open.iter().for_each(|exit| network[exit.pixel].surplus -= exit.room);
    network.drain();
    for exit in open {
        exit.room = (-network[exit.pixel].surplus).clamp(0, exit.room);
        network[exit.pixel].surplus += exit.room;
    }
}
