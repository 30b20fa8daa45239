//! Whether an array's metadata fits its values.

use std::collections::BTreeSet;

use seamline_model::{Image, InputError, Pixels, Rect};

use super::{Mistake, Tally, Verdict};
use crate::read::{Opened, Raster};

/// The rows in which the axes are compared.
const ROWS: u64 = 16;

/// Flags have a few values, and data has more than so many.
const FLAGS_MAX: usize = 32;

/// Whether the bands of a raster can be its classes.
pub(super) fn of_bands(raster: &Raster, image: &Opened) -> Result<Verdict, InputError> {
    let (names, doubts) = (&raster.header.names, &raster.header.doubts);
    Ok(if doubts.series.is_some() || (names.len() > 1 && names.iter().all(|name| is_date(name))) {
        Verdict::Mistaken(Mistake::SeriesAsClasses(doubts.series.clone()))
    } else if doubts.may_have_classes_last && has_classes_last(raster, image)? {
        Verdict::Mistaken(Mistake::ClassesLast)
    } else {
        Verdict::Sound
    })
}

/// Whether it is an ISO date, perhaps with a time.
fn is_date(name: &str) -> bool {
    let form = name.replace(|it: char| it.is_ascii_digit(), "0");
    form.strip_prefix("0000-00-00").is_some_and(|time| time.chars().all(|it| "0T :.+-Z".contains(it)))
}

/// In a map, neighbours mostly have the same best class. So this compares how often they do from column to column with
/// how often they would from band to band, if the bands were the rows and the columns the classes.
fn has_classes_last(raster: &Raster, image: &Opened) -> Result<bool, InputError> {
    let (Rect { height, width, .. }, bands) = (image.extent(), image.bands());
    let _reservation = raster.reserve_for_sample(width)?;
    let (mut pixels, mut as_read, mut if_last) = (Pixels::default(), Agreement::default(), Agreement::default());
    for number in 0..ROWS {
        image.read(
            Rect { top: (2 * number + 1) * height as u64 / (2 * ROWS), left: 0, height: 1, width },
            &mut pixels,
        )?;
        let values = &pixels.values;
        as_read.add(values.chunks_exact(bands).map(|pixel| best_of(pixel.iter())));
        if_last.add((0..bands).map(|band| best_of(values[band..].iter().step_by(bands))));
    }
    let (as_read, if_last) = (as_read.share(), if_last.share());
    Ok(width == 1 || if_last.is_some_and(|if_last| if_last >= 0.15 && if_last >= 3.0 * as_read.unwrap_or(0.0)))
}

/// The place of the first of the greatest values, unless they are all alike or NaN.
fn best_of<'a>(values: impl Iterator<Item = &'a f32>) -> Option<usize> {
    let (mut best, mut least, mut most) = (0, f32::INFINITY, f32::NEG_INFINITY);
    for (place, &value) in values.enumerate() {
        least = least.min(value);
        if value > most {
            (best, most) = (place, value);
        }
    }
    (least < most).then_some(best)
}

/// Pairs of neighbours, and those of them that have the same class.
#[derive(Default)]
struct Agreement {
    pairs: u32,
    alike: u32,
}

impl Agreement {
    fn add(&mut self, classes: impl Iterator<Item = Option<usize>>) {
        for pair in classes.flatten().collect::<Vec<_>>().windows(2) {
            self.pairs += 1;
            self.alike += u32::from(pair[0] == pair[1]);
        }
    }

    fn share(&self) -> Option<f64> {
        (self.pairs > 0).then(|| f64::from(self.alike) / f64::from(self.pairs))
    }
}

/// The values that a stated valid range makes holes of.
pub(super) struct StaleRange {
    range: [f32; 2],
    has_data: bool,
    outside: BTreeSet<u32>,
}

impl StaleRange {
    pub fn new(range: [f32; 2]) -> StaleRange {
        StaleRange { range, has_data: false, outside: BTreeSet::new() }
    }
}

impl Tally for StaleRange {
    fn add(&mut self, _: &[f32]) {
        self.has_data = true;
    }

    fn add_hole(&mut self, pixel: &[f32]) {
        let outside = pixel.iter().filter(|&&it| it < self.range[0] || it > self.range[1]);
        if self.outside.len() <= FLAGS_MAX {
            self.outside.extend(outside.map(|it| it.to_bits()));
        }
    }

    fn verdict(&self) -> Verdict {
        match self.has_data {
            _ if self.outside.len() > FLAGS_MAX => Verdict::Mistaken(Mistake::StaleValidRange),
            true => Verdict::Sound,
            false => Verdict::Open,
        }
    }
}
