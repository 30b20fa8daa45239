//! Whether values are the kind of score that they are said to be.

use super::patches::Patches;
use super::{Mistake, Tally, Verdict};
use crate::Header;

/// Fewer pixels than this can look like anything.
pub(super) const PIXELS_MIN: u64 = 16;

/// What the probabilities of a pixel add up to, in the units in which people store them.
pub(super) const TOTALS: [f32; 6] = [1.0, 100.0, 255.0, 1000.0, 10_000.0, 65_535.0];

/// Resampling and rounding take a probability so far beyond its range, as a part of that.
const OVERSHOOT_MAX: f32 = 0.001;

/// Percent may come with so many different flags, and with a damaged pixel among so many that favour the class.
const FLAGS_MAX: usize = 12;
const STRAYS_ONE_IN: u64 = 32;

/// Ground is unsure if one of so many pixels would have the class as percent. Fewer high pixels on it show no scale.
const UNSURE_ONE_IN: u64 = 1000;
const OBJECT_PIXELS_MIN: u64 = 256;

/// The steps of one more voter are those of percent that were rounded to fives.
const VOTERS_MAX: usize = 50;

/// No network gives these to every class.
const USUAL_NODATA: [f32; 4] = [-9999.0, -99_999.0, -32_768.0, f32::MIN];

/// The least and the greatest value.
pub(super) fn extremes(values: &[f32]) -> [f32; 2] {
    values.iter().fold([f32::MAX, f32::MIN], |[least, most], &it| [least.min(it), most.max(it)])
}

/// The total that some values are the parts of, if they are probabilities of all the classes.
pub(super) fn total_of(values: &[f32]) -> Option<f32> {
    let sum = values.iter().try_fold(0.0, |sum, &it| (it >= 0.0).then_some(sum + it))?;
    let is_near = |&total: &f32| {
        // Each whole number may have been rounded down.
        let rounding = if total > 1.0 { (values.len() as f32).min(0.4 * total) } else { 0.0 };
        (0.98 * total - rounding..=1.02 * total + rounding / 2.0).contains(&sum)
    };
    TOTALS.into_iter().find(is_near)
}

/// Several bands that are said to be logits.
#[derive(Default)]
pub(super) struct LogitsOfClasses {
    /// The pixels with more than one value that is not 0. A hard map makes as good logits as probabilities.
    soft: u64,
    /// Those that add up, differ from the one before and favour some class. Logits with an offset may happen to add up.
    changes: u64,
    previous: Vec<f32>,
    adding_up: u64,
    adding_up_to_1: u64,
    /// Those that lie from 0 to 1 throughout, as sigmoids do, and their values in each twentieth of that.
    within_1: u64,
    twentieths: [u64; 20],
}

impl Tally for LogitsOfClasses {
    fn add(&mut self, pixel: &[f32]) {
        let [least, most] = extremes(pixel);
        if least >= 0.0 && (least == most || pixel.iter().filter(|&&it| it != 0.0).count() < 2) {
            return;
        }
        self.soft += 1;
        if let Some(total) = total_of(pixel) {
            self.adding_up += 1;
            self.adding_up_to_1 += u64::from(total == 1.0);
            self.changes += u64::from(self.previous != pixel && most >= 2.0 * least);
            pixel.clone_into(&mut self.previous);
        }
        if least >= 0.0 && most <= 1.0 + OVERSHOOT_MAX {
            self.within_1 += 1;
            let fractions = pixel.iter().filter(|&&it| 0.0 < it && it < 1.0);
            fractions.for_each(|it| self.twentieths[((20.0 * it) as usize).min(19)] += 1);
        }
    }

    fn verdict(&self) -> Verdict {
        let is_usual = |count: u64| 10 * count >= 9 * self.soft;
        let add_up = is_usual(self.adding_up_to_1) || (is_usual(self.adding_up) && self.changes > 1);
        let bins = &self.twentieths;
        let piles_up = |end: usize, inside: usize| bins[end] >= PIXELS_MIN + 2 * bins[inside];
        let spans_a_half = bins[..10] != [0; 10] && bins[10..] != [0; 10];
        let are_sigmoids = self.within_1 == self.soft && spans_a_half && (piles_up(0, 3) || piles_up(19, 16));
        match self.soft {
            0..PIXELS_MIN => Verdict::Open,
            _ if add_up || are_sigmoids => Verdict::Mistaken(Mistake::ProbabilitiesAsLogits),
            _ => Verdict::Sound,
        }
    }
}

/// One band that is said to be a logit. If it is never negative, every pixel gets the same class.
#[derive(Default)]
pub(super) struct OneLogit {
    pixels: u64,
    extremes: Option<[f32; 2]>,
}

impl Tally for OneLogit {
    fn add(&mut self, pixel: &[f32]) {
        let [least, most] = self.extremes.unwrap_or([pixel[0]; 2]);
        self.extremes = Some([least.min(pixel[0]), most.max(pixel[0])]);
        self.pixels += 1;
    }

    fn verdict(&self) -> Verdict {
        let Some([least, most]) = self.extremes else { return Verdict::Open };
        let spans = |total: f32| least <= 0.1 * total && (0.85 * total..=total).contains(&most);
        if least < -OVERSHOOT_MAX {
            Verdict::Sound
        } else if self.pixels >= PIXELS_MIN
            && least < most
            && (most <= 1.0 + OVERSHOOT_MAX || spans(100.0) || spans(255.0))
        {
            Verdict::Mistaken(Mistake::ProbabilitiesAsLogits)
        } else {
            Verdict::Open
        }
    }
}

/// Several bands that are said to be probabilities. Floats beyond 1 and negative numbers are refused wherever they lie,
/// but logits that were shifted into an unsigned type are not, since whole numbers may have any total.
pub(super) struct ProbabilitiesOfClasses {
    is_whole: bool,
    pixels: u64,
    /// Those in which no class has less than a quarter of the best one's value.
    flat: u64,
    sums: [f32; 2],
    bands: usize,
}

impl ProbabilitiesOfClasses {
    pub fn new(header: &Header) -> Self {
        let &Header { is_whole, bands, .. } = header;
        ProbabilitiesOfClasses { is_whole, pixels: 0, flat: 0, sums: extremes(&[]), bands }
    }
}

impl Tally for ProbabilitiesOfClasses {
    fn add(&mut self, pixel: &[f32]) {
        let [least, most] = extremes(pixel);
        self.pixels += u64::from(least < most);
        if least < most && 4.0 * least >= most && total_of(pixel).is_none() {
            let sum = pixel.iter().sum();
            self.flat += 1;
            self.sums = [self.sums[0].min(sum), self.sums[1].max(sum)];
        }
    }

    fn verdict(&self) -> Verdict {
        let sums_vary = self.sums[1] - self.sums[0] > 2.0 * self.bands as f32;
        match self.pixels {
            _ if !self.is_whole => Verdict::Sound,
            0..PIXELS_MIN => Verdict::Open,
            _ if sums_vary && 20 * self.flat >= 19 * self.pixels => Verdict::Mistaken(Mistake::LogitsAsProbabilities),
            _ => Verdict::Sound,
        }
    }
}

/// One band that is said to be a probability. As bytes it must reach 128 for any pixel to get the class.
pub(super) struct OneByte {
    has_a_scale: bool,
    may_hold_codes: bool,
    is_in_percent: bool,
    /// The pixels with each value.
    counts: [u64; 256],
    patches: Patches,
}

impl OneByte {
    pub fn new(header: &Header) -> OneByte {
        OneByte {
            has_a_scale: !header.is_whole,
            may_hold_codes: header.doubts.may_hold_codes,
            is_in_percent: header.doubts.is_in_percent,
            counts: [0; 256],
            patches: Patches::default(),
        }
    }

    /// Whether it has bytes that neither percent nor codes explain.
    pub fn is_out_of_255(&self) -> bool {
        self.count(if self.may_hold_codes { 128 } else { 101 }, 250) > 0 && !self.has_only_strays_above_100()
    }

    fn count(&self, least: usize, most: usize) -> u64 {
        self.counts[least..=most].iter().sum()
    }

    /// How many of these values occur.
    fn distinct(&self, least: usize, most: usize) -> usize {
        self.counts[least..=most].iter().filter(|&&count| count > 0).count()
    }

    fn piles_up(&self) -> bool {
        let (likely, sure) = (self.count(51, 100), self.count(91, 100));
        sure >= 4 * PIXELS_MIN
            || (sure >= PIXELS_MIN && 8 * sure >= likely)
            || (sure > 0 && self.count(81, 100) >= 16 * PIXELS_MIN)
    }

    fn has_many_high_values(&self) -> bool {
        self.distinct(128, 250) > FLAGS_MAX
    }

    /// Whether its values are the shares of some voters out of 255, with every step below 100. Votes in percent end at 100.
    fn holds_votes(&self) -> bool {
        let fits = |voters: usize| {
            let at_step = |votes: usize| self.count(255 * votes / voters, (255 * votes + voters / 2) / voters);
            (0..=voters).map(at_step).sum::<u64>() == self.count(0, 255)
                && (0..=100 * voters / 255).all(|votes| at_step(votes) > 0)
        };
        self.counts[100] == 0 && (2..=VOTERS_MAX).any(fits)
    }

    /// Whether it could be percent but for flags, their resampled rims, damaged pixels or an overshoot. A small object
    /// on unsure ground has the same bytes as such a flag, so it must state its scale too.
    fn has_only_strays_above_100(&self) -> bool {
        let [before, below, above] = [81, 91, 101].map(|least| self.count(least, least + 9));
        // A probability out of 255 passes through 100 as through any other value.
        let breaks_off = below >= 4 * PIXELS_MIN
            && self.distinct(91, 100) >= 8
            && (self.distinct(101, 110) <= 2 || (below >= 4 * above && below * below >= 2 * before * above));
        let beyond = self.count(101, 255);
        let is_unsure = UNSURE_ONE_IN * self.count(51, 100) >= self.count(0, 255);
        let are_few = (self.piles_up() || beyond < if is_unsure { OBJECT_PIXELS_MIN } else { PIXELS_MIN })
            && STRAYS_ONE_IN * beyond.saturating_sub(1) + PIXELS_MIN <= self.count(51, 100);
        breaks_off || (self.is_in_percent && !self.has_many_high_values()) || (are_few && !self.holds_votes())
    }
}

impl Tally for OneByte {
    fn add(&mut self, pixel: &[f32]) {
        self.counts[usize::from(pixel[0] as u8)] += 1;
        self.patches.add(pixel[0] as u8);
    }

    fn add_hole(&mut self, _: &[f32]) {
        self.patches.interrupt();
    }

    fn end_row(&mut self) {
        self.patches.interrupt();
    }

    /// The bytes of a rare class thin out towards their greatest. Percent pile up below 100, and end there, but for flags.
    fn verdict(&self) -> Verdict {
        let count = |least: usize, most: usize| self.count(least, most);
        if self.has_a_scale || (self.is_out_of_255() && self.has_many_high_values()) {
            Verdict::Sound
        } else if self.is_out_of_255() {
            Verdict::Open
        } else if self.is_in_percent && count(1, 100) > 0 {
            Verdict::Mistaken(Mistake::Percent)
        } else if self.patches.are_classes(&self.counts) {
            Verdict::Mistaken(Mistake::LabelsAsProbability)
        } else if self.piles_up() {
            Verdict::Mistaken(Mistake::Percent)
        } else if count(1, 1) > 0 && count(2, 254) == 0 && count(255, 255) < count(1, 1) {
            Verdict::Mistaken(Mistake::ZerosAndOnes)
        } else if self.may_hold_codes && count(1, 127) > 0 {
            Verdict::Mistaken(Mistake::CodesAsProbability)
        } else if count(if count(251, 254) > 0 { 5 } else { 2 }, 100) > 0 {
            // A very sure network has only the few bytes at either end.
            Verdict::Mistaken(Mistake::NoScale)
        } else {
            Verdict::Open
        }
    }
}

/// Pixels that hold a usual nodata value in every band. They are only noticed, and never searched for.
#[derive(Default)]
pub(super) struct UndeclaredNodata {
    pixels: u64,
    value: f32,
}

impl Tally for UndeclaredNodata {
    fn add(&mut self, pixel: &[f32]) {
        // A single band's minus infinity, which comes as the least float, only rules out its own class.
        let is_a_score = pixel == [f32::MIN];
        if !is_a_score && USUAL_NODATA.contains(&pixel[0]) && pixel.iter().all(|&it| it == pixel[0]) {
            (self.pixels, self.value) = (self.pixels + 1, pixel[0]);
        }
    }

    fn verdict(&self) -> Verdict {
        if self.pixels >= PIXELS_MIN {
            Verdict::Mistaken(Mistake::UndeclaredNodata(self.value))
        } else {
            Verdict::Sound
        }
    }
}
