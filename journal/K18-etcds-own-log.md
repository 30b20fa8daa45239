# K18. etcd's own log is outside the budget

**How it shows.** 150 jobs with descriptions of 950 KB, each forgotten at once, took etcd to 273 MiB in half a minute. The node stayed at 44 MiB.

**The cause.** etcd holds its last 5,000 to 15,000 log entries in memory, whatever their size, and whatever has been deleted since.

**Why it is open.** etcd 3.4 has no setting for the 5,000. So the leader would have to pace large submissions by the bytes of its recent writes, or descriptions would have to leave etcd. Neither has been tried.

**The test.** `test_budget.py::test_large_jobs_that_are_forgotten_at_once_leave_nothing_in_etcds_memory`, which is expected to fail.
