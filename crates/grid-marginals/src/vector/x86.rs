//! AVX2 and AVX-512.
#![allow(clippy::undocumented_unsafe_blocks, reason = "these types are used only as their `Target` allows")]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, Div, Mul, Sub};

use super::{Floats, Pair, Target, Vector, inlined};

macro_rules! target {
    ($name:ident, $features:literal, $f32x16:ty, $f64x8:ty) => {
        pub(crate) struct $name;

        impl Target for $name {
            type F32x8 = F32x8;
            type F32x16 = $f32x16;
            type F64x8 = $f64x8;

            #[inline(always)]
            fn apart<Result>(work: impl FnOnce() -> Result) -> Result {
                #[inline(never)]
                #[target_feature(enable = $features)]
                fn run<Result>(work: impl FnOnce() -> Result) -> Result {
                    work()
                }
                unsafe { run(work) }
            }

            #[inline(always)]
            fn prefetch<V>(vector: *const V) {
                unsafe { _mm_prefetch::<_MM_HINT_T1>(vector.cast()) }
            }
        }
    };
}

target!(Avx2, "avx2", Pair<F32x8>, Pair<F64x4>);
target!(Avx512, "avx512f,avx512bw,avx512vl", F32x16, F64x8);

/// A register and its instructions. `swaps` exchange its halves, then those of each half, and so on.
macro_rules! register {
    (
        $name:ident($register:ty) of $float:ty as $bits:ty;
        $splat:ident $add:ident $sub:ident $mul:ident $div:ident $max:ident $min:ident $root:ident;
        bits: $add_bits:ident $and_bits:ident $up:path, $down:path;
        swaps: $(|$swapped:ident| $swap:expr),*;
        where_at_least: |$kept:ident, $value:ident, $limit:ident| $where_at_least:expr;
        is_below: $is_below:expr;
        read: |$from:ident| $read:expr;
        write: |$to:ident| $write:expr;
    ) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub(crate) struct $name($register);

        unsafe impl bytemuck::Zeroable for $name {}
        unsafe impl bytemuck::Pod for $name {}

        register!(@operators $name: Add add $add, Sub sub $sub, Mul mul $mul, Div div $div);

        impl $name {
            inlined! {
                fn bits(self) -> $bits { unsafe { transmute(self) } }
                fn of_bits(bits: $bits) -> Self { unsafe { transmute(bits) } }
            }
        }

        impl Floats for $name {
            type Float = $float;

            inlined! {
                fn splat(value: $float) -> Self { Self(unsafe { $splat(value) }) }
                fn greater(self, other: Self) -> Self { Self(unsafe { $max(self.0, other.0) }) }
                fn lesser(self, other: Self) -> Self { Self(unsafe { $min(self.0, other.0) }) }
                fn where_at_least(self, value: Self, limit: Self) -> Self {
                    let ($kept, $value, $limit) = (self.0, value.0, limit.0);
                    Self(unsafe { $where_at_least })
                }
                fn add_bits(self, other: Self) -> Self { Self::of_bits(unsafe { $add_bits(self.bits(), other.bits()) }) }
                fn and_bits(self, other: Self) -> Self { Self::of_bits(unsafe { $and_bits(self.bits(), other.bits()) }) }
                fn bits_up(self) -> Self { Self::of_bits(unsafe { $up(self.bits()) }) }
                fn bits_down(self) -> Self { Self::of_bits(unsafe { $down(self.bits()) }) }
            }
        }

        impl Vector for $name {
            inlined! {
                fn root(self) -> Self { Self(unsafe { $root(self.0) }) }
                fn sum(mut self) -> Self {
                    $(let $swapped = self.0; self = self + Self(unsafe { $swap });)*
                    self
                }
                fn top(mut self) -> Self {
                    $(let $swapped = self.0; self = self.greater(Self(unsafe { $swap }));)*
                    self
                }
                fn is_below(self, limit: Self) -> bool {
                    let ($value, $limit) = (self.0, limit.0);
                    unsafe { $is_below }
                }
                fn read(floats: &[f32]) -> Self {
                    let $from = floats[..Self::LANES].as_ptr();
                    Self(unsafe { $read })
                }
                fn write(self, floats: &mut [f32]) {
                    let ($to, $value) = (floats[..Self::LANES].as_mut_ptr(), self.0);
                    unsafe { $write }
                }
            }
        }
    };
    (@operators $name:ident: $($trait:ident $method:ident $instruction:ident),*) => {
        $(impl $trait for $name {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(unsafe { $instruction(self.0, other.0) })
            }
        })*
    };
}

register! {
    F32x8(__m256) of f32 as __m256i;
    _mm256_set1_ps _mm256_add_ps _mm256_sub_ps _mm256_mul_ps _mm256_div_ps _mm256_max_ps _mm256_min_ps _mm256_sqrt_ps;
    bits: _mm256_add_epi32 _mm256_and_si256 _mm256_slli_epi32::<23>, _mm256_srli_epi32::<23>;
    swaps: |v| _mm256_permute2f128_ps::<1>(v, v), |v| _mm256_permute_ps::<0x4e>(v), |v| _mm256_permute_ps::<0xb1>(v);
    where_at_least: |kept, value, limit| _mm256_and_ps(kept, _mm256_cmp_ps::<_CMP_GE_OQ>(value, limit));
    is_below: _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(value, limit)) == 0xff;
    read: |from| _mm256_loadu_ps(from);
    write: |to| _mm256_storeu_ps(to, value);
}

register! {
    F64x4(__m256d) of f64 as __m256i;
    _mm256_set1_pd _mm256_add_pd _mm256_sub_pd _mm256_mul_pd _mm256_div_pd _mm256_max_pd _mm256_min_pd _mm256_sqrt_pd;
    bits: _mm256_add_epi64 _mm256_and_si256 _mm256_slli_epi64::<52>, _mm256_srli_epi64::<52>;
    swaps: |v| _mm256_permute2f128_pd::<1>(v, v), |v| _mm256_permute_pd::<0x5>(v);
    where_at_least: |kept, value, limit| _mm256_and_pd(kept, _mm256_cmp_pd::<_CMP_GE_OQ>(value, limit));
    is_below: _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_LT_OQ>(value, limit)) == 0xf;
    read: |from| _mm256_cvtps_pd(_mm_loadu_ps(from));
    write: |to| _mm_storeu_ps(to, _mm256_cvtpd_ps(value));
}

register! {
    F32x16(__m512) of f32 as __m512i;
    _mm512_set1_ps _mm512_add_ps _mm512_sub_ps _mm512_mul_ps _mm512_div_ps _mm512_max_ps _mm512_min_ps _mm512_sqrt_ps;
    bits: _mm512_add_epi32 _mm512_and_si512 _mm512_slli_epi32::<23>, _mm512_srli_epi32::<23>;
    swaps: |v| _mm512_shuffle_f32x4::<0x4e>(v, v), |v| _mm512_shuffle_f32x4::<0xb1>(v, v),
        |v| _mm512_permute_ps::<0x4e>(v), |v| _mm512_permute_ps::<0xb1>(v);
    where_at_least: |kept, value, limit| _mm512_maskz_mov_ps(_mm512_cmp_ps_mask::<_CMP_GE_OQ>(value, limit), kept);
    is_below: _mm512_cmp_ps_mask::<_CMP_LT_OQ>(value, limit) == 0xffff;
    read: |from| _mm512_loadu_ps(from);
    write: |to| _mm512_storeu_ps(to, value);
}

register! {
    F64x8(__m512d) of f64 as __m512i;
    _mm512_set1_pd _mm512_add_pd _mm512_sub_pd _mm512_mul_pd _mm512_div_pd _mm512_max_pd _mm512_min_pd _mm512_sqrt_pd;
    bits: _mm512_add_epi64 _mm512_and_si512 _mm512_slli_epi64::<52>, _mm512_srli_epi64::<52>;
    swaps: |v| _mm512_shuffle_f64x2::<0x4e>(v, v), |v| _mm512_shuffle_f64x2::<0xb1>(v, v),
        |v| _mm512_permute_pd::<0x55>(v);
    where_at_least: |kept, value, limit| _mm512_maskz_mov_pd(_mm512_cmp_pd_mask::<_CMP_GE_OQ>(value, limit), kept);
    is_below: _mm512_cmp_pd_mask::<_CMP_LT_OQ>(value, limit) == 0xff;
    read: |from| _mm512_cvtps_pd(_mm256_loadu_ps(from));
    write: |to| _mm256_storeu_ps(to, _mm512_cvtpd_ps(value));
}
