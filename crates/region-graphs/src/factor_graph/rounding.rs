//! From messages to a labeling: node by node, given the lanes already chosen and the messages of the others.

use super::super::width::{FORBIDDEN, Score};

use super::super::scores::{Heat, add, argmax, is_forbidden, max};
use super::{FactorGraph, Scratch};

impl FactorGraph<'_> {
    /// All that a node and its factors believe of it, with the best lane at 0.
    pub fn total_belief(&self, node: usize, temperature: f64) -> Vec<Score> {
        let (mut scratch, mut belief) = (Scratch::default(), Vec::new());
        let mut total = self.scores[self.lanes.range(node)].to_vec();
        for port in self.ports_at(node) {
            self.belief(port, self.heat_of(port, temperature), &mut scratch, &mut belief);
            total.iter_mut().zip(&belief).for_each(|(total, &belief)| *total = add(*total, belief));
        }
        let top = max(&total);
        total.into_iter().map(|score| if is_forbidden(score) { FORBIDDEN } else { score - top }).collect()
    }

    /// A lane for each node of `order`, in a list over all nodes. Each lane's score is raised by `heard`.
    pub fn round(&mut self, order: impl Iterator<Item = usize>, heard: &[Score]) -> Vec<u32> {
        let (kept, mut chosen) = (self.messages.clone(), vec![0; self.nodes.len()]);
        let (mut scratch, mut total, mut belief) = (Scratch::default(), Vec::new(), Vec::new());
        for node in order {
            total.clear();
            total.extend(self.lanes.range(node).map(|lane| add(self.scores[lane], heard[lane])));
            for port in self.ports_at(node) {
                self.belief(port, Heat::COLD, &mut scratch, &mut belief);
                // A factor that earlier choices have left with nothing allowed has no opinion.
                let top = max(&belief);
                if !is_forbidden(top) {
                    total.iter_mut().zip(&belief).for_each(|(total, &belief)| *total = add(*total, belief - top));
                }
            }
            let lane = argmax(if is_forbidden(max(&total)) { &self.scores[self.lanes.range(node)] } else { &total });
            chosen[node] = lane as u32;
            for at in self.ports_of.range(node) {
                let span = self.span(self.ports_of.items[at] as usize);
                self.messages[span.clone()].fill(FORBIDDEN);
                self.messages[span.start + lane] = 0;
            }
        }
        self.messages = kept;
        chosen
    }
}
