# A tiny job's worst wait
<!-- The cluster: What a tiny job waits for when a node dies, freezes or is cut off -->

**The problem.** Beside a big job, a tiny one should wait at most 2 s for a killed leader, and 6 s for a silent one or a cut. `benches/tiny_waits.py` submits one every half second to three core nodes with a store. That takes 100 ms for a request, and 2 s for one in a hundred.

Each cell is the whole time of the slowest of 26 jobs, in one run on a machine with a load of 40 to 70. Undisturbed, a job takes 0.7 s, so its wait is that much less.

| Fault | Before | After |
|---|---|---|
| None | 4.4 | 1.3 |
| The leader is killed | 4.9 | 2.0 |
| The leader is frozen | 5.3 | 6.0 |
| Another node is frozen | 2.8 | 1.0 |
| The leader is cut off | 12.6 | 6.6 |
| Another node is cut off | 13.1 | 5.4 |
| One link to the leader is cut | 10.6 | 6.4 |
| One link from the leader is cut | 19.3 | **9.7** |
| One link between the others is cut | 2.8 | 1.4 |

**I had expected the election to be the cost of a killed leader.** But the run without any fault was nearly as bad. Every commit waits for a write of the arbiter, and every round for a pack and a page, so one late write held up all jobs for 2 s. Only reads of ranges were hedged. Now the cluster's other reads are too, and its writes of up to a megabyte. All of those had to bear a repeat already. That change alone makes the rows without a cut.

**A node that is cut off held its clients for 12 s,** since it cannot tell a cut from a change of leader. Its client can: it pings that node twice a second anyway, and now leaves if, twice in a row, another node's leader hears twice as many nodes. One look is not enough, since after a change of leader one node finds the new one a moment before another, and to leave would begin a long submission again.

To shorten the failure timeout of 4 s would gain on every row with silence, but takes living nodes for dead on a busy machine.

## What is left
- If only the leader's packets to one node are lost, that node's member of etcd may go stale too. It sees the leader's key stand still, and takes over. The old leader then cannot reach the new one, and its clients wait for a second timeout.
- The standstills of 32 and 36 s that one check of the promises saw, under constant turnover and after a lost quorum, were not looked into.
