//! The only source of chance in a run.

use std::ops::RangeInclusive;

/// Seeded randomness.
#[derive(Clone, Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    /// The same seed gives the same throws.
    pub fn new(seed: u64) -> Dice {
        Dice(fastrand::Rng::with_seed(mix(seed)))
    }

    /// Dice of their own for one part of the world, so that its throws do not shift those of the others.
    pub fn fork(&mut self) -> Dice {
        Dice::new(self.0.u64(..))
    }

    /// Any number in the range, all equally likely.
    pub fn among(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// A number in the range with every order of magnitude equally likely: races hide at all scales.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        let least = if bits == 0 { low } else { low.max(1 << bits) };
        self.among(least..=high.min((2 << bits) - 1))
    }

    /// An index below `count`.
    pub fn below(&mut self, count: usize) -> usize {
        self.0.u64(..count as u64) as usize
    }

    /// True this many times in a hundred.
    pub fn percent(&mut self, percent: u64) -> bool {
        percent > 0 && self.0.u64(..100) < percent
    }

    /// One of the items, if there are any.
    pub fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        (!items.is_empty()).then(|| items.swap_remove(self.below(items.len())))
    }

    /// Overwrites bytes with random ones.
    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }

    /// One of a fixed list.
    pub fn one_of<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())]
    }
}

/// SplitMix64's finaliser: a bijection in which every input bit reaches every output bit.
pub fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}
