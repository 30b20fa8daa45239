//! A minimum cut over some pixels of a grid, by the two search trees of Boykov and Kolmogorov (2004).
//!
//! Each node *keeps* (the source's side) or *takes* (the sink's). Trees grow from both terminals along arcs with room
//! until they touch; the path is filled; nodes that were cut off find a new parent or are freed.

use std::collections::VecDeque;

use seamline_model::Side;

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tree {
    Free,
    Source,
    Sink,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parent {
    Orphan,
    Terminal,
    Side(u8),
}

#[derive(Clone, Copy)]
struct Node {
    /// Room on the arc from the source if positive, and on that to the sink if negative.
    excess: i64,
    /// By side: the node there, and the room on the arc to it.
    beside: [u32; 4],
    room: [i32; 4],
    pixel: u32,
    /// The depth in its tree, as it was known after path number `checked`.
    depth: u32,
    checked: u32,
    tree: Tree,
    parent: Parent,
    is_active: bool,
}

/// The graph of one cut at a time.
pub struct Cut {
    nodes: Vec<Node>,
    node_of: Vec<u32>,
    active: VecDeque<u32>,
    orphans: VecDeque<u32>,
    paths: u32,
}

impl Cut {
    /// It takes at once all the memory that it can need, since vectors that grow would take up to twice as much.
    pub fn new(pixels: usize) -> Cut {
        Cut {
            nodes: Vec::with_capacity(pixels),
            node_of: vec![NONE; pixels],
            active: VecDeque::with_capacity(pixels),
            orphans: VecDeque::with_capacity(pixels),
            paths: 0,
        }
    }

    pub(super) fn clear(&mut self) {
        self.nodes.drain(..).for_each(|node| self.node_of[node.pixel as usize] = NONE);
        self.paths = 0;
    }

    pub(super) fn nodes(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn pixel(&self, node: usize) -> usize {
        self.nodes[node].pixel as usize
    }

    pub(super) fn node(&self, pixel: usize) -> Option<usize> {
        Some(self.node_of[pixel]).filter(|&node| node != NONE).map(|node| node as usize)
    }

    /// `cost` is that of taking less that of keeping.
    pub(super) fn add_node(&mut self, pixel: usize, cost: i64) {
        self.node_of[pixel] = self.nodes.len() as u32;
        self.nodes.push(Node {
            excess: cost,
            beside: [NONE; 4],
            room: [0; 4],
            pixel: pixel as u32,
            depth: 1,
            checked: 0,
            tree: Tree::Free,
            parent: Parent::Terminal,
            is_active: false,
        });
    }

    pub(super) fn add_cost(&mut self, node: usize, cost: i64) {
        self.nodes[node].excess += cost;
    }

    /// `there` is paid if `node` keeps and `other` takes, and `back` the other way round.
    pub(super) fn add_edge(&mut self, node: usize, side: usize, other: usize, there: i64, back: i64) {
        (self.nodes[node].beside[side], self.nodes[node].room[side]) = (other as u32, there as i32);
        (self.nodes[other].beside[side ^ 2], self.nodes[other].room[side ^ 2]) = (node as u32, back as i32);
    }

    /// The fewest pixels that take in a minimum cut.
    pub(super) fn solve(&mut self) -> impl Iterator<Item = usize> {
        self.pass_on();
        for node in 0..self.nodes.len() {
            if self.nodes[node].excess != 0 {
                self.nodes[node].tree = if self.nodes[node].excess > 0 { Tree::Source } else { Tree::Sink };
                self.activate(node);
            }
        }
        while let Some(node) = self.active.pop_front().map(|node| node as usize) {
            while let Some((from, side)) = self.grow(node) {
                self.paths += 1;
                self.fill(from, side);
                while let Some(orphan) = self.orphans.pop_front() {
                    self.adopt(orphan as usize);
                }
            }
            self.nodes[node].is_active = false;
        }
        self.nodes.iter().filter(|node| node.tree == Tree::Sink).map(|node| node.pixel as usize)
    }

    /// Has each node pass its excess on to the right and downwards, as far as the arcs have room. That changes the cost of no
    /// cut. In a flat area the excesses are small beside the arcs, and most then cancel without any search.
    fn pass_on(&mut self) {
        for node in 0..self.nodes.len() {
            for side in [Side::Right as usize, Side::Bottom as usize] {
                let Node { excess, beside, room, .. } = &self.nodes[node];
                let other = beside[side] as usize;
                let Some(back) = self.nodes.get(other).map(|other| other.room[side ^ 2]) else { continue };
                let flow = (*excess).clamp(-i64::from(back), room[side].into());
                self.push((node, side), flow as i32);
                self.nodes[node].excess -= flow;
                self.nodes[other].excess += flow;
            }
        }
    }

    fn activate(&mut self, node: usize) {
        if !std::mem::replace(&mut self.nodes[node].is_active, true) {
            self.active.push_back(node as u32);
        }
    }

    fn neighbours(&self, node: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
        let beside = self.nodes[node].beside.into_iter().enumerate();
        beside.filter(|&(_, other)| other != NONE).map(|(side, other)| (side, other as usize))
    }

    /// The arc that flow would take between `parent` and a child on its `side`, as its tail and side.
    fn arc(&self, tree: Tree, parent: usize, side: usize) -> (usize, usize) {
        if tree == Tree::Source { (parent, side) } else { (self.nodes[parent].beside[side] as usize, side ^ 2) }
    }

    fn room(&self, (tail, side): (usize, usize)) -> i32 {
        self.nodes[tail].room[side]
    }

    /// Takes free neighbours into the node's tree. Returns an arc from the source's tree to the sink's, if it meets one.
    fn grow(&mut self, node: usize) -> Option<(usize, usize)> {
        let Node { tree, depth, checked, .. } = self.nodes[node];
        for (side, other) in self.neighbours(node).filter(|_| tree != Tree::Free) {
            let (arc, child) = (self.arc(tree, node, side), self.nodes[other]);
            if self.room(arc) == 0 {
                continue;
            } else if child.tree == Tree::Free
                || (child.tree == tree && child.checked <= checked && child.depth > depth)
            {
                self.nodes[other] =
                    Node { tree, parent: Parent::Side(side as u8 ^ 2), depth: depth + 1, checked, ..child };
                if child.tree == Tree::Free {
                    self.activate(other);
                }
            } else if child.tree != tree {
                return Some(arc);
            }
        }
        None
    }

    /// A node's parent and the arc between them, unless it is a root or an orphan.
    fn up(&self, node: usize) -> Option<(usize, (usize, usize))> {
        let Parent::Side(side) = self.nodes[node].parent else { return None };
        let parent = self.nodes[node].beside[side as usize] as usize;
        Some((parent, self.arc(self.nodes[node].tree, parent, side as usize ^ 2)))
    }

    fn push(&mut self, (tail, side): (usize, usize), flow: i32) {
        let head = self.nodes[tail].beside[side] as usize;
        self.nodes[tail].room[side] -= flow;
        self.nodes[head].room[side ^ 2] += flow;
    }

    /// Sends all that fits along the path through an arc between the trees.
    fn fill(&mut self, from: usize, side: usize) {
        let (ends, mut flow) = ([from, self.nodes[from].beside[side] as usize], self.room((from, side)));
        for mut node in ends {
            while let Some((parent, arc)) = self.up(node) {
                (node, flow) = (parent, flow.min(self.room(arc)));
            }
            flow = i64::from(flow).min(self.nodes[node].excess.abs()) as i32;
        }
        self.push((from, side), flow);
        for mut node in ends {
            while let Some((parent, arc)) = self.up(node) {
                self.push(arc, flow);
                if self.room(arc) == 0 {
                    self.orphan(node);
                }
                node = parent;
            }
            self.nodes[node].excess -= self.nodes[node].excess.signum() * i64::from(flow);
            if self.nodes[node].excess == 0 {
                self.orphan(node);
            }
        }
    }

    fn orphan(&mut self, node: usize) {
        self.nodes[node].parent = Parent::Orphan;
        self.orphans.push_back(node as u32);
    }

    /// A node's depth, if it still hangs from its terminal. The nodes on the way remember theirs.
    fn depth(&mut self, start: usize) -> Option<u32> {
        let (mut node, mut steps) = (start, 0);
        let depth = loop {
            match self.up(node) {
                _ if self.nodes[node].parent == Parent::Orphan => return None,
                _ if self.nodes[node].checked == self.paths => break steps + self.nodes[node].depth,
                Some((parent, _)) => (node, steps) = (parent, steps + 1),
                None => break steps + 1,
            }
        };
        let mut node = start;
        for step in 0..=steps {
            (self.nodes[node].checked, self.nodes[node].depth) = (self.paths, depth - step);
            node = self.up(node).map_or(node, |(parent, _)| parent);
        }
        Some(depth)
    }

    fn adopt(&mut self, node: usize) {
        let (tree, mut best) = (self.nodes[node].tree, None);
        let could_hold = |cut: &Cut, side: usize, other: usize| cut.room(cut.arc(tree, other, side ^ 2)) > 0;
        for (side, other) in self.neighbours(node) {
            if self.nodes[other].tree == tree && could_hold(self, side, other) {
                best = best.into_iter().chain(self.depth(other).map(|depth| (depth, side))).min();
            }
        }
        if let Some((depth, side)) = best {
            let parent = Parent::Side(side as u8);
            self.nodes[node] = Node { parent, depth: depth + 1, checked: self.paths, ..self.nodes[node] };
            return;
        }
        self.nodes[node].tree = Tree::Free;
        for (side, other) in self.neighbours(node) {
            if self.nodes[other].tree == tree {
                if could_hold(self, side, other) {
                    self.activate(other);
                }
                if self.nodes[other].parent == Parent::Side(side as u8 ^ 2) {
                    self.orphan(other);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_cut_is_the_least_of_all(costs in vec(-9..9i64, 12), rooms in vec((0..6i64, 0..6i64), 24)) {
            let edges = || (0..12).flat_map(|p| [(p, 2, p + 1), (p, 3, p + 4)]).zip(&rooms);
            let edges = || edges().filter(|&((p, side, q), _)| q < 12 && (side == 3 || p % 4 < 3));
            let energy = |takers: u32| {
                let takes = |p: usize| i64::from(takers >> p & 1);
                let cut = edges().map(|((p, _, q), (there, back))| there * (takes(q) & !takes(p)) + back * (takes(p) & !takes(q)));
                (0..12).map(|p| costs[p] * takes(p)).sum::<i64>() + cut.sum::<i64>()
            };
            let mut cut = Cut::new(12);
            costs.iter().enumerate().for_each(|(p, &cost)| cut.add_node(p, cost));
            edges().for_each(|((p, side, q), &(there, back))| cut.add_edge(p, side, q, there, back));
            prop_assert_eq!(Some(energy(cut.solve().map(|p| 1 << p).sum())), (0..1 << 12).map(energy).min());
        }
    }
}
