//! Vectors of floats.
//!
//! How many lanes a job's vectors have, and so the order of every sum, does not depend on the processor. The plain twin
//! of a vector is made of [`Pair`]s of pairs of single floats. IEEE arithmetic then gives the same bits on each.

mod registers;

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::{Pod, Zeroable};
pub(crate) use seamline_model::math::Floats;
pub(crate) use seamline_model::simd::{Plain, Simd};

pub(crate) use registers::{F32x8, F32x16, F64x8};

/// `f32` or `f64`.
pub(crate) trait Real: Floats<Float = Self> + Pod + PartialOrd {
    fn of(value: f64) -> Self;
    fn wide(self) -> f64;
}

pub(crate) trait Vector: Floats<Float: Real> + Pod {
    const LANES: usize = size_of::<Self>() / size_of::<Self::Float>();

    fn root(self) -> Self;
    /// The sum of the lanes, in every lane: the two halves are added, then the halves of that, and so on.
    fn sum(self) -> Self;
    /// The greatest lane, in every lane.
    fn top(self) -> Self;
    fn is_below(self, limit: Self) -> bool;
    /// From the start of some floats, and to there.
    fn read(floats: &[f32]) -> Self;
    fn write(self, floats: &mut [f32]);

    #[inline(always)]
    fn all(value: f64) -> Self {
        Self::splat(Real::of(value))
    }

    #[inline(always)]
    fn first(self) -> Self::Float {
        flat(&[self])[0]
    }

    #[inline(always)]
    fn distance(self, other: Self) -> Self {
        (self - other).greater(other - self)
    }
}

/// The lanes of some vectors, end to end.
#[inline(always)]
pub(crate) fn flat<V: Vector>(vectors: &[V]) -> &[V::Float] {
    bytemuck::cast_slice(vectors)
}

#[inline(always)]
pub(crate) fn flat_mut<V: Vector>(vectors: &mut [V]) -> &mut [V::Float] {
    bytemuck::cast_slice_mut(vectors)
}

/// Methods that must be inlined, so that they get their caller's instructions.
macro_rules! inlined {
    ($($method:item)*) => { $(#[inline(always)] $method)* };
}
pub(crate) use inlined;

macro_rules! real {
    ($float:ty) => {
        impl Real for $float {
            inlined! {
                fn of(value: f64) -> Self { value as $float }
                fn wide(self) -> f64 { self as f64 }
            }
        }

        impl Vector for $float {
            inlined! {
                fn root(self) -> Self { self.sqrt() }
                fn sum(self) -> Self { self }
                fn top(self) -> Self { self }
                fn is_below(self, limit: Self) -> bool { self < limit }
                fn read(floats: &[f32]) -> Self { floats[0] as $float }
                fn write(self, floats: &mut [f32]) { floats[0] = self as f32 }
            }
        }
    };
}

real!(f32);
real!(f64);

/// Twice the lanes.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Pair<V>(V, V);

// SAFETY: two of one type have no padding between them.
unsafe impl<V: Pod> Zeroable for Pair<V> {}
// SAFETY: as above.
unsafe impl<V: Pod> Pod for Pair<V> {}

macro_rules! halfwise {
    ($($method:ident($($other:ident),*))*) => {
        inlined!($(fn $method(self $(, $other: Self)*) -> Self {
            Pair(self.0.$method($($other.0),*), self.1.$method($($other.1),*))
        })*);
    };
    ($($trait:ident::$method:ident)*) => {
        $(impl<V: Vector> $trait for Pair<V> {
            type Output = Self;
            halfwise!($method(other));
        })*
    };
}

halfwise!(Add::add Sub::sub Mul::mul Div::div);

impl<V: Vector> Floats for Pair<V> {
    type Float = V::Float;

    halfwise!(greater(other) lesser(other) where_at_least(value, limit));
    halfwise!(add_bits(other) and_bits(other) bits_up() bits_down());
    inlined! {
        fn splat(value: V::Float) -> Self { Pair(V::splat(value), V::splat(value)) }
    }
}

impl<V: Vector> Vector for Pair<V> {
    halfwise!(root());
    inlined! {
        fn sum(self) -> Self { Pair::twice((self.0 + self.1).sum()) }
        fn top(self) -> Self { Pair::twice(self.0.greater(self.1).top()) }
        fn is_below(self, limit: Self) -> bool { self.0.is_below(limit.0) & self.1.is_below(limit.1) }
        fn read(floats: &[f32]) -> Self { Pair(V::read(floats), V::read(&floats[V::LANES..])) }
        fn write(self, floats: &mut [f32]) {
            self.1.write(&mut floats[V::LANES..]);
            self.0.write(floats);
        }
    }
}

impl<V: Vector> Pair<V> {
    #[inline(always)]
    fn twice(half: V) -> Self {
        Pair(half, half)
    }
}

/// Eight floats that are in no register.
pub(crate) type Eight<Float> = Pair<Pair<Pair<Float>>>;

/// Compiles a block [apart](Simd::apart). Inlined into one function, the large pieces take minutes to compile.
macro_rules! apart {
    ($target:ty, $work:expr) => {
        <$target as $crate::vector::Simd>::apart(
            #[inline(always)]
            || $work,
        )
    };
}
pub(crate) use apart;
