//! The tree in which decisions go down from the leader, and sums come up to it.
//!
//! Each node works it out from its own view, so two nodes may see different trees for a moment. That costs only time:
//! whoever lacks a decision or a sum asks for it directly.

use crate::job::view::Place;

/// Some nodes in the order of a heap, below a root that is none of them.
pub struct Tree {
    /// In order.
    places: Vec<Place>,
    fan_out: usize,
}

impl Tree {
    pub fn new(places: impl Iterator<Item = Place>, fan_out: usize) -> Tree {
        let mut places: Vec<Place> = places.collect();
        places.sort_unstable();
        places.dedup();
        Tree { places, fan_out: fan_out.max(1) }
    }

    pub fn children_of_root(&self) -> &[Place] {
        self.siblings(0)
    }

    pub fn children(&self, place: Place) -> &[Place] {
        self.places.binary_search(&place).map_or(&[], |index| self.siblings(index + 1))
    }

    /// `None` for a child of the root, and for a node that is not in the tree.
    pub fn parent(&self, place: Place) -> Option<Place> {
        let index = self.places.binary_search(&place).ok()?;
        Some(self.places[(index / self.fan_out).checked_sub(1)?])
    }

    fn siblings(&self, group: usize) -> &[Place] {
        self.places.chunks(self.fan_out).nth(group).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_reached_once_and_from_its_parent() {
        for (nodes, fan_out) in [(0, 8), (1, 1), (5, 1), (8, 8), (9, 8), (100, 3)] {
            let tree = Tree::new((0..nodes).rev().map(|node| 2 * node), fan_out);
            let mut reached = tree.children_of_root().to_vec();
            assert!(reached.iter().all(|&child| tree.parent(child).is_none()));
            for &place in &tree.places {
                assert!(tree.children(place).iter().all(|&child| tree.parent(child) == Some(place)));
                reached.extend(tree.children(place));
            }
            assert_eq!(reached, tree.places);
        }
    }
}
