# AC3. A detached job publishes its confidence from a map that is no longer shared

**Found by** a tester who attacked the fixes of the cluster.

**Kind:** security, a rest of OP8. Not a regression, but the sentence is new.
**Promise:** security.md: "After `unshare`, the jobs that others have submitted on it go on, but give no guide and no confidence."

**Steps.** Ada shares a map. Bob runs `label map.tif ... -o labels.tif --confidence sure.tif --detach`. While his job is still at its first rounds, Ada's job is unshared.
**Expected:** no `sure.tif`.
**Came:** the job ends `done`. The node opens Ada's map after the withdrawal, and publishes `sure.tif` as Bob's own output.

**Cause.** `check_may_open_model` is only in three HTTP handlers, and passes for whoever sees all jobs. The publisher's painting is not checked on behalf of the job's owner.

**Fix.** Before it writes a confidence or a trust map, the publisher makes the same check on behalf of the job's owner. All outputs share one commit, so the publication fails as a whole, and says that the result can still be fetched.

**Cost.** A job also fails so if the map's own job has been forgotten meanwhile, which is AC2. The check is made once in each attempt, so a withdrawal does not stop a confidence that is being painted.

**Test.** `test_a_detached_job_publishes_no_confidence_after_unshare`.
