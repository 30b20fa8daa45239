//! What tiles add up for the controller: whole numbers, so that the order of adding changes no bit.

use bytes::Bytes;

/// Each number is a whole multiple of the inverse of this. Totals up to 8e12 fit, whatever the sums on the way.
const STEPS: f64 = (1u64 << 20) as f64;
const HEAD: usize = 4;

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

    /// The length of the encoding.
    pub fn bytes(weights: usize, curvatures: usize) -> u64 {
        8 * (HEAD + weights + curvatures) as u64
    }

    /// For [`Step::sums`](seamline_model::Step::sums).
    pub fn encode(&self) -> Bytes {
        let head: [i64; HEAD] = [self.loss.0, self.disagreement.0, self.variables as i64, self.border_bytes as i64];
        let rest = self.gradient.iter().chain(&self.curvature).map(|sum| sum.0);
        head.into_iter().chain(rest).map(i64::to_le_bytes).collect::<Vec<_>>().into_flattened().into()
    }

    /// For [`Program::merge`](seamline_model::Program::merge).
    pub fn merge(left: &[u8], right: &[u8]) -> Bytes {
        let (short, long) = if left.len() < right.len() { (left, right) } else { (right, left) };
        let mut total = long.to_vec();
        for (sum, part) in total.as_chunks_mut().0.iter_mut().zip(short.as_chunks().0) {
            *sum = i64::from_le_bytes(*sum).wrapping_add(i64::from_le_bytes(*part)).to_le_bytes();
        }
        total.into()
    }

    /// Reads a total for so many weights.
    pub fn decode(total: &[u8], weights: usize) -> Sums {
        let mut numbers = total.as_chunks().0.iter().map(|&bytes| Exact(i64::from_le_bytes(bytes)));
        let [loss, disagreement, variables, border_bytes] = [(); HEAD].map(|()| numbers.next().unwrap_or_default());
        let gradient = numbers.by_ref().take(weights).collect();
        let (variables, border_bytes) = (variables.0 as u64, border_bytes.0 as u64);
        Sums { loss, disagreement, variables, border_bytes, gradient, curvature: numbers.collect() }
    }
}
