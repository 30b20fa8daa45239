# K3: earlier jobs and a store that is added (partly open)

**Found by** a tester of stores and workers.

**How it showed.** An uploaded job was done, the cluster was given a store, all nodes but one were lost, and it was recovered. The job was listed as done, and could not be fetched.

**Cause.** `Plan.store` is fixed when a job is admitted. Nothing of an earlier job but its ledger went to the store.

**Fix.** The uploads of all jobs are now copied, so a lost result is computed again while its input stands. **Still open:** the rounds and results of earlier jobs stay on the core nodes' disks, and are lost with those if the input has changed. The likeliest fix is for the leader to have each archived shard's holder put its result under `result_path`, and then to commit a field of the job's state that takes the place of `Plan.store`. That was not tried, for want of time.

**Test.** `test_an_earlier_jobs_upload_reaches_a_store_that_is_added` in `tests/cluster/test_faults_of_the_store.py`. `test_an_earlier_jobs_result_reaches_a_store_that_is_added` there is expected to fail.

**Cost.** After its start, each core node lists the folder of each job with an upload once.
