//! What improves a subproblem's labeling. A pixel only ever takes a label that has a lane of its own in its block.

mod expansion;
mod lines;

use seamline_model::{Label, Side};
use seamline_wavefront::moves::{Terms, differences, fuse, fuse_by_cut, icm};

use crate::simd::{LANES, Word};
use crate::subproblem::Subproblem;

impl<W: Word> Terms for Subproblem<'_, W> {
    #[inline(always)]
    fn size(&self) -> (usize, usize) {
        (self.rect.height, self.rect.width)
    }

    #[inline(always)]
    fn cost(&self, (y, x): (usize, usize), label: Label) -> Option<i64> {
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

    #[inline(always)]
    fn strengths(&self, place: (usize, usize)) -> [u32; 4] {
        let (block, pixel) = self.locate(place);
        Side::ALL.map(|side| block.strength(pixel, side).get())
    }

    #[inline(always)]
    fn charge(&self, strength: u32, first: Label, second: Label) -> i64 {
        self.units.penalty.charge(W::of(strength), first, second)
    }

    #[inline(always)]
    fn is_awake(&self, place: (usize, usize)) -> bool {
        self.locate(place).0.is_awake
    }
}

impl<W: Word> Subproblem<'_, W> {
    /// Takes into `labels` what is better in `proposal`, once that has been improved by ICM where they differ.
    pub fn improve(&self, labels: &mut [Label], proposal: &mut [Label]) {
        icm(self, proposal, differences(labels, proposal));
        fuse(self, labels, proposal);
    }

    /// The same, but it can also take a part of a connected area. That costs a minimum cut.
    pub fn improve_by_cut(&self, labels: &mut [Label], proposal: &mut [Label]) {
        icm(self, proposal, differences(labels, proposal));
        fuse_by_cut(self, labels, proposal);
    }
}
