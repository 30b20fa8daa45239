//! A lossless code for kept messages, in which most labels share one value.
//!
//! That value is the cap where a few labels stand out, and something lower in a flat area where most of them tie. A
//! vector is written as a common value, a count, and that many (lane, value) exceptions. Where the data
//! are smooth most repeat the one before them, which takes a bit.

use crate::simd::{LANES, Lanes, Simd, Vector, Word, ones};

/// The most bytes that a vector of `lanes` words can take, with its bit.
pub(crate) fn bytes_max<W>(lanes: usize) -> usize {
    (size_of::<W>() + 1) * lanes + 1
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
    !W::In::<S>::load(&vectors[i]).equal(Vector::splat(common)) & in_use(i, lanes)
}

/// Those of the first `lanes` words that lie in vector `i`, as a mask.
#[inline(always)]
pub(crate) fn in_use(i: usize, lanes: usize) -> u16 {
    if (i + 1) * LANES <= lanes { u16::MAX } else { (1 << lanes.saturating_sub(i * LANES)) - 1 }
}

/// Appends messages of `n` vectors each: a bit for each that says whether it repeats, and then those that do not.
#[inline(always)]
pub(crate) fn write_all<S: Simd, W: Word>(messages: &[Lanes<W>], n: usize, out: &mut Vec<u8>) {
    let (start, mut last): (_, &[Lanes<W>]) = (out.len(), &[]);
    out.resize(start + (messages.len() / n).div_ceil(8), 0);
    for (i, message) in messages.chunks_exact(n).enumerate() {
        let mut same = if i == 0 { 0 } else { u16::MAX };
        for (lanes, last) in message.iter().zip(last) {
            same &= W::In::<S>::load(lanes).equal(Vector::load(last));
        }
        if same == u16::MAX {
            out[start + i / 8] |= 1 << (i % 8);
        } else {
            write::<S, W>(message, n * LANES, out);
        }
        last = message;
    }
}

/// Reads what [`write_all`] wrote off the front of `bytes`.
#[inline(always)]
pub(crate) fn read_all<W: Word>(bytes: &mut &[u8], messages: &mut [Lanes<W>], n: usize) {
    let repeats = bytes.split_off(..(messages.len() / n).div_ceil(8)).expect("a state of this version");
    for i in 0..messages.len() / n {
        if repeats[i / 8] >> (i % 8) & 1 == 1 {
            (i * n..(i + 1) * n).for_each(|vector| messages[vector] = messages[vector - n]);
        } else {
            read(bytes, &mut messages[i * n..][..n]);
        }
    }
}

/// Appends the first `lanes` words of `vectors`.
#[inline(always)]
fn write<S: Simd, W: Word>(vectors: &[Lanes<W>], lanes: usize, out: &mut Vec<u8>) {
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
fn read<W: Word>(bytes: &mut &[u8], vectors: &mut [Lanes<W>]) {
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
    use crate::simd::Plain;

    proptest! {
        #[test]
        fn what_is_written_is_read(words in prop::collection::vec(prop_oneof![Just(7), any::<u32>()], 256), n in 1..=16usize, order in prop::collection::vec(0..2usize, 1..20)) {
            let kinds = [&words.as_chunks().0[..n], &words.as_chunks().0[16 - n..]];
            let messages: Vec<Lanes<u32>> = order.iter().flat_map(|&kind| kinds[kind]).copied().collect();
            let (mut bytes, mut back) = (Vec::new(), vec![[0; LANES]; messages.len()]);
            write_all::<Plain, u32>(&messages, n, &mut bytes);
            prop_assert!(bytes.len() <= order.len() * bytes_max::<u32>(n * LANES));
            let mut rest = &bytes[..];
            read_all(&mut rest, &mut back, n);
            prop_assert_eq!((back, rest.len()), (messages, 0));
        }
    }
}
