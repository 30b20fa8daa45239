# AC3. A detached job publishes its confidence from a map that is no longer shared

**Found by** a tester who attacked the fixes of the cluster. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_access.py`.

**Kind:** security, a rest of OP8. Not a regression, but the sentence is new.
**Promise:** security.md: "After `unshare`, the jobs that others have submitted on it go on, but give no guide and no confidence."

**Steps.** Ada shares a map. Bob runs `label map.tif ... -o labels.tif --confidence sure.tif --detach`. While his job is still at its first rounds, Ada's job is unshared.
**Expected:** no `sure.tif`.
**Came:** the job ends `done`. The node opens Ada's map after the withdrawal, and publishes `sure.tif` as Bob's own output.

**Cause.** `check_may_open_model` is only in three HTTP handlers, and passes for whoever sees all jobs. The publisher's painting is not checked on behalf of the job's owner.
**Proposed fix.** Have the publisher check as the owner before it paints a confidence. Or else say that a confidence which was ordered with the job is still written.
