# A55. A recovery lost a cancel, when a node's log of etcd had a second submission of the job

**How it showed.** In seed 20270856128 a job was cancelled, and all nodes but one lost their disks. After a recovery without that node, the same job was submitted again.
The node came back, and its member of etcd took the new submission. Before a leader had merged in its mirror, the cluster was recovered again. The job then ran, though a survivor had it as cancelled.

**The cause.** At a recovery a node adds its log of etcd to its mirror, which has one ledger under each id. A [rival](A23-two-jobs-under-one-key.md) of the same work replaced the mirror's ledger, and did not take over its outcome, as it does at the leader.

**The fix.** It now takes over the cancel, the failure and the publication there too.

**The test.** The seed, in `seeds_that_once_failed_pass`. No test with real nodes has this case.

**Since then.** This path had further gaps, and the leader now decides in its place ([A56](A56-a-longer-ledger-in-a-log.md)).

**The cost.** None. No format changes.
