# S49. Dry runs through many nodes still came to the leader all at once

**How it showed.** The page on [S44](S44-dry-runs-that-deposed-the-leader.md) admitted it, by reading. Each node passes on two dry runs of a user, so hundreds of nodes would bring the leader the burst that deposed it there.
With six nodes, we saw the leader answer several of one user's dry runs for each commit. We did not run hundreds.

**The cause.** The leader answered all the requests that a commit had confirmed in one go.

**The fix.** After each commit it answers one dry run for each user, and four in all. It also gives at most four lists of all jobs to other nodes. The rest wait for the next commit, which it begins at once.

**The test.** `test_budget.py::test_dry_runs_through_many_nodes_keep_the_leader_no_busier_than_through_one`. The limit on lists has no test of its own.

**The cost.** A burst of dry runs or lists takes more of etcd's transactions, and so more time.
