//! A maximum flow on a grid, by pushing and relabeling (Goldberg and Tarjan 1988).
//!
//! Each node has a *surplus* or, below 0, a deficit. Surplus runs downhill, where a node's height is at most its
//! distance from a deficit along arcs with room. It moves in bulk, so a long way costs little more than a short one,
//! however many small deficits it feeds. Surplus that meets none stays where it is stopped.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

/// The height of a node that can reach no deficit.
const CUT_OFF: u32 = u32::MAX;

/// All heights are measured anew when this part of the nodes have been raised, and at most this often.
const RAISES_PART: usize = 2;
const MEASURES_MAX: usize = 64;

/// Whether a scent passes an arc, given its room and that of the arc back. Sweeps and sketches keep opening cracks in a
/// cut that is full, and a scent that came through them would hide the cut.
pub(crate) fn is_open(room: i32, back: i32) -> bool {
    room > back / 32
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Node {
    pub surplus: i32,
    /// By [`Side`](seamline_model::Side): what the arc to the node there can still carry. 0 where there is none.
    pub rooms: [i32; 4],
}

/// Pixels row by row, between two rows of nodes that have no arcs.
#[derive(Clone)]
pub(crate) struct Network {
    width: usize,
    nodes: Vec<Node>,
    heights: Vec<u32>,
    waiting: VecDeque<u32>,
}

impl Index<(usize, usize)> for Network {
    type Output = Node;

    #[inline(always)]
    fn index(&self, (y, x): (usize, usize)) -> &Node {
        &self.nodes[(y + 1) * self.width + x]
    }
}

impl IndexMut<(usize, usize)> for Network {
    #[inline(always)]
    fn index_mut(&mut self, (y, x): (usize, usize)) -> &mut Node {
        &mut self.nodes[(y + 1) * self.width + x]
    }
}

impl Network {
    pub fn new(height: usize, width: usize) -> Network {
        let nodes = (height + 2) * width;
        Network { width, nodes: vec![Node::default(); nodes], heights: vec![CUT_OFF; nodes], waiting: VecDeque::new() }
    }

    /// Whether surplus at a pixel could still reach a deficit, after [`Network::drain`].
    pub fn reaches_deficit(&self, (y, x): (usize, usize)) -> bool {
        self.heights[(y + 1) * self.width + x] != CUT_OFF
    }

    /// Moves surplus until none can reach a deficit. Should the work run out first, what has moved is still a flow.
    pub fn drain(&mut self) {
        for _ in 0..MEASURES_MAX {
            self.measure();
            if self.waiting.is_empty() {
                return;
            }
            let mut raises = 0;
            while raises <= self.nodes.len() / RAISES_PART
                && let Some(node) = self.waiting.pop_front()
            {
                raises += usize::from(self.discharge(node as usize));
            }
        }
        self.measure();
    }

    /// By pixel, the strongest scent that it can reach: one of the `sources`, or that of a group of deficits.
    ///
    /// A group is the largest deficit that is in none yet, with those that can reach it.
    pub fn scents(&self, of_deficit: fn(i64) -> u8, sources: impl Iterator<Item = ((usize, usize), u8)>) -> Vec<u8> {
        let mut scents = vec![0; self.nodes.len()];
        let mut deficits: Vec<usize> = (0..self.nodes.len()).filter(|&node| self.nodes[node].surplus < 0).collect();
        deficits.sort_by_key(|&node| self.nodes[node].surplus);
        for start in deficits {
            let group = self.spread(start, 1, &mut scents);
            let scent = of_deficit(group.iter().map(|&node| -i64::from(self.nodes[node].surplus.min(0))).sum());
            group.into_iter().for_each(|node| scents[node] = scent.max(1));
        }
        for ((y, x), scent) in sources {
            self.spread((y + 1) * self.width + x, scent, &mut scents);
        }
        scents.split_off(self.width)
    }

    /// Gives a scent to the nodes that can reach `start` and have less, and returns them.
    fn spread(&self, start: usize, scent: u8, scents: &mut [u8]) -> Vec<usize> {
        if scents[start] >= scent {
            return Vec::new();
        }
        let (mut reached, mut next) = (vec![start], 0);
        scents[start] = scent;
        while let Some(&node) = reached.get(next) {
            for (side, other) in self.beside(node).into_iter().enumerate() {
                if scents[other] < scent && is_open(self.nodes[other].rooms[side ^ 2], self.nodes[node].rooms[side]) {
                    scents[other] = scent;
                    reached.push(other);
                }
            }
            next += 1;
        }
        reached
    }

    #[inline(always)]
    fn beside(&self, node: usize) -> [usize; 4] {
        [node - 1, node - self.width, node + 1, node + self.width]
    }

    /// Makes every height exact, and queues the nodes that have surplus and a way, the highest first.
    fn measure(&mut self) {
        self.heights.fill(CUT_OFF);
        let mut order: Vec<u32> = Vec::with_capacity(self.nodes.len());
        order.extend((0..self.nodes.len() as u32).filter(|&node| self.nodes[node as usize].surplus < 0));
        order.iter().for_each(|&node| self.heights[node as usize] = 0);
        let mut next = 0;
        while let Some(node) = order.get(next).map(|&node| node as usize) {
            for (side, other) in self.beside(node).into_iter().enumerate() {
                if self.heights[other] == CUT_OFF && self.nodes[other].rooms[side ^ 2] > 0 {
                    self.heights[other] = self.heights[node] + 1;
                    order.push(other as u32);
                }
            }
            next += 1;
        }
        self.waiting.clear();
        self.waiting.extend(order.into_iter().rev().filter(|&node| self.nodes[node as usize].surplus > 0));
    }

    /// Pushes a node's surplus downhill. If some is left, the node is raised and queued again; that is returned.
    #[inline(always)]
    fn discharge(&mut self, node: usize) -> bool {
        let (height, mut lowest) = (self.heights[node], CUT_OFF);
        for (side, other) in self.beside(node).into_iter().enumerate() {
            let Node { surplus, rooms } = self.nodes[node];
            if rooms[side] == 0 {
                continue;
            } else if self.heights[other] >= height {
                lowest = lowest.min(self.heights[other]);
                continue;
            }
            let (flow, had) = (surplus.min(rooms[side]), self.nodes[other].surplus);
            self.nodes[node].surplus -= flow;
            self.nodes[node].rooms[side] -= flow;
            self.nodes[other].surplus += flow;
            self.nodes[other].rooms[side ^ 2] += flow;
            if had <= 0 && had + flow > 0 {
                self.waiting.push_back(other as u32);
            }
            if flow == surplus {
                return false;
            }
        }
        self.heights[node] = lowest.saturating_add(1);
        if lowest != CUT_OFF {
            self.waiting.push_back(node as u32);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// What stays unfilled is what the best set of nodes lacks, even with all that its arcs can bring.
        #[test]
        fn the_flow_fills_the_least_cut(surpluses in vec(-9..9i32, 12), rooms in vec(any::<[u8; 4]>(), 12)) {
            let other = |p: usize, side: usize| {
                [p % 4 >= 1, p >= 4, p % 4 < 3, p < 8][side].then(|| p.wrapping_add_signed([-1, -4, 1, 4][side]))
            };
            let room = |p: usize, side: usize| other(p, side).map_or(0, |_| i32::from(rooms[p][side] % 5));
            let mut network = Network::new(3, 4);
            for (p, &surplus) in surpluses.iter().enumerate() {
                network[(p / 4, p % 4)] = Node { surplus, rooms: [0, 1, 2, 3].map(|side| room(p, side)) };
            }
            network.drain();
            let balance = |set: u32| -> i32 {
                let brought = |p: usize| (0..4).filter(move |&side| other(p, side).is_some_and(|q| set >> q & 1 == 1));
                (0..12).map(|p| if set >> p & 1 == 1 { surpluses[p] } else { brought(p).map(|side| room(p, side)).sum() }).sum()
            };
            let unfilled: i32 = (0..12).map(|p| network[(p / 4, p % 4)].surplus.min(0)).sum();
            let reaching = (0..12).map(|p| u32::from(network.reaches_deficit((p / 4, p % 4))) << p).sum();
            prop_assert_eq!((Some(unfilled), unfilled), ((0..1 << 12).map(balance).min(), balance(reaching)));
        }
    }
}
