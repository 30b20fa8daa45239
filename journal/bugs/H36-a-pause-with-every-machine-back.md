# H36. After a majority of the voters stopped and one lost its disk, the cluster waited for the operator

**Found by** [the check of the promises](../the-promise-checks.md).

**How it showed.** All machines lost power, and one voter of five came back on an empty disk. Every machine was up and in touch, and the cluster stayed paused until `cluster recover`, which lost nothing. Under `amnesia`, with seed 717923, it was enough that three voters of five were killed.

**Cause.** It is [the price of A3 and A4](A3-A4-every-voters-log.md): nobody starts until every voter has shown a log.

**Fix.** It has two parts.

- [One emptied voter of four or five](../recovering-without-an-emptied-voter.md) is done without, since the other logs then have every commit.
- With a store the logs do not matter. Once every voter's node has answered for 15 to 20 s and too few members run, any core node recovers the cluster from the backup. The arbiter stops any other side, so that is safe whatever the disks hold. The wait for every voter only keeps a minority from deposing a cluster that works.

**A wrong guess.** This page used to say that no fix was possible, since the other disks may be old copies. A second reader saw that a store tells the two cases apart.

**What no fix can reach.** Without a store, take one empty voter of three, or two of five. A commit may then have had only one other copy, and that disk may be old. A living node can see that all have answered, which disks are empty, and that it has itself forgotten nothing, and `recoverable_log` uses all three. It cannot see what a majority without it has committed. So the pause stays, and names the machine and the command.

**Tests.** `test_after_a_power_cut_that_empties_one_disk_of_five_the_cluster_needs_no_operator` in `tests/cluster/test_cold_start.py`, and `test_a_power_cut_that_empties_two_disks_of_three_needs_no_operator` in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** Such a restart changes the cluster's identity, as any recovery does.

**A later review,** by a fixer of recoveries, found no evidence that `recoverable_log` leaves unused. A steady voter does not help with three: the other two may have committed without it. But the rest is a choice, and no impossibility. To go on would lose a commit only if a second disk were an old copy, which is the fault of [A18](A18-a-majority-goes-back.md). There nothing shows it. Here one disk is known to have been replaced, so the pause stays.
