# R77. A job that was paused or cancelled at a hole lost what lay beyond the hole

It was found by looking for siblings of [R65](R65-a-segment-that-returns-as-its-node-leaves.md).

**How it showed.** As in [R62](R62-a-hole-on-a-full-disk.md), a recovery missed the only node with a finished job, and that node returned with unreadable segments. But the input was only out of reach, so the job paused at an early round and did not fail.
If the node then left, or its disk filled up, or somebody cancelled the job, the job had no result when the segments returned.

**The causes.**

1. The rules of [R61](R60-R61-a-job-that-fails-at-a-hole.md) and R62 covered only jobs that had failed. The node discarded the beginning of a paused job's log, and folded a cancelled job's log into a result of the early round.
2. If the hole was at round 0, the job could be rewound. Once it was cancelled, the empty new run counted as having caught up, and the logs of the old run were dropped. [R63](R63-a-rewind-with-nothing-to-reach.md) had left that case out.

**The fix.**

1. While a node has a segment that it has not read since a recovery, it obeys no order to discard a log of a job from before that recovery, whatever state the job is in. It keeps the rounds and logs of a cancelled job as it does those of a failed one (`World::may_have_stopped_early`).
2. A job that ends without a saved round gives up its rewind.

**The tests.** `a_node_keeps_the_logs_of_a_paused_job_beside_an_unreadable_segment` and `a_job_that_is_cancelled_beside_an_unreadable_segment_is_done_once_that_returns`, in the simulator.

**The cost.** Such a node keeps its surplus logs of older jobs until the segment returns or they are forgotten, even if its disk is full. A cancelled job is not archived while that node is one of its replicas. No format changes.
