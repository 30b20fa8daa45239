# U503. On Ray, a failed `start` stops the nodes that a recovery needs

**Found by** a tester of clients.

**Kind.** Hang, after an ordinary fault. Nothing is lost, but no result can be reached.

**Promises.** 49 (clients are told which voters are missing), 61 (`cluster recover`) and 69 (on Ray a job outlasts a machine).

**How it shows.** A cluster on Ray is stopped, and one of its three machines does not come back. One of four is enough too. `start` raises "the nodes have not found each other in 35 s; see node.log in their data folders". It names neither the missing voter nor the remedy. `seamline cluster recover team` then fails with "no node of team answers", since `start` has stopped them all.

A recovery does work if it is run from a second shell while `start` is still waiting. python.md does not say so.

**The cause.** In `python/seamline/ray.py`, `start` calls `cluster.stop()` on any failure of `wait`. `wait` reports only the last words of dead nodes, and never why living ones wait.

**Open.** We thought of leaving the nodes running, and did not build it. A `start` that raises returns no handle, so nobody could stop them, and after a loss of all disks they would hold the ports that a new cluster needs. `test_a_stopped_cluster_that_has_lost_a_machine_can_be_recovered` is expected to fail.
