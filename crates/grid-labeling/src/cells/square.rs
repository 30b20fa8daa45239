//! The work of a node of the tree, on the cells of all its children side by side.
//!
//! On the way up it merges the areas that cross its rim into larger cells, for its parent. On the way down it solves each
//! connected area by itself, with the flows on the rim that its parent has found, and advises its children.

use seamline_model::{LABELS_MAX, Label, Side};

use super::advice::Crossing;
use super::{
    Advice, Cells, Distances, FAN, Flows, Goal, Lattice, NAMED_MAX, Summary, lanes_max, most_deserving, solve,
};

/// The part of what steers an area's labels at the rim that comes from the labels beyond it. The rest comes from the
/// flows there, which leave ties open, but do not hold a boundary where coarser cells have put it.
const TRUST: f32 = 0.5;

pub(crate) struct Square {
    lattice: Lattice,
    children: Vec<Child>,
    /// For each cell that has an area, its child.
    owners: Vec<Option<u8>>,
    strengths: Vec<f32>,
}

struct Child {
    summary: Summary,
    corner: (usize, usize),
}

impl Child {
    fn inner(&self, (y, x): (usize, usize)) -> (usize, usize) {
        (y - self.corner.0, x - self.corner.1)
    }
}

/// The cells of a connected flat area, or of several.
type Area = Vec<(usize, usize)>;

impl Square {
    /// From the summaries that have come, each with the place of its first cell.
    pub fn new(lattice: Lattice, children: impl Iterator<Item = (Summary, (usize, usize))>) -> Square {
        let children: Vec<_> = children.map(|(summary, corner)| Child { summary, corner }).collect();
        let (mut owners, mut strengths) = (vec![None; lattice.cells()], vec![0.0f32; lattice.faces()]);
        for (Child { summary: Summary { cells, .. }, corner }, number) in children.iter().zip(0..) {
            for inner in cells.lattice.places().filter(|&inner| cells.areas[cells.lattice.cell(inner)] > 0) {
                let place = (corner.0 + inner.0, corner.1 + inner.1);
                owners[lattice.cell(place)] = Some(number);
                for side in Side::ALL {
                    strengths[lattice.face(place, side)] = cells.strengths[cells.lattice.face(inner, side)];
                }
            }
        }
        for place in lattice.places().filter(|&place| owners[lattice.cell(place)].is_none()) {
            Side::ALL.into_iter().for_each(|side| strengths[lattice.face(place, side)] = 0.0);
        }
        Square { lattice, children, owners, strengths }
    }

    /// The number of a cell's child, that child's cells, and the cell's number among those.
    fn cell(&self, place: (usize, usize)) -> (usize, &Cells, usize) {
        let number = usize::from(self.owners[self.lattice.cell(place)].expect("the cell has an area"));
        let child = &self.children[number];
        (number, &child.summary.cells, child.summary.cells.lattice.cell(child.inner(place)))
    }

    /// The sides of a cell on which its area goes on.
    fn open_sides(&self, place: (usize, usize)) -> impl Iterator<Item = Side> {
        Side::ALL.into_iter().filter(move |&side| self.strengths[self.lattice.face(place, side)] > 0.0)
    }

    /// Those of them that lie on the rim.
    fn exits(&self, place: (usize, usize)) -> impl Iterator<Item = Side> {
        self.open_sides(place).filter(move |&side| self.lattice.beside(place, side).is_none())
    }

    fn areas(&self) -> Vec<Area> {
        let mut is_new: Vec<bool> = self.owners.iter().map(Option::is_some).collect();
        let mut areas = Vec::new();
        for start in self.lattice.places() {
            let (mut area, mut waiting) = (Vec::new(), vec![start]);
            while let Some(place) = waiting.pop() {
                if std::mem::take(&mut is_new[self.lattice.cell(place)]) {
                    area.push(place);
                    waiting.extend(self.open_sides(place).filter_map(|side| self.lattice.beside(place, side)));
                }
            }
            area.shrink_to_fit();
            areas.extend((!area.is_empty()).then_some(area));
        }
        areas
    }

    fn leaves(&self, area: &Area) -> bool {
        area.iter().any(|&place| self.exits(place).next().is_some())
    }

    /// What its parent must know, unless every area ends within its rim.
    pub fn summary(&self) -> Option<Summary> {
        let leaving: Area = self.areas().into_iter().filter(|area| self.leaves(area)).flatten().collect();
        let cells = || self.gather(&leaving, (0, 0), self.lattice, [0.0; LABELS_MAX], NAMED_MAX).merged(FAN as usize).0;
        (!leaving.is_empty()).then(|| Summary { cells: cells(), is_waiting: true })
    }

    /// The model of an area, on a `lattice` that begins at `corner`. Labels get lanes for what they gain on the last
    /// lane where they are not beaten, and for any other `merits`.
    fn gather(
        &self,
        area: &Area,
        corner: (usize, usize),
        lattice: Lattice,
        mut merits: [f32; LABELS_MAX],
        named_max: usize,
    ) -> Cells {
        for &place in area {
            let (_, cells, cell) = self.cell(place);
            let costs = cells.costs(cell);
            let beaten = self.open_sides(place).map(|side| self.strengths[self.lattice.face(place, side)]).sum::<f32>();
            for (&label, &cost) in cells.labels.iter().zip(costs).filter(|&(_, &cost)| cost <= beaten / 2.0) {
                merits[usize::from(label)] += (costs[cells.labels.len()] - cost).abs() + f32::MIN_POSITIVE;
            }
        }
        let labels = most_deserving(&merits, named_max);
        let lanes = labels.len() + 1;
        let (areas, strengths) = (vec![0; lattice.cells()], vec![0.0; lattice.faces()]);
        let mut own = Cells { lattice, labels, areas, costs: vec![0.0; lattice.cells() * lanes], strengths };
        let tables: Vec<_> = self.children.iter().map(|child| child.summary.cells.lane_table()).collect();
        for &place in area {
            let ((child, cells, cell), inner) = (self.cell(place), (place.0 - corner.0, place.1 - corner.1));
            own.areas[lattice.cell(inner)] = cells.areas[cell];
            let from = own.labels.iter().map(|&label| usize::from(tables[child][usize::from(label)]));
            for (cost, lane) in
                own.costs[lattice.cell(inner) * lanes..].iter_mut().zip(from.chain([cells.labels.len()]))
            {
                *cost = cells.costs(cell)[lane];
            }
            for side in self.open_sides(place) {
                own.strengths[lattice.face(inner, side)] = self.strengths[self.lattice.face(place, side)];
            }
        }
        own
    }

    /// The advice for each child, if it needs any. `told` is what the parent has said of the [summary](Self::summary).
    ///
    /// An area of fewer than `wide` pixels is within easy reach of its shores, and is left to the tiles.
    pub fn advise(
        &self,
        told: Option<&Advice>,
        wide: u64,
        distances: &Distances,
        precision: f64,
    ) -> Vec<Option<Advice>> {
        let waiting = |child: &Child| child.summary.is_waiting.then(|| Advice::none(child.summary.cells.lattice));
        let mut advice: Vec<_> = self.children.iter().map(waiting).collect();
        for area in self.areas() {
            let told = told.filter(|_| self.leaves(&area));
            let pixels =
                || area.iter().map(|&place| self.cell(place)).map(|(_, cells, cell)| u64::from(cells.areas[cell]));
            let is_wide = match told {
                Some(told) => area.iter().any(|&place| self.told_label(told, place).is_some()),
                None => pixels().sum::<u64>() >= wide,
            };
            if is_wide {
                self.solve(&area, told, (distances, precision), &mut advice);
            }
        }
        advice
    }

    fn told_label(&self, told: &Advice, place: (usize, usize)) -> Option<Label> {
        told.labels[self.lattice.merged(FAN as usize).cell(merged(place))]
    }

    /// Each face of an area on the rim of which the parent has told.
    fn crossings<'a>(
        &'a self,
        area: &'a Area,
        told: Option<&'a Advice>,
    ) -> impl Iterator<Item = ((usize, usize), Side, &'a Crossing)> {
        let exits = area.iter().flat_map(|&place| self.exits(place).map(move |side| (place, side)));
        exits.filter_map(move |(place, side)| Some((place, side, told?.crossing(merged(place), side)?)))
    }

    fn solve(
        &self,
        area: &Area,
        told: Option<&Advice>,
        (distances, precision): (&Distances, f64),
        advice: &mut [Option<Advice>],
    ) {
        let corner = area.iter().fold(area[0], |corner, place| (corner.0.min(place.0), corner.1.min(place.1)));
        let last = area.iter().fold(area[0], |last, place| (last.0.max(place.0), last.1.max(place.1)));
        let lattice = Lattice { rows: last.0 + 1 - corner.0, columns: last.1 + 1 - corner.1 };
        let inner = |(y, x): (usize, usize)| (y - corner.0, x - corner.1);

        let mut merits = [0.0; LABELS_MAX];
        for (place, side, crossing) in self.crossings(area, told) {
            let strength = self.strengths[self.lattice.face(place, side)];
            for (label, flow) in crossing.flows().chain([(crossing.label, 1.0)]) {
                merits[usize::from(label)] += strength * flow.abs();
            }
        }
        let cells = self.gather(area, corner, lattice, merits, lanes_max(lattice.cells()) - 1);
        let (lanes, rest) = (cells.lane_table(), cells.labels.len());

        let rim = |trust: f32| {
            let mut rim = Flows::none(&cells);
            for (place, side, crossing) in self.crossings(area, told) {
                let face = lattice.face(inner(place), side);
                let (flows, strength) = (rim.at_mut(face), cells.strengths[face]);
                for (label, flow) in crossing.flows() {
                    flows[usize::from(lanes[usize::from(label)])] = (1.0 - trust) * strength * flow;
                }
                flows[rest] = 0.0;
                let sign = if side.is_first() { 1.0 } else { -1.0 };
                for (flow, &label) in flows.iter_mut().zip(&cells.labels) {
                    *flow += trust * sign * strength * distances.across(side, label, crossing.label);
                }
            }
            rim
        };
        let (mut flows, steering) = (rim(0.0), || rim(TRUST));
        let mut labels = Vec::new();
        if let Some(told) = told {
            labels.resize(lattice.cells(), cells.labels[0]);
            for &place in area {
                let label = self.told_label(told, place).filter(|&label| usize::from(lanes[usize::from(label)]) < rest);
                labels[lattice.cell(inner(place))] = label.unwrap_or(cells.labels[0]);
            }
        }
        let goal = Goal { distances, precision, wants_labels: true, labels, steering: Some(&steering) };
        let labels = solve(&cells, &mut flows, goal);

        for &place in area {
            let (number, own, cell) = self.cell(place);
            let (advice, within) =
                (advice[number].get_or_insert_with(|| Advice::none(own.lattice)), self.children[number].inner(place));
            advice.labels[cell] = Some(labels[lattice.cell(inner(place))]);
            for side in self.open_sides(place).filter(|&side| own.lattice.beside(within, side).is_none()) {
                let face = lattice.face(inner(place), side);
                let crossing = match self.lattice.beside(place, side) {
                    Some(other) => {
                        let label = labels[lattice.cell(inner(other))];
                        Some(Crossing::new(label, &cells.labels, flows.at(face), cells.strengths[face]))
                    }
                    None => told.and_then(|told| told.crossing(merged(place), side)).cloned(),
                };
                crossing.into_iter().for_each(|crossing| advice.set_crossing(within, side, crossing));
            }
        }
    }
}

/// A cell's place among those of the summary.
fn merged((y, x): (usize, usize)) -> (usize, usize) {
    (y / FAN as usize, x / FAN as usize)
}
