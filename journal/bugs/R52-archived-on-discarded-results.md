# R52. A job was archived on results that were being discarded

**How it showed.** In seed 20270624594 a finished job lost its result, with no disk harmed. A partition had left the results on three nodes, while the other side made three new logs. The three came back over long links just as the job was due to be archived.

**The cause.** The leader told the three to discard their copies, since the shard had other replicas with complete logs. While that order was on its way, it counted their results and archived the job. So the replicas dropped their logs before they had folded them, and the others dropped the results.

**The fix.** A job is archived only once the replicas in its slots have the results. No other node's result counts.

**The tests.** `no_job_is_archived_on_a_result_that_is_being_discarded` in the simulator, and the seed.

**The cost.** After such a return, archiving waits until the replicas have folded their logs.
