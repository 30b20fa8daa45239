//! Fits a [`Gate`] to a sample of the annotated ground.

use std::sync::Arc;

use seamline_model::{Image, InputError, Isa, Pixels, UNLABELED};

use super::prototypes::{FOLDS, Prototypes};
use super::texture::{CELL, COMPONENTS, Projection, REACHES, Textures, cells_of, places};
use super::{Fallback, Gate, looked_at};
use crate::features::{Recipe, TERMS};
use crate::sample::{Sample, Window};
use crate::workers;

/// Ground is held out in squares of so many cells a side.
const HELD_OUT_CELLS: u64 = 8;
/// Windows that follow each other share the cells around them.
const WINDOWS_IN_A_TASK: usize = 32;
const COLOURS: usize = 1 << 14;
/// No dimension of a texture counts as steadier than this. Components have a deviation of 1.
const DEVIATION_MIN: f32 = 0.02;
/// Without a fallback there is nothing better than the weights, so they are trusted further.
const REACH_WITHOUT_FALLBACK: f32 = 2.0;
/// With one, the trust ends at these novelties: after scattered annotations, and after full ones.
const LAST_NOVELTIES: [f64; 2] = [1.5, 2.2];
/// The fallback's edges cost 0.05 nats across the sharpest borders, and 0.5 in flat areas.
const FALLBACK_STRENGTHS: [f32; TERMS] = [0.05, 0., 0., 0., 0., 0., 0., 0., 0., 0., 0.45, 0., 0., 0., 0., 0.];

/// Some numbers, with their scene and the row and column of their cell.
type Point = ([u64; 3], Vec<f32>);

impl Gate {
    /// If the features are a network's scores, `errors_left` is the share of its errors that the first classifier still
    /// made on held-out annotations, and the `biases` are those that suit the annotations best.
    pub(crate) fn fit(
        sample: &Sample<'_>,
        recipe: &Recipe,
        errors_left: Option<f64>,
        biases: &[f32],
        isa: Isa,
    ) -> Result<Gate, InputError> {
        let holds_scores = errors_left.is_some();
        let projection = projection(recipe, holds_scores);
        let [textures, colours] = points(sample, &projection, holds_scores)?;
        let coverage = if holds_scores { coverage(sample)? } else { 1.0 };
        // Scattered annotations are not a fair sample of their ground, so the weights get no more say than the network,
        // unless they have shown that it is far worse. Even after full ones, a blend is better than either.
        let most = errors_left.map_or(1.0, |left| (0.5 + coverage / 4.0).max(1.0 - 2.0 * left));
        let last_novelty = LAST_NOVELTIES[0] + coverage * (LAST_NOVELTIES[1] - LAST_NOVELTIES[0]);
        let reach = if holds_scores { (last_novelty / (1.0 + most)).max(1.0) as f32 } else { REACH_WITHOUT_FALLBACK };
        // Scattered annotations do not show how rare a class is.
        let biases = biases.iter().map(|bias| coverage as f32 * bias).collect();
        let deviations = deviations(&textures);
        Ok(Gate {
            most: most as f32,
            reach,
            fallback: holds_scores.then(|| Fallback { gain: 1.0, strengths: FALLBACK_STRENGTHS.to_vec(), biases }),
            textures: Prototypes::fit(&in_folds(textures), &deviations, usual_for_textures, isa),
            colours: Prototypes::fit(
                &in_folds(colours),
                &vec![1.0; projection.components.len()],
                foreign_for_colours,
                isa,
            ),
            projection,
        })
    }
}

/// The median distance. Textures without any noise coincide, and the least change must not look new.
fn usual_for_textures(distances: &[f32]) -> f32 {
    distances[distances.len() / 2].max(0.1)
}

/// Twice what one pixel in a hundred exceeds, and more than other light or another season would do.
fn foreign_for_colours(distances: &[f32]) -> f32 {
    2.0 * distances[distances.len() * 99 / 100].max(0.75)
}

/// The recipe's leading components. If the guide has some, those come first.
fn projection(recipe: &Recipe, holds_scores: bool) -> Projection {
    let (bands, first) = match holds_scores && !recipe.guide.is_empty() {
        true => (&recipe.guide, recipe.bands.len()),
        false => (&recipe.bands, 0),
    };
    let components = recipe.components.iter().map(|row| row[first..][..bands.len()].to_vec());
    let own = components.filter(|row| row.iter().any(|&share| share != 0.0));
    Projection { bands: bands.clone(), components: own.take(COMPONENTS).collect() }
}

/// The textures of the sample's annotated cells, and the components of some of its annotated pixels.
fn points(sample: &Sample<'_>, projection: &Projection, holds_scores: bool) -> Result<[Vec<Point>; 2], InputError> {
    let of_run = |windows: &&[Window<'_>]| {
        let (mut of_cells, mut of_pixels, mut pixels) = (Vec::new(), Vec::new(), Pixels::default());
        let scene: Arc<dyn Image> = sample.scenes[windows[0].index].clone();
        let textures = Textures::new(looked_at(&scene, holds_scores), projection, Isa::best());
        for window in *windows {
            let (rect, cells, bands) = (window.rect, cells_of(window.rect, CELL), textures.image().bands());
            let cell_of = |at: usize| at / rect.width / CELL * cells.width + at % rect.width / CELL;
            let places: Vec<_> = places(cells).map(|(y, x)| [window.index as u64, y, x]).collect();
            let mut is_annotated = vec![false; cells.area()];
            (0..rect.area()).for_each(|at| is_annotated[cell_of(at)] |= window.labels[at] != UNLABELED);
            let all = places.iter().copied().zip(textures.of_cells(cells)?);
            of_cells.extend(all.zip(is_annotated).filter_map(|(point, is_annotated)| is_annotated.then_some(point)));

            textures.image().read(rect, &mut pixels)?;
            for (at, _) in window.annotated() {
                let components = textures.project(if pixels.valid[at] { &pixels.values[at * bands..] } else { &[] });
                of_pixels.push((places[cell_of(at)], components[..projection.components.len()].to_vec()));
            }
        }
        Ok::<_, InputError>([of_cells, of_pixels])
    };
    let windows: Vec<_> = sample.windows(COLOURS).collect();
    let runs: Vec<_> =
        windows.chunk_by(|a, b| a.index == b.index).flat_map(|it| it.chunks(WINDOWS_IN_A_TASK)).collect();
    let mut points = [Vec::new(), Vec::new()];
    workers::for_each(sample.workers, &runs, of_run, |_, parts| {
        points.iter_mut().zip(parts).for_each(|(points, part)| points.extend(part));
    })?;
    Ok(points)
}

/// Neighbouring squares are in different folds. They are made smaller if the annotations lie in too few.
fn in_folds(points: Vec<Point>) -> Vec<(usize, Vec<f32>)> {
    let fold = |[scene, y, x]: [u64; 3], side: u64| (scene + y / side + x / side) as usize % FOLDS;
    let fills_all = |&side: &u64| (0..FOLDS).all(|wanted| points.iter().any(|point| fold(point.0, side) == wanted));
    let side = (1..=HELD_OUT_CELLS).rev().find(fills_all).unwrap_or(1);
    points.into_iter().map(|(place, values)| (fold(place, side), values)).collect()
}

/// The deviation of each dimension. In a few small scenes the wide window hardly moves, so it is taken to vary at
/// least as much as a mean of so many unrelated narrow ones would.
fn deviations(textures: &[Point]) -> Vec<f32> {
    let deviation = |dimension: usize| {
        let values = || textures.iter().map(|(_, texture)| f64::from(texture[dimension]));
        let mean = values().sum::<f64>() / textures.len() as f64;
        let variance = values().map(|value| (value - mean) * (value - mean)).sum::<f64>() / textures.len() as f64;
        (variance.sqrt() as f32).max(DEVIATION_MIN)
    };
    let mut deviations: Vec<f32> = (0..textures[0].1.len()).map(deviation).collect();
    let (narrow, wide) = deviations.split_at_mut(textures[0].1.len() / 2);
    let [narrow_side, wide_side] = REACHES.map(|reach| (2 * reach + 1) as f32);
    wide.iter_mut().zip(narrow).for_each(|(wide, narrow)| *wide = wide.max(*narrow * narrow_side / wide_side));
    deviations
}

/// The share of the pixels around the average annotated one that are annotated too.
fn coverage(sample: &Sample<'_>) -> Result<f64, InputError> {
    let annotated = |labels: &[u8]| labels.iter().filter(|&&label| label != UNLABELED).count() as f64;
    let (mut sum, mut count) = (0.0, 0.0);
    for window in sample.windows(usize::MAX) {
        let around = window.rect.grown(CELL as u64, window.scene.extent());
        let mut labels = vec![0; around.area()];
        window.scene.annotations(around, &mut labels)?;
        sum += annotated(window.labels) * annotated(&labels) / around.area() as f64;
        count += annotated(window.labels);
    }
    Ok(sum / count)
}
