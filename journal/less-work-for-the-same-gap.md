# Less work for the same gap
<!-- Labeling a grid: Which of the fast kernel's settings and loops wasted time on the watershed, what each remedy gained, and what is left -->

**The problem.** The watershed took 0.95 of 6020ab01's CPU time, against goals of 0.45 with 180 classes and 0.27 with five. [The last attempt](bare-cells.md) had gained nothing that could be timed. **The goals are still missed:** see [the timings](#timed-against-050).

**Method.** The watershed of seed 4242 at 6144 x 6144 with `--tile 512`, on a Xeon at a load of 40 to 160 on 32 cores. Times there differ by a fifth from run to run, so two other measures were used.
- *Counts* are exact, in multiples of the pixels with data. A temporary build took each setting from a variable, so that a trial cost 12 core-seconds and no build.
- *Samples* of `perf` were traced to source lines, and are nanoseconds a pixel of a whole that took about 650. The input's decompression, which nothing here changes, served as the yardstick between runs.

## Where the time went, with 180 classes
| Reading scores | Guide | Screening | Sweeps | Proof | Rounding, moves | Flat areas | Seams | Seams' proofs | Encoding | Start |
|---|---|---|---|---|---|---|---|---|---|---|
| 105 | 20 | 119 | 140 | 37 | 32 | 40 | 28 | 27 | 20 | 28 |

## Doing less
**A trace of each solve showed more than any profile.** It listed each evaluation's cells, sweeps and gap, and gave three surprises.
1. Nearly as many groups were screened *again* as at first, 1.48 against 1.66. Palettes were thrifty, though most of what they saved was named a moment later.
2. Ten of 29 lifts were of towns with a few flat cells on a seam. Those are the dearest tiles, and had met their aim already.
3. Runs of 6, 10, 17 and 29 sweeps went far beyond the aim, since rounding and widening close as much of the gap as sweeps do.

| Change | Over | Plane-sweeps | Screened again | Labels read | Gap |
|---|---|---|---|---|---|
| Before | | 73.1 | 1.48 | 25.1 | 0.065% |
| A lift begins with 3 sweeps, not 6 | Before | 66.5 | 1.50 | 25.3 | 0.064% |
| Runs grow by a quarter, rounded down, and not by three quarters | Before | 64.1 | 1.49 | 25.2 | 0.065% |
| A lift aims at 0.8 of the tolerance, not 0.5 (0.7 was taken) | Before | 67.3 | 1.47 | 24.9 | 0.067% |
| A second turn for a neighbour's 64 shares, not 16 | Before | 72.0 | 1.46 | 25.0 | 0.065% |
| **A:** those four, with runs that never grow | | 55.2 | 1.48 | 25.2 | 0.069% |
| A tile without debt declines its lift | A | 51.3 | 1.38 | 23.1 | 0.071% |
| One sweep and no second turn where 64 edges are open | A | 53.0 | 1.42 | 24.8 | 0.069% |
| **B:** those six | | 49.0 | 1.32 | 22.7 | 0.070% |
| Any claim is named, up to 8 labels | B | 47.8 | 0.80 | 17.8 | 0.068% |
| Up to 12, with a margin of an eighth | B | 47.3 | 0.63 | 15.5 | 0.066% |
| Up to 10, and runs grow once they gain little | | 48 | 0.64 | 15.6 | 0.065% |

What was taken is the last row without the 64 shares, and with short runs only in lifts. Each of those had saved about one plane-sweep. The generous palettes have only 3% more planes. With five classes the plane-sweeps fell from 21.7 to 16.6, and the second screenings from 0.78 to 0.33. On the noisier survey, 12 labels and a margin gave a quarter more planes and a fifth more sweeps, but a third fewer second screenings. That is why it is 10.

**Runs that never grow halved the sweeps on most hard scenes, and failed on the hardest.** Three bays with strong edges stalled at 0.32%, 0.30% and 1.25%, where they had stalled at 0.24%, 0.19% and 0.89%. We then let a run grow after any evaluation that left 60% of the gap, which mended the bays. But `ties-t64` ended worse on five seeds of six, such as 0.39% for 0.30%, and `sound-t64` once stalled. So short runs, the looser aim and declined lifts are only for the lifts of grids with a tree of two levels or more. The 64 shares were taken back too: alone they made `ties-t64` worse on both seeds that were tried.

**One cost remains.** With generous palettes `thin-lines-t64` took 4 to 18 rounds on five seeds, where it had taken 4 to 14. It converged on all, in about as many sweeps.

## Doing it faster
Samples, scaled to the same time for decompression.

| Change | Before | After |
|---|---|---|
| A seam's split restored all its anchors after each new one, and found the worst label in scalar code | 22 | 5 |
| **Bytes are slanted first, and only then become costs.** That halves the conversions. With AVX2 a table is read 16 entries at a time, and a pixel's best byte is no longer looked up | 56 with AVX2 | 41 |
| Only overruled pixels are scored, for bytes | 12.6 with AVX2 | 10.3 |
| Fresh planes are cleared by one `memset`, not prefetched and pushed | 11 | 9 |
| Cells of flat areas go by diagonals, so that several are in flight | 10.3 | 8.2 |
| A seam is summed one edge at a time | 9.5 | 7.0 |
| Upright strips are transposed. Lanes hold rows, so 512 x 32 pixels took 144 cells, and 32 x 512 only 68 | Not measured alone | |
| The backward pass stored a vector in eight pieces, because one lane was read by its index. Prefetches now go to the nearest cache, three diagonals ahead | 1.57 a plane-sweep | No gain that could be told from noise |
| Tiles of 512 with five classes, whole command, two runs each | 282, 316 | 244, 247 |

Tiles of 512 are now the default from 2²⁶ pixels on for up to 32 classes, since an update takes its map's tile. With 180 classes a thread would have to be admitted with 0.6 GB, so that default stays.

## What failed
| Tried, over the program before | Plane-sweeps | Gap |
|---|---|---|
| First visits aim at 0.9 | 71.5 | 0.071% |
| No ring of cells wakes around those with a gap | 119.3 | 0.054% |
| No second turn in a lift's windows | 91.5 | 0.074% |
| No widening in the windows | 104.7 | 0.077% |
| One sweep before the first rounding, or three | 70.0, 76.8 | 0.064%, 0.066% |
| A step of 0.7 and a momentum of 0.5 | 76.2 | 0.065% |
| No second turn in strips | 73.9 | 0.065% |
| Strips that reach 8 pixels. Not taken, for the trace along seams | 69.2 | 0.065% |

- **We expected the aim to govern the work.** It hardly does, since one evaluation takes the gap from several times the aim to below it.
- **We expected sweeps to wait for the second cache,** as nearly half their samples lay on loads. With nearer prefetches the samples moved to the prefetches. A slot is 320 bytes in and 256 out, and that traffic is the limit. Keeping the messages in registers would not lessen it, so that was not built.
- Compiling the cells' sweeps for the processor's vectors gained nothing by itself. Each cell waited for the one before.

## Timed against 0.5.0
Release builds of 6020ab01 and of these changes took turns, three times each, on a quiet AMD EPYC with AVX2 and no AVX-512. The command was `benches/real_jobs.py --runs 1 --seed 830417`, with a fresh seed, four threads and the default tile, and `--side 4096` for the survey. These are CPU nanoseconds for a pixel with data, for the whole command. Every run converged, in as many rounds as before and to no greater gap.

| Job | 0.5.0, each run | Now | Ratio of the medians | In the worst turn | Goal |
|---|---|---|---|---|---|
| The watershed, 5 classes | 212, 201, 206 | 143, 140, 148 | 0.69 | 0.72 | 0.27 |
| The watershed, 180 classes | 496, 476, 446 | 372, 357, 380 | 0.78 | 0.85 | 0.45 |
| The survey | 649, 604, 676 | 541, 562, 569 | 0.87 | 0.93 | |
| Float logits | 273, 271, 257 | 253, 262, 283 | 0.97, which is no gain | 1.10 | |

That is 6 and 5 times the floors of 23 and 71 that were estimated for the watersheds. OpenCV's smoother took from 103 to 261 with five classes in those six runs, so we are about level with it, and the goal was half. AVX-512 was not timed on a quiet machine.

An earlier state, in tiles of 256 and without the transposed strips, took 0.81 and 0.79 at 6144 x 6144 on seed 581203. So with five classes the larger tile gives about two fifths of the gain.

## What is left, by its share
With 180 classes and AVX2, of about 500.
1. **Sweeps, 87, and rounding, 20.** A rest that is dear throughout a cell need not be swept, which would save one plane of five or six. Its flows must still be written.
2. **Reading the scores, 85.** Of that, 29 go to bands that are nearly all 0: zstd writes them, copies them out of its window, and we scan them.
3. **Screening, 75.** Contenders are still found twice for each block.
4. **A waiting tile** is still screened and proved in round 1. To skip the proof would spoil the bound of a job that ends early.
5. **Edges,** about 18, and **seams** of 180 words an edge, about 22, are as [they were](bare-cells.md#what-is-left-by-its-share).
6. No item above is worth more than a twentieth. The goals need the state of a tile to stay in the cache from its screening to its proof, as in the prototype, and that is another design.
7. `never_beside` on this kernel (T702), the stalls M29, M74 and Z17, and T705 were not looked at.
