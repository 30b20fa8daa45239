//! A tile's piece as a [`FactorGraph`].
//!
//! The factor graph holds the regions that the tile owns. Its nodes are the piece's variables, then centres, then
//! joints. A ghost is a copy without scores, which a *link* ties to the variable in its home tile.
//!
//! A robust P^n region becomes a *centre* with a spoke to each member. The centre either names a label, and each member
//! that lacks it pays the cost, or gives up and pays the cap. Its best choice scores as the region does.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::width::{Score, unchanged};
use seamline_model::TileId;
use seamline_model::graph::{Piece, Region, Table};

use super::factor_graph::{FactorGraph, Kernel, Robust};
use super::lanes::REST;
use super::projection::{each_labeling, entries};
use super::scores::{Entry, widen};
use crate::ragged::Ragged;
use crate::ties::{Cycle, Joint};

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link {
    pub node: u32,
    pub is_home: bool,
}

/// A node's own scores.
#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    Variable(&'a [Entry]),
    Centre {
        cap: Entry,
    },
    /// None, and no entropy either.
    Separator,
    Nothing,
}

pub(crate) struct Subproblem<'a> {
    pub piece: &'a Piece,
    pub graph: FactorGraph<'a>,
    pub sources: Vec<Source<'a>>,
    /// For each neighbour, the links to it, in the order in which it lists them too.
    pub links: Vec<Vec<Link>>,
    /// The nodes' own scores in the factor graph's lanes, if it has multipliers.
    pub own_scores: Vec<Score>,
    /// What each link has added to its node's scores, end to end.
    pub multipliers: Vec<Score>,
    /// The node of the first joint.
    pub first_joint: usize,
    pub extra_bits: u32,
}

impl<'a> Subproblem<'a> {
    /// The piece's variables and the links between them and their copies, without any factor.
    pub fn bare(piece: &'a Piece, neighbours: &[TileId], extra_bits: u32) -> Subproblem<'a> {
        let mut graph = FactorGraph::default();
        for variable in &piece.variables {
            graph.add_node(variable.labels);
        }
        graph.tables = piece.tables.iter().map(|table| widened(table, extra_bits)).collect();
        let mut sources: Vec<_> = piece.own_scores().map(Source::Variable).collect();
        sources.resize(piece.variables.len(), Source::Nothing);

        let mut links = vec![Vec::new(); neighbours.len()];
        for region in piece.regions.iter().filter(|region| piece.is_cut(region)) {
            for &node in &region.scope {
                let home = piece.variables[node as usize].tile;
                if (home == piece.tile) != (region.owner == piece.tile) {
                    let other = if home == piece.tile { region.owner } else { home };
                    links[place(neighbours, other)].push(Link { node, is_home: home == piece.tile });
                }
            }
        }
        for links in &mut links {
            links.sort_unstable_by_key(|link| piece.variables[link.node as usize].number);
            links.dedup();
            links.iter().for_each(|link| graph.nodes[link.node as usize].links += 1);
        }
        Subproblem {
            piece,
            first_joint: graph.nodes.len(),
            graph,
            sources,
            links,
            own_scores: Vec::new(),
            multipliers: Vec::new(),
            extra_bits,
        }
    }

    /// Adds the regions that the tile owns, and the joints. Gives each owned region's first factor. A robust region that
    /// is not written out becomes a star, unless it has an `exact` form.
    pub fn add_regions(
        &mut self,
        joints: &[Joint],
        neighbours: &[TileId],
        tabulates: impl Fn(&Region) -> bool,
        exact: impl Fn(&Region) -> Option<Robust>,
    ) -> Vec<u32> {
        let piece = self.piece;
        let mut tied: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for (i, joint) in joints.iter().enumerate() {
            joint.regions.iter().for_each(|&region| tied.entry(region).or_default().push(i));
        }
        let is_dense = |region: &Region| tied.contains_key(&region.number) || tabulates(region);

        let is_star = |region: &&Region| {
            matches!(region.table, Table::Robust { .. }) && !is_dense(region) && exact(region).is_none()
        };
        let centres = piece.own_regions().filter(is_star);
        self.first_joint = self.graph.nodes.len() + centres.count();

        let mut firsts = Vec::new();
        for region in piece.own_regions() {
            firsts.push(self.graph.factors.len() as u32);
            match region.table {
                Table::Potts { cost } if !is_dense(region) => self.add_potts(&region.scope, cost),
                Table::Robust { cost, cap } if !is_dense(region) => match exact(region) {
                    Some(robust) => self.graph.add_robust(robust.widened(self.extra_bits), &region.scope),
                    None => _ = self.add_star(region, cost, cap),
                },
                _ => self.add_dense(region, tied.get(&region.number).map_or(&[], |tied| tied), joints),
            }
        }
        for joint in joints {
            let node = self.add_node(entries(joint.sizes.clone()) as u32, Source::Nothing);
            let is_home = joint.home == piece.tile;
            let others = if is_home { &joint.copies[..] } else { std::slice::from_ref(&joint.home) };
            for &other in others {
                self.links[place(neighbours, other)].push(Link { node, is_home });
                self.graph.nodes[node as usize].links += 1;
            }
        }
        firsts
    }

    pub fn add_node(&mut self, size: u32, source: Source<'a>) -> u32 {
        self.sources.push(source);
        self.graph.add_node(size)
    }

    pub fn add_potts(&mut self, ends: &[u32], cost: Entry) {
        self.graph.add_factor(Kernel::Potts(widen(cost, self.extra_bits)));
        ends.iter().for_each(|&end| self.graph.add_port(end));
    }

    /// Adds a centre, which it gives, and a spoke for each variable of the region.
    pub fn add_star(&mut self, region: &Region, cost: Entry, cap: Entry) -> u32 {
        let centre = self.add_node(self.piece.sizes(region).max().unwrap_or(1) + 1, Source::Centre { cap });
        for &member in &region.scope {
            self.graph.add_factor(Kernel::Spoke(widen(cost, self.extra_bits)));
            self.graph.add_port(member);
            self.graph.add_port(centre);
        }
        centre
    }

    fn add_dense(&mut self, region: &Region, tied: &[usize], joints: &[Joint]) {
        let sizes: Vec<u32> = self.piece.sizes(region).collect();
        let table = self.table(region);
        self.graph.add_factor(Kernel::Dense(table));
        for (place, &variable) in region.scope.iter().enumerate() {
            self.graph.add_dense_port(variable, &sizes, &[place]);
        }
        let place =
            |number: &u64| region.scope.iter().position(|&v| self.piece.variables[v as usize].number == *number);
        for &joint in tied {
            let places: Option<Vec<usize>> = joints[joint].scope.iter().map(place).collect();
            let places = places.expect("a joint is over some of its regions' variables");
            self.graph.add_dense_port((self.first_joint + joint) as u32, &sizes, &places);
        }
    }

    /// A region's place among the factor graph's tables. A structured one is written out.
    pub fn table(&mut self, region: &Region) -> u32 {
        if let Table::Dense(table) = region.table {
            return table;
        }
        let (sizes, mut table): (Vec<u32>, _) = (self.piece.sizes(region).collect(), Vec::new());
        let entry = |labels: &[u32]| region.table.entry(&[], sizes.iter().copied(), labels);
        each_labeling(&sizes, |labels| table.push(widen(entry(labels), self.extra_bits)));
        self.add_table(table)
    }

    pub fn add_table(&mut self, table: Vec<Score>) -> u32 {
        self.graph.tables.push(table.into());
        self.graph.tables.len() as u32 - 1
    }

    pub fn add_cycle(&mut self, cycle: &Cycle) {
        let table = self.add_table(vec![0; entries(cycle.sizes.clone()) as usize]);
        self.graph.add_factor(Kernel::Dense(table));
        for (joint, places) in &cycle.sides {
            self.graph.add_dense_port((self.first_joint + joint) as u32, &cycle.sizes, places);
        }
    }

    /// A lane for every label of every node that is in use.
    pub fn all_lanes(&self) -> Ragged<u32> {
        let mut lanes = Ragged::default();
        for (i, node) in self.graph.nodes.iter().enumerate() {
            if self.is_idle(i) { lanes.push([REST]) } else { lanes.push(0..node.size) }
        }
        lanes
    }

    /// The nodes that are in use.
    pub fn in_order(&self) -> Vec<usize> {
        (0..self.graph.nodes.len()).filter(|&node| !self.is_idle(node)).collect()
    }

    /// Whether a node is a ghost that only other tiles' regions hold.
    pub fn is_idle(&self, node: usize) -> bool {
        (self.piece.own..self.piece.variables.len()).contains(&node) && self.graph.nodes[node].links == 0
    }

    /// The nodes' own scores in these lanes.
    pub fn scores(&self, lanes: &Ragged<u32>) -> Vec<Score> {
        let mut scores = Vec::with_capacity(lanes.items.len());
        for (node, (lanes, &source)) in lanes.iter().zip(&self.sources).enumerate() {
            if !self.own_scores.is_empty() && self.graph.lanes[node] == *lanes {
                scores.extend(&self.own_scores[self.graph.lanes.range(node)]);
                continue;
            }
            let widened = |score| widen(score, self.extra_bits);
            scores.extend(lanes.iter().map(|&label| match source {
                Source::Variable(scores) if label == REST => widened(best_outside(scores, &lanes[..lanes.len() - 1])),
                Source::Variable(scores) => widened(scores[label as usize]),
                Source::Centre { cap } if label == 0 => widened(-cap),
                Source::Centre { .. } | Source::Separator | Source::Nothing => 0,
            }));
        }
        scores
    }
}

/// The best score of the labels other than these.
fn best_outside(scores: &[Entry], labels: &[u32]) -> Entry {
    let (mut best, mut start) = (seamline_model::graph::FORBIDDEN, 0);
    for end in labels.iter().map(|&label| label as usize).chain([scores.len()]) {
        (best, start) = (best.max(crate::scores::max(&scores[start..end])), end + 1);
    }
    best
}

fn widened(table: &[Entry], extra_bits: u32) -> Cow<'_, [Score]> {
    let copy = || table.iter().map(|&entry| widen(entry, extra_bits)).collect();
    unchanged(table).filter(|_| extra_bits == 0).map_or_else(copy, Cow::Borrowed)
}

/// A tile's place among the neighbours, which is that of its border.
pub(crate) fn place(neighbours: &[TileId], tile: TileId) -> usize {
    neighbours.binary_search(&tile).expect("tiles that share a node are neighbours")
}
