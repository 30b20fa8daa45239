//! Message passing. Both kinds of pass do the same at a node: *pull* all that some factors believe of it into its
//! residual, and *push* shares of that back.
//!
//! If every port pulls and each factor gets the share `count / (sum of the counts at the node)`, the step minimises the
//! dual over the node's messages (Hazan and Shashua's norm-product). At temperature 0 any shares do, and pushing only
//! to the factors ahead carries evidence across a tile in one pass (Kolmogorov's TRW-S, and his SRMP).

use super::super::width::{FORBIDDEN, Score};

use super::super::scores::{Heat, argmax, is_forbidden, max};
use super::{FactorGraph, Scratch, clamp};

/// What a linked node keeps for its links, against each share that it pushes. One share for each link, as if that were
/// an edge ahead, would let a hub's copy tell its home next to nothing in a round.
const KEPT_SHARES: usize = 3;

#[derive(Default)]
struct Buffers {
    scratch: Scratch,
    belief: Vec<Score>,
}

impl FactorGraph<'_> {
    /// Sweeps of TRW-S, each a pass over these rising nodes and one back. In the last, linked nodes keep most of their
    /// beliefs.
    pub fn sweep_cold(&mut self, nodes: &[usize], sweeps: u32) {
        let mut buffers = Buffers::default();
        for sweep in 1..=sweeps {
            nodes.iter().for_each(|&node| self.visit_cold(node, true, false, &mut buffers));
            nodes.iter().rev().for_each(|&node| self.visit_cold(node, false, sweep == sweeps, &mut buffers));
        }
    }

    fn visit_cold(&mut self, node: usize, is_forward: bool, keeps: bool, buffers: &mut Buffers) {
        // Whether a port's factor has a node behind this one, and whether it has one ahead.
        let sides = |graph: &FactorGraph<'_>, port: usize| {
            let [first, last] = graph.factor_of(port).ends.map(|end| end as usize != node);
            if is_forward { (first, last) } else { (last, first) }
        };
        let (ports, mut ahead) = (self.ports_of.range(node), 0);
        for at in ports.clone() {
            let port = self.ports_of.items[at] as usize;
            let (is_behind, is_ahead) = sides(self, port);
            if is_behind {
                self.pull(port, Heat::COLD, buffers);
            }
            ahead += usize::from(is_ahead);
        }
        self.believe(node, &mut buffers.belief);
        let links = self.nodes[node].links as usize;
        let kept = if keeps && links > 0 { links.max(KEPT_SHARES * ahead) } else { 0 };
        let share = 1.0 / (ahead + kept).max(ports.len() - ahead) as f64;
        for at in ports {
            let port = self.ports_of.items[at] as usize;
            if sides(self, port).1 {
                self.push(port, share, &buffers.belief);
            }
        }
    }

    /// Sweeps at a temperature above 0, each a pass over these nodes and one back.
    pub fn sweep_warm(&mut self, order: &[usize], sweeps: u32, temperature: f64) {
        let mut buffers = Buffers::default();
        for _ in 0..sweeps {
            order.iter().chain(order.iter().rev()).for_each(|&node| self.visit_warm(node, temperature, &mut buffers));
        }
    }

    fn visit_warm(&mut self, node: usize, temperature: f64, buffers: &mut Buffers) {
        for at in self.ports_of.range(node) {
            let port = self.ports_of.items[at] as usize;
            self.pull(port, self.heat_of(port, temperature), buffers);
        }
        self.believe(node, &mut buffers.belief);
        let total = self.total_count(node);
        for at in self.ports_of.range(node) {
            let port = self.ports_of.items[at] as usize;
            self.push(port, self.factor_of(port).count / total, &buffers.belief);
            self.note_change(port);
        }
    }

    /// Leaves a factor indifferent between the node's lanes.
    fn pull(&mut self, port: usize, heat: Heat, buffers: &mut Buffers) {
        self.belief(port, heat, &mut buffers.scratch, &mut buffers.belief);
        let (span, lanes) = (self.span(port), self.lanes.range(self.node_of(port)));
        let (messages, scores, top) = (&mut self.messages[span], &mut self.scores[lanes], max(&buffers.belief));
        for ((message, score), &belief) in messages.iter_mut().zip(scores).zip(&buffers.belief) {
            if is_forbidden(belief.min(*score)) {
                (*message, *score) = (FORBIDDEN, FORBIDDEN);
            } else {
                *message = clamp(top - belief);
            }
        }
    }

    /// A node's residual, with its best lane at 0.
    fn believe(&mut self, node: usize, belief: &mut Vec<Score>) {
        self.residual(node, belief);
        let top = max(belief);
        let (&last, others) = belief.split_last().expect("a node has a lane");
        (self.nodes[node].favourite, self.nodes[node].last_leads) = (argmax(others) as u32, last == top);
        if !is_forbidden(top) {
            belief.iter_mut().for_each(|score| *score -= top);
        }
    }

    fn push(&mut self, port: usize, share: f64, belief: &[Score]) {
        let span = self.span(port);
        for (message, &belief) in self.messages[span].iter_mut().zip(belief) {
            *message =
                if is_forbidden(belief) { FORBIDDEN } else { clamp(*message + (share * belief as f64) as Score) };
        }
    }
}
