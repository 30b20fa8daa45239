# A100. A round that a recovery has lost can return after its copies were deleted

A sweep of the simulator found it. [A19](A19-two-sides-of-a-recovery.md) had admitted one form of it, without a test.

**How it shows.** Seed 20290120995, on an earlier build, ends with "round 8 was shown, but shard 1 is only on m5".

1. At 17 s a cut opens, and round 8 is confirmed on the leader's side. The three replicas of shard 1 have that round, and end up on the other side. One loses its disk.
2. At 23 s the cluster is recovered on that other side. No mirror there has round 8, so the job is recovered at round 7, and says so. It is cancelled at 29 s.
3. At 35 s it is rewound, since that side lacks another shard. The new run ends at round 7, and the old run's logs are deleted, round 8 among them.
4. At 52 s the cut heals. The merge takes the longer ledger, and the job is shown as cancelled at round 8. No disk has that round of shards 1 and 2.

**The cause.** When a job has ended, its logs give way to its result. Rounds beyond its end go with them, since nobody on that side knows that one was confirmed. Archiving does that as well as a rewind.

**What holds.** No answer is wrong. The longer round is made again, with the same bits. If the input has changed too, its outputs are lost, and the shorter result [stays as a spare](A42-a-stopped-job-that-is-not-archived.md), which the refusal names.

**What was tried.** One change, which failed and is not in the engine. A node was to keep any log that goes further than a job which was recovered and then stopped.
Such a log was set aside on disk when it gave way to the result, was to become a copy again if a longer ledger came, and otherwise went when the job was forgotten.

With it, both tests below ended as before: the check still found round 3 of shard 0 on no disk. A third test changed the input before the other node returned, and after ten minutes some shard had no copy of round 3.
So the outputs were still lost. There was time for only one build, and the reason was not found. The attempt does not show that no fix is possible.

**What is left to try.**

- Find out whether that log is never set aside, or is dropped later. The simulator's audit of a disk would also have to see such a log, since it lets a result hide the entries of the same run.
- Cover the seed's rewind, which the change did not. There the log is of a run that has been replaced, so it would have to be copied to the new run, as a spare's logs are. A node that leaves would have to hand it over too.
- Or archive no such job while a machine is missing. Its logs would then stay for as long as that machine may return, which has no limit.
- Or have a merge hide the longer ledger until its round is saved again. That takes the confirmed round back if the input has changed.

**The tests.** `a_round_that_a_latecomer_brings_back_still_has_the_survivors_copies` in the simulator is expected to fail. `a_round_that_a_latecomer_brings_back_is_recomputed_or_leaves_a_spare` shows what holds.
The simulator's check is unchanged, so a sweep can meet this again. One seed in 100,000 did.

**Closed since,** by [replacing the merge with an import](../importing-after-a-recovery.md).
