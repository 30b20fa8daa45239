//! The multipliers on links, for the convex problems: labeling, and the relaxation that learning uses.
//!
//! Each end of a link sends it a *message*, `a` and `b`, which it takes off its own node. The link's term of the dual
//! is
//!
//! ```text
//! max over labels x of  a(x) + b(x)
//! ```
//!
//! Each message has one writer, so the bound holds for *any* two records, however long either tile has slept. A round
//! begins with each end taking back half of what the link holds, which is the multiplier `(b - a) / 2` for the first,
//! and ends with each leaving its node's residual with the link. Neither step raises the dual.

use super::width::{FORBIDDEN, Score};

use super::lanes::align;
use super::momentum::Momentum;
use super::scores::{Heat, add, is_forbidden, max};
use super::subproblem::{Link, Subproblem};
use super::vectors::Vectors;
use crate::ragged::Ragged;

/// The last messages of both sides of a seam. In round 0 there are none.
#[derive(Clone, Copy)]
pub(crate) struct Seam<'a> {
    pub own: &'a Vectors,
    pub other: &'a Vectors,
}

impl Seam<'_> {
    pub fn is_open(self) -> bool {
        self.own.len() > 0 && self.other.len() > 0
    }

    /// Calls `combine` with both messages of a link, for each of these lanes. A lane that either forbids stays
    /// forbidden.
    fn combined(self, link: usize, lanes: &[u32], combine: impl Fn(Score, Score) -> Score) -> Vec<Score> {
        let mut both = vec![0; 2 * lanes.len()];
        let (own, other) = both.split_at_mut(lanes.len());
        if self.is_open() {
            for (messages, out) in [(self.own, &mut *own), (self.other, &mut *other)] {
                let (from, values) = messages.get(link);
                align(from, values, lanes, Heat::COLD, out);
            }
        }
        for (own, &mut other) in own.iter_mut().zip(other) {
            *own = if is_forbidden(other.min(*own)) { FORBIDDEN } else { combine(*own, other) };
        }
        both.truncate(lanes.len());
        both
    }

    /// What this side adds to its node.
    fn multiplier(self, link: usize, lanes: &[u32]) -> Vec<Score> {
        self.combined(link, lanes, |own, other| (other - own) / 2)
    }

    /// What a link believes.
    pub fn belief(self, link: usize, lanes: &[u32]) -> Vec<Score> {
        self.combined(link, lanes, |own, other| own + other)
    }

    /// The mean of the residuals that the two sides last left with a link.
    pub fn mean(self, link: usize, lanes: &[u32]) -> Vec<Score> {
        self.combined(link, lanes, |own, other| (own + other) / 2)
    }

    /// A link's term of the dual.
    pub fn term(self, link: usize) -> Score {
        let ((lanes, own), (from, values)) = (self.own.get(link), self.other.get(link));
        let mut other = vec![0; lanes.len()];
        align(from, values, lanes, Heat::COLD, &mut other);
        own.iter().zip(other).fold(FORBIDDEN, |top, (&own, other)| top.max(add(own, other)))
    }
}

impl Subproblem<'_> {
    /// Gives the factor graph these lanes, with the nodes' own scores and their multipliers.
    pub fn set_lanes(&mut self, lanes: Ragged<u32>, seams: &[Seam<'_>]) {
        self.multipliers.clear();
        for (seam, links) in seams.iter().zip(&self.links) {
            for (i, link) in links.iter().enumerate() {
                self.multipliers.extend(seam.multiplier(i, &lanes[link.node as usize]));
            }
        }
        self.own_scores = self.scores(&lanes);
        let mut scores = self.own_scores.clone();
        for (lane, &multiplier) in linked_lanes(&self.links, &lanes).zip(&self.multipliers) {
            scores[lane] = add(scores[lane], multiplier);
        }
        self.graph.set_lanes(lanes, scores);
    }

    /// The multipliers, then the messages: the tile's part of a point of the dual.
    pub fn point(&self) -> Vec<Score> {
        [&self.multipliers[..], &self.graph.messages].concat()
    }

    /// Goes on beyond this point, away from the last. A link hands over only a small part of what its tile believes
    /// in each round, and without momentum a long flow would take thousands.
    pub fn extrapolate(&mut self, last: &[Score], momentum: Momentum) {
        let (multipliers, messages) = last.split_at(self.multipliers.len());
        let lanes = linked_lanes(&self.links, &self.graph.lanes);
        for ((multiplier, &before), lane) in self.multipliers.iter_mut().zip(multipliers).zip(lanes) {
            let step = momentum.further(before, *multiplier) - *multiplier;
            *multiplier += step;
            self.graph.scores[lane] = add(self.graph.scores[lane], step);
        }
        momentum.carry(messages, &mut self.graph.messages);
    }

    /// The next messages on each seam, and the sum of the linked nodes' terms once they are made. Each message is
    /// rounded to the `grain`, and cut down to `lanes_max` lanes.
    pub fn seam_messages(&self, grain: f64, lanes_max: usize) -> (Vec<Vectors>, Option<i128>) {
        let graph = &self.graph;
        let (mut residuals, mut residual) = (vec![0; graph.scores.len()], Vec::new());
        let linked = || (0..graph.nodes.len()).filter(|&node| graph.nodes[node].links > 0);
        for node in linked() {
            graph.residual(node, &mut residual);
            residuals[graph.lanes.range(node)].copy_from_slice(&residual);
        }
        let (mut left, mut multipliers, mut all) = (residuals.clone(), &self.multipliers[..], Vec::new());
        for links in &self.links {
            let mut messages = Vectors::new(grain);
            for node in links.iter().map(|link| link.node as usize) {
                let (lanes, range) = (&graph.lanes[node], graph.lanes.range(node));
                let multiplier = multipliers.split_off(..lanes.len()).expect("one for each link");
                let (top, links) = (max(&residuals[range.clone()]), Score::from(graph.nodes[node].links));
                let message = |(&residual, &multiplier): (&Score, &Score)| {
                    if is_forbidden(residual) { FORBIDDEN } else { (residual - top) / links - multiplier }
                };
                let mut message: Vec<Score> = residuals[range.clone()].iter().zip(multiplier).map(message).collect();
                messages.push(lanes, &mut message, lanes_max);
                for ((left, message), multiplier) in left[range].iter_mut().zip(message).zip(multiplier) {
                    *left -= if is_forbidden(*left) { 0 } else { message + multiplier };
                }
            }
            all.push(messages);
        }
        let term = |node| Some(max(&left[graph.lanes.range(node)])).filter(|&term| !is_forbidden(term)).map(i128::from);
        (all, linked().map(term).sum())
    }
}

/// The lanes of each link's node, as places among all lanes.
fn linked_lanes(links: &[Vec<Link>], lanes: &Ragged<u32>) -> impl Iterator<Item = usize> {
    links.iter().flatten().flat_map(|link| lanes.range(link.node as usize))
}
