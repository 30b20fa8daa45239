# A24. A merge could end a job's lifetime early

**How it showed.** By reading. A job that had just ended could count as days old once a missing node had come back, and with `--forget-after` it would be forgotten too soon.

**The cause.** After a recovery the cluster's clock starts from the latest end of a job that the survivors know. A merge set it forward to the other side's clock, and the jobs that had ended meanwhile aged by the difference.

**The fix.** The leader's key keeps what the clock showed at the end of the last recovery or merge, and no lifetime counts from before that.

**Test.** `a_merge_makes_no_job_older_than_it_is`.

**The cost.** Lifetimes start again after a recovery or a merge, so jobs are kept longer. The format of the leader's key has changed.
