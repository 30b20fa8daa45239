//! What tiles add up for the controller: whole numbers, so that the order of adding changes no bit.

use bytes::Bytes;
use seamline_model::codec::Codec;
use seamline_model::controller::Sum;

/// Each number is a whole multiple of the inverse of this. Totals up to 8e12 fit, whatever the sums on the way.
const STEPS: f64 = (1u64 << 20) as f64;
const HEAD: usize = 5;

/// A number in fixed point. Adding these is exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exact(i64);

impl Exact {
    /// Rounds a number and adds it. What is not a number counts as the greatest, so that it cannot pass unseen.
    #[inline]
    pub fn add(&mut self, value: f64) {
        let steps = if value.is_nan() { i64::MAX / 3 } else { (value * STEPS + 0.5f64.copysign(value)) as i64 };
        self.0 = self.0.wrapping_add(steps);
    }

    /// Adds another such number.
    pub fn merge(&mut self, other: Exact) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// The sum so far.
    pub fn get(self) -> f64 {
        self.0 as f64 / STEPS
    }
}

/// Some tiles' part of one round, at that round's weights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    /// The difference between the two inferences.
    pub loss: Exact,
    /// How far neighbouring beliefs disagree, summed over the variables.
    pub disagreement: Exact,
    /// The number of those variables.
    pub variables: u64,
    /// The bytes of all borders.
    pub border_bytes: u64,
    /// The loss's derivative by each weight, with the messages fixed.
    pub gradient: Vec<Exact>,
    /// Whatever the [`Metric`](super::Metric) wants to know.
    pub curvature: Vec<Exact>,
}

impl Sums {
    /// Nothing yet, with room for so many weights and curvatures.
    pub fn zero(weights: usize, curvatures: usize) -> Sums {
        let zeros = |count| vec![Exact::default(); count];
        Sums { gradient: zeros(weights), curvature: zeros(curvatures), ..Sums::default() }
    }

    /// What so many times these tiles would have sent, but for the bytes of their borders.
    pub fn times(&self, factor: u32) -> Sums {
        let times = |sum: &Exact| Exact(sum.0.saturating_mul(factor.into()));
        Sums {
            loss: times(&self.loss),
            disagreement: times(&self.disagreement),
            variables: self.variables * u64::from(factor),
            border_bytes: self.border_bytes,
            gradient: self.gradient.iter().map(times).collect(),
            curvature: self.curvature.iter().map(times).collect(),
        }
    }

    /// The length of the encoding.
    pub fn bytes(weights: usize, curvatures: usize) -> u64 {
        8 * (HEAD + weights + curvatures) as u64
    }
}

impl Sum for Sums {
    fn merge(mut self, mut other: Sums) -> Sums {
        if self.gradient.is_empty() {
            std::mem::swap(&mut self, &mut other);
        }
        self.loss.merge(other.loss);
        self.disagreement.merge(other.disagreement);
        self.variables += other.variables;
        self.border_bytes += other.border_bytes;
        self.gradient.iter_mut().zip(other.gradient).for_each(|(sum, part)| sum.merge(part));
        self.curvature.iter_mut().zip(other.curvature).for_each(|(sum, part)| sum.merge(part));
        self
    }
}

/// Sums are merged often, so each number is simply its eight bytes.
impl Codec for Sums {
    fn into_bytes(self) -> Bytes {
        if self == Sums::default() {
            return Bytes::new();
        }
        let counts = [self.variables, self.border_bytes, self.gradient.len() as u64].map(|count| Exact(count as i64));
        let numbers = [&[self.loss, self.disagreement][..], &counts, &self.gradient, &self.curvature].concat();
        numbers.into_iter().map(|number| number.0.to_le_bytes()).collect::<Vec<_>>().into_flattened().into()
    }

    fn from_bytes(bytes: &[u8]) -> Sums {
        let mut numbers = bytes.as_chunks().0.iter().map(|&bytes| Exact(i64::from_le_bytes(bytes)));
        let [loss, disagreement, variables, border_bytes, weights] =
            [(); HEAD].map(|()| numbers.next().unwrap_or_default());
        let gradient = numbers.by_ref().take(weights.0 as usize).collect();
        let variables = variables.0 as u64;
        let border_bytes = border_bytes.0 as u64;
        Sums { loss, disagreement, variables, border_bytes, gradient, curvature: numbers.collect() }
    }
}
