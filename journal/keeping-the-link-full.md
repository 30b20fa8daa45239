# Keeping the link full
<!-- Data in and out: Why did a node's link idle while its threads waited for input? -->

## The problem
In round 1 of [a terapixel](the-main-job-on-a-thousand-cores.md) the links ran at 69% of what `curl` got, and the threads waited for input 43% of their time. On eight machines whose links were three times as fast as needed, they still waited 15%.

## What we measured
We put one node of four threads behind a copy of `tools/store.py` with a link of 100 MB/s, which is about what its solvers can use. Each digit is one second, in tenths of the link's rate:

```text
000697893023839949791002306100531920499924206999300000351912300998002096660002991008980690996999
```

**The link was full or idle by turns.** A tile became due two seconds before its turn, and its block then brought a run along a row of its stored shard. So the first tiles of a shard asked for nearly all of its 470 MB at once, and waited. The other tiles found their blocks in memory, and asked for nothing. The eight rented machines showed the same rhythm, between 0 and 400 MB/s.

## The scout
Whenever no due block waits to be begun, one thread now goes through the announced tiles in their order, and begins their blocks and runs. So memory limits how far a node reads ahead, and time no longer does.

| Question | Options | Chosen, and why |
|---|---|---|
| Who reads further ahead? | A longer lead in `job::lookahead` | Not built. It would open the files of a mosaic early, which would be closed again before their turn. The list of blocks that waiting threads decode would point at the far end too |
| | **The planner, from its intents** | It knows its room, and needs no tile to begin in order to go on |
| Whose room does it take? | Half of the room for early blocks | Built first. Runs keep that half filled with blocks of far later tiles, so the scout seldom went out, and the link still idled |
| | **Three quarters of the room for due blocks** | Two seconds of due blocks had used only a small part of it |
| When? | Always | A node with a fast link would hold a gigabyte for nothing |
| | **32 bytes for each byte that came late** | With 8, the room grew too slowly in the first half minute |
| How far? | **A quarter of what is announced** | A run reaches up to a half, since the rest may go to another node |

It fetches only from rasters that are one file or one Zarr, and not from strips.

## On rented machines
Our own machine had too few free cores to time this. So the question for three rented ones was: behind a link that is about as fast as the solvers, what does the scout gain by itself?

The job was 5.3 gigapixels in shards, with 37 GB, on links that were capped at 158 MB/s. Those alone need 78 s. Both programs were `quick` builds of d42540d8, one of them with the scout and the changes to requests below. Each ran once, the newer first, and their bounds and scores agree.

| Round 1 | Before | With the scout |
|---|---|---|
| Seconds | 125 | **108** |
| The threads waited for input | 28% | 20% |
| New bytes in each quarter of a minute, in GB. The links could bring 7.1 | 5.8, 5.2, 5.4, 4.5, 4.5, 4.6, 4.4, 2.7 | 7.3, 6.3, 6.5, 5.7, 5.5, 4.1, 1.7 |
| Bytes over those stored | 1.10 | 1.11 |
| Requests that open a shard | 602 | 329 |
| All reads | 4,759 | **4,944** |
| The most memory on a machine | 8.6 GiB | 8.6 GiB |

One machine's threads waited for under a tenth of each second, but for its first 16 and its last three. Another kept its link full for the first 45 s. We did not time the changes to requests apart, but they save at most one round trip for each shard.

**There were more reads, although opening took fewer.** Reads under 8 MB rose from 1,650 to 1,900. Probably the scout's runs end sooner, since they begin nearer to the limit of what is sure.

## Requests
We sorted the 26,000 reads of round 1 on the eight machines, which read 32 gigapixels with the earlier program.

| Reads | Count | GB |
|---|---|---|
| For new bytes, of 8 MB or more | 8,956 | 224 for both |
| For new bytes, smaller | 9,250 | |
| To open a shard | 3,482 | |
| For bytes that another node had asked for | 2,907 | 13.1, of which 7.8 in the last 23 s |
| For bytes that the same node had asked for | 499 | 0.9 |
| Hedges, of which only the head or one body is sent | 581 | 3.5 asked for |

- **A shard is now opened by a range that counts from its end,** which brings the index and the version together. Web servers are not asked so, and a store that refuses or ignores such a range is asked in the old way.
- **A read that a tile comes to wait for passes the reads ahead** in the window of a store that throttles. Before, it kept the place that it had begun with. Only a unit test shows this.
- **[A body that trickles is hedged](bugs/FL8-an-answer-that-trickles.md).**

## Guesses that were wrong
- **A node does not read its own rims again.** That is 0.4% of the bytes. A tile does need its neighbours' scores, and not only the guide's line: the first guess at a seam solves a strip over it.
- **Receiving is cheap.** The threads that receive took 232 core-seconds of the 17,000 that were rented, of which 146 in the kernel. Most of the kernel's share belongs to the machines' tunnels and the solvers. So we left copies and buffers alone.
- **Requests of 2 s are not what the link waits for,** at least not mainly. It idled for up to five seconds at a time, and a hedge overtakes such a request after 0.4 s.
- **One queue for each site** would have replaced three small mechanisms with one larger one, and nothing that we measured called for it. It was not built.

## What stands in the way
- **The last quarter of round 1,** in the run above. The links ran at about half their rate there, and over half of the bytes that two nodes read came then. A node reads only a quarter of its rest ahead, and what it is handed comes unannounced. That run had the earlier hand-over.
- **Tiles halve the map in its middle, and not between stored shards.** So most stored shards are cut from top to bottom, and each side takes a request for each row. That probably makes most of the small reads. An order of tiles that follows the stored shards would end it.
- **Mosaics and strips have no scout.**
- **`Scores::work_ahead_of` decodes the blocks that were hinted last,** which are two seconds ahead, and not the next ones. We did not measure what that costs.
- **A node that loses its last shard of a job keeps what it had fetched for it,** until the job ends, and the scout makes that more. We know this only by reading: `Worker::reconcile` drops the run with its withdrawals, and a node without work has no task to carry them. We let them outlive the run, and built a task that only withdraws. One simulated fleet with two thin links then ended with 11 tiles still expected, with that task and without it. So that trial does not show the fault, the 11 have another cause, and neither change was merged.
