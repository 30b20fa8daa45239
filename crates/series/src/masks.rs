//! Labels that cost so much that the kernels clip them, of which a forbidden step may make a pixel take one.
//!
//! To the kernels all such labels look alike, even one that the scores rule out. That is rare, and is mended here on the
//! exact costs.

use seamline_model::planes::Scores;
use seamline_model::{InputError, Label, Steps, power_of_two};

use crate::model::{CLIP, Model};
use crate::tile::Source;

/// A logit that lies so far below its pixel's best is a mask, such as -9999.
const MASKED_NATS: f64 = 9000.0;

/// No two whole logits lie so far apart. A pin's other labels do.
const UNMASKED_NATS: f64 = 1e20;

/// The least cost that the kernels clip, in nats.
fn clipped_nats(model: &Model, steps: Steps) -> f64 {
    let bits = model.unit.down as i32 - model.unit.up as i32 - model.dates[0].score_shift() as i32 - steps.bits();
    f64::from(CLIP) * power_of_two(bits)
}

/// What a label costs at a pixel on one date, in steps, unless it is masked. One that the kernels do not clip never is.
fn own_cost(model: &Model, (date, scores): (usize, &Scores), pixel: usize, label: Label) -> Option<f64> {
    let least = if model.unmasked.contains(&date) { UNMASKED_NATS } else { MASKED_NATS };
    let masked = |steps: Steps| least.max(clipped_nats(model, steps)) * steps.in_one();
    let cost = scores.exact_cost(pixel, label).unwrap_or(0.0);
    (cost < scores.values.steps().map_or(f64::INFINITY, masked)).then_some(cost)
}

fn in_steps(model: &Model, units: u64) -> f64 {
    units as f64 * power_of_two(-(model.dates[0].score_shift() as i32))
}

/// The best history of a pixel by its own costs, without any masked label, and those costs.
fn unmasked_history(source: &Source<'_>, pixel: usize) -> Option<(f64, Vec<Label>)> {
    let (model, all) = (source.model, (0..=Label::MAX).take(source.model.labels));
    let change = in_steps(model, model.change_cost);
    let mut best = Vec::from_iter(all.clone().map(|label| (0.0, vec![label])));
    for date in source.planes.iter().map(|planes| &planes.scores).enumerate() {
        let extend = |to: Label| {
            let own = own_cost(model, date, pixel, to)?;
            let steps = best.iter().map(|(cost, history)| (cost, history, history[history.len() - 1]));
            let allowed = steps.filter(|&(.., from)| model.allows(from, to));
            let priced = allowed.map(|(cost, history, from)| (cost + if from == to { 0.0 } else { change }, history));
            let (cost, history) = priced.min_by(|one, other| one.0.total_cmp(&other.0))?;
            Some((cost + own, [&history[..], &[to]].concat()))
        };
        best = all.clone().filter_map(extend).collect();
    }
    let (cost, history) = best.into_iter().min_by(|one, other| one.0.total_cmp(&other.0))?;
    Some((cost, history[1..].to_vec()))
}

/// The own costs of the history that a pixel has, less the most that its edges could lose by the `other` one. `None` if it
/// has a masked label.
fn cost_to_beat(source: &Source<'_>, labels: &[Vec<Label>], pixel: usize, other: &[Label]) -> Option<f64> {
    let (model, mut sum) = (source.model, 0.0);
    for (date, planes) in source.planes.iter().enumerate() {
        let label = labels[date][pixel];
        sum += own_cost(model, (date, &planes.scores), pixel, label)?;
        if date > 0 && labels[date - 1][pixel] != label {
            sum += in_steps(model, model.change_cost);
        }
        if other[date] != label {
            sum -= in_steps(
                model,
                4 * u64::from(model.dates[date].strength_max()) * u64::from(model.table(date).greatest),
            );
        }
    }
    Some(sum)
}

/// Gives another history to each pixel that has a masked label on some date. It is an error if there is none. A pixel with
/// a label that is only clipped gets another if that is better whatever its neighbours are.
pub(crate) fn avoid(source: &Source<'_>, labels: &mut [Vec<Label>]) -> Result<(), InputError> {
    let (model, rect, mut pixels) = (source.model, source.rect, Vec::new());
    let dates = source.planes.iter().zip(&*labels).enumerate().filter(|_| model.forbids_steps());
    for (date, (planes, labels)) in dates {
        let Some(clipped) = planes.scores.values.steps().map(|steps| clipped_nats(model, steps)) else { continue };
        for (y, row) in labels.chunks(rect.width).enumerate() {
            let mut start = 0;
            for run in row.chunk_by(Label::eq) {
                let is_clipped = |columns| planes.scores.cost_of_run(y, columns, run[0], clipped).is_none();
                let columns = start..start + run.len();
                start = columns.end;
                if is_clipped(columns.clone()) {
                    pixels.extend(columns.filter(|&x| is_clipped(x..x + 1)).map(|x| (y * rect.width + x, date)));
                }
            }
        }
    }
    pixels.sort_unstable();
    pixels.dedup_by_key(|(pixel, _)| *pixel);
    for (pixel, date) in pixels {
        let Some((cost, history)) = unmasked_history(source, pixel) else {
            let (row, column) = (rect.top + (pixel / rect.width) as u64, rect.left + (pixel % rect.width) as u64);
            return Err(InputError::Invalid(format!(
                "the pixel at row {row}, column {column} has no history that the rules allow, since its scores rule out the \
                 classes that it would need, as in {}; pin it on those dates, or change the scores or the rules",
                model.dates[date].name()
            )));
        };
        if cost_to_beat(source, labels, pixel, &history).is_none_or(|old| cost < old) {
            labels.iter_mut().zip(history).for_each(|(labels, label)| labels[pixel] = label);
        }
    }
    Ok(())
}
