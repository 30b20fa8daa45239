# R42, R43. The results of a rival submission were kept too long, or not long enough

**How it showed.** All three cases follow a recovery that has missed a node, and a second submission under the key of a job that only this node knew.

- If the first submission had fewer rounds than the second, the node could still never leave (R42).
- If the two asked for different work, the first got a new id, and the node began to give its results that id. Asked to leave meanwhile, it dropped them all instead (R43).
- If it was restarted meanwhile, and the second job was still running, it dropped those that it had not renamed yet (R43).

**The cause.** [R37](R37-the-results-of-a-rival.md) had the leader release all results that the ledger under their key did not name. The leader did not look for a displaced job that was to have them, and did not list results with too few rounds at all.
At a restart, a rival's results were taken for logs of the running job's key, and discarded with those.

**The fix.** A node that leaves now decides for itself, once the leader has said that it knows every job. It keeps what a displaced job is to have, and hands that over under the new id. Discarding a rival's logs leaves its results alone.

**Tests.** In the simulator: `a_node_with_the_results_of_a_shorter_rival_can_leave`, `a_node_that_leaves_as_it_returns_hands_over_the_results_of_a_displaced_job` and `a_restart_loses_no_result_of_a_displaced_job`.

**The cost.** None.
