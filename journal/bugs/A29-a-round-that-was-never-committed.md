# A29. A round that was never committed lengthened a cancelled job

**How it showed.** Etcd's leader logs round 3 and dies. The others cancel the job at round 2, and confirm that. A later recovery reads the dead leader's log, and the job is "cancelled at round 3", though there never were two sides.
Until [A22's fix](A22-cancelled-on-one-side.md) that took a job which was not archived yet. After it, it took any.

**The cause.** A recovery reads every entry of each survivor's log, since a member need not know that its last entries were committed. It could not tell them from entries that a later leader had overwritten.

**The fix.** The node that recovers asks the survivors in which Raft term their logs end, and the new identity names the latest. A leader of that term had every earlier commit. So a node whose log ends in an earlier term takes from it no more of an unstopped job than its own mirror has.
It still takes jobs that its mirror lacks, cancels, summaries and users.

**Tests.** `a_round_that_was_never_committed_does_not_lengthen_a_cancelled_job` in the simulator, with and without archiving, and `test_a_recovery_tells_an_outdated_log_from_the_newest` with real nodes.

**What remained.** If no voter that saw the cancel survived, and only a mirror had the cancel, the round still counted. That was [A52](A52-a-round-that-only-the-last-log-has.md) and [A53](A53-a-cancel-in-another-mirror.md).

**The cost.** The identity has a new field, on the wire and on disk. If the newest log then turns out to be unreadable, or its own last term committed nothing, rounds that only the older log had are made again.
