# The figures behind the guides

These runs used to stand in the guides, where they stopped a reader who had a task. They were moved here unchanged when the documents became a site, and each guide keeps a short summary.
Those of labeling grids are on [the benchmarks page](../docs/performance.md).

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
