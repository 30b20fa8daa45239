# K63. A longer lifetime under an old key was accepted and ignored

**How it showed.** A tester of the operator's tools repeated a submission with the same `--key` and `--forget-after 1y`. It was accepted without a word, and the result was deleted after the first submission's short lifetime.

**The cause.** A repeated submission is compared with the job by its model and its output only.

**The fix.** A request that itself asks for a longer lifetime than its job has is refused, with both figures. A node's default is not compared, since it may differ between a request and its honest repeat. So a repeat that names no lifetime finds the job with the one that it has, which `status` shows.

**The test.** `test_a_key_does_not_pass_off_a_short_lived_job_for_one_that_is_kept_longer` in `tests/cluster/test_team.py`.

**The cost.** None.
