# H40. After a handover, the next leader waited another 20 s for the old one

**How it showed.** In [the check of the promises](../the-promise-checks.md), the outputs' folder hung for the leader alone. It handed over after 15 s, as H13's fix has it do. The next leader took 21 s for two maps whose pieces the nodes store themselves.
Those jobs stood still for 36 s and gave no reason, against promises 14 and 17. Their maps were right.

**The cause.** The new leader gave pieces to the old one, and waited 20 s for them. The old one knew that its storage hung only for the one job that it had probed.

**The fix.** While a call to any output's storage hangs on a node, a piece waits there for 3 s at most. The node then sends its blocks to the publisher, as one that may not write does.
That also covers other nodes for which the folder hangs, if the leader has asked them to probe it.

**The test.** `test_the_next_leader_does_not_wait_for_pieces_from_the_node_whose_output_hangs` in `tests/cluster/test_hangs.py`. It takes several jobs, which is why its first version could not fail.

**The cost.** While one output hangs on a node, the pieces of another whose storage takes over 3 s for a block pass through the publisher.
