# What a node's threads wait for
<!-- The cluster: Why did a fleet read its input one and a half times, and still wait for it? -->

## The problem
On [rented machines](a-country-on-rented-machines.md) round 1 left a quarter to a half of the cores idle, and nothing said why. On [a thousand cores](the-main-job-on-a-thousand-cores.md) it read 1.53 times the input over a network that was the limit, and the sea's rounds made 265,000 reads of single chunks.

## Counting first
`seamline_thread_seconds_total` divides a node's threads times its age into eleven parts. The child measures each turn by three clocks: the wall, its thread's processor time, and the time for which the kernel kept it ready without a processor. What is left is the wait for input. So no reader has to say that it waits, and a loaded machine does not pass for a slow store. For a thread without a task, the state machine gives the reason.

## What the store's log showed
We sorted every request of two runs on rented machines by who had asked for its bytes before. The larger run was sampled, by every tenth row of stored shards.

| Gigabytes asked for | 8 nodes, 16 gigapixels | 125 nodes, a sample |
|---|---|---|
| For the first time | 114 | 184 |
| Again by the same node | 21 | 23 |
| After another node | 33 | 70 |
| Hedges, at their full length | 4 | 10 |

**We had expected rims, which come evenly. These came in bursts.** One node fetched 1.8 GB at once, then spent 20 s on another area, one chunk at a time, and then fetched the 1.8 GB again. And in the last 45 s of the large run's round 1, nearly every byte had already been asked for by another node. Reading the code with that in mind, we found five faults.

1. **Nobody told the reader that an announced tile had gone.** A helper took half of a node's tiles, ran twenty, and was then handed shards of its own. Both nodes kept fetching for tiles that never came, which filled the planner's room until they were 30 s old.
2. **A shard that came late passed the announced ones,** if its number was lower.
3. **Eight threads announced their batches of 512 tiles at the same time,** so the reader could get them shuffled.
4. **Nothing limited the bytes on their way.** A node had up to 1.8 GB of requests sharing a link of 45 to 364 MB/s. So the chunk that a tile needed came no sooner than those needed in 20 s, and a slow node had asked for all that was later handed on.
5. **A thread that waited behind another's slow read showed no sign of life.** After 15 s the node would say that its input hangs, and lose its shards. That message came 58 times in the large job. We have no trace to prove that this was its cause.

The sea's rounds had a sixth: they wake every other tile, and a run stepped over only 32 KiB.

## What we changed, and what each change gained
All figures were taken on a machine with a load of 20 to 300, with the `quick` profile.

| Change | By itself |
|---|---|
| Announcing stops before a shard that is about to begin round 1 | In the simulator, the announced tiles that far later ones passed fell from 3,477, 3,458 and 3,088 to 1,016, 1,535 and 1,124 |
| Tiles that go elsewhere are withdrawn | With the row above, to 318, 240 and 507. That step also has the next row |
| A helper is told of 64 tiles beyond those that are due, and of 8 more for each that it has run | No difference on four simulated nodes. It is meant for bytes that the simulator does not count, so it is unproven |
| Hints reach the reader in their order | Not measured. The simulator has one thread |
| A run steps over one unwanted block of up to 1 MiB | The reads after round 1 fell from 305, 384 and 400 to 135, 204 and 324, in the runs below. Their bytes rose by 0.005 to 0.013 of the input. The other changes were in those runs too |
| Large reads ahead may bring 32 MiB for each core | Not measured apart |
| Who waits for another's read shares its signs of life | Only a unit test shows it |

The simulator's figures are those of `seamline-sim time --watershed --side 49152 --tile-micros 200000 --nodes 8 --threads 8 --core 3 --store --uneven`, with the seeds 0 to 2. Its store has no limit on bytes and its reader none on room, so its times and reads hardly moved.

**Together, on real nodes.** We gave a copy of `tools/store.py` one link of 30 MB/s for all nodes, so that the network is the limit as it was on the thousand cores. The job is the watershed at 33280 x 33280 in shards, with 4.7 GB, which the link brings in 158 s. Each node had two threads, and each cluster eight cores. The counters' build and the last one ran at the same time, and all six digests agree.

| Nodes | Round 1, seconds | Its bytes over those stored | Reads in the whole job | Times that a read was said to hang |
|---|---|---|---|---|
| 2 | 181 → **188** | 1.15 → **1.21** | 1,135 → 1,068 | 0 → 0 |
| 2, again | 189 → 172 | 1.18 → 1.10 | 1,149 → 910 | 0 → 0 |
| 4 | 273 → 225 | 1.78 → 1.48 | 1,907 → **2,064** | 2 → 1 |

**So the gain is plain only on four nodes, in one run, and one of the two smaller runs got worse.** In that one a node took over much of the other's share, and most of the excess came in the last 50 s. The goals of 1,200 reads a gigapixel and 1.2 times the bytes are missed at this size: the new build's runs took 1,370 to 3,090 reads, and 1.15 to 1.53 times the bytes. The counters gave 67 to 85% of round 1 to `input`, and at most 3% each to handing tasks over, to chores, and to having no work.

## What failed
**We first made the announced order binding:** a shard that came late stood behind all that had been announced (5fb63079). Hardly a tile was passed then. But the shards along a node's rim are the late ones, since they wait for other nodes' round 0, and they were put off to the end. Their neighbours could not be sealed and wrote drafts, and their rims were fetched again. A test of the store's writes caught it, and d47feeee took it out.

| Four simulated nodes of eight threads, seeds 0 to 2 | Seconds | Input read, % | Writes | Tiles passed |
|---|---|---|---|---|
| As before | 43.1, 49.0, 38.9 | 127, 133, 130 | 294, 323, 285 | 7,073, 8,997, 6,626 |
| The order binds | 51.9, 57.9, 47.1 | 154, 159, 157 | 416, 412, 367 | 94, 65, 23 |
| It binds, and announcing waits for late shards | 44.7, 50.4, 41.4 | 132, 137, 135 | 391, 382, 328 | 15, 63, 83 |
| **Announcing only waits** | 42.6, 49.0, 39.1 | 128, 133, 130 | 297, 323, 285 | 997, 1,650, 1,415 |

## What it is not
On the eight rented machines the threads that pass messages between a node and its child took 29 s, and those that receive from the store 196 s, beside the solvers' 4,551. The solvers spent 290 s of that in the kernel. On one machine, with two nodes, it was 12 s of 537, with 82 page faults a tile. The counters for the disk, for logs and for memory stayed under 1% of each local job. So we left copies, page faults and logs alone.

## What stands in the way
- **What a slow node has fetched is lost when its shards are handed on.** Only the tiles of the next 0.8 s count as begun, while it may hold 20 s of input. The leader would have to know what has arrived. In the small runs, most bytes that were read twice came in the last third of round 1.
- **A very slow link can still pass for a hang.** That happened once at 7.5 MB/s a node, and we have not found which wait showed no sign of life.
- **Rims are read a chunk at a time.** A tile needs one line of the chunk beside it, and the chunks of a column lie far apart. Reads under 1.5 MB were over a third of round 1's on four nodes. That holds for the guide as for the scores, so the guide still takes as many reads as they do. Sending that line with round 0's borders would need round 0 to read.
- **Opening a stored shard takes two requests on each node,** for its head and for its index. That was a tenth of the large run's reads.
- **A block that a run steps over is dropped,** although the next round wants just those. ([It is kept now](the-rounds-of-the-sea.md).)
