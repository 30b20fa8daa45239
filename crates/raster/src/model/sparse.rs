//! Rows of bytes without their zeros, and the way from them to scores.
//!
//! A pixel's byte probabilities add up to about 255, so of 180 only a dozen or so are not 0. A bit for each byte and the
//! bytes that are not 0 take a tenth of the memory of the scores. A byte has only 256 values, so a table gives its score.

use seamline_model::{Isa, Level};

/// The bytes that one mask stands for.
const GROUP: usize = 64;

/// The score of each byte.
pub(super) struct Table {
    scores: [i16; 256],
    /// The low bytes of the scores, and the high ones.
    #[cfg(target_arch = "x86_64")]
    halves: [[u8; 256]; 2],
    /// Whether to use AVX-512's instructions for bytes.
    is_vectorised: bool,
}

#[derive(Default)]
pub(super) struct Sparse {
    /// Row by row, a bit for each byte, which is set unless that is 0.
    masks: Vec<u64>,
    values: Vec<u8>,
    /// Where each row's masks and values begin.
    rows: Vec<(usize, usize)>,
}

impl Table {
    pub fn new(scores: [i16; 256], isa: Isa) -> Table {
        Table {
            scores,
            #[cfg(target_arch = "x86_64")]
            halves: [0, 1].map(|half| scores.map(|score| score.to_le_bytes()[half])),
            is_vectorised: isa.level() == Level::Avx512 && x86::is_available(),
        }
    }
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

    /// Makes it readable. The values are padded, so that a whole vector can be loaded from any of them.
    pub fn finish(&mut self) {
        self.values.extend([0; GROUP]);
        self.values.shrink_to_fit();
    }

    pub fn push_row(&mut self, row: &[u8], table: &Table) {
        self.rows.push((self.masks.len(), self.values.len()));
        #[cfg(target_arch = "x86_64")]
        if table.is_vectorised {
            // SAFETY: `is_vectorised` says that this processor has the instructions.
            return unsafe { x86::compress(row, &mut self.masks, &mut self.values) };
        }
        for group in row.chunks(GROUP) {
            let mask = mask_of(group);
            self.masks.push(mask);
            self.values.extend(set_bits(mask).map(|i| group[i]));
        }
    }

    /// The numbers of masks and of values in a row, or zeros for the last.
    #[cfg(target_arch = "x86_64")]
    fn row_lengths(&self, y: usize) -> (usize, usize) {
        self.rows.get(y + 1).map_or((0, 0), |next| (next.0 - self.rows[y].0, next.1 - self.rows[y].1))
    }

    /// Fills `scores` with those of row `y`, from its byte `first` on.
    pub fn read(&self, y: usize, first: usize, table: &Table, scores: &mut [i16]) {
        let (masks, values) = (&self.masks[self.rows[y].0..], &self.values[self.rows[y].1..]);
        #[cfg(target_arch = "x86_64")]
        if table.is_vectorised {
            // SAFETY: as above.
            return unsafe { x86::expand(masks, values, first, self.row_lengths(y), &table.halves, scores) };
        }
        scores.fill(table.scores[0]);
        for_each_group(masks, values, first, scores, |mask, values, scores| {
            for (i, &value) in set_bits(mask).zip(values) {
                scores[i] = table.scores[usize::from(value)];
            }
        });
    }
}

/// Cuts `scores` where the masks begin, and shows `fill` each part with its bits and its values.
#[inline(always)]
fn for_each_group(
    masks: &[u64],
    values: &[u8],
    first: usize,
    mut scores: &mut [i16],
    mut fill: impl FnMut(u64, &[u8; GROUP], &mut [i16]),
) {
    let (before, masks) = masks.split_at(first / GROUP);
    let mut skipped = first % GROUP;
    let mut at = before.iter().map(|mask| mask.count_ones() as usize).sum::<usize>();
    at += (masks[0] & lowest(skipped)).count_ones() as usize;
    for &mask in masks {
        let (part, rest) = scores.split_at_mut((GROUP - skipped).min(scores.len()));
        let mask = mask >> skipped & lowest(part.len());
        let count = mask.count_ones() as usize;
        fill(mask, values[at..].first_chunk().expect("the values are padded"), part);
        if rest.is_empty() {
            return;
        }
        (scores, skipped, at) = (rest, 0, at + count);
    }
}

/// So many of the lowest bits, up to 64.
#[inline(always)]
fn lowest(bits: usize) -> u64 {
    u64::MAX.unbounded_shr((64 - bits) as u32)
}

fn set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    (0..mask.count_ones()).map(move |_| {
        let bit = mask.trailing_zeros() as usize;
        mask &= mask - 1;
        bit
    })
}

/// Eight bytes at a time: the addition carries into the top bit of each byte that is not 0, and the product gathers those.
fn mask_of(group: &[u8]) -> u64 {
    const LOW: u64 = u64::from_ne_bytes([0x7f; 8]);
    let (words, rest) = group.as_chunks::<8>();
    let mut mask = rest.iter().rev().fold(0, |mask, &byte| mask << 1 | u64::from(byte != 0));
    for word in words.iter().rev().map(|&word| u64::from_le_bytes(word)) {
        let tops = (((word & LOW) + LOW) | word) & !LOW;
        mask = mask << 8 | tops.wrapping_mul(0x0002_0408_1020_4081) >> 56;
    }
    mask
}

#[cfg(not(target_arch = "x86_64"))]
mod x86 {
    pub fn is_available() -> bool {
        false
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::array::from_fn;

    use bytemuck::cast;

    use super::{GROUP, for_each_group, lowest};

    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512vbmi") && is_x86_feature_detected!("avx512vbmi2")
    }

    /// On AMD's processors, the forms of `vpexpandb` and `vpcompressb` that write zeros wait for the register's last value.
    /// That chains one group to the next, so we merge into zeros that the compiler cannot see.
    #[inline(always)]
    fn opaque_zero() -> __m512i {
        std::hint::black_box(cast([0u8; GROUP]))
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn compress(row: &[u8], masks: &mut Vec<u64>, values: &mut Vec<u8>) {
        let zero = opaque_zero();
        values.reserve(row.len() + GROUP);
        let (start, mut length) = (values.as_mut_ptr(), values.len());
        let (groups, rest) = row.as_chunks::<GROUP>();
        let mut last = [0; GROUP];
        last[..rest.len()].copy_from_slice(rest);
        let first = masks.len();
        masks.resize(first + row.len().div_ceil(GROUP), 0);
        for (i, mask) in masks[first..].iter_mut().enumerate() {
            let bytes: __m512i = cast(*groups.get(i).unwrap_or(&last));
            *mask = _mm512_test_epi8_mask(bytes, bytes);
            // SAFETY: there is room for a whole vector after all of the row.
            unsafe { _mm512_storeu_si512(start.add(length).cast(), _mm512_mask_compress_epi8(zero, *mask, bytes)) };
            length += mask.count_ones() as usize;
        }
        // SAFETY: all of those have just been written.
        unsafe { values.set_len(length) };
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,popcnt")]
    pub fn expand(
        masks: &[u64],
        values: &[u8],
        first: usize,
        row: (usize, usize),
        halves: &[[u8; 256]; 2],
        scores: &mut [i16],
    ) {
        let zero = opaque_zero();
        let halves: [[__m512i; 4]; 2] = cast(*halves);
        // Byte i of the low halves and byte i of the high ones make score i.
        let pairs: [__m512i; 2] = cast(from_fn::<u8, 128, _>(|i| (i / 2 + i % 2 * GROUP) as u8));
        let mut mask_below = masks.as_ptr().wrapping_add(row.0 + first / GROUP);
        for_each_group(masks, values, first, scores, |mask, values, scores| {
            // A cell has waited, so it is no longer in the processor's cache, and the same part of the next row is due.
            _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_add(row.1).cast());
            _mm_prefetch::<_MM_HINT_T0>(mask_below.cast());
            mask_below = mask_below.wrapping_add(1);
            let bytes = _mm512_mask_expand_epi8(zero, mask, cast(*values));
            let look_up = |[a, b, c, d]: [__m512i; 4]| {
                let (below, above) = (_mm512_permutex2var_epi8(a, bytes, b), _mm512_permutex2var_epi8(c, bytes, d));
                _mm512_mask_blend_epi8(_mm512_movepi8_mask(bytes), below, above)
            };
            let (low, high, wanted) = (look_up(halves[0]), look_up(halves[1]), lowest(scores.len()));
            for (half, pairs) in pairs.into_iter().enumerate() {
                let (to, wanted) = (scores.as_mut_ptr().wrapping_add(32 * half), (wanted >> (32 * half)) as u32);
                // SAFETY: the store is masked to the scores.
                unsafe { _mm512_mask_storeu_epi16(to, wanted, _mm512_permutex2var_epi8(low, pairs, high)) };
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_of_a_row_gives_the_scores_of_its_bytes() {
        let scores: [i16; 256] = std::array::from_fn(|byte| (byte as i16 - 100) * 173);
        let byte = |i: usize, one_in: usize| if (i * i / 7).is_multiple_of(one_in) { (i * 37 + 1) as u8 } else { 0 };
        let rows = [1, 3, 1000].map(|one_in| (0..333).map(|i| byte(i, one_in)).collect::<Vec<_>>());
        for table in Isa::available().into_iter().map(|isa| Table::new(scores, isa)) {
            let mut sparse = Sparse::default();
            rows.iter().for_each(|row| sparse.push_row(row, &table));
            sparse.finish();
            for (y, row) in rows.iter().enumerate() {
                for part in [0..333, 0..1, 63..65, 64..128, 5..40, 100..333, 332..333] {
                    let mut found = vec![0; part.len()];
                    sparse.read(y, part.start, &table, &mut found);
                    assert!(found.into_iter().eq(row[part].iter().map(|&byte| scores[usize::from(byte)])));
                }
            }
        }
    }
}
