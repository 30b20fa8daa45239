# Admission by construction
<!-- The cluster: How to bound memory for any data without refusing ordinary jobs -->

**The problem.** Admission multiplied worst cases. For the main job on 64 machines of 4 GiB and 8 GiB of disk it asked for 3.0 TiB of
disk, and the job had run there only with the settings overstated, which also switches the real protection off. The solver's true bounds
for a tile are now 17 MB of state and 0.8 MB of borders, against a usual 0 to 4 MB and 15 KB. With those, the old sums refuse
2,048 x 2,048 pixels in 128 MiB.

## Memory

Everything that grows with the data can now be spilled: tiles, entries that wait for their round, and borders that wait at a seam.
Logs are loaded only as memory allows, and borders that arrive faster than they can be spilled are dropped and asked for again. So
the worst case is counted only for the few shards that are in a task or in transit. Each shard still has room set aside for *usual*
records, because a job that spilled every border would crawl, and because that is what makes a second huge job queue.

| How a shard stays small enough for the worst data | Shards in the main job | |
|---|---|---|
| At most 64 MiB, as before | 204,000 | Too many for the leader |
| **The six in transit and one for each thread take under half of a node** | 55,594 | Chosen |
| Size by usual data, and cut snapshots into pieces that travel and spill by tile | about 3,000 | The right end, and not built: it changes what an entry is |

The middle way has a price, since the job had 8,614 shards before. The leader hears of every copy in every round, and more borders
cross between shards.

## Disk

A program guesses its usual state and record. That guess allows for weather on a sixth of the tiles, and for the clear mosaic it is
24 times too high: 774 GiB. So a dry run, or a submission that the guess would refuse, solves the first two rounds of up to 48 tiles,
which takes under 2 s, and goes by those: 32 GiB, or 17 such machines. The sample runs in [quarantine](poison.md), because a client
that lost its node to a poison tile would try the next node.

A job can outgrow any estimate. A node then refuses entries and says how many bytes it lacks. It used to take that back after 4 s
whether or not it had room, so the job would have paused and resumed for ever; now it waits until the entries fit or their job has ended.

A mean says little about a small job. One of 36 tiles, all of them hard, outgrew one and a half times its estimate, so 64 of any job's
tiles are now counted for the worst data. And once shards really filled their memory, a node under `--memory 128MiB` reached 134 MiB:
the sixth that is left for the allocator had applied only beyond 256 MiB, and the old sums' padding had hidden that.
The scenario for this found two older ways past `--disk`. Folding wrote results faster than the logs that they replace were cleaned
up, and one segment of 8 MiB could be most of a small disk, which left no room to empty it. Folds now wait for room, and a segment is
at most a thirty-second of the disk.

**The sample was unsteady.** The full survey's dry run asked for 1,017 GiB, and its submission a moment later for 858. Sampling stopped
after 4 s, which on a slow machine left a handful of tiles, and one cloud among those decided the mean. Their number now follows from the
program's own guess at a tile's time, so the same job always gets the same figure. Most of that disk was for states, which a large cluster
[no longer logs](the-cost-of-a-round.md) in an ordinary job.

The bytes to read are the sizes of the files, which pinning the input has seen anyway.

**Not done.** When fewer machines than replicas have room, all jobs pause, and not only the one that has outgrown its estimate.

## The slow start

A large view went out at 256 KiB a flush, and a node that missed its turn waited for its next heartbeat. Those nodes now stand in a
queue that is served every millisecond.

## When the solver's limits met these
Once tiles kept 8 MiB of messages and a pyramid, three nodes of 256 MiB refused `mosaic:256x256`: it needed 177.8 MiB on each, and had 169.2. A tile's state was joined
from its parts while the subproblem still lived, so the workspace held it twice. It is now joined afterwards, which saves 10 MiB. Two terms were also counted too high:
a seam's messages as 32-bit words, and a solution beside kept blocks, which no state has together. `mosaic:1024x1024` now fits those nodes with less than 1 MiB to spare.
These terms are derived by reading the code. Only `test_alone` holds them against a real process.
