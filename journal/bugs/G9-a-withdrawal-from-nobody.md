# G9: a withdrawal from nobody

**Found by** a tester of access and load.

**How it showed.** `unshare JOB Bob` exited with 0, and `bob` still saw the job.

**Cause.** Only the names to be added were checked.

**Fix.** A name to be removed must be a user's, or one that the job is or was shared with. The latter keeps the command safe to repeat for a reader who has been revoked.

**Test.** `test_a_withdrawal_from_nobody_is_refused`. **Cost.** None.
