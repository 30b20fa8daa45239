//! Between pixels that hold their labels together and a plane for each label.

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use fearless_simd::prelude::SimdBase;
use fearless_simd::{u8x16, u16x8, u32x4};

use crate::simd::Simd;

const VECTOR_BYTES: usize = 16;

/// Sets `to[column * to_stride + row]` to `from[row * from_stride + column]`, for values of 1, 2 or 4 bytes.
#[inline(always)]
pub fn transpose<S: Simd, T: Pod>(
    (from, from_stride): (&[T], usize),
    (to, to_stride): (&mut [T], usize),
    rows: usize,
    columns: usize,
) {
    let side = VECTOR_BYTES / size_of::<T>();
    if S::PLAIN || rows < side || columns < side {
        for row in 0..rows {
            for (column, &value) in from[row * from_stride..][..columns].iter().enumerate() {
                to[column * to_stride + row] = value;
            }
        }
        return;
    }
    // The last squares in each direction overlap those before.
    for row in (0..rows).step_by(side).map(|row| row.min(rows - side)) {
        for column in (0..columns).step_by(side).map(|column| column.min(columns - side)) {
            let from = (cast_slice(&from[row * from_stride + column..]), from_stride * size_of::<T>());
            let to = (cast_slice_mut(&mut to[column * to_stride + row..]), to_stride * size_of::<T>());
            match size_of::<T>() {
                1 => square::<S, 16>(from, to),
                2 => square::<S, 8>(from, to),
                _ => square::<S, 4>(from, to),
            }
        }
    }
}

/// A perfect shuffle rotates the bits of each value's index by one, so log2(`N`) of them swap its row and its column.
#[inline(always)]
fn square<S: Simd, const N: usize>((from, from_stride): (&[u8], usize), (to, to_stride): (&mut [u8], usize)) {
    let mut rows = [u8x16::splat(S::proof(), 0); N];
    for (i, row) in rows.iter_mut().enumerate() {
        *row = u8x16::from_slice(S::proof(), &from[i * from_stride..][..VECTOR_BYTES]);
    }
    rows = shuffled(shuffled(rows));
    rows = if N > 4 { shuffled(rows) } else { rows };
    rows = if N > 8 { shuffled(rows) } else { rows };
    for (i, row) in rows.iter().enumerate() {
        row.store_slice(&mut to[i * to_stride..][..VECTOR_BYTES]);
    }
}

#[inline(always)]
fn shuffled<S: Simd, const N: usize>(rows: [u8x16<S>; N]) -> [u8x16<S>; N] {
    #[inline(always)]
    fn zip<S: Simd, V: SimdBase<S, ByteVector = u8x16<S>>>(first: u8x16<S>, second: u8x16<S>) -> [u8x16<S>; 2] {
        let (low, high) = V::from_bytes(first).interleave(V::from_bytes(second));
        [low.to_bytes(), high.to_bytes()]
    }
    let mut shuffled = rows;
    for i in 0..N / 2 {
        [shuffled[2 * i], shuffled[2 * i + 1]] = match N {
            16 => zip::<S, u8x16<S>>(rows[i], rows[i + N / 2]),
            8 => zip::<S, u16x8<S>>(rows[i], rows[i + N / 2]),
            _ => zip::<S, u32x4<S>>(rows[i], rows[i + N / 2]),
        };
    }
    shuffled
}
