//! Whether the last band is a mask. GDAL calls the fourth of any four bytes alpha, and xarray calls no band so.

use seamline_model::{InputError, Pixels};

use super::scores::{extremes, total_of};
use super::{Mistake, Tally, Verdict};
use crate::read::{Raster, TILE_SIDE};

/// What GDAL stores in an alpha band where there is data.
const OPAQUE: [f32; 3] = [255.0, 32767.0, 65535.0];
/// A stored value from which a class would take a share of the total that no rounding hides.
const LIT_MIN: f32 = 32.0;
/// No class has so high a whole number beside one that is certain.
const RIVAL_MIN: f32 = 64.0;

/// Counts of pixels, by their last band.
pub(super) struct LastBand {
    /// Whether to go on looking while that band is 0.
    pub is_watched: bool,
    scale: [f32; 2],
    pixels: u64,
    not_zero: u64,
    lit: u64,
    /// Those that are lit, although the other bands are a whole distribution.
    superfluous: u64,
    opaque: u64,
    /// Those that are opaque where all other bands are 0, which a mask and a class may both be.
    alone: u64,
    /// Those that are opaque, although the other bands hold scores or colours.
    rivalled: u64,
}

impl Default for LastBand {
    fn default() -> LastBand {
        let scale = [1.0, 0.0];
        LastBand {
            is_watched: true,
            scale,
            pixels: 0,
            not_zero: 0,
            lit: 0,
            superfluous: 0,
            opaque: 0,
            alone: 0,
            rivalled: 0,
        }
    }
}

impl LastBand {
    /// Whether the bands before it are the probabilities of all the classes.
    pub fn follows_all_classes(&self) -> bool {
        self.opaque > self.alone && 10 * self.superfluous >= 9 * (self.lit - self.alone)
    }

    pub fn is_a_mask(&self) -> bool {
        let is_clear_or_opaque = self.opaque > 0 && 100 * self.opaque >= 99 * self.not_zero;
        self.follows_all_classes() || (is_clear_or_opaque && 10 * self.rivalled >= self.opaque)
    }
}

impl Tally for LastBand {
    fn note_scale(&mut self, scale: [f32; 2]) {
        self.scale = scale;
    }

    fn add(&mut self, pixel: &[f32]) {
        self.pixels += 1;
        let [others @ .., last] = pixel else { return };
        let stored = (last - self.scale[1]) / self.scale[0];
        self.not_zero += u64::from(stored != 0.0);
        if stored < LIT_MIN || others.is_empty() {
            return;
        }
        let is_opaque = OPAQUE.iter().any(|opaque| (stored - opaque).abs() < 0.01);
        let has_fractions = self.scale == [1.0, 0.0] && others.iter().any(|it| it.fract() != 0.0);
        self.lit += 1;
        self.superfluous += u64::from(
            others.len() > 1
                && total_of(others).is_some_and(|total| {
                    // A stray 1 is only rounding.
                    total > 1.0 || has_fractions || self.scale[0] < 1.0
                }),
        );
        self.opaque += u64::from(is_opaque);
        self.alone += u64::from(is_opaque && others.iter().all(|&it| it == 0.0));
        self.rivalled += u64::from(is_opaque && (has_fractions || extremes(others)[1] >= RIVAL_MIN * last / 255.0));
    }

    fn verdict(&self) -> Verdict {
        match if self.is_watched { self.lit } else { self.pixels } {
            0 => Verdict::Open,
            _ if self.is_a_mask() => Verdict::Mistaken(Mistake::AlphaAsClass),
            _ => Verdict::Sound,
        }
    }
}

/// Whether the mask of three probabilities is a fourth. Four classes in bytes keep the name alpha when GDAL converts them
/// to a wider type, in which that name is otherwise believed.
pub(super) fn of_mask(raster: &Raster) -> Result<Verdict, InputError> {
    if raster.header.bands != 3 || raster.header.is_byte {
        return Ok(Verdict::Sound);
    }
    let (image, mut pixels) = (raster.opened()?, Pixels::default());
    let _reservation = raster.reserve_for_sample(2 * TILE_SIDE * TILE_SIDE)?;
    for square in raster.squares_of(raster.header.extent()) {
        if !image.source.values.read_with_alpha(square, &mut pixels)? {
            break;
        }
        let with_data = || pixels.values.as_chunks::<4>().0.iter().filter(|pixel| pixel.iter().any(|&it| it > 0.0));
        let whole = || with_data().filter(|pixel| total_of(*pixel).is_some());
        let is_shared =
            |pixel: &[f32; 4]| pixel[3] > 0.0 && !OPAQUE.contains(&pixel[3]) && total_of(&pixel[..3]).is_none();
        if 10 * whole().count() >= 9 * with_data().count() && whole().any(is_shared) {
            return Ok(Verdict::Mistaken(Mistake::ClassAsAlpha));
        }
        if with_data().any(|pixel| pixel[3] > 0.0) {
            break;
        }
    }
    Ok(Verdict::Sound)
}
