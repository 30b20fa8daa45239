# KN16. After an outage, one node took all shards and kept them

**Who found it.** It showed in [the main job on a thousand cores](../the-main-job-on-a-thousand-cores.md). Testers then repeated it with six nodes on one machine, and on 128 nodes, where an outage of 45 s cost 335 s.

**How it showed.** The input came back after a pause. The first node that could read it got all 4,096 shards, and its peers had none for minutes.

**The cause.** Placement only fills vacancies, so whoever is first gets everything. That would do no harm if shards moved on at once. But a node offered only shards that were loaded and queued, and the leader ignored any node with even one shard that was starting. A node loads only as many logs at a time as would fit in its memory for the worst data, and each takes two requests. So it was "starting" for minutes.

**The options.**

| Option | Verdict |
|---|---|
| Deal again when a loading node has over four times its share. This was an unmerged patch | It takes begun shards too, skips capped jobs, and by arithmetic leaves 42 of 125 nodes with all the work when they return one by one. The patch is deleted |
| Wait for more nodes before placing | No wait is right for all outages, and it does nothing for workers that come minutes later |
| Hold the hand-over to one invariant | Chosen |

**The fix.** The invariant is that no able node lacks work while another holds an unbegun shard that it would finish later.

- A shard that waits for its log is unbegun, and costs nothing to move. The node reports it with a guess: the load, its recent time to restore a shard, and in round 1 the shard's data at its own speed.
- A node that is starting may give. It may not take, since it does not know all its work yet.
- A shard moves if the taker would finish it sooner, even if it is far more than the fleet's mean. Before, a slow node in a large fleet handed nothing over.
- A giver whose last shards cannot move no longer hides the next giver.

The last two were leads from reading the code. They follow from the invariant, and have no test of their own yet.

**The test.** The simulator's `outages::a_fleet_that_returns_from_an_outage_one_by_one_is_soon_all_at_work` has 48 hosts and 2,048 shards. The input is away for 45 s, with or without the store. One host returns 6 s before the others.

| | Hosts at work, 15 to 35 s after the last has returned | Time |
|---|---|---|
| Calm | | 98 s |
| Before | 4 to 21 | |
| After | 48 | 160 s, of which 57 s are the outage |

**What it cost.** While a node holds a whole job unloaded, its report may have 30 kB more. A shard that has just been handed over may be handed on before its log has come, which wastes that read.

**What is left.** A node that is alone for long enough loads all shards whose round is finished, and keeps those. Jobs that were planned as brief, and learning, have no hand-over within a round.
