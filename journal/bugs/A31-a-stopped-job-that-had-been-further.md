# A31. After a recovery, a stopped job did not say that it may have been further

**How it showed.** In seed 20270214093 one recovery lost a cancelled job, which was submitted again and finished at round 35. The next recovery found only a disk from before the first, and said "cancelled at round 3" without `recovered_at`.
One recovery is enough if its only log has a cancel that was never committed, while the others had gone on.

**The cause.** Only unfinished jobs were marked. But unlike the end of a job that is done, a cancel or a failure can be overtaken.

**The fix.** A cancelled or failed job is marked too if only a log of etcd says that it has stopped, or if an operator's recovery is not the first since the job was submitted.

**Tests.** `a_cancelled_job_that_an_earlier_recovery_may_have_taken_further_says_so`, `a_job_whose_cancel_was_never_committed_says_that_it_may_have_been_further`, and that seed.

**The cost.** A second `cluster recover` lists the older cancelled and failed jobs as uncertain, though most are not. No survivor can tell which.
