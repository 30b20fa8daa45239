//! The instruction sets that kernels are compiled for. The choice changes no bit of any answer.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

/// A family of kernels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// The plain twins: slow, and evidently right.
    Plain,
    /// What the compiler makes of loops over arrays: SSE2 on x86-64, NEON on AArch64.
    Portable,
    /// AVX2 and BMI1.
    Avx2,
    /// AVX-512 F, BW and VL.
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
        #[cfg(target_arch = "x86_64")]
        let (avx2, avx512) = (
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1"),
            is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vl"),
        );
        #[cfg(not(target_arch = "x86_64"))]
        let (avx2, avx512) = (false, false);
        let levels =
            [(Level::Plain, true), (Level::Portable, true), (Level::Avx2, avx2), (Level::Avx512, avx2 && avx512)];
        levels.into_iter().filter_map(|(level, present)| present.then_some(Isa(level))).collect()
    }

    /// The fastest that this processor has.
    pub fn best() -> Isa {
        static BEST: LazyLock<Isa> = LazyLock::new(|| Isa::available().pop().expect("portable code runs anywhere"));
        *BEST
    }

    /// Runs `work`, compiled for these instructions if it and all that it calls are `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        {
            #[target_feature(enable = "avx2")]
            fn avx2<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            #[target_feature(enable = "avx512f,avx512bw,avx512vl")]
            fn avx512<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            match self.0 {
                // SAFETY: an `Isa` is made only of a level that this processor has.
                Level::Avx2 => return unsafe { avx2(work) },
                // SAFETY: as above.
                Level::Avx512 => return unsafe { avx512(work) },
                Level::Plain | Level::Portable => {}
            }
        }
        work()
    }

    /// Which one this is.
    pub fn level(self) -> Level {
        self.0
    }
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
