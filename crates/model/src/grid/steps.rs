//! Scores with fractions as 16 bits, by a rule that needs no survey of the model.
//!
//! A pixel's best label scores [`TOP`], and each other one that much less its cost, which is rounded down. Steps are as
//! fine as lets every label that has a chance keep its cost. Beyond that, below the [knee](super::KNEE), a step is *stretched*. To
//! a solver those costs look lower than they are, which keeps its bound true and changes no choice.
//!
//! A cost of less than a step would pass for a tie. So all scores of such a pixel are raised by 1, which *marks* it.
//!
//! For a labeling, the scores down to the knee are not evenly spaced, but follow a [curve](super::curve).

use serde::{Deserialize, Serialize};

use super::curve;
use super::rounding::{MARKED, PLAIN_STEPS, Remainders, TOP, out_of_reach, power_of_two};

/// The steps from the top to the least score but one.
const ALL_STEPS: f64 = 65533.0;

/// A stretched step is 2^-this, so that scores reach 32 nats beyond the knee. A label's confidence needs that range.
pub const STRETCHED_BITS: i32 = 8;
const BITS: std::ops::RangeInclusive<i32> = -(SCORE_SHIFT_MAX as i32)..=40;

/// The most that [`Grid::score_shift`](super::Grid::score_shift) can be.
pub const SCORE_SHIFT_MAX: u32 = 100;

/// The steps in which a model's costs are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// The model's own unit has 2^this steps.
    bits: i32,
    is_curved: bool,
}

impl Steps {
    /// The finest for a model with these edges and this temperature, in which no cost is above `cost_max`.
    /// A labeling has a temperature of 0.
    pub fn fit(edge_cost_max: f64, temperature: f64, cost_max: f64) -> Steps {
        let is_curved = temperature == 0.0 && edge_cost_max > 0.0;
        let cost_max = if is_curved { f64::INFINITY } else { cost_max };
        let fits = |&bits: &i32| {
            let steps = power_of_two(bits);
            out_of_reach(edge_cost_max * steps, temperature * steps).min(cost_max * steps) <= PLAIN_STEPS
                && edge_cost_max * steps <= super::EDGE_COST_MAX.into()
        };
        Steps { bits: BITS.rev().find(fits).unwrap_or(*BITS.start()), is_curved }
    }

    /// See [`Remainders::is_curved`].
    pub fn is_curved(self) -> bool {
        self.is_curved
    }

    /// The model's own unit has 2^this steps.
    #[inline(always)]
    pub fn bits(self) -> i32 {
        // A description may come over the network.
        self.bits.clamp(*BITS.start(), *BITS.end())
    }

    /// The steps in the model's own unit.
    #[inline(always)]
    pub fn in_one(self) -> f64 {
        power_of_two(self.bits())
    }

    /// The [score shift](super::Grid::score_shift) with which an edge costs up to so many units, if it need not be more
    /// than `most`. A unit is never more than the model's own.
    pub fn score_shift(self, edge_cost_max: f64, units_max: u32, most: u32) -> u32 {
        let fits = |&shift: &u32| edge_cost_max * power_of_two(self.bits() + shift as i32) <= units_max.into();
        (0..=most).rev().find(fits).unwrap_or(0).max((-self.bits()).max(0) as u32)
    }

    /// What it takes off the costs, which may be whole numbers.
    pub fn remainders(self, is_whole: bool) -> Remainders {
        let in_costs = !is_whole || self.bits() < 0;
        Remainders {
            in_costs,
            has_marks: in_costs,
            stretch: self.stretch(),
            clipped: u64::MAX,
            is_curved: self.is_curved,
            ..Default::default()
        }
    }

    #[inline(always)]
    fn stretch(self) -> u64 {
        1 << (self.bits() - STRETCHED_BITS).max(0)
    }

    /// The score of a label with this cost, or [`MARKED`] if its pixel must be [marked](Steps::mark).
    #[inline(always)]
    pub fn score(self, cost: f64) -> i16 {
        // Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
        const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;
        let lesser = |a: f64, b: f64| if a < b { a } else { b };
        let steps = cost * self.in_one();
        let knee = if self.is_curved { curve::KNEE_STEPS.into() } else { PLAIN_STEPS };
        let stretched = PLAIN_STEPS + (steps - knee) * power_of_two(-(self.bits() - STRETCHED_BITS).max(0));
        if self.is_curved {
            let fine_steps = steps * power_of_two(curve::FINE_BITS as i32);
            let beyond = (lesser(stretched, ALL_STEPS).floor() + NO_ROOM_FOR_FRACTIONS).to_bits() as u16;
            let code = if steps < knee { curve::encode(fine_steps) } else { beyond };
            return TOP.wrapping_sub(code as i16) + i16::from((fine_steps > 0.0) & (fine_steps < 1.0));
        }
        let whole = (lesser(steps, lesser(stretched, ALL_STEPS)).floor() + NO_ROOM_FOR_FRACTIONS).to_bits() as i16;
        TOP.wrapping_sub(whole) + i16::from((steps > 0.0) & (steps < 1.0))
    }

    /// Finishes the [scores](Steps::score) of one pixel.
    #[inline(always)]
    pub fn mark(scores: &mut [i16]) {
        if scores.iter().fold(TOP, |most, &score| most.max(score)) == MARKED {
            scores.iter_mut().for_each(|score| *score = score.saturating_add(1));
        }
    }

    /// Rounds the values of one pixel, and returns the best.
    #[inline(always)]
    pub fn round(self, values: &[f32], scores: &mut [i16]) -> f32 {
        let best = best(values);
        for (score, &value) in scores.iter_mut().zip(values) {
            *score = self.score(f64::from(best) - f64::from(finite(value)));
        }
        Steps::mark(scores);
        best
    }
}

#[inline(always)]
fn finite(value: f32) -> f32 {
    let raised = if value > f32::MIN { value } else { f32::MIN };
    if raised < f32::MAX { raised } else { f32::MAX }
}

#[inline(always)]
fn best(values: &[f32]) -> f32 {
    // The compiler finds the greatest of whole numbers in vectors, but not that of floats. These have the same order.
    let ordered = |bits: i32| bits ^ (bits >> 31 & i32::MAX);
    let best = values.iter().fold(i32::MIN, |best, &value| best.max(ordered(finite(value).to_bits() as i32)));
    f32::from_bits(ordered(best) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KNEE;

    #[test]
    fn costs_are_rounded_down_and_a_near_tie_is_marked() {
        let (steps, mut scores) = (Steps::fit(1.0, 0.1, f64::INFINITY), [0; 5]);
        assert_eq!(steps.round(&[2.0, 3.0, 2.9, -5.0, f32::NEG_INFINITY], &mut scores), 3.0);
        assert_eq!(scores, [TOP - 8192, TOP, TOP - 819, KNEE - 256, -i16::MAX]);
        steps.round(&[3.0, 3.0, 2.99999, 2.0, f32::NAN], &mut scores);
        assert_eq!(scores, [MARKED, MARKED, MARKED, MARKED - 8192, 1 - i16::MAX]);
    }

    #[test]
    fn a_labeling_keeps_small_costs_more_finely() {
        let (steps, mut scores) = (Steps::fit(1.0, 0.0, f64::INFINITY), [0; 5]);
        steps.round(&[-1.0, 0.0, -1e-5, -9.0, f32::NEG_INFINITY], &mut scores);
        assert_eq!(scores, [TOP.wrapping_sub_unsigned(11 << 12), TOP, TOP - 41, KNEE - 256, -i16::MAX]);
        steps.round(&[0.0, 0.0, -1e-7, -1e-5, f32::NAN], &mut scores);
        assert_eq!(scores, [MARKED, MARKED, MARKED, MARKED - 41, 1 - i16::MAX]);
    }
}
