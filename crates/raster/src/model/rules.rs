//! What a user knows besides the scores, as further terms of the model. In nats, a labeling `x` then scores
//!
//! ```text
//! sum over pixels p of  score[p, x_p] + bias[x_p] - change cost * (x_p differs from the previous map)
//!   - sum over edges e of  strength[e] * penalty[x_first, x_second] * border[x_first, x_second]
//! ```
//!
//! The [legend](Legend) gives the biases and the borders. A pixel's terms lie beside the planes of its scores, and
//! are added as 32-bit floats, in that order.

use std::sync::Arc;

use seamline_model::planes::{Biases, Sheet};
use seamline_model::{EDGE_UNITS_MAX, Grid, Image, InputError, Label, Planes, Rect, Remainders, Steps};
use serde::{Deserialize, Serialize};

use super::borders::Bordered;
use super::pins::ClassRaster;
use super::wrapping::{Offsets, delegate};
use crate::{Legend, Raster};

/// In a pixel that the earlier map [fills](super::fill), its class leads by at least so many nats. That is more than four
/// of the weakest edges usually cost, and less than one forbidden contact.
const LEAD_WITHOUT_DATA: f32 = 1.0;

/// How a grid of floats counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gauge {
    /// They leave room for the [dearest border](Legend::dearest_border).
    pub steps: Steps,
    /// The most nats that one of its own edges costs.
    pub edge_cost_max: f64,
    /// See [`Grid::score_shift`].
    pub score_shift: u32,
}

/// The map of an earlier date, as a raster of class codes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Previous {
    /// That raster.
    pub map: Raster,
    /// The nats that a pixel pays for any other class.
    pub change_cost: f32,
}

/// All that is needed, besides the legend, to add the terms to a grid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    /// That of the grid.
    pub gauge: Gauge,
    /// The map to stay close to.
    pub previous: Option<Previous>,
}

/// A grid with the terms of its pixels.
struct Ruled {
    grid: Arc<dyn Grid>,
    has_holes: bool,
    biases: Arc<Biases>,
    previous: Option<(ClassRaster, f32)>,
    /// How much the terms raise the best scores.
    rises: Offsets,
}

impl Rules {
    fn score_shift(&self, legend: &Legend) -> Option<u32> {
        let dearest = legend.dearest_border(self.gauge.edge_cost_max);
        (dearest > 0.0 && legend.has_rules_for_borders())
            .then(|| self.gauge.steps.score_shift(dearest, EDGE_UNITS_MAX, self.gauge.score_shift))
    }

    /// If the rules give the grid another unit, that is 2^-this nats.
    pub fn fraction_bits(&self, legend: &Legend) -> Option<u32> {
        Some(self.score_shift(legend)?.saturating_add_signed(self.gauge.steps.bits()))
    }

    /// The grid with the terms of its pixels. A hole that is filled afterwards takes none.
    pub fn add_terms(
        &self,
        mut grid: Arc<dyn Grid>,
        has_holes: bool,
        legend: &Legend,
    ) -> Result<Arc<dyn Grid>, InputError> {
        // A description may come over the network.
        let labels = grid.shape().labels;
        if legend.has_rules() {
            legend.check(labels).map_err(|why| InputError::Invalid(format!("the legend will not do: {why}")))?;
        }
        if legend.keeps_classes_apart() && self.gauge.edge_cost_max == 0.0 {
            let why = "never_beside is a cost of borders, and here those cost nothing; give a smoothing above 0";
            return Err(InputError::Invalid(why.into()));
        }
        let previous = self.previous.as_ref().map(|Previous { map, change_cost }| {
            if !(0.0..=Legend::NATS_MAX).contains(change_cost) {
                let fix = format!("give nats from 0 to {}, such as 0.5", Legend::NATS_MAX);
                return Err(InputError::Invalid(format!("the change cost is {change_cost}; {fix}")));
            }
            Ok((ClassRaster::open(map, grid.shape(), legend)?, *change_cost))
        });
        let biases: Vec<f32> = (0..labels).map(|class| legend.bias(class)).collect();
        if self.previous.is_some() || biases.iter().any(|&bias| bias != 0.0) {
            let biases = Biases::new(biases).expect("the legend has been checked").into();
            let previous = previous.transpose()?;
            grid = Arc::new(Ruled { grid, has_holes, biases, previous, rises: Offsets::default() });
        }
        Ok(grid)
    }

    /// That grid with the rules for its borders.
    pub fn add_borders(&self, grid: Arc<dyn Grid>, has_holes: bool, legend: &Legend) -> Arc<dyn Grid> {
        match self.score_shift(legend) {
            Some(shift) => Arc::new(Bordered::new(grid, has_holes, legend, self.gauge.edge_cost_max, shift)),
            None => grid,
        }
    }
}

impl Ruled {
    /// Fills the holes that the earlier map has a class for, and gives each pixel's preference for its earlier class.
    fn preferences(&self, rect: Rect, planes: &mut Planes) -> Result<Option<Sheet<f32>>, InputError> {
        let Some((map, change_cost)) = &self.previous else { return Ok(None) };
        let holes = (self.has_holes && self.grid.may_have_holes(rect)).then(|| planes.scores.holes());
        let (mut classes, mut amounts, mut filled) = (vec![0; rect.area()], vec![0.0; rect.area()], Vec::new());
        for (pixel, class) in map.find(rect)? {
            (classes[pixel], amounts[pixel]) = (class? as Label, *change_cost);
            if holes.as_ref().is_some_and(|holes| holes[pixel]) {
                amounts[pixel] = LEAD_WITHOUT_DATA + self.biases.shortfall(classes[pixel]);
                filled.push(pixel);
            }
        }
        planes.scores.fill(&filled);
        Ok(Some(planes.scores.isa.run(
            #[inline(always)]
            || Sheet::of_preferences(rect, &classes, &amounts),
        )))
    }

    fn summed(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        let preferences = self.preferences(rect, planes)?;
        let unfit = || InputError::Invalid(format!("{} was not read for rules; submit it again", self.name()));
        planes.scores.add_terms(self.biases.clone(), preferences).ok_or_else(unfit)
    }
}

impl Grid for Ruled {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, trust, may_have_holes);

    fn remainders(&self) -> Remainders {
        Remainders { in_costs: true, has_marks: true, ..self.grid.remainders() }
    }

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        let is_filled = || self.previous.as_ref().map_or(Ok(false), |(map, _)| Ok(map.find(rect)?.next().is_some()));
        Ok(self.grid.is_void(rect)? && !is_filled()?)
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let rise = |part, planes: &mut Planes| self.summed(part, planes).map(|()| planes.scores.rise());
        Ok(self.grid.offset(rect)? + self.rises.of(rect, rise)?)
    }

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
        self.previous.iter().for_each(|(map, _)| map.image.expect(rect));
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.summed(rect, planes)?;
        self.rises.note(rect, planes, || Ok(planes.scores.rise()))
    }

    fn plane_bytes(&self) -> u64 {
        let (own, labels) = (self.grid.plane_bytes(), self.shape().labels);
        // At worst each block has every earlier class, and a hole, for which it is copied.
        let earlier = Planes::pixel_bytes_max::<f32>(labels) + if self.has_holes { own } else { 0 };
        own + size_of::<f32>() as u64 + if self.previous.is_some() { earlier } else { 0 }
    }
}
