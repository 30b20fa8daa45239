//! From a plane for each band to pixels that hold their bands together.

use seamline_model::Isa;

/// Fills `pixels` with `[height][width][bands]`, from values of `size` bytes whose three indices advance by `steps`.
pub(crate) fn interleave(values: &[u8], size: usize, shape: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    match size {
        1 => sized::<1, 16>(values, shape, steps, pixels),
        2 => sized::<2, 8>(values, shape, steps, pixels),
        4 => sized::<4, 4>(values, shape, steps, pixels),
        _ => sized::<8, 2>(values, shape, steps, pixels),
    }
}

/// `N` values make 16 bytes.
fn sized<const SIZE: usize, const N: usize>(values: &[u8], shape: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    let [height, width, bands] = shape;
    let pixels = &mut pixels[..height * width * bands * SIZE];
    if steps[1] == bands && (steps[2] == 1 || bands == 1) {
        for (y, row) in pixels.chunks_exact_mut(width * bands * SIZE).enumerate() {
            row.copy_from_slice(&values[y * steps[0] * SIZE..][..row.len()]);
        }
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if steps[1] == 1 && width >= N && bands >= N {
        if width >= 4 * N && is_x86_feature_detected!("avx512bw") {
            // SAFETY: we have just asked.
            return unsafe { x86::avx512::<SIZE, N>(values, shape, steps, pixels) };
        }
        return x86::sse2::<SIZE, N>(values, shape, steps, pixels);
    }
    if steps[1] == 1 && bands == 3 {
        return three_planes::<SIZE>(values, shape, steps, pixels);
    }
    plain::<SIZE>(values, shape, steps, pixels);
}

/// A photograph has too few bands for a square, but the compiler knows what to do with exactly three.
fn three_planes<const SIZE: usize>(values: &[u8], [_, width, _]: [usize; 3], steps: [usize; 3], pixels: &mut [u8]) {
    let (values, pixels) = (values.as_chunks::<SIZE>().0, pixels.as_chunks_mut::<SIZE>().0.as_chunks_mut::<3>().0);
    Isa::best().run(
        #[inline(always)]
        || {
            for (y, row) in pixels.chunks_exact_mut(width).enumerate() {
                let plane = |band: usize| &values[y * steps[0] + band * steps[2]..][..width];
                for (((pixel, &red), &green), &blue) in row.iter_mut().zip(plane(0)).zip(plane(1)).zip(plane(2)) {
                    *pixel = [red, green, blue];
                }
            }
        },
    );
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

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    const FETCH_AHEAD_BYTES: usize = 512;

    /// A vector of one or more lanes of 16 bytes. Each lane holds a row of its own square.
    trait Vector: Copy {
        const LANES: usize;

        unsafe fn load(from: *const u8) -> Self;

        /// Stores each lane `stride` bytes after the one before.
        unsafe fn scatter(self, to: *mut u8, stride: usize);

        /// Takes values of `SIZE` bytes from the two in turn, lane by lane.
        unsafe fn zip<const SIZE: usize>(self, other: Self) -> [Self; 2];
    }

    /// # Safety
    /// The processor has AVX-512 BW.
    #[target_feature(enable = "avx512bw")]
    pub unsafe fn avx512<const SIZE: usize, const N: usize>(
        values: &[u8],
        shape: [usize; 3],
        steps: [usize; 3],
        pixels: &mut [u8],
    ) {
        // SAFETY: the caller says so.
        unsafe { by_squares::<__m512i, SIZE, N>(values, shape, steps, pixels) }
    }

    pub fn sse2<const SIZE: usize, const N: usize>(
        values: &[u8],
        shape: [usize; 3],
        steps: [usize; 3],
        pixels: &mut [u8],
    ) {
        // SAFETY: SSE2 is part of x86-64.
        unsafe { by_squares::<__m128i, SIZE, N>(values, shape, steps, pixels) }
    }

    /// Transposes squares of `N` bands and `N` pixels. The last square in each direction overlaps the one before.
    ///
    /// # Safety
    /// The processor has the instructions of `V`.
    #[inline(always)]
    unsafe fn by_squares<V: Vector, const SIZE: usize, const N: usize>(
        values: &[u8],
        [height, width, bands]: [usize; 3],
        [row_step, _, band_step]: [usize; 3],
        pixels: &mut [u8],
    ) {
        let (span, pixel_bytes) = (N * V::LANES, bands * SIZE);
        assert!(width >= span && bands >= N && pixels.len() >= height * width * pixel_bytes);
        assert!(values.len() >= ((height - 1) * row_step + (bands - 1) * band_step + width) * SIZE);
        let places = (0..bands).step_by(N).flat_map(|band| {
            let columns = move |y| (0..width).step_by(span).map(move |x| (band.min(bands - N), y, x.min(width - span)));
            (0..height).flat_map(columns)
        });
        let source = |(band, y, x)| values.as_ptr().wrapping_add((y * row_step + band * band_step + x) * SIZE);
        // The planes are too many for the processor to foresee. They also share its cache's sets, so a fetch that went
        // much further ahead would push out what is needed sooner.
        let mut later = places.clone().skip(FETCH_AHEAD_BYTES / (span * SIZE)).map(source);
        for (band, y, x) in places {
            let (from, later) = (source((band, y, x)), later.next().unwrap_or(values.as_ptr()));
            // SAFETY: the squares lie inside both arrays, by the assertions above. A prefetch may point anywhere.
            unsafe {
                let mut rows = [V::load(from); N];
                for (i, row) in rows.iter_mut().enumerate() {
                    *row = V::load(from.add(i * band_step * SIZE));
                    _mm_prefetch::<_MM_HINT_T1>(later.wrapping_add(i * band_step * SIZE).cast());
                }
                // A perfect shuffle rotates the bits of each value's index by one, so log2(N) of them swap its halves.
                rows = shuffled::<V, SIZE, N>(rows);
                rows = if N > 2 { shuffled::<V, SIZE, N>(rows) } else { rows };
                rows = if N > 4 { shuffled::<V, SIZE, N>(rows) } else { rows };
                rows = if N > 8 { shuffled::<V, SIZE, N>(rows) } else { rows };
                let to = pixels.as_mut_ptr().add((y * width + x) * pixel_bytes + band * SIZE);
                for (i, row) in rows.iter().enumerate() {
                    row.scatter(to.add(i * pixel_bytes), N * pixel_bytes);
                }
            }
        }
    }

    #[inline(always)]
    unsafe fn shuffled<V: Vector, const SIZE: usize, const N: usize>(rows: [V; N]) -> [V; N] {
        let mut shuffled = rows;
        for i in 0..N / 2 {
            // SAFETY: the caller has the instructions.
            [shuffled[2 * i], shuffled[2 * i + 1]] = unsafe { rows[i].zip::<SIZE>(rows[i + N / 2]) };
        }
        shuffled
    }

    #[allow(unsafe_op_in_unsafe_fn, reason = "each is one instruction, and the caller answers for it")]
    impl Vector for __m128i {
        const LANES: usize = 1;

        #[inline(always)]
        unsafe fn load(from: *const u8) -> Self {
            _mm_loadu_si128(from.cast())
        }

        #[inline(always)]
        unsafe fn scatter(self, to: *mut u8, _: usize) {
            _mm_storeu_si128(to.cast(), self);
        }

        #[inline(always)]
        unsafe fn zip<const SIZE: usize>(self, other: Self) -> [Self; 2] {
            match SIZE {
                1 => [_mm_unpacklo_epi8(self, other), _mm_unpackhi_epi8(self, other)],
                2 => [_mm_unpacklo_epi16(self, other), _mm_unpackhi_epi16(self, other)],
                4 => [_mm_unpacklo_epi32(self, other), _mm_unpackhi_epi32(self, other)],
                _ => [_mm_unpacklo_epi64(self, other), _mm_unpackhi_epi64(self, other)],
            }
        }
    }

    #[allow(unsafe_op_in_unsafe_fn, reason = "as above")]
    impl Vector for __m512i {
        const LANES: usize = 4;

        #[inline(always)]
        unsafe fn load(from: *const u8) -> Self {
            _mm512_loadu_si512(from.cast())
        }

        #[inline(always)]
        unsafe fn scatter(self, to: *mut u8, stride: usize) {
            _mm_storeu_si128(to.cast(), _mm512_castsi512_si128(self));
            _mm_storeu_si128(to.add(stride).cast(), _mm512_extracti32x4_epi32::<1>(self));
            _mm_storeu_si128(to.add(2 * stride).cast(), _mm512_extracti32x4_epi32::<2>(self));
            _mm_storeu_si128(to.add(3 * stride).cast(), _mm512_extracti32x4_epi32::<3>(self));
        }

        #[inline(always)]
        unsafe fn zip<const SIZE: usize>(self, other: Self) -> [Self; 2] {
            match SIZE {
                1 => [_mm512_unpacklo_epi8(self, other), _mm512_unpackhi_epi8(self, other)],
                2 => [_mm512_unpacklo_epi16(self, other), _mm512_unpackhi_epi16(self, other)],
                4 => [_mm512_unpacklo_epi32(self, other), _mm512_unpackhi_epi32(self, other)],
                _ => [_mm512_unpacklo_epi64(self, other), _mm512_unpackhi_epi64(self, other)],
            }
        }
    }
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
            for steps in [[81, 1, 3 * 81], [81 * bands, bands, 1], [1, 3, 3 * 81]] {
                let mut pixels = vec![0; size * 3 * width * bands];
                interleave(&values, size, [3, width, bands], steps, &mut pixels);
                for (i, value) in pixels.chunks(size).enumerate() {
                    let at = i / bands / width * steps[0] + i / bands % width * steps[1] + i % bands * steps[2];
                    assert_eq!(value, &values[at * size..][..size]);
                }
            }
        }
    }
}
