//! Whether only some of the bands are classes. Products keep a label, a confidence, an alpha band or a second network
//! beside the probabilities. A run of bands then adds up as probabilities do, and all the bands do not.

use std::ops::Range;

use super::scores::{PIXELS_MIN, TOTALS, extremes};
use super::{Mistake, Tally, Verdict};

/// The pixels that are kept. When there are more, one in three stays, which suits no width of a square.
const KEPT_MAX: usize = 768;
const THINNING: usize = 3;

/// A sum may be off by this part of its total, besides the rounding of whole numbers.
const SLACK: f32 = 0.02;

/// A run may fail to add up in one of so many pixels. All the bands must fail in more than one of so many.
const RUN_FAILS_ONE_IN: usize = 100;
const ALL_FAIL_ONE_IN: usize = 20;

/// Whole logits with an offset can stay near a total by chance, but have a [spread](Runs::spread) of about 1.
const SPREAD_MAX: f64 = 0.02;

/// Evenly spaced pixels of a sample.
pub(super) struct Runs {
    bands: usize,
    kept: Vec<Vec<f32>>,
    previous: Vec<f32>,
    seen: usize,
    stride: usize,
}

/// Some neighbouring bands, and what they may add up to.
#[derive(Clone)]
struct Run {
    bands: Range<usize>,
    total: f32,
}

impl Run {
    fn sum(&self, pixel: &[f32]) -> f32 {
        pixel[self.bands.clone()].iter().sum()
    }

    fn adds_up(&self, pixel: &[f32]) -> bool {
        self.adds_up_with(pixel, 0.0)
    }

    /// Each whole number may have been rounded down, and each that is not 0 may have been rounded up. A floor may have
    /// `raised` the sum by so much.
    fn adds_up_with(&self, pixel: &[f32], raised: f32) -> bool {
        let (values, total) = (&pixel[self.bands.clone()], self.total);
        if values.iter().any(|&value| value < 0.0) {
            return false;
        }
        let (mut below, mut above) = (SLACK * total, SLACK * total);
        if total > 1.0 {
            below += (values.len() as f32).min(0.4 * total);
            above = above.max(values.iter().filter(|&&value| value > 0.0).count() as f32);
        }
        (total - below..=total + above.max(SLACK * total + raised)).contains(&self.sum(pixel))
    }

    /// Whether a pixel favours one of these bands without being sure of it. Sure sigmoids and flat logits add up by chance.
    fn is_telling(&self, pixel: &[f32]) -> bool {
        let [least, most] = extremes(&pixel[self.bands.clone()]);
        2.0 * least <= most && self.sum(pixel) - most >= 0.1 * self.total
    }
}

impl Runs {
    pub fn new(bands: usize) -> Runs {
        Runs { bands, kept: Vec::new(), previous: Vec::new(), seen: 0, stride: 1 }
    }

    fn rarely_fails(&self, run: &Run) -> bool {
        self.kept.iter().filter(|pixel| !run.adds_up(pixel)).nth(self.kept.len() / RUN_FAILS_ONE_IN).is_none()
    }

    /// What these bands do not fall below. People clip probabilities, or add a little, before they take logarithms.
    fn floor(&self, bands: &Range<usize>) -> f32 {
        let mut least = Vec::from_iter(self.kept.iter().map(|pixel| extremes(&pixel[bands.clone()])[0]));
        least.sort_by(f32::total_cmp);
        least.get(least.len() / RUN_FAILS_ONE_IN).map_or(0.0, |floor| floor.max(0.0))
    }

    fn all_add_up(&self) -> bool {
        let raised = self.bands as f32 * self.floor(&(0..self.bands));
        TOTALS.into_iter().any(|total| {
            let all = Run { bands: 0..self.bands, total };
            self.kept.iter().filter(|pixel| !all.adds_up_with(pixel, raised)).count()
                <= self.kept.len() / ALL_FAIL_ONE_IN
        })
    }

    /// A run with the bands beside it that stay at its floor. Those are classes that the sample lacks.
    fn with_absent_classes(&self, bands: &Range<usize>) -> Range<usize> {
        let floor = self.floor(bands);
        let is_absent = |&band: &usize| {
            let off = self.kept.iter().filter(|pixel| (pixel[band] - floor).abs() >= floor / 4.0);
            off.count() <= self.kept.len() / RUN_FAILS_ONE_IN
        };
        let before = (0..bands.start).rev().take_while(is_absent).count();
        bands.start - before..bands.end + (bands.end..self.bands).take_while(is_absent).count()
    }

    fn is_proven(&self, run: &Run) -> bool {
        let telling = Vec::from_iter(self.kept.iter().filter(|pixel| run.is_telling(pixel)));
        let failures = telling.iter().filter(|pixel| !run.adds_up(pixel)).count();
        telling.len() as u64 >= PIXELS_MIN && failures <= telling.len() / RUN_FAILS_ONE_IN
    }

    /// The variance of a run's sum, as a part of what it would be if its bands were independent. In probabilities, one
    /// class gains what another loses. A class that is missing raises it, as any other band does.
    fn spread(&self, run: &Run) -> f64 {
        let fitting = Vec::from_iter(self.kept.iter().filter(|pixel| run.adds_up(pixel)));
        let variance = |value: &dyn Fn(&[f32]) -> f32| {
            let values = || fitting.iter().map(|pixel| f64::from(value(pixel)));
            let mean = values().sum::<f64>() / fitting.len() as f64;
            values().map(|value| (value - mean) * (value - mean)).sum::<f64>()
        };
        variance(&|pixel| run.sum(pixel)) / run.bands.clone().map(|band| variance(&|pixel| pixel[band])).sum::<f64>()
    }

    /// The runs that add up. A longer run comes before those within it.
    fn adding_up(&self) -> Vec<Run> {
        let ranges = (0..self.bands).flat_map(|start| (start + 2..=self.bands).rev().map(move |end| start..end));
        let runs = ranges.flat_map(|bands| TOTALS.map(|total| Run { bands: bands.clone(), total }));
        runs.filter(|run| self.rarely_fails(run)).collect()
    }
}

impl Tally for Runs {
    fn add(&mut self, pixel: &[f32]) {
        // A flag in every band says nothing, and a flat area says it only once.
        if self.previous == pixel || pixel.iter().all(|&value| value == pixel[0]) {
            return;
        }
        pixel.clone_into(&mut self.previous);
        if self.seen.is_multiple_of(self.stride) {
            self.kept.push(pixel.to_vec());
        }
        self.seen += 1;
        if self.kept.len() > KEPT_MAX {
            self.kept = std::mem::take(&mut self.kept).into_iter().step_by(THINNING).collect();
            self.stride *= THINNING;
        }
    }

    fn verdict(&self) -> Verdict {
        if self.bands < 3 || (!self.kept.is_empty() && self.all_add_up()) {
            return Verdict::Sound;
        }
        if (self.kept.len() as u64) < PIXELS_MIN {
            return Verdict::Open;
        }
        let runs = self.adding_up();
        if runs.is_empty() {
            return Verdict::Sound;
        }
        let mut proven =
            Vec::from_iter(runs.iter().filter(|run| self.is_proven(run)).map(|run| (self.spread(run), run)));
        proven.retain(|&(spread, _)| spread <= SPREAD_MAX);
        proven.sort_by(|(spread, _), (other, _)| spread.total_cmp(other));
        let mut apart = Vec::<Range<usize>>::new();
        for (_, Run { bands, .. }) in proven {
            let is_apart = |bands: &Range<usize>| apart.iter().all(|it| it.end <= bands.start || bands.end <= it.start);
            match is_apart(bands).then(|| self.with_absent_classes(bands)).filter(is_apart) {
                Some(bands) if bands.len() == self.bands => return Verdict::Sound,
                bands => apart.extend(bands),
            }
        }
        apart.sort_by_key(|bands| bands.start);
        if apart.is_empty() { Verdict::Open } else { Verdict::Mistaken(Mistake::OtherBands(apart)) }
    }
}
