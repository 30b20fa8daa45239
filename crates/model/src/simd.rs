//! The instruction sets that kernels are compiled for. The choice changes no bit of any answer.
//!
//! Vectors and their operations are those of [`fearless_simd`], which also asks the processor for AVX2. A kernel is
//! written once, generic over a [`Simd`], and [`vectorised!`](crate::vectorised) picks the copy to run. A loop that the
//! compiler can vectorise by itself needs only [`Isa::run`].

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

/// A family of kernels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// The plain twins: slow, and evidently right.
    Plain,
    /// What every processor of its kind has: SSE2 on x86-64, NEON on AArch64.
    Portable,
    /// x86-64-v3.
    Avx2,
    /// AVX-512 as Ice Lake and Zen 4 have it, with the instructions for bytes.
    Avx512,
}

/// A [`Level`] that this processor is known to have.
///
/// ```
/// # use seamline_model::Isa;
/// assert_eq!("portable".parse::<Isa>().unwrap().to_string(), "portable");
/// assert!("abacus".parse::<Isa>().is_err());
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(Level);

impl Isa {
    /// Those that this processor has, slowest first.
    pub fn available() -> Vec<Isa> {
        let mut levels = vec![Level::Plain, Level::Portable];
        #[cfg(target_arch = "x86_64")]
        {
            levels.extend(fearless_simd::Level::new().as_avx2().map(|_| Level::Avx2));
            levels.extend(has_avx512().then_some(Level::Avx512));
        }
        levels.into_iter().map(Isa).collect()
    }

    /// The fastest that this processor has.
    pub fn best() -> Isa {
        static BEST: LazyLock<Isa> = LazyLock::new(|| Isa::available().pop().expect("portable code runs anywhere"));
        *BEST
    }

    /// Runs `work`, compiled for these instructions if it and all that it calls are `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self.0 {
            Level::Plain | Level::Portable => work(),
            Level::Avx2 => sets::Avx2::apart(work),
            Level::Avx512 => sets::Avx512::apart(work),
        }
    }

    /// Which one this is.
    pub fn level(self) -> Level {
        self.0
    }

    /// The proof that a kernel in AVX-512's own intrinsics needs, if this is that set.
    #[cfg(target_arch = "x86_64")]
    pub fn as_avx512(self) -> Option<fearless_simd::Avx512> {
        (self.0 == Level::Avx512).then(sets::Avx512::proof)
    }
}

/// Whether the processor has every feature that [`fearless_simd::Avx512`] compiles for, except XSAVES.
///
/// Some hypervisors hide that one, and `fearless_simd` then falls back to AVX2. Only an operating system may execute its
/// instructions, so no compiler emits them unasked. `tests/test_instruction_sets.py` compares this list with the library's.
#[cfg(target_arch = "x86_64")]
fn has_avx512() -> bool {
    macro_rules! has {
        ($($feature:tt)*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    has!("avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl" "avx512ifma" "avx512vbmi" "avx512vbmi2" "avx512bitalg")
        && has!("avx512vnni" "avx512vpopcntdq" "gfni" "vaes" "vpclmulqdq" "aes" "pclmulqdq" "sha" "adx" "bmi1" "bmi2")
        && has!("cmpxchg16b" "fma" "fxsr" "lzcnt" "movbe" "popcnt" "rdrand" "rdseed" "xsave" "xsavec" "xsaveopt")
}

impl fmt::Display for Isa {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{:?}", self.0).to_lowercase())
    }
}

impl FromStr for Isa {
    type Err = String;

    fn from_str(name: &str) -> Result<Isa, String> {
        let available = Isa::available();
        available.iter().copied().find(|isa| isa.to_string() == name).ok_or_else(|| {
            let names: Vec<String> = available.iter().map(Isa::to_string).collect();
            format!("this processor has no instruction set '{name}'; choose one of {}", names.join(", "))
        })
    }
}

/// An instruction set as a type. Code gets one from [`vectorised!`](crate::vectorised), and in no other way.
pub trait Simd: fearless_simd::Simd {
    /// Which one this is.
    const LEVEL: Level;
    /// Whether kernels that have a plain twin must run that instead.
    const PLAIN: bool = matches!(Self::LEVEL, Level::Plain);

    /// The proof that the processor has these instructions, which every vector is made with.
    fn proof() -> Self;

    /// Calls `work`, which must be `#[inline(always)]`, from a function of its own that may use these instructions.
    ///
    /// LLVM's time grows with the square of a function's size, so a kernel with many copies should keep them apart.
    #[inline(always)]
    fn apart<R>(work: impl FnOnce() -> R) -> R {
        work.on(Self::proof())
    }
}

/// This is a method of the closure, since rustc puts a method into the codegen unit of its type. As functions, all of a
/// crate's kernels would fall into one unit, and one core would compile them while the others wait.
trait Work<R>: FnOnce() -> R + Sized {
    #[inline(never)]
    fn on(self, simd: impl fearless_simd::Simd) -> R {
        simd.vectorize(self)
    }
}

impl<R, F: FnOnce() -> R> Work<R> for F {}

/// The plain twins' instruction set, whose vectors are arrays. Any code may name it.
pub type Plain = fearless_simd::Fallback;

impl Simd for Plain {
    const LEVEL: Level = Level::Plain;

    #[inline(always)]
    fn proof() -> Self {
        Plain::new()
    }
}

/// The type of each [`Level`]. Only [`Isa::run`] and [`vectorised!`](crate::vectorised) may name these.
#[doc(hidden)]
pub mod sets {
    #[cfg(target_arch = "x86_64")]
    pub use fearless_simd::{Avx2, Avx512, Sse2 as Portable};
    #[cfg(target_arch = "aarch64")]
    pub use fearless_simd::{Neon as Avx2, Neon as Avx512, Neon as Portable};

    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    pub use super::{Plain as Avx2, Plain as Avx512, Plain as Portable};

    macro_rules! present {
        ($($set:ident),*) => {$(
            impl super::Simd for $set {
                const LEVEL: super::Level = super::Level::$set;

                #[inline(always)]
                fn proof() -> Self {
                    // SAFETY: this type is named only under an `Isa` of its level, which the processor has. For
                    // the one feature that it may lack, see `has_avx512`.
                    unsafe { Self::assume_supported() }
                }
            }
        )*};
    }
    #[cfg(target_arch = "x86_64")]
    present!(Portable, Avx2, Avx512);
    #[cfg(target_arch = "aarch64")]
    present!(Portable);
}

/// `vectorised!(isa, S => expression)` evaluates the expression with the type `S` standing for the instruction set.
///
/// Only code that is inlined into the expression is compiled for that set, so kernels are `#[inline(always)]`.
#[macro_export]
macro_rules! vectorised {
    ($isa:expr, $S:ident => $body:expr) => {
        match $isa.level() {
            $crate::Level::Plain => $crate::vectorised!(@on $crate::simd::Plain, $S => $body),
            $crate::Level::Portable => $crate::vectorised!(@on $crate::simd::sets::Portable, $S => $body),
            $crate::Level::Avx2 => $crate::vectorised!(@on $crate::simd::sets::Avx2, $S => $body),
            $crate::Level::Avx512 => $crate::vectorised!(@on $crate::simd::sets::Avx512, $S => $body),
        }
    };
    (@on $set:ty, $S:ident => $body:expr) => {{
        type $S = $set;
        <$S as $crate::simd::Simd>::apart(#[inline(always)] || $body)
    }};
}

/// The same as [`prefetch`] for an address that is wanted within some hundred instructions, and so in the nearest cache.
#[inline(always)]
pub fn prefetch_near<T>(_place: *const T) {
    // SAFETY: as for `prefetch`.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_place.cast());
    }
}

/// Asks for the cache line of an address that will soon be read. It may be any address, valid or not.
#[inline(always)]
pub fn prefetch<T>(_place: *const T) {
    // SAFETY: every x86-64 has this instruction, and it reads nothing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_place.cast());
    }
}
