//! Message passing on cells: TRW-S (Kolmogorov 2006) with shorter steps and momentum.
//!
//! Each cell's costs are shared between its row and its column, which are chains. A pass moves that share towards the
//! one at which the two chains' min-marginals agree, and repeats a part of its last move (the heavy ball of Polyak 1964).
//! Evidence then crosses `n` cells in about `n` sweeps, and not in `n^2`.
//!
//! The cells of one *diagonal* of a band of rows do not wait for each other, so a vector holds a word of each. A cell that
//! is no part of the model has no costs and no strengths, and so sends only zeros. So does any face without a strength.

use fearless_simd::f32x16;
use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Isa, Label, Side, vectorised};

use super::{Cells, Distances, FORBIDDEN_DISTANCE, Flows, Lattice};

/// The rows in a band.
const BAND: usize = 16;

/// The part of the two chains' disagreement by which a share moves, and the part of its last move that it repeats.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub step: f32,
    pub momentum: f32,
}

/// One for each row of a band.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Words([f32; BAND]);

/// One lane of a diagonal.
#[derive(Clone, Copy, Default)]
struct Slot {
    cost: Words,
    /// The part of that which its row has, and the last move of that.
    share: Words,
    speed: Words,
    /// What the last pass has brought along the row and along the column.
    messages: [Words; 2],
}

#[derive(Clone, Copy)]
struct Diagonal {
    /// The place of the cell in the band's first row, which may lie beyond the last column.
    top: usize,
    column: usize,
    /// By [`Side`]. Those on the rim are 0.
    strengths: [Words; 4],
}

/// The most that the chains of so many cells take, if those fill a rectangle within this lattice.
pub(super) fn bytes_max(cells: usize, Lattice { rows, columns }: Lattice, lanes: usize) -> usize {
    let diagonals = (rows.div_ceil(BAND) * (columns + BAND - 1)).min(cells.div_ceil(BAND) + rows + columns + BAND);
    diagonals * (size_of::<Diagonal>() + lanes * size_of::<Slot>())
        + lanes * ((columns + 2 * BAND) * size_of::<f32>() + size_of::<Slot>())
}

pub(super) struct Chains<'a> {
    cells: &'a Cells,
    /// Those that have any cell of the model, band by band.
    diagonals: Vec<Diagonal>,
    /// `[diagonal][lane]`.
    slots: Vec<Slot>,
    /// `[column][lane]`, from a band's width before the first column: the messages on their way from one band to the next.
    crossing: Vec<f32>,
    /// The distances from each lane of a second cell to those of the first, and the other way. `None` for Potts.
    table: Option<[Vec<f32>; 2]>,
    isa: Isa,
}

impl Words {
    #[inline(always)]
    fn load<S: Simd>(&self) -> f32x16<S> {
        f32x16::load_array_ref(S::proof(), &self.0)
    }

    #[inline(always)]
    fn of<S: Simd>(vector: f32x16<S>) -> Words {
        Words(vector.to_array())
    }
}

/// Unlike a processor's own minimum, this picks the same of two zeros everywhere.
#[inline(always)]
fn lesser<S: Simd>(a: f32x16<S>, b: f32x16<S>) -> f32x16<S> {
    a.simd_lt(b).select(a, b)
}

/// The rows of a diagonal that have a cell of the model, each with that cell's place.
fn cells_on(cells: &Cells, top: usize, column: usize) -> impl Iterator<Item = (usize, (usize, usize))> {
    let lattice = cells.lattice;
    let rows = (column + 1).saturating_sub(lattice.columns)..BAND.min(lattice.rows - top).min(column + 1);
    rows.map(move |row| (row, (top + row, column - row)))
        .filter(move |&(_, place)| cells.areas[lattice.cell(place)] > 0)
}

impl<'a> Chains<'a> {
    /// Starts from these flows. Those on the rim stay as they are.
    pub fn new(cells: &'a Cells, distances: &Distances, flows: &Flows) -> Self {
        let (lattice, lanes) = (cells.lattice, cells.lanes());
        let all = || super::places(lattice.rows.div_ceil(BAND), lattice.columns + BAND - 1);
        let used = || all().filter(|&(band, column)| cells_on(cells, band * BAND, column).next().is_some());
        let mut diagonals = Vec::with_capacity(used().count());
        diagonals.extend(used().map(|(band, column)| Diagonal {
            top: band * BAND,
            column,
            strengths: Default::default(),
        }));
        let mut slots = vec![Slot::default(); diagonals.len() * lanes];
        let zeros = vec![0.0; lanes];
        for (diagonal, slots) in diagonals.iter_mut().zip(slots.chunks_exact_mut(lanes)) {
            for (row, place) in cells_on(cells, diagonal.top, diagonal.column) {
                slots
                    .iter_mut()
                    .zip(cells.costs(lattice.cell(place)))
                    .for_each(|(slot, &cost)| slot.cost.0[row] = cost);
                let mut inner = [&zeros[..]; 4];
                for side in Side::ALL {
                    let (face, sign) = (lattice.face(place, side), if side.is_first() { 1.0 } else { -1.0 });
                    if lattice.beside(place, side).is_none() {
                        slots.iter_mut().zip(flows.at(face)).for_each(|(slot, flow)| slot.cost.0[row] += sign * flow);
                    } else if cells.strengths[face] > 0.0 {
                        inner[side as usize] = flows.at(face);
                        diagonal.strengths[side as usize].0[row] = cells.strengths[face];
                    }
                }
                let [left, top, right, bottom] = inner;
                for (i, slot) in slots.iter_mut().enumerate() {
                    slot.share.0[row] = (slot.cost.0[row] - top[i] + bottom[i] + left[i] - right[i]) / 2.0;
                }
            }
        }
        let distance = |first: usize, second: usize| match (cells.labels.get(first), cells.labels.get(second)) {
            (Some(&first), Some(&second)) => distances.between(first, second),
            _ => u8::from(first != second).into(),
        };
        let columns = |is_forward: bool| {
            let pairs = super::places(lanes, lanes);
            pairs.map(|(to, from)| if is_forward { distance(from, to) } else { distance(to, from) }).collect()
        };
        let table = (!distances.is_potts()).then(|| [columns(false), columns(true)]);
        let crossing = vec![0.0; (lattice.columns + 2 * BAND) * lanes];
        let mut chains = Chains { cells, diagonals, slots, crossing, table, isa: distances.isa };
        chains.pass(false, None);
        chains
    }

    /// So many passes forward and back.
    pub fn sweep(&mut self, count: usize, pace: Pace) {
        (0..2 * count).for_each(|pass| self.pass(pass % 2 == 0, Some(pace)));
    }

    /// One sweep in which no share moves, so that the messages are exact for their chains. Gives the sum of the chains'
    /// least energies. If that is no less than the `best`, it writes the flows inside the rim.
    pub fn look(&mut self, best: f64, flows: &mut Flows) -> f64 {
        self.pass(true, None);
        let bound = self.bound();
        if bound >= best {
            self.each_face([Side::Left, Side::Top], flows, |_, forward| forward);
        }
        self.pass(false, None);
        if bound >= best {
            self.each_face([Side::Right, Side::Bottom], flows, |forward, backward| (backward - forward) / 2.0);
        }
        bound
    }

    fn pass(&mut self, is_forward: bool, pace: Option<Pace>) {
        vectorised!(self.isa, S => match is_forward {
            true => self.cross::<S, true>(pace),
            false => self.cross::<S, false>(pace),
        })
    }

    #[inline(always)]
    fn cross<S: Simd, const IS_FORWARD: bool>(&mut self, pace: Option<Pace>) {
        let (lanes, count) = (self.cells.lanes(), self.diagonals.len());
        let table = self.table.as_ref().map(|table| &table[usize::from(IS_FORWARD)][..]);
        // By lane: the costs that the row and the column of a diagonal send on, and the messages that those become.
        let (mut costs, mut sent) = (vec![[Words::default(); 2]; lanes], vec![[Words::default(); 2]; lanes]);
        for step in 0..count {
            let number = if IS_FORWARD { step } else { count - 1 - step };
            let (diagonal, slots) = (&self.diagonals[number], &mut self.slots[number * lanes..][..lanes]);
            let (first_row, last_row) = ((diagonal.column + BAND - 1) * lanes, diagonal.column * lanes);
            let (entry, exit) = if IS_FORWARD { (first_row, last_row) } else { (last_row, first_row) };
            let mut least = [f32x16::splat(S::proof(), f32::INFINITY); 2];
            let entering = &mut self.crossing[entry..][..lanes];
            for lane in 0..lanes {
                let (slot, [across, down]) = (&mut slots[lane], [sent[lane][0].load::<S>(), sent[lane][1].load()]);
                let entering = f32x16::splat(S::proof(), std::mem::take(&mut entering[lane]));
                let down = if IS_FORWARD { entering.slide::<{ BAND - 1 }>(down) } else { down.slide::<1>(entering) };
                let (cost, mut share) = (slot.cost.load::<S>(), slot.share.load::<S>());
                if let Some(Pace { step, momentum }) = pace {
                    let (of_row, of_column) = (across + slot.messages[0].load(), down + slot.messages[1].load());
                    let disagreement = (cost - share * 2.0) + of_column - of_row;
                    let speed = slot.speed.load::<S>() * momentum + disagreement * step;
                    share += speed;
                    (slot.share, slot.speed) = (Words::of(share), Words::of(speed));
                }
                slot.messages = [Words::of(across), Words::of(down)];
                let (row, column) = (share + across, cost - share + down);
                (costs[lane], least) =
                    ([Words::of(row), Words::of(column)], [lesser(least[0], row), lesser(least[1], column)]);
            }
            let ahead = &diagonal.strengths[if IS_FORWARD { 2 } else { 0 }..];
            send::<S>(&mut costs, least, [ahead[0].load(), ahead[1].load()], table, &mut sent);
            for (leaving, sent) in self.crossing[exit..].iter_mut().zip(&sent) {
                *leaving = sent[1].0[if IS_FORWARD { BAND - 1 } else { 0 }];
            }
        }
    }

    /// After a forward pass without a pace.
    fn bound(&self) -> f64 {
        let mut sums = [0.0; BAND];
        vectorised!(self.isa, S => for slots in self.slots.chunks_exact(self.cells.lanes()) {
            let [mut row, mut column] = [f32x16::splat(S::proof(), f32::INFINITY); 2];
            for Slot { cost, share, messages: [left, top], .. } in slots {
                row = lesser(row, share.load::<S>() + left.load());
                column = lesser(column, cost.load::<S>() - share.load() + top.load());
            }
            let (row, column) = (row.to_array(), column.to_array());
            (0..BAND).for_each(|i| sums[i] += f64::from(row[i]) + f64::from(column[i]));
        });
        sums.iter().sum()
    }

    /// Joins the last pass's messages into the flows of the inner faces that they came through, on these sides of the cells.
    fn each_face(&self, sides: [Side; 2], flows: &mut Flows, join: impl Fn(f32, f32) -> f32) {
        let lattice = self.cells.lattice;
        for (diagonal, slots) in self.diagonals.iter().zip(self.slots.chunks_exact(self.cells.lanes())) {
            for (row, place) in cells_on(self.cells, diagonal.top, diagonal.column) {
                for (axis, side) in sides.into_iter().enumerate() {
                    if diagonal.strengths[side as usize].0[row] > 0.0 {
                        let flows = flows.at_mut(lattice.face(place, side)).iter_mut();
                        flows.zip(slots).for_each(|(flow, slot)| *flow = join(*flow, slot.messages[axis].0[row]));
                    } else if side.is_first() && lattice.beside(place, side).is_some() {
                        flows.at_mut(lattice.face(place, side)).fill(0.0);
                    }
                }
            }
        }
    }

    /// Labels the cells in their order. Each takes those behind it as given, and follows the messages from ahead.
    pub fn round(&self, distances: &Distances, labels: &mut [Label]) {
        let (lattice, named) = (self.cells.lattice, &self.cells.labels);
        for (diagonal, slots) in self.diagonals.iter().zip(self.slots.chunks_exact(self.cells.lanes())) {
            for (row, place) in cells_on(self.cells, diagonal.top, diagonal.column) {
                let behind = [Side::Left, Side::Top].map(|side| {
                    let first = labels[lattice.cell(lattice.beside(place, side).unwrap_or(place))];
                    (diagonal.strengths[side as usize].0[row], first)
                });
                let cost = |(Slot { cost, messages: [right, bottom], .. }, &label): (&Slot, &Label)| {
                    let charges = behind.map(|(strength, first)| strength * distances.between(first, label));
                    (cost.0[row] + right.0[row] + bottom.0[row] + charges[0] + charges[1], label)
                };
                let best = slots.iter().zip(named).map(cost).min_by(|a, b| a.0.total_cmp(&b.0));
                labels[lattice.cell(place)] = best.expect("cells have a label").1;
            }
        }
    }
}

/// For each lane beyond the faces along the row and along the column, the least of `costs` plus what the face charges.
#[inline(always)]
fn send<S: Simd>(
    costs: &mut [[Words; 2]],
    least: [f32x16<S>; 2],
    strengths: [f32x16<S>; 2],
    table: Option<&[f32]>,
    messages: &mut [[Words; 2]],
) {
    for [row, column] in costs.iter_mut() {
        (*row, *column) = (Words::of(row.load() - least[0]), Words::of(column.load() - least[1]));
    }
    let Some(table) = table else {
        for (message, [row, column]) in messages.iter_mut().zip(&*costs) {
            *message = [Words::of(lesser(row.load(), strengths[0])), Words::of(lesser(column.load(), strengths[1]))];
        }
        return;
    };
    for (lane, message) in messages.iter_mut().enumerate() {
        let [mut across, mut down] = [strengths[0] * FORBIDDEN_DISTANCE, strengths[1] * FORBIDDEN_DISTANCE];
        for (&distance, [row, column]) in table[lane * costs.len()..].iter().zip(&*costs) {
            across = lesser(across, row.load() + strengths[0] * distance);
            down = lesser(down, column.load() + strengths[1] * distance);
        }
        *message = [Words::of(across), Words::of(down)];
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const LANES: usize = 5;

    /// The bound and the flows after a few sweeps. `at` gives the random words of a cell, or of the face before it.
    fn swept(
        lattice: Lattice,
        distances: &Distances,
        at: impl Fn((usize, usize), Side) -> [f32; LANES],
    ) -> (f64, Flows) {
        let has_area = |place| at(place, Side::Right)[0] > 0.2;
        let mut cells = Cells {
            lattice,
            labels: (0..LANES as Label - 1).collect(),
            areas: lattice.places().map(|place| has_area(place).into()).collect(),
            costs: lattice.places().flat_map(|place| at(place, Side::Right)).collect(),
            strengths: vec![0.0; lattice.faces()],
        };
        for (place, side) in lattice.places().flat_map(|place| [(place, Side::Left), (place, Side::Top)]) {
            if has_area(place) && lattice.beside(place, side).is_some_and(has_area) {
                cells.strengths[lattice.face(place, side)] = at(place, side)[0];
            }
        }
        let mut flows = Flows::none(&cells);
        let mut chains = Chains::new(&cells, distances, &flows);
        chains.sweep(3, Pace { step: 0.1, momentum: 0.85 });
        (chains.look(f64::MIN, &mut flows), flows)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        /// Messages along a row stay in their lane of a vector. Those along a column change lanes, and cross between bands.
        #[test]
        fn columns_carry_what_rows_do_on_all_instructions(
            (rows, columns) in (1..40usize, 1..40usize),
            words in vec(prop::array::uniform5(0.0..1.0f32), 3 * 40 * 40),
            table in prop::option::of(vec(0.0..1.0f32, 16)),
        ) {
            let at = |(y, x): (usize, usize), side: Side| words[3 * (40 * y + x) + side as usize];
            let turned = |(y, x), side| at((x, y), [Side::Top, Side::Left, Side::Right][side as usize]);
            let on = |isa| Distances { labels: LANES - 1, table: table.clone(), isa };
            let (lattice, other) = (Lattice { rows, columns }, Lattice { rows: columns, columns: rows });
            let (bound, flows) = swept(lattice, &on(Isa::best()), at);
            let (other_bound, other_flows) = swept(other, &on(Isa::best()), turned);
            prop_assert!((bound - other_bound).abs() < 1e-2, "{bound} and {other_bound}");
            for (y, x) in lattice.places() {
                let down = flows.at(lattice.face((y, x), Side::Bottom));
                let across = other_flows.at(other.face((x, y), Side::Right));
                prop_assert!(down.iter().zip(across).all(|(down, across)| (down - across).abs() < 1e-3));
            }
            for isa in Isa::available() {
                let (its_bound, its_flows) = swept(lattice, &on(isa), at);
                prop_assert!(its_bound == bound && (0..lattice.faces()).all(|face| its_flows.at(face) == flows.at(face)));
            }
        }
    }
}
