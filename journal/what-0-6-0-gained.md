# What 0.6.0 gained
<!-- Checking and measuring: How this release compares with 0.5.0 and with the baseline, what each change gained by itself, and which targets are missed -->

Release 0.5.0 (6020ab01) asked the store for one block at a time, and kept something for every tile in one place. This release set out to label a country for 0.4 cents a gigapixel, and to halve a pixel's cost.
**Requests, learned weights, polygons and updates gained much. The plain solver gained under a third, and most targets of speed are missed.** [The benchmarks page](../docs/performance.md) has today's figures, and [another page](every-feature-three-ways.md) times each feature.

## Against 0.5.0

### A pixel's cost

Release builds of 6020ab01 and 26d8a21e took turns on the fresh seeds 712031 to 712033, with the jobs of `benches/real_jobs.py` and `benches/nightly_cost.py`. The older program learned the weights for both. The survey's side was 4096, and that of the job with `never_beside` 1536. Times are CPU nanoseconds of the whole command for a pixel with data, on four threads. Every run converged.

The machine was a virtual EPYC of 32 cores **with AVX2 and no AVX-512**, so AVX-512 is still timed only under load. Three other series of our measurements ran beside this one. One of those repeated it, and agreed to within 13%. The machine's own speed drifted by up to 1.4 times between turns, which is why the pairs differ so much.

| Job | 0.5.0, each seed | Now | Ratio: median, worst | Target |
|---|---|---|---|---|
| The watershed, 180 classes | 677, 692, 475 | 473, 385, 478 | 0.70, **1.01** | 0.45, missed |
| The watershed, 5 classes | 304, 272, 219 | 206, 145, 160 | 0.68, 0.73 | 0.27, missed |
| Float logits | 387, 371, 293 | 312, 257, 321 | 0.81, **1.10** | 0.45, missed |
| The survey | 968, 932, 671 | 818, 674, 661 | 0.85, 0.99 | 0.45, missed |
| The mosaic | 568, 488, 407 | 488, 444, 417 | 0.91, **1.02** | |
| Learned weights, 5 classes | 1,451, 1,216, 1,095 | 512, 484, 556 | 0.40, 0.51 | |
| Learned weights, 180 classes | 3,221, 2,090, 2,402 | 2,324, 2,043, 2,114 | 0.88, 0.98 | 0.5, missed |
| Nightly labeling | 2,141, 1,445, 1,741 | 807, 575, 748 | 0.40, 0.43 | 0.2, missed |
| With rules, `--min-area` and `--confidence` | 5,454, 3,268, 4,168 | 1,031, 742, 1,022 | 0.23, 0.25 | 0.12, missed |
| With `never_beside` too | 20,429, 13,574, 21,438 | 4,466, 3,625, 7,098 | 0.27, 0.33 | 0.04, missed |

The ranges overlap for the logits, the survey, the mosaic and the learned weights of 180 classes, so those show no sure gain. They just overlap for the watershed of 180 classes too, but there [an earlier timing](less-work-for-the-same-gap.md#timed-against-050) gave 0.78.

| In the same turns | The other program | Ours |
|---|---|---|
| OpenCV's smoother, 180 classes, ns | 2,921, 2,693, 2,815 | 0.16, 0.14, 0.17 of it |
| The same, 5 classes | 117, 99, 115 | **1.8, 1.5, 1.4 times** |
| The same, float logits | 154, 159, 195 | **2.0, 1.6, 1.6 times** |
| Two cycles of alpha-expansion, 180 classes, ns | 25,376, 18,194, 24,626 | 0.02 in each |
| The same, 5 classes | 1,254, 856, 2,323 | 0.16, 0.17, 0.07 |
| `gdal_polygonize`, 160 megapixels, CPU s | 77.0, 59.7, 74.5 | 4.2, 3.6, 4.1 to a GeoPackage, and 2.6, 2.2, 2.7 to GeoParquet. 0.5.0 took 66.1, 48.4, 51.8 |
| `gdalwarp` and labeling its copy, CPU s | 11.4 + 3.1, 9.6 + 2.3, 10.0 + 2.4 | 3.7, 3.0, 3.1, with 99.8% of the labels the same |

### A fleet on one machine

Release builds of 6020ab01 and c230db6d took turns on such a machine, with `benches/fleet.py --store --seed 903511`: 3 core nodes, 24 workers and 2.59 gigapixels, with all disks in memory. Each program gave one digest, one set of reports and one map in all its runs. c230db6d lacks the release's last changes to [reading ahead](what-a-nodes-threads-wait-for.md) and to [the order of tiles](tiles-in-the-order-of-their-files.md).

| | 0.5.0, each run | Now |
|---|---|---|
| Calm, seconds | 110, 111, 105 | 77, 74, 76 |
| One process of 27 threads, seconds | Not run | 86, 81, 83 |
| With faults, seconds | 150, 138, 150 | 85 and **117**; 103 with thirty users too |
| Rented time with faults, over calm | 1.31, 1.18, 1.36 | 1.02 and **1.49** |
| Calm: the solvers' CPU seconds | 1,635, 1,606, 1,567 | 1,230, 1,112, 1,261 |
| Writes | 6,765, 6,895, 6,751 | 2,622, 2,643, 2,647 |
| Bytes read over stored | 1.59, 1.55, 1.60 | **1.68, 1.73, 1.60** |
| Most memory, GB | 20.8 in each | **30.5** in each |

The run of 117 s ended its last round after 78 s, and stood still for 18 s at some point. So a fault probably hit its publishing, but we kept no logs. The slowest 1% of the users' small jobs took 5.7 s on the mosaic and 11.3 s on the watershed, where 3 s are allowed. The manual of 0.5.0 gave 3.3 and 6.6 s. We did not run that program with users, so we cannot rule out a loss.
This input has one object for each chunk, so there is nothing for the planner to join, and both programs made about 34,000 reads.

### Reading from a store

The same two builds took turns with `benches/layouts.py --seed 903511` on four threads, while other measurements used up to 24 of the cores. Our time limit cut the third turn of the first two layouts.

| Layout | Reads a gigapixel | Seconds | Over a disk's | Cents a gigapixel, without idle cores |
|---|---|---|---|---|
| Shards, 180 classes, 41 Mpx | 15,875, 15,584 → 1,551, 1,430 | 13.1, 15.8 → 8.5, 6.6 | 1.2, 1.1 | 1.02, 1.12 → 0.47, 0.37 |
| COGs, the same | 21,425, 21,376 → 3,999, 3,732 | 22.7, 19.7 → 11.5, 7.9 | 1.4, 1.2 | 1.67, 1.53 → 0.70, 0.49 |
| Strips, 5 classes, 24 Mpx | 14,007 in each → 1,942, 1,983, 1,942 | 28.7, 32.3, 30.7 → 3.1, 4.3, 3.1 | 1.0, 1.3, 1.2 | 0.79, 0.89, 0.86 → 0.27, 0.34, 0.25 |

The shards were read 1.4 times, the COGs 1.3 times and the strips 1.09 times, which is about as before.

## Against the baseline

[The baseline](baseline.md), d801515, reads no rasters, so we compare it on the synthetic mosaic. These are wall seconds for 4096 x 4096 pixels, in the turns above.

| Threads | d801515 | 0.5.0 | Now | Over the baseline |
|---|---|---|---|---|
| 1 | 18.8, 15.3, 14.7 | 9.6, 10.5, 6.5 | 7.5, 6.3, 6.7 | 0.40, 0.41, 0.45 |
| 8 | 3.23, 2.30, 2.49 | 1.95, 1.64, 1.24 | 1.34, 1.10, 1.13 | 0.41, 0.48, 0.45 |

[Release 0.4.0](what-0-4-0-gained.md#against-the-baseline) had 0.53 and 0.59. The mosaic stays with the first kernel, which this release hardly touched, so the difference may be the machines'.

## Each change by itself

Most of these are single runs on an overloaded machine. Counts are firm, and times are good to about a third. The linked pages have the methods.

| Change | By itself |
|---|---|
| [One form of scores](one-form-of-scores.md) | With 180 classes and an earlier map, 1,221 ns became 420. The plain job may have lost some percent |
| [Bare cells](bare-cells.md) | **No gain that could be timed** |
| [Fewer sweeps and screenings](less-work-for-the-same-gap.md) | 73 plane-sweeps became 48. With its faster loops, 0.95 of 0.5.0's time became 0.78 |
| Tiles of 512 with five classes, on that page too | About 300 ns became 245 |
| [Learned scores made once](learned-scores-made-once.md) | Merging, rules and confidence fell from 3,970 ns to 240, and the hidden units from 833 to 210. These are shares of a profile |
| [Whole tables on the fast kernel](whole-tables-on-the-fast-kernel.md) | A job with `never_beside` took 284 ns, but some maps were far worse, so **it is switched off** |
| [One planner for reading](one-planner-for-reading.md) | Shards took 1,163 reads a gigapixel in place of 9,300. Strips from a store took 3 s in place of 37 |
| [Decoding without painting](decoding-at-the-codecs-speed.md) | A stack of 180 files took 13.7 CPU seconds in place of 129 |
| [A rest for 16 bits](a-rest-for-sixteen-bits.md) | 40 s became 16, and 7.0 GiB became 1.4 |
| [A stack's tables, copies and loans](a-stack-at-its-real-size.md) | It opens at 80 gigapixels, and its 38,900 requests became 20,900 |
| [Tiles by rows](tiles-in-the-order-of-their-files.md) | Four nodes read strips 1.47 times in place of 3.22, and a stack in 13,399 requests in place of 23,618 |
| [Withdrawn hints, and a limit on reading ahead](what-a-nodes-threads-wait-for.md) | Four nodes on a slow link read 1.48 times in place of 1.78. A large stack's round 1 took 6,176 reads in place of 11,444, but **the whole job 19,157 in place of 16,879** |
| [Manifests that keep sums](manifests-that-keep-sums.md) | A country's submission took 574 MiB in place of 5,222, and a third of the CPU time |
| [`predict` in shards](predict-in-shards.md) | A 64th of the files, for 3 ns a stored byte |
| [Evicting shards](evicting-shards.md) | 19 nodes of 20 GiB admit a country, which needed 863 of 6 GiB |
| [Tiles without data](tiles-without-data.md) | 0.8 ms became under 0.15 |
| [Gathered writes and fewer shards](the-price-of-a-write.md) | 3,413 writes became 623, **simulated**. With other changes, real machines made 2,600 in place of 9,700 |
| [Hedged writes](a-tiny-jobs-worst-wait.md) | The slowest tiny job took 2.0 s in place of 4.9 when the leader was killed |
| [Shorter chains of requests](while-a-fleet-idles.md) | A small job was published in 8.8 s in place of 14.4. Hedging gave about 3 s of that |
| [A tree, and shared pieces](an-update-that-costs-what-it-changes.md) | An update's 678 requests became 474, and with `--changed` 174 |
| [One chunk of a Zarr in place](one-chunk-where-it-lies.md) | 832 requests at 6.7 gigapixels, against 215 at 41 |
| [Polygons from corners](polygons-as-sums-of-corners.md) | 0.08 of 0.5.0's CPU time, in the turns above |
| [Learning from a sample](learning-from-a-sample.md) | About 60 core-minutes became 4.4, and with 180 classes 240 became 23 |
| [A night that builds on the last](a-night-builds-on-the-last.md) | 264 s became 34, and one pixel less changes no label in place of 1.5% |
| [Biases, noise and the gate](beating-boosted-trees.md) | The mean IoU rose from 0.693 to 0.705. Only their sum is beyond the noise |
| [A message for groups](marginals-under-groups.md) | 5,700 µs became 190, on another window |
| [One commit](one-commit-for-all-outputs.md), [local losses](a-loss-stays-local.md) | **Never timed.** They are for safety |

## Lines of Rust

At a3cb8c12, a few commits before the release, the Rust had 202,640 lines, tests included, against 172,610 in 0.5.0 and 27,522 in the baseline. **Each redesign was to delete what it replaced, but every one added more than it deleted.** The figures are those of `git show --numstat` for the main commits, so moved lines count on both sides.

| Redesign or feature | Commits | Added | Deleted |
|---|---|---:|---:|
| One commit for all outputs | 23143107 | 1,199 | 810 |
| One form of scores | 0f76ac15 | 1,404 | 1,009 |
| Manifests that keep sums | 560c1422 | 1,159 | 462 |
| The planner, decoding, stacks and rows | 87b67c1c, 79a2d0e5, e3cc205d, e5ebb398, 0fecaed3, cadf4415 | 3,922 | 862 |
| Eviction, caps, empty tiles and gathered writes | 195d44b5, 4a02cf26, 718aeb6f, e80b8350 | 2,020 | 347 |
| The fast kernel | 6b866fac, 892badf5, 9d050768 | 2,774 | 1,302 |
| Learned scores | 6333634a, a2581342 | 1,949 | 824 |
| Learning from a sample, and nights | 21b0236a, 30cc4da3, 0a3cfc90, 4451fcb3 | 1,807 | 569 |
| Updates | 8ef0fc10, da1858de | 2,183 | 477 |
| Polygons and areas, which were Python | b90d8972, 014fedff, 159f5f53 | 3,927 | 297 |
| Resampling and catalogues | dc43b0e5, 837da21b, c6860621 | 3,232 | 324 |
| Series, with a third kernel | 8d865f9f, cac50386, 3f75260b, 2adcf53b, c00ac33e | 6,411 | 484 |
| The whole release, as one diff | | 37,323 | 7,293 |

## The targets

These are the targets of speed, cost and accuracy. [The outside check](checking-0-6-0.md) has the promises.

| Reading | Found | Verdict |
|---|---|---|
| 1,200 reads a gigapixel | 1,163 for shards and 743 for COGs in one process, at 648 megapixels. 1,870 on 64 rented cores | Met by one process on large inputs, and missed by clusters |
| 1.2 times the bytes | 1.05 to 1.12 there, and 1.3 to 1.7 on clusters | The same |
| 1.3 times a disk's wall time, in the worst layout | 1.0 to 1.4 in the three layouts above. A stack was not timed | Missed by one run, and unmeasured for a stack |
| 2.2 cents in the worst layout; 1.2 for overlapping COGs and strips | 0.2 to 1.3 from 24 megapixels on, without idle cores. A stack at its real size takes 2.5 on a cluster | Met in part |
| 15% of the time outside the solver, with 64 threads | We had no machine with 64 cores | Unmeasured |
| 8 terapixels begin in 30 s and 1 GiB | 574 MiB as plain Zarr, and 31 s to submit as shards. 400,000 COGs take 73 s by arithmetic | The memory is met, and the time missed |
| `predict` in 1.3 times the bare network | 1.8 to 1.9 on a CPU. It has still not run on a GPU | Missed |
| A dry run in 30 s, within a factor of two | [0.8 to 1.6 of the time](every-feature-three-ways.md#dry-runs) from a disk, and half of the requests. A stack's took up to 32 s | Met for the time from a disk, and at the limit otherwise |

| The fleet | Found | Verdict |
|---|---|---|
| A country for 0.4 cents in an hour, and 0.5 with faults; 95% of the users wait under 30 s | [On 1,000 cores](the-main-job-on-a-thousand-cores.md), 0.56 cents for a terapixel, which makes about 90 minutes for a country. With faults 1.68 for 260 gigapixels, and 70% of the users | Missed |
| An archive for 3 cents, with faults | 3.05 for COGs and 9.1 for a stack, both calm and small, and before tiles ran by rows | Missed, and not measured since |
| A country is admitted on two thirds of the machines, in 65,536 shards | On 19 | Met |
| An almost empty frame of that size is published | Our try ended when the machine's disk, with 0.7 GB free, was full. The job paused, and said so | Unmeasured |
| A fleet takes 1.1 times one process's time | 0.90 to 0.92 with 27 nodes, and 0.85 in one run with 4 | Met |
| Faults add 15% | 2% in one run, and 49% in the other | Missed |
| Small nodes use every thread, and never pause | 112 to 164% of a core for two threads, under load | Met |
| A tiny job waits 2 s for a killed leader, and 6 s for silence or a cut | 1.3 s, and up to 5.9 s, but 9.0 s for one kind of cut | Missed for that cut |
| 1,000 nodes run a job; 100,000 seeds of the simulator | We found no run of either with shards that leave memory | Unmeasured |

| A pixel, beside the first table | Found | Verdict |
|---|---|---|
| Half of OpenCV's smoother with five classes | 1.4 to 1.8 times | Missed |
| With 180 classes, a bias or `--previous` adds a fifth | One bias 19 to 28%, a bias for each class 22 to 40%, and `--previous` 10 to 18% | Missed for biases |
| `--filter` or `never_beside` at most triples it | The filter takes 1.5 to 1.7 times. The rule still takes the slow kernel | Met for the filter, and missed for the rule |
| Dubai loses at most 0.001 of mean IoU | 0.68837 before and after | Met |
| A coast, and towns under a class tree; the stalls M29, M74 and Z17 | | Unmeasured; not mended |

| Updates and products | Found | Verdict |
|---|---|---|
| A named update in 300 requests and 10 s | At 41 gigapixels, 177 to 203 requests and 4.6 to 4.9 s as a VRT, and 214 to 237 and 5.8 to 6.2 s as a Zarr, in three runs each of `benches/corrections.py --seed 488124` | Met. Missed by a Zarr in which two chunks change, and unmeasured at 8 terapixels |
| Publishing in a tenth of the time, and 100 writes a gigapixel | 19 s of 160 and 110 writes at 16 gigapixels; 48 writes at 260 | Missed, but for the writes of huge maps |
| `areas` in 2 s at any size | Under 1 s at 160 megapixels on a disk, and 2.6 to 3.6 s at 41 gigapixels in a store | Missed in a store |
| `polygons` in a quarter of GDAL's time, and 7 times as fast on 8 cores | 0.06 of it, and 5.6 times at 4 gigapixels | Met; missed |

| The nightly run | Found | Verdict |
|---|---|---|
| Round 1 after 80 CPU seconds | 84, and 100 with 180 classes | Missed |
| 5 and 20 core-minutes | 4.4 and 23 | Met; missed |
| A night with 1% more annotations takes a quarter | 0.13 | Met, and unmeasured with 180 classes |
| An unchanged night takes 2 s | 9.9 CPU seconds | Missed |
| 16 times as fast on 24 workers | The start still runs in the client | Unmeasured, and out of reach |
| A sample within 0.003 of every pixel | 0.652 against 0.651, for a sample of 71% | Met there |
| One pixel changes 0.05%, a square 0.3%, and a week loses 0.005 | 0, 0.15% and nothing | Met |
| A mean IoU of 0.71; no unseen place loses 0.005 | 0.705; 0.004 | Missed; met |
| Marginals under groups in 50 µs | 190 | Missed |

| Series and resampling | Found | Verdict |
|---|---|---|
| A series converges, and meets its four aims against a chain for each pixel | [At all four places](a-series-is-a-list-of-maps.md#the-defaults) | Met |
| 1 µs for a pixel and date | 0.6 to 1.2, and up to 2.7 on hard crops | Mostly met |
| Four times the separate years with 180 classes; linear up to 40 dates | 0.7 to 2.8 times on land, and **56 with a sea**; linear | Missed; met |
| One digest through lost workers and a killed leader | One run | Met |
| Within an eighth of a pixel of `gdalwarp` | In 17 of 20 CRSs within 0.001, and 0.66 where GDAL had a datum grid | Missed there |
| 99.5% of the labels; a mean IoU of 0.536 from 8 m | 99.6 to 99.9%; 0.536 | Met |
| 1.5 times the copy's time, and half of warping and labeling | 1.2 to 1.3, but 1.9 for overlapping COGs; a quarter | Missed for overlaps; met |
| The examples of STAC's specification | Their assets are out of reach | Unmeasured |

**The work on region graphs was not begun,** so all of its targets are missed: Potts edges on flat arrays, better marginals, and a class for each parcel.
