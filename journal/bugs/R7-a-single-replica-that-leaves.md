# R7 and K7. With one replica, a node could never leave

**How it showed.** With `--replicas 1`, `cluster leave` never returned and said nothing, if any job had its logs on that node. A full disk held a shard in the same way.

**The cause.** The node with the best copy always stays a replica, as the source for the others. With one replica that left no place for a successor.

**The fix.** A shard whose replicas are all unfit gets a fit one beside them, until that has caught up. With one replica it may be on the same machine. `cluster leave` says every 20 s what it waits for.

**Tests.** `test_a_node_can_leave_while_a_job_has_its_logs_there` in `tests/cluster/test_leaving.py`.

**The cost.** Such a shard has two copies for a while.
