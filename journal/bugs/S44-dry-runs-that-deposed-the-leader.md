# S44. A burst of dry runs deposed the leader

**How it showed.** One user sent 400 dry runs of `mosaic:200000x200000` to three nodes of 256 MiB. Nothing was saved for seven seconds, and the leader was replaced. The user could repeat that at will.

**The cause.** To say how many nodes a job needs, the leader plans it for clusters of up to 10,000 nodes. It did so for all the waiting requests in one go, and sent no heartbeat meanwhile. Only dry runs with large descriptions took turns.

**The fix.** Every dry run takes one of its node's four turns for large questions, of which one user gets two. It keeps the turn until the leader has answered, even if its client has gone.

**The test.** `test_budget.py::test_a_burst_of_dry_runs_never_keeps_the_leader_busy_for_long`. Without the fix the leader answers the 400 in 6 or 7 commits, and with it in at least 200.

**The cost.** In such a burst, a dry run that has waited 10 s gets 503, and the program asks again.

The turns are each node's own. [S49](S49-dry-runs-through-many-nodes.md) adds a limit at the leader.
