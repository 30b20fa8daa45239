# A70. A node that a recovery has missed never finishes leaving

**This is open.**

**How it showed.** In seed 20280243731, one of 55,000. After several recoveries a job fails on its changed input. A node that is asked to leave then returns with another submission of that job, which is done.
The two are merged, and clients fetch the result. But the node has not left seven minutes later.

**The cause.** The node holds the result's only copy, so it is right to stay, and the check is right too. Nothing is lost, but the result would go with that one disk.
The seed fails in the same way before [A53](A53-a-cancel-in-another-mirror.md). We saw the messages and the node's final state. The rest is read from the code.

1. While the merge is under way, the leader sends the node the failed submission's ledger, which is archived. `Replica::reconcile` then strikes the node's copy from its list of logs. The result stays on disk.
2. The finished submission wins, and its ledger comes back, not archived. Nothing puts the result back on that list.
3. For a job that is not archived, the leader counts only the copies on that list. So the node is no replica, and the three new replicas ask each other for the shard for ever.
4. The merged job has the other submission's failure, so the shard is not recomputed. Without full replicas it is never archived, and only an archived job's results are copied as such.

**A fix to try.** When a ledger needs logs again, `reconcile` should list each result of its run as a copy, as a node does when it starts. For that reason a restart of the node should mend it. The seed was found too late to try either.

**The test.** `a_node_that_brings_the_result_of_a_failed_rival_can_leave` runs that seed, and is expected to fail.
