//! The instruction sets that the kernels are compiled for.

/// An instruction set. Code that is generic over one may run only on a processor that has it, which
/// [`Inference::run`](crate::Inference::run) sees to.
pub(crate) trait Target: 'static {
    /// Runs `work`, which must be `#[inline(always)]`, as a function of its own with these instructions.
    ///
    /// Every large piece goes through this. Inlined into one function, they took seven minutes to compile.
    fn apart<Result>(work: impl FnOnce() -> Result) -> Result;
}

pub(crate) struct Portable;

impl Target for Portable {
    #[inline(never)]
    fn apart<Result>(work: impl FnOnce() -> Result) -> Result {
        work()
    }
}

#[cfg(target_arch = "x86_64")]
macro_rules! target {
    ($name:ident, $features:literal) => {
        pub(crate) struct $name;

        impl Target for $name {
            #[inline(always)]
            fn apart<Result>(work: impl FnOnce() -> Result) -> Result {
                #[inline(never)]
                #[target_feature(enable = $features)]
                fn run<Result>(work: impl FnOnce() -> Result) -> Result {
                    work()
                }
                // SAFETY: see `Target`.
                unsafe { run(work) }
            }
        }
    };
}

#[cfg(target_arch = "x86_64")]
target!(Avx2, "avx2");
#[cfg(target_arch = "x86_64")]
target!(Avx512, "avx512f,avx512bw,avx512vl");

/// Compiles a block [apart](Target::apart).
macro_rules! apart {
    ($target:ty, $work:expr) => {
        <$target as $crate::target::Target>::apart(
            #[inline(always)]
            || $work,
        )
    };
}
pub(crate) use apart;
