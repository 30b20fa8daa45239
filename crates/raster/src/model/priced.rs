//! Whole logits of which any class can be priced exactly, as merging needs.
//!
//! To [clip](super::quantise) a hopeless class changes no choice of a solver's. But a small patch may have to take it.

use std::sync::Arc;

use seamline_model::planes::Reader;
use seamline_model::{Grid, InputError, Planes, Rect};

use super::wrapping::delegate;

struct Priced {
    grid: Arc<dyn Grid>,
    has_holes: bool,
}

/// The same grid, whose planes tell what clipping has taken off its words.
pub fn exactly_priced(grid: Arc<dyn Grid>, has_holes: bool) -> Arc<dyn Grid> {
    Arc::new(Priced { grid, has_holes })
}

impl Grid for Priced {
    delegate!(name, shape, penalty, strength_max, score_shift, remainders, can_change);
    delegate!(offset, costs_of_words, trust, is_void, may_have_holes, expect);

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        if planes.reader != Reader::Tiles {
            return Ok(());
        }
        planes.scores.note_clipping(self.has_holes, |part| {
            let part = Rect { top: rect.top + part.top, left: rect.left + part.left, ..part };
            Ok(self.grid.costs_of_words(part)?.expect("a raster has the exact costs of its words"))
        })
    }

    fn plane_bytes(&self) -> u64 {
        self.grid.plane_bytes() + Planes::pixel_bytes_max::<f32>(self.shape().labels)
    }
}
