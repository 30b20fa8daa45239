# A101. The simulator's check took the bytes of a discarded result for a copy

A sweep of the simulator found it. The fault was in the check, and is a sibling of [R29](R29-the-bytes-of-a-surplus-result.md).

**How it showed.** Seed 20290101398, on an earlier build, ends with "outputs are said to be lost, and nodes have them all".

1. At 42 s a job fails on a changed input. Partitions keep it from being archived until 266 s.
2. At 240 s the leader orders n8 to discard its copy of shard 5, whose result the other disks have on five machines. The node obeys, but the segment stays for its other contents.
3. At 273 s eight of twelve disks are wiped, with every copy of that result. After a recovery the client is told that outputs are lost.

**The cause.** `check_lost` counted the bytes on n8. R29 excuses a result that was rightly removed, but knew only the order that is given for an archived job. Until then a result goes by the order to discard a log.

**The fix.** `Packet::surplus`, which only the simulator calls, names both kinds of order. R29's four conditions are unchanged: the simulator saw the order, the other disks then had the result on as many machines as there are replicas, the node has not written it since, and it no longer counts it.
So a copy that a node overlooks, removes unasked, or removes on a wrong order still fails the check, unless it had earlier been given an order for that shard which it rightly ignored. With only the check changed, the seed takes the same course on its build, and passes.

**The test.** `only_a_discarded_copy_is_no_proof_against_a_loss_before_a_job_is_archived` shows that of four copies just the discarded one is excused.

**The cost.** None. The engine is unchanged.
