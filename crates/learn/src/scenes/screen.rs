//! Sets wrong polygons aside before training.
//!
//! A convex loss grows with the size of a mistake, so one polygon of the wrong class outweighs thousands that are right
//! and already well explained. The scene is therefore cut into fixed cells, and within a cell the pixels of each class
//! are put to the [discriminants](LossShape::credits) together. Those that are flatly contradicted count as unlabeled. This
//! depends on neither the tiles nor the weights, so the loss stays convex, and is the same for any tiling.

use std::collections::BTreeMap;

use seamline_model::{InputError, Isa, Label, Rect, Scene, UNLABELED};

use super::sample::annotations;
use crate::classes::{LossShape, RUN_MAX, Run};
use crate::features::Recipe;

/// The height and width of a cell.
const CELL: u64 = 16;
/// How far beyond a rectangle the cells reach that meet it or touch it.
pub const REACH: u64 = CELL;

/// The annotations of a rectangle, without those that are contradicted or have no data.
pub fn screened(
    scene: &dyn Scene,
    rect: Rect,
    recipe: &Recipe,
    shape: &LossShape,
    isa: Isa,
) -> Result<Vec<Label>, InputError> {
    let (top, left) = (rect.top / CELL * CELL, rect.left / CELL * CELL);
    let size = |start: u64, end: u64| (end.next_multiple_of(CELL) - start) as usize;
    let cells = Rect { top, left, height: size(top, rect.bottom()), width: size(left, rect.right()) };
    let cells = cells.intersection(scene.extent()).expect("the rectangle lies in the scene");
    let (labels, features) = (annotations(scene, cells, shape.labels())?, recipe.read(scene, cells, isa)?);
    let group = |at: usize| (at / cells.width / CELL as usize, at % cells.width / CELL as usize, labels[at]);

    let mut groups = BTreeMap::new();
    for at in (0..cells.area()).filter(|&at| labels[at] != UNLABELED && features.valid[at]) {
        let empty = || Run::empty(labels[at].into(), recipe.features());
        groups.entry(group(at)).or_insert_with(empty).add(features.of_pixel(at));
    }
    // The discriminants' scale is right for one run. More pixels than that are not that many more witnesses.
    let (keys, mut runs): (Vec<_>, Vec<Run>) = groups.into_iter().unzip();
    for run in &mut runs {
        let scale = (RUN_MAX as f32 / run.length).min(1.0);
        run.sum.iter_mut().chain([&mut run.length]).for_each(|sum| *sum *= scale);
    }
    let credits: BTreeMap<_, _> = keys.into_iter().zip(shape.credits(&runs, isa)).collect();

    let place = |y: u64, x: u64| (y - top) as usize * cells.width + (x - left) as usize;
    let places = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| place(y, x)));
    let is_credible = |at: usize| features.valid[at] && credits.get(&group(at)).is_some_and(|&credit| credit > 0.5);
    Ok(places.map(|at| if is_credible(at) { labels[at] } else { UNLABELED }).collect())
}
