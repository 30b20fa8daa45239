//! From a network's output to a [`Grid`]. In nats, a labeling then scores
//!
//! ```text
//! sum over pixels of logit or ln(probability)  -  smoothing * sum over edges of likeness * distance
//! ```
//!
//! The likeness of two pixels is 1, or comes from a [guide](guide). The distance of two classes is 1 where they differ,
//! or less between classes that the [legend](Legend) makes kin. Pixels without data are [holes](holes).

mod costs;
mod filtered;
mod guide;
mod holes;
pub(crate) mod network;
mod pins;
mod quantise;
mod scale;
mod scores;
mod sparse;
mod window;

use std::str::FromStr;
use std::sync::Arc;

use seamline_model::{EDGE_COST_MAX, Grid, Image, InputError, Isa, LABELS_MAX, Patch, Rect, Remainders, Shape};
use seamline_model::{TOP, power_of_two};
use serde::{Deserialize, Serialize};

pub use self::network::ScoreRecipe;
use self::network::{Filter, Network};
use crate::read::{STRIPE_BYTES, TILE_SIDE};
use crate::{Legend, Raster, rects};
use filtered::FilteredGrid;
use guide::Guide;
pub use holes::{Holes, with_holes};
pub use pins::Pins;
use quantise::Quantiser;
use scale::Scale;
pub(crate) use scale::sample_of;
use scores::Scores;
pub use window::{Bounds, windowed};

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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    filter: Option<Filter>,
    scale: Scale,
    /// 0 for a labeling.
    temperature: f64,
}

struct ScoredGrid {
    scores: Scores,
    shape: Shape,
    has_holes: bool,
    penalty: Option<Vec<u32>>,
    strength: u32,
    score_shift: u32,
    remainders: Remainders,
    guide: Option<(Guide, Arc<dyn Image>)>,
}

impl ScoreKind {
    /// Settles which of a raster's bands are classes and which of its pixels are holes, if it holds such scores. Unless it
    /// `is_trusted`, it is refused if it looks like something else. A `window` that is to be solved is looked at first.
    pub fn take(self, raster: Raster, window: Option<Rect>, is_trusted: bool) -> Result<Raster, InputError> {
        self.check_bands(&raster)?;
        raster.into_scores(self == ScoreKind::Logits, window, is_trusted)
    }

    fn check_bands(self, raster: &Raster) -> Result<(), InputError> {
        let (name, header) = (raster.name(), &raster.header);
        let why = match header.bands {
            // One band of integers is more likely a map of classes than a sigmoid.
            1 if header.is_whole && !(header.is_byte && self == ScoreKind::Probabilities) => {
                let fix =
                    "give one for each class, or for two classes a sigmoid's floats, or its probabilities as bytes";
                format!("1 band of integers; {fix}")
            }
            1..=LABELS_MAX => return Ok(()),
            bands if header.doubts.may_have_classes_last => {
                format!("{bands} bands; give one for each of 2 to {LABELS_MAX} classes, in the order (classes, y, x)")
            }
            bands => format!("{bands} bands; give one for each of 2 to {LABELS_MAX} classes"),
        };
        Err(InputError::Invalid(format!("{name} has {why}")))
    }
}

impl Scored {
    /// Checks that the parts fit each other, and takes a sample of the guide, which comes with its sharpness.
    /// The result has yet to be [scaled](Self::scaled_for).
    pub fn describe(
        raster: Raster,
        kind: ScoreKind,
        smoothing: f64,
        legend: Legend,
        guide: Option<(&str, f64)>,
    ) -> Result<Scored, InputError> {
        let guide = guide.map(|(name, sharpness)| Guide::describe(name, sharpness, &raster)).transpose()?;
        let scored = Scored {
            raster,
            kind,
            smoothing,
            legend,
            guide,
            filter: None,
            scale: Scale::Plain { bits: 0 },
            temperature: 0.0,
        };
        scored.check().map(|()| scored)
    }

    /// The same with the scores put through the edge-aware filter, which follows the guide.
    pub fn filtered(self) -> Result<Scored, InputError> {
        let Some(guide) = self.guide() else { return Ok(self) };
        let _reservation = seamline_io::memory::reserve(guide.reading_bytes, guide.name())?;
        Ok(Scored { filter: Filter::describe(&*guide.open()?)?, ..self })
    }

    fn check(&self) -> Result<(), InputError> {
        self.kind.check_bands(&self.raster)?;
        let invalid = |why: String| Err(InputError::Invalid(why));
        if ![0, self.shape().labels].contains(&self.legend.names().len()) {
            return invalid(format!("{} does not have a band for each class of its legend", self.raster.name()));
        }
        if !(0.0..=f64::from(EDGE_COST_MAX / 2)).contains(&self.smoothing) {
            return invalid(format!("the smoothing is {}; give nats from 0 up, such as 1.5", self.smoothing));
        }
        self.guide.iter().try_for_each(|guide| self.raster.check_same_grid(&guide.raster))
    }

    /// The model's size.
    pub fn shape(&self) -> Shape {
        let header = &self.raster.header;
        Shape { height: header.height, width: header.width, labels: header.bands.max(2) }
    }

    /// The scores and the guide.
    pub fn rasters(&self) -> impl Iterator<Item = &Raster> {
        std::iter::once(&self.raster).chain(self.guide())
    }

    /// The image whose edges smoothing gives way at.
    pub fn guide(&self) -> Option<&Raster> {
        self.guide.as_ref().map(|guide| &guide.raster)
    }

    /// The memory that reading takes on each thread: a block, its cells and one more, and a patch of the guide.
    pub fn reading_bytes(&self) -> u64 {
        let guide = self.guide.as_ref().map_or(0, |guide| guide.raster.header.pixels_bytes(PATCH_PIXELS));
        let neighbours = if self.raster.block_pixels > 0 { TILE_SIDE * TILE_SIDE } else { PATCH_PIXELS / 4 };
        let cells = self.cells_bytes(self.raster.block_pixels.saturating_add(neighbours as u64));
        // The block as it is stored has been dropped by the time its cells are made.
        let shared = if self.is_sparse() { 0 } else { self.cells_bytes(self.raster.block_pixels) };
        let cells = cells - shared.min(self.raster.passing_bytes);
        let decoding = self.rasters().map(|raster| raster.reading_bytes);
        let filter =
            self.filter.and(self.guide()).map_or(0, |it| Filter::reading_bytes(self.shape().labels, it.header.bands));
        decoding.chain([guide, filter, cells, 4 * STRIPE_BYTES as u64]).fold(0, u64::saturating_add)
    }

    /// The memory that a process could use besides, for the blocks that wait for their tiles.
    pub fn cache_bytes(&self) -> u64 {
        let guide = |guide: &Guide| guide.raster.cache_bytes();
        let own = self.cells_bytes(self.raster.waiting_pixels());
        own.saturating_add(self.guide.as_ref().map_or(0, guide))
    }

    fn is_sparse(&self) -> bool {
        let header = &self.raster.header;
        header.is_byte && header.is_whole && header.bands > 1 && self.kind == ScoreKind::Probabilities
    }

    fn cells_bytes(&self, pixels: u64) -> u64 {
        let (shape, is_sparse) = (self.shape(), self.is_sparse());
        let words = shape.labels + if is_sparse { 0 } else { Scores::top_words(self.scale.steps()) };
        Scores::bytes_max(pixels.min(shape.pixels()).min(u32::MAX.into()) * words as u64, is_sparse)
    }

    /// Opens the model, whose rasters must be as they were.
    pub fn open(&self, isa: Isa) -> Result<Arc<dyn Grid>, InputError> {
        // A description may come over the network.
        self.check()?;
        let penalty = self.legend.penalty();
        let (units, score_shift) = (power_of_two(self.fraction_bits().unwrap_or(0) as i32), self.score_shift());
        let farthest = penalty.iter().flatten().copied().max().unwrap_or(1);
        // Scores are rounded up, so strengths are rounded down.
        let edge_cost_max = if score_shift > 0 { scale::EDGE_UNITS_WANTED } else { EDGE_COST_MAX };
        let given = (self.smoothing * units).min(edge_cost_max.into()) / f64::from(farthest);
        let strength = given as u32;
        let (is_whole, has_holes) = (self.raster.header.is_whole, self.raster.header.has_holes);
        let quantiser = Quantiser {
            kind: self.kind,
            is_whole,
            has_holes,
            steps: units as f32,
            edge_cost_max: strength * farthest,
            temperature: self.temperature,
            isa,
        };
        let remainders = self.scale.steps().map_or_else(Remainders::default, |steps| Remainders {
            in_strengths: given.fract() > 0.0 || self.guide.is_some(),
            // A labeling is the same whatever type holds the values, so only marginals are told that they are whole.
            ..steps.remainders(is_whole && self.kind == ScoreKind::Logits && self.temperature > 0.0)
        });
        let guide =
            self.guide.as_ref().map(|guide| guide.raster.open().map(|image| (guide.clone(), image))).transpose()?;
        let scores = Scores::new(self.raster.opened()?, quantiser, self.scale.steps());
        let shape = self.shape();
        let filter = self.filter.zip(guide.as_ref().map(|(_, image)| image.clone()));
        let plain = ScoredGrid { scores, shape, has_holes, penalty, strength, score_shift, remainders, guide };
        let Some((filter, guide)) = filter else { return Ok(Arc::new(plain)) };
        let no_export = || InputError::Invalid("filtered scores cannot be exported; leave out --filter".into());
        let scores = filter.open(Network::new(self.raster.open()?, self.kind, is_whole), guide);
        Ok(Arc::new(FilteredGrid { plain, scores, steps: self.scale.steps().ok_or_else(no_export)? }))
    }
}

impl Grid for ScoredGrid {
    fn name(&self) -> &str {
        self.scores.raster.name()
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

    fn score_shift(&self) -> u32 {
        self.score_shift
    }

    fn remainders(&self) -> Remainders {
        self.remainders
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        self.scores.offset(rect)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        self.scores.costs(rect)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn expect(&self, rect: Rect) {
        let rim = rect.grown(1, self.shape.rect());
        self.scores.expect(rect);
        self.guide.iter().for_each(|(_, image)| image.expect(rim));
    }

    fn may_have_holes(&self, rect: Rect) -> bool {
        let is_cached = self.scores.raster.block_around(rect.top, rect.left).is_some();
        !(is_cached && self.scores.valid(rect).is_ok_and(|valid| valid.0.is_empty()))
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let labels = self.shape.labels;
        let rim = rect.grown(1, self.shape.rect());
        patch.resize(rect, labels);
        // An edge depends on whether both its ends have data.
        let valid = self.scores.read(rect, if self.has_holes { rim } else { rect }, &mut patch.scores)?;
        match &self.guide {
            Some((guide, image)) => guide.fill_edges(&**image, self.strength, rect, patch)?,
            None => fill_edges(rect, rim, patch, |_, _, _| self.strength),
        }
        if self.has_holes {
            holes::punch(rect, (&valid.0, rim), if self.scores.has_tops() { TOP } else { 0 }, patch);
        }
        Ok(())
    }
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
struct Amended<F, G> {
    grid: Arc<dyn Grid>,
    amend: F,
    /// What that adds to a rectangle's [offset](Grid::offset).
    offset: G,
}

impl<F, G> Grid for Amended<F, G>
where
    F: Fn(Rect, &mut Patch) -> Result<(), InputError> + Send + Sync,
    G: Fn(Rect) -> Result<i128, InputError> + Send + Sync,
{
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

    fn remainders(&self) -> Remainders {
        self.grid.remainders()
    }

    fn score_shift(&self) -> u32 {
        self.grid.score_shift()
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok(self.grid.offset(rect)? + (self.offset)(rect)?)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        self.grid.costs(rect)
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        self.grid.trust(rect)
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
