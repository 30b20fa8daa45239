//! How many steps a raster's nat has. It is fixed before the raster is read, from a sample at most.

use seamline_model::{InputError, Pixels, Rect};

use super::{ScoreKind, Scored};
use crate::rects;

/// A nat usually has 2^this steps, which leaves room for scores from -128 to 128.
const USUAL_BITS: u32 = 8;
const FRACTION_BITS_MAX: u32 = 40;

/// For a labeling, steps are made coarser until an edge costs at most so many. The solver then works in 16 bits.
const EDGE_STEPS_WANTED: f64 = 1800.0;
/// They are made finer if it costs fewer than so many.
const EDGE_STEPS_MIN: f64 = 64.0;
/// For marginals an edge may cost so many, which is a quarter of the range below 0.
const EDGE_STEPS_MAX: f64 = 8191.0;
/// The most steps in a temperature. The range is then at least 64 nats to either side of 0.
const TEMPERATURE_STEPS_MAX: f64 = 511.0;
/// A temperature gets up to so many steps even if pixels must then be moved to fit, which costs a second reading.
const TEMPERATURE_STEPS_NEEDED: f64 = 127.0;
/// Probabilities in bytes are never moved, since a table converts them. They fit with up to so many bits.
const BYTE_BITS_MAX: u32 = 12;
/// Steps that are finer than usual leave room for best scores of twice what the sample has.
const SAMPLED_STEPS_MAX: f64 = 16384.0;
/// The best class of probabilities lies at most so many nats from 0, unless they are in a type wider than a byte.
const LOG_PROBABILITY_MAX: f64 = 6.0;

/// A sample is so many windows along each side, each so many pixels wide. A small image is covered whole.
const WINDOWS_ALONG: usize = 8;
pub(super) const WINDOW: usize = 64;

pub(super) fn sample_of(extent: Rect) -> Vec<Rect> {
    let [height, width] = [extent.height, extent.width].map(|side| side.div_ceil(WINDOWS_ALONG).max(WINDOW));
    let middle = |cell: Rect| {
        let (height, width) = (cell.height.min(WINDOW), cell.width.min(WINDOW));
        let (top, left) = (cell.top + (cell.height - height) as u64 / 2, cell.left + (cell.width - width) as u64 / 2);
        Rect { top, left, height, width }
    };
    rects::parts(extent, height, width).map(middle).collect()
}

/// The most bits with which `nats` are no more than so many steps.
fn bits_for(nats: f64, steps_max: f64) -> u32 {
    (0..=FRACTION_BITS_MAX).rev().find(|&bits| nats * (1u64 << bits) as f64 <= steps_max).unwrap_or(0)
}

impl Scored {
    /// Chooses the steps for marginals at a temperature, or for a labeling if that is 0.
    pub fn scaled_for(self, temperature: f64) -> Result<Scored, InputError> {
        let is_weak = self.smoothing > 0.0 && self.smoothing * f64::from(1 << USUAL_BITS) < EDGE_STEPS_MIN;
        let wanted = if temperature > 0.0 {
            bits_for(temperature, TEMPERATURE_STEPS_MAX).min(bits_for(self.smoothing, EDGE_STEPS_MAX))
        } else if is_weak {
            bits_for(self.smoothing, EDGE_STEPS_WANTED)
        } else {
            bits_for(self.smoothing, EDGE_STEPS_WANTED).min(USUAL_BITS)
        };
        if wanted <= USUAL_BITS {
            return Ok(Scored { bits: wanted, ..self });
        }
        let room = bits_for(self.sampled_best_max()?, SAMPLED_STEPS_MAX);
        let mut needed = if temperature > 0.0 { bits_for(temperature, TEMPERATURE_STEPS_NEEDED) } else { 0 };
        if self.raster.header.is_byte && self.kind == ScoreKind::Probabilities {
            needed = needed.min(BYTE_BITS_MAX);
        }
        Ok(Scored { bits: room.max(needed).clamp(USUAL_BITS, wanted), ..self })
    }

    /// Whether the steps lose something of the scores or of the edges.
    pub fn is_rounded(&self) -> bool {
        !self.is_exact_in(self.fraction_bits().unwrap_or(0))
    }

    fn is_exact_in(&self, bits: u32) -> bool {
        let is_whole = self.raster.header.is_whole && self.kind == ScoreKind::Logits;
        let is_plain = self.guide.is_none() && self.legend.penalty().is_none();
        is_whole && is_plain && (self.smoothing * (1u64 << bits) as f64).fract() == 0.0
    }

    /// `Some(k)` if the grid is in steps of 2^-k nats. Whole numbers are used as they are, just as a folder's are.
    pub fn fraction_bits(&self) -> Option<u32> {
        (!self.is_exact_in(0)).then_some(self.bits.min(FRACTION_BITS_MAX))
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
