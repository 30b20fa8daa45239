//! Deflate (RFC 1951) for an image of labels.
//!
//! A label nearly always repeats the one to its left or the one above. A general compressor searches hash chains, which
//! long runs make slow and short-sighted. This one tries only those two places: see `journal/each-pixel-once.md`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// With the widest window: RFC 1950, section 2.2.
const ZLIB_HEADER: [u8; 2] = [0x78, 0x9c];

/// Without a time or a name: RFC 1952, section 2.3.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 255];

const LENGTH_MIN: usize = 3;
const LENGTH_MAX: usize = 258;
const DISTANCE_MAX: usize = 1 << 15;
const CODE_BITS_MAX: u32 = 15;

/// The sizes of the alphabet of literals and lengths, and of that of distances.
const SYMBOLS: usize = 286;
const DISTANCES: usize = 30;
const END_OF_BLOCK: usize = 256;

/// Each block has codes of its own, and so many tokens.
const BLOCK_TOKENS: usize = 1 << 15;

/// A token below the first of these is a label. From each on, tokens count the lengths of a match with the label to the
/// left, or with the row above.
const LEFT: usize = 256;
const ABOVE: usize = 512;
const TOKENS: usize = 768;

/// Some bits, the first of them lowest.
#[derive(Clone, Copy, Default)]
struct Bits {
    value: u64,
    count: u32,
}

/// A symbol, and the bits that follow its code.
type Symbol = (usize, Bits);

struct Stream {
    bytes: Vec<u8>,
    /// Fewer than eight.
    pending: Bits,
}

/// Compresses rows of this width, in the format of gzip.
pub(super) fn gzip(labels: &[u8], width: usize) -> Vec<u8> {
    let trailer = [libdeflater::crc32(labels), labels.len() as u32].map(u32::to_le_bytes);
    deflate(labels, width, [&GZIP_HEADER, trailer.as_flattened()])
}

/// The same in that of zlib.
pub(super) fn zlib(labels: &[u8], width: usize) -> Vec<u8> {
    deflate(labels, width, [&ZLIB_HEADER, &libdeflater::adler32(labels).to_be_bytes()])
}

fn deflate(labels: &[u8], width: usize, [header, trailer]: [&[u8]; 2]) -> Vec<u8> {
    assert!((2..=DISTANCE_MAX).contains(&width), "the row above is within reach");
    let mut stream = Stream { bytes: header.into(), pending: Bits::default() };
    let (mut tokens, mut at) = (Vec::with_capacity(BLOCK_TOKENS), 0);
    loop {
        while tokens.len() < BLOCK_TOKENS && at < labels.len() {
            let (token, length) = next_token(labels, width, at);
            tokens.push(token as u16);
            at += length;
        }
        stream.put_block(&tokens, width, at == labels.len());
        tokens.clear();
        if at == labels.len() {
            break;
        }
    }
    stream.put(Bits::new(0, (8 - stream.pending.count) % 8));
    [&stream.bytes, trailer].concat()
}

/// Gives it with the number of labels that it stands for. The distance of the row above takes about as many bits as the
/// label and the length of a run, so that row is used only if it tells where two runs begin.
fn next_token(labels: &[u8], width: usize, at: usize) -> (usize, usize) {
    let left = match_length(labels, at, 1);
    let above = if left < LENGTH_MAX { match_length(labels, at, width) } else { 0 };
    if above >= LENGTH_MIN.max(left + 2) && above > left + 1 + match_length(labels, at + left + 1, 1) {
        (ABOVE + above - LENGTH_MIN, above)
    } else if left >= LENGTH_MIN {
        (LEFT + left - LENGTH_MIN, left)
    } else {
        (labels[at].into(), 1)
    }
}

/// How many labels from a place on repeat those at a distance before them, up to the longest match.
#[inline(always)]
fn match_length(labels: &[u8], at: usize, distance: usize) -> usize {
    const WORD: usize = size_of::<u128>();
    let Some(source) = at.checked_sub(distance) else { return 0 };
    let own = &labels[at..labels.len().min(at + LENGTH_MAX)];
    let ((words, rest), (earlier_words, earlier_rest)) =
        (own.as_chunks::<WORD>(), labels[source..][..own.len()].as_chunks::<WORD>());
    for (number, (word, earlier)) in words.iter().zip(earlier_words).enumerate() {
        let differences = u128::from_le_bytes(*word) ^ u128::from_le_bytes(*earlier);
        if differences != 0 {
            return WORD * number + differences.trailing_zeros() as usize / 8;
        }
    }
    WORD * words.len() + rest.iter().zip(earlier_rest).take_while(|(own, earlier)| own == earlier).count()
}

/// The tables of section 3.2.5 give `2^bits` symbols to each power of two.
fn logarithmic(number: usize, bits: u32) -> Symbol {
    let extra = number.checked_ilog2().unwrap_or(0).saturating_sub(bits);
    (((extra as usize) << bits) + (number >> extra), Bits::new(number & ((1 << extra) - 1), extra))
}

/// Those of a token's label or length, and of its distance.
fn symbols_of(token: usize, width: usize) -> (Symbol, Option<Symbol>) {
    if token < LEFT {
        return ((token, Bits::default()), None);
    }
    let (excess, distance) = if token < ABOVE { (token - LEFT, 1) } else { (token - ABOVE, width) };
    let (symbol, extra) = logarithmic(excess, 2);
    let is_longest = excess == LENGTH_MAX - LENGTH_MIN;
    let length = if is_longest { (SYMBOLS - 1, Bits::default()) } else { (END_OF_BLOCK + 1 + symbol, extra) };
    (length, Some(logarithmic(distance - 1, 1)))
}

/// The lengths of a Huffman code for two or more symbols with these counts.
fn code_lengths(counts: &[u32]) -> Vec<u32> {
    let used = (0..counts.len()).filter(|&symbol| counts[symbol] > 0);
    let mut heap = BinaryHeap::from_iter(used.map(|symbol| Reverse((counts[symbol], symbol))));
    let mut parents = vec![None; counts.len()];
    while let (Some(Reverse(one)), Some(Reverse(other))) = (heap.pop(), heap.pop()) {
        (parents[one.1], parents[other.1]) = (Some(parents.len()), Some(parents.len()));
        heap.push(Reverse((one.0 + other.0, parents.len())));
        parents.push(None);
    }
    let depth = |symbol: usize| std::iter::successors(parents[symbol], |&node| parents[node]).count() as u32;
    let lengths = Vec::from_iter((0..counts.len()).map(depth));
    if lengths.iter().all(|&length| length <= CODE_BITS_MAX) {
        return lengths;
    }
    code_lengths(&Vec::from_iter(counts.iter().map(|count| count.div_ceil(2))))
}

/// The code with these lengths, as in section 3.2.2.
fn canonical_code(lengths: &[u32]) -> Vec<Bits> {
    let (mut code, mut next) = (vec![Bits::default(); lengths.len()], 0u32);
    for length in 1..=CODE_BITS_MAX {
        for symbol in (0..lengths.len()).filter(|&symbol| lengths[symbol] == length) {
            code[symbol] = Bits::new((next.reverse_bits() >> (u32::BITS - length)) as usize, length);
            next += 1;
        }
        next <<= 1;
    }
    code
}

impl Bits {
    fn new(value: usize, count: u32) -> Bits {
        Bits { value: value as u64, count }
    }

    fn then(self, next: Bits) -> Bits {
        Bits { value: self.value | next.value << self.count, count: self.count + next.count }
    }
}

impl Stream {
    /// Takes up to 56 bits.
    #[inline(always)]
    fn put(&mut self, bits: Bits) {
        let (Bits { value, count }, length) = (self.pending.then(bits), self.bytes.len());
        self.bytes.extend_from_slice(&value.to_le_bytes());
        self.bytes.truncate(length + count as usize / 8);
        self.pending = Bits { value: value >> (count & !7), count: count % 8 };
    }

    /// Writes a block with dynamic codes, as in section 3.2.7.
    fn put_block(&mut self, tokens: &[u16], width: usize, is_last: bool) {
        let (mut of_tokens, mut of_symbols, mut of_distances) = ([0; TOKENS], [0; SYMBOLS], [0; DISTANCES]);
        tokens.iter().for_each(|&token| of_tokens[usize::from(token)] += 1);
        // Some readers refuse a code with only one symbol.
        [LEFT, ABOVE].into_iter().for_each(|token| of_tokens[token] += 1);
        of_symbols[END_OF_BLOCK] = 1;
        for (token, count) in of_tokens.into_iter().enumerate() {
            let (symbol, distance) = symbols_of(token, width);
            of_symbols[symbol.0] += count;
            distance.into_iter().for_each(|distance| of_distances[distance.0] += count);
        }
        let lengths = [&of_symbols[..], &of_distances].map(code_lengths);
        let [symbols, distances] = lengths.each_ref().map(|lengths| canonical_code(lengths));

        let head = [(is_last.into(), 1), (2, 2), (SYMBOLS - 257, 5), (DISTANCES - 1, 5), (19 - 4, 4)];
        // Each length takes four bits. The three symbols that would repeat one come first, and get no code.
        let of_lengths = [(0, 3); 3].into_iter().chain([(4, 3); 16]);
        head.into_iter().chain(of_lengths).for_each(|(value, count)| self.put(Bits::new(value, count)));
        let four_bits = canonical_code(&[4; 16]);
        lengths.concat().into_iter().for_each(|length| self.put(four_bits[length as usize]));

        let table: [Bits; TOKENS] = std::array::from_fn(|token| {
            let ((symbol, extra), distance) = symbols_of(token, width);
            let distance = distance.map(|(symbol, extra)| distances[symbol].then(extra));
            symbols[symbol].then(extra).then(distance.unwrap_or_default())
        });
        tokens.iter().for_each(|&token| self.put(table[usize::from(token)]));
        self.put(symbols[END_OF_BLOCK]);
    }
}

#[cfg(test)]
mod tests {
    use libdeflater::{CompressionLvl, Compressor, Decompressor};

    use super::*;

    /// Runs of about so many labels, whose ends now and then move from row to row.
    fn parcels(random: &mut fastrand::Rng, (rows, width): (usize, usize), run: usize, classes: u8) -> Vec<u8> {
        let mut labels = Vec::new();
        for at in 0..rows * width {
            let is_new = random.usize(..run * if at < width { 1 } else { run }) == 0;
            let is_moved =
                at < width || labels.get(at.wrapping_sub(width + 1)) != labels.get(at - width) && random.bool();
            let earlier = labels.get(at.wrapping_sub(if is_moved { 1 } else { width })).copied().filter(|_| !is_new);
            labels.push(earlier.unwrap_or_else(|| random.u8(..=classes)));
        }
        labels
    }

    fn checked_size(labels: &[u8], width: usize) -> usize {
        let (packed, mut unpacked) = (gzip(labels, width), vec![0; labels.len()]);
        assert_eq!(Decompressor::new().gzip_decompress(&packed, &mut unpacked), Ok(labels.len()));
        assert!(unpacked == labels);
        assert_eq!(Decompressor::new().zlib_decompress(&zlib(labels, width), &mut unpacked), Ok(labels.len()));
        packed.len()
    }

    #[test]
    fn another_library_reads_any_image_back() {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..400 {
            let width = if random.bool() { 2 << random.u32(..15) } else { random.usize(2..3000) };
            let (rows, run) = (random.usize(..3 + 100_000 / width), 1 << random.u32(..12));
            let classes = random.choice([0, 1, 4, 255]).unwrap();
            checked_size(&parcels(&mut random, (rows, width), run, classes), width);
        }
    }

    #[test]
    fn a_code_that_would_be_too_long_is_shortened_and_stays_complete() {
        let lengths = code_lengths(&Vec::from_iter((0..25).map(|power| 1 << power)));
        assert_eq!(lengths.iter().map(|length| 1 << (CODE_BITS_MAX - length)).sum::<u32>(), 1 << CODE_BITS_MAX);
    }

    #[test]
    fn parcels_take_fewer_bytes_than_a_general_compressor_gives_them() {
        let labels = parcels(&mut fastrand::Rng::with_seed(0), (256, 8192), 20, 179);
        let mut compressor = Compressor::new(CompressionLvl::new(5).unwrap());
        let general = compressor.gzip_compress(&labels, &mut vec![0; labels.len()]).unwrap();
        assert!(checked_size(&labels, 8192) < general);
    }
}
