//! Pixels whose class is given. They keep their edges, so they pull their neighbours along.

use std::sync::Arc;

use seamline_io::CodeTable;
use seamline_model::{Grid, Image, InputError, Label, MARKED, Patch, Pixels, Planes, Rect, Shape};
use seamline_model::{TOP, UNLABELED, curve, in_offset_units, out_of_reach, power_of_two};
use serde::{Deserialize, Serialize};

use super::holes;
use super::quantise::FLOOR;
use super::wrapping::delegate;
use crate::read::Opened;
use crate::{Header, Legend, Raster, Stamps, rects};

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
}

impl Pins {
    /// Checks the raster `name` against the model, which has this name and lies on this grid.
    pub fn describe(name: &str, model: &str, grid: &Header) -> Result<Pins, InputError> {
        Raster::describe(name)?.laid_on(grid, model).map(Pins)
    }

    /// The grid in which a pinned pixel's other classes are ruled out. A hole that was not [filled](super::Fill) stays one. The temperature is in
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
        Ok(Arc::new(Pinned { grid, pins, has_holes, least }))
    }

    pub(super) fn open(&self, shape: Shape, legend: &Legend) -> Result<ClassRaster, InputError> {
        let is_255_free = is_255_free(&self.0, legend, shape.labels)?;
        Ok(ClassRaster { is_255_free, ..ClassRaster::open(&self.0, shape, legend)? })
    }

    /// One for the pins in each cell of this side, for a model of so many labels.
    pub fn stamps(&self, cell: usize, legend: &Legend, labels: usize) -> Result<Stamps, InputError> {
        let is_255_free = is_255_free(&self.0, legend, labels)?;
        self.0.sparse_stamps(cell, |pin| is_free(pin, is_255_free))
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

fn is_free(pin: f32, is_255_free: bool) -> bool {
    pin < 0.0 || pin == f32::from(CodeTable::WIDE_NODATA) || (is_255_free && pin == f32::from(UNLABELED))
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
            .filter(move |&(i, pin)| pins.valid[i] && !is_free(pin, self.is_255_free));
        Ok(pinned.map(move |(i, pin)| (i, class(i, pin))))
    }
}

impl Pinned {
    fn find(&self, rect: Rect) -> Result<Vec<Pin>, InputError> {
        self.pins.find(rect).map(Iterator::collect)
    }

    /// The score that stands for this one as it is, unless its pixel is marked.
    fn unmarked(&self, score: i16) -> i16 {
        if score == MARKED && self.grid.remainders().has_marks { TOP } else { score }
    }

    /// The score that a pinned class is given for its own. On the curve every pixel's best class has the same.
    fn held(&self, own: i16) -> i16 {
        if self.grid.remainders().is_curved { TOP } else { self.unmarked(own.max(self.least)) }
    }

    fn amend(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let labels = self.grid.shape().labels;
        for (i, class) in self.find(rect)? {
            let scores = &mut patch.scores[i * labels..][..labels];
            if !(self.has_holes && holes::is_hole(scores)) {
                let class = class?;
                let own = self.held(scores[class]);
                scores.fill(FLOOR);
                scores[class] = own;
            }
        }
        Ok(())
    }

    /// What the pinned classes score in the model beyond what they are [held](Self::held) at. One that is ruled out
    /// altogether, as by a probability of 0, counts as its pixel's best.
    fn own_offset(&self, rect: Rect) -> Result<i128, InputError> {
        let (shape, mut patch, mut sum) = (self.grid.shape(), Patch::default(), 0);
        let is_ruled_out = |cost: f64| in_offset_units(cost, shape.pixels()).is_none();
        for part in rects::parts(rect, PART.0, PART.1) {
            let (pins, mut costs) = (self.find(part)?, Vec::new());
            if !pins.is_empty() {
                self.grid.read(part, &mut patch)?;
            }
            for (i, class) in pins {
                let scores = &patch.scores[i * shape.labels..][..shape.labels];
                if self.has_holes && holes::is_hole(scores) {
                    continue;
                }
                let (class, best) = (class?, self.unmarked(scores.iter().copied().fold(i16::MIN, i16::max)));
                // In a marked pixel, the best score less its mark is that of a class with a cost.
                let is_best = scores[class] == best && scores.iter().all(|&score| score <= best);
                if costs.is_empty() && !is_best {
                    costs = self.grid.costs(part)?;
                }
                let cost = if is_best { 0.0 } else { costs[i * shape.labels + class] };
                let given = f64::from(best) - if is_ruled_out(cost) { 0.0 } else { cost };
                sum += in_offset_units(given - f64::from(self.held(scores[class])), shape.pixels()).unwrap_or(0);
            }
        }
        Ok(sum)
    }
}

impl Grid for Pinned {
    delegate!(name, shape, penalty, strength_max, remainders, score_shift, costs);
    delegate!(trust, is_void, may_have_holes);

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok(self.grid.offset(rect)? + self.own_offset(rect)?)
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

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        self.grid.read(rect, patch).and_then(|()| self.amend(rect, patch))
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        if !self.remainders().is_curved {
            return planes.read_from(self, rect);
        }
        self.grid.planes(rect, planes)?;
        let mut pins = self.find(rect)?;
        if self.has_holes && !pins.is_empty() {
            let holes = planes.scores.holes();
            pins.retain(|&(i, _)| !holes[i]);
        }
        let pins = pins.into_iter().map(|(i, class)| Ok((i, class? as Label)));
        planes.scores.pin(&pins.collect::<Result<Vec<_>, InputError>>()?);
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The blocks that change are copied.
        (2 * self.grid.plane_bytes()).max(Planes::pixel_bytes_max::<i16>(self.shape().labels))
    }
}
