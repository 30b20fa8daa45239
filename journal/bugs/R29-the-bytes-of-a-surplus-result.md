# R29. The simulator took the bytes of a removed result for a copy

**How it showed.** Seed 7310000077: "outputs are said to be lost, and nodes have them all". Eight disks of ten are wiped, and the input has changed.

**The cause** is in the check. At 75 s the leader had n0 remove two results that three other machines held. n0 did, but their segment was mostly wanted and so stayed.
At 137 s the other copies were wiped. `check_lost` read n0's disk, and counted those bytes. A restart of n0 would have found them again, but nothing promises that, since the segment may go at any time.

**The new check** is the old one, but for a copy of which all this is true:

1. The simulator saw a packet order this life of the node to remove it.
2. At that moment the synced bytes of the other readable disks had it on as many machines as there are replicas.
3. The node has not appended it to a file since.
4. The node no longer counts it. An order can become void, and then the copy is still a proof. This is the only place where the node is asked, and its word alone excuses nothing.

So a copy that a node overlooks, removes unasked, or removes on a wrong order still fails the check. No seed, limit or timing has changed, and the bookkeeping throws no dice.

**Tests.** `a_result_that_was_rightly_removed_may_be_called_lost` stages the case, since the seed takes another course whenever the protocol changes. `only_a_surplus_copy_is_no_proof_against_a_loss` shows that of four copies only the surplus one is excused.

**The cost.** None. The protocol has two more functions that only read: `Packet::surplus` and `Node::holds_result`.
