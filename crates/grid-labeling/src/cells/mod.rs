//! The model of flat areas on *cells*: squares in which all the pixels of such an area must take one label.
//!
//! That is a grid model of the same kind. Costs add up over a cell, and strengths over the *face* between two
//! (Felzenszwalb and Huttenlocher 2006, section 5). Cells can be merged into larger ones in the same way, and so a sea of
//! any width becomes a model that one core solves in a moment.
//!
//! Nothing here enters the bound, so the numbers are floats and need only be close. Their unit is what the model's
//! strongest edge can charge.
//!
//! | Module | Purpose |
//! |---|---|
//! | `solve`, `chains` | Labels and flows for some cells, from those of coarser ones |
//! | `flows` | Those flows, and how they are spread over finer faces |
//! | `summary`, `advice` | What goes up the tree of tiles, and what comes down |
//! | `square` | The work of a node of that tree |

mod advice;
mod chains;
mod flows;
mod solve;
mod square;
mod summary;

use std::ops::Range;

use seamline_model::{Grid, Isa, LABELS_MAX, Label, Side};

pub(crate) use advice::Advice;
pub(crate) use flows::{Flows, PixelFlows};
pub(crate) use solve::{Goal, solve, workspace_bytes};
pub(crate) use square::Square;
pub(crate) use summary::Summary;

/// The most labels that cells keep apart. One more *lane* stands for all the others.
pub(crate) const NAMED_MAX: usize = 31;

/// The lanes of an area that a node of the tree solves. Those of a large one are fewer, to bound the node's memory.
pub(crate) fn lanes_max(cells: usize) -> usize {
    1 << (LANES_IN_ALL / cells.max(1)).clamp(8, NAMED_MAX + 1).ilog2()
}

pub(crate) const LANES_IN_ALL: usize = 1 << 19;

/// The children along one side of a node of the tree. The cells of its summary are so many times as large as theirs.
pub(crate) const FAN: u64 = 8;

/// The side of a tile's cells, in pixels. It divides that of a block.
pub(crate) fn cell_side(tile: u64) -> usize {
    (tile.next_power_of_two() / 32).clamp(4, 8) as usize
}

/// Rows and columns, row by row.
pub(crate) fn places(rows: usize, columns: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..rows).flat_map(move |row| (0..columns).map(move |column| (row, column)))
}

/// On pixels, a sliver of a third class would part a forbidden pair for about so many edges. Cells are too wide for slivers.
const FORBIDDEN_DISTANCE: f32 = 4.0;

/// A model's penalty, scaled to lie from 0 to 1 for the pairs that are allowed.
pub(crate) struct Distances {
    labels: usize,
    /// `None` for Potts.
    table: Option<Vec<f32>>,
    /// What messages are made with. No sum is reordered, so the bits are the same on all.
    isa: Isa,
}

impl Distances {
    pub fn new(grid: &dyn Grid, isa: Isa) -> Distances {
        let scaled = |table: &[u32]| {
            let (least, span) = (table.iter().copied().min().unwrap_or(0), crate::penalty::allowed_span(Some(table)));
            table
                .iter()
                .map(|&penalty| ((penalty - least) as f32 / span.max(1) as f32).min(FORBIDDEN_DISTANCE))
                .collect()
        };
        Distances { labels: grid.shape().labels, table: grid.penalty().map(scaled), isa }
    }

    pub fn is_potts(&self) -> bool {
        self.table.is_none()
    }

    #[inline(always)]
    pub fn between(&self, first: Label, second: Label) -> f32 {
        match &self.table {
            Some(table) => table[usize::from(first) * self.labels + usize::from(second)],
            None => u8::from(first != second).into(),
        }
    }

    /// Between a label and the one beyond a side of its pixel.
    pub fn across(&self, side: Side, own: Label, beyond: Label) -> f32 {
        if side.is_first() { self.between(own, beyond) } else { self.between(beyond, own) }
    }
}

/// So many rows and columns of cells. Their faces are numbered too: the upright ones row by row, and then the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Lattice {
    pub rows: usize,
    pub columns: usize,
}

impl Lattice {
    pub fn cells(self) -> usize {
        self.rows * self.columns
    }

    pub fn faces(self) -> usize {
        2 * self.cells() + self.rows + self.columns
    }

    pub fn places(self) -> impl Iterator<Item = (usize, usize)> {
        places(self.rows, self.columns)
    }

    #[inline(always)]
    pub fn cell(self, (y, x): (usize, usize)) -> usize {
        y * self.columns + x
    }

    #[inline(always)]
    pub fn face(self, (y, x): (usize, usize), side: Side) -> usize {
        let step = usize::from(side.is_first());
        match side.is_upright() {
            true => y * (self.columns + 1) + x + step,
            false => self.rows * (self.columns + 1) + (y + step) * self.columns + x,
        }
    }

    #[inline(always)]
    pub fn beside(self, (y, x): (usize, usize), side: Side) -> Option<(usize, usize)> {
        let (y, x) = [(y, x.wrapping_sub(1)), (y.wrapping_sub(1), x), (y, x + 1), (y + 1, x)][side as usize];
        (y < self.rows && x < self.columns).then_some((y, x))
    }

    /// The cells along a side.
    pub fn along(self, side: Side) -> impl Iterator<Item = (usize, usize)> {
        let Lattice { rows, columns } = self;
        let count = if side.is_upright() { rows } else { columns };
        (0..count).map(move |i| [(i, 0), (0, i), (i, columns - 1), (rows - 1, i)][side as usize])
    }

    /// Each face on the *rim*, which is the outline of them all, as a cell and a side.
    pub fn rim(self) -> impl Iterator<Item = ((usize, usize), Side)> {
        Side::ALL.into_iter().flat_map(move |side| self.along(side).map(move |place| (place, side)))
    }

    /// That of squares of `factor` x `factor` of these.
    pub fn merged(self, factor: usize) -> Lattice {
        Lattice { rows: self.rows.div_ceil(factor), columns: self.columns.div_ceil(factor) }
    }

    /// The faces between those squares. `strength` is that of a cell's face where the flat area goes on beyond it.
    ///
    /// A boundary between two squares can slide as far as their middles, and will take the weakest line there, such as a
    /// coast in the guide. One on the rim stays where it is, so that both of its sides find the same. `inland` may know a
    /// quicker way to a face that has no shore near it.
    pub fn merged_faces(
        self,
        factor: usize,
        areas: &[u32],
        strength: impl Fn((usize, usize), Side) -> Option<f32>,
        inland: impl Fn(Slide) -> Option<Face>,
    ) -> Vec<Face> {
        let merged = self.merged(factor);
        let mut faces = vec![Face::default(); merged.faces()];
        let mut sums = vec![0.0; 2 * factor];
        for place in merged.places().filter(|&place| areas[merged.cell(place)] > 0) {
            for side in Side::ALL.into_iter().filter(|&side| side.is_first() || merged.beside(place, side).is_none()) {
                let turned = |(y, x)| if side.is_upright() { (y, x) } else { (x, y) };
                let ((band, square), (lines, length)) = (turned(place), turned((self.rows, self.columns)));
                let face = &mut faces[merged.face(place, side)];
                let at = if side.is_first() { length.min((square + 1) * factor) - 1 } else { 0 };
                let reach = if merged.beside(place, side).is_none() { at..at + 1 } else { reach(at, factor, length) };
                let lines = band * factor..lines.min((band + 1) * factor);
                if let Some(found) = inland(Slide { place, side, lines: lines.clone(), at, reach: reach.clone() }) {
                    *face = found;
                    continue;
                }
                sums.fill(0.0);
                for line in lines {
                    let Some(own) = strength(turned((line, at)), side) else { continue };
                    let mut slide = |last: f32, to: usize| {
                        let now = if last < 0.0 { None } else { strength(turned((line, to)), side) };
                        // A line that has met the shore stays there, which its sign marks.
                        let now = now.unwrap_or(-last.abs().max(f32::MIN_POSITIVE));
                        sums[to - reach.start] += now.abs();
                        now
                    };
                    (at..reach.end).fold(own, &mut slide);
                    (reach.start..at).rev().fold(own, &mut slide);
                    face.width += f32::from(u8::from(own > 0.0));
                }
                face.strength = sums[..reach.len()].iter().copied().fold(f32::MAX, f32::min);
            }
        }
        faces
    }
}

/// The cells of a line whose far faces a boundary can slide to from that of the cell `at`. Each belongs to one boundary.
fn reach(at: usize, factor: usize, length: usize) -> Range<usize> {
    let (start, end) = (at + 1 - factor / 2, at + 1 + factor / 2);
    (if at < factor { 0 } else { start })..if at + 1 + factor >= length { length - 1 } else { end }
}

/// Where the boundary on one side of a merged cell can lie: on some `lines` of finer cells, beyond the one `at` or any other
/// within `reach`.
pub(crate) struct Slide {
    pub place: (usize, usize),
    pub side: Side,
    pub lines: Range<usize>,
    pub at: usize,
    pub reach: Range<usize>,
}

/// A face between merged cells.
#[derive(Clone, Copy, Default)]
pub(crate) struct Face {
    pub strength: f32,
    /// The number of finer faces or edges that it has.
    pub width: f32,
}

/// The parts of some flat areas that lie in a rectangle.
#[derive(Clone, Default)]
pub(crate) struct Cells {
    pub lattice: Lattice,
    /// Those that have a lane of their own. There is at least one.
    pub labels: Vec<Label>,
    /// The pixels of each cell that lie in a flat area. A cell without any is no part of the model.
    pub areas: Vec<u32>,
    /// `[cell][lane]`.
    pub costs: Vec<f32>,
    /// By face. One on the rim has a strength only where the area goes on beyond it.
    pub strengths: Vec<f32>,
}

impl Cells {
    pub fn lanes(&self) -> usize {
        self.labels.len() + 1
    }

    pub fn costs(&self, cell: usize) -> &[f32] {
        &self.costs[cell * self.lanes()..][..self.lanes()]
    }

    /// The lane of every label.
    pub fn lane_table(&self) -> [u8; LABELS_MAX] {
        let mut lanes = [self.labels.len() as u8; LABELS_MAX];
        self.labels.iter().zip(0..).for_each(|(&label, lane)| lanes[usize::from(label)] = lane);
        lanes
    }

    pub fn strength_max(&self) -> f32 {
        self.strengths.iter().copied().fold(f32::MIN_POSITIVE, f32::max)
    }

    /// Takes the flows on the rim into the costs.
    pub fn absorb(&mut self, rim: &Flows) {
        let (lattice, lanes) = (self.lattice, self.lanes());
        for (place, side) in lattice.rim() {
            for (cost, flow) in
                self.costs[lattice.cell(place) * lanes..].iter_mut().zip(rim.at(lattice.face(place, side)))
            {
                *cost += if side.is_first() { *flow } else { -flow };
            }
        }
        self.level();
    }

    /// Takes each cell's least cost off the others. A label that then costs more than four faces can charge is beaten
    /// anyway, and such costs are made equal.
    fn level(&mut self) {
        let (lanes, most) = (self.lanes(), 4.25 * self.strength_max());
        for costs in self.costs.chunks_exact_mut(lanes) {
            let least = costs.iter().copied().fold(f32::MAX, f32::min);
            costs.iter_mut().for_each(|cost| *cost = (*cost - least).min(most));
        }
    }

    /// The same areas on cells of `factor` x `factor` of these, and their faces.
    pub fn merged(&self, factor: usize) -> (Cells, Vec<Face>) {
        let (fine, lattice, lanes) = (self.lattice, self.lattice.merged(factor), self.lanes());
        let (mut areas, mut costs) = (vec![0u32; lattice.cells()], vec![0.0; lattice.cells() * lanes]);
        for (cell, (y, x)) in fine.places().enumerate().filter(|&(cell, _)| self.areas[cell] > 0) {
            let merged = lattice.cell((y / factor, x / factor));
            areas[merged] = areas[merged].saturating_add(self.areas[cell]);
            costs[merged * lanes..].iter_mut().zip(self.costs(cell)).for_each(|(sum, cost)| *sum += cost);
        }
        let has_area = |place| self.areas[fine.cell(place)] > 0;
        let strength = |place, side| {
            (has_area(place) && fine.beside(place, side).is_none_or(has_area))
                .then(|| self.strengths[fine.face(place, side)])
        };
        let faces = fine.merged_faces(factor, &areas, strength, |_| None);
        let strengths = faces.iter().map(|face| face.strength).collect();
        let mut cells = Cells { lattice, labels: self.labels.clone(), areas, costs, strengths };
        cells.level();
        (cells, faces)
    }
}

/// Up to so many of the labels with any merit, those that have the most, in ascending order.
pub(crate) fn most_deserving(merits: &[f32], most: usize) -> Vec<Label> {
    let mut ranking: Vec<usize> = (0..merits.len()).collect();
    ranking.sort_by(|&a, &b| merits[b].total_cmp(&merits[a]));
    let count = ranking.iter().take_while(|&&label| merits[label] > 0.0).count().clamp(1, most);
    let mut labels: Vec<Label> = ranking[..count].iter().map(|&label| label as Label).collect();
    labels.sort_unstable();
    labels
}
