# K62. An operator's repeated `forget` took another user's job

**How it showed.** A tester of the operator's tools gave a user and the operator each a job named `test`. The operator's `seamline forget test` forgot their own. The same command again forgot the user's, and exited with 0.

**The cause.** A name or a key is looked for among the caller's jobs, and then among everybody's. The first command had removed the job that hid the other.

**The fix.** `cancel` and `forget` take another user's job only by its id. The refusal names the id and the owner.
The first fix left out `cancel`, and missed that Python's `Client.job` turns a name into an id before either is called. A tester of the fix found both.

**The test.** `test_an_operator_who_repeats_forget_takes_no_other_users_job` in `tests/cluster/test_team.py`, and `test_another_users_job_is_ended_only_by_its_id` in `tests/python/test_calls.py`.

**The cost.** An operator can no longer cancel or forget another user's job by its name or key.
