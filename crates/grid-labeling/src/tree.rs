//! A tree over the tiles, through which a flat area of any width is solved in a few rounds.
//!
//! The tiles are the nodes of level 0. A node of the next level has a square of up to 8 x 8 children, and its cells are
//! theirs, side by side. It tells its own parent of cells that are 8 times as large, so every node has about the same
//! work. The runtime knows only tiles, so each node has a *host*, which is the tile in its top left corner. A tile's
//! neighbours are those across its seams, and the hosts of its nodes' parents and children.

use seamline_model::{TileId, Tiling};

use crate::cells::{FAN, Lattice, cell_side};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Node {
    pub level: u8,
    /// Those of its host, among the tiles.
    row: u64,
    column: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Tree {
    tiling: Tiling,
    /// The level of the root.
    pub depth: u8,
    /// The side of a tile's cells, in pixels.
    pub cell: usize,
}

/// The tiles along one side of a node of this level.
fn span(level: u8) -> u64 {
    FAN.pow(level.into())
}

impl Tree {
    pub fn new(tiling: Tiling) -> Tree {
        let depth = (0..).find(|&level| span(level) >= tiling.rows().max(tiling.columns()));
        Tree { tiling, depth: depth.expect("tiles can be numbered"), cell: cell_side(tiling.edge()) }
    }

    /// The nodes that a tile hosts, from itself upwards.
    pub fn hosted(self, tile: TileId) -> impl Iterator<Item = Node> {
        let (row, column) = self.tiling.position(tile);
        let levels = (0..=self.depth).take_while(move |&level| row % span(level) == 0 && column % span(level) == 0);
        levels.map(move |level| Node { level, row, column })
    }

    pub fn host(self, node: Node) -> TileId {
        self.tiling.at(node.row, node.column)
    }

    pub fn parent(self, Node { level, row, column }: Node) -> Option<Node> {
        let corner = |at: u64| at - at % span(level + 1);
        (level < self.depth).then(|| Node { level: level + 1, row: corner(row), column: corner(column) })
    }

    /// Where the children of a node begin along one axis, on which it begins at `start` of so many `tiles`.
    fn starts(level: u8, start: u64, tiles: u64) -> impl Iterator<Item = u64> + Clone {
        let end = if level == 0 { start } else { tiles.min(start + span(level)) };
        (start..end).step_by(span(level.saturating_sub(1)) as usize)
    }

    pub fn children(self, Node { level, row, column }: Node) -> impl Iterator<Item = Node> {
        let columns = Tree::starts(level, column, self.tiling.columns());
        let rows = Tree::starts(level, row, self.tiling.rows());
        rows.flat_map(move |row| columns.clone().map(move |column| Node { level: level - 1, row, column }))
    }

    /// A tile's neighbours. Those across its seams come first, in the order of their sides.
    pub fn neighbours(self, tile: TileId) -> Vec<TileId> {
        let mut neighbours: Vec<_> = self.tiling.neighbours(tile).map(|(_, other)| other).collect();
        let seams = neighbours.len();
        for relative in self.hosted(tile).flat_map(|node| self.children(node).chain(self.parent(node))) {
            let other = self.host(relative);
            if other != tile && !neighbours[..seams].contains(&other) {
                neighbours.push(other);
            }
        }
        neighbours
    }

    /// The cells in the summary of a node along one axis, on which it begins at the tile `start` of so many `pixels`.
    fn summary_length(self, level: u8, start: u64, pixels: u64) -> usize {
        let edge = self.tiling.edge();
        match level {
            0 => (edge.min(pixels - start * edge) as usize).div_ceil(self.cell),
            _ => self.length(level, start, pixels).div_ceil(FAN as usize),
        }
    }

    /// The same for the cells that it works on.
    fn length(self, level: u8, start: u64, pixels: u64) -> usize {
        let starts = Tree::starts(level, start, pixels.div_ceil(self.tiling.edge()));
        let (count, last) = (starts.clone().count(), starts.last().expect("it has a child"));
        let whole = if count > 1 { self.summary_length(level - 1, start, pixels) } else { 0 };
        (count - 1) * whole + self.summary_length(level - 1, last, pixels)
    }

    /// The cells in a node's summary.
    pub fn summary_lattice(self, Node { level, row, column }: Node) -> Lattice {
        let shape = self.tiling.shape();
        Lattice {
            rows: self.summary_length(level, row, shape.height),
            columns: self.summary_length(level, column, shape.width),
        }
    }

    /// The cells of all a node's children.
    pub fn lattice(self, Node { level, row, column }: Node) -> Lattice {
        let shape = self.tiling.shape();
        Lattice { rows: self.length(level, row, shape.height), columns: self.length(level, column, shape.width) }
    }

    /// Where a child's cells begin among those of its parent, whose first child has the `whole` lattice.
    pub fn corner(child: Node, whole: Lattice) -> (usize, usize) {
        let number = |at: u64| (at / span(child.level) % FAN) as usize;
        (number(child.row) * whole.rows, number(child.column) * whole.columns)
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;

    #[test]
    fn no_range_of_tiles_has_more_hosts_than_admission_counts() {
        for (height, width) in [(1, 700), (700, 2), (9, 300), (17, 17), (65, 33), (100, 129)] {
            let tree = Tree::new(Tiling::new(Shape { height, width, labels: 2 }, 1).unwrap());
            let is_host = Vec::from_iter((0..tree.tiling.tiles()).map(|tile| tree.hosted(TileId(tile)).count() > 1));
            for length in [1, 2, 9, 17, 64, 250] {
                let most = is_host.windows(length).map(|range| range.iter().filter(|&&is| is).count()).max().unwrap();
                assert!(most as u64 <= seamline_model::Needs::hosts_among(length as u64), "{most} of {length}");
            }
        }
    }

    #[test]
    fn neighbours_are_mutual_and_children_fill_their_parent() {
        for (height, width, edge) in [(1, 1, 5), (1, 700, 1), (65, 9, 1), (1300, 1111, 17), (4000, 4097, 512)] {
            let tiling = Tiling::new(Shape { height, width, labels: 2 }, edge).unwrap();
            let tree = Tree::new(tiling);
            for tile in (0..tiling.tiles()).map(TileId) {
                for other in tree.neighbours(tile) {
                    assert_eq!(tree.neighbours(other).iter().filter(|&&back| back == tile).count(), 1);
                }
                for node in tree.hosted(tile).skip(1) {
                    let whole = tree.summary_lattice(tree.children(node).next().unwrap());
                    let last = tree.children(node).last().unwrap();
                    let (corner, own) = (Tree::corner(last, whole), tree.summary_lattice(last));
                    assert_eq!(
                        Lattice { rows: corner.0 + own.rows, columns: corner.1 + own.columns },
                        tree.lattice(node)
                    );
                    assert!(tree.children(node).all(|child| tree.parent(child) == Some(node)));
                }
            }
        }
    }
}
