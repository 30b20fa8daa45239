# Dealing and handing over
<!-- The cluster: Why did a fleet read its input three times, and what held up its rounds? -->

**The problem.** A fleet took twice as long as one process, and read the watershed 3.2 times. On 400 nodes it read it 4.2 times, and the store's 5,500 requests a second bounded the whole job.
A trace of every turn on twelve nodes, and the lines that each node now logs (`protocol::worker::tally`) on 400, showed:

- 43% of round 1's tiles were borrowed, and one of those took 73 ms where a node's own took 36. Two fifths of the map have no data, so many nodes began with nothing. A helper then stayed with one lender, and halved its work again and again, down to 200 ms. Every piece read its rim.
- A store that is overrun makes all work look long, so pieces got smaller just when reads were dearest.
- Round 0 was lent too, and its divisions lasted into round 1.
- One tile in nine *waits* for its turn through every later round. Each time it crossed the pipe with 30 kB, was summed again, and was logged.
- The job ended with round 10, but rounds 11 and 12 had by then taken 15,800 s of threads' time, more than the two rounds of lifts.

## The options

| Option | |
|---|---|
| Keep loans, and have the leader name the lender with the most work | Not built. All results would still flow back to a few owners, and three core nodes cannot feed 24 newcomers |
| Turn a helper's territory into its own shards | Not built. The tiles between its last loan and its first shard would be left as an island |
| Several stretches to a node | Not built. On the full watershed's layout, four cut the sea of the wettest node from 97% to 27%, but double the rims |
| **Deal one stretch by its data, and let the leader hand over unbegun shards** | Chosen. Loans remain for the last three seconds, and for rounds with little work |

A handover takes about a second, so it is made while the taker still has 1.5 s of work. The giver lists only shards that it will not reach for 1.3 s, and that are quicker to load and replay than to run. New shards go after the old ones, whatever their numbers.

## Figures

`seamline-sim time --watershed --store --tile-micros 60000`, which now charges 35 ms for each chunk decoded. Its cache keeps the last 256 chunks, so even one node reads more than the input. Each cell has simulated seconds, and reads over stored.
The second column is dealing, handing over and larger ranges for loans; we did not separate them. The third adds drafts, no loans in round 0, and moving a silent worker's shards after one second if most nodes are idle.

| Nodes, side | Before | Dealt | With drafts |
|---|---|---|---|
| 27, 45056 | 27.0, 1.75 | 25.6, 1.59 | 26.5, 1.54 |
| The same, twofold speeds | 27.3, 1.82 | 25.8, 1.61 | 25.6, 1.56 |
| The same as the first, 8 workers away for 15 s | 35.8, 2.16 | 33.8, 2.00 | 32.4, 1.79 |
| All 24 away | 52.7, 2.68 | 51.9, 2.84 | 48.0, 2.51 |
| 27, 90112 | 92.2, 1.52 | 89.5, 1.44 | 89.7, 1.45 |
| 100, 51200, twofold speeds | 14.5, 2.46 | 13.7, 2.18 | 17.4, 2.11 |
| 40, 204800, twofold speeds | 300.2, 1.42 | 299.7, 1.39 | |

We had expected more. The simulator has no limit on requests, no tiles that wait, and no rounds beyond the end, which is where much of the real loss was.

`benches/fleet.py calm --store --workers 9 --side 30720` ran once for each row, on a machine with a load of 100 to 200, so its times say nothing. The digests are equal.

| | Read over stored | Between nodes | Solvers' CPU | Nodes' CPU |
|---|---|---|---|---|
| Before | 3.19 | 228 MB | 364 s | 79 s |
| Dealt, with waiting tiles left alone, trifling ones batched, nothing beyond the likely end, and a cache that keeps only what will be asked for | 2.01 | 51 MB | 285 s | 46 s |

In the first row the rounds beyond the end took 19 s of the solvers' time. In the second, 2% of round 1's tiles were borrowed.

## What failed

**Speed learned from trifles.** The 17.4 s above had a single task of 2.5 s. A node had measured its speed on tiles without data, which were far quicker than guessed, and then took a whole shard of real ones for a short task. Such tiles now count as at least their guess. That alone made it 13.9 s, and took the side of 90112 to 87.6 s.
With a worker vanishing every 10 s, eight lost at once and the leader killed, that job takes 108.0 s, or 1.23 times as long.

**A leader taken for starved.** Once round 0 was batched, its tiles were so quick that one long task made the leader give up all its shards. In round 0 of a raster that now takes eight seconds.

## A shard that outgrows its allowance

A job of over 40 gigapixels failed if a shard took a third of a node. The worst tile of 256 x 256 has 5 MB, and a real one 15 kB: 11.5 of borders and 3.7 of output. Under 1% keep a state after round 1.

| Option | |
|---|---|
| Size all shards for a third of a node | 60,000 shards for the watershed |
| Spill and replay each tile's state by itself | It changes the entries, and still leaves the worst borders |
| **Room for one worst shard and its entry, and spilling in pages** | Chosen. The third was only needed because a spill held the shard twice |

A border between two tiles of a shard had been counted twice, which made a tile 27 kB. By arithmetic the full watershed now takes 0.3 to 0.7 GB of a node, on 400 or on 267, and spills nothing. A dry run of its area, in tiles of 512, asks for 153 nodes of 3 GiB with 1 GiB of disk.
Eight real nodes that claimed 60 GB each ran four fifths of round 0 of 6.6 million tiles in 32,768 shards, in 80 s on the loaded machine. A tile took about 1.3 kB, and the leader's protocol thread 4.3 s.

## What is left

- A shard whose states exceed its allowance never logs them, so its log and its replay grow with its rounds.
- A sleeping shard still sends its neighbours an empty message, and the leader one line, in each round.
- States still cross the pipe. Labeling has next to none.
- A thread that waits for the store does nothing else meanwhile.
