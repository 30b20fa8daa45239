//! Solves cells by nested iteration: first on cells that are four times as large, and then from that start.

use seamline_model::{LABELS_MAX, Label, Side};
use seamline_wavefront::moves::{Cut, Terms, fuse_by_cut, move_to};

use super::chains::{self, Chains, Pace};
use super::{Cells, Distances, Flows, Lattice};

const FACTOR: usize = 4;

/// A lattice of no more rows and columns than this is solved as it is.
const COARSEST: usize = 8;

/// The sweeps between two looks at the bound, and the most looks.
const SWEEPS: usize = 16;
const LOOKS_MAX: usize = 32;

const PACE: Pace = Pace { step: 0.1, momentum: 0.85 };

/// Moves work in integers, of which the strongest face has so many.
const STRONGEST: f32 = (1 << 24) as f32;

/// What is wanted of a solve, besides flows.
pub(crate) struct Goal<'a> {
    pub distances: &'a Distances,
    /// Sweeps end once they raise the bound by less than this for each pixel.
    pub precision: f64,
    /// Whether labels are.
    pub wants_labels: bool,
    /// What has been found on coarser cells, for each cell. It may be empty.
    pub labels: Vec<Label>,
    /// Makes what the labels pay for the world beyond the rim, if that is not its flows.
    pub steering: Option<&'a dyn Fn() -> Flows>,
}

/// The most that [`solve`] holds, with its cells and flows, for so many cells within a lattice.
pub(crate) fn workspace_bytes(cells: usize, lattice: Lattice, lanes: usize) -> usize {
    const MOVE_BYTES: usize = 128;
    /// A cell's area, faces, place, number and labels.
    const SUNDRY_BYTES: usize = 40;
    let lanes = lanes.next_power_of_two().max(4);
    let words = lanes * size_of::<f32>();
    let moving = cells * (MOVE_BYTES + 2 * words);
    chains::bytes_max(cells, lattice, lanes).max(moving) + cells * (3 * words + SUNDRY_BYTES)
}

/// Finds the flows inside the rim for those on it, and returns each cell's label if labels are wanted.
pub(crate) fn solve(cells: &Cells, flows: &mut Flows, goal: Goal<'_>) -> Vec<Label> {
    let lattice = cells.lattice;
    let mut proposals = vec![goal.labels.clone()];
    if lattice.rows.max(lattice.columns) > COARSEST {
        let (merged, faces) = cells.merged(FACTOR);
        let mut coarse = flows.merged_rim(lattice, FACTOR, &merged);
        let labels = solve(&merged, &mut coarse, Goal { labels: Vec::new(), steering: None, ..goal });
        coarse.spread(&faces);
        flows.interpolate(cells, FACTOR, &coarse);
        if goal.wants_labels {
            proposals
                .push(lattice.places().map(|(y, x)| labels[merged.lattice.cell((y / FACTOR, x / FACTOR))]).collect());
        }
    }
    proposals.push(sweep(cells, flows, &goal));
    proposals.retain(|labels| !labels.is_empty());
    if !goal.wants_labels {
        return Vec::new();
    }
    let steering = goal.steering.map(|make| make());
    Steered::new(cells, goal.distances, steering.as_ref().unwrap_or(flows)).best_of(proposals)
}

/// Improves the flows, and returns a labeling that is read off them if one is wanted.
fn sweep(cells: &Cells, flows: &mut Flows, goal: &Goal<'_>) -> Vec<Label> {
    let mut chains = Chains::new(cells, goal.distances, flows);
    let enough = goal.precision * cells.areas.iter().map(|&area| f64::from(area)).sum::<f64>();
    let mut best = f64::MIN;
    for _ in 0..LOOKS_MAX {
        chains.sweep(SWEEPS, PACE);
        let bound = chains.look(best, flows);
        let gain = bound - best;
        best = best.max(bound);
        if gain.abs() <= enough {
            break;
        }
    }
    let mut labels = Vec::new();
    if goal.wants_labels {
        labels.resize(cells.lattice.cells(), cells.labels[0]);
        chains.round(goal.distances, &mut labels);
    }
    labels
}

/// The energy of cells in integers, with what the rim charges.
struct Steered<'a> {
    cells: &'a Cells,
    distances: &'a Distances,
    steering: &'a Flows,
    lanes: [u8; LABELS_MAX],
    scale: f32,
}

impl<'a> Steered<'a> {
    fn new(cells: &'a Cells, distances: &'a Distances, steering: &'a Flows) -> Self {
        Steered { cells, distances, steering, lanes: cells.lane_table(), scale: STRONGEST / cells.strength_max() }
    }

    /// Fuses some labelings, and then makes an expansion move for each label that any of them has.
    fn best_of(&self, mut proposals: Vec<Vec<Label>>) -> Vec<Label> {
        let (lattice, areas) = (self.cells.lattice, &self.cells.areas);
        let mut is_used = [false; LABELS_MAX];
        for labels in &mut proposals {
            for (label, &area) in labels.iter_mut().zip(areas) {
                is_used[usize::from(*label)] |= area > 0;
                *label = if area > 0 { *label } else { 0 };
            }
        }
        let mut labels = proposals.remove(0);
        proposals.iter().for_each(|proposal| fuse_by_cut(self, &mut labels, proposal));
        let mut cut = Cut::new(lattice.cells());
        for &label in self.cells.labels.iter().filter(|&&label| is_used[usize::from(label)]) {
            move_to(self, &mut labels, |_| label, lattice.places(), &mut cut);
        }
        labels
    }
}

impl Terms for Steered<'_> {
    fn size(&self) -> (usize, usize) {
        (self.cells.lattice.rows, self.cells.lattice.columns)
    }

    fn cost(&self, place: (usize, usize), label: Label) -> Option<i64> {
        let (lattice, lane) = (self.cells.lattice, usize::from(self.lanes[usize::from(label)]));
        let mut cost = self.cells.costs(lattice.cell(place))[lane];
        for side in Side::ALL.into_iter().filter(|&side| lattice.beside(place, side).is_none()) {
            let flow = self.steering.at(lattice.face(place, side))[lane];
            cost += if side.is_first() { flow } else { -flow };
        }
        self.is_awake(place).then_some((cost * self.scale) as i64)
    }

    fn strengths(&self, place: (usize, usize)) -> [u32; 4] {
        Side::ALL.map(|side| (self.cells.strengths[self.cells.lattice.face(place, side)] * self.scale) as u32)
    }

    fn charge(&self, strength: u32, first: Label, second: Label) -> i64 {
        (strength as f32 * self.distances.between(first, second)) as i64
    }

    fn is_awake(&self, place: (usize, usize)) -> bool {
        self.cells.areas[self.cells.lattice.cell(place)] > 0
    }
}
