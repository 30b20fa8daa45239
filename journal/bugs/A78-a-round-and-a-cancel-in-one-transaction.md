# A78. A round that was never committed lengthened a cancelled job, if a cancel was logged with it

It was found by reading the fix of [A53](A53-a-cancel-in-another-mirror.md), and shown in the simulator.

**How it showed.** Etcd's leader logs one transaction with round 3 and a cancel, and dies. The client asks again, and the others cancel the job at round 2. After a recovery that found the old log, the job was cancelled at round 3.

**The cause.** A53 leaves out a log's further rounds only if that log has the job as not stopped. A log with a stop and further rounds can also be right: its etcd may have merged in a longer ledger after the stop.

**The fix.** The note of where a job was stopped tells the two apart. If the ledger has rounds beyond that stop, a merge has followed it, so the stop was committed and the log keeps the note.
Any other stop in a log of the same etcd is in doubt, as before. Such a ledger is now held back and judged like one without a stop (`Version::may_be_uncommitted`).

**The tests.** `a_round_that_was_never_committed_does_not_count_for_having_a_cancel_beside_it` in the simulator. `rounds_that_were_merged_in_after_a_cancel_count_though_only_a_log_has_them` is the opposite case.

**The cost.** A recovery takes one more exchange of messages if only a log has a stopped job's last rounds. No format changes.
