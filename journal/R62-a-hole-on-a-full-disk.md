# R62. A job that fails at a hole is archived there, if the disk with the hole is also full

**This is open.**

**How it showed.** In two of 1,000 random cases after the fix of [R61](R60-R61-a-job-that-fails-at-a-hole.md), a finished job had no result in the end. In both, the disk with the unreadable segment also failed its writes for a while.

**The cause.** R61 relies on that node being a replica, so that the job cannot be archived without it. A node that cannot write, or that leaves, loses its place. The others then fold the logs at the early round, and the summary takes the place of the rounds that the later ones follow on from.
That explains one of the two cases. In the other the job was not archived, and one shard's log was not whole under the new id. Why is not known.

**What a fix needs.** The leader must hear which nodes have unread segments, and keep such a job from retiring. That changes the wire format, and has not been tried. Or else the mirror could keep the rounds of an unfinished job while it has an unread segment, even once that job is archived.

**The test.** `a_job_that_fails_beside_an_unreadable_segment_of_a_full_disk_is_done_once_that_returns`, in the simulator.
