//! Which labels are in play.
//!
//! A variable with many labels and only Potts and robust regions starts with its few best labels, its neighbours' best,
//! and those that its links speak for. The [rest](crate::lanes) is an optimist, so as long as it does not win, nothing
//! has been lost. Where it wins, the palette grows.

use super::super::width::FORBIDDEN;

use super::super::lanes::{REST, has_rest, rest_of};
use super::super::subproblem::{Source, Subproblem};

use super::super::scores::best;
use super::super::seam::Seam;
use crate::ragged::Ragged;

/// A node with no more labels than this has them all in play.
pub(super) const FEW_LABELS: u32 = 12;
/// How many of its best labels a variable starts with, and how many of those it lends to its neighbours.
const OWN: usize = 3;
const LENT: usize = 1;

/// The most lanes that pruned nodes may have at so many ports and nodes together.
pub(super) fn lanes_max(ends: u64) -> u64 {
    (16 * ends).max(6 << 20)
}

pub(super) struct Palettes {
    is_pruned: Vec<bool>,
}

impl Palettes {
    pub fn new(subproblem: &Subproblem<'_>) -> Palettes {
        let graph = &subproblem.graph;

        let is_pruned = |node: usize| {
            let has_many = graph.nodes[node].size > FEW_LABELS && node < subproblem.first_joint;
            subproblem.is_idle(node) || (has_many && !graph.ports_at(node).any(|port| graph.is_dense(port)))
        };
        Palettes { is_pruned: (0..graph.nodes.len()).map(is_pruned).collect() }
    }

    /// The lanes with which a round begins. They include those that the factor graph has.
    pub fn opening(&self, subproblem: &Subproblem<'_>, seams: &[Seam<'_>]) -> Ragged<u32> {
        let (mut wanted, mut lent) = (Vec::new(), Vec::new());
        for (seam, links) in seams.iter().zip(&subproblem.links).filter(|(seam, _)| seam.is_open()) {
            for (i, link) in links.iter().enumerate().filter(|(_, link)| self.is_pruned[link.node as usize]) {
                for (lanes, values) in [seam.own.get(i), seam.other.get(i)] {
                    let rest = rest_of(lanes, values).unwrap_or(FORBIDDEN);
                    let above = lanes.iter().zip(values).filter(|&(_, &value)| value > rest);
                    wanted.extend(above.map(|(&label, _)| (link.node, label)));
                }
                let lanes = seam.other.get(i).0;
                lent.extend(
                    best(&seam.belief(i, lanes), LENT).into_iter().map(|lane| (link.node, lanes[lane as usize])),
                );
            }
        }
        let is_fresh = subproblem.graph.messages.is_empty();
        for (node, source) in (0..).zip(&subproblem.sources).filter(|_| is_fresh) {
            if let Source::Variable(scores) = source {
                let own = crate::scores::best(scores, OWN);
                wanted.extend(own.iter().map(|&label| (node, label)));
                lent.extend(own.iter().take(LENT).map(|&label| (node, label)));
            }
        }
        for &(node, label) in lent.iter().filter(|&&(_, label)| label != REST) {
            let pruned = neighbours(subproblem, node as usize).filter(|&other| self.is_pruned[other]);
            wanted.extend(pruned.map(|other| (other as u32, label + shift(subproblem, other))));
        }
        self.lanes(subproblem, &wanted)
            .or_else(|| self.lanes(subproblem, &[]))
            .expect("the lanes that a graph has are within its means")
    }

    /// More lanes for the nodes whose rest leads, if there are any; and those nodes and their neighbours.
    pub fn grown(&self, subproblem: &Subproblem<'_>) -> Option<(Ragged<u32>, Vec<usize>)> {
        let graph = &subproblem.graph;
        let favourite = |node: usize| graph.lanes[node][graph.nodes[node].favourite as usize];
        let (mut wanted, mut nearby) = (Vec::new(), Vec::new());
        let rest_leads = |&node: &usize| graph.nodes[node].last_leads && has_rest(&graph.lanes[node]);
        for node in (0..graph.nodes.len()).filter(rest_leads) {
            nearby.extend(neighbours(subproblem, node).chain([node]));
            if let Source::Variable(scores) = subproblem.sources[node] {
                let count = graph.lanes[node].len() * 3 / 2 + OWN;
                wanted.extend(crate::scores::best(scores, count).into_iter().map(|label| (node as u32, label)));
            }
            // A node without scores has no labels of its own to try, so it takes all of its neighbours'.
            let has_scores = matches!(subproblem.sources[node], Source::Variable(_));
            for other in neighbours(subproblem, node) {
                let labels = graph.lanes[other].iter().filter(|&&label| !has_scores || label == favourite(other));
                let labels = labels
                    .filter(|&&label| label != REST)
                    .filter_map(|label| label.checked_sub(shift(subproblem, other)));
                wanted.extend(labels.map(|label| (node as u32, label + shift(subproblem, node))));
            }
        }
        nearby.sort_unstable();
        nearby.dedup();
        let lanes = (!wanted.is_empty()).then(|| self.lanes(subproblem, &wanted))??;
        (lanes != graph.lanes).then_some((lanes, nearby))
    }

    /// The lanes that the factor graph has, and those that are wanted. `None` if they are too many.
    fn lanes(&self, subproblem: &Subproblem<'_>, wanted: &[(u32, u32)]) -> Option<Ragged<u32>> {
        let graph = &subproblem.graph;
        let wanted = Ragged::grouped(graph.nodes.len(), wanted.iter().copied());
        let (mut lanes, mut labels) = (Ragged::default(), Vec::new());
        for (i, node) in graph.nodes.iter().enumerate() {
            labels.clear();
            if self.is_pruned[i] && !subproblem.is_idle(i) {
                let had = if i < graph.lanes.len() { &graph.lanes[i] } else { &[][..] };
                labels.extend(had.iter().chain(&wanted[i]).filter(|&&label| label < node.size));
                labels.extend(0..shift(subproblem, i));
                labels.sort_unstable();
                labels.dedup();
            }
            if self.is_pruned[i] && labels.len() + 1 < node.size as usize {
                lanes.push(labels.iter().copied().chain([REST]));
            } else {
                lanes.push(0..node.size);
            }
        }
        let ends = |node: usize| if self.is_pruned[node] { graph.ports_of[node].len() + 1 } else { 0 };
        let used: usize = (0..lanes.len()).map(|node| ends(node) * lanes[node].len()).sum();
        let all_ends: usize = (0..lanes.len()).map(ends).sum();
        (used as u64 <= lanes_max(all_ends as u64)).then_some(lanes)
    }
}

/// A centre's labels are its members' plus one.
fn shift(subproblem: &Subproblem<'_>, node: usize) -> u32 {
    matches!(subproblem.sources[node], Source::Centre { .. }).into()
}

/// The nodes across a node's Potts tables and spokes.
fn neighbours(subproblem: &Subproblem<'_>, node: usize) -> impl Iterator<Item = usize> {
    let graph = &subproblem.graph;
    graph.ports_at(node).filter(|&port| !graph.is_dense(port)).map(|port| graph.node_of(graph.opposite(port)))
}
