//! Vectors as arrays: the definition of each operation, and the code for processors other than x86-64.

use std::array::from_fn;

use super::{CHUNK, Chunk, LANES, Lanes, ScoreVector, Simd, Vector};

/// No instructions but the target's own.
pub(crate) struct Portable;

impl Simd for Portable {
    type Narrow = Lanes<u16>;
    type Wide = Lanes<u32>;
    type Scores = Chunk;
}

macro_rules! lanewise {
    ($($name:ident = $operation:path),*) => {$(
        #[inline(always)]
        fn $name(self, other: Self) -> Self {
            from_fn(|i| $operation(self[i], other[i]))
        }
    )*};
}

macro_rules! array_vector {
    ($word:ident) => {
        impl Vector<$word> for Lanes<$word> {
            lanewise!(add = $word::wrapping_add, sub = $word::wrapping_sub, mul = $word::wrapping_mul);
            lanewise!(min = Ord::min, or = std::ops::BitOr::bitor, xor = std::ops::BitXor::bitxor);

            #[inline(always)]
            fn load(lanes: &Self) -> Self {
                *lanes
            }

            #[inline(always)]
            fn widen(lanes: &Lanes<u16>) -> Self {
                from_fn(|i| lanes[i].into())
            }

            #[inline(always)]
            fn lanes(self) -> Self {
                self
            }

            #[inline(always)]
            fn splat(word: $word) -> Self {
                [word; LANES]
            }

            #[inline(always)]
            fn half(self) -> Self {
                from_fn(|i| self[i] >> 1)
            }

            #[inline(always)]
            fn halved(self, times: u32) -> Self {
                from_fn(|i| self[i] >> times)
            }

            #[inline(always)]
            fn least(self) -> $word {
                self.iter().fold($word::MAX, |least, &word| least.min(word))
            }

            #[inline(always)]
            fn equal(self, other: Self) -> u16 {
                (0..LANES).fold(0, |mask, i| mask | u16::from(self[i] == other[i]) << i)
            }
        }
    };
}

array_vector!(u16);
array_vector!(u32);

impl ScoreVector for Chunk {
    lanewise!(add = i16::wrapping_add, min = Ord::min, max = Ord::max);

    #[inline(always)]
    fn load(chunk: &Self) -> Self {
        *chunk
    }

    #[inline(always)]
    fn chunk(self) -> Self {
        self
    }

    #[inline(always)]
    fn splat(score: i16) -> Self {
        [score; CHUNK]
    }

    #[inline(always)]
    fn greatest(self) -> i16 {
        self.iter().fold(i16::MIN, |greatest, &score| greatest.max(score))
    }
}
