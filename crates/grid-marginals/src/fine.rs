//! Scores as they were given, for a model in which their rounding would add up.
//!
//! Under strong edges many pixels move as one, and its belief depends on the sum of their costs. In a flat area each is
//! rounded the same way, so an error of less than a step is multiplied by their number. Such a job reads the
//! [costs](exact_costs) as floats, and takes from the rounded scores only what pins and holes have changed.

use seamline_model::planes::exact_costs;
use seamline_model::{Grid, InputError, MARKED, Rect, TOP, math, power_of_two};

use crate::config::is_chain;

/// The most by which rounded scores may move a belief.
const ERROR_MAX: f64 = 0.01;

/// The memory that one score takes while its cost is read.
pub(crate) const BYTES_PER_SCORE: u64 = 16;

/// Whether marginals at a temperature, which is in the grid's units, need its [`fine_costs`].
///
/// Along a chain whose edges cost `s` temperatures, a change of `h` temperatures to every pixel moves a belief by at
/// most about `h e^s / 4`. A grid's chains have half of the temperature.
pub fn needs_fine_costs(grid: &dyn Grid, temperature: f64) -> bool {
    let (shape, remainders) = (grid.shape(), grid.remainders());
    let reach = cost_max(grid) / temperature * if is_chain(shape) { 1.0 } else { 2.0 };
    let pixels_as_one = math::exp(reach.min(64.0)).min(shape.pixels() as f64);
    let error = pixels_as_one * power_of_two(grid.score_shift() as i32) / temperature / 4.0;
    (remainders.in_costs || remainders.unseen > 0) && error > ERROR_MAX
}

/// The most that an edge can cost.
pub(crate) fn cost_max(grid: &dyn Grid) -> f64 {
    let penalty_max = grid.penalty().map_or(1, |table| table.iter().copied().max().unwrap_or(0));
    f64::from(grid.strength_max()) * f64::from(penalty_max)
}

/// A rectangle's [costs](exact_costs), rounded down so that a bound stays true.
pub fn fine_costs(grid: &dyn Grid, rect: Rect) -> Result<Vec<f32>, InputError> {
    let down = |&cost: &f64| if f64::from(cost as f32) > cost { (cost as f32).next_down() } else { cost as f32 };
    Ok(exact_costs(grid, rect)?.iter().map(down).collect())
}

/// Makes the fine `costs` agree with the rounded `scores`.
pub(crate) fn reconcile(grid: &dyn Grid, scores: &[i16], costs: &mut [f32]) {
    let labels = grid.shape().labels;
    for (scores, costs) in scores.chunks_exact(labels).zip(costs.chunks_exact_mut(labels)) {
        let best = scores.iter().copied().fold(i16::MIN, i16::max);
        // If not, a pin has put another label first, and the grid's offset has that label's cost.
        let is_as_given = scores.iter().zip(&*costs).any(|(&score, &cost)| score == best && cost == 0.0);
        for (&score, cost) in scores.iter().zip(costs) {
            let rounded = f32::from(best.abs_diff(score));
            if !is_as_given || !(rounded..rounded + 1.0).contains(cost) {
                *cost = rounded;
            }
        }
    }
}

/// The sum of the best scores, which the fine costs count from.
pub(crate) fn best_scores(grid: &dyn Grid, scores: &[i16]) -> i128 {
    let has_marks = grid.remainders().has_marks;
    let bests = scores.chunks_exact(grid.shape().labels).map(|scores| scores.iter().copied().fold(i16::MIN, i16::max));
    bests.map(|best| i128::from(if has_marks && best == MARKED { TOP } else { best })).sum()
}
