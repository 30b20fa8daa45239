//! A grid whose scores have been through the [filter](crate::model::network::Filter).

use std::sync::Arc;

use seamline_model::planes::{Builder, SIDE, Scores, Values, blocks_of};
use seamline_model::{Grid, Image, InputError, Isa, OFFSET_BITS, Pixels, Planes, Rect, Remainders};
use seamline_model::{Steps, TOP, vectorised};

use super::ScoredGrid;
use super::wrapping::delegate;
use crate::read::TILE_SIDE;
use crate::rects;

pub(super) struct FilteredGrid {
    /// It gives the edges.
    pub grid: ScoredGrid,
    pub scores: Arc<dyn Image>,
    pub steps: Steps,
    pub isa: Isa,
}

impl FilteredGrid {
    /// The places in `[pixels][classes]` of the scores that no filter may raise.
    fn ruled_out(&self, rect: Rect) -> Result<impl Iterator<Item = usize>, InputError> {
        Ok(self.scores.ruled_out(rect)?.into_iter().enumerate().filter_map(|(at, is_out)| is_out.then_some(at)))
    }
}

impl Grid for FilteredGrid {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, is_void, may_have_holes);

    fn remainders(&self) -> Remainders {
        Remainders { in_strengths: true, ..self.steps.remainders(false) }
    }

    /// Each pixel's best score is 0.
    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok((-i128::from(TOP) * rect.area() as i128) << OFFSET_BITS)
    }

    fn expect(&self, rect: Rect) {
        self.scores.expect(rect);
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let (labels, mut pixels) = (self.shape().labels, Pixels::default());
        let mut builder = Builder::new(rect.height, rect.width, blocks_of(rect.height, rect.width).count() * labels);
        for part in rects::parts(Rect { top: 0, left: 0, ..rect }, SIDE, TILE_SIDE) {
            let part = Rect { top: rect.top + part.top, left: rect.left + part.left, ..part };
            self.scores.read_bands(part, &mut pixels)?;
            self.ruled_out(part)?.for_each(|at| pixels.values[at % labels * part.area() + at / labels] = f32::MIN);
            vectorised!(self.isa, _S => builder.add_row(&pixels.values, (part.height, part.width), Some(&pixels.valid)));
        }
        let values = Values::Floats(builder.finish(), self.steps);
        planes.scores = Scores::new(labels, self.score_shift(), values, self.isa);
        self.grid.fill_edges(rect, planes)
    }

    fn plane_bytes(&self) -> u64 {
        Planes::pixel_bytes_max::<f32>(self.shape().labels)
    }
}
