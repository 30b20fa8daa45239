# R22. Two drains at once

**How it showed.** Two of four nodes were drained at the same moment. Both accepted, and the job stayed paused with "2 machines are up". With no job, both simply left.

**The cause.** Each node decided by itself that it could be spared, and the leader believed every node that said that it was leaving.

**The fix.** A node only wishes to leave, and the leader alone lets it, while three other machines and enough for the replicas stay. Until then the node works, keeps uploads and leads as usual. The leader takes its word back if too few others are left,
unless the node has handed everything over. A new leader inherits its predecessor's word: without that, leaders that all wished to leave handed over to each other for ever. The rule covers `drain`, `cluster leave` and `SIGUSR1` alike.

**Tests.** `test_of_three_nodes_that_are_asked_to_leave_at_once_only_those_go_that_can_be_spared` in `tests/cluster/test_leaving.py`, with a job and without.

**The cost.** A node of a cluster of three machines no longer leaves on `SIGUSR1` until a fourth has joined, as `drain` has always demanded. The view and a node's report have changed.
