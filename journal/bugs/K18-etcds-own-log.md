# K18. etcd's own log was outside the budget

**How it showed.** 150 jobs with descriptions of 950 KB, each forgotten at once, took etcd to 273 MiB in half a minute. The node stayed at 44 MiB.

**The cause.** etcd holds its last 5,000 to 15,000 log entries in memory, whatever their size, and whatever has been deleted since. etcd 3.4 has no setting for the 5,000.

**The fix.** The leader's node counts the bytes of as many entries as a member keeps (`etcd::raft_log`). They may take a twentieth of its `--memory`, and 8 MiB in any case.
At three quarters of that it pushes them out, with entries that change nothing and make no revision. A submission of over 16 KiB waits until there is room for it. No other request waits.
etcd's collector now lets the heap grow by a quarter, where the default is to double it. On a node with less than 1 GiB, a member makes a snapshot every 1,000 entries.

**The test.** `test_budget.py::test_large_jobs_that_are_forgotten_at_once_leave_nothing_in_etcds_memory`.

**The cost.** To empty the log takes 6,000 entries on small nodes, which is about 2 s of a core on each voter, and 15,000 on others. So nodes of 256 MiB take about 12 MB of large descriptions in a few seconds. A submission that waits for over 12 s is told to try again.

**Not covered.** Your own etcd is never padded. A new leader [counts on from the last](K24-a-new-leader-and-etcds-log.md), but goes by its own `--memory`. Rounds, small jobs and changes of the users are counted and pushed out, but are never held back.
