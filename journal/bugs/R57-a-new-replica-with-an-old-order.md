# R57. A job was archived on a new replica that had yet to obey an order to discard

**How it showed.** In an attack on [R52](R52-archived-on-discarded-results.md), with one replica, a finished job lost its result though no disk lost a byte.
A node with a surplus result was told to discard it, and froze for three seconds before it heard. Meanwhile the replica's disk filled, so the frozen node got its place.

**The cause.** R52 counts only the results of a shard's replicas, and that node was one again. The job was archived, the former replica dropped its log, and the node woke and obeyed the old order.

**The fix.** A replica's result counts only once that node has reported under a view with the job's present slots. From then on it ignores any order to discard, and its report says whether it has obeyed one.

**The test.** `no_job_is_archived_on_a_new_replica_that_may_yet_discard_its_result`, in the simulator.

**The cost.** After a change of slots, archiving may wait for one more heartbeat.
