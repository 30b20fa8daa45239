//! Pixels without data, to which a pin or an earlier map gives a class. They are part of the map.
//!
//! Nothing says how alike such a pixel and its neighbours are, so it has no edges, and simply keeps that class. Only if
//! classes are kept apart do any two pixels of the map have an edge, of at least the weakest strength.

use std::sync::Arc;

use seamline_model::planes::{Rim, Values};
use seamline_model::{Grid, InputError, Label, Patch, Planes, Rect, Side};

use super::pins::{ClassRaster, Pins};
use super::rules::{Previous, WEAKEST};
use super::wrapping::delegate;
use crate::{Coverage, Legend, Raster, rects};

/// The nats that such a pixel pays for leaving its earlier class. That is more than four of the weakest edges usually
/// cost, and less than one forbidden contact.
const CHANGE_COST: f32 = 1.0;

/// What may fill the holes of a grid.
#[derive(Clone, Copy)]
pub struct Fill<'a> {
    /// They have yet to be [held](Pins::hold).
    pub pins: Option<&'a Pins>,
    /// With it, the grid has floats.
    pub previous: Option<&'a Previous>,
}

struct Filled {
    grid: Arc<dyn Grid>,
    has_holes: bool,
    /// Each with what a pixel pays for another class than the one given there.
    givers: Vec<(ClassRaster, f32)>,
    /// The least strength of an edge between two pixels of the map.
    weakest: u32,
}

/// A pixel's place in a rectangle, its class, and what it pays for another.
type Given = (usize, Label, f32);

impl Fill<'_> {
    /// Where a grid of this extent may have data once it is filled.
    pub fn coverage(self, own: &Coverage, extent: Rect) -> Result<Coverage, InputError> {
        let rasters = self.pins.map(|pins| &pins.0).into_iter().chain(self.previous.map(|previous| &previous.map));
        let opened = rasters.filter(|_| !own.is_full()).map(Raster::opened).collect::<Result<Vec<_>, _>>()?;
        if opened.is_empty() {
            return Ok(own.clone());
        }
        let (side, mut squares) = (Coverage::side_for(extent), Vec::new());
        for square in rects::parts(extent, side, side) {
            let mut is_void = own.share(square) == 0.0;
            for raster in &opened {
                is_void = is_void && raster.is_void(square)?;
            }
            squares.extend((!is_void).then_some(square));
        }
        Ok(Coverage::of(extent, squares.into_iter()))
    }

    /// The filled grid. Unless it `has_change_costs`, all classes of a filled pixel score the same.
    pub fn apply(
        self,
        grid: Arc<dyn Grid>,
        has_holes: bool,
        legend: &Legend,
        has_change_costs: bool,
    ) -> Result<Arc<dyn Grid>, InputError> {
        let mut givers = Vec::new();
        if let Some(previous) = self.previous.filter(|_| has_holes) {
            let cost = if has_change_costs { CHANGE_COST } else { 0.0 };
            givers.push((ClassRaster::open(&previous.map, grid.shape(), legend)?, cost));
        }
        if let Some(pins) = self.pins.filter(|_| has_holes) {
            givers.push((pins.open(grid.shape(), legend)?, 0.0));
        }
        let weakest = if legend.keeps_classes_apart() { grid.strength_max() / WEAKEST } else { 0 };
        Ok(if givers.is_empty() && weakest == 0 { grid } else { Arc::new(Filled { grid, has_holes, givers, weakest }) })
    }
}

impl Filled {
    /// The pixels of `rect` that are given a class, unless it is known to have no hole. A pin comes last, and counts.
    fn given(&self, rect: Rect) -> Result<Vec<Given>, InputError> {
        let mut given = Vec::new();
        if !self.givers.is_empty() && self.grid.may_have_holes(rect) {
            for (raster, cost) in &self.givers {
                given
                    .extend(raster.find(rect)?.filter_map(|(pixel, class)| Some((pixel, class.ok()? as Label, *cost))));
            }
        }
        Ok(given)
    }

    /// Those of them that are holes in these planes of the grid.
    fn fills(&self, rect: Rect, planes: &Planes) -> Result<Vec<Given>, InputError> {
        let mut given = self.given(rect)?;
        if !given.is_empty() {
            let holes = planes.scores.holes();
            given.retain(|&(pixel, ..)| holes[pixel]);
        }
        Ok(given)
    }

    /// Which pixels of `rect` stay holes.
    fn holes(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        if !self.has_holes || !self.grid.may_have_holes(rect) {
            return Ok(vec![false; rect.area()]);
        }
        let mut holes = Planes::of(&*self.grid, rect, Rim::Unwanted)?.scores.holes();
        self.given(rect)?.into_iter().for_each(|(pixel, ..)| holes[pixel] = false);
        Ok(holes)
    }

    /// Gives the weakest strength to each edge between two pixels of the map that has none.
    fn join(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let (Rect { height, width, .. }, frame) = (rect, self.shape().rect());
        let holes = if self.has_holes { planes.scores.holes() } else { vec![false; rect.area()] };
        let raise = |edge: &mut u32, is_cut: bool| *edge = if is_cut { *edge } else { self.weakest.max(*edge) };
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

impl Grid for Filled {
    delegate!(name, shape, penalty, strength_max, score_shift, remainders, can_change);
    delegate!(offset, trust, may_have_holes);

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        Ok(self.grid.is_void(rect)? && self.given(rect)?.is_empty())
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let (mut costs, labels) = (self.grid.costs(rect)?, self.shape().labels);
        if !self.given(rect)?.is_empty() {
            let planes = Planes::of(&*self.grid, rect, Rim::Unwanted)?;
            let steps = if let Values::Floats(_, steps) = planes.scores.values { steps.in_one() } else { 0.0 };
            for (pixel, class, cost) in self.fills(rect, &planes)? {
                costs[pixel * labels..][..labels].fill(f64::from(cost) * steps);
                costs[pixel * labels + usize::from(class)] = 0.0;
            }
        }
        Ok(costs)
    }

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        if self.given(rect)?.is_empty() {
            self.grid.read(rect, patch)?;
            if self.weakest == 0 || !(patch.across.contains(&0) || patch.along.contains(&0)) {
                return Ok(());
            }
        }
        Planes::read_patch(self, rect, patch)
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        let fills = self.fills(rect, planes)?;
        planes.scores.fill(&fills);
        if self.weakest > 0 { self.join(rect, planes) } else { Ok(()) }
    }

    fn plane_bytes(&self) -> u64 {
        // The blocks that change are copied.
        self.grid.plane_bytes() * if self.givers.is_empty() { 1 } else { 2 }
    }
}
