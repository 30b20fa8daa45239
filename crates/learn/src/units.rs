//! Whether some features are in other units than those that weights were learned from.
//!
//! It goes only by each band's mean and deviation, which weights of every release have. Other ground or another season
//! moves a band by a few times its size, and snow by ten; other units move it by 39 (bytes and reflectances) or more.

use std::collections::BTreeMap;

use seamline_model::{InputError, Label, is_nodata_code};

/// A value is far too large at so many times its band's usual size, or at so many deviations from its mean.
const SIZES_MAX: f64 = 15.0;
const DEVIATIONS_MAX: f64 = 50.0;
/// At so many times its size, even a small part of an image is in other units, or holds a code for missing data.
const SIZES_ABSURD: f64 = 50.0;
/// A band is far too small at this share of its usual size.
const SIZE_MIN: f64 = 1.0 / 25.0;
/// Light and season change the size of a class by less than this factor.
const GROWTH_MAX: f32 = 4.0;
/// One more digit and four more bits multiply all values by these, which a sample shows to within that share.
const RESCALINGS: [f32; 2] = [10.0, 16.0];
const RESCALING_ERROR: f32 = 0.1;
/// Fewer examples show nothing.
const EXAMPLES_MIN: usize = 16;
/// Infinities, and the codes for missing data in floats, are at least this large. They have no units.
const INFINITE: f64 = 1e19;

/// What is known of a band from training.
#[derive(Clone, Copy)]
pub struct Usual {
    pub mean: f64,
    pub deviation: f64,
    /// Whether it held a code for missing data then, which the weights have learned to cope with.
    pub had_codes: bool,
}

/// How a sample of one band compares with that.
struct Found {
    band: usize,
    usual: Usual,
    range: (f64, f64),
    /// The share of the values that are far too large.
    too_large: f64,
    is_too_small: bool,
}

impl Usual {
    fn size(self) -> f64 {
        (self.mean * self.mean + self.deviation * self.deviation).sqrt()
    }

    fn is_far_below(self, value: f64) -> bool {
        value.abs() < INFINITE
            && (value.abs() > SIZES_MAX * self.size() || (value - self.mean).abs() > DEVIATIONS_MAX * self.deviation)
    }
}

/// Refuses a sample, `[example][band]`, of what is called `name`. A band that never varied has no `usual`.
pub fn check(name: &str, sample: &[f32], usual: &[Option<Usual>]) -> Result<(), InputError> {
    if usual.is_empty() || sample.len() < EXAMPLES_MIN * usual.len() {
        return Ok(());
    }
    let examples = || sample.chunks_exact(usual.len());
    let count = examples().len() as f64;
    let measure = |(band, usual): (usize, &Option<Usual>)| {
        let (usual, values) = ((*usual)?, || examples().map(|example| f64::from(example[band])));
        let range = values().fold((f64::MAX, f64::MIN), |(least, most), it| (least.min(it), most.max(it)));
        let too_large = values().filter(|&it| usual.is_far_below(it)).count() as f64 / count;
        let nonzero = values().filter(|&it| it != 0.0).count() as f64;
        let size = (values().map(|it| it * it).sum::<f64>() / nonzero).sqrt();
        Some(Found { band, usual, range, too_large, is_too_small: size < SIZE_MIN * usual.size() })
    };
    let found: Vec<Found> = usual.iter().enumerate().filter_map(measure).collect();

    // A band that is mostly 0, such as a rare class's probability, is rightly large where that class fills the image.
    let large: Vec<&Found> = found.iter().filter(|it| it.too_large > 0.05).collect();
    let is_spoilt = |example: &&[f32]| large.iter().any(|it| it.usual.is_far_below(example[it.band].into()));
    let has_grown = examples().filter(is_spoilt).count() as f64 > count / 2.0
        && (large.len() > 2
            || large.len() == found.len()
            || large.iter().any(|it| it.usual.mean.abs() > it.usual.deviation));
    // Some bands are rightly small, as infrared is over water, but not as fractions of 1.
    let small: Vec<&Found> = found.iter().filter(|it| it.is_too_small).collect();
    let has_fractions = |it: &Found| examples().any(|example| example[it.band].fract() != 0.0);
    let is_rescaled = |it: &&&Found| {
        it.usual.mean > it.usual.deviation && it.usual.size() * SIZE_MIN > 1.0 && it.range.1 <= 1.0 && has_fractions(it)
    };
    let is_partly_absurd = |it: &&&Found| {
        let limits = SIZES_ABSURD * it.usual.size()..INFINITE;
        let absurd = examples().filter(|example| limits.contains(&example[it.band].abs().into())).count();
        it.usual.mean.abs() > it.usual.deviation && !it.usual.had_codes && absurd as f64 > 0.05 * count
    };
    let culprit = match small.len() {
        _ if has_grown => large.first(),
        bands if bands == found.len() => small.first(),
        _ => small.iter().filter(is_rescaled).nth(1),
    };
    let Some(Found { band, usual, range: (least, most), .. }) = culprit.or(large.iter().find(is_partly_absurd)) else {
        return Ok(());
    };
    let [least, most, mean, deviation] = [*least, *most, usual.mean, usual.deviation].map(|it| it as f32);
    Err(InputError::Invalid(format!(
        "{name} seems to be in other units than the weights were learned from: its band {} runs from {least} to \
         {most}, and had a mean of {mean} and a deviation of {deviation} then; convert it to those units, declare \
         its code for missing data, or learn \
         weights for these. If it is right as it is, give --trust-input",
        band + 1
    )))
}

/// What a sample shows of the units of one scene's band.
#[derive(Clone, Copy)]
pub struct Size {
    /// The median size of its values, apart from zeros and codes for missing data.
    median: f32,
    most: f32,
    is_whole: bool,
}

impl Size {
    /// `None` if the values show nothing, since they are few or all alike.
    pub fn of(values: impl Iterator<Item = f32>) -> Option<Size> {
        let mut sizes: Vec<f32> = values.filter(|&it| it != 0.0 && !is_nodata_code(it)).map(f32::abs).collect();
        sizes.sort_unstable_by(f32::total_cmp);
        let (least, most, is_whole) = (*sizes.first()?, *sizes.last()?, sizes.iter().all(|it| it.fract() == 0.0));
        (sizes.len() >= EXAMPLES_MIN && least < most).then(|| Size { median: sizes[sizes.len() / 2], most, is_whole })
    }

    fn is_far_below(self, other: Size) -> bool {
        f64::from(self.median) < SIZE_MIN * f64::from(other.median)
    }

    /// Whether these are bytes, and the other's are mostly too large for bytes, as reflectances and 12 bits are.
    fn is_narrower_than(self, other: Size) -> bool {
        self.is_whole && self.most <= 255.0 && other.median > 255.0 && other.median > GROWTH_MAX * self.median
    }
}

/// The size of each band in a sample of a scene.
pub struct Sizes {
    pub overall: Vec<Option<Size>>,
    /// The same for each class that is annotated often enough there.
    pub by_class: BTreeMap<Label, Vec<Option<Size>>>,
}

fn pairs<'a>(ones: &'a [Option<Size>], others: &'a [Option<Size>]) -> impl Iterator<Item = (Size, Size)> + 'a {
    ones.iter().zip(others).filter_map(|(one, other)| one.zip(*other))
}

impl Sizes {
    /// One band may rightly differ much, as heights do. So either three or more all do, or in this `band` fractions of 1
    /// stand against whole numbers.
    fn are_far_below(&self, other: &Sizes, band: usize) -> bool {
        let all = || pairs(&self.overall, &other.overall);
        let are_fractions = |(small, large): (Size, Size)| {
            small.is_far_below(large) && small.most < 2.0 && !small.is_whole && large.is_whole && large.median > 10.0
        };
        self.overall[band].zip(other.overall[band]).is_some_and(are_fractions)
            || (all().count() > 2
                && all().all(|(small, large)| small.is_far_below(large) || small.is_narrower_than(large)))
    }

    /// How many times larger a class is in another scene, in each band that shows it.
    fn growth(&self, other: &Sizes, class: Label) -> Vec<f32> {
        let both = self.by_class.get(&class).zip(other.by_class.get(&class));
        both.into_iter().flat_map(|(ours, theirs)| pairs(ours, theirs)).map(|(a, b)| b.median / a.median).collect()
    }

    /// Whether each of its classes is about as dark in one of some brighter scenes, as the water of a lake is.
    fn are_of_dark_ground<'a>(&self, brighter: impl Iterator<Item = &'a Sizes> + Clone) -> bool {
        let is_alike = |growth: Vec<f32>| !growth.is_empty() && growth.iter().all(|it| it.max(it.recip()) < GROWTH_MAX);
        let recurs = |&class: &Label| brighter.clone().any(|other| is_alike(self.growth(other, class)));
        !self.by_class.is_empty() && self.by_class.keys().all(recurs)
    }

    /// Whether several classes grow by one of the [`RESCALINGS`] in three or more bands, and none by anything else. Snow
    /// brightens each class in its own way.
    fn are_rescaled_in(&self, other: &Sizes) -> bool {
        let growths = || self.by_class.keys().map(|&class| self.growth(other, class));
        let fits = |factor: &f32| growths().flatten().all(|it| (it / factor - 1.0).abs() < RESCALING_ERROR);
        growths().filter(|it| it.len() > 2).count() > 1 && RESCALINGS.iter().any(fits)
    }
}

/// Refuses scenes, each with its name, that fall into groups with different units.
pub fn check_alike(scenes: &[(&str, Sizes)]) -> Result<(), InputError> {
    for band in 0..scenes.iter().map(|(_, sizes)| sizes.overall.len()).min().unwrap_or(0) {
        let mut sorted: Vec<_> =
            scenes.iter().filter_map(|(name, sizes)| Some((sizes.overall[band]?, name, sizes))).collect();
        sorted.sort_by(|a, b| a.0.median.total_cmp(&b.0.median));
        for (darker, brighter) in (1..sorted.len()).map(|at| sorted.split_at(at)) {
            let ((large, other, larges), next) = (brighter[0], &darker[darker.len() - 1]);
            let mut apart = darker.iter().rev().take_while(|it| it.2.are_far_below(larges, band));
            let unexplained = apart.find(|it| !it.2.are_of_dark_ground(brighter.iter().map(|it| it.2)));
            if let Some((small, one, _)) = unexplained.or(next.2.are_rescaled_in(larges).then_some(next)) {
                return Err(InputError::Invalid(format!(
                    "{one} and {other} seem to be in different units: band {} is usually about {} in the one, and {} \
                     in the other; convert all scenes to the same units. If they are right as they are, give \
                     --trust-input",
                    band + 1,
                    small.median,
                    large.median
                )));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(usual: &[(f64, f64)], value: impl Fn(usize, f32) -> f32) -> bool {
        let usual: Vec<_> =
            usual.iter().map(|&(mean, deviation)| Some(Usual { mean, deviation, had_codes: false })).collect();
        let sample: Vec<f32> =
            (0..100 * usual.len()).map(|at| value(at % usual.len(), (at * 37 % 101) as f32 / 100.0)).collect();
        check("it", &sample, &usual).is_err()
    }

    #[test]
    fn other_units_are_refused() {
        let bytes = [(80.0, 20.0); 3];
        assert!(is_refused(&bytes, |_, noise| 39.0 * (50.0 + 60.0 * noise)));
        assert!(is_refused(&bytes, |_, noise| noise));
        assert!(is_refused(&bytes, |_, noise| if noise < 0.2 { -9999.0 } else { 80.0 }));
        assert!(is_refused(&[(3100.0, 800.0); 3], |_, noise| 50.0 + 60.0 * noise));
        let stack = [(-4.0, 3.0), (-4.0, 3.0), (120.0, 50.0), (120.0, 50.0), (120.0, 50.0)];
        assert!(is_refused(&stack, |_, noise| 255.0 * noise));
        assert!(is_refused(&stack, |band, noise| if band < 2 { -8.0 * noise } else { noise }));
    }

    #[test]
    fn snow_water_and_a_rare_class_are_not() {
        let reflectances = [(700.0, 300.0), (900.0, 350.0), (2800.0, 900.0)];
        assert!(!is_refused(&reflectances, |_, noise| 8000.0 + 2000.0 * noise));
        assert!(!is_refused(&reflectances, |band, noise| if band < 2 { 400.0 } else { 20.0 } + noise));
        assert!(
            !is_refused(&[(0.5, 0.4), (0.5, 0.4), (0.001, 0.03)], |band, noise| f32::from(band == 2) + noise / 99.0)
        );
    }
}
