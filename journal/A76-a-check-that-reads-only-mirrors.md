# A76. The simulator's check of a recovery overlooks an end that only a survivor's log of etcd has

**This is open.** The fault is in the check. In this seed the engine's answer is true.

**How it showed.** Seed 20280339810 ends with "Durability: Failed(Changed(…)) became Done". It did so before the fix of A53 too.

1. At 3 s a job is confirmed as done after round 1. At 51 s its input changes.
2. At 55 s the cluster is recovered on disks that lack the job. It is submitted again, and fails at round 0.
3. At 68 s n6, back on an old disk, brings the job as done. The leader merges that in, as [A19](A19-two-sides-of-a-recovery.md) allows, and clients are shown it.
4. The voter n4 is cut off just after the merge, and goes on showing the failure, unconfirmed.
5. At 90 s the cluster is recovered on n4 alone. It answers that the job is done.

**The cause.** The survivor's disk was listed at the last recovery. Its mirror has the job as failed at round 0, and a log of etcd on it has the job as done at round 1.
A recovery keeps all that any survivor holds, so done is right. But `expect_what_survivors_hold` reads only the mirrors, and so demands the failure, which the cluster had replaced 20 s before.
The check allows a stopped job another end only if a node that the recovery missed has brought it.

**Why it is not fixed.** It was found too late to have a change to a check reviewed.

**What to try.** At the end of `expect_what_survivors_hold`, pass each survivor's `jobs_on_disk` to `note_returned_ends`. In a trial, this seed and that of [A77](A77-an-old-cancel-beside-a-log-that-has-the-job-done.md) then ran to their ends without a violation. Nothing else was run with it.
As it stands it would also excuse an end that was never committed, in the log of the very etcd that stopped the job, which A53 forbids. So leave those out, and add a staged test in which the check still objects to one.

**The test.** `an_end_in_a_survivors_log_may_replace_a_failure` runs that seed, and is expected to fail.
