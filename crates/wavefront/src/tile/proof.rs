//! The exact bound, from the flows that the search has found, and the messages to the seams.
//!
//! A plain forward pass brings each row's and column's beliefs to its right or lower end, where a seam takes half of
//! them. Then comes one plain backward pass of TRW-S in 32 bits, on the exact costs and weights, which gives what arrives
//! at the other ends to the seams there. The constants that it takes off add up to the bound. That is true whatever
//! messages it starts from, so nothing that the search does can make it false.
//!
//! Only the label that a pixel has gets its exact cost, and those that tie in a flat area. The others keep their rough
//! ones, which are no higher, and seldom decide a least value.

use fearless_simd::i32x16;
use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{Label, Planes, Side, vectorised};

use super::fetcher::{COST_AND_FLOWS, Fetcher, Visit};
use super::{Score, Tile};
use crate::cell::{Cell, Message, Rim, Slot, Stub, least_of};
use crate::lanes::{
    DEPTH, Diagonals, LANES, Rows, Vector, Wide, WideWords, Words, load, splat, store_diagonals, to_diagonals,
};
use crate::layout::{GROUP_CELLS, Layout, Spot};
use crate::message::{Front, Note, Notes, stored};
use crate::model::Model;
use crate::moves::differences;
use crate::source::{Scale, read_rows, read_weights, strength};

/// Is given a pixel, one of its sides, and for each label the cost that it leaves with the edge there.
pub type Witness<'a> = dyn FnMut((usize, usize), Side, &[i32]) + 'a;

/// What crosses a cell's bottom and top in one plane, by diagonal.
#[derive(Clone, Copy, Default)]
struct Rims {
    below: [i32; DEPTH],
    upwards: [i32; DEPTH],
}

/// What the backward pass holds of the cell that it is in.
struct Pass {
    notes: Notes<WideWords, Rims>,
    /// Those that the last cell left.
    handed: Vec<Note<WideWords, Rims>>,
    /// If it touches a seam, its slots without the multipliers.
    slots: Vec<Slot>,
    /// `[diagonal][plane]`, if it touches a seam or there is a witness.
    flows: Vec<[WideWords; 2]>,
    /// The same for what the second pixels leave with those edges, if the flows are not enough. They are
    /// not in a palette that is no metric, nor for a seam beyond which a forbidden label may lie.
    left: Vec<[WideWords; 2]>,
    /// To the left of each diagonal and above it.
    weights: [[WideWords; 2]; DEPTH],
    /// The [fractions](Tile::fractions) of its pixels' labels, and if there are rivals those of each plane.
    fractions: Diagonals,
    of_planes: Vec<Diagonals>,
}

impl Tile<'_> {
    /// Scores any labeling exactly. The second number is a lower bound on `energy inside(x) - sum of the seam messages
    /// at x` for every labeling `x`, in the job's units.
    pub fn prove(&mut self, labels: &[Label]) -> (Score, i64) {
        let mut fractions = vec![0; labels.len()];
        let (pixels, fraction_of) =
            (self.planes.cost_with_low_bits(labels, self.layout.width, Some(&mut fractions)), self.fraction_of());
        fractions.iter_mut().for_each(|word| *word = fraction_of(*word));
        differences(labels, &self.shown).into_iter().for_each(|pixel| fractions[pixel] = 0);
        self.fractions = fractions;
        let score = self.score(labels, pixels);

        self.make_flows();
        let contested: Vec<usize> = self.all.iter().copied().filter(|&index| !self.cells[index].is_plain()).collect();
        self.pass_forward(&contested);
        self.set_dithered(false);
        (score, self.pass_exactly(None))
    }

    /// From the low bits of a cost in the grid's units to what it has beyond its rough cost, in the job's.
    pub(crate) fn fraction_of(&self) -> impl Fn(u16) -> u16 + use<> {
        let (up, mask) = (self.model.shift, ((1u32 << self.scale.shift) - 1) as u16);
        move |low_bits| low_bits << up & mask
    }

    /// Tells of the flows of the last proof on every edge, and of its seam messages.
    pub fn certify(&mut self, witness: &mut Witness<'_>) {
        self.pass_exactly(Some(witness));
    }

    fn pass_exactly(&mut self, mut witness: Option<&mut Witness<'_>>) -> i64 {
        let Tile { model, planes, layout, scale, cells, .. } = self;
        let (mut fractions, mut pass) = (Fractions::new(self.rivals.labels.len()), Pass::new(model.labels));
        // By cell, where its flows to the cell above begin among all.
        let (mut upwards, mut starts) = (Vec::with_capacity(self.planes_in_use), vec![0; cells.len()]);
        let mut bound = 0;
        // What a bare cell is sent is not below 0, and it sends nothing, so 0 is true as its term.
        let due: Vec<usize> =
            self.all.iter().copied().filter(|&it| witness.is_some() || !cells[it].is_bare()).collect();
        for (i, &index) in due.iter().enumerate().rev() {
            let below = cells[index].linked(Side::Bottom).map_or(&[][..], |below| &upwards[starts[below]..]);
            let (next, cell) =
                (Fetcher::of(Visit::Proof, cells, index, due[..i].iter().rev().copied()), &mut cells[index]);
            vectorised!(model.isa, S => pass.receive::<S>(cell, below, witness.is_some()));
            if pass.has_nothing_to_add(cell) {
                pass.pass_over(cell);
            } else {
                vectorised!(model.isa, S => {
                    fractions.read::<S>((model, planes, [&self.fractions, &self.rivals.fractions]), (*layout, *scale), index);
                    pass.take::<S>(cell, index, *scale, &fractions, &self.rivals.labels);
                });
                pass.open_seams(cell, model, *scale, |side, edge| {
                    model.weight(strength(planes, layout.width, layout.along(side, edge), side))
                });
                bound += match cell.palette.is_tree {
                    true => vectorised!(model.isa, S => pass.run::<S, true>(cell, *scale, next)),
                    false => vectorised!(model.isa, S => pass.run::<S, false>(cell, *scale, next)),
                };
                pass.close_seams(cell);
            }
            starts[index] = upwards.len();
            upwards.extend(pass.notes.planes[..cell.palette.len()].iter().map(|note| note.rims.upwards));
            if let Some(witness) = &mut witness {
                pass.tell(
                    &cells[index],
                    layout.pixels(index).map(|pixel| (pixel, layout.spot(pixel))),
                    model.labels,
                    witness,
                );
            }
        }
        bound
    }
}

impl Cell {
    /// Whether it has one label that costs nothing, and the search has left it without flows.
    fn is_plain(&self) -> bool {
        let is_idle = self.sweeps == 0 && self.measures.dearest == 0 && self.rim.stubs.is_empty();
        self.is_bare() || (self.palette.named.len() == 1 && is_idle)
    }
}

/// What the exact weights of one group, and the costs of its labels, have beyond the rough ones, in the job's units.
struct Fractions {
    /// Its first cell.
    group: Option<usize>,
    /// See [`Tile::fractions`].
    costs: Vec<Rows>,
    /// To the left of each pixel and above it.
    weights: [Rows; 2],
}

impl Fractions {
    fn new(rivals: usize) -> Fractions {
        let rows = [Words::default(); LANES];
        Fractions { group: None, costs: vec![rows; 1 + rivals], weights: [rows; 2] }
    }

    /// For a cell's group, unless it has been read.
    #[inline(always)]
    fn read<S: Simd>(
        &mut self,
        (model, planes, [chosen, rivals]): (&Model, &Planes, [&[u16]; 2]),
        (layout, scale): (Layout, Scale),
        index: usize,
    ) {
        let first = index / GROUP_CELLS * GROUP_CELLS;
        if self.group.replace(first) != Some(first) && scale.shift > model.shift {
            let place = (layout, layout.slant(first));
            for (costs, rows) in [chosen].into_iter().chain(rivals.chunks_exact(chosen.len())).zip(&mut self.costs) {
                read_rows::<S, i16>(bytemuck::cast_slice(costs), place, 0, -1, rows);
            }
            for (side, rows) in [Side::Left, Side::Top].into_iter().zip(&mut self.weights) {
                read_weights::<S>((model, planes), place, side, (0, scale.shift), -1, rows);
            }
        }
    }
}

impl Pass {
    fn new(labels: usize) -> Pass {
        let (notes, handed) = (Notes::new(labels), vec![Note::default(); labels]);
        Pass {
            notes,
            handed,
            slots: Vec::new(),
            flows: Vec::new(),
            left: Vec::new(),
            weights: Default::default(),
            fractions: Default::default(),
            of_planes: Vec::new(),
        }
    }

    /// Turns from the last cell to the one on its left, or the last of the strip above. `below` are the flows from below.
    #[inline(always)]
    fn receive<S: Simd>(&mut self, cell: &Cell, below: &[[i32; DEPTH]], has_witness: bool) {
        std::mem::swap(&mut self.notes.planes, &mut self.handed);
        let notes = &mut self.notes.planes[..cell.palette.len()];
        if cell.linked(Side::Right).is_some() {
            cell.receive(
                Side::Right,
                notes,
                |note| &mut note.costs,
                #[inline(always)]
                |plane| self.handed[plane].costs,
                #[inline(always)]
                |one, other| {
                    [
                        Wide::<S>::load(&one[0]).lesser(Wide::load(&other[0])).stored(),
                        Wide::<S>::load(&one[1]).lesser(Wide::load(&other[1])).stored(),
                    ]
                },
            );
        } else {
            notes.iter_mut().for_each(|note| note.costs = Default::default());
        }
        match cell.linked(Side::Bottom) {
            Some(_) => cell.receive(Side::Bottom, notes, |note| &mut note.rims.below, |plane| below[plane], least_of),
            None => notes.iter_mut().for_each(|note| note.rims.below = [0; DEPTH]),
        }
        let keeps_flows = has_witness || !cell.rim.stubs.is_empty();
        self.flows.resize(if keeps_flows { DEPTH * cell.palette.len() } else { 0 }, Default::default());
        let is_enough = cell.palette.is_metric && cell.palette.ban.times == 0;
        self.left.resize(if is_enough { 0 } else { self.flows.len() }, Default::default());
    }

    /// Whether a plain cell is sent nothing for its label. No cost and no flow that comes in is below 0, so if none goes
    /// out, 0 is true as the term of any cell.
    #[inline(always)]
    fn has_nothing_to_add(&self, cell: &Cell) -> bool {
        let Note { costs, rims } = &self.notes.planes[0];
        cell.is_plain() && rims.below == [0; DEPTH] && costs.iter().all(|flows| flows.0 == [0; LANES])
    }

    /// Gives a cell flows of 0.
    fn pass_over(&mut self, cell: &Cell) {
        self.notes.planes[..cell.palette.len()].fill(Note::default());
        self.flows.fill(Default::default());
        self.left.fill(Default::default());
    }

    #[inline(always)]
    fn take<S: Simd>(&mut self, cell: &Cell, index: usize, scale: Scale, fractions: &Fractions, rivals: &[Label]) {
        self.of_planes.clear();
        for (&rival, rows) in rivals.iter().zip(&fractions.costs[1..]).filter(|it| cell.palette.names(*it.0)) {
            self.of_planes.resize(cell.palette.len(), Default::default());
            store_diagonals::<S>(rows, index, &mut self.of_planes[cell.palette.plane(rival)]);
        }
        store_diagonals::<S>(&fractions.costs[0], index, &mut self.fractions);
        let across: &Diagonals = cell.weights.across.first_chunk().expect("there is one more");
        for (axis, rough) in [across, &cell.weights.above].into_iter().enumerate() {
            let fractions = to_diagonals::<S>(&fractions.weights[axis], index);
            for diagonal in 0..DEPTH {
                let fraction = fractions[diagonal];
                let weight = Wide::of(load::<S>(&rough[diagonal]), scale.shift).plus(Wide::of_unsigned(fraction));
                self.weights[diagonal][axis] = weight.stored();
            }
        }
    }

    /// Takes the multipliers off its slots. A seam to the right or below gets its message now, and the others an edge.
    fn open_seams(&mut self, cell: &mut Cell, model: &Model, scale: Scale, weight: impl Fn(Side, usize) -> u32) {
        let (count, Rim { stubs, multipliers, sent, .. }) = (cell.palette.len(), &mut cell.rim);
        if stubs.is_empty() {
            return;
        }
        self.slots.clone_from(&cell.slots);
        sent.clear();
        sent.resize(multipliers.len(), 0);
        for (i, (stub, sent)) in stubs.iter().zip(sent.chunks_exact_mut(count)).enumerate() {
            let (axis, lane, weight) = (usize::from(!stub.side.is_upright()), stub.lane, weight(stub.side, stub.edge));
            let (multipliers, terms) =
                (&multipliers[i * count..][..count], &mut self.slots[stub.diagonal * count..][..count]);
            if stub.side.is_first() {
                for (k, sent) in sent.iter_mut().enumerate() {
                    let slot = &cell.slots[stub.diagonal * count + k];
                    let [cost, share, message] =
                        [&slot.cost, &slot.share, &slot.messages[axis]].map(|it| i32::from(it.0[lane]));
                    *sent = ((message + if axis == 0 { share } else { cost - share }) >> 1) - i32::from(multipliers[k]);
                }
                let (least, cap) =
                    (sent.iter().copied().min().unwrap_or(0), scale.span_of(model, weight >> scale.shift));
                for (k, sent) in sent.iter_mut().enumerate() {
                    let word = (*sent - least).min(cap as i32);
                    terms[k].cost.0[lane] -= multipliers[k] + word as i16;
                    *sent = word << scale.shift;
                }
            } else {
                self.weights[stub.diagonal][axis].0[lane] = weight as i32;
                for (term, &multiplier) in terms.iter_mut().zip(multipliers) {
                    term.cost.0[lane] -= multiplier;
                    term.messages[axis].0[lane] = multiplier;
                }
            }
        }
    }

    /// Makes the cell's flows, and returns the constants that it took off.
    #[inline(always)]
    fn run<S: Simd, const IS_TREE: bool>(&mut self, cell: &Cell, scale: Scale, mut next: Fetcher) -> i64 {
        let (count, slots) = (cell.palette.len(), if cell.rim.stubs.is_empty() { &cell.slots } else { &self.slots });
        let (codes, flows) = (&cell.palette.codes[..count], &mut self.flows[..]);
        let mut front = Front::<Wide<S>, Rims, IS_TREE>::new(&mut self.notes, &cell.palette);
        // So no sum passes nine caps.
        let (lowest, highest) = (splat::<S>(-scale.span), splat::<S>(scale.span));
        // The high and the low halves of the constants.
        let mut sums = [i32x16::splat(S::proof(), 0); 2];
        for diagonal in (0..DEPTH).rev() {
            next.begin::<false, COST_AND_FLOWS>(diagonal);
            let slots = &slots[diagonal * count..][..count];
            let left = self.left.get_mut(diagonal * count..(diagonal + 1) * count).unwrap_or_default();
            let weights = [Wide::load(&self.weights[diagonal][0]), Wide::load(&self.weights[diagonal][1])];
            let (labels, fraction) = (load::<S>(&cell.labels[diagonal]), load::<S>(&self.fractions[diagonal]));
            front.advance(
                weights,
                #[inline(always)]
                |k, rims, ahead @ [right, below]| {
                    next.step::<COST_AND_FLOWS>();
                    rims.upwards[(diagonal + 1) % DEPTH] = below.0[0][0];
                    if let Some(flows) = flows.get_mut((diagonal + 1) * count + k) {
                        *flows = stored(ahead);
                    }
                    let Slot { cost, messages: [across, down], .. } = &slots[k];
                    let own = if let Some(own) = self.of_planes.get(k) { load(&own[diagonal]) } else { splat(0) };
                    let fraction = Wide::of_unsigned(labels.simd_eq(codes[k]).select(fraction, own));
                    let cost = Wide::of(load::<S>(cost), scale.shift).plus(fraction);
                    let sum = cost.plus(right).plus(below.lower(rims.below[diagonal]));
                    let lean = load::<S>(down).max(lowest).min(highest) - load::<S>(across).max(lowest).min(highest);
                    let row = sum.plus(Wide::of(lean, scale.shift)).half();
                    if let Some(left) = left.get_mut(k) {
                        *left = stored([row, sum.minus(row)]);
                    }
                    [row, sum.minus(row)]
                },
            );
            for left in left {
                for axis in 0..2 {
                    let most = if scale.ban.times > 0 { weights[axis].banned(scale.ban) } else { weights[axis] };
                    left[axis] = Wide::<S>::load(&left[axis]).minus(front.least[axis]).lesser(most).stored();
                }
            }
            for i in 0..4 {
                let half = front.least[i / 2].0[i % 2];
                sums = [sums[0] + (half >> 16), sums[1] + (half & 0xffff)];
            }
        }
        front.finish(
            #[inline(always)]
            |k, rims, sent| {
                rims.upwards[0] = sent[1].0[0][0];
                if let Some(flows) = flows.get_mut(k) {
                    *flows = stored(sent);
                }
            },
        );
        (i64::from(sums[0].reduce_sum()) << 16) + i64::from(sums[1].reduce_sum())
    }

    /// `[diagonal][plane]`: what the pixels leave with the edges to their left and above.
    fn left(&self) -> &[[WideWords; 2]] {
        if self.left.is_empty() { &self.flows } else { &self.left }
    }

    /// Gives the seams to the left and above their messages.
    fn close_seams(&self, cell: &mut Cell) {
        let count = cell.palette.len();
        for (stub, sent) in
            cell.rim.stubs.iter().zip(cell.rim.sent.chunks_exact_mut(count)).filter(|it| !it.0.side.is_first())
        {
            let axis = usize::from(!stub.side.is_upright());
            sent.iter_mut()
                .zip(&self.left()[stub.diagonal * count..])
                .for_each(|(sent, flows)| *sent = flows[axis].0[stub.lane]);
        }
    }

    fn tell(
        &self,
        cell: &Cell,
        pixels: impl Iterator<Item = ((usize, usize), Spot)>,
        labels: usize,
        witness: &mut Witness<'_>,
    ) {
        let (palette, count, mut all) = (&*cell.palette, cell.palette.len(), vec![0; labels]);
        for ((y, x), spot) in pixels {
            for (axis, side) in [Side::Left, Side::Top].into_iter().enumerate() {
                let words = |of: &[[WideWords; 2]]| {
                    Vec::from_iter(of[spot.diagonal * count..][..count].iter().map(|it| it[axis].0[spot.lane]))
                };
                Message { palette, words: &words(self.left()) }.expand(&mut all, |word| word);
                witness((y, x), side, &all);
                if let Some(first) =
                    if axis == 0 { x.checked_sub(1).map(|x| (y, x)) } else { y.checked_sub(1).map(|y| (y, x)) }
                {
                    Message { palette, words: &words(&self.flows) }.expand(&mut all, |word| -word);
                    witness(first, side.opposite(), &all);
                }
            }
            let is_here =
                |stub: &Stub| stub.side.is_first() && (stub.diagonal, stub.lane) == (spot.diagonal, spot.lane);
            for (stub, words) in cell.rim.stubs.iter().zip(cell.rim.sent.chunks_exact(count)).filter(|it| is_here(it.0))
            {
                Message { palette, words }.expand(&mut all, |word| word);
                witness((y, x), stub.side, &all);
            }
        }
    }
}
