# K62. An operator's repeated `forget` took another user's job

**How it showed.** A tester of the operator's tools gave a user and the operator each a job named `test`. The operator's `seamline forget test` forgot their own. The same command again forgot the user's, and exited with 0.

**The cause.** A name or a key is looked for among the caller's jobs, and then among everybody's. The first command had removed the job that hid the other.

**The fix.** `forget` finds another user's job only by its id, in the program and in Python. The refusal names the id and the owner. `cancel` is unchanged, since a cancelled job stays and goes on hiding the others.

**The test.** `test_an_operator_who_repeats_forget_takes_no_other_users_job` in `tests/cluster/test_team.py`.

**The cost.** An operator can no longer forget another user's job by its name or key.
