# Round 1, a percent at a time
<!-- Labeling a grid: What made the mosaic, bytes and floats quicker, and why their bars are still missed -->

**The problem.** The main job is all round 1, and on one thread it took 0.95 of the time of 9374bb4, against a bar of 0.8. The old solver also stops at a gap of 0.077%, and this one
at 0.065%, since the clear ground must leave room for a survey's weather. Floats and a network's logits missed their bars too.

The *desk* is a busy Zen 5, on which [programs are pinned to one core together](one-simd-layer.md#what-it-costs). The *server* is a quiet Zen 3 with AVX2 only.
Neither has cycle counters, so we counted instructions with `callgrind`, and traced both those and `perf`'s samples to their lines through the inlined kernels.

## Where the time was
Of 2,550 instructions a pixel under AVX2, the mosaic's scores took 800, passes 560, screening 330, the sides of blocks 220, the seams' codes 170, rounding 150 and measuring 100.
A node of a four-node cluster with one thread each had the same profile, with 94% of its samples in the solver's thread. So there was no one thing to mend.

## What we kept
None of this changes a bit of any answer.

| Change | Instructions a pixel, before and after |
|---|---|
| The mosaic's features in explicit vectors; its strengths eight at a time; a pixel's features stay in registers while the weights stream past | 800, 600 |
| Shuffles between palettes serve eight messages at once, and a side is a stride and no longer a list | 220, 145 |
| Rounding adds up its labels' costs while they are in the cache, and measuring reads only the rows that have changed | 250, 205 |
| A seam's code weighs its nine common values in the lanes of one vector, and looks only at labels that differ from the last | 66, 38 |
| Screening lists its pixels from bit masks, and gathers eight pixels at once | 330, 310 |

That took the desk from 0.96 to 0.85 of the old time. The server then showed 4% in clearing messages and 7% at the sides of blocks. Messages are now cleared when a first pass has
just fetched their memory, a pass prefetches the sides of the blocks above and below, and a patch has four blocks, so that it fits a cache of 512 KiB. Together with a last round of
instructions at the sides, those gave another 2 to 3%. The server then measured 0.85 of the old time on one set of seeds, and 0.80 on another when it was noisier.

**Instructions went down by a sixth and time by an eighth.** What we removed was mostly scalar, and had been running beside the vector units, which are the limit.

## What did not pay

| Tried | Result |
|---|---|
| Passes in wavefronts of eight rows at fixed distances (6c43696, removed in 653b5c0) | 5% fewer instructions in passes, and no less time. Of the 32 that a pixel of one vector takes, 22 are vector arithmetic |
| Four sweeps before every evaluation, in a band of four rows (39d0d34, removed in cefe542) | 2% on the desk, and a simpler band. It changed the answers, and failed `test_splitting_costs_nothing`: see below |
| An aim of 0.8 for 0.7 | 1.5 to 2%, at a gap of 0.072% |
| Strips of three or four sweeps for six | Nothing: the tiles then sweep more |
| Half or twice the claims in a rest lane; widening at a third of the regret or at four times it; waking blocks by gap over width; leaving 0.3 or 0.7 of the target asleep | Each within the noise of 2 to 3% |
| Never waking the whole ring around a troubled block | The mosaic ends at 0.097%, and the survey takes three rounds |

The parameters lie on a flat optimum. What is left that is large is a tile of 512 pixels, which by our profile would save about 8% in strips and seams. It would also quadruple a tile's
memory and the cost of waking one, so we did not try it.

**`test_splitting_costs_nothing` passes by the luck of its seeds.** We ran its check on eight triples of seeds. Seams stood out in four of them before the band of four rows, in six
with it, and in one at 9374bb4. The solver now reaches that test's gap in 3 rounds where it took 12, and more of what is left lies at the seams.

## Bytes
Under AVX2 the clear survey spent 18% of its time packing and unpacking sparse bytes one at a time. With a shuffle for each eight it is 10%. The guide's edges are now vectorised.
The survey's whole job takes 0.83 to 0.86 of its time before. An index into each row of masks gained nothing that we could measure.

The kernel took up to a seventh of that job to clear pages, since the allocator gave back whatever had been free for a second. While the process is far from its limit, it now keeps such memory for 15 seconds.

## Floats
Floats went through four passes after they were decompressed: to single precision, a search for holes, a clamp of infinities, and rounding. Rounding sees a NaN or an infinity
anyway. So now the two in the middle run only on a stripe in which it has met one, and float16 is converted by F16C. That saves 6% of a float16 job.

**The bar of 1.25 leaves little room.** For float32 in Zarr at 8192 x 8192, bare decompression took about 30 s and the old mosaic 19, which allows 61. We decode 1.14 times (34 s), the kernel
needs about 10 s to copy the files out of its cache, and these logits cost the solver as much as the old mosaic did. That is 63 s before a single value is transposed or rounded.
Beyond it, 9% goes to clearing pages, because the job stays near its memory limit, where the allocator keeps nothing. Keeping memory longer did not help there.
What should help is to decompress as a stream, straight into the cells, so that neither a block nor its packed bytes are ever held whole. That needs another interface to both formats' decoders, and was not built.

With only 1 GiB of memory, which is what the benchmark allows at 4096 x 4096, the zstd rows take 1.9 to 2.0 times the sum, and the deflate rows 1.4 and 1.5.

## A network's logits
We had meant to sweep a few labels with no rest lane, and then prove the bound with dense passes. But [blocks no longer keep all 180 labels](memory-and-tables.md#where-it-ended), and in the scene that we profiled passes were a tenth of the job, so we did not build it.
A third of the job reads the uncompressed file and rounds it, again for each block that wakes in a later round. One scene took the old solver 0.5 s, so the bar allows it 0.17 s,
which is about what it takes to read its 425 MB once. The single pass above saves 7%, by the profile. The rest depends on the number of rounds.

[The figures](the-figures-of-0-2-0.md#on-one-machine) say where each bar stands.
