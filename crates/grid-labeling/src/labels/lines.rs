//! Block-ICM over lines (Kelm and others 2006; Chen and Koltun 2014), for models in which rounding is poor.
//!
//! With every other label fixed, a row or a column of a block is a chain, whose best labels the Viterbi algorithm finds
//! exactly. Unlike an expansion move, that asks nothing of the penalty. A merged table understates what its rest lane
//! charges, so the result is only a proposal, to be fused with the labeling.

use std::array::from_fn;

use seamline_model::{Label, Side};
use seamline_wavefront::moves::arms;

use crate::penalty::{Way, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, find, least, vectorised};
use crate::subproblem::{Block, EDGE, Subproblem, way_out};

impl<W: Word> Subproblem<'_, W> {
    /// Relabels every row of the blocks that are awake, and then every column.
    pub fn relabel_lines(&self, labels: &mut [Label]) {
        let mut beliefs = Vec::new();
        vectorised!(self.units.isa, S => for block in self.blocks.iter().filter(|block| block.is_awake) {
            beliefs.resize((EDGE + 1) * block.vectors(), [W::ZERO; LANES]);
            for ahead in [Side::Right, Side::Bottom] {
                for line in 0..block.length(ahead) {
                    self.relabel_line::<S>(block, ahead, line, labels, &mut beliefs);
                }
            }
        });
    }

    #[inline(always)]
    fn relabel_line<S: Simd>(
        &self,
        block: &Block<W>,
        ahead: Side,
        line: usize,
        labels: &mut [Label],
        beliefs: &mut [Lanes<W>],
    ) {
        let (units, n, singles) = (self.units, block.vectors(), block.palette.singles());
        let penalty = block.table.as_ref().unwrap_or(&units.penalty);
        let load = W::In::<S>::load;
        let add = |sums: &mut [Lanes<W>], terms: &[Lanes<W>]| {
            for (sum, term) in sums.iter_mut().zip(terms) {
                *sum = load(sum).add(load(term)).lanes();
            }
        };
        let not_single = load(&from_fn(|i| if (n - 1) * LANES + i < singles.len() { W::ZERO } else { W::MAX }));
        let length = if ahead.is_upright() { block.width } else { block.height };
        let pixel = |i: usize| if ahead.is_upright() { (line, i) } else { (i, line) };
        let (term, beliefs) = beliefs.split_at_mut(n);

        // Each pixel's belief is its cost, what its fixed neighbours charge, and the message from the pixel before.
        for i in 0..length {
            let (before, belief) = beliefs[..(i + 1) * n].split_at_mut(i * n);
            for (belief, costs) in belief.iter_mut().zip(block.costs(pixel(i))) {
                *belief = units.clipped::<S>(costs).lanes();
            }
            let (y, x) = pixel(i);
            for (side, arm) in Side::ALL.into_iter().zip(arms(self, (block.top + y, block.left + x))) {
                let is_outer = block.outer_sides((y, x))[side as usize];
                if let Some(rim) = block.rims[side as usize].as_ref().filter(|_| is_outer) {
                    add(belief, &rim.steering[if side.is_upright() { y } else { x } * n..]);
                } else if is_outer || side.is_upright() != ahead.is_upright() {
                    let lane = block.palette.lane(labels[arm.other]) as Label;
                    penalty.charges(way_out(side.opposite()), W::of(arm.strength), lane, term);
                    add(belief, term);
                } else if side != ahead {
                    term.copy_from_slice(&before[(i - 1) * n..]);
                    term[n - 1] = load(&term[n - 1]).or(not_single).lanes();
                    level::<S, W>(term, penalty.cap(W::of(arm.strength)));
                    penalty.send::<S>(Way::Forward, W::of(arm.strength), term);
                    add(belief, term);
                }
            }
        }

        let mut chosen = None;
        for i in (0..length).rev() {
            let belief = &mut beliefs[i * n..][..n];
            if let Some(lane) = chosen {
                penalty.charges(Way::Backward, block.strength(pixel(i), ahead), lane, term);
                add(belief, term);
            }
            belief[n - 1] = load(&belief[n - 1]).or(not_single).lanes();
            let lane = find::<S, W>(belief, least::<S, W>(belief));
            labels[(block.top + pixel(i).0) * self.rect.width + block.left + pixel(i).1] = singles[lane];
            chosen = Some(lane as Label);
        }
    }
}
