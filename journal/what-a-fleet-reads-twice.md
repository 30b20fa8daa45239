# What a fleet reads twice
<!-- The cluster: Why was a fleet refused, why did it read its input again, and why did its users wait? -->

**The problem.** [The target's runs](four-hundred-nodes.md#the-target) read the input 2.2 times, and three of thirty users waited over a minute. And 27 nodes of 2 GiB refused the watershed at 45056 x 45056, which they had run before.
The first and the last turned out to share a cause. Every local figure here is one run on a machine with a load of 90 to 300, so only the counts are exact.

## The refusal

Shards were sized so that the seven which a node may hold took half of its memory for the worst data. A tile of 512 with 180 classes has a workspace of about 0.87 GB, which was more than the other half. The plan then tried only *larger* shards.

| Option | |
|---|---|
| Fall back to tiles of 256 when refused | The answer would depend on the memory |
| Tiles of 256 again, or 512 only for still larger grids | The bay [stalls in tiles of 256](what-a-fleet-pays-for.md#stalls) |
| Cap the palettes in a large tile | It would turn a clear refusal into a stall on hard data |
| **Size a raster's shards by what the workspace leaves. If that does not fit, try smaller ones, and then an allowance** | Chosen. The job asks for 31.2 GiB of 39.8, not 39.9, and is admitted on nodes of 1.25 GiB too |
| **Count a block's merged table or its whole palette, since it never has both** | Chosen too. By arithmetic that is 0.15 GB less on each thread |

Tiles of 512 with 180 classes still need about 1 GiB on a node, where tiles of 256 need under half of that. A cluster's refusal now names `--tile`.
The bound is tight for the worst data: on fog, the allocator's peak is 78% to 97% of the workspace, in tiles of 33 to 256.

**A mistake.** At first every job could have smaller shards. The largest mosaic that a cluster admitted then left, with its records, too little memory for its twin to be queued, and a test of sharing failed. It had been merged before that test was run.

**Graphs are unchanged.** One process asks for 250 MiB for `regions:3000 --tile 300 --tolerance 0`, and takes 77 to 95 MiB with noise from 40 to 1000. So the 1.4 GiB for five nodes are about three times too much. The bound allows for every label at every port, and a lower cap on the lanes would change answers.

## The reads

The target's logs show 162,000 later visits for a million tiles, but a million requests in those rounds. That build still fetched a returning tile's neighbours, which [had been mended](reading-each-object-once.md) since. So our guess, that the sea's small chunks were the trouble, was mostly wrong.

We logged every request of one node of 3 GiB, with 400 MiB of scratch space, on 32768 x 32768. Its 2,593 chunks, of two objects each, are about a node's share of the target. Such a node has no rim.

| | Objects read again in round 1 | And later | Requests over objects | Bytes |
|---|---|---|---|---|
| Before | 632 | 401 | 1.20 | 1.21 |
| The smaller shards above | 210 | 379 | 1.11 | 1.12 |
| Copies for later rounds go to disk first; copies get two thirds of the cache, not half; the smaller workspace | 4 | 296 | **1.06** | **1.06** |

The digests are equal. On a fresh seed the last row became 0, 243, 1.05 and 1.04. We did not separate the last row's three changes. In the first row, shards that are never that large had left the cache about 0.2 GB.

On a fleet the rims come on top. Cutting the target's layout into 400 stretches of equal data gives 1.107, by counting. Tiles that are lent in a later round are fetched by their helper, which was four in ten.
So we expect 1.25 to 1.3 there. Smaller shares have longer rims: 400 nodes read 41 gigapixels 1.44 times, and twelve read 0.67 gigapixels 1.63 times.

- **Not built: sending a seam's guess to the other node.** Only one side would then read across a rim, which saves 0.05 at the target.
- **No gain: refusing small loans late in a long round** (012324b9). On the target, borrowed tiles had taken an eighth of round 1's time. In the simulator the limit changed nothing, so we removed it. The simulator has no limit on requests, and so cannot show the case that it was meant for.

## The users

We had suspected the queue for the store. But the slow jobs all ran while the huge one was lending many tiles, and **a borrowed tile was charged to nobody's turn.** On a node that helped, the huge job's clock stood still, so it stayed first in line.
Besides, a brief job could run beside a long job's task only during its first second.

`seamline-sim time --watershed --store --core 3 --nodes 8 --side 12288 --tile-micros 600000 --uneven --seed 2 --users 2 --users-side 2048`:

| | Users' jobs | Median, s | Slowest | The long job |
|---|---|---|---|---|
| Before | 14 | 4.9 | 12.6 | 51.4 |
| Loans are charged | 17 | 3.7 | 6.4 | 48.2 |
| Overtaking for ten seconds | 19 | 2.9 | 9.2 | 50.6 |
| **Both** | 25 | 2.7 | 4.9 | 52.5 |

In all four rows the cache gives way to the overtaking task, for which a node of 2 GiB had no room.

**Real nodes still miss the bars.** `benches/fleet.py users --store --workers 9 --side 33280`, under that load, had medians of 1.6 s on the mosaic and 3.3 s on the watershed, and at most 4.9 and 8.2 s. The five slowest began while the long job published through the same `tools/store.py`.
On an idle cluster such a window takes 2.2 s, with about a dozen trips to the store, so 3 s leave no room for a fault.

On 400 nodes, thirty users who came within 110 s waited 39 to 100 s. Their clients all ran on one machine, which has a fiftieth of the store's rate. By arithmetic their samples of the guide alone, of 256 requests each, take 70 s of that. We have no trace to confirm it.

## Faults on that small fleet

With three core nodes and nine workers, `faults` took 1.02 times the calm run's rented time and 1.03 times its solvers' time, with the same digest. Half of the cores' time was idle or taken by others, which flatters that.
`blackout` ran once, at a load of up to 400. It had solved the job and published 62% when our limit of 170 s ended it, so its digest was not compared. An earlier run of `users` was ended after 185 s and left no logs, so we do not know why it was slow.
