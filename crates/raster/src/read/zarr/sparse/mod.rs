//! Decompresses a Zstandard frame (RFC 8878) that is nearly all zeros, in a time that depends only on the rest.
//!
//! Of 180 probabilities, about 170 are 0. The library writes those, copies them out of its window, and leaves them to be
//! searched. It still decodes the literals here, and takes any frame that is dense or unusual. See journal/a-pixels-time.md.

mod ring;
mod sequences;

use seamline_model::Isa;
use zstd::zstd_safe::{DCtx, InBuffer, OutBuffer};

use crate::read::Band;
use ring::{BLOCK_MAX, Ring};
use sequences::{Decoder, OFFSET_BITS_MAX, Sequence, first_word};

/// A frame is taken for sparse if it makes so many times its own bytes.
const RATIO_MIN: usize = 10;

const MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];

/// The kinds of block.
const RAW: u64 = 0;
const RUN: u64 = 1;
const COMPRESSED: u64 = 2;

/// All of a chunk, which has been found to be one frame of whole blocks.
pub(super) struct Frame<'a> {
    packed: &'a [u8],
    blocks: Vec<Block>,
    window: usize,
    band: usize,
    bands: usize,
}

struct Block {
    kind: u64,
    /// Of a run, and else of what lies at `start`.
    bytes: usize,
    start: usize,
}

impl<'a> Frame<'a> {
    /// `None` if it is left to the library. It should hold so many `bands`, each of `band` bytes.
    pub fn of(packed: &'a [u8], band: usize, bands: usize) -> Option<Frame<'a>> {
        let (&descriptor, mut rest) = packed.strip_prefix(MAGIC)?.split_first()?;
        let (total, is_single_segment) = (band * bands, descriptor & 0x20 != 0);
        // The low bits tell of a checksum or a dictionary.
        if descriptor & 0xf != 0 || !band.is_multiple_of(Band::LINE) || total / RATIO_MIN < packed.len() {
            return None;
        }
        let window = match is_single_segment {
            true => total as u64,
            false => rest.split_off_first().map(|&code| (8 + u64::from(code % 8)) << (7 + code / 8))?,
        };
        let size = rest.split_off(..[usize::from(is_single_segment), 2, 4, 8][usize::from(descriptor >> 6)])?;
        let is_right = size.is_empty() || first_word(size) + if size.len() == 2 { 256 } else { 0 } == total as u64;
        if !is_right || window > 1 << (OFFSET_BITS_MAX - 1) {
            return None;
        }
        let mut blocks = Vec::new();
        loop {
            let header = first_word(rest.split_off(..3)?);
            let block = Block { kind: header >> 1 & 3, bytes: header as usize >> 3, start: packed.len() - rest.len() };
            rest.split_off(..if block.kind == RUN { 1 } else { block.bytes })?;
            // The list must stay small beside the chunk.
            let is_usual = block.bytes <= BLOCK_MAX.min(window as usize) && blocks.len() <= total >> 10;
            blocks.push(is_usual.then_some(block)?);
            if header & 1 == 1 {
                return rest.is_empty().then_some(Frame { packed, blocks, window: window as usize, band, bands });
            }
        }
    }

    /// Gives `take` each band with its [marks](Band::marks). `None` if it is damaged, which may show only at its end.
    pub fn each_band(&self, isa: Isa, take: &mut dyn FnMut(&[u8], &[u8])) -> Option<()> {
        let (mut ring, mut bands_left, mut unfinished) = (Ring::new(self.band, self.bands, self.window), self.bands, 0);
        let (mut literals, mut decoder, mut room) = (Literals::new()?, Decoder::new(), [Sequence::default(); 64]);
        let mut take = |values: &[u8], marks: &[u8]| {
            bands_left = bands_left.checked_sub(1)?;
            take(values, marks);
            Some(())
        };
        for &Block { kind, bytes, start } in &self.blocks {
            unfinished = isa.run(
                #[inline(always)]
                || {
                    let limit = ring.begin_block();
                    match kind {
                        RAW => ring.push(&self.packed[start..][..bytes], limit)?,
                        RUN => ring.repeat(self.packed[start], bytes),
                        COMPRESSED => {
                            let (mut literals, their_bytes) = literals.decode(&self.packed[start..][..bytes])?;
                            let mut cursor = decoder.begin(&self.packed[..start + bytes], start + their_bytes)?;
                            loop {
                                let sequences = isa.run(
                                    #[inline(always)]
                                    || decoder.next(&mut cursor, &mut room),
                                )?;
                                if sequences.is_empty() {
                                    break;
                                }
                                ring.execute(sequences, &mut literals, limit)?;
                            }
                            ring.push(&literals[..literals.len().checked_sub(Band::LINE)?], limit)?;
                        }
                        _ => return None,
                    }
                    ring.end_block(&mut take)
                },
            )?;
        }
        (bands_left == 0 && unfinished == 0).then_some(())
    }
}

/// The library, which is given a frame whose blocks have the same literals and no sequences.
struct Literals {
    context: DCtx<'static>,
    /// What it is given next.
    packed: Vec<u8>,
    values: Vec<u8>,
}

impl Literals {
    fn new() -> Option<Literals> {
        const WINDOW_OF_A_BLOCK: u8 = 7 << 3;
        let packed = [MAGIC, &[0, WINDOW_OF_A_BLOCK]].concat();
        Some(Literals { context: DCtx::try_create()?, packed, values: vec![0; BLOCK_MAX + Band::LINE] })
    }

    /// Those of a block with a line's length more, and the bytes that they take in the block.
    fn decode(&mut self, block: &[u8]) -> Option<(&[u8], usize)> {
        let header = first_word(block);
        let field = |first: u64, bits: u64| (header >> first & ((1 << bits) - 1)) as usize;
        let (kind, format) = (header & 3, field(2, 2));
        let (count, bytes) = if kind >= COMPRESSED {
            let (header_bytes, bits) = [(3, 10), (3, 10), (4, 14), (5, 18)][format];
            (field(4, bits), header_bytes + field(4 + bits, bits))
        } else {
            let (header_bytes, count) =
                [(1, field(3, 5)), (2, field(4, 12)), (1, field(3, 5)), (3, field(4, 20))][format];
            (count, header_bytes + if kind == RUN { 1 } else { count })
        };
        self.packed.extend(&((bytes as u64 + 1) << 3 | COMPRESSED << 1).to_le_bytes()[..3]);
        self.packed.extend(block.get(..bytes)?);
        self.packed.push(0);
        let values = self.values.get_mut(..count + Band::LINE)?;
        let (mut input, mut output) = (InBuffer::around(&self.packed), OutBuffer::around(values));
        self.context.decompress_stream(&mut output, &mut input).ok()?;
        let is_whole = output.pos() == count && input.pos() == self.packed.len();
        self.packed.clear();
        is_whole.then_some((&self.values[..count + Band::LINE], bytes))
    }
}

#[cfg(test)]
mod tests {
    use zstd::zstd_safe::CParameter;

    use super::*;

    struct Lots(u64);

    impl Lots {
        fn below(&mut self, end: usize) -> usize {
            self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (self.0 >> 33) as usize % end
        }

        /// From 1 on, and about as often of each size as of the next.
        fn size(&mut self, bits: usize) -> usize {
            let most = 2 << self.below(bits);
            1 + self.below(most)
        }

        /// Stretches of zeros, noise, runs, short patterns, and copies of what came before.
        fn sample(&mut self, bytes: usize) -> Vec<u8> {
            let (zero_bits, other_bits, alphabet) = (6 + self.below(13), 3 + self.below(12), self.size(8));
            let mut values = Vec::with_capacity(bytes);
            while values.len() < bytes {
                let kind = self.below(5);
                let length = self.size(if kind == 0 { zero_bits } else { other_bits });
                let offset = self.size(if kind == 3 { 7 } else { 22 }).min(values.len());
                match kind {
                    0 => values.resize(values.len() + length, 0),
                    1 => values.resize(values.len() + length, self.below(alphabet) as u8),
                    _ if kind == 2 || offset == 0 => values.extend((0..length / 4).map(|_| self.below(alphabet) as u8)),
                    _ => (0..length).for_each(|_| values.push(values[values.len() - offset])),
                }
            }
            values.truncate(bytes);
            values
        }
    }

    fn decoded(frame: &Frame<'_>, isa: Isa) -> Option<Vec<u8>> {
        let mut all = Vec::new();
        frame.each_band(isa, &mut |values, marks| {
            assert!(values.chunks(Band::LINE).zip(marks).all(|(line, &mark)| mark > 0 || line == [0; Band::LINE]));
            all.extend_from_slice(values);
        })?;
        Some(all)
    }

    #[test]
    fn a_frame_gives_what_the_library_gives_even_if_it_is_damaged() {
        const CASES: u64 = 200;
        let mut taken = 0;
        for (seed, isa) in (0..CASES).zip(Isa::available().into_iter().cycle()) {
            let mut lots = Lots(seed);
            let (band, bands) = (lots.size(13) * Band::LINE, 2 + lots.below(14));
            let values = lots.sample(band * bands);
            let mut compressor = zstd::bulk::Compressor::new(lots.size(4) as i32 - 2).unwrap();
            compressor.set_parameter(CParameter::WindowLog(11 + lots.below(13) as u32)).unwrap();
            compressor.set_parameter(CParameter::ContentSizeFlag(lots.below(2) == 0)).unwrap();
            let packed = compressor.compress(&values).unwrap();
            let Some(frame) = Frame::of(&packed, band, bands) else { continue };
            taken += 1;
            assert!(decoded(&frame, isa) == Some(values), "seed {seed}");
            for other in [bands - 1, bands + 1] {
                assert!(
                    Frame::of(&packed, band, other).and_then(|frame| decoded(&frame, isa)).is_none(),
                    "seed {seed}"
                );
            }
            for _ in 0..8 {
                let mut damaged = packed.clone();
                damaged[lots.below(packed.len())] ^= 1 << lots.below(8);
                if let Some(values) = Frame::of(&damaged, band, bands).and_then(|frame| decoded(&frame, isa)) {
                    assert!(zstd::bulk::decompress(&damaged, values.len()).ok() == Some(values), "seed {seed}");
                }
            }
        }
        assert!(taken > CASES / 2, "only {taken} were sparse");
    }
}
