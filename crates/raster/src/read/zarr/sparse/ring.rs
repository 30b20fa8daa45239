//! The last bands that a frame has made. It is 0 wherever it has not *marked* a line, so zeros are neither written nor read.

use seamline_model::simd::prefetch_near;

use super::sequences::Sequence;
use crate::read::Band;

const LINE: usize = Band::LINE;

/// The most that one block of a frame makes.
pub(super) const BLOCK_MAX: usize = 128 << 10;

/// Most literals of a sequence are no longer.
const SHORT: usize = LINE / 2;

/// So many lines are cleared together.
const GROUP: usize = 4;

/// Each step writes a whole line's length from where it begins, or for short literals less. So the bytes that follow
/// `place` may hold anything for so far, and the next steps overwrite them, even with zeros.
pub(super) struct Ring {
    /// A block may run on beyond `size`, and that part is then moved to the front.
    values: Vec<u8>,
    marks: Vec<u8>,
    size: usize,
    band: usize,
    /// The greatest offset of a match.
    window: usize,
    place: usize,
    /// Where the band begins that is being made, and the first group that still holds the last lap's bytes.
    band_start: usize,
    stale_group: usize,
    has_lapped: bool,
}

#[inline(always)]
fn is_zero(line: &[u8; LINE]) -> bool {
    line.as_chunks().0.iter().fold(0, |any, &word| any | u64::from_ne_bytes(word)) == 0
}

impl Ring {
    /// For a frame of so many `bands` of whole lines.
    pub fn new(band: usize, bands: usize, window: usize) -> Ring {
        let size = (window + BLOCK_MAX + 2 * LINE * GROUP).div_ceil(band).min(bands) * band;
        let lines = (size + BLOCK_MAX) / LINE + 4 * GROUP;
        let (values, marks) = (vec![0; lines * LINE], vec![0; lines]);
        Ring { values, marks, size, band, window, place: 0, band_start: 0, stale_group: 0, has_lapped: false }
    }

    /// Makes room for a block, and returns the place that it may not pass.
    #[inline(always)]
    pub fn begin_block(&mut self) -> usize {
        self.clear_up_to(self.place + BLOCK_MAX);
        self.place + BLOCK_MAX.min(self.window)
    }

    /// Gives `take` the bands that a block has completed, and returns what it has made of the next one.
    #[inline(always)]
    pub fn end_block(&mut self, take: &mut impl FnMut(&[u8], &[u8]) -> Option<()>) -> Option<usize> {
        while self.band_start + self.band <= self.place {
            take(
                &self.values[self.band_start..][..self.band],
                &self.marks[self.band_start / LINE..][..self.band / LINE],
            )?;
            self.band_start += self.band;
            if self.band_start == self.size {
                let beyond = self.place - self.size;
                self.mark(self.place, LINE);
                (self.place, self.band_start, self.stale_group, self.has_lapped) = (0, 0, 0, true);
                self.clear_up_to(beyond);
                self.copy(self.size, beyond);
            }
        }
        Some(self.place - self.band_start)
    }

    #[inline(always)]
    fn clear_up_to(&mut self, place: usize) {
        let (start, end) = (self.stale_group, self.stale_group.max((place + LINE).div_ceil(LINE * GROUP)));
        let lines = self.values.as_chunks_mut::<{ LINE * GROUP }>().0[start..end].iter_mut();
        for (marks, lines) in self.marks.as_chunks_mut::<GROUP>().0[start..end].iter_mut().zip(lines) {
            if *marks != [0; GROUP] {
                (*marks, *lines) = ([0; GROUP], [0; LINE * GROUP]);
            }
        }
        self.stale_group = end;
    }

    /// Marks the lines of so many bytes, which are no more than a line's length.
    #[inline(always)]
    fn mark(&mut self, place: usize, bytes: usize) {
        (self.marks[place / LINE], self.marks[(place + bytes) / LINE]) = (1, 1);
    }

    #[inline(always)]
    fn line_at(&mut self, place: usize) -> &mut [u8; LINE] {
        self.values[place..].first_chunk_mut().expect("there is room beyond every block")
    }

    /// Appends some bytes.
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8], limit: usize) -> Option<()> {
        let end = Some(self.place + bytes.len()).filter(|&end| end <= limit)?;
        self.values[self.place..end].copy_from_slice(bytes);
        self.marks[self.place / LINE..=end / LINE].fill(1);
        self.place = end;
        Some(())
    }

    /// Appends one byte so many times.
    #[inline(always)]
    pub fn repeat(&mut self, byte: u8, count: usize) {
        *self.line_at(self.place) = [byte; LINE];
        if byte != 0 {
            self.values[self.place..][..count].fill(byte);
            self.marks[self.place / LINE..=(self.place + count) / LINE].fill(1);
        }
        self.place += count;
    }

    /// Carries out some sequences, and takes their literals off the front of the given ones. Those end in [`LINE`] more bytes.
    #[inline(always)]
    pub fn execute(&mut self, sequences: &[Sequence], literals: &mut &[u8], limit: usize) -> Option<()> {
        let (size, window, of_last_lap) = (self.size, self.window, if self.has_lapped { self.size } else { 0 });
        let source = |place: usize, offset: usize| place.wrapping_sub(offset).min((place + size).wrapping_sub(offset));
        let (first, mut ahead) = (self.values.as_ptr(), self.place);
        for sequence in sequences {
            ahead += sequence.literals as usize;
            let from = source(ahead, sequence.offset as usize);
            [from, from.wrapping_add(LINE - 1), ahead + LINE]
                .into_iter()
                .for_each(|it| prefetch_near(first.wrapping_add(it)));
            ahead += sequence.length as usize;
        }
        let mut sequences = sequences.iter();
        loop {
            // Nearly all are short, and this loop keeps what those need in registers.
            let (values, marks, mut place, mut rest) =
                (&mut self.values[..], &mut self.marks[..], self.place, *literals);
            let marks = &mut marks[..=limit / LINE];
            let long = loop {
                let Some(&Sequence { literals, length, offset }) = sequences.next() else { break None };
                let (count, length, offset) = (literals as usize, length as usize, offset as usize);
                let (middle, end) = (place + count, place + count + length);
                let crosses_laps = offset.wrapping_sub(middle + 1) < LINE;
                let is_damaged = offset > window || offset > middle + of_last_lap || end > limit || rest.len() < LINE;
                if count > SHORT || length > LINE || length > offset || crosses_laps || is_damaged {
                    break Some((count, length, offset));
                }
                values[place..place + SHORT].copy_from_slice(&rest[..SHORT]);
                let line: [u8; LINE] = *values[source(middle, offset)..].first_chunk()?;
                values[middle..middle + LINE].copy_from_slice(&line);
                (marks[place / LINE], marks[middle / LINE], marks[end / LINE]) = (1, 1, 1);
                (place, rest) = (end, &rest[count..]);
            };
            (self.place, *literals) = (place, rest);
            let Some((count, length, offset)) = long else { return Some(()) };
            if place + count + length > limit || !(1..=self.window).contains(&offset) {
                return None;
            }
            let (own, line) = (literals.split_off(..count)?, rest.first_chunk()?);
            if count <= LINE {
                *self.line_at(place) = *line;
                self.mark(place, count);
                self.place += count;
            } else {
                self.push(own, limit)?;
            }
            self.copy_match(offset, length)?;
        }
    }

    #[inline(always)]
    fn copy_match(&mut self, mut offset: usize, mut length: usize) -> Option<()> {
        if offset > self.place {
            let from = (self.place + self.size).checked_sub(offset).filter(|_| self.has_lapped)?;
            let of_last_lap = length.min(self.size - from);
            self.copy(from, of_last_lap);
            length -= of_last_lap;
            if length == 0 {
                return Some(());
            }
        }
        // It repeats less than a line. Mostly that is all zeros, or one byte.
        if offset < LINE.min(length) {
            let from = self.place - offset;
            let (line, byte) = (*self.line_at(from), self.values[from]);
            let others = line
                .iter()
                .zip(&[[u8::MAX; LINE], [0; LINE]].as_flattened()[LINE - offset..][..LINE])
                .map(|(other, mask)| (other ^ byte) & mask);
            if others.fold(0, |any, other| any | other) == 0 {
                self.repeat(byte, length);
                return Some(());
            }
            while offset < LINE.min(length) {
                self.copy(from, offset);
                (length, offset) = (length - offset, 2 * offset);
            }
        }
        self.copy(self.place - offset, length);
        Some(())
    }

    /// Appends bytes that lie at least a line's length back, or that do not overlap their copy.
    #[inline(always)]
    fn copy(&mut self, from: usize, length: usize) {
        let (place, first) = (self.place, *self.line_at(from));
        *self.line_at(place) = first;
        self.marks[place / LINE] |= u8::from(!is_zero(&first));
        self.marks[place / LINE + 1] |= u8::from(!is_zero(&first));
        let (mut step, steps) = (1, length.div_ceil(LINE));
        while step < steps {
            // A piece has parts of two lines, so the marks of eight tell of seven pieces.
            let marks = u64::from_le_bytes(*self.marks[from / LINE + step..].first_chunk().expect("there is room"));
            step += ((marks | marks >> 8 | 1 << 56).trailing_zeros() / 8) as usize;
            if step < steps && marks != 0 {
                let line = *self.line_at(from + step * LINE);
                *self.line_at(place + step * LINE) = line;
                self.marks[place / LINE + step] |= u8::from(!is_zero(&line));
                self.marks[place / LINE + step + 1] |= u8::from(!is_zero(&line));
                step += 1;
            }
        }
        self.place += length;
    }
}
