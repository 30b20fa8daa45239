# S36. Connections that were slow to close

**How it showed.** On a busy machine, a node that was sent 8,500 silent connections held 7,193 of them open at once, where it allows about 1,500. `test_greed.py` failed by chance in this way.

**The cause.** For each new connection the node aborted the task of the oldest idle one. An aborted task keeps its socket until it is next run, and the loop that accepts could be run far more often.

**The fix.** The node accepts no further connection until a task has ended.

**The test.** `test_one_users_stalled_requests_and_a_strangers_connections_keep_nobody_out`, which is unchanged. It shows the bug only under load.

**The cost.** None was seen.
