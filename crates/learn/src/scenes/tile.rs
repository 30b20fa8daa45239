//! One round of one tile: features, scores, a sweep of inference, and the tile's part of the loss and its gradient.
//!
//! An unlabeled pixel is left out of the model, with its four edges. So the loss stays convex, and costs nothing where
//! nothing is annotated. Such a pixel still shows in its neighbours' features.

use bytes::Bytes;
use seamline_model::{InputError, Label, Record, Rect, Scene, Side, Step, Turn, UNLABELED};
use seamline_soft::{Outcome, Tile, Visit};

use super::Learning;
use super::sample::annotations;
use super::screen::screened;
use crate::classes::Errors;
use crate::features::{Features, NO_EDGE};
use crate::matrix::{multiply, padded};
use crate::training::{Sums, Trainer};

/// The share by which every edge's annotations count as differing. Polygons that never touch would otherwise teach that
/// neighbours never differ.
pub const DOUBT: f64 = 0.005;

/// A tile's state begins with its annotations, which it screens in round 0. One that has none keeps nothing, and sleeps.
pub fn advance(job: &Learning, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
    if turn.round > 0 && turn.state.is_empty() && turn.tile.0 > 0 {
        return Ok(None);
    }
    let ((part, tile), weights) = (job.locate(turn.tile), job.trainer.weights(turn.directive));
    let (scene, rect) = (&*part.scene, part.tiling.rect(tile));
    let (kept, state) = turn.state.split_at(turn.state.len().min((rect.height + 2) * (rect.width + 2)));
    let framed = if turn.round == 0 { framed_annotations(job, scene, rect)? } else { kept.to_vec() };
    let sides: Vec<Side> = part.tiling.neighbours(tile).map(|(side, _)| side).collect();
    let output = Trainer::output(turn.tile, &weights);
    let Some(example) = Example::read(job, scene, rect, &framed)? else {
        let record = Record { borders: vec![Bytes::new(); sides.len()], note: Bytes::new(), output };
        return Ok(Some(Step { record, ..Step::default() }));
    };

    let mut inbox = [None; 4];
    for (i, &side) in sides.iter().enumerate().filter(|(_, side)| example.is_joined(**side)) {
        inbox[side as usize] = Some(turn.inbox.get(i).map_or(&[][..], |border| border));
    }
    let (outcome, sums) =
        example.visit(&weights, Visit { state, prefix: &framed, inbox, passes: 2 * job.sweeps, statistics: true });
    let borders = sides.iter().map(|&side| outcome.borders[side as usize].clone()).collect();
    Ok(Some(Step { record: Record { borders, note: Bytes::new(), output }, state: outcome.state, sums: sums.encode() }))
}

/// A tile's features and annotations.
pub struct Example<'a> {
    job: &'a Learning,
    rect: Rect,
    features: Features,
    labels: Vec<Label>,
    /// The edges to the left of each pixel and those above, laid out as in a `Patch`.
    edges: [Vec<Option<Edge>>; 2],
}

/// An edge between two annotated pixels.
#[derive(Clone, Copy)]
struct Edge {
    kind: u8,
    ends: [Label; 2],
    /// Whether its second pixel is in this tile, which then counts its annotations.
    is_own: bool,
}

impl<'a> Example<'a> {
    /// `None` if nothing is annotated there.
    pub fn read(
        job: &'a Learning,
        scene: &dyn Scene,
        rect: Rect,
        framed: &[Label],
    ) -> Result<Option<Example<'a>>, InputError> {
        let pitch = rect.width + 2;
        let rows = framed.chunks_exact(pitch).skip(1).take(rect.height);
        let mut labels: Vec<Label> = rows.flat_map(|row| &row[1..=rect.width]).copied().collect();
        if labels.iter().all(|&label| label == UNLABELED) {
            return Ok(None);
        }
        let features = job.recipe.read(scene, rect, job.isa)?;
        labels.iter_mut().zip(&features.valid).filter(|(_, valid)| !**valid).for_each(|(label, _)| *label = UNLABELED);
        let edges = [(0, rect.width + 1, 1), (1, rect.width, pitch)].map(|(axis, width, back)| {
            let mut edges = Vec::with_capacity(features.kinds[axis].len());
            for (y, kinds) in features.kinds[axis].chunks_exact(width).enumerate() {
                edges.extend(kinds.iter().enumerate().map(|(x, &kind)| {
                    let second = (y + 1) * pitch + x + 1;
                    let (ends, is_own) = ([framed[second - back], framed[second]], y < rect.height && x < rect.width);
                    (kind != NO_EDGE && ends[0] != UNLABELED && ends[1] != UNLABELED).then_some(Edge {
                        kind,
                        ends,
                        is_own,
                    })
                }));
            }
            edges
        });
        Ok(Some(Example { job, rect, features, labels, edges }))
    }

    /// Whether any edge crosses a side. The tile beyond it finds the same.
    fn is_joined(&self, side: Side) -> bool {
        let ([across, along], Rect { height, width, .. }) = (&self.edges, self.rect);
        let is_any = |edges: &[Option<Edge>], step, count| edges.iter().step_by(step).take(count).any(Option::is_some);
        match side {
            Side::Left => is_any(across, width + 1, height),
            Side::Right => is_any(&across[width..], width + 1, height),
            Side::Top => is_any(along, 1, width),
            Side::Bottom => is_any(&along[height * width..], 1, width),
        }
    }

    /// Runs inference with these weights, and adds up the loss and its derivatives.
    pub fn visit(&self, weights: &[f32], visit: Visit<'_>) -> (Outcome, Sums) {
        let (job, Rect { height, width, .. }) = (self.job, self.rect);
        let (layout, lanes) = (job.layout, padded(job.layout.labels));
        let strength =
            |edge: &Option<Edge>| edge.map_or(0.0, |edge| weights[layout.strengths()][usize::from(edge.kind)]);
        let [across, along] = self.edges.each_ref().map(|edges| edges.iter().map(strength).collect::<Vec<_>>());
        let skip: Vec<bool> = self.labels.iter().map(|&label| label == UNLABELED).collect();
        let penalty = layout.has_penalty.then(|| &weights[layout.penalty()]);
        let tile = Tile { height, width, across: &across, along: &along, penalty, skip: Some(&skip) };

        let (matrix, mut row) = (layout.matrix(weights), vec![0.0; width * lanes]);
        let mut scores = |y: usize, scores: &mut [f32]| {
            multiply(job.isa, self.features.by_pixel(y), &matrix, lanes, &mut row);
            self.measure_from_annotations(y, &row, scores);
        };
        let mut errors = Errors::new(layout, width, job.isa);
        let mut beliefs = |y: usize, beliefs: &[f32]| {
            let annotations =
                self.labels[y * width..].iter().map(|&label| (label != UNLABELED).then_some(label.into()));
            errors.add(self.features.by_feature(y), beliefs.chunks_exact(layout.labels).zip(annotations));
        };
        let outcome = job.inference.run(tile, visit, &mut scores, &mut beliefs);

        let mut sums = errors.into_sums();
        sums.loss.add(outcome.dual + outcome.slack);
        sums.disagreement.add(outcome.total_disagreement);
        sums.border_bytes = outcome.borders.iter().map(|border| border.len() as u64).sum();
        self.add_edges(weights, &outcome, &mut sums);
        (outcome, sums)
    }

    /// Takes the annotated label's score from each of a pixel's, so that the dual is already the loss, and adds the
    /// margin to the others.
    fn measure_from_annotations(&self, y: usize, row: &[f32], scores: &mut [f32]) {
        let labels = self.job.layout.labels;
        let pixels = scores.chunks_exact_mut(labels).zip(row.chunks_exact(padded(labels)));
        for ((scores, raw), &label) in pixels.zip(&self.labels[y * self.rect.width..]) {
            if label == UNLABELED {
                scores.fill(0.0);
                continue;
            }
            let level = raw[usize::from(label)] - self.job.margins[usize::from(label)];
            scores.iter_mut().zip(raw).for_each(|(score, raw)| *score = (raw - level).clamp(-1e9, 1e9));
            scores[usize::from(label)] = 0.0;
        }
    }

    /// The edges' part: what the annotations pay, less what the beliefs expect to.
    fn add_edges(&self, weights: &[f32], outcome: &Outcome, sums: &mut Sums) {
        let layout = self.job.layout;
        let (strengths, table) = (&weights[layout.strengths()], &weights[layout.penalty()]);
        let others = (layout.labels * (layout.labels - 1)) as f64;
        let mean_penalty =
            if layout.has_penalty { table.iter().map(|&entry| f64::from(entry)).sum::<f64>() / others } else { 1.0 };
        // `[paid, expected]`, by kind and by pair.
        let (mut kinds, mut pairs, mut doubted) = (vec![[0.0; 2]; layout.kinds], vec![0.0; table.len()], 0.0);
        let edges = self.edges[0].iter().zip(&outcome.across).chain(self.edges[1].iter().zip(&outcome.along));
        for (edge, expected) in edges.filter_map(|(edge, &expected)| edge.zip(Some(expected))) {
            let (kind, pair) =
                (usize::from(edge.kind), usize::from(edge.ends[0]) * layout.labels + usize::from(edge.ends[1]));
            kinds[kind][1] += f64::from(expected);
            if edge.is_own {
                let penalty = table.get(pair).map_or(f64::from(edge.ends[0] != edge.ends[1]), |&entry| entry.into());
                kinds[kind][0] += penalty + DOUBT * mean_penalty;
                if layout.has_penalty {
                    pairs[pair] += f64::from(strengths[kind]);
                    doubted += DOUBT * f64::from(strengths[kind]) / others;
                }
            }
        }
        kinds.iter().zip(strengths).for_each(|([paid, _], &strength)| sums.loss.add(paid * f64::from(strength)));

        // A count that falls exponentially with its weight curves as much as it is large. Edges count twice in a chain.
        let typical = f64::from(strengths.iter().sum::<f32>()) / strengths.len() as f64;
        let pairs = pairs.iter().zip(&outcome.pairs).map(|(paid, &expected)| ([paid + doubted, expected], typical));
        for (at, ([paid, expected], scale)) in
            kinds.into_iter().map(|kind| (kind, mean_penalty)).chain(pairs).enumerate()
        {
            sums.gradient[layout.classes().end + at].add(paid - expected);
            sums.curvature[layout.labels + at].add((paid + expected) * scale);
        }
    }
}

/// The annotations to learn from, of a rectangle and of one more pixel on every side, with unlabeled pixels for what lies
/// outside the scene. Empty if there are none.
pub fn framed_annotations(job: &Learning, scene: &dyn Scene, rect: Rect) -> Result<Vec<Label>, InputError> {
    let around = rect.grown(1, scene.extent());
    let mut read = annotations(scene, around, job.layout.labels)?;
    if read.iter().all(|&label| label == UNLABELED) {
        return Ok(Vec::new());
    }
    if let Some(shape) = &job.screen {
        read = screened(scene, around, &job.recipe, shape, job.isa)?;
    }
    let mut framed = vec![UNLABELED; (rect.height + 2) * (rect.width + 2)];
    let rows = framed.chunks_exact_mut(rect.width + 2).skip(usize::from(rect.top == 0));
    for (into, row) in rows.zip(read.chunks_exact(around.width)) {
        into[usize::from(rect.left == 0)..][..around.width].copy_from_slice(row);
    }
    Ok(framed)
}
