//! Whether the last band is a mask. GDAL calls the fourth of any four bytes alpha, and xarray calls no band so.

use seamline_model::{InputError, Pixels};

use super::scores::{extremes, total_of};
use super::{Mistake, Tally, Verdict};
use crate::read::{Raster, STRIPE_BYTES, TILE_SIDE};
use crate::{Nodata, rects};

/// What GDAL stores in an alpha band where there is data.
const OPAQUE: [f32; 3] = [255.0, 32767.0, 65535.0];
/// What becomes of 255 when bytes are shifted into 16 bits.
const WIDENED_OPAQUE: f32 = 65280.0;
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

    fn is_clear_or_opaque(&self) -> bool {
        self.opaque > 0 && 100 * self.opaque >= 99 * self.not_zero
    }

    pub fn is_a_mask(&self) -> bool {
        self.follows_all_classes() || (self.is_clear_or_opaque() && 10 * self.rivalled >= self.opaque)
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
            // Any other band beside all the classes is a matter for `runs`.
            _ if self.is_a_mask() && self.is_clear_or_opaque() => Verdict::Mistaken(Mistake::AlphaAsClass),
            _ => Verdict::Sound,
        }
    }
}

/// Counts of pixels, by the band that is taken for their mask.
#[derive(Default)]
struct Mask {
    /// Those that are opaque over some data.
    opaque: u64,
    /// Those that are opaque over nothing, as a class that is certain is, and their value.
    alone: (u64, f32),
    /// Those that are neither clear nor opaque.
    between: u64,
    /// Those of them in which the band completes a distribution.
    sharing: u64,
    /// Those that are clear over some data.
    clear: u64,
    /// Those of them whose data is a whole distribution, and its total.
    clear_over_classes: (u64, f32),
    /// Those that hold one value other than 0 in all bands, as no two classes that are certain do.
    level: u64,
}

impl Mask {
    fn add(&mut self, pixel: &[f32], nodata: Nodata) {
        let &[ref others @ .., last] = pixel else { return };
        if pixel.iter().any(|it| it.is_nan()) || others.iter().all(|&it| it == last) {
            self.level += u64::from(pixel[0] == last && last != 0.0 && !nodata.has_value(last));
            return;
        }
        // Floats may be opaque at 1, and integers have any number of bits.
        let is_opaque = last == 1.0
            || last == WIDENED_OPAQUE
            || (last >= 127.0 && last.fract() == 0.0 && (u64::from(last as u32) + 1).is_power_of_two());
        let is_rounding = |&it: &f32| if last == 1.0 { it.abs() < 0.01 } else { it == 0.0 || it == 1.0 };
        if last == 0.0 {
            self.clear += 1;
            if let Some(total) = total_of(others) {
                self.clear_over_classes = (self.clear_over_classes.0 + 1, total);
            }
        } else if !is_opaque {
            self.between += 1;
            self.sharing += u64::from(total_of(pixel).is_some());
        } else if others.iter().all(is_rounding) {
            self.alone = (self.alone.0 + 1, last);
        } else {
            self.opaque += 1;
        }
    }

    fn is_a_band(&self, others: usize) -> bool {
        let ((alone, certain), (whole, total)) = (self.alone, self.clear_over_classes);
        let is_a_hard_class = self.opaque == 0 && 10 * whole > 9 * self.clear && (alone == 0 || certain == total);
        // One band may be certain by itself wherever it has data.
        let may_be_one_class = others == 1 && self.level > 0;
        (is_a_hard_class && !may_be_one_class) || self.sharing > self.opaque || self.between > self.opaque + alone
    }
}

/// Whether a band that is called alpha, and so is taken for a mask, holds data. Many writers give that name to the last
/// of any four bands or two, and GDAL keeps it when it converts them.
pub(super) fn of_mask(raster: &Raster) -> Result<Verdict, InputError> {
    if !raster.header.doubts.masks_by_a_band {
        return Ok(Verdict::Sound);
    }
    let (image, mut pixels, mut mask) = (raster.opened()?, Pixels::default(), Mask::default());
    let (bands, nodata) = (raster.header.bands + 1, image.source.values.nodata());
    let rows = (STRIPE_BYTES / (TILE_SIDE * bands * size_of::<f32>())).max(1);
    let _reservation = raster.reserve_for_sample(2 * rows * TILE_SIDE)?;
    for square in raster.squares_of(raster.header.extent()) {
        for stripe in rects::parts(square, rows, raster.header.extent().width) {
            if image.source.values.read_with_alpha(stripe, &mut pixels)? {
                pixels.values.chunks_exact(bands).for_each(|pixel| mask.add(pixel, nodata));
            }
        }
        if mask.opaque > TILE_SIDE as u64 + 9 * mask.between {
            break;
        }
    }
    Ok(if mask.is_a_band(bands - 1) { Verdict::Mistaken(Mistake::BandAsAlpha) } else { Verdict::Sound })
}
