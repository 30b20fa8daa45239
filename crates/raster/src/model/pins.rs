//! Pixels whose class is given. They keep their edges, so they pull their neighbours along.

use std::sync::Arc;

use seamline_io::CodeTable;
use seamline_model::planes::{Scores, exact_costs};
use seamline_model::{Grid, Image, InputError, Label, MARKED, Pixels, Planes, Rect, Shape};
use seamline_model::{TOP, UNLABELED, curve, in_offset_units, out_of_reach, power_of_two};
use serde::{Deserialize, Serialize};

use super::quantise::FLOOR;
use super::wrapping::{Offsets, delegate};
use crate::read::Opened;
use crate::read::warp::{Method, is_free_of_pins};
use crate::{Header, Legend, Raster, Stamps, Target, rects};

/// The most rows and columns whose offset is found at a time.
const PART: (usize, usize) = (8, 64);

/// A raster of one band: a class's code for each pinned pixel, and 255, a negative number or no data for the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pins(pub Raster);

/// A pinned pixel's place in a rectangle, and its class. A wrong class is an error only where there is data.
type Pin = (usize, Result<usize, InputError>);

/// A raster that gives some pixels a class, as pins do.
pub(super) struct ClassRaster {
    pub image: Opened,
    labels: usize,
    /// By their codes.
    classes: Vec<Option<Label>>,
    is_255_free: bool,
}

/// A grid and its pins.
struct Pinned {
    grid: Arc<dyn Grid>,
    pins: ClassRaster,
    has_holes: bool,
    /// The least score that leaves a class at the floor without a chance.
    least: i16,
    offsets: Offsets,
}

impl Pins {
    /// Checks those of this name, for a `model` with such a grid and so many labels.
    pub fn describe(
        name: &str,
        (model, grid): (&str, &Header),
        resamples: bool,
        (legend, labels): (&Legend, usize),
    ) -> Result<Pins, InputError> {
        let describe =
            |is_255_free| Target::describe_codes_by(Method::Pins { is_255_free }, name, model, grid, resamples);
        let raster = describe(true)?;
        // Only the file's nodata value can tell.
        if raster.is_warped() && !is_255_free(&raster, legend, labels)? { describe(false) } else { Ok(raster) }
            .map(Pins)
    }

    /// The grid in which a pinned pixel's other classes are ruled out. A hole that was not [filled](Pins::fill) stays one. The temperature is in
    /// the grid's units.
    pub fn hold(
        &self,
        grid: Arc<dyn Grid>,
        has_holes: bool,
        legend: &Legend,
        temperature: f64,
    ) -> Result<Arc<dyn Grid>, InputError> {
        let pins = self.open(grid.shape(), legend)?;
        let invalid = |why: &str| Err(InputError::Invalid(format!("{} {why}", pins.image.name())));
        let penalty_max = grid.penalty().and_then(|table| table.iter().copied().max()).unwrap_or(1);
        let step = power_of_two(grid.score_shift() as i32);
        let reach = out_of_reach(f64::from(grid.strength_max()) * f64::from(penalty_max) / step, temperature / step);
        let reach = if grid.remainders().is_curved { curve::KNEE_CODE.into() } else { reach };
        let Ok(least) = i16::try_from((f64::from(FLOOR) + reach).ceil() as i64) else {
            return invalid(
                "cannot hold pixels against edges so strong, or at so high a temperature; scale the model down",
            );
        };
        Ok(Arc::new(Pinned { grid, pins, has_holes, least, offsets: Offsets::default() }))
    }

    pub(super) fn open(&self, shape: Shape, legend: &Legend) -> Result<ClassRaster, InputError> {
        let is_255_free = is_255_free(&self.0, legend, shape.labels)?;
        Ok(ClassRaster { is_255_free, ..ClassRaster::open(&self.0, shape, legend)? })
    }

    /// One for the pins in each cell of this side, for a model of so many labels.
    pub fn stamps(&self, cell: usize, legend: &Legend, labels: usize) -> Result<Stamps, InputError> {
        let is_255_free = is_255_free(&self.0, legend, labels)?;
        self.0.sparse_stamps(cell, |pin| is_free_of_pins(pin, is_255_free))
    }
}

fn has_code_255(legend: &Legend, labels: usize) -> bool {
    matches!(legend.classes_by_code(labels).get(usize::from(UNLABELED)), Some(Some(_)))
}

/// Among 256 classes it is free even if one has that code, unless the pins declare a wider number for no data.
fn is_255_free(pins: &Raster, legend: &Legend, labels: usize) -> Result<bool, InputError> {
    Ok(!has_code_255(legend, labels)
        || (labels > UNLABELED.into() && !pins.is_nodata(CodeTable::WIDE_NODATA.into())?))
}

impl ClassRaster {
    /// Opens one for a model of this shape.
    pub fn open(raster: &Raster, shape: Shape, legend: &Legend) -> Result<ClassRaster, InputError> {
        let (image, labels) = (raster.opened()?, shape.labels);
        if image.bands() != 1 || image.extent() != shape.rect() {
            let fix = "give one band of classes, with 255 where a pixel is free";
            return Err(InputError::Invalid(format!("{} does not fit the model; {fix}", image.name())));
        }
        let classes = legend.classes_by_code(labels);
        Ok(ClassRaster { image, labels, classes, is_255_free: !has_code_255(legend, labels) })
    }

    /// The pixels of `rect` that have a class, each with that.
    pub fn find(&self, rect: Rect) -> Result<impl Iterator<Item = Pin>, InputError> {
        let mut pins = Pixels::default();
        if !self.image.is_void(rect)? {
            self.image.read(rect, &mut pins)?;
        }
        let class = move |i: usize, pin: f32| {
            let class = self.classes.get(pin as usize).copied().flatten().filter(|_| pin.fract() == 0.0);
            class.map(usize::from).ok_or_else(|| {
                let (name, labels) = (self.image.name(), self.labels);
                let y = rect.top as usize + i / rect.width;
                let x = rect.left as usize + i % rect.width;
                InputError::Invalid(format!(
                    "{name} holds {pin} at row {y}, column {x}; give a class below {labels} or its value in the legend, or 255 for a free pixel"
                ))
            })
        };
        let pinned = pins
            .values
            .into_iter()
            .enumerate()
            .filter(move |&(i, pin)| pins.valid[i] && !is_free_of_pins(pin, self.is_255_free));
        Ok(pinned.map(move |(i, pin)| (i, class(i, pin))))
    }
}

impl Pinned {
    /// The pins of `rect` that lie on no hole of the grid's planes there.
    fn find(&self, rect: Rect, scores: &Scores) -> Result<Vec<(usize, Label)>, InputError> {
        let mut pins: Vec<Pin> = self.pins.find(rect)?.collect();
        if self.has_holes && !pins.is_empty() {
            let holes = scores.holes();
            pins.retain(|&(pixel, _)| !holes[pixel]);
        }
        pins.into_iter().map(|(pixel, class)| Ok((pixel, class? as Label))).collect()
    }

    /// The score that stands for this one as it is, unless its pixel is marked.
    fn unmarked(&self, score: i16) -> i16 {
        if score == MARKED && self.grid.remainders().has_marks { TOP } else { score }
    }

    /// The score that a pinned class is given for its own. On the curve every pixel's best class has the same.
    fn held(&self, own: i16) -> i16 {
        if self.grid.remainders().is_curved { TOP } else { self.unmarked(own.max(self.least)) }
    }

    /// What the pinned classes score in the model beyond what they are [held](Self::held) at. One that is ruled out
    /// altogether, as by a probability of 0, counts as its pixel's best.
    fn own_offset(&self, rect: Rect, scores: &Scores, pins: &[(usize, Label)]) -> Result<i128, InputError> {
        let (shape, mut costs, mut sum) = (self.grid.shape(), Vec::new(), 0);
        for &(pixel, class) in pins {
            let (best, held, cost) = match scores.words_at(pixel, class) {
                None => (TOP, TOP, scores.exact_cost(pixel, class).expect("they are no words")),
                // In a marked pixel, the best score less its mark is that of a class with a cost.
                Some([best, own]) if own == best && self.unmarked(best) == best => (best, self.held(own), 0.0),
                Some([best, own]) => {
                    if costs.is_empty() {
                        costs = exact_costs(&*self.grid, rect)?;
                    }
                    (self.unmarked(best), self.held(own), costs[pixel * shape.labels + usize::from(class)])
                }
            };
            let given = f64::from(best) - if in_offset_units(cost, shape.pixels()).is_some() { cost } else { 0.0 };
            sum += in_offset_units(given - f64::from(held), shape.pixels()).unwrap_or(0);
        }
        Ok(sum)
    }
}

impl Grid for Pinned {
    delegate!(name, shape, penalty, strength_max, remainders, score_shift, costs_of_words);
    delegate!(trust, is_void, may_have_holes, expect);

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let of_part = |part: Rect, planes: &mut Planes| {
            let mut sum = 0;
            for row in rects::parts(part, PART.0, PART.1) {
                if self.pins.find(row)?.next().is_some() {
                    self.grid.planes(row, planes)?;
                    sum += self.own_offset(row, &planes.scores, &self.find(row, &planes.scores)?)?;
                }
            }
            Ok(sum)
        };
        Ok(self.grid.offset(rect)? + self.offsets.of(rect, of_part)?)
    }

    fn has_pins(&self) -> bool {
        true
    }

    fn pins(&self, rect: Rect) -> Result<Vec<Option<Label>>, InputError> {
        let mut pins = vec![None; rect.area()];
        self.pins.find(rect)?.for_each(|(i, class)| pins[i] = class.ok().map(|class| class as Label));
        Ok(pins)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)?;
        let (pins, are_words) = (self.find(rect, &planes.scores)?, planes.scores.values.steps().is_none());
        // The exact costs of words take too much memory for a whole tile.
        if !are_words {
            self.offsets.note(rect, planes, || self.own_offset(rect, &planes.scores, &pins))?;
        }
        if are_words && !self.remainders().is_curved {
            let held = |&(pixel, class)| Some((pixel, (class, self.held(planes.scores.words_at(pixel, class)?[1]))));
            let held: Vec<_> = pins.iter().filter_map(held).collect();
            planes.scores.set_words(&held, FLOOR);
        } else {
            planes.scores.pin(&pins);
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The blocks that change are copied.
        2 * self.grid.plane_bytes()
    }
}
