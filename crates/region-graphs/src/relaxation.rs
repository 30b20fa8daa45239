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

use crate::frame::{Frame, Link};
use crate::net::{Factor, Kernel, Net, Scratch};
use crate::projection::{each_labeling, entries};
use crate::scores::{Heat, distance, extra_bits};
use crate::seam::Seam;
use crate::ties::{self, Joint};
use crate::vectors::{LANE_BYTES, Vectors};

/// A count of 0 is taken as this: without any entropy, message passing need not reach the optimum.
const COUNT_MIN: f64 = 0.01;
/// A robust region with no more entries than this is written out, which makes its beliefs exact.
const ROBUST_ENTRIES_MAX: u64 = 1 << 10;
/// Offers are rounded to this share of the temperature.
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
    offers: Vectors,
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
    relax_finely(visit, extra_bits(visit.fraction_bits))
}

/// The same, with messages that have so many more bits than the scores.
pub(crate) fn relax_finely(visit: Visit<'_>, extra_bits: u32) -> Relaxed {
    let Visit { piece, neighbours, borders: own, inbox: others, .. } = visit;
    let nothing = Border::default();
    let seam =
        |i| Seam { own: &own.get(i).unwrap_or(&nothing).offers, other: &others.get(i).unwrap_or(&nothing).offers };
    let seams: Vec<_> = (0..neighbours.len()).map(seam).collect();
    let (mut frame, joints) = (Frame::bare(piece, neighbours, extra_bits), ties::children(piece));
    let is_small = |region: &Region| {
        matches!(region.table, Table::Robust { .. }) && entries(piece.sizes(region)) <= ROBUST_ENTRIES_MAX
    };
    let firsts = frame.add_regions(&joints, neighbours, is_small);
    frame.net.connect();
    let counts = share_counts(&mut frame, &firsts, &joints, others);
    frame.lay(frame.all_lanes(), &seams);
    frame.net.resume(visit.messages.to_vec());

    let unit = (1u128 << (visit.fraction_bits + frame.extra_bits)) as f64;
    let temperature = visit.temperature * unit;
    frame.net.sweep_warm(&frame.in_order(), visit.sweeps, temperature);

    let offers = frame.offers(GRAIN * temperature, usize::MAX).0.into_iter().zip(counts);
    let borders: Vec<Border> = offers.map(|(offers, counts)| Border { offers, counts }).collect();

    let heat = |count: f64| Heat::new(temperature * count);
    let (mut beliefs, mut disagreement) = (vec![Vec::new(); frame.net.nodes.len()], vec![0.0; frame.net.nodes.len()]);
    for node in frame.in_order() {
        beliefs[node] = frame.net.node_probabilities(node, heat(frame.net.nodes[node].count));
        disagreement[node] = frame.net.dispute(node, temperature, &beliefs[node]) as f32;
    }
    for ((seam, links), border) in seams.iter().zip(&frame.links).zip(&borders) {
        for (i, (link, &given)) in links.iter().zip(&border.counts).enumerate() {
            let node = link.node as usize;
            let count = if link.is_home { given } else { frame.net.nodes[node].count };
            let dispute = distance(heat(count).distribution(&seam.mean(i, &frame.net.lanes[node])), &beliefs[node]);
            disagreement[node] = disagreement[node].max(dispute as f32);
        }
    }
    let believe = |(region, first): (&Region, u32)| region_belief(&frame, region, first as usize, temperature);
    Relaxed {
        borders,
        dual: frame.net.dual(temperature, |node| !frame.is_idle(node)).map(|dual| dual as f64 / unit),
        regions: piece.own_regions().zip(firsts).map(believe).collect(),
        variables: beliefs[..piece.own].iter().flatten().map(|&belief| belief as f32).collect(),
        worst_disagreement: disagreement.iter().copied().fold(0.0, f32::max),
        disagreement: disagreement[..piece.own].to_vec(),
        messages: frame.net.messages,
    }
}

/// Gives every node and factor its counting number, and says what each link gives its copy.
///
/// A child region leaves half of its count with its joint, and a node at home shares half among its copies.
fn share_counts(frame: &mut Frame<'_>, firsts: &[u32], joints: &[Joint], others: &[Border]) -> Vec<Vec<f64>> {
    let (piece, net) = (frame.piece, &mut frame.net);
    let count = |given: Option<f32>| given.map_or(1.0, f64::from).max(COUNT_MIN);
    let mut cover = vec![0.0; piece.variables.len()];
    for region in &piece.regions {
        region.scope.iter().for_each(|&variable| cover[variable as usize] += count(region.count));
    }
    for ((node, variable), cover) in net.nodes.iter_mut().zip(piece.own_variables()).zip(cover) {
        node.count = count(variable.count).max(1.0 - cover);
    }
    let children: BTreeMap<u64, usize> =
        joints.iter().enumerate().filter_map(|(i, joint)| Some((joint.child?, i))).collect();
    let ends = firsts.iter().skip(1).copied().chain([net.factors.len() as u32]);
    for ((region, &first), end) in piece.own_regions().zip(firsts).zip(ends) {
        let mut count = count(region.count);
        if let Some(joint) = children.get(&region.number) {
            count /= 2.0;
            net.nodes[frame.first_joint + joint].count = count;
        }
        for factor in first as usize..end as usize {
            net.factors[factor].count = count;
            if let Kernel::Spoke(_) = net.factors[factor].kernel {
                let centre = centre_of(net, &net.factors[factor]);
                net.nodes[centre].count = count;
            }
        }
    }
    let given = |link: &Link| {
        let node = net.nodes[link.node as usize];
        if link.is_home { node.count / f64::from(2 * node.links) } else { 0.0 }
    };
    let counts: Vec<Vec<f64>> = frame.links.iter().map(|links| links.iter().map(given).collect()).collect();
    for (seam, links) in frame.links.iter().enumerate() {
        let heard = others.get(seam).map_or(&[][..], |other| &other.counts);
        for (i, link) in links.iter().enumerate().filter(|(_, link)| !link.is_home) {
            net.nodes[link.node as usize].count = heard.get(i).copied().unwrap_or(1.0);
        }
    }
    for (links, counts) in frame.links.iter().zip(&counts) {
        links.iter().zip(counts).for_each(|(link, count)| net.nodes[link.node as usize].count -= count);
    }
    counts
}

fn centre_of(net: &Net<'_>, spoke: &Factor) -> usize {
    net.node_of(spoke.ports.start + 1)
}

fn region_belief(frame: &Frame<'_>, region: &Region, first: usize, temperature: f64) -> RegionBelief {
    let (net, mut scratch) = (&frame.net, Scratch::default());
    let (factor, heat) = (&net.factors[first], Heat::new(temperature * net.factors[first].count));
    let mut differing = |factor: &Factor| net.differing(factor, heat, &mut scratch);
    match (factor.kernel, region.table) {
        (Kernel::Potts(_), _) => RegionBelief::Charges { cost: differing(factor), cap: 0.0 },
        (Kernel::Spoke(_), _) => RegionBelief::Charges {
            cost: net.factors[first..][..region.scope.len()].iter().map(differing).sum(),
            cap: net.node_probabilities(centre_of(net, factor), heat)[0],
        },
        (Kernel::Dense(table), Table::Dense(_)) => RegionBelief::Entries(
            net.entry_probabilities(factor, table, heat).into_iter().map(|belief| belief as f32).collect(),
        ),
        (Kernel::Dense(table), structured) => {
            let sizes: Vec<u32> = frame.piece.sizes(region).collect();
            let (mut charged, mut capped) = (0.0, 0.0);
            let mut beliefs = net.entry_probabilities(factor, table, heat).into_iter();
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
