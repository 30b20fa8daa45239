# A28. After a merge, nodes could run a job on its rival's model

**How it showed.** By reading, and then with six real nodes. Each side of a recovery runs a different job under one key, and the models have one shape. After the merge, the nodes of one side computed the remaining job's tiles with the other job's model. In the run that we saw, the digests differed and the job failed, as if its input had changed.

**The cause.** A node kept its open programs by the job's id alone.

**The fix.** It keeps the [header's fingerprint](A23-two-jobs-under-one-key.md) with each program, and opens it again if that has changed.

**Test.** `test_two_jobs_that_run_under_one_key_each_keep_their_own_model_when_the_sides_meet`.

**The cost.** None.
