//! From a network's output to a [`Grid`]. In nats, a labeling then scores
//!
//! ```text
//! sum over pixels of logit or ln(probability)  -  smoothing * sum over edges of likeness * distance
//! ```
//!
//! The likeness of two pixels is 1, or comes from a [guide](guide). The distance of two classes is 1 where they differ,
//! or less between classes that the [legend](Legend) makes kin. Pixels without data are [holes](holes).

mod area;
mod blocks;
mod borders;
mod calibration;
mod clouds;
mod fill;
mod filtered;
mod guide;
mod holes;
mod kept;
pub(crate) mod network;
mod offsets;
mod pins;
mod priced;
mod quantise;
mod rules;
mod scale;
mod scores;
mod sheets;
mod window;
mod wrapping;

use std::str::FromStr;
use std::sync::Arc;

use seamline_model::planes::{Rim, Sheet};
use seamline_model::{EDGE_COST_MAX, Grid, Image, InputError, Isa, LABELS_MAX, Rect, Remainders, Shape};
use seamline_model::{Planes, power_of_two};
use serde::{Deserialize, Serialize};

pub use self::network::ScoreRecipe;
use self::network::{FEW_LABELS, Filter, Network};
use crate::read::{STRIPE_BYTES, Scrutiny, TILE_SIDE};
use crate::{Legend, Raster};
pub use area::Area;
pub use blocks::in_blocks;
pub use calibration::Calibration;
pub use clouds::{Observation, unclouded};
use filtered::FilteredGrid;
pub use guide::Guide;
pub use holes::Holes;
pub use kept::{Visit, kept};
pub use pins::Pins;
pub use priced::exactly_priced;
use quantise::Quantiser;
pub use rules::{Gauge, Previous, Rules};
use scale::Scale;
use scores::Scores;
use sheets::{Converter, Form};
pub use window::{Bounds, windowed};

/// About so many pixels of the guide are read at a time.
const PATCH_PIXELS: usize = 1 << 14;

/// Two dates that are each quite sure may contradict a rule of their series, and one of them must then give way.
const LEAST_PROBABILITY_IN_SERIES: f32 = 1e-6;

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
    /// Whether an [`Area`] will make holes in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_clipped: bool,
    /// Whether it is one date of a series, whose holes may be [clouds] and so keep their edges.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_edges_at_holes: bool,
}

struct ScoredGrid {
    scores: Scores,
    shape: Shape,
    has_holes: bool,
    has_edges_at_holes: bool,
    penalty: Option<Vec<u32>>,
    strength: u32,
    /// Whether the guide must leave every edge some strength, for the legend's rules.
    keeps_edges: bool,
    score_shift: u32,
    remainders: Remainders,
    guide: Option<(Guide, Arc<dyn Image>)>,
}

impl ScoreKind {
    /// Settles which of a raster's bands are classes and which of its pixels are holes, if it holds such scores. Unless it
    /// `is_trusted`, it is refused if it looks like something else. A `window` that is to be solved is looked at first.
    pub fn take(self, raster: Raster, window: Option<Rect>, is_trusted: bool) -> Result<Raster, InputError> {
        self.take_with(raster, window, if is_trusted { Scrutiny::Trusted } else { Scrutiny::Alone })
    }

    pub(crate) fn take_with(
        self,
        raster: Raster,
        window: Option<Rect>,
        scrutiny: Scrutiny,
    ) -> Result<Raster, InputError> {
        if raster.is_warped() {
            let take = |layer, window| self.take_with(layer, window, scrutiny);
            return raster.with_each_layer(self == ScoreKind::Logits, window, &take);
        }
        let raster = if self == ScoreKind::Probabilities { raster.with_certain_booleans() } else { raster };
        self.check_bands(&raster)?;
        raster.into_scores(self == ScoreKind::Logits, window, scrutiny)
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
            bands => {
                format!("{bands} bands; give one for each of 2 to {LABELS_MAX} classes, or choose those with --bands")
            }
        };
        Err(InputError::Invalid(format!("{name} has {why}")))
    }
}

impl Scored {
    /// Checks that the parts fit each other.
    /// The result has yet to be [scaled](Self::scaled_for).
    pub fn describe(
        raster: Raster,
        kind: ScoreKind,
        smoothing: f64,
        legend: Legend,
        guide: Option<Guide>,
    ) -> Result<Scored, InputError> {
        let scored = Scored {
            raster,
            kind,
            smoothing,
            legend,
            guide,
            filter: None,
            scale: Scale::Plain { bits: 0 },
            temperature: 0.0,
            is_clipped: false,
            has_edges_at_holes: false,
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

    /// Whether its scores are logits in whole numbers. However far those lie apart, they mask no class.
    pub fn has_whole_logits(&self) -> bool {
        self.raster.header.is_whole && self.kind == ScoreKind::Logits
    }

    /// The scores and the guide.
    pub fn rasters(&self) -> impl Iterator<Item = &Raster> {
        std::iter::once(&self.raster).chain(self.guide())
    }

    /// The image whose edges smoothing gives way at.
    pub fn guide(&self) -> Option<&Raster> {
        self.guide.as_ref().map(|guide| &guide.raster)
    }

    /// The mean squared distance of neighbours in the sample of the guide, on which the strengths depend.
    pub fn guide_mean_square(&self) -> Option<f64> {
        self.guide.as_ref().map(|guide| guide.mean_square)
    }

    /// The memory that reading takes on each thread: a block, its cells and one more, and a patch of the guide.
    pub fn reading_bytes(&self) -> u64 {
        let guide = self.guide.as_ref().map_or(0, |guide| guide.raster.header.pixels_bytes(2 * PATCH_PIXELS));
        // What the cache has no room for is spilled, so cells of floats are counted as if they had only half their planes.
        let cells = |pixels: u64| self.cells_bytes(pixels).min(Sheet::<i16>::bytes_max(pixels, self.shape().labels));
        // The block as it is stored has been dropped by the time its cells are made.
        let waiting = cells(self.raster.block_pixels).saturating_sub(self.raster.passing_bytes);
        // If a block is one cell, the other is the tile's own, which a labeling has counted as its planes.
        let tile = (TILE_SIDE * TILE_SIDE) as u64;
        let is_counted = self.raster.block_pixels == tile && self.temperature == 0.0;
        let cells = cells(tile) + if is_counted { 0 } else { waiting };
        let decoding = self.rasters().map(|raster| raster.reading_bytes);
        let filter =
            self.filter.and(self.guide()).map_or(0, |it| Filter::reading_bytes(self.shape().labels, it.header.bands));
        decoding.chain([guide, filter, cells, 4 * STRIPE_BYTES as u64]).fold(0, u64::saturating_add)
    }

    /// The side of the [blocks](in_blocks) that its grid is to be made in, if its scores are dear to make.
    pub fn block_side(&self) -> Option<usize> {
        self.filter.map(|_| Filter::BLOCK)
    }

    /// The memory that a process could use besides, for the blocks that wait for their tiles and the planes of tiles that return.
    pub fn cache_bytes(&self) -> u64 {
        const PLANES_BYTES_MAX: u64 = 256 << 20;
        let guide = |guide: &Guide| guide.raster.cache_bytes();
        // An array that is lent is in memory already.
        let pixels = if self.raster.stored_bytes > 0 { self.shape().pixels().min(PLANES_BYTES_MAX) } else { 0 };
        let planes = (self.cells_bytes(pixels) + 2 * size_of::<u32>() as u64 * pixels).min(PLANES_BYTES_MAX);
        let is_kept_decoded = self.raster.block_pixels == 0 || self.raster.is_warped();
        let decoded = if is_kept_decoded { self.raster.cache_bytes() } else { 0 };
        let own = self.cells_bytes(self.raster.waiting_pixels()).max(planes).max(decoded);
        own.saturating_add(self.guide.as_ref().map_or(0, guide)) + self.raster.runs_bytes()
    }

    /// The most memory that the cells of so many pixels take.
    fn cells_bytes(&self, pixels: u64) -> u64 {
        let (header, Shape { labels, .. }, pixels) =
            (&self.raster.header, self.shape(), pixels.min(self.shape().pixels()));
        match self.scale.steps() {
            None => Sheet::<i16>::bytes_max(pixels, labels),
            Some(_) if header.is_byte && header.is_whole && header.bands > 1 => Sheet::<u8>::bytes_max(pixels, labels),
            Some(_) => Sheet::<f32>::bytes_max(pixels, labels),
        }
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
        let has_forbidden_steps = self.has_edges_at_holes && self.legend.forbidden_steps().next().is_some();
        let quantiser = Quantiser {
            least_probability: if has_forbidden_steps { LEAST_PROBABILITY_IN_SERIES } else { 0.0 },
            kind: self.kind,
            is_whole,
            has_holes: has_holes || self.is_clipped,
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
        let open_guide = || self.guide.as_ref().map(|it| it.raster.open().map(|image| (it.clone(), image))).transpose();
        let (guide, raster) =
            seamline_store::together(open_guide, || self.raster.opened_as_scores(self.kind == ScoreKind::Logits));
        let guide = guide?;
        let scores = Scores::new(Converter::new(raster?, quantiser, self.scale.steps()), score_shift);
        let shape = self.shape();
        let filter = self.filter.zip(guide.as_ref().map(|(_, image)| image.clone()));
        let keeps_edges = strength > 0 && self.legend.has_rules_for_borders();
        let plain = ScoredGrid {
            scores,
            shape,
            has_holes,
            has_edges_at_holes: self.has_edges_at_holes,
            penalty,
            strength,
            keeps_edges,
            score_shift,
            remainders,
            guide,
        };
        let Some((filter, guide)) = filter else { return Ok(Arc::new(plain)) };
        let no_export = || InputError::Invalid("filtered scores cannot be exported; leave out --filter".into());
        let stored = Arc::new(self.raster.opened_as_scores(self.kind == ScoreKind::Logits)?);
        let is_plain = |values: [f32; 256]| values.into_iter().eq((0..=u8::MAX).map(f32::from));
        let has_plain_bytes = self.kind == ScoreKind::Probabilities
            && shape.labels > FEW_LABELS
            && stored.byte_values().is_some_and(is_plain);
        let scores = filter.open(Network::new(stored, self.kind, is_whole), guide);
        Ok(Arc::new(FilteredGrid::new(plain, scores, has_plain_bytes, self.scale.steps().ok_or_else(no_export)?, isa)))
    }
}

impl Grid for ScoredGrid {
    fn name(&self) -> &str {
        self.scores.converter.raster.name()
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

    fn costs_of_words(&self, rect: Rect) -> Result<Option<Vec<f64>>, InputError> {
        self.scores.converter.costs_of_words(rect).map(Some)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn expect(&self, rect: Rect) {
        if self.is_void(rect).is_ok_and(|it| it) {
            return;
        }
        self.scores.expect(rect);
        self.guide.iter().for_each(|(_, image)| image.expect(rect));
    }

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        Ok(self.has_holes && self.scores.converter.raster.is_void(rect)?)
    }

    fn may_have_holes(&self, rect: Rect) -> bool {
        self.is_void(rect) == Ok(true) || !self.scores.valid(rect).is_ok_and(|valid| valid.is_none())
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let is_void = self.is_void(rect)?;
        planes.scores = if is_void { self.scores.of_holes(rect) } else { self.scores.read(rect)? };
        if (is_void && !self.has_edges_at_holes) || planes.reader == seamline_model::planes::Reader::Holes {
            planes.resize_edges(rect);
            [&mut planes.across, &mut planes.along].into_iter().for_each(|edges| edges.fill(0));
            return Ok(());
        }
        self.fill_edges(rect, planes)
    }

    fn plane_bytes(&self) -> u64 {
        match self.scores.converter.form {
            Form::Bytes(..) => Planes::pixel_bytes_max::<u8>(self.shape.labels),
            Form::Floats(_) => Planes::pixel_bytes_max::<f32>(self.shape.labels),
            Form::Words => Planes::pixel_bytes_max::<i16>(self.shape.labels),
        }
    }
}

impl ScoredGrid {
    fn fill_edges(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let within = if planes.rim == Rim::Unknown { self.shape.rect() } else { rect };
        let rim = rect.grown(1, within);
        planes.resize_edges(rect);
        let edges = [&mut planes.across[..], &mut planes.along[..]];
        match &self.guide {
            Some((guide, image)) => guide.fill_edges(&**image, self.strength, [rect, within], edges)?,
            None => edges.into_iter().for_each(|edges| edges.fill(self.strength)),
        }
        if self.keeps_edges {
            planes.across.iter_mut().chain(&mut planes.along).for_each(|edge| *edge = 1.max(*edge));
        }
        match planes.rim {
            Rim::Unknown => drop_outer_edges(rect, within, [&mut planes.across, &mut planes.along]),
            _ => planes.write_rim(rect),
        }
        if !self.has_edges_at_holes
            && let Some(valid) = self.scores.valid(rim)?
        {
            holes::cut_edges(rect, (&valid, rim), [&mut planes.across, &mut planes.along]);
        }
        Ok(())
    }
}

/// The strengths of a rectangle, as in a [`Planes`]: across, and along.
type Edges<'a> = [&'a mut [u32]; 2];

/// Gives the edges of `rect` that leave `extent` the strength 0.
fn drop_outer_edges(rect: Rect, extent: Rect, [across, along]: Edges<'_>) {
    for (column, is_outer) in [(0, rect.left == extent.left), (rect.width, rect.right() == extent.right())] {
        across[column..].iter_mut().step_by(rect.width + 1).filter(|_| is_outer).for_each(|edge| *edge = 0);
    }
    for (row, is_outer) in [(0, rect.top == extent.top), (rect.height, rect.bottom() == extent.bottom())] {
        if is_outer {
            along[row * rect.width..][..rect.width].fill(0);
        }
    }
}

impl FromStr for ScoreKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ScoreKind, Self::Err> {
        serde_json::from_value(text.into()).map_err(|_| "write logits or probabilities")
    }
}
