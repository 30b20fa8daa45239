# What 0.4.0 gained
<!-- Checking and measuring: How this release compares with 0.3.0 and with the baseline, and what each change gained by itself -->

Release 0.3.0 (38deda38) was tuned on the synthetic mosaic, which ends in round 1, reads no file and gives every machine the same work. On a real network's output in an object store, 400 cores needed sixty times as long for a pixel.
This release set out to take that job from 9.5 rented core-hours a gigapixel to 0.5. [The last section](#the-figures-that-the-manual-gave) has the final build's figures. This page gathers those of the way there from the other pages, which have the methods.

## Against 0.3.0

| | 38deda38 | 0.4.0 | Measured at |
|---|---|---|---|
| [Core-hours a gigapixel on 400 nodes](four-hundred-nodes.md) | 9.5 on 6.3 gigapixels, without publishing | 1.48 on the same, and 0.29 on 260, both published | d3c8dee3, 200864b0 |
| Bytes read over bytes stored, in those runs | 8.5 | 4.2 and 1.37 | The same |
| CPU time of a pixel of the watershed, 180 classes | 4,897 ns | 496 ns | 59b9f6e0 |
| The same with 5 classes | 1,010 ns | 218 ns | 59b9f6e0 |
| Rounds of those two jobs | 27 and 27 | 6 and 6 | 59b9f6e0 |
| A pixel of the synthetic mosaic | 388 ns | 343 ns | 59b9f6e0 |
| Wall time of that mosaic at 4096 x 4096, on eight threads | 1.00 s | **1.09 s** | 59b9f6e0 |

0.3.0 never ran the job of 260 gigapixels. So the gain on equal jobs is 6.4 times, and a part of the rest comes from the size, which spreads the fixed costs and shortens the rims.

## Against the baseline

[The baseline](baseline.md), d801515, was only ever timed on the synthetic mosaic. These are the steps since then, on one machine:

| Step | New time over old |
|---|---|
| [The baseline to 0.1.0](the-first-figures.md) | 0.52 to 0.57 |
| [0.1.0 to 0.2.0](the-figures-of-0-2-0.md) | 0.80 to 0.85 |
| [0.2.0 to 0.3.0](what-the-fixes-cost.md), which only fixed bugs | 1.18 to 1.28 |
| 0.3.0 to 59b9f6e0 | 0.88 |

Timed directly, in three runs by turns on `mosaic:4096x4096,seed=239203`, 59b9f6e0 takes 0.53 of the baseline's wall time on one thread, and 0.59 on eight. The worst pairs have 0.53 and 0.66, on a machine that grew quicker from run to run. The mosaic has gained nothing since 0.2.0: its noise keeps 18 to 95 labels in play, so it stays with the first kernel.

## Each change by itself

Most of these are single runs on a loaded machine. Counts are exact, but times are good only to about a third.

### A pixel's cost in one process

| Change | By itself |
|---|---|
| [A tree of tiles](a-tree-of-tiles.md) for flat areas | 28 rounds became 6, with the old kernel. Of 96 hard scenes, 89 converged in place of 73 |
| [Planes](planes.md) from the file to the solver | 15% less time, while the old kernel still read them as dense patches |
| [Pixels in the lanes](pixels-in-the-lanes.md) | **Never measured alone.** With the two changes above, 0.12 of the time with 180 classes, and 0.25 with five |
| Its short steps with momentum | About half the sweeps of plain TRW-S |
| [Exact messages on seams](the-gap-on-the-seams.md) | The gap after round 1 fell from 0.103% to 0.045%, for half as many bytes again |
| [Tiles of 512](what-a-fleet-pays-for.md) | 12% less time, and half the borders |
| Seam messages of 12 bits, on that page too | Half the bytes, for 0.001% of gap |
| Fewer sweeps before a tile's first look | 11 to 18% fewer sweeps |
| [Dithered costs and finer speeds](stalls-in-a-sea.md) | An open sea's gap in round 12 fell from 0.210% to 0.103% with the first, and to 0.198% with the second. With both it converges in round 7 |
| [A class's own smoothing in the new kernel](a-tree-with-grades.md) | A fifth of the time for such a job |
| [A cheaper proof of the seams](the-price-of-a-seams-proof.md) | The mosaic went from 1.10 of 0.3.0's time to 0.92 |
| [Learned scores by squares](planes.md#learned-weights) | 5.5 s became 2.8 with five classes, in two steps |

### What a cluster wastes

| Change | By itself |
|---|---|
| [Lending any awake tile](work-follows-the-tiles.md) | 4.22 times the ideal became 1.27, **simulated** |
| [Dealing one stretch to each node](dealing-and-handing-over.md) | Up to 6% less time and 11% fewer reads, **simulated**. On real nodes 3.19 reads became 2.01, but with four other changes |
| [A manifest of the input](a-manifest-of-the-input.md) | A terapixel's dry run took 39 s in place of 1,737 |
| [Seams' strengths from the borders](reading-each-object-once.md) in first visits | 1.22 reads became 1.04 |
| A window of requests, on that page too | Refused requests fell from 60% to under 10% |
| [Smaller shards](what-a-fleet-reads-twice.md#the-reads), which leave room for the cache | A node's share of the target was read 1.12 times in place of 1.21. Three changes to the cache together made that 1.06 |
| [Saving in a store](saving-in-a-store.md), and [workers](core-nodes-and-workers.md) | **Never measured alone.** They are for surviving the loss of any number of workers |
| [Drafts](saving-in-a-store.md#drafts-work-that-waits-for-its-neighbours) | After losing a third of the nodes, 1% of the work was done again in place of 13%, **simulated** |
| [Publishing from every node](publishing-from-every-node.md) | A terapixel had taken 398 s. Afterwards it took 48. Its seven parts were **never measured alone** |
| [Chunks straight to their names](chunks-straight-to-their-names.md) | Those 48 s became 18 |
| [Leaving a late worker](a-small-jobs-way.md) | The slowest 1% of small jobs took 1.4 s in place of 12.5, **simulated** |
| [Charging loans to their job](what-a-fleet-reads-twice.md#the-users) | The slowest user waited 6.4 s in place of 12.6, **simulated** |

### The other jobs

| Change | By itself |
|---|---|
| [Tiles that take turns](tiles-that-take-turns.md) in learning, with palettes | 1,318 CPU seconds became 21. Only a prototype told the two apart: 7 to 14 times, and 12 times |
| [Marginals with a margin](marginals-with-a-margin.md) | 3 to 7 times as fast |
| [`predict` in a pipeline](predict-in-a-pipeline.md) | One request for a window in place of seven, and a quarter of the time for its softmax |
| [Updates](a-map-that-keeps-its-proof.md) | A correction costs 0.5 to 1% of a gigapixel's job |
| [A new confidence](a-confidence-that-finds-mistakes.md) | The area under its ROC curve rose from 0.52 to 0.79 |

## What it cost

- Every map now keeps its proof, for about 3% of the time and an eighth of its room. The version that it replaces takes the room of another map.
- Tiles of 512 need up to four times the memory on each thread, and in two jobs of four [their seams leave more trace](the-price-of-a-seams-proof.md#the-seams-trace-in-tiles-of-512) than 0.3.0's did.
- With a store, each commit is confirmed one request later, and nothing is confirmed while the store is away.
- The Rust grew from 117,000 lines to about 160,000, tests included.
- [Another page](what-the-redesigns-cost.md) times the checks and the log beside the output.

## The figures that the manual gave

These stood on the benchmarks page until 0.6.0.

### On a cluster

`benches/many_machines.py` labeled the watershed of seed 237718 at 872448 x 496640 pixels, which is 260 gigapixels with data in 1.8 TB. The store took 100 ms a request, and allowed 5,500 reads a second.
There were 3 core nodes and 397 workers, with one thread and 3 GiB each, on 50 virtual machines whose speed can differ twofold. The 32 cores that stored the map are not counted. Each column is one run.

| | Calm | With faults and users |
|---|---|---|
| Checking and submitting | 26 s | 24 s |
| Round 1 | 482 s | 511 s |
| Rounds 2 to 10 | 57 s | 65 s |
| Publishing as Zarr | 116 s | 35 s |
| Rented core-hours a gigapixel, and the goal | **0.29**, 0.5 | **0.27**, 0.65 |
| Time in solvers; nodes and stores; the kernel and the hypervisor; idle | 30%; 6%; 11%; 53% | 35%; 6%; 11%; 49% |
| Bytes read over bytes stored. The goal of 1.25 is **missed** | 1.37 | 1.30 |

In the second run 16 single workers fell silent, and once 136 together. Empty ones came three minutes later, and all 400 count as rented throughout. Its 30 users labeled 64 megapixels each, and waited 5 to 34 s.
The calm run is the slower since its publisher stood still, and another node took over. Both gave the same digest, and `tools/audit.py` confirmed 34 random tiles of the first.
The store's rate sets the pace. [The journal](four-hundred-nodes.md) has the other runs.

A correction of 512 x 512 pixels with `--update`, to a `.vrt` of 41 gigapixels in such a store, took 16 to 17 s on one of those machines in three runs. About 5 s of that lists the inputs, so the goal of 5 s for the rest is **missed**.

### A fleet on one machine

`benches/fleet.py alone calm faults users --store --seed 640917` ran once, with 3 core nodes and 24 workers on a quiet AMD EPYC with 32 cores.

| | Result | Target |
|---|---|---|
| Wall time over that of one process with as many threads, which took 82 s | 1.12 | 1.25 |
| Rented time with faults over that without | 1.22 | 1.3 |
| The slowest 1% of small jobs meanwhile, on the mosaic and on the watershed | 3.3 s and 6.6 s | 3 s, **missed** |

### On one machine

`benches/real_jobs.py --seed 239203` ran three times each with 0.4.0 and with 0.3.0, by turns, on four threads of a quiet AMD EPYC with AVX2.
The times are medians of the whole command's CPU time, in nanoseconds for a pixel with data.

| Job | Time | Over 0.3.0's | In the worst pair | Target |
|---|---|---|---|---|
| The watershed, 180 classes | 496 | 0.10 | 0.11 | 0.2 |
| The watershed, 5 classes | 218 | 0.22 | 0.22 | 0.15, **missed** |
| A U-Net's float logits | 279 | 0.23 | 0.25 | 0.15, **missed** |
| Learned weights, 5 classes | 919 | 0.17 | 0.17 | 0.15, **missed** |
| A survey with weather | 728 | 0.43 | 0.44 | 0.3, **missed** |
| Learned weights, 180 classes | 1,372 | 0.43 | 0.46 | 0.4, **missed** |
| The built-in mosaic | 343 | 0.88 | 0.98 | 1 |
