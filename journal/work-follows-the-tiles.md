# Work follows the tiles
<!-- The cluster: How every core stays busy on a map with voids, towns and a bay -->

**The problem.** On 400 one-core nodes, a real network's output in an object store left 28% of the cores idle in round 1, and 42 to 65% later. The input was read 8.5 times.
Each node ran one stretch of the map. Two fifths of the stretches had no data, and after round 1 nearly all work lay in the few that held the bay.

[Loans](stragglers.md) were meant to even that out. Reading them showed why they did not:

- A loan was a few single tiles from anywhere, so a helper fetched and decoded four chunks for one tile.
- Nothing was read ahead for a loan, or in any round but the first. A one-core node that waits 100 ms for the store is idle.
- Only the frontier round was lent, and with a store the frontier is some tenths of a second behind the tiles.
- Each meeting of helper and lender went through the leader.

Figures are simulated seconds unless they say otherwise. `seamline-sim time --watershed` has the voids, the towns, the bay, the tree of tiles and a store with 100 ms a request.
Its tiles take 200 ms, and each is one chunk. The *ideal* is every tile once, with nobody idle.

## The options

| Option | |
|---|---|
| **Push:** the leader moves whole shards by their measured pace | Built before, and still there for long jobs. A burst of work is over before its pace is known. Alone it takes 4.22 times the ideal |
| Deal the shards round-robin, so that each node has a little of everything | Not built. Every stretch has a rim that is read twice, and a stretch needs 17 x 17 chunks to keep that under a quarter. It would also seal fewer shards early, since each would wait for other nodes |
| Workers pull batches from the leader, with no owners | Not built. Borders have to find their readers, so each batch would change every node's view |
| **Pull:** shards keep their owners, and any core borrows any awake tile | Chosen. A loan touches no log and no view, so no fault can make it lose anything |

## The design

1. **A program says what a round of a tile will take** (`Program::effort`), without reading. The runner asks while it seals the round before. Sleeping tiles never reach the solver's process, and input is announced 1.5 s ahead for just the tiles that read.
2. **Territories.** A node's tiles are divided into ranges, for itself and for each helper. Whoever runs out takes the upper half of the range with the most work left. Ranges last from round to round, so a tile returns to the node that has decoded it. Loans can thus be small and still compact.
3. **A helper asks before it runs out,** and announces the borrowed input with its next task.
4. **Lifelines.** A lender remembers whom it has refused, and offers them its next work itself.
5. **A shard that sleeps needs no thread.** Before, its empty borders waited behind the node's dear tiles, and its neighbours on other nodes waited for them.

`--watershed --nodes 100 --side 51200`, which gives each node as much as the run on 400 did:

| | Times the ideal | Input read |
|---|---|---|
| No loans | 4.22 | 1.51 |
| Loans of up to 1 s, and 500 ms in hand | 1.57 | 2.12 |
| Loans of up to 200 ms | 1.33 | 2.11 |
| The same, while shards also move by their pace from round 4 | 1.38 | 2.11 |
| The same with no moves, and only the frontier round lent | 1.38 | 2.07 |
| Loans of 200 ms, 200 ms in hand, no moves | 1.27 | 2.09 |

The ideal there is only 14 s, of which starting and twelve barriers take three. With 27 nodes and 86 s it is 1.05.

## What failed

**Lending ahead in a long job.** `--hard` went from 1.27 and 1.35 times the ideal, for two seeds, to 2.27 and 2.33. Shards moved 600 to 900 times, where they had moved about 60 times.
We first blamed the guessed time of a lent tile, and had helpers report the real one: 1.87 and 2.07. Guessing a tile's cost from its shard's last rounds made it worse, at 1.87 against 1.56.
Without moves it was 1.76 and 1.36. So the two remedies disturb each other. Now a shard is *steady* from round 16, or from round 4 if its program does not foretell. Before that it is lent in any round and never moved.
After that it may move, and is lent only at the frontier. That gives 1.25 and 1.38.

**Own tiles before borrowed ones.** A helper whose own bay woke up sat on its loan until that was called in, which stalled a round for 1.8 s. A loan now has its turn once the work that the helper had before it is done.

**A deadline that any contact renewed.** A helper a thousand times too slow kept asking, and held a tile for 38 s. Only results extend the deadline now. And it is never more than 8 s away: the fault simulator's wild guesses had stalled a job for eight minutes.

**Lending a tile again at once.** In fault seed 32000100921 a helper handed a tile back and asked for more in one packet, 500 times a second, so its owner never saw it waiting. A helper that hands tiles back now gets none for a tenth of a second.

**Ranges of any size.** Twelve workers and three core nodes on a real watershed of 12288 x 12288 read it 10.6 times. A tile of 256 touches four chunks, so a range of a few tiles costs more to fetch than to solve.
We made a new range have 16 tiles that read, or 600 ms of work. The same job then read it 8.6 times, which is still far too much.
Both runs shared 32 cores with a load of 120 and 240, which makes a tile or two seem like 600 ms. Counting requests on one node showed another cause: round 0, which reads nothing, announced every tile, and so fetched the whole stretch of a node before any of it was lent. It no longer does; the gain was not measured. 
In the simulator that rule took the trial above from 1.29 times the ideal to 1.53, and saved only 3% of the reads. So the limit is now 200 ms, about what four chunks take to fetch and decode. That value was not measured.

## Shards by their real bytes

A whole shard has to fit in memory, and shards were sized for the worst data: some megabytes a tile, where a usual one has 33 kB. The 430 gigapixels of the target would have made a quarter of a million shards, and a terapixel made 424,000.

| Option | |
|---|---|
| Spill, save and replay each tile's state by itself | The true cure, and not built. It changes the entries, their folding and the restore |
| Count the worst shard once, and not for every copy in transit | It would still set aside half of each node |
| **Size for the worst data up to 32,768 shards, and beyond that by usual bytes** | Chosen. Nothing changes for a job of up to some 40 gigapixels |

A shard of a larger job is allowed four times its usual bytes, and one worst tile. If it takes more, its node has less for its cache, and its states are replayed instead of saved.
If it takes a third of the node, the job fails and names a `--shards` that gives it more room. So memory stays a true limit, but for such a job it is checked, and no longer known beforehand.

## A small job beside a huge one

- Every commit went to every node, which then reported back. Now a worker hears at once only of the jobs that it works on, unless it has clients. The rest comes with its heartbeat.
- Reports were spaced by the size of the cluster. Now they are spaced by the number of nodes that have news.
- Nodes were ranked by all their shards, so a newcomer got every brief job. Brief and long jobs are now counted apart.
- A job of a thousand tiles had a thousand shards on 400 nodes, each of which read its rim. It now has 64.

These were found by reading, and were not measured one by one.

## Fetches that waited for nothing

In seed 233279 of [the promise checks](the-promise-checks.md), fetches of results that no fault had touched got no answer in 6 s. A node decodes four windows at a time, two for each user, and paints one piece for each thread.
A fetch of a lost result kept its turn for the 12 s in which it waited for the outputs, even if its client had gone. Such a fetch now gives way after half a second if another waits, and its client asks again.

## What is left

[Dealing and handing over](dealing-and-handing-over.md) later took the place of most loans, and ended the failure of outgrown shards.

- A shard that sleeps still sends each neighbour an empty message in each round. With at most about 80 shards to a node, that is some hundreds of small messages.
- A shard's round is saved only once its neighbours' borders have come. So a worker that dies late in round 1 loses the shards along the edge of its stretch, even those that it finished early.
- States still cross the pipe to the solver's process twice a round. Labeling now keeps almost none, and the pipe took 2% of its time. Learning and marginals were not measured.
- A newcomer owns shards only once another node dies or is slow. Until then it lives on loans.
