//! What a user knows besides the scores, as further terms of the model. In nats, a labeling `x` then scores
//!
//! ```text
//! sum over pixels p of  score[p, x_p] + bias[x_p] - change cost * (x_p differs from the previous map)
//!   - sum over edges e of  strength[e] * penalty[x_first, x_second] * border[x_first, x_second]
//! ```
//!
//! The [legend](Legend) gives the biases and the borders. A pixel's terms are added as 32-bit floats, in that order.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use seamline_model::planes::{AREA, Builder, Plane, Rim, SIDE, Values, blocks_of, flags_of, raise};
use seamline_model::{EDGE_UNITS_MAX, Grid, InputError, Label, Patch, Planes, Rect, Remainders, Steps};
use seamline_model::{Image, in_offset_units, vectorised};
use serde::{Deserialize, Serialize};

use super::pins::ClassRaster;
use super::wrapping::delegate;
use crate::read::TILE_SIDE;
use crate::{Legend, Raster, rects};

/// If classes are kept apart, no edge is weaker than the strongest over this. Or else they could touch at any sharp one.
pub(super) const WEAKEST: u32 = 32;

/// The offsets of so many rectangles are kept from when their planes were made.
const OFFSETS_KEPT: usize = 512;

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

struct Ruled {
    grid: Arc<dyn Grid>,
    steps: Steps,
    biases: Vec<f32>,
    previous: Option<(ClassRaster, f32)>,
    borders: Option<Borders>,
    /// How much the terms raise the best scores of the latest rectangles.
    offsets: Mutex<VecDeque<(Rect, i128)>>,
}

/// A finished grid that has change costs, and the same without them.
struct WithOwnScores {
    grid: Arc<dyn Grid>,
    own: Arc<dyn Grid>,
}

struct Borders {
    penalty: Vec<u32>,
    /// The grid's own strengths are raised to the one, unless they are 0, and divided by the other.
    least: u32,
    divisor: u32,
    score_shift: u32,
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

    /// A finished `grid` that has an earlier map, with the same grid without one for its [own planes](Grid::own_planes).
    pub fn with_own_scores(grid: Arc<dyn Grid>, own: Arc<dyn Grid>) -> Arc<dyn Grid> {
        Arc::new(WithOwnScores { grid, own })
    }

    /// The grid with the terms.
    pub fn apply(&self, grid: Arc<dyn Grid>, legend: &Legend) -> Result<Arc<dyn Grid>, InputError> {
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
        let borders = self.score_shift(legend).map(|score_shift| {
            let (penalty, divisor) = legend.ruled_penalty(grid.penalty(), self.gauge.edge_cost_max);
            let least = if legend.keeps_classes_apart() { grid.strength_max() / WEAKEST } else { 0 };
            Borders { penalty, least, divisor: divisor << (grid.score_shift() - score_shift), score_shift }
        });
        Ok(Arc::new(Ruled {
            steps: self.gauge.steps,
            biases: (0..labels).map(|class| legend.bias(class)).collect(),
            previous: previous.transpose()?,
            borders,
            offsets: Mutex::default(),
            grid,
        }))
    }
}

/// The class that each pixel of a rectangle had, and what it pays for another.
struct Before {
    classes: Vec<Label>,
    costs: Vec<f32>,
}

impl Ruled {
    fn has_pixel_terms(&self) -> bool {
        self.previous.is_some() || self.biases.iter().any(|&bias| bias != 0.0)
    }

    fn before(&self, rect: Rect) -> Result<Before, InputError> {
        let mut before = Before { classes: vec![0; rect.area()], costs: vec![0.0; rect.area()] };
        if let Some((map, cost)) = &self.previous {
            for (pixel, class) in map.find(rect)? {
                (before.classes[pixel], before.costs[pixel]) = (class? as Label, *cost);
            }
        }
        Ok(before)
    }

    /// Adds the pixels' terms to the planes of `rect`. Gives what that adds to their offset.
    fn add_terms(&self, rect: Rect, planes: &mut Planes) -> Result<i128, InputError> {
        let (before, extent, mut offset) = (self.before(rect)?, planes.scores.extent(), 0);
        let blocks = || blocks_of(rect.height, rect.width);
        let mut builder = Builder::new(rect.height, rect.width, blocks().count() * self.biases.len());
        let mut logits: Vec<Plane<f32>> = vec![[0.0; AREA]; self.biases.len()];
        if let Values::Words(..) = planes.scores.values {
            return Err(InputError::Invalid(format!("{} was not read for rules; submit it again", self.name())));
        }
        vectorised!(planes.scores.isa, S => for place in blocks() {
            let (row, column) = (place.top as usize / SIDE, place.left as usize / SIDE);
            let holes = match &planes.scores.values {
                Values::Bytes(sheet, meanings, _) => {
                    logits.fill([meanings.logits()[0]; AREA]);
                    for (label, plane) in sheet.stack(row, column).planes() {
                        meanings.of_plane::<S>(plane, None, &mut logits[usize::from(label)]);
                    }
                    sheet.stack(row, column).holes
                }
                Values::Floats(sheet, _) => {
                    logits.fill([f32::MIN; AREA]);
                    sheet.stack(row, column).planes().for_each(|(label, plane)| logits[usize::from(label)] = *plane);
                    sheet.stack(row, column).holes
                }
                Values::Words(..) => unreachable!("they were refused"),
            };
            let (mut classes, mut costs, whole) = ([0; AREA], [0.0; AREA], Rect { height: SIDE, width: SIDE, ..place });
            rects::copy((&before.classes, extent), (&mut classes, whole), 1);
            rects::copy((&before.costs, extent), (&mut costs, whole), 1);
            let (mut old_top, mut top) = ([f32::MIN; AREA], [f32::MIN; AREA]);
            for ((label, plane), bias) in (0..=Label::MAX).zip(&mut logits).zip(&self.biases) {
                raise(&mut old_top, plane);
                for pixel in 0..AREA {
                    plane[pixel] = plane[pixel] + bias - if classes[pixel] == label { 0.0 } else { costs[pixel] };
                }
                raise(&mut top, plane);
                builder.add(label, plane);
            }
            builder.end_block(holes);
            let is_hole = flags_of(holes);
            for pixel in (0..place.height * SIDE).filter(|&pixel| pixel % SIDE < place.width && !is_hole[pixel]) {
                let gain = (f64::from(top[pixel]) - f64::from(old_top[pixel])) * self.steps.in_one();
                offset += in_offset_units(gain, 1).expect("the terms are limited");
            }
        });
        planes.scores.values = Values::Floats(builder.finish(), self.steps);
        Ok(offset)
    }
}

impl Grid for Ruled {
    delegate!(name, shape, trust, is_void, may_have_holes);

    fn penalty(&self) -> Option<&[u32]> {
        self.borders.as_ref().map_or(self.grid.penalty(), |borders| Some(&borders.penalty))
    }

    fn strength_max(&self) -> u32 {
        self.grid.strength_max() / self.borders.as_ref().map_or(1, |borders| borders.divisor)
    }

    fn score_shift(&self) -> u32 {
        self.borders.as_ref().map_or(self.grid.score_shift(), |borders| borders.score_shift)
    }

    fn remainders(&self) -> Remainders {
        let own = self.grid.remainders();
        Remainders { in_costs: true, has_marks: true, in_strengths: own.in_strengths || self.borders.is_some(), ..own }
    }

    fn can_change(&self) -> bool {
        true
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let mut sum = self.grid.offset(rect)?;
        if let Some((_, known)) = self.offsets.lock().unwrap().iter().rfind(|(other, _)| *other == rect) {
            return Ok(sum + known);
        }
        let mut planes = Planes::default();
        for part in rects::parts(rect, TILE_SIDE / 4, TILE_SIDE / 4).filter(|_| self.has_pixel_terms()) {
            self.grid.planes(part, &mut planes)?;
            sum += self.add_terms(part, &mut planes)?;
        }
        Ok(sum)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        if !self.has_pixel_terms() {
            return self.grid.costs(rect);
        }
        let (labels, mut planes) = (self.shape().labels, Planes::default());
        self.planes(rect, &mut planes)?;
        let Values::Floats(sheet, _) = &planes.scores.values else { unreachable!("the terms make floats") };
        let (mut values, mut costs) = (vec![f32::MIN; rect.area() * labels], Vec::new());
        for (place, stack) in sheet.stacks() {
            for (y, x) in (0..place.height).flat_map(|y| (0..place.width).map(move |x| (y, x))) {
                let own = &mut values[((place.top as usize + y) * rect.width + place.left as usize + x) * labels..];
                stack.planes().for_each(|(label, plane)| own[usize::from(label)] = plane[y * SIDE + x]);
            }
        }
        values.chunks_exact(labels).for_each(|values| self.steps.costs(values, &mut costs));
        Ok(costs)
    }

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
        self.previous.iter().for_each(|(map, _)| map.image.expect(rect));
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        if self.has_pixel_terms() {
            return Planes::read_patch(self, rect, patch);
        }
        self.grid.read(rect, patch)?;
        self.borders.iter().for_each(|it| it.rescale([&mut patch.across, &mut patch.along]));
        Ok(())
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        self.borders.iter().for_each(|it| it.rescale([&mut planes.across, &mut planes.along]));
        // A known rim is this grid's own, and so has been rescaled already.
        if let Rim::Known(_) = planes.rim {
            planes.write_rim(rect);
        }
        planes.scores.score_shift = self.score_shift();
        if self.has_pixel_terms() {
            let offset = self.add_terms(rect, planes)?;
            let mut offsets = self.offsets.lock().unwrap();
            if offsets.len() == OFFSETS_KEPT {
                offsets.pop_front();
            }
            offsets.push_back((rect, offset));
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        let floats = Planes::pixel_bytes_max::<f32>(self.shape().labels + 2);
        self.grid.plane_bytes() + if self.has_pixel_terms() { floats } else { 0 }
    }
}

impl Grid for WithOwnScores {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, remainders, plane_bytes);
    delegate!(offset, costs, trust, is_void, may_have_holes, has_pins, pins);

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
    }

    fn expect_again(&self) {
        self.grid.expect_again();
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        self.grid.read(rect, patch)
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)
    }

    fn has_change_costs(&self) -> bool {
        true
    }

    fn own_planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.own.planes(rect, planes)
    }
}

impl Borders {
    /// To round down twice loses no more than to do so once, since the divisor is a whole number.
    fn rescale(&self, edges: super::Edges<'_>) {
        edges
            .into_iter()
            .flatten()
            .filter(|edge| **edge > 0)
            .for_each(|edge| *edge = self.least.max(*edge) / self.divisor);
    }
}
