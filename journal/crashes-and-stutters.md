# Crashes and stutters
<!-- The cluster: How a dead or stuttering node is noticed sooner, and why the tiles of clouds are not lent -->

**The problem.** A crash of a worker or of the leader stalled a job for 4 to 5 s, since silence was the only sign of death. And a node that ran a tenth of the time slowed a job of
short rounds up to threefold. It was never silent for 4 s, and its shards' pace is the lesser of two measurements precisely so that a freeze does not count.

## A crash: believe a refusal
| Option | Why not, or why |
|---|---|
| A shorter timeout | Freezes of 2 s must be ridden out, so it cannot go below about 3 s |
| Give a node up when its stream breaks | Streams also break for a slow link or a missed ping |
| **When a stream breaks, connect again, and give the node up if that is refused** | Built. Only a machine with nobody listening refuses |

The same sign serves three times: the leader ends a worker's session, a follower claims the lead, and etcd's leader removes a voter. None of them is needed for safety, so a
firewall that refuses connections to a living node costs only time. The simulator has such firewalls. A follower believes a refusal only from a leader with which it has a session, so two
nodes that refuse each other cannot take turns for ever. Copies are still not taken for lost until 4 s have passed, since the node may be restarting.

**What failed.** We first connected again after the usual 100 ms. A node that was restarted at once was listening by then, and the stall was 4.3 s as before. And two tests failed when jobs no longer
stalled, because dead voters still took 3 s to be removed. That is why etcd's leader believes refusals too.

Silence is weaker evidence than we had taken it for. Among a thousand nodes a voter's node can be too busy with handshakes to answer a greeting, while its member is well. So the member itself is asked
before it is removed.

## A stutter: let the node tell
From outside, a node that stutters looks like one with hard tiles, and [moving shards away from hard tiles](stragglers.md) makes them wander.

| Option | Why not, or why |
|---|---|
| Count its late heartbeats | Stops of 90 ms never make one late, and nobody hears the leader's |
| Count every round in its pace | A single freeze would move shards. And one shard left on the node still costs every round a cycle |
| Compare a task's processor time with its wall time | A node without shards has no tasks, so it could never be cleared |
| **The node measures how late its own timers ring** | Built. It does not depend on the data, and works for the leader and for an idle node |

The driver reports how long it overslept, which leaves out time that it spent working. The leader holds each node's recent total against the others', and sets one flag in the view. Placement,
lending, the choice of a replica to read from, the lead and the vote in etcd all go by that flag. Ticks come at random intervals, since a tick of 100 ms falls in step with a cycle of 100 ms and is never late.

In the simulator, with `time --nodes 8 --side 4096 --tile-micros 2000 --rounds 450 --stutter CYCLE`, the job takes 33.5 s undisturbed. Beyond the loss of a core:

| Cycle | 0.1 s | 0.5 s | 2.5 s |
|---|---|---|---|
| A worker | 1.02 | 1.03 | 1.12 |
| The leader | 1.03 | 1.04 | 1.13 |

With real processes on a quiet server, `benches/stutter.py --side 384 --rounds 800` at 340699f took 22.6 s undisturbed, in one run. The bar is 1.25, for a job of 30 s.

| Cycle | 0.1 s | 0.5 s | 2.5 s |
|---|---|---|---|
| A worker, whose member leads etcd | 1.15 | 1.18 | **1.36** |
| The leader | 1.12 | 1.10 | **1.26** |

A node could report its second stop only after that stop, 4.75 s in. Since then the leader also counts a report that is overdue, and at most a quarter of the nodes, or eight, can be said to stutter.
At 37fbe20, on a job of 26.1 s, cycles of 2.5 s cost 1.21 as a worker and **1.26** as the leader, in one run.

**A false alarm that was dear.** In the full survey with every machine frozen for 2 s once in 100 s, five nodes had two freezes close together, and each was said to stutter for about 3 s. Their shards moved and
replayed round 1, and one round took 121 s instead of 3. We had reckoned such a move at a few rounds. Now a job leaves its shards where they are until the stutter has lasted a twelfth of the job's age, or 15 s.
The age stands in for the cost of replay, which the leader knows for only a few shards. That run has not been repeated, and nor have the figures above.

## A thousand nodes
At 340699f, `benches/thousand_nodes.py` brought them up in 21 s with one leader and no voter removed. Its first job then did not end within 140 s, and we had not kept the logs.

The simulator showed a possible cause, with `time --nodes 1000 --side 24576 --tile-micros 600000 --crowding 8`. The leader sent placement to 256 KiB worth of nodes in each turn, and a leader whose time goes to
heartbeats has two turns a second. Round 0 was still unfinished after 130 s, and it crawled in the same way before the changes above. A leader now makes up for as many as 16 missed turns, and that job takes 25 s.

**That did not mend the real run, and the bar is missed.** At 37fbe20 the nodes came up in 28 s, again with no voter removed. The mosaic was running and had saved no round after 95 s. The logs rule out our other guess:
no node was said to stutter, none was taken for dead, and the leader stayed. The leader takes over half a core when idle, so a profile of it during that job is the next step. We do not know which commit
since 0b14af6 brought this on, and the jobs through kills were never reached.

## Clouds and seas
We expected to lend the tiles of flat areas. A trace of the survey at 8192 x 8192 ruled that out. After round 1, a fifth of the tiles work for about 1 ms a round on a state of 400 kB, and in
the dearest rounds for 24 to 70 ms on 780 to 1,500 kB. Sending them takes longer than advancing them. So balance has to come from where shards lie. This is the busiest of 100 nodes over the mean,
for the work after round 1 at full size, computed from that trace:

| A node's 32 shards | The survey | Clouds of about 10 tiles' radius | A sea in the western fifth |
|---|---|---|---|
| One stretch, as today | 1.04 | 2.76 | 5.25 |
| Four stretches | 1.05 | 2.11 | 2.62 |
| Dealt out one by one | 1.11 | 1.49 | 1.31 |

The survey's weather repeats every 2,048 pixels, so it is even already. Real weather is not, and then shards move. We tried two ways to do better, in the simulator on 16 nodes, as multiples of the ideal:

| | `--side 24576 --rounds 50 --weather` | `--side 24576 --rounds 28 --weather --coast` | `--side 3584 --rounds 60 --freezes` |
|---|---|---|---|
| **As today** | 1.04 | 1.29 | 1.22 |
| Allow a move whose replay is repaid in as many rounds as have passed, 16 at most | 1.04 | 1.39 | 1.22 |
| The same, always 16 | 1.04 | 1.57 | 1.22 |
| Deal shards out one by one | 1.07 | **1.07** | 1.30 |

Moving sooner only replays more. Dealing wins clearly on a coast, but loses on the survey and under freezes, since no shard is then far from a frozen neighbour. It also sends every seam between
shards over the network, which the simulator does not charge for. We kept the stretches. Dealing is the thing to try, on real machines, if real seas prove costly: it is one `sort` less in `choose_runners`.
