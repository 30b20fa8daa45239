//! Whether an image is annotated ground in other tones: inverted, washed out or much too dark.
//!
//! Each pixel of such an image may well resemble some annotated ground, so its novelty does not give it away. But
//! undoing the mistake makes the whole image more familiar, and does the opposite to a sound one.
//! journal/bugs/an-image-in-other-tones.md has the figures behind the constants.

use seamline_model::{Isa, math};

use super::Gate;
use super::texture::{Correction, Textures};

/// The values that stand for white in the usual kinds of image.
const WHITES: [f32; 5] = [1.0, 255.0, 4095.0, 10_000.0, 65_535.0];
const STRETCHES: [f32; 7] = [2.0, 2.5, 3.2, 4.0, 5.0, 6.3, 8.0];
/// An image is *flat* if its brightness spans fewer deviations of the annotated ground, and no longer if it spans more.
const FLAT_SPAN: f32 = 1.65;
const ORDINARY_SPAN: f32 = 2.0;
/// Bytes that span still less have been rounded so coarsely that no stretch makes them look familiar.
const COARSE_SPAN: f32 = 1.2;
/// A correction must leave at most this part of the image's [misfit](Look::misfit).
const MISFIT_LEFT: f32 = 0.7;
/// So much is allowed for each time that a flat image is stretched, since that stretches its distances too.
const MISFIT_LEFT_PER_STRETCH: f32 = 0.95;
/// A small image may show a single thing, such as a roof that is the inverse of a pond. It takes more to refuse one.
const MISFIT_LEFT_IF_SMALL: f32 = 0.3;
const SMALL_WINDOWS: usize = 48;
/// The misfit that is left must be less, by the square of the ratio, if the corrected image has a greater novelty.
const FAMILIAR: f32 = 1.9;
/// Above this novelty it is no better known than before.
const UNFAMILIAR: f32 = 6.0;
/// Colours that are closer to a prototype, in deviations, count as equally close.
const COLOUR_FLOOR: f64 = 0.05;
/// About so many pixels' colours are compared.
const COLOURS: usize = 256;

/// What is wrong with an image's tones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongTones {
    /// It is a negative.
    Inverted,
    /// It has far too little contrast, and is darker than the annotated ground.
    TooDark,
    /// The same, but it is brighter.
    WashedOut,
}

/// A sample of an image: the texture of each of some windows, and the bands of some pixels.
#[derive(Default)]
pub struct Look {
    pub textures: Vec<Vec<f32>>,
    pub pixels: Vec<Vec<f32>>,
}

impl Look {
    /// `None` unless some correction makes the image clearly more like the annotated ground.
    pub fn wrong_tones(&self, gate: &Gate, textures: &Textures, isa: Isa) -> Option<WrongTones> {
        if self.textures.is_empty() {
            return None;
        }
        let (novelty, misfit) = self.misfit(gate, textures, Correction { gain: 1.0, offset: 0.0 }, isa);
        if novelty <= 1.0 {
            return None;
        }
        let bands = &gate.projection.bands;
        let usual = mean(bands.iter().map(|band| band.mean));
        let deviation = mean(bands.iter().map(|band| band.deviation));
        let brightness = sorted(self.pixels.iter().map(|pixel| mean(pixel.iter().copied())));
        let tail = brightness.len() / 1000;
        let (darkest, brightest) = (brightness[tail], brightness[brightness.len() - 1 - tail]);
        let (average, span) = (mean(brightness.iter().copied()), (brightest - darkest) / deviation);

        let inversions = WHITES.into_iter().chain([0.0]).map(|offset| Correction { gain: -1.0, offset });
        let white = WHITES.into_iter().find(|&white| white >= brightest).unwrap_or(brightest);
        let stretches = STRETCHES.into_iter().filter(|gain| gain * span > ORDINARY_SPAN).flat_map(|gain| {
            [0.0, -gain * darkest, white - gain * white, usual - gain * average]
                .map(|offset| Correction { gain, offset })
        });
        let allowed = |gain: f32| match () {
            () if self.textures.len() < SMALL_WINDOWS => MISFIT_LEFT_IF_SMALL,
            () if gain > 0.0 && span < FLAT_SPAN => MISFIT_LEFT_PER_STRETCH * gain,
            () => MISFIT_LEFT,
        };
        let judged = inversions.chain(stretches).filter_map(|correction| {
            let (novelty, left) = self.misfit(gate, textures, correction, isa);
            let is_coarse = correction.gain > 0.0 && span < COARSE_SPAN && self.textures.len() >= SMALL_WINDOWS;
            let doubt = if is_coarse { 1.0 } else { (novelty / FAMILIAR).max(1.0) };
            let share = left / misfit * doubt * doubt / allowed(correction.gain);
            (novelty < UNFAMILIAR && share < 1.0).then_some((share, correction.gain))
        });
        judged.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, gain)| match () {
            () if gain < 0.0 => WrongTones::Inverted,
            () if average < usual => WrongTones::TooDark,
            () => WrongTones::WashedOut,
        })
    }

    /// The corrected image's median novelty, and its *misfit*: that times the geometric mean of its colours' distances
    /// from the annotated ones.
    fn misfit(&self, gate: &Gate, textures: &Textures, correction: Correction, isa: Isa) -> (f32, f32) {
        let of_texture = |texture: &Vec<f32>| gate.textures.novelty(&textures.corrected(texture, correction), isa);
        let novelty = sorted(self.textures.iter().map(of_texture))[self.textures.len() / 2];
        let of_pixel = |pixel: &Vec<f32>| {
            let corrected: Vec<f32> = pixel.iter().map(|value| correction.gain * value + correction.offset).collect();
            let distance = gate.colours.novelty(&textures.project(&corrected), isa) * gate.colours.unit();
            math::ln(f64::from(distance) + COLOUR_FLOOR) as f32
        };
        let logarithm = mean(self.pixels.iter().step_by(self.pixels.len().div_ceil(COLOURS)).map(of_pixel));
        (novelty, novelty * math::exp(logarithm.into()) as f32)
    }
}

fn mean(values: impl ExactSizeIterator<Item = f32>) -> f32 {
    let count = values.len() as f64;
    (values.map(f64::from).sum::<f64>() / count) as f32
}

fn sorted(values: impl Iterator<Item = f32>) -> Vec<f32> {
    let mut values: Vec<f32> = values.collect();
    values.sort_unstable_by(f32::total_cmp);
    values
}
