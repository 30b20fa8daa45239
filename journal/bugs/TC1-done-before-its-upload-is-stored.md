# TC1. A job that ended before its upload was in the store was confirmed without it

**Who found it.** A tester of the core.

**How it showed.** The store throttled the upload for over 12 s. The client asked again, found the job done, and exited with 0. After the loss of all disks, no confidence could be fetched.

**The cause.** The answer was held back only for a job that had not ended. But one that is done still needs its upload, for a confidence and to make a lost result again.

**The fix.** It is held back unless the job has failed or was cancelled, or has nothing that the store keeps.

**Test.** `test_a_job_that_is_done_is_confirmed_only_once_the_store_has_its_upload`.

**The cost.** The repeat of a job that is done waits while the store lacks its upload.
