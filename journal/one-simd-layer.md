# One SIMD layer
<!-- Labeling a grid: Which library the kernels are written in, and what stays apart -->

**The problem.** Vector code had grown in six places, each with its own way to ask the processor, to enter a function with wider instructions, and to wrap intrinsics:
grid labeling, grid marginals, the matrix product of learning, the mosaic's classifier, and in `raster` the transposition of planes and the sparse bytes. Together they
said `unsafe` 61 times, and meant four different things by "AVX-512".

## Which library

| Crate | Why, or why not |
|---|---|
| `std::simd` | Needs a nightly compiler |
| `wide` 1.9 | Picks its instructions when it is compiled, and one binary must serve every processor. Not built |
| `pulp` 0.22 | Its portable vectors have the processor's own width. Our palettes and the order of our sums must not depend on that. Not built |
| **`fearless_simd` 1.4** | Vectors of fixed width on every instruction set, dispatch at run time, safe intrinsics where it has no operation, and no dependencies |

`model::simd` now holds the only dispatch. Every kernel is generic over its `Simd`, and no bit of any answer changed.

## What it costs
Whole runs on this machine vary by half, as the twin of a core is busy or not. So the programs that we compare are pinned to **one core at the same time**, where they
take turns every few milliseconds and meet the same conditions. Their ratio of CPU time then repeats to about 1%. New against old:

| Job | AVX2 | AVX-512 |
|---|---|---|
| Labeling `mosaic:2048x2048` | 1.00, 1.00 | 1.00, 1.01 |
| Marginals in odds | 1.01, 1.01 | 1.02, 1.00 |
| Marginals in logarithms, at a very low temperature | 1.01, 1.05 | 1.11, 1.09 |

The last row calls `exp` and `ln` out of line, and each call now makes one more jump. We left that. Portable labeling became about a tenth faster, since it now has real vectors.

## What stays apart, and why
- **Three instructions in grid labeling** (`simd/x86.rs`): the rounded mean, the least of eight words, and a shuffle from up to sixteen vectors. The library has no mean,
  and reduces with three shifts where x86 has one instruction. Each has a portable form beside it.
- **The mosaic's classifier**, which multiplies bytes. It is in intrinsics as before, but safe ones.
- **Compressing and expanding bytes without AVX-512.** The library's `expand` took as long as our scalar loop (11% of the survey's job), since it builds whole vectors through
  memory. A shuffle for each eight lanes, stored straight away, is written in the library's portable operations.
- **Two thin sets of names.** Labeling wants sixteen words of either size, and marginals want floats that also run as scalars. Each is about 100 lines over the library.

Comparing floats and then selecting, which is the same on every processor, made the marginals in logarithms a fifth slower again: LLVM does not fold that into `vmaxpd`.
So their vectors are used on x86 only, as before.

**One thing was lost.** The library's AVX-512 is that of Ice Lake and Zen 4. Skylake and Cascade Lake servers now run the AVX2 kernels. They already did for the mosaic's classifier or for bytes.

**`unsafe` is left in two places of these crates:** `model::simd` (the proof of an instruction set, and the prefetch), and the claim that the marginals' vectors are plain data.
Seven crates forbid it.
