//! A look at a sample of an image, before weights are used on it.

use std::sync::Arc;

use seamline_model::{Image, InputError, Isa, Pixels, Rect};

use super::Gate;
use super::texture::{CELL, cells_of};
use super::tone::{Look, WrongTones};
use crate::features::{Band, Recipe};
use crate::units::{self, Usual};

/// The sample has windows of this side. A small image is covered whole.
const WINDOW: usize = 32;
/// The most windows along each side of an image, with few bands and with many.
const WINDOWS_ALONG: [usize; 2] = [8, 4];
const FEW_BANDS: usize = 16;
/// One pixel in so many is taken of each window.
const STRIDE: usize = 7;
/// The sizes of codes for missing data, such as -9999. They stay in the sample, to be refused.
const CODES: std::ops::Range<f32> = 999.0..1e19;

/// How well weights know an image, as shares of its pixels with data.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Familiarity {
    /// Those where the trust is 0.
    pub unfamiliar: f64,
    /// Those among them whose own values are unlike any annotated pixel's too. Known things in a new arrangement, such as
    /// a lake that fills the image, are unfamiliar but not foreign.
    pub foreign: f64,
    /// Whether the image as a whole is annotated ground in other tones. Only weights without a fallback ask.
    pub wrong_tones: Option<WrongTones>,
}

impl Gate {
    /// Goes by a sample.
    pub fn familiarity(&self, image: &Arc<dyn Image>, isa: Isa) -> Result<Familiarity, InputError> {
        let trust = self.over(image, isa);
        let (mut all, mut unfamiliar, mut foreign) = (0u32, 0u32, 0u32);
        let mut look = Look::default();
        sample(trust.textures.image(), |window, pixels| {
            let of_window = trust.read(window)?;
            all += pixels.len() as u32;
            if !self.has_fallback() {
                let first = Rect { height: 1, width: 1, ..cells_of(window, CELL) };
                look.textures.extend(trust.textures.of_cells(first)?);
                look.pixels.extend(pixels.iter().map(|(_, pixel)| pixel.to_vec()));
            }
            for (_, pixel) in pixels.iter().filter(|(at, _)| of_window[*at] == 0) {
                unfamiliar += 1;
                foreign += u32::from(self.colours.novelty(&trust.textures.project(pixel), isa) > 1.0);
            }
            Ok(())
        })?;
        let share = |part: u32| f64::from(part) / f64::from(all.max(1));
        let wrong_tones = look.wrong_tones(self, &trust.textures, isa);
        Ok(Familiarity { unfamiliar: share(unfamiliar), foreign: share(foreign), wrong_tones })
    }
}

impl Recipe {
    /// Refuses an image with this recipe's bands whose features or guide are in other units. A network's scores have
    /// none to check, since they are normalised as they are read.
    pub fn check_units(&self, image: &dyn Image, holds_scores: bool) -> Result<(), InputError> {
        if !holds_scores {
            check_units(image, &self.bands)?;
        }
        image.guide().map_or(Ok(()), |guide| check_units(&*guide, &self.guide))
    }
}

fn check_units(image: &dyn Image, bands: &[Band]) -> Result<(), InputError> {
    let mut values = Vec::new();
    sample(image, |_, pixels| {
        values.extend(pixels.iter().flat_map(|(_, pixel)| &pixel[..bands.len()]));
        Ok(())
    })?;
    let usual = |band: &Band| {
        (band.least < band.most).then_some(Usual {
            mean: band.mean.into(),
            deviation: band.deviation.into(),
            // Only such a code puts a band's limit just beyond its other values.
            had_codes: (band.mean - band.least).min(band.most - band.mean) < 10.0 * band.deviation,
        })
    };
    units::check(image.name(), &values, &bands.iter().map(usual).collect::<Vec<_>>())
}

/// Gives `take` some windows, each with the places and the values of some of its pixels. A run of pixels that have one
/// and the same value in all bands is a fill that the file does not declare, and is left out like those without data.
fn sample(
    image: &dyn Image,
    mut take: impl FnMut(Rect, &[(usize, &[f32])]) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let (extent, bands, own_bands) = (image.extent(), image.bands(), image.bands() - image.guide_bands());
    let spans = |side: usize| {
        let count = side.div_ceil(WINDOW).min(WINDOWS_ALONG[usize::from(bands > FEW_BANDS)]);
        let length = (side / count).min(WINDOW);
        (0..count).map(move |i| ((i * side / count + (side / count - length) / 2) as u64, length))
    };
    let row = |(top, height)| spans(extent.width).map(move |(left, width)| Rect { top, left, height, width });
    let windows: Vec<Rect> = spans(extent.height).flat_map(row).collect();
    windows.iter().for_each(|&window| image.expect(window));
    let mut pixels = Pixels::default();
    for window in windows {
        image.read(window, &mut pixels)?;
        let pixel = |at: usize| &pixels.values[at * bands..][..own_bands];
        let is_fill = |at: usize| {
            !CODES.contains(&pixel(at)[0].abs())
                && pixel(at).iter().chain(pixel(at - 1)).all(|&value| value == pixel(at)[0])
        };
        let places = (1..window.area()).step_by(STRIDE).filter(|&at| pixels.valid[at] && !is_fill(at));
        let taken: Vec<_> = places.map(|at| (at, pixel(at))).collect();
        if !taken.is_empty() {
            take(window, &taken)?;
        }
    }
    Ok(())
}
