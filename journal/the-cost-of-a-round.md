# The cost of a round
<!-- The cluster: States as a cache, records as patches, and what a sleeping shard still costs -->

**The problem.** On a quarter of the survey with weather, round 1 took 153 s on 64 machines, and the 72 later rounds took 400 s,
although at most a sixth of the tiles were awake in them. The whole survey was refused for want of disk. At `--tolerance 0.0001`
the mosaic sent 72 times the bytes of the default. We blamed the sleeping shards, each of which sent, synced and reported an entry
in every round.

## What the bytes were
Before building anything we wrote out every step of two jobs, at e69bd85. These are megabytes, before replication.

| | Outputs | Borders | All states, once |
|---|---|---|---|
| The survey at 8192 x 4096, round 1 | 2.5 | 2.0 | 39 |
| Its 35 later rounds, as they were logged | 5.6 | 17.4 | 30 to 49 |
| Without the borders that had not changed at all | | 14.6 | |
| **Without what each value shares with the last at its two ends** | **0.27** | **9.3** | |
| With zstd, and the last value as its dictionary | 0.30 | 9.4 | |
| `mosaic:4096x4096` at 0.0001, all rounds, as they were logged | 3.3 | 4.7 | 432 |
| Without the shared ends | 2.2 | 3.2 | |

So our guess was wrong. One snapshot of the states outweighs all the records of a job, on the mosaic fifty times over. In the
simulator a node with sleeping shards spent 0.3% of its core in the protocol.

## States are a cache
A shard used to log its states once in 32 rounds, from round 8 on, even if it had slept since round 1. Now only the rounds in
which it worked count, and it needs 32 of those. The others share the replay of a dead node's shards, so a cluster of 32 nodes or
more waits for 128, which a labeling job seldom reaches. In learning every round counts, since old directives do not last, and the first
snapshots come after a quarter of that period. It had kept the period of 32 at first, and 96 real machines then sent 72 GB in 40
rounds, for 1.7 GB of borders.

The price is paid after a power cut, when every node replays at once. At the very end of the small survey that would be about
two fifths of the job's computing: all later rounds, and round 1 of the tiles that keep a state. Deciding by the time that a replay
would take is not possible, since [an entry must not depend on who made it](what-a-saved-round-consists-of.md).

With the snapshots gone, the tight mosaic still sent 7.5 times the default's bytes. Tiles that are lent in round 1 leave without a
state and came back with 1.7 MB each. The limit on the bytes of a loan now covers its way back too.

## Records are patches
An entry holds each border and output as what lies between the ends that it shares with the last one. That needs no knowledge
of the program, and zstd does no better. A replica that serves old borders must now read its log from the start, but it does so
only for a neighbour that has lost every copy.

## Sleeping shards
| Option | |
|---|---|
| Nothing at all: a runner tells the leader that a shard slept, and the ledger lists each round's awake shards | Not built. Without that list, an old copy could not be told from that of a sleeping shard. But it is 7 KB a round for 55,594 shards and goes to every mirror, so on 1,000 nodes the leader would send more than the reports that it saves. Repair, recovery and the simulator's audit of disks would all have to change |
| One message and one frame for all of a node's sleeping shards | Not built. A frame that many logs share has to outlive each of them |
| **An entry stands for the empty rounds before it, and a *quiet* entry for the sleep so far** | Built |

A quiet entry is sent only when the frontier comes within a quarter of the window of what the replicas have, and it replaces the
last one. So a sleep of any length leaves one small entry or none, a fetch reads only the rounds in which the shard worked, and
replicas do not poll for a shard that sleeps ahead of the frontier. What is saved still means what it did: a majority of disks can
resume every shard from that round.

**This is less than was asked.** A sleeping shard far ahead of the frontier is heard of about once in a dozen rounds. One that lies
near a working shard cannot run ahead, since it does not know whether it will be woken, and it still costs a quiet entry a round
and an empty message to each neighbour. Those are the null messages of any simulation without a barrier (Chandy and Misra 1979).
With `seamline-sim time --nodes 40 --side 50000 --rounds 40 --weather --tile-micros 60000`, where working tiles are everywhere,
the time (104 s, 1.04 times the ideal) and the leader's traffic are what they were.

## Measured
Bytes between eight local nodes, from `wire_bytes`. The survey has seed 7731, and the mosaic seed 5.

| Megabytes | Before (e69bd85) | After |
|---|---|---|
| `mosaic:8192x8192` | 20 | 20 |
| The same at `--tolerance 0.0001`, which now takes three rounds | 297 | **70**, twice: 3.5 times the default, against a bar of 8 |
| The survey at 8192 x 4096 | 264 | 97 |

With this log, 99 one-core machines saved the whole survey in about 640 s: 239 s for round 1, and 400 s for 87 later rounds. That was one run.

## What a huge job cost a small one
Beside a job of 10,526 shards, two functions led the profile of the protocol's thread. Every report sorted all of a node's
shards by a key that it computed anew in each comparison, and every tick took each shard out of four indices and put it back. A
load is now kept for 30 µs a shard, and only a shard that has changed is indexed again. We have not measured the small job since.

## Empty rounds on 1,000 nodes
`benches/empty_rounds.py` on a quiet server with 32 cores. The bar is 0.25 s, and **it is missed**. Each line is one cluster.

| | Seconds a round | A node's processor time for a round |
|---|---|---|
| 37c60ea | 2.86 | Over 70 ms |
| Keys exchanged with X25519, not P-384 (17c5292) | The first job had not ended 130 s after `cluster up` began | |
| And solvers at niceness 0, not 19 (bd605ef, with that flag changed) | 0.34, 0.41 | 14 ms |
| And idle nodes batching (1769d92, with that flag changed; from `benches/thousand_nodes.py`) | 0.42, and 0.39 through kills | |

The first profile showed P-384 again. We had changed the certificates to P-256 long ago, but the library also prefers P-384 for the key
exchange. Mending that did not help, so the handshakes were a symptom.

**The slowdown after 86ae27c is the niceness of 19**, which 0b14af6 gave to the solvers of a crowd. Every round waits for every node's
solver, and on a full host such a thread hardly runs: with 120 nodes on a busy machine, 67 solvers were runnable and had a fourteenth of
a core between them. As we read it, the nodes that wait then ask again and open new connections, at full priority.

At niceness 0 the host was still full, with about 900 threads waiting for the disk. So an idle node of a large cluster now batches its
packets and syncs for half the time between two of its reports, and the thread that watches a node's memory looks less often while
there is room. As the last line shows, that gained nothing.

A crowd's solvers now run at niceness 0. In that last run every job ended with the right bits, also when the leader and 20 more were
killed, and no voter was removed. The price is that 49 live nodes were taken for dead during the first mosaic, and one in the next job.

## The main job on more machines
These figures are **simulated**: `seamline-sim time --nodes N --rounds 1 --tile-micros 34000`, one seed. The time of a tile was chosen so
that 99 machines take the 239 s that round 1 of the real survey took. So only the line for 64 is a check, and a loose one.

| Nodes | Seconds | Times the ideal | The leader sends, MB | Real runs of the mosaic |
|---|---|---|---|---|
| 64 | 376 | 1.03 | 32 | 332 and 431 s, on earlier builds |
| 100 | 240 | 1.03 | 28 | |
| 400 | 60 | 1.02 | 45 | |
| 1,000 | 25 | 1.05 | 99 | |
| 3,000 | 10.4 | 1.34 | 280 | |

10,000 nodes were not simulated. Every node has the whole view, so 3,000 already take 10 GB, and the need grows with the square. The
work would take 2.3 s there. But the leader sends each node a view with all the others, which by extrapolation is a gigabyte or more,
and already takes in nearly 10,000 packets a second. We expect 10,000 nodes to be no faster than 3,000 until views go down the tree too.
The simulator charges for packets, and not for the leader's own computing, for bandwidth, or for reading the input.
