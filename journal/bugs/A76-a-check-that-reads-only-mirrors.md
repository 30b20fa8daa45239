# A76. The simulator's check of a recovery overlooked an end that only a survivor's log of etcd has

A sweep of the simulator found it. The fault was in the check, and in this seed the engine's answer is true.

**How it showed.** Seed 20280339810 ends with "Durability: Failed(Changed(…)) became Done". It did so before the fix of A53 too.

1. At 3 s a job is confirmed as done after round 1. At 51 s its input changes.
2. At 55 s the cluster is recovered on disks that lack the job. It is submitted again, and fails at round 0.
3. At 68 s n6, back on an old disk, brings the job as done. The leader merges that in, as [A19](A19-two-sides-of-a-recovery.md) allows, and clients are shown it.
4. The voter n4 is cut off just after the merge, and goes on showing the failure, unconfirmed.
5. At 90 s the cluster is recovered on n4 alone. It answers that the job is done.

**The cause.** The survivor's disk was listed at the last recovery. Its mirror has the job as failed at round 0, and a log of etcd on it has the job as done at round 1.
A recovery keeps all that any survivor holds, so done is right. But `expect_what_survivors_hold` reads only the mirrors, and so demands the failure, which the cluster had replaced 20 s before.
The check allows a stopped job another end only if a node that the recovery missed has brought it.

**The fix.** A stop may also give way to an end in a survivor's log of etcd, but only if that log's own etcd has committed the job in that very state and round. The simulator knows that, although no node does.
So an end that was never committed is still no excuse, as [A53](A53-a-cancel-in-another-mirror.md) demands. This also fixes [A77](A77-an-old-cancel-beside-a-log-that-has-the-job-done.md).

A reviewer of that change found it too lenient. The excuse lasted until the next recovery at least, so the cluster could have confirmed the cancel and later shown the log's end, which the old check forbade.
Those ends now have a list of their own, `Known::logged_ends`, which is emptied at the job's first confirmed status after the recovery. A watcher's update counts only if it shows an end, since it may be behind.

**The tests.** `an_end_in_a_survivors_log_may_replace_a_failure` runs the seed, and `a_committed_end_in_a_survivors_log_replaces_a_cancel` needs none. In `an_end_that_was_never_committed_is_no_excuse_for_replacing_a_cancel` the check still objects.
So it does in `an_end_in_a_survivors_log_is_no_excuse_once_the_cancel_is_confirmed`, which fails if the list is not emptied.
When we made the engine take every log at its word (`Ledger::refutes` always false), the new check failed that test with "Cancelled became Done", and those of A52 and A53 too.

**The cost.** None. The engine is unchanged.
