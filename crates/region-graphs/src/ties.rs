//! Where regions must agree on more than single variables.
//!
//! A *joint* is a node over several variables: a child region that the user named, or a side of a cycle that
//! [`cycles`](crate::cycles) found. It lives in one tile, and other tiles that need it have a linked copy.

use std::collections::BTreeMap;

use seamline_model::TileId;
use seamline_model::graph::{Piece, Region, Table};

use crate::projection::entries;

/// A structured region with no more entries than this may be written out as a table.
pub(crate) const TABULATED_MAX: u64 = 1 << 12;

/// One tile's view of a joint.
#[derive(Clone, Debug, Default)]
pub(crate) struct Joint {
    /// The numbers of its variables, and their label counts.
    pub scope: Vec<u64>,
    pub sizes: Vec<u32>,
    /// The numbers of the tile's own regions that must agree with it.
    pub regions: Vec<u64>,
    /// The child region that it stands for, if that is the tile's own.
    pub child: Option<u64>,
    pub home: TileId,
    /// At home, the tiles with a copy.
    pub copies: Vec<TileId>,
}

/// A region without scores over a short cycle.
#[derive(Clone, Debug)]
pub(crate) struct Cycle {
    pub sizes: Vec<u32>,
    /// Each side's place among the tile's joints, and the places of its variables in the cycle.
    pub sides: Vec<(usize, [usize; 2])>,
}

/// A tile's joints and the cycles that it may add. Two tiles list the joints that they share in the same order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ties {
    pub joints: Vec<Joint>,
    pub cycles: Vec<Cycle>,
}

/// Whether a region has a table, or one that is small enough to write out.
pub(crate) fn can_be_tied(piece: &Piece, region: &Region) -> bool {
    matches!(region.table, Table::Dense(_)) || entries(piece.sizes(region)) <= TABULATED_MAX
}

/// The joints between the user's parents and children. A large structured parent agrees on single variables only.
pub(crate) fn children(piece: &Piece) -> Vec<Joint> {
    let mut joints = BTreeMap::new();
    for parent in piece.regions.iter().filter(|parent| !parent.children.is_empty() && can_be_tied(piece, parent)) {
        for child in parent.children.iter().map(|&child| &piece.regions[child as usize]) {
            let [owns_parent, owns_child] = [parent, child].map(|region| region.owner == piece.tile);
            if !owns_parent && !owns_child {
                continue;
            }
            let joint = joints.entry(child.number).or_insert_with(|| Joint {
                scope: child.scope.iter().map(|&variable| piece.variables[variable as usize].number).collect(),
                sizes: piece.sizes(child).collect(),
                regions: owns_child.then_some(child.number).into_iter().collect(),
                child: owns_child.then_some(child.number),
                home: child.owner,
                copies: Vec::new(),
            });
            if owns_parent {
                joint.regions.push(parent.number);
            } else if !joint.copies.contains(&parent.owner) {
                joint.copies.push(parent.owner);
            }
        }
    }
    joints.into_values().collect()
}
