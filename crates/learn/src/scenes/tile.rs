//! One round of one tile: features, scores, a sweep of each inference, and the tile's part of the loss and its gradient.

use bytes::Bytes;
use seamline_grid_marginals::{BLOCK, Outcome, Palette, ReadRow, TakeRow, Tile, Visit};
use seamline_model::algorithm::{Step, Turn};
use seamline_model::codec::{self, Packed};
use seamline_model::{InputError, Record, Rect, Side};

use super::{Learning, Part, Tiles, palettes};
use crate::annotations::Annotations;
use crate::classes::Errors;
use crate::features::{Features, NO_EDGE, span_without};
use crate::layout::Layout;
use crate::matrix::{LANES, Strided, multiply, padded};
use crate::training::{Sums, Trainer};

/// Scores are held within this, so that no sum of them overflows.
const SCORE_MAX: f32 = 1e9;

/// A tile that is far from all annotations keeps nothing, and sleeps.
pub fn advance(job: &Learning, turn: Turn<'_, Learning>, passes: u32) -> Result<Option<Step<Learning>>, InputError> {
    if turn.round > 0 && turn.packed_state.is_empty() && turn.tile.0 > 0 {
        return Ok(None);
    }
    let (part, tile) = job.tiles.locate(turn.tile);
    let weights = job.trainer.weights(&turn.directive);
    let sides: Vec<Side> = job.tiles.sides(turn.tile).map(|(side, _)| side).collect();
    let output = Trainer::output(turn.tile, &weights);
    let Some(example) = Example::read(&job.tiles, part, part.tiling.rect(tile))? else {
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
    let ([free, informed], mut sums) = example
        .visit(&weights, |which, tile, scores, beliefs| job.tiles.inference.run(tile, visits[which], scores, beliefs));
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
pub struct Example<'a> {
    job: &'a Tiles,
    rect: Rect,
    /// Edges that leave the model have the kind [`NO_EDGE`].
    features: Features,
    annotations: Annotations,
    /// The pixels that are no part of the model.
    skip: Vec<bool>,
}

impl<'a> Example<'a> {
    /// `None` if no pixel there is near an annotation.
    pub fn read(job: &'a Tiles, part: &Part, rect: Rect) -> Result<Option<Example<'a>>, InputError> {
        let scene = &*part.scene;
        let mut annotations = Annotations::read(scene, rect, &job.evidence.allowed_classes)?;
        let around = rect.grown(1, scene.extent());
        job.squares.iter().flat_map(|it| it.gaps_in(part.index, around)).for_each(|gap| annotations.leave_out(gap));
        let places = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| (y, x)));
        let mut skip: Vec<bool> = places.map(|(y, x)| !annotations.is_modelled(y, x)).collect();
        if !skip.contains(&false) {
            return Ok(None);
        }
        let mut features = job.recipe.read_but_for(scene, rect, &skip, job.isa)?;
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
    pub fn is_joined(&self, side: Side) -> bool {
        let ([across, along], Rect { height, width, .. }) = (&self.features.kinds, self.rect);
        let is_any = |kinds: &[u8], step, count| kinds.iter().step_by(step).take(count).any(|&kind| kind != NO_EDGE);
        match side {
            Side::Left => is_any(across, width + 1, height),
            Side::Right => is_any(&across[width..], width + 1, height),
            Side::Top => is_any(along, 1, width),
            Side::Bottom => is_any(&along[height * width..], 1, width),
        }
    }

    /// Has `infer` run the free inference and then the informed one, which are 0 and 1, with these weights. Adds up the
    /// loss and its derivatives.
    pub fn visit(
        &self,
        weights: &[f32],
        mut infer: impl FnMut(usize, Tile<'_>, ReadRow<'_>, TakeRow<'_>) -> Outcome,
    ) -> ([Outcome; 2], Sums) {
        let (job, Rect { height, width, .. }) = (self.job, self.rect);
        let (layout, lanes, factor) = (job.layout, job.lanes(), job.evidence.factor());
        let (row, matrix) = (width * lanes, layout.matrix(weights));
        let strengths = job.recipe.contrast.strengths(&weights[layout.strengths()]);
        let strength = |&kind: &u8| strengths.get(usize::from(kind)).copied().unwrap_or(0.0);
        let [across, along] =
            self.features.kinds.each_ref().map(|kinds| kinds.iter().map(strength).collect::<Vec<_>>());
        let penalty = layout.has_penalty.then(|| &weights[layout.penalty()]);
        let (pixels, allowed_classes) = ((&self.features, &self.annotations, self.rect), &job.evidence.allowed_classes);
        let palettes = match job.has_palettes {
            true => &palettes::choose(pixels, (&matrix, layout), allowed_classes, job.isa)[..],
            false => &[],
        };
        let skip = Some(&self.skip[..]);
        let tile = Tile { height, width, across: &across, along: &along, penalty, skip, palettes };

        let scores = if job.has_palettes { self.scores_in(palettes, &matrix) } else { self.scores(&matrix) };
        let mut beliefs = Vec::with_capacity(scores.len());
        let mut read = |y: usize, into: &mut [f32]| into.copy_from_slice(&scores[y * row..][..row]);
        let free = infer(0, tile, &mut read, &mut |_, row| beliefs.extend_from_slice(row));

        // Errors are summed for each block, or without palettes for the whole tile.
        let (span, depth) = if job.has_palettes { (BLOCK, BLOCK) } else { (width, height) };
        let of_span = |left: usize| Errors::new(Layout { labels: lanes, ..layout }, span.min(width - left), job.isa);
        let (mut errors, mut sums) = (Vec::new(), Sums::zero(layout.len(), layout.curvatures()));
        let mut read_with_evidence = |y: usize, into: &mut [f32]| {
            read(y, into);
            self.add_evidence(y, into, self.palettes_in_row(palettes, y));
        };
        let mut compare = |y: usize, informed: &[f32]| {
            if y.is_multiple_of(depth) {
                errors = (0..width).step_by(span).map(of_span).collect();
            }
            let (free, features) = (&beliefs[y * row..][..row], self.features.by_feature(y));
            for (left, errors) in (0..width).step_by(span).zip(&mut errors) {
                let pairs = free[left * lanes..].chunks_exact(lanes).zip(informed[left * lanes..].chunks_exact(lanes));
                errors.add(Strided { values: &features.values[left..], ..features }, pairs);
            }
            if job.has_palettes && (y + 1 == height || (y + 1).is_multiple_of(BLOCK)) {
                let blocks = errors.drain(..).zip(self.palettes_in_row(palettes, y));
                blocks.for_each(|(errors, palette)| palettes::scatter(errors, palette, layout, factor, &mut sums));
            }
        };
        let informed = infer(1, tile, &mut read_with_evidence, &mut compare);

        let mut sums = errors.pop().map_or(sums, |errors| errors.into_sums(factor));
        sums.loss.add(factor * (free.dual - informed.dual));
        sums.disagreement.add((free.total_disagreement + informed.total_disagreement) / 2.0);
        sums.variables = self.skip.iter().filter(|&&skips| !skips).count() as u64;
        self.add_edges(&strengths, &free, &informed, &mut sums);
        ([free, informed], sums)
    }

    fn palettes_in_row<'p>(&self, palettes: &'p [Palette], y: usize) -> &'p [Palette] {
        palettes.chunks(self.rect.width.div_ceil(BLOCK)).nth(y / BLOCK).unwrap_or_default()
    }

    /// `[pixel][label]`, for the weights `[feature][label]`.
    fn scores(&self, matrix: &[f32]) -> Vec<f32> {
        let layout = self.job.layout;
        let lanes = padded(layout.labels);
        let mut row = vec![0.0; self.rect.width * lanes];
        let mut scores = Vec::with_capacity(self.rect.area() * layout.labels);
        for (y, span) in self.skip.chunks_exact(self.rect.width).map(span_without).enumerate() {
            let features = self.features.by_pixel(y);
            let features = Strided { values: &features.values[span.start..], ..features };
            row.fill(0.0);
            multiply(self.job.isa, features, matrix, lanes, &mut row[span.start * lanes..span.end * lanes]);
            for pixel in row.chunks_exact(lanes) {
                scores.extend(pixel[..layout.labels].iter().map(|score| score.clamp(-SCORE_MAX, SCORE_MAX)));
            }
        }
        scores
    }

    /// The same as `[pixel][lane]`.
    fn scores_in(&self, palettes: &[Palette], matrix: &[f32]) -> Vec<f32> {
        let (mut scores, row) = (vec![0.0; self.rect.area() * LANES], self.rect.width * LANES);
        for (top, scores) in (0..).step_by(BLOCK).zip(scores.chunks_mut(BLOCK * row)) {
            let gather = |palette| palettes::gather(matrix, self.job.layout, palette);
            let matrices: Vec<_> = self.palettes_in_row(palettes, top).iter().map(gather).collect();
            for (y, scores) in (top..).zip(scores.chunks_exact_mut(row)) {
                let features = self.features.by_pixel(y);
                for (column, (scores, matrix)) in scores.chunks_mut(BLOCK * LANES).zip(&matrices).enumerate() {
                    let features = Strided { values: &features.values[column * BLOCK..], ..features };
                    multiply(self.job.isa, features, matrix, LANES, scores);
                    scores.iter_mut().for_each(|score| *score = score.clamp(-SCORE_MAX, SCORE_MAX));
                }
            }
        }
        scores
    }

    /// Takes the palettes of the row's blocks, if there are any.
    fn add_evidence(&self, y: usize, scores: &mut [f32], palettes: &[Palette]) {
        let evidence = &self.job.evidence;
        let y = self.rect.top + y as u64;
        for (column, scores) in scores.chunks_exact_mut(self.job.lanes()).enumerate() {
            let x = self.rect.left + column as u64;
            let Some(annotation) = self.annotations.at(y, x) else { continue };
            let nats = evidence.nats(annotation, self.annotations.place(y, x));
            let allowed = evidence.allowed_classes.allowed(annotation);
            let in_lanes = palettes.get(column / BLOCK).map(|palette| palette.map(|label| allowed[usize::from(label)]));
            for (score, &is_allowed) in scores.iter_mut().zip(in_lanes.as_ref().map_or(allowed, |it| it)) {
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
