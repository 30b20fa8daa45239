//! The flows of [`flow`](super::flow) under a table, where a label cannot move without the labels near it.
//!
//! So a *set* `S` of labels moves as one: those within some distance of the wanted label. An edge that tells its first
//! pixel `m` can tell its second `min(A, B)`, where
//!
//! ```text
//! A(y) = min over x in S of  w * penalty(x, y) - m(x),        B(y) = the same over x not in S
//! ```
//!
//! Taking `t` off `m` in all of `S` adds `t` to `A`. The second pixel then gains `t` in `S` and loses nothing elsewhere
//! if
//!
//! ```text
//! -min over y not in S of (A - B)(y)  <=  t  <=  min over y in S of (B - A)(y)
//! ```
//!
//! These are the edge's two rooms, whatever the table, and the best step is again a maximum flow. A pixel's surplus is
//! its least belief in `S` less its least outside. It counts as a deficit only as far as the wanted label has one.

use seamline_model::{LABELS_MAX, Label, Side};

use super::block::{Block, way_out};
use super::signed::{Edge, Mask, least, read, write};
use super::{AlongSeams, Subproblem};
use crate::network::Network;
use crate::simd::{LANES, Simd, Word, vectorised};
use crate::units::Units;

/// A label flows in at most this many sets.
pub(crate) const LEVELS_MAX: usize = 4;

/// `[side][edge][lane]`: how low a pixel can afford its multipliers to be.
pub(crate) type Floors = [Vec<Vec<i32>>; 4];

/// Growing sets of the labels nearest to `label`, which comes first in each. None has all the labels.
pub(crate) fn level_sets<W: Word>(units: &Units<W>, label: Label) -> Vec<Vec<Label>> {
    let charge = |x, y| units.penalty.charge(W::of(1), x, y);
    let distance = |x| charge(label, x) + charge(x, label);
    let mut nearest: Vec<Label> = (0..units.labels).map(|x| x as Label).collect();
    nearest.sort_by_key(|&x| (x != label, distance(x)));
    let ends: Vec<_> =
        (1..units.labels).filter(|&i| i == 1 || distance(nearest[i - 1]) < distance(nearest[i])).collect();
    let levels = ends.len().min(LEVELS_MAX);
    (0..levels).map(|level| nearest[..ends[level * ends.len() / levels]].to_vec()).collect()
}

/// Most blocks have one vector, and get a copy of the loops in which that is known.
macro_rules! with_lanes {
    ($block:expr, $lanes:ident => $body:expr) => {
        match $block.vectors() * LANES {
            LANES => {
                let $lanes = LANES;
                $body
            }
            $lanes => $body,
        }
    };
}

impl<W: Word> Subproblem<'_, W> {
    /// As [`Subproblem::make_way`].
    pub fn make_way_for_sets(&mut self) -> [i64; LABELS_MAX] {
        let (units, mut deficits) = (self.units, [0; LABELS_MAX]);
        vectorised!(units.isa, S => for index in self.awake() {
            let is_open = Side::ALL.map(|side| self.beside(index, side).is_some_and(|other| self.blocks[other].is_awake));
            self.face_neighbours::<S>(index);
            let block = &mut self.blocks[index];
            with_lanes!(block, lanes => block.make_way_for_sets::<S>(units, lanes, is_open, &mut deficits));
        });
        deficits
    }

    /// As [`Subproblem::network`]. A set crosses only between blocks of the same palette, whose lanes mean the same.
    pub fn network_of_set(&mut self, set: &[Label]) -> ((Network, AlongSeams), Floors) {
        let (units, mut network) = (self.units, Network::new(self.rect.height, self.rect.width));
        let mut exits = Side::ALL.map(|side| vec![0; self.along(side).count()]);
        let mut floors = exits.each_ref().map(|exits| vec![Vec::new(); exits.len()]);
        vectorised!(units.isa, S => for index in 0..self.blocks.len() {
            let Some(set) = Set::new(&self.blocks[index], units, set) else { continue };
            self.face_neighbours::<S>(index);
            let block = &self.blocks[index];
            let is_like = |other: &Block<W>| other.is_awake && other.palette.singles() == block.palette.singles();
            let is_open = Side::ALL.map(|side| self.beside(index, side).is_some_and(|other| is_like(&self.blocks[other])));
            with_lanes!(block, lanes => set.fill::<S>(block, lanes, is_open, &mut network, &mut exits, &mut floors));
        });
        ((network, exits), floors)
    }

    /// As [`Subproblem::carry`].
    pub fn carry_set(&mut self, set: &[Label], networks: [&Network; 2], left: &AlongSeams, floors: &Floors) {
        vectorised!(self.units.isa, S => for block in &mut self.blocks {
            let Some(set) = Set::new(block, self.units, set) else { continue };
            with_lanes!(block, lanes => set.carry::<S>(block, lanes, networks));
            set.carry_out::<S>(block, left, floors);
        })
    }
}

impl<W: Word> Block<W> {
    #[inline(always)]
    fn edge_at<'a>(&'a self, units: &'a Units<W>, pixel: (usize, usize), side: Side) -> Edge<'a, W> {
        Edge { penalty: self.table.as_ref().unwrap_or(&units.penalty), strength: self.strength(pixel, side) }
    }

    /// A pixel's belief. `told` has what inner edges tell the next pixel of each column, and then of the row.
    #[inline(always)]
    fn believe(&self, units: &Units<W>, pixel @ (y, x): (usize, usize), told: &[i32], belief: &mut [i32]) {
        let (lanes, clip) = (belief.len(), units.clip.get() as i32);
        let costs = &self.costs.as_flattened()[(y * self.width + x) * lanes..][..lanes];
        (0..lanes).for_each(|lane| belief[lane] = i32::from(costs[lane]).min(clip) << units.shift);
        for side in Side::ALL {
            if side.is_first() || self.outer_sides(pixel)[side as usize] {
                let message = &self.message(pixel, side).as_flattened()[..lanes];
                (0..lanes).for_each(|lane| belief[lane] += message[lane].get() as i32);
            } else {
                let told = &told[if side.is_upright() { self.width } else { x } * lanes..][..lanes];
                (0..lanes).for_each(|lane| belief[lane] += told[lane]);
            }
        }
    }

    /// Lanes beyond the last label are told nothing, so that they hold down no answer to the message.
    #[inline(always)]
    fn tell(&mut self, units: &Units<W>, pixel: (usize, usize), side: Side, message: &mut [i32]) {
        let lowest = least(message.len(), |lane| if lane < units.labels { message[lane] } else { i32::MAX });
        (0..message.len()).for_each(|lane| message[lane] = if lane < units.labels { message[lane] } else { lowest });
        write(message, self.edge_at(units, pixel, side).cap(), self.message_mut(pixel, side).as_flattened_mut());
    }

    #[inline(always)]
    fn make_way_for_sets<S: Simd>(&mut self, units: &Units<W>, lanes: usize, is_open: [bool; 4], deficits: &mut [i64]) {
        let (labels, mut told) = (Mask::new(|lane| lane < units.labels), vec![0; (self.width + 1) * lanes]);
        let (mut belief, mut old, mut new) = ([0; LABELS_MAX], [0; LABELS_MAX], [0; LABELS_MAX]);
        let (belief, old, new) = (&mut belief[..lanes], &mut old[..lanes], &mut new[..lanes]);
        for pixel in self.pixels() {
            self.believe(units, pixel, &told, belief);
            let lowest = least(lanes, |x| labels.pick(x, belief[x]));
            (0..lanes).for_each(|x| belief[x] = labels.pick(x, belief[x] - lowest));
            let best = least(lanes, |x| if belief[x] == 0 { x as i32 } else { i32::MAX }) as usize;
            if let Some(&label) = self.palette.singles().get(best).filter(|_| self.input.is_blank) {
                let lead = least(lanes, |x| if x == best { i32::MAX } else { belief[x] });
                deficits[label as usize] += i64::from(lead.min(self.edge_at(units, pixel, Side::Right).cap()));
            }
            for (side, next) in [(Side::Right, self.width), (Side::Bottom, pixel.1)] {
                if !self.outer_sides(pixel)[side as usize] || is_open[side as usize] {
                    read(self.message(pixel, side).as_flattened(), old);
                    let mark = old[best];
                    (0..lanes).for_each(|x| new[x] = old[x].min(mark).max(old[x] - belief[x]));
                    self.edge_at(units, pixel, side).tighten::<S>(&labels, new, &mut told[next * lanes..][..lanes]);
                    (0..lanes).for_each(|x| new[x] = new[x].min(old[x]));
                    (0..lanes).for_each(|x| belief[x] -= (old[x] - new[x]).min(belief[x]));
                    self.tell(units, pixel, side, new);
                }
            }
        }
    }
}

/// A set, in the lanes of a block.
struct Set<'a, W> {
    units: &'a Units<W>,
    wanted: usize,
    inside: Mask,
    outside: Mask,
    labels: Mask,
}

impl<'a, W: Word> Set<'a, W> {
    /// `None` unless the block is awake and keeps all of the set apart.
    fn new(block: &Block<W>, units: &'a Units<W>, set: &[Label]) -> Option<Self> {
        let mut has = block.is_awake.then_some([false; LABELS_MAX])?;
        for &label in set {
            has[block.palette.own_lane(label)?] = true;
        }
        let (inside, outside) = (Mask::new(|lane| has[lane]), Mask::new(|lane| lane < units.labels && !has[lane]));
        Some(Set {
            units,
            wanted: block.palette.lane(set[0]),
            inside,
            outside,
            labels: Mask::new(|lane| lane < units.labels),
        })
    }

    /// The block must face its neighbours.
    #[inline(always)]
    fn fill<S: Simd>(
        &self,
        block: &Block<W>,
        lanes: usize,
        is_open: [bool; 4],
        network: &mut Network,
        exits: &mut AlongSeams,
        floors: &mut Floors,
    ) {
        let mut told = vec![0; (block.width + 1) * lanes];
        let (mut belief, mut message, mut spare) = ([0; LABELS_MAX], [0; LABELS_MAX], [0; LABELS_MAX]);
        let (belief, message, spare) = (&mut belief[..lanes], &mut message[..lanes], &mut spare[..lanes]);
        for pixel @ (y, x) in block.pixels() {
            block.believe(self.units, pixel, &told, belief);
            let (here, is_outer) = ((block.top + y, block.left + x), block.outer_sides(pixel));
            let inside = least(lanes, |x| self.inside.pick(x, belief[x]));
            let outside = least(lanes, |x| self.outside.pick(x, belief[x]));
            network[here].surplus = (inside - outside).max((belief[self.wanted] - outside).min(0));
            for (side, next, there) in
                [(Side::Right, block.width, (here.0, here.1 + 1)), (Side::Bottom, x, (here.0 + 1, here.1))]
            {
                if !is_outer[side as usize] || is_open[side as usize] {
                    read(block.message(pixel, side).as_flattened(), message);
                    let (edge, told) = (block.edge_at(self.units, pixel, side), &mut told[next * lanes..][..lanes]);
                    let [out, back] = self.rooms::<S>(&edge, side, message, [told, spare]);
                    network[here].rooms[side as usize] = out;
                    network[there].rooms[side.opposite() as usize] = back;
                }
            }
            let is_seam = |side: &Side| is_outer[*side as usize] && block.rims[*side as usize].is_some();
            for side in Side::ALL.into_iter().filter(is_seam) {
                let (along, parts) =
                    (if side.is_upright() { here.0 } else { here.1 }, Side::ALL.into_iter().filter(is_seam).count());
                let spare: Vec<i32> = belief.iter().map(|belief| (belief - outside) / parts as i32).collect();
                (exits[side as usize][along], floors[side as usize][along]) =
                    self.exit::<S>(block, pixel, side, &spare);
            }
        }
    }

    /// The room of a seam's edge and its floors. There the losers fill the edge inwards, and a flow may take them back
    /// out with it as far as the pixel can `spare` them.
    #[inline(always)]
    fn exit<S: Simd>(&self, block: &Block<W>, pixel: (usize, usize), side: Side, spare: &[i32]) -> (i32, Vec<i32>) {
        let (edge, lanes) = (block.edge_at(self.units, pixel, side), spare.len());
        let [mut floors, mut a, mut b] = [(); 3].map(|()| vec![0; lanes]);
        read(block.message(pixel, side).as_flattened(), &mut floors);
        (0..lanes).filter(|&x| self.outside.has(x)).for_each(|x| floors[x] -= spare[x].min(2 * edge.cap()));
        let [out, _] = self.rooms::<S>(&edge, side, &floors, [&mut a, &mut b]);
        // No multiplier may end more than a cap above another.
        let lead =
            least(lanes, |x| self.inside.pick(x, floors[x])) + least(lanes, |x| self.outside.pick(x, -floors[x]));
        (out.min(edge.cap() + lead.min(edge.cap())), floors)
    }

    /// The rooms of an edge, away from a pixel and towards it. Leaves in `a` what the edge tells its other pixel.
    #[inline(always)]
    fn rooms<S: Simd>(&self, edge: &Edge<'_, W>, side: Side, message: &[i32], [a, b]: [&mut [i32]; 2]) -> [i32; 2] {
        edge.answer::<S>(way_out(side), &self.inside, message, a);
        edge.answer::<S>(way_out(side), &self.outside, message, b);
        let out = least(a.len(), |y| self.inside.pick(y, b[y] - a[y]));
        let back = least(a.len(), |y| self.outside.pick(y, a[y] - b[y]));
        (0..a.len()).for_each(|y| a[y] = a[y].min(b[y]));
        [out.max(0), back.max(0)]
    }

    #[inline(always)]
    fn carry<S: Simd>(&self, block: &mut Block<W>, lanes: usize, [before, after]: [&Network; 2]) {
        let (mut message, mut spare) = ([0; LABELS_MAX], [0; LABELS_MAX]);
        let (message, spare) = (&mut message[..lanes], &mut spare[..lanes]);
        for (pixel @ (y, x), side) in block.edges_ahead() {
            let room = |network: &Network| network[(block.top + y, block.left + x)].rooms[side as usize];
            let flow = room(before) - room(after);
            if flow != 0 {
                read(block.message(pixel, side).as_flattened(), message);
                (0..lanes).for_each(|x| message[x] -= if self.inside.has(x) { flow } else { 0 });
                block.edge_at(self.units, pixel, side).tighten::<S>(&self.labels, message, spare);
                block.tell(self.units, pixel, side, message);
            }
        }
    }

    /// Takes what has `left` off the multipliers. The others are taken along as far as the set would undercut them.
    #[inline(always)]
    fn carry_out<S: Simd>(&self, block: &mut Block<W>, left: &AlongSeams, floors: &Floors) {
        let lanes = block.vectors() * LANES;
        let [old, new] = &mut [(); 2].map(|()| vec![0; lanes]);
        for side in Side::ALL {
            let Some(mut rim) = block.rims[side as usize].take() else { continue };
            for (i, multiplier) in rim.multipliers.as_flattened_mut().chunks_exact_mut(lanes).enumerate() {
                let (flow, floors) =
                    (left[side as usize][block.offset(side) + i], &floors[side as usize][block.offset(side) + i]);
                if flow != 0 {
                    let edge = block.edge_at(self.units, block.pixel_along(side, i), side);
                    read(multiplier, old);
                    (0..lanes).for_each(|x| new[x] = self.inside.pick(x, old[x] - flow));
                    edge.send::<S>(way_out(side.opposite()), new);
                    for x in 0..lanes {
                        let other = if self.outside.has(x) { new[x].clamp(floors[x], old[x]) } else { i32::MAX };
                        new[x] = if self.inside.has(x) { old[x] - flow } else { other };
                    }
                    write(new, edge.cap(), multiplier);
                }
            }
            block.rims[side as usize] = Some(rim);
        }
    }
}
