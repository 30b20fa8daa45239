//! How sure a labeling is of each pixel: the probability of its label, given its own scores and its neighbours' labels.
//!
//! It is low where the scores were overruled or nearly tied, and takes one more pass over the model. A marginal also
//! weighs how unsure the neighbours are, at the price of a job of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use seamline_io::OutputError;
use seamline_model::math::exp_f32;
use seamline_model::{Grid, Label, Patch, Rect, TileId, Tiling};
use seamline_raster::{Canvas, Content, NO_CLASS, rects};
use serde_json::Value;

use super::painter::Painter;
use super::{Claimed, Destination, Sink};
use crate::{About, Map, Task};

/// Labels are gathered for a square of this side, and a pixel more all round.
const SIDE: usize = 1024;

struct ConfidenceSink {
    to: Destination,
    grid: Arc<dyn Grid>,
    map: Map,
    tiling: Tiling,
    /// The nats in one step of the grid's scores.
    step: f32,
    /// The squares that are still to be written.
    squares: VecDeque<Rect>,
    /// The labels in the first square and its rim, and how many of the tiles that cover those have come.
    labels: Vec<Label>,
    tiles_come: usize,
    painter: Painter,
}

pub(super) fn claim(to: &Destination, task: &Task, model: &About, tiling: Tiling, grid: Arc<dyn Grid>) -> Claimed {
    let painter = Painter::new(to, task, model, Content::Confidence)?;
    let of_piece = |&piece: &Rect| {
        let mut squares: Vec<_> = rects::parts(piece, SIDE, SIDE).collect();
        squares.sort_by_key(|square| Canvas::rank(square.top - piece.top, square.left - piece.left));
        squares
    };
    Ok(Box::new(ConfidenceSink {
        to: to.clone(),
        grid,
        map: model.map.clone(),
        tiling,
        step: 1.0 / (1u64 << model.fraction_bits.unwrap_or(0)) as f32,
        squares: painter.pieces.iter().flat_map(of_piece).map(|square| painter.in_model(square)).collect(),
        labels: Vec::new(),
        tiles_come: 0,
        painter,
    }))
}

impl ConfidenceSink {
    fn rim(&self, square: Rect) -> Rect {
        square.grown(1, self.tiling.shape().rect())
    }

    /// The confidence in each pixel of `part`, whose patch this is. `self.labels` are those of `rim`.
    fn of_patch(&self, part: Rect, patch: &Patch, rim: Rect) -> Vec<f32> {
        let (count, table) = (self.grid.shape().labels, self.grid.penalty());
        let mut scores = vec![0; count];
        let of_pixel = |i: usize| {
            let (row, column) = (i / part.width, i % part.width);
            let at = rects::index(rim, part.top + row as u64, part.left + column as u64);
            if self.map.has_holes && self.labels[at] == NO_CLASS && count <= NO_CLASS.into() {
                return f32::NAN;
            }
            scores.iter_mut().zip(&patch.scores[i * count..]).for_each(|(sum, &score)| *sum = i32::from(score));
            // Each edge's strength, its other end, and whether that is the first. An edge to nowhere has strength 0.
            let before =
                [(patch.across[i + row], at.wrapping_sub(1), true), (patch.along[i], at.wrapping_sub(rim.width), true)];
            let after =
                [(patch.across[i + row + 1], at + 1, false), (patch.along[i + part.width], at + rim.width, false)];
            for (strength, other, is_first) in before.into_iter().chain(after).filter(|edge| edge.0 > 0) {
                let other = usize::from(self.labels[other]);
                let Some(table) = table else {
                    scores[other] += strength as i32;
                    continue;
                };
                for (own, score) in scores.iter_mut().enumerate() {
                    *score -=
                        (strength * table[if is_first { other * count + own } else { own * count + other }]) as i32;
                }
            }
            let chosen = scores[usize::from(self.labels[at])];
            1.0 / scores.iter().map(|score| exp_f32((score - chosen) as f32 * self.step)).sum::<f32>()
        };
        (0..part.area()).map(of_pixel).collect()
    }
}

impl Sink for ConfidenceSink {
    fn tiles(&self) -> Vec<TileId> {
        self.squares.iter().flat_map(|&square| self.tiling.covering(self.rim(square))).collect()
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let (square, rect) = (self.squares[0], self.tiling.rect(tile));
        let (rim, labels) =
            (self.rim(square), self.map.decode_labels(output, rect).ok_or_else(|| self.to.garbled(tile))?);
        self.labels.resize(rim.area(), 0);
        rects::copy((&labels, rect), (&mut self.labels, rim), 1);
        self.tiles_come += 1;
        if self.tiles_come == self.tiling.covering(rim).count() {
            let mut patch = Patch::default();
            for part in rects::parts(square, 32, 256) {
                let unread =
                    |why| OutputError::Failed { path: self.painter.output.name(), cause: std::io::Error::other(why) };
                self.grid.read(part, &mut patch).map_err(unread)?;
                self.painter.paint(part, &self.of_patch(part, &patch, rim))?;
            }
            self.squares.pop_front();
            self.tiles_come = 0;
        }
        Ok(())
    }

    fn publish(self: Box<Self>, report: &Value) -> Result<String, OutputError> {
        self.painter.publish(report)
    }
}
