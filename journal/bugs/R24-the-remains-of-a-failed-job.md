# R24. A node with the remains of a failed job never left

**How it showed.** The simulator found it, once it demanded that a leaving node leaves. A job lost some shards, and failed when they were recomputed from a changed input. A node that held part of a log then waited for ever.

**The cause.** A copy may go once all replicas are complete, and these could never be.

**The fix.** The replicas of a failed job are complete when they have all that is left. A log that lacks its beginning does not hold a node up either.

**Test.** `a_node_with_the_remains_of_a_failed_job_can_leave`, in the simulator.

**The cost.** None.
