//! How many steps a raster's nat has. It is fixed before the raster is read, from a sample at most.

use seamline_io::Purpose;
use seamline_model::{Image, InputError, Pixels, Rect, Sampler, Steps};
use serde::{Deserialize, Serialize};

use super::{Gauge, ScoreKind, Scored};
use crate::rects;

/// How scores become whole numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Scale {
    /// Each is [rounded up](super::quantise) by itself, to 2^-`bits` nats. That is for whole numbers, of which nothing
    /// is lost, and for an export.
    Plain { bits: u32 },
    /// Only a pixel's [costs](super::costs) are rounded, so finely that a gap can allow for it.
    Costs(Steps),
}

impl Scale {
    pub fn steps(self) -> Option<Steps> {
        if let Scale::Costs(steps) = self { Some(steps) } else { None }
    }
}

/// Edges that are not whole steps, and curved costs, have a finer unit, of which the strongest costs up to so many.
pub(super) const EDGE_UNITS_WANTED: u32 = 1 << 24;
const SCORE_SHIFT_WANTED: u32 = 10;
const SCORE_SHIFT_WITH_RULES: u32 = 14;
/// No probability in a byte costs more nats than this.
const BYTE_COST_MAX: f64 = 6.93;

/// In an export a nat usually has 2^this steps, which leaves room for scores from -128 to 128.
const USUAL_BITS: u32 = 8;
const FRACTION_BITS_MAX: u32 = 40;
/// They are made coarser until an edge costs at most so many. The solver then works in 16 bits.
const EDGE_STEPS_WANTED: f64 = 1800.0;
/// They are made finer if it costs fewer than so many.
const EDGE_STEPS_MIN: f64 = 64.0;
/// Steps that are finer than usual leave room for best scores of twice what the sample has.
const SAMPLED_STEPS_MAX: f64 = 16384.0;
/// The best class of probabilities lies at most so many nats from 0, unless they are in a type wider than a byte.
const LOG_PROBABILITY_MAX: f64 = 6.0;

/// A sample is so many windows along each side, each so many pixels wide. A small image is covered whole.
const WINDOWS_ALONG: usize = 8;
pub(super) const WINDOW: usize = 64;

pub(crate) fn sample_of(extent: Rect) -> Vec<Rect> {
    let [height, width] = [extent.height, extent.width].map(|side| side.div_ceil(WINDOWS_ALONG).max(WINDOW));
    let middle = |cell: Rect| {
        let (height, width) = (cell.height.min(WINDOW), cell.width.min(WINDOW));
        let (top, left) = (cell.top + (cell.height - height) as u64 / 2, cell.left + (cell.width - width) as u64 / 2);
        Rect { top, left, height, width }
    };
    rects::parts(extent, height, width).map(middle).collect()
}

/// Measures windows in which a guide has contrast. See [`Sampler::take`].
pub(super) fn sample_contrast<T>(
    guide: &dyn Image,
    measure: impl FnMut(&[Rect]) -> Result<(usize, T), InputError>,
) -> Result<T, InputError> {
    let (area, wanted) = (guide.extent(), WINDOWS_ALONG * WINDOWS_ALONG);
    Sampler { image: guide, area, side: WINDOW, wanted, is_useful: &Pixels::has_contrast }
        .take(&sample_of(area), measure)
}

/// The most bits with which `nats` are no more than so many steps.
fn bits_for(nats: f64, steps_max: f64) -> u32 {
    (0..=FRACTION_BITS_MAX).rev().find(|&bits| nats * (1u64 << bits) as f64 <= steps_max).unwrap_or(0)
}

impl Scored {
    /// Chooses the steps, which depend on whether it is [filtered](Self::filtered).
    pub fn scaled_for(self, purpose: Purpose) -> Result<Scored, InputError> {
        let header = &self.raster.header;
        let scale = if self.is_whole() {
            Scale::Plain { bits: 0 }
        } else if purpose.is_for_export {
            Scale::Plain { bits: self.bits_for_export()? }
        } else {
            let are_bytes = header.is_byte && header.is_whole && self.kind == ScoreKind::Probabilities;
            // A pin rules classes out, which takes the whole range. The filter makes floats.
            let is_bounded = are_bytes && !purpose.has_pins && self.filter.is_none();
            let cost_max = if is_bounded { BYTE_COST_MAX } else { f64::INFINITY };
            Scale::Costs(Steps::fit(self.smoothing, purpose.temperature, cost_max))
        };
        Ok(Scored { scale, temperature: purpose.temperature, ..self })
    }

    /// Chooses them for a model that [rules](super::Rules) will be added to. They leave `room` for edges of so
    /// many more nats.
    pub fn scale_for_rules(&mut self, room: f64) -> Gauge {
        let dearest = self.legend.dearest_border(self.smoothing) + room;
        let steps = Steps::fit(dearest, self.temperature, f64::INFINITY);
        self.scale = Scale::Costs(steps);
        Gauge { steps, edge_cost_max: self.smoothing, score_shift: self.score_shift() }
    }

    fn bits_for_export(&self) -> Result<u32, InputError> {
        let wanted = bits_for(self.smoothing, EDGE_STEPS_WANTED);
        let is_weak = self.smoothing > 0.0 && self.smoothing * f64::from(1 << USUAL_BITS) < EDGE_STEPS_MIN;
        if !is_weak {
            return Ok(wanted.min(USUAL_BITS));
        }
        Ok(bits_for(self.sampled_best_max()?, SAMPLED_STEPS_MAX).clamp(USUAL_BITS, wanted))
    }

    /// Whole numbers are used as they are, just as a folder's are.
    fn is_whole(&self) -> bool {
        self.has_whole_logits() && self.has_whole_edges(1.0)
    }

    /// Whether every edge costs whole steps, if a nat has so many.
    fn has_whole_edges(&self, steps: f64) -> bool {
        self.guide.is_none() && self.legend.penalty().is_none() && (self.smoothing * steps).fract() == 0.0
    }

    /// See [`Grid::score_shift`](seamline_model::Grid::score_shift).
    pub(super) fn score_shift(&self) -> u32 {
        self.scale.steps().map_or(0, |steps| {
            let wanted = if self.smoothing > 0.0 && self.legend.has_rules_for_borders() {
                SCORE_SHIFT_WITH_RULES
            } else if steps.is_curved() || (self.smoothing > 0.0 && !self.has_whole_edges(steps.in_one())) {
                SCORE_SHIFT_WANTED
            } else {
                0
            };
            steps.score_shift(self.smoothing, EDGE_UNITS_WANTED, wanted)
        })
    }

    /// `Some(k)` if the grid's unit is 2^-k nats, and `None` if it has the raster's own numbers.
    pub fn fraction_bits(&self) -> Option<u32> {
        match self.scale {
            Scale::Plain { bits } => (!self.is_whole()).then_some(bits.min(FRACTION_BITS_MAX)),
            Scale::Costs(steps) => Some(self.score_shift().saturating_add_signed(steps.bits())),
        }
    }

    /// How far from 0 a pixel's best score lies at most, going by a sample.
    fn sampled_best_max(&self) -> Result<f64, InputError> {
        let header = &self.raster.header;
        if self.kind == ScoreKind::Probabilities {
            return Ok(LOG_PROBABILITY_MAX * if header.is_whole && !header.is_byte { 4.0 } else { 1.0 });
        }
        let bytes = self.raster.reading_bytes.saturating_add(header.pixels_bytes(WINDOW * WINDOW));
        let _reservation = seamline_io::memory::reserve(bytes, self.raster.name())?;
        let (image, mut pixels, mut most) = (self.raster.open()?, Pixels::default(), None);
        for window in sample_of(header.extent()) {
            image.read(window, &mut pixels)?;
            let valid = pixels.values.chunks_exact(header.bands).zip(&pixels.valid).filter(|(_, valid)| **valid);
            let bests = valid.map(|(scores, _)| scores.iter().copied().fold(f32::MIN, f32::max).abs());
            most = bests.chain(most).reduce(f32::max);
        }
        Ok(most.map_or(f64::INFINITY, f64::from))
    }
}
