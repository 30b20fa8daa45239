# A42. A stopped job that is not archived yet can lose its result in a merge

This is what remained of [A32](A32-a-longer-ledger-without-its-outputs.md).

**How it shows.** A job is cancelled at round 2, and its input changes. Before it is archived, a node that a recovery has missed brings round 4, but not all of its outputs.
The longer ledger wins, the nodes drop their logs of round 2, and round 4 cannot be recomputed. The fetch says so, and gives nothing wrong, but a confirmed result is gone.
In the simulator this happened if the node came within five seconds of the cancel, with the same submission or a new one. Archiving also waits while fewer machines are up than there are replicas.

**The cause.** Only an archived ledger got a spare, since a spare inherited only stored results, and this job still has logs.

**The fix.** Every job that has ended gets a spare when its results give way, archived or not.

- The leader writes into the ledger with how many rounds the job ended (`final_rounds`), and only a ledger of just that length gets a spare. A mirror that takes a longer ledger in pieces is longer than that, so it asks for no further ones.
- The merge reads the node's whole ledger for the spare, as it does a rival's. If the leader's own ledger gives way, that gets one too, since no mirror may have its end yet.
- Nodes copy the job's logs to the spare's id, as they do [those of a displaced job](R50-the-logs-of-a-displaced-job.md). Until that copy is on disk, a node that knows of the spare neither folds the log nor drops it as surplus. If the longer ledger is archived, the log stays as an orphan.

From there on the spare is checked, repaired and archived like any job that has ended, and it goes when A32's does.

**The tests.** In the simulator, `a_stopped_job_that_is_not_archived_yet_keeps_its_result_too` has the same and a new submission, a longer ledger that is archived or not, and power cuts during the merge. Then the other side's outputs come, or the job is forgotten, and nothing of the spare may be left.
In `a_stopped_job_that_is_not_archived_yet_keeps_no_spare_beside_a_whole_result` they come at once, and in `a_stopped_job_keeps_its_result_though_no_mirror_has_the_stop` only etcd knows of the cancel. `a_ledger_that_takes_a_longer_one_in_pieces_needs_only_one_spare` is a unit test. No test with real nodes has this case.

Sweeps of 12,000 seeds during this work had two failures, and both seeds fail without this fix too. Seed 20270105442287 was [A52](A52-a-round-that-only-the-last-log-has.md). Seed 20270105420226 was [R53](R53-a-log-on-a-flaky-disk.md): the only survivor of a disaster had a flaky disk, which never gave all nine entries of a log in one try. With that fix switched on at any of four moments in the failing run, the seed passes.

**The cost.** One more number in a ledger's fate and version, which changes the formats on disk and on the wire. A second copy of the logs until the spare is archived, and the spare's missing shards are recomputed.
After a recovery, the logs that a stopped job no longer needs are freed one message from the leader later.
