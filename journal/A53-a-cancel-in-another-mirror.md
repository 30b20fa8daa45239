# A53. A round that was never committed lengthens a job whose cancel only other nodes remember (open)

This is what remains of [A29](A29-a-round-that-was-never-committed.md) and [A52](A52-a-round-that-only-the-last-log-has.md).

**How it shows.** Etcd's leader logs round 3 and dies. The others cancel the job at round 2, and then lose their logs of etcd, but not their mirrors. After the recovery the job is cancelled at round 3.

**The cause.** A node judges its log by its own mirror, and by the other survivors' logs. Here neither knows of the cancel. The leader then takes the longer ledger for that of another side of a recovery.

**What was tried.** Nothing yet. An offer would have to say that its last rounds come only from a log, and of which etcd. The leader could then leave them out if a mirror has a stop from that same etcd.

**The test.** `a_round_that_was_never_committed_does_not_lengthen_a_job_that_other_mirrors_have_as_cancelled` in the simulator, which is expected to fail.
