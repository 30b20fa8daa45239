# The cost of a round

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
