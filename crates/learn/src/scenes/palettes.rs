//! The few classes in play in each block of a tile. Inference, the scores and the gradient then take one vector a pixel.
//!
//! A block keeps its annotated classes, and those that come closest to winning one of its cells of 4 x 4 pixels. Scores
//! are linear in the features, so a cell's mean features give its mean scores, and no pixel needs all of its own.

use seamline_grid_marginals::{BLOCK, Palette};
use seamline_model::{Isa, Label, Rect};

use crate::annotations::Annotations;
use crate::classes::Errors;
use crate::evidence::AllowedClasses;
use crate::features::Features;
use crate::layout::Layout;
use crate::matrix::{LANES, Strided, multiply, padded};
use crate::training::Sums;

const CELL: usize = 4;

/// Those of a tile's blocks, row by row, for the weights `[feature][label]`.
pub fn choose(
    (features, annotations, rect): (&Features, &Annotations, Rect),
    (matrix, layout): (&[f32], Layout),
    allowed_classes: &AllowedClasses,
    isa: Isa,
) -> Vec<Palette> {
    let (lanes, cells, columns) = (padded(layout.labels), rect.width.div_ceil(CELL), rect.width.div_ceil(BLOCK));
    let (mut sums, mut scores) = (vec![0.0; layout.features * cells * CELL], vec![0.0; cells * lanes]);
    let (mut means, mut palettes) = (vec![0.0; layout.features * cells], Vec::new());
    for top in (0..rect.height).step_by(BLOCK) {
        let bottom = rect.height.min(top + BLOCK);
        // How close each label of each block comes to the best of some cell.
        let mut leads = vec![f32::MIN; columns * lanes];
        for first in (top..bottom).step_by(CELL) {
            sums.fill(0.0);
            for row in (first..bottom.min(first + CELL)).map(|y| features.by_feature(y)) {
                for (feature, sums) in sums.chunks_exact_mut(cells * CELL).enumerate() {
                    let values = &row.values[feature * row.steps.0..][..rect.width];
                    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
                }
            }
            means.iter_mut().zip(sums.as_chunks::<CELL>().0).for_each(|(mean, [a, b, c, d])| *mean = (a + b) + (c + d));
            multiply(isa, Strided { values: &means, steps: (1, cells) }, matrix, lanes, &mut scores);
            isa.run(
                #[inline(always)]
                || {
                    for (cell, scores) in scores.chunks_exact_mut(lanes).enumerate() {
                        scores[layout.labels..].fill(f32::MIN);
                        let best = greatest(scores);
                        for (lead, score) in leads[cell * CELL / BLOCK * lanes..].iter_mut().zip(&*scores) {
                            *lead = if score - best > *lead { score - best } else { *lead };
                        }
                    }
                },
            );
        }
        for (column, leads) in leads.chunks_exact_mut(lanes).enumerate() {
            let mut counts = vec![0u16; allowed_classes.len()];
            for y in top..bottom {
                let row = (column * BLOCK..rect.width.min((column + 1) * BLOCK)).map(|x| x as u64);
                row.filter_map(|x| annotations.at(rect.top + y as u64, rect.left + x)).for_each(|it| counts[it] += 1);
            }
            palettes.push(best_labels(&mut leads[..layout.labels], &counts, allowed_classes));
        }
    }
    palettes
}

#[inline(always)]
fn greatest(scores: &[f32]) -> f32 {
    let mut tops = [f32::MIN; LANES];
    for scores in scores.as_chunks::<LANES>().0 {
        tops.iter_mut().zip(scores).for_each(|(top, &score)| *top = if score > *top { score } else { *top });
    }
    tops.into_iter().fold(f32::MIN, |top, score| if score > top { score } else { top })
}

/// Each annotation puts the best class that it allows first, by the `counts` of their pixels.
fn best_labels(leads: &mut [f32], counts: &[u16], allowed_classes: &AllowedClasses) -> Palette {
    for (annotation, &count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        let allowed = leads.iter_mut().zip(allowed_classes.allowed(annotation)).filter(|(_, is)| **is);
        if let Some((lead, _)) = allowed.max_by(|a, b| a.0.total_cmp(b.0)) {
            *lead = lead.max(count.into());
        }
    }
    let mut labels: Vec<Label> = (0..=Label::MAX).take(leads.len()).collect();
    labels.select_nth_unstable_by(LANES - 1, |&a, &b| {
        leads[usize::from(b)].total_cmp(&leads[usize::from(a)]).then(a.cmp(&b))
    });
    labels[..LANES].sort_unstable();
    labels[..LANES].try_into().expect("a palette is one vector")
}

/// The columns of the weights, `[feature][label]`, that a palette has.
pub fn gather(matrix: &[f32], layout: Layout, palette: &Palette) -> Vec<f32> {
    matrix.chunks_exact(padded(layout.labels)).flat_map(|row| palette.map(|label| row[usize::from(label)])).collect()
}

/// Adds the errors of a block, whose labels are its lanes, to the sums of all classes.
pub fn scatter(errors: Errors, palette: &Palette, layout: Layout, factor: f64, sums: &mut Sums) {
    let of_lanes = errors.into_sums(factor);
    for (lane, label) in palette.map(usize::from).into_iter().enumerate() {
        let class = sums.gradient[label * layout.features..][..layout.features].iter_mut();
        class.zip(&of_lanes.gradient[lane * layout.features..]).for_each(|(sum, &part)| sum.merge(part));
        sums.curvature[label].merge(of_lanes.curvature[lane]);
    }
}
