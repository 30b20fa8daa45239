//! What a tile's round leaves behind, and the partial sums that follow from it and its neighbours' borders.

use seamline_model::TileId;
use seamline_model::graph::{Piece, Region, Table, Variable};
use seamline_model::report::Digest;
use serde::{Deserialize, Serialize};

use super::super::lanes::lane_of;
use super::super::projection::each_labeling;
use super::super::scores::{Entry, is_forbidden};
use super::super::seam::Seam;
use super::super::search::entry;
use super::super::subproblem::place;
use super::super::vectors::Vectors;
use super::policy::PartialSums;

/// One tile's side of a seam.
#[derive(Default, Serialize, Deserialize)]
pub struct Border {
    pub messages: Vectors,
    /// For each link, the label that this side gave its node.
    pub choices: Vec<Choice>,
    /// The labels of the variables that are ghosts on the other side, rising in number.
    pub labels: Vec<u32>,
    /// To a district's searcher, a proposal for all of the tile's piece. From it, advice for the other tile's own
    /// variables, once it has any.
    pub search_labels: Vec<u32>,
    /// To the searcher, that the tile has too much of the gap. From it, that it has searched in this round.
    pub is_searching: bool,
}

/// A label or the rest, and whether the node is at home, in one small number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Choice(u64);

impl Choice {
    pub fn new(label: u32, is_home: bool) -> Choice {
        Choice(2 * u64::from(label.wrapping_add(1)) + u64::from(is_home))
    }

    pub fn label(self) -> u32 {
        ((self.0 / 2) as u32).wrapping_sub(1)
    }

    fn is_home(self) -> bool {
        self.0 % 2 == 1
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Note {
    /// The partial sums, but for links and for regions with ghosts.
    pub sums: PartialSums,
    pub pending: Vec<Pending>,
    pub rows: Vec<Vec<Entry>>,
}

/// An owned region with ghosts, whose entry waits for their labels. A dense table is cut down to the own labels' row.
#[derive(Serialize, Deserialize)]
pub struct Pending {
    table: Table,
    own_labels: Vec<u32>,
    ghosts: Vec<Ghost>,
}

/// Where a ghost's label will be told: on which seam, and at which place among that seam's labels.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ghost {
    seam: u32,
    place: u32,
    labels: u32,
}

impl Note {
    /// Adds up what the tile owns, given the labels of its own variables.
    pub fn new(piece: &Piece, neighbours: &[TileId], own_labels: &[u32], output: &[u8]) -> Note {
        let sums = PartialSums {
            ceiling: piece.ceiling,
            digest: Digest::of(&piece.tile.0.to_le_bytes(), output),
            ..PartialSums::default()
        };
        let mut note = Note { sums, ..Note::default() };
        let mut labels = own_labels.to_vec();
        labels.resize(piece.variables.len(), 0);
        piece.own_scores().zip(own_labels).for_each(|(scores, &label)| note.sums.count(scores[label as usize]));

        let mut counts = vec![0; neighbours.len()];
        let address = |ghost: &Variable| {
            let seam = place(neighbours, ghost.tile);
            counts[seam] += 1;
            Ghost { seam: seam as u32, place: counts[seam] - 1, labels: ghost.labels }
        };
        let addresses: Vec<_> = piece.variables[piece.own..].iter().map(address).collect();
        for region in piece.own_regions() {
            if piece.is_cut(region) {
                note.defer(piece, region, &addresses, &mut labels);
            } else {
                note.sums.count(entry(piece, region, &labels));
            }
        }
        note
    }

    fn defer(&mut self, piece: &Piece, region: &Region, addresses: &[Ghost], labels: &mut [u32]) {
        let (own, ghosts): (Vec<usize>, Vec<usize>) =
            region.scope.iter().map(|&v| v as usize).partition(|&v| v < piece.own);
        let mut pending = Pending {
            table: region.table,
            own_labels: own.iter().map(|&variable| labels[variable]).collect(),
            ghosts: ghosts.iter().map(|&ghost| addresses[ghost - piece.own]).collect(),
        };
        if let Table::Dense(_) = region.table {
            let (sizes, mut row): (Vec<u32>, _) =
                (pending.ghosts.iter().map(|ghost| ghost.labels).collect(), Vec::new());
            each_labeling(&sizes, |chosen| {
                ghosts.iter().zip(chosen).for_each(|(&ghost, &label)| labels[ghost] = label);
                row.push(entry(piece, region, labels));
            });
            (pending.table, pending.own_labels) = (Table::Dense(self.rows.len() as u32), Vec::new());
            self.rows.push(row);
        }
        self.pending.push(pending);
    }

    /// Completes a tile's sums with its links, and with the regions that waited for its neighbours' labels.
    pub fn complete(self, own: &[Border], others: &[Border], extra_bits: u32) -> PartialSums {
        let Note { mut sums, pending, rows } = self;
        for Pending { table, own_labels: mut labels, ghosts } in pending {
            labels.extend(ghosts.iter().map(|ghost| others[ghost.seam as usize].labels[ghost.place as usize]));
            sums.count(table.entry(&rows, ghosts.iter().map(|ghost| ghost.labels), &labels));
        }
        let mut local_gap = sums.bound - (sums.score << extra_bits);
        for (own, other) in own.iter().zip(others) {
            let seam = Seam { own: &own.messages, other: &other.messages };
            for (link, (here, there)) in own.choices.iter().zip(&other.choices).enumerate() {
                let label = if here.is_home() { here } else { there }.label();
                let sent = |messages: &Vectors| {
                    let (lanes, values) = messages.get(link);
                    i128::from(values[lane_of(lanes, label)])
                };
                let term = seam.term(link);
                sums.is_infeasible |= is_forbidden(term);
                sums.bound += if here.is_home() { term.into() } else { 0 };
                local_gap += sent(seam.own) + (i128::from(term) - sent(seam.own) - sent(seam.other)) / 2;
            }
        }
        sums.is_searching = own.iter().chain(others).any(|border| border.is_searching);
        sums.local_gap = if sums.violations > 0 { f64::MAX } else { local_gap.max(0) as f64 };
        sums.energy = ((sums.ceiling - sums.score).max(0) << extra_bits) as f64;
        sums
    }
}
