//! One round of one tile: features, scores, a sweep of each inference, and the tile's part of the loss and its gradient.

use bytes::Bytes;
use seamline_grid_marginals::{Outcome, Tile, Visit};
use seamline_model::algorithm::{Step, Turn};
use seamline_model::codec::{self, Packed};
use seamline_model::{InputError, Record, Rect, Scene, Side};

use super::Learning;
use crate::annotations::Annotations;
use crate::classes::Errors;
use crate::features::{Features, NO_EDGE};
use crate::matrix::{multiply, padded};
use crate::training::{Sums, Trainer};

/// Scores are held within this, so that no sum of them overflows.
const SCORE_MAX: f32 = 1e9;

/// A tile that is far from all annotations keeps nothing, and sleeps.
pub fn advance(job: &Learning, turn: Turn<'_, Learning>, passes: u32) -> Result<Option<Step<Learning>>, InputError> {
    if turn.round > 0 && turn.packed_state.is_empty() && turn.tile.0 > 0 {
        return Ok(None);
    }
    let (part, tile) = job.locate(turn.tile);
    let weights = job.trainer.weights(&turn.directive);
    let sides: Vec<Side> = part.tiling.neighbours(tile).map(|(side, _)| side).collect();
    let output = Trainer::output(turn.tile, &weights);
    let Some(example) = Example::read(job, &*part.scene, part.tiling.rect(tile))? else {
        let record = Record { borders: vec![Default::default(); sides.len()], note: (), output };
        return Ok(Some(Step::<Learning> { record, ..Default::default() }));
    };

    let visits = [0, 1].map(|which| {
        let mut inbox = [None; 4];
        for (i, &side) in sides.iter().enumerate().filter(|(_, side)| example.is_joined(**side)) {
            inbox[side as usize] = Some(turn.inbox.get(i).map_or(&[][..], |both| &both[which]));
        }
        Visit { state: split(turn.packed_state)[which], inbox, passes, statistics: true }
    });
    let ([free, informed], mut sums) = example.visit(&weights, visits);
    let border = |&side: &Side| [&free, &informed].map(|outcome| outcome.borders[side as usize].clone());
    let borders: Vec<[Bytes; 2]> = sides.iter().map(border).collect();
    sums.border_bytes = borders.iter().map(codec::size).sum();
    let record = Record { borders, note: (), output };
    Ok(Some(Step::<Learning> { record, state: join(&free.state, &informed.state), transient_sums: sums }))
}

/// A tile's state, from those of its two inferences.
fn join(free: &[u8], informed: &[u8]) -> Packed {
    Packed([&(free.len() as u32).to_le_bytes()[..], free, informed].concat().into())
}

/// Undoes [`join`], without a copy.
fn split(joined: &[u8]) -> [&[u8]; 2] {
    let Some((length, both)) = joined.split_first_chunk() else { return [&[], &[]] };
    both.split_at(u32::from_le_bytes(*length) as usize).into()
}

/// A tile's features and annotations.
struct Example<'a> {
    job: &'a Learning,
    rect: Rect,
    /// Edges that leave the model have the kind [`NO_EDGE`].
    features: Features,
    annotations: Annotations,
    /// The pixels that are no part of the model.
    skip: Vec<bool>,
}

impl<'a> Example<'a> {
    /// `None` if no pixel there is near an annotation.
    fn read(job: &'a Learning, scene: &dyn Scene, rect: Rect) -> Result<Option<Example<'a>>, InputError> {
        let annotations = Annotations::read(scene, rect, &job.evidence.allowed_classes)?;
        let places = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y, x)));
        let mut skip: Vec<bool> = places.map(|(y, x)| !annotations.is_modelled(y, x)).collect();
        if !skip.contains(&false) {
            return Ok(None);
        }
        let mut features = job.recipe.read(scene, rect, job.isa)?;
        skip.iter_mut().zip(&features.valid).for_each(|(skips, valid)| *skips |= !valid);
        for (kinds, (down, right)) in features.kinds.iter_mut().zip([(0, 1), (1, 0)]) {
            for (y, row) in (rect.top..).zip(kinds.chunks_exact_mut(rect.width + right as usize)) {
                for (x, kind) in (rect.left..).zip(row).filter(|(_, kind)| **kind != NO_EDGE) {
                    if !annotations.is_modelled(y, x) || !annotations.is_modelled(y - down, x - right) {
                        *kind = NO_EDGE;
                    }
                }
            }
        }
        Ok(Some(Example { job, rect, features, annotations, skip }))
    }

    /// Whether any edge crosses a side. The tile beyond it finds the same.
    fn is_joined(&self, side: Side) -> bool {
        let ([across, along], Rect { height, width, .. }) = (&self.features.kinds, self.rect);
        let is_any = |kinds: &[u8], step, count| kinds.iter().step_by(step).take(count).any(|&kind| kind != NO_EDGE);
        match side {
            Side::Left => is_any(across, width + 1, height),
            Side::Right => is_any(&across[width..], width + 1, height),
            Side::Top => is_any(along, 1, width),
            Side::Bottom => is_any(&along[height * width..], 1, width),
        }
    }

    /// Runs the free and the informed inference with these weights, and adds up the loss and its derivatives.
    fn visit(&self, weights: &[f32], [free, informed]: [Visit<'_>; 2]) -> ([Outcome; 2], Sums) {
        let (job, Rect { height, width, .. }) = (self.job, self.rect);
        let layout = job.layout;
        let row = width * job.layout.labels;
        let strengths = job.recipe.contrast.strengths(&weights[layout.strengths()]);
        let strength = |&kind: &u8| strengths.get(usize::from(kind)).copied().unwrap_or(0.0);
        let [across, along] =
            self.features.kinds.each_ref().map(|kinds| kinds.iter().map(strength).collect::<Vec<_>>());
        let penalty = layout.has_penalty.then(|| &weights[layout.penalty()]);
        let tile = Tile { height, width, across: &across, along: &along, penalty, skip: Some(&self.skip) };

        let scores = self.scores(weights);
        let mut beliefs = Vec::with_capacity(scores.len());
        let mut read = |y: usize, into: &mut [f32]| into.copy_from_slice(&scores[y * row..][..row]);
        let free = job.inference.run(tile, free, &mut read, &mut |_, row| beliefs.extend_from_slice(row));

        let mut errors = Errors::new(layout, width, job.isa);
        let mut read_with_evidence = |y: usize, into: &mut [f32]| {
            read(y, into);
            self.add_evidence(y, into);
        };
        let mut compare = |y: usize, informed: &[f32]| {
            let pairs = beliefs[y * row..].chunks_exact(layout.labels).zip(informed.chunks_exact(layout.labels));
            errors.add(self.features.by_feature(y), pairs);
        };
        let informed = job.inference.run(tile, informed, &mut read_with_evidence, &mut compare);

        let mut sums = errors.into_sums(job.evidence.factor());
        sums.loss.add(job.evidence.factor() * (free.dual - informed.dual));
        sums.disagreement.add((free.total_disagreement + informed.total_disagreement) / 2.0);
        sums.variables = self.skip.iter().filter(|&&skips| !skips).count() as u64;
        self.add_edges(&strengths, &free, &informed, &mut sums);
        ([free, informed], sums)
    }

    /// `[pixel][label]`.
    fn scores(&self, weights: &[f32]) -> Vec<f32> {
        let layout = self.job.layout;
        let lanes = padded(self.job.layout.labels);
        let (matrix, mut row) = (layout.matrix(weights), vec![0.0; self.rect.width * lanes]);
        let mut scores = Vec::with_capacity(self.rect.area() * layout.labels);
        for y in 0..self.rect.height {
            multiply(self.job.isa, self.features.by_pixel(y), &matrix, lanes, &mut row);
            for pixel in row.chunks_exact(lanes) {
                scores.extend(pixel[..layout.labels].iter().map(|score| score.clamp(-SCORE_MAX, SCORE_MAX)));
            }
        }
        scores
    }

    fn add_evidence(&self, y: usize, scores: &mut [f32]) {
        let evidence = &self.job.evidence;
        let y = self.rect.top + y as u64;
        for (x, scores) in (self.rect.left..).zip(scores.chunks_exact_mut(self.job.layout.labels)) {
            let Some(annotation) = self.annotations.at(y, x) else { continue };
            let nats = evidence.nats(annotation, self.annotations.place(y, x));
            for (score, &is_allowed) in scores.iter_mut().zip(evidence.allowed_classes.allowed(annotation)) {
                *score -= if is_allowed { 0.0 } else { nats };
            }
        }
    }

    /// The edges' part: the penalties that the informed beliefs expect, less those that the free ones do.
    ///
    /// A count that falls exponentially with its weight curves as much as it is large. That gives each term's curvature.
    fn add_edges(&self, strengths: &[f32], free: &Outcome, informed: &Outcome, sums: &mut Sums) {
        let layout = self.job.layout;
        let factor = self.job.evidence.factor();
        let (mut slopes, mut sizes) = ([0.0; 256], [0.0; 256]);
        let penalties = free.across.iter().chain(&free.along).zip(informed.across.iter().chain(&informed.along));
        for (&kind, (free, informed)) in self.features.kinds.iter().flatten().zip(penalties) {
            slopes[usize::from(kind)] += factor * f64::from(informed - free);
            sizes[usize::from(kind)] += factor * f64::from(informed - free).abs();
        }
        for (kind, terms) in self.job.recipe.contrast.factors().iter().enumerate() {
            let mean = f64::from(terms.iter().sum::<f32>()) / terms.len() as f64;
            for (term, &share) in terms.iter().enumerate() {
                sums.gradient[layout.strengths().start + term].add(f64::from(share) * slopes[kind]);
                sums.curvature[layout.labels + term].add(f64::from(share) * mean * sizes[kind]);
            }
        }
        let typical = f64::from(strengths.iter().sum::<f32>()) / strengths.len() as f64;
        for (pair, (free, informed)) in free.pairs.iter().zip(&informed.pairs).enumerate() {
            sums.gradient[layout.penalty().start + pair].add(factor * (informed - free));
            sums.curvature[layout.labels + layout.terms + pair].add(typical * (informed + free));
        }
    }
}
