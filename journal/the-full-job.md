# The full job
<!-- Checking and measuring: What real machines showed -->

**The plan** was 16 machines, then 64, then 400. The latest figures are in [docs/performance.md](the-figures-of-0-2-0.md).

| Machines | What it showed | What we did |
|---|---|---|
| 16 | The limit on an offer and the waking rule made a job of 29 s take 335 | See [the baseline](baseline.md) |
| 16 | Built without link-time optimisation, the solver is 2.3 times slower | Kept thin LTO. We did not find what fails to be inlined |
| 16 | A disk of 8 GiB leaves jobs 7, so the full job would have been refused on 400 | Cut what a tile may keep and send; the simulator now tests its admission on 390 |
| 64 | Progress ran from 0 to 1 twice, for rounds 0 and 1 | One rising figure |
| 64 | Short rounds stopped for 3 to 4 s at a time, with the solver 23% busy | Hot shards were being moved and replayed. See [stragglers](stragglers.md). Rounds then came at a steady 0.5 s |
| 400 | The cluster could not be set up, and trying cost 15 minutes | We did not try again |

**Without 400 machines** we could extrapolate, or run the whole job on the 64 that we could get. We ran it. Admission refuses it there, rightly: the worst
data would not fit. So a node's `--disk` is now believed, as `--memory` already was, and we overstated both. Ordinary data used less than a seventieth of the disk that
admission reserves. A user with 64 machines has to do the same, which is a weakness: a job might instead be admitted on its expected size and pause if it outgrows it.

**Wrong guess.** From 4 gigapixels in 24.5 s we expected 240 s, and got 439. Progress was a straight line from start to end, so it is no tail and no late
bottleneck. The machines were a different 64, and differ several-fold, but we did not show that this is the cause.

**What it cost.** With the time lost, the full job ran once undisturbed and once with faults, not three times each, and scaling from 25 machines up was not measured.

## Again, a day later
With TLS, fair shares and a new solver (af310e8) the job took 120 s on 96 machines, and one process gave the same digest. That is 0.29 µs a pixel a
machine against 0.70, far more than the solver gained, which supports the guess that the first 64 were slow machines. We did not ask for 400 again:
the refusal had been final for that size.

## The third day: every row that 100 machines can show
| Engine | Machines | Undisturbed | With faults | Sweeps | Border bytes a cut edge | One process |
|---|---|---|---|---|---|---|
| 1a6717b | 64 | 439 s | 537 s | 7.8 | 20.0 | 903 s, the same digest |
| af310e8 | 96 | 120 s | | 7.3 | 7.8 | 961 s, the same digest |
| 51f3923 | 95 | 156 s | 188 s | 5.1 | 6.5 | |
| 543535b | 96 | 140 s | 162 s | 4.9 | 6.2 | 843 s at 9c3314d, the same digest |

A third fewer sweeps, and slower. We take that for the machines: an hour earlier, before the solver's gain, these same ones took 0.41 µs a pixel each
in the scaling runs, and now 0.34. One of them had stopped taking our files, hence the 95. The one change to the engine after 543535b
(9c3314d) reaches only jobs of six rounds or more.

**Admission stays as it is.** We looked for a tighter bound that is still true. But a tile of the worst data keeps 12 bytes a pixel, which is 480 GB, and three copies of
that alone are twice the disks of 96 machines. Keeping less would change the bits and slow the blanks; admitting on a guess would give up promise 5.

**Cold files.** The second day's read-ahead named the next tile *of the same task*. A task is 25 ms and so is a tile, so in round 1 it had mostly nothing to name.
A task now knows the tile after its last, in the next shard if need be (4778d2f). The ratio on three machines went from 2.9, 2.8 and 3.0 to 1.7, 2.5 and 2.3, though these were faster machines,
and it is still a miss. The profile bore out our first guess: the core never waits for the disk, and spends 60% of its time on the page cache. On one of those
machines, reading 1.2 GB in a tile's pattern from a script cost:

| | Seconds of the kernel | Wall |
|---|---|---|
| Advice and then reads, as we do | 0.72 to 1.17 | 0.79 to 1.42 |
| The same, dropping the pages behind | 0.90, 0.97 | 0.98, 1.09 |
| Plain sequential reads | 0.84 | 0.96 |
| `O_DIRECT` | 0.35 | 1.04 |
| `O_DIRECT` from 8 threads | 0.29 | 0.57 |

So direct reads into a tile's buffer are the next thing to build. On our own host they had gained little, and we learned of the difference with 25 minutes left.

**What we did not get.** Scaling and cold files have three runs each, the full job two, and freezes and the slow node one. Half an hour of machines goes fast when a run
takes four minutes, and we spent some of it on [an idea that lost and a fault that we had not expected](stragglers.md).
