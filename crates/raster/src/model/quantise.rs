//! Values to 16-bit scores that keep their own size, by one rule that looks at nothing but the pixel itself.
//!
//! Scores are rounded up, so that a bound holds for the scores as they were given.
//!
//! The scale is fixed beforehand, since to survey a huge raster would take as long as to label it. A pixel that does
//! not fit is moved as a whole until its best class does, and what still lies below the range is raised to its floor.
//! That changes no choice, since a class at the floor is out of reach. It changes every labeling's score by one
//! [offset](Quantiser::offset), which reports add back.

use seamline_model::math::ln_f32;
use seamline_model::{Isa, out_of_reach};

use super::ScoreKind;

/// The score of what is ruled out. The one below it marks a hole.
pub(super) const FLOOR: i16 = i16::MIN + 1;

/// A sum of floats may overshoot 1 by this much.
const PROBABILITY_MAX: f32 = 1.001;

/// In an integer type, 0 stands for anything up to a half.
const WHOLE_ZERO: f32 = 0.25;

pub(super) struct Quantiser {
    pub kind: ScoreKind,
    pub is_whole: bool,
    pub has_holes: bool,
    /// A lower probability counts as this one. Unless that is 0, none rules its class out.
    pub least_probability: f32,
    /// In a nat.
    pub steps: f32,
    pub edge_cost_max: u32,
    /// 0 for a labeling.
    pub temperature: f64,
    pub isa: Isa,
}

impl Quantiser {
    /// The steps by which a class must lie below the best if it is to have no chance.
    fn reach(&self) -> f64 {
        out_of_reach(self.edge_cost_max.into(), self.temperature * f64::from(self.steps))
    }

    /// The least score that leaves a class at the floor without a chance, and some more.
    fn above_floor(&self) -> i32 {
        const MARGIN: f64 = 8192.0;
        (f64::from(FLOOR) + self.reach().max(4.0 * f64::from(self.edge_cost_max) + MARGIN)).min(i16::MAX.into()) as i32
    }

    /// Fills the scores of some pixels, and says whether one was moved, or else which pixel holds what value that is no
    /// probability, or is a logit that has a chance and lies below the range.
    pub fn row(&self, values: &[f32], valid: &[bool], scores: &mut [i16]) -> Result<bool, (usize, f32)> {
        self.isa.run(
            #[inline(always)]
            || if self.clamp_all(values, scores) { Ok(false) } else { self.mend(values, valid, scores) },
        )
    }

    /// To clamp a class that is ruled out was right, so long as the pixel's best class is well within the range.
    #[inline(always)]
    fn mend(&self, values: &[f32], valid: &[bool], scores: &mut [i16]) -> Result<bool, (usize, f32)> {
        let mut has_moved = false;
        let (labels, well_within) = (values.len() / valid.len(), self.above_floor() + 1..i16::MAX.into());
        let pixels = values.chunks_exact(labels).zip(scores.chunks_exact_mut(labels)).enumerate();
        for (x, (values, scores)) in pixels.filter(|&(x, _)| valid[x]) {
            if let Some(&wrong) = values.iter().find(|&&value| !self.allows(value)) {
                return Err((x, wrong));
            }
            if !well_within.contains(&scores.iter().fold(i16::MIN, |best, &score| best.max(score)).into()) {
                if let Some(lost) = self.lost(values) {
                    return Err((x, lost));
                }
                self.fit(values, scores);
                has_moved |= self.offset(values) != 0.0;
            }
        }
        Ok(has_moved)
    }

    /// A whole logit that the range cannot hold, although its class has a chance.
    fn lost(&self, values: &[f32]) -> Option<f32> {
        let (best, range) = (self.best_and_moved(values).0, f64::from(u16::MAX));
        let is_lost = |&value: &f32| (range + 1.0..self.reach()).contains(&(best - f64::from(value)));
        values.iter().copied().find(is_lost).filter(|_| self.is_whole && self.kind == ScoreKind::Logits)
    }

    #[inline(always)]
    pub fn allows(&self, value: f32) -> bool {
        self.kind == ScoreKind::Logits || (value >= 0.0) & (self.is_whole | (value <= PROBABILITY_MAX))
    }

    pub fn logit(&self, value: f32) -> f32 {
        if self.kind == ScoreKind::Logits { value } else { self.log_of(value) }
    }

    /// The logit of a probability.
    #[inline(always)]
    pub fn log_of(&self, probability: f32) -> f32 {
        let probability =
            if probability < self.least_probability && !self.is_whole { self.least_probability } else { probability };
        let log = ln_of_any(if self.is_whole & (probability == 0.0) { WHOLE_ZERO } else { probability });
        if !self.is_whole & (probability == 0.0) { f32::MIN } else { log }
    }

    #[inline(always)]
    fn log(&self, probability: f32) -> f32 {
        ln_of_any(if self.is_whole & (probability == 0.0) { WHOLE_ZERO } else { probability }) * self.steps
    }

    #[inline(always)]
    fn floor(&self) -> f32 {
        if self.has_holes { FLOOR } else { i16::MIN }.into()
    }

    /// The fast way, which clamps each value by itself. It says whether all of them were allowed and fitted.
    #[inline(always)]
    fn clamp_all(&self, values: &[f32], scores: &mut [i16]) -> bool {
        let floor = self.floor();
        // The bits in which clamping has changed some value. Unlike a flag, these stay in vectors as wide as the floats.
        let mut changed = 0;
        let mut store = |score: &mut i16, steps: f32| {
            let raised = if steps > floor { steps } else { floor };
            let clamped = if raised < i16::MAX.into() { raised } else { i16::MAX.into() };
            changed |= clamped.to_bits() ^ steps.to_bits();
            *score = round_up(clamped);
        };
        let pairs = scores.iter_mut().zip(values);
        match self.kind {
            ScoreKind::Logits => pairs.for_each(|(score, &value)| store(score, value * self.steps)),
            ScoreKind::Probabilities => pairs
                .for_each(|(score, &value)| store(score, if self.allows(value) { self.log(value) } else { f32::NAN })),
        }
        changed == 0
    }

    pub fn in_steps(&self, values: &[f32]) -> impl Iterator<Item = f64> {
        values.iter().map(|&value| match self.kind {
            ScoreKind::Logits => f64::from(value) * f64::from(self.steps),
            ScoreKind::Probabilities => self.log(value).into(),
        })
    }

    /// A pixel's best score in steps, and what the rule moves it to.
    fn best_and_moved(&self, values: &[f32]) -> (f64, f64) {
        let (least, best) =
            self.in_steps(values).fold((f64::MAX, f64::MIN), |(least, best), it| (least.min(it), best.max(it)));
        let (floor, ceiling) = (f64::from(self.floor()), f64::from(i16::MAX));
        let moved = if least < floor { best.max(self.above_floor().into()) } else { best }.min(ceiling);
        (best, moved)
    }

    /// The steps that the rule takes off each of a pixel's scores, rounded up.
    pub fn offset(&self, values: &[f32]) -> f64 {
        let (best, moved) = self.best_and_moved(values);
        (best - moved).ceil()
    }

    /// The rule, for one pixel.
    fn fit(&self, values: &[f32], scores: &mut [i16]) {
        let ((best, moved), floor) = (self.best_and_moved(values), f64::from(self.floor()));
        for (score, steps) in scores.iter_mut().zip(self.in_steps(values)) {
            *score = round_up(if moved == best { steps } else { steps - best + moved }.max(floor) as f32);
        }
    }
}

/// The logarithm of a float that may be subnormal, as the softmax of logits is that lie over 87 nats apart.
#[inline(always)]
fn ln_of_any(value: f32) -> f32 {
    // The bits of a subnormal float count its least steps, of 2^-149.
    const LOG_OF_LEAST: f32 = (-149.0 * std::f64::consts::LN_2) as f32;
    let is_subnormal = (value < f32::MIN_POSITIVE) & (value > 0.0);
    let log = ln_f32(if is_subnormal { value.to_bits() as i32 as f32 } else { value });
    if is_subnormal { log + LOG_OF_LEAST } else { log }
}

/// For what fits. Unlike a cast, a loop over it is vectorised.
#[inline(always)]
fn round_up(value: f32) -> i16 {
    const NO_ROOM_FOR_FRACTIONS: f32 = (3 << 22) as f32;
    let nearest = value + NO_ROOM_FOR_FRACTIONS;
    (nearest.to_bits() + u32::from(nearest - NO_ROOM_FOR_FRACTIONS < value)) as i16
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quantiser(kind: ScoreKind) -> Quantiser {
        Quantiser {
            least_probability: 0.0,
            kind,
            is_whole: false,
            has_holes: true,
            steps: 256.0,
            edge_cost_max: 512,
            temperature: 0.0,
            isa: Isa::best(),
        }
    }

    fn scores(kind: ScoreKind, values: &[f32]) -> Result<Vec<i16>, (usize, f32)> {
        let mut scores = vec![0; values.len()];
        quantiser(kind).row(values, &vec![true; values.len() / 2], &mut scores).map(|_| scores)
    }

    #[test]
    fn a_pixel_that_does_not_fit_keeps_its_differences_and_leaves_the_others_alone() {
        let fitting = [1.5, -0.001, -127.9, -127.0];
        let all = scores(ScoreKind::Logits, &[&fitting[..], &[1000.0, 999.0, -500.0, -501.0, 2.0, f32::MIN]].concat())
            .unwrap();
        assert_eq!(all[..4], scores(ScoreKind::Logits, &fitting).unwrap());
        assert_eq!(all, [384, 0, -32742, -32512, 32767, 32511, -22527, -22783, 512, FLOOR]);
    }

    #[test]
    fn the_fast_way_keeps_to_the_rule() {
        let edges =
            [f32::MIN, -500.0, -128.0, -127.997, -88.001, -87.997, -87.99, -3.3, 0.0, 127.99, 127.997, 128.0, f32::MAX];
        let values: Vec<_> = edges.iter().flat_map(|&a| edges.map(|b| [a, b])).flatten().collect();
        let mut expected = vec![0; values.len()];
        values
            .chunks(2)
            .zip(expected.chunks_mut(2))
            .for_each(|(values, scores)| quantiser(ScoreKind::Logits).fit(values, scores));
        assert_eq!(scores(ScoreKind::Logits, &values), Ok(expected));
    }

    #[test]
    fn only_probabilities_pass_for_probabilities() {
        assert_eq!(scores(ScoreKind::Probabilities, &[1.0, 0.5]), Ok(vec![0, -177]));
        assert_eq!(scores(ScoreKind::Probabilities, &[1.0, 0.0, 0.5, -0.1]), Err((1, -0.1)));
        assert_eq!(scores(ScoreKind::Probabilities, &[2.5, 0.0]), Err((0, 2.5)));
    }
}
