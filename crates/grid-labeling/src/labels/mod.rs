//! Moves that improve a subproblem's labeling. Each lowers the *steered energy*: the energy inside the subproblem, plus
//! the steering of its border pixels. A pixel only ever takes a label that has a lane of its own in its block.

mod cut;
mod expansion;
mod lines;

use seamline_model::{Label, Side};

use crate::simd::{LANES, Word};
use crate::subproblem::Subproblem;

/// Labelings are compared this many pixels at a time, since most of them agree.
const RUN: usize = 16;

/// One of a pixel's edges inside the subproblem.
#[derive(Clone, Copy)]
struct Arm<W> {
    other: usize,
    strength: W,
    is_first: bool,
}

/// The pixels at which two labelings differ.
fn differences(one: &[Label], other: &[Label]) -> Vec<usize> {
    let (runs, others) = (one.as_chunks::<RUN>().0, other.as_chunks::<RUN>().0);
    let mut pixels = Vec::with_capacity(one.len());
    let mut compare = |range: std::ops::Range<usize>| pixels.extend(range.filter(|&pixel| one[pixel] != other[pixel]));
    for i in (0..runs.len()).filter(|&i| runs[i] != others[i]) {
        compare(i * RUN..(i + 1) * RUN);
    }
    compare(runs.len() * RUN..one.len());
    pixels
}

/// Pixels are numbered row by row.
impl<W: Word> Subproblem<'_, W> {
    /// A pixel's cost and steering for a label, if it may take it.
    #[inline(always)]
    fn steered_cost(&self, (y, x): (usize, usize), label: Label) -> Option<i64> {
        let (block, pixel) = self.locate((y, x));
        let mut cost = self.units.cost(block.cost(pixel, label)?);
        let is_outer = [x == 0, y == 0, x + 1 == self.rect.width, y + 1 == self.rect.height];
        if is_outer.contains(&true) {
            for side in Side::ALL.into_iter().filter(|&side| is_outer[side as usize]) {
                let along = if side.is_upright() { pixel.0 } else { pixel.1 };
                let lane = along * block.vectors() * LANES + block.palette.lane(label);
                cost += block.rims[side as usize].as_ref().map_or(0, |rim| rim.steering.as_flattened()[lane].wide());
            }
        }
        Some(cost)
    }

    /// By [`Side`]. Where the subproblem ends, the arm leads back to the pixel with strength 0.
    #[inline(always)]
    fn arms(&self, (y, x): (usize, usize)) -> [Arm<W>; 4] {
        let ((block, pixel), width) = (self.locate((y, x)), self.rect.width);
        let here = y * width + x;
        let arm = |side: Side, is_inner: bool, other: usize| Arm {
            other: if is_inner { other } else { here },
            strength: if is_inner { block.strength(pixel, side) } else { W::ZERO },
            is_first: side.is_first(),
        };
        [
            arm(Side::Left, x > 0, here.wrapping_sub(1)),
            arm(Side::Top, y > 0, here.wrapping_sub(width)),
            arm(Side::Right, x + 1 < width, here + 1),
            arm(Side::Bottom, y + 1 < self.rect.height, here + width),
        ]
    }

    #[inline(always)]
    fn charge(&self, arm: Arm<W>, own: Label, other: Label) -> i64 {
        let (first, second) = if arm.is_first { (own, other) } else { (other, own) };
        self.units.penalty.charge(arm.strength, first, second)
    }

    #[inline(always)]
    fn place(&self, pixel: usize) -> (usize, usize) {
        ((pixel as u32 / self.rect.width as u32) as usize, (pixel as u32 % self.rect.width as u32) as usize)
    }

    /// Takes into `labels` what is better in `proposal`, once that has been improved by ICM where they differ.
    pub fn improve(&self, labels: &mut [Label], proposal: &mut [Label]) {
        self.icm(proposal, differences(labels, proposal));
        self.fuse(labels, proposal);
    }

    /// The same, but it can also take a part of a connected area. That costs a minimum cut.
    pub fn improve_by_cut(&self, labels: &mut [Label], proposal: &mut [Label]) {
        self.icm(proposal, differences(labels, proposal));
        self.fuse_by_cut(labels, proposal);
    }

    /// Iterated conditional modes (Besag 1986): lets each pixel that is awake take a neighbour's label, from the
    /// `waiting` ones on, until none gains by it.
    fn icm(&self, labels: &mut [Label], mut waiting: Vec<usize>) {
        while let Some(pixel) = waiting.pop() {
            let place = self.place(pixel);
            if !self.locate(place).0.is_awake {
                continue;
            }
            let arms = self.arms(place);
            let near = arms.map(|arm| labels[arm.other]);
            let (own, mut best) = (labels[pixel], None);
            for (i, label) in [own, near[0], near[1], near[2], near[3]].into_iter().enumerate() {
                if (i == 0 || (label != own && !near[..i - 1].contains(&label)))
                    && let Some(mut energy) = self.steered_cost(place, label)
                {
                    for (arm, other) in arms.into_iter().zip(near) {
                        energy += self.charge(arm, label, other);
                    }
                    best = best.filter(|&(least, _)| least <= energy).or(Some((energy, label)));
                }
            }
            if let Some((_, label)) = best.filter(|&(_, label)| label != own) {
                labels[pixel] = label;
                waiting.extend(arms.map(|arm| arm.other));
            }
        }
    }

    /// Takes from `proposal` each connected area in which it differs from `labels` and is better.
    pub fn fuse(&self, labels: &mut [Label], proposal: &[Label]) {
        let (mut is_seen, mut area) = (vec![false; labels.len()], Vec::with_capacity(labels.len()));
        for start in differences(labels, proposal) {
            if is_seen[start] {
                continue;
            }
            area.clear();
            area.push(start);
            is_seen[start] = true;
            let (mut gain, mut next) = (0, 0);
            while let Some(&pixel) = area.get(next) {
                let (place, old, new) = (self.place(pixel), labels[pixel], proposal[pixel]);
                let cost = |label| self.steered_cost(place, label).expect("a label in use has its own lane");
                gain += cost(old) - cost(new);
                for arm in self.arms(place) {
                    let is_inside = labels[arm.other] != proposal[arm.other];
                    if arm.is_first || !is_inside {
                        gain += self.charge(arm, old, labels[arm.other]) - self.charge(arm, new, proposal[arm.other]);
                    }
                    if is_inside && !std::mem::replace(&mut is_seen[arm.other], true) {
                        area.push(arm.other);
                    }
                }
                next += 1;
            }
            if gain > 0 {
                area.iter().for_each(|&pixel| labels[pixel] = proposal[pixel]);
            }
        }
    }
}
