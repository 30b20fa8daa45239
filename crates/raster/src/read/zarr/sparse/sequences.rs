//! The *sequences* of a Zstandard block, each of which is some literals and then a match: RFC 8878, 3.1.1.3.2 and 4.1.

use std::hint::select_unpredictable as select;

use seamline_model::simd::prefetch_near;

/// So many bytes of literals, and then a copy of `length` bytes from `offset` bytes back.
#[derive(Clone, Copy, Default)]
pub(super) struct Sequence {
    pub literals: u32,
    pub length: u32,
    pub offset: u32,
}

/// With greater offsets, a sequence's numbers would not fit in one load.
pub(super) const OFFSET_BITS_MAX: u32 = 24;

/// What one load gives, wherever it begins in a byte.
const WORD_BITS: usize = 57;

const STATES_MAX: usize = 512;
const STATE_BITS_MAX: usize = 9 + 8 + 9;
const SYMBOLS_MAX: usize = 53;

/// How one of a sequence's three numbers is coded.
struct Code {
    least: u32,
    /// For each symbol, the bits that are added to its base. Each base lies just beyond the symbol before.
    extra_bits: &'static [u8],
    accuracy_max: u32,
    /// The predefined distribution.
    accuracy: u32,
    counts: &'static [i16],
}

/// For literals, offsets and lengths, which is their order in a block's header.
#[rustfmt::skip]
const CODES: [Code; 3] = [
    Code {
        least: 0,
        extra_bits: &[
            0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
        ],
        accuracy_max: 9,
        accuracy: 6,
        counts: &[
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1,
        ],
    },
    Code {
        least: 1,
        extra_bits: &[
            0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
        ],
        accuracy_max: 8,
        accuracy: 5,
        counts: &[1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1],
    },
    Code {
        least: 3,
        extra_bits: &[
            0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
            1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
        ],
        accuracy_max: 9,
        accuracy: 6,
        counts: &[
            1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
        ],
    },
];

#[derive(Clone, Copy, Default)]
struct State {
    base: u32,
    extra_bits: u8,
    /// So many bits are added to `next`.
    bits: u8,
    next: u16,
}

struct Table {
    states: [State; STATES_MAX],
    /// It has 2^this states, once a block has given it any.
    accuracy: Option<u32>,
}

/// What one block of a frame leaves to the next.
pub(super) struct Decoder {
    tables: [Table; 3],
    recent_offsets: [u32; 3],
}

/// Where it stands among the sequences of one block.
#[derive(Clone, Copy)]
pub(super) struct Cursor<'a> {
    /// The frame up to the block's end. The block is read backwards, and a load may reach into the headers before it.
    frame: &'a [u8],
    /// In bits: where the sequences' stream begins, and how far it has been read.
    start: usize,
    place: usize,
    states: [usize; 3],
    left: usize,
}

/// At least [`WORD_BITS`] of the bits before `place`, the last one highest.
#[inline(always)]
fn bits_before(frame: &[u8], place: usize) -> Option<u64> {
    let first = place.wrapping_sub(WORD_BITS);
    Some(u64::from_le_bytes(frame.get(first / 8..first / 8 + 8)?.try_into().ok()?) << (!first % 8))
}

/// Takes the highest bits off a word.
#[inline(always)]
fn take(word: &mut u64, bits: u8) -> u32 {
    *word = word.rotate_left(bits.into());
    (*word & !u64::MAX.wrapping_shl(bits.into())) as u32
}

/// The number in the first bytes, which are filled up with zeros.
pub(super) fn first_word(bytes: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|i| bytes.get(i).copied().unwrap_or(0));
    u64::from_le_bytes(bytes.first_chunk().copied().unwrap_or_else(padded))
}

impl Table {
    /// Takes a description of this `mode` off the front of `bytes`.
    fn read(&mut self, code: &Code, mode: u8, bytes: &mut &[u8]) -> Option<()> {
        let mut counts = [0; SYMBOLS_MAX];
        let counts = &mut counts[..code.extra_bits.len()];
        match mode {
            0 => self.build(code, code.accuracy, code.counts),
            1 => {
                *counts.get_mut(usize::from(*bytes.split_off_first()?))? = 1;
                self.build(code, 0, counts);
            }
            2 => {
                let accuracy = read_counts(bytes, code.accuracy_max, counts)?;
                self.build(code, accuracy, counts);
            }
            _ => {}
        }
        self.accuracy.map(|_| ())
    }

    /// The `counts` add up to 2^`accuracy`. One of -1 stands for a symbol that is rarer than 1, and has one state.
    fn build(&mut self, code: &Code, accuracy: u32, counts: &[i16]) {
        let (size, mut symbols) = (1 << accuracy, [0; STATES_MAX]);
        let (mut end, mut place, mut base, mut firsts) = (size, 0, code.least, [State::default(); SYMBOLS_MAX]);
        for (symbol, (&count, &extra_bits)) in counts.iter().zip(code.extra_bits).enumerate() {
            firsts[symbol] = State { base, extra_bits, bits: 0, next: count.unsigned_abs() };
            base = base.wrapping_add(1 << extra_bits);
            if count < 0 {
                end -= 1;
                symbols[end] = symbol as u8;
            }
        }
        for (symbol, &count) in counts.iter().enumerate() {
            for _ in 0..count {
                symbols[place] = symbol as u8;
                loop {
                    place = (place + size / 2 + size / 8 + 3) & (size - 1);
                    if place < end {
                        break;
                    }
                }
            }
        }
        for (state, &symbol) in self.states[..size].iter_mut().zip(&symbols) {
            let first = &mut firsts[usize::from(symbol)];
            let bits = accuracy - first.next.ilog2();
            *state = State { bits: bits as u8, next: (first.next << bits) - size as u16, ..*first };
            first.next += 1;
        }
        self.accuracy = Some(accuracy);
    }
}

/// Takes a distribution off the front of `bytes`, and returns its accuracy.
fn read_counts(bytes: &mut &[u8], accuracy_max: u32, counts: &mut [i16]) -> Option<u32> {
    let peek = |place: usize| Some((first_word(bytes.get(place / 8..)?) >> (place % 8)) as u32);
    let accuracy = Some(peek(0)? % 16 + 5).filter(|&accuracy| accuracy <= accuracy_max)?;
    let (mut left, mut place, mut symbol) = (1u32 << accuracy, 4, 0);
    while left > 0 {
        // A value lies from 0 to `left + 1`. The least ones take a bit less than the others.
        let (bits, word) = ((left + 1).ilog2(), peek(place)?);
        let (short, spare) = (word % (1 << bits), (2 << bits) - 2 - left);
        let is_long = short >= spare;
        let value = if is_long && word >> bits & 1 == 1 { short + (1 << bits) - spare } else { short };
        *counts.get_mut(symbol)? = value as i16 - 1;
        (left, place, symbol) = (left - value.abs_diff(1), place + bits as usize + usize::from(is_long), symbol + 1);
        // A count of 0 is followed by the number of further ones.
        let mut has_zeros = value == 1;
        while has_zeros {
            let zeros = peek(place)? as usize % 4;
            (place, symbol, has_zeros) = (place + 2, symbol + zeros, zeros == 3);
        }
    }
    *bytes = bytes.get(place.div_ceil(8)..)?;
    Some(accuracy)
}

impl Decoder {
    pub fn new() -> Decoder {
        let tables = [(); 3].map(|()| Table { states: [State::default(); STATES_MAX], accuracy: None });
        Decoder { tables, recent_offsets: [1, 4, 8] }
    }

    /// Begins the sequences that lie from `start` to the end of `frame`.
    pub fn begin<'a>(&mut self, frame: &'a [u8], start: usize) -> Option<Cursor<'a>> {
        let mut bytes = frame.get(start..)?;
        let mut byte = || bytes.split_off_first().map(|&byte| usize::from(byte));
        let left = match byte()? {
            first @ ..128 => first,
            255 => byte()? + (byte()? << 8) + 0x7f00,
            first => ((first - 128) << 8) + byte()?,
        };
        if left == 0 {
            return bytes.is_empty().then_some(Cursor { frame, start: 0, place: 0, states: [0; 3], left });
        }
        let modes = *bytes.split_off_first().filter(|&modes| modes % 4 == 0)?;
        for ((table, code), shift) in self.tables.iter_mut().zip(&CODES).zip([6, 4, 2]) {
            table.read(code, modes >> shift & 3, &mut bytes)?;
        }
        let mut place = 8 * (frame.len() - 1) + bytes.last()?.checked_ilog2()? as usize;
        let (mut word, mut states) = (bits_before(frame, place)?, [0; 3]);
        for (state, table) in states.iter_mut().zip(&self.tables) {
            *state = take(&mut word, table.accuracy? as u8) as usize;
            place -= table.accuracy? as usize;
        }
        Some(Cursor { frame, start: 8 * (frame.len() - bytes.len()), place, states, left })
    }

    /// The next few sequences, and none at the block's end.
    #[inline(always)]
    pub fn next<'b>(&mut self, cursor: &mut Cursor<'_>, room: &'b mut [Sequence]) -> Option<&'b [Sequence]> {
        let count = cursor.left.min(room.len());
        let (Cursor { frame, mut place, mut states, .. }, [mut first, mut second, mut third]) =
            (*cursor, self.recent_offsets);
        // The chunk has come from another core, or from memory.
        (3..8).for_each(|line| prefetch_near(frame.as_ptr().wrapping_add(place / 8).wrapping_sub(64 * line)));
        // The last sequence leads to no further states.
        let mut end = place;
        for sequence in &mut room[..count] {
            let for_literals = &self.tables[0].states[states[0] % STATES_MAX];
            let for_offset = &self.tables[1].states[states[1] % STATES_MAX];
            let for_length = &self.tables[2].states[states[2] % STATES_MAX];
            let mut word = bits_before(frame, place)?;
            let value = for_offset.base + take(&mut word, for_offset.extra_bits);
            let length = for_length.base + take(&mut word, for_length.extra_bits);
            let literals = for_literals.base + take(&mut word, for_literals.extra_bits);
            let extra_bits = usize::from(for_offset.extra_bits + for_length.extra_bits + for_literals.extra_bits);
            end = place.wrapping_sub(extra_bits);
            if extra_bits > WORD_BITS - STATE_BITS_MAX {
                word = bits_before(frame, end)?;
            }
            states[0] = usize::from(for_literals.next) + take(&mut word, for_literals.bits) as usize;
            states[2] = usize::from(for_length.next) + take(&mut word, for_length.bits) as usize;
            states[1] = usize::from(for_offset.next) + take(&mut word, for_offset.bits) as usize;
            place = end - usize::from(for_literals.bits + for_length.bits + for_offset.bits);

            // The values 1 to 3 name a recent offset.
            let rank = value.wrapping_add((literals == 0).into());
            let recent =
                select(rank < 3, select(rank == 1, first, second), select(rank == 3, third, first.wrapping_sub(1)));
            let offset = select(value > 3, value.wrapping_sub(3), recent);
            (first, second, third) = (offset, select(rank > 1, first, second), select(rank > 2, second, third));
            *sequence = Sequence { literals, length, offset };
        }
        (cursor.left, cursor.states, self.recent_offsets) = (cursor.left - count, states, [first, second, third]);
        cursor.place = if cursor.left > 0 { place } else { end };
        (cursor.left > 0 || end == cursor.start).then_some(&room[..count])
    }
}
