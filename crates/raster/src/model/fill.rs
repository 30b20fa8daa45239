//! Pixels without data, to which a pin or an earlier map gives a class. They are part of the map, with logits of 0.
//!
//! Nothing says how alike such a pixel and its neighbours are, so it has no edges, unless [borders](super::borders) need some.

use std::sync::Arc;

use seamline_model::{Grid, InputError, Planes, Rect};

use super::pins::{ClassRaster, Pins};
use super::wrapping::delegate;
use crate::{Coverage, Legend, Raster, rects};

struct Filled {
    grid: Arc<dyn Grid>,
    pins: ClassRaster,
}

impl Coverage {
    /// Where a grid of this extent may have data once some rasters of classes have filled its holes.
    pub fn filled<'a>(&self, givers: impl Iterator<Item = &'a Raster>, extent: Rect) -> Result<Coverage, InputError> {
        let opened = givers.filter(|_| !self.is_full()).map(Raster::opened).collect::<Result<Vec<_>, _>>()?;
        if opened.is_empty() {
            return Ok(self.clone());
        }
        let (side, mut squares) = (Coverage::side_for(extent), Vec::new());
        for square in rects::parts(extent, side, side) {
            let mut is_void = self.share(square) == 0.0;
            for raster in &opened {
                is_void = is_void && raster.is_void(square)?;
            }
            squares.extend((!is_void).then_some(square));
        }
        Ok(Coverage::of(extent, squares.into_iter()))
    }
}

impl Pins {
    /// The grid in which no pinned pixel is a hole. They have yet to be [held](Pins::hold).
    pub fn fill(&self, grid: Arc<dyn Grid>, legend: &Legend) -> Result<Arc<dyn Grid>, InputError> {
        Ok(Arc::new(Filled { pins: self.open(grid.shape(), legend)?, grid }))
    }
}

impl Filled {
    fn pinned(&self, rect: Rect) -> Result<Vec<usize>, InputError> {
        Ok(self.pins.find(rect)?.filter_map(|(pixel, class)| class.is_ok().then_some(pixel)).collect())
    }
}

impl Grid for Filled {
    delegate!(name, shape, penalty, strength_max, score_shift, remainders, can_change);
    delegate!(offset, costs_of_words, trust, may_have_holes, expect);

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        Ok(self.grid.is_void(rect)? && self.pinned(rect)?.is_empty())
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        let mut pinned = if self.grid.may_have_holes(rect) { self.pinned(rect)? } else { Vec::new() };
        if !pinned.is_empty() {
            let holes = planes.scores.holes();
            pinned.retain(|&pixel| holes[pixel]);
            planes.scores.fill(&pinned);
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The blocks that change are copied, which holding the pins counts.
        self.grid.plane_bytes()
    }
}
