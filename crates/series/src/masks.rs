//! Labels that the scores rule out, which a forbidden step must not make a pixel take.
//!
//! The kernels clip costs, so to them such a label may look like the cheapest way round a rule. That is rare, and is mended
//! here on the exact costs.

use seamline_model::{InputError, Label, Steps, power_of_two};

use crate::model::{CLIP, Model};
use crate::tile::Source;

/// A logit that lies so far below its pixel's best is a mask, such as -9999.
const MASKED_NATS: f64 = 9000.0;

/// The least cost of a masked label, in nats. One that the kernels do not clip is an ordinary cost beside its edges.
fn masked_nats(model: &Model, steps: Steps) -> f64 {
    let bits = model.unit.down as i32 - model.unit.up as i32 - model.dates[0].score_shift() as i32 - steps.bits();
    MASKED_NATS.max(f64::from(CLIP) * power_of_two(bits))
}

/// The best history of a pixel by its own costs, without any masked label.
fn unmasked_history(source: &Source<'_>, pixel: usize) -> Option<Vec<Label>> {
    let (model, all) = (source.model, (0..=Label::MAX).take(source.model.labels));
    let change = model.change_cost as f64 * power_of_two(-(model.dates[0].score_shift() as i32));
    let mut best = Vec::from_iter(all.clone().map(|label| (0.0, vec![label])));
    for scores in source.planes.iter().map(|planes| &planes.scores) {
        let masked = scores.values.steps().map_or(f64::INFINITY, |steps| masked_nats(model, steps) * steps.in_one());
        let extend = |to: Label| {
            let own = Some(scores.exact_cost(pixel, to).unwrap_or(0.0)).filter(|&cost| cost < masked)?;
            let steps = best.iter().map(|(cost, history)| (cost, history, history[history.len() - 1]));
            let allowed = steps.filter(|&(.., from)| model.allows(from, to));
            let priced = allowed.map(|(cost, history, from)| (cost + if from == to { 0.0 } else { change }, history));
            let (cost, history) = priced.min_by(|one, other| one.0.total_cmp(&other.0))?;
            Some((cost + own, [&history[..], &[to]].concat()))
        };
        best = all.clone().filter_map(extend).collect();
    }
    best.into_iter().min_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, history)| history[1..].to_vec())
}

/// Gives another history to each pixel that has a masked label on some date. It is an error if there is none.
pub(crate) fn avoid(source: &Source<'_>, labels: &mut [Vec<Label>]) -> Result<(), InputError> {
    let (model, rect, mut pixels) = (source.model, source.rect, Vec::new());
    let dates = source.planes.iter().zip(&*labels).enumerate().filter(|_| model.forbids_steps());
    for (date, (planes, labels)) in dates {
        let Some(masked) = planes.scores.values.steps().map(|steps| masked_nats(model, steps)) else { continue };
        for (y, row) in labels.chunks(rect.width).enumerate() {
            let mut start = 0;
            for run in row.chunk_by(Label::eq) {
                let is_masked = |columns| planes.scores.cost_of_run(y, columns, run[0], masked) == u64::MAX;
                let columns = start..start + run.len();
                start = columns.end;
                if is_masked(columns.clone()) {
                    pixels.extend(columns.filter(|&x| is_masked(x..x + 1)).map(|x| (y * rect.width + x, date)));
                }
            }
        }
    }
    pixels.sort_unstable();
    pixels.dedup_by_key(|(pixel, _)| *pixel);
    for (pixel, date) in pixels {
        let Some(history) = unmasked_history(source, pixel) else {
            let (row, column) = (rect.top + (pixel / rect.width) as u64, rect.left + (pixel % rect.width) as u64);
            return Err(InputError::Invalid(format!(
                "the pixel at row {row}, column {column} has no history that the rules allow, since its scores rule out the \
                 classes that it would need, as in {}; pin it on those dates, or change the scores or the rules",
                model.dates[date].name()
            )));
        };
        labels.iter_mut().zip(history).for_each(|(labels, label)| labels[pixel] = label);
    }
    Ok(())
}
