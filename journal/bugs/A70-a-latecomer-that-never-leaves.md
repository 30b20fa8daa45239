# A70. A node that a recovery has missed never finishes leaving

**How it showed.** In seed 20280243731, one of 55,000. After several recoveries a job fails on its changed input. A node that is asked to leave then returns with another submission of that job, which is done.
The two are merged, and clients fetch the result. But the node has not left seven minutes later.

**The cause.** The node holds the result's only copy, so it is right to stay, and the check is right too. Nothing is lost, but the result would go with that one disk.
The seed fails in the same way before [A53](A53-a-cancel-in-another-mirror.md). We saw the messages and the node's final state. The rest is read from the code.

1. While the merge is under way, the leader sends the node the failed submission's ledger, which is archived. `Replica::reconcile` then strikes the node's copy from its list of logs. The result stays on disk.
2. The finished submission wins, and its ledger comes back, not archived. Nothing puts the result back on that list.
3. For a job that is not archived, the leader counts only the copies on that list. So the node is no replica, and the three new replicas ask each other for the shard for ever.
4. The merged job has the other submission's failure, so the shard is not recomputed. Without full replicas it is never archived, and only an archived job's results are copied as such.

**The fix.** When a ledger needs logs, `reconcile` reads each result of its run that goes further than the node's listed copy, and lists it again, as a node does when it starts.
The leader then counts that copy, and the replicas get the shard from it.

**The cost.** One read of each such result, after a merge has undone a job's archiving. No format changes.

**The test.** `a_node_that_brings_the_result_of_a_failed_rival_can_leave` runs that seed. No staged test shows the bug, so a change of the protocol that takes the seed another way would leave the fix untested.
