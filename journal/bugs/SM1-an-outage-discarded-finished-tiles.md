# SM1. An outage threw away finished tiles

**Who found it.** A tester of the main job under faults, on 128 nodes of separate machines.

**How it showed.** After the store had refused everything for 45 s, the job solved tiles for 160 s without getting further. On one machine, a round of 576 tiles took 692 to 953 after an outage of 8 to 25 s, though no node had died. The idle fleet in that run was [KN16](KN16-one-node-took-all-shards.md).

**The cause.** There were two. A task that could not read its input restarted its whole shard from the log. And one failed read made the leader move all of a node's shards, to nodes that were about to fail too. When none was left, it cleared every slot.

**The fix.** A failed task's tiles go back into their queue, since the task only had copies. Each node reports the time that it has spent on unsealed rounds. If that is over a second in a long job, the node keeps its shards while it cannot read, also through a pause (`scheduler::outages`). It loses them in two cases.

- Others do better. Most nodes can still read after 3 s, or one still finishes tiles after 12 s. Only nodes count that have been able to read for 12 s, so the first to return from an outage takes nothing.
- The wait has been ten times as long as the work, or ten minutes. So a job whose input is gone for good does give its memory back.

Meanwhile the node's unbegun shards are handed to nodes that run out. That keeps those busy, and lets an able minority show that it can read.

We first thought of taking any other node's lack of an error as proof. But idle nodes never fail, and nodes that have read ahead fail late. A fixed grace did not do either: it is too short for an outage, or too long for one sick node.

**The tests.** In the simulator's `outages`: an outage discards no finished tiles, and hosts that cannot read for good soon lose their work to those that can.

**What it cost.** The begun shards of a node that alone cannot read move 3 s later than before. We first had 12 s there, which broke the promise that a hung node's work moves within 20 s. So the nodes that an outage strikes over 3 s before most others still lose their work. A paused job may hold its memory for up to ten minutes.
