//! Eight floats at a time.
//!
//! The number of lanes, and so the order of every sum, is the same on all processors. The compiler turns these loops
//! into whichever vector instructions the caller was compiled for, and IEEE arithmetic gives the same bits on each.

use std::cell::Cell;
use std::ops::{Add, Div, Mul, Sub};
use std::thread::LocalKey;

use seamline_model::math;

pub(crate) const LANES: usize = 8;

/// `f32` or `f64`.
pub(crate) trait Real:
    bytemuck::Pod + PartialOrd + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    fn of(value: f64) -> Self;
    fn of_f32(value: f32) -> Self;
    fn wide(self) -> f64;
    fn narrow(self) -> f32;
    fn exp(self) -> Self;
    fn ln(self) -> Self;
    /// The memory of this thread's last tile. Fresh pages would cost more than the passes over them.
    fn spare() -> &'static LocalKey<Cell<Vec<Lanes<Self>>>>;

    #[inline(always)]
    fn greater(self, other: Self) -> Self {
        if self > other { self } else { other }
    }
}

macro_rules! real {
    ($float:ty, $exp:path, $ln:path) => {
        impl Real for $float {
            #[inline(always)]
            fn of(value: f64) -> Self {
                value as $float
            }
            #[inline(always)]
            fn of_f32(value: f32) -> Self {
                value as $float
            }
            #[inline(always)]
            fn wide(self) -> f64 {
                self as f64
            }
            #[inline(always)]
            fn narrow(self) -> f32 {
                self as f32
            }
            #[inline(always)]
            fn exp(self) -> Self {
                $exp(self)
            }
            #[inline(always)]
            fn ln(self) -> Self {
                $ln(self)
            }
            fn spare() -> &'static LocalKey<Cell<Vec<Lanes<Self>>>> {
                thread_local!(static SPARE: Cell<Vec<Lanes<$float>>> = const { Cell::new(Vec::new()) });
                &SPARE
            }
        }
    };
}

real!(f32, math::exp_f32, math::ln_f32);
real!(f64, math::exp, math::ln);

#[derive(Clone, Copy, Debug)]
#[repr(C, align(32))]
pub(crate) struct Lanes<F>(pub [F; LANES]);

/// Lanes from an expression in the lane's number.
macro_rules! each {
    ($lane:ident => $value:expr) => {
        $crate::lanes::each!($lane in 0 1 2 3 4 5 6 7 => $value)
    };
    ($lane:ident in $($number:literal)* => $value:expr) => {
        $crate::lanes::Lanes([$({
            let $lane: usize = $number;
            $value
        }),*])
    };
}
pub(crate) use each;

impl<F: Real> Lanes<F> {
    #[inline(always)]
    pub fn splat(value: F) -> Self {
        Lanes([value; LANES])
    }

    #[inline(always)]
    pub fn all(value: f64) -> Self {
        Lanes::splat(F::of(value))
    }

    #[inline(always)]
    pub fn max(self, other: Self) -> Self {
        each!(i => self.0[i].greater(other.0[i]))
    }

    #[inline(always)]
    pub fn min(self, other: Self) -> Self {
        each!(i => if self.0[i] < other.0[i] { self.0[i] } else { other.0[i] })
    }

    #[inline(always)]
    pub fn distance(self, other: Self) -> Self {
        (self - other).max(other - self)
    }

    #[inline(always)]
    pub fn exp(self) -> Self {
        each!(i => self.0[i].exp())
    }

    #[inline(always)]
    pub fn ln(self) -> Self {
        each!(i => self.0[i].ln())
    }

    #[inline(always)]
    pub fn is_below(self, limit: F) -> bool {
        self.0.iter().fold(true, |all, &lane| all & (lane < limit))
    }

    /// The sum of the lanes, in every lane.
    #[inline(always)]
    pub fn sum(self) -> Self {
        let halves = self + self.swapped(4);
        let quarters = halves + halves.swapped(2);
        quarters + quarters.swapped(1)
    }

    /// The greatest lane, in every lane.
    #[inline(always)]
    pub fn top(self) -> Self {
        let halves = self.max(self.swapped(4));
        let quarters = halves.max(halves.swapped(2));
        quarters.max(quarters.swapped(1))
    }

    #[inline(always)]
    pub fn first(self) -> F {
        self.0[0]
    }

    #[inline(always)]
    fn swapped(self, distance: usize) -> Self {
        each!(i => self.0[i ^ distance])
    }
}

macro_rules! operator {
    ($trait:ident, $method:ident) => {
        impl<F: Real> $trait for Lanes<F> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                each!(i => self.0[i].$method(other.0[i]))
            }
        }
    };
}

operator!(Add, add);
operator!(Sub, sub);
operator!(Mul, mul);
operator!(Div, div);

/// The lanes of some vectors, end to end.
#[inline(always)]
pub(crate) fn flat<F: Real>(vectors: &[Lanes<F>]) -> &[F] {
    // SAFETY: `Lanes` is an array whose size is a multiple of its alignment, so it has no padding.
    unsafe { std::slice::from_raw_parts(vectors.as_ptr().cast(), vectors.len() * LANES) }
}

/// As [`flat`].
#[inline(always)]
pub(crate) fn flat_mut<F: Real>(vectors: &mut [Lanes<F>]) -> &mut [F] {
    // SAFETY: as in `flat`.
    unsafe { std::slice::from_raw_parts_mut(vectors.as_mut_ptr().cast(), vectors.len() * LANES) }
}

/// Goes in each loop over vectors. Without it the compiler vectorises that loop too, with gathers, and is much slower.
#[inline(always)]
pub(crate) fn keep_loop() {
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    // SAFETY: it is empty.
    unsafe {
        std::arch::asm!("", options(nomem, nostack, preserves_flags));
    }
}

/// Runs a block for each of some vectors' numbers.
macro_rules! for_vectors {
    ($j:ident in $count:expr => $body:expr) => {
        #[allow(clippy::needless_range_loop)]
        for $j in 0..$count {
            $crate::lanes::keep_loop();
            $body;
        }
    };
}
pub(crate) use for_vectors;
