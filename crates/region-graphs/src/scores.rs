//! Arithmetic on scores that may be forbidden, at a temperature that may be 0.
//!
//! ```text
//! soft_max(t, f) = t log sum exp(f / t),   and the plain maximum at t = 0
//! ```
//!
//! At temperature 0 everything here is exact. Above it, results are rounded up to a whole unit.

use std::sync::Arc;

use super::width::{FORBIDDEN, HEADROOM, Score};
use seamline_model::graph::{Coarser, Graph, Header, SPAN_MAX};
use seamline_model::math::{exp, ln};
use seamline_model::report::Failure;

/// A number of a [`Piece`](seamline_model::graph::Piece), which has 64 bits whatever the solver's have.
pub(crate) type Entry = seamline_model::graph::Score;

/// A term this many temperatures below the largest is left out of the sum.
const REACH: f64 = 30.0;

/// The most that leaving a term out, or computing it, takes off a soft maximum, in temperatures.
pub(crate) const ERROR: f64 = 2e-13;

/// The fewest bits below the model's unit that messages have.
const FRACTION_BITS_MIN: u32 = 12;

/// The highest temperature, in the solver's units.
pub(crate) const TEMPERATURE_MAX: f64 = (1u64 << 48) as f64;

/// A residual has room for so many bits more than a message.
const RESIDUAL_BITS: u32 = 8;

/// The bits that the solver adds to a model's own.
pub(crate) fn extra_bits(fraction_bits: u32) -> u32 {
    FRACTION_BITS_MIN.saturating_sub(fraction_bits)
}

/// The most bits that it can add, if its messages are to carry all that adds up at one variable, and along a graph's
/// forbidden entries. `None` if even the model's own are too many.
pub(crate) fn spare_bits(header: &Header) -> Option<u32> {
    let along = u128::from(header.hard_span.unwrap_or(0)) << header.fraction_bits;
    (((SPAN_MAX as u128) << HEADROOM) / along.max(pull(header).into()).max(1)).checked_ilog2()
}

/// The same if they need carry only what adds up at one variable.
pub(crate) fn spare_bits_at_one(header: &Header) -> Option<u32> {
    (SPAN_MAX as u64 / pull(header).max(1)).checked_ilog2()
}

/// The greatest sum at one variable, as far as a message must carry it. Within a tile it is no message but a residual,
/// which has more room.
fn pull(header: &Header) -> u64 {
    header.couplings.pull >> if header.tiles == 1 { RESIDUAL_BITS } else { 0 }
}

/// The graph in a unit that leaves room for the sum at each variable and for a temperature, which is in the model's own
/// units, as far as it has bits to give up.
pub(crate) fn with_room(graph: Arc<dyn Graph>, temperature: f64) -> Arc<dyn Graph> {
    let header = graph.header();
    let bits_max = header.fraction_bits.saturating_sub(FRACTION_BITS_MIN);
    let fits = |&bits: &u32| {
        let heat = temperature * (1u128 << (header.fraction_bits - bits)) as f64;
        heat <= TEMPERATURE_MAX
            && u128::from((pull(header) >> bits).saturating_add(header.couplings.degree))
                < (SPAN_MAX as u128) << HEADROOM
    };
    match (0..bits_max).find(fits).unwrap_or(bits_max) {
        0 => graph,
        bits => Arc::new(Coarser::new(graph, bits)),
    }
}

/// How a job ends whose answer would rest on [clamped](seamline_model::graph::Lift::Clamp) entries.
pub(crate) fn clamped() -> Failure {
    let reason = "every labeling scores so low that it may pay some of the graph's huge entries, which cannot be rounded \
                  with these weights; write -inf for what is forbidden, and smaller numbers for what is not";
    Failure { status: "no_labeling", reason: reason.into() }
}

/// A model's score in the solver's units.
#[inline]
#[allow(clippy::useless_conversion, reason = "it is one only in 64 bits")]
pub(crate) fn widen(entry: Entry, extra_bits: u32) -> Score {
    if forbids(entry) { FORBIDDEN } else { Score::from(entry) << extra_bits }
}

/// Whether an entry is forbidden.
#[inline]
pub(crate) fn forbids(entry: Entry) -> bool {
    entry < seamline_model::graph::FORBIDDEN / 2
}

/// Whether a sum has a forbidden term.
#[inline]
pub(crate) fn is_forbidden(score: Score) -> bool {
    score < FORBIDDEN / 2
}

/// A sum that can take any number of forbidden terms.
#[inline]
pub(crate) fn add(a: Score, b: Score) -> Score {
    (a + b).max(FORBIDDEN)
}

#[inline]
pub(crate) fn max(scores: &[Score]) -> Score {
    scores.iter().fold(FORBIDDEN, |top, &score| top.max(score))
}

/// The first place of the largest score.
pub(crate) fn argmax(scores: &[Score]) -> usize {
    let top = max(scores);
    scores.iter().position(|&score| score == top).unwrap_or(0)
}

/// The places of so many of the best scores, best first.
pub(crate) fn best(scores: &[Score], count: usize) -> Vec<u32> {
    let mut best: Vec<u32> = Vec::with_capacity(count + 1);
    let mut bar = if count == 0 { Score::MAX } else { Score::MIN };
    for (place, &score) in (0..).zip(scores) {
        if score > bar {
            best.insert(best.partition_point(|&other| scores[other as usize] >= score), place);
            if best.len() >= count {
                best.truncate(count);
                bar = scores[best[count - 1] as usize];
            }
        }
    }
    best
}

/// The largest difference between two beliefs in any label.
pub(crate) fn distance(one: impl Iterator<Item = f64>, other: &[f64]) -> f64 {
    one.zip(other).fold(0.0, |most, (one, other)| (one - other).abs().max(most))
}

/// A temperature, in units of score.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Heat {
    pub temperature: f64,
    inverse: f64,
    reach: Score,
}

impl Heat {
    pub const COLD: Heat = Heat { temperature: 0.0, inverse: f64::INFINITY, reach: 0 };

    pub fn new(temperature: f64) -> Heat {
        Heat { temperature, inverse: 1.0 / temperature, reach: (REACH * temperature) as Score }
    }

    #[inline]
    pub fn is_cold(self) -> bool {
        self.temperature == 0.0
    }

    /// Whether a term so far below the maximum counts at all.
    #[inline]
    pub fn reaches(self, depth: Score) -> bool {
        depth <= self.reach
    }

    /// `exp(-depth / t)`, for a depth below the maximum.
    #[inline]
    pub fn weight(self, depth: Score) -> f64 {
        match depth {
            0 => 1.0,
            _ if self.reaches(depth) => exp(-depth as f64 * self.inverse),
            _ => 0.0,
        }
    }

    /// `t log(weight)`.
    #[inline]
    pub fn score(self, weight: f64) -> Score {
        if weight == 1.0 { 0 } else { (self.temperature * ln(weight)) as Score + Score::from(weight > 1.0) }
    }

    #[inline]
    pub fn soft_max(self, scores: &[Score]) -> Score {
        let top = max(scores);
        if self.is_cold() || is_forbidden(top) {
            return top;
        }
        top + self.score(scores.iter().map(|&score| self.weight(top - score)).sum())
    }

    /// The soft maximum of two.
    #[inline]
    pub fn join(self, a: Score, b: Score) -> Score {
        if self.is_cold() { a.max(b) } else { a.max(b) + self.score(1.0 + self.weight((a - b).abs())) }
    }

    /// The distribution that is proportional to `exp(score / t)`. All zeros if every score is forbidden.
    pub fn distribution(self, scores: &[Score]) -> impl Iterator<Item = f64> {
        let top = max(scores);
        let weight = move |&score: &Score| if is_forbidden(score) { 0.0 } else { self.weight(top - score) };
        let total: f64 = scores.iter().map(weight).sum();
        scores.iter().map(move |score| weight(score) / total.max(1.0))
    }
}
