# R50. A displaced job lost its logs, and with its input gone, its result

**How it showed.** A job ends, and its client is told so. Before its logs have become results, a recovery misses the nodes that have them, and its key goes to other work. When a node returns, the job is [displaced](A23-two-jobs-under-one-key.md) and recomputed.
If the input was gone by then, the result was lost. So were the saved rounds of a job that was still running.

**The cause.** Only results were given the new id. A node took the logs for those of an earlier run of the job that had the id now, and deleted them.

**The fix.** In a cluster that has ever been recovered, a log of another submission or of a forgotten job is an *orphan* (`log/replica/orphans.rs`). A node copies it to the displaced job's id, where the leader checks it as it does any copy that returns.
An orphan goes once that copy is on disk, or once the node knows every job and none may need it.

**The tests.** In the simulator, `a_displaced_job_keeps_its_logs` has a rival that runs, is archived or is forgotten, and a node that stays, leaves, is restarted or cannot read its files at first. `a_displaced_job_that_cannot_go_on_keeps_its_saved_rounds` has a job that had not ended, and `a_displaced_job_keeps_the_parts_of_its_logs_that_can_be_read` has logs with holes.

**The cost.** After a recovery, `forget` frees a log's disk one message from the leader later.
