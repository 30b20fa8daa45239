# The rounds of the sea
<!-- The cluster: Why did a tenth of the tiles take a fifth of a terapixel's time after round 1? -->

**The problem.** On [a thousand cores](the-main-job-on-a-thousand-cores.md) rounds 2 to 10 took 134 s. They made 554,000 reads from a store that allows 5,500 a second, and computed for 39 s. The goal was 55 s. On eight machines with faster links and slower cores, the same rounds computed 55 ns for each pixel of the map, which alone would take those 55 s.

All local figures are single runs of the `quick` profile on a machine that was overloaded two to ten times. So they are counts, and shares of a profile.

## Who wakes
We traced every turn of the watershed at 32768 x 32768 on six nodes, in tiles of 256, and at 20480 x 20480 in one process, in tiles of 512.

| | Six nodes | One process |
|---|---|---|
| Tiles that said in round 1 that they would return | 1,980 | 183 |
| Tiles that read again | 1,114 | 136 |
| Of those, how many had not said so | 0 | 0 |
| Tiles that read a third time | 0 | 0 |
| Of the later visits, how many ran where round 1 had | 57% | All |

Each reads its own chunk of the scores and of the guide, and no rim. In the sea those take 131 and 357 KB. Nearly all wake in the last two rounds, as the two colours of a chessboard. The rounds before belong to the [tree](a-tree-of-tiles.md), which reads nothing.

**We had set out to keep more copies, and that was the wrong guess.** The hint was already exact, and copies were already kept. But a node with nothing but sea has 31,000 lifts, which are ten times its share of the work. So most lifts must run on nodes that never had the input.

| Option | Why, or why not |
|---|---|
| More memory and disk for copies | Not built. A node runs about 3,200 lifts, whose 1.6 GB fit in today's cache. It only kept the wrong ones |
| A loan carries its input | Not built. One link would have to send 13 GB, which takes 70 s. The store has a hundred links |
| Deal the sea evenly in round 1 | Nobody knows where it is, and eight stretches for each node would add 4% to the bytes of round 1, by estimate |
| **Fetch both colours in one run, and keep the other for the next round** | Chosen |

## What the store's log showed
On the eight machines, a helper's requests for the guide were five chunks long, which is the width of its range of tiles. Each had two chunks of the other colour in it, which were dropped. In the next round the same rows were asked for again. One stored shard was opened by seven nodes.

We also found by reading that a run stepped over only one block. `predict` stores its shards in Morton order, where two squares of one colour follow each other, so its runs ended after two blocks. `tools/store.py` stores rows, and no measurement had shown this.

## What we changed
| Change | By itself |
|---|---|
| The blocks that a run steps over, and one beyond each end, wait in the cache for the next round. A run steps over two blocks | One node owned a sea of 1,600 tiles, and five helpers came after round 1. The two rounds of lifts took 864 reads and 1,199 MB in place of 1,152 and 1,470. The second took 203 reads in place of 495. The six nodes' peak memory rose from 3.1 to 3.6 GiB, of 12. The next row's change was in that run too |
| Of more copies than fit, the first stay. A later round begins with those, and the other end is what is given away. A copy whose tile has returned gives way | Only a unit test shows it. Before, a round that went through more copies than fit found none in memory |
| [Sweeps on cells](coarse-to-fine.md) have sixteen cells in a vector, and hold 96 bytes for each in place of 144 | From 14.0% of the later rounds to 8.0%, with all else that solving cells takes. In a tile it went from 4.8% to 1.3% |
| A minimum cut first passes each node's excess to the right and downwards | From 6.0% to 2.4%. In round 1 the cuts are about 0.1% either way |
| A flat block's mean strength is found once, by columns | Finding the flat areas went from 3.8% to 1.7% |

The shares are those of a sea of 12 x 12 tiles in one process. Its digest and its bound were the same before and after. So were the small watershed's digest, and the digests and bounds of 96 hard scenes on a fresh seed after ten rounds. Only the order in which the cells' bound is added up has changed, in floats of 64 bits, and that bound only says when their sweeps end.

## What stands in the way
- **A lift in the open sea makes about 70 sweeps of its pixels, which are now over half of the later rounds.** A tile's planes take 11 MB, and [their traffic is the limit](less-work-for-the-same-gap.md). A forward pass needs the whole backward pass before it, so no order of the work keeps them in a core's cache and also keeps the bits.
- **A softer aim gains little.** With twice the energy lent to a flat pixel (`lent_energy`), the open sea's lifts took about a tenth less time, and with four times about a sixth. Its gap rose from 0.82% to 0.98% and 1.43%. The small watershed's rose from 0.064% to 0.065% with twice. That changes answers, so we left it.
- Choosing between two labelings pixel by pixel (`icm` and `fuse`) is 8%.
- A node that is lent a few dozen tiles still makes a request for each row of them, and has to open each shard. Only longer ranges help that, as [handing over whole shards](one-loop-for-balance.md) gives.
- A sea with no land at all is not done after its lifts. That of 1,600 tiles still had a gap of 0.13% after 20 rounds, since no ordinary ground makes up for it.
