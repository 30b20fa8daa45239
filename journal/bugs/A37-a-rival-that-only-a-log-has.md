# A37. A submission that only a log had took a confirmed job out of the mirror

**How it showed.** By reading `Node::salvage`. Etcd's leader logs a submission and its member dies. The others confirm a different job under that key, and that node's mirror gets it. In a later recovery the node reads its old log.
If the submission that was never committed drew the greater nonce, it replaced the confirmed job in the mirror. With no other survivor that knew the job, the job was lost.

**The fix.** A job that loses its id in a salvage is [displaced](A23-two-jobs-under-one-key.md) in the mirror, as the leader would displace it, and the recovery takes both.

**Test.** `a_submission_that_only_a_log_has_takes_no_confirmed_job_out_of_the_mirror`.

**The cost.** None.
