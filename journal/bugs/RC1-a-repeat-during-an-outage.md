# RC1. A repeat during an outage undid later updates

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** While only a node that had missed the job answered, its command was repeated. When the others came back, it put the uncorrected map over the corrected one, and exited with 0.

**The cause.** Whether to look at OUT at all was decided by a list of jobs, and the client settled for an unconfirmed list after 12 s.

**The fix.** [The log remembers its answers](../a-log-remembers-its-answers.md), and every keyed command asks it, whatever the cluster lists. So does a node that publishes a keyed job. The one list that is still needed, to find an update's first plan, must be confirmed. On a cluster that lacks the job, an update is planned anew, and is refused if its key has written the map before and it would undo pins or [replace a later map](AO2-a-repeated-update-on-another-cluster.md).

**Test.** `test_a_repeat_is_known_although_the_cluster_does_not_list_its_job` in `tests/cluster/test_repeated_steps.py`. It uses a second cluster, which lacks the job without any waiting.

**The cost.** An ordinary keyed command no longer lists the jobs. A keyed update waits for a leader before it opens its input.
