//! A legend's rules for borders, as a penalty table and the strengths that go with it.

use std::sync::Arc;

use seamline_model::planes::Rim;
use seamline_model::{Grid, InputError, Planes, Rect, Remainders, Side};

use super::wrapping::delegate;
use crate::Legend;

/// If classes are kept apart, any two pixels of the map have an edge of at least the strongest over this. Or else they
/// could touch at any sharp one.
const WEAKEST: u32 = 32;

pub(super) struct Bordered {
    grid: Arc<dyn Grid>,
    has_holes: bool,
    penalty: Vec<u32>,
    /// The grid's own strengths are raised to the one, and divided by the other.
    least: u32,
    divisor: u32,
    score_shift: u32,
}

impl Bordered {
    /// One of the grid's own edges costs at most `edge_cost_max` nats.
    pub fn new(
        grid: Arc<dyn Grid>,
        has_holes: bool,
        legend: &Legend,
        edge_cost_max: f64,
        score_shift: u32,
    ) -> Bordered {
        let (penalty, divisor) = legend.ruled_penalty(grid.penalty(), edge_cost_max);
        let least = if legend.keeps_classes_apart() { grid.strength_max() / WEAKEST } else { 0 };
        Bordered {
            has_holes,
            penalty,
            least,
            divisor: divisor << (grid.score_shift() - score_shift),
            score_shift,
            grid,
        }
    }

    fn holes(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        if !self.has_holes || !self.grid.may_have_holes(rect) {
            return Ok(vec![false; rect.area()]);
        }
        Ok(Planes::of(&*self.grid, rect, Rim::Unwanted)?.scores.holes())
    }

    /// Gives the weakest strength to each edge between two pixels of the map that has none.
    fn join(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let (Rect { height, width, .. }, frame) = (rect, self.shape().rect());
        let holes = if self.has_holes { planes.scores.holes() } else { vec![false; rect.area()] };
        let weakest = self.least / self.divisor;
        let raise = |edge: &mut u32, is_cut: bool| *edge = if is_cut { *edge } else { weakest.max(*edge) };
        for (holes, edges) in holes.chunks(width).zip(planes.across.chunks_mut(width + 1)) {
            edges[1..].iter_mut().zip(holes.windows(2)).for_each(|(edge, ends)| raise(edge, ends[0] | ends[1]));
        }
        let ends = holes.iter().zip(&holes[width..]);
        planes.along[width..].iter_mut().zip(ends).for_each(|(edge, (first, second))| raise(edge, first | second));
        let around = rect.grown(1, if planes.rim == Rim::Unknown { frame } else { rect });
        for side in Side::ALL {
            // The line of pixels beyond the side, the first of the rectangle's own, and the edge between them.
            let (line, pixel, edge) = match side {
                Side::Left => (Rect { left: around.left, width: 1, ..rect }, 0, 0),
                Side::Top => (Rect { top: around.top, height: 1, ..rect }, 0, 0),
                Side::Right => (Rect { left: around.right() - 1, width: 1, ..rect }, width - 1, width),
                Side::Bottom => {
                    (Rect { top: around.bottom() - 1, height: 1, ..rect }, (height - 1) * width, height * width)
                }
            };
            let (edges, pixel_step, edge_step) =
                if side.is_upright() { (&mut planes.across, width, width + 1) } else { (&mut planes.along, 1, 1) };
            let is_missing = |&i: &usize| edges[edge + i * edge_step] == 0 && !holes[pixel + i * pixel_step];
            let missing: Vec<usize> = (0..line.area()).filter(is_missing).collect();
            if line.intersection(rect).is_none() && !missing.is_empty() {
                let beyond = self.holes(line)?;
                missing.into_iter().for_each(|i| raise(&mut edges[edge + i * edge_step], beyond[i]));
            }
        }
        Ok(())
    }
}

impl Grid for Bordered {
    delegate!(name, shape, can_change, plane_bytes, offset, trust, is_void, may_have_holes, expect);

    fn penalty(&self) -> Option<&[u32]> {
        Some(&self.penalty)
    }

    fn strength_max(&self) -> u32 {
        self.grid.strength_max() / self.divisor
    }

    fn score_shift(&self) -> u32 {
        self.score_shift
    }

    fn remainders(&self) -> Remainders {
        Remainders { in_costs: true, has_marks: true, in_strengths: true, ..self.grid.remainders() }
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        planes.scores.score_shift = self.score_shift;
        // To round down twice loses no more than to do so once, since the divisor is a whole number.
        let edges = planes.across.iter_mut().chain(&mut planes.along).filter(|edge| **edge > 0);
        edges.for_each(|edge| *edge = self.least.max(*edge) / self.divisor);
        // A known rim is this grid's own, and so has been rescaled already.
        if let Rim::Known(_) = planes.rim {
            planes.write_rim(rect);
        }
        if self.least > 0 { self.join(rect, planes) } else { Ok(()) }
    }
}
