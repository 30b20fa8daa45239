# A77. The simulator's check demanded an old disk's cancel, though a survivor's log of etcd has the job as done

A sweep of the simulator found it. The fault was in the check, and is that of [A76](A76-a-check-that-reads-only-mirrors.md). In this seed the engine's answer is true.

**How it showed.** Seed 20280343517 ends with "Durability: Cancelled became Done".

1. By 42 s a job is cancelled at round 1. At 51 s all four nodes lose their disks.
2. At 147 s the cluster is recovered without the job. It is submitted again, and at 177 s is confirmed as done after round 9.
3. At 205 s every node but n1 loses its disk, and n1 then loses a file. At 215 s n0 returns on a disk from before the first loss.
4. At 245 s the cluster is recovered on n0, n1 and n2. It answers that the job is done, as clients were last told.

**The cause.** The survivors' disks were listed at the last recovery. The mirror and the log of n0 have the job as cancelled at round 1. The mirror of n1 has no job, but its log of etcd has this one as done at round 9.
The engine keeps the submission that went further, as [A19](A19-two-sides-of-a-recovery.md) says. `expect_what_survivors_hold` reads only the mirrors, and so demands the cancel.

The seed did not fail before the changes of A53 to A60. It fails just the same without `drop_returned_ends`, so that is not the cause. Its course on the earlier build was not compared.

**The fix.** See A76. The log's end may replace the cancel only until the job's status is confirmed after the recovery. It costs nothing.

**The test.** `an_end_in_a_survivors_log_may_replace_an_old_cancel` runs that seed.

**Three more seeds.** A later sweep of a build without that fix failed these. With only the check corrected, each takes the same course and passes.

- In 20290165084 and 20290179325 an old disk's mirror has a cancel at round 0, and a survivor's log has a later submission as done, as clients were last told.
- In 20290161460 the recovery's own leader fails the job at round 1, and then merges in a log that has it as done at round 2. No client is shown that failure. A disk is wiped meanwhile, so the check reads the mirrors again, and demanded it.
  It would still do so if the wipe came before the end was committed, which took a few milliseconds there.
