//! Asks for memory a little at a time, ahead of its use.
//!
//! A sheet is larger than a core's own cache, and no processor foresees a walk along diagonals.

const LINE_BYTES: usize = 64;

/// A walk through three arrays. Its addresses are hints and are never read, so they need not stay valid.
#[derive(Clone, Copy)]
pub(crate) struct Prefetch {
    places: [*const u8; 3],
    strides: [usize; 2],
}

impl Prefetch {
    /// Covers the arrays in `steps` steps. The last two are equally long, or nearly.
    #[inline(always)]
    pub fn new<A, B>(first: &[A], second: &[B], third: &[B], steps: usize) -> Prefetch {
        let places = [first.as_ptr().cast(), second.as_ptr().cast(), third.as_ptr().cast()];
        Prefetch { places, strides: [size_of_val(first) / steps, size_of_val(second) / steps] }
    }

    #[inline(always)]
    pub fn step(&mut self) {
        let mut offset = 0;
        loop {
            self.places.iter().for_each(|place| hint(place.wrapping_add(offset)));
            offset += LINE_BYTES;
            if offset >= self.strides[0] {
                break;
            }
        }
        for (i, place) in self.places.iter_mut().enumerate() {
            *place = place.wrapping_add(self.strides[i.min(1)]);
        }
    }
}

#[inline(always)]
fn hint(_place: *const u8) {
    // SAFETY: every x86-64 has this instruction, and it accepts any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_place.cast());
    }
}
