//! From a network's output to a [`Grid`]. In nats, a labeling then scores
//!
//! ```text
//! sum over pixels of logit or ln(probability)  -  smoothing * sum over edges of likeness * distance
//! ```
//!
//! The likeness of two pixels is 1, or comes from a [guide](guide). The distance of two classes is 1 where they differ,
//! or less between classes that the [legend](Legend) makes kin. Pixels without data are [holes](holes).

mod guide;
mod holes;
mod pins;
mod quantise;

use std::cell::RefCell;
use std::str::FromStr;
use std::sync::Arc;

use seamline_model::{EDGE_COST_MAX, Grid, Image, InputError, Isa, LABELS_MAX, Patch, Pixels, Rect, Shape};
use serde::{Deserialize, Serialize};

use crate::{Legend, Raster, rects};
use guide::Guide;
pub use holes::{Holes, with_holes};
pub use pins::Pins;
use quantise::Quantiser;

/// A nat has at most 2^this steps, which leaves room for scores from -128 to 128.
const FRACTION_BITS_MAX: u32 = 8;

/// Steps are made coarser until an edge costs at most so many. The solver then works in 16 bits.
const EDGE_STEPS_WANTED: f64 = 1800.0;

/// An image is read in stripes of about this many values, which stay in the processor's cache.
pub(crate) const STRIPE_VALUES: usize = 1 << 16;

/// The solvers ask for no more pixels at a time than about this.
const PATCH_PIXELS: usize = 1 << 14;

/// What the bands of a raster hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScoreKind {
    /// Natural logarithms of probabilities, less anything that a pixel's classes share.
    Logits,
    /// From 0 to 1, or in an integer type, anything in proportion to them.
    Probabilities,
}

/// A raster with one band for each class, and all else that makes a model of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scored {
    /// The scores.
    pub raster: Raster,
    kind: ScoreKind,
    /// What an edge between unrelated classes costs where the pixels look the same, in nats.
    smoothing: f64,
    /// The classes.
    pub legend: Legend,
    guide: Option<Guide>,
}

struct ScoredGrid {
    image: Arc<dyn Image>,
    shape: Shape,
    has_holes: bool,
    quantiser: Quantiser,
    penalty: Option<Vec<u32>>,
    strength: u32,
    guide: Option<(Guide, Arc<dyn Image>)>,
}

impl Scored {
    /// Checks that the parts fit each other, and takes a sample of the guide.
    pub fn describe(
        raster: Raster,
        kind: ScoreKind,
        smoothing: f64,
        legend: Legend,
        guide: Option<&str>,
    ) -> Result<Scored, InputError> {
        let guide = guide.map(|name| Guide::describe(name, &raster)).transpose()?;
        let scored = Scored { raster, kind, smoothing, legend, guide };
        scored.check().map(|()| scored)
    }

    fn check(&self) -> Result<(), InputError> {
        let (name, bands) = (self.raster.name(), self.raster.header.bands);
        let invalid = |why: String| Err(InputError::Invalid(why));
        if !(2..=LABELS_MAX).contains(&bands) || ![0, bands].contains(&self.legend.names().len()) {
            return invalid(format!("{name} has {bands} band(s); give one for each of 2 to {LABELS_MAX} classes"));
        }
        if !(0.0..=f64::from(EDGE_COST_MAX / 2)).contains(&self.smoothing) {
            return invalid(format!("the smoothing is {}; give nats from 0 up, such as 1.5", self.smoothing));
        }
        self.guide.iter().try_for_each(|guide| self.raster.check_same_grid(&guide.raster))
    }

    /// The model's size.
    pub fn shape(&self) -> Shape {
        let header = &self.raster.header;
        Shape { height: header.height, width: header.width, labels: header.bands }
    }

    /// The scores and the guide.
    pub fn rasters(&self) -> impl Iterator<Item = &Raster> {
        std::iter::once(&self.raster).chain(self.guide.as_ref().map(|guide| &guide.raster))
    }

    /// `Some(k)` if the grid is in steps of 2^-k nats. Whole numbers are used as they are, just as a folder's are.
    pub fn fraction_bits(&self) -> Option<u32> {
        let is_whole = self.raster.header.is_whole && self.kind == ScoreKind::Logits && self.smoothing.fract() == 0.0;
        if is_whole && self.guide.is_none() && self.legend.penalty().is_none() {
            return None;
        }
        let fits = |bits: &u32| self.smoothing * f64::from(1 << bits) <= EDGE_STEPS_WANTED;
        (1..=FRACTION_BITS_MAX).rev().find(fits)
    }

    /// The memory that reading takes on each thread.
    pub fn reading_bytes(&self) -> u64 {
        let guide = self.guide.as_ref().map_or(0, |guide| guide.raster.header.pixels_bytes(PATCH_PIXELS));
        let decoding = self.rasters().map(|raster| raster.reading_bytes).max().unwrap_or(0);
        decoding.saturating_add(guide + 16 * STRIPE_VALUES as u64)
    }

    /// Opens the model, whose rasters must be as they were.
    pub fn open(&self, isa: Isa) -> Result<Arc<dyn Grid>, InputError> {
        // A description may come over the network.
        self.check()?;
        let (penalty, steps) = (self.legend.penalty(), 1 << self.fraction_bits().unwrap_or(0));
        let farthest = penalty.iter().flatten().copied().max().unwrap_or(1);
        let strength = (self.smoothing * f64::from(steps) / f64::from(farthest)).round_ties_even() as u32;
        let (is_whole, has_holes) = (self.raster.header.is_whole, self.raster.header.has_holes);
        let quantiser = Quantiser {
            kind: self.kind,
            is_whole,
            has_holes,
            steps: steps as f32,
            edge_cost_max: strength * farthest,
            isa,
        };
        let guide =
            self.guide.as_ref().map(|guide| guide.raster.open().map(|image| (guide.clone(), image))).transpose()?;
        let (image, shape) = (self.raster.open()?, self.shape());
        Ok(Arc::new(ScoredGrid { image, shape, has_holes, quantiser, penalty, strength, guide }))
    }
}

impl Grid for ScoredGrid {
    fn name(&self) -> &str {
        self.image.name()
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strength
    }

    fn can_change(&self) -> bool {
        true
    }

    fn expect(&self, rect: Rect) {
        let rim = rect.grown(1, self.shape.rect());
        self.image.expect(if self.has_holes { rim } else { rect });
        self.guide.iter().for_each(|(_, image)| image.expect(rim));
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let (labels, rim) = (self.shape.labels, rect.grown(1, self.shape.rect()));
        patch.resize(rect, labels);
        // An edge depends on whether both its ends have data.
        let valid = read_stripes(&*self.image, if self.has_holes { rim } else { rect }, |stripe, pixels| {
            let Some(part) = stripe.intersection(rect) else { return Ok(()) };
            (part.top..part.bottom()).try_for_each(|y| {
                let (from, to) = (rects::index(stripe, y, part.left), rects::index(rect, y, part.left));
                let values = &pixels.values[from * labels..][..part.width * labels];
                let scores = &mut patch.scores[to * labels..][..values.len()];
                self.quantiser.row(values, &pixels.valid[from..][..part.width], scores).map_err(|(x, value)| {
                    InputError::Invalid(format!(
                        "{} holds {value} at row {y}, column {}, which is no probability; if these are logits, say so",
                        self.name(),
                        part.left + x as u64
                    ))
                })
            })
        })?;
        match &self.guide {
            Some((guide, image)) => guide.fill_edges(&**image, self.strength, rect, patch)?,
            None => fill_edges(rect, rim, patch, |_, _, _| self.strength),
        }
        if self.has_holes {
            holes::punch(rect, (&valid, rim), patch);
        }
        Ok(())
    }
}

/// Shows `visit` each stripe of `rect`, and returns which of all the pixels are valid.
fn read_stripes(
    image: &dyn Image,
    rect: Rect,
    mut visit: impl FnMut(Rect, &Pixels) -> Result<(), InputError>,
) -> Result<Vec<bool>, InputError> {
    thread_local!(static STRIPE: RefCell<Pixels> = RefCell::default());
    let (mut pixels, mut valid) = (STRIPE.take(), Vec::with_capacity(rect.area()));
    let rows = (STRIPE_VALUES / (rect.width * image.bands())).max(1);
    for top in (rect.top..rect.bottom()).step_by(rows) {
        let stripe = Rect { top, height: rows.min((rect.bottom() - top) as usize), ..rect };
        image.read(stripe, &mut pixels)?;
        visit(stripe, &pixels)?;
        valid.extend_from_slice(&pixels.valid);
    }
    STRIPE.set(pixels);
    Ok(valid)
}

/// Sets each edge of the patch of `rect` to `strength(what it was, first, second)`, with its ends numbered within `rim`.
/// An edge that leaves `rim` leaves the grid, and gets 0.
#[inline(always)]
fn fill_edges(rect: Rect, rim: Rect, patch: &mut Patch, strength: impl Fn(u32, usize, usize) -> u32) {
    let (first, last) = (usize::from(rim.left == rect.left), rect.width - usize::from(rim.right() == rect.right()));
    for (y, row) in (rect.top..).zip(patch.across.chunks_exact_mut(rect.width + 1)) {
        row[..first].fill(0);
        row[last + 1..].fill(0);
        let seconds = rects::index(rim, y, rect.left) + first..;
        row[first..last + 1].iter_mut().zip(seconds).for_each(|(edge, i)| *edge = strength(*edge, i - 1, i));
    }
    for (y, row) in (rect.top..).zip(patch.along.chunks_exact_mut(rect.width)) {
        if y == rim.top || y == rim.bottom() {
            row.fill(0);
        } else {
            let seconds = rects::index(rim, y, rect.left)..;
            row.iter_mut().zip(seconds).for_each(|(edge, i)| *edge = strength(*edge, i - rim.width, i));
        }
    }
}

/// A grid of which something is changed as it is read.
struct Amended<F> {
    grid: Arc<dyn Grid>,
    amend: F,
}

impl<F: Fn(Rect, &mut Patch) -> Result<(), InputError> + Send + Sync> Grid for Amended<F> {
    fn name(&self) -> &str {
        self.grid.name()
    }

    fn shape(&self) -> Shape {
        self.grid.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.grid.penalty()
    }

    fn strength_max(&self) -> u32 {
        self.grid.strength_max()
    }

    fn can_change(&self) -> bool {
        true
    }

    fn expect(&self, rect: Rect) {
        self.grid.expect(rect);
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        self.grid.read(rect, patch).and_then(|()| (self.amend)(rect, patch))
    }
}

impl FromStr for ScoreKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ScoreKind, Self::Err> {
        serde_json::from_value(text.into()).map_err(|_| "write logits or probabilities")
    }
}
