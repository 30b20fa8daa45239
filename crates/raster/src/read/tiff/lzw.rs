//! TIFF's LZW (section 13 of the TIFF 6.0 specification).
//!
//! Each string of the table is an earlier string and the byte that followed it, so it stands in the output already. A code is
//! therefore one copy from there. The libraries put each string together again, since they cannot count on having all the output.
//! See journal/decoding-at-the-codecs-speed.md.

const CLEAR: usize = 256;
const END: usize = 257;
const FIRST_STRING: usize = 258;
const CODE_BITS_MIN: u32 = 9;
const CODE_BITS_MAX: u32 = 12;
const CODES: usize = 1 << CODE_BITS_MAX;

/// A copy of a fixed length needs no call and no loop. What it writes beyond its string is written over.
const SHORT_BYTES: usize = 32;

/// Gives how much of `into` it has filled, unless the codes are damaged or stand for more than that.
pub(super) fn decode(packed: &[u8], into: &mut [u8]) -> Option<usize> {
    // The start and the length of each string in the output.
    let mut table = [(0u32, 0u32); CODES];
    u32::try_from(into.len()).ok()?;
    let (mut next_code, mut bits, mut bit, mut filled, mut last_length) = (FIRST_STRING, CODE_BITS_MIN, 0, 0, 0);
    while bit + bits as usize <= 8 * packed.len() {
        let code = (word_at(packed, bit / 8) << (bit % 8) >> (u32::BITS - bits)) as usize % CODES;
        bit += bits as usize;
        if code == CLEAR {
            (next_code, bits, last_length) = (FIRST_STRING, CODE_BITS_MIN, 0);
            continue;
        } else if code == END {
            break;
        }
        if last_length > 0 && next_code < CODES {
            table[next_code] = ((filled - last_length) as u32, last_length as u32 + 1);
            next_code += 1;
            // TIFF's codes widen one string before they must.
            bits += u32::from(next_code + 1 == 1 << bits && bits < CODE_BITS_MAX);
        }
        if code < CLEAR {
            *into.get_mut(filled)? = code as u8;
            (filled, last_length) = (filled + 1, 1);
            continue;
        }
        let (start, length) = Some(table[code]).filter(|_| code < next_code)?;
        let (start, length) = (start as usize, length as usize);
        if length <= SHORT_BYTES && filled + SHORT_BYTES <= into.len() {
            into.copy_within(start..start + SHORT_BYTES, filled);
        } else if filled + length <= into.len() {
            into.copy_within(start..start + length, filled);
        } else {
            return None;
        }
        // The newest string ends with its own first byte, which was not there to be copied.
        if start + length > filled {
            into[filled + length - 1] = into[start];
        }
        (filled, last_length) = (filled + length, length);
    }
    Some(filled)
}

/// The next four bytes, with zeros beyond the end.
#[inline(always)]
fn word_at(bytes: &[u8], first: usize) -> u32 {
    let padded = || std::array::from_fn(|i| bytes.get(first + i).copied().unwrap_or(0));
    u32::from_be_bytes(bytes[first..].first_chunk().copied().unwrap_or_else(padded))
}

#[cfg(test)]
mod tests {
    use tiff_core::Compression;

    use super::*;

    #[test]
    fn it_undoes_the_librarys_encoder_and_outlives_any_damage() {
        for (seed, (length, values, run)) in
            (0u8..).zip([(1, 1, 1), (70_000, 1, 1), (90_000, 2, 1), (90_000, 255, 1), (400_000, 9, 61)])
        {
            let mut noise = vec![0; length];
            blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut noise);
            let plain = Vec::from_iter((0..length).map(|i| noise[i / run] % values));
            let mut packed = tiff_writer::compress::compress(&plain, Compression::Lzw, 0).unwrap();
            let mut found = vec![0; length];
            assert!(decode(&packed, &mut found) == Some(length) && found == plain);
            assert_eq!(decode(&packed, &mut found[1..]), None);
            for (trial, &byte) in noise.iter().enumerate().take(40) {
                let at = trial * 7919 % packed.len();
                packed[at] ^= byte;
                assert!(decode(&packed, &mut found).is_none_or(|filled| filled <= length));
                packed[at] ^= byte;
            }
        }
    }
}
