//! From a plane for each band to pixels that hold their bands together.

use fearless_simd::prelude::SimdBase;
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Isa, vectorised};

/// The widest vector, and the parts of any vector that are stored apart.
const VECTOR_BYTES_MAX: usize = 64;
const PART_BYTES: usize = 16;

/// The planes are too many for the processor to foresee. They also share its cache's sets, so a fetch that went much
/// further ahead would push out what is needed sooner.
const FETCH_AHEAD_BYTES: usize = 512;

/// Fills `pixels` with `[height][width][bands]`, from values of `size` bytes whose three indices advance by `steps`.
pub(crate) fn interleave(values: &[u8], size: usize, shape: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    interleave_on(crate::isa(), values, size, shape, steps, pixels);
}

fn interleave_on(isa: Isa, values: &[u8], size: usize, shape: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    match size {
        1 => sized::<1, 16>(isa, values, shape, steps, pixels),
        2 => sized::<2, 8>(isa, values, shape, steps, pixels),
        4 => sized::<4, 4>(isa, values, shape, steps, pixels),
        _ => sized::<8, 2>(isa, values, shape, steps, pixels),
    }
}

/// `N` values make [`PART_BYTES`].
fn sized<const SIZE: usize, const N: usize>(
    isa: Isa,
    values: &[u8],
    shape: [usize; 3],
    steps: [usize; 3],
    pixels: &mut [u8],
) {
    let [height, width, bands] = shape;
    let pixels = &mut pixels[..height * width * bands * SIZE];
    if steps[1] == bands && (steps[2] == 1 || bands == 1) {
        for (y, row) in pixels.chunks_exact_mut(width * bands * SIZE).enumerate() {
            row.copy_from_slice(&values[y * steps[0] * SIZE..][..row.len()]);
        }
        return;
    }
    vectorised!(isa, S => match steps[1] {
        1 if !S::PLAIN && bands >= N && width * SIZE >= VECTOR_BYTES_MAX => by_squares::<S, SIZE, N>(values, shape, steps, pixels),
        1 if bands == 3 => three_planes::<SIZE>(values, shape, steps, pixels),
        _ => plain::<SIZE>(values, shape, steps, pixels),
    })
}

/// A photograph has too few bands for a square, but the compiler knows what to do with exactly three.
#[inline(always)]
fn three_planes<const SIZE: usize>(values: &[u8], [_, width, _]: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    let (values, pixels) = (values.as_chunks::<SIZE>().0, pixels.as_chunks_mut::<SIZE>().0.as_chunks_mut::<3>().0);
    for (y, row) in pixels.chunks_exact_mut(width).enumerate() {
        let plane = |band: usize| &values[y * steps[0] + band * steps[2]..][..width];
        for (((pixel, &red), &green), &blue) in row.iter_mut().zip(plane(0)).zip(plane(1)).zip(plane(2)) {
            *pixel = [red, green, blue];
        }
    }
}

fn plain<const SIZE: usize>(values: &[u8], [_, width, bands]: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    let values = values.as_chunks::<SIZE>().0;
    for (y, row) in pixels.as_chunks_mut::<SIZE>().0.chunks_exact_mut(width * bands).enumerate() {
        for band in 0..bands {
            let from = &values[y * steps[0] + band * steps[2]..];
            for (x, pixel) in row.chunks_exact_mut(bands).enumerate() {
                pixel[band] = from[x * steps[1]];
            }
        }
    }
}

/// Transposes `N` bands of as many pixels as fill a vector. The last of these in each direction overlap those before.
#[inline(always)]
fn by_squares<S: Simd, const SIZE: usize, const N: usize>(
    values: &[u8],
    [height, width, bands]: [usize; 3],
    [row_step, _, band_step]: [usize; 3],
    pixels: &mut [u8],
) {
    let (span, pixel_bytes) = (S::u8s::LEN / SIZE, bands * SIZE);
    let places = (0..bands).step_by(N).flat_map(|band| {
        let columns = move |y| (0..width).step_by(span).map(move |x| (band.min(bands - N), y, x.min(width - span)));
        (0..height).flat_map(columns)
    });
    let source = |(band, y, x)| (y * row_step + band * band_step + x) * SIZE;
    let mut later = places.clone().skip(FETCH_AHEAD_BYTES / S::u8s::LEN).map(source);
    for (band, y, x) in places {
        let (first, later) = (source((band, y, x)), later.next().unwrap_or(0));
        let mut rows = [S::u8s::splat(S::proof(), 0); N];
        for (i, row) in rows.iter_mut().enumerate() {
            *row = S::u8s::from_slice(S::proof(), &values[first + i * band_step * SIZE..][..S::u8s::LEN]);
            prefetch(values.as_ptr().wrapping_add(later + i * band_step * SIZE));
        }
        // A perfect shuffle rotates the bits of each value's index by one, so log2(N) of them put its band's bits last.
        rows = shuffled::<S, SIZE, N>(rows);
        rows = if N > 2 { shuffled::<S, SIZE, N>(rows) } else { rows };
        rows = if N > 4 { shuffled::<S, SIZE, N>(rows) } else { rows };
        rows = if N > 8 { shuffled::<S, SIZE, N>(rows) } else { rows };
        let mut at = (y * width + x) * pixel_bytes + band * SIZE;
        for row in &rows {
            for part in row.as_slice().as_chunks::<PART_BYTES>().0 {
                pixels[at..at + PART_BYTES].copy_from_slice(part);
                at += pixel_bytes;
            }
        }
    }
}

#[inline(always)]
fn shuffled<S: Simd, const SIZE: usize, const N: usize>(rows: [S::u8s; N]) -> [S::u8s; N] {
    #[inline(always)]
    fn zip<S: Simd, V: SimdBase<S, ByteVector = S::u8s>>(first: S::u8s, second: S::u8s) -> [S::u8s; 2] {
        let (low, high) = V::from_bytes(first).interleave(V::from_bytes(second));
        [low.to_bytes(), high.to_bytes()]
    }
    let mut shuffled = rows;
    for i in 0..N / 2 {
        let (first, second) = (rows[i], rows[i + N / 2]);
        [shuffled[2 * i], shuffled[2 * i + 1]] = match SIZE {
            1 => zip::<S, S::u8s>(first, second),
            2 => zip::<S, S::u16s>(first, second),
            4 => zip::<S, S::u32s>(first, second),
            _ => zip::<S, S::u64s>(first, second),
        };
    }
    shuffled
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_lands_in_its_pixel() {
        for (size, width, bands) in
            [1, 2, 4, 8].into_iter().flat_map(|s| [(s, 37, 19), (s, 16, 16), (s, 5, 3), (s, 40, 1), (s, 77, 21)])
        {
            let values: Vec<u8> = (0..size * 3 * 81 * bands).map(|i| (i * 7 + i / 251) as u8).collect();
            let layouts = [[81, 1, 3 * 81], [81 * bands, bands, 1], [1, 3, 3 * 81]];
            for (isa, steps) in Isa::available().into_iter().flat_map(|isa| layouts.map(|steps| (isa, steps))) {
                let mut pixels = vec![0; size * 3 * width * bands];
                interleave_on(isa, &values, size, [3, width, bands], steps, &mut pixels);
                for (i, value) in pixels.chunks(size).enumerate() {
                    let at = i / bands / width * steps[0] + i / bands % width * steps[1] + i % bands * steps[2];
                    assert_eq!(value, &values[at * size..][..size]);
                }
            }
        }
    }
}
