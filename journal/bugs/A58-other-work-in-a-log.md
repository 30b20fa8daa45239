# A58. A recovery dropped a job that only a log had, if other work had its key

**How it showed.** A node's log of etcd has a confirmed job, and its mirror has a different job under the same key, which ranks higher. After a recovery the log's job was gone. On any other disk it would have been [displaced](A23-two-jobs-under-one-key.md).

**The cause.** [A37](A37-a-rival-that-only-a-log-has.md) displaced the mirror's job if the log's won, and did nothing in the opposite case.

**The fix.** That of [A56](A56-a-longer-ledger-in-a-log.md). Only a log that is [outdated](A29-a-round-that-was-never-committed.md) still has its losing rivals dropped, since the newer log has all that were committed.

**The test.** `a_job_in_a_log_is_displaced_and_not_dropped_if_other_work_has_its_key` in the simulator.

**The cost.** A different job that was logged and never committed now makes the confirmed job's id refused whichever of the two ranks higher, unless a newer log survives. The refusal names the new ids.
