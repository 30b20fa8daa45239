# TC1. A job that ended before its upload was in the store was confirmed without it

**Who found it.** A tester of the core.

**How it showed.** The store throttled the upload for over 12 s. The client asked again, found the job done, and exited with 0. After the loss of all disks, no confidence could be fetched.

**The cause.** The answer was held back only for a job that had not ended. But one that is done still needs its upload, for a confidence and to make a lost result again.

**The fix.** It is held back unless the job has failed or was cancelled, or has nothing that the store keeps.

**Test.** `test_a_job_that_is_done_is_confirmed_only_once_the_store_has_its_upload`.

**The cost.** The repeat of a job that is done waits while the store lacks its upload.

**The fix's own bug.** The simulator then failed on four seeds. If all disks were lost before the upload had reached the store, a job that was done could never be confirmed, and its client waited for good. Such a job is now confirmed once no node has sent the missing blob in four tries. **So a part is open:** if the upload's holders are merely out of reach then, the job is confirmed while only their disks have its upload. A full fix would have the client upload again, which takes a new refusal.
