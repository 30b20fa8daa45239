# R60, R61. A job that failed at a hole in its records lost what lay beyond the hole

**How it showed.** In the attack that found [R58](R58-R59-records-apart-from-their-header.md), once segments stayed unreadable for a minute or more.
A recovery missed the only node with a finished job, whose input was gone. The node returned with a hole in the job's ledger, so the job was recovered at an early round, and failed there.
When the segment could be read again, the job stayed failed, or was done without a result. That happened in about one of twenty random cases.

**R60. The rounds beyond the hole were dropped.** They were deleted from the disk when a rival took the job's id, or when the job was archived. They did not reach a displaced job if they returned together with its header.
And if it was the rival's segment that returned, the rival replaced a job that no leader had seen yet.
Now they stay on disk and go to the displaced job, and a mirror displaces the job that its own disk replaces.

**R61. The logs beyond the hole were dropped.** The failed job's logs were folded into results of the early round, or the leader had them discarded.
Now a node does neither for a failed job from before the last recovery, while it has a segment that it has been unable to read ever since (`World::may_have_stopped_early`). [R62](R62-a-hole-on-a-full-disk.md) has since made that stricter.

**The tests.** `a_job_that_fails_beside_an_unreadable_segment_is_done_once_that_returns` in the simulator tries every segment. `a_displaced_job_gets_the_rounds_beyond_a_hole` and `a_rival_that_returns_from_the_disk_displaces_the_job_in_the_mirror` are in `crates/protocol`.

**The cost.** Such a failed job is not archived while that node is one of its replicas, so its logs keep their room until the segment returns or the job is forgotten.
