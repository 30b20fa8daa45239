# The figures of 0.1.0
<!-- Checking and measuring: What was measured before the solver and the control plane were rebuilt -->

This was the page on performance before the solver, admission and the control plane were rebuilt. [The present figures](the-figures-of-0-2-0.md) are elsewhere.

Every figure has its command, its commit and its worse runs. **The full job has not been run on 400 machines**: a cluster of that
size could not be had. It was run at full size on 96. [Learning](learning-on-a-stack-of-bands.md#measured), [region graphs](../docs/region-graphs.md),
[rasters](../docs/rasters.md#speed-and-scratch-space) and [fair shares](../docs/jobs.md#fair-shares) have their figures on their own pages.

The *machines* are virtual, with one core (AMD EPYC, Zen 5) and 4 GiB, on shared hosts. The same work took from 0.3 to 2.2 µs a pixel
from one to the next, and their traffic passes through tunnels that use that one core. The *server* has 32 cores (AMD EPYC, AVX2).

## The full job
`benches/cluster_job.py URLS mosaic:200000x200000,seed=S`: 7.2 trillion variable-label entries, three replicas, TLS, timed from before the
submission until a window of the result had been fetched. Making the scores is included. *With faults*, every machine is frozen for 2 s about once in 100 s,
ten are killed one after another (the leader among them) and stay down, and one is destroyed. We had time for two pairs of runs, not three.

| Commit, seed | Machines | | Seconds | Proven gap | Digest | Longest silence |
|---|---|---|---|---|---|---|
| 543535b, 531523 | 96 | Undisturbed | **140** | 0.0763% | `cd1e4875…558a9320` | 1.5 s |
| | | With faults | **162** (1.16 times) | 0.0763% | the same | 5.6 s |
| 9c3314d, 531523 | One process | 20 threads | 843 | 0.0763% | **the same** | |
| 51f3923, 600918 | 95 | Undisturbed | 156 | 0.0775% | `06175448…d94bdc0e` | 1.6 s |
| | | With faults | 188 (1.20 times) | 0.0775% | the same | 6.6 s |

![Progress of the full job on 96 machines](../docs/pictures/full-job.png)

- **Admission was overridden.** The nodes ran with `--memory 8GiB --disk 64GiB`, which they did not have. Admission sizes a job for the worst data, which here is
  3.1 TiB of disk, or nearly 400 such machines. In the first pair no node took more than 439 MiB of memory, and none ended with more than 320 MiB of disk.
- The job ends in round 1, after 4.9 sweeps. Borders were 1.9 GB, or 6.2 bytes a cut edge; all bytes between nodes were 14.8 GB.
- `tools/audit.py JOB --tiles 20 --windows 100`, on both jobs with faults, recomputed the committed score and bound of 20 random tiles outside the engine, and all held.
  Seams are within its limit, but a little worse than other lines. In the first, 4.7% of pixels were wrong against 4.1 ± 0.6% inside shards, and 7.3% against 6.3 ± 0.9% between them.
- The one process was `seamline label ... --threads 20 --disk 2TiB` on a busy 32-core Intel host, with at most 11.2 GiB. It was timed to its report of round 1, which has
  the digest, and stopped before it had written the map.

## Against the bars
| What | Bar | Measured | |
|---|---|---|---|
| One thread against two cycles of alpha-expansion | 100 times | 130, 132, 124 | Met |
| Against `baseline`, one thread | | 1.85, 1.76, 1.93 times | |
| Against `baseline`, 4 machines | | 19.7, 1.5, 18.9 times | |
| A full 180 x 180 table against Potts | 10 times | 6.8, 5.2, 7.7 | Met |
| Smooth logits against the mosaic | the same speed | 1.4, 1.3, 1.9 times its time with 180 labels; 1.8, 1.3, 1.5 with 21; 0.7, 0.8, 1.0 with 60 | **Missed** on two kinds of three |
| Peak memory at 16384 x 16384 | 16 bytes a pixel | 0.89, 0.87, 0.71 | Met |
| Border bytes a cut edge a round | 24 | mosaic 6.0, 6.1, 4.4; with `--tile 64`, 9.0, 9.1, 7.6; logits 2.9 to 6.8 | Met |
| The same, on a scene that is one hot spot | 24 | 17.8, 15.7, 17.4; with `--tile 64`, 20.2, 19.0, 20.3 | Met |
| Small tiles on links of 10 Mbit/s | the same bits, bounded buffers | 13.7 and 17.7 s against 4.0; the same digest; at most 111 MiB a node, as without the cap | Met |
| 8 local nodes against one thread | 70% | 75%, 77%, 71% (`local_cluster.py`, seeds 339151, 963311, 166873, at 543535b, on an idle server) | Met, narrowly |
| 25 to 400 machines, the same pixels on each | 80% | 97%, 94%, 93% on 100 | Met up to 100; **not run on 400** |
| The full job on 400 machines | 10 minutes | 2.3 minutes on 96; 2.6 on 95 | **Not run on 400** |
| The same with faults | 1.3 times, the same digest | 1.16 and 1.20 times, and the same digests, on those | **Not run on 400** |
| 400 rounds of half a second on 64 machines, with freezes | 1.25 times | 1.24; with a barrier 3.0 | Met narrowly, in one run |
| One node ten times slower | 1.25 times | A worker: 1.09, and 1.253 over 120 short rounds. The leader: 1.14, and 1.35 over 30 | Met on a long round, **missed** on short ones; one run each |
| 1,000 nodes on one host, through kills | completes | The mosaic does, three times of three, with the same bits, in 1.1 to 2.0 times the time | Met |
| Real files, larger than memory, cold | 2 times | 1.7, 2.5, 2.3 | **Missed** |
| The same: each byte read at most | 1.5 times | 1.10, 1.07, 1.10 | Met |

### One machine
`benches/{one_thread,full_table,smooth_logits}.py --seed 830217`, and `one_thread.py --against` a build of `baseline`, on the server at a601128. Against alpha-expansion the three seeds ran side by side,
and the first two happened to draw the same hot spot. Ordinary scenes took 284 to 480 ns and 85 to 93 bytes a pixel, and hot spots 705 to 864 ns and 157 to 165 bytes. Alpha-expansion took 62,000 to 67,000 ns and
1,583 bytes. The bar is on the sum of the three folders: a hot spot alone is only 78 to 93 times as fast. One folder's time varied by up to 45% from run to run.

Memory and borders: `benches/peak_memory.py --seed 741659` and `benches/border_bytes.py --seed 611571` at 3996e04.

Before and after [the last changes to the solver](solver-speed.md#the-third-day), on the server: `seamline label FOLDER --threads 1` on the scenes of
`benches/smooth_logits.py --seed 90411`, in ns a pixel for the whole process, alternating.

| | a7079e1 | cd271fb |
|---|---|---|
| The mosaic's three folders | 571, 541, 587 | 509, 461, 471 |
| Logits: 180 labels, 50 units to a nat | 1,570, 1,585, 1,595 | 970, 900, 1,009 |
| 21 labels, 1,000 units | 1,124, 1,095, 1,119 | 726, 717, 736 |
| 60 labels, 4 units | 788, 699, 805 | 475, 475, 493 |

**Smooth logits are still slower than the mosaic.** Their energy is tiny, so the same relative gap is a far smaller error, and takes several rounds. No real network's output has been tried.

### Against the baseline, on a cluster
`cluster_job.py URLS mosaic:4608x4608,seed=S`, alternating on 4 machines: 86.6, 4.7 and 74.3 s at `baseline`; 4.4, 3.1 and 3.9 s at 1a6717b. The large ratios
are where the baseline [missed in round 1 and ran for twelve](baseline.md). It also had a bug that made idle nodes spin.

### Scaling
`cluster_job.py URLS mosaic:NxN,seed=S` at 29c21c7, with 64 megapixels a machine: N is 40000, 56569 and 80000. The same 100 machines took turns as
four clusters of 25, two of 50 and one of 100, so that their differences cancel. Admission was not overridden.

| Seconds | Seed 157940 | 157941 | 157942 | Efficiency |
|---|---|---|---|---|
| 25 machines | 21.5 to 25.1 | 24.9 to 28.0 | 24.3 to 27.7 | 100% is their mean; 89% to 115% |
| 50 | 24.0, 24.6 | 25.7, 26.3 | 25.4, 26.8 | 93% to 104% |
| 100 | 25.6 | 26.5 | 26.9 | 97%, 94%, 93% |

![Efficiency from 25 to 100 machines](../docs/pictures/scaling.png)

### Freezes
`cluster_job.py URLS mosaic:5632x5632,seed=157899,noise=24 --tile 64 --tolerance 0 --patience 1000 --max-rounds 400` on 64 machines at 29c21c7. Rounds take
0.55 s, so `benches/freezer.py PID --for 2 --every 111` beside each node freezes it once in 200 rounds, its etcd and the leader included.

| | Seconds | Against undisturbed | Longest silence |
|---|---|---|---|
| Undisturbed | 222 | | 1.4 s |
| With freezes, and the same digest | 276 | 1.24 | 2.4 s |
| With freezes and a barrier (`--rounds-ahead 1`), for 100 rounds | 166, against 56 | 3.0 | 2.6 s |

![Short rounds, with and without freezes](../docs/pictures/short-rounds.png)

The cores are only about 2% idle when undisturbed, so a thawed node has no slack in which to catch up. Shorter rounds are worse: an earlier engine
took 1.32 times as long at 0.34 s. [The journal](stragglers.md) has what we tried.

### A slow node
`freezer.py PID --for 0.09 --every 0.1 --steady` on one of 31 machines.

| Job | Who is slow | Commit | Undisturbed | Slowed | |
|---|---|---|---|---|---|
| `mosaic:51200x51200,seed=157909` | A worker | 29c21c7 | 23.6 s | 25.7 s | 1.09 |
| `mosaic:3584x3584,seed=157919`, 120 short rounds as above | A worker | 29c21c7 | 64.9 s | 81.4 s | 1.253 |
| `mosaic:51200x51200,seed=157910` | The leader | f81de53 | 24.3 s | 27.7 s | 1.14 |
| `mosaic:3584x3584,seed=157920`, 30 short rounds | The leader | f81de53 | 18.9 s | 25.5 s | 1.35 |

With a slow worker and short rounds, nearly all the loss is in the first four, before shards begin to move. The slow leader had 32 machines, and f81de53 before
it was rebased; its undisturbed times are of 29c21c7, at which [it stopped both jobs](stragglers.md#a-slow-leader).

### 1,000 nodes
`benches/thousand_nodes.py --runs 1` with seeds 176914, 907094 and 369926, on a server of its own at 543535b, with TLS. Every job that ended gave the bits of one process.

| | Seconds | New stores | New leaders | Taken for dead | The leader | The busiest etcd | A node |
|---|---|---|---|---|---|---|---|
| `cluster up` | 34, 48, 38 | 1, 3, 2 | 2, 3, 2 | 1, 0, 1 | | | |
| Idle | | 0 | 0 | 0 | 38% of a core, 224 MiB | 4%, 147 MiB | 0.4%, 22 MiB |
| `mosaic:12288x12288` | 20.5, 12.2, 12.1 | 0 | 0 | 1, 1, 1 | 29%, 257 MiB | 8%, 35 MiB | 2.4%, 40 MiB |
| 40 rounds with almost no work | 0.78, 0.76, 1.04 each | 0 | 0 | 4, 1, 0 | 29%, 314 MiB | 6%, 35 MiB | 2.6%, 45 MiB |
| The mosaic, with the leader and 20 more killed | 22.7, 24.8, 21.2 | 0 | 1 | 21, 24, 21 | 39%, 343 MiB | 7%, 35 MiB | 2.1%, 57 MiB |
| The 40 rounds, with 21 more killed; third run only | 37.8 in all | 0 | 1 | 57 | 42%, 288 MiB | 8%, 38 MiB | 2.4%, 52 MiB |

Loads are medians. We gave each run 230 s, which in the first two ran out before the last job had reported; whether it would have ended is not known.

Once the cluster was up, the store was never replaced, and the lead changed hands only when the leader was killed. At 5fed92e the mosaic took 29 and 62 s, and the store was
[replaced in both](a-crowd-of-nodes.md#why-the-store-was-replaced). Three things are still weak:

- **An empty round takes three to four times what it did** at 5fed92e, 0.24 s. We have not found which change costs that.
  With 600 nodes and `label mosaic:784x784,seed=5 --tile 16 --tolerance 0 --patience 40 --max-rounds 40`, in turn, a round took 58, 45 and 51 ms at 86ae27c and 103, 85 and 94 ms
  at 9c3314d. With 300 nodes and a side of 560, 0b14af6 and 9c3314d do not differ (23 to 30 ms), so the cause is likely earlier.
- The first store was replaced during `cluster up` in two runs of three.
- A few live nodes are late enough to be taken for dead in most jobs, and 36 were in one.

### Real files
`seamline export mosaic:6400x6400,seed=S` makes 14.7 GB of int16 scores. Three machines with 12 GiB in all had a copy each, and a cold cache. At 29c21c7:

| Seed | Reading a third on each with `dd` | Solving the same scores as `mosaic:` | The job on the files | Against the slowest reading |
|---|---|---|---|---|
| 157928 | 5.5, 5.8, 8.7 s | 4.0 s | 14.8 s | 1.7 |
| 157929 | 5.7, 6.5, 6.8 s | 4.1 s | 16.9 s | 2.5 |
| 157930 | 6.1, 6.6, 7.5 s | 3.7 s | 17.3 s | 2.3 |

The digests were equal. **The bar of 2 is missed, because on one core reading is computing.** These disks deliver 0.6 to 0.9 GB/s, and the machines
never waited for them. In a profile of one process there, the kernel spent 34% of the core filling its page cache, 12% emptying it and 14% copying from it,
which left 38% to the solver. Direct reads cost about a third as much in a trial, but need buffers that admission would have to count, and are not built.
With cores to spare, `benches/cold_files.py` gave 1.3 to 1.5 times on an earlier engine (5e7d886).

## From a clone to the picture
`taskset -c CORES python3 benches/clone_to_picture.py` runs `make demo` in a clean copy of the sources. At these commits it installed in the same way, but labeled
the image without learning first. Rust's crates were already downloaded. Three runs on the server, with the three rows side by side. The bar is 300 s.

| Commit | Cores | Seconds | Core-minutes |
|---|---|---|---|
| dc85916 | 8 | **182, 166, 147** | 19.3, 18.2, 15.6 |
| dc85916 | 4 | **283, 274, 249** | 17.2, 16.7, 15.1 |
| 86ae27c, before [the build was trimmed](the-time-of-the-build.md) | 8 | 268, 255, 224 | 24.8, 24.0, 21.4 |

On two cores the bar cannot be met.

## Hard scenes
A scene passes if its gap is within 0.1%, or within 1.25 times that of 400 sweeps of unsplit TRW-S, and its blank has the optimal labels.
Narrow scenes, with margins of 2% or long channels, need only a true bound: the flows that solved them have been [replaced](coarse-to-fine.md). The figures below are from before that.
`benches/hard_scenes.py --seed 918244 --threads 1 --patience 1500` at 9c3314d passed **all 173**. `strait-180` needs 1,401 CPU seconds, and ends as *stalled*, with the right labels, at 1.0% where TRW-S has 36%.

At 2fe1aa8, 140 of 143 had passed. Those three misses were such channels too, which were then [solved as flows](flows-through-blanks.md):

| Scene | At 2fe1aa8 | At 3d9470c |
|---|---|---|
| `bay-wins-t64` | stalled at 0.14% | 97 rounds, 0.034% |
| `strait-t64` | round limit, 2.1% | 45 rounds, 0% |
| `strait` | round limit, 7.2%, **wrong labels** | 26 rounds, 0% |

Two models of 4800 x 4800, in which a tile keeps only 12 bytes a pixel, each had a lake 1,500 pixels wide and a decoy that wins or loses by 2%. They ended with the right labels
after 39 and 93 rounds, at 6632a4e.

**Under a table of penalties**, sets of labels flow from round 256 on. With `benches/hard_scenes.py --seed 1 'bay-table*t64' strait-table-t64`, at 167b106,
`strait-table-t64` converges in 310 rounds at 0% and `bay-table-just-wins-t64` in 579 at 0.027%. Sweeps alone left them at 2.2% and 0.2% after 1,000 rounds.
Channels under a table of more than 16 labels have not been measured.
