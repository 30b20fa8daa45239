# The figures behind the guides
<!-- Checking and measuring: The runs that used to stand in the manual -->

These runs used to stand in the guides, where they stopped a reader who had a task. They were moved here unchanged when the documents became a site, and each guide keeps a short summary.
Those of labeling grids are on [the benchmarks page](the-figures-of-0-2-0.md).

## Learning
`benches/learning_maps.py` prints the figures of the first part, with default settings.

### Other scenes
*Before* is the learner at 9374bb4. Where two figures are given, they are from the seeds 7001 and 8113.

| Scenes | Measure | Now | Before | Bar |
|---|---|---|---|---|
| Dubai from plain RGB | Mean IoU | 0.588, **a miss** | 0.53 | 0.59 |
| | Boundary F | 0.460 | 0.27 | 0.42 |
| Indian Pines: 200 bands, a fifth of its blocks annotated | Accuracy, the mean of ten draws | 0.723, 0.730 | 0.560, 0.543 | 0.72 |
| Dubai: what groups add to scribbles on 0.5% of the pixels | Points of mean IoU | just under 10, and 8.9: **misses** | | 10 |
| Landsat: the same | | 1.8, and -1.6: **one miss** | | -1 |

On eight kinds of synthetic scene with 180 classes, accuracy is between 0.05 points lower and 1 point higher than before, and borders take at most 152 bytes a cut edge a round. Training takes 1.1 to 2.1 times as long in 11 of
the 16 runs. In the other five, where only a third to a half of the pixels are annotated, it takes 3.2 to 6 times as long, which misses the bar of 3: unlabeled pixels used to cost nothing.

Labeling the mosaic's 16 bands with learned weights takes 3.7 and 4.1 times the CPU that the built-in mosaic took at 9374bb4. The bar is 4, so the second is **a miss**. The solver needs three to six rounds under the learned edges, and one under the mosaic's own.

### Blended against nested
`benches/blending.py SCENES --labels L` gives each method one thread for a fixed time. Nested training has the same step and no lag, and runs both inferences to a disagreement of 0.0001 before each step.
It does not come near the optimum in that time, so the table says how much sooner blending gets as far as it does. The bar is 3.

| Scenes | Seconds | Against nested | Against nested that keeps its messages |
|---|---|---|---|
| Landsat (`tools/annotated.py landsat DIR`), 7 classes | 40 | 15 times | 14 times |
| `scenes:12x96x96,seed=5,noise=150`, 180 classes | 90 | 10 times | 23 times |

Nested training does much better if it settles for a disagreement of 0.001 and keeps its messages. By a stricter measure, the time from which the objective stays below a level, blending is then only 1.1 and 2.3 times sooner.
A long lag also costs more than it used to: on Landsat, lags of 4 and 12 stall at objectives of 0.53 and 0.54, where the default of 2 reaches 0.51.

![The objective against time at 180 classes, for blended and nested training](../docs/pictures/blending.png)

### On a cluster
These runs are of the earlier learner, which had one inference. A round now takes about twice the time and memory.

At 9558477 unless another commit is named, on virtual machines of one core and 4 GiB, whose processors differ up to twofold:

    benches/cluster_learning.py URLS scenes:12xSIDExSIDE,seed=S,unlabeled=0,noise=200 --labels 180 --tolerance 0.002 --max-rounds N

**96 machines against 12.** The bar is 5 times. With a side of 1024 the messages take 4.5 GB, just more than a machine has. Seed 77 and 40 rounds took 98.9 s on 12 and
22.7 s on 96, with the same reports: **4.4 times, a miss**. At 1dc1739, on other machines, the same command gave 107.5 and 20.1 s, or 5.3 times. With a side of 1536 a round took
6.7 s on 12 and 0.95 s on 96, which is 7 times; but we chose that size after the miss, and the 12 ran only 12 of the 80 rounds.

At 9c3314d, on a third set of machines, the seeds 6101 to 6103 took 168, 152 and 155 s on 12, and 34.5, 47.6 and 51.4 s on 96, with the same weights: **4.9, 3.2 and 3.0 times, all misses**.
These are the `seconds` of `seamline jobs`. The runs did not alternate: those on 96 came first, on one cluster that kept the earlier results, and those on 12 ran side by side afterwards.
The latter went 15 to 27 s without a round at some point. With a side of 1536, the 96 took 58, 63 and 63 s, and the 12 had saved only 19 to 27 of the 40 rounds when we stopped them after about 280 s.
Both are slower than before, and we do not know whether the machines or the engine are the cause.

**Freezes.** On the 96, `benches/freezer.py PID --for 2 --every SECONDS` froze each machine about once in 200 calm rounds. The bar is 1.25. These are all the runs, of 80 rounds with
the default lag, calm and frozen in turn. The reports never changed.

| Side | Lag | Seed | A round, calm | Frozen every | Calm | With freezes | |
|---|---|---|---|---|---|---|---|
| 1536 | 7 | 9101 | 0.95 s | 180 s | 82.7 s | 90.3 s | **1.09** |
| | | 9102 | 0.88 s | | 76.8 s | 87.4 s | **1.14** |
| | | 9103 | 0.95 s | | 82.0 s | 95.5 s | **1.16** |
| 1152 | 12 | 9101 | 0.59 s | 115 s | 50.7 s | 59.9 s | **1.18** |
| | | 9102 | 0.52 s | | 47.0 s | 55.8 s | **1.19** |
| | | 9103 | 0.54 s | | 48.6 s | 57.4 s | **1.18** |
| 1024 | 12 | 9104 | 0.46 s | 88 s | 41.3 s | 56.3 s | 1.36, **missed** |

So the bar holds from about half a second a round. Below that no lag helps: the unluckiest machine's own freezes are too large a part of the job.
Scenes of up to 32 classes keep a lag of 4, which needs rounds of nearly a second.

**A night on 400 machines,** by arithmetic. With a side of 1536 a core did 320,000 pixels a second. A hundred rounds in eight hours, with freezes, would be
30 gigapixels. But memory binds first: three quarters of 400 x 4 GiB hold the messages of about **3.5 gigapixels**, or 12 scenes of 17,000 pixels
a side, and those would take under an hour. Spilling beyond that, and the leader's load on 400, have not been measured.

**At 10 Mbit/s** the bits are the same, and the link sets the pace. `benches/thin_links.py --seed 9 --runs 1` runs 12 rounds on `scenes:12x128x128` with 180 labels,
which take one process 2.4 s. At 0b14af6 they took 17 s on eight nodes with such a link each, and 69 s on four that shared one with their client (`--shared --nodes 4`).
No node was taken for dead, and the lead did not change hands. The borders were 3.5 MB and all traffic 82 MB, most of it [snapshots](thin-links.md).
On 96 machines such a job had not ended after 75 s at 4048202, before the links were paced; that has not been run again.

## Marginals
| `seamline marginals mosaic:512x512,seed=1` | Rounds | Passes | Core-seconds | Bytes a cut edge a round |
|---|---|---|---|---|
| `--temperature 50` | 78 | 572 | 53 | 8.7 |
| T = 1 | 232 | 686 | 186 | 1.9 |

The row for T = 50 is of 1d8bc02 and the other times, with those of a pass in [the guide](../docs/marginals.md#what-it-costs), are of 2d4e8dd, with AVX-512, on a shared machine under full load. Those of passes are from

    cargo run --release -p seamline-grid-marginals --example rounds -- 128 180 '{"temperature": 50, "max_rounds": 15}'

**Cold and noisy models converge slowly.** There the problem is nearly a linear program, and the disagreement falls only as a power
of the rounds. `seamline marginals mosaic:128x128,seed=3,noise=24`, a hot spot at T = 1, takes 190 rounds, and 209 with seed 4 (at ad0dff5). Another seed
took 500 at 1cd69e9, and a frustrated model in very small tiles may reach the round limit. Larger tiles help. The bound is true all the while.

With `seamline marginals mosaic:256x256,seed=1 --temperature 50` no belief was further than 0.0008 from where `--tolerance 1e-5` put it (at ad0dff5).

## Region graphs
### Labeling the competitions' models
`benches/uai_models.py --data FOLDER` at 929aa7a: `--tile 32 --tolerance 1e-5`, one thread of a busy Xeon, single runs. toulbar2 1.4
solves exactly and with its defaults; its times leave out starting Python. It is mostly the faster of the two on models this small.

| model | optimum | LP | bound | above the LP | score | status | rounds | CPU s | toulbar2, CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Segmentation_11 | -56.0368 | -56.0368 | -56.0368 | 0.0000% | -56.0368 | converged | 12 | 0.20 | 0.01 |
| Segmentation_12 | -24.2336 | -24.2336 | -24.2336 | 0.0000% | -24.2336 | converged | 2 | 0.10 | 0.01 |
| Segmentation_13 | -82.6695 | -82.6695 | -82.6695 | 0.0000% | -82.6695 | converged | 9 | 0.11 | 0.02 |
| Segmentation21_11 | -312.7597 | -312.7597 | -312.7585 | 0.0004% | -312.7597 | converged | 53 | 1.33 | 0.23 |
| Segmentation21_15 | -380.3932 | -380.3932 | -380.3900 | 0.0008% | -380.3932 | converged | 41 | 0.69 | 0.24 |
| ObjectDetection_11 | -241.3590 | -241.3590 | -241.3590 | 0.0000% | -241.3590 | converged | 3 | 0.07 | 0.01 |
| ObjectDetection_12 | -237.8937 | -237.8937 | -237.8937 | 0.0000% | -237.8937 | converged | 1 | 0.06 | 0.03 |
| ImageAlignment_12 | -1005.4685 | -1005.4685 | -1005.4685 | 0.0000% | -1005.4685 | converged | 1 | 0.13 | 0.14 |
| pdb2erl | -48.6646 | -48.6646 | -48.6646 | 0.0000% | -48.6646 | converged | 1 | 0.02 | 0.01 |
| pdb2mcm | -38.8400 | -38.8400 | -38.8400 | 0.0000% | -38.8400 | converged | 1 | 0.02 | 0.01 |
| pdb1aho | -104.7507 | -103.7347 | -103.7347 | 0.0000% | -104.7507 | stalled | 186 | 1.13 | 0.02 |
| Grids_11 | 387.8948 | 480.8985 | 480.8985 | 0.0000% | 387.8948 | stalled | 148 | 0.75 | 0.66 |
| Grids_12 | 695.8249 | 905.3233 | 905.3233 | 0.0000% | 695.8249 | stalled | 143 | 0.63 | 0.27 |
| Grids_15 | 635.4510 | 747.9074 | 747.9074 | 0.0000% | 635.4510 | stalled | 157 | 1.77 | over 60 |
| Pedigree_11 | -65.7443 | -62.1679 | -62.1679 | 0.0001% | -65.7443 | stalled | 248 | 2.71 | 0.12 |

With `--tighten`, where the LP is loose:

| model | LP less optimum | bound less optimum | closed | cycles | status | rounds | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pdb1aho | 1.0160 | 0.0000 | 100.0% | 2 | converged | 84 | 1.02 |
| Grids_11 | 93.0037 | 4.7974 | 94.8% | 81 | stalled | 328 | 1.96 |
| Grids_12 | 209.4984 | 0.0024 | 100.0% | 56 | converged | 140 | 0.76 |
| Grids_15 | 112.4564 | 0.0020 | 100.0% | 201 | converged | 228 | 3.26 |
| Pedigree_11 | 3.5764 | 3.5764 | 0.0% | 0 | stalled | 253 | 2.62 |

The pedigree gains nothing, since none of its short cycles is frustrated. Without `--data` the benchmark makes up models of eight kinds.
On 24 of them (`--seed 870895 --runs 3 --limit 5`, recorded in 02cec44) no bound was more than 0.0021% above the LP's, and no score was below toulbar2's.

### Marginals of the competitions' models
Against the competitions' `.MAR` files, from `benches/uai_models.py`. A variable's error is the largest over its labels.

| model | tiles | bound less log Z | mean error | worst error | status | rounds |
| --- | --- | --- | --- | --- | --- | --- |
| Segmentation_11 | one | 0.7551 | 0.0492 | 0.2269 | converged | 31 |
| Segmentation_11 | of 32 | 3.2780 | 0.1115 | 0.4050 | converged | 329 |
| Segmentation_12 | one | 0.0000 | 0.0000 | 0.0000 | converged | 1 |
| Segmentation_12 | of 32 | 0.0066 | 0.0001 | 0.0009 | converged | 25 |
| Segmentation_13 | one | 0.2350 | 0.0117 | 0.0776 | converged | 8 |
| Segmentation_13 | of 32 | 2.2821 | 0.0464 | 0.2177 | converged | 44 |
| ObjectDetection_11 | one |  | 0.0115 | 0.0454 | converged | 4 |
| ObjectDetection_11 | of 32 |  | 0.0165 | 0.0706 | converged | 13 |
| ObjectDetection_12 | one | 2.1378 | 0.0182 | 0.0702 | converged | 5 |
| ObjectDetection_12 | of 32 | 1.6569 | 0.0142 | 0.0507 | converged | 12 |
| Grids_11 | one | 5.1856 | 0.2659 | 0.4243 | converged | 60 |
| Grids_11 | of 32 | 33.7982 | 0.3927 | 0.5004 | round_limit | 1000 |
| Grids_12 | one | 0.0000 | 0.0000 | 0.0000 | converged | 1 |
| Grids_12 | of 32 | 35.8779 | 0.3560 | 0.8036 | round_limit | 1000 |
| Grids_15 | one | 4.7798 | 0.0354 | 0.1255 | converged | 4 |
| Grids_15 | of 32 | 35.7525 | 0.1250 | 0.3606 | converged | 130 |
| Pedigree_11 | one | 4.8868 | 0.0378 | 0.5021 | converged | 6 |
| Pedigree_11 | of 32 | 16.6553 | 0.0292 | 0.4346 | converged | 53 |

### A hundred million variables
    benches/large_graphs.py https://alpha:7400 --credentials CREDS --seed 815714

On 32 virtual machines of 2 cores and 8 GiB, at 1fb7897, one run each. Their processors differ by up to a factor of 2. The time runs from
the submission until all labels are in the client's file. Every job converged in round 2, with a proven gap of 0.032%.

| Variables | Seconds | Peak memory of a node: median, most | Regions cut | Border bytes a round |
|---|---|---|---|---|
| 12.5 million | 7.0 | 174, 214 MiB | 0.84 million | 27 MB |
| 25 million | 13.5 | 203, 217 MiB | 1.67 million | 53 MB |
| 50 million | 25.9 | 226, 247 MiB | 3.35 million | 106 MB |
| **100 million** | **50.6** | **243, 268 MiB** | **6.70 million** | **213 MB** |

Time, cut and borders are linear in size. Memory grows more slowly, since a node makes a piece when it needs it and keeps only records.
The largest graph's scores alone would take 17 GiB at one byte each. About 2.6% of its regions are cut. One machine alone gave the
first job the same digest.

## Fair shares
`benches/fair_shares.py`: 4 nodes of 2 threads and 4 GiB run the largest mosaic that they admit, 41,688 pixels square,
with seven more queued. Thirty users submit mosaics of 128 to 1,024 pixels square, and three of them always have four in
the cluster. A job's allowance is 3 times its time on the idle cluster, plus 5 s. Three runs of 60 s, on
an otherwise idle AMD EPYC of 32 cores, at 543535b:

| Seed | Jobs | Idle median | Median | Slowest 1% | Of their allowance | The busy users alone | The others alone | The huge job's pace |
|---|---|---|---|---|---|---|---|---|
| 850234 | 734 | 0.13 s | 0.68 s | 4.38 s | **0.73** | 0.74 | 0.17 | 35% |
| 304563 | 1,598 | 0.06 s | 0.42 s | 1.25 s | **0.24** | 0.24 | 0.12 | 42% |
| 660644 | 2,042 | 0.06 s | 0.35 s | 0.79 s | **0.15** | 0.15 | 0.16 | 52% |

The bar is 1. These seeds gave 0.98, 0.48 and 0.20 at f9b2110, and were kept for the comparison. The slowest jobs are the busy users' own, which
wait for each other, so the figure follows the work in the seed's largest small job. With half the threads, on a machine that was loaded with other work,
they missed the bar (1.05 to 1.07, at ec9981b) while the other users stayed under 0.5. [The journal](fair-shares.md) has the earlier runs.

Version 0.2.0 admits a larger job on the same nodes, 108,183 pixels square. With both versions on the smaller one (`--side 41688`) and the same seeds, the slowest 1%
took 1.10, 2.72 and 0.82 s, against 1.41, 4.38 and 0.75 s with 0.1.0. Beside the larger job one of three runs **missed** its allowance, with 1.05.
[The journal](finishing-the-teams-tools.md#small-jobs-beside-a-huge-one) has those runs.

## Audits and launchers
`tools/audit.py --tiles 10 --windows 0` took 16 s for `mosaic:2048x2048,seed=2`, on a busy machine at 2bae626. The Slurm script was run at e91fc5c, and the systemd unit at ad0dff5.
