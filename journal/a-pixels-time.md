# A pixel's time, with the same bits
<!-- Labeling a grid: Where a pixel of the main job spends its processor time, what could be saved without changing a bit, and why that is little -->

**The problem.** On [a thousand cores](the-main-job-on-a-thousand-cores.md) the solvers took 254 ns a pixel, nearly as long as the network's limit, and on another fleet 344. The aim was a third less. Stored proofs depend on the answers' bits, so no sweep, palette or order could change. **The aim is missed.**

**Method.** The watershed with 180 classes, in tiles of 512. `perf`'s samples were traced to their lines through the inlined kernels, and those of `memset`, `memmove` and the allocator to their callers. No machine had counters of cache misses. The *server* is an idle Zen 3 with AVX2, on which all 32 threads work. The *desk* is a Zen 5 at a load of 60 to 300, where only shares can be read.

## Where the time went
Nanoseconds for a pixel with data, from one profile of the whole command on the server, which took 709.

| Part | Time | Floor | What the floor counts |
|---|---|---|---|
| Sweeps | 167 | 21 | 96 passes over a plane, at 576 bytes for 32 pixels and 32 bytes a cycle |
| Decompression, with its `memset` and `memmove` | 77 | 10 | 0.9 sequences of 25 cycles, and 5.5 literals |
| From bands to planes | 39 | 3 | 17 planes, written twice |
| Screening, with the clearing of fresh planes | 92 | 10 | Those planes read once, and 50 bytes written |
| Rounding and moves | 57 | 6 | Three looks at 5 planes |
| The proof and the score | 55 | 5 | One pass in 32 bits |
| Flat areas and rivals | 35 | | |
| The allocator | 23 | | Mostly the first touch of a cold block |
| Seams, the guide, hashes, the map's writing, the kernel and the rest | 164 | | |

The floors are estimates for data in a core's own cache. **Memory is the limit, and not arithmetic.** On the desk, AVX2 and AVX-512 took about as long in every large kernel. A tile's state has about 17 MB, and a thread's share of the last cache 2 to 4. So the sweeps after the first windows, the proof's two passes and most allocations go to main memory.

## What each change gained
Samples on the server, old and new. They are single profiles, in which untouched code took up to 7% longer on the new side, and are not corrected for that.

| Change | Before | After |
|---|---|---|
| Our own decoder for sparse chunks, with all copying and clearing | 77 | 60 |
| Its marks spare the search for planes | 26 | 19 |
| Rivals' fractions come from tables of bytes: all scoring of pixels, and dithering | 24 | 15 |
| A rest is summed while it is in the cache, and a flat block's edges are read by rows | 8.6 | 4.3 |
| The proof fetches the next group's fractions and weights | 38 | 35 |
| A block's contenders are found once | 7.3 | 5.8 |
| A cell's rows of flows lie in the cell, and a pass fetches its neighbours' | 23 | 20 |
| A group's weights are shared by its cells, and scratch lists are kept: the allocator | 23 | 23 |

Release builds of 869f3362 and of these changes took turns on the fresh seed 90121, at 20,480 pixels a side, with equal digests. This is the whole command's user time, on a host that was busy.

| Nanoseconds a pixel | Before | After | Ratio of the medians |
|---|---|---|---|
| 180 classes | 683, 653, 607, 644 | 605, 600, 608, 614 | 0.94 |
| The same once more in each turn | 684, 652, 646, 653 | 619, 605, 596, 600 | 0.92 |
| 5 classes | 253, 249, 248, 250 | 247, 233, 232, 228 | 0.93 |

In the worst turn there was no gain. AVX-512 was not timed on a quiet machine, and a COG not at all.

## The decoder
A chunk has 47 MB, of which 2 to 9% are not 0. The library writes the zeros into a window of 2 MB and copies them out, and we then searched them. On rented machines `memset` and `memmove` had a tenth of all samples.

| Option | Result |
|---|---|
| The library, in pieces of 8 KiB that are tested in the nearest cache | About 2 ns of 51 on the desk. The copy and the window remain |
| The library without its own buffer | Not built. It needs unsafe calls of a deprecated interface, and still writes the zeros |
| **Our own sequences, in a ring that is 0 wherever it has no mark** | Chosen |

We had expected to halve the decoding. Alone on the desk, ours takes 0.95 to 1.0 of the library's time in town, 0.85 in country and 0.6 at sea. A sequence costs what it costs the library, since over half reach back beyond 4 KB, and a tenth to a fifth are longer than a line. The gain is in the traffic that it spares the other threads, and in the marks. That is a modest return for 650 lines, so they are kept narrow. The library still decodes the literals, from blocks without sequences that we hand it. It also takes every frame that is dense, has a checksum or a dictionary, or is unusual in any way. A test compares the two on generated frames, and on damaged ones.

## What failed
- **Reusing the planes that widened cells leave,** while they are in the cache. Clearing fell from 12.9 to 11.7 ns, and installing rose. It was dropped.
- **Reading only a band's marked lines, and fetching the slabs ahead,** took the search for planes from 12.2 to 9.1 ns, on a quieter host. With the last trial it did not show in the whole: 484, 491 and 484 before, and 483, 488 and 483 after. It was left out, since its blocks of odd sizes had not been tested.
- **Fewer allocations** did not lessen the allocator's time. We suppose that it waits for memory which the caller would otherwise wait for.
- **The release profile** had nothing to give. The kernels are inlined into their own crates, and zstd is built with its assembly. Of the crates that are built for size, none shows in the profile.

## The mosaic was not slower
[The first fixes](the-first-fixes-of-0-7-0.md) seemed to have cost `label mosaic:16384x16384,seed=7` 4%. The numbering of outputs, which was the suspect, has 0.03% of the samples. In six turns on the server, 5b5deda9 took 145.5 to 153.0 CPU seconds and today's program 145.8 to 152.0, with medians of 150.5 and 150.8. The same old program took from 6.22 to 6.72 s on the clock, which is twice the difference that had been seen. b4ea27e3 itself was not timed again.

## What stands in the way
1. **The bits.** Sweeps and looks are a third of the time, and their order fixes the answer. A forward pass must end before the backward one begins, so a large cluster cannot be swept in pieces that fit a cache. A third less needs smaller windows and clusters, or fewer bytes in a slot, and so new answers.
2. A forward pass could write nothing, and be repeated cell by cell in the backward one. That keeps the bits and halves the writes, for half as much arithmetic again. It was not built, since it would lose wherever memory is not the limit.
3. Edges take 8 bytes a pixel, which are cleared, written, copied and read four times: about 5%. Seams still hold 180 words an edge: about 4%.
4. Planes are written twice, since bands arrive by label and sheets lie by block: 2%.
