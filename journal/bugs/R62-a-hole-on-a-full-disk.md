# R62. A job that fails at a hole is archived there, if the disk with the hole is also full

**How it showed.** In two of 1,000 random cases after the fix of [R61](R60-R61-a-job-that-fails-at-a-hole.md), a finished job had no result in the end. In both, the disk with the unreadable segment also failed its writes for a while.
Trying every segment in turn showed the same loss if that node was down for a minute, or was asked to leave.

**The cause.** R61 relied on that node being a replica, so that the job could not be archived without it. A node that cannot write, is down or leaves loses its place. Then four things went wrong.

1. The summary of the early round took the place of the rounds that the later ones follow on from.
2. As soon as the segment had returned, the node obeyed an order to discard its log, before it had added the returned entries and told the leader of them.
3. If the early round's result had been copied to the node, the longer log was dropped together with that result.
4. A node that was leaving discarded the log at once.

**The fix.**

1. While it has a segment that it has not read, the mirror keeps the rounds that it found on disk of each unfinished or failed job, even beside a summary (`may_go_further`).
2. A node that stays obeys no order to discard the log of a failed job from before the last recovery. The log goes when the job is archived or forgotten.
3. A result that is too short takes only itself away.
4. A node that leaves keeps such a log while it has an unread segment, or has yet to copy entries to it. It can still leave, and says as before that its disk may be needed.

**What it did not cover.** A node that was leaving obeyed an order that was on its way in the very moment that the segment returned ([R65](R65-a-segment-that-returns-as-its-node-leaves.md)), and jobs that were paused or cancelled were left out ([R77](R77-a-job-that-pauses-at-a-hole.md)). Both are fixed.

**The tests.** `a_job_that_fails_beside_an_unreadable_segment_of_a_full_disk_is_done_once_that_returns`, `the_result_of_an_early_round_takes_no_longer_log_with_it` and `a_node_that_leaves_keeps_the_logs_beyond_an_unreadable_segment`, in the simulator.

**The cost.** Those rounds keep their memory and disk until the segment returns or the job is forgotten. A failed job from before a recovery may keep a log too many until it is archived or forgotten. No format has changed.
