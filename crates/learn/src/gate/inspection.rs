//! A look at a sample of an image, before weights are used on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::{Image, InputError, Isa, Pixels, Rect, Sampler, Scene, UNLABELED};

use super::Gate;
use super::texture::{CELL, cells_of};
use super::tone::{Look, WrongTones};
use crate::features::{Band, Recipe};
use crate::units::{self, Size, Usual};
use crate::workers::{self, Workers};

/// The sample has windows of this side. A small image is covered whole.
const WINDOW: usize = 32;
/// The most windows along each side of an image, with few bands and with many.
const WINDOWS_ALONG: [usize; 2] = [8, 4];
const FEW_BANDS: usize = 16;
/// One pixel in so many is taken of each window.
const STRIDE: usize = 7;
/// The sizes of codes for missing data, such as -9999. They stay in the sample, to be refused.
const CODES: std::ops::Range<f32> = 999.0..1e19;

/// A narrower area says too little of an image's units, so its surroundings count too.
const UNITS_SIDE_MIN: usize = 64;

/// A window of a sample, with the places and the values of some of its pixels.
struct Sampled {
    window: Rect,
    pixels: Vec<(usize, Vec<f32>)>,
}

/// How well weights know an image, as shares of its pixels with data.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Familiarity {
    /// Those where the trust is 0.
    pub unfamiliar: f64,
    /// Those among them whose own values are unlike any annotated pixel's too. Known things in a new arrangement, such as
    /// a lake that fills the image, are unfamiliar but not foreign. Only weights without a fallback ask.
    pub foreign: f64,
    /// Whether the image as a whole is annotated ground in other tones. Only weights without a fallback ask.
    pub wrong_tones: Option<WrongTones>,
}

impl Gate {
    /// Tells whether the values of a pixel of this image are unlike any annotated pixel's.
    fn foreign_values(&self, image: &Arc<dyn Image>, isa: Isa) -> impl Fn(&[f32]) -> bool {
        let textures = self.over(image, isa).textures;
        move |pixel| self.colours.novelty(&textures.project(pixel), isa) > 1.0
    }

    /// That of an `area` of an image, going by a sample. If the features are a network's scores, the `stored` ones say
    /// which pixels have data, at less cost.
    pub fn familiarity(
        &self,
        image: &Arc<dyn Image>,
        stored: &dyn Image,
        area: Rect,
        isa: Isa,
    ) -> Result<Familiarity, InputError> {
        let (trust, is_foreign) = (self.over(image, isa), self.foreign_values(image, isa));
        let (mut all, mut unfamiliar, mut foreign) = (0u32, 0u32, 0u32);
        let mut look = Look::default();
        for Sampled { window, pixels } in sample(stored, area, self.has_fallback())? {
            let of_window = trust.read(window)?;
            let untrusted = || pixels.iter().filter(|(at, _)| of_window[*at] == 0).map(|(_, pixel)| pixel);
            all += pixels.len() as u32;
            unfamiliar += untrusted().count() as u32;
            if !self.has_fallback() {
                foreign += untrusted().filter(|pixel| is_foreign(pixel)).count() as u32;
                let first = Rect { height: 1, width: 1, ..cells_of(window, CELL) };
                look.textures.extend(trust.textures.of_cells(first)?);
                look.pixels.extend(pixels.into_iter().map(|(_, pixel)| pixel));
            }
        }
        let share = |part: u32| f64::from(part) / f64::from(all.max(1));
        let wrong_tones = match area == image.extent() || self.has_fallback() {
            true => look.wrong_tones(self, &trust.textures, isa),
            false => self.familiarity(image, stored, image.extent(), isa)?.wrong_tones,
        };
        Ok(Familiarity { unfamiliar: share(unfamiliar), foreign: share(foreign), wrong_tones })
    }
}

impl Recipe {
    /// Refuses an image with this recipe's bands whose features or guide are in other units, as a whole or around an
    /// `area`. A network's scores have none to check, since they are normalised as they are read.
    pub fn check_units(&self, image: &dyn Image, area: Rect, holds_scores: bool) -> Result<(), InputError> {
        let lack = UNITS_SIDE_MIN.saturating_sub(area.height.min(area.width));
        let area = area.grown(lack as u64, image.extent());
        if area != image.extent() {
            self.check_units(image, image.extent(), holds_scores)?;
        }
        if !holds_scores {
            check_units(image, area, &self.bands)?;
        }
        image.guide().map_or(Ok(()), |guide| check_units(&*guide, area, &self.guide))
    }

    /// Refuses scenes whose features or guides are in different units, since one recipe is to fit them all.
    pub fn check_same_units(
        scenes: &[Arc<dyn Scene>],
        holds_scores: bool,
        workers: &dyn Workers,
    ) -> Result<(), InputError> {
        let features = scenes.iter().filter(|_| !holds_scores).map(|it| (it.clone() as Arc<dyn Image>, it)).collect();
        let guides: Vec<_> = scenes.iter().filter_map(|scene| Some((scene.guide()?, scene))).collect();
        for images in [features, guides].iter().filter(|images| images.len() > 1) {
            let sizes = workers::map(workers, images, |(image, scene)| sizes_of(&**image, &***scene));
            let named = images.iter().zip(sizes).map(|((image, _), it)| Ok((image.name(), it?)));
            units::check_alike(&named.collect::<Result<Vec<_>, InputError>>()?)?;
        }
        Ok(())
    }
}

/// Those of the features or the guide of a scene.
fn sizes_of(image: &dyn Image, scene: &dyn Scene) -> Result<units::Sizes, InputError> {
    let (windows, mut by_class) = (sample(image, image.extent(), false)?, BTreeMap::<_, Vec<&[f32]>>::new());
    for Sampled { window, pixels } in &windows {
        let mut labels = vec![UNLABELED; window.area()];
        scene.annotations(*window, &mut labels)?;
        pixels.iter().for_each(|(at, pixel)| by_class.entry(labels[*at]).or_default().push(pixel));
    }
    let sizes = |pixels: &[&[f32]]| -> Vec<_> {
        (0..image.bands() - image.guide_bands()).map(|band| Size::of(pixels.iter().map(|it| it[band]))).collect()
    };
    let overall = sizes(&by_class.values().flatten().copied().collect::<Vec<_>>());
    by_class.remove(&UNLABELED);
    let by_class = by_class.iter().map(|(&class, pixels)| (class, sizes(pixels)));
    Ok(units::Sizes { overall, by_class: by_class.filter(|(_, sizes)| sizes.iter().any(Option::is_some)).collect() })
}

fn check_units(image: &dyn Image, area: Rect, bands: &[Band]) -> Result<(), InputError> {
    let pixels = sample(image, area, false)?.into_iter().flat_map(|sampled| sampled.pixels);
    let values: Vec<f32> = pixels.flat_map(|(_, pixel)| pixel.into_iter().take(bands.len())).collect();
    // A part may rightly have only the least of the annotated values, as a field has among heights.
    let known =
        values.iter().zip(bands.iter().cycle()).filter(|(value, band)| (band.least..=band.most).contains(value));
    if area != image.extent() && 20 * known.count() >= 19 * values.len() {
        return Ok(());
    }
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

/// Some windows of an area that have data. A run of pixels that have one and the same value in all bands is a fill that
/// the file does not declare, and is left out like those without data, unless the image `holds_scores`.
fn sample(image: &dyn Image, area: Rect, holds_scores: bool) -> Result<Vec<Sampled>, InputError> {
    let (bands, own_bands) = (image.bands(), image.bands() - image.guide_bands());
    let along = WINDOWS_ALONG[usize::from(bands > FEW_BANDS)];
    let spans = |start: u64, side: usize| {
        let count = side.div_ceil(WINDOW).min(along);
        let length = (side / count).min(WINDOW);
        (0..count).map(move |i| (start + (i * side / count + (side / count - length) / 2) as u64, length))
    };
    let row = |(top, height)| spans(area.left, area.width).map(move |(left, width)| Rect { top, left, height, width });
    let first: Vec<Rect> = spans(area.top, area.height).flat_map(row).collect();
    let taken = |pixels: &Pixels| {
        let pixel = |at: usize| &pixels.values[at * bands..][..own_bands];
        let is_fill = |at: usize| {
            !holds_scores
                && !CODES.contains(&pixel(at)[0].abs())
                && pixel(at).iter().chain(pixel(at.saturating_sub(1))).all(|&value| value == pixel(at)[0])
        };
        let places = (usize::from(pixels.valid.len() > 1)..pixels.valid.len()).step_by(STRIDE);
        Vec::from_iter(places.filter(|&at| pixels.valid[at] && !is_fill(at)).map(|at| (at, pixel(at).to_vec())))
    };
    let is_useful = |pixels: &Pixels| !taken(pixels).is_empty();
    Sampler { image, area, side: WINDOW, wanted: along * along, is_useful: &is_useful }.take(&first, |windows| {
        windows.iter().for_each(|&window| image.expect(window));
        let (mut pixels, mut all) = (Pixels::default(), Vec::new());
        for &window in windows {
            image.read(window, &mut pixels)?;
            all.push(Sampled { window, pixels: taken(&pixels) });
        }
        all.retain(|sampled| !sampled.pixels.is_empty());
        Ok((all.len(), all))
    })
}
