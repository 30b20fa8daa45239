# RC10. A repeat confirmed an upload that the store lacked

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** While the store throttled an upload, its command was ended and repeated. The repeat exited with 0 at once, and the loss of the disks then lost the upload.

**The cause.** The repeat named the model by its path, and was answered with the job that its key found. Only answers to submissions with blobs waited for the store.

**The fix.** The answer that finds a job by its key waits for that job's blobs too, so no way to a job is left that skips the wait.

**Test.** `test_a_repeat_confirms_its_job_only_once_the_store_has_the_upload` in `tests/cluster/test_repeated_steps.py`.

**The cost.** While the store lacks a job's upload, any request with its key waits, even one that will be refused. No message changes its form.
