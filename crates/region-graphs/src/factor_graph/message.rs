//! What a factor believes of one of its nodes: for each lane, the soft maximum of its table and its other messages.
//!
//! A dense table costs its entries. A Potts table with cost `w` costs its lanes: if `h` is the other node's message,
//! `all` its soft maximum, and `same(b)` that over the lanes that agree with `b`, then with `q = exp(-w / t)`
//!
//! ```text
//! belief(b) = soft_max(all - w, same(b) + t log(1 - q))
//! ```

use super::super::width::{FORBIDDEN, Score};
use seamline_model::Isa;
use seamline_model::math::{exp, ln};

use super::super::lanes::{REST, align, has_rest};
use super::super::scores::{Heat, add, distance, is_forbidden, max};
use super::{Factor, FactorGraph, Kernel};

/// Buffers that are reused from message to message.
#[derive(Default)]
pub(crate) struct Scratch {
    table: Vec<Score>,
    sums: Vec<f64>,
    labels: Vec<u32>,
    isa: Option<Isa>,
}

impl FactorGraph<'_> {
    /// What a port's factor believes of its node, leaving out the port's own message and any [offset](Self::offset).
    pub fn belief(&self, port: usize, heat: Heat, scratch: &mut Scratch, out: &mut Vec<Score>) {
        let factor = self.factor_of(port);
        out.resize(self.span(port).len(), 0);
        match factor.kernel {
            Kernel::Dense(table) => {
                self.fill(table, factor.ports.clone().filter(|&other| other != port), &mut scratch.table);
                let projection = &self.projections[self.ports[port].projection as usize];
                projection.gather(&scratch.table, heat, out, &mut scratch.sums);
            }
            Kernel::Robust(index) => self.robust_belief(index, port, heat, out),
            Kernel::Potts(cost) | Kernel::Spoke(cost) if self.is_wide_and_warm(port, cost, heat) => {
                let isa = *scratch.isa.get_or_insert_with(Isa::best);
                isa.run(
                    #[inline(always)]
                    || self.wide_belief(port, cost, heat, &mut scratch.sums, out),
                );
            }
            Kernel::Potts(cost) | Kernel::Spoke(cost) => {
                let differing = add(heat.soft_max(self.message(self.opposite(port))), -cost);
                let discount = match 1.0 - heat.weight(cost) {
                    _ if heat.is_cold() => 0,
                    0.0 => FORBIDDEN,
                    share => heat.score(share),
                };
                self.agreement(port, heat, scratch, out);
                out.iter_mut().for_each(|same| *same = heat.join(differing, add(*same, discount)));
            }
        }
    }

    /// Whether both ends have all their labels in play, and `q` is far from the least that a float holds.
    fn is_wide_and_warm(&self, port: usize, cost: Score, heat: Heat) -> bool {
        let is_full = |port: usize| !has_rest(&self.lanes[self.node_of(port)]);
        (cost as f64) < 500.0 * heat.temperature && is_full(port) && is_full(self.opposite(port))
    }

    /// The same belief by way of `exp(h / t)`, in loops without branches: `t log(q * all + (1 - q) * same(b))`.
    #[inline(always)]
    fn wide_belief(&self, port: usize, cost: Score, heat: Heat, weights: &mut Vec<f64>, out: &mut [Score]) {
        let (other, inverse) = (self.opposite(port), 1.0 / heat.temperature);
        let (values, q) = (self.message(other), exp(-cost as f64 * inverse));
        let top = max(values);
        if is_forbidden(top) {
            return out.fill(FORBIDDEN);
        }
        // One place is left before the labels, for a centre's first lane.
        weights.clear();
        weights.resize(1 + values.len().max(out.len() + 1), 0.0);
        for (weight, &value) in weights[1..].iter_mut().zip(values) {
            *weight = (value - top) as f64 * inverse;
        }
        for weight in &mut weights[1..=values.len()] {
            *weight = exp(*weight);
        }
        let all: f64 = weights.iter().sum();
        let (first, always) = match self.factor_of(port).kernel {
            Kernel::Spoke(_) if other > port => (2, weights[1]),
            Kernel::Spoke(_) => (0, 0.0),
            _ => (1, 0.0),
        };
        weights[0] = all;
        let same = &mut weights[first..][..out.len()];
        for weight in same.iter_mut() {
            *weight = heat.temperature * ln(q * all + (1.0 - q) * (*weight + always));
        }
        for (out, &above) in out.iter_mut().zip(&*same) {
            *out = top + above as Score + Score::from(above > 0.0);
        }
    }

    /// For each lane at a port of a Potts table or a spoke, the soft maximum of the other end's lanes that agree.
    fn agreement(&self, port: usize, heat: Heat, scratch: &mut Scratch, out: &mut [Score]) {
        let other = self.opposite(port);
        let [from, to] = [other, port].map(|port| &self.lanes[self.node_of(port)]);
        let values = self.message(other);
        if let Kernel::Potts(_) = self.factor_of(port).kernel {
            return align(from, values, to, heat, out);
        }
        let centre = if other > port { from } else { to };
        scratch.labels.clear();
        scratch.labels.extend(centre[1..].iter().map(|&label| if label == REST { REST } else { label - 1 }));
        if other > port {
            align(&scratch.labels, &values[1..], to, heat, out);
            out.iter_mut().for_each(|same| *same = heat.join(*same, values[0]));
        } else {
            align(from, values, &scratch.labels, heat, &mut out[1..]);
            out[0] = heat.soft_max(values);
        }
    }

    /// A table plus the messages at some of its ports.
    fn fill(&self, table: u32, ports: impl Iterator<Item = usize>, out: &mut Vec<Score>) {
        out.clear();
        out.extend_from_slice(&self.tables[table as usize]);
        for port in ports {
            self.projections[self.ports[port].projection as usize].spread(self.message(port), out);
        }
    }

    /// The soft maximum of a factor's residual, less the offset at its first port.
    pub fn term(&self, factor: &Factor, heat: Heat, scratch: &mut Scratch) -> Score {
        if let Kernel::Dense(table) = factor.kernel {
            self.fill(table, factor.ports.clone(), &mut scratch.table);
            return heat.soft_max(&scratch.table);
        }
        let mut belief = std::mem::take(&mut scratch.table);
        self.belief(factor.ports.start, heat, scratch, &mut belief);
        self.add_message(factor.ports.start, &mut belief);
        scratch.table = belief;
        heat.soft_max(&scratch.table)
    }

    fn add_message(&self, port: usize, belief: &mut [Score]) {
        belief.iter_mut().zip(self.message(port)).for_each(|(sum, &message)| *sum = add(*sum, message));
    }

    /// The probability of each lane of a node, by its residual.
    pub fn node_probabilities(&self, node: usize, heat: Heat) -> Vec<f64> {
        let mut residual = Vec::new();
        self.residual(node, &mut residual);
        heat.distribution(&residual).collect()
    }

    /// The most that a factor's belief in a lane of a node differs from these probabilities.
    pub fn disagreement(&self, node: usize, temperature: f64, probabilities: &[f64]) -> f64 {
        let (mut scratch, mut belief) = (Scratch::default(), Vec::new());
        let dispute = |port: usize| {
            let heat = self.heat_of(port, temperature);
            self.belief(port, heat, &mut scratch, &mut belief);
            self.add_message(port, &mut belief);
            distance(heat.distribution(&belief), probabilities)
        };
        self.ports_at(node).map(dispute).fold(0.0, f64::max)
    }

    /// The probability of each entry of a dense factor.
    pub fn entry_probabilities(&self, factor: &Factor, table: u32, heat: Heat) -> Vec<f64> {
        let mut residual = Vec::new();
        self.fill(table, factor.ports.clone(), &mut residual);
        heat.distribution(&residual).collect()
    }

    /// The probability that the two ends of a Potts table or a spoke differ.
    pub fn differing(&self, factor: &Factor, heat: Heat, scratch: &mut Scratch) -> f64 {
        let port = factor.ports.start;
        let mut same = vec![0; self.span(port).len()];
        self.agreement(port, heat, scratch, &mut same);
        self.add_message(port, &mut same);
        1.0 - heat.weight((self.term(factor, heat, scratch) - heat.soft_max(&same)).max(0))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::ragged::Ragged;

    const LABELS: u32 = 6;

    /// The labels that a lane stands for.
    fn members(lanes: &[u32], lane: u32, size: u32) -> Vec<u32> {
        (0..size).filter(|label| if lane == REST { !lanes.contains(label) } else { *label == lane }).collect()
    }

    proptest! {
        /// The plain twin tries every pair of lanes.
        #[test]
        fn structured_beliefs_are_those_of_the_table(
            is_spoke: bool,
            masks in any::<[u8; 2]>(),
            messages in prop::collection::vec(prop_oneof![9 => -4000..0 as Score, 1 => Just(FORBIDDEN)], 16),
            cost in prop_oneof![Just(0), 0..3000 as Score],
            temperature in prop_oneof![Just(0.0), 10.0..2000.0],
        ) {
            // Label 5 is in no palette of either end, so that two rests always have a label in common.
            let (shift, mut graph, mut lanes) = (u32::from(is_spoke), FactorGraph::default(), Ragged::default());
            graph.add_factor(if is_spoke { Kernel::Spoke(cost) } else { Kernel::Potts(cost) });
            for (mask, shift) in masks.into_iter().zip([0, shift]) {
                let node = graph.add_node(LABELS + shift);
                graph.add_port(node);
                let some = (0..LABELS - 1).filter(|label| mask >> label & 1 == 1).map(|label| label + shift);
                if mask >= 128 { lanes.push(0..LABELS + shift) } else { lanes.push((0..shift).chain(some).chain([REST])) }
            }
            graph.connect();
            graph.set_lanes(lanes.clone(), vec![0; lanes.items.len()]);
            graph.resume(messages);

            let entry = |a: u32, b: u32| {
                let (first, second) = (members(&lanes[0], a, LABELS), members(&lanes[1], b, LABELS + shift));
                let agrees = second.iter().any(|&b| (is_spoke && b == 0) || first.contains(&(b - shift)));
                if agrees { 0 } else { -cost }
            };
            let (heat, mut fast) = (Heat::new(temperature), Vec::new());
            for port in [0, 1] {
                graph.belief(port, heat, &mut Scratch::default(), &mut fast);
                for (&lane, &fast) in lanes[port].iter().zip(&fast) {
                    let term = |(&other, &message)| add(message, if port == 0 { entry(lane, other) } else { entry(other, lane) });
                    let plain = heat.soft_max(&lanes[1 - port].iter().zip(graph.message(1 - port)).map(term).collect::<Vec<_>>());
                    let error = if heat.is_cold() { 0 } else { 8 };
                    prop_assert!(fast.max(plain) < FORBIDDEN / 2 || (fast - plain).abs() <= error, "{fast} is not {plain}");
                }
            }
        }
    }
}
