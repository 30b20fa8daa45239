//! Rows of bytes without their zeros, and the way from them to scores.
//!
//! A pixel's byte probabilities add up to about 255, so of 180 only a dozen or so are not 0. A bit for each byte and the
//! bytes that are not 0 take a tenth of the memory of the scores. A byte has only 256 values, so a table gives its score.

use bytemuck::cast;
use fearless_simd::prelude::{SimdBase, SimdMask};
use fearless_simd::{i16x8, i16x32, mask16x32, u8x16, u8x64};
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Isa, Level, Steps, vectorised};

use super::costs::{CostTable, TOP_WORDS};

/// The bytes that one mask stands for.
const GROUP: usize = u64::BITS as usize;

/// The groups whose values pass through a buffer together.
const BATCH: usize = 32;
const BATCH_BYTES: usize = BATCH * GROUP;

/// That buffer. A whole vector can be reached from any of its values.
type Batch<T> = [T; BATCH_BYTES + GROUP];

/// The score of each byte.
pub(super) struct Table {
    pub scores: [i16; 256],
    pub isa: Isa,
}

#[derive(Default)]
pub(super) struct Sparse {
    /// Row by row, a bit for each byte, which is set unless that is 0.
    masks: Vec<u64>,
    values: Vec<u8>,
    /// Where each row's masks and values begin.
    rows: Vec<(usize, usize)>,
}

impl Sparse {
    /// One that has room for the masks of so many rows.
    pub fn with_capacity(rows: usize, row_bytes: usize) -> Sparse {
        Sparse { masks: Vec::with_capacity(rows * row_bytes.div_ceil(GROUP)), ..Sparse::default() }
    }

    /// The most memory for so many bytes, which is when none is 0.
    pub fn bytes_max(bytes: u64) -> u64 {
        bytes + bytes / 7
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.masks[..]) + self.values.capacity() + size_of_val(&self.rows[..])
    }

    /// Gives back the room that no row needed.
    pub fn finish(&mut self) {
        self.values.shrink_to_fit();
    }

    pub fn push_row(&mut self, row: &[u8], isa: Isa) {
        self.rows.push((self.masks.len(), self.values.len()));
        vectorised!(isa, S => {
            let mut values = [0; BATCH_BYTES + GROUP];
            for bytes in row.chunks(BATCH_BYTES) {
                let (groups, rest) = bytes.as_chunks::<GROUP>();
                let mut count = 0;
                for group in groups {
                    self.masks.push(compress::<S>(group, &mut values, &mut count));
                }
                if !rest.is_empty() {
                    let mut last = [0; GROUP];
                    last[..rest.len()].copy_from_slice(rest);
                    self.masks.push(compress::<S>(&last, &mut values, &mut count));
                }
                self.values.extend_from_slice(&values[..count]);
            }
        });
    }

    /// Fills `scores` with those of row `y`, from its byte `first` on.
    pub fn read(&self, y: usize, first: usize, table: &Table, scores: &mut [i16]) {
        let (row, next) = (self.rows[y], self.rows.get(y + 1).unwrap_or(&self.rows[y]));
        let (before, masks) = self.masks[row.0..].split_at(first / GROUP);
        let masks = &masks[..(first % GROUP + scores.len()).div_ceil(GROUP)];
        vectorised!(table.isa, S => {
            let mut values = &self.values[row.1 + ones(before)..];
            let mut looked_up = [0; BATCH_BYTES + GROUP];
            let zero = table.scores[0];
            let mut skipped = first % GROUP;
            let mut scores = &mut *scores;
            for masks in masks.chunks(BATCH) {
                let bytes = values.split_off(..ones(masks)).expect("each bit has its value");
                // A cell has waited, so it is no longer in the processor's cache, and this part of the next row is due.
                masks.iter().step_by(8).for_each(|mask| prefetch((&raw const *mask).wrapping_add(next.0 - row.0)));
                bytes.iter().step_by(64).for_each(|byte| prefetch((&raw const *byte).wrapping_add(next.1 - row.1)));
                for (score, &byte) in looked_up.iter_mut().zip(bytes) {
                    *score = table.scores[usize::from(byte)].wrapping_sub(zero);
                }
                let mut count = 0;
                for &mask in masks {
                    let part = scores.split_off_mut(..(GROUP - skipped).min(scores.len())).expect("it is no longer");
                    if let Ok(whole) = part.try_into() {
                        expand::<S>(mask, &looked_up, count, zero, whole);
                    } else {
                        let mut whole = [0; GROUP];
                        expand::<S>(mask, &looked_up, count, zero, &mut whole);
                        part.copy_from_slice(&whole[skipped..][..part.len()]);
                    }
                    count += mask.count_ones() as usize;
                    skipped = 0;
                }
            }
        });
    }

    /// The same by a table of costs, for pixels of so many labels.
    pub fn read_costs(&self, y: usize, first: usize, labels: usize, table: &CostTable, scores: &mut [i16], isa: Isa) {
        isa.run(
            #[inline(always)]
            || {
                let mut values = self.values_from(y, first);
                for (first, scores) in (first..).step_by(labels).zip(scores.chunks_exact_mut(labels)) {
                    let bytes = self.take_pixel(&mut values, y, first, labels);
                    let row = &table.scores[usize::from(bytes.iter().copied().fold(0, u8::max))];
                    scores.fill(row[0]);
                    let mut bytes = bytes.iter();
                    for (start, mut mask) in self.masks_of(y, first, labels) {
                        for &byte in bytes.by_ref().take(mask.count_ones() as usize) {
                            scores[start + mask.trailing_zeros() as usize - first] = row[usize::from(byte)];
                            mask &= mask - 1;
                        }
                    }
                    if table.has_marks {
                        Steps::mark(scores);
                    }
                }
            },
        );
    }

    /// The tops of those pixels.
    pub fn read_tops(&self, y: usize, first: usize, labels: usize, table: &CostTable, tops: &mut [i16], isa: Isa) {
        isa.run(
            #[inline(always)]
            || {
                let mut values = self.values_from(y, first);
                for (first, top) in (first..).step_by(labels).zip(tops.as_chunks_mut::<TOP_WORDS>().0) {
                    let best = self.take_pixel(&mut values, y, first, labels).iter().copied().fold(0, u8::max);
                    *top = cast(table.logits[usize::from(best)]);
                }
            },
        );
    }

    /// The bytes that are not 0, from the byte `first` of row `y` on.
    #[inline(always)]
    fn values_from(&self, y: usize, first: usize) -> &[u8] {
        &self.values[self.rows[y].1 + self.count(y, 0, first)..]
    }

    /// Takes those of one pixel off the front of `values`.
    #[inline(always)]
    fn take_pixel<'a>(&self, values: &mut &'a [u8], y: usize, first: usize, labels: usize) -> &'a [u8] {
        values.split_off(..self.count(y, first, labels)).expect("each bit has its value")
    }

    #[inline(always)]
    fn count(&self, y: usize, first: usize, bytes: usize) -> usize {
        self.masks_of(y, first, bytes).map(|(_, mask)| mask.count_ones() as usize).sum()
    }

    /// The masks of so many bytes of row `y`, without the bits of any others, each with the byte of its lowest bit.
    #[inline(always)]
    fn masks_of(&self, y: usize, first: usize, bytes: usize) -> impl Iterator<Item = (usize, u64)> {
        let (masks, end) = (&self.masks[self.rows[y].0..], first + bytes);
        (first / GROUP..end.div_ceil(GROUP)).map(move |group| {
            let start = group * GROUP;
            let wanted = (u64::MAX << first.saturating_sub(start)) & (u64::MAX >> (start + GROUP).saturating_sub(end));
            (start, masks[group] & wanted)
        })
    }
}

#[inline(always)]
fn ones(masks: &[u64]) -> usize {
    masks.iter().map(|mask| mask.count_ones() as usize).sum()
}

/// Puts the bytes of a group that are not 0 after the first `count` of `values`, and returns their mask.
#[inline(always)]
fn compress<S: Simd>(group: &[u8; GROUP], values: &mut Batch<u8>, count: &mut usize) -> u64 {
    let bytes = u8x64::load_array_ref(S::proof(), group);
    let mask = bytes.simd_ne(0).to_bitmask();
    if S::LEVEL == Level::Avx512 {
        bytes.compress(bytes.simd_ne(0)).store_slice(&mut values[*count..][..GROUP]);
        *count += mask.count_ones() as usize;
        return mask;
    }
    for (eight, bits) in group.as_chunks::<8>().0.iter().zip(mask.to_le_bytes()) {
        let [bytes, places] = [eight, &COMPRESSIONS[usize::from(bits)]].map(|&low| cast([low, [0; 8]]));
        let packed = u8x16::load_array(S::proof(), bytes).swizzle_dyn(u8x16::load_array(S::proof(), places));
        values[*count % BATCH_BYTES..][..8].copy_from_slice(&packed.as_slice()[..8]);
        *count += bits.count_ones() as usize;
    }
    mask
}

/// Deals the `values` from `first` on to the scores whose bits are set. Each score is its value, or 0, plus `zero`.
#[inline(always)]
fn expand<S: Simd>(mask: u64, values: &Batch<i16>, mut first: usize, zero: i16, scores: &mut [i16; GROUP]) {
    if S::LEVEL == Level::Avx512 {
        for (scores, bits) in scores.as_chunks_mut().0.iter_mut().zip([mask as u32, (mask >> 32) as u32]) {
            let values = i16x32::from_slice(S::proof(), &values[first % BATCH_BYTES..][..32]);
            (values.expand(mask16x32::from_bitmask(S::proof(), bits.into())) + zero).store_array(scores);
            first += bits.count_ones() as usize;
        }
        return;
    }
    for (scores, bits) in scores.as_chunks_mut().0.iter_mut().zip(mask.to_le_bytes()) {
        let values = i16x8::from_slice(S::proof(), &values[first % BATCH_BYTES..][..8]);
        let places = u8x16::load_array_ref(S::proof(), &EXPANSIONS[usize::from(bits)]);
        (values.swizzle_dyn_precise(places) + zero).store_array(scores);
        first += bits.count_ones() as usize;
    }
}

// Only AVX-512 has instructions for those two. Elsewhere they are a shuffle for each eight lanes, by these tables.
// The library would stitch its shuffles into whole vectors, which takes twice as long.

/// For each mask of eight bytes, the places of those that are set.
static COMPRESSIONS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut i = 0;
    while i < 256 * 8 {
        let (mask, lane) = (i / 8, i % 8);
        table[mask][(mask % (1 << lane)).count_ones() as usize] = lane as u8;
        i += 1;
    }
    table
};

/// For each mask of eight words, the two bytes that each word is dealt. A place beyond the vector gives 0.
static EXPANSIONS: [[u8; 16]; 256] = {
    let mut table = [[0x80; 16]; 256];
    let mut i = 0;
    while i < 256 * 16 {
        let (mask, byte) = (i / 16, i % 16);
        if mask >> (byte / 2) & 1 == 1 {
            table[mask][byte] = 2 * (mask % (1 << (byte / 2))).count_ones() as u8 + byte as u8 % 2;
        }
        i += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_of_a_row_gives_the_scores_of_its_bytes() {
        let scores: [i16; 256] = std::array::from_fn(|byte| (byte as i16 - 100) * 173);
        let byte = |i: usize, one_in: usize| if (i * i / 7).is_multiple_of(one_in) { (i * 37 + 1) as u8 } else { 0 };
        let rows = [1, 3, 1000].map(|one_in| (0..5333).map(|i| byte(i, one_in)).collect::<Vec<_>>());
        for table in Isa::available().into_iter().map(|isa| Table { scores, isa }) {
            let mut sparse = Sparse::default();
            rows.iter().for_each(|row| sparse.push_row(row, table.isa));
            sparse.finish();
            for (y, row) in rows.iter().enumerate() {
                for part in [0..5333, 0..1, 63..65, 64..128, 5..40, 100..4200, 5332..5333] {
                    let mut found = vec![0; part.len()];
                    sparse.read(y, part.start, &table, &mut found);
                    assert!(found.into_iter().eq(row[part].iter().map(|&byte| scores[usize::from(byte)])));
                }
            }
        }
    }
}
