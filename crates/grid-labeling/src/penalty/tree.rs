//! Messages in O(labels) where the penalty is a distance in a tree, perhaps cut off at its largest value.
//!
//! A class hierarchy is such a tree, with hidden inner nodes, and a truncated-linear penalty is a path. The message is
//! a distance transform: one scan from the leaves to the root, and one back.

use seamline_model::LABELS_MAX;

use crate::simd::{Lanes, Word};

/// Each label brings at most one hidden node.
const NODES_MAX: usize = 2 * LABELS_MAX;

/// Nodes `0..labels` are the labels, and 0 is the root. Lengths are doubled, since hidden nodes may lie half-way.
pub(super) struct Tree {
    labels: usize,
    /// Parents come before their children.
    branches: Vec<Branch>,
}

#[derive(Clone, Copy)]
struct Branch {
    child: usize,
    parent: usize,
    length: u64,
}

impl Tree {
    /// A tree whose distances, cut off at `largest`, are exactly the table's, if one of two guesses finds it.
    pub fn recognise(labels: usize, largest: u32, penalty: impl Fn(usize, usize) -> u32) -> Option<Tree> {
        let distance = |x, y| u64::from(penalty(x, y));
        let fits = |tree: &Tree| {
            (0..labels).all(|x| {
                let mut reach = [u64::MAX / 2; NODES_MAX];
                reach[x] = 0;
                tree.transform(1, &mut reach);
                (0..labels).all(|y| reach[y].min(2 * u64::from(largest)) == 2 * distance(x, y))
            })
        };
        Some(Tree::path(labels, distance)).filter(fits).or_else(|| Tree::hierarchy(labels, distance).filter(fits))
    }

    fn path(labels: usize, distance: impl Fn(usize, usize) -> u64) -> Tree {
        let branch = |child| Branch { child, parent: child - 1, length: 2 * distance(child - 1, child) };
        Tree { labels, branches: (1..labels).map(branch).collect() }
    }

    /// Hangs each label in turn from the deepest point that its way to the root shares with an earlier label's.
    fn hierarchy(labels: usize, distance: impl Fn(usize, usize) -> u64) -> Option<Tree> {
        let mut depth: Vec<u64> = (0..labels).map(|x| 2 * distance(0, x)).collect();
        let mut parent = vec![0; labels];
        for x in 1..labels {
            let shared = |y| (distance(0, x) + distance(0, y)).saturating_sub(distance(x, y));
            let (fork_depth, mut below) = (0..x).map(|y| (shared(y), y)).max()?;
            if fork_depth > depth[x].min(depth[below]) || depth[0] > 0 {
                return None;
            }
            while below != 0 && depth[parent[below]] >= fork_depth {
                below = parent[below];
            }
            parent[x] = below;
            if depth[below] > fork_depth {
                depth.push(fork_depth);
                parent.push(parent[below]);
                (parent[below], parent[x]) = (depth.len() - 1, depth.len() - 1);
            }
        }
        let (mut branches, mut waiting) = (Vec::new(), vec![0]);
        while let Some(node) = waiting.pop() {
            for child in (1..parent.len()).filter(|&child| parent[child] == node) {
                branches.push(Branch { child, parent: node, length: depth[child] - depth[node] });
                waiting.push(child);
            }
        }
        Some(Tree { labels, branches })
    }

    fn transform(&self, strength: u64, values: &mut [u64; NODES_MAX]) {
        for branch in self.branches.iter().rev() {
            values[branch.parent] = values[branch.parent].min(values[branch.child] + strength * branch.length);
        }
        for branch in &self.branches {
            values[branch.child] = values[branch.child].min(values[branch.parent] + strength * branch.length);
        }
    }

    pub fn send<W: Word>(&self, strength: W, cap: W, outgoing: &mut [Lanes<W>]) {
        let (labels, padding) = outgoing.as_flattened_mut().split_at_mut(self.labels);
        let mut values = [2 * u64::from(cap.get()); NODES_MAX];
        for (value, cost) in values.iter_mut().zip(&*labels) {
            *value = 2 * u64::from(cost.get());
        }
        self.transform(strength.get().into(), &mut values);
        for (message, value) in labels.iter_mut().zip(values) {
            *message = W::of((value / 2) as u32);
        }
        padding.fill(cap);
    }
}
