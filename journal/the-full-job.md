# The full job

**The plan** was 16 machines, then 64, then 400. The figures are in [docs/performance.md](../docs/performance.md).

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
