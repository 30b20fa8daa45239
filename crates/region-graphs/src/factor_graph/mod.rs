//! What one tile passes messages on: *nodes*, which are variables or child regions, and *factors*, which hold tables.
//!
//! A *port* ties a factor to a node, and holds a message: score that has been moved from the node to the factor.
//!
//! ```text
//! residual(node)   = its scores - the messages at its ports
//! residual(factor) = its table  + the messages at its ports
//! dual(T)          = sum over nodes and factors of soft_max(T * count, residual)
//! ```
//!
//! The messages cancel in the residuals of any labeling, so the dual bounds every score *whatever the messages are*.
//! How they are chosen, rounded or clamped can cost tightness, never truth. A lane that no allowed labeling can use is
//! found on the way, and from then on is forbidden in its node and in the node's messages.

mod message;
mod pass;
mod robust;
mod rounding;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use super::width::{FORBIDDEN, HEADROOM, Score};

pub(crate) use self::message::Scratch;
use self::robust::RobustFactor;
pub(crate) use self::robust::{MESSAGE_BYTES_MAX, MESSAGE_WORK_MAX, Robust};

use super::lanes::align;
use super::projection::Projection;
use super::scores::{Heat, is_forbidden};
use crate::ragged::Ragged;

/// No message needs to be further from 0, and so no factor's sum overflows.
const MESSAGE_MAX: Score = 1 << (48 + HEADROOM);

/// Keeps a message, or a multiplier, within its range.
#[inline]
pub(crate) fn clamp(message: Score) -> Score {
    message.clamp(-MESSAGE_MAX, MESSAGE_MAX)
}

/// How a factor scores the lanes at its ports.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Kernel {
    /// One of the factor graph's tables. Its nodes have all their labels in play.
    Dense(u32),
    /// Two nodes lose this much if their labels differ.
    Potts(Score),
    /// The same, but the second node's first lane agrees with everything, and its label `l + 1` stands for `l`.
    Spoke(Score),
    /// One of the factor graph's [robust regions](robust), above temperature 0. Its nodes have all their labels in play.
    Robust(u32),
}

#[derive(Clone, Debug)]
pub(crate) struct Factor {
    pub kernel: Kernel,
    /// The counting number of its entropy.
    pub count: f64,
    pub ports: Range<usize>,
    /// Its first and last node in the order of a pass.
    ends: [u32; 2],
}

impl Factor {
    pub fn is_robust(&self) -> bool {
        matches!(self.kernel, Kernel::Robust(_))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Port {
    factor: u32,
    node: u32,
    projection: u32,
    /// Where its message begins.
    at: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Node {
    /// Its labels, in play or not.
    pub size: u32,
    /// The counting number of its entropy. It may be negative.
    pub count: f64,
    /// The tiles that share it with this one.
    pub links: u32,
    /// When a pass last came by: its best lane but for the last, and whether the last was at least as good.
    pub favourite: u32,
    pub last_leads: bool,
}

#[derive(Default)]
pub(crate) struct FactorGraph<'a> {
    pub nodes: Vec<Node>,
    pub factors: Vec<Factor>,
    pub ports: Vec<Port>,
    pub tables: Vec<Cow<'a, [Score]>>,
    /// Each node's ports and lanes, and the score of each lane.
    pub ports_of: Ragged<u32>,
    pub lanes: Ragged<u32>,
    pub scores: Vec<Score>,
    pub messages: Vec<Score>,
    robust: Vec<RobustFactor>,
    projections: Vec<Projection>,
    known_projections: BTreeMap<(Vec<u32>, Vec<usize>), u32>,
}

/// Building: add nodes and factors, then [`FactorGraph::set_lanes`] the lanes.
impl FactorGraph<'_> {
    pub fn add_node(&mut self, size: u32) -> u32 {
        self.nodes.push(Node { size, ..Node::default() });
        self.nodes.len() as u32 - 1
    }

    /// Adds a factor with a counting number of 1. Its ports must be added before the next factor is.
    pub fn add_factor(&mut self, kernel: Kernel) {
        let ports = self.ports.len()..self.ports.len();
        self.factors.push(Factor { kernel, count: 1.0, ports, ends: [u32::MAX, 0] });
    }

    /// Ties a node to the last factor, which is not dense.
    pub fn add_port(&mut self, node: u32) {
        let factor = self.factors.len() - 1;
        self.ports.push(Port { factor: factor as u32, node, ..Port::default() });
        let Factor { ports, ends: [first, last], .. } = &mut self.factors[factor];
        ports.end = self.ports.len();
        (*first, *last) = (node.min(*first), node.max(*last));
    }

    /// Ties a node to the last factor, whose variables have `sizes` labels. The node is over those at `places`.
    pub fn add_dense_port(&mut self, node: u32, sizes: &[u32], places: &[usize]) {
        self.add_port(node);
        let projection = *self.known_projections.entry((sizes.to_vec(), places.to_vec())).or_insert_with(|| {
            self.projections.push(Projection::new(sizes, places));
            self.projections.len() as u32 - 1
        });
        self.ports.last_mut().expect("just added").projection = projection;
    }

    /// Lists each node's ports, once all have been added.
    pub fn connect(&mut self) {
        self.ports_of = Ragged::grouped(self.nodes.len(), (0..).zip(&self.ports).map(|(i, port)| (port.node, i)));
    }

    /// Gives the nodes new lanes and scores. A lane that is split off the rest takes the rest's messages with it.
    pub fn set_lanes(&mut self, lanes: Ragged<u32>, scores: Vec<Score>) {
        let total = self.ports.iter().map(|port| lanes[port.node as usize].len()).sum();
        let (mut messages, mut at) = (vec![0; total], 0);
        for port in &mut self.ports {
            let new = &lanes[port.node as usize];
            if !self.messages.is_empty() {
                let old = &self.lanes[port.node as usize];
                let (before, after) = (&self.messages[port.at..][..old.len()], &mut messages[at..][..new.len()]);
                if old == new { after.copy_from_slice(before) } else { align(old, before, new, Heat::COLD, after) }
            }
            (port.at, at) = (at, at + new.len());
        }
        (self.lanes, self.scores) = (lanes, scores);
        self.resume(messages);
    }

    /// Takes up messages that were kept. Ports that have been added since start from 0.
    pub fn resume(&mut self, mut messages: Vec<Score>) {
        messages.resize(self.ports.last().map_or(0, |port| port.at + self.lanes[port.node as usize].len()), 0);
        self.messages = messages;
        self.note_changes();
        if !self.messages.iter().any(|&message| is_forbidden(message)) {
            return;
        }
        for port in &self.ports {
            let scores = &mut self.scores[self.lanes.range(port.node as usize)];
            let lanes = scores.iter_mut().zip(&self.messages[port.at..]);
            lanes.filter(|(_, message)| is_forbidden(**message)).for_each(|(score, _)| *score = FORBIDDEN);
        }
    }
}

impl FactorGraph<'_> {
    /// The ports at a node.
    #[inline]
    pub fn ports_at(&self, node: usize) -> impl Iterator<Item = usize> {
        self.ports_of[node].iter().map(|&port| port as usize)
    }

    #[inline]
    pub fn node_of(&self, port: usize) -> usize {
        self.ports[port].node as usize
    }

    #[inline]
    pub fn factor_of(&self, port: usize) -> &Factor {
        &self.factors[self.ports[port].factor as usize]
    }

    pub fn is_dense(&self, port: usize) -> bool {
        matches!(self.factor_of(port).kernel, Kernel::Dense(_))
    }

    /// The temperature at which a port's factor takes its soft maximum.
    #[inline]
    fn heat_of(&self, port: usize, temperature: f64) -> Heat {
        Heat::new(temperature * self.factor_of(port).count)
    }

    /// Where a port's message is.
    #[inline]
    fn span(&self, port: usize) -> Range<usize> {
        let Port { node, at, .. } = self.ports[port];
        at..at + self.lanes[node as usize].len()
    }

    #[inline]
    pub fn message(&self, port: usize) -> &[Score] {
        &self.messages[self.span(port)]
    }

    /// The other end of a factor with two ports.
    #[inline]
    pub fn opposite(&self, port: usize) -> usize {
        2 * self.factor_of(port).ports.start + 1 - port
    }

    /// The counting numbers of a node and of all its factors.
    pub fn total_count(&self, node: usize) -> f64 {
        self.ports_at(node).fold(self.nodes[node].count, |total, port| total + self.factor_of(port).count)
    }

    /// What a node has not moved to its factors. Only a forbidden lane comes out forbidden, however large the hub.
    pub fn residual(&self, node: usize, out: &mut Vec<Score>) {
        let scores = &self.scores[self.lanes.range(node)];
        out.clear();
        out.extend_from_slice(scores);
        for &port in &self.ports_of[node] {
            let message = &self.messages[self.ports[port as usize].at..];
            out.iter_mut().zip(message).for_each(|(left, &moved)| *left = left.saturating_sub(moved));
        }
        for (left, &score) in out.iter_mut().zip(scores) {
            *left = if is_forbidden(score) { FORBIDDEN } else { (*left).max(FORBIDDEN / 8) };
        }
    }

    /// The dual, leaving out the nodes for which `is_counted` is false. `None` if no labeling is allowed.
    pub fn dual(&self, temperature: f64, is_counted: impl Fn(usize) -> bool) -> Option<i128> {
        let (mut scratch, mut residual) = (Scratch::default(), Vec::new());
        let allowed = |term: Score| (!is_forbidden(term)).then_some(i128::from(term));
        let mut dual = 0;
        for (i, node) in self.nodes.iter().enumerate().filter(|&(i, _)| is_counted(i)) {
            self.residual(i, &mut residual);
            dual += allowed(Heat::new(temperature * node.count).soft_max(&residual))?;
        }
        for factor in &self.factors {
            let heat = Heat::new(temperature * factor.count);
            dual += allowed(self.term(factor, heat, &mut scratch))? + self.offset(factor.ports.start, heat);
        }
        Some(dual)
    }
}
