# The figures of 0.2.0
<!-- Checking and measuring: How fast was 0.2.0, on one machine and on a hundred? -->

These figures were not measured again after the fixes of 0.3.0, which [made labeling slower](what-the-fixes-cost.md).
They include the targets that were missed. *Old* is commit 9374bb4, and [its own figures](the-first-figures.md) are in the journal.
[Learning](../docs/learning.md), [region graphs](../docs/region-graphs.md), [rasters](../docs/rasters.md) and [fair shares](../docs/jobs.md#fair-shares) are summed up on their own pages, and [the journal](the-figures-behind-the-guides.md) has their runs.

## On a cluster
The machines are virtual, with one core, 4 GiB of memory and 7 GiB of free disk each. Their speeds vary between machines and between hours, by up to a factor of two. They ran with three replicas, TLS,
and their true memory and disk, except that the old commit's admission had to be overridden. Times run from the submission. It had not yet run on 400 machines.

### The mosaic
Old and new (88d9882) took turns on the same 64 machines, with `benches/cluster_job.py URLS mosaic:200000x200000,seed=S`.

| Seed | Old | New | New over old | Proven gaps, old and new |
|---|---|---|---|---|
| 51811 | 231 s | 204 s | 0.88 | 0.078%, 0.067% |
| 51812 | 242 s | 217 s | 0.90 | 0.075%, 0.064% |
| 51813 | 277 s | 241 s | 0.87 | 0.076%, 0.065% |

The job is admitted, but the bar of 0.8 is **missed**. The dry run said 6 minutes and 34 GiB of disk. The four nodes that we watched peaked at 0.5 GiB each, which makes 32 GiB, with the results of two earlier runs.

### The survey with weather
This is `tools/survey.py` at 200000 x 200000, which is 544 GiB of Zarr on each machine's own disk, labeled with `--scores probabilities --smoothing 2` and its image as the guide. The map went as Zarr
to one S3 server (`s3s-fs`) on another machine. The bar is 900 s until it is published. Each line is one run.

| Build | Seed | Machines | Rounds | Proven gap | Saved after | Published after |
|---|---|---|---|---|---|---|
| 726071e | 40519 | 99 | 88 | 0.099% | 639 s | **671 s** |
| 49f053d | 40519 | 99 | 31 | 0.089% | 598 s | **629 s** |
| 27c5756 | 66307 | 91 | 39 | 0.075% | 865 s | **893 s** |
| 0c29fcb, with faults | 40519 | 99 | 31 | The same digest | 1,052 s | 1,088 s |

- **With faults** every machine froze for 2 s about once in 100 s, eleven were killed (two leaders among them), one was destroyed, and the power failed everywhere once. The job took 1.73 times as long,
  which **misses** the bar of 1.3. [The journal](the-full-survey.md) says where the time went.
- The bar is met in all three undisturbed runs, the last of them narrowly. Its dry run said 21 minutes and 105 GiB of disk, and eleven nodes that we watched peaked at what makes 121 GiB for all.
- `tools/audit.py` recomputed twelve tiles of the second run outside the engine, four of them under a cloud, a sea, haze and a hole. All held. A window of 16384 x 16384 had the same digest on nine machines as in one process.

### Rounds, crashes and stragglers
Each figure is one run, and all but the first are of nodes on one host.

| | Bar | Measured | |
|---|---|---|---|
| Bytes between nine machines for `mosaic:40000x40000` at a tolerance of 0.0001, against the default | 8 | 3.5 | Met |
| The stall after a crash (`benches/failover.py`) | 2 s | 0.1 to 1.2 s | Met |
| A node that runs a tenth of the time, in cycles of 0.1 and 0.5 s (`benches/stutter.py`) | 1.25 | 1.10 to 1.18 | Met |
| The same in cycles of 2.5 s, as a worker and as the leader | 1.25 | 1.21, 1.26 | **Missed** by the leader |
| An empty round on 1,000 nodes (`benches/thousand_nodes.py`) | 0.25 s | 0.42 s | **Missed** |
| `cluster up` and jobs through kills on 1,000 nodes | No voter lost; all end | So it was, but 49 live nodes were taken for dead | Met |
| Learning on 96 machines against 12; the worst data under a real limit on memory | 5.5; no node dies | Not measured | |

The following times for the survey's first round are **simulated**, with `seamline-sim time --nodes N --rounds 1 --tile-micros 34000`. That cost of a tile was fitted to the first run above, so the 100 are no check.
The simulator had too little memory for 10,000 nodes.

| Nodes | 100 | 400 | 1,000 | 3,000 |
|---|---|---|---|---|
| Seconds | 240 | 60 | 25 | 10 |

## On one machine
On a quiet server with 32 cores (AMD EPYC, AVX2), old and new took turns. Each labeled `mosaic:3072x3072` with three seeds, on one thread.

| Seeds | Program | Seconds for the three | Proven gaps | New over old, by the medians |
|---|---|---|---|---|
| 77123 to 77125 | Old | 10.50, 10.34, 10.45, 10.27 | 0.076% to 0.079% | |
| | 3896742 | 8.88, 8.80, 8.83, 8.73 | 0.064% to 0.067% | 0.85 |
| 90411 to 90413 | Old | 13.21, 11.78, 12.28, 12.98 | 0.076% to 0.079% | |
| | cef6662 | 10.15, 9.78, 10.19, 9.99 | 0.064% to 0.068% | 0.80 |

The bar is 0.8, and it is **not safely met**. The second pair ran when the server was noisier, and its single runs range from 0.77 to 0.83. The later commit is only 1 to 2% quicker than the earlier.

### After round 1
These are of `benches/weather.py` at f468faf, on a busy machine, in CPU time for the whole process. Each figure has a fresh seed. The fourth survey is of the next change of answers, which mended a maze.

| | Bar | Measured | |
|---|---|---|---|
| The survey with weather at 8192 x 8192, against the clear one. The old solver took 53 times | 2 | 1.85, 1.81, 1.81, 3.41, in 32, 26, 28 and 43 rounds | **Missed** on one seed of four |
| A pixel of that survey at 32768 x 32768, against the smaller one's | 1.25 | 1.20 | Met, in one run |
| A blank of 200 pixels in a mosaic of 24 megapixels, against none | 1.2 | 0.95, 1.08, 1.12 | Met |
| The time to exit, against the time when the tolerance was first met | 1.5 | 1.00 in all 24 runs | Met |
| The time to stall, against 9374bb4, on five scenes with two seeds each | 0.25 | 0.12, 0.17, 0.18, 0.27, 0.33, 0.46, 0.58, 0.61, 1.08, 1.31 | **Missed** in seven runs |
| The energy of those, against 9374bb4 | +0.2% | -0.04% to -1.62% | Met |
| `mosaic:4096x4096` at a tolerance of 0.0001, against the default | 3 | 2.2, 2.5, 2.7, with no idle round | Met |
| Tsukuba and Venus in the corner of a large grid, in rounds | 1.5 | 29 against 24, and 25 against 29 | Met |
| A network's flat logits at smoothing 1, against 9374bb4 (`benches/pixel_cost.py`) | 0.33 | 0.06, 0.19, 0.62, 0.68, 0.74 | **Missed** on three |
| The same at smoothing 3 with a guide | 0.33 | 0.08, 0.16, 0.42, 0.43, 1.45 | **Missed** on three |

On the survey that missed, the flat areas that finished early went on polishing while one took its time. That spares a cluster idle rounds, and costs CPU time.

`benches/hard_scenes.py` ran about 180 scenes with a fresh seed, and the small lakes, bays and rooms with three more. Every decoy that wins or loses by 20% got its label, though one noisy lake had 14 wrong pixels.
Three scenes **miss** 1.25 times the gap of unsplit TRW-S: `layers` in both sizes, at 0.20% and 0.22%, and the large `maze`. Narrow straits and closer decoys may [end as `stalled`](coarse-to-fine.md#what-it-does-not-do), with a true bound.
The journal has [what was tried for each miss](gaps-that-do-not-close.md).

A job ends as soon as its gap is met, and what is left of the gap then lies mostly on seams. With tiles of 64 pixels and a tolerance of 0.03%, about three times as many pixels differ from the unsplit answer
beside a seam as on any other line: 110 against 34, in three images of 512 x 512. `tests/test_splitting.py` sees that with half of the seeds that we tried, though not with its own.

### What a pixel costs
The first row is of the same server at cef6662, with `mosaic:8192x8192`. The others are of `benches/pixel_cost.py` at cd1d61e on a busy machine, with the seeds 6200 to 6202 for trees and 6100 to 6104 for logits.

| In CPU time, against 9374bb4 unless said | Bar | Measured | |
|---|---|---|---|
| The mosaic on all 32 cores, AVX2 | | 0.46, 0.52, 0.56, 0.50 | |
| A class tree of two levels, against Potts on the same build | 3 | 1.76, 2.04, 1.99 | Met |
| A tree of three levels | 4 | 2.14, 2.58, 2.25 | Met |
| A network's flat logits at smoothing 1, five scenes | 0.33 | 0.56, 0.21, 0.51, 1.84, 0.26 | **Missed** on three |
| The same at smoothing 3 with a guide | 0.33 | 0.35, 0.24, 0.35, 0.09, 0.43 | **Missed** on three |

The logits that took longest gain most. The scene that became slower now takes 24 rounds, where it took 3.
The journal tells [why all cores gain more than one](memory-and-tables.md), and [what else was tried](round-1-by-instructions.md).

### Files of 180 classes
The clear survey, as byte probabilities in Zarr with a guide, took 1.14 times the old mosaic's CPU time at 8192 x 8192, against a bar of 1.5. That is one run of `benches/real_files.py` at cd1d61e.

The floats are of `--size 4096 --seed 5150`, with four threads and 1 GiB of memory. Each figure is one run on a busy machine, in CPU time against the sum of
bare decompression and the old mosaic. The bar is 1.25, and **all six miss it**. Each block was decoded 1.19 times, against a bar of 1.2.

| | Zarr with zstd | GeoTIFF with zstd | GeoTIFF with deflate |
|---|---|---|---|
| float32 | 1.99 | 1.90 | 1.38 |
| float16 | 1.96 | 1.87 | 1.52 |

Labeling the mosaic's 16 bands with learned weights took 3.38, 3.75 and 4.05 times the old mosaic's CPU time (`benches/learning_maps.py labeling --seed 6300`). The bar is 4, so the third run **misses** it.
