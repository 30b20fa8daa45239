//! The weights that a robust region's sums are made of, as plain floats or as their logarithms.

use super::super::super::width::Score;
use seamline_model::math::{exp, ln};

use super::super::super::scores::{is_forbidden, max};
use super::Robust;

/// A term so many nats below another does not change their sum.
const REACH: f64 = 40.0;

pub(super) trait Arithmetic {
    const ZERO: f64;
    const ONE: f64;

    fn from_log(log: f64) -> f64;
    fn log(weight: f64) -> f64;
    fn plus(a: f64, b: f64) -> f64;
    fn times(a: f64, b: f64) -> f64;

    /// One less a weight of at most 1.
    fn complement(weight: f64) -> f64;

    /// For each label, the sum of the products of pairs of rows. `out` comes as zeros.
    fn sum_products<'a>(pairs: impl Iterator<Item = (&'a [f64], &'a [f64])> + Clone, out: &mut [f64]);
}

pub(super) struct Plain;

impl Arithmetic for Plain {
    const ZERO: f64 = 0.0;
    const ONE: f64 = 1.0;

    fn from_log(log: f64) -> f64 {
        exp(log)
    }

    fn log(weight: f64) -> f64 {
        ln(weight)
    }

    fn plus(a: f64, b: f64) -> f64 {
        a + b
    }

    fn times(a: f64, b: f64) -> f64 {
        a * b
    }

    fn complement(weight: f64) -> f64 {
        (1.0 - weight).max(0.0)
    }

    fn sum_products<'a>(pairs: impl Iterator<Item = (&'a [f64], &'a [f64])> + Clone, out: &mut [f64]) {
        for (one, other) in pairs {
            out.iter_mut().zip(one).zip(other).for_each(|((sum, a), b)| *sum += a * b);
        }
    }
}

pub(super) struct Logarithms;

impl Arithmetic for Logarithms {
    const ZERO: f64 = f64::NEG_INFINITY;
    const ONE: f64 = 0.0;

    fn from_log(log: f64) -> f64 {
        log
    }

    fn log(weight: f64) -> f64 {
        weight
    }

    fn plus(a: f64, b: f64) -> f64 {
        let (low, high) = (a.min(b), a.max(b));
        if low > high - REACH { high + ln(1.0 + exp(low - high)) } else { high }
    }

    fn times(a: f64, b: f64) -> f64 {
        a + b
    }

    fn complement(weight: f64) -> f64 {
        let rest = 1.0 - exp(weight);
        if rest > 0.0 { ln(rest) } else { Self::ZERO }
    }

    fn sum_products<'a>(pairs: impl Iterator<Item = (&'a [f64], &'a [f64])> + Clone, out: &mut [f64]) {
        for (one, other) in pairs.clone() {
            out.iter_mut().zip(one).zip(other).for_each(|((top, a), b)| *top = top.max(a + b));
        }
        let mut sums = vec![0.0; out.len()];
        for (one, other) in pairs {
            for (((sum, top), a), b) in sums.iter_mut().zip(&*out).zip(one).zip(other) {
                if a + b > top - REACH {
                    *sum += exp(a + b - top);
                }
            }
        }
        out.iter_mut().zip(sums).filter(|(_, sum)| *sum > 1.0).for_each(|(top, sum)| *top += ln(sum));
    }
}

/// A region at a temperature, with its members' messages.
pub(super) struct Problem<'a> {
    pub robust: &'a Robust,
    pub temperature: f64,
    pub message: &'a dyn Fn(usize) -> &'a [Score],
}

impl Problem<'_> {
    /// The region's weight if so many members lack the commonest label.
    pub fn weight<A: Arithmetic>(&self, strays: usize) -> f64 {
        let Robust { cost, cap, .. } = *self.robust;
        A::from_log(-cap.min(cost.saturating_mul(strays as Score)) as f64 / self.temperature)
    }

    /// The probability of each of the region's labels, by a member's message.
    pub fn probabilities<A: Arithmetic>(&self, member: usize) -> Vec<f64> {
        let message = (self.message)(member);
        let top = max(message);
        let log = |&score: &Score| {
            if is_forbidden(score) { f64::NEG_INFINITY } else { (score - top) as f64 / self.temperature }
        };
        let total: f64 = message.iter().map(|score| exp(log(score))).sum();
        let log_total = ln(total.max(1.0));
        let mut probabilities: Vec<f64> = message.iter().map(|score| A::from_log(log(score) - log_total)).collect();
        probabilities.resize(self.robust.labels, A::ZERO);
        probabilities
    }
}
