//! A grid whose scores have been through the [filter](crate::model::network::Filter).

use std::sync::Arc;

use seamline_model::{Grid, Image, InputError, OFFSET_BITS, Patch, Pixels, Rect, Remainders, Shape, Steps, TOP};

use super::ScoredGrid;

pub(super) struct FilteredGrid {
    /// It gives the edges and the holes.
    pub plain: ScoredGrid,
    pub scores: Arc<dyn Image>,
    pub steps: Steps,
}

impl Grid for FilteredGrid {
    fn name(&self) -> &str {
        self.plain.name()
    }

    fn shape(&self) -> Shape {
        self.plain.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.plain.penalty()
    }

    fn strength_max(&self) -> u32 {
        self.plain.strength_max()
    }

    fn score_shift(&self) -> u32 {
        self.plain.score_shift()
    }

    fn remainders(&self) -> Remainders {
        Remainders { in_strengths: true, ..self.steps.remainders(false) }
    }

    /// Each pixel's best score is 0.
    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok((-i128::from(TOP) * rect.area() as i128) << OFFSET_BITS)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let (mut pixels, mut costs) = (Pixels::default(), Vec::new());
        self.scores.read(rect, &mut pixels)?;
        pixels.values.chunks_exact(self.shape().labels).for_each(|values| self.steps.costs(values, &mut costs));
        Ok(costs)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn expect(&self, rect: Rect) {
        self.scores.expect(rect);
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let (labels, mut pixels) = (self.shape().labels, Pixels::default());
        self.scores.read(rect, &mut pixels)?;
        self.plain.read(rect, patch)?;
        let both = pixels.values.chunks_exact(labels).zip(patch.scores.chunks_exact_mut(labels));
        for ((values, scores), _) in both.zip(pixels.valid).filter(|(_, is_valid)| *is_valid) {
            self.steps.round(values, scores);
        }
        Ok(())
    }
}
