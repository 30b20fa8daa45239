//! Asks for memory a little at a time, ahead of its use.
//!
//! A subproblem is larger than a core's own cache, and no processor foresees a walk along diagonals.

use seamline_model::simd::prefetch as hint;

use super::Lanes;

const LINE_BYTES: usize = 64;

/// A walk through a block's costs and its two arrays of messages. Its addresses are hints and are never read, so they
/// need not stay valid.
#[derive(Clone, Copy)]
pub(crate) struct Prefetch {
    places: [*const u8; 3],
    pixel: usize,
}

impl Prefetch {
    #[inline(always)]
    pub fn new<W>(costs: &[Lanes<u16>], [across, down]: [&[Lanes<W>]; 2]) -> Prefetch {
        Prefetch { places: [costs.as_ptr().cast(), across.as_ptr().cast(), down.as_ptr().cast()], pixel: 0 }
    }

    /// Asks for one more pixel of `n` vectors. A kernel gives its own block's number, which it knows as a constant,
    /// since the next block's is mostly the same.
    #[inline(always)]
    pub fn step<W>(&mut self, n: usize) {
        let sizes = [size_of::<Lanes<u16>>(), size_of::<Lanes<W>>(), size_of::<Lanes<W>>()];
        for (place, size) in self.places.into_iter().zip(sizes) {
            for line in 0..(n * size).div_ceil(LINE_BYTES) {
                hint(place.wrapping_add(self.pixel * n * size + line * LINE_BYTES));
            }
        }
        self.pixel += 1;
    }
}

/// Asks for a small array at once.
#[inline(always)]
pub(crate) fn prefetch<T>(array: &[T]) {
    for offset in (0..size_of_val(array)).step_by(LINE_BYTES) {
        hint(array.as_ptr().cast::<u8>().wrapping_add(offset));
    }
}
