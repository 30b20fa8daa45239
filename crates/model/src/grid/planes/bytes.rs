//! From a plane of bytes to logits or to costs, by tables that fit into registers.

use bytemuck::cast_slice_mut;
use fearless_simd::prelude::*;
use fearless_simd::{u8x16, u8x64, u16x32};

use super::sheet::{AREA, Plane, SIDE};
use crate::simd::{Level, Simd};

const VECTOR: usize = 64;

/// One byte of what each byte stands for.
type Digits = [u8; 256];

/// The logit that each byte stands for. They do not fall.
#[derive(Clone, Debug, PartialEq)]
pub struct ByteLogits {
    logits: [f32; 256],
    digits: [Digits; 4],
}

/// The costs of bytes in 16 bits. With `u` a byte's logit in words, a cost is the floor of `u[best] - u[own]`. That is the
/// difference of their floors, less 1 if the best one has the smaller fraction.
#[repr(align(64))]
pub(super) struct ByteCosts {
    /// The rank of each one's fraction, and the low and the high byte of its floor.
    digits: [Digits; 3],
    /// By a pixel's best byte: the least one whose cost fits.
    least: Digits,
}

/// The same for the best byte of each pixel of a block.
#[repr(align(64))]
pub(super) struct Tops {
    bytes: Plane<u8>,
    digits: [Plane<u8>; 3],
    least: Plane<u8>,
}

impl Tops {
    pub const BLANK: Tops = Tops { bytes: [0; AREA], digits: [[0; AREA]; 3], least: [0; AREA] };
}

/// What the bytes that are looked up mostly are. It only affects the time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mostly {
    Small,
    Large,
}

impl ByteLogits {
    /// `None` unless they are finite, and none is below the one before.
    pub fn new(logits: [f32; 256]) -> Option<ByteLogits> {
        let digits = std::array::from_fn(|digit| logits.map(|logit| logit.to_le_bytes()[digit]));
        (logits.iter().all(|logit| logit.is_finite()) && logits.is_sorted()).then_some(ByteLogits { logits, digits })
    }

    /// By byte.
    pub fn logits(&self) -> &[f32; 256] {
        &self.logits
    }

    /// The logits of a plane. A byte below `least` is ruled out.
    #[inline(always)]
    pub fn of_plane<S: Simd>(&self, bytes: &Plane<u8>, least: Option<&Plane<u8>>, logits: &mut Plane<f32>) {
        let into = cast_slice_mut::<f32, u8>(logits).as_chunks_mut::<{ 4 * VECTOR }>().0;
        for (bytes, into) in bytes.as_chunks().0.iter().zip(into) {
            let [a, b, c, d] = look_up(&self.digits, u8x64::load_array_ref(S::proof(), bytes), Mostly::Large);
            let (low, high) = (a.interleave(b), c.interleave(d));
            for ((low, high), into) in [(low.0, high.0), (low.1, high.1)].into_iter().zip(into.chunks_mut(2 * VECTOR)) {
                let (first, second) = u16x32::from_bytes(low).interleave(u16x32::from_bytes(high));
                first.to_bytes().store_slice(&mut into[..VECTOR]);
                second.to_bytes().store_slice(&mut into[VECTOR..]);
            }
        }
        if let Some(least) = least {
            for i in 0..AREA {
                logits[i] = if bytes[i] < least[i] { f32::MIN } else { logits[i] };
            }
        }
    }
}

impl ByteCosts {
    /// For so many words in a nat, which is a power of two. Costs saturate at `most`, and lesser ones give their low bits.
    #[inline(always)]
    pub fn new(logits: &ByteLogits, words_in_one: f64, most: u32) -> ByteCosts {
        let (mut words, mut fractions) = ([0.0; 256], [0.0; 256]);
        let mut costs = ByteCosts { digits: [[0; 256]; 3], least: [0; 256] };
        for byte in 0..256 {
            words[byte] = f64::from(logits.logits[byte]) * words_in_one;
            fractions[byte] = words[byte] - words[byte].floor();
            let floor = (words[byte].floor() - (words[byte] / 65536.0).floor() * 65536.0) as u16;
            [costs.digits[1][byte], costs.digits[2][byte]] = floor.to_le_bytes();
        }
        let mut least = 0;
        for byte in 0..256 {
            costs.digits[0][byte] =
                fractions.iter().map(|&other| u64::from(other < fractions[byte])).sum::<u64>() as u8;
            while words[byte] - words[least] >= most.into() {
                least += 1;
            }
            costs.least[byte] = least as u8;
        }
        costs
    }

    /// By a pixel's best byte: the least one whose cost is below `limit`.
    pub fn within(logits: &ByteLogits, words_in_one: f64, limit: u16) -> Digits {
        let (words, mut least) = (logits.logits.map(|logit| f64::from(logit) * words_in_one), 0);
        words.map(|best| {
            least += words[least..u8::MAX.into()].iter().take_while(|&own| best - own > limit.into()).count();
            least as u8
        })
    }

    /// A byte below `held` is ruled out.
    #[inline(always)]
    pub fn write_tops<S: Simd>(&self, top: &Plane<u8>, held: Option<&Plane<u8>>, tops: &mut Tops) {
        (tops.bytes, tops.least) = (*top, held.copied().unwrap_or([0; AREA]));
        for at in (0..AREA).step_by(VECTOR) {
            let best = u8x64::from_slice(S::proof(), &top[at..][..VECTOR]);
            for (digits, found) in tops.digits.iter_mut().zip(look_up(&self.digits, best, Mostly::Large)) {
                found.store_slice(&mut digits[at..][..VECTOR]);
            }
            // The last is the greatest, and it is seldom above 0.
            if self.least[usize::from(u8::MAX)] > 0 {
                let [least] = look_up(std::array::from_ref(&self.least), best, Mostly::Large);
                least.max(part::<S>(&tops.least, at)).store_slice(&mut tops.least[at..][..VECTOR]);
            }
        }
    }

    /// The rows of `costs` begin `stride` apart.
    #[inline(always)]
    pub fn of_plane<S: Simd>(&self, tops: &Tops, bytes: &Plane<u8>, costs: &mut [u16], stride: usize) {
        let into = cast_slice_mut::<u16, u8>(costs);
        for at in (0..AREA).step_by(VECTOR) {
            let own = part::<S>(bytes, at);
            // The best byte costs nothing, and the others are mostly small.
            let (is_best, zero) = (own.simd_eq(part::<S>(&tops.bytes, at)), u8x64::splat(S::proof(), 0));
            let [rank, low, high] = look_up(&self.digits, is_best.select(zero, own), Mostly::Small);
            let (best_rank, best_low) = (part::<S>(&tops.digits[0], at), part::<S>(&tops.digits[1], at));
            let borrows = best_rank.simd_lt(rank);
            let borrows_again = best_low.simd_lt(low) | (borrows & best_low.simd_eq(low));
            let (low, high) = (best_low - low, part::<S>(&tops.digits[2], at) - high);
            let (low, high) = (borrows.select(low - 1, low), borrows_again.select(high - 1, high));
            let (low, high) = (is_best.select(zero, low), is_best.select(zero, high));
            let (overflows, full) = (own.simd_lt(part::<S>(&tops.least, at)), u8x64::splat(S::proof(), u8::MAX));
            let (first, second) = overflows.select(full, low).interleave(overflows.select(full, high));
            let (first, second) = (first.split(), second.split());
            for (row, words) in [first.0, first.1, second.0, second.1].into_iter().enumerate() {
                words.store_slice(&mut into[2 * (at / SIDE + row) * stride..][..2 * SIDE]);
            }
        }
    }
}

/// What a table has for each byte of a plane.
#[inline(always)]
pub(super) fn translated<S: Simd>(table: &Digits, bytes: &Plane<u8>) -> Plane<u8> {
    let mut found = [0; AREA];
    for at in (0..AREA).step_by(VECTOR) {
        look_up(std::array::from_ref(table), part::<S>(bytes, at), Mostly::Large)[0]
            .store_slice(&mut found[at..][..VECTOR]);
    }
    found
}

#[inline(always)]
fn part<S: Simd>(bytes: &[u8; 256], at: usize) -> u8x64<S> {
    u8x64::from_slice(S::proof(), &bytes[at..][..VECTOR])
}

/// What each table has for each byte.
#[inline(always)]
fn look_up<S: Simd, const N: usize>(tables: &[Digits; N], bytes: u8x64<S>, mostly: Mostly) -> [u8x64<S>; N] {
    let mut found = [bytes; N];
    if S::LEVEL == Level::Avx512 {
        let (places, is_high) = (bytes & 127, bytes.simd_gt(127));
        for (found, table) in found.iter_mut().zip(tables) {
            *found = part::<S>(table, 0).concat_swizzle_dyn(part::<S>(table, 64), places);
        }
        if mostly == Mostly::Large || is_high.any_true() {
            for (found, table) in found.iter_mut().zip(tables) {
                *found =
                    is_high.select(part::<S>(table, 128).concat_swizzle_dyn(part::<S>(table, 192), places), *found);
            }
        }
    } else if S::LEVEL == Level::Avx2 {
        // A shuffle reaches only 16 entries, so it goes through the tables from one end until no byte is left.
        let (places, mut rows) = (bytes & 15, bytes & !15);
        if mostly == Mostly::Large {
            rows ^= !15;
        }
        let mut is_due = bytes.simd_eq(bytes);
        for step in 0..16 {
            let first = 16 * if mostly == Mostly::Large { 15 - step } else { step };
            for (found, table) in found.iter_mut().zip(tables) {
                let entries = u8x64::block_splat(u8x16::from_slice(S::proof(), &table[first..][..16]));
                *found = is_due.select(entries.swizzle_dyn_within_blocks(places), *found);
            }
            is_due = rows.simd_ne(0);
            if !is_due.any_true() {
                break;
            }
            rows = rows.saturating_sub(u8x64::splat(S::proof(), 16));
        }
    } else {
        for (found, table) in found.iter_mut().zip(tables) {
            found.as_mut_slice().iter_mut().for_each(|byte| *byte = table[usize::from(*byte)]);
        }
    }
    found
}
