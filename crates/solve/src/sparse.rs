//! A lossless code for kept messages, in which most labels share one value.
//!
//! That value is the cap where a few labels stand out, and something lower in a blank area where most of them tie. A
//! vector is written as a common value, a count, and that many (lane, value) exceptions.

use crate::simd::{LANES, Lanes, Simd, Vector, Word, ones};

/// The most bytes that a vector of `lanes` words can take.
pub(crate) fn bytes_max<W>(lanes: usize) -> usize {
    (size_of::<W>() + 1) * lanes
}

/// A value that many of the first `lanes` words have, and the number that differ from it.
#[inline(always)]
pub(crate) fn common<S: Simd, W: Word>(vectors: &[Lanes<W>], lanes: usize) -> (W, usize) {
    let (words, mut best) = (vectors.as_flattened(), (W::ZERO, usize::MAX));
    for guess in [words[lanes - 1], words[lanes / 2], words[lanes / 3]] {
        let mut count = 0;
        for i in 0..vectors.len() {
            count += exceptions::<S, W>(vectors, i, lanes, guess).count_ones() as usize;
        }
        if count < best.1 {
            best = (guess, count);
        }
        if 2 * count <= lanes {
            break;
        }
    }
    best
}

/// Visits those of the first `lanes` words that differ from `common`.
#[inline(always)]
pub(crate) fn each_exception<S: Simd, W: Word>(
    vectors: &[Lanes<W>],
    lanes: usize,
    common: W,
    mut visit: impl FnMut(u8, W),
) {
    for i in 0..vectors.len() {
        for lane in ones(exceptions::<S, W>(vectors, i, lanes, common)) {
            visit((i * LANES + lane) as u8, vectors[i][lane]);
        }
    }
}

#[inline(always)]
fn exceptions<S: Simd, W: Word>(vectors: &[Lanes<W>], i: usize, lanes: usize, common: W) -> u16 {
    let in_use = ((1u32 << lanes.saturating_sub(i * LANES).min(LANES)) - 1) as u16;
    !W::In::<S>::load(&vectors[i]).equal(Vector::splat(common)) & in_use
}

/// Appends the first `lanes` words of `vectors`.
#[inline(always)]
pub(crate) fn write<S: Simd, W: Word>(vectors: &[Lanes<W>], lanes: usize, out: &mut Vec<u8>) {
    let (common, count) = common::<S, W>(vectors, lanes);
    out.extend_from_slice(&common.get().to_le_bytes()[..size_of::<W>()]);
    out.push(count as u8);
    each_exception::<S, W>(
        vectors,
        lanes,
        common,
        #[inline(always)]
        |lane, word| {
            out.push(lane);
            out.extend_from_slice(&word.get().to_le_bytes()[..size_of::<W>()]);
        },
    );
}

/// Reads one vector off the front of `bytes`. Lanes that were not written get the common value.
#[inline(always)]
pub(crate) fn read<W: Word>(bytes: &mut &[u8], vectors: &mut [Lanes<W>]) {
    let size = size_of::<W>();
    let word = |bytes: &[u8]| W::of(bytes[..size].iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte)));
    vectors.fill([word(bytes); LANES]);
    let (exceptions, rest) = bytes[size + 1..].split_at(bytes[size] as usize * (size + 1));
    for exception in exceptions.chunks_exact(size + 1) {
        vectors.as_flattened_mut()[exception[0] as usize] = word(&exception[1..]);
    }
    *bytes = rest;
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::simd::Portable;

    proptest! {
        #[test]
        fn what_is_written_is_read(words in prop::collection::vec(prop_oneof![Just(7), any::<u32>()], 256), lanes in 1..=256usize) {
            let vectors = &words.as_chunks().0[..lanes.div_ceil(LANES)];
            let (mut bytes, mut back) = (Vec::new(), vec![[0u32; LANES]; vectors.len()]);
            write::<Portable, u32>(vectors, lanes, &mut bytes);
            prop_assert!(bytes.len() <= bytes_max::<u32>(lanes));
            let mut rest = &bytes[..];
            read(&mut rest, &mut back);
            prop_assert_eq!((&back.as_flattened()[..lanes], rest.len()), (&words[..lanes], 0));
        }
    }
}
