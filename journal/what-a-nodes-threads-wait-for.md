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
