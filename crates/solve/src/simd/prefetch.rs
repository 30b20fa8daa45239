//! Asks for memory a little at a time, ahead of its use.
//!
//! A sheet is larger than a core's own cache, and no processor foresees a walk along diagonals.

const LINE_BYTES: usize = 64;

/// A walk through three arrays. Its addresses are hints and are never read, so they need not stay valid.
#[derive(Clone, Copy)]
pub(crate) struct Prefetch {
    places: [*const u8; 3],
    /// The bytes of each that have been asked for, that are due, and that a step adds.
    done: usize,
    due: usize,
    stride: usize,
}

impl Prefetch {
    /// Covers the arrays in `steps` steps. They are equally long, or nearly, but the first may be narrower.
    #[inline(always)]
    pub fn new<A, B>(first: &[A], second: &[B], third: &[B], steps: usize) -> Prefetch {
        let places = [first.as_ptr().cast(), second.as_ptr().cast(), third.as_ptr().cast()];
        Prefetch { places, done: 0, due: 0, stride: size_of_val(second) / steps }
    }

    #[inline(always)]
    pub fn step(&mut self) {
        self.due += self.stride;
        while self.done < self.due {
            self.places.iter().for_each(|place| hint(place.wrapping_add(self.done)));
            self.done += LINE_BYTES;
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
