//! A start for the messages, from a solution that was found in another way, such as on coarse cells.

use fearless_simd::prelude::*;
use seamline_model::planes::blocks_of;
use seamline_model::simd::Simd;
use seamline_model::{Label, vectorised};

use super::Tile;
use crate::lanes::{DEPTH, LANES, Vector, Words, load, splat, to_diagonals};
use crate::layout::{GROUP_CELLS, Layout, Slant};
use crate::source::read_rows;

/// Stands for the lean of a pixel that has no flows.
const UNCOVERED: i16 = i16::MIN;

/// The height and width of the blocks in which flows are given.
pub(crate) const EDGE: usize = 16;

/// The cost that each edge moves to its first pixel from its second, for some labels and for all the others together.
///
/// Any flows are a valid start, so poor ones cost sweeps and never the bound's truth. Blocks of 16 x 16 pixels are named
/// by their row and column within the tile.
pub trait Flows {
    /// The labels that have a plane of their own. The plane after theirs is that of all others.
    fn labels(&self) -> &[Label];

    /// Whether this block has flows.
    fn covers(&self, block: (usize, usize)) -> bool;

    /// One plane of a block that it covers. Only the differences between an edge's planes count.
    fn write(&self, plane: usize, block: (usize, usize), flows: &mut BlockFlows);
}

/// In the job's units, on every edge that touches a block, with those across the tile's seams.
#[derive(Default)]
pub struct BlockFlows {
    /// Entry `x` of a row is the edge to the left of its pixel `x`.
    pub across: [[i32; EDGE + 1]; EDGE],
    /// Row `y` holds the edges above the pixels of row `y`.
    pub along: [[i32; EDGE]; EDGE + 1],
}

impl Tile<'_> {
    /// Starts the shares from these flows, where there are any. The cells there name their labels.
    pub fn start_from(&mut self, flows: &dyn Flows) {
        let (layout, named) = (self.layout, flows.labels());
        let covered = || {
            blocks_of(layout.height, layout.width)
                .filter(|it| flows.covers((it.top as usize / EDGE, it.left as usize / EDGE)))
        };
        let mut is_touched = vec![false; self.cells.len()];
        for place in covered() {
            let corners = [(place.top, place.left), (place.bottom() - 1, place.right() - 1)];
            let [first, last] = corners.map(|(y, x)| layout.spot((y as usize, x as usize)).cell);
            is_touched[first..=last].fill(true);
        }
        let touched: Vec<usize> = (0..is_touched.len()).filter(|&index| is_touched[index]).collect();
        let mut wishes = Vec::new();
        for &index in &self.all {
            let (cell, wanted) = (&self.cells[index], if is_touched[index] { named } else { &[] });
            // The flows end on the shore, whose cells must take them up.
            let is_near = is_touched[index] || cell.neighbours().any(|other| is_touched[other]);
            if (is_near && cell.is_bare()) || wanted.iter().any(|&label| !cell.palette.names(label)) {
                let mut wish = self.wish(index);
                wanted.iter().for_each(|&label| wish.name(label));
                wishes.push((index, wish));
            }
        }
        let planes = self.planes.clone();
        self.screen(&self.rough_costs(&planes), wishes, false);
        let touched = self.with_planes(&touched);

        let mut leans = vec![0; self.model.labels.min(named.len() + 1) * LANES * layout.width];
        for strip in touched.chunk_by(|&a, &b| layout.slant(a).top == layout.slant(b).top) {
            vectorised!(self.model.isa, S => {
                self.find_leans(flows, layout.slant(strip[0]).top, &mut leans);
                self.lean::<S>(strip, named, &leans);
            });
        }
        (self.has_flows, self.is_opened) = (false, false);
    }

    /// `[plane][row][column]` for the strip that begins at `top`, each less that of the first plane.
    #[inline(always)]
    fn find_leans(&self, flows: &dyn Flows, top: usize, leans: &mut [i16]) {
        let (Layout { height, width, .. }, most) = (self.layout, 2 * i32::from(self.scale.cap));
        let (mut words, mut first) = (BlockFlows::default(), [[0; EDGE]; EDGE]);
        leans.fill(UNCOVERED);
        for place in blocks_of(LANES.min(height - top), width) {
            let (y, x) = (place.top as usize, place.left as usize);
            if !flows.covers(((top + y) / EDGE, x / EDGE)) {
                continue;
            }
            for (plane, leans) in leans.chunks_exact_mut(LANES * width).enumerate() {
                flows.write(plane, ((top + y) / EDGE, x / EDGE), &mut words);
                for row in 0..place.height {
                    let (own, mut narrow) = (words.leans(row, self.scale.shift), [0; EDGE]);
                    if plane == 0 {
                        first[row] = own;
                    }
                    for i in 0..EDGE {
                        narrow[i] = (own[i] - first[row][i]).max(-most).min(most) as i16;
                    }
                    leans[(y + row) * width + x..][..place.width].copy_from_slice(&narrow[..place.width]);
                }
            }
        }
    }

    /// Sets the shares of some cells of one strip, in ascending order.
    #[inline(always)]
    fn lean<S: Simd>(&mut self, cells: &[usize], named: &[Label], leans: &[i16]) {
        let (strip, planes) = (Layout::new(LANES, self.layout.width), leans.chunks_exact(LANES * self.layout.width));
        let mut rows = vec![[Words::default(); LANES]; planes.len()];
        for group in cells.chunk_by(|a, b| a / GROUP_CELLS == b / GROUP_CELLS) {
            let slant = Slant { top: 0, ..self.layout.slant(group[0] / GROUP_CELLS * GROUP_CELLS) };
            for (leans, rows) in planes.clone().zip(&mut rows) {
                read_rows::<S, _>(leans, (strip, slant), UNCOVERED, 1, rows);
            }
            for &index in group {
                let cell = &mut self.cells[index];
                cell.add_multipliers(-1);
                for plane in 0..cell.palette.len() {
                    // A tile that has run out of planes may have a rest although the flows have none.
                    let source = named.iter().position(|label| cell.palette.named.get(plane) == Some(label));
                    let leans = to_diagonals::<S>(&rows[source.unwrap_or(rows.len() - 1)], index);
                    for diagonal in 0..DEPTH {
                        let lean = leans[diagonal];
                        let (slot, stays) =
                            (&mut cell.slots[diagonal * cell.palette.len() + plane], lean.simd_eq(UNCOVERED));
                        slot.share = stays.select(load::<S>(&slot.share), (load::<S>(&slot.cost) >> 1) + lean).stored();
                        slot.speed = stays.select(load::<S>(&slot.speed), splat(0)).stored();
                    }
                }
                cell.add_multipliers(1);
            }
        }
    }
}

impl BlockFlows {
    /// How much more than half its cost the row of each pixel in row `y` must have, in rough units, for its row and its
    /// column to be left with the same under these flows.
    #[inline(always)]
    fn leans(&self, y: usize, shift: u32) -> [i32; EDGE] {
        const MOST: i32 = (1 << 29) - (1 << 16);
        let mut leans = [0; EDGE];
        for x in 0..EDGE {
            let (right, left) = (self.across[y][x + 1].clamp(-MOST, MOST), self.across[y][x].clamp(-MOST, MOST));
            let (below, above) = (self.along[y + 1][x].clamp(-MOST, MOST), self.along[y][x].clamp(-MOST, MOST));
            leans[x] = (below - above - right + left + (1 << shift)) >> (shift + 1);
        }
        leans
    }
}
