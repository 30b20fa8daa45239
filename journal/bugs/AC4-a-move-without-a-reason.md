# AC4. A job that could not move into a store did not name the store

**Found by** a tester who attacked the fixes of the cluster. The fix of OP10 had caused it.

**How it showed.** A store was added that refused the logs. The job said that it waited for a round to be decided and saved.

**Cause.** The reasons for a standstill knew nothing of the move.

**Fix.** The job now says that it waits for its logs to move into the store. It does not yet give the store's last error. It costs nothing.

**Test.** `test_a_job_that_cannot_move_into_the_store_says_so`.
