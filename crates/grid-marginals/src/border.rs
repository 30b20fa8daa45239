//! The bytes that cross a seam: changes to a list of numbers that both tiles hold, coded within a budget.
//!
//! The sender picks the finest power of two as a step at which its changes fit, and codes each in whole steps. What
//! that leaves out is still to be changed in the next round, so nothing is lost for good, and as inference settles the
//! step shrinks. A border without changes is empty.
//!
//! The bytes are the step's exponent and then, for each change: how many numbers on it is, its sign, and its steps.
//! Counts are in Elias's gamma code.

use bytes::Bytes;

use crate::vector::Real;

/// No change has more bits than this.
const DIGITS: usize = 30;

/// The bytes of a border besides its changes.
const OVERHEAD: usize = 3;

/// The most bytes that the changes to so many numbers can take.
pub(crate) fn bytes_max(numbers: usize) -> usize {
    OVERHEAD + numbers * 8
}

/// The exponent of the greatest power of two that is not above a number's size.
#[inline(always)]
pub(crate) fn exponent(number: f64) -> i32 {
    (number.to_bits() >> 52 & 0x7ff) as i32 - 1023
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// Codes `changes` in at most `budget` bytes, in steps no finer than `2^finest`.
pub(crate) fn encode<F: Real>(changes: &[F], budget: usize, finest: i32) -> Bytes {
    let Some(step) = choose_step(changes, budget, finest) else { return Bytes::new() };
    let (mut bits, scale, mut next) = (Writer::default(), power_of_two(-step), 0);
    bits.push(u64::from(step as u16), 16);
    for (i, change) in changes.iter().enumerate() {
        let steps = change.wide() * scale;
        if steps.abs() >= 1.0 {
            let (distance, size) = (i as u64 + 1 - next, steps.abs() as u64);
            // Even the coarsest step may not fit. The rest are then the largest changes of the next round.
            if bits.len() + 2 * (distance.ilog2() + size.ilog2()) as usize + 3 > budget.saturating_mul(8) {
                break;
            }
            bits.count(distance);
            bits.push(u64::from(steps < 0.0), 1);
            bits.count(size);
            next = i as u64 + 1;
        }
    }
    bits.finish()
}

/// Makes a border's changes. No number goes below 0.
pub(crate) fn apply<F: Real>(border: &[u8], numbers: &mut [F]) {
    let Some((step, bytes)) = border.split_first_chunk() else { return };
    let (mut bits, step, mut next) = (Reader { bytes, word: 0, held: 0 }, i16::from_le_bytes(*step), 0);
    while let Some(distance) = bits.count() {
        next += distance as usize;
        let sign = if bits.take(1) == 1 { -1.0 } else { 1.0 };
        let steps = bits.count().expect("a border of this version") as f64 + 0.5;
        let number = &mut numbers[next - 1];
        *number = F::of((number.wide() + sign * steps * power_of_two(step.into())).max(0.0));
    }
}

/// The exponent of the step, or `None` if no change is as large as the finest.
fn choose_step<F: Real>(changes: &[F], budget: usize, finest: i32) -> Option<i32> {
    let sizes_of = || changes.iter().map(|change| exponent(change.wide()));
    let top = sizes_of().max().filter(|&top| top >= finest)?;
    let depth = ((top - finest) as usize + 1).min(DIGITS);
    // Four counters for each size, since a run of equal sizes would otherwise wait for one.
    let mut sizes = [[0; 4]; DIGITS + 1];
    sizes_of().enumerate().for_each(|(i, size)| sizes[((top - size) as usize).min(depth)][i % 4] += 1);

    let (mut sent, mut bits, mut step) = (0, 0, top + 1);
    for size in &sizes[..depth] {
        // Halving the step gives each change one more digit, and lets in some new ones of one digit and a sign.
        sent += size.iter().sum::<usize>();
        bits += 2 * sent;
        // The distances take the most bits when they are all alike.
        let distances = sent as f64 * (2.0 * log2_above(changes.len() as f64 / sent as f64) + 1.0);
        if bits as f64 + distances > 8.0 * budget.saturating_sub(OVERHEAD) as f64 {
            break;
        }
        step -= 1;
    }
    Some(step.min(top))
}

/// A concave function that is at least the whole part of the binary logarithm: the chords between its powers of two.
fn log2_above(number: f64) -> f64 {
    f64::from(exponent(number)) + number / power_of_two(exponent(number)) - 1.0
}

/// Bits from the lowest of each byte up.
#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    word: u64,
    held: u32,
}

impl Writer {
    fn len(&self) -> usize {
        8 * self.bytes.len() + self.held as usize
    }

    fn push(&mut self, bits: u64, count: u32) {
        self.word |= bits << self.held;
        self.held += count;
        if self.held >= 32 {
            self.bytes.extend((self.word as u32).to_le_bytes());
            (self.word, self.held) = (self.word >> 32, self.held - 32);
        }
    }

    /// A zero for each digit after the first, a one, and those digits.
    fn count(&mut self, count: u64) {
        let digits = count.ilog2();
        self.push(1 << digits, digits + 1);
        self.push(count ^ 1 << digits, digits);
    }

    fn finish(mut self) -> Bytes {
        self.bytes.extend(&self.word.to_le_bytes()[..self.held.div_ceil(8) as usize]);
        self.bytes.into_boxed_slice().into()
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    word: u64,
    held: u32,
}

impl Reader<'_> {
    /// Holds at least 32 bits. After the end they are zeros.
    fn fill(&mut self) {
        if self.held < 32 {
            let (next, rest) = self.bytes.split_at(self.bytes.len().min(4));
            let next = next.first_chunk().copied().unwrap_or_else(|| [0, 1, 2, 3].map(|i| *next.get(i).unwrap_or(&0)));
            self.word |= u64::from(u32::from_le_bytes(next)) << self.held;
            (self.bytes, self.held) = (rest, self.held + 32);
        }
    }

    fn take(&mut self, count: u32) -> u64 {
        self.fill();
        let bits = self.word & ((1 << count) - 1);
        (self.word, self.held) = (self.word >> count, self.held - count);
        bits
    }

    /// `None` at the end.
    fn count(&mut self) -> Option<u64> {
        self.fill();
        let digits = Some(self.word.trailing_zeros()).filter(|&digits| digits < 32)?;
        self.take(digits + 1);
        Some(1 << digits | self.take(digits))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borders_keep_to_their_budget_and_add_up_to_the_target() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let (count, density, scale) = (random.usize(1..2000), random.f64(), power_of_two(random.i32(-10..40)));
            let mut draw = || if random.f64() < density { scale * random.f64() * random.f64() } else { 0.0 };
            let mut numbers: Vec<f64> = (0..count).map(|_| draw()).collect();
            let target: Vec<f64> = (0..count).map(|_| draw()).collect();
            let (budget, finest) = (8 + count / 4, exponent(scale) - 35);
            let errors = |numbers: &[f64]| target.iter().zip(numbers).map(|(to, from)| to - from).collect::<Vec<_>>();
            for _ in 0..200 {
                let border = encode(&errors(&numbers), budget, finest);
                assert!(border.len() <= budget);
                apply(&border, &mut numbers);
            }
            assert!(encode(&errors(&numbers), budget, finest).is_empty());
            assert!(errors(&numbers).iter().all(|error| error.abs() < power_of_two(finest)));
        }
    }

    #[test]
    fn equal_changes_that_do_not_all_fit_still_make_progress() {
        let mut numbers = [0.0; 1000];
        for _ in 0..400 {
            let border = encode(&numbers.map(|number| 3.0 - number), 100, -10);
            assert!(border.len() <= 100);
            apply(&border, &mut numbers);
        }
        assert!(numbers.iter().all(|number| (number - 3.0f64).abs() < 1e-3));
    }
}
