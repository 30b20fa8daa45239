//! Message passing on cells: TRW-S (Kolmogorov 2006) with shorter steps and momentum.
//!
//! Each cell's costs are shared between its row and its column, which are chains. A pass moves that share towards the
//! one at which the two chains' min-marginals agree, and repeats a part of its last move (the heavy ball of Polyak 1964).
//! Evidence then crosses `n` cells in about `n` sweeps, and not in `n^2`.

use std::array::from_fn;

use seamline_model::{Isa, Label, Side};

use super::{Cells, Distances, FORBIDDEN_DISTANCE, Flows};

/// What lanes beyond the last cost.
const FORBIDDEN: f32 = 1e12;

/// Nodes go by diagonals within bands of so many rows.
const BAND: usize = 4;

/// The part of the two chains' disagreement by which a share moves, and the part of its last move that it repeats.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub step: f32,
    pub momentum: f32,
}

#[derive(Clone, Copy)]
struct Node<const L: usize> {
    cost: [f32; L],
    /// The part of that which its row has, and the last move of that.
    share: [f32; L],
    speed: [f32; L],
    /// By [`Side`]: the message that it was sent, the node there, and the face's strength. A side without a face
    /// leads to the last node, which is no cell.
    messages: [[f32; L]; 4],
    beside: [u32; 4],
    strengths: [f32; 4],
}

pub(super) const fn node_bytes(lanes: usize) -> usize {
    size_of::<Node<0>>() + 7 * size_of::<f32>() * lanes
}

/// `L` is at least the number of lanes.
pub(super) struct Chains<'a, const L: usize> {
    cells: &'a Cells,
    places: Vec<(usize, usize)>,
    nodes: Vec<Node<L>>,
    /// The distances from each lane of a second cell to those of the first, and the other way. `None` for Potts.
    table: Option<[Vec<[f32; L]>; 2]>,
    isa: Isa,
}

#[inline(always)]
fn lesser(a: f32, b: f32) -> f32 {
    if a < b { a } else { b }
}

#[inline(always)]
fn least<const L: usize>(words: &[f32; L]) -> f32 {
    let quads = words.as_chunks::<4>().0;
    let [a, b, c, d] = quads[1..].iter().fold(quads[0], |least, quad| from_fn(|i| lesser(least[i], quad[i])));
    lesser(lesser(a, c), lesser(b, d))
}

impl<'a, const L: usize> Chains<'a, L> {
    /// Starts from these flows. Those on the rim stay as they are.
    pub fn new(cells: &'a Cells, distances: &Distances, flows: &Flows) -> Self {
        let lattice = cells.lattice;
        let mut places = Vec::with_capacity(lattice.cells());
        places.extend(lattice.places().filter(|&place| cells.areas[lattice.cell(place)] > 0));
        // The cells of one diagonal do not wait for each other, so the processor works on several at a time.
        places.sort_unstable_by_key(|&(y, x)| (y / BAND, y + x, y));
        let mut numbers = vec![places.len() as u32; lattice.cells()];
        places.iter().zip(0..).for_each(|(&place, number)| numbers[lattice.cell(place)] = number);
        let padded = |words: &[f32], beyond: f32| from_fn(|lane| words.get(lane).copied().unwrap_or(beyond));
        let blank = Node {
            cost: [0.0; L],
            share: [0.0; L],
            speed: [0.0; L],
            messages: [[0.0; L]; 4],
            beside: [places.len() as u32; 4],
            strengths: [0.0; 4],
        };
        let node = |&place: &(usize, usize)| {
            let mut node = Node { cost: padded(cells.costs(lattice.cell(place)), FORBIDDEN), ..blank };
            for side in Side::ALL {
                let (face, sign) = (lattice.face(place, side), if side.is_first() { 1.0 } else { -1.0 });
                let flow: [f32; L] = padded(flows.at(face), 0.0).map(|flow| sign * flow);
                match lattice.beside(place, side) {
                    None => node.cost = from_fn(|i| node.cost[i] + flow[i]),
                    Some(other) if cells.strengths[face] > 0.0 => {
                        node.messages[side as usize] = flow;
                        node.beside[side as usize] = numbers[lattice.cell(other)];
                        node.strengths[side as usize] = cells.strengths[face];
                    }
                    Some(_) => {}
                }
            }
            let [left, top, right, bottom] = node.messages;
            node.share = from_fn(|i| (node.cost[i] + top[i] + bottom[i] - left[i] - right[i]) / 2.0);
            node
        };
        let nodes = places.iter().map(node).chain([blank]).collect();
        let distance = |first: usize, second: usize| match (cells.labels.get(first), cells.labels.get(second)) {
            (Some(&first), Some(&second)) => distances.between(first, second),
            _ => u8::from(first != second).into(),
        };
        let rows = |is_forward: bool| {
            let row = |from| from_fn(|to| if is_forward { distance(from, to) } else { distance(to, from) });
            (0..cells.lanes()).map(row).collect()
        };
        let table = (!distances.is_potts()).then(|| [rows(false), rows(true)]);
        Chains { cells, places, nodes, table, isa: distances.isa }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// For each lane beyond a face, the least of `costs` plus what the face charges.
    #[inline(always)]
    fn send(&self, is_forward: bool, strength: f32, costs: [f32; L]) -> [f32; L] {
        let lowest = least(&costs);
        let Some(table) = &self.table else { return costs.map(|cost| lesser(cost - lowest, strength)) };
        let mut message = [FORBIDDEN_DISTANCE * strength; L];
        for (row, cost) in table[usize::from(is_forward)].iter().zip(costs) {
            message = from_fn(|i| lesser(message[i], cost - lowest + strength * row[i]));
        }
        message
    }

    #[inline(always)]
    fn step<const IS_FORWARD: bool>(&mut self, number: usize, pace: Option<Pace>) {
        let node = &mut self.nodes[number];
        let [left, top, right, bottom] = node.messages;
        if let Some(Pace { step, momentum }) = pace {
            for i in 0..L {
                let disagreement = (node.cost[i] - 2.0 * node.share[i]) + (top[i] + bottom[i]) - (left[i] + right[i]);
                node.speed[i] = momentum * node.speed[i] + step * disagreement;
                node.share[i] += node.speed[i];
            }
        }
        let (behind, ahead) = if IS_FORWARD { ([left, top], [2, 3]) } else { ([right, bottom], [0, 1]) };
        let outgoing =
            [from_fn(|i| node.share[i] + behind[0][i]), from_fn(|i| node.cost[i] - node.share[i] + behind[1][i])];
        let (beside, strengths) = (node.beside, node.strengths);
        for (side, outgoing) in ahead.into_iter().zip(outgoing) {
            self.nodes[beside[side] as usize].messages[side ^ 2] = self.send(IS_FORWARD, strengths[side], outgoing);
        }
    }

    /// Without a pace no share moves, and the messages then are exact for their chains.
    pub fn sweep(&mut self, pace: Option<Pace>) {
        self.isa.run(
            #[inline(always)]
            || {
                for number in 0..self.len() {
                    self.step::<true>(number, pace);
                }
                for number in (0..self.len()).rev() {
                    self.step::<false>(number, pace);
                }
            },
        );
    }

    /// The flow through the face to the right of a node or below it.
    #[inline(always)]
    fn flow(&self, node: &Node<L>, side: usize) -> [f32; L] {
        let (backward, forward) = (node.messages[side], self.nodes[node.beside[side] as usize].messages[side ^ 2]);
        if node.strengths[side] > 0.0 { from_fn(|i| (backward[i] - forward[i]) / 2.0) } else { [0.0; L] }
    }

    /// After a sweep without a pace: the sum of the chains' least energies.
    pub fn bound(&self) -> f64 {
        let mut bound = 0.0;
        for node in &self.nodes[..self.len()] {
            let [left, top, ..] = node.messages;
            let row: [f32; L] = from_fn(|i| node.share[i] + left[i]);
            let column: [f32; L] = from_fn(|i| node.cost[i] - node.share[i] + top[i]);
            bound += f64::from(least(&row)) + f64::from(least(&column));
        }
        bound
    }

    /// Writes those inside the rim.
    pub fn write_flows(&self, flows: &mut Flows) {
        let lattice = self.cells.lattice;
        for (&place, node) in self.places.iter().zip(&self.nodes) {
            for side in [Side::Right, Side::Bottom].into_iter().filter(|&side| lattice.beside(place, side).is_some()) {
                let flow = self.flow(node, side as usize);
                flows.at_mut(lattice.face(place, side)).copy_from_slice(&flow[..self.cells.lanes()]);
            }
        }
    }

    /// Labels the cells in their order. Each takes those behind it as given, and follows the messages from ahead.
    pub fn round(&self, distances: &Distances, labels: &mut [Label]) {
        let (lattice, named) = (self.cells.lattice, &self.cells.labels);
        for (&place, node) in self.places.iter().zip(&self.nodes) {
            let behind = [Side::Left, Side::Top].map(|side| {
                (node.strengths[side as usize], labels[lattice.cell(lattice.beside(place, side).unwrap_or(place))])
            });
            let cost = |(i, &label): (usize, &Label)| {
                let charges = behind.map(|(strength, first)| strength * distances.between(first, label));
                (node.cost[i] + node.messages[2][i] + node.messages[3][i] + charges[0] + charges[1], label)
            };
            let best = named.iter().enumerate().map(cost).min_by(|a, b| a.0.total_cmp(&b.0));
            labels[lattice.cell(place)] = best.expect("cells have a label").1;
        }
    }
}
