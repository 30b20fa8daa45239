# A pixel's time, with the same bits
<!-- Labeling a grid: Where a pixel of the main job spends its processor time, what could be saved without changing a bit, and why that is little -->

**The problem.** On [a thousand cores](the-main-job-on-a-thousand-cores.md) the solvers took 254 ns a pixel, nearly as long as the network's limit, and on another fleet 344. The aim was a third less. Stored proofs depend on the answers' bits, so no sweep, palette or order could change. **The aim is missed.**

**Method.** The watershed with 180 classes, in tiles of 512. `perf`'s samples were traced to their lines through the inlined kernels, and those of `memset`, `memmove` and the allocator to their callers. No machine had counters of cache misses. The *server* is an idle Zen 3 with AVX2, on which all 32 threads work. The *desk* is a Zen 5 at a load of 60 to 300, where only shares can be read.
