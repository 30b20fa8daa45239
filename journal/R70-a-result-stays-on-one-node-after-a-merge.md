# R70. After a merge, a finished job's result can stay on one node, which then cannot leave

**This bug is open.**

**How it showed.** Seed 20280243731, at de7594ff: "Progress: n4 never leaves". A job was done, but not archived yet. A recovery missed n4, the last node with its result.
The job was submitted again, failed at round 0 because its input had changed, and was archived. Then n4 came back, and was to leave. The merge made the job done again, and clients got the right outputs from n4.
But no other node ever got a copy. The check is right, and so is n4 in staying. Nothing was lost, but the result would go with that one disk.

**The cause**, from the seed's messages and the code. We have not confirmed the first step with a staged test.

1. While the merge is under way, the leader sends n4 the second submission's ledger, which is archived. `Replica::reconcile` then strikes n4's copy from its list of logs. The result stays on disk.
2. The first submission wins, and its ledger comes back, not archived. Nothing puts the result back on that list.
3. For a job that is not archived, the leader counts only the copies on that list. So n4 is no replica, and the three new replicas ask each other for the shard for ever.
4. The merged job has the second submission's failure, so the shard is not recomputed. Without replicas it is never archived, and only an archived job's results are copied as such.

**A fix to try.** When a ledger needs logs again, `reconcile` should list each result of its run as a copy, as a node does when it starts. For that reason a restart of the node should mend it. We have tried neither: the seed was found too late to test a change to the merge.
