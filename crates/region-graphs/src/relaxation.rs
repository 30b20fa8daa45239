//! The convex relaxation at a temperature, with a counting number for each variable and region. The default is 1.
//!
//! ```text
//! dual = max over agreeing beliefs b of  sum over regions r of  <b_r, table_r> + T * count_r * entropy(b_r)
//! ```
//!
//! A node that several tiles share splits its counting number with its copies, so the problem is the same for any
//! tiles. Every tile must run in every round: then both ends of a link use the same multiplier, and from round 1 on the
//! tiles' duals add up to a bound on T log Z. Counts that do not cover a variable are topped up to 1.

use std::collections::BTreeMap;

use seamline_model::graph::{Header, Piece, Region, Score, Table};
use seamline_model::{Needs, TileId};
use serde::{Deserialize, Serialize};

use crate::factor_graph::{Factor, FactorGraph, Kernel, Robust, Scratch};
use crate::projection::{each_labeling, entries};
use crate::scores::{Heat, distance, extra_bits};
use crate::seam::Seam;
use crate::subproblem::{Link, Subproblem};
use crate::ties::{self, Joint};
use crate::vectors::{LANE_BYTES, Vectors};

/// A count of 0 is taken as this: without any entropy, message passing need not reach the optimum.
const COUNT_MIN: f64 = 0.01;
/// A robust region with no more entries than this is written out, which makes its beliefs exact.
const ROBUST_ENTRIES_MAX: u64 = 1 << 10;
/// The most work in an exact message of a larger one. It cannot follow a budget, which would depend on the tiles.
const ROBUST_WORK_MAX: u64 = 1 << 20;
/// Messages are rounded to this share of the temperature.
pub(crate) const GRAIN: f64 = 1.0 / (1u64 << 22) as f64;

/// One round of one tile. Its scores may differ from the last round's, but not what they forbid.
#[derive(Clone, Copy)]
pub struct Visit<'a> {
    /// The tile's part of the graph.
    pub piece: &'a Piece,
    /// The tile's neighbours, in rising order.
    pub neighbours: &'a [TileId],
    /// The scores count units of 2^-this.
    pub fraction_bits: u32,
    /// Above 0, in the model's own units.
    pub temperature: f64,
    /// Passes there and back. With 0 the tile's messages stay as they are.
    pub sweeps: u32,
    /// What the last round gave; empty in round 0.
    pub messages: &'a [Score],
    /// The same.
    pub borders: &'a [Border],
    /// The neighbours' borders of the last round; none in round 0.
    pub inbox: &'a [Border],
}

/// What a round gives. The beliefs are the derivatives of the dual by the scores, converged or not.
#[derive(Clone, Debug)]
pub struct Relaxed {
    /// For the next round.
    pub messages: Vec<Score>,
    /// One for each neighbour.
    pub borders: Vec<Border>,
    /// The tile's part of the dual, in the model's own units. `None` if no labeling is allowed.
    pub dual: Option<f64>,
    /// The belief in each label of each own variable, end to end.
    pub variables: Vec<f32>,
    /// For each region that the tile owns, in their order.
    pub regions: Vec<RegionBelief>,
    /// Whether some robust region is summed over its common label.
    pub has_stars: bool,
    /// For each own variable, the most that a region or a copy disputes its belief in any label.
    pub disagreement: Vec<f32>,
    /// The most of that at any node: copies and child regions too.
    pub worst_disagreement: f32,
}

/// What is believed of a region.
#[derive(Clone, Debug, PartialEq)]
pub enum RegionBelief {
    /// The belief in each entry of a dense table.
    Entries(Vec<f32>),
    /// How often a Potts or robust region is expected to charge its cost, and its cap.
    Charges {
        /// For a Potts table, the belief that its labels differ.
        cost: f64,
        /// For a Potts table, 0.
        cap: f64,
    },
}

/// What a tile tells one neighbour.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Border {
    messages: Vectors,
    /// The counting number of each copy on the other side.
    counts: Vec<f64>,
}

/// What [`relax`] needs for any tile of a graph. A link of a robust region has two messages.
pub fn relax_needs(header: &Header) -> Needs {
    let piece = header.largest;
    let written_out = (piece.links - 2 * piece.regions.min(piece.links / 2)).min(piece.regions) * ROBUST_ENTRIES_MAX;
    let lanes = 2 * piece.link_labels + piece.links + piece.labels;
    let state_bytes = LANE_BYTES * lanes + 16;
    Needs {
        workspace_bytes: piece.bytes()
            + 16 * (piece.entries + written_out)
            + 24 * lanes
            + 400 * piece.links
            + state_bytes,
        state_bytes,
        border_bytes: 2 * LANE_BYTES * piece.cut_link_labels + 32 * piece.cut_links + 1024,
        tile_micros: lanes + piece.regions * piece.table_max,
        ..Needs::default()
    }
}

/// Runs a round of a tile.
pub fn relax(visit: Visit<'_>) -> Relaxed {
    relax_for(Purpose::Learning, visit, extra_bits(visit.fraction_bits))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// It needs the regions' beliefs. In its objective, a large robust region has its common label as a latent variable.
    Learning,
    /// They need the variables' beliefs alone, under the regions as they were given.
    Marginals,
}

/// The same, with messages that have so many more bits than the scores.
pub(crate) fn relax_for(purpose: Purpose, visit: Visit<'_>, extra_bits: u32) -> Relaxed {
    let Visit { piece, neighbours, borders: own, inbox: others, .. } = visit;
    let nothing = Border::default();
    let seam =
        |i| Seam { own: &own.get(i).unwrap_or(&nothing).messages, other: &others.get(i).unwrap_or(&nothing).messages };
    let seams: Vec<_> = (0..neighbours.len()).map(seam).collect();
    let (mut subproblem, joints) = (Subproblem::bare(piece, neighbours, extra_bits), ties::children(piece));
    let is_small = |region: &Region| {
        matches!(region.table, Table::Robust { .. }) && entries(piece.sizes(region)) <= ROBUST_ENTRIES_MAX
    };
    let exact = |region: &Region| Robust::of(piece, region, ROBUST_WORK_MAX).filter(|_| purpose == Purpose::Marginals);
    let firsts = subproblem.add_regions(&joints, neighbours, is_small, exact);
    subproblem.graph.connect();
    let counts = share_counts(&mut subproblem, &firsts, &joints, others);
    subproblem.set_lanes(subproblem.all_lanes(), &seams);
    subproblem.graph.resume(visit.messages.to_vec());

    let unit = (1u128 << (visit.fraction_bits + subproblem.extra_bits)) as f64;
    let temperature = visit.temperature * unit;
    subproblem.graph.sweep_warm(&subproblem.in_order(), visit.sweeps, temperature);

    let messages = subproblem.seam_messages(GRAIN * temperature, usize::MAX).0.into_iter().zip(counts);
    let borders: Vec<Border> = messages.map(|(messages, counts)| Border { messages, counts }).collect();

    let heat = |count: f64| Heat::new(temperature * count);
    let (mut beliefs, mut disagreement) =
        (vec![Vec::new(); subproblem.graph.nodes.len()], vec![0.0; subproblem.graph.nodes.len()]);
    for node in subproblem.in_order() {
        beliefs[node] = subproblem.graph.node_probabilities(node, heat(subproblem.graph.nodes[node].count));
        disagreement[node] = subproblem.graph.disagreement(node, temperature, &beliefs[node]) as f32;
    }
    for ((seam, links), border) in seams.iter().zip(&subproblem.links).zip(&borders) {
        for (i, (link, &given)) in links.iter().zip(&border.counts).enumerate() {
            let node = link.node as usize;
            let count = if link.is_home { given } else { subproblem.graph.nodes[node].count };
            let dispute =
                distance(heat(count).distribution(&seam.mean(i, &subproblem.graph.lanes[node])), &beliefs[node]);
            disagreement[node] = disagreement[node].max(dispute as f32);
        }
    }
    let believe = |(region, first): (&Region, u32)| region_belief(&subproblem, region, first as usize, temperature);
    Relaxed {
        borders,
        dual: subproblem.graph.dual(temperature, |node| !subproblem.is_idle(node)).map(|dual| dual as f64 / unit),
        regions: piece.own_regions().zip(firsts).filter(|_| purpose == Purpose::Learning).map(believe).collect(),
        has_stars: subproblem.first_joint > piece.variables.len(),
        variables: beliefs[..piece.own].iter().flatten().map(|&belief| belief as f32).collect(),
        worst_disagreement: disagreement.iter().copied().fold(0.0, f32::max),
        disagreement: disagreement[..piece.own].to_vec(),
        messages: subproblem.graph.messages,
    }
}

/// Gives every node and factor its counting number, and says what each link gives its copy.
///
/// A child region leaves half of its count with its joint, and a node at home shares half among its copies.
fn share_counts(subproblem: &mut Subproblem<'_>, firsts: &[u32], joints: &[Joint], others: &[Border]) -> Vec<Vec<f64>> {
    let (piece, graph) = (subproblem.piece, &mut subproblem.graph);
    let count = |given: Option<f32>| given.map_or(1.0, f64::from).max(COUNT_MIN);
    let mut cover = vec![0.0; piece.variables.len()];
    for region in &piece.regions {
        region.scope.iter().for_each(|&variable| cover[variable as usize] += count(region.count));
    }
    for ((node, variable), cover) in graph.nodes.iter_mut().zip(piece.own_variables()).zip(cover) {
        node.count = count(variable.count).max(1.0 - cover);
    }
    let children: BTreeMap<u64, usize> =
        joints.iter().enumerate().filter_map(|(i, joint)| Some((joint.child?, i))).collect();
    let ends = firsts.iter().skip(1).copied().chain([graph.factors.len() as u32]);
    for ((region, &first), end) in piece.own_regions().zip(firsts).zip(ends) {
        let mut count = count(region.count);
        if let Some(joint) = children.get(&region.number) {
            count /= 2.0;
            graph.nodes[subproblem.first_joint + joint].count = count;
        }
        for factor in first as usize..end as usize {
            graph.factors[factor].count = count;
            if let Kernel::Spoke(_) = graph.factors[factor].kernel {
                let centre = centre_of(graph, &graph.factors[factor]);
                graph.nodes[centre].count = count;
            }
        }
    }
    let given = |link: &Link| {
        let node = graph.nodes[link.node as usize];
        if link.is_home { node.count / f64::from(2 * node.links) } else { 0.0 }
    };
    let counts: Vec<Vec<f64>> = subproblem.links.iter().map(|links| links.iter().map(given).collect()).collect();
    for (seam, links) in subproblem.links.iter().enumerate() {
        let heard = others.get(seam).map_or(&[][..], |other| &other.counts);
        for (i, link) in links.iter().enumerate().filter(|(_, link)| !link.is_home) {
            graph.nodes[link.node as usize].count = heard.get(i).copied().unwrap_or(1.0);
        }
    }
    for (links, counts) in subproblem.links.iter().zip(&counts) {
        links.iter().zip(counts).for_each(|(link, count)| graph.nodes[link.node as usize].count -= count);
    }
    counts
}

fn centre_of(graph: &FactorGraph<'_>, spoke: &Factor) -> usize {
    graph.node_of(spoke.ports.start + 1)
}

fn region_belief(subproblem: &Subproblem<'_>, region: &Region, first: usize, temperature: f64) -> RegionBelief {
    let (graph, mut scratch) = (&subproblem.graph, Scratch::default());
    let (factor, heat) = (&graph.factors[first], Heat::new(temperature * graph.factors[first].count));
    let mut differing = |factor: &Factor| graph.differing(factor, heat, &mut scratch);
    match (factor.kernel, region.table) {
        (Kernel::Potts(_), _) => RegionBelief::Charges { cost: differing(factor), cap: 0.0 },
        (Kernel::Spoke(_), _) => RegionBelief::Charges {
            cost: graph.factors[first..][..region.scope.len()].iter().map(differing).sum(),
            cap: graph.node_probabilities(centre_of(graph, factor), heat)[0],
        },
        (Kernel::Robust(_), _) => unreachable!("learning has stars instead"),
        (Kernel::Dense(table), Table::Dense(_)) => RegionBelief::Entries(
            graph.entry_probabilities(factor, table, heat).into_iter().map(|belief| belief as f32).collect(),
        ),
        (Kernel::Dense(table), structured) => {
            let sizes: Vec<u32> = subproblem.piece.sizes(region).collect();
            let (mut charged, mut capped) = (0.0, 0.0);
            let mut beliefs = graph.entry_probabilities(factor, table, heat).into_iter();
            each_labeling(&sizes, |labels| {
                let strays = -Table::Robust { cost: 1, cap: Score::MAX }.entry(&[], sizes.iter().copied(), labels);
                let belief = beliefs.next().expect("a belief for each entry");
                match structured {
                    Table::Robust { cost, cap } if cost.saturating_mul(strays) > cap => capped += belief,
                    _ => charged += belief * strays as f64,
                }
            });
            RegionBelief::Charges { cost: charged, cap: capped }
        }
    }
}
