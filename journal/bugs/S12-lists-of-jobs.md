# S12. A viewer filled the leader by listing jobs

**How it showed.** Asking for 5,000 jobs and hanging up, again and again, took a leader of 256 MiB to 700 MiB.

**The cause.** A list was built before anything was charged for it, and a client that hung up got its share back while its question lived on.

**The fix.** Lists, metrics and large submissions take one of four turns, which is held until the protocol has answered. A list keeps only each job's JSON.

**The test.** `test_budget.py::test_a_viewer_who_asks_for_all_jobs_and_hangs_up_fills_no_node`.

**The cost.** A user's third list at one time waits for the first two.
