# A56. A longer ledger in a node's own log took a stopped job's result away

**How it showed.** It was found by reading the fix of [A55](A55-a-cancel-lost-to-a-second-submission.md), and then staged. A node's mirror has a job as cancelled at round 2, and its log of etcd has round 4 from the other side of a recovery.
At the next recovery the job got no [spare](A32-a-longer-ledger-without-its-outputs.md). With the input changed and the outputs of round 4 gone, no result was left.

**The cause.** A node merged its log into its mirror by rules of its own, which had only some of the leader's. [A57](A57-a-losing-rival-in-a-log.md) and [A58](A58-other-work-in-a-log.md) have the same cause.

**The fix.** Those rules are deleted, among them the fixes of [A37](A37-a-rival-that-only-a-log-has.md) and A55. A ledger in a log that conflicts with the mirror's is [held back](A53-a-cancel-in-another-mirror.md), and the leader reads it as it would another node's.
They conflict if they are rivals, or if either would need a spare beside the other. A page of marks conflicts if it names a rival.

**The test.** `a_stopped_job_keeps_its_result_though_a_log_has_a_longer_ledger` in the simulator, with the same and a new submission, and with the log read again after a power cut.
A37's unit test used a log to put the confirmed job into the mirror. That job is now an archived one, since another would be held back.

**The cost.** None beyond that of A53.
