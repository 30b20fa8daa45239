//! Sixteen unsigned integers at a time, on whichever instructions this processor has.
//!
//! A kernel is written once, generic over a [`Simd`], and [`vectorised!`] picks the copy to run. All arithmetic is
//! exact, so every copy gives the same bits.

mod prefetch;
mod vectors;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::borrow::Cow;
use std::fmt;
use std::ops::{Add, Mul, Sub};

pub(crate) use fearless_simd::{i16x32 as ScoresIn, u16x16 as Narrow, u32x16 as Wide};
pub(crate) use prefetch::{Prefetch, prefetch};
#[cfg(test)]
pub(crate) use seamline_model::simd::Plain;
pub(crate) use seamline_model::simd::Simd;
pub(crate) use seamline_model::{Isa, vectorised};

/// The lanes of one vector.
pub(crate) const LANES: usize = 16;

/// One vector in memory.
pub(crate) type Lanes<W> = [W; LANES];

/// The scores in one chunk.
pub(crate) const CHUNK: usize = 2 * LANES;

/// One [`ScoreVector`] in memory.
pub(crate) type Chunk = [i16; CHUNK];

/// The integer that messages are held in: `u16` where the edge costs leave room for fractions, else `u32`.
pub(crate) trait Word:
    Copy
    + Default
    + Ord
    + fmt::Debug
    + Send
    + Sync
    + Into<u32>
    + Into<i64>
    + 'static
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
{
    /// The register that holds [`LANES`] of these.
    type In<S: Simd>: Vector<Self>;
    const ZERO: Self;
    const MAX: Self;

    /// The low bits of a value that is known to fit.
    fn of(value: u32) -> Self;

    /// The same words in 32 bits.
    fn widened(words: &[Self]) -> Cow<'_, [u32]> {
        words.iter().map(|word| word.get()).collect()
    }

    #[inline(always)]
    fn get(self) -> u32 {
        self.into()
    }

    #[inline(always)]
    fn wide(self) -> i64 {
        self.into()
    }
}

impl Word for u16 {
    type In<S: Simd> = Narrow<S>;
    const ZERO: u16 = 0;
    const MAX: u16 = u16::MAX;

    #[inline(always)]
    fn of(value: u32) -> u16 {
        debug_assert!(value <= u32::from(u16::MAX));
        value as u16
    }
}

impl Word for u32 {
    type In<S: Simd> = Wide<S>;
    const ZERO: u32 = 0;
    const MAX: u32 = u32::MAX;

    #[inline(always)]
    fn of(value: u32) -> u32 {
        value
    }

    fn widened(words: &[u32]) -> Cow<'_, [u32]> {
        words.into()
    }
}

/// [`LANES`] words in registers. Sums, differences and products wrap.
pub(crate) trait Vector<W: Copy>: Copy {
    fn load(lanes: &Lanes<W>) -> Self;
    fn widen(lanes: &Lanes<u16>) -> Self;
    fn lanes(self) -> Lanes<W>;
    fn splat(word: W) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    /// Half of each sum, rounding up. The sum does not wrap.
    #[inline(always)]
    fn mean(self, other: Self) -> Self {
        self.or(other).sub(self.xor(other).half())
    }
    /// Each lane halved, rounding down.
    #[inline(always)]
    fn half(self) -> Self {
        self.halved(1)
    }
    /// Each lane halved so many times.
    fn halved(self, times: u32) -> Self;
    /// The least lane.
    fn least(self) -> W;
    /// Bit `i` says whether lane `i` equals that of `other`.
    fn equal(self, other: Self) -> u16;
    /// Bit `i` says whether lane `i` is less than that of `other`.
    #[inline(always)]
    fn below(self, other: Self) -> u16 {
        !self.min(other).equal(other)
    }

    /// For each of `K` lists of equally many vectors: the words at the `sources`.
    #[inline(always)]
    fn gather<const K: usize>(sources: &Sources, lists: [&[Lanes<W>]; K]) -> [Self; K] {
        let mut gathered = [Self::load(&lists[0][0]); K];
        for (gathered, list) in gathered.iter_mut().zip(lists) {
            *gathered = Self::load(&sources.gather(list));
        }
        gathered
    }
}

/// For each lane of a vector, a place among the words of some others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sources {
    places: Lanes<u16>,
    /// A bit for each run of eight words that may have one of the places.
    eights: u32,
}

impl Sources {
    #[inline(always)]
    pub fn new(places: Lanes<u8>, vectors: usize) -> Sources {
        let eights = match vectors {
            ..=2 => (1 << (2 * vectors)) - 1,
            _ => places.iter().fold(0, |eights, place| eights | 1 << (place / 8)),
        };
        Sources { places: places.map(u16::from), eights }
    }

    /// The plain twin of [`Vector::gather`].
    #[inline(always)]
    fn gather<W: Copy>(&self, vectors: &[Lanes<W>]) -> Lanes<W> {
        self.places.map(|place| vectors.as_flattened()[usize::from(place)])
    }
}

/// [`CHUNK`] signed scores in registers. Sums wrap.
pub(crate) trait ScoreVector: Copy {
    fn load(chunk: &Chunk) -> Self;
    fn chunk(self) -> Chunk;
    fn splat(score: i16) -> Self;
    fn add(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    /// The greatest lane.
    fn greatest(self) -> i16;
}

/// The positions of the ones in a mask, lowest first.
#[inline(always)]
pub(crate) fn ones(mask: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut mask = mask.into();
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        lane
    })
}

/// Whether jobs commonly run on these instructions. An x86 processor without AVX2 is too rare to get unrolled kernels.
pub(crate) const fn is_usual<S: Simd>() -> bool {
    !(S::PLAIN || (cfg!(target_arch = "x86_64") && matches!(S::LEVEL, seamline_model::Level::Portable)))
}

/// The same, and with narrow words. Wide ones have few labels in play, or else few jobs.
pub(crate) const fn is_hot<S: Simd, W>() -> bool {
    is_usual::<S>() && size_of::<W>() == size_of::<u16>()
}

/// A `match` whose arms are copies of a kernel, each in a function of its own. A copy takes about a second to compile, so
/// it is made only where the condition of its group holds.
macro_rules! copies {
    ($S:ident, match $value:expr, $(if $is_made:expr => { $($pattern:pat => $copy:expr,)* })*) => {
        'chosen: {
            $(if const { $is_made } {$(
                #[allow(irrefutable_let_patterns, reason = "the last copy takes anything")]
                if let $pattern = $value {
                    break 'chosen $S::apart(#[inline(always)] move || $copy);
                }
            )*})*
            unreachable!("the last copy takes anything")
        }
    };
}
pub(crate) use copies;

/// `sized!(n, [1, 2] => expression)` has a copy of the expression for each of those values of `n`, in which it is a
/// constant, and one for all others. Loops over `n` vectors are then unrolled, and their indices proven.
macro_rules! sized {
    ($n:ident, [$($size:literal),*] => $body:expr) => {
        match $n {
            $($size => {
                let $n = $size;
                $body
            })*
            _ => $body,
        }
    };
}
pub(crate) use sized;

/// The least word in some vectors.
#[inline(always)]
pub(crate) fn least<S: Simd, W: Word>(vectors: &[Lanes<W>]) -> W {
    let mut least = W::In::<S>::splat(W::MAX);
    for lanes in vectors {
        least = least.min(Vector::load(lanes));
    }
    least.least()
}

/// The first lane of some vectors that holds `word`, which one must.
#[inline(always)]
pub(crate) fn find<S: Simd, W: Word>(vectors: &[Lanes<W>], word: W) -> usize {
    // Four vectors to a branch, since which of them has it cannot be predicted.
    for (i, four) in vectors.chunks(4).enumerate() {
        let mut mask = 0;
        for (j, lanes) in four.iter().enumerate() {
            mask |= u64::from(W::In::<S>::load(lanes).equal(Vector::splat(word))) << (j * LANES);
        }
        if mask != 0 {
            return 4 * i * LANES + mask.trailing_zeros() as usize;
        }
    }
    unreachable!("the word was taken from these vectors")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn everything<S: Simd, W: Word>(a: Lanes<W>, b: Lanes<W>, c: Lanes<u16>) -> (Vec<Lanes<W>>, W, [u16; 2]) {
        let (x, y) = (W::In::<S>::load(&a), W::In::<S>::load(&b));
        let mut vectors = vec![x.add(y), x.sub(y), x.mul(y), x.min(y), x.or(y), x.xor(y), x.mean(y), x.halved(5)];
        vectors.push(Vector::widen(&c));
        let sources = [a, b, x.half().lanes(), y.half().lanes(), x.add(y).lanes()];
        for count in 1..=sources.len() {
            let places = c.map(|word| word as u8 % (count * LANES) as u8);
            let lists = [&sources[..count], &sources[sources.len() - count..]];
            vectors.extend(W::In::<S>::gather(&Sources::new(places, count), lists));
        }
        (vectors.into_iter().map(Vector::lanes).collect(), x.least(), [x.min(y).equal(x), x.min(y).below(x)])
    }

    proptest! {
        #[test]
        fn every_instruction_set_equals_the_plain_one(a: Lanes<u16>, b: Lanes<u16>, c: Lanes<u32>, d: Lanes<u32>) {
            for isa in Isa::available() {
                prop_assert_eq!(vectorised!(isa, S => everything::<S, _>(a, b, a)), everything::<Plain, _>(a, b, a));
                prop_assert_eq!(vectorised!(isa, S => everything::<S, _>(c, d, a)), everything::<Plain, _>(c, d, a));
            }
        }
    }
}
