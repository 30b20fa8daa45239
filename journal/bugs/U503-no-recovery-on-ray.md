# U503. On Ray, a failed `start` stops the nodes that a recovery needs

**Found by** a tester of clients.

**Kind.** Hang, after an ordinary fault. Nothing is lost, but no result can be reached.

**Promises.** 49 (clients are told which voters are missing), 61 (`cluster recover`) and 69 (on Ray a job outlasts a machine).

**How it shows.** A cluster on Ray is stopped, and one of its three machines does not come back. One of four is enough too. `start` raises "the nodes have not found each other in 35 s; see node.log in their data folders". It names neither the missing voter nor the remedy. `seamline cluster recover team` then fails with "no node of team answers", since `start` has stopped them all.

A recovery does work if it is run from a second shell while `start` is still waiting. python.md does not say so.

**The cause.** In `python/seamline/ray.py`, `start` calls `cluster.stop()` on any failure of `wait`. `wait` reports only the last words of dead nodes, and never why living ones wait.

**The fix.** If the time runs out and a recovery could help, `start` leaves the nodes running and raises `NotServing`. That names the missing machines and the remedy, and carries the handle that stops the nodes. A recovery could help if a core node has a cluster on its disk, or there is a store. Otherwise the nodes are stopped as before, since they would hold the ports that a new cluster needs.

**The test** is `test_a_stopped_cluster_that_has_lost_a_machine_can_be_recovered`.
