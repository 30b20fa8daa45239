//! Vectors in registers, which are those of [`fearless_simd`].
//!
//! They are for x86 only. Its `max` and `min` treat NaN and -0 as [`Floats`] asks, and those of other processors do
//! not.

use std::ops::{Add, Div, Mul, Sub};

use fearless_simd::prelude::{Select, SimdBase, SimdCombine, SimdFloat, SimdMask, SimdNarrow, SimdSplit, SimdWiden};
use fearless_simd::{f32x8, f32x16, f64x8};
use seamline_model::simd::Simd;

use super::{Floats, Vector, inlined};

/// `$swap`s bring each lane the one half a vector away, then that a quarter away, and so on.
macro_rules! register {
    ($name:ident($vector:ident) of $float:ty; swaps: $($swap:ident::<$by:literal>),*; $($method:item)*) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub(crate) struct $name<S: Simd>($vector<S>);

        // SAFETY: the library promises the layout of an array of floats. Its token has no size, and whoever has the
        // type `S` may have one.
        unsafe impl<S: Simd> bytemuck::Zeroable for $name<S> {}
        // SAFETY: as above.
        unsafe impl<S: Simd> bytemuck::Pod for $name<S> {}

        register!(@operators $name: Add add, Sub sub, Mul mul, Div div);

        impl<S: Simd> Floats for $name<S> {
            type Float = $float;

            inlined! {
                fn splat(value: $float) -> Self { Self(SimdBase::splat(S::proof(), value)) }
                fn greater(self, other: Self) -> Self { Self(self.0.max(other.0)) }
                fn lesser(self, other: Self) -> Self { Self(self.0.min(other.0)) }
                fn where_at_least(self, value: Self, limit: Self) -> Self {
                    Self(value.0.simd_ge(limit.0).select(self.0, Self::splat(0.0).0))
                }
                fn add_bits(self, other: Self) -> Self { Self($vector::from_bits(self.0.to_bits() + other.0.to_bits())) }
                fn and_bits(self, other: Self) -> Self { Self($vector::from_bits(self.0.to_bits() & other.0.to_bits())) }
                fn bits_up(self) -> Self { Self($vector::from_bits(self.0.to_bits() << (<$float>::MANTISSA_DIGITS - 1))) }
                fn bits_down(self) -> Self { Self($vector::from_bits(self.0.to_bits() >> (<$float>::MANTISSA_DIGITS - 1))) }
            }
        }

        impl<S: Simd> Vector for $name<S> {
            inlined! {
                fn root(self) -> Self { Self(self.0.sqrt()) }
                fn sum(mut self) -> Self {
                    $(self = self + Self(self.0.$swap::<$by>(self.0));)*
                    self
                }
                fn top(mut self) -> Self {
                    $(self = self.greater(Self(self.0.$swap::<$by>(self.0)));)*
                    self
                }
                fn is_below(self, limit: Self) -> bool { self.0.simd_lt(limit.0).all_true() }
                $($method)*
            }
        }
    };
    (@operators $name:ident: $($trait:ident $method:ident),*) => {$(
        impl<S: Simd> $trait for $name<S> {
            type Output = Self;

            inlined!(fn $method(self, other: Self) -> Self { Self(self.0.$method(other.0)) });
        }
    )*};
}

register! {
    F32x8(f32x8) of f32;
    swaps: slide::<4>, slide_within_blocks::<2>, slide_within_blocks::<1>;
    fn read(floats: &[f32]) -> Self { Self(f32x8::from_slice(S::proof(), &floats[..8])) }
    fn write(self, floats: &mut [f32]) { self.0.store_slice(&mut floats[..8]) }
}

register! {
    F32x16(f32x16) of f32;
    swaps: slide::<8>, slide::<4>, slide_within_blocks::<2>, slide_within_blocks::<1>;
    fn read(floats: &[f32]) -> Self { Self(f32x16::from_slice(S::proof(), &floats[..16])) }
    fn write(self, floats: &mut [f32]) { self.0.store_slice(&mut floats[..16]) }
}

register! {
    F64x8(f64x8) of f64;
    swaps: slide::<4>, slide::<2>, slide_within_blocks::<1>;
    fn read(floats: &[f32]) -> Self {
        let (low, high) = F32x8::<S>::read(floats).0.widen();
        Self(low.combine(high))
    }
    fn write(self, floats: &mut [f32]) {
        let (low, high) = self.0.split();
        F32x8(low.narrow(high)).write(floats)
    }
}
